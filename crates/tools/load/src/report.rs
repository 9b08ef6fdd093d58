//! The result of a run.

use std::fmt;
use std::time::Duration;

use dervanta_history::{Timeline, TransactionRecord, Violation};
use serde::Serialize;

use super::{
    BlockSummary, CriticalPath, Intervals, LatencyPercentiles, NodeStatistic, OutcomeCounts,
    Recovery, ResourceUsage, SendFigures, Traffic,
};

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
    /// Send lag, rejections and causes.
    #[serde(flatten)]
    pub sends: SendFigures,
    /// Each reason that the latencies measure the generator, and not only the network.
    pub generator_warnings: Vec<String>,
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
        for warning in &self.generator_warnings {
            writeln!(formatter, "The latencies are not valid: {warning}\n")?;
        }
        writeln!(formatter, "{}\n{}\n{}", self.traffic_per_block, self.stages, self.intervals)?;
        writeln!(formatter, "Transactions    {}", self.counts)?;
        for (outcome, counts) in self.sends.causes.format_counts() {
            writeln!(formatter, "{outcome:<16}{counts}")?;
        }
        let SendFigures { overloaded_count, overload_response_count, .. } = self.sends;
        writeln!(
            formatter,
            "Overloaded      {overloaded_count} transactions, {overload_response_count} responses"
        )?;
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
