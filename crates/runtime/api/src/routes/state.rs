//! The routes that read the current ledger.

use axum::Json;
use axum::extract::State;
use dervanta_types::api::*;
use dervanta_types::*;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::openapi::errors::{DrawErrors, RecordErrors, StateErrors, WinnerErrors};
use super::views::apply_view_cursor;
use super::{ApiRouter, ContextState, FreshnessOptions, JsonResult, check_count};
use crate::context::Context;
use crate::extract::{PathValue, QueryValue};
use crate::{Access, Backend, ReadResult};

pub(super) fn build_state_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_state))
        .routes(routes!(get_prices))
        .routes(routes!(get_account))
        .routes(routes!(get_key_history))
        .routes(routes!(get_channels))
        .routes(routes!(get_item))
        .routes(routes!(get_collection))
        .routes(routes!(get_draw))
        .routes(routes!(get_tickets))
        .routes(routes!(get_winners))
}

/// Returns the state's roots and record counts, with their certificate.
#[utoipa::path(
    get,
    path = "/v1/state",
    tag = "state",
    params(FreshnessOptions),
    responses((status = 200, body = StateResponse), StateErrors)
)]
async fn get_state(
    State(context): ContextState,
    QueryValue(options): QueryValue<FreshnessOptions>,
) -> JsonResult<StateResponse> {
    read_record(&context, options, true, |backend, _| backend.records.read_certified_state()).await
}

pub(super) async fn read_record<T: Send + 'static>(
    context: &Context,
    options: FreshnessOptions,
    proof: bool,
    read: impl Fn(&Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
) -> JsonResult<T> {
    let read_options = ReadOptions { proof, ..options.into() };
    context.read_current_record(read_options, read).await.map(Json)
}

/// Returns the prices of the next block. The summary of `/v1/state` proves them.
#[utoipa::path(
    get,
    path = "/v1/prices",
    tag = "state",
    params(FreshnessOptions),
    responses((status = 200, body = PricesResponse), StateErrors)
)]
async fn get_prices(
    context: ContextState,
    options: QueryValue<FreshnessOptions>,
) -> JsonResult<PricesResponse> {
    let LedgerSummary { height, prices, .. } =
        get_state(context, options).await?.state.summary.ledger;
    Ok(Json(PricesResponse { height, prices }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ProofOption {
    /// Adds a Merkle proof.
    #[serde(default)]
    pub proof: bool,
}

/// Returns an account.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}",
    tag = "state",
    params(("index" = AccountId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = RecordResponse<Account>), RecordErrors)
)]
async fn get_account(
    State(context): ContextState,
    PathValue(id): PathValue<AccountId>,
    QueryValue(options): QueryValue<FreshnessOptions>,
    QueryValue(ProofOption { proof }): QueryValue<ProofOption>,
) -> JsonResult<RecordResponse<Account>> {
    let read = move |backend: &Backend, access| backend.records.read_account(id, proof, access);
    read_record(&context, options, proof, read).await
}

/// Returns an account's recovery version and replaced keys.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/key-history",
    tag = "state",
    params(("index" = AccountId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = RecordResponse<KeyHistory>), RecordErrors)
)]
async fn get_key_history(
    State(context): ContextState,
    PathValue(id): PathValue<AccountId>,
    QueryValue(options): QueryValue<FreshnessOptions>,
    QueryValue(ProofOption { proof }): QueryValue<ProofOption>,
) -> JsonResult<RecordResponse<KeyHistory>> {
    let read = move |backend: &Backend, access| backend.records.read_key_history(id, proof, access);
    read_record(&context, options, proof, read).await
}

/// Returns the next number of each channel that an account has used.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/channels",
    tag = "state",
    params(("index" = AccountId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = RecordResponse<AccountChannels>), RecordErrors)
)]
async fn get_channels(
    State(context): ContextState,
    PathValue(id): PathValue<AccountId>,
    QueryValue(options): QueryValue<FreshnessOptions>,
    QueryValue(ProofOption { proof }): QueryValue<ProofOption>,
) -> JsonResult<RecordResponse<AccountChannels>> {
    let read = move |backend: &Backend, access| backend.records.read_channels(id, proof, access);
    read_record(&context, options, proof, read).await
}

/// Returns an item.
#[utoipa::path(
    get,
    path = "/v1/items/{index}",
    tag = "state",
    params(("index" = ItemId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = RecordResponse<Item>), RecordErrors)
)]
async fn get_item(
    State(context): ContextState,
    PathValue(id): PathValue<ItemId>,
    QueryValue(options): QueryValue<FreshnessOptions>,
    QueryValue(ProofOption { proof }): QueryValue<ProofOption>,
) -> JsonResult<RecordResponse<Item>> {
    let read = move |backend: &Backend, access| backend.records.read_item(id, proof, access);
    read_record(&context, options, proof, read).await
}

