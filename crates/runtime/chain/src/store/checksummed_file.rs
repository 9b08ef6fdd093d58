//! A small file that is replaced atomically, and ends with the SHA-256 of its payload.

use dervanta_crypto::hash_bytes;
use dervanta_storage::{StorageError, StoragePath, write_file_atomically};

/// Returns the payload, or `None` if the file is missing or damaged.
pub(crate) fn read_payload(path: &StoragePath) -> Result<Option<Vec<u8>>, StorageError> {
    let bytes = path.read_file()?.unwrap_or_default();
    Ok((bytes.split_last_chunk())
        .filter(|(payload, checksum)| hash_bytes(&[payload]).0 == **checksum)
        .map(|(payload, _)| payload.to_vec()))
}

pub(crate) fn write_payload(path: &StoragePath, payload: &[u8]) -> Result<(), StorageError> {
    write_file_atomically(path, &[payload, &hash_bytes(&[payload]).0].concat(), 0o644)
}
