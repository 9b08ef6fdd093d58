//! The interface between the HTTP server and the marketplace index.

use std::ops::RangeInclusive;
use std::sync::Arc;

use dervanta_types::api::{ApiError, BlockResponse};
use dervanta_types::market_api::*;
use dervanta_types::marketplace::*;
use dervanta_types::*;
use tokio::sync::watch;

use crate::Settlement;

/// One page that a client requests.
#[derive(Debug, Clone, Copy, Default)]
pub struct PageRequest {
    /// The position and the size of the page.
    pub list: ListOptions,
    /// The heights of a list of tickets, history entries or trades.
    pub range: HistoryRange,
    /// Whether an account's history has the returned prizes.
    pub has_returns: bool,
    /// The read fails with `height_not_reached` while the index is below this height.
    pub min_height: Height,
}

/// A request for the next events of some accounts.
#[derive(Debug, Clone)]
pub struct AccountEventRequest {
    /// The accounts.
    pub accounts: Arc<[AccountId]>,
    /// The topics. Beacons and blocks have no effect.
    pub topics: Vec<EventTopic>,
    /// The positions to search.
    pub ids: RangeInclusive<EventId>,
}

/// The first events that match an [`AccountEventRequest`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AccountEventPage {
    /// The events, ascending.
    pub events: Vec<(EventId, EventData)>,
    /// The last position that the page covers.
    pub last_id: EventId,
}

/// Result of a read of the index.
pub type IndexResult<T> = Result<T, ApiError>;
/// Result of a read of accounts, items, collections or draws.
pub type RecordPageResult<R> = IndexResult<ListPage<RecordEntry<R>>>;

/// The source of the marketplace routes. The `read_` methods may block.
pub trait IndexBackend: MarketIndex + Send + Sync + 'static {
    /// Returns the newest height of the history, or `None` while that is being opened or rebuilt.
    fn get_history_height(&self) -> Option<Height>;

    /// Returns [`Self::get_history_height`] if the events of accounts can be read up to that height.
    fn get_event_height(&self) -> Option<Height>;

    /// Returns a receiver that is notified whenever the index advances.
    fn subscribe_advances(&self) -> watch::Receiver<()>;

    /// Reads the accounts with `key`, by ascending ID.
    fn read_accounts(&self, key: AccountKey, page: PageRequest) -> RecordPageResult<Account>;

    /// Reads the items of `owner`, by ascending ID.
    fn read_items(&self, owner: AccountId, page: PageRequest) -> RecordPageResult<Item>;

    /// Performs [`Self::read_items`] for those in `collection`. Any page may be short.
    fn read_owned_editions(
        &self,
        owner: AccountId,
        collection: CollectionId,
        page: PageRequest,
    ) -> RecordPageResult<Item>;

    /// Reads the items that are for sale and match `filter`.
    fn read_listings(&self, filter: ListingFilter, page: PageRequest) -> RecordPageResult<Item>;

    /// Reads the collections of `issuer`, or all collections, by descending ID.
    fn read_collections(
        &self,
        issuer: Option<AccountId>,
        page: PageRequest,
    ) -> RecordPageResult<Collection>;

    /// Reads the items of `collection` that are not burned, by ascending ID.
    fn read_collection_items(
        &self,
        collection: CollectionId,
        page: PageRequest,
    ) -> RecordPageResult<Item>;

    /// Reads the draws that match `filter`, by descending ID.
    fn read_draws(&self, filter: DrawFilter, page: PageRequest) -> RecordPageResult<Draw>;

    /// Reads the ticket purchases of `buyer` from the disk, newest first.
    fn read_tickets(
        &self,
        buyer: AccountId,
        page: PageRequest,
    ) -> IndexResult<ListPage<TicketEntry>>;

    /// Reads the history of `account` from the disk, newest first.
    fn read_history(
        &self,
        account: AccountId,
        page: PageRequest,
    ) -> IndexResult<ListPage<AccountHistoryEntry>>;

    /// Reads the changes of the owner of `item` from the disk, newest first.
    fn read_trades(&self, item: ItemId, page: PageRequest) -> IndexResult<ListPage<TradeEntry>>;

    /// Reads the statement of `account` for `period` from the disk, oldest first.
    fn read_statement(
        &self,
        account: AccountId,
        asset: AssetId,
        period: StatementPeriod,
        page: PageRequest,
    ) -> IndexResult<StatementPage>;

    /// Proves accounts at a past height. Unless the last call had that height, this takes time and
    /// memory in proportion to the account table.
    fn read_balances(&self, request: &BalancesRequest) -> IndexResult<BalancesResponse>;

    /// Reads a page of bounded size from the disk.
    fn read_account_events(&self, request: &AccountEventRequest) -> IndexResult<AccountEventPage>;

    /// Reads the description of the block at `height` from the disk, if the history holds it.
    fn find_block(&self, height: Height) -> IndexResult<Option<BlockResponse>>;

    /// Reads the transactions of the block at `height` from the disk, in execution order.
    fn read_block_transactions(
        &self,
        height: Height,
        page: PageRequest,
    ) -> IndexResult<ListPage<TransactionEntry>>;

    /// Reads a transaction from the disk. If it is absent, the error is `pruned` unless the history
    /// covers every height at which a transaction with `expiry` can execute.
    ///
    /// An absent transaction that is not pending gives `height_not_reached` while the history is
    /// below the node's height, since a block in between may hold it.
    fn read_transaction(
        &self,
        id: TransactionId,
        expiry: Option<Height>,
        min_height: Height,
    ) -> IndexResult<TransactionEntry>;
}

/// The index's lists of the market's records. The methods may block.
pub trait MarketIndex {
    /// Reads the assets of `issuer`, or all assets, by descending ID.
    fn read_assets(&self, issuer: Option<AccountId>, page: PageRequest) -> RecordPageResult<Asset>;

    /// Reads the holdings of `account`, by ascending asset.
    fn read_holdings(&self, account: AccountId, page: PageRequest) -> RecordPageResult<Holding>;

    /// Reads the prize tables that match `filter`, by descending ID.
    fn read_tables(&self, filter: TableFilter, page: PageRequest) -> RecordPageResult<PrizeTable>;

    /// Reads the offers that match `filter`.
    fn read_offers(&self, filter: OfferFilter, page: PageRequest) -> RecordPageResult<Offer>;

    /// Reads the grants of `account` that have not ended, by descending ID.
    fn read_grants(&self, account: AccountId, page: PageRequest) -> RecordPageResult<Grant>;

    /// Reads the plays that match `filter` from the disk, newest first.
    fn read_plays(&self, filter: PlayFilter, page: PageRequest)
    -> IndexResult<ListPage<PlayEntry>>;

    /// Proves a settled play. It reads and hashes all plays of its block.
    fn read_settlement(&self, id: PlayId) -> IndexResult<Settlement>;
}
