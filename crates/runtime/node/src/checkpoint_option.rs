//! The values of `--checkpoint` and `--checkpoint-file`.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result};
use dervanta_http_client::{MAX_CHECKPOINT_BYTES, check_checkpoint_chain, parse_checkpoint};
use dervanta_sync::{CheckpointError, PinnedBlock};
use dervanta_types::{ChainId, Checkpoint};

use crate::json_file::read_text_file;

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

impl fmt::Display for CheckpointOption {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Root(checkpoint) => checkpoint.fmt(formatter),
            Self::Block(PinnedBlock { height, block_id }) => {
                write!(formatter, "{height}:{block_id}")
            }
        }
    }
}

/// Fails if the checkpoint file at `path` names another chain than `chain_id`.
pub fn check_checkpoint_file(path: &Path, chain_id: ChainId) -> Result<()> {
    let text = read_text_file(path, MAX_CHECKPOINT_BYTES as u64)?;
    check_checkpoint_chain(&text, chain_id).with_context(|| format!("cannot use {path:?}"))
}

/// Reads the text or the JSON object of a checkpoint from `path`.
pub fn read_checkpoint_file(path: &Path) -> Result<Checkpoint> {
    let text = read_text_file(path, MAX_CHECKPOINT_BYTES as u64)?;
    parse_checkpoint(&text).with_context(|| format!("cannot parse {path:?}"))
}
