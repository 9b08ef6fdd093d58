//! The marketplace queries. Their answers have no proof, and a node can omit entries.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::api::ReadOptions;
use dervanta_types::market_api::{OfferFilter, PlayEntry, PlayFilter, TableFilter};
use dervanta_types::marketplace::*;
use dervanta_types::*;
use serde::de::DeserializeOwned;
use serde_json::json;
use serde_json::value::RawValue;

use crate::later_names::{ExecutedTransaction, parse_entry};
use crate::node::{format_filter, format_query, parse_json};
use crate::{Client, ClientError, NodeClient, NodeError};

/// In the largest entry, a group of prize tables, each byte of the transaction takes 16 in JSON.
const MAX_ENTRY_BYTES: usize = 20 * MAX_TRANSACTION_BYTES;
/// Size of the winners of prize tiers in one page, whose number the node limits.
const MAX_TIER_WINNER_BYTES: usize = 1536 * 1024;

/// A list that nodes with an index serve, with entries of type `T`.
#[derive(Debug, Clone)]
pub struct List<T> {
    /// The route and its filter, ready for a further query parameter.
    path_prefix: String,
    range: HistoryRange,
    parse_entry: fn(&[u8]) -> Result<T, NodeError>,
}

impl<T: DeserializeOwned> List<T> {
    fn new(path_prefix: String) -> Self {
        Self { path_prefix, range: HistoryRange::default(), parse_entry: parse_json }
    }
}

/// An entry of a list that goes back in time.
pub trait PastEvent {}

impl PastEvent for TradeEntry {}
impl PastEvent for PlayEntry {}
impl PastEvent for TicketEntry {}
impl PastEvent for AccountHistoryEntry {}

impl<T: PastEvent> List<T> {
    /// Omits the entries below `from_height`, so that an index without those heights can answer.
    pub fn with_from_height(self, from_height: impl Into<Option<Height>>) -> Self {
        Self { range: HistoryRange { from_height: from_height.into() }, ..self }
    }
}

impl List<RecordEntry<Account>> {
    /// The accounts whose current key is `public_key`, by ascending ID.
    pub fn for_public_key(public_key: &Ed25519PublicKey) -> Self {
        Self::new(format!("/v1/accounts?public_key={public_key}&"))
    }

    /// The accounts whose key `recovery_key` may replace, by ascending ID.
    pub fn for_recovery_key(recovery_key: &Ed25519PublicKey) -> Self {
        Self::new(format!("/v1/accounts?recovery_key={recovery_key}&"))
    }
}

impl List<RecordEntry<Item>> {
    /// The items that `owner` holds, by ascending ID.
    pub fn for_items(owner: AccountId) -> Self {
        Self::new(format!("/v1/accounts/{owner}/items?"))
    }

    /// The items of `collection` that `owner` holds, by ascending ID.
    pub fn for_owned_editions(owner: AccountId, collection: CollectionId) -> Self {
        Self::new(format!("/v1/accounts/{owner}/items?collection={collection}&"))
    }

    /// The items that are for sale, by ascending ID.
    pub fn for_listings() -> Self {
        Self::for_filtered_listings(ListingFilter::default())
    }

    /// The items that are for sale and match `filter`, in its order.
    pub fn for_filtered_listings(filter: ListingFilter) -> Self {
        Self::new(format!("/v1/listings?{}", format_filter(&filter)))
    }

    /// The items of `collection` that are not burned, by ascending ID.
    pub fn for_collection_items(collection: CollectionId) -> Self {
        Self::new(format!("/v1/collections/{collection}/items?"))
    }
}

impl List<RecordEntry<Collection>> {
    /// The collections of `issuer`, or all collections, newest first.
    pub fn for_collections(issuer: Option<AccountId>) -> Self {
        Self::new(format!("/v1/collections?{}", format_filter(&json!({ "issuer": issuer }))))
    }
}

impl List<TradeEntry> {
    /// The changes of the owner of `item`, newest first.
    pub fn for_trades(item: ItemId) -> Self {
        Self::new(format!("/v1/items/{item}/trades?"))
    }
}

impl List<RecordEntry<Draw>> {
    /// The draws in `stage`, or all draws, newest first.
    pub fn for_draws(stage: Option<DrawStage>) -> Self {
        Self::for_filtered_draws(stage.into())
    }

    /// The draws that match `filter`, newest first.
    pub fn for_filtered_draws(filter: DrawFilter) -> Self {
        Self::new(format!("/v1/draws?{}", format_filter(&filter)))
    }
}

impl List<RecordEntry<Asset>> {
    /// The assets of `issuer`, or all assets, newest first.
    pub fn for_assets(issuer: Option<AccountId>) -> Self {
        Self::new(format!("/v1/assets?{}", format_filter(&json!({ "issuer": issuer }))))
    }
}

impl List<RecordEntry<Holding>> {
    /// The holdings of `account`, by ascending asset.
    pub fn for_holdings(account: AccountId) -> Self {
        Self::new(format!("/v1/accounts/{account}/holdings?"))
    }
}

impl List<RecordEntry<PrizeTable>> {
    /// The prize tables that match `filter`, newest first.
    pub fn for_prize_tables(filter: TableFilter) -> Self {
        Self::new(format!("/v1/prize-tables?{}", format_filter(&filter)))
    }
}

