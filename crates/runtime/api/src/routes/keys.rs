//! The routes from which a client derives the group keys that it trusts.

use axum::Json;
use axum::extract::State;
use dervanta_types::api::{CheckpointResponse, ReadOptions};
use dervanta_types::{GroupId, Height, KeyPath};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::openapi::errors::{KeyPathErrors, StateErrors};
use super::{ApiRouter, ContextState, FreshnessOptions, JsonResult};
use crate::extract::QueryValue;

pub(super) fn build_key_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_key_path)).routes(routes!(get_checkpoint))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct KeyPathOptions {
    /// Height of the client's checkpoint.
    from: Height,
    /// The group whose key the client needs.
    group: GroupId,
}

/// Proves a group's key from an earlier checkpoint.
///
/// A long path ends early; continue it from its last step. A node that is not synced serves it too.
#[utoipa::path(
    get,
    path = "/v1/key-path",
    tag = "membership",
    params(KeyPathOptions),
    responses((status = 200, body = KeyPath), KeyPathErrors)
)]
async fn get_key_path(
    State(context): ContextState,
    QueryValue(KeyPathOptions { from, group }): QueryValue<KeyPathOptions>,
) -> JsonResult<KeyPath> {
    context.read_key_path(from, group).await.map(Json)
}

/// Returns the checkpoint of the newest block. It is only as trustworthy as this node.
///
/// A node that is not synced serves it too, as during a pause. Only an expired one needs `allow_stale`.
#[utoipa::path(
    get,
    path = "/v1/checkpoint",
    tag = "membership",
    params(FreshnessOptions),
    responses((status = 200, body = CheckpointResponse), StateErrors)
)]
async fn get_checkpoint(
    State(context): ContextState,
    QueryValue(options): QueryValue<FreshnessOptions>,
) -> JsonResult<CheckpointResponse> {
    let stale_options = ReadOptions { allow_stale: true, ..options.into() };
    let response = context
        .read_current_state(stale_options, |backend, _| backend.keys.read_checkpoint())
        .await?;
    let (genesis, now_ms) =
        (context.backend.status.get_genesis_header(), context.backend.status.get_status().clock_ms);
    if !options.allow_stale && response.checkpoint.is_expired(genesis, now_ms) {
        context.check_synced()?;
    }
    Ok(Json(response))
}
