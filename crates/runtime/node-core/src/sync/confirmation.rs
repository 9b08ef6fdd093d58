//! The operator's confirmation that the chain is paused at an expired checkpoint.

use anyhow::Result;
use dervanta_storage::{StoragePath, write_file_atomically};
use dervanta_sync::{CheckpointSource, PauseStatement};
use dervanta_types::{ChainId, Checkpoint};
use serde::{Deserialize, Serialize};

/// Name of the [`Confirmation`] in the key directory, which is never part of a backup.
const CONFIRMATION_FILE_NAME: &str = "confirmed-checkpoint.json";

/// The stored form of a [`PauseStatement`].
#[derive(Serialize, Deserialize)]
struct Confirmation {
    checkpoint: Checkpoint,
    confirmation_time_ms: u64,
    /// `None` if the operator supplied the text form, which names no chain.
    chain_id: Option<ChainId>,
}

/// Lets the node of `key_directory` trust the old `checkpoint` as if it dated from `now_ms`.
pub fn store_confirmation(
    key_directory: &StoragePath,
    checkpoint: Checkpoint,
    chain_id: Option<ChainId>,
    now_ms: u64,
) -> Result<()> {
    let bytes =
        serde_json::to_vec(&Confirmation { checkpoint, confirmation_time_ms: now_ms, chain_id })?;
    Ok(write_file_atomically(key_directory.join(CONFIRMATION_FILE_NAME), &bytes, 0o644)?)
}

/// Returns whether `key_directory` certainly holds no confirmation.
pub(super) fn is_confirmation_absent(key_directory: &StoragePath) -> bool {
    matches!(key_directory.join(CONFIRMATION_FILE_NAME).read_size_bytes(), Ok(None))
}

/// Returns the confirmation in `key_directory`, unless it names another chain than `local_chain_id`.
pub(super) fn load_confirmation(
    key_directory: &StoragePath,
    local_chain_id: ChainId,
) -> Option<PauseStatement> {
    let bytes = key_directory.join(CONFIRMATION_FILE_NAME).read_file().ok()??;
    let Confirmation { checkpoint, confirmation_time_ms: time_ms, chain_id } =
        serde_json::from_slice(&bytes).ok()?;
    (chain_id.is_none_or(|id| id == local_chain_id)).then_some(PauseStatement {
        checkpoint,
        time_ms,
        source: CheckpointSource::Confirmation,
    })
}
