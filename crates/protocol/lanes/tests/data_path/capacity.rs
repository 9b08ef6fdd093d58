//! The lanes take only what a quorum can process, and all that it can.

use std::sync::Arc;
use std::time::Duration;

use dervanta_lanes::{Input, Topology};
use dervanta_types::{Region, ValidatorId};

use crate::clients::{Clients, SHORT_ROUND};
use crate::network::{Network, ROUND_INTERVAL, SECOND, get_default_seed};
use crate::node::create_entry;

/// The entries that the median node verifies and executes in a second. The lanes carry 12 times as many.
const CAPACITY: u32 = 400;

/// Starts nodes whose speeds differ by up to a quarter from the median.
pub fn start_busy_nodes(node_count: u32, round_interval: Duration) -> Clients {
    start_busy_nodes_with_seed(node_count, round_interval, get_default_seed())
}

pub fn start_busy_nodes_with_seed(node_count: u32, round_interval: Duration, seed: u8) -> Clients {
    let mut clients =
        Clients::from_network(Network::start_with_seed(node_count, seed), round_interval, 100);
    clients.network.has_replay_check = true;
    for (id, node) in &mut clients.network.nodes {
        node.entry_cpu_time = SECOND / (2 * CAPACITY) * (6 + id.0 % 5) / 8;
    }
    clients
}

pub fn find_longest_height(clients: &Clients) -> Duration {
    let times = Vec::from_iter(clients.network.block_times.iter().chain([&clients.network.time]));
    times.windows(2).map(|pair| *pair[1] - *pair[0]).max().unwrap()
}

/// The clients of the burst give up when it ends. Returns the longest height.
fn check_burst(mut clients: Clients, burst_rate: u32) -> Duration {
    let rate = CAPACITY * 3 / 5;
    let normal_latency = clients.measure_p99_latency(rate);
    // The first blocks of the burst hold 15 s of work, so no shorter interval is representative.
    let start_count = clients.network.latencies.len();
    clients.offer_load(burst_rate, 40);
    let goodput = (clients.network.latencies.len() - start_count) / 40;
    clients.refused_entries.clear();
    clients.offer_load(rate, 30);
    let latency = clients.measure_p99_latency(rate);
    let (height_duration, network) = (find_longest_height(&clients), &clients.network);
    let copy_percent = 100 * network.final_entry_count / network.latencies.len();
    println!(
        "goodput {goodput}, p99 {latency:?} after {normal_latency:?}, longest height {height_duration:?}, \
         copy_percent {copy_percent}, {} standby terms",
        network.standby_terms.len()
    );
    // A quorum is an eighth slower than the median node.
    assert!(goodput >= (CAPACITY * 8 / 9 * 4 / 5) as usize && copy_percent <= 110);
    assert!(latency < normal_latency + SECOND && network.standby_terms.is_empty());
    height_duration
}

#[test]
fn blocks_keep_coming_at_4_times_the_cpu_capacity_with_short_rounds() {
    assert!(check_burst(start_busy_nodes(24, SHORT_ROUND), 4 * CAPACITY) < 8 * SECOND);
}

#[test]
fn blocks_keep_coming_at_4_times_the_cpu_capacity_with_long_rounds() {
    assert!(check_burst(start_busy_nodes(24, ROUND_INTERVAL), 4 * CAPACITY) < 3 * ROUND_INTERVAL);
}

fn check_retries(round_interval: Duration, seed: u8) {
    let (mut clients, rate) = (start_busy_nodes_with_seed(24, round_interval, seed), CAPACITY / 2);
    clients.marks_retries = true;
    let normal_latency = clients.measure_p99_latency(rate);
    clients.offer_load(4 * CAPACITY, 15);
    clients.offer_load(rate, 30);
    let (retry_count, mut ids) = (clients.refused_entries.len(), Vec::new());
    ids.extend(clients.offer_load(rate, 20));
    let retry_rate = retry_count.saturating_sub(clients.refused_entries.len()) / 20;
    clients.offer_load(rate, 12);
    let latency = clients.network.compute_p99_latency(&ids);
    println!("p99 {latency:?} after {normal_latency:?}, retry_rate {retry_rate}");
    assert!(
        !clients.refused_entries.is_empty() && retry_rate >= (CAPACITY / 5) as usize,
        "slow recovery with seed {seed}: retry_rate is {retry_rate}"
    );
    assert!(
        latency < normal_latency + 6 * SECOND,
        "slow recovery with seed {seed}: the p99 is {latency:?}"
    );
}

#[test]
fn retries_of_a_burst_displace_no_new_entries_with_short_rounds() {
    for seed in [get_default_seed(), 0, 1] {
        check_retries(SHORT_ROUND, seed);
    }
}

#[test]
fn retries_of_a_burst_displace_no_new_entries_with_long_rounds() {
    check_retries(ROUND_INTERVAL, get_default_seed());
}

/// The estimates of fast producers grow to several times the capacity, and their lanes take the retries.
#[test]
#[should_panic(expected = "slow recovery")]
fn known_issue_retries_of_a_burst_cause_a_further_slow_height() {
    (6..22).for_each(|seed| check_retries(ROUND_INTERVAL, seed));
}

