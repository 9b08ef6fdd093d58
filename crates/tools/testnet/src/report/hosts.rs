//! The figures that the hosts measure.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use dervanta_devnet::ARCHIVE_NODE_COUNT;
use dervanta_load::{LatencyPercentiles, NodeStatistic, ResourceUsage};
use serde::Serialize;

use super::inputs::Records;
use crate::{HostPhase, LogMessage, NodePhase, NodeStart, StartCause};

/// Maximum number of distinct log messages in a report.
const MAX_LOG_MESSAGE_COUNT: usize = 40;

/// The mean traffic of one message kind, for each node and block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
pub struct MeanTraffic {
    /// Messages sent, counted once for each recipient.
    pub sent_messages: f64,
    /// Their payload bytes.
    pub sent_bytes: f64,
    /// Messages received.
    pub received_messages: f64,
    /// Their payload bytes.
    pub received_bytes: f64,
}

/// The nodes in one phase. All figures but `behaviour_counts` are of the honest ones.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct NodeFigures {
    /// CPU, memory and bytes. DKGs are those of the phase, and memory is read at its end.
    #[serde(flatten)]
    pub usage: ResourceUsage,
    /// The same without the archives, which is the cost of a default validator.
    pub pruning_usage: ResourceUsage,
    /// The same of the archives, which also run the index.
    pub archive_usage: ResourceUsage,
    /// Peer connections at the end of the phase.
    pub connection_count: Option<NodeStatistic>,
    /// Disk space at the end of the phase.
    pub disk_mib: Option<NodeStatistic>,
    /// Snapshots written, over all nodes.
    pub snapshot_count: u64,
    /// Submitted transactions that were refused as `overloaded`, over all nodes and resends.
    pub overload_refusal_count: u64,
    /// Bans of peers, over all nodes.
    pub ban_count: u64,
    /// Actions of each faulty behaviour, over the lying nodes and since their processes started.
    pub behaviour_counts: BTreeMap<String, u64>,
    /// Traffic by message kind. It is empty for a phase without a block.
    pub traffic_per_block: BTreeMap<String, MeanTraffic>,
}

impl NodeFigures {
    /// Takes the same phase of each host.
    pub(super) fn summarize_hosts(phases: &[&HostPhase]) -> Self {
        let nodes = phases.iter().flat_map(|phase| &phase.nodes).filter(|node| !node.has_lied);
        let all_nodes: Vec<_> = nodes.clone().collect();
        let (archives, pruning_nodes): (Vec<_>, Vec<_>) =
            nodes.clone().partition(|node| node.node < ARCHIVE_NODE_COUNT);
        let mut behaviour_counts = BTreeMap::<String, u64>::new();
        for (behaviour, count) in phases.iter().flat_map(|phase| &phase.behaviour_counts) {
            let total = behaviour_counts.entry(behaviour.clone()).or_default();
            *total = total.saturating_add(*count);
        }
        Self {
            usage: summarize_usage(&all_nodes),
            pruning_usage: summarize_usage(&pruning_nodes),
            archive_usage: summarize_usage(&archives),
            behaviour_counts,
            connection_count: summarize_nodes(&all_nodes, |node| node.connection_count as f64),
            disk_mib: summarize_nodes(&all_nodes, |node| node.disk_mib as f64),
            snapshot_count: nodes
                .clone()
                .map(|node| node.snapshot_count)
                .fold(0, u64::saturating_add),
            overload_refusal_count: nodes
                .clone()
                .map(|node| node.overload_refusal_count)
                .fold(0, u64::saturating_add),
            ban_count: nodes.clone().map(|node| node.ban_count).fold(0, u64::saturating_add),
            traffic_per_block: average_traffic(phases),
        }
    }
}

/// A ratio with the divisor 0 is not finite, which omits the node.
fn summarize_nodes(
    nodes: &[&NodePhase],
    get_value: fn(&NodePhase) -> f64,
) -> Option<NodeStatistic> {
    NodeStatistic::summarize_values(nodes.iter().map(|node| (node.node, get_value(node))))
}

