//! Finds the gaps in the logs, restores what the disk yields, and reports what stays missing.

use std::ops::RangeInclusive;
use std::time::Duration;

use dervanta_chain::{ChainError, StoredChain};
use dervanta_storage::HeightSet;
use dervanta_sync::{PinnedBlock, ResultsDigest};
use dervanta_types::Height;

use super::backoff::Backoff;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A peer's copy of a record costs less than a replay, which starts if none arrives for this long.
const PEER_REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
/// Blocks count as unavailable after this long without any change of the gaps.
const UNAVAILABILITY_TIMEOUT: Duration = Duration::from_secs(60);
/// After this long, they no longer count as unavailable until that timeout has passed again.
const RETRY_INTERVAL: Duration = Duration::from_secs(3600);
const MAX_SALVAGE_DELAY: Duration = Duration::from_secs(30);
/// A failed replay can have loaded a whole state.
const MAX_REPLAY_DELAY: Duration = Duration::from_secs(3600);

/// The part of repair that needs no peer. One step can execute many blocks.
pub struct GapFiller {
    pinned_block: Option<PinnedBlock>,
    has_started: bool,
    salvage_backoff: Backoff,
    /// The states from which a replay has failed. They are tried again when `replay_backoff` is due.
    excluded_heights: Vec<Height>,
    replay_backoff: Backoff,
    block_gaps: Vec<RangeInclusive<u64>>,
    leaf_heights: Vec<Height>,
    peer_requests: (Vec<ResultsDigest>, Vec<Height>),
    replay_time: Duration,
    /// The start of the current attempt to get `block_gaps`.
    attempt_time: Duration,
    has_attempt_failed: bool,
}

impl GapFiller {
    /// `pinned_block` may name a block that only `import/` has.
    pub fn new(pinned_block: Option<PinnedBlock>) -> Self {
        let (excluded_heights, block_gaps, leaf_heights, peer_requests) = Default::default();
        Self {
            pinned_block,
            has_started: false,
            salvage_backoff: Backoff::default(),
            excluded_heights,
            replay_backoff: Backoff::default(),
            block_gaps,
            leaf_heights,
            peer_requests,
            replay_time: Duration::ZERO,
            attempt_time: Duration::ZERO,
            has_attempt_failed: false,
        }
    }

    /// Does what is due at the monotonic time `now`, and returns the delay until the next step.
    pub fn run_step(&mut self, chain: &StoredChain, now: Duration) -> Result<Duration, ChainError> {
        let is_first_step = !std::mem::replace(&mut self.has_started, true);
        if is_first_step {
            chain.find_lost_records();
            chain.index_earlier_results()?;
        }
        if self.salvage_backoff.is_due(now) && chain.needs_salvage() {
            chain.salvage_records()?;
            self.salvage_backoff.record_failure(now, MAX_SALVAGE_DELAY);
        }
        if !chain.needs_salvage() && chain.list_restorable_heights().iter().all(HeightSet::is_empty)
        {
            (self.salvage_backoff, self.replay_backoff) = Default::default();
        }
        chain.restore_leaves()?;
        let (gaps, leaf_heights) = (chain.list_block_gaps(), chain.list_repairable_leaf_heights());
        if is_first_step || gaps != self.block_gaps || leaf_heights != self.leaf_heights {
            chain.import_former_records(self.pinned_block)?;
        }
        self.leaf_heights = leaf_heights;
        self.report_unavailable_blocks(chain, now, gaps);
        let requests = (chain.list_damaged_results(), chain.list_repairable_history_heights());
        if requests != self.peer_requests {
            self.replay_time =
                now + PEER_REPAIR_TIMEOUT * u32::from(requests != Default::default());
            self.peer_requests = requests;
        }
        if now >= self.replay_time {
            self.recompute_records(chain, now)?;
        }
        Ok(POLL_INTERVAL)
    }

    /// Tries every base once, and all of them again after the backoff.
    fn recompute_records(&mut self, chain: &StoredChain, now: Duration) -> Result<(), ChainError> {
        if !chain.recompute_records(&mut self.excluded_heights)?
            && !self.excluded_heights.is_empty()
            && self.replay_backoff.is_due(now)
        {
            self.excluded_heights.clear();
            self.replay_backoff.record_failure(now, MAX_REPLAY_DELAY);
        }
        Ok(())
    }

    fn report_unavailable_blocks(
        &mut self,
        chain: &StoredChain,
        now: Duration,
        gaps: Vec<RangeInclusive<u64>>,
    ) {
        if gaps != self.block_gaps || now >= self.attempt_time + RETRY_INTERVAL {
            chain.set_unavailable_height(None);
            (self.block_gaps, self.attempt_time, self.has_attempt_failed) = (gaps, now, false);
        } else if let Some(gap) = gaps.last()
            && now >= self.attempt_time + UNAVAILABILITY_TIMEOUT
            && !std::mem::replace(&mut self.has_attempt_failed, true)
        {
            chain.set_unavailable_height(Some(Height(*gap.end())));
            // A pruning node promises none of the blocks that it has skipped.
            if chain.is_archive() || *gap.end() >= chain.get_oldest_height().0 {
                tracing::warn!(
                    event = "blocks_unavailable",
                    first_height = gap.start(),
                    last_height = gap.end(),
                    gap_count = gaps.len(),
                    "no validator or seed has supplied these missing blocks; add an archive that \
                     has them as --seed"
                );
            }
        }
    }
}
