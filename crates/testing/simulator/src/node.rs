//! One simulated machine: its disks and clocks, and the process that runs on it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_adversary::{Control, DataPathAdversary, ReplicaAdversary};
use dervanta_consensus::{Now, Overlay, Replica};
use dervanta_lanes::DataPath;
use dervanta_membership::participant::MemoryStore;
use dervanta_types::{TransactionId, ValidatorId};

use crate::Corruption;
use crate::block_store::BlockStore;
use crate::genesis::GENESIS_TIMESTAMP_MS;
use crate::host::Services;
use crate::keys::InputBuilder;
use crate::safety_log::SafetyLog;

/// Index of a node. Node `i` runs validator `i`, and the second instances of twins follow.
pub type NodeIndex = usize;

/// A part of a node that the host polls on its own.
#[derive(Clone, Copy)]
pub(crate) enum Machine {
    Replica,
    DataPath,
    /// Key setup and synchronization.
    Services,
}

/// What the host keeps for each [`Machine`].
#[derive(Default)]
pub(crate) struct MachineState {
    /// Time of the next poll. Poll events for other times are obsolete.
    pub poll_time: Option<Duration>,
    /// Time of the newest poll event for a deadline, which need not be queued twice.
    pub timer_time: Option<Duration>,
    pub persistent_peers: BTreeSet<ValidatorId>,
}

/// What a crash destroys.
pub(crate) struct Process {
    pub replica: Replica,
    pub data_path: DataPath,
    pub adversaries: Option<(ReplicaAdversary, DataPathAdversary)>,
    pub control: Option<Arc<Control>>,
    /// Present with real keys.
    pub services: Option<Services>,
    pub input_builder: InputBuilder,
    /// The overlay that the replica knows.
    pub overlay: Option<Overlay>,
    /// The origin of the monotonic clock.
    pub start_time: Duration,
    pub resume_time: Duration,
    /// Indexed by [`Machine`].
    pub machines: [MachineState; 3],
    pub connected_peers: BTreeSet<ValidatorId>,
    pub has_link_event: bool,
    /// If set, the process crashes among the actions of a later poll that writes to a store.
    pub crash_probability: Option<f64>,
    /// Transactions that clients gave to this process.
    pub submitted_ids: Vec<TransactionId>,
}

impl Process {
    pub fn new(
        replica: Replica,
        data_path: DataPath,
        services: Option<Services>,
        input_builder: InputBuilder,
        start_time: Duration,
    ) -> Self {
        Self {
            replica,
            data_path,
            adversaries: None,
            control: None,
            services,
            input_builder,
            overlay: None,
            start_time,
            resume_time: start_time,
            machines: Default::default(),
            connected_peers: BTreeSet::new(),
            has_link_event: false,
            crash_probability: None,
            submitted_ids: Vec::new(),
        }
    }

    pub fn is_persistent_peer(&self, peer: ValidatorId) -> bool {
        self.machines.iter().any(|machine| machine.persistent_peers.contains(&peer))
    }
}

pub(crate) struct Node {
    pub id: ValidatorId,
    pub corruption: Option<Corruption>,
    pub safety_log: SafetyLog,
    pub safety_log_backup: SafetyLog,
    pub block_store: BlockStore,
    /// Dealings and polynomials, which are in the data directory too.
    pub group_store: MemoryStore,
    pub installed_snapshot_count: u64,
    pub clock_offset_ms: i64,
    /// Number of starts. An event for an earlier process is discarded.
    pub start_count: u32,
    pub process: Option<Box<Process>>,
}

impl Node {
    pub fn new(id: ValidatorId, genesis: &BlockStore) -> Self {
        Self {
            id,
            corruption: None,
            safety_log: SafetyLog::default(),
            safety_log_backup: SafetyLog::default(),
            block_store: genesis.clone(),
            group_store: MemoryStore::default(),
            installed_snapshot_count: 0,
            clock_offset_ms: 0,
            start_count: 0,
            process: None,
        }
    }

    pub fn get_replica(&self) -> Option<&Replica> {
        self.process.as_ref().map(|process| &process.replica)
    }

    /// Returns the node's clocks at the virtual time `time`.
    pub fn read_clocks(&self, time: Duration) -> Now {
        let start_time = self.process.as_ref().map_or(time, |process| process.start_time);
        let unix_ms = GENESIS_TIMESTAMP_MS + time.as_millis() as u64;
        Now {
            monotonic: time - start_time,
            unix_ms: unix_ms.saturating_add_signed(self.clock_offset_ms),
        }
    }
}
