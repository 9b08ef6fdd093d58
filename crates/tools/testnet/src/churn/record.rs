//! What `testnet churn` requests and observes. The nodes' answers are not verified.
//!
//! An `offset_ms` is measured from the start of the first phase, and is negative before it.

use std::fmt;

use dervanta_crypto::Hash;
use dervanta_types::{ChainId, Height, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::ChurnKind;

/// The content of the output file of `testnet churn`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChurnRecord {
    /// Version of this format.
    pub version: u32,
    /// The chain.
    pub chain_id: ChainId,
    /// Identifies the plan.
    pub plan_hash: Hash,
    /// Start of the first phase, in Unix seconds.
    pub start_time: u64,
    /// Whether the command reached the end of the plan.
    pub is_complete: bool,
    /// Every request of the plan, in order of time.
    pub requests: Vec<ChurnRequest>,
    /// One sample every 10 s in which an endpoint responded.
    pub samples: Vec<MembershipSample>,
}

impl ChurnRecord {
    /// The current version.
    pub const VERSION: u32 = 1;
}

/// The progress of a request's transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChurnOutcome {
    /// Its time has not come.
    Scheduled,
    /// It is due, and has no receipt yet.
    Pending,
    /// It is final and succeeded.
    Succeeded,
    /// It is final and failed.
    Failed,
}

/// One join or exit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChurnRequest {
    /// Join or exit.
    pub kind: ChurnKind,
    /// Index of the node.
    pub node: usize,
    /// Its validator ID; for a join, once the bond is final.
    pub validator: Option<ValidatorId>,
    /// The progress of the transaction.
    pub outcome: ChurnOutcome,
    /// Number of attempts to send a transaction. One that expires in a pause is replaced.
    pub attempt_count: u32,
    /// The failure in the receipt, or else the last error of an attempt.
    pub error: Option<String>,
    /// Time at which the first attempt is due.
    pub scheduled_offset_ms: i64,
    /// Time at which the receipt arrived.
    pub final_offset_ms: Option<i64>,
    /// Height of the block that holds the transaction.
    pub final_height: Option<Height>,
    /// First height inside the validator set for a join, and outside it for an exit, once fixed.
    pub effective_height: Option<Height>,
    /// Time of the first sample at or above `effective_height`.
    pub effective_offset_ms: Option<i64>,
    /// For a join, time of the first sample in which the node reported `voting`.
    pub voting_offset_ms: Option<i64>,
    /// For a join, the highest height of its signature in a header's certificate or on a heartbeat,
    /// if that is above `effective_height`.
    pub last_vote_height: Option<Height>,
}

/// The membership at one time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipSample {
    /// Time of the sample.
    pub offset_ms: i64,
    /// Final height.
    pub height: Height,
    /// Size of the validator set.
    pub validator_count: u32,
    /// Number of groups that can be selected.
    pub active_group_count: u32,
    /// Number of DKGs in progress.
    pub running_dkg_count: usize,
    /// Number of DKGs that have started since genesis.
    pub started_dkg_count: usize,
    /// Number of groups from those DKGs that have qualified.
    pub qualified_group_count: usize,
    /// Number of those groups that have activated.
    pub activated_group_count: usize,
}

impl fmt::Display for MembershipSample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, validator_count, active_group_count, .. } = self;
        write!(
            formatter,
            "height {height}, {validator_count} validators, {active_group_count} groups \
             ({} activated on chain), {} DKGs",
            self.activated_group_count, self.running_dkg_count
        )
    }
}
