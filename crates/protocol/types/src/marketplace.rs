//! Responses of the marketplace queries, which nodes with an index serve. They carry no proof.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use dervanta_crypto::Ed25519PublicKey;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{
    AccountId, Amount, AssetAmount, AssetId, CollectionId, DrawId, DrawStatus, GroupOutcome,
    Height, ItemId, Operation, Outcome, Prize, SalePayment, TableId, TransactionExtension,
    TransactionId,
};

/// Number of entries in a [`ListPage`] if the request names no limit.
pub const DEFAULT_LIST_LIMIT: usize = 50;
/// Maximum number of entries in a [`ListPage`].
pub const MAX_LIST_LIMIT: usize = 200;

/// The position of an entry in a list. It is valid on every node, from the height of its page.
/// Clients treat it as an opaque string.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9a-f]{1,32}$")]
pub struct Cursor(pub u128);

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.0)
    }
}

impl FromStr for Cursor {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(Self)
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}

impl TryFrom<String> for Cursor {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// Query parameters that select one page of a list.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ListOptions {
    /// The `next_cursor` of the previous page; absent for the first page.
    pub cursor: Option<Cursor>,
    /// Maximum number of entries, from 1 to 200.
    #[param(minimum = 1, maximum = 200, default = 50)]
    pub limit: usize,
}

impl Default for ListOptions {
    fn default() -> Self {
        Self { cursor: None, limit: DEFAULT_LIST_LIMIT }
    }
}

/// Query parameter that selects the heights of a list of past events.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HistoryRange {
    /// The first height. The default is the start of the chain. A node that lacks any of the heights
    /// answers `pruned`, with its `first_height`.
    pub from_height: Option<Height>,
}

/// A key by which accounts are listed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum AccountKey {
    /// The key that currently signs for the account.
    Public(Ed25519PublicKey),
    /// The key that may replace it.
    Recovery(Ed25519PublicKey),
}

/// The order of listings. Equal prices are ordered by ID, in the same direction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ListingOrder {
    /// By ascending ID.
    Id,
    /// The lowest price first.
    PriceAscending,
    /// The highest price first.
    PriceDescending,
}

/// Query parameters that select and order listings.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ListingFilter {
    /// Lists only the items of this collection.
    pub collection: Option<CollectionId>,
    /// Lists the unexpired listings in this asset. Without it, only items with a plain `price` appear.
    pub asset: Option<AssetId>,
    /// The lowest price to list.
    pub min_price: Option<Amount>,
    /// The highest price to list.
    pub max_price: Option<Amount>,
    /// The default is `id`, or `price_ascending` with a bound on the price, which excludes `id`.
    pub sort: Option<ListingOrder>,
}

/// Query parameters that select draws.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DrawFilter {
    /// Lists only the draws with this status.
    pub status: Option<DrawStage>,
    /// Lists only the draws of this account.
    pub creator: Option<AccountId>,
}

impl From<Option<DrawStage>> for DrawFilter {
    fn from(status: Option<DrawStage>) -> Self {
        Self { status, creator: None }
    }
}

/// One page of a list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListPage<T> {
    /// The page is exact at this height.
    pub height: Height,
    /// In a list of past events: the first height that all of its pages cover together.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub first_height: Option<Height>,
    /// The entries.
    pub entries: Vec<T>,
    /// Cursor of the next page; `None` on the last.
    pub next_cursor: Option<Cursor>,
}

/// An account, item, collection or draw with its index.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordEntry<R> {
    /// Index of the record.
    pub id: u64,
    /// The record, whose fields appear at the top level.
    #[serde(flatten)]
    pub record: R,
}

/// A [`DrawStatus`] without its fields.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DrawStage {
    /// Tickets are on sale.
    Open,
    /// The next block settles the draw.
    Closed,
    /// The winners are paid.
    Settled,
    /// The creator withdrew the draw.
    Cancelled,
    /// [`DrawStatus::Refunded`]
    Refunded,
}

impl DrawStage {
    /// Every stage.
    pub const ALL: [Self; 5] =
        [Self::Open, Self::Closed, Self::Settled, Self::Cancelled, Self::Refunded];

    /// Returns the JSON form.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Closed => "closed",
            Self::Settled => "settled",
            Self::Cancelled => "cancelled",
            Self::Refunded => "refunded",
        }
    }
}

impl From<&DrawStatus> for DrawStage {
    fn from(status: &DrawStatus) -> Self {
        match status {
            DrawStatus::Open => Self::Open,
            DrawStatus::Closed { .. } => Self::Closed,
            DrawStatus::Settled { .. } => Self::Settled,
            DrawStatus::Cancelled => Self::Cancelled,
            DrawStatus::Refunded { .. } => Self::Refunded,
        }
    }
}

