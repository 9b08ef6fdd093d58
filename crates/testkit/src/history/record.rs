//! The events of a history. All times are in milliseconds since the Unix epoch.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use dervanta_client::SendOutcome;
use dervanta_types::api::{BeaconResponse, BlockResponse, StatusResponse};
use dervanta_types::*;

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
    Status(StatusResponse),
    /// A final block.
    Block(Box<BlockResponse>),
    /// A beacon.
    Beacon(BeaconResponse),
    /// A certified state.
    State(StateStatement, Box<LedgerSummary>),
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

/// One transaction that a client sent.
#[derive(Debug, Clone)]
pub struct TransactionRecord {
    /// ID of the transaction.
    pub id: TransactionId,
    /// Scheduled send time.
    pub scheduled_ms: u64,
    /// What the client learned.
    pub outcome: SendOutcome,
    /// Time from the scheduled send time to the verified receipt; `None` without a receipt.
    pub latency: Option<Duration>,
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
