//! The result of a run.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::{CriticalPath, Intervals, NodeStatistic, Recovery, ResourceUsage, Traffic};
use crate::history::{
    BlockStatistics, OutcomeKind, Summarize, Timeline, TransactionRecord, Violation,
};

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
    pub(crate) fn rank_times(mut times_ms: Vec<u32>, total_count: usize) -> Self {
        times_ms.sort_unstable();
        let get_percentile =
            |percent| find_percentile(&times_ms, total_count, percent).map(u64::from);
        Self { p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
    }
}

/// Returns the nearest-rank percentile of `total_count` values, if it is among the lowest ones,
/// `sorted_values`.
pub(crate) fn find_percentile<T: Copy>(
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
    pub(crate) fn summarize_blocks(blocks: &[BlockStatistics]) -> Self {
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

/// The result of a run whose checks were all completed.
#[derive(Debug, Clone, Serialize)]
pub struct BenchReport {
    /// Version of the report format.
    pub version: u32,
    /// Seed of the workload.
    pub seed: u64,
    /// Outcomes of the offered transactions. The setup is not counted.
    #[serde(flatten)]
    pub counts: OutcomeCounts,
    /// Number of violations.
    pub violations: u64,
    /// Time from the scheduled send time to the verified receipt.
    pub latency_ms: LatencyPercentiles,
    /// Receipts divided by the time from the start of the load to the last receipt.
    pub finalized_per_second: f64,
    /// The blocks of the run.
    pub blocks: BlockSummary,
    /// Resource use of the nodes.
    pub nodes: ResourceUsage,
    /// Messages and bytes for each node and block, by message kind.
    pub traffic_per_block: Traffic,
    /// The stages between a send and its receipt.
    pub stages: CriticalPath,
    /// Latency by send time.
    pub intervals: Intervals,
    /// `None` without a rush.
    pub rush_recovery: Option<Recovery>,
    /// Number of transactions that were sent before the clock started.
    pub setup_transaction_count: u64,
    /// Number of raw and verified answers that were checked.
    pub checked_answer_count: u64,
    /// The first violations.
    #[serde(skip)]
    pub violation_details: Vec<Violation>,
    /// When heights and outcomes were seen.
    #[serde(skip)]
    pub timeline: Timeline,
}

impl BenchReport {
    pub(super) const VERSION: u32 = 1;
}

/// Returns the number of receipts for each second between the first send and the last receipt.
pub(super) fn compute_finalized_rate(records: &[TransactionRecord]) -> f64 {
    let start_ms = records.first().map_or(0, |record| record.scheduled_ms);
    let receipt_times = records.iter().filter_map(|record| {
        Some(Duration::from_millis(record.scheduled_ms.saturating_sub(start_ms)) + record.latency?)
    });
    let last_time = receipt_times.clone().max();
    last_time.map_or(0.0, |time| receipt_times.count() as f64 / time.as_secs_f64())
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let LatencyPercentiles { p50, p99, max } = self.latency_ms;
        let [p50, p99, max] = [p50, p99, max]
            .map(|latency| latency.map_or("infinite".to_owned(), |ms| format!("{ms} ms")));
        let BlockSummary { count, mean_bytes, view_zero_count, .. } = self.blocks;
        writeln!(formatter, "{}\n{}\n{}", self.traffic_per_block, self.stages, self.intervals)?;
        writeln!(formatter, "Transactions    {}", self.counts)?;
        writeln!(formatter, "Latency         p50 {p50}, p99 {p99}, max {max}")?;
        if let Some(recovery) = self.rush_recovery {
            writeln!(formatter, "Recovery        {recovery}")?;
        }
        writeln!(formatter, "Finalized       {:.0} tx/s", self.finalized_per_second)?;
        writeln!(
            formatter,
            "Blocks          {count}, mean {mean_bytes} bytes, {view_zero_count} in view 0"
        )?;
        let BlockSummary { mean_key_setup_bytes, max_key_setup_bytes, .. } = self.blocks;
        writeln!(
            formatter,
            "Key setup       mean {mean_key_setup_bytes}, max {max_key_setup_bytes} bytes/block"
        )?;
        writeln!(
            formatter,
            "On-chain groups {} signed a beacon",
            self.blocks.on_chain_signer_count
        )?;
        for (label, statistic, precision, unit) in [
            ("Node CPU", self.nodes.cpu_cores, 3, "cores"),
            ("Node DKG CPU", self.nodes.cpu_seconds_per_dkg, 2, "s/DKG"),
            ("Node memory", self.nodes.resident_mib, 1, "MiB"),
            ("Node peak", self.nodes.peak_resident_mib, 1, "MiB"),
            ("Node sent", self.nodes.sent_bytes_per_block, 0, "bytes/block"),
            ("Node received", self.nodes.received_bytes_per_block, 0, "bytes/block"),
            ("Node upload", self.nodes.peak_upload_mbit_per_second, 1, "Mbit/s in the peak second"),
        ] {
            let Some(NodeStatistic { median, mean, max, max_node, node_count }) = statistic else {
                continue;
            };
            write!(formatter, "{label:<16}median {median:.precision$}, mean {mean:.precision$}, ")?;
            writeln!(
                formatter,
                "max {max:.precision$} {unit} at node {max_node} ({node_count} nodes)"
            )?;
        }
        writeln!(formatter, "Seed            {}", self.seed)?;
        let Self { violations, checked_answer_count, .. } = self;
        write!(formatter, "Violations      {violations} ({checked_answer_count} answers checked)")
    }
}
