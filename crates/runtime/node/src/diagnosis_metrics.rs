//! The gauges that an operator alerts on. Each scrape derives them from the current diagnosis.

use dervanta_api::StatusSource;
use dervanta_chain::Chain;
use dervanta_diagnosis::{Demand, get_label};
use dervanta_types::api::{NodeState, Participation, Shortfall};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::logging::count_dropped_lines;

/// Returns the current values. It never waits, so the counts of a pause appear in a later scrape.
pub(crate) fn read_diagnosis_metrics(chain: &Chain) -> Registry {
    let status = chain.get_status();
    let diagnosis = chain.diagnosis.read_diagnosis(Demand::Scrape);
    let sync = diagnosis.sync.unwrap_or_default();
    let snapshot = sync.snapshot.unwrap_or_default();
    let is_member = diagnosis.participation != Participation::Observer;
    let target_height = sync.target_height.unwrap_or(status.executed_tip.height);
    let mut registry = Registry::with_prefix("dervanta");
    for (name, help, value) in [
        ("final_height", "Newest final block", status.executed_tip.height.0),
        ("block_age_seconds", "Age of the newest final block", diagnosis.block_age_ms / 1000),
        ("synced", "Whether the newest block is recent", status.synced.into()),
        ("paused", "Whether the chain is paused", (diagnosis.state == NodeState::Paused).into()),
        ("in_validator_set", "Whether the node is expected to vote", is_member.into()),
        ("voting", "Whether the restart fence is final", status.voting.into()),
        ("shards", "Verification shards of the height in progress", status.shards.count.into()),
        ("neighbours", "Peers that should be connected", diagnosis.neighbour_count.into()),
        ("connected_neighbours", "Those that are", diagnosis.connected_neighbour_count.into()),
        ("sync_target_height", "Final height of the neighbours", target_height.0),
        ("snapshot_chunks", "Chunks of the snapshot in download", snapshot.chunk_count.into()),
        ("snapshot_received_chunks", "Those received", snapshot.received_chunk_count.into()),
        ("snapshot_size_bytes", "Size of the snapshot in download", snapshot.size_bytes),
        ("snapshot_received_bytes", "Bytes received of it", snapshot.received_bytes),
    ] {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    if let Some(index) = status.shards.own_index {
        registry.register(
            "shard_index",
            "Verification shard of this validator",
            ConstGauge::new(index),
        );
    }
    let clock_error = ConstGauge::new(diagnosis.clock_error_ms.unwrap_or(0) as f64 / 1000.0);
    registry.register("clock_error_seconds", "Lead of a wrong clock over the chain", clock_error);
    let dropped_lines = ConstCounter::new(count_dropped_lines());
    registry.register("dropped_log_lines", "Lines that stderr did not take", dropped_lines);

    let mut register_family = |name, help, label_name, samples: Vec<(String, u32)>| {
        let family = Family::<[(&'static str, String); 1], Gauge>::default();
        for (label, value) in samples {
            family.get_or_create(&[(label_name, label)]).set(value.into());
        }
        registry.register(name, help, family);
    };
    let mark_label = |label: Option<String>| label.into_iter().map(|label| (label, 1)).collect();
    let list_counts = |get_count: fn(&Shortfall) -> Option<u32>| {
        let shortfalls = diagnosis.shortfalls.iter();
        shortfalls
            .filter_map(|shortfall| Some((get_label(shortfall.step), get_count(shortfall)?)))
            .collect()
    };
    let state = Some(get_label(diagnosis.state));
    register_family("state", "State of the node", "state", mark_label(state));
    let reason = diagnosis.reason.map(get_label);
    register_family("pause_reason", "What the height waits for", "reason", mark_label(reason));
    let stage = diagnosis.sync.map(|sync| get_label(sync.stage));
    register_family("sync_stage", "Activity of a syncing node", "stage", mark_label(stage));
    let required_counts = list_counts(|shortfall| Some(shortfall.required_count));
    register_family("required_signatures", "Threshold or quorum", "step", required_counts);
    let missing_counts = list_counts(|shortfall| Some(shortfall.tally.as_ref()?.missing_count));
    register_family("missing_signatures", "Missing shares or votes", "step", missing_counts);
    let shard_counts = (diagnosis.iter_blocking_shards())
        .map(|tally| (tally.shard.to_string(), tally.required_count - tally.seen_count));
    register_family(
        "missing_shard_votes",
        "Prepare votes that a shard lacks",
        "shard",
        shard_counts.collect(),
    );
    registry
}
