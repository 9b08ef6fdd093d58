//! The wall clock, for hosts and clients. Protocol logic takes the time as an input instead.

use std::time::SystemTime;

/// Returns the wall-clock time, which is comparable with block timestamps. It is 0 before 1970.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
