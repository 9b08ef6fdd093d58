//! Situations that have stopped other systems with a similar data path.

use std::time::Duration;

use dervanta_lanes::LaneRequest;
use dervanta_overlay::FIRST_GUEST_ID;
use dervanta_types::*;

use crate::network::{BLOCK_BYTES, Network, ROUND_INTERVAL, SECOND};

#[test]
fn recovers_after_every_lane_is_so_late_that_all_clients_resend() {
    let mut network = Network::start(20);
    (network.hedge_count, network.batch_delay) = (4, SECOND * 3 / 2);
    let delayed_ids = network.offer_load(200, 80, 15 * SECOND);
    network.batch_delay = Duration::ZERO;
    network.offer_load(200, 80, 2 * ROUND_INTERVAL);
    assert!(delayed_ids.iter().all(|id| network.latencies.contains_key(id)));
    let duplicate_count = network.final_entry_count - network.latencies.len();
    assert!(duplicate_count < 3 * delayed_ids.len(), "duplicate_count {duplicate_count}");

    let ids = network.offer_load(200, 80, ROUND_INTERVAL);
    network.run_for(2 * ROUND_INTERVAL);
    assert!(network.compute_p99_latency(&ids) < ROUND_INTERVAL + SECOND / 2);
    assert_eq!(network.final_entry_count - network.latencies.len(), duplicate_count);
}

/// Idle producers publish batches whose entries are equal.
#[test]
fn late_observer_gets_the_equal_batches_of_consecutive_terms() {
    let mut network = Network::start(20);
    let old_term = network.schedule.get_terms()[0];
    network.run_for((old_term.end_height.0 - 1) as u32 * ROUND_INTERVAL);
    network.start_node(FIRST_GUEST_ID);
    network.connect_nodes(FIRST_GUEST_ID, ValidatorId(0));
    network.send_request(FIRST_GUEST_ID, LaneRequest::SetSources(vec![ValidatorId(0)]));
    network.run_for(SECOND);
    for term in &network.schedule.get_terms()[..2] {
        let batches = network.nodes[&FIRST_GUEST_ID].list_pending_batches(term);
        assert_eq!((term.id.lane, &batches[0].payload), (old_term.id.lane, &Batch::default()));
    }
}

#[test]
fn bans_nobody_when_a_version_shrinks_the_windows_of_full_lanes() {
    let mut network = Network::start(20);
    let mut ids = network.offer_load(1300, 3000, 3 * SECOND);
    network.parameters.max_block_bytes = (BLOCK_BYTES / 16) as u32;
    ids.extend(network.offer_load(1300, 3000, SECOND));
    network.run_for(5 * ROUND_INTERVAL);
    assert!(ids.iter().all(|id| network.latencies.contains_key(id)));
    assert!(
        network
            .nodes
            .values()
            .all(|node| node.banned_peers.is_empty() && node.equivocated_terms.is_empty())
    );
}
