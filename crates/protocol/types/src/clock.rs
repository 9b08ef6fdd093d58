//! The wall clock, for hosts and clients. Protocol logic takes the time as an input instead.

use std::time::SystemTime;

/// Returns the wall-clock time, which is comparable with block timestamps. It is 0 before 1970.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// A node's time, and how it relates to the other clocks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ClockReading {
    /// Milliseconds since the Unix epoch.
    pub unix_ms: u64,
    /// Age of the newest block at its arrival: the clock's error plus the block's delay.
    pub arrival_age_ms: i64,
    /// Whether that block proves that `unix_ms` is behind by more than the tolerance.
    pub is_behind: bool,
    /// The wall clock minus `unix_ms`, or 0 if that is within the tolerance.
    pub ignored_step_ms: i64,
}
