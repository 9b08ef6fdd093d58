//! The routes of the marketplace index.

use axum::Json;
use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::api::ErrorCode;
use dervanta_types::marketplace::*;
use dervanta_types::*;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::index_request::IndexRequest;
use super::openapi::errors::{HistoryErrors, ListErrors, RecordListErrors, TransactionErrors};
use super::{ApiRouter, FreshnessOptions};
use crate::error::{HttpError, HttpResult};
use crate::extract::{PathValue, QueryValue};
use crate::{IndexBackend, PageRequest};

type PageResult<T> = HttpResult<Json<ListPage<T>>>;

pub(super) fn build_marketplace_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_accounts))
        .routes(routes!(list_account_items))
        .routes(routes!(list_account_tickets))
        .routes(routes!(list_account_history))
        .routes(routes!(list_listings))
        .routes(routes!(list_item_trades))
        .routes(routes!(list_collections))
        .routes(routes!(list_collection_items))
        .routes(routes!(list_draws))
        .routes(routes!(list_block_transactions))
        .routes(routes!(get_transaction))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AccountFilter {
    /// The current key of the accounts.
    public_key: Option<Ed25519PublicKey>,
    /// Their recovery key. A request has exactly one of the two keys.
    recovery_key: Option<Ed25519PublicKey>,
}

/// Lists the accounts with a key, by ascending ID.
#[utoipa::path(
    get,
    path = "/v1/accounts",
    tag = "marketplace",
    params(AccountFilter, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Account>>), ListErrors)
)]
async fn list_accounts(
    request: IndexRequest,
    QueryValue(filter): QueryValue<AccountFilter>,
) -> PageResult<RecordEntry<Account>> {
    let key = match (filter.public_key, filter.recovery_key) {
        (Some(key), None) => AccountKey::Public(key),
        (None, Some(key)) => AccountKey::Recovery(key),
        _ => {
            let message = "expected exactly one of the parameters public_key and recovery_key";
            return Err(request.context.create_error(ErrorCode::InvalidRequest, message));
        }
    };
    request.read_memory(move |index, page| index.read_accounts(key, page)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ItemFilter {
    /// Lists only the items of this collection. Any page may then be short.
    collection: Option<CollectionId>,
}

/// Lists the items that an account owns, by ascending ID.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/items",
    tag = "marketplace",
    params(("index" = AccountId, Path), ItemFilter, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Item>>), RecordListErrors)
)]
async fn list_account_items(
    request: IndexRequest,
    PathValue(owner): PathValue<AccountId>,
    QueryValue(ItemFilter { collection }): QueryValue<ItemFilter>,
) -> PageResult<RecordEntry<Item>> {
    request
        .read_memory(move |index, page| match collection {
            Some(collection) => index.read_owned_editions(owner, collection, page),
            None => index.read_items(owner, page),
        })
        .await
}

/// Lists an account's ticket purchases, newest first.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/tickets",
    tag = "marketplace",
    params(("index" = AccountId, Path), HistoryRange, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<TicketEntry>), HistoryErrors)
)]
async fn list_account_tickets(
    request: IndexRequest,
    PathValue(buyer): PathValue<AccountId>,
) -> PageResult<TicketEntry> {
    request.read_disk(move |index, page| index.read_tickets(buyer, page)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct HistoryKinds {
    /// Adds the entries of the kind `return`, at which clients of earlier releases fail.
    #[serde(default)]
    returns: bool,
}

/// Lists an account's transactions and prizes, newest first.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/history",
    tag = "marketplace",
    params(("index" = AccountId, Path), HistoryKinds, HistoryRange, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<AccountHistoryEntry>), HistoryErrors)
)]
async fn list_account_history(
    request: IndexRequest,
    PathValue(account): PathValue<AccountId>,
    QueryValue(HistoryKinds { returns: has_returns }): QueryValue<HistoryKinds>,
) -> PageResult<AccountHistoryEntry> {
    request
        .read_disk(move |index, page| {
            index.read_history(account, PageRequest { has_returns, ..page })
        })
        .await
}

