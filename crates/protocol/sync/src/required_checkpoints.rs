//! The operator's checkpoints that the local chain has yet to reach.
//!
//! Consensus judges no key's age, so validators whose bonds have unlocked can extend an old tip. The
//! node detects their chain by its timestamps, or else at the height of a checkpoint.

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::{ChainId, Checkpoint, GenesisHeader, Header, Height};
use parking_lot::Mutex;

use crate::CheckpointError;
use crate::local_chain::LocalChain;

/// Shared by the executor and the synchronization thread. Any error stops the node.
#[derive(Default)]
pub struct RequiredCheckpoints(Mutex<Vec<Checkpoint>>);

impl RequiredCheckpoints {
    /// Requires the chain to reach `checkpoint`.
    pub fn insert_checkpoint(&self, checkpoint: Checkpoint) {
        let mut checkpoints = self.0.lock();
        if !checkpoints.contains(&checkpoint) {
            checkpoints.push(checkpoint);
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub(crate) fn has_unexpired_checkpoint(&self, genesis: &GenesisHeader, now_ms: u64) -> bool {
        self.0.lock().iter().any(|checkpoint| !checkpoint.is_expired(genesis, now_ms))
    }

    /// Fails if `header` is at or below a checkpoint, but has a later timestamp.
    pub fn check_header(&self, header: &Header) -> Result<(), CheckpointError> {
        (self.0.lock().iter()).try_for_each(|checkpoint| {
            check_timestamp(checkpoint, header.height, header.timestamp_ms)
        })
    }

    /// Fails if `chain` contradicts a checkpoint, and otherwise removes those that it has reached.
    pub fn check_chain(&self, chain: &impl LocalChain) -> Result<(), CheckpointError> {
        let (mut checkpoints, state) = (self.0.lock(), chain.read_state());
        for checkpoint in checkpoints.iter() {
            check_timestamp(checkpoint, state.tip.height, state.tip.timestamp_ms)?;
            if checkpoint.height <= state.tip.height
                && let Some(record) = chain.load_history_record(checkpoint.height)
            {
                check_history(&state.chain_id, checkpoint, &record.compute_root())?;
            }
        }
        checkpoints.retain(|checkpoint| checkpoint.height > state.tip.height);
        Ok(())
    }
}

/// Without this check, a forged chain that never reaches `checkpoint` would count as synced.
fn check_timestamp(
    checkpoint: &Checkpoint,
    height: Height,
    timestamp_ms: u64,
) -> Result<(), CheckpointError> {
    if height <= checkpoint.height && timestamp_ms > checkpoint.timestamp_ms {
        return Err(CheckpointError::HistoryMismatch(height));
    }
    Ok(())
}

/// Fails unless `history_root`, the local one at the height of `checkpoint`, matches it.
fn check_history(
    chain_id: &ChainId,
    checkpoint: &Checkpoint,
    history_root: &MerkleRoot,
) -> Result<(), CheckpointError> {
    if checkpoint.history_hash.is_some() && !checkpoint.has_history_root(chain_id, history_root) {
        return Err(CheckpointError::HistoryMismatch(checkpoint.height));
    }
    Ok(())
}
