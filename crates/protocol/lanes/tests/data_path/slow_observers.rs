//! A node that is slow itself starts no defence against the producers.

use std::time::Duration;

use crate::clients::{Clients, SHORT_ROUND};
use crate::network::{ROUND_INTERVAL, SECOND};
use crate::node::Starvation;

/// A tenth of the nodes is starved, and the load is 1 Mbit/s.
fn check_starvation(starvation: Starvation) {
    for round_interval in [SHORT_ROUND, ROUND_INTERVAL] {
        let mut clients = Clients::start(40, round_interval, 100);
        clients.network.has_replay_check = true;
        let normal_latency = clients.measure_p99_latency(150);
        for id in &clients.network.list_non_producers()[..4] {
            clients.network.nodes.get_mut(id).unwrap().starvation = Some(starvation);
        }
        let (entry_count, receipt_count) =
            (clients.network.final_entry_count, clients.network.latencies.len());
        clients.offer_load(150, 30);
        let latency = clients.measure_p99_latency(150);
        let network = &clients.network;
        let copy_percent = 100 * (network.final_entry_count - entry_count)
            / (network.latencies.len() - receipt_count);
        let term_count = network.standby_terms.len();
        println!("term_count {term_count}, copy_percent {copy_percent}, p99 {latency:?}");
        assert!(term_count == 0 && copy_percent < 105);
        assert!(latency < normal_latency + 2 * SECOND);
    }
}

#[test]
fn nodes_without_cpu_time_cause_no_standby_term_and_few_duplicates() {
    check_starvation(Starvation::Cpu(Duration::from_millis(3100)));
}

#[test]
fn nodes_with_slow_uplinks_cause_no_standby_term_and_few_duplicates() {
    check_starvation(Starvation::Uplink(50));
}

#[test]
fn nodes_with_slow_downlinks_cause_no_standby_term_and_few_duplicates() {
    check_starvation(Starvation::Downlink(300));
}
