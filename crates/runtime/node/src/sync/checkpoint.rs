//! The checkpoints that the operator gives a node.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use dervanta_client::{MAX_CHECKPOINT_BYTES, parse_checkpoint};
use dervanta_storage::write_file_atomically;
use dervanta_types::{BlockId, Checkpoint, GenesisHeader, Height};
use serde::{Deserialize, Serialize};

use super::PinnedBlock;
use super::checkpoint_urls::CheckpointUrls;
use crate::NodeOptions;
use crate::json_file::{read_json_file, read_text_file};
use crate::keys::KeyDirectory;

/// Name of the [`Confirmation`] in the key directory, which is never part of a backup.
const CONFIRMATION_FILE_NAME: &str = "confirmed-checkpoint.json";

/// Reason that a checkpoint is unusable.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes the fields of its variant")]
pub enum CheckpointError {
    #[error(
        "checkpoint {0:?} is neither the text that `dervanta checkpoint` prints, nor \
         HEIGHT:BLOCK_ID with a positive height and 64 hex digits"
    )]
    Malformed(String),
    #[error("final block {height} has ID {actual}, but --checkpoint requires {expected}")]
    Contradicted { height: Height, actual: BlockId, expected: BlockId },
    #[error("the final chain up to height {0} differs from the history of the trusted checkpoint")]
    HistoryMismatch(Height),
}

/// The value of `--checkpoint`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CheckpointOption {
    /// A root of trust, as clients also take it.
    Root(Checkpoint),
    /// A block that the chain must contain.
    Block(PinnedBlock),
}

impl FromStr for CheckpointOption {
    type Err = CheckpointError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self::Root).or_else(|_| text.parse().map(Self::Block))
    }
}

impl NodeOptions {
    pub(crate) fn get_pinned_block(&self) -> Option<PinnedBlock> {
        match self.checkpoint? {
            CheckpointOption::Block(block) => Some(block),
            CheckpointOption::Root(_) => None,
        }
    }

    /// Returns the root of trust of `--checkpoint`, or else of `--checkpoint-file`.
    pub fn load_checkpoint(&self) -> Result<Option<Checkpoint>> {
        if let Some(CheckpointOption::Root(checkpoint)) = self.checkpoint {
            return Ok(Some(checkpoint));
        }
        let checkpoint = self.checkpoint_file.as_deref().map(read_checkpoint_file).transpose();
        checkpoint.context("--checkpoint-file")
    }
}

/// Reads the text or the JSON object of a checkpoint from `path`.
pub fn read_checkpoint_file(path: &Path) -> Result<Checkpoint> {
    let text = read_text_file(path, MAX_CHECKPOINT_BYTES as u64)?;
    parse_checkpoint(&text).with_context(|| format!("cannot parse {path:?}"))
}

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

/// The roots of trust that do not come from the node's own chain.
pub(super) struct CheckpointSources {
    pub checkpoint: Option<Checkpoint>,
    pub urls: CheckpointUrls,
    pub key_directory: PathBuf,
}

impl CheckpointSources {
    /// Returns the checkpoint whose confirmation has not expired at `now_ms`.
    pub fn load_confirmed_checkpoint(
        &self,
        genesis: &GenesisHeader,
        now_ms: u64,
    ) -> Option<Checkpoint> {
        let Confirmation { checkpoint, confirmation_time_ms } =
            read_json_file(&self.key_directory.join(CONFIRMATION_FILE_NAME)).ok()?;
        (now_ms.abs_diff(confirmation_time_ms) <= genesis.get_max_key_age_ms())
            .then_some(checkpoint)
    }
}
