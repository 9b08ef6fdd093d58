//! The errors of checkpoints.

use std::fmt;

use dervanta_types::{BlockId, Checkpoint, Height};

/// Where the operator has supplied a checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CheckpointSource {
    /// `--checkpoint` or `--checkpoint-file`.
    Option,
    /// `--checkpoint-url`.
    Url,
    /// `dervanta confirm-checkpoint`.
    Confirmation,
}

impl fmt::Display for CheckpointSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Option => "--checkpoint or --checkpoint-file",
            Self::Url => "--checkpoint-url",
            Self::Confirmation => "confirmed-checkpoint.json in the key directory",
        })
    }
}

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
    #[error(
        "a quorum has committed block {height} with ID {actual}, but the trusted checkpoint requires \
         {expected}, so the node has not stored it; either the checkpoint or the peers are on a fork"
    )]
    Forked { height: Height, actual: BlockId, expected: BlockId },
    #[error(
        "the final chain up to height {height} differs from the history of the trusted checkpoint \
         from {origin}. If that checkpoint is false or belongs to another chain, replace or remove \
         it; otherwise delete the data directory"
    )]
    HistoryMismatch { height: Height, origin: CheckpointSource },
    #[error(
        "the local state of height {} is older than evidence_period, so its validators could \
         forge a chain; pass a current --checkpoint, --checkpoint-file or --checkpoint-url. If the \
         chain is paused at that height, run `dervanta confirm-checkpoint --checkpoint {tip}` instead",
        tip.height
    )]
    ExpiredTip { tip: Checkpoint },
}
