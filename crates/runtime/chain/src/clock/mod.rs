//! The node's one source of Unix time; `docs/operators/node.md` describes its rules.

mod filter;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use dervanta_consensus::Now;
use dervanta_types::Parameters;
use dervanta_types::clock::{ClockReading, get_unix_time_ms};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use self::filter::StepFilter;

/// A monotonic clock that includes suspension, which would otherwise look like a step.
#[cfg(target_os = "linux")]
const UPTIME_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME_CLOCK: ClockId = ClockId::Monotonic;
const MIN_TOLERANCE: Duration = Duration::from_secs(1);

/// The system's wall clock without the steps that lead away from the chain's time.
pub struct NodeClock(Mutex<StepFilter>);

impl NodeClock {
    pub(crate) fn new(parameters: &Parameters) -> Self {
        Self(Mutex::new(StepFilter::new(read_system_clocks(), get_clock_tolerance(parameters))))
    }

    /// Returns the time for everything that is compared with a block's timestamp.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.read_clock().unix_ms
    }

    /// Returns the time for a state machine whose monotonic clock starts at `origin`.
    pub fn read_now(&self, origin: Instant) -> Now {
        Now { monotonic: origin.elapsed(), unix_ms: self.get_unix_time_ms() }
    }

    /// Returns the time with its offsets from the chain and from the system's wall clock.
    pub fn read_clock(&self) -> ClockReading {
        self.0.lock().read_clock(read_system_clocks())
    }

    pub(crate) fn record_final_block(&self, timestamp_ms: u64) {
        self.0.lock().record_final_block(read_system_clocks(), timestamp_ms);
    }
}

/// Returns how far a block's timestamp can be ahead of the clock of a synced node.
pub(crate) fn get_clock_tolerance(parameters: &Parameters) -> Duration {
    MIN_TOLERANCE.max(2 * Duration::from_millis(parameters.network_delay_ms))
}

/// In this order, a preemption between the two reads looks like a forward step, which is ignored.
fn read_system_clocks() -> Now {
    let monotonic = clock_gettime(UPTIME_CLOCK).try_into().unwrap_or_default();
    Now { monotonic, unix_ms: get_unix_time_ms() }
}