/// An executed transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionEntry {
    /// ID of the transaction.
    pub id: TransactionId,
    /// Height of its block.
    pub height: Height,
    /// Account that signed it.
    pub sender: AccountId,
    /// Last height at which it could have executed.
    pub expiry: Height,
    /// Completes the body, so that a client can recompute `id`.
    pub salt: u64,
    /// Requested effect.
    pub operation: Operation,
    /// Outcome of its receipt.
    pub outcome: Outcome,
    /// The most that the sender agreed to pay; `None` in format 1.
    pub max_fee: Option<Amount>,
    /// The optional parts of the body.
    pub extensions: Vec<TransactionExtension>,
    /// The fee that was paid; `None` in a block of version 1.
    pub fee: Option<Amount>,
    /// The outcomes of a group's operations, as in the receipt.
    pub group: Option<Box<GroupOutcome>>,
}

/// An applied purchase of tickets.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TicketEntry {
    /// The draw.
    pub draw: DrawId,
    /// Number of the first ticket.
    pub first_ticket: u32,
    /// Number of consecutive tickets.
    pub ticket_count: u32,
    /// Height of the purchase.
    pub height: Height,
    /// ID of the purchase.
    pub transaction_id: TransactionId,
    /// The result of these tickets.
    pub result: TicketResult,
    /// Number of prizes that they won.
    pub prize_count: u32,
    /// Total of the coin prizes among those.
    pub won_coins: Amount,
    /// The item prizes among those.
    pub won_items: Vec<ItemId>,
    /// Total of each other asset among those.
    pub won_assets: Vec<AssetAmount>,
}

/// The result of tickets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TicketResult {
    /// The draw is neither settled nor refunded yet.
    Open,
    /// At least one ticket won a prize.
    Won,
    /// The draw is settled, and no ticket won.
    Lost,
    /// The draw sold fewer tickets than its minimum, and their price was returned.
    Refunded,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// The way in which an item changed its owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TradeKind {
    /// The new owner bought it for coins, without a commission.
    Sale,
    /// The previous owner transferred it, as in a gift or a swap.
    Transfer,
    /// The new owner won it in a draw of the previous owner.
    Prize,
    /// The new owner bought it for an asset other than the coin, or with a commission.
    MarketSale,
    /// The new owner won it in a prize table of the previous owner.
    PlayPrize,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// One change of an item's owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TradeEntry {
    /// Height of the block.
    pub height: Height,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// The way in which the owner changed.
    pub kind: TradeKind,
    /// The owner before the change.
    pub previous_owner: AccountId,
    /// The owner after it.
    pub owner: AccountId,
    /// In a sale: the coins that the buyer paid.
    pub price: Option<Amount>,
    /// In a sale: the part of `price` that was a royalty.
    pub royalty: Option<Amount>,
    /// In a market sale: what the buyer paid, and to whom.
    pub payment: Option<SalePayment>,
    /// For a prize: the draw.
    pub draw: Option<DrawId>,
    /// The transaction; `None` for a prize.
    pub transaction_id: Option<TransactionId>,
}

/// A prize that a ticket or a play won.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PrizeEntry {
    /// Height of the block that settled the draw or the play.
    pub height: Height,
    /// The draw. For a play it is 2^53 - 1, which no draw has.
    pub draw: DrawId,
    /// Number of the winning ticket, or index of the winning play among the `results` of its purchase.
    pub ticket: u32,
    /// The prize.
    pub prize: Prize,
    /// Present if a play won the prize.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub play: Option<WinningPlay>,
}

impl PrizeEntry {
    /// The `draw` of a play's prize. Released clients require that field, and fail at a new `kind`.
    pub const NO_DRAW: DrawId = DrawId((1 << 53) - 1);
}

/// The purchase of the play that won a prize.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WinningPlay {
    /// The prize table.
    pub table: TableId,
    /// Height of the purchase.
    pub height: Height,
    /// Index among the purchases of that block.
    pub play_index: u32,
}

/// A prize that nobody won, and that a block returned to the creator of its draw or table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReturnEntry {
    /// Height of the block that finished the draw or closed the table.
    pub height: Height,
    /// The draw, unless a table held the prize.
    pub draw: Option<DrawId>,
    /// The table, unless a draw held the prize.
    pub table: Option<TableId>,
    /// An item, or the amount of one or more prizes.
    pub prize: Prize,
}

/// What a client can read of an entry or an event with a name that a later release has added.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherEntry {
    /// ID of the transaction, if it describes one.
    pub id: Option<TransactionId>,
    /// Height of its block, if it states one.
    pub height: Option<Height>,
}

/// One event of an account's history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum AccountHistoryEntry {
    /// The account signed the transaction, or that changed its balance, its items or its keys.
    Transaction(TransactionEntry),
    /// The account won the prize.
    Prize(PrizeEntry),
    /// The account got its own prize back. Only a request with `returns=true` has such entries.
    Return(ReturnEntry),
    /// A client reads an entry with a name that a later release has added as this.
    #[serde(skip_deserializing)]
    Other(OtherEntry),
}
