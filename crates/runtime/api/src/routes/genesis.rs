//! The genesis header. Every SDK requests it first, so an outdated one is told here to update.

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use dervanta_types::GenesisHeader;
use dervanta_types::api::ErrorCode;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::openapi::errors::GenesisErrors;
use super::{ApiRouter, ContextState, JsonResult};
use crate::extract::QueryValue;

/// The lowest protocol version whose clients can verify a current state summary.
const MIN_CLIENT_VERSION: u32 = 4;

pub(super) fn build_genesis_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_genesis))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct GenesisQuery {
    /// The newest protocol version that the client knows. A node refuses one that is too low.
    client_version: Option<u32>,
}

/// Returns the preimage of the chain ID.
#[utoipa::path(
    get,
    path = "/v1/genesis",
    tag = "chain",
    params(GenesisQuery),
    responses((status = 200, body = GenesisHeader), GenesisErrors)
)]
async fn get_genesis(
    State(context): ContextState,
    QueryValue(query): QueryValue<GenesisQuery>,
    headers: HeaderMap,
) -> JsonResult<GenesisHeader> {
    let is_outdated = match query.client_version {
        Some(version) => version < MIN_CLIENT_VERSION,
        None => has_sdk_headers(&headers),
    };
    if is_outdated {
        let message = format!(
            "update the Dervanta SDK or command line: this node needs client_version={MIN_CLIENT_VERSION} or later"
        );
        return Err(context.create_error(ErrorCode::InvalidRequest, message));
    }
    Ok(Json(context.backend.status.get_genesis_header().clone()))
}

/// The SDKs before protocol version 4 state no `client_version`. Rust's sends no `User-Agent`, and
/// TypeScript's calls `fetch` without the HTTP cache.
fn has_sdk_headers(headers: &HeaderMap) -> bool {
    let has_header =
        |name: &str, value: &str| headers.get(name).is_some_and(|actual| actual == value);
    has_header("accept", "*/*")
        && (!headers.contains_key(header::USER_AGENT) || has_header("pragma", "no-cache"))
}
