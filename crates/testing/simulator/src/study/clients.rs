//! Clients that behave like the SDKs: each submits its transaction to several nodes, and to further
//! ones after a refusal or while it has no receipt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_lanes::{Input, LaneRequest};
use dervanta_node_core::{Host, Output};
use dervanta_types::{Entry, Transaction, TransactionId};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::TRANSACTION_BYTES;
use crate::{NodeIndex, Simulation, Violation};

/// Node `i` is in region `i % REGION_COUNT`.
const REGION_COUNT: usize = 8;
/// A client uses this many nodes, less one for each refusal.
const ENTRY_NODE_COUNT: usize = 5;
/// It adds the others this long after the first, or once to twice as long after refusals.
pub(super) const WIDENING_DELAY: Duration = Duration::from_secs(1);
/// It gives up if every node has refused its transaction for this long.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait for a receipt exceeds a round by this much at first, and then doubles.
const RECEIPT_DELAY: Duration = Duration::from_secs(2);

struct Client {
    transaction: Transaction,
    start_time: Duration,
    region: usize,
    accepted_count: usize,
    refused_count: usize,
    /// Number of waits for a receipt that have started.
    wait_count: u32,
}

impl Client {
    /// Makes the next submissions, and returns the time until those after them.
    fn run_step(
        &mut self,
        simulation: &mut Simulation,
        id: TransactionId,
    ) -> Result<Duration, Violation> {
        let was_accepted = self.accepted_count > 0;
        for _ in 0..ENTRY_NODE_COUNT {
            let node_count =
                if was_accepted { ENTRY_NODE_COUNT.saturating_sub(self.refused_count) } else { 1 };
            if self.wait_count == 0 && self.accepted_count >= node_count {
                break;
            }
            // After a timeout or many refusals, the client leaves its region.
            let is_regional = self.wait_count == 0 && self.refused_count < ENTRY_NODE_COUNT;
            let (start, step) = if is_regional { (self.region, REGION_COUNT) } else { (0, 1) };
            let index =
                (start..simulation.nodes.len()).step_by(step).choose(&mut simulation.random);
            let index = index.expect("each region has a node");
            let is_accepted = submit_transaction(simulation, index, id, &self.transaction)?;
            self.accepted_count += usize::from(is_accepted);
            self.refused_count += usize::from(!is_accepted);
            if self.wait_count > 0 {
                break;
            }
        }
        if !was_accepted {
            let max_factor = if self.accepted_count > 0 { 1.0 } else { 2.0 };
            return Ok(WIDENING_DELAY.mul_f64(simulation.random.random_range(1.0..=max_factor)));
        }
        let round_interval_ms = simulation.get_state().get_parameters().round_interval_ms;
        let timeout = Duration::from_millis(round_interval_ms) + RECEIPT_DELAY;
        self.wait_count += 1;
        Ok(timeout * (1 << (self.wait_count - 1).min(3)))
    }
}

/// The clients that wait for a receipt.
#[derive(Default)]
pub(super) struct Clients {
    clients: BTreeMap<TransactionId, Client>,
    timers: BTreeSet<(Duration, TransactionId)>,
}

impl Clients {
    /// Adds a client with a new transaction, which the next poll submits.
    pub fn add_client(&mut self, simulation: &mut Simulation) {
        let (start_time, state) = (simulation.get_time(), &simulation.checker.chain.state);
        let (workload, random) = (&mut simulation.workload, &mut simulation.random);
        let transaction = workload.create_padded_transaction(state, TRANSACTION_BYTES, random);
        let id = transaction.body.compute_id(&state.chain_id);
        let region = random.random_range(0..REGION_COUNT);
        let (accepted_count, refused_count, wait_count) = Default::default();
        let client =
            Client { transaction, start_time, region, accepted_count, refused_count, wait_count };
        self.clients.insert(id, client);
        self.timers.insert((start_time, id));
    }

    /// Ends the client of the final transaction `id` if it waits, and returns its start time.
    pub fn remove_client(&mut self, id: &TransactionId) -> Option<Duration> {
        self.clients.remove(id).map(|client| client.start_time)
    }

    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }

    /// Makes the submissions that are due.
    pub fn poll_clients(&mut self, simulation: &mut Simulation) -> Result<(), Violation> {
        let now = simulation.get_time();
        while let Some(&(time, id)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.timers.remove(&(time, id));
            let Some(client) = self.clients.get_mut(&id) else { continue };
            if client.transaction.body.expiry <= simulation.get_final_height()
                || (client.accepted_count == 0 && now > client.start_time + REFUSAL_TIMEOUT)
            {
                self.clients.remove(&id);
                continue;
            }
            self.timers.insert((now + client.run_step(simulation, id)?, id));
        }
        Ok(())
    }
}

/// Returns whether the node runs, and its admission limit lets `transaction` pass.
fn submit_transaction(
    simulation: &mut Simulation,
    index: NodeIndex,
    id: TransactionId,
    transaction: &Transaction,
) -> Result<bool, Violation> {
    let now = simulation.get_time();
    let process = simulation.nodes[index].process.as_ref().filter(|process| {
        process.resume_time <= now && process.chain.mempool.charge_capacity(transaction)
    });
    let Some(process) = process else { return Ok(false) };
    let request = LaneRequest::Submit(vec![(id, Entry::Account(transaction.clone()))]);
    process.host.post_output(Output::Lanes(Input::Request(request)));
    simulation.finish_step(index, Ok(())).map(|()| true)
}
