//! The errors of the chain. Each one except [`ChainError::InvalidSnapshot`],
//! [`ChainError::DamagedDownload`] and [`ChainError::UnlinkedBlock`] stops the node.

use std::io;
use std::path::PathBuf;

use dervanta_state::{HeaderError, SnapshotError, UnsupportedVersion};
use dervanta_storage::StorageError;
use dervanta_types::encoding::DecodeError;
use dervanta_types::{ChainId, Height};

use crate::genesis::GenesisError;

/// Reason that the chain cannot be opened or extended.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes the fields of its variant")]
pub enum ChainError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot start the threads that execute blocks and write snapshots: {0}")]
    ThreadStart(#[source] io::Error),
    #[error("cannot load the genesis state: {0}")]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Upgrade(#[from] UpgradeError),
    #[error("cannot use {path}: {cause}")]
    UnsupportedMarker { path: PathBuf, cause: DecodeError },
    #[error(
        "data_directory {directory} belongs to chain {actual}, but genesis has chain {expected}"
    )]
    WrongChain { directory: PathBuf, actual: ChainId, expected: ChainId },
    #[error(transparent)]
    Checkpoint(#[from] dervanta_sync::CheckpointError),
    #[error("no hashes link block {height} to the pending checkpoint above it yet")]
    UnlinkedBlock { height: Height },
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error(transparent)]
    UnsupportedVersion(#[from] UnsupportedVersion),
    #[error(
        "the stored {record_name} of height {height} has a valid checksum, but this release cannot \
         use it: {cause}; no block or snapshot was changed, so start the release that wrote it"
    )]
    UnusableRecord { record_name: &'static str, height: Height, cause: String },
    #[error(
        "data_directory holds height {stored_height}, but its intact snapshots and blocks lead only \
         to height {height}; use the directory of another node"
    )]
    IncompleteChain { height: Height, stored_height: Height },
    #[error("the snapshot is not the parent state of final block {anchor_height}: {cause}")]
    InvalidSnapshot { anchor_height: Height, cause: String },
    #[error("the local disk has damaged a downloaded snapshot: {0}")]
    DamagedDownload(StorageError),
    #[error("cannot write the snapshot of height {height}: {cause}")]
    SnapshotWrite { height: Height, cause: io::Error },
}

/// Reason that an upgrade is refused. It has then changed no file.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes the fields of its variant")]
pub enum UpgradeError {
    #[error(
        "an earlier release wrote {directory}; run `dervanta upgrade` with its node's options. If \
         safety.log was restored from a backup, delete it first"
    )]
    Required { directory: PathBuf },
    #[error(
        "the chain is older than evidence_period, so former validators may have forged the stored \
         blocks, and nothing verifies the last one, of height {height}; pass --checkpoint \
         {height}:BLOCK_ID with its ID from a trusted source, or an unexpired checkpoint of a \
         retained height that is not above it, and is above any snapshot that the node has downloaded"
    )]
    UnverifiedTip { height: Height },
    #[error(
        "the chain is older than evidence_period, and a checkpoint of protocol version 1 names no \
         block, so nothing verifies the last one, of height {height}; pass --checkpoint \
         HEIGHT:BLOCK_ID with a trusted ID of that block, or of a recent one that the node retains"
    )]
    Version1Checkpoint { height: Height },
    #[error(
        "the stored chain differs from the trusted checkpoint of height {height}; if that checkpoint \
         is true, the stored blocks are forged, so pass --allow-rollback"
    )]
    Contradicted { height: Height },
}

impl ChainError {
    /// Returns the failure of the local disk, or else passes the fault of the content to `reject`.
    pub(super) fn from_snapshot_error(
        error: SnapshotError,
        reject: impl FnOnce(String) -> Self,
    ) -> Self {
        match error.into_io_error().map(io::Error::downcast) {
            Ok(Ok(error)) => Self::Storage(error),
            Ok(Err(error)) => reject(error.to_string()),
            Err(error) => reject(error.to_string()),
        }
    }
}