fn summarize_usage(nodes: &[&NodePhase]) -> ResourceUsage {
    ResourceUsage {
        cpu_cores: summarize_nodes(nodes, |node| node.cpu_ms as f64 / node.elapsed_ms as f64),
        cpu_seconds_per_dkg: summarize_nodes(nodes, |node| {
            node.dkg_cpu_ms as f64 / 1000.0 / node.dkg_count as f64
        }),
        resident_mib: summarize_nodes(nodes, |node| node.resident_mib as f64),
        peak_resident_mib: summarize_nodes(nodes, |node| node.peak_resident_mib as f64),
        sent_bytes_per_block: summarize_nodes(nodes, |node| {
            node.sent_bytes as f64 / node.block_count as f64
        }),
        received_bytes_per_block: summarize_nodes(nodes, |node| {
            node.received_bytes as f64 / node.block_count as f64
        }),
        peak_upload_mbit_per_second: summarize_nodes(nodes, |node| {
            node.peak_upload_kbit_per_second as f64 / 1000.0
        }),
    }
}

fn average_traffic(phases: &[&HostPhase]) -> BTreeMap<String, MeanTraffic> {
    let block_count: f64 = phases.iter().map(|phase| phase.summed_block_count as f64).sum();
    let mut means = BTreeMap::<String, MeanTraffic>::new();
    for (kind, totals) in
        phases.iter().flat_map(|phase| &phase.traffic).filter(|_| block_count > 0.0)
    {
        let mean = means.entry(kind.clone()).or_default();
        mean.sent_messages += totals.sent_messages as f64 / block_count;
        mean.sent_bytes += totals.sent_bytes as f64 / block_count;
        mean.received_messages += totals.received_messages as f64 / block_count;
        mean.received_bytes += totals.received_bytes as f64 / block_count;
    }
    means
}

/// Times from the start of a process. A node that never gets that far is infinitely late.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct StartTimes {
    /// Number of starts.
    pub count: usize,
    /// Number of those that reached `voting`.
    pub voting_count: usize,
    /// Until the first API response.
    pub responding_ms: LatencyPercentiles,
    /// Until `synced`.
    pub synced_ms: LatencyPercentiles,
    /// Until `synced` and `voting`.
    pub voting_ms: LatencyPercentiles,
}

impl StartTimes {
    /// Summarizes the starts whose Unix time is in `period_ms`.
    pub(super) fn summarize_period(
        records: &Records,
        period_ms: &Range<u64>,
    ) -> BTreeMap<StartCause, Self> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for start in records.hosts.values().flat_map(|host| &host.starts) {
            if period_ms.contains(&records.convert_offset(start.offset_ms)) {
                groups.entry(start.cause).or_default().push(start);
            }
        }
        groups.into_iter().map(|(cause, starts)| (cause, Self::summarize_starts(&starts))).collect()
    }

    fn summarize_starts(starts: &[&NodeStart]) -> Self {
        let rank_times = |get_time_ms: fn(&NodeStart) -> Option<u64>| {
            let times_ms = starts.iter().filter_map(|start| get_time_ms(start)?.try_into().ok());
            LatencyPercentiles::rank_times(times_ms.collect(), starts.len())
        };
        Self {
            count: starts.len(),
            voting_count: starts.iter().filter(|start| start.voting_ms.is_some()).count(),
            responding_ms: rank_times(|start| start.responding_ms),
            synced_ms: rank_times(|start| start.synced_ms),
            voting_ms: rank_times(|start| start.voting_ms),
        }
    }
}

/// Returns the most frequent warnings and errors over all hosts.
pub(super) fn merge_log_messages(records: &Records) -> Vec<LogMessage> {
    let mut messages = BTreeMap::<_, LogMessage>::new();
    for entry in records.hosts.values().flat_map(|host| &host.log_messages) {
        (messages.entry(&entry.message))
            .and_modify(|merged| merged.count = merged.count.saturating_add(entry.count))
            .or_insert_with(|| entry.clone());
    }
    let mut messages: Vec<_> = messages.into_values().collect();
    messages.sort_by_key(|entry| Reverse(entry.count));
    messages.truncate(MAX_LOG_MESSAGE_COUNT);
    messages
}
