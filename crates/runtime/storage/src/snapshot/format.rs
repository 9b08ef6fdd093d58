//! The snapshot file: header, payload, then the hash of each chunk.

pub use dervanta_types::{MAX_SNAPSHOT_BYTES, SNAPSHOT_CHUNK_BYTES, SnapshotManifest};

use crate::error::{Result, StorageError};
use crate::file_system::DataFile;
use crate::header::{DATA_OFFSET, HeaderFormat};

const HASH_BYTES: usize = 32;

/// The fields are the height, the payload size in bytes and the CRC-32 of the chunk hashes.
const HEADER_FORMAT: HeaderFormat<3> = HeaderFormat { magic: *b"DRVNSNAP", version: 1 };

fn get_payload_offset(chunk_index: usize) -> u64 {
    chunk_index as u64 * SNAPSHOT_CHUNK_BYTES as u64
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
    let chunk_count = SnapshotManifest::count_chunks(size_bytes)
        .ok_or_else(|| create_error(format!("header has the invalid size_bytes {size_bytes}")))?;
    let hash_bytes = file.read_at(DATA_OFFSET + size_bytes, chunk_count * HASH_BYTES)?;
    if u64::from(crc32fast::hash(&hash_bytes)) != checksum {
        return Err(create_error("chunk hashes have a checksum mismatch".to_owned()));
    }
    Ok(SnapshotManifest { size_bytes, chunk_hashes: hash_bytes.as_chunks().0.to_vec() })
}
