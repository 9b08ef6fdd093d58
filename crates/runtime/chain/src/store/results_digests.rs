//! An archive's digests of its own block results, which authenticate a peer's copy.
//!
//! The history commits to receipts, retired IDs and finished draws, but not to the other fields of
//! the results. The file needs no fsync, because the scrub restores a lost entry from the results.

use dervanta_crypto::{Hash, hash_bytes};
use dervanta_storage::{DataFile, HeightSet, Result, StoragePath};
use dervanta_sync::ResultsDigest;
use dervanta_types::Height;

/// An entry is the little-endian size, the hash, and a checksum of both and of the height.
const ENTRY_BYTES: usize = 4 + 32 + 4;

const FILE_NAME: &str = "results-digests";

pub(crate) struct DigestFile(DataFile);

/// Returns whether an archive in `directory` has executed a block of at least `min_height`.
pub(crate) fn has_digest_from(directory: &StoragePath, min_height: Height) -> Result<bool> {
    Ok(directory.join(FILE_NAME).read_size_bytes()? > Some(get_entry_offset(min_height)))
}

impl DigestFile {
    pub fn open(directory: &StoragePath) -> Result<Self> {
        DataFile::open_or_create(&directory.join(FILE_NAME)).map(Self)
    }

    /// Returns the digest of `height`, unless its entry is absent or damaged.
    pub fn read_digest(&self, height: Height) -> Option<ResultsDigest> {
        let entry = self.0.read_at(get_entry_offset(height), ENTRY_BYTES).ok()?;
        let (size, rest) = entry.split_first_chunk()?;
        let (size_bytes, hash) = (u32::from_le_bytes(*size) as usize, Hash(*rest.first_chunk()?));
        Some(ResultsDigest { height, size_bytes, hash })
            .filter(|digest| encode_entry(digest) == entry)
    }

    pub fn write_digest(&self, digest: &ResultsDigest) -> Result<()> {
        self.0.write_at(get_entry_offset(digest.height), &encode_entry(digest))
    }

    /// Durably erases the entries in `directory`, if it has any, except those of `heights`.
    pub fn erase_digests_outside(directory: &StoragePath, heights: &HeightSet) -> Result<()> {
        let Some(size_bytes) = directory.join(FILE_NAME).read_size_bytes()? else { return Ok(()) };
        let file = Self::open(directory)?;
        (heights.gaps(&(0..=size_bytes / ENTRY_BYTES as u64)).flatten().map(Height))
            .filter(|&height| get_entry_offset(height) < size_bytes)
            .try_for_each(|height| file.0.write_at(get_entry_offset(height), &[0; ENTRY_BYTES]))?;
        file.0.sync_data()
    }
}

fn encode_entry(ResultsDigest { height, size_bytes, hash }: &ResultsDigest) -> Vec<u8> {
    let size = (*size_bytes as u32).to_le_bytes();
    let checksum = hash_bytes(&[&height.0.to_le_bytes(), &size, &hash.0]);
    [&size[..], &hash.0, &checksum.0[..4]].concat()
}

fn get_entry_offset(height: Height) -> u64 {
    height.0.saturating_mul(ENTRY_BYTES as u64)
}
