//! The long poll for the result of a play.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use dervanta_types::Height;
use dervanta_types::api::{ErrorCode, MAX_WAIT_MS};
use dervanta_types::market_api::{PlayId, PlayOptions, PlayResponse};
use tokio::time::{Instant, timeout_at};
use utoipa_axum::routes;

use super::openapi::errors::HeightErrors;
use super::{ApiRouter, ContextState, JsonResult};
use crate::context::Context;
use crate::error::HttpResult;
use crate::extract::{PathValue, QueryValue};
use crate::quota::{Pool, Resource};

pub(super) fn build_play_router() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_play))
}

/// Proves the result of a purchase of plays, as soon as the deciding beacon is verified.
///
/// The path has the height and the `play_index` of its receipt. Only a node with an index proves old plays.
#[utoipa::path(
    get,
    path = "/v1/plays/{height}/{index}",
    tag = "state",
    params(("height" = Height, Path), ("index" = u32, Path), PlayOptions),
    responses((status = 200, body = PlayResponse), HeightErrors)
)]
async fn get_play(
    State(context): ContextState,
    PathValue(id): PathValue<PlayId>,
    QueryValue(PlayOptions { wait_ms, settled }): QueryValue<PlayOptions>,
) -> JsonResult<PlayResponse> {
    let deadline = Instant::now() + Duration::from_millis(wait_ms.min(MAX_WAIT_MS));
    // Both a state certificate and the next beacon move this position.
    let mut newest_event = context.backend.status.subscribe_newest_event();
    loop {
        newest_event.mark_unchanged();
        match read_play(&context, id, settled).await {
            Err(error) if error.0.code == ErrorCode::NotFinal => {
                let _permit = context.reserve_quota(Resource::LongPolls, 1)?;
                if !matches!(timeout_at(deadline, newest_event.changed()).await, Ok(Ok(()))) {
                    return context.check_synced().and(Err(error));
                }
            }
            result => return result.map(Json),
        }
    }
}

async fn read_play(context: &Context, id: PlayId, is_settled: bool) -> HttpResult<PlayResponse> {
    let recent_read = context
        .run_short_read(move |backend, access| backend.market.read_play(id, is_settled, access));
    match (recent_read.await, context.index.clone()) {
        (Err(error), Some(index)) if error.0.code == ErrorCode::Pruned => {
            let read = move |_: &_| Ok(index.read_settlement(id)?);
            let settlement = context.run_long_proof(Pool::TicketProof, read).await?;
            let response = context.run_read(move |backend, access| {
                backend.market.prove_settlement(settlement.clone(), access)
            });
            response.await
        }
        (result, _) => result,
    }
}
