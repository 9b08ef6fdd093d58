//! The errors of checkpoints.

use dervanta_types::{BlockId, Checkpoint, Height};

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
    #[error(
        "the local state of height {} is older than evidence_period, so its validators could \
         forge a chain; pass a current --checkpoint, --checkpoint-file or --checkpoint-url. If the \
         chain is paused at that height, run `dervanta confirm-checkpoint --checkpoint {tip}` instead",
        tip.height
    )]
    ExpiredTip { tip: Checkpoint },
}
