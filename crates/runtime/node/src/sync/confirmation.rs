//! The operator's confirmation that the chain is paused at an expired checkpoint.

use std::path::Path;

use anyhow::{Result, ensure};
use dervanta_storage::write_file_atomically;
use dervanta_types::{Checkpoint, GenesisHeader};
use serde::{Deserialize, Serialize};

use crate::json_file::read_json_file;
use crate::keys::KeyDirectory;

/// Name of the [`Confirmation`] in the key directory, which is never part of a backup.
const CONFIRMATION_FILE_NAME: &str = "confirmed-checkpoint.json";

/// The operator's statement that the chain had not advanced beyond `checkpoint` at one time.
///
/// No bond unlocks during a pause, so the keys age from that time. A stored confirmation therefore
/// expires like any checkpoint.
#[derive(Serialize, Deserialize)]
struct Confirmation {
    checkpoint: Checkpoint,
    confirmation_time_ms: u64,
}

/// Lets the node of `key_directory` trust the old `checkpoint` as if it dated from `now_ms`.
pub fn confirm_checkpoint(key_directory: &Path, checkpoint: Checkpoint, now_ms: u64) -> Result<()> {
    ensure!(KeyDirectory::has_identity(key_directory), "{key_directory:?} is not a key directory");
    let bytes = serde_json::to_vec(&Confirmation { checkpoint, confirmation_time_ms: now_ms })?;
    Ok(write_file_atomically(key_directory.join(CONFIRMATION_FILE_NAME), &bytes, 0o644)?)
}

/// Returns the checkpoint whose confirmation in `key_directory` has not expired at `now_ms`.
pub(super) fn load_confirmed_checkpoint(
    key_directory: &Path,
    genesis: &GenesisHeader,
    now_ms: u64,
) -> Option<Checkpoint> {
    let Confirmation { checkpoint, confirmation_time_ms } =
        read_json_file(&key_directory.join(CONFIRMATION_FILE_NAME)).ok()?;
    (now_ms.abs_diff(confirmation_time_ms) <= genesis.get_max_key_age_ms()).then_some(checkpoint)
}