/// Lists the items that are for sale.
#[utoipa::path(
    get,
    path = "/v1/listings",
    tag = "marketplace",
    params(ListingFilter, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Item>>), RecordListErrors)
)]
async fn list_listings(
    request: IndexRequest,
    QueryValue(filter): QueryValue<ListingFilter>,
) -> PageResult<RecordEntry<Item>> {
    request.read_memory(move |index, page| index.read_listings(filter, page)).await
}

/// Lists the changes of an item's owner, newest first.
#[utoipa::path(
    get,
    path = "/v1/items/{index}/trades",
    tag = "marketplace",
    params(("index" = ItemId, Path), HistoryRange, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<TradeEntry>), HistoryErrors)
)]
async fn list_item_trades(
    request: IndexRequest,
    PathValue(item): PathValue<ItemId>,
) -> PageResult<TradeEntry> {
    request.read_disk(move |index, page| index.read_trades(item, page)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct CollectionFilter {
    /// Lists only the collections of this account.
    issuer: Option<AccountId>,
}

/// Lists collections, newest first.
#[utoipa::path(
    get,
    path = "/v1/collections",
    tag = "marketplace",
    params(CollectionFilter, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Collection>>), ListErrors)
)]
async fn list_collections(
    request: IndexRequest,
    QueryValue(CollectionFilter { issuer }): QueryValue<CollectionFilter>,
) -> PageResult<RecordEntry<Collection>> {
    request.read_memory(move |index, page| index.read_collections(issuer, page)).await
}

/// Lists the items of a collection that are not burned, by ascending ID.
#[utoipa::path(
    get,
    path = "/v1/collections/{index}/items",
    tag = "marketplace",
    params(("index" = CollectionId, Path), ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Item>>), RecordListErrors)
)]
async fn list_collection_items(
    request: IndexRequest,
    PathValue(collection): PathValue<CollectionId>,
) -> PageResult<RecordEntry<Item>> {
    request.read_memory(move |index, page| index.read_collection_items(collection, page)).await
}

/// Lists draws, newest first.
#[utoipa::path(
    get,
    path = "/v1/draws",
    tag = "marketplace",
    params(DrawFilter, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Draw>>), ListErrors)
)]
async fn list_draws(
    request: IndexRequest,
    QueryValue(filter): QueryValue<DrawFilter>,
) -> PageResult<RecordEntry<Draw>> {
    request.read_memory(move |index, page| index.read_draws(filter, page)).await
}

/// Lists the executed transactions of a block, in order.
#[utoipa::path(
    get,
    path = "/v1/blocks/{height}/transactions",
    tag = "marketplace",
    params(("height" = Height, Path), ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<TransactionEntry>), TransactionErrors)
)]
async fn list_block_transactions(
    request: IndexRequest,
    PathValue(height): PathValue<Height>,
) -> PageResult<TransactionEntry> {
    let request = request.allow_staleness();
    request.read_disk(move |index, page| index.read_block_transactions(height, page)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct TransactionOptions {
    /// Expiry of the transaction. It limits the heights that the node needs to answer `not_found`.
    expiry: Option<Height>,
}

/// Returns an executed transaction.
#[utoipa::path(
    get,
    path = "/v1/transactions/{id}",
    tag = "marketplace",
    params(("id" = TransactionId, Path), TransactionOptions, FreshnessOptions),
    responses((status = 200, body = TransactionEntry), TransactionErrors)
)]
async fn get_transaction(
    request: IndexRequest,
    PathValue(id): PathValue<TransactionId>,
    QueryValue(TransactionOptions { expiry }): QueryValue<TransactionOptions>,
) -> HttpResult<Json<TransactionEntry>> {
    let read = move |index: &dyn IndexBackend, page: PageRequest| {
        index.read_transaction(id, expiry, page.min_height)
    };
    // A transaction never changes, so only its absence depends on whether the node is synced.
    match request.allow_staleness().read_disk(read).await {
        Err(error) if is_absence(&error) && !request.options.allow_stale => {
            request.read_disk(read).await
        }
        result => result,
    }
}

fn is_absence(error: &HttpError) -> bool {
    matches!(error.0.code, ErrorCode::NotFound | ErrorCode::NotFinal | ErrorCode::Pruned)
}
