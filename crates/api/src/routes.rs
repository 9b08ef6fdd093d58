//! The routes and their handlers.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use dervanta_types::api::*;
use dervanta_types::*;
use serde::Deserialize;
use tower_http::cors::CorsLayer;

use crate::Backend;
use crate::context::Context;
use crate::diagnosis::get_diagnosis;
use crate::error::{HttpError, HttpResult};
use crate::events::build_event_router;
use crate::extract::{JsonBody, PathValue, QueryValue};
use crate::marketplace::build_marketplace_router;
use crate::views::build_view_router;

pub(crate) type ContextState = State<Arc<Context>>;
type JsonResult<T> = HttpResult<Json<T>>;

pub(crate) fn build_router(context: Arc<Context>) -> Router {
    let immutable_routes = Router::new()
        .route("/v1/genesis", get(get_genesis))
        .route("/v1/beacons/{height}", get(get_beacon))
        .route("/v1/blocks/{height}", get(get_block))
        .route("/v1/blocks/{height}/body", get(get_block_body))
        .route_layer(middleware::map_response(allow_caching));
    let limited_routes = immutable_routes
        .merge(build_view_router())
        .merge(build_marketplace_router())
        .merge(build_event_router())
        .route("/v1/state", get(get_state))
        .route("/v1/key-updates", get(get_key_updates))
        .route("/v1/checkpoint", get(get_checkpoint))
        .route("/v1/accounts/{index}", get(get_account))
        .route("/v1/items/{index}", get(get_item))
        .route("/v1/draws/{index}", get(get_draw))
        .route("/v1/draws/{index}/tickets", get(get_tickets))
        .route("/v1/draws/{index}/winners", get(get_winners))
        .route("/v1/transactions", post(submit_transactions))
        .route("/v1/receipts", post(get_receipts))
        .route("/v1/receipts/{id}", get(get_receipt))
        .route_layer(middleware::from_fn_with_state(context.clone(), limit_requests));
    limited_routes
        .route("/v1/status", get(get_status))
        .route("/v1/diagnosis", get(get_diagnosis))
        .route("/health", get(get_status))
        .route("/ready", get(get_readiness))
        .fallback(reject_route)
        .method_not_allowed_fallback(reject_method)
        .layer(middleware::map_response(forbid_caching_by_default))
        .layer(CorsLayer::permissive())
        .with_state(context)
}

async fn limit_requests(
    State(context): ContextState,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let _permit = context.reserve_quota(&context.requests, 1)?;
    Ok(next.run(request).await)
}

async fn allow_caching(mut response: Response) -> Response {
    if response.status().is_success() {
        let value = HeaderValue::from_static("public, max-age=31536000, immutable");
        response.headers_mut().insert(header::CACHE_CONTROL, value);
    }
    response
}

async fn forbid_caching_by_default(mut response: Response) -> Response {
    let value = HeaderValue::from_static("no-store");
    response.headers_mut().entry(header::CACHE_CONTROL).or_insert(value);
    response
}

async fn reject_route(State(context): ContextState, uri: Uri) -> HttpError {
    context.create_error(ErrorCode::NotFound, format!("route {} does not exist", uri.path()))
}

async fn reject_method(State(context): ContextState, method: Method, uri: Uri) -> HttpError {
    let message = format!("route {} does not take method {method}", uri.path());
    context.create_error(ErrorCode::MethodNotAllowed, message)
}

async fn get_status(State(context): ContextState) -> Json<StatusResponse> {
    Json(context.get_status())
}

async fn get_readiness(State(context): ContextState) -> JsonResult<StatusResponse> {
    context.check_synced()?;
    Ok(Json(context.get_status()))
}

async fn get_genesis(State(context): ContextState) -> Response {
    Json(context.backend.get_genesis_header()).into_response()
}

async fn get_beacon(
    State(context): ContextState,
    PathValue(height): PathValue<Height>,
) -> JsonResult<BeaconResponse> {
    context.run_read(move |backend, access| backend.read_beacon(height, access)).await.map(Json)
}

async fn get_block(
    State(context): ContextState,
    PathValue(height): PathValue<Height>,
) -> JsonResult<BlockResponse> {
    context.run_read(move |backend, access| backend.read_block(height, access)).await.map(Json)
}

async fn get_block_body(
    State(context): ContextState,
    PathValue(height): PathValue<Height>,
) -> HttpResult<Vec<u8>> {
    context.run_read(move |backend, access| backend.read_block_body(height, access)).await
}

async fn get_state(
    State(context): ContextState,
    QueryValue(options): QueryValue<ReadOptions>,
) -> JsonResult<StateResponse> {
    let options = ReadOptions { proof: true, ..options };
    context.read_current_state(options, |backend, _| backend.read_certified_state()).await.map(Json)
}

#[derive(Deserialize)]
struct KeyUpdateOptions {
    #[serde(default)]
    after: Height,
}

/// Updates never change, so a node that is not synced serves them too.
async fn get_key_updates(
    State(context): ContextState,
    QueryValue(KeyUpdateOptions { after }): QueryValue<KeyUpdateOptions>,
) -> JsonResult<KeyUpdatePage> {
    context.run_read(move |backend, _| backend.read_key_updates(after)).await.map(Json)
}

