//! The event loop, and the interface through which a scenario observes it.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use dervanta_api::Access;
use dervanta_consensus::{Replica, SafetyRecord};
use dervanta_lanes::{Input, LaneRequest};
use dervanta_memory_storage::MemoryFileSystem;
use dervanta_node_core::{Host, IdentityInputs, Output};
use dervanta_state::State;
use dervanta_storage::StoragePath;
use dervanta_types::api::{
    DiagnosisResponse, EncodedTransaction, StatusResponse, TransactionStatus,
};
use dervanta_types::encoding::encode;
use dervanta_types::{
    AccountId, DrawId, Entry, FIRST_UNSHARDED_VIEW, FinalBlock, Height, LaneSchedule,
    MAX_EXPIRY_DISTANCE, Operation, Outcome, Receipt, Transaction, TransactionId, ValidatorId,
    View,
};
use rand::SeedableRng;

use crate::checker::Checker;
use crate::clock::GENESIS_TIMESTAMP_MS;
use crate::cpu_model::CpuModel;
use crate::dial_model::DialModel;
use crate::genesis::SimulatedGenesis;
use crate::keys::Keys;
use crate::link_model::LinkModel;
use crate::network::Network;
use crate::node::Node;
use crate::process::Event;
use crate::queue::EventQueue;
use crate::reference_chain::FinalRecords;
use crate::study::Recorder;
use crate::workload::{Workload, create_body};
use crate::{
    Corruption, Envelope, Membership, NodeIndex, Random, SimulationConfig, Statistics, Violation,
};

/// What a transaction is for, if nodes drop it once that is obsolete.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Purchase(DrawId),
    Ejection(ValidatorId),
}

/// A network of nodes in virtual time. Safety is checked at every output of every node.
pub struct Simulation {
    pub(crate) keys: Keys,
    pub(crate) workload: Workload,
    pub(crate) genesis: Arc<SimulatedGenesis>,
    pub(crate) nodes: Vec<Node>,
    /// The second node of each validator that has two.
    pub(crate) twins: BTreeMap<ValidatorId, NodeIndex>,
    /// The history stores of the real chain and of the forged one.
    pub(crate) history_stores: [StoragePath; 2],
    pub(crate) network: Network,
    pub(crate) link_model: LinkModel,
    pub(crate) cpu_model: CpuModel,
    pub(crate) dial_model: DialModel,
    pub(crate) network_delay: Duration,
    /// Upper bound on the time that a host takes to answer an action.
    pub(crate) max_host_delay: Duration,
    /// Upper bound on the time of a write of the safety log or a publication.
    pub(crate) max_disk_delay: Duration,
    /// Upper bound on the time that a checkpoint URL takes to answer.
    pub(crate) max_checkpoint_delay: Duration,
    /// Upper bound on the time from an input to the next poll.
    pub(crate) max_poll_delay: Duration,
    pub(crate) are_producers_stopped: bool,
    /// Whether no fraud proof arrives, whatever the network delivers otherwise.
    pub(crate) drops_fraud_proofs: bool,
    /// Whether a node outside the validator set counts as recovered.
    may_nodes_be_unbonded: bool,
    pub(crate) recorder: Option<Recorder>,
    pub(crate) queue: EventQueue<Event>,
    /// The events that became due at each node since its [`Fault::Suspend`](crate::Fault::Suspend).
    pub(crate) suspended_events: BTreeMap<NodeIndex, Vec<Event>>,
    pub(crate) checker: Checker,
    pub(crate) random: Random,
    pub(crate) write_fault_count: u64,
    pub(crate) damaged_record_count: u64,
    event_count: u64,
    deferred_result: Result<(), Violation>,
    is_tracing: bool,
}