impl List<RecordEntry<Offer>> {
    /// The offers that match `filter`, in its order.
    pub fn for_offers(filter: OfferFilter) -> Self {
        Self::new(match filter {
            OfferFilter::Bidder(account) => format!("/v1/accounts/{account}/offers?"),
            OfferFilter::Best(OfferTarget::Item(id), asset) => {
                format!("/v1/items/{id}/offers?asset={asset}&")
            }
            OfferFilter::Best(OfferTarget::Collection(id), asset) => {
                format!("/v1/collections/{id}/offers?asset={asset}&")
            }
        })
    }
}

impl List<RecordEntry<Grant>> {
    /// The grants of `account` that have not ended, newest first.
    pub fn for_grants(account: AccountId) -> Self {
        Self::new(format!("/v1/accounts/{account}/grants?"))
    }
}

impl List<PlayEntry> {
    /// The settled plays that match `filter`, newest first.
    pub fn for_plays(filter: PlayFilter) -> Self {
        Self::new(match filter {
            PlayFilter::Recipient(account) => format!("/v1/accounts/{account}/plays?"),
            PlayFilter::Table(table) => format!("/v1/prize-tables/{table}/plays?"),
        })
    }
}

impl List<TicketEntry> {
    /// The ticket purchases of `buyer`, newest first.
    pub fn for_tickets(buyer: AccountId) -> Self {
        Self::new(format!("/v1/accounts/{buyer}/tickets?"))
    }
}

impl List<AccountHistoryEntry> {
    /// The transactions, won prizes and returned prizes of `account`, newest first.
    pub fn for_history(account: AccountId) -> Self {
        Self {
            parse_entry: |json| {
                parse_entry(json, std::convert::identity, AccountHistoryEntry::Other)
            },
            ..Self::new(format!("/v1/accounts/{account}/history?returns=true&"))
        }
    }
}

impl List<ExecutedTransaction> {
    /// The executed transactions of the block at `height`, in order.
    pub fn for_block(height: Height) -> Self {
        Self {
            path_prefix: format!("/v1/blocks/{height}/transactions?"),
            range: HistoryRange::default(),
            parse_entry: ExecutedTransaction::parse_json,
        }
    }
}

impl NodeClient {
    /// Requests one page of `list`.
    pub async fn get_list_page<T>(
        &self,
        list: &List<T>,
        list_options: ListOptions,
        options: ReadOptions,
    ) -> Result<ListPage<T>, NodeError> {
        let path_prefix = format!("{}{}", list.path_prefix, format_filter(&list.range));
        let ListPage::<Box<RawValue>> { height, first_height, entries, next_cursor } =
            self.get_page(&path_prefix, list_options, options).await?;
        let entries = entries.iter().map(|entry| (list.parse_entry)(entry.get().as_bytes()));
        Ok(ListPage {
            height,
            first_height,
            entries: entries.collect::<Result<_, _>>()?,
            next_cursor,
        })
    }

    pub(crate) async fn get_page<P: DeserializeOwned>(
        &self,
        path_prefix: &str,
        ListOptions { cursor, limit }: ListOptions,
        options: ReadOptions,
    ) -> Result<P, NodeError> {
        let cursor = cursor.map(|cursor| format!("&cursor={cursor}")).unwrap_or_default();
        let path = format!("{path_prefix}limit={limit}{cursor}&{}", format_query(options));
        self.get_bounded_json(
            &path,
            limit.min(MAX_LIST_LIMIT) * MAX_ENTRY_BYTES + MAX_TIER_WINNER_BYTES,
        )
        .await
    }

    /// `GET /v1/transactions/{id}`
    pub async fn get_transaction(
        &self,
        id: TransactionId,
        options: ReadOptions,
    ) -> Result<ExecutedTransaction, NodeError> {
        let path = format!("/v1/transactions/{id}?{}", format_query(options));
        let json: Box<RawValue> = self.get_bounded_json(&path, MAX_ENTRY_BYTES).await?;
        ExecutedTransaction::parse_json(json.get().as_bytes())
    }
}

impl Client {
    /// Returns one node's page of `list`, which is not verified. If every index lacks some heights of
    /// a history, the error is `pruned`, with the lowest `first_height`. The next page is read at
    /// this one's height or above.
    pub async fn get_unverified_list<T>(
        &self,
        list: &List<T>,
        options: ListOptions,
    ) -> Result<ListPage<T>, ClientError> {
        let read_page = |node| async move {
            let page =
                NodeClient::get_list_page(node, list, options, self.get_read_options()).await?;
            if page.next_cursor.is_some() {
                self.verify_page_height(node, page.height).await?;
            }
            Ok(page)
        };
        self.endpoints.read_from_index(read_page).await
    }

    /// Returns one node's description of the executed transaction `id`, which is not verified.
    pub async fn get_unverified_transaction(
        &self,
        id: TransactionId,
    ) -> Result<ExecutedTransaction, ClientError> {
        self.endpoints
            .read_from_index(|node| node.get_transaction(id, self.get_read_options()))
            .await
    }
}
