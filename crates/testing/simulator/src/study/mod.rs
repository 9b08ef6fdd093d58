//! Measurements in virtual time.

mod attacker;
mod backlog;
mod clients;
mod latency;
mod load;
mod races;
mod recorder;
mod shares;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dervanta_types::{
    Entry, FinalBlock, Height, MAX_EXPIRY_DISTANCE, Transaction, TransactionId, View,
};
use rand::seq::IndexedRandom;

use self::attacker::Attacker;
pub use self::attacker::Target;
pub use self::backlog::{BacklogCause, BacklogReport, measure_backlog};
use self::clients::WIDENING_DELAY;
pub use self::latency::{LatencyReport, LatencyStudy, Minority};
pub use self::load::{LoadPhase, LoadStudy, PhaseReport};
pub use self::races::{FinalityReport, Scenario, measure_finality};
pub(super) use self::recorder::Recorder;
pub use self::shares::{ShareReport, measure_shares};
use crate::clock::GENESIS_TIMESTAMP_MS;
pub use crate::cpu_model::SharedHosts;
use crate::node::Node;
use crate::{Fault, LinkQuality, NodeIndex, Simulation, SimulationConfig, Violation};

const FAULTY_PERCENT: usize = 30;
/// Block 1 carries every validator's restart fence, so no study measures it.
const FIRST_HEIGHT: u64 = 2;
const HEIGHT_TIMEOUT: Duration = Duration::from_secs(120);
/// A few large transactions fill a block, which keeps 1,000 ledgers within one process.
const TRANSACTION_BYTES: usize = 2000;
/// One transaction in each interval gives blocks of about 1 MB.
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(10);
/// A client replaces an entry node only if that is paused within this time of the submission.
const MAX_STRANDED_AGE: Duration = Duration::from_millis(1200);

/// Mean, 99th percentile and maximum of some durations.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Summary {
    /// The mean.
    pub mean: Duration,
    /// The 99th percentile.
    pub p99: Duration,
    /// The maximum.
    pub max: Duration,
}

impl Summary {
    fn new(mut samples: Vec<Duration>) -> Self {
        samples.sort_unstable();
        let Some(&max) = samples.last() else { return Self::default() };
        let mean = samples.iter().sum::<Duration>() / samples.len() as u32;
        Self { mean, p99: samples[samples.len() * 99 / 100], max }
    }
}

impl std::fmt::Display for Summary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [mean, p99, max] = [self.mean, self.p99, self.max].map(|value| value.as_millis());
        write!(formatter, "{mean} / {p99} / {max}")
    }
}

/// A transaction that an entry node has accepted.
struct Submission {
    entry_node: NodeIndex,
    /// Time of the client's first attempt.
    time: Duration,
}

/// A submission that no running node has answered yet.
enum Attempt {
    New { start_time: Duration },
    Repeated(Transaction),
}

/// A recorded simulation with regions, limited uplinks and fast hosts.
struct Testbed {
    simulation: Simulation,
    /// Nodes that receive transactions. None does if this is empty.
    entry_nodes: Vec<NodeIndex>,
    /// Offered load for each round.
    block_megabytes: u8,
    submissions: BTreeMap<TransactionId, Submission>,
    attacker: Option<Attacker>,
    /// The attempts that have met a paused node, with the times of their repetitions, ascending.
    hedged_attempts: VecDeque<(Duration, Attempt)>,
    /// For each node, the transactions that it has accepted under attack, ascending, each with the
    /// time and the final height of its submission.
    accepted_transactions: BTreeMap<NodeIndex, VecDeque<(Duration, Height, Transaction)>>,
}

impl Testbed {
    fn new(seed: u64, validator_count: usize) -> Self {
        Self::from_config(&SimulationConfig::new(seed, validator_count))
    }

