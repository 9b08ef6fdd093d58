//! The routes that prove anything that was ever final.

use axum::Json;
use axum::extract::State;
use dervanta_types::api::{HistoryResponse, MAX_TICKET_LEAF_COUNT, TicketProof};
use dervanta_types::{DrawId, FinishedDrawProof, Height, HistoryEntry, LeafProof};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::openapi::errors::HeightErrors;
use super::{ApiRouter, ContextState, JsonResult, check_count};
use crate::extract::{PathValue, QueryValue};
use crate::quota::Pool;
use crate::{Backend, TicketProofQuery};

pub(super) fn build_history_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_history_entry))
        .routes(routes!(get_finished_draw))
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
    // This caches the draw's results, so that a slow source holds no thread of the ticket proofs.
    context
        .run_read(move |backend, access| {
            backend.history.read_finished_draw(id, root_height, access)
        })
        .await?;
    let read = move |backend: &Backend| backend.history.read_ticket_proof(id, root_height, query);
    context.run_long_proof(Pool::TicketProof, read).await.map(Json)
}
