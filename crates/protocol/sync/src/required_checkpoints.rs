//! The operator's checkpoints that the local chain is not known to contain yet.
//!
//! Consensus judges no key's age, so validators whose bonds have unlocked can extend an old tip. The
//! node detects their chain by its timestamps, or else at the height of a checkpoint.

use dervanta_types::{Checkpoint, GenesisHeader, Header, Height};
use parking_lot::Mutex;

use crate::error::{CheckpointError, CheckpointSource};
use crate::local_chain::LocalChain;

/// Shared by the executor and the synchronization thread. Any error stops the node.
#[derive(Default)]
pub struct RequiredCheckpoints(Mutex<Requirements>);

#[derive(Default)]
struct Requirements {
    pending: Vec<(Checkpoint, CheckpointSource)>,
    /// Checkpoints that the host has stored as verified.
    stored: Vec<Checkpoint>,
    /// The highest height up to which this run has matched the chain with a trusted checkpoint. All
    /// trusted checkpoints are on one chain, so that also covers the lower ones.
    verified_height: Height,
}

impl RequiredCheckpoints {
    /// Requires the chain to contain `checkpoint`.
    pub fn insert_checkpoint(&self, checkpoint: Checkpoint, source: CheckpointSource) {
        let pending = &mut self.0.lock().pending;
        if pending.iter().all(|(other, _)| *other != checkpoint) {
            pending.push((checkpoint, source));
        }
    }

    /// Accepts `checkpoint` without a comparison once its height is pruned, because the host has
    /// stored it as verified.
    pub fn restore_verified_checkpoint(&self, checkpoint: Checkpoint) {
        let stored = &mut self.0.lock().stored;
        if !stored.contains(&checkpoint) {
            stored.push(checkpoint);
        }
    }

    /// Records that a trusted checkpoint has proven the chain up to `height`, or the snapshot of
    /// `height` that is about to replace it.
    pub fn record_proven_height(&self, height: Height) {
        let mut requirements = self.0.lock();
        requirements.verified_height = requirements.verified_height.max(height);
    }

    /// Returns the height up to which this run has matched the chain with a trusted checkpoint.
    pub fn get_verified_height(&self) -> Height {
        self.0.lock().verified_height
    }

    /// Returns the checkpoints that the chain is not known to contain. After [`Self::check_chain`],
    /// one at or below the tip is at a height whose history root the node lacks.
    pub fn list_pending(&self) -> Vec<(Checkpoint, CheckpointSource)> {
        self.0.lock().pending.clone()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.lock().pending.is_empty()
    }

    /// Returns whether an unexpired checkpoint above `tip_height` would expose a forged chain.
    pub fn has_current_target(
        &self,
        genesis: &GenesisHeader,
        tip_height: Height,
        now_ms: u64,
    ) -> bool {
        self.0.lock().pending.iter().any(|(checkpoint, _)| {
            checkpoint.height > tip_height && !checkpoint.is_expired(genesis, now_ms)
        })
    }

    /// Fails if `header` is at or below a checkpoint, but has a later timestamp.
    pub fn check_header(&self, header: &Header) -> Result<(), CheckpointError> {
        // Only execution yields its confirmed time, which `check_chain` then compares.
        if dervanta_types::ProtocolVersion::from_number(header.version).has_confirmed_time() {
            return Ok(());
        }
        (self.0.lock().pending.iter())
            .try_for_each(|entry| check_timestamp(entry, header.height, header.timestamp_ms))
    }

    /// Fails if `chain` contradicts a checkpoint, and otherwise removes those that it contains.
    pub fn check_chain(&self, chain: &impl LocalChain) -> Result<(), CheckpointError> {
        let (mut requirements, state) = (self.0.lock(), chain.read_state());
        let Requirements { pending, stored, verified_height } = &mut *requirements;
        for entry @ &(ref checkpoint, origin) in pending.iter() {
            check_timestamp(entry, state.tip.height, state.get_confirmed_time_ms())?;
            if checkpoint.height <= state.tip.height
                && checkpoint.history_hash.is_some()
                && let Some(root) = chain.load_history_root(checkpoint.height)
            {
                if !checkpoint.has_history_root(&state.chain_id, &root) {
                    let height = checkpoint.height;
                    return Err(CheckpointError::HistoryMismatch { height, origin });
                }
                *verified_height = checkpoint.height.max(*verified_height);
            }
        }
        pending.retain(|(checkpoint, _)| {
            // A checkpoint of format 1 commits to no history.
            let is_verified = checkpoint.history_hash.is_none()
                || checkpoint.height <= *verified_height
                || stored.contains(checkpoint);
            checkpoint.height > state.tip.height || !is_verified
        });
        Ok(())
    }
}

/// Without this check, a forged chain that never reaches `checkpoint` would go undetected.
fn check_timestamp(
    &(checkpoint, origin): &(Checkpoint, CheckpointSource),
    height: Height,
    timestamp_ms: u64,
) -> Result<(), CheckpointError> {
    if height <= checkpoint.height && timestamp_ms > checkpoint.timestamp_ms {
        return Err(CheckpointError::HistoryMismatch { height, origin });
    }
    Ok(())
}
