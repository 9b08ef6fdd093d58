//! The event loop, and the interface through which a scenario observes it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write};
use std::rc::Rc;
use std::time::Duration;

use dervanta_consensus::{Replica, SafetyRecord};
use dervanta_lanes::{Input, LaneRequest};
use dervanta_types::{
    AccountId, Entry, FinalBlock, Height, LaneSchedule, Operation, Parameters, Transaction,
    TransactionId, ValidatorId,
};
use rand::{RngExt, SeedableRng};

use crate::block_store::BlockStore;
use crate::checker::Checker;
use crate::genesis::create_genesis;
use crate::host::Event;
use crate::keys::Keys;
use crate::link_model::LinkModel;
use crate::network::Network;
use crate::node::Node;
use crate::queue::EventQueue;
use crate::study::Recorder;
use crate::workload::Workload;
use crate::{Corruption, Envelope, Membership, NodeIndex, Random, Violation};

/// The network that a simulation starts with.
#[derive(Debug, Clone)]
pub struct SimulationConfig {
    /// Source of every key and delay.
    pub seed: u64,
    /// Number of validators.
    pub validator_count: usize,
    /// The last nodes, up to this number, are outside the validator set of each odd epoch.
    pub observer_count: usize,
    /// Protocol constants. Positions in the grid change every `epoch_length` heights.
    pub parameters: Parameters,
    /// Protocol version of the first block.
    pub protocol_version: u32,
    /// Whether nodes sign with real keys, and run key setup, snapshots, pruning and synchronization.
    /// `observer_count` and `false_region_nodes` then have no effect.
    pub has_real_keys: bool,
    /// The faulty validators.
    pub corruptions: BTreeMap<NodeIndex, Corruption>,
    /// Validators that declare region 0, wherever they are.
    pub false_region_nodes: BTreeSet<NodeIndex>,
    /// Whether every event is printed to standard error.
    pub is_tracing: bool,
}

impl SimulationConfig {
    /// Returns a network of correct validators with default timing and three groups.
    pub fn new(seed: u64, validator_count: usize) -> Self {
        let parameters = Parameters { group_count: 3, ..Parameters::default() };
        Self {
            seed,
            validator_count,
            observer_count: 0,
            parameters,
            protocol_version: dervanta_types::PROTOCOL_VERSION,
            has_real_keys: false,
            corruptions: BTreeMap::new(),
            false_region_nodes: BTreeSet::new(),
            is_tracing: false,
        }
    }
}

/// Totals that show what simulations have exercised.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Events that were processed.
    pub event_count: u64,
    /// Final blocks.
    pub block_count: u64,
    /// Final blocks whose commit certificate is from a view above 0.
    pub late_block_count: u64,
    /// Transactions with a receipt.
    pub transaction_count: u64,
    /// Settled draws.
    pub draw_count: u64,
    /// Starts of a node after its first.
    pub restart_count: u64,
    /// Groups that a DKG on the chain has activated.
    pub group_count: u64,
    /// Validators that were slashed.
    pub slashing_count: u64,
    /// Snapshots that nodes downloaded and installed.
    pub snapshot_count: u64,
    /// Longest time from the end of the faults to the next final block.
    pub max_resumption_time: Duration,
    /// Longest time from the end of the faults to full recovery.
    pub max_recovery_time: Duration,
}

impl Statistics {
    /// Returns the totals of both.
    #[must_use]
    pub fn merge_with(self, other: Self) -> Self {
        Self {
            event_count: self.event_count + other.event_count,
            block_count: self.block_count + other.block_count,
            late_block_count: self.late_block_count + other.late_block_count,
            transaction_count: self.transaction_count + other.transaction_count,
            draw_count: self.draw_count + other.draw_count,
            restart_count: self.restart_count + other.restart_count,
            group_count: self.group_count + other.group_count,
            slashing_count: self.slashing_count + other.slashing_count,
            snapshot_count: self.snapshot_count + other.snapshot_count,
            max_resumption_time: self.max_resumption_time.max(other.max_resumption_time),
            max_recovery_time: self.max_recovery_time.max(other.max_recovery_time),
        }
    }
}

/// A network of nodes in virtual time. Safety is checked at every action of every node.
pub struct Simulation {
    pub(crate) keys: Keys,
    pub(crate) workload: Workload,
    pub(crate) genesis: BlockStore,
    pub(crate) nodes: Vec<Node>,
    /// The second node of each validator that has two.
    pub(crate) twins: BTreeMap<ValidatorId, NodeIndex>,
    pub(crate) network: Network,
    pub(crate) link_model: LinkModel,
    pub(crate) network_delay: Duration,
    /// Upper bound on the time that a host takes to answer an action.
    pub(crate) max_host_delay: Duration,
    /// Upper bound on the time from an input to the next poll.
    pub(crate) max_poll_delay: Duration,
    pub(crate) recorder: Option<Recorder>,
    pub(crate) queue: EventQueue<Event>,
    pub(crate) checker: Checker,
    pub(crate) random: Random,
    event_count: u64,
    is_tracing: bool,
}

