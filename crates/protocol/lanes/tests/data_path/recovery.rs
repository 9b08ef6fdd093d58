//! Heights that slow down with the load: goodput holds, and latency recovers under the ordinary load.

use std::time::Duration;

use dervanta_lanes::Content;
use dervanta_types::*;

use crate::clients::{Clients, ENTRY_BYTES, SHORT_ROUND};
use crate::network::{ROUND_INTERVAL, SECOND};
use crate::node::create_entry;

fn check_partition(round_interval: Duration) {
    let mut clients = Clients::start(24, round_interval, 30);
    let normal_latency = clients.measure_p99_latency(500);
    clients.network.set_partition((0..12).map(ValidatorId).collect());
    clients.offer_load(500, 20);
    clients.network.set_partition([].into());
    clients.offer_load(500, 25);
    clients.check_recovery(500, normal_latency);
}

#[test]
fn recovers_from_a_partition_on_30_mbit_links_with_short_rounds() {
    check_partition(SHORT_ROUND);
}

#[test]
fn recovers_from_a_partition_on_30_mbit_links_with_long_rounds() {
    check_partition(ROUND_INTERVAL);
}

/// Eight producers can send 23 copies of 1,160 entries a second.
#[test]
fn keeps_goodput_when_the_uplinks_are_the_bottleneck() {
    for round_interval in [SHORT_ROUND, ROUND_INTERVAL] {
        let [highest, overloaded] =
            [1200, 3600].map(|rate| Clients::start(24, round_interval, 30).measure_goodput(rate));
        assert!(highest >= 850 && 10 * overloaded >= 9 * highest);
    }
}

/// A block holds 4,900 entries.
#[test]
fn fills_consecutive_blocks_when_a_height_takes_four_rounds() {
    let mut clients = Clients::start(16, SHORT_ROUND, 100);
    clients.network.vote_time = SECOND * 19 / 10;
    assert!(clients.measure_goodput(3000) >= 1800);
}

#[test]
fn recovers_within_10_seconds_after_a_pause() {
    for round_interval in [SHORT_ROUND, ROUND_INTERVAL] {
        let mut clients = Clients::start(24, round_interval, 100);
        let normal_latency = clients.measure_p99_latency(300);
        clients.network.set_partition([ValidatorId(0)].into());
        clients.offer_load(300, 20);
        clients.network.set_partition([].into());
        clients.offer_load(300, 10);
        clients.check_recovery(300, normal_latency);
    }
}

/// Every attempt times out, although no lane is full.
#[test]
fn late_batches_cause_few_duplicates_under_a_high_load() {
    let mut clients = Clients::start(16, SHORT_ROUND, 100);
    clients.offer_load(2000, 2);
    for _ in 0..5 {
        for batch_delay in [SECOND, Duration::ZERO] {
            clients.network.batch_delay = batch_delay;
            clients.offer_load(2000, 1);
        }
    }
    let network = &clients.network;
    let copy_percent = 100 * network.final_entry_count / network.latencies.len();
    println!("copies {copy_percent}%");
    assert!(copy_percent <= 150);
}

/// The producer's uplink needs about eight heights for the entries, and no node sends them again.
#[test]
fn producer_keeps_queued_entries_for_more_than_three_short_rounds() {
    let mut network = Clients::start(24, SHORT_ROUND, 20).network;
    let check_height = network.height;
    let mut terms = network.schedule.get_terms().to_vec();
    terms.retain(|term| term.is_active(check_height));
    let target = terms.iter().max_by_key(|term| term.end_height).unwrap().producer;
    for peer in network.list_non_producers().into_iter().take(10) {
        let create_unexpired = |index| {
            let entry = create_entry(40 * peer.0 + index, 0, ENTRY_BYTES);
            let mut transaction = entry.into_transaction().unwrap();
            transaction.body.expiry = Height(check_height.0 + MAX_EXPIRY_DISTANCE);
            Entry::Account(transaction)
        };
        let entries = (1..=40).map(create_unexpired).collect();
        network.connect_nodes(peer, target);
        let content = Content::Forward { target, relay_count: 0, check_height, entries };
        network.inject_message(peer, target, content);
    }
    network.run_for(10 * SECOND);
    assert_eq!(network.final_entry_count, 400);
}

/// A node verifies no batch before it has reached the batch's check height.
#[test]
fn entry_node_that_executes_late_does_not_resend_what_an_unverified_batch_holds() {
    let mut network = Clients::start(16, SHORT_ROUND, 100).network;
    let node = network.list_non_producers()[0];
    (network.hedge_count, network.nodes.get_mut(&node).unwrap().execution_delay) = (0, SECOND);
    (0..16).map(ValidatorId).for_each(|peer| network.connect_nodes(node, peer));
    network.run_for(2 * SECOND);
    for sender in 1..=200 {
        let mut transaction = create_entry(sender, 0, 1000).into_transaction().unwrap();
        transaction.body.expiry = Height(network.height.0 + 50);
        network.submit_created_entry(node, Entry::Account(transaction));
        network.run_for(SECOND / 100);
    }
    network.run_for(4 * SECOND);
    assert_eq!(network.latencies.len(), 200);
    assert!(network.forwarded_bytes < 220_000, "forwarded_bytes is {}", network.forwarded_bytes);
}
