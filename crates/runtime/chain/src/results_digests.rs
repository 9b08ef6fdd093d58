//! An archive's digests of its own block results, which authenticate a peer's copy.
//!
//! The history commits to receipts, retired IDs and finished draws, but not to the other fields of
//! the results. The file needs no fsync, because the scrub restores a lost entry from the results.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use dervanta_crypto::{Hash, hash_bytes};
use dervanta_sync::ResultsDigest;
use dervanta_types::Height;

/// An entry is the little-endian size, the hash, and a checksum of both and of the height.
const ENTRY_BYTES: usize = 4 + 32 + 4;

const FILE_NAME: &str = "results-digests";

pub(crate) struct DigestFile(File);

/// Returns whether an archive in `directory` has executed a block of at least `min_height`.
pub(crate) fn has_digest_from(directory: &Path, min_height: Height) -> io::Result<bool> {
    match directory.join(FILE_NAME).metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        metadata => Ok(metadata?.len() > get_entry_offset(min_height)),
    }
}

impl DigestFile {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }

    /// Returns the digest of `height`, unless its entry is absent or damaged.
    pub fn read_digest(&self, height: Height) -> Option<ResultsDigest> {
        let mut entry = [0; ENTRY_BYTES];
        self.0.read_exact_at(&mut entry, get_entry_offset(height)).ok()?;
        let (size, rest) = entry.split_first_chunk()?;
        let (size_bytes, hash) = (u32::from_le_bytes(*size) as usize, Hash(*rest.first_chunk()?));
        Some(ResultsDigest { height, size_bytes, hash })
            .filter(|digest| encode_entry(digest) == entry)
    }

    pub fn write_digest(&self, digest: &ResultsDigest) -> io::Result<()> {
        self.0.write_all_at(&encode_entry(digest), get_entry_offset(digest.height))
    }

    /// Durably erases the entries above `height`. The file keeps its size, for [`has_digest_from`].
    pub fn erase_digests_after(&self, height: Height) -> io::Result<()> {
        let size_bytes = self.0.metadata()?.len();
        self.0.set_len(size_bytes.min(get_entry_offset(height.get_next())))?;
        self.0.set_len(size_bytes)?;
        self.0.sync_all()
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