async fn get_checkpoint(
    State(context): ContextState,
    QueryValue(options): QueryValue<ReadOptions>,
) -> JsonResult<Checkpoint> {
    let options = ReadOptions { proof: false, ..options };
    context.read_current_state(options, |backend, _| backend.read_checkpoint()).await.map(Json)
}

async fn get_account(
    State(context): ContextState,
    PathValue(id): PathValue<AccountId>,
    QueryValue(options): QueryValue<ReadOptions>,
) -> JsonResult<RecordResponse<Account>> {
    let read = move |backend: &dyn Backend, access| backend.read_account(id, options.proof, access);
    context.read_current_record(options, read).await.map(Json)
}

async fn get_item(
    State(context): ContextState,
    PathValue(id): PathValue<ItemId>,
    QueryValue(options): QueryValue<ReadOptions>,
) -> JsonResult<RecordResponse<Item>> {
    let read = move |backend: &dyn Backend, access| backend.read_item(id, options.proof, access);
    context.read_current_record(options, read).await.map(Json)
}

async fn get_draw(
    State(context): ContextState,
    PathValue(id): PathValue<DrawId>,
    QueryValue(options): QueryValue<ReadOptions>,
) -> JsonResult<RecordResponse<Draw>> {
    let read = move |backend: &dyn Backend, access| backend.read_draw(id, options.proof, access);
    context.read_current_record(options, read).await.map(Json)
}

#[derive(Deserialize)]
pub(crate) struct PageOptions {
    #[serde(default)]
    pub cursor: u32,
    pub limit: Option<usize>,
}

async fn get_tickets(
    State(context): ContextState,
    PathValue(id): PathValue<DrawId>,
    QueryValue(options): QueryValue<ReadOptions>,
    QueryValue(PageOptions { cursor, limit }): QueryValue<PageOptions>,
) -> JsonResult<TicketPage> {
    let limit = limit.unwrap_or(MAX_PAGE_SIZE);
    check_count(&context, "limit", limit, MAX_PAGE_SIZE)?;
    let options = ReadOptions { proof: false, ..options };
    let page = context.read_current_state(options, move |backend, access| {
        backend.read_tickets(id, cursor, limit, access)
    });
    page.await.map(Json)
}

/// Winners never change, so only their absence depends on whether the node is synced.
async fn get_winners(
    State(context): ContextState,
    PathValue(id): PathValue<DrawId>,
    QueryValue(options): QueryValue<ReadOptions>,
) -> JsonResult<WinnersResponse> {
    let stale_options = ReadOptions { allow_stale: true, proof: false, ..options };
    let result =
        context.read_current_state(stale_options, move |backend, _| backend.read_winners(id)).await;
    if result.is_err() && !options.allow_stale {
        context.check_synced()?;
    }
    result.map(Json)
}

/// A [`SubmitRequest`], or its form for one transaction.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SubmitBody {
    transaction: Option<EncodedTransaction>,
    transactions: Option<Vec<EncodedTransaction>>,
}

async fn submit_transactions(
    State(context): ContextState,
    JsonBody(body): JsonBody<SubmitBody>,
) -> JsonResult<SubmitResponse> {
    let transactions = match (body.transaction, body.transactions) {
        (Some(transaction), None) => vec![transaction],
        (None, Some(transactions)) => transactions,
        _ => {
            let message = "expected exactly one of the fields `transaction` and `transactions`";
            return Err(context.create_error(ErrorCode::InvalidRequest, message));
        }
    };
    check_count(&context, "transaction count", transactions.len(), MAX_REQUEST_ENTRY_COUNT)?;
    let response = context.submit_transactions(transactions.into()).await?;
    let is_refused = response.results.iter().all(|result| result.error.is_some());
    match response.results.first().and_then(|result| result.error.as_ref()) {
        Some(error) if is_refused => Err(HttpError(error.clone())),
        _ => Ok(Json(response)),
    }
}

async fn get_receipts(
    State(context): ContextState,
    JsonBody(request): JsonBody<ReceiptsRequest>,
) -> JsonResult<ReceiptsResponse> {
    check_count(&context, "query count", request.queries.len(), MAX_REQUEST_ENTRY_COUNT)?;
    context.poll_receipts(request).await.map(Json)
}

#[derive(Deserialize)]
struct ReceiptOptions {
    expiry: Option<Height>,
    #[serde(default)]
    wait_ms: u64,
}

async fn get_receipt(
    State(context): ContextState,
    PathValue(id): PathValue<TransactionId>,
    QueryValue(ReceiptOptions { expiry, wait_ms }): QueryValue<ReceiptOptions>,
) -> JsonResult<ReceiptsResponse> {
    let request = ReceiptsRequest { queries: vec![ReceiptQuery { id, expiry }], wait_ms };
    context.poll_receipts(request).await.map(Json)
}

pub(crate) fn check_count(
    context: &Context,
    name: &str,
    count: usize,
    max_count: usize,
) -> HttpResult<()> {
    if (1..=max_count).contains(&count) {
        return Ok(());
    }
    let message = format!("{name} is {count}; expected 1 to {max_count}");
    Err(context.create_error(ErrorCode::InvalidRequest, message))
}
