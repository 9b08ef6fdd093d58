//! The read of a record whose failure must not stop the node.

use dervanta_storage::HeightLog;
use dervanta_types::Height;

/// Returns the checksummed record of `height`, and logs a failure unless the damage is known.
pub(super) fn read_log_record(
    log: &HeightLog,
    record_name: &str,
    height: Height,
) -> Option<Vec<u8>> {
    let is_known = log.is_damaged(height.0);
    log.read(height.0).unwrap_or_else(|error| {
        if !is_known {
            tracing::warn!(height = height.0, %error, "cannot read {record_name}");
        }
        None
    })
}
