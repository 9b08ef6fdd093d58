//! Heights that slow down with the load: goodput holds, and latency recovers under the ordinary load.

use std::collections::VecDeque;
use std::time::Duration;

use dervanta_lanes::Content;
use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL, SECOND};
use crate::node::create_entry;

const SHORT_ROUND: Duration = Duration::from_millis(500);
/// An entry stands for ten transactions.
const ENTRY_BYTES: usize = 850;

/// Clients that never back off: each uses five nodes, and repeats a refused entry every second.
struct Clients {
    network: Network,
    entry_count: usize,
    refused_entries: VecDeque<(Duration, TransactionId, Entry)>,
}

impl Clients {
    fn start(node_count: u32, round_interval: Duration, uplink_mbit_per_second: u32) -> Self {
        let mut network = Network::start(node_count);
        network.parameters = Parameters::create_defaults(round_interval.as_millis() as u64);
        network.uplink_mbit_per_second = uplink_mbit_per_second;
        (network.has_votes, network.has_admission_control, network.hedge_count) = (true, true, 4);
        network.has_block_limit = true;
        network.run_for(4 * ROUND_INTERVAL);
        Self { network, entry_count: 0, refused_entries: VecDeque::new() }
    }

    fn offer_load(&mut self, rate: u32, duration_seconds: u32) -> Vec<TransactionId> {
        (0..rate * duration_seconds).map(|_| self.submit_entry(SECOND / rate)).collect()
    }

    fn submit_entry(&mut self, interval: Duration) -> TransactionId {
        let Self { network, entry_count, refused_entries } = self;
        *entry_count += 1;
        let entry = create_entry(*entry_count as u32, 0, ENTRY_BYTES);
        let mut transaction = entry.into_transaction().unwrap();
        transaction.body.expiry = Height(network.height.0 + MAX_EXPIRY_DISTANCE);
        let (entry, node) = (Entry::Account(transaction), network.sample_correct_node());
        let new_id = network.submit_created_entry(node, entry.clone());
        if network.refused_ids.contains(&new_id) {
            refused_entries.push_back((network.time + SECOND, new_id, entry));
        }
        while let Some((_, id, entry)) = refused_entries.pop_front_if(|held| held.0 <= network.time)
        {
            let node = network.sample_correct_node();
            if !network.admit_entry(node, id, entry.clone()) {
                refused_entries.push_back((network.time + SECOND, id, entry));
            }
        }
        network.run_for(interval);
        new_id
    }

    /// Returns the entries a second that become final while `rate` is offered for 20 s.
    fn measure_goodput(&mut self, rate: u32) -> usize {
        self.offer_load(rate, 10);
        let start_count = self.network.latencies.len();
        self.offer_load(rate, 20);
        let goodput = (self.network.latencies.len() - start_count) / 20;
        println!("goodput {goodput} of {rate}");
        goodput
    }

    fn measure_p99_latency(&mut self, rate: u32) -> Duration {
        let ids = self.offer_load(rate, 5);
        self.offer_load(rate, 8);
        self.network.compute_p99_latency(&ids)
    }

    /// Checks the p99 of the next entries, and the bytes received for each distinct final one.
    fn check_recovery(&mut self, rate: u32, normal_latency: Duration) {
        let (latency, network) = (self.measure_p99_latency(rate), &self.network);
        let received_bytes: usize = network.nodes.values().map(|node| node.received_bytes).sum();
        let ratio = (received_bytes + network.forwarded_bytes) as f64
            / (network.nodes.len() * network.latencies.len() * ENTRY_BYTES) as f64;
        let copy_percent = 100 * network.final_entry_count / network.latencies.len();
        println!(
            "p99 {latency:?} after {normal_latency:?}, ratio {ratio:.2}, copies {copy_percent}%"
        );
        assert!(latency < normal_latency + SECOND / 2 && ratio <= 2.0);
    }
}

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
