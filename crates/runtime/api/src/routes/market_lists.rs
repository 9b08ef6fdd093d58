//! The index's lists of assets, holdings, prize tables, plays, offers and grants.

use dervanta_types::market_api::*;
use dervanta_types::marketplace::*;
use dervanta_types::*;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::index_request::IndexRequest;
use super::openapi::errors::{HistoryErrors, ListErrors, RecordListErrors};
use super::{ApiRouter, FreshnessOptions, JsonResult};
use crate::extract::{PathValue, QueryValue};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AssetFilter {
    /// Lists only the assets of this account.
    issuer: Option<AccountId>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct AssetOption {
    /// The asset. The default is 0, the coin.
    #[serde(default)]
    pub asset: AssetId,
}

pub(super) fn build_market_list_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_assets))
        .routes(routes!(list_account_holdings))
        .routes(routes!(list_prize_tables))
        .routes(routes!(list_account_grants))
        .routes(routes!(list_account_offers))
        .routes(routes!(list_item_offers))
        .routes(routes!(list_collection_offers))
        .routes(routes!(list_account_plays))
        .routes(routes!(list_table_plays))
}

/// Lists assets, newest first.
#[utoipa::path(
    get,
    path = "/v1/assets",
    tag = "marketplace",
    params(AssetFilter, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Asset>>), ListErrors)
)]
async fn list_assets(
    request: IndexRequest,
    QueryValue(AssetFilter { issuer }): QueryValue<AssetFilter>,
) -> JsonResult<ListPage<RecordEntry<Asset>>> {
    request.read_memory(move |index, page| index.read_assets(issuer, page)).await
}

/// Lists an account's holdings, by ascending asset. Each `id` is that of the asset.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/holdings",
    tag = "marketplace",
    params(("index" = AccountId, Path), ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Holding>>), RecordListErrors)
)]
async fn list_account_holdings(
    request: IndexRequest,
    PathValue(id): PathValue<AccountId>,
) -> JsonResult<ListPage<RecordEntry<Holding>>> {
    request.read_memory(move |index, page| index.read_holdings(id, page)).await
}

/// Lists prize tables, newest first.
#[utoipa::path(
    get,
    path = "/v1/prize-tables",
    tag = "marketplace",
    params(TableFilter, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<PrizeTable>>), ListErrors)
)]
async fn list_prize_tables(
    request: IndexRequest,
    QueryValue(filter): QueryValue<TableFilter>,
) -> JsonResult<ListPage<RecordEntry<PrizeTable>>> {
    request.read_memory(move |index, page| index.read_tables(filter, page)).await
}

/// Lists an account's grants that have not ended, newest first.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/grants",
    tag = "marketplace",
    params(("index" = AccountId, Path), ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Grant>>), RecordListErrors)
)]
async fn list_account_grants(
    request: IndexRequest,
    PathValue(id): PathValue<AccountId>,
) -> JsonResult<ListPage<RecordEntry<Grant>>> {
    request.read_memory(move |index, page| index.read_grants(id, page)).await
}

/// Lists the offers that an account has made, newest first.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/offers",
    tag = "marketplace",
    params(("index" = AccountId, Path), ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Offer>>), RecordListErrors)
)]
async fn list_account_offers(
    request: IndexRequest,
    PathValue(id): PathValue<AccountId>,
) -> JsonResult<ListPage<RecordEntry<Offer>>> {
    request.read_memory(move |index, page| index.read_offers(OfferFilter::Bidder(id), page)).await
}

/// Lists the unexpired offers that buy an item, with the highest proceeds first.
///
/// It includes the offers for its collection. Any page may be short.
#[utoipa::path(
    get,
    path = "/v1/items/{index}/offers",
    tag = "marketplace",
    params(("index" = ItemId, Path), AssetOption, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Offer>>), RecordListErrors)
)]
async fn list_item_offers(
    request: IndexRequest,
    PathValue(id): PathValue<ItemId>,
    QueryValue(AssetOption { asset }): QueryValue<AssetOption>,
) -> JsonResult<ListPage<RecordEntry<Offer>>> {
    request
        .read_memory(move |index, page| {
            index.read_offers(OfferFilter::Best(OfferTarget::Item(id), asset), page)
        })
        .await
}

/// Lists the unexpired offers for any item of a collection, with the highest proceeds first.
#[utoipa::path(
    get,
    path = "/v1/collections/{index}/offers",
    tag = "marketplace",
    params(("index" = CollectionId, Path), AssetOption, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<RecordEntry<Offer>>), RecordListErrors)
)]
async fn list_collection_offers(
    request: IndexRequest,
    PathValue(id): PathValue<CollectionId>,
    QueryValue(AssetOption { asset }): QueryValue<AssetOption>,
) -> JsonResult<ListPage<RecordEntry<Offer>>> {
    request
        .read_memory(move |index, page| {
            index.read_offers(OfferFilter::Best(OfferTarget::Collection(id), asset), page)
        })
        .await
}

/// Lists the settled plays whose recipient is an account, newest first.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/plays",
    tag = "marketplace",
    params(("index" = AccountId, Path), HistoryRange, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<PlayEntry>), HistoryErrors)
)]
async fn list_account_plays(
    request: IndexRequest,
    PathValue(id): PathValue<AccountId>,
) -> JsonResult<ListPage<PlayEntry>> {
    request.read_disk(move |index, page| index.read_plays(PlayFilter::Recipient(id), page)).await
}

/// Lists the settled plays of a prize table, newest first.
#[utoipa::path(
    get,
    path = "/v1/prize-tables/{index}/plays",
    tag = "marketplace",
    params(("index" = TableId, Path), HistoryRange, ListOptions, FreshnessOptions),
    responses((status = 200, body = ListPage<PlayEntry>), HistoryErrors)
)]
async fn list_table_plays(
    request: IndexRequest,
    PathValue(id): PathValue<TableId>,
) -> JsonResult<ListPage<PlayEntry>> {
    request.read_disk(move |index, page| index.read_plays(PlayFilter::Table(id), page)).await
}
