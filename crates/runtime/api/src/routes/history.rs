//! The routes that prove anything that was ever final.

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use dervanta_types::api::ErrorCode::NotFinal;
use dervanta_types::api::{HistoryResponse, MAX_TICKET_LEAF_COUNT, TicketProof};
use dervanta_types::{DrawId, FinishedDrawProof, Height, HistoryEntry, LeafProof};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::openapi::errors::HeightErrors;
use super::{ApiRouter, ContextState, JsonResult, allow_caching, check_count};
use crate::error::{HttpError, HttpResult};
use crate::extract::{PathValue, QueryValue};
use crate::quota::Pool;
use crate::shared_json::SharedJson;
use crate::{Access, Backend, ReadError, TicketProofQuery};

pub(super) fn build_history_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_history_entry))
        .routes(routes!(get_finished_draw))
        .routes(routes!(get_draw_result))
        .routes(routes!(get_ticket_proof))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct RootOption {
    /// Height of the history root, such as a checkpoint's. The default is the newest certified state.
    root_height: Option<Height>,
}

/// Proves the history entry of a final height.
#[utoipa::path(
    get,
    path = "/v1/history/blocks/{height}",
    tag = "chain",
    params(("height" = Height, Path), RootOption),
    responses((status = 200, body = HistoryResponse<LeafProof<HistoryEntry>>), HeightErrors)
)]
async fn get_history_entry(
    State(context): ContextState,
    PathValue(height): PathValue<Height>,
    QueryValue(RootOption { root_height }): QueryValue<RootOption>,
) -> JsonResult<HistoryResponse<LeafProof<HistoryEntry>>> {
    if root_height.is_none() {
        context.wait_for_certificate(height).await?;
    }
    context
        .run_read(move |backend, access| {
            backend.history.read_history_entry(height, root_height, access)
        })
        .await
        .map(Json)
}

/// Proves the record of a settled or cancelled draw.
#[utoipa::path(
    get,
    path = "/v1/history/draws/{index}",
    tag = "chain",
    params(("index" = DrawId, Path), RootOption),
    responses((status = 200, body = HistoryResponse<FinishedDrawProof>), HeightErrors)
)]
async fn get_finished_draw(
    State(context): ContextState,
    PathValue(id): PathValue<DrawId>,
    QueryValue(RootOption { root_height }): QueryValue<RootOption>,
) -> JsonResult<HistoryResponse<FinishedDrawProof>> {
    context
        .run_read(move |backend, access| {
            backend.history.read_finished_draw(id, root_height, access)
        })
        .await
        .map(Json)
}

/// Proves every winner of a finished draw, in an answer that all players share.
///
/// The body is that of `/v1/history/draws/{index}`, but a cache may keep it, so its state can be older.
#[utoipa::path(
    get,
    path = "/v1/draws/{index}/result",
    tag = "chain",
    params(("index" = DrawId, Path)),
    responses((status = 200, body = HistoryResponse<FinishedDrawProof>), HeightErrors)
)]
async fn get_draw_result(
    State(context): ContextState,
    PathValue(id): PathValue<DrawId>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    context.check_spare_uplink()?;
    let height = context.get_progress().height;
    let read =
        move |backend: &Backend, access| match backend.history.read_finished_draw(id, None, access)
        {
            Err(ReadError::Api(error)) if error.code == NotFinal && error.height >= height => {
                Ok(Err(error))
            }
            result => Ok(Ok(SharedJson::encode_value(&result?))),
        };
    let cell = context.draw_results.get_cell(id, height);
    let answer = cell.get_or_try_init(|| context.run_read(read)).await?;
    let body = answer.as_ref().map_err(|error| HttpError(error.clone()))?;
    Ok(allow_caching(body.create_response(&headers)).await)
}

/// Proves an account's tickets in a finished draw, and the draw's result.
#[utoipa::path(
    get,
    path = "/v1/draws/{index}/ticket-proof",
    tag = "chain",
    params(("index" = DrawId, Path), TicketProofQuery, RootOption),
    responses((status = 200, body = HistoryResponse<TicketProof>), HeightErrors)
)]
async fn get_ticket_proof(
    State(context): ContextState,
    PathValue(id): PathValue<DrawId>,
    QueryValue(query): QueryValue<TicketProofQuery>,
    QueryValue(RootOption { root_height }): QueryValue<RootOption>,
) -> JsonResult<HistoryResponse<TicketProof>> {
    check_count(&context, "limit", query.get_limit(), MAX_TICKET_LEAF_COUNT)?;
    let read = move |backend: &Backend, access| {
        backend.history.read_ticket_proof(id, root_height, query, access)
    };
    let read_cached_proof = move |backend: &Backend, access| match read(backend, Access::MemoryOnly)
    {
        // This caches the draw's results, so that a slow source holds no thread of the ticket proofs.
        Err(ReadError::RequiresDisk) => {
            backend.history.read_finished_draw(id, root_height, access).map(|_| None)
        }
        result => result.map(Some),
    };
    if let Some(proof) = context.run_read(read_cached_proof).await? {
        return Ok(Json(proof));
    }
    let build_proof = move |backend: &Backend| read(backend, Access::Remote);
    context.run_long_proof(Pool::TicketProof, build_proof).await.map(Json)
}
