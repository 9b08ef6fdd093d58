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
use axum::response::Response;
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
    let parameters = (context.clone(), Arc::new(KnownParameters::new(&document)));
    router
        .route_layer(middleware::map_request_with_state(parameters, reject_unknown_parameters))
        .route_layer(middleware::map_response_with_state(context.clone(), charge_response))
        .fallback(reject_route)
        .method_not_allowed_fallback(reject_method)
        .layer(CorsLayer::permissive())
        .layer(middleware::map_request_with_state(context.clone(), status::check_options_probe))
        .layer(middleware::map_response(forbid_caching_by_default))
        .layer(middleware::map_response_with_state(context.pacer.clone(), pace_response))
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
