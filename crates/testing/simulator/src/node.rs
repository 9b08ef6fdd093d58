//! One simulated machine: its disks and clocks, and the process that runs on it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::time::Duration;

use dervanta_chain::Chain;
use dervanta_consensus::{Replica, SafetyRecord};
use dervanta_memory_storage::MemoryFileSystem;
use dervanta_node_core::{
    ConsensusInput, ExecutorInput, HistoryDownloader, HistoryPublisher, NodeCore, Publication,
    SafetyLogCommand, SafetyLogWriter,
};
use dervanta_storage::{SafetyLog, StoragePath};
use dervanta_types::encoding::encode_versioned;
use dervanta_types::{Height, TransactionId, ValidatorId, Vote};
use rand::RngExt;

use crate::host::{SimulatedHost, SimulatedThread};
use crate::inventory::Inventory;
use crate::log_mirror::LogMirror;
use crate::simulation::Purpose;
use crate::{Corruption, NodeSettings, Random};

/// Index of a node. Node `i` runs validator `i`, and the second instances of twins follow.
pub type NodeIndex = usize;

/// A component that the simulation polls at its deadlines.
#[derive(Clone, Copy)]
pub(crate) enum Component {
    Consensus,
    Lanes,
    KeySetup,
    Sync,
    Scrub,
    Gaps,
    HistoryWriter,
    HistoryReader,
}

#[derive(Default)]
pub(crate) struct PollTimes {
    /// Time of the next poll. Poll events for other times are obsolete.
    pub poll_time: Option<Duration>,
    /// Time of the newest poll event for a deadline, which need not be queued twice.
    pub timer_time: Option<Duration>,
}

/// The inputs that are on their way between the threads of a real node. Each has one event.
#[derive(Default)]
pub(crate) struct Channels {
    pub consensus: VecDeque<ConsensusInput>,
    pub executor: VecDeque<ExecutorInput>,
    pub safety_log: VecDeque<SafetyLogCommand>,
    pub publisher: VecDeque<Publication>,
}

/// What a crash destroys.
pub(crate) struct Process {
    pub core: NodeCore,
    pub chain: Arc<Chain>,
    pub host: Arc<SimulatedHost>,
    pub log_writer: SafetyLogWriter,
    pub history_publisher: Option<HistoryPublisher>,
    pub history_downloader: Option<HistoryDownloader>,
    /// The ledger thread and the snapshot thread, each with whether an event for it is queued.
    pub threads: [(Arc<SimulatedThread>, bool); 2],
    pub channels: Channels,
    /// The origin of the monotonic clock.
    pub start_time: Duration,
    pub resume_time: Duration,
    /// Until this time, no write of the safety log, a block or a publication completes.
    pub disk_resume_time: Duration,
    /// Until this time, the inputs in `channels.consensus` stay there.
    pub input_resume_time: Duration,
    /// Indexed by [`Component`].
    pub poll_times: [PollTimes; 8],
    /// Indexed by [`LinkOwner`](dervanta_node_core::LinkOwner).
    pub persistent_peers: [BTreeSet<ValidatorId>; 2],
    pub connected_peers: BTreeSet<ValidatorId>,
    pub has_link_event: bool,
    /// If set, the process crashes during a later write of its safety log, or right after it.
    pub crash_probability: Option<f64>,
    /// Transactions that this process has accepted. A purchase that producers check has its draw.
    pub submissions: Vec<(TransactionId, Option<Purpose>)>,
}

impl Process {
    pub fn is_persistent_peer(&self, peer: ValidatorId) -> bool {
        self.persistent_peers.iter().any(|peers| peers.contains(&peer))
    }
}

pub(crate) struct Node {
    pub id: ValidatorId,
    pub settings: NodeSettings,
    pub seeds: Vec<ValidatorId>,
    pub corruption: Option<Corruption>,
    /// Whether a start has any effect. A spare node has no validator yet.
    pub is_enabled: bool,
    /// If set, the node forges a chain above this height, about which nothing is checked.
    pub fork_height: Option<Height>,
    pub key_disk: MemoryFileSystem,
    pub data_disk: MemoryFileSystem,
    /// Whether the armed write fault is a power loss, and not an error that the process sees.
    pub is_power_loss_armed: bool,
    pub safety_log: LogMirror,
    pub safety_log_backup: Vec<SafetyRecord>,
    pub inventory: Inventory,
    /// The tip of the current or last process.
    pub height: Height,
    pub installed_snapshot_count: u64,
    pub clock_offset_ms: Arc<AtomicI64>,
    /// Number of starts. An event for an earlier process is discarded.
    pub start_count: u32,
    pub process: Option<Box<Process>>,
}

impl Node {
    pub fn new(id: ValidatorId, settings: NodeSettings, random: &mut Random) -> Self {
        let mut node = Self {
            id,
            settings,
            seeds: Vec::new(),
            corruption: None,
            is_enabled: true,
            fork_height: None,
            key_disk: MemoryFileSystem::new(random.random()),
            data_disk: MemoryFileSystem::new(random.random()),
            is_power_loss_armed: false,
            safety_log: LogMirror::default(),
            safety_log_backup: Vec::new(),
            inventory: Inventory::default(),
            height: Height(0),
            installed_snapshot_count: 0,
            clock_offset_ms: Arc::default(),
            start_count: 0,
            process: None,
        };
        node.replace_safety_log(Vec::new());
        node
    }

    pub fn get_replica(&self) -> Option<&Replica> {
        self.process.as_ref().map(|process| process.core.consensus.get_replica())
    }

    /// Returns whether the process has cast `vote`, and its record is not durable yet.
    pub fn is_vote_unsynced(&self, vote: &Vote) -> bool {
        let commands = self.process.iter().flat_map(|process| &process.channels.safety_log);
        let queued_records = commands.filter_map(|command| match command {
            SafetyLogCommand::Append(record) => Some(record),
            SafetyLogCommand::Sync(_) | SafetyLogCommand::Compact(..) => None,
        });
        (queued_records.chain(self.safety_log.get_unsynced_records()))
            .any(|record| *record == SafetyRecord::Vote(*vote))
    }

    pub fn get_chain(&self) -> Option<&Arc<Chain>> {
        self.process.as_ref().map(|process| &process.chain)
    }

    pub fn is_forger(&self) -> bool {
        self.fork_height.is_some()
    }

    pub fn get_disks(&self) -> [&MemoryFileSystem; 2] {
        [&self.key_disk, &self.data_disk]
    }

    pub fn has_write_failed(&self) -> bool {
        self.get_disks().into_iter().any(MemoryFileSystem::has_write_failed)
    }

    pub fn get_key_directory(&self) -> StoragePath {
        self.key_disk.get_path("/")
    }

    pub fn get_safety_log_path(&self) -> StoragePath {
        self.get_key_directory().join("safety.log")
    }

    /// Writes a log of `records` that passes for the original.
    pub fn replace_safety_log(&mut self, records: Vec<SafetyRecord>) {
        let encoded_records = Vec::from_iter(records.iter().map(encode_versioned));
        SafetyLog::create(self.get_safety_log_path(), &encoded_records).expect("no fault is armed");
        self.safety_log = LogMirror::from_records(records);
    }
}
