//! The stages of the critical path, each beside its roofline.

use std::collections::BTreeMap;
use std::fmt;

use dervanta_devnet::exposition::{Histogram, MetricsPage};
use dervanta_history::{ReceiptTiming, Summarize, TransactionSummary};
use dervanta_types::Height;
use serde::{Deserialize, Serialize};

use super::statistics::find_percentile;

/// Mean one-way delay between two nodes under `--wan`. Every roofline assumes that profile.
const HOP_MS: u64 = 54;
const FORWARDING_MS: u64 = 200;
const COMMIT_MS: u64 = 13 * HOP_MS;
const EXECUTION_MS: u64 = COMMIT_MS + 60;
/// A threshold signature takes one hop to its collectors and two to every node.
const SIGNATURE_MS: u64 = 3 * HOP_MS;
/// The stages that nodes measure from a block's timestamp, with their rooflines.
const NODE_STAGES: [(&str, u64); 8] = [
    ("header", 2 * HOP_MS),
    ("body", 3 * HOP_MS),
    ("notarization", 5 * HOP_MS),
    ("prepare", 9 * HOP_MS),
    ("commit", COMMIT_MS),
    ("execution", EXECUTION_MS),
    ("state_certificate", EXECUTION_MS + SIGNATURE_MS),
    ("next_beacon", COMMIT_MS + SIGNATURE_MS),
];
/// The stages that have a histogram of their own, with its name and their rooflines.
const SEPARATE_STAGES: [(&str, StageOrigin, &str, u64); 2] = [
    ("winners_known", StageOrigin::Commit, "dervanta_commit_to_beacon_seconds", SIGNATURE_MS),
    (
        "batch",
        StageOrigin::Admission,
        "dervanta_admission_to_batch_seconds",
        FORWARDING_MS - HOP_MS,
    ),
];
const HISTOGRAM_COUNT: usize = NODE_STAGES.len() + SEPARATE_STAGES.len();
/// Resolution of the forwarding time.
const LEAD_BUCKET_MS: u64 = 20;

/// The median and the 99th percentile of a time, in milliseconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct StagePercentiles {
    /// The median.
    pub p50: u64,
    /// The 99th percentile.
    pub p99: u64,
}

/// The event from which a stage is measured.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StageOrigin {
    /// A transaction's scheduled send time.
    Send,
    /// A transaction's admission at its entry node.
    Admission,
    /// A block's timestamp.
    Timestamp,
    /// The arrival of a block's commit certificate at the same node.
    Commit,
}

/// The time at which one stage is complete.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Stage {
    /// Name of the stage.
    pub name: &'static str,
    /// The zero of the times.
    pub origin: StageOrigin,
    /// `None` without observations.
    pub measured_ms: Option<StagePercentiles>,
    /// Whether the p99 is above the highest bucket of the nodes' histograms. `measured_ms` then has
    /// that bucket's bound for each such percentile, which is only a lower bound.
    pub is_above_range: bool,
    /// What the delays of `--wan` allow.
    pub roofline_ms: StagePercentiles,
}

impl Stage {
    fn new(
        name: &'static str,
        origin: StageOrigin,
        roofline_ms: u64,
        measure_percentile: impl Fn(usize) -> Option<u64>,
    ) -> Self {
        let measured = measure_percentile(50).zip(measure_percentile(99));
        let measured_ms = measured.map(|(p50, p99)| StagePercentiles { p50, p99 });
        let roofline_ms = StagePercentiles { p50: roofline_ms, p99: roofline_ms };
        Self { name, origin, measured_ms, is_above_range: false, roofline_ms }
    }

    /// Returns the measured p50 and p99 as text, with `>` before a lower bound.
    pub fn format_measurement(&self) -> Option<[String; 2]> {
        let StagePercentiles { p50, p99 } = self.measured_ms?;
        Some([p50, p99].map(|time_ms| {
            let prefix = if self.is_above_range && time_ms == p99 { ">" } else { "" };
            format!("{prefix}{time_ms}")
        }))
    }
}

