//! The operator's confirmation that the chain is paused at an expired checkpoint.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use dervanta_storage::write_file_atomically;
use dervanta_types::{ChainId, Checkpoint, GenesisHeader};
use serde::{Deserialize, Serialize};

use crate::json_file::read_json_file;
use crate::keys::{KeyDirectory, KeyError};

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
    /// `None` if the operator supplied the text form, which names no chain.
    chain_id: Option<ChainId>,
}

/// Lets the node of `key_directory` trust the old `checkpoint` as if it dated from `now_ms`.
///
/// It fails if that directory is bound to another chain than `chain_id`.
pub fn confirm_checkpoint(
    key_directory: &Path,
    checkpoint: Checkpoint,
    chain_id: Option<ChainId>,
    now_ms: u64,
) -> Result<()> {
    ensure!(KeyDirectory::has_identity(key_directory), "{key_directory:?} is not a key directory");
    if let Some(chain_id) = chain_id {
        match KeyDirectory::open(key_directory)?.check_chain(chain_id) {
            Err(KeyError::OtherChain { actual, .. }) => bail!(
                "the checkpoint has chain_id {chain_id}, but {key_directory:?} belongs to chain {actual}"
            ),
            result => _ = result?,
        }
    }
    let bytes =
        serde_json::to_vec(&Confirmation { checkpoint, confirmation_time_ms: now_ms, chain_id })?;
    Ok(write_file_atomically(key_directory.join(CONFIRMATION_FILE_NAME), &bytes, 0o644)?)
}

/// Returns the checkpoint whose confirmation in `key_directory` has not expired at `now_ms`, unless
/// it names another chain.
pub(super) fn load_confirmed_checkpoint(
    key_directory: &Path,
    genesis: &GenesisHeader,
    now_ms: u64,
) -> Option<Checkpoint> {
    let Confirmation { checkpoint, confirmation_time_ms, chain_id } =
        read_json_file(&key_directory.join(CONFIRMATION_FILE_NAME)).ok()?;
    let is_current = now_ms.abs_diff(confirmation_time_ms) <= genesis.get_max_key_age_ms();
    (is_current && chain_id.is_none_or(|id| id == genesis.compute_chain_id())).then_some(checkpoint)
}
