//! `GET /v1/diagnosis`

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use dervanta_types::api::DiagnosisResponse;
use tokio::time::{Instant, sleep};

use super::ContextState;

/// Longer than a node's query to the collectors, and shorter than a client's request timeout.
const QUERY_WAIT_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Says why the node does not advance.
///
/// Answers at once, unless the chain is paused and the collectors are being asked for their counts.
#[utoipa::path(
    get,
    path = "/v1/diagnosis",
    tag = "node",
    responses((status = 200, body = DiagnosisResponse))
)]
pub(super) async fn get_diagnosis(State(context): ContextState) -> Json<DiagnosisResponse> {
    let deadline = Instant::now() + QUERY_WAIT_TIMEOUT;
    loop {
        let diagnosis = context.backend.status.get_diagnosis();
        if !diagnosis.querying || Instant::now() >= deadline {
            return Json(diagnosis);
        }
        sleep(POLL_INTERVAL).await;
    }
}
