//! The events of a history. All times are in milliseconds since the Unix epoch.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use dervanta_client::SendOutcome;
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_types::api::{BeaconResponse, BlockResponse, ErrorCode, StatusResponse};
use dervanta_types::*;
use serde::{Deserialize, Serialize};

/// The origin of an observation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Source {
    /// An unverified answer of the node with this index.
    Node(usize),
    /// An answer that the SDK verified.
    Client,
    /// A block whose commit certificate the replay verified.
    Replay,
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(index) => write!(formatter, "node {index}"),
            Self::Client => formatter.write_str("the verifying client"),
            Self::Replay => formatter.write_str("the replay"),
        }
    }
}

/// The content of a successful read. Reads of state did not allow stale answers.
#[derive(Debug, Clone)]
pub enum Observation {
    /// A node's status.
    Status(Box<StatusResponse>),
    /// A final block.
    Block(Box<BlockResponse>),
    /// A beacon.
    Beacon(BeaconResponse),
    /// A certified state.
    State(StateStatement, Box<StateSummary>),
    /// An account at a height.
    Account(Height, AccountId, Account),
    /// An item at a height.
    Item(Height, ItemId, Item),
    /// A draw at a height.
    Draw(Height, DrawId, Draw),
}

impl Observation {
    /// Returns the height that the answer states.
    pub fn get_height(&self) -> Height {
        match self {
            Self::Status(status) => status.height,
            Self::Block(block) => block.height,
            Self::Beacon(beacon) => beacon.height,
            Self::State(statement, _) => statement.height,
            Self::Account(height, ..) | Self::Item(height, ..) | Self::Draw(height, ..) => *height,
        }
    }
}

/// One read and its answer.
#[derive(Debug, Clone)]
pub struct Sample {
    /// Who answered.
    pub source: Source,
    /// Time of the request.
    pub start_ms: u64,
    /// Time of the response.
    pub end_ms: u64,
    /// Lowest height that the request allowed.
    pub min_height: Height,
    /// The answer.
    pub observation: Observation,
}

/// The subsets of a load to which a transaction belongs, which a report shows separately.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionTags {
    /// It buys tickets 2 to 3 s before the close of a draw, which does not sell out first.
    pub is_closing_purchase: bool,
    /// Its sender is the plan's `tracked_sender`.
    pub is_tracked: bool,
    /// It was meant for a new player, and went through the shared client for lack of descriptors.
    pub is_diverted: bool,
}

/// The answers of the nodes that did not accept a transaction, before its outcome.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejections {
    /// The code of the last one, except that `not_synced` does not replace `draw_closed`.
    pub last_code: Option<ErrorCode>,
    /// Whether any was `overloaded`.
    pub has_overload: bool,
    /// Number of such responses to its batch. Only the first transaction of a batch counts them.
    pub overload_response_count: u16,
}

/// One transaction that a client sent.
#[derive(Debug, Clone)]
pub struct TransactionRecord {
    /// ID of the transaction.
    pub id: TransactionId,
    /// Scheduled send time.
    pub scheduled_ms: u64,
    /// Time from the scheduled send time until the transaction was signed and given to the SDK.
    pub send_lag: Duration,
    /// The close time of the draw whose tickets it buys.
    pub close_time_ms: Option<u64>,
    /// What the client learned.
    pub outcome: SendOutcome,
    /// Time from the scheduled send time to the verified receipt; `None` without a receipt.
    pub latency: Option<Duration>,
    /// Its subsets, as far as they are known before the outcome.
    pub tags: TransactionTags,
    /// Its rejections.
    pub rejections: Rejections,
}

/// The identity and the figures of one final block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockStatistics {
    /// Its height.
    pub height: Height,
    /// Its ID.
    pub block_id: BlockId,
    /// The beacon of its height.
    pub beacon: BlsSignature,
    /// Root of the state after it. The next header holds it, so the newest block has none.
    pub state_root: Option<Hash>,
    /// Its timestamp.
    pub timestamp_ms: u64,
    /// Time at which the replay or a trusted node first showed the height as final.
    pub first_seen_ms: u64,
    /// Total size of its batches.
    pub size_bytes: u64,
    /// View of the commit certificate that was fetched with it.
    pub view: View,
    /// Total size of its dealings, reports and late complaints.
    pub key_setup_bytes: u64,
    /// The group that signed its beacon.
    pub signer: Option<GroupId>,
    /// Whether that group is from an on-chain DKG, and not from genesis.
    pub is_signer_on_chain: bool,
    /// Number of validators that vote on the next block.
    pub validator_count: u32,
    /// Number of validators that it adds to that set.
    pub added_validator_count: u32,
    /// Number of validators that it removes from that set.
    pub removed_validator_count: u32,
    /// Number of active groups after it.
    pub active_group_count: u32,
    /// Number of groups that it activates.
    pub activated_group_count: u32,
}

impl BlockStatistics {
    /// Returns the group that signed the beacon, unless that is a genesis group.
    pub fn get_on_chain_signer(&self) -> Option<GroupId> {
        self.signer.filter(|_| self.is_signer_on_chain)
    }
}

/// When things happened, for judging pauses and resume times.
#[derive(Debug, Clone, Default)]
pub struct Timeline {
    /// Time at which the load started.
    pub load_start_ms: u64,
    /// Time at which each height was first seen as final, by the replay or at a trusted node.
    pub first_seen_ms: BTreeMap<Height, u64>,
    /// The offered transactions, in order of scheduled send time.
    pub transactions: Vec<TransactionRecord>,
}
