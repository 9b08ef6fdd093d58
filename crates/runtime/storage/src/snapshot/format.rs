//! The snapshot file: header, payload, then the hash of each chunk.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::error::{Result, StorageError};
use crate::file_system::DataFile;
use crate::header::{DATA_OFFSET, HeaderFormat};

/// Size of every chunk of a snapshot except the last, which may be shorter.
pub const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;

/// Maximum size of a snapshot payload. It bounds the chunk hashes to 2 MiB.
pub const MAX_SNAPSHOT_BYTES: u64 = 64 << 30;

const HASH_BYTES: usize = 32;

/// The fields are the height, the payload size in bytes and the CRC-32 of the chunk hashes.
const HEADER_FORMAT: HeaderFormat<3> = HeaderFormat { magic: *b"DRVNSNAP", version: 1 };

/// The size and the chunk hashes of a snapshot payload.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotManifest {
    /// Size of the payload.
    pub size_bytes: u64,
    /// SHA-256 of each [`SNAPSHOT_CHUNK_BYTES`] of the payload.
    pub chunk_hashes: Vec<[u8; HASH_BYTES]>,
}

impl SnapshotManifest {
    /// Returns whether `size_bytes` is within [`MAX_SNAPSHOT_BYTES`] and each chunk has one hash.
    pub fn is_well_formed(&self) -> bool {
        get_chunk_count(self.size_bytes) == Some(self.chunk_hashes.len())
    }

    /// Returns the size of chunk `index` of a well-formed manifest, or `None` if it has no such chunk.
    fn get_chunk_size_bytes(&self, index: usize) -> Option<usize> {
        self.chunk_hashes.get(index)?;
        let remaining_bytes = self.size_bytes - get_payload_offset(index);
        Some(remaining_bytes.min(SNAPSHOT_CHUNK_BYTES as u64) as usize)
    }

    /// Returns whether `chunk` has the size and the hash of chunk `index` of a well-formed manifest.
    pub fn matches_chunk(&self, index: usize, chunk: &[u8]) -> bool {
        self.get_chunk_size_bytes(index) == Some(chunk.len())
            && self.chunk_hashes[index] == hash_chunk(chunk)
    }
}

fn get_chunk_count(size_bytes: u64) -> Option<usize> {
    (size_bytes <= MAX_SNAPSHOT_BYTES)
        .then(|| size_bytes.div_ceil(SNAPSHOT_CHUNK_BYTES as u64) as usize)
}

fn get_payload_offset(chunk_index: usize) -> u64 {
    chunk_index as u64 * SNAPSHOT_CHUNK_BYTES as u64
}

pub(super) fn hash_chunk(chunk: &[u8]) -> [u8; HASH_BYTES] {
    Sha256::digest(chunk).into()
}

pub(super) fn write_chunk(file: &DataFile, index: usize, chunk: &[u8]) -> Result<()> {
    file.write_at(DATA_OFFSET + get_payload_offset(index), chunk)
}

/// Reads chunk `index` and verifies it against `manifest`.
pub(super) fn read_chunk(
    file: &DataFile,
    manifest: &SnapshotManifest,
    index: usize,
) -> Result<Vec<u8>> {
    let path = file.get_path();
    let Some(size_bytes) = manifest.get_chunk_size_bytes(index) else {
        let chunk_count = manifest.chunk_hashes.len();
        let cause = format!("chunk index {index} is out of range for chunk_count {chunk_count}");
        return Err(StorageError::new_invalid_input("read", path, cause));
    };
    let chunk = file.read_at(DATA_OFFSET + get_payload_offset(index), size_bytes)?;
    if !manifest.matches_chunk(index, &chunk) {
        return Err(StorageError::new_corrupt(path, format!("chunk {index} has a hash mismatch")));
    }
    Ok(chunk)
}

pub(super) fn write_manifest(
    file: &DataFile,
    height: u64,
    manifest: &SnapshotManifest,
) -> Result<()> {
    let hash_bytes = manifest.chunk_hashes.as_flattened();
    file.write_at(DATA_OFFSET + manifest.size_bytes, hash_bytes)?;
    let checksum = crc32fast::hash(hash_bytes).into();
    HEADER_FORMAT.initialize_header(file, [height, manifest.size_bytes, checksum])
}

pub(super) fn read_manifest(file: &DataFile, expected_height: u64) -> Result<SnapshotManifest> {
    let create_error = |cause: String| StorageError::new_corrupt(file.get_path(), cause);
    let [height, size_bytes, checksum] = HEADER_FORMAT.read_header(file)?;
    if height != expected_height {
        return Err(create_error(format!("header has height {height}, not {expected_height}")));
    }
    let chunk_count = get_chunk_count(size_bytes)
        .ok_or_else(|| create_error(format!("header has the invalid size_bytes {size_bytes}")))?;
    let hash_bytes = file.read_at(DATA_OFFSET + size_bytes, chunk_count * HASH_BYTES)?;
    if u64::from(crc32fast::hash(&hash_bytes)) != checksum {
        return Err(create_error("chunk hashes have a checksum mismatch".to_owned()));
    }
    Ok(SnapshotManifest { size_bytes, chunk_hashes: hash_bytes.as_chunks().0.to_vec() })
}
