//! The routes from which a client derives the group keys that it trusts.

use axum::Json;
use axum::extract::State;
use dervanta_types::api::KeyUpdatePage;
use dervanta_types::{Checkpoint, Height};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{ApiRouter, ContextState, FreshnessOptions, JsonResult};
use crate::extract::QueryValue;
use crate::openapi::errors::{QueryErrors, StateErrors};

pub(super) fn build_key_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_key_updates)).routes(routes!(get_checkpoint))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct KeyUpdateOptions {
    /// The trusted height, or the `next_after` of the previous page.
    #[serde(default)]
    after: Height,
}

/// Lists the certified changes of the group keys.
///
/// Updates never change, so a node that is not synced serves them too.
#[utoipa::path(
    get,
    path = "/v1/key-updates",
    tag = "membership",
    params(KeyUpdateOptions),
    responses((status = 200, body = KeyUpdatePage), QueryErrors)
)]
async fn get_key_updates(
    State(context): ContextState,
    QueryValue(KeyUpdateOptions { after }): QueryValue<KeyUpdateOptions>,
) -> JsonResult<KeyUpdatePage> {
    context.run_read(move |backend, _| backend.read_key_updates(after)).await.map(Json)
}

/// Returns the active group keys, without a proof.
#[utoipa::path(
    get,
    path = "/v1/checkpoint",
    tag = "membership",
    params(FreshnessOptions),
    responses((status = 200, body = Checkpoint), StateErrors)
)]
async fn get_checkpoint(
    State(context): ContextState,
    QueryValue(options): QueryValue<FreshnessOptions>,
) -> JsonResult<Checkpoint> {
    context
        .read_current_state(options.into(), |backend, _| backend.read_checkpoint())
        .await
        .map(Json)
}
