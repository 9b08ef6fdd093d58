//! One simulated machine: its disks and clocks, and the process that runs on it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{Group, Now, Replica};
use dervanta_types::{TransactionId, ValidatorId};

use super::Membership;
use super::adversary::Adversary;
use super::block_store::{BlockStore, GENESIS_TIMESTAMP_MS};
use super::safety_log::SafetyLog;

/// Index of a node. Node `i` runs validator `i`, and the second instances of twins follow.
pub type NodeIndex = usize;

/// What a crash destroys.
pub(super) struct Process {
    pub replica: Replica,
    /// The origin of the monotonic clock.
    pub start_time: Duration,
    pub resume_time: Duration,
    /// Time of the next poll. Poll events for other times are obsolete.
    pub poll_time: Option<Duration>,
    /// Time of the newest poll event for a deadline, which need not be queued twice.
    pub timer_time: Option<Duration>,
    pub neighbours: Vec<ValidatorId>,
    pub connected_peers: BTreeSet<ValidatorId>,
    pub has_link_event: bool,
    /// If set, the process crashes among the actions of a later poll that writes to a store.
    pub crash_probability: Option<f64>,
    /// Transactions that clients gave to this process.
    pub submitted_ids: Vec<TransactionId>,
}

impl Process {
    pub fn new(replica: Replica, start_time: Duration) -> Self {
        Self {
            replica,
            start_time,
            resume_time: start_time,
            poll_time: None,
            timer_time: None,
            neighbours: Vec::new(),
            connected_peers: BTreeSet::new(),
            has_link_event: false,
            crash_probability: None,
            submitted_ids: Vec::new(),
        }
    }
}

pub(super) struct Node {
    pub id: ValidatorId,
    pub groups: Arc<[Arc<Group>]>,
    pub adversary: Option<Adversary>,
    pub safety_log: SafetyLog,
    pub safety_log_backup: SafetyLog,
    pub block_store: BlockStore,
    pub clock_offset_ms: i64,
    /// Number of starts. An event for an earlier process is discarded.
    pub start_count: u32,
    pub process: Option<Box<Process>>,
}

impl Node {
    pub fn new(id: ValidatorId, membership: &Membership, genesis: &BlockStore) -> Self {
        Self {
            id,
            groups: membership.create_groups(id),
            adversary: None,
            safety_log: SafetyLog::default(),
            safety_log_backup: SafetyLog::default(),
            block_store: genesis.clone(),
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
