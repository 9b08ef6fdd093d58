//! The interface between the HTTP server and the marketplace index.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::api::ApiError;
use dervanta_types::marketplace::*;
use dervanta_types::*;
use tokio::sync::watch;

/// One page that a client requests.
#[derive(Debug, Clone, Copy, Default)]
pub struct PageRequest {
    /// The position and the size of the page.
    pub list: ListOptions,
    /// The read fails with `height_not_reached` while the index is below this height.
    pub min_height: Height,
}

/// Result of a read of the index.
pub type IndexResult<T> = Result<T, ApiError>;
/// Result of a read of accounts, items or draws.
pub type RecordPageResult<R> = IndexResult<ListPage<RecordEntry<R>>>;

/// The source of the marketplace routes. The `read_` methods may block.
pub trait IndexBackend: Send + Sync + 'static {
    /// Returns the newest height of the history, or `None` while that is being opened or rebuilt.
    fn get_history_height(&self) -> Option<Height>;

    /// Returns a receiver that is notified whenever the index advances.
    fn subscribe_advances(&self) -> watch::Receiver<()>;

    /// Reads the accounts with `key`, by ascending ID.
    fn read_accounts(&self, key: &Ed25519PublicKey, page: PageRequest)
    -> RecordPageResult<Account>;

    /// Reads the items of `owner`, by ascending ID.
    fn read_items(&self, owner: AccountId, page: PageRequest) -> RecordPageResult<Item>;

    /// Reads the items that are for sale, by ascending ID.
    fn read_listings(&self, page: PageRequest) -> RecordPageResult<Item>;

    /// Reads the draws in `stage`, or all draws, by descending ID.
    fn read_draws(&self, stage: Option<DrawStage>, page: PageRequest) -> RecordPageResult<Draw>;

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

    /// Reads the transactions of the block at `height` from the disk, in execution order.
    fn read_block_transactions(
        &self,
        height: Height,
        page: PageRequest,
    ) -> IndexResult<ListPage<TransactionEntry>>;

    /// Reads a transaction from the disk. `expiry` only refines the error if it is absent.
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
