//! The routes of statements and past balances.

use axum::Json;
use axum::extract::State;
use dervanta_types::api::{ErrorCode, MAX_REQUEST_ENTRY_COUNT, ReadOptions};
use dervanta_types::marketplace::ListOptions;
use dervanta_types::*;
use utoipa_axum::routes;

use super::index_request::IndexRequest;
use super::market_lists::AssetOption;
use super::openapi::errors::{BalanceErrors, TransactionErrors};
use super::{ApiRouter, ContextState, FreshnessOptions, JsonResult, check_count};
use crate::IndexBackend;
use crate::extract::{JsonBody, PathValue, QueryValue};

pub(super) fn build_statement_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_statement)).routes(routes!(prove_balances))
}

/// Lists every change of an account's balance of one asset, oldest first.
///
/// Repeat the first page's `from_height` and `to_height` with each cursor. The amounts of all pages
/// then sum to `closing_balance`.
#[utoipa::path(
    get,
    path = "/v1/accounts/{index}/statement",
    tag = "marketplace",
    params(("index" = AccountId, Path), AssetOption, StatementPeriod, ListOptions, FreshnessOptions),
    responses((status = 200, body = StatementPage), TransactionErrors)
)]
async fn get_statement(
    request: IndexRequest,
    PathValue(account): PathValue<AccountId>,
    QueryValue(AssetOption { asset }): QueryValue<AssetOption>,
    QueryValue(period): QueryValue<StatementPeriod>,
) -> JsonResult<StatementPage> {
    let read =
        move |index: &dyn IndexBackend, page| index.read_statement(account, asset, period, page);
    if period.to_height.is_none() {
        return request.read_disk(read).await;
    }
    // A statement with a last height never changes, so a node that is not synced may serve it. It
    // cannot deny the account, which a later block may have created.
    match request.allow_staleness().read_disk(read).await {
        Err(error) if error.0.code == ErrorCode::NotFound => request.read_disk(read).await,
        result => result,
    }
}

/// Proves accounts as they were after a past height.
///
/// The header of the next height commits to `summary`, and `/v1/history/blocks/{height}` proves that
/// header's ID. The node rebuilds the account table of the height, and keeps it for further requests.
#[utoipa::path(
    post,
    path = "/v1/balances",
    tag = "marketplace",
    params(FreshnessOptions),
    request_body = BalancesRequest,
    responses((status = 200, body = BalancesResponse), BalanceErrors)
)]
async fn prove_balances(
    State(context): ContextState,
    QueryValue(options): QueryValue<FreshnessOptions>,
    JsonBody(request, _permit): JsonBody<BalancesRequest>,
) -> JsonResult<BalancesResponse> {
    let index = context.get_index()?;
    check_count(
        &context,
        "the number of accounts",
        request.accounts.len(),
        MAX_REQUEST_ENTRY_COUNT,
    )?;
    let options = ReadOptions { allow_stale: true, ..options.into() };
    context.read_balance_proof(options, move |_| Ok(index.read_balances(&request)?)).await.map(Json)
}
