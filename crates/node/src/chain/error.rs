//! The errors of the chain. Each one except [`ChainError::InvalidSnapshot`] stops the node.

use std::io;
use std::path::PathBuf;

use dervanta_storage::StorageError;
use dervanta_types::encoding::DecodeError;
use dervanta_types::{ChainId, Height, ValidatorId};

use crate::genesis::GenesisError;

/// Reason that the chain cannot be opened or extended.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes the fields of its variant")]
pub enum ChainError {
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
    #[error("block {height} has {field} {actual}, but the local chain expects {expected}")]
    HeaderMismatch { height: Height, field: &'static str, actual: String, expected: String },
    #[error("block {height} has proposer {proposer}, which is not a registered validator")]
    UnknownProposer { height: Height, proposer: ValidatorId },
    #[error("the snapshot is not the parent state of final block {anchor_height}: {cause}")]
    InvalidSnapshot { anchor_height: Height, cause: String },
    #[error("cannot write the snapshot of height {height}: {cause}")]
    SnapshotWrite { height: Height, cause: io::Error },
}
