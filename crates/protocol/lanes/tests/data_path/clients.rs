//! Clients that load a network whose blocks need votes.

use std::collections::VecDeque;
use std::time::Duration;

use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL, SECOND};
use crate::node::create_entry;

pub const SHORT_ROUND: Duration = Duration::from_millis(500);
/// An entry stands for ten transactions.
pub const ENTRY_BYTES: usize = 850;

/// Clients that never back off: each uses five nodes, and repeats a refused entry every second.
pub struct Clients {
    pub network: Network,
    /// Whether an entry is marked as a retry after five refusals, as by an SDK.
    pub marks_retries: bool,
    entry_count: usize,
    pub refused_entries: VecDeque<(Duration, usize, TransactionId, Entry)>,
}

impl Clients {
    pub fn start(node_count: u32, round_interval: Duration, uplink_mbit_per_second: u32) -> Self {
        Self::from_network(Network::start(node_count), round_interval, uplink_mbit_per_second)
    }

    pub fn from_network(
        mut network: Network,
        round_interval: Duration,
        uplink_mbit_per_second: u32,
    ) -> Self {
        network.parameters = Parameters::create_defaults(round_interval.as_millis() as u64);
        network.uplink_mbit_per_second = uplink_mbit_per_second;
        (network.has_votes, network.has_admission_control, network.hedge_count) = (true, true, 4);
        network.has_block_limit = true;
        network.run_for(4 * ROUND_INTERVAL);
        Self { network, marks_retries: false, entry_count: 0, refused_entries: VecDeque::new() }
    }

    pub fn offer_load(&mut self, rate: u32, duration_seconds: u32) -> Vec<TransactionId> {
        (0..rate * duration_seconds).map(|_| self.submit_entry(SECOND / rate)).collect()
    }

    fn submit_entry(&mut self, interval: Duration) -> TransactionId {
        let Self { network, marks_retries, entry_count, refused_entries } = self;
        *entry_count += 1;
        let entry = create_entry(*entry_count as u32, 0, ENTRY_BYTES);
        let mut transaction = entry.into_transaction().unwrap();
        transaction.body.expiry = Height(network.height.0 + MAX_EXPIRY_DISTANCE);
        let (entry, node) = (Entry::Account(transaction), network.sample_correct_node());
        let new_id = network.submit_created_entry(node, entry.clone());
        if network.refused_ids.contains(&new_id) {
            refused_entries.push_back((network.time + SECOND, 1, new_id, entry));
        }
        while let Some((_, refusal_count, id, entry)) =
            refused_entries.pop_front_if(|held| held.0 <= network.time)
        {
            let (node, is_retry) =
                (network.sample_correct_node(), *marks_retries && refusal_count >= 5);
            if (is_retry && !network.nodes.get_mut(&node).unwrap().permits_retry(&entry))
                || !network.admit_entry(node, id, entry.clone())
            {
                refused_entries.push_back((network.time + SECOND, refusal_count + 1, id, entry));
            }
        }
        network.run_for(interval);
        new_id
    }

    /// Returns the entries a second that become final while `rate` is offered for 20 s.
    pub fn measure_goodput(&mut self, rate: u32) -> usize {
        self.offer_load(rate, 10);
        let start_count = self.network.latencies.len();
        self.offer_load(rate, 20);
        let goodput = (self.network.latencies.len() - start_count) / 20;
        println!("goodput {goodput} of {rate}");
        goodput
    }

    pub fn measure_p99_latency(&mut self, rate: u32) -> Duration {
        let ids = self.offer_load(rate, 5);
        self.offer_load(rate, 8);
        self.network.compute_p99_latency(&ids)
    }

    /// Checks the p99 of the next entries, and the bytes received for each distinct final one.
    pub fn check_recovery(&mut self, rate: u32, normal_latency: Duration) {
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
