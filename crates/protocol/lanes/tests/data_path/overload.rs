//! Admission control: the excess is refused, what is admitted is served soon, and floods are isolated.

use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL, SECOND};
use crate::node::create_entry;

const BLOCK_BYTES: usize = 5 << 20;

fn start_network(node_count: u32) -> Network {
    let mut network = Network::start(node_count);
    (network.has_admission_control, network.has_block_limit) = (true, true);
    network.parameters.max_block_bytes = BLOCK_BYTES as u32;
    network.run_for(ROUND_INTERVAL);
    network
}

/// Execution ends 3 s after a seal, as on a saturated core, so the windows are full part of the time.
#[test]
fn refuses_the_excess_of_twice_the_capacity_and_recovers_at_once() {
    let mut network = start_network(40);
    network.hedge_count = 4;

    network.nodes.values_mut().for_each(|node| node.execution_delay = 2 * SECOND);
    network.offer_load(500, 3000, 2 * ROUND_INTERVAL);
    let start_count = network.latencies.len();
    let mut admitted_ids = network.offer_load(500, 3000, 6 * ROUND_INTERVAL);
    let goodput_percent = 100 * (network.latencies.len() - start_count) * 3000 / (6 * BLOCK_BYTES);
    admitted_ids.retain(|id| !network.refused_ids.contains(id));
    network.nodes.values_mut().for_each(|node| node.execution_delay = Default::default());
    network.offer_load(200, 3000, 2 * ROUND_INTERVAL);
    let later_ids = network.offer_load(200, 3000, ROUND_INTERVAL);
    network.run_for(2 * ROUND_INTERVAL);

    let [latency, later_latency] =
        [&admitted_ids, &later_ids].map(|ids| network.compute_p99_latency(ids));
    let copy_percent = 100 * network.final_entry_count / network.latencies.len();
    let forward_ratio = network.forwarded_bytes as f64 / (3000 * network.latencies.len()) as f64;
    println!(
        "goodput {goodput_percent}%, copies {copy_percent}%, forward_ratio {forward_ratio:.1}, \
         latency {latency:?}, later_latency {later_latency:?}"
    );
    assert!(goodput_percent >= 90 && copy_percent <= 103);
    assert!(latency < 3 * ROUND_INTERVAL && later_latency < ROUND_INTERVAL + SECOND);
}

/// The lanes are not full, but nodes verify only 1,000 entries a second.
#[test]
fn keeps_goodput_when_verification_is_the_bottleneck() {
    let mut network = start_network(24);
    (network.hedge_count, network.entry_verification_time) = (4, SECOND / 1000);
    network.parameters.max_block_bytes = 1 << 20;
    network.run_for(ROUND_INTERVAL);
    network.offer_load(1800, 80, 2 * ROUND_INTERVAL);
    let start_count = network.latencies.len();
    network.offer_load(1800, 80, 6 * ROUND_INTERVAL);
    let goodput = (network.latencies.len() - start_count) / 30;
    network.offer_load(500, 80, 3 * ROUND_INTERVAL);
    let ids = network.offer_load(500, 80, ROUND_INTERVAL);
    network.run_for(2 * ROUND_INTERVAL);
    let (latency, refused_count) = (network.compute_p99_latency(&ids), network.refused_ids.len());
    let copy_percent = 100 * network.final_entry_count / network.latencies.len();
    println!(
        "goodput {goodput}, copies {copy_percent}%, {refused_count} refused, latency {latency:?}"
    );
    assert!(goodput >= 800 && latency < ROUND_INTERVAL + SECOND);
}

#[test]
fn no_node_exceeds_its_uplink_when_the_lanes_fill_at_once() {
    let mut network = Network::start(96);
    network.uplink_mbit_per_second = 1000;
    network.offer_load(80, 3000, 2 * ROUND_INTERVAL);
    let mut peak_bytes = 0;
    for _ in 0..15 {
        network.nodes.values_mut().for_each(|node| node.sent_bytes = 0);
        network.offer_load(1500, 3000, SECOND);
        peak_bytes =
            network.nodes.values().map(|node| node.sent_bytes).fold(peak_bytes, usize::max);
    }
    let peak_mbit = peak_bytes * 8 / 1_000_000;
    let received_bytes: usize = network.nodes.values().map(|node| node.received_bytes).sum();
    println!(
        "peak {peak_mbit} Mbit/s, final_bytes {}, received_bytes {}",
        network.final_bytes,
        received_bytes / 96
    );
    // Packet headers add 5%.
    assert!(peak_mbit <= 95 && network.final_bytes > 45_000_000);
}

