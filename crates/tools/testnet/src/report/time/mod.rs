//! Where the time went: the stages of a height, the validators' threads and the hosts.

mod cpu_fit;
mod machines;
mod stages;
mod tables;

use std::collections::BTreeMap;
use std::ops::Range;

use dervanta_devnet::configuration::Configuration;
use dervanta_history::OutcomeKind;
use dervanta_load::LatencyPercentiles;
use serde::Serialize;

use self::cpu_fit::CpuFit;
use self::machines::{HostTime, MachineUse};
use self::stages::{SlowCounts, StageTime};
use super::phase::PhaseReport;
use super::run::MergedRun;
use crate::{PhaseTime, ThreadTime};

/// The p99 of the time from a send to finality, without the wait for a block: two votes over direct
/// links between eight regions, with no CPU time.
const NETWORK_LIMIT_MS: u64 = 490;

/// The `time` of `report.json`.
#[derive(Debug, Clone, Serialize)]
pub struct TimeReport {
    /// The least possible p99 of the latency in eight regions: the network's, plus 99% of a round.
    pub p99_limit_ms: u64,
    /// Each phase.
    pub phases: Vec<PhaseTimeReport>,
    /// `None` unless two fault-free phases differ in their transactions for each height.
    pub cpu_fit: Option<CpuFit>,
    /// Each host, over all phases.
    pub hosts: Vec<HostTime>,
}

/// The time of one phase.
#[derive(Debug, Clone, Serialize)]
pub struct PhaseTimeReport {
    /// Name of the phase.
    pub name: String,
    /// Time from the scheduled send time to the verified receipt.
    pub latency_ms: LatencyPercentiles,
    /// A height lasts from its block's timestamp to the next, and counts by its part in the phase.
    pub heights_per_second: f64,
    /// The receipts of those heights.
    pub transactions_per_second: f64,
    /// Number of the heights from which `stages` and the slowest validators are computed.
    pub sampled_height_count: usize,
    /// Each stage that a validator logged.
    pub stages: Vec<StageTime>,
    /// Mean use of an honest validator that is not an archive, by thread name.
    pub threads: BTreeMap<String, ThreadUse>,
    /// The sum of `threads`.
    pub all_threads: Option<ThreadUse>,
    /// Each host, by index.
    pub machines: BTreeMap<usize, MachineUse>,
    /// The slowest validators of each host, by its index.
    pub slow_counts: BTreeMap<usize, SlowCounts>,
}

/// What threads use in each second.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct ThreadUse {
    /// Time on a core.
    pub running_ms: f64,
    /// The part of that time in the kernel.
    pub kernel_ms: f64,
    /// Time waiting for a core.
    pub queued_ms: f64,
    /// Number of times that they got a core.
    pub slice_count: f64,
}

impl ThreadUse {
    fn divide_time(time: &ThreadTime, node_ms: f64) -> Self {
        Self {
            running_ms: time.running_us as f64 / node_ms,
            kernel_ms: time.kernel_us as f64 / node_ms,
            queued_ms: time.queued_us as f64 / node_ms,
            slice_count: 1000.0 * time.slice_count as f64 / node_ms,
        }
    }
}

impl TimeReport {
    pub(super) fn summarize_run(
        run: &MergedRun<'_>,
        phase_reports: &[PhaseReport],
        configuration: &Configuration,
    ) -> Self {
        let (records, receipt_counts) = (run.records, count_receipts(run));
        let sample_size = PhaseTime::compute_sample_size(phase_reports.len());
        let summarize_phase = |(index, period_ms): (usize, &Range<u64>)| {
            let hosts: BTreeMap<_, _> = (records.hosts.iter())
                .filter_map(|(&host_index, host)| Some((host_index, host.time.phases.get(index)?)))
                .collect();
            let heights = stages::select_heights(&hosts, sample_size);
            let (heights_per_second, transactions_per_second) =
                measure_rates(run, &receipt_counts, period_ms);
            let (threads, all_threads) = average_threads(&hosts);
            let period = &phase_reports[index].period;
            PhaseTimeReport {
                name: period.name.clone(),
                latency_ms: period.latency_ms,
                heights_per_second,
                transactions_per_second,
                sampled_height_count: heights.len(),
                stages: StageTime::summarize_stages(&hosts, &heights),
                threads,
                all_threads,
                machines: (hosts.iter())
                    .filter_map(|(&host, &time)| Some((host, MachineUse::average_phases([time])?)))
                    .collect(),
                slow_counts: SlowCounts::count_by_host(&hosts, &heights),
            }
        };
        let phases: Vec<_> =
            records.list_periods_ms().iter().enumerate().map(summarize_phase).collect();
        Self {
            p99_limit_ms: NETWORK_LIMIT_MS + run.round_interval_ms * 99 / 100,
            cpu_fit: CpuFit::fit_run(&records.plan, configuration, phase_reports, &phases),
            phases,
            hosts: records.hosts.values().map(HostTime::summarize_record).collect(),
        }
    }
}

/// Returns the number of receipts of each block, by height.
fn count_receipts(run: &MergedRun<'_>) -> BTreeMap<u64, f64> {
    let counts =
        run.block_usages.iter().map(|usage| usage.applied_count as f64 + usage.flood_count as f64);
    let mut counts: BTreeMap<_, _> = (1..).zip(counts).collect();
    let failures = run.transactions.iter().filter(|entry| entry.outcome == OutcomeKind::Failed);
    for receipt in failures.filter_map(|transaction| transaction.receipt) {
        *counts.entry(receipt.height.0).or_default() += 1.0;
    }
    counts
}

/// Returns the heights and the receipts of each second of `period_ms`. The newest height lasts
/// until the end of the load records.
fn measure_rates(
    run: &MergedRun<'_>,
    receipt_counts: &BTreeMap<u64, f64>,
    period_ms: &Range<u64>,
) -> (f64, f64) {
    let end_times_ms =
        run.blocks.iter().skip(1).map(|block| block.timestamp_ms).chain([run.end_ms]);
    let (mut height_count, mut receipt_count) = (0.0, 0.0);
    for (block, end_ms) in run.blocks.iter().zip(end_times_ms) {
        let start_ms = block.timestamp_ms;
        let overlap_ms = end_ms.min(period_ms.end).saturating_sub(start_ms.max(period_ms.start));
        let fraction = overlap_ms as f64 / end_ms.saturating_sub(start_ms).max(1) as f64;
        height_count += fraction;
        receipt_count += fraction * receipt_counts.get(&block.height.0).unwrap_or(&0.0);
    }
    let covered_ms = period_ms.end.min(run.end_ms).saturating_sub(period_ms.start);
    let seconds = covered_ms.max(1) as f64 / 1000.0;
    (height_count / seconds, receipt_count / seconds)
}

fn average_threads(
    hosts: &BTreeMap<usize, &PhaseTime>,
) -> (BTreeMap<String, ThreadUse>, Option<ThreadUse>) {
    let node_ms: f64 = hosts.values().map(|host| host.node_ms as f64).sum();
    let (mut sums, mut total) = (BTreeMap::<_, ThreadTime>::new(), ThreadTime::default());
    for (name, time) in hosts.values().flat_map(|host| &host.threads).filter(|_| node_ms > 0.0) {
        sums.entry(name.clone()).or_default().add_increase(&ThreadTime::default(), time);
        total.add_increase(&ThreadTime::default(), time);
    }
    let total = (!sums.is_empty()).then(|| ThreadUse::divide_time(&total, node_ms));
    let means = sums.into_iter().map(|(name, sum)| (name, ThreadUse::divide_time(&sum, node_ms)));
    (means.collect(), total)
}
