//! The operator's checkpoints that the chain is not yet known to contain.

use dervanta_state::State;
use dervanta_types::{Checkpoint, Height};

use crate::{CheckpointError, CheckpointSource, PinnedBlock};

/// While there is any, the chain is behind or unverified. The node then signs no vote, proposal or
/// share, and serves no current state.
#[derive(Debug, Clone, Default)]
pub struct PendingCheckpoints {
    /// The roots of trust.
    pub roots: Vec<(Checkpoint, CheckpointSource)>,
    /// `--checkpoint HEIGHT:BLOCK_ID`.
    pub pinned_block: Option<PinnedBlock>,
}

impl PendingCheckpoints {
    /// Returns the height and the source of each checkpoint.
    pub fn iter_heights(&self) -> impl Iterator<Item = (Height, CheckpointSource)> {
        let roots = self.roots.iter().map(|&(checkpoint, source)| (checkpoint.height, source));
        roots.chain(self.pinned_block.map(|block| (block.height, CheckpointSource::Option)))
    }

    /// Returns whether the chain contains every checkpoint.
    pub fn is_empty(&self) -> bool {
        self.iter_heights().next().is_none()
    }

    /// Fails if a root of trust has the height of `state`, and another history.
    pub fn check_state(&self, state: &State) -> Result<(), CheckpointError> {
        let height = state.tip.height;
        let is_contradicted = |checkpoint: &Checkpoint| {
            checkpoint.height == height
                && checkpoint.history_hash.is_some()
                && !checkpoint.has_history_root(&state.chain_id, &state.history.get_root())
        };
        match self.roots.iter().find(|(checkpoint, _)| is_contradicted(checkpoint)) {
            Some(&(_, origin)) => Err(CheckpointError::HistoryMismatch { height, origin }),
            None => Ok(()),
        }
    }
}
