//! The routes that read the market's records. Each proves an absence too.

use axum::extract::State;
use dervanta_types::market_api::{MarketRecordResponse, ReservingTables};
use dervanta_types::*;
use utoipa_axum::routes;

use super::openapi::errors::StateErrors;
use super::state::{ProofOption, read_record};
use super::{ApiRouter, ContextState, FreshnessOptions, JsonResult};
use crate::extract::{PathValue, QueryValue};
use crate::{Backend, MarketResult, MarketSource, RecordRead};

type RecordRequest = (ContextState, QueryValue<FreshnessOptions>, QueryValue<ProofOption>);
type RecordResult<R> = JsonResult<MarketRecordResponse<R>>;

pub(super) fn build_market_record_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_asset))
        .routes(routes!(get_holding))
        .routes(routes!(get_prize_table))
        .routes(routes!(list_collection_reservations))
        .routes(routes!(list_asset_reservations))
        .routes(routes!(get_offer))
        .routes(routes!(get_grant))
        .routes(routes!(get_grant_status))
}

async fn read_market_record<R: Send + 'static>(
    (State(context), QueryValue(options), QueryValue(ProofOption { proof })): RecordRequest,
    read: impl Fn(&dyn MarketSource, RecordRead) -> MarketResult<R> + Clone + Send + 'static,
) -> RecordResult<R> {
    let read = move |backend: &Backend, access| {
        read(&*backend.market, RecordRead { with_proof: proof, access })
    };
    read_record(&context, options, proof, read).await
}

/// Returns an asset. The coin has no record.
#[utoipa::path(
    get,
    path = "/v1/assets/{index}",
    tag = "state",
    params(("index" = AssetId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = MarketRecordResponse<Asset>), StateErrors)
)]
async fn get_asset(
    request: RecordRequest,
    PathValue(id): PathValue<AssetId>,
) -> RecordResult<Asset> {
    read_market_record(request, move |market, read| market.read_asset(id, read)).await
}

/// Returns an account's holding of an asset other than the coin. Without one, its balance is 0.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/holdings/{asset}",
    tag = "state",
    params(("index" = AccountId, Path), ("asset" = AssetId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = MarketRecordResponse<Holding>), StateErrors)
)]
async fn get_holding(
    request: RecordRequest,
    PathValue((account, asset)): PathValue<(AccountId, AssetId)>,
) -> RecordResult<Holding> {
    read_market_record(request, move |market, read| {
        market.read_holding(HoldingKey { account, asset }, read)
    })
    .await
}

/// Returns a prize table.
#[utoipa::path(
    get,
    path = "/v1/prize-tables/{index}",
    tag = "state",
    params(("index" = TableId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = MarketRecordResponse<PrizeTable>), StateErrors)
)]
async fn get_prize_table(
    request: RecordRequest,
    PathValue(id): PathValue<TableId>,
) -> RecordResult<PrizeTable> {
    read_market_record(request, move |market, read| market.read_table(id, read)).await
}

/// Lists the tables that reserve editions of a collection, for a series or for pending plays.
#[utoipa::path(
    get,
    path = "/v1/collections/{index}/reservations",
    tag = "state",
    params(("index" = CollectionId, Path), FreshnessOptions),
    responses((status = 200, body = ReservingTables), StateErrors)
)]
async fn list_collection_reservations(
    State(context): ContextState,
    QueryValue(options): QueryValue<FreshnessOptions>,
    PathValue(id): PathValue<CollectionId>,
) -> JsonResult<ReservingTables> {
    let source = PrizeSource::Collection(id);
    let read =
        move |backend: &Backend, access| backend.market.read_reserving_tables(source, access);
    read_record(&context, options, false, read).await
}

/// Lists the tables whose pending plays reserve supply of an asset.
#[utoipa::path(
    get,
    path = "/v1/assets/{index}/reservations",
    tag = "state",
    params(("index" = AssetId, Path), FreshnessOptions),
    responses((status = 200, body = ReservingTables), StateErrors)
)]
async fn list_asset_reservations(
    State(context): ContextState,
    QueryValue(options): QueryValue<FreshnessOptions>,
    PathValue(id): PathValue<AssetId>,
) -> JsonResult<ReservingTables> {
    let source = PrizeSource::Asset(id);
    let read =
        move |backend: &Backend, access| backend.market.read_reserving_tables(source, access);
    read_record(&context, options, false, read).await
}

/// Returns an offer, unless it is filled or refunded.
#[utoipa::path(
    get,
    path = "/v1/offers/{index}",
    tag = "state",
    params(("index" = OfferId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = MarketRecordResponse<Offer>), StateErrors)
)]
async fn get_offer(
    request: RecordRequest,
    PathValue(id): PathValue<OfferId>,
) -> RecordResult<Offer> {
    read_market_record(request, move |market, read| market.read_offer(id, read)).await
}

/// Returns a grant with its remaining budgets. It has ended if its ID is below its account's `min_grant`.
#[utoipa::path(
    get,
    path = "/v1/grants/{index}",
    tag = "state",
    params(("index" = GrantId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = MarketRecordResponse<Grant>), StateErrors)
)]
async fn get_grant(
    request: RecordRequest,
    PathValue(id): PathValue<GrantId>,
) -> RecordResult<Grant> {
    read_market_record(request, move |market, read| market.read_grant(id, read)).await
}

/// Returns what applies to all grants of an account. Without a record, every field is 0.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/grant-status",
    tag = "state",
    params(("index" = AccountId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = MarketRecordResponse<AccountGrants>), StateErrors)
)]
async fn get_grant_status(
    request: RecordRequest,
    PathValue(id): PathValue<AccountId>,
) -> RecordResult<AccountGrants> {
    read_market_record(request, move |market, read| market.read_grant_status(id, read)).await
}