/// One node's histograms: those of [`NODE_STAGES`], and then those of [`SEPARATE_STAGES`].
#[derive(Debug, Clone)]
pub struct StageSample(Vec<Histogram>);

impl StageSample {
    pub fn parse_page(page: &MetricsPage) -> Self {
        let stages = NODE_STAGES
            .iter()
            .map(|&(name, _)| page.get_histogram("dervanta_stage_seconds", Some(("stage", name))));
        let others = SEPARATE_STAGES.map(|(_, _, metric, _)| page.get_histogram(metric, None));
        Self(stages.chain(others).collect())
    }
}

/// The histograms of the stages, summed over nodes and time, in a form that can be stored.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct StageTotals {
    /// The finite upper bounds of the buckets, which all stages share.
    bounds_seconds: Vec<f32>,
    /// For each stage, the cumulative count at each bound and at infinity.
    counts: Vec<Vec<u64>>,
}

impl StageTotals {
    /// Adds the observations between two scrapes of one process.
    pub fn add_increase(&mut self, first: &StageSample, last: &StageSample) {
        let mut totals = self.to_sample().0;
        for (index, total) in totals.iter_mut().enumerate() {
            total.add_increase(&first.0[index], &last.0[index]);
        }
        let longest = totals.iter().map(|total| &total.0).max_by_key(|buckets| buckets.len());
        let bounds = longest.into_iter().flatten().map(|&(bound, _)| bound as f32);
        self.bounds_seconds = bounds.filter(|bound| bound.is_finite()).collect();
        let list_counts = |total: Histogram| total.0.iter().map(|pair| pair.1 as u64).collect();
        self.counts = totals.into_iter().map(list_counts).collect();
    }

    fn to_sample(&self) -> StageSample {
        let bounds = self.bounds_seconds.iter().map(|&bound| f64::from(bound));
        let convert_stage = |index| {
            let counts = self.counts.get(index).map_or(&[][..], Vec::as_slice);
            let bounds = bounds.clone().chain([f64::INFINITY]);
            Histogram(bounds.zip(counts.iter().map(|&count| count as f64)).collect())
        };
        StageSample((0..HISTOGRAM_COUNT).map(convert_stage).collect())
    }
}

/// Stages in the order in which they complete.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct CriticalPath(pub Vec<Stage>);

