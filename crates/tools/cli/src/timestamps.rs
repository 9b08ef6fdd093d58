//! Timestamps in results.

use std::time::{Duration, UNIX_EPOCH};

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
