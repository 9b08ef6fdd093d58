//! The wall clock, for hosts and clients. Protocol logic takes the time as an input instead.

use std::time::SystemTime;

/// The file in a data directory that keeps the node's time across restarts within one boot.
pub const CLOCK_OFFSET_FILE_NAME: &str = "clock-offset";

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
    /// How consensus treats `ignored_step_ms`.
    pub step_policy: StepPolicy,
}

impl ClockReading {
    /// Returns the later of `unix_ms` and the wall clock, for checks of freshness and expiry. An
    /// ignored forward step is correct if a hypervisor has paused the monotonic clock.
    pub fn get_latest_time_ms(&self) -> u64 {
        self.unix_ms.saturating_add_signed(self.ignored_step_ms.max(0))
    }
}

/// How consensus treats a step of the wall clock that the node's time has not followed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum StepPolicy {
    /// Only the node's time counts.
    #[default]
    Ignore,
    /// The node has started with two times that disagree, and signs no block by either.
    Abstain,
}