impl Simulation {
    /// Starts every node at genesis. None has taken an action yet.
    pub fn new(config: &SimulationConfig) -> Self {
        let mut random = Random::seed_from_u64(config.seed);
        let workload = Workload::generate(&mut random);
        let genesis = Arc::new(SimulatedGenesis::create(config, &workload.create_genesis_ledger()));
        let state = genesis.directory.load_state().expect("the genesis is intact");
        let keys = if config.has_real_keys {
            Keys::Real(genesis.clone(), Default::default())
        } else {
            Keys::Synthetic(Arc::new(Membership::generate(config, state.chain_id, &mut random)))
        };
        let inputs =
            IdentityInputs::new(genesis.directory.clone(), genesis.get_identity(ValidatorId(0)));
        let create_node = |index| Node {
            is_enabled: index < config.validator_count,
            ..Node::new(ValidatorId(index as u32), config.get_node_settings(index), &mut random)
        };
        let network_delay = Duration::from_millis(config.parameters.network_delay_ms);
        let mut simulation = Self {
            nodes: (0..config.validator_count + config.spare_node_count).map(create_node).collect(),
            twins: BTreeMap::new(),
            history_stores: [(); 2].map(|()| MemoryFileSystem::new(0).get_path("/history")),
            network: Network::new(network_delay),
            network_delay,
            max_host_delay: Duration::ZERO,
            max_disk_delay: Duration::ZERO,
            max_checkpoint_delay: Duration::ZERO,
            max_poll_delay: network_delay / 10,
            cpu_model: CpuModel::default(),
            dial_model: DialModel::default(),
            link_model: LinkModel::default(),
            are_producers_stopped: false,
            drops_fraud_proofs: false,
            may_nodes_be_unbonded: config.spare_node_count > 0,
            recorder: None,
            queue: EventQueue::new(),
            checker: Checker::new(&keys, keys.select_inputs(ValidatorId(0), inputs), state),
            suspended_events: BTreeMap::new(),
            event_count: 0,
            write_fault_count: 0,
            damaged_record_count: 0,
            deferred_result: Ok(()),
            is_tracing: config.is_tracing,
            keys,
            workload,
            genesis,
            random,
        };
        simulation.end_faults();
        for (&index, corruption) in &config.corruptions {
            simulation.corrupt_node(index, corruption.clone());
        }
        simulation
    }

    /// Makes a validator faulty. A twin's second node gets the next index and an empty disk.
    ///
    /// An adversary knows the roles from the next beacon on.
    pub fn corrupt_node(&mut self, index: NodeIndex, corruption: Corruption) {
        let id = self.nodes[index].id;
        self.checker.faulty_ids.insert(id);
        let result = if corruption == Corruption::Twin {
            self.twins.insert(id, self.nodes.len());
            self.nodes.push(Node::new(id, self.nodes[index].settings, &mut self.random));
            self.start_node(self.nodes.len() - 1)
        } else {
            self.nodes[index].corruption = Some(corruption);
            self.start_adversary(index);
            self.finish_step(index, Ok(()))
        };
        self.defer_result(result);
    }

    /// Keeps a violation for the next call that runs the simulation.
    pub(crate) fn defer_result(&mut self, result: Result<(), Violation>) {
        if self.deferred_result.is_ok() {
            self.deferred_result = result;
        }
    }

