//! The routes that prove anything that was ever final.

use axum::Json;
use axum::extract::State;
use dervanta_types::api::{ErrorCode, HistoryResponse, ReadOptions};
use dervanta_types::{DrawId, FinishedDrawProof, Height, HistoryEntry, LeafProof};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{ApiRouter, ContextState, JsonResult};
use crate::context::Context;
use crate::extract::{PathValue, QueryValue};
use crate::openapi::errors::HeightErrors;
use crate::{Access, Backend, ReadResult};

pub(super) fn build_history_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_history_entry)).routes(routes!(get_finished_draw))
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
        backend.read_history_entry(height, root_height, access)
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
    read_proof(&context, move |backend, access| backend.read_finished_draw(id, root_height, access))
        .await
}

/// Runs `read`. Only if it needs the certificate of the newest block does it wait for that.
async fn read_proof<T: Send + 'static>(
    context: &Context,
    read: impl Fn(&dyn Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
) -> JsonResult<T> {
    match context.run_read(read.clone()).await {
        Err(error) if error.0.code == ErrorCode::Unavailable => {
            let options = ReadOptions { allow_stale: true, proof: true, ..Default::default() };
            context.read_current_state(options, read).await.map(Json)
        }
        result => result.map(Json),
    }
}
