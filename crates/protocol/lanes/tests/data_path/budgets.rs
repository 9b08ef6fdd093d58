//! What peers, guests and clients together can make one node send and hold.

use std::time::Duration;

use dervanta_lanes::{Content, LaneRequest};
use dervanta_overlay::FIRST_GUEST_ID;
use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL, SECOND};
use crate::node::{CHAIN_ID, FIRST_VALIDATOR_SENDER, INSOLVENT_SENDER, create_entry, sign_chain};

fn connect_guests(network: &mut Network, node: ValidatorId, guest_count: u32) -> Vec<ValidatorId> {
    let guests =
        Vec::from_iter((1..=guest_count).map(|index| ValidatorId(FIRST_GUEST_ID.0 + index)));
    for &guest in &guests {
        network.start_node(guest);
        network.connect_nodes(guest, node);
    }
    guests
}

/// Has each of `peers` send `content` to `node` every 100 ms for 10 s, and returns the Mbit/s that
/// `node` sends in the second half.
fn measure_upload(
    network: &mut Network,
    node: ValidatorId,
    peers: &[ValidatorId],
    content: &Content,
) -> usize {
    for step in 0..100 {
        if step == 50 {
            network.nodes.get_mut(&node).unwrap().sent_bytes = 0;
        }
        peers.iter().for_each(|&peer| network.inject_message(peer, node, content.clone()));
        network.run_for(SECOND / 10);
    }
    network.nodes[&node].sent_bytes * 8 / 5_000_000
}

/// Returns a network, a relay, and 100 kB of valid entries for a target that never includes them.
fn prepare_relay_flood() -> (Network, ValidatorId, Content) {
    let mut network = Network::start(40);
    let [relay, target, ..] = network.list_non_producers()[..] else { unreachable!() };
    network.connect_nodes(relay, target);
    let entries = (0..33).map(|salt| create_entry(2, salt, 3000)).collect();
    (network, relay, Content::Forward { target, relay_count: 1, check_height: Height(0), entries })
}

#[test]
fn limits_the_bytes_that_all_peers_together_have_a_node_relay() {
    let (mut network, relay, content) = prepare_relay_flood();
    let mut peers = connect_guests(&mut network, relay, 8);
    peers.extend(&network.list_non_producers()[2..14]);
    let upload = measure_upload(&mut network, relay, &peers, &content);
    assert!((1..20).contains(&upload), "{upload} Mbit/s");
}

#[test]
fn relays_for_an_observer_while_other_guests_flood_its_source() {
    let (mut network, relay, content) = prepare_relay_flood();
    let guests = connect_guests(&mut network, relay, 17);
    let (observer, mut ids) = (guests[0], Vec::new());
    network.send_request(observer, LaneRequest::SetSources(vec![relay]));
    for step in 0..1800 {
        network.inject_message(guests[1 + step % 16], relay, content.clone());
        if (1000..1020).contains(&step) {
            ids.push(network.submit_entry(observer, step as u32, 80));
        }
        network.run_for(SECOND / 200);
    }
    let latency = network.compute_p99_latency(&ids);
    assert!(latency < ROUND_INTERVAL, "latency {latency:?}");
}

#[test]
fn limits_the_bytes_that_repeated_requests_draw() {
    let mut network = Network::create_unfenced(40);
    network.is_paused = true;
    let (term, node) = (network.schedule.get_terms()[0], network.list_non_producers()[0]);
    let batch = sign_chain(&term, 1, 1, 120_000).remove(0);
    network.inject_message(term.producer, node, Content::Push(batch));
    let mut peers = connect_guests(&mut network, node, 8);
    peers.extend(network.topology.list_mesh_peers(node).into_iter().take(7));
    let upload = measure_upload(&mut network, node, &peers, &Content::BatchRequest(term.id, 0));
    assert!((1..30).contains(&upload), "{upload} Mbit/s");
}

