//! The route table and its middleware.
//!
//! `routes!` registers a handler together with its `#[utoipa::path]` description, and `clippy.toml`
//! forbids every other way to add a route. A handler's doc comment is its text in the document.

mod blocks;
mod diagnosis;
mod events;
mod genesis;
mod history;
mod index_request;
mod keys;
mod market_lists;
mod market_records;
mod marketplace;
mod openapi;
mod parameters;
mod plays;
mod state;
mod statements;
mod status;
mod transactions;
mod views;

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, middleware};
use dervanta_types::Height;
use dervanta_types::api::{ErrorCode, ReadOptions};
use serde::Deserialize;
use tower_http::cors::CorsLayer;
use utoipa::IntoParams;

use self::parameters::{KnownParameters, reject_unknown_parameters};
use crate::compression::compress_responses;
use crate::context::{ApiRouter, Context, ContextState};
use crate::error::{HttpError, HttpResult};
use crate::quota::Resource;
use crate::response_budget::charge_response;
use crate::response_pacer::pace_response;

pub(crate) type JsonResult<T> = HttpResult<Json<T>>;

pub(crate) fn build_router(context: Arc<Context>) -> Router {
    let (router, document) = build_described_router(&context).split_for_parts();
    let route_state = Arc::new((context.clone(), KnownParameters::new(&document)));
    // axum boxes the stack at each layer, and clones all that is below a layer for each request.
    router
        .route_layer(middleware::from_fn_with_state(route_state, serve_route))
        .fallback(reject_route)
        .method_not_allowed_fallback(reject_method)
        .layer((
            middleware::from_fn_with_state(context.clone(), serve_request),
            CorsLayer::permissive(),
        ))
        .with_state(context)
}

pub(crate) fn build_described_router(context: &Arc<Context>) -> ApiRouter {
    blocks::build_block_router()
        .route_layer(middleware::map_response(allow_caching))
        .merge(state::build_state_router())
        .merge(market_records::build_market_record_router())
        .merge(market_lists::build_market_list_router())
        .merge(plays::build_play_router())
        .merge(compress_responses(transactions::build_transaction_router(), context))
        .merge(history::build_history_router())
        .merge(keys::build_key_router())
        .merge(views::build_view_router())
        .merge(marketplace::build_marketplace_router())
        .merge(compress_responses(statements::build_statement_router(), context))
        .merge(events::build_event_router())
        .merge(genesis::build_genesis_router().route_layer(middleware::map_response(allow_caching)))
        .merge(openapi::build_document_router())
        .route_layer(middleware::from_fn_with_state(context.clone(), limit_requests))
        .merge(status::build_status_router())
}

/// The query parameters of every read of current state.
#[derive(Clone, Copy, Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub(crate) struct FreshnessOptions {
    /// Waits briefly for this height, then fails. Pass the highest height seen, so that a change of
    /// node never goes backwards.
    #[param(nullable = false)]
    pub min_height: Option<Height>,
    /// Answers even if the node is not synced.
    pub allow_stale: bool,
}

impl From<FreshnessOptions> for ReadOptions {
    fn from(FreshnessOptions { min_height, allow_stale }: FreshnessOptions) -> Self {
        Self { min_height: min_height.unwrap_or_default(), allow_stale, proof: false }
    }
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

async fn limit_requests(
    State(context): ContextState,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let _permit = context.reserve_quota(Resource::Requests, 1)?;
    Ok(next.run(request).await)
}

/// The URLs lack the chain ID, so a longer `max-age` would outlast a relaunch behind the same host.
async fn allow_caching(mut response: Response) -> Response {
    if response.status().is_success() {
        let value = HeaderValue::from_static("public, max-age=60, immutable");
        response.headers_mut().insert(header::CACHE_CONTROL, value);
    }
    response
}

/// The steps of every request.
async fn serve_request(State(context): ContextState, request: Request, next: Next) -> Response {
    let mut response = match status::check_options_probe(&context, &request) {
        Ok(()) => next.run(request).await,
        Err(error) => error.into_response(),
    };
    let value = HeaderValue::from_static("no-store");
    response.headers_mut().entry(header::CACHE_CONTROL).or_insert(value);
    pace_response(State(context.pacer.clone()), response).await
}

/// The steps of every request that has a route.
async fn serve_route(
    State(state): State<Arc<(Arc<Context>, KnownParameters)>>,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let (context, parameters) = &*state;
    reject_unknown_parameters(context, parameters, &request)?;
    charge_response(context, next.run(request).await).await
}

async fn reject_route(State(context): ContextState, uri: Uri) -> HttpError {
    context.create_error(ErrorCode::NotFound, format!("route {} does not exist", uri.path()))
}

async fn reject_method(State(context): ContextState, method: Method, uri: Uri) -> HttpError {
    let message = format!("route {} does not take method {method}", uri.path());
    context.create_error(ErrorCode::MethodNotAllowed, message)
}
