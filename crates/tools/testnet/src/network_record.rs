//! What `testnet emulate` records about the packets that it carries.

use std::time::Duration;

use dervanta_crypto::Hash;
use dervanta_plan::LinkSettings;
use dervanta_types::ChainId;
use serde::{Deserialize, Serialize};

/// The content of the emulator's output file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct NetworkRecord {
    /// Version of this format.
    pub version: u32,
    /// The chain.
    pub chain_id: ChainId,
    /// Identifies the plan.
    pub plan_hash: Hash,
    /// Start of the first phase, in Unix seconds.
    pub start_time: u64,
    /// One entry for each phase of the plan.
    pub network_phases: Vec<NetworkPhase>,
}

impl NetworkRecord {
    /// The current version.
    pub const VERSION: u32 = 1;
}

/// The emulated network during one phase.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct NetworkPhase {
    /// The settings in force.
    #[serde(flatten)]
    pub settings: LinkSettings,
    /// The packets of all machines.
    #[serde(flatten)]
    pub packets: PacketCounts,
}

/// Numbers of packets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketCounts {
    /// Packets that a machine sent to another.
    pub sent_count: u64,
    /// Their bytes, with the IP and TCP headers.
    pub sent_bytes: u64,
    /// Packets that were lost at random.
    pub lost_count: u64,
    /// Packets that a full queue dropped.
    pub overflow_count: u64,
    /// Packets that crossed a partition, or were to or from a silent node.
    pub blocked_count: u64,
    /// Packets that the emulator may have delayed by over [`Self::LATENESS_LIMIT`] too much.
    pub late_count: u64,
    /// Upper bound of the highest such excess delay.
    pub max_lateness_ms: u64,
}

impl PacketCounts {
    /// Half of the shortest one-way delay.
    pub const LATENESS_LIMIT: Duration = Duration::from_millis(5);

    /// Returns `count` as a percentage of the sent packets.
    pub fn compute_percentage(&self, count: u64) -> f64 {
        100.0 * count as f64 / self.sent_count.max(1) as f64
    }

    /// Records the excess delay of one delivered packet.
    pub fn record_lateness(&mut self, lateness: Duration) {
        self.late_count += u64::from(lateness > Self::LATENESS_LIMIT);
        self.max_lateness_ms = self.max_lateness_ms.max(lateness.as_millis() as u64);
    }

    /// Adds the packets of `other`.
    pub fn add_counts(&mut self, other: Self) {
        self.sent_count += other.sent_count;
        self.sent_bytes += other.sent_bytes;
        self.lost_count += other.lost_count;
        self.overflow_count += other.overflow_count;
        self.blocked_count += other.blocked_count;
        self.late_count += other.late_count;
        self.max_lateness_ms = self.max_lateness_ms.max(other.max_lateness_ms);
    }
}
