//! The expiry of listings, offers and grants.

use serde::Serialize;

/// Returns whether `time_ms` has reached `expiry_time_ms`. A block refuses a record by its timestamp,
/// declares it expired by its confirmed time, and removes it by its closing time.
#[inline]
pub fn has_expired(expiry_time_ms: u64, time_ms: u64) -> bool {
    time_ms >= expiry_time_ms
}

/// Whether a block accepts a listing, an offer or a grant, and whether a later one can.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ExpiryStatus {
    /// The block accepts it.
    Unexpired,
    /// Only the timestamp has reached the expiry. If that falls, the record applies again.
    Suspended,
    /// The confirmed time has reached the expiry, and no later timestamp is below that.
    Expired,
}

impl ExpiryStatus {
    /// Returns the status of a record with `expiry_time_ms` in a block with these two times.
    #[inline]
    pub fn from_times(expiry_time_ms: u64, timestamp_ms: u64, confirmed_time_ms: u64) -> Self {
        if has_expired(expiry_time_ms, confirmed_time_ms) {
            Self::Expired
        } else if has_expired(expiry_time_ms, timestamp_ms) {
            Self::Suspended
        } else {
            Self::Unexpired
        }
    }
}
