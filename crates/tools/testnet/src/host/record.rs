//! What `testnet start --plan` measures on one host.
//!
//! An `offset_ms` is measured from the start of the first phase, and is negative before it. The
//! types with many instances are JSON arrays of their fields in order, which keeps the file small.

use std::collections::BTreeMap;
use std::fmt;

use dervanta_crypto::Hash;
use dervanta_load::{KindTotals, StageTotals};
use dervanta_types::{BlockId, ChainId, Height};
use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::time_record::TimeRecord;

/// The content of a host's output file. A node is honest while the plan does not make it lie.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct HostRecord {
    /// Version of this format.
    pub version: u32,
    /// The chain.
    pub chain_id: ChainId,
    /// Identifies the plan.
    pub plan_hash: Hash,
    /// Index of the host.
    pub host_index: usize,
    /// Start of the first phase, in Unix seconds.
    pub start_time: u64,
    /// Number of the machine's cores.
    pub core_count: usize,
    /// The machine's memory.
    pub memory_mib: u64,
    /// Whether the command reached the end of the plan.
    pub is_complete: bool,
    /// The phases that have ended, and one that a signal cut short, in the plan's order.
    pub phases: Vec<HostPhase>,
    /// One sample every 10 s.
    pub samples: Vec<HostSample>,
    /// Each start of a process.
    pub starts: Vec<NodeStart>,
    /// Number of exits that the plan does not contain.
    pub unexpected_exit_count: usize,
    /// The first of those exits.
    pub unexpected_exits: Vec<NodeExit>,
    /// The most frequent warnings and errors of honest nodes, in descending order of count.
    pub log_messages: Vec<LogMessage>,
    /// The first steps of the plan that the host could not carry out.
    pub errors: Vec<String>,
    /// Each distinct chain head that an honest node reported, in ascending order of height.
    pub observations: Vec<Observation>,
    /// Where the time went. It is empty in the record of an earlier release.
    #[serde(default)]
    pub time: TimeRecord,
}

impl HostRecord {
    /// The current version.
    pub const VERSION: u32 = 2;
}

/// The measurements of one phase.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct HostPhase {
    /// Name of the phase.
    pub name: String,
    /// The nodes that run at the end of the phase and have served their metrics in it.
    pub nodes: Vec<NodePhase>,
    /// Number of nodes in `stages` and `traffic`: the honest ones that did not start in the phase.
    pub summed_node_count: usize,
    /// Sum of their `block_count`s, which is the divisor for traffic per node and block.
    pub summed_block_count: u64,
    /// Sum of their stage histograms.
    pub stages: StageTotals,
    /// Sum of their traffic, by message kind.
    pub traffic: BTreeMap<String, KindTotals>,
    /// Actions of each faulty behaviour, over the lying nodes and since their processes started.
    pub behaviour_counts: BTreeMap<String, u64>,
}

/// One node in one phase. Counts are increases during the phase.
#[derive(Debug, Clone, Default, PartialEq, Serialize_tuple, Deserialize_tuple)]
pub struct NodePhase {
    /// Index of the node.
    pub node: usize,
    /// Whether its process first served metrics in the phase. The counts then cover its whole life.
    pub has_restarted: bool,
    /// Whether the plan made it lie.
    pub has_lied: bool,
    /// Time that the counts cover.
    pub elapsed_ms: u64,
    /// Increase of its height. It is 0 for a node that `has_restarted`.
    pub block_count: u64,
    /// CPU time.
    pub cpu_ms: u64,
    /// Resident memory at the end of the phase.
    pub resident_mib: u64,
    /// Highest resident memory since the start of the process.
    pub peak_resident_mib: u64,
    /// Bytes sent to peers.
    pub sent_bytes: u64,
    /// Bytes received from peers.
    pub received_bytes: u64,
    /// Highest upload rate over one second, rounded up by at most 10% and to at least 1,000.
    pub peak_upload_kbit_per_second: u64,
    /// Peer connections at the end of the phase.
    pub connection_count: u64,
    /// Peers that it banned.
    pub ban_count: u64,
    /// CPU time as a DKG member.
    pub dkg_cpu_ms: u64,
    /// DKGs whose dealings it finished checking.
    pub dkg_count: u64,
    /// Disk space of its directory at the end of the phase.
    pub disk_mib: u64,
    /// Snapshots that it wrote.
    pub snapshot_count: u64,
    /// Submitted transactions that it refused as `overloaded`.
    pub overload_refusal_count: u64,
}

