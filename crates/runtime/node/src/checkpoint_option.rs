//! The values of `--checkpoint` and `--checkpoint-file`.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result};
use dervanta_http_client::{
    MAX_CHECKPOINT_BYTES, check_checkpoint_chain, find_checkpoint_chain, parse_checkpoint,
};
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

/// The content of `--checkpoint-file`, which may be a pipe that can be read only once.
pub struct CheckpointFile {
    path: PathBuf,
    text: String,
}

impl CheckpointFile {
    /// Reads the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        Ok(Self { path: path.into(), text: read_text_file(path, MAX_CHECKPOINT_BYTES as u64)? })
    }

    /// Returns the chain that the file names.
    pub fn find_chain_id(&self) -> Option<ChainId> {
        find_checkpoint_chain(&self.text)
    }

    /// Fails if the file names another chain than `chain_id`.
    pub fn check_chain(&self, chain_id: ChainId) -> Result<()> {
        check_checkpoint_chain(&self.text, chain_id)
            .with_context(|| format!("cannot use {:?}", self.path))
    }

    /// Parses the text or the JSON object of a checkpoint.
    pub fn parse_checkpoint(&self) -> Result<Checkpoint> {
        parse_checkpoint(&self.text).with_context(|| format!("cannot parse {:?}", self.path))
    }
}