/// The first producers have no shortage of their own, so only the duration of a height shows it.
#[test]
fn producers_that_are_faster_than_a_quorum_slow_down() {
    let mut clients = start_busy_nodes(24, ROUND_INTERVAL);
    for term in clients.network.schedule.get_terms() {
        clients.network.nodes.get_mut(&term.producer).unwrap().entry_cpu_time /= 20;
    }
    clients.offer_load(4 * CAPACITY, 100);
    let times = &clients.network.block_times;
    let duration = clients.network.time - times[times.len() - 3];
    println!("the last heights took {duration:?}, the longest {:?}", find_longest_height(&clients));
    assert!(duration < 8 * ROUND_INTERVAL);
}

/// Three of ten heights take 10 s longer, as after a failed view. The load is 20% of the lanes' rate.
#[test]
fn faulty_proposers_that_delay_their_heights_hold_no_capacity_down() {
    let mut clients = Clients::start(12, ROUND_INTERVAL, 100);
    clients.network.hedge_count = 0;
    let start_height = clients.network.height.0;
    let mut entry_count = 0;
    while clients.network.height.0 < start_height + 10 {
        let is_faulty = [1, 2, 6].contains(&(clients.network.height.0 - start_height));
        clients.network.vote_time = if is_faulty { 10 * SECOND } else { SECOND / 2 };
        entry_count += clients.offer_load(1000, 1).len();
    }
    clients.network.run_for(2 * ROUND_INTERVAL);
    assert_eq!(
        (clients.network.refused_ids.len(), clients.network.latencies.len()),
        (0, entry_count)
    );
}

/// Every node's execution waits for its disk during the pause.
#[test]
fn network_with_room_refuses_no_burst_after_a_pause() {
    for round_interval in [SHORT_ROUND, ROUND_INTERVAL] {
        let mut clients = Clients::start(12, round_interval, 100);
        clients.network.hedge_count = 0;
        clients.network.set_partition([ValidatorId(0)].into());
        for id in (0..12).map(ValidatorId) {
            let height = clients.network.height.get_next();
            clients.network.send_input(id, Input::ExecutionStarted(height));
        }
        clients.offer_load(10, 30);
        clients.network.set_partition([].into());
        clients.offer_load(10, 10);
        let ids = clients.offer_load(2000, 5);
        clients.network.run_for(2 * ROUND_INTERVAL);
        assert_eq!(clients.network.refused_ids.len(), 0);
        assert!(clients.network.compute_p99_latency(&ids) < round_interval + SECOND);
    }
}

/// Every 2 s, an attacker pauses the current producers and releases the others.
fn check_paused_producers(round_interval: Duration, max_latency: Duration) {
    const RATE: u32 = CAPACITY * 7 / 10;
    let mut clients = start_busy_nodes(48, round_interval);
    let (normal_latency, mut ids) = (clients.measure_p99_latency(RATE), Vec::new());
    for _ in 0..15 {
        let network = &mut clients.network;
        let terms = network.schedule.get_scheduled_terms().iter();
        let terms = terms.filter(|term| term.is_active(network.height));
        network.pause_nodes(terms.map(|term| term.producer).collect(), 2 * SECOND);
        ids.extend(clients.offer_load(RATE, 2));
    }
    let end_time = clients.network.time;
    clients.offer_load(RATE, 15);
    let later_latency = clients.measure_p99_latency(RATE);
    let network = &clients.network;
    let latency = network.compute_p99_latency(&ids);
    let copy_percent = 100 * network.final_entry_count / network.latencies.len();
    let last_term_time = network.standby_terms.last().unwrap().0.saturating_sub(end_time);
    println!(
        "p99 {latency:?}, then {later_latency:?}, copy_percent {copy_percent}, last standby \
             term after {last_term_time:?}"
    );
    assert!(latency < max_latency && later_latency < normal_latency + SECOND);
    assert!(copy_percent <= 125 && last_term_time < 6 * SECOND);
}

#[test]
fn paused_producers_cause_no_backlog_on_busy_nodes_with_short_rounds() {
    check_paused_producers(SHORT_ROUND, 4 * SECOND);
}

#[test]
fn paused_producers_cause_no_backlog_on_busy_nodes_with_long_rounds() {
    check_paused_producers(ROUND_INTERVAL, 11 * SECOND);
}

/// Without successes, every node has a share of one lane: 262 bytes of a round, and 52 of each second.
#[test]
fn backlogs_and_retries_of_10000_validators_together_fit_one_lane() {
    let mut network = Network::start(8);
    network.is_paused = true;
    let members = (0..10_000).map(|id| (ValidatorId(id), Region((id % 8) as u8)));
    network.topology = Arc::new(Topology::new(members.collect()));
    let id = ValidatorId(9999);
    network.start_node(id);
    (0..8).for_each(|peer| network.connect_nodes(id, ValidatorId(peer)));
    network.nodes.iter_mut().for_each(|(&other, node)| node.is_silent = other != id);
    for _ in 0..3000 {
        network.submit_entry(id, 1, 2000);
    }
    network.run_for(10 * SECOND);

    let node = network.nodes.get_mut(&id).unwrap();
    let admitted_count = (2..100).filter(|&sender| {
        let mut limit = node.admission_limit.clone().unwrap();
        limit.restrict_to_retries();
        let entry = create_entry(sender, 0, 80);
        limit.charge_transaction(&entry.clone().into_transaction().unwrap())
            && node.charge_entry(&entry)
    });
    assert!((1..=4).contains(&admitted_count.count()));
    network.run_for(100 * SECOND);
    assert!((1..20_000).contains(&network.forwarded_bytes), "{} bytes", network.forwarded_bytes);
}
