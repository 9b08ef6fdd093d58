//! The routes that prove anything that was ever final.

use axum::Json;
use axum::extract::State;
use dervanta_types::api::{
    ErrorCode, HistoryResponse, MAX_TICKET_LEAF_COUNT, ReadOptions, TicketProof,
};
use dervanta_types::{DrawId, FinishedDrawProof, Height, HistoryEntry, LeafProof};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::openapi::errors::HeightErrors;
use super::{ApiRouter, ContextState, JsonResult, check_count};
use crate::context::Context;
use crate::extract::{PathValue, QueryValue};
use crate::{Access, Backend, ReadResult, TicketProofQuery};

/// The options of a read that waits for the certificate of the newest block.
const CERTIFIED_READ: ReadOptions =
    ReadOptions { min_height: Height(0), allow_stale: true, proof: true };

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
    read_proof(&context, move |backend, access| {
        backend.history.read_history_entry(height, root_height, access)
    })
    .await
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
    read_proof(&context, move |backend, access| {
        backend.history.read_finished_draw(id, root_height, access)
    })
    .await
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
    let read = move |backend: &Backend| backend.history.read_ticket_proof(id, root_height, query);
    match context.run_long_proof(read).await {
        Err(error) if error.0.code == ErrorCode::Unavailable => {
            context.read_long_proof(CERTIFIED_READ, read).await.map(Json)
        }
        result => result.map(Json),
    }
}

/// Runs `read`. Only if it needs the certificate of the newest block does it wait for that.
async fn read_proof<T: Send + 'static>(
    context: &Context,
    read: impl Fn(&Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
) -> JsonResult<T> {
    match context.run_read(read.clone()).await {
        Err(error) if error.0.code == ErrorCode::Unavailable => {
            context.read_current_state(CERTIFIED_READ, read).await.map(Json)
        }
        result => result.map(Json),
    }
}
