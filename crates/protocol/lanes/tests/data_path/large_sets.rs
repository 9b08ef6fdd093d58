//! A set of over 100 validators sends fewer batches, with the same latency and defences.

use std::time::Duration;

use crate::clients::{Clients, SHORT_ROUND};
use crate::network::{ROUND_INTERVAL, SECOND};

const SMALL_NODE_COUNT: u32 = 100;
const LARGE_NODE_COUNT: u32 = 104;
/// Entries a second, of which a lane gets 20 kB.
const RATE: u32 = 190;

fn start_clients(node_count: u32, round_interval: Duration) -> Clients {
    let mut clients = Clients::start(node_count, round_interval, 100);
    clients.network.has_replay_check = true;
    clients.network.vote_time = SECOND * 6 / 10;
    clients.offer_load(RATE, 5);
    clients
}

/// Returns the number of final batches, and the mean time from an entry's submission to its seal.
fn measure_load(node_count: u32, round_interval: Duration) -> (usize, Duration) {
    let mut clients = start_clients(node_count, round_interval);
    let start_count = clients.network.final_batches.len();
    let ids = clients.offer_load(RATE, 15);
    let network = &mut clients.network;
    let batch_count = network.final_batches.len() - start_count;
    network.run_for(2 * ROUND_INTERVAL);
    let latency = ids.iter().map(|id| network.latencies[id]).sum::<Duration>() / ids.len() as u32;
    let copy_percent = 100 * network.final_entry_count / network.latencies.len();
    println!(
        "node_count {node_count}: batch_count {batch_count}, mean {latency:?}, p99 {:?}, \
         copy_percent {copy_percent}",
        network.compute_p99_latency(&ids)
    );
    assert!(copy_percent <= 101 && network.standby_terms.is_empty());
    (batch_count, latency)
}

#[test]
fn publishes_a_third_fewer_batches_with_short_rounds() {
    let [(small_count, small_latency), (large_count, large_latency)] =
        [SMALL_NODE_COUNT, LARGE_NODE_COUNT].map(|count| measure_load(count, SHORT_ROUND));
    assert!(large_count < small_count * 2 / 3 && large_latency < small_latency + SECOND / 25);
}

#[test]
fn publishes_no_more_batches_with_long_rounds() {
    let [(small_count, small_latency), (large_count, large_latency)] =
        [SMALL_NODE_COUNT, LARGE_NODE_COUNT].map(|count| measure_load(count, ROUND_INTERVAL));
    assert!(large_count <= small_count && large_latency < small_latency + SECOND / 25);
}

/// Most nodes hold no entry, so they check the lanes' state only a few times a second.
#[test]
fn standby_terms_carry_the_entries_of_one_node_while_the_producers_are_paused() {
    let mut network = start_clients(LARGE_NODE_COUNT, SHORT_ROUND).network;
    network.hedge_count = 0;
    network.run_for(2 * SECOND);
    let (node, mut ids) = (network.list_non_producers()[0], Vec::new());
    for sender in 0..100 {
        let terms = network.schedule.get_scheduled_terms().iter();
        let terms = terms.filter(|term| term.is_active(network.height) && term.producer != node);
        network.pause_nodes(terms.map(|term| term.producer).collect(), SECOND / 10);
        ids.push(network.submit_entry(node, 100_000 + sender, 80));
        network.run_for(SECOND / 10);
    }
    network.run_for(4 * SECOND);
    let latency = network.compute_p99_latency(&ids);
    println!("p99 {latency:?}, term_count {}", network.standby_terms.len());
    assert!(latency < 4 * SECOND && !network.standby_terms.is_empty());
}

#[test]
fn a_silent_30_percent_delay_entries_by_little() {
    let mut clients = start_clients(LARGE_NODE_COUNT, SHORT_ROUND);
    clients.network.silence_faulty_nodes();
    let latency = clients.measure_p99_latency(RATE);
    println!("p99 {latency:?}");
    assert!(latency < 4 * SECOND);
}