impl Simulation {
    /// Starts every node at genesis. None has taken an action yet.
    pub fn new(config: &SimulationConfig) -> Self {
        let mut random = Random::seed_from_u64(config.seed);
        let workload = Workload::generate(&mut random);
        let (state, real_keys) = create_genesis(config, workload.create_genesis_ledger());
        let keys = if config.has_real_keys {
            Keys::Real(Rc::new(real_keys))
        } else {
            Keys::Synthetic(Rc::new(Membership::generate(config, state.chain_id, &mut random)))
        };
        let genesis = BlockStore::new(state);
        let ids = (0..config.validator_count as u32).map(ValidatorId);
        let network_delay = Duration::from_millis(config.parameters.network_delay_ms);
        let mut simulation = Self {
            nodes: ids.map(|id| Node::new(id, &genesis)).collect(),
            twins: BTreeMap::new(),
            network: Network::new(network_delay),
            network_delay,
            max_host_delay: network_delay / 8,
            max_poll_delay: network_delay / 10,
            link_model: LinkModel::default(),
            recorder: None,
            queue: EventQueue::new(),
            checker: Checker::new(&keys, genesis.clone()),
            event_count: 0,
            is_tracing: config.is_tracing,
            keys,
            workload,
            genesis,
            random,
        };
        (0..config.validator_count).for_each(|index| simulation.start_node(index));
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
        if corruption == Corruption::Twin {
            self.twins.insert(id, self.nodes.len());
            self.nodes.push(Node::new(id, &self.genesis));
            self.start_node(self.nodes.len() - 1);
        } else {
            self.nodes[index].corruption = Some(corruption);
            self.start_adversaries(index);
        }
    }

    /// Shows every sent message to `filter`, and drops those for which it returns `false`. It
    /// replaces the previous filter.
    pub fn set_filter(&mut self, filter: impl FnMut(&Envelope<'_>) -> bool + 'static) {
        self.network.filter = Some(Box::new(filter));
    }

    /// Gives a transaction to a node. Returns its ID, or `None` if the node is down or paused.
    pub fn submit_transaction(&mut self, index: NodeIndex) -> Option<TransactionId> {
        self.submit_with(index, Workload::create_transaction)
    }

    /// Performs [`Self::submit_transaction`] with `operation` of account 0.
    pub fn submit_operation(
        &mut self,
        index: NodeIndex,
        operation: Operation,
    ) -> Option<TransactionId> {
        self.submit_with(index, |workload, chain, random| {
            workload.sign_operation(chain, AccountId(0), random.random::<u32>().into(), operation)
        })
    }

    fn submit_with(
        &mut self,
        index: NodeIndex,
        create_transaction: impl FnOnce(&mut Workload, &BlockStore, &mut Random) -> Transaction,
    ) -> Option<TransactionId> {
        let time = self.get_time();
        let node = &mut self.nodes[index];
        let process = node.process.as_mut().filter(|process| process.resume_time <= time)?;
        let chain = &self.checker.chain;
        let transaction = create_transaction(&mut self.workload, chain, &mut self.random);
        let id = transaction.body.compute_id(&chain.state.chain_id);
        process.submitted_ids.push(id);
        if !node.block_store.state.ledger.is_included(&id, transaction.body.expiry) {
            let request = LaneRequest::Submit(vec![(id, Entry::Account(transaction))]);
            self.deliver_lane_input(index, Input::Request(request));
        }
        Some(id)
    }

    /// Advances virtual time by `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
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
    /// has a final fence, and has seen each transaction that it accepted become final.
    pub fn run_until_recovered(&mut self, timeout: Duration) -> Result<Duration, Violation> {
        let is_correct = |node: &Node| !self.checker.faulty_ids.contains(&node.id);
        let mut pending_nodes: Vec<_> =
            (0..self.nodes.len()).filter(|&index| is_correct(&self.nodes[index])).collect();
        pending_nodes.iter().find_map(|&index| self.submit_transaction(index));
        let old_height = self.get_final_height();
        self.run_until(timeout, "recovery", |simulation| {
            let is_recovered = |index: &mut NodeIndex| {
                let node = &simulation.nodes[*index];
                let height = node.block_store.get_height();
                let is_final = |id| {
                    simulation
                        .get_receipt_height(id)
                        .is_some_and(|receipt_height| receipt_height <= height)
                };
                node.process.as_ref().is_none_or(|process| {
                    height > old_height
                        && process.replica.is_voting()
                        && process.submitted_ids.iter().all(is_final)
                })
            };
            while pending_nodes.pop_if(is_recovered).is_some() {}
            pending_nodes.is_empty()
        })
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
    pub fn get_state(&self) -> &dervanta_state::State {
        &self.checker.chain.state
    }

    /// Returns the replica of a node, or `None` if the node is down.
    pub fn get_replica(&self, index: NodeIndex) -> Option<&Replica> {
        self.nodes[index].get_replica()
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
        let blocks = (1..).map_while(|height| self.get_final_block(Height(height)));
        let late_blocks = blocks.filter(|block| block.certificate.vote.view.0 > 0);
        Statistics {
            event_count: self.event_count,
            block_count: self.get_final_height().0,
            late_block_count: late_blocks.count() as u64,
            transaction_count: self.checker.receipt_heights.len() as u64,
            draw_count: self.checker.settled_draw_count,
            restart_count: self.nodes.iter().map(|node| u64::from(node.start_count) - 1).sum(),
            group_count: self.checker.activated_group_count,
            slashing_count: self.checker.slashing_count,
            snapshot_count: self.nodes.iter().map(|node| node.installed_snapshot_count).sum(),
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

    fn describe_nodes(&self) -> String {
        let mut text = String::new();
        for (index, node) in self.nodes.iter().enumerate() {
            let is_faulty = self.checker.faulty_ids.contains(&node.id);
            let state = node.get_replica().map_or("down".to_owned(), |replica| {
                let is_incomplete = replica.get_safety_state().is_incomplete();
                let (is_voting, status) = (replica.is_voting(), replica.get_status());
                format!("is_voting={is_voting} is_incomplete={is_incomplete} {status:?}")
            });
            _ = writeln!(text, "  node {index}: is_faulty={is_faulty} {state}");
        }
        text
    }
}
