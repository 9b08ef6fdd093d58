//! The merged history of a run.

use std::ops::Range;

use dervanta_history::{BlockStatistics, TransactionSummary};
use dervanta_load::BlockUsage;

use super::chain::merge_blocks;
use super::inputs::Records;
use crate::LoadRecord;

/// The records, with the transactions and the blocks of all load machines in one order.
pub(super) struct MergedRun<'a> {
    pub records: &'a Records,
    pub round_interval_ms: u64,
    /// In order of scheduled send time.
    pub transactions: Vec<TransactionSummary>,
    /// In order of height.
    pub blocks: Vec<BlockStatistics>,
    /// From height 1, of the longest replay.
    pub block_usages: &'a [BlockUsage],
    /// Time of the newest load record, after which no block could be seen.
    pub end_ms: u64,
}

impl<'a> MergedRun<'a> {
    pub fn merge_records(records: &'a Records, round_interval_ms: u64) -> Self {
        let loads = records.loads.values();
        let mut transactions: Vec<_> =
            loads.clone().flat_map(|load| &load.transactions).copied().collect();
        transactions.sort_by_key(|transaction| transaction.scheduled_ms);
        let usages = loads.clone().map(|load| load.block_usages.as_slice());
        let block_usages = usages.max_by_key(|usages| usages.len()).unwrap_or_default();
        let end_ms = loads.map(LoadRecord::get_time_ms).max().unwrap_or(0);
        Self {
            records,
            round_interval_ms,
            transactions,
            blocks: merge_blocks(records),
            block_usages,
            end_ms,
        }
    }

    /// Returns the transactions whose scheduled send time is in `period_ms`.
    pub fn select_transactions(&self, period_ms: &Range<u64>) -> &[TransactionSummary] {
        select_period(&self.transactions, period_ms, |transaction| transaction.scheduled_ms)
    }

    /// Returns the blocks that were first seen as final in `period_ms`.
    pub fn select_blocks(&self, period_ms: &Range<u64>) -> &[BlockStatistics] {
        select_period(&self.blocks, period_ms, |block| block.first_seen_ms)
    }
}

fn select_period<'a, T>(
    sorted_values: &'a [T],
    period_ms: &Range<u64>,
    get_time_ms: impl Fn(&T) -> u64,
) -> &'a [T] {
    let find_index = |time_ms| sorted_values.partition_point(|value| get_time_ms(value) < time_ms);
    &sorted_values[find_index(period_ms.start)..find_index(period_ms.end)]
}
