//! The run in steps of 10 s.

use dervanta_history::OutcomeKind;
use dervanta_load::{LatencyPercentiles, NodeStatistic};
use serde::Serialize;

use super::run::MergedRun;
use crate::{HostRecord, HostSample};

pub(super) const INTERVAL_MS: u64 = 10_000;
/// The timeline follows receipts for at most this long after the last phase.
const MAX_DRAIN_MS: u64 = 600_000;

/// One interval of 10 s.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct TimelineInterval {
    /// Start, after the start of the first phase.
    pub start_ms: u64,
    /// Transactions that were sent in the interval.
    pub offered: u64,
    /// Their latency.
    pub latency_ms: LatencyPercentiles,
    /// Success receipts that arrived in the interval.
    pub applied: u64,
    /// Failure receipts that arrived in the interval.
    pub failed: u64,
    /// The hosts at the end of the interval, if any has a sample near that time.
    pub hosts: Option<HostTotals>,
}

/// The hosts' samples of one time. In each statistic, a "node" is a host.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct HostTotals {
    /// Node processes, lying ones included.
    pub running_count: usize,
    /// Those that lie.
    pub lying_count: usize,
    /// Honest nodes that report `synced`.
    pub synced_count: usize,
    /// Honest nodes that report `voting`.
    pub voting_count: usize,
    /// Lowest final height of an honest node.
    pub min_height: Option<u64>,
    /// Highest view in progress at an honest node.
    pub max_view: u64,
    /// Mean CPU use of a host's nodes.
    pub node_cpu_cores: Option<NodeStatistic>,
    /// Mean resident memory of a host's nodes.
    pub node_resident_mib: Option<NodeStatistic>,
    /// Resident memory of a host's largest honest node that is not an archive.
    pub max_resident_mib: Option<NodeStatistic>,
    /// Mean disk space of a host's nodes, without their logs.
    pub node_disk_mib: Option<NodeStatistic>,
    /// Disk space of a host's largest honest node that is not an archive.
    pub max_pruned_disk_mib: Option<NodeStatistic>,
    /// CPU use of the whole machine.
    pub machine_cpu_percent: Option<NodeStatistic>,
    /// Memory of the whole machine that is not available.
    pub machine_memory_percent: Option<NodeStatistic>,
}

impl MergedRun<'_> {
    /// Returns the intervals up to the end of the plan or the last receipt.
    pub fn build_timeline(&self) -> Vec<TimelineInterval> {
        let start_ms = self.records.get_start_ms();
        let receipts = self.transactions.iter().filter_map(|transaction| {
            Some((transaction.get_receipt_time_ms()?.checked_sub(start_ms)?, transaction.outcome))
        });
        let duration_ms = self.records.plan.get_duration().as_millis() as u64;
        let last_receipt_ms = receipts.clone().map(|(offset_ms, _)| offset_ms).max().unwrap_or(0);
        let end_ms =
            last_receipt_ms.saturating_add(1).clamp(duration_ms, duration_ms + MAX_DRAIN_MS);
        let summarize_interval = |offset_ms: u64| {
            let time_ms = start_ms + offset_ms;
            let transactions = self.select_transactions(&(time_ms..time_ms + INTERVAL_MS));
            TimelineInterval {
                start_ms: offset_ms,
                offered: transactions.len() as u64,
                latency_ms: LatencyPercentiles::compute_percentiles(transactions),
                applied: 0,
                failed: 0,
                hosts: self.sum_host_samples((offset_ms + INTERVAL_MS).cast_signed()),
            }
        };
        let mut intervals: Vec<_> =
            (0..end_ms).step_by(INTERVAL_MS as usize).map(summarize_interval).collect();
        for (offset_ms, outcome) in receipts {
            match intervals.get_mut((offset_ms / INTERVAL_MS) as usize) {
                Some(interval) if outcome == OutcomeKind::Applied => interval.applied += 1,
                Some(interval) => interval.failed += 1,
                None => {}
            }
        }
        intervals
    }

    /// Takes each host's nearest sample, unless it is an interval or more from `offset_ms`.
    fn sum_host_samples(&self, offset_ms: i64) -> Option<HostTotals> {
        let get_distance_ms = |sample: &&HostSample| sample.offset_ms.abs_diff(offset_ms);
        let samples: Vec<_> = (self.records.hosts.values())
            .filter_map(|host| Some((host, host.samples.iter().min_by_key(get_distance_ms)?)))
            .filter(|(_, sample)| get_distance_ms(sample) < INTERVAL_MS)
            .collect();
        let sum_counts = |get_count: fn(&HostSample) -> usize| {
            samples.iter().map(|(_, sample)| get_count(sample)).fold(0, usize::saturating_add)
        };
        let summarize_hosts = |get_value: fn(&HostRecord, &HostSample) -> f64| {
            let values =
                samples.iter().map(|(host, sample)| (host.host_index, get_value(host, sample)));
            NodeStatistic::summarize_values(values)
        };
        Some(HostTotals {
            max_view: samples.iter().map(|(_, sample)| sample.max_view).max()?,
            running_count: sum_counts(|sample| sample.running_count),
            lying_count: sum_counts(|sample| sample.lying_count),
            synced_count: sum_counts(|sample| sample.synced_count),
            voting_count: sum_counts(|sample| sample.voting_count),
            min_height: samples.iter().filter_map(|(_, sample)| Some(sample.min_height?.0)).min(),
            node_cpu_cores: summarize_hosts(|_, sample| {
                sample.node_millicores as f64 / 1000.0 / sample.running_count as f64
            }),
            node_resident_mib: summarize_hosts(|_, sample| {
                sample.node_resident_mib as f64 / sample.running_count as f64
            }),
            max_resident_mib: summarize_hosts(|_, sample| sample.max_resident_mib as f64),
            node_disk_mib: summarize_hosts(|_, sample| {
                sample.node_disk_mib as f64 / sample.running_count as f64
            }),
            max_pruned_disk_mib: summarize_hosts(|_, sample| sample.max_pruned_disk_mib as f64),
            machine_cpu_percent: summarize_hosts(|host, sample| {
                sample.machine_millicores as f64 / 10.0 / host.core_count as f64
            }),
            machine_memory_percent: summarize_hosts(|host, sample| {
                100.0 - 100.0 * sample.available_memory_mib as f64 / host.memory_mib as f64
            }),
        })
    }
}
