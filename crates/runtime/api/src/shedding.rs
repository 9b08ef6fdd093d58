//! Refuses submissions while the node is short of CPU or upload.
//!
//! Each admitted transaction causes more work than its submission: polls, and a receipt. A node that
//! queued submissions would finish that work only for clients that have timed out and sent again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use dervanta_types::api::ErrorCode;

use crate::context::Context;
use crate::error::{HttpError, HttpResult};
use crate::quota::Pool;

/// The polls of a block end at once, so their reads and responses may wait this many times as long.
const READ_DELAY_FACTOR: u32 = 2;
const RESPONSE_DELAY_FACTOR: u32 = 5;

/// Extracted before a submission's body, so that a refusal costs no parsing.
pub(crate) struct SpareCapacity;

impl FromRequestParts<Arc<Context>> for SpareCapacity {
    type Rejection = HttpError;

    async fn from_request_parts(_: &mut Parts, context: &Arc<Context>) -> HttpResult<Self> {
        let check_delay = |resource: &str, delay: Duration, factor: u32| {
            if delay <= factor * context.limits.max_queue_delay {
                return Ok(Self);
            }
            let message = format!("earlier requests wait {} ms for {resource}", delay.as_millis());
            Err(context.create_error(ErrorCode::Overloaded, message))
        };
        let (pools, pacer) = (&context.pools, context.pacer.as_ref());
        if context.submission_rate.exceeds_minimum(Instant::now()) {
            check_delay("their signature checks", pools.get_queue_delay(Pool::Admission), 1)?;
            check_delay("their reads", pools.get_queue_delay(Pool::MemoryRead), READ_DELAY_FACTOR)?;
        }
        let response_delay = pacer.map(|pacer| pacer.estimate_delay()).unwrap_or_default();
        check_delay("the node's uplink", response_delay, RESPONSE_DELAY_FACTOR)
    }
}
