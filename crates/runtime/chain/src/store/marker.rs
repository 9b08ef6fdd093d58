//! The file that names a data directory's chain and format version.

use dervanta_storage::StoragePath;
use dervanta_types::ChainId;
use dervanta_types::encoding::{decode_with_version, encode_with_version};

use super::checksummed_file::{read_payload, write_payload};
use crate::ChainError;

/// It rises with each new format of a record, so that an older release refuses the directory. From
/// version 3, every stored record is verified.
pub(crate) const DIRECTORY_VERSION: u8 = 3;
const FILE_NAME: &str = "chain-id";

/// Returns the version of `directory`, and refuses another chain or a later version.
///
/// A missing or damaged marker gives `None`. That is safe, because recovery accepts only snapshots
/// and blocks that descend from this chain's genesis.
pub(crate) fn read_directory_version(
    directory: &StoragePath,
    chain_id: &ChainId,
) -> Result<Option<u8>, ChainError> {
    let path = directory.join(FILE_NAME);
    let Some(payload) = read_payload(&path)? else { return Ok(None) };
    let version = payload.first().map_or(0, |&version| version.min(DIRECTORY_VERSION));
    let actual = decode_with_version(version, &payload)
        .map_err(|cause| ChainError::UnsupportedMarker { path: path.get_path().into(), cause })?;
    if actual != *chain_id {
        let directory = directory.get_path().into();
        return Err(ChainError::WrongChain { directory, actual, expected: *chain_id });
    }
    Ok(Some(version))
}

/// Marks `directory` as that of `chain_id`, in the current version.
pub(crate) fn write_marker(directory: &StoragePath, chain_id: &ChainId) -> Result<(), ChainError> {
    if read_directory_version(directory, chain_id)? != Some(DIRECTORY_VERSION) {
        let payload = encode_with_version(DIRECTORY_VERSION, chain_id);
        write_payload(&directory.join(FILE_NAME), &payload)?;
    }
    Ok(())
}