/// A dealing has no size limit of its own, and one that is never included costs no bond.
#[test]
fn neither_checks_nor_relays_an_entry_that_fits_no_batch() {
    let mut network = Network::start(20);
    let [sender, relay, ..] = network.list_non_producers()[..] else { unreachable!() };
    for (salt, term) in network.schedule.get_terms().to_vec().into_iter().enumerate() {
        let entries = vec![create_entry(FIRST_VALIDATOR_SENDER, salt, MAX_BATCH_BYTES + 100)];
        let content = Content::Forward {
            target: term.producer,
            relay_count: 1,
            check_height: Height(0),
            entries,
        };
        network.inject_message(sender, term.producer, content.clone());
        network.inject_message(sender, relay, content);
    }
    network.run_for(SECOND / 2);
    let forwarded_bytes = network.forwarded_bytes;
    let id = network.submit_entry(relay, FIRST_VALIDATOR_SENDER + 1, 200);
    network.run_for(ROUND_INTERVAL);
    assert!(network.latencies.contains_key(&id), "the oversized entry blocks its class");
    assert_eq!(forwarded_bytes, 0);
}

/// Admission stops counting a transaction at that height, so nothing else would bound the memory.
#[test]
fn releases_an_entry_with_a_distant_expiry_after_the_free_validity() {
    check_release_time(0);
}

#[test]
fn counts_no_block_from_before_the_admission_against_the_free_validity() {
    check_release_time(30);
}

/// Admits an entry at a time that the blocks' timestamps reach after `lag_round_count` rounds.
fn check_release_time(lag_round_count: u32) {
    let mut network = Network::start(20);
    network.clock_offset += lag_round_count * ROUND_INTERVAL;
    let Entry::Account(mut transaction) = create_entry(INSOLVENT_SENDER, 0, 80) else {
        unreachable!()
    };
    transaction.body.expiry = Height(10_000);
    let entry = Entry::Account(transaction);
    network.send_request(
        ValidatorId(0),
        LaneRequest::Submit(vec![(entry.compute_id(&CHAIN_ID), entry)]),
    );
    network.run_for(Duration::ZERO);
    network.clock_offset -= lag_round_count * ROUND_INTERVAL;
    let height_count = network.parameters.get_free_expiry_distance() as u32 + lag_round_count;
    network.run_for((height_count - 4) * ROUND_INTERVAL);
    network.forwarded_bytes = 0;
    network.run_for(6 * ROUND_INTERVAL);
    assert!(std::mem::take(&mut network.forwarded_bytes) > 0);
    network.run_for(4 * ROUND_INTERVAL);
    assert_eq!(network.forwarded_bytes, 0);
}

/// The budget's burst holds six responses, and no peer repeats its request.
#[test]
fn defers_the_pulls_of_mesh_peers_beyond_the_upload_budget() {
    const BATCH_BYTES: usize = 30_000;
    let mut network = Network::create_unfenced(40);
    (network.is_paused, network.uplink_mbit_per_second) = (true, 10);
    let (term, node) = (network.schedule.get_terms()[0], network.list_non_producers()[0]);
    network.nodes.iter_mut().for_each(|(&id, other)| other.is_silent = id != node);
    let batch = sign_chain(&term, 1, 1, BATCH_BYTES).remove(0);
    network.inject_message(term.producer, node, Content::Push(batch));
    network.run_for(SECOND);
    network.nodes.get_mut(&node).unwrap().sent_bytes = 0;
    let peers = Vec::from_iter(network.topology.list_mesh_peers(node).into_iter().take(12));
    assert!(peers.len() >= 10);
    for &peer in &peers {
        network.inject_message(peer, node, Content::BatchRequest(term.id, 0));
    }
    for (duration, expected_count) in [(SECOND / 1000, 6), (SECOND / 2, peers.len())] {
        network.run_for(duration);
        assert_eq!(network.nodes[&node].sent_bytes / BATCH_BYTES, expected_count);
    }
}
