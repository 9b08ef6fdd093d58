//! The routes that describe the node. They answer even at the limit of concurrent requests.

use axum::Json;
use axum::extract::{Request, State};
use axum::http::{Method, header};
use dervanta_types::api::{RolesResponse, StatusResponse};
use utoipa_axum::routes;

use super::openapi::errors::ReadinessErrors;
use super::{ApiRouter, ContextState, JsonResult, diagnosis};
use crate::context::Context;
use crate::error::HttpResult;

pub(super) fn build_status_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_status))
        .routes(routes!(diagnosis::get_diagnosis))
        .routes(routes!(get_roles))
        .routes(routes!(get_health))
        .routes(routes!(get_readiness))
}

/// Returns the node's newest certified block, and whether the node is synced.
#[utoipa::path(
    get,
    path = "/v1/status",
    tag = "node",
    responses((status = 200, body = StatusResponse))
)]
async fn get_status(State(context): ContextState) -> Json<StatusResponse> {
    Json(context.get_status())
}

/// Returns the validators that have a public role in the newest view.
#[utoipa::path(
    get,
    path = "/v1/roles",
    tag = "node",
    responses((status = 200, body = RolesResponse))
)]
async fn get_roles(State(context): ContextState) -> Json<RolesResponse> {
    Json(context.backend.status.get_roles())
}

/// Returns the status, for a liveness probe.
#[utoipa::path(
    get,
    path = "/health",
    tag = "node",
    responses((status = 200, body = StatusResponse))
)]
async fn get_health(context: ContextState) -> Json<StatusResponse> {
    get_status(context).await
}

/// Returns the status if the node is synced, for a load balancer.
#[utoipa::path(
    get,
    path = "/ready",
    tag = "node",
    responses((status = 200, body = StatusResponse), ReadinessErrors)
)]
async fn get_readiness(State(context): ContextState) -> JsonResult<StatusResponse> {
    context.check_synced()?;
    Ok(Json(context.get_status()))
}

/// Fails `OPTIONS /ready` like `GET`, unless it is a browser's preflight. HAProxy probes with that
/// method, which the CORS layer would always answer with 200.
pub(super) async fn check_options_probe(
    State(context): ContextState,
    request: Request,
) -> HttpResult<Request> {
    if request.method() == Method::OPTIONS
        && request.uri().path() == "/ready"
        && !request.headers().contains_key(header::ACCESS_CONTROL_REQUEST_METHOD)
    {
        context.check_synced()?;
    }
    Ok(request)
}

impl Context {
    /// Returns the backend's status with the fields of the index.
    fn get_status(&self) -> StatusResponse {
        StatusResponse {
            indexed: self.index.is_some(),
            indexed_height: self.index.as_ref().and_then(|index| index.get_history_height()),
            ..self.backend.status.get_status()
        }
    }
}
