//! The figures of transactions, blocks and nodes that the bench and the testnet report share.

use std::collections::BTreeSet;
use std::fmt;

use dervanta_history::{BlockStatistics, OutcomeKind, Summarize};
use serde::Serialize;

/// Number of transactions with each outcome. The last five fields sum to the first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct OutcomeCounts {
    /// Sent by the schedule.
    pub offered: u64,
    /// Final, and took effect.
    pub applied: u64,
    /// Final, with a failure receipt.
    pub failed: u64,
    /// Not accepted by the nodes.
    pub refused: u64,
    /// Proven never to be included.
    pub expired: u64,
    /// Without an outcome.
    pub unknown: u64,
}

impl OutcomeCounts {
    /// Counts the outcomes of `records`.
    pub fn count_outcomes(records: &[impl Summarize]) -> Self {
        let mut counts = Self { offered: records.len() as u64, ..Self::default() };
        for record in records {
            *counts.get_count_mut(record.summarize_transaction().outcome) += 1;
        }
        counts
    }

    pub(super) fn get_count_mut(&mut self, outcome: OutcomeKind) -> &mut u64 {
        match outcome {
            OutcomeKind::Applied => &mut self.applied,
            OutcomeKind::Failed => &mut self.failed,
            OutcomeKind::Refused => &mut self.refused,
            OutcomeKind::Expired => &mut self.expired,
            OutcomeKind::Unknown => &mut self.unknown,
        }
    }
}

impl fmt::Display for OutcomeCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, applied, failed, refused, expired, unknown } = self;
        write!(formatter, "{offered} offered: {applied} applied, {failed} failed, ")?;
        write!(formatter, "{refused} refused, {expired} expired, {unknown} unknown")
    }
}

/// Nearest-rank percentiles over all offered transactions, in milliseconds rounded up. A
/// transaction without a receipt is infinitely late, and an infinite percentile is `None`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct LatencyPercentiles {
    /// The median.
    pub p50: Option<u64>,
    /// The 99th percentile.
    pub p99: Option<u64>,
    /// The maximum.
    pub max: Option<u64>,
}

impl LatencyPercentiles {
    /// Computes the percentiles of `records`.
    pub fn compute_percentiles(records: &[impl Summarize]) -> Self {
        let receipts = records.iter().filter_map(|record| record.summarize_transaction().receipt);
        Self::rank_times(receipts.map(|receipt| receipt.latency_ms).collect(), records.len())
    }

    /// Computes the percentiles of `total_count` times, of which `times_ms` are the finite ones.
    pub fn rank_times(mut times_ms: Vec<u32>, total_count: usize) -> Self {
        times_ms.sort_unstable();
        let get_percentile =
            |percent| find_percentile(&times_ms, total_count, percent).map(u64::from);
        Self { p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
    }
}

/// Returns the nearest-rank percentile of `total_count` values, if it is among the lowest ones,
/// `sorted_values`.
pub fn find_percentile<T: Copy>(
    sorted_values: &[T],
    total_count: usize,
    percent: usize,
) -> Option<T> {
    sorted_values.get((total_count * percent).div_ceil(100).checked_sub(1)?).copied()
}

/// The blocks that became final between the start of the load and the end of the drain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct BlockSummary {
    /// Number of blocks.
    pub count: u64,
    /// Mean size of a block's batches.
    pub mean_bytes: u64,
    /// Number of blocks whose commit certificate is from view 0.
    pub view_zero_count: u64,
    /// Mean size of a block's dealings, reports and late complaints.
    pub mean_key_setup_bytes: u64,
    /// Maximum of that size.
    pub max_key_setup_bytes: u64,
    /// Number of groups from on-chain DKGs that signed one of the beacons.
    pub on_chain_signer_count: u64,
}

impl BlockSummary {
    /// Summarizes `blocks`.
    pub fn summarize_blocks(blocks: &[BlockStatistics]) -> Self {
        let count = blocks.len() as u64;
        let key_setup_sizes = blocks.iter().map(|block| block.key_setup_bytes);
        let signers: BTreeSet<_> =
            blocks.iter().filter_map(BlockStatistics::get_on_chain_signer).collect();
        Self {
            count,
            mean_bytes: blocks.iter().map(|block| block.size_bytes).sum::<u64>() / count.max(1),
            view_zero_count: blocks.iter().filter(|block| block.view.0 == 0).count() as u64,
            mean_key_setup_bytes: key_setup_sizes.clone().sum::<u64>() / count.max(1),
            max_key_setup_bytes: key_setup_sizes.max().unwrap_or(0),
            on_chain_signer_count: signers.len() as u64,
        }
    }
}

/// The distribution of one figure over nodes.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct NodeStatistic {
    /// Nearest-rank median over the measured nodes.
    pub median: f64,
    /// Mean over the measured nodes.
    pub mean: f64,
    /// Maximum over the measured nodes.
    pub max: f64,
    /// Index of the node that has the maximum.
    pub max_node: usize,
    /// Number of measured nodes.
    pub node_count: usize,
}

impl NodeStatistic {
    /// Takes pairs of node index and value. Returns `None` if no value is finite.
    pub fn summarize_values(values: impl Iterator<Item = (usize, f64)>) -> Option<Self> {
        let mut values: Vec<_> = values.filter(|(_, value)| value.is_finite()).collect();
        values.sort_by(|left, right| left.1.total_cmp(&right.1));
        let &(max_node, max) = values.last()?;
        let node_count = values.len();
        let mean = values.iter().map(|(_, value)| value).sum::<f64>() / node_count as f64;
        Some(Self { median: values[(node_count - 1) / 2].1, mean, max, max_node, node_count })
    }
}