    fn from_config(config: &SimulationConfig) -> Self {
        let mut simulation = Simulation::new(config);
        simulation.link_model.has_regions = true;
        simulation.link_model.has_uplink_limit = true;
        simulation
            .apply_fault(Fault::SetLinkQuality(LinkQuality::create_synchronous(Duration::ZERO)));
        simulation.max_poll_delay = Duration::from_millis(2);
        simulation.max_host_delay = Duration::from_millis(20);
        simulation.max_disk_delay = Duration::ZERO;
        simulation.workload.item_name_bytes = Some(TRANSACTION_BYTES);
        simulation.recorder = Some(Recorder::default());
        Self {
            simulation,
            entry_nodes: Vec::new(),
            block_megabytes: 1,
            submissions: BTreeMap::new(),
            attacker: None,
            accepted_transactions: BTreeMap::new(),
            hedged_attempts: VecDeque::new(),
        }
    }

    /// Returns 30% of the nodes, none of which is in `excluded`.
    fn sample_faulty_nodes(&mut self, excluded: &[NodeIndex]) -> Vec<NodeIndex> {
        let node_count = self.simulation.nodes.len();
        let candidates: Vec<_> =
            (0..node_count).filter(|index| !excluded.contains(index)).collect();
        let faulty_count = node_count * FAULTY_PERCENT / 100;
        candidates.sample(&mut self.simulation.random, faulty_count).copied().collect()
    }

    fn crash_nodes(&mut self, indices: &[NodeIndex]) {
        indices.iter().for_each(|&index| self.simulation.apply_fault(Fault::Crash(index)));
    }

    /// Runs under load until `is_met` holds, or fails after [`HEIGHT_TIMEOUT`].
    fn run_until(&mut self, is_met: impl Fn(&Simulation) -> bool) -> Result<(), Violation> {
        let deadline = self.simulation.get_time() + HEIGHT_TIMEOUT;
        while !is_met(&self.simulation) && self.simulation.get_time() < deadline {
            self.run_submission_interval()?;
        }
        self.simulation.run_until(Duration::ZERO, "the next step of the study", is_met).map(drop)
    }

