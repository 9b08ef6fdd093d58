//! The state that the steps of a schedule share.

use std::ops::Range;
use std::time::Duration;

use dervanta_chain::genesis::Genesis;
use dervanta_load::BenchControl;
use dervanta_plan::{Nodes, ResumeLimit};
use dervanta_types::{Height, Transaction, ValidatorId};
use tokio::time::Instant;

use super::cluster::Cluster;
use super::probe::Probe;
use super::report::Measurements;

/// The limit on the resume time after a heal, for rounds of up to [`REFERENCE_ROUND_INTERVAL`].
const REPAIR_LIMIT: Duration = Duration::from_secs(30);
const REFERENCE_ROUND_INTERVAL: Duration = Duration::from_secs(5);

/// The hold times and limits of one chain.
#[derive(Debug, Clone, Copy)]
pub(super) struct Timing {
    /// Two rounds longer than the stall timeout, after which restarted nodes vote without a fence.
    pub pause_duration: Duration,
    /// Longest time between two blocks that does not count as a pause.
    pub max_block_gap: Duration,
    /// Limit on the wait for one block, or for any other single event.
    pub step_timeout: Duration,
    /// Maximum age of a synced node's newest block.
    pub max_tip_age: Duration,
}

impl Timing {
    pub fn new(genesis: &Genesis, timeout_factor: u32) -> Self {
        let parameters = &genesis.header.parameters;
        let round_interval = Duration::from_millis(parameters.round_interval_ms);
        let network_delay = Duration::from_millis(parameters.network_delay_ms);
        let scale = round_interval.div_duration_f64(REFERENCE_ROUND_INTERVAL).max(1.0);
        let pause_duration = 4 * round_interval + 10 * network_delay;
        Self {
            pause_duration,
            max_tip_age: Duration::from_millis(parameters.get_max_tip_age_ms()),
            max_block_gap: pause_duration * timeout_factor,
            step_timeout: REPAIR_LIMIT.mul_f64(scale) * timeout_factor,
        }
    }

    pub fn get_resume_limit(&self, limit: ResumeLimit) -> Duration {
        match limit {
            ResumeLimit::Repair => self.step_timeout,
            ResumeLimit::MassRestart => 2 * self.step_timeout,
        }
    }

    /// Returns the limit on catching up and voting, which is that for an empty disk.
    pub fn get_ready_timeout(&self) -> Duration {
        4 * self.step_timeout
    }
}

pub(super) struct Runner {
    pub cluster: Cluster,
    pub genesis: Genesis,
    pub probe: Probe,
    pub timing: Timing,
    pub measurements: Measurements,
    /// Nodes that `dervanta recover` has allowed to contradict their votes.
    pub recovered_nodes: Nodes,
    /// Nodes whose safety log was deleted or rolled back.
    pub lost_log_nodes: Nodes,
    /// Highest final height that a step has read.
    pub known_height: Height,
    /// Highest height that may become final during the current pause.
    pub paused_height: Option<Height>,
    /// Start of the last step that restored nodes or links.
    pub repair_time: Instant,
    pub failed_transaction: Option<FailedTransaction>,
    pub bench_control: BenchControl,
    pub turnover: Turnover,
}

#[derive(Clone)]
pub(super) struct FailedTransaction {
    pub transaction: Transaction,
    /// Height of its receipt.
    pub height: Height,
}

/// The state that the steps of a turnover share.
pub(super) struct Turnover {
    pub genesis_node_count: usize,
    /// Seed string of each new node.
    pub new_seeds: Vec<String>,
    pub new_validators: Vec<ValidatorId>,
    /// The final height before the first step.
    pub start_height: Height,
}

impl Turnover {
    pub fn new(genesis_node_count: usize) -> Self {
        let (new_seeds, new_validators) = Default::default();
        Self { genesis_node_count, new_seeds, new_validators, start_height: Height(0) }
    }

    pub fn get_genesis_nodes(&self) -> Range<usize> {
        0..self.genesis_node_count
    }

    pub fn get_new_nodes(&self) -> Range<usize> {
        self.genesis_node_count..2 * self.genesis_node_count
    }
}
