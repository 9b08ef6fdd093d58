//! The errors of the chain. Each one except [`ChainError::InvalidSnapshot`] stops the node.

use std::io;
use std::path::PathBuf;

use dervanta_state::HeaderError;
use dervanta_storage::StorageError;
use dervanta_types::encoding::DecodeError;
use dervanta_types::{ChainId, Height};

use crate::genesis::GenesisError;

/// Reason that the chain cannot be opened or extended.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes the fields of its variant")]
pub enum ChainError {
    #[error("cannot write the file draw-heights: {0}")]
    DrawIndex(std::io::Error),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot load the genesis state: {0}")]
    Genesis(#[from] GenesisError),
    #[error("cannot read {path}: {cause}")]
    UnreadableMarker { path: PathBuf, cause: io::Error },
    #[error("cannot use {path}: {cause}")]
    UnsupportedMarker { path: PathBuf, cause: DecodeError },
    #[error(
        "data_directory {directory} belongs to chain {actual}, but genesis has chain {expected}"
    )]
    WrongChain { directory: PathBuf, actual: ChainId, expected: ChainId },
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error("the snapshot is not the parent state of final block {anchor_height}: {cause}")]
    InvalidSnapshot { anchor_height: Height, cause: String },
    #[error("cannot write the snapshot of height {height}: {cause}")]
    SnapshotWrite { height: Height, cause: io::Error },
}
