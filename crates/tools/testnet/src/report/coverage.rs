//! Names the records that are missing or partial.

use super::inputs::Records;
use crate::{HostRecord, LoadRecord, LoadStep, NetworkPhase, PacketCounts};

/// A load that starts later than this after the start time is late.
const MAX_START_DELAY_MS: u64 = 1000;
/// More late packets than this can affect a p99.
const MAX_LATE_PERCENT: f64 = 1.0;

/// Returns one sentence for each reason that the report does not cover the whole run.
pub(super) fn list_gaps(records: &Records, host_count: usize) -> Vec<String> {
    let Records { plan, loads, hosts, churn, .. } = records;
    let mut gaps = records.read_errors.clone();
    let mut name_machines = |description: &str, indices: Vec<usize>| {
        if !indices.is_empty() {
            gaps.push(format!("{description}: {}", format_ranges(&indices)));
        }
    };
    let missing_hosts = (0..host_count).filter(|index| !hosts.contains_key(index));
    name_machines("hosts without a record", missing_hosts.collect());
    let partial_hosts = hosts.values().filter(|host| !host.is_complete);
    let partial_hosts = partial_hosts.map(|host| host.host_index).collect();
    name_machines("hosts whose record ends before the plan", partial_hosts);
    let load_count = loads.values().next().map_or(0, |load| load.shard.get_count());
    let missing_loads = (0..load_count).filter(|index| !loads.contains_key(index));
    name_machines(
        "load machines without a record",
        missing_loads.map(|index| index as usize).collect(),
    );

    if loads.is_empty() {
        gaps.push("there is no load record".to_owned());
    }
    gaps.extend(loads.values().flat_map(|load| list_load_gaps(load, records.get_start_ms())));
    match churn {
        None if plan.phases.iter().any(|phase| phase.churn_per_hour > 0) => {
            gaps.push("the plan has churn, and there is no churn record".to_owned());
        }
        Some(churn) if !churn.is_complete => {
            gaps.push("the churn record ends before the plan".to_owned());
        }
        _ => {}
    }
    for host in hosts.values() {
        gaps.extend(host.errors.iter().map(|error| format!("host {}: {error}", host.host_index)));
    }
    gaps.extend(find_replay_gap(records));
    gaps.extend(list_node_gaps(records));
    gaps.extend(list_emulator_gaps(records));
    gaps
}

/// Without this, the blocks that no replay has reached would look like a pause of the chain.
fn find_replay_gap(records: &Records) -> Option<String> {
    let loads = records.loads.values();
    let replayed_height = loads.clone().map(|load| load.blocks.len() as u64).max()?;
    let transactions = loads.flat_map(|load| &load.transactions).filter(|transaction| {
        transaction.receipt.is_some_and(|receipt| receipt.height.0 > replayed_height)
    });
    let time_ms = transactions.filter_map(|transaction| transaction.get_receipt_time_ms()).min()?;
    let seconds = time_ms.saturating_sub(records.get_start_ms()) / 1000;
    (seconds < records.plan.get_duration().as_secs()).then(|| {
        format!(
            "the replay fell behind and ends at height {replayed_height}, so the figures of blocks, \
             goodput and prices omit all blocks from {seconds} s"
        )
    })
}

/// An emulator that is late measures its own machine, and not the network.
fn list_emulator_gaps(records: &Records) -> impl Iterator<Item = String> {
    let network_phases = records.network.iter().flat_map(|record| &record.network_phases);
    network_phases.zip(&records.plan.phases).filter_map(|(NetworkPhase { packets, .. }, phase)| {
        let late_percent = packets.compute_percentage(packets.late_count);
        (late_percent > MAX_LATE_PERCENT).then(|| {
            format!(
                "phase {}: the machine was overloaded, and {late_percent:.1}% of the packets were \
                 over {:?} late",
                phase.name,
                PacketCounts::LATENESS_LIMIT
            )
        })
    })
}

/// A node that exits or serves no metrics in a phase has no figures, and may be the busiest.
fn list_node_gaps(records: &Records) -> impl Iterator<Item = String> {
    let phases = records.plan.phases.iter().zip(records.list_periods_ms()).enumerate();
    phases.filter_map(|(phase_index, (phase, period_ms))| {
        let count_omitted_nodes = |host: &HostRecord| {
            let last_sample = (host.samples.iter())
                .rfind(|sample| period_ms.contains(&records.convert_offset(sample.offset_ms)))?;
            let measured_count = host.phases.get(phase_index)?.nodes.len();
            last_sample.running_count.checked_sub(measured_count).filter(|&count| count > 0)
        };
        let (host_indices, counts): (Vec<_>, Vec<_>) = (records.hosts.values())
            .filter_map(|host| Some((host.host_index, count_omitted_nodes(host)?)))
            .unzip();
        let omitted_count = counts.into_iter().reduce(usize::saturating_add)?;
        Some(format!(
            "the node figures of phase {} omit {omitted_count} nodes without metrics, on hosts {}",
            phase.name,
            format_ranges(&host_indices)
        ))
    })
}

fn list_load_gaps(load: &LoadRecord, start_ms: u64) -> Vec<String> {
    let (index, mut gaps) = (load.shard.get_index(), Vec::new());
    let delay_ms =
        load.transactions.first().map(|first| first.scheduled_ms.saturating_sub(start_ms));
    if let Some(delay_ms) = delay_ms.filter(|&delay_ms| delay_ms > MAX_START_DELAY_MS) {
        gaps.push(format!("load machine {index} started {:.1} s late", delay_ms as f64 / 1000.0));
    }
    let state = match load.step {
        LoadStep::Complete => return gaps,
        LoadStep::Waiting => "before its first transaction",
        LoadStep::Sending => "during the load, and counts pending transactions as unknown",
        LoadStep::Draining => "during the drain, and counts pending transactions as unknown",
        LoadStep::Checking => "with all latencies, but without the final check",
    };
    let seconds = (load.get_time_ms() as f64 - start_ms as f64) / 1000.0;
    let cause = load.error.as_ref().map_or(String::new(), |error| format!(": {error}"));
    gaps.push(format!("the record of load machine {index} ends at {seconds:.0} s, {state}{cause}"));
    gaps
}

/// Formats ascending `indices` like `0-3, 7`.
fn format_ranges(indices: &[usize]) -> String {
    let ranges = indices.chunk_by(|left, right| right - left == 1).map(|range| match range {
        [first, .., last] => format!("{first}-{last}"),
        _ => range[0].to_string(),
    });
    ranges.collect::<Vec<_>>().join(", ")
}
