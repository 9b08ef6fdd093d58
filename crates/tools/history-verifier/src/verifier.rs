//! Divides a history into ranges, verifies them in parallel, and joins their outcomes.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use dervanta_crypto::Hash;
use dervanta_types::{BlockId, ChainId, Height, StateStatement};
use parking_lot::Mutex;
use serde::Serialize;

use crate::error::{HistoryError, Result, check_condition};
use crate::progress::VerifiedRange;
use crate::snapshot_proofs::TrustedHistory;
use crate::states::load_snapshot;
use crate::trust::find_provable_height;
use crate::{HistoryVerifier, StoreExtent};

const FALSE_SNAPSHOT: &str = "its snapshot differs from the execution";

/// A verified history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct HistoryReport {
    /// The chain.
    pub chain_id: ChainId,
    /// The lowest verified height.
    pub first_height: Height,
    /// The highest verified height.
    pub last_height: Height,
    /// ID of the block of `last_height`.
    pub block_id: BlockId,
    /// State root after that block.
    pub state_root: Hash,
    /// Number of account transactions.
    pub transaction_count: u64,
    /// Number of settled or refunded draws.
    pub draw_count: u64,
    /// Number of published heights after `last_height`, which only a newer checkpoint proves.
    pub unverified_height_count: u64,
    /// The chains that this one replaces. Each needs its own verification.
    pub previous_chain_ids: Vec<ChainId>,
}

/// The valid prefix of a range, and the error that ended it.
type RangeOutcome = (Option<VerifiedRange>, Result<()>);

