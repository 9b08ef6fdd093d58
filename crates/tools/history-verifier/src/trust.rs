//! The roots of trust, and the heights that they prove.

use dervanta_state::State;
use dervanta_types::{BlockId, Checkpoint, GenesisHeader, Height, PreviousChain};

use crate::error::{HistoryError, Result};

/// A trusted hash that commits to every block up to its height.
#[derive(Debug, Clone)]
pub enum TrustAnchor {
    /// Until it expires, the certificates of later blocks are trusted too.
    Checkpoint(Checkpoint),
    /// A block that a client has verified.
    Block(Height, BlockId),
    /// The end of a chain, as the genesis of its relaunch states it.
    Relaunch(PreviousChain),
}

impl TrustAnchor {
    /// Returns the highest height that it commits to.
    pub fn get_height(&self) -> Height {
        match self {
            // A checkpoint of protocol version 1 commits to no block.
            Self::Checkpoint(Checkpoint { history_hash: None, .. }) => Height(0),
            Self::Checkpoint(Checkpoint { height, .. }) | Self::Block(height, _) => *height,
            Self::Relaunch(chain) => chain.get_height(),
        }
    }

    pub(crate) fn matches_state(&self, state: &State) -> bool {
        match self {
            Self::Checkpoint(checkpoint) => *checkpoint == state.create_checkpoint(),
            Self::Block(_, block_id) => *block_id == state.tip.block_id,
            Self::Relaunch(chain) => chain.history == state.history.get_root(),
        }
    }
}

/// Returns the highest height up to `last_height` that an execution from `start_height` can prove.
/// Signatures count only after an unexpired root, since unbonded validators can sign a second history.
pub fn find_provable_height(
    genesis: &GenesisHeader,
    anchors: &[TrustAnchor],
    (start_height, last_height): (Height, Height),
    now_ms: u64,
) -> Result<Height> {
    let is_current = |checkpoint: &Checkpoint| !checkpoint.is_expired(genesis, now_ms);
    if start_height == Height(0) && is_current(&Checkpoint::from_genesis(genesis)) {
        return Ok(last_height);
    }
    let first_height = start_height.get_next();
    (anchors.iter().filter(|anchor| (first_height..=last_height).contains(&anchor.get_height())))
        .map(|anchor| match anchor {
            TrustAnchor::Checkpoint(checkpoint) if is_current(checkpoint) => last_height,
            anchor => anchor.get_height(),
        })
        .max()
        .ok_or(HistoryError::CheckpointRequired { first_height, last_height })
}
