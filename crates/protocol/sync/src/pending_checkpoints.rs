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

    /// Returns the lowest root of trust above `height` that commits to a history.
    pub fn find_root_above(&self, height: Height) -> Option<Checkpoint> {
        (self.roots.iter().map(|&(checkpoint, _)| checkpoint))
            .filter(|checkpoint| checkpoint.history_hash.is_some() && checkpoint.height > height)
            .min_by_key(|checkpoint| checkpoint.height)
    }

    /// Returns whether a checkpoint above `height` commits to the blocks below it.
    pub(crate) fn has_descendant(&self, height: Height) -> bool {
        self.find_root_above(height).is_some() || self.has_pin_above(height)
    }

    /// Returns whether the pinned block is above `height`.
    pub fn has_pin_above(&self, height: Height) -> bool {
        self.pinned_block.is_some_and(|block| block.height > height)
    }

    /// Returns whether the block of `height` needs a link to a checkpoint above it. A history names
    /// no block of protocol version 1, which `tip_version` shows.
    pub fn requires_link(&self, height: Height, tip_version: u32) -> bool {
        if tip_version > 1 { self.has_descendant(height) } else { self.has_pin_above(height) }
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
