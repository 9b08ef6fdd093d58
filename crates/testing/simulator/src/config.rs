//! The inputs of a simulation.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_types::{AccountId, Parameters, ValidatorId};

use crate::{Corruption, NodeIndex};

pub(crate) const ACCOUNT_COUNT: u32 = 128;
pub(crate) const VALIDATOR_ADDRESS: &str = "validator.example:7000";
/// The default with real keys.
const SNAPSHOT_INTERVAL: u64 = 5;

pub(crate) fn get_owner(validator: ValidatorId) -> AccountId {
    AccountId(validator.0 % ACCOUNT_COUNT)
}

/// The options with which a node starts.
#[derive(Debug, Clone, Copy, Default)]
pub struct NodeSettings {
    /// Whether the node keeps every block.
    pub is_archive: bool,
    /// Heights between two snapshots; 0 disables snapshots, pruning and the scrub.
    pub snapshot_interval: u64,
    /// Minimum number of newest blocks that pruning keeps.
    pub retained_block_count: u64,
    /// Whether the node rewrites its safety log in every view, which few schedules reach otherwise.
    pub has_eager_compaction: bool,
    /// Whether the node publishes to the history store of its chain.
    pub has_history_directory: bool,
    /// Whether the node reads that store and the forgers' one.
    pub has_history_urls: bool,
    /// Whether the node has the rules of a further protocol version, and signals it.
    pub has_next_release: bool,
}

/// The network that a simulation starts with.
#[derive(Debug, Clone)]
pub struct SimulationConfig {
    /// Source of every key and delay.
    pub seed: u64,
    /// Number of validators.
    pub validator_count: usize,
    /// Number of further nodes, which stay down until a schedule bonds their validators.
    pub spare_node_count: usize,
    /// The last nodes, up to this number, are outside the validator set of each odd epoch.
    pub observer_count: usize,
    /// Protocol constants. Positions in the grid change every `epoch_length` heights.
    pub parameters: Parameters,
    /// Protocol version of the first block.
    pub protocol_version: u32,
    /// Whether nodes sign with real keys, and run key setup, snapshots, pruning and synchronization.
    /// `observer_count` and `false_region_nodes` then have no effect.
    pub has_real_keys: bool,
    /// The options of the nodes that differ from the default.
    pub node_settings: BTreeMap<NodeIndex, NodeSettings>,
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
            spare_node_count: 0,
            observer_count: 0,
            parameters,
            protocol_version: dervanta_types::PROTOCOL_VERSION,
            has_real_keys: false,
            node_settings: BTreeMap::new(),
            corruptions: BTreeMap::new(),
            false_region_nodes: BTreeSet::new(),
            is_tracing: false,
        }
    }

    pub(crate) fn get_node_settings(&self, index: NodeIndex) -> NodeSettings {
        let snapshot_interval = if self.has_real_keys { SNAPSHOT_INTERVAL } else { 0 };
        let default_settings = NodeSettings { snapshot_interval, ..NodeSettings::default() };
        self.node_settings.get(&index).copied().unwrap_or(default_settings)
    }
}