/// Returns a collection.
#[utoipa::path(
    get,
    path = "/v1/collections/{index}",
    tag = "state",
    params(("index" = CollectionId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = RecordResponse<Collection>), RecordErrors)
)]
async fn get_collection(
    State(context): ContextState,
    PathValue(id): PathValue<CollectionId>,
    QueryValue(options): QueryValue<FreshnessOptions>,
    QueryValue(ProofOption { proof }): QueryValue<ProofOption>,
) -> JsonResult<RecordResponse<Collection>> {
    let read = move |backend: &Backend, access| backend.records.read_collection(id, proof, access);
    read_record(&context, options, proof, read).await
}

/// Returns a draw.
///
/// One that has left the state has no `proof`; `/v1/history/draws/{index}` proves it.
#[utoipa::path(
    get,
    path = "/v1/draws/{index}",
    tag = "state",
    params(("index" = DrawId, Path), FreshnessOptions, ProofOption),
    responses((status = 200, body = RecordResponse<Draw>), DrawErrors)
)]
async fn get_draw(
    State(context): ContextState,
    PathValue(id): PathValue<DrawId>,
    QueryValue(options): QueryValue<FreshnessOptions>,
    QueryValue(ProofOption { proof }): QueryValue<ProofOption>,
) -> JsonResult<RecordResponse<Draw>> {
    let read = move |backend: &Backend, access| backend.records.read_draw(id, proof, access);
    read_record(&context, options, proof, read).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct TicketPageOptions {
    /// Height of a history root that the client trusts. The list then includes uncertified blocks.
    root_height: Option<Height>,
    /// The `next_cursor` of the previous page, or the index of the first purchase. After an index,
    /// `next_cursor` is an index too.
    cursor: Option<u64>,
    /// Maximum number of purchases.
    #[param(minimum = 1, maximum = 10000, default = 10000)]
    limit: Option<usize>,
}

/// Lists a draw's purchases, in order.
#[utoipa::path(
    get,
    path = "/v1/draws/{index}/tickets",
    tag = "state",
    params(("index" = DrawId, Path), FreshnessOptions, TicketPageOptions),
    responses((status = 200, body = TicketPage), DrawErrors)
)]
async fn get_tickets(
    State(context): ContextState,
    PathValue(id): PathValue<DrawId>,
    QueryValue(mut options): QueryValue<FreshnessOptions>,
    QueryValue(TicketPageOptions { cursor, limit, root_height }): QueryValue<TicketPageOptions>,
) -> JsonResult<TicketPage> {
    let limit = limit.unwrap_or(MAX_PAGE_SIZE);
    check_count(&context, "limit", limit, MAX_PAGE_SIZE)?;
    let first_index = apply_view_cursor(&context, cursor.unwrap_or_default(), &mut options)?;
    let page = context.read_current_state(options.into(), move |backend, access| {
        backend.records.read_tickets(id, root_height, first_index, limit, access)
    });
    let mut page = page.await?;
    if cursor == Some(first_index.into()) {
        let end = u64::from(first_index) + page.purchases.len() as u64;
        page.next_cursor = page.next_cursor.and(Some(end));
    }
    Ok(Json(page))
}

/// Returns a draw's winners, as soon as the deciding beacon is verified.
///
/// Winners never change, so only their absence depends on whether the node is synced.
#[utoipa::path(
    get,
    path = "/v1/draws/{index}/winners",
    tag = "state",
    params(("index" = DrawId, Path), FreshnessOptions),
    responses((status = 200, body = WinnersResponse), WinnerErrors)
)]
async fn get_winners(
    State(context): ContextState,
    PathValue(id): PathValue<DrawId>,
    QueryValue(options): QueryValue<FreshnessOptions>,
) -> JsonResult<WinnersResponse> {
    let stale_options = ReadOptions { allow_stale: true, ..options.into() };
    let read = move |backend: &Backend, access| backend.records.read_winners(id, access);
    match context.read_current_state(stale_options, read).await {
        // The node may have caught up since that read, so only a second one is current.
        Err(error) if !options.allow_stale => match error.0.code {
            ErrorCode::NotFound | ErrorCode::NotFinal => {
                context.read_current_state(options.into(), read).await
            }
            _ => context.check_synced().and(Err(error)),
        },
        result => result,
    }
    .map(Json)
}