    /// Runs under load for `duration`.
    fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let deadline = self.simulation.get_time() + duration;
        while self.simulation.get_time() < deadline {
            self.run_submission_interval()?;
        }
        Ok(())
    }

    fn run_submission_interval(&mut self) -> Result<(), Violation> {
        if let Some(attacker) = &mut self.attacker {
            attacker.pause_victims(&mut self.simulation);
        }
        let now = self.simulation.get_time();
        let mut attempts = vec![Attempt::New { start_time: now }];
        attempts.extend(self.take_stranded_transactions().into_iter().map(Attempt::Repeated));
        while let Some((_, attempt)) = self.hedged_attempts.pop_front_if(|(time, _)| *time <= now) {
            attempts.push(attempt);
        }
        attempts.into_iter().for_each(|attempt| self.run_attempt(attempt));
        self.simulation.run_for(SUBMISSION_INTERVAL / self.block_megabytes.into())
    }

    /// A client cannot tell a paused node, and tries another one after the SDKs' hedge delay.
    fn run_attempt(&mut self, attempt: Attempt) {
        let Some(&entry_node) = self.entry_nodes.choose(&mut self.simulation.random) else {
            return;
        };
        if self.attacker.as_ref().is_some_and(|attacker| attacker.victims.contains(&entry_node)) {
            let time = self.simulation.get_time() + self.simulation.network_delay / 2;
            self.hedged_attempts.push_back((time, attempt));
            return;
        }
        match attempt {
            Attempt::New { start_time } => {
                if let Some(id) = self.submit_transaction(entry_node, None) {
                    self.submissions.insert(id, Submission { entry_node, time: start_time });
                }
            }
            Attempt::Repeated(transaction) => {
                _ = self.submit_transaction(entry_node, Some(transaction))
            }
        }
    }

    /// Submits `transaction`, or else a new one, to the node `index`.
    fn submit_transaction(
        &mut self,
        index: NodeIndex,
        mut transaction: Option<Transaction>,
    ) -> Option<TransactionId> {
        let id = self.simulation.submit_with(index, |workload, state, expiry, random| {
            transaction
                .get_or_insert_with(|| workload.create_transaction(state, expiry, random))
                .clone()
        })?;
        if self.attacker.is_some() {
            let transactions = self.accepted_transactions.entry(index).or_default();
            transactions.push_back((
                self.simulation.get_time(),
                self.simulation.get_final_height(),
                transaction?,
            ));
        }
        Some(id)
    }

    /// Returns the transactions outside final blocks whose only node is paused, once an SDK would have
    /// submitted them to further nodes. That applies only within [`MAX_STRANDED_AGE`] of their
    /// submission, since the node should have delivered the older ones before its pause.
    fn take_stranded_transactions(&mut self) -> Vec<Transaction> {
        let (simulation, now) = (&self.simulation, self.simulation.get_time());
        let mut stranded_transactions = Vec::new();
        for index in self.attacker.iter().flat_map(|attacker| &attacker.victims) {
            let transactions = self.accepted_transactions.entry(*index).or_default();
            while let Some((time, height, transaction)) =
                transactions.pop_front_if(|(time, ..)| *time + WIDENING_DELAY <= now)
            {
                let entry = Entry::Account(transaction);
                let mut blocks =
                    (height.0 + 1..).map_while(|height| simulation.get_final_block(Height(height)));
                if now <= time + MAX_STRANDED_AGE
                    && !blocks.any(|held| held.block.iter_entries().any(|other| other == entry))
                {
                    stranded_transactions.extend(entry.into_transaction());
                }
            }
        }
        stranded_transactions
    }

    /// Runs until every running node has executed `height`.
    fn run_to_height(&mut self, height: u64) -> Result<(), Violation> {
        self.run_until(|simulation| {
            let is_running = |node: &&Node| {
                node.process
                    .as_ref()
                    .is_some_and(|process| process.resume_time <= simulation.get_time())
            };
            let mut replicas =
                simulation.nodes.iter().filter(is_running).filter_map(|node| node.get_replica());
            replicas.all(|replica| replica.get_height() > Height(height))
        })
    }

    /// Runs until each of `submissions` is final, and returns each with the height of its block.
    fn run_until_included(
        &mut self,
        mut submissions: BTreeMap<TransactionId, Submission>,
    ) -> Result<Vec<(Submission, Height)>, Violation> {
        let mut results = Vec::new();
        let last_height = self.simulation.get_final_height().0 + MAX_EXPIRY_DISTANCE;
        for height in FIRST_HEIGHT..=last_height {
            self.run_to_height(height)?;
            let (block, chain_id) =
                (self.get_block(height).block, &self.simulation.get_membership().chain_id);
            let included = block
                .iter_entries()
                .filter_map(|entry| submissions.remove(&entry.compute_id(chain_id)));
            results.extend(included.map(|submission| (submission, Height(height))));
            if submissions.is_empty() {
                return Ok(results);
            }
        }
        Err(Violation::TransactionsExpired(submissions.len()))
    }

    fn get_recorder(&mut self) -> &mut Recorder {
        self.simulation.recorder.as_mut().expect("a testbed has a recorder")
    }

    fn get_block(&self, height: u64) -> FinalBlock {
        self.simulation.get_final_block(Height(height)).expect("the height is final").clone()
    }

    /// Returns the timestamp of a final block, in virtual time.
    fn get_block_time(&self, height: u64) -> Duration {
        Duration::from_millis(
            self.get_block(height).block.header.timestamp_ms - GENESIS_TIMESTAMP_MS,
        )
    }

    /// Returns the earliest timestamp that `height` may have, in virtual time.
    fn get_round_end(&self, height: u64) -> Duration {
        let interval_ms = self.simulation.get_membership().parameters.round_interval_ms;
        self.get_block_time(height - 1) + Duration::from_millis(interval_ms)
    }

    fn get_block_bytes(&self, height: u64) -> u64 {
        self.get_block(height).block.header.sum_body_bytes()
    }

    fn get_first_proposer(&self, height: u64) -> NodeIndex {
        self.simulation.get_membership().get_ranking(Height(height), View(0))[0].to_index()
    }
}