    /// Shows every sent message to `filter`, and drops those for which it returns `false`. It
    /// replaces the previous filter.
    pub fn set_filter(&mut self, filter: impl FnMut(&Envelope<'_>) -> bool + 'static) {
        self.network.filter = Some(Box::new(filter));
    }

    /// Gives a transaction to a node. Returns its ID, or `None` if the node is down or paused, or refuses it.
    pub fn submit_transaction(&mut self, index: NodeIndex) -> Option<TransactionId> {
        self.submit_with(index, Workload::create_transaction)
    }

    /// Performs [`Self::submit_transaction`] with `operation` of account 0.
    pub fn submit_operation(
        &mut self,
        index: NodeIndex,
        operation: Operation,
    ) -> Option<TransactionId> {
        self.submit_as(index, AccountId(0), operation)
    }

    pub(crate) fn submit_as(
        &mut self,
        index: NodeIndex,
        sender: AccountId,
        operation: Operation,
    ) -> Option<TransactionId> {
        self.submit_with(index, |workload, state, expiry, random| {
            workload.sign_body(state, create_body((sender, operation), expiry, random))
        })
    }

    /// Only a node with real keys applies its admission rules.
    pub(crate) fn submit_with(
        &mut self,
        index: NodeIndex,
        create_transaction: impl FnOnce(&mut Workload, &State, Height, &mut Random) -> Transaction,
    ) -> Option<TransactionId> {
        let (time, state) = (self.get_time(), &self.checker.chain.state);
        let process =
            self.nodes[index].process.as_mut().filter(|process| process.resume_time <= time)?;
        let (local_state, has_admission) = (process.chain.head.read_state(), self.keys.are_real());
        let base_height = if has_admission { local_state.tip.height } else { state.tip.height };
        // A client avoids a node that is far behind.
        if base_height.0 + MAX_EXPIRY_DISTANCE / 8 < state.tip.height.0 {
            return None;
        }
        let expiry = Height(base_height.0 + MAX_EXPIRY_DISTANCE);
        let transaction = create_transaction(&mut self.workload, state, expiry, &mut self.random);
        let id = transaction.body.compute_id(&state.chain_id);
        if has_admission {
            let service = process.chain.create_backend().transactions;
            let response = service.submit_transactions(
                &[EncodedTransaction::from(&transaction)],
                false,
                Access::Disk,
            );
            response
                .ok()
                .filter(|response| response.results[0].status != TransactionStatus::Refused)?;
        } else if !local_state.ledger.is_included(&id, transaction.body.expiry) {
            let request = LaneRequest::Submit(vec![(id, Entry::Account(transaction.clone()))]);
            process.host.post_output(Output::Lanes(Input::Request(request)));
        }
        // A producer drops a purchase once its draw has closed, and evidence once it is of no use.
        let purpose = match &transaction.body.operation {
            Operation::SubmitEvidence(evidence) => Some(Purpose::Ejection(evidence.offender)),
            operation => operation.get_purchase().map(|(draw, _)| Purpose::Purchase(draw)),
        };
        process.submissions.push((id, purpose.filter(|_| has_admission)));
        self.trace_event(format_args!("node {index} accepts {id}: {:?}", transaction.body));
        let result = self.finish_step(index, Ok(()));
        self.defer_result(result);
        Some(id)
    }

    /// Advances virtual time by `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        self.deferred_result.clone()?;
        let deadline = self.get_time() + duration;
        while self.run_step(deadline)? {}
        Ok(())
    }