impl HistoryVerifier<'_> {
    /// Blocks until every height is verified, or the first bad one is known.
    pub fn verify_history(&self) -> Result<HistoryReport> {
        let StoreExtent { required_height, last_height: store_height, .. } = *self.extent;
        let start_height = self.extent.find_start_height(self.from_height);
        let (genesis, bounds) = (self.genesis.get_header(), (start_height, store_height));
        check_condition(store_height > Height(0), Height(1), "the store has no segment yet")?;
        let last_height = find_provable_height(genesis, self.anchors, bounds, self.now_ms)?;
        if self.from_height > last_height {
            return Err(HistoryError::EmptyRange { from_height: self.from_height, last_height });
        }
        self.progress.reset_height_counts(last_height.0 - start_height.0);
        let mut heights = self.extent.snapshot_heights.clone();
        heights.extend([start_height, last_height]);
        let heights = heights.range(start_height..=last_height).copied();
        let ranges = Vec::from_iter(heights.clone().zip(heights.skip(1)));
        let history = match self.find_trusted_history(&ranges) {
            // An execution from genesis needs no proof, and finds the lowest bad height.
            Err(_) if start_height == Height(0) => Ok(None),
            result => result,
        };
        let result = (history.and_then(|history| join_ranges(self.run_ranges(&ranges, history))))
            .and_then(|range| self.compare_last_snapshot(range.end).map(|()| range))
            .map_err(|error| match error {
                // A store without a manifest has no shorter extent that could be complete.
                HistoryError::MissingRecord { height, cause }
                    if height <= required_height || required_height == Height(0) =>
                {
                    let result = self.store.check_absence(height);
                    result.map_or_else(HistoryError::Unavailable, |()| HistoryError::BadHeight {
                        height,
                        cause,
                    })
                }
                error => error,
            });
        // After a verdict, the next run must read the whole store again.
        if matches!(result, Ok(_) | Err(HistoryError::BadHeight { .. })) {
            self.progress.remove_file();
        }
        let VerifiedRange { end, transaction_count, draw_count, .. } = result?;
        Ok(HistoryReport {
            chain_id: self.store.get_chain_id(),
            first_height: start_height.get_next(),
            last_height: end.height,
            block_id: end.block_id,
            state_root: end.state_root,
            transaction_count,
            draw_count,
            unverified_height_count: store_height.0 - end.height.0,
            previous_chain_ids: genesis
                .previous_chains
                .iter()
                .map(|chain| chain.chain_id)
                .collect(),
        })
    }

    /// Compares the snapshot of the last height, at which no range starts, if the store lists one.
    fn compare_last_snapshot(&self, end: StateStatement) -> Result<()> {
        if !self.extent.snapshot_heights.contains(&end.height) {
            return Ok(());
        }
        let (state, _) = load_snapshot(self.store, end.height)?;
        check_condition(state.get_statement() == end, end.height, FALSE_SNAPSHOT)
    }

    /// Returns the outcomes in order. Those after a failed range can be incomplete or absent.
    fn run_ranges(
        &self,
        ranges: &[(Height, Height)],
        history: Option<TrustedHistory>,
    ) -> impl Iterator<Item = RangeOutcome> {
        let (next_index, end_index) = (AtomicUsize::new(0), AtomicUsize::new(ranges.len()));
        let outcomes = Mutex::new(BTreeMap::new());
        // The last state of each range, once that has ended or has been cancelled.
        let ends = Vec::from_iter(ranges.iter().map(|_| OnceLock::<Option<StateStatement>>::new()));
        let run_job = || {
            loop {
                let index = next_index.fetch_add(1, Ordering::Relaxed);
                let is_cancelled = || index >= end_index.load(Ordering::Relaxed);
                if is_cancelled() {
                    ends.get(index).inspect(|end| _ = end.set(None));
                    return;
                }
                let confirm_snapshot = |start: StateStatement, block_id| match (
                    self.prove_snapshot(history.as_ref(), start.height, block_id),
                    index,
                ) {
                    (Err(_), 1..) => {
                        let is_reached = *ends[index - 1].wait() == Some(start);
                        check_condition(is_reached, start.height, FALSE_SNAPSHOT)
                    }
                    (result, _) => result,
                };
                let outcome = self.resume_range(ranges[index], is_cancelled, confirm_snapshot);
                _ = ends[index].set(outcome.0.map(|range| range.end));
                if outcome.1.is_err() {
                    end_index.fetch_min(index, Ordering::Relaxed);
                }
                outcomes.lock().insert(index, outcome);
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..self.job_count.get().min(ranges.len()) {
                scope.spawn(run_job);
            }
        });
        outcomes.into_inner().into_values()
    }

    fn resume_range(
        &self,
        heights: (Height, Height),
        is_cancelled: impl Fn() -> bool,
        confirm_snapshot: impl FnOnce(StateStatement, BlockId) -> Result<()>,
    ) -> RangeOutcome {
        let (start_height, last_height) = heights;
        // The interrupted run can have had other anchors.
        let has_anchor = (self.anchors.iter())
            .any(|anchor| (start_height.get_next()..=last_height).contains(&anchor.get_height()));
        let mut range = self.progress.find_range(heights).filter(|_| !has_anchor);
        if range.is_some() {
            self.progress.add_heights(last_height.0 - start_height.0);
            return (range, Ok(()));
        }
        let result = self.verify_range(heights, &mut range, is_cancelled, confirm_snapshot);
        if let Some(range) = range.filter(|range| result.is_ok() && range.end.height == last_height)
        {
            self.progress.store_range(range);
        }
        (range, result)
    }
}

fn join_ranges(outcomes: impl Iterator<Item = RangeOutcome>) -> Result<VerifiedRange> {
    let mut total: Option<VerifiedRange> = None;
    for (mut range, result) in outcomes {
        if let (Some(previous), Some(range)) = (total, &mut range) {
            check_condition(range.start == previous.end, previous.end.height, FALSE_SNAPSHOT)?;
            range.start = previous.start;
            range.transaction_count += previous.transaction_count;
            range.draw_count += previous.draw_count;
        }
        result?;
        total = range;
    }
    let total = total.expect("a history has at least one range");
    let cause = "it has no commit certificate, and the store has no child that proves it";
    match total.is_end_proven {
        true => Ok(total),
        false => Err(HistoryError::report_absence(total.end.height, cause)),
    }
}
