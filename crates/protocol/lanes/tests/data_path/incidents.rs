//! Situations that have stopped other systems with a similar data path.

use std::time::Duration;

use dervanta_lanes::{Content, Input, LaneRequest};
use dervanta_overlay::FIRST_GUEST_ID;
use dervanta_types::*;

use crate::network::{BLOCK_BYTES, Network, ROUND_INTERVAL, SECOND};
use crate::node::create_group;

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

#[test]
fn executes_a_burst_of_groups_from_one_node() {
    let mut network = Network::start(8);
    let submit_group = |salt: usize| {
        network
            .submit_created_entry(ValidatorId(0), create_group(salt as u32 % 100, salt, Height(60)))
    };
    let ids = Vec::from_iter((0..8000).map(submit_group));
    network.run_for(5 * ROUND_INTERVAL);
    assert_eq!(network.latencies.len(), ids.len());
}

/// The sources are connected, and forward nothing.
#[test]
fn observer_gets_entries_into_the_chain_although_all_its_sources_are_faulty() {
    let mut network = Network::start(40);
    let (observer, sources) = (FIRST_GUEST_ID, network.list_non_producers()[..4].to_vec());
    network.start_node(observer);
    for &source in &sources {
        network.connect_nodes(observer, source);
        network.nodes.get_mut(&source).unwrap().is_silent = true;
    }
    network.send_request(observer, LaneRequest::SetSources(sources));
    let ids = Vec::from_iter((0..8).map(|sender| network.submit_entry(observer, sender, 80)));
    network.run_for(4 * ROUND_INTERVAL);
    assert!(ids.iter().all(|id| network.latencies.contains_key(id)));
}

/// A subscription can arrive after the event that reports its sender's disconnection.
#[test]
fn pushes_to_a_new_guest_after_20_others_have_subscribed_and_left() {
    let mut network = Network::start(8);
    let (node, guest) = (ValidatorId(0), FIRST_GUEST_ID);
    for peer in (1..=20).map(|index| ValidatorId(guest.0 + index)) {
        for is_connected in [true, false] {
            network.send_input(node, Input::LinkChanged { peer, is_connected });
        }
        network.inject_message(peer, node, Content::Subscription(1));
    }
    network.start_node(guest);
    network.connect_nodes(guest, node);
    network.inject_message(guest, node, Content::Subscription(1));
    network.run_for(2 * SECOND);
    assert!(network.nodes[&guest].received_bytes > 0);
}
