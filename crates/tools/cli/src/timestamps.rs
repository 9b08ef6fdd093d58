//! Timestamps in arguments and results.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use dervanta_client::{CLOCK_SKEW, Client};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{Operation, TransactionBody};
use serde_json::{Value, json};

/// The last time that RFC 3339 can express.
const MAX_TIMESTAMP_MS: u64 = 253_402_300_799_999;

/// Returns `timestamp_ms` in the form of RFC 3339.
pub fn format_time(timestamp_ms: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(timestamp_ms.min(MAX_TIMESTAMP_MS));
    humantime::format_rfc3339_millis(time).to_string()
}

/// Returns the `close_time` of the draw that `body` creates, or the `close_times` of several.
pub fn describe_close_times(body: &TransactionBody) -> Value {
    let draws = body.iter_operations().filter_map(Operation::get_draw_terms);
    match &Vec::from_iter(draws.map(|(terms, _)| format_time(terms.close_time_ms)))[..] {
        [] => json!({}),
        [time] => json!({ "close_time": time }),
        times => json!({ "close_times": times }),
    }
}

/// Returns the chain's time after `duration`. A certified timestamp corrects a local clock that is
/// behind, and the read fails if that clock is far ahead.
pub async fn compute_future_time_ms(client: &Client, duration: Duration) -> Result<u64> {
    let state = client.get_state().await?.value;
    let (chain_time_ms, clock_ms) = (state.get_statement().timestamp_ms, get_unix_time_ms());
    // Either time may be the wrong one, and the first sale makes the close time permanent.
    ensure!(
        !(state.get_confirmed_time_ms()..chain_time_ms)
            .contains(&(clock_ms + CLOCK_SKEW.as_millis() as u64)),
        "--duration has no certain start: the chain's time is unconfirmed, and {} ms ahead of the \
         local clock; correct that clock, or try again later",
        chain_time_ms - clock_ms
    );
    let now_ms = clock_ms.max(chain_time_ms);
    u64::try_from(u128::from(now_ms) + duration.as_millis()).context("--duration is too long")
}