/// The state of a host at one time.
#[derive(Debug, Clone, Default, PartialEq, Serialize_tuple, Deserialize_tuple)]
pub struct HostSample {
    /// Time of the sample.
    pub offset_ms: i64,
    /// Node processes that are not paused, lying ones included.
    pub running_count: usize,
    /// Those that lie. The counts, heights and view below omit them.
    pub lying_count: usize,
    /// Nodes that report `synced`.
    pub synced_count: usize,
    /// Nodes that report `voting`.
    pub voting_count: usize,
    /// Lowest final height, if a node responded.
    pub min_height: Option<Height>,
    /// Highest final height, if a node responded.
    pub max_height: Option<Height>,
    /// Highest view of the height in progress.
    pub max_view: u64,
    /// CPU use of the node processes since the previous sample, in thousandths of a core.
    pub node_millicores: u64,
    /// Resident memory of the node processes.
    pub node_resident_mib: u64,
    /// CPU use of the whole machine since the previous sample, in thousandths of a core.
    pub machine_millicores: u64,
    /// The machine's one-minute load average.
    pub load_average: f32,
    /// The machine's available memory.
    pub available_memory_mib: u64,
    /// Free space on the state directory's file system.
    pub free_disk_mib: u64,
    /// Highest resident memory of one honest node that is not an archive.
    pub max_resident_mib: u64,
    /// Disk space of the running nodes' data and key directories.
    pub node_disk_mib: u64,
    /// Highest such space of one honest node that is not an archive.
    pub max_pruned_disk_mib: u64,
}

impl fmt::Display for HostSample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { running_count, lying_count, synced_count, voting_count, max_view, .. } = self;
        write!(formatter, "{running_count} running, {lying_count} lying, ")?;
        write!(formatter, "{synced_count} synced, {voting_count} voting, ")?;
        if let Some((min_height, max_height)) = self.min_height.zip(self.max_height) {
            write!(formatter, "height {min_height}-{max_height}, view {max_view}, ")?;
        }
        write!(
            formatter,
            "{:.1} cores, {} MiB; machine {:.1} cores, free memory {} MiB, free disk {} MiB",
            self.node_millicores as f64 / 1e3,
            self.node_resident_mib,
            self.machine_millicores as f64 / 1e3,
            self.available_memory_mib,
            self.free_disk_mib
        )
    }
}

/// Why a process started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StartCause {
    /// The start of the command.
    Launch,
    /// A `restart` action, with the node's directory intact.
    Restart,
    /// A `restart` action, with an empty directory.
    EmptyDisk,
    /// A spare node is about to be bonded.
    Spare,
}

/// One start of a node. The times have the resolution of the status polls, and count only polls
/// during which the node was honest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct NodeStart {
    /// Index of the node.
    pub node: usize,
    /// Why it started.
    pub cause: StartCause,
    /// Time of the start.
    pub offset_ms: i64,
    /// Time from the start to its first API response.
    pub responding_ms: Option<u64>,
    /// Time from the start until it reported `synced`.
    pub synced_ms: Option<u64>,
    /// Time from the start until it reported `synced` and `voting`.
    pub voting_ms: Option<u64>,
}

/// An exit that the plan does not contain. The node stays down until a `restart` action.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeExit {
    /// Index of the node.
    pub node: usize,
    /// Time at which the exit was noticed.
    pub offset_ms: i64,
    /// Whether the plan made the node lie at that time.
    pub is_lying: bool,
    /// The exit code or signal.
    pub status: String,
    /// The last lines of its log.
    pub last_log_line: String,
}

/// A warning or an error in the nodes' logs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMessage {
    /// The level and the message, without its fields.
    pub message: String,
    /// Number of lines.
    pub count: u64,
    /// The first such line.
    pub example: String,
}

/// A final block and the state after it, according to status responses.
#[derive(Debug, Clone, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct Observation {
    /// Height of the block.
    pub height: Height,
    /// ID of the block.
    pub block_id: BlockId,
    /// State root after the block.
    pub state_root: Hash,
    /// Number of distinct nodes that reported these values.
    pub node_count: usize,
}
