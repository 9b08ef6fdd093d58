//! The genesis header. Every SDK requests it first, so an outdated one is told here to update.

use axum::Json;
use axum::extract::State;
use dervanta_types::GenesisHeader;
use dervanta_types::api::ErrorCode;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::openapi::errors::GenesisErrors;
use super::{ApiRouter, ContextState, JsonResult};
use crate::extract::QueryValue;

/// The lowest protocol version whose clients can verify a current state summary. The TypeScript
/// SDK of version 5 states 4.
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
) -> JsonResult<GenesisHeader> {
    if query.client_version.is_some_and(|version| version < MIN_CLIENT_VERSION) {
        let message = format!(
            "update the Dervanta SDK or command line: this node needs client_version={MIN_CLIENT_VERSION} or later"
        );
        return Err(context.create_error(ErrorCode::InvalidRequest, message));
    }
    Ok(Json(context.backend.status.get_genesis_header().clone()))
}
