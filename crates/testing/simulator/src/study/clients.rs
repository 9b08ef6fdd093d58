//! Clients that behave like the SDKs: each submits its transaction to several nodes, and to further
//! ones after a refusal or while it has no receipt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_lanes::{Input, LaneRequest};
use dervanta_node_core::{Host, Output};
use dervanta_types::{Entry, Transaction, TransactionId};
use rand::RngExt;

use super::TRANSACTION_BYTES;
use crate::{NodeIndex, Simulation, Violation};

const ENTRY_NODE_COUNT: usize = 5;
/// A refused transaction is sent again after once to twice this time.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// A client gives up if every node has refused its transaction for this long.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait for a receipt exceeds a round by this much at first, and then doubles.
const RECEIPT_DELAY: Duration = Duration::from_millis(1500);

struct Client {
    transaction: Transaction,
    start_time: Duration,
    /// The time between its submissions, once a node has accepted one.
    retry_interval: Option<Duration>,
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
        self.clients.insert(id, Client { transaction, start_time, retry_interval: None });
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
        let round_interval_ms = simulation.get_state().get_parameters().round_interval_ms;
        while let Some(&(time, id)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.timers.remove(&(time, id));
            let Some(client) = self.clients.get_mut(&id) else { continue };
            let is_refused = client.retry_interval.is_none();
            if client.transaction.body.expiry <= simulation.get_final_height()
                || (is_refused && now > client.start_time + REFUSAL_TIMEOUT)
            {
                self.clients.remove(&id);
                continue;
            }
            let mut is_accepted = false;
            for _ in 0..if is_refused { ENTRY_NODE_COUNT } else { 1 } {
                let index = simulation.random.random_range(0..simulation.nodes.len());
                is_accepted |= submit_transaction(simulation, index, id, &client.transaction)?;
            }
            let first_interval = Duration::from_millis(round_interval_ms) + RECEIPT_DELAY;
            client.retry_interval = (client.retry_interval.map(|interval| 2 * interval))
                .or(is_accepted.then_some(first_interval));
            let refusal_delay = REFUSAL_DELAY.mul_f64(simulation.random.random_range(1.0..2.0));
            self.timers.insert((now + client.retry_interval.unwrap_or(refusal_delay), id));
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