impl CriticalPath {
    /// Returns the nodes' stages over the sum of `totals`.
    pub fn summarize_totals<'a>(totals: impl IntoIterator<Item = &'a StageTotals>) -> Self {
        let empty_sample = StageTotals::default().to_sample();
        let samples: Vec<_> = totals.into_iter().map(StageTotals::to_sample).collect();
        Self::summarize_nodes(samples.iter().map(|sample| (&empty_sample, sample)))
    }

    /// Takes the first and the last sample of each node.
    pub(super) fn summarize_nodes<'a>(
        sample_pairs: impl Iterator<Item = (&'a StageSample, &'a StageSample)>,
    ) -> Self {
        let mut totals = vec![Histogram::default(); HISTOGRAM_COUNT];
        for (first, last) in sample_pairs {
            for (index, total) in totals.iter_mut().enumerate() {
                total.add_increase(&first.0[index], &last.0[index]);
            }
        }
        let definitions = (NODE_STAGES.into_iter())
            .map(|(name, roofline_ms)| (name, StageOrigin::Timestamp, roofline_ms))
            .chain(
                SEPARATE_STAGES.map(|(name, origin, _, roofline_ms)| (name, origin, roofline_ms)),
            );
        let stages = definitions.zip(totals).map(|((name, origin, roofline_ms), total)| {
            let stage = Stage::new(name, origin, roofline_ms, |percent| {
                let seconds = total.estimate_quantile(percent as f64 / 100.0)?;
                Some((seconds * 1000.0).round() as u64)
            });
            Stage { is_above_range: total.is_above_range(0.99), ..stage }
        });
        let mut stages = Vec::from_iter(stages);
        stages.sort_by_key(|stage| stage.origin != StageOrigin::Admission);
        Self(stages)
    }

    /// Adds the stages that the client sees, from the `records` with a receipt and the timestamps
    /// of the blocks that became final while they were pending.
    pub fn add_client_stages(
        mut self,
        records: &[impl Summarize],
        timestamps_ms: &BTreeMap<Height, u64>,
        round_interval_ms: u64,
    ) -> Self {
        let ordered_timestamps_ms: Vec<u64> = timestamps_ms.values().copied().collect();
        let (mut waits_ms, mut receipts_ms) = (Vec::new(), Vec::new());
        let mut leads = LeadBuckets::default();
        for record in records {
            let TransactionSummary { scheduled_ms, receipt, .. } = record.summarize_transaction();
            if let Some(ReceiptTiming { height, latency_ms }) = receipt
                && let Some(&timestamp_ms) = timestamps_ms.get(&height)
            {
                let wait_ms = timestamp_ms.saturating_sub(scheduled_ms);
                waits_ms.push(wait_ms);
                receipts_ms.push(u64::from(latency_ms).saturating_sub(wait_ms));
                let next_index = ordered_timestamps_ms.partition_point(|&time| time < scheduled_ms);
                if let Some(&next_ms) = ordered_timestamps_ms.get(next_index) {
                    leads.record_transaction(next_ms - scheduled_ms, timestamp_ms > next_ms);
                }
            }
        }
        waits_ms.sort_unstable();
        receipts_ms.sort_unstable();
        let find_time = |times: &[u64], percent| find_percentile(times, times.len(), percent);
        let forwarding = Stage::new("forwarding", StageOrigin::Send, FORWARDING_MS, |percent| {
            leads.find_required_lead_ms(percent)
        });
        let mut waiting =
            Stage::new("block_timestamp", StageOrigin::Send, FORWARDING_MS, |percent| {
                find_time(&waits_ms, percent)
            });
        waiting.roofline_ms.p50 += round_interval_ms / 2;
        waiting.roofline_ms.p99 += round_interval_ms * 99 / 100;
        let roofline_ms = EXECUTION_MS + SIGNATURE_MS;
        let receipt = Stage::new("receipt", StageOrigin::Timestamp, roofline_ms, |percent| {
            find_time(&receipts_ms, percent)
        });
        let index = self.0.partition_point(|stage| stage.origin == StageOrigin::Admission);
        self.0.splice(index..index, [forwarding, waiting]);
        self.0.push(receipt);
        self
    }
}

/// The counts of all transactions and of those that missed the next block, by their lead: the
/// time from the send to that block's timestamp. A transaction misses the block exactly if
/// forwarding takes longer than its lead.
#[derive(Default)]
struct LeadBuckets(BTreeMap<u64, (usize, usize)>);

impl LeadBuckets {
    fn record_transaction(&mut self, lead_ms: u64, is_missed: bool) {
        let (total_count, missed_count) = self.0.entry(lead_ms / LEAD_BUCKET_MS).or_default();
        *total_count += 1;
        *missed_count += usize::from(is_missed);
    }

    /// Returns the lowest lead from which every bucket has `percent`% in the next block.
    fn find_required_lead_ms(&self, percent: usize) -> Option<u64> {
        let last_late_bucket = (self.0.iter())
            .rfind(|(_, (total_count, missed_count))| {
                missed_count * 100 > total_count * (100 - percent)
            })
            .map(|(index, _)| (index + 1) * LEAD_BUCKET_MS);
        (!self.0.is_empty()).then_some(last_late_bucket.unwrap_or(0))
    }
}

impl fmt::Display for CriticalPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Stage (ms)          from          p50     p99   roofline with --wan")?;
        for stage @ Stage { name, origin, roofline_ms, .. } in &self.0 {
            let Some([p50, p99]) = stage.format_measurement() else { continue };
            let origin = format!("{origin:?}").to_lowercase();
            write!(formatter, "{name:<20}{origin:<10}{p50:>7}{p99:>8}{:>11}", roofline_ms.p50)?;
            if roofline_ms.p99 != roofline_ms.p50 {
                write!(formatter, " (p99 {})", roofline_ms.p99)?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}
