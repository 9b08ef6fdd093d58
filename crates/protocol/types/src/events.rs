//! The identifiers and payloads of the API's event stream.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

use crate::api::{BeaconResponse, BlockResponse};
use crate::market_api::PlayEntry;
use crate::marketplace::{DrawStage, OtherEntry, TransactionEntry};
use crate::{DrawChange, DrawId, DrawStatus, Height, StatementRow, Winner};

/// The kind of an event, and its name in the stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EventTopic {
    /// The data is a [`BeaconResponse`].
    Beacon,
    /// The data is a [`BlockResponse`].
    Block,
    /// The data is a [`DrawEvent`].
    Draw,
    /// The data is a [`TransactionEntry`]. Only a stream for accounts has it.
    Transaction,
    /// The data is a [`StatementRow`]. Only a stream for accounts has it.
    Balance,
    /// Like [`Self::Balance`], for the assets other than the coin.
    Holding,
    /// The data is a [`PlayEntry`]. Only a stream for accounts has it.
    Play,
}

impl EventTopic {
    /// Every topic, in the order of the events of one height.
    pub const ALL: [Self; 7] = [
        Self::Beacon,
        Self::Block,
        Self::Draw,
        Self::Transaction,
        Self::Balance,
        Self::Holding,
        Self::Play,
    ];
    /// The topics of a stream without accounts.
    pub const OF_CHAIN: [Self; 3] = [Self::Beacon, Self::Block, Self::Draw];
    /// The default topics of a stream for accounts.
    pub const OF_ACCOUNTS: [Self; 3] = [Self::Draw, Self::Transaction, Self::Balance];

    /// Returns whether a stream for accounts has only their events of this topic.
    pub fn is_filtered_by_account(self) -> bool {
        !matches!(self, Self::Beacon | Self::Block)
    }

    /// Returns the name that the stream and its `topics` parameter use.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Beacon => "beacon",
            Self::Block => "block",
            Self::Draw => "draw",
            Self::Transaction => "transaction",
            Self::Balance => "balance",
            Self::Holding => "holding",
            Self::Play => "play",
        }
    }

    /// Returns the least [`EventId::index`] of the topic.
    pub fn get_first_index(self) -> u32 {
        match self {
            Self::Beacon => 0,
            Self::Block => 1,
            Self::Draw => EventId::FIRST_DRAW_INDEX,
            Self::Transaction => 1 << 30,
            Self::Balance => 1 << 31,
            Self::Holding => 3 << 30,
            Self::Play => 7 << 29,
        }
    }
}

impl FromStr for EventTopic {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Self::ALL.into_iter().find(|topic| topic.get_name() == name).ok_or_else(|| {
            let names = Self::ALL.map(Self::get_name).join(", ");
            format!("topic {name:?} does not exist; expected one of {names}")
        })
    }
}

/// The data of an event.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum EventData {
    /// A beacon.
    Beacon(Box<BeaconResponse>),
    /// A final block.
    Block(Box<BlockResponse>),
    /// A change of a draw's status.
    Draw(DrawEvent),
    /// A transaction in the history of one of the stream's accounts.
    Transaction(Box<TransactionEntry>),
    /// A change of the balance of one of them.
    Balance(Box<StatementRow>),
    /// A change of a holding of one of them.
    Holding(Box<StatementRow>),
    /// A settled play whose recipient is one of them.
    Play(PlayEntry),
    /// A client reads data with a name that a later release has added as this.
    Other(OtherEntry),
}

/// Position of an event, written `HEIGHT-INDEX`. It depends on neither the node nor the topics.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventId {
    /// Height of the event.
    pub height: Height,
    /// [`EventTopic::get_first_index`], plus the position among the height's events of that topic.
    pub index: u32,
}

impl EventId {
    /// Index of a height's first draw event.
    pub const FIRST_DRAW_INDEX: u32 = 2;

    /// Returns the position after every event of `height`. No event has it.
    pub fn create_end(height: Height) -> Self {
        Self { height, index: u32::MAX }
    }

    /// Returns the topic of the event at this position.
    pub fn get_topic(self) -> EventTopic {
        let mut topics = EventTopic::ALL.into_iter();
        topics.rfind(|topic| topic.get_first_index() <= self.index).unwrap_or(EventTopic::Beacon)
    }

    /// Returns the first position of the topic after this one, which may be at the next height.
    pub fn skip_topic(self) -> Self {
        let mut indices = EventTopic::ALL.into_iter().map(EventTopic::get_first_index);
        match indices.find(|&index| index > self.index) {
            Some(index) => Self { index, ..self },
            None => Self::create_end(self.height).get_next(),
        }
    }

    /// Returns the least position above this one, saturating at the maximum.
    pub fn get_next(self) -> Self {
        match (self.index.checked_add(1), self.height.0.checked_add(1)) {
            (Some(index), _) => Self { index, ..self },
            (None, Some(height)) => Self { height: Height(height), index: 0 },
            (None, None) => self,
        }
    }
}

impl fmt::Display for EventId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.height, self.index)
    }
}

/// Text that is not an [`EventId`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("event ID {0:?} is invalid; expected HEIGHT-INDEX, such as 12-1")]
pub struct ParseEventIdError(String);

impl FromStr for EventId {
    type Err = ParseEventIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = text.split_once('-').and_then(|(height, index)| {
            Some(Self { height: height.parse().ok()?, index: index.parse().ok()? })
        });
        id.ok_or_else(|| ParseEventIdError(text.into()))
    }
}

/// A change of a draw's status.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrawEvent {
    /// Height of the block that made the change.
    pub height: Height,
    /// The draw.
    pub draw: DrawId,
    /// Its new status.
    pub status: DrawStage,
    /// Winners in prize order; present if the status is `settled`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub winners: Option<Vec<Winner>>,
}

impl DrawEvent {
    /// Describes a `change` of the block at `height`.
    pub fn new(height: Height, change: &DrawChange) -> Self {
        let winners = match &change.status {
            DrawStatus::Settled { winners, .. } => Some(winners.clone()),
            _ => None,
        };
        Self { height, draw: change.draw, status: DrawStage::from(&change.status), winners }
    }
}

/// Consecutive draw events of one height.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DrawEventPage {
    /// The events; not empty unless `is_last`.
    pub events: Vec<DrawEvent>,
    /// Whether the height has no further event.
    pub is_last: bool,
}

impl PartialSchema for EventId {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new()
            .schema_type(Type::String)
            .description(Some("A height and an index, which is below 2^32, as `HEIGHT-INDEX`."))
            .pattern(Some("^[0-9]{1,20}-[0-9]{1,10}$"))
            .into()
    }
}

impl ToSchema for EventId {}
