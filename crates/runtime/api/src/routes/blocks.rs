//! The routes whose responses never change.

use axum::Json;
use axum::extract::State;
use dervanta_types::Height;
use dervanta_types::api::{ApiError, BeaconResponse, BlockResponse, ErrorCode};
use utoipa_axum::routes;

use super::openapi::errors::HeightErrors;
use super::{ApiRouter, ContextState, JsonResult};
use crate::error::HttpResult;
use crate::extract::PathValue;
use crate::{Access, Backend, ReadError};

pub(super) fn build_block_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_beacon))
        .routes(routes!(get_block))
        .routes(routes!(get_block_body))
}

/// Returns the beacon of a height from 1, up to the height after the newest block.
#[utoipa::path(
    get,
    path = "/v1/beacons/{height}",
    tag = "chain",
    params(("height" = Height, Path)),
    responses((status = 200, body = BeaconResponse), HeightErrors)
)]
async fn get_beacon(
    State(context): ContextState,
    PathValue(height): PathValue<Height>,
) -> JsonResult<BeaconResponse> {
    context
        .run_read(move |backend, access| backend.history.read_beacon(height, access))
        .await
        .map(Json)
}

/// Describes a final block. Height 0 is genesis.
#[utoipa::path(
    get,
    path = "/v1/blocks/{height}",
    tag = "chain",
    params(("height" = Height, Path)),
    responses((status = 200, body = BlockResponse), HeightErrors)
)]
async fn get_block(
    State(context): ContextState,
    PathValue(height): PathValue<Height>,
) -> JsonResult<BlockResponse> {
    let index = context.index.clone();
    let read_block = move |backend: &Backend, access: Access| {
        match (backend.history.read_block(height, access), &index) {
            // The header proves a state whose balances the index serves.
            (
                Err(
                    error @ (ReadError::Api(ApiError { code: ErrorCode::Pruned, .. })
                    | ReadError::RequiresRemote(ApiError {
                        code: ErrorCode::Pruned, ..
                    })),
                ),
                Some(index),
            ) => {
                access.require_disk()?;
                match (index.find_block(height), error) {
                    (Err(_), error @ ReadError::RequiresRemote(_)) => Err(error),
                    (block, error) => block?.ok_or(error),
                }
            }
            (result, _) => result,
        }
    };
    context.run_read(read_block).await.map(Json)
}

/// Returns a final block and its certificate in the versioned binary encoding.
#[utoipa::path(
    get,
    path = "/v1/blocks/{height}/body",
    tag = "chain",
    params(("height" = Height, Path)),
    responses((status = 200, content_type = "application/octet-stream"), HeightErrors)
)]
async fn get_block_body(
    State(context): ContextState,
    PathValue(height): PathValue<Height>,
) -> HttpResult<Vec<u8>> {
    context.run_read(move |backend, access| backend.history.read_block_body(height, access)).await
}
