//! The wall clock, for hosts and clients. Protocol logic takes the time as an input instead.

use std::time::SystemTime;

/// Returns the wall-clock time, which is comparable with block timestamps. It is 0 before 1970.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// How a node's wall clock relates to the timestamp of its newest block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ClockReading {
    /// Age of the newest block at its arrival: the clock's error plus the block's delay.
    pub arrival_age_ms: i64,
    /// Whether that block was ahead of the clock by more than the tolerance.
    pub is_behind: bool,
}