    /// Runs until `is_met` holds after a step, and returns the time that this took. `condition`
    /// describes it in the error.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        condition: &'static str,
        mut is_met: impl FnMut(&Self) -> bool,
    ) -> Result<Duration, Violation> {
        self.deferred_result.clone()?;
        let start_time = self.get_time();
        while !is_met(self) {
            if !self.run_step(start_time + timeout)? {
                let node_states = self.describe_nodes();
                return Err(Violation::Timeout { timeout, condition, node_states });
            }
        }
        Ok(self.get_time() - start_time)
    }

    /// Submits a transaction, and runs until every running correct node has executed a new block,
    /// has a final fence, and has seen each transaction that it accepted become final. With real
    /// keys, evidence is exempt once its offender has left the validator set. A purchase is exempt
    /// after its draw's `close_time_ms`, if that was under four rounds and ten network delays after
    /// this call, or if a faulty validator can have delayed it.
    pub fn run_until_recovered(&mut self, timeout: Duration) -> Result<Duration, Violation> {
        let mut pending_nodes = Vec::from_iter(self.iter_correct_nodes());
        pending_nodes.iter().find_map(|&index| self.submit_transaction(index));
        let old_height = self.get_final_height();
        let round_interval_ms = self.get_state().get_parameters().round_interval_ms;
        let inclusion_time = self.get_time() + 10 * self.network_delay;
        let inclusion_time_ms =
            GENESIS_TIMESTAMP_MS + inclusion_time.as_millis() as u64 + 4 * round_interval_ms;
        self.run_until(timeout, "recovery", |simulation| {
            let is_recovered = |index: &mut NodeIndex| {
                let node = &simulation.nodes[*index];
                let height = node.height;
                let is_final = |(id, purpose): &(TransactionId, Option<Purpose>)| match simulation
                    .get_receipt_height(id)
                {
                    Some(receipt_height) => receipt_height <= height,
                    None => purpose
                        .is_some_and(|purpose| simulation.is_exempt(purpose, inclusion_time_ms)),
                };
                node.process.as_ref().is_none_or(|process| {
                    height > old_height
                        && (process.core.consensus.get_replica().is_voting()
                            || (simulation.may_nodes_be_unbonded
                                && !simulation.is_validator(node.id)))
                        && process.submissions.iter().all(is_final)
                })
            };
            while pending_nodes.pop_if(is_recovered).is_some() {}
            pending_nodes.is_empty()
        })
    }

    /// Correct validators include a pending purchase by `inclusion_time_ms`.
    fn is_exempt(&self, purpose: Purpose, inclusion_time_ms: u64) -> bool {
        let state = self.get_state();
        match purpose {
            Purpose::Ejection(offender) => !self.is_validator(offender),
            Purpose::Purchase(draw) => state.ledger.get_draw(draw).is_some_and(|draw| {
                let close_time_ms = draw.terms.close_time_ms;
                close_time_ms < state.tip.timestamp_ms
                    && (close_time_ms < inclusion_time_ms || !self.checker.faulty_ids.is_empty())
            }),
        }
    }

    /// Returns the virtual time since genesis.
    pub fn get_time(&self) -> Duration {
        self.queue.get_time()
    }

    /// Returns the synthetic validators and groups.
    ///
    /// # Panics
    ///
    /// Panics if the simulation has real keys, with which nobody knows a future height's roles.
    pub fn get_membership(&self) -> &Membership {
        let Keys::Synthetic(membership) = &self.keys else { panic!("has_real_keys is true") };
        membership
    }

    /// Returns the state after the newest final block.
    pub fn get_state(&self) -> &State {
        &self.checker.chain.state
    }

    /// Returns the replica of a node, or `None` if the node is down.
    pub fn get_replica(&self, index: NodeIndex) -> Option<&Replica> {
        self.nodes[index].get_replica()
    }

    /// Returns the status that a node serves, or `None` if the node is down.
    pub fn get_status(&self, index: NodeIndex) -> Option<StatusResponse> {
        Some(self.nodes[index].get_chain()?.create_backend().status.get_status())
    }

    /// Returns the diagnosis that a node serves, or `None` if the node is down.
    pub fn get_diagnosis(&self, index: NodeIndex) -> Option<DiagnosisResponse> {
        Some(self.nodes[index].get_chain()?.create_backend().status.get_diagnosis())
    }

    pub(crate) fn iter_correct_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        let is_correct =
            |node: &Node| !node.is_forger() && !self.checker.faulty_ids.contains(&node.id);
        (0..self.nodes.len()).filter(move |&index| is_correct(&self.nodes[index]))
    }

    /// Returns whether `id` is in the state's validator set of the next height.
    pub(crate) fn is_validator(&self, id: ValidatorId) -> bool {
        self.get_state()
            .membership
            .get_validator_set(self.get_final_height().get_next())
            .contains(&id)
    }

    /// Returns the synced records of a node's safety log.
    pub fn get_safety_records(&self, index: NodeIndex) -> &[SafetyRecord] {
        self.nodes[index].safety_log.get_synced_records()
    }

    /// Returns the highest height that some node has executed or is executing.
    pub fn get_final_height(&self) -> Height {
        self.checker.chain.get_height()
    }

    /// Returns the final block of `height`.
    pub fn get_final_block(&self, height: Height) -> Option<&FinalBlock> {
        self.checker.chain.get_block(height)
    }

    /// Returns the terms of the lanes after the newest final block.
    pub fn get_lane_schedule(&self) -> &LaneSchedule {
        self.checker.chain.state.membership.get_lane_schedule()
    }

    /// Returns the highest height whose beacon some node has published.
    pub fn get_beacon_height(&self) -> Height {
        self.checker.beacon_height
    }

    /// Returns the height at which a transaction got its receipt.
    pub fn get_receipt_height(&self, id: &TransactionId) -> Option<Height> {
        self.checker.receipt_heights.get(id).copied()
    }

    /// Returns the totals so far. The recovery times are zero.
    pub fn get_statistics(&self) -> Statistics {
        let records = Vec::from_iter(
            (1..).map_while(|height| self.checker.chain.get_records(Height(height))),
        );
        let count_blocks_from = |view| {
            records.iter().filter(|records| records.block.certificate.vote.view >= view).count()
                as u64
        };
        let mut versions =
            Vec::from_iter(records.iter().map(|records| records.block.block.header.version));
        versions.dedup();
        let chain_id = self.keys.get_chain_id();
        let mut applied_operations = 0;
        for FinalRecords { block, results, .. } in &records {
            for entry in block.block.iter_entries() {
                let id = entry.compute_id(&chain_id);
                let is_applied = |receipt: &Receipt| {
                    receipt.transaction_id == id && matches!(receipt.outcome, Outcome::Applied(_))
                };
                if let Entry::Account(transaction) = entry
                    && results.receipts.iter().any(is_applied)
                {
                    applied_operations |= 1 << encode(&transaction.body.operation)[0];
                }
            }
        }
        Statistics {
            event_count: self.event_count,
            block_count: self.get_final_height().0,
            late_block_count: count_blocks_from(View(1)),
            unsharded_block_count: count_blocks_from(FIRST_UNSHARDED_VIEW),
            fraudulent_term_count: self.checker.fraudulent_terms.len() as u64,
            transaction_count: self.checker.receipt_heights.len() as u64,
            draw_count: self.checker.settled_draw_count,
            restart_count: self
                .nodes
                .iter()
                .map(|node| u64::from(node.start_count.saturating_sub(1)))
                .sum(),
            group_count: self.checker.activated_group_count,
            slashing_count: self.checker.slashing_count,
            snapshot_count: self.nodes.iter().map(|node| node.installed_snapshot_count).sum(),
            write_fault_count: self.write_fault_count,
            damaged_record_count: self.damaged_record_count,
            forged_block_count: self
                .nodes
                .iter()
                .filter_map(|node| node.height.0.checked_sub(node.fork_height?.0))
                .sum(),
            activation_count: versions.len().saturating_sub(1) as u64,
            applied_operations,
            ..Statistics::default()
        }
    }

    pub(crate) fn trace_event(&self, description: fmt::Arguments<'_>) {
        if self.is_tracing {
            eprintln!("{:11.6} {description}", self.get_time().as_secs_f64());
        }
    }

    /// Processes the next event, and returns whether there was one before `deadline`.
    fn run_step(&mut self, deadline: Duration) -> Result<bool, Violation> {
        let Some(event) = self.queue.pop_event(deadline) else { return Ok(false) };
        self.event_count += 1;
        self.handle_event(event).map(|()| true)
    }

    pub(crate) fn describe_nodes(&self) -> String {
        let mut text = String::new();
        for (index, node) in self.nodes.iter().enumerate() {
            let is_faulty = self.checker.faulty_ids.contains(&node.id);
            let state = node.get_replica().map_or("down".to_owned(), |replica| {
                let is_incomplete = replica.get_safety_state().is_incomplete();
                let (is_voting, status) = (replica.is_voting(), replica.get_status());
                let gaps = node
                    .get_chain()
                    .map(|chain| chain.stored.list_block_gaps())
                    .unwrap_or_default();
                format!(
                    "is_voting={is_voting} is_incomplete={is_incomplete} gaps={gaps:?} {status:?}"
                )
            });
            _ = writeln!(text, "  node {index}: is_faulty={is_faulty} {state}");
        }
        text
    }
}