/// The flood has the size of a purchase, and no node holds much of it from any one account.
#[test]
fn admits_players_while_1000_accounts_flood() {
    let mut network = start_network(12);

    let mut ids = Vec::new();
    for step in 0..1000 {
        for index in 240 * step..240 * (step + 1) {
            let node = network.sample_correct_node();
            network.submit_entry(node, 900_000 + index % 1000, 120);
        }
        ids.push(network.submit_entry(ValidatorId(step % 12), step, 80));
        network.run_for(SECOND / 50);
    }
    network.run_for(2 * ROUND_INTERVAL);
    let refused_count = ids.iter().filter(|id| network.refused_ids.contains(id)).count();
    let (total_count, latency) =
        (network.refused_ids.len(), network.compute_p99_latency(&ids[500..]));
    println!("{refused_count} of {total_count} refusals are of players, latency {latency:?}");
    assert!(total_count > 10_000 && refused_count <= 10);
    assert!(latency < ROUND_INTERVAL + SECOND * 3 / 2);
}

/// The payer offers 1.5 times a lane's rate for 4 s, so its lane is full and the others are idle.
#[test]
fn moves_a_payer_to_other_lanes_unless_its_entries_form_a_channel() {
    for has_channel in [false, true] {
        let mut network = start_network(12);
        let submit_entry = |number: usize| {
            let mut transaction = create_entry(7, number, 1000).into_transaction().unwrap();
            if has_channel {
                let key = PreconditionKey::Channel(AccountId(7), ChannelId(0));
                transaction.body =
                    transaction.body.with_preconditions([Precondition::new(key, number as u64)]);
            }
            network.run_for(SECOND / 200);
            network.submit_created_entry(ValidatorId(0), Entry::Account(transaction))
        };
        let ids = Vec::from_iter((0..800).map(submit_entry));
        network.run_for(3 * ROUND_INTERVAL);
        assert_eq!(network.latencies.len(), ids.len());
        assert_eq!(network.final_batches.concat() == ids, has_channel);
    }
}

/// Nodes can verify 1,000 entries a second, get 800, and lag unequally. Every producer stops for 10 s.
#[test]
#[should_panic(expected = "known issue: duplicates consume the spare CPU time")]
fn known_issue_duplicates_prolong_a_backlog_on_busy_nodes() {
    let mut network = Network::start(24);
    (network.has_admission_control, network.has_block_limit) = (true, true);
    (network.parameters.round_interval_ms, network.parameters.max_block_bytes) = (500, 4 << 20);
    (network.has_votes, network.vote_time) = (true, SECOND / 2);
    (network.hedge_count, network.entry_verification_time) = (4, SECOND / 1000);
    for (id, node) in &mut network.nodes {
        node.execution_delay = id.0 % 4 * SECOND / 2;
    }
    network.run_for(ROUND_INTERVAL);
    network.offer_load(800, 80, 5 * SECOND);
    let producers = Vec::from_iter(network.schedule.get_terms().iter().map(|term| term.producer));
    for is_silent in [true, false] {
        producers.iter().for_each(|id| network.nodes.get_mut(id).unwrap().is_silent = is_silent);
        network.offer_load(800, 80, 10 * SECOND);
    }
    network.offer_load(800, 80, 5 * SECOND);
    network.run_for(60 * SECOND);
    let copy_percent = 100 * network.final_entry_count / network.latencies.len();
    assert!(
        copy_percent <= 110,
        "known issue: duplicates consume the spare CPU time, with copy_percent {copy_percent}"
    );
}

/// A refusal precedes the check of the signature, so any client can cause one every second.
#[test]
fn refused_retries_keep_the_limit_for_at_most_two_minutes_after_an_overload() {
    let mut network = start_network(12);
    network.offer_load(800, 3000, 2 * ROUND_INTERVAL);
    let is_limited_after = |second_count| {
        for _ in 0..second_count {
            network.nodes.values_mut().for_each(|node| node.data_path.record_refused_retry());
            network.run_for(SECOND);
        }
        network.nodes.values().any(|node| node.admission_limit.is_some())
    };
    assert_eq!([100, 60].map(is_limited_after), [true, false]);
}
