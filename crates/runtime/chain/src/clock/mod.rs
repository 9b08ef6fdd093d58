//! The node's one source of Unix time; `docs/operators/node.md` describes its rules.

mod filter;
mod offset_file;
mod poll;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::time::{Duration, Instant};

use dervanta_consensus::Now;
use dervanta_types::Parameters;
use dervanta_types::clock::{ClockReading, get_unix_time_ms};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use self::filter::StepFilter;
use self::offset_file::OffsetFile;
pub use self::poll::TimePoll;

/// A monotonic clock that includes suspension, which would otherwise look like a step.
#[cfg(target_os = "linux")]
const UPTIME_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME_CLOCK: ClockId = ClockId::Monotonic;
const MIN_TOLERANCE: Duration = Duration::from_secs(1);
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// The system's wall clock without the steps that lead away from the chain's time.
pub struct NodeClock {
    filter: Mutex<StepFilter>,
    /// `None` if the system has no boot ID.
    offset_file: Option<Mutex<OffsetFile>>,
}

impl NodeClock {
    pub(crate) fn new(parameters: &Parameters, data_directory: &Path) -> Self {
        let tolerance = get_clock_tolerance(parameters);
        let mut filter = StepFilter::new(read_system_clocks(), tolerance);
        let boot_id = std::fs::read(BOOT_ID_PATH).ok();
        let offset_file = boot_id.map(|boot_id| OffsetFile::open(data_directory, boot_id));
        if let Some(offset_ns) = offset_file.as_ref().and_then(OffsetFile::get_offset_ns) {
            filter.restore_offset(offset_ns);
        }
        Self { filter: Mutex::new(filter), offset_file: offset_file.map(Mutex::new) }
    }

    /// Stores the node's time for its next run. Call it only while final blocks confirm that time.
    pub(crate) fn store_offset(&self) {
        let offset_ns = self.filter.lock().get_offset_ns();
        if let Some(file) = &self.offset_file {
            file.lock().store_offset(offset_ns);
        }
    }

    /// Returns the time by which keys and checkpoints expire.
    pub fn get_latest_time_ms(&self) -> u64 {
        self.read_clock().get_latest_time_ms()
    }

    /// Returns the time that is compared with a block's timestamp.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.read_clock().unix_ms
    }

    /// Returns the time for a state machine whose monotonic clock starts at `origin`.
    pub fn read_now(&self, origin: Instant) -> Now {
        Now { monotonic: origin.elapsed(), unix_ms: self.get_unix_time_ms() }
    }

    /// Returns the time with its offsets from the chain and from the system's wall clock.
    pub fn read_clock(&self) -> ClockReading {
        self.filter.lock().read_clock(read_system_clocks())
    }

    /// Returns the answer to the [`TimePoll`] of another validator.
    pub fn get_reported_time_ms(&self) -> u64 {
        self.filter.lock().read_reported_time_ms(read_system_clocks())
    }

    /// Records the result of [`TimePoll::compute_lower_bound_ms`].
    pub fn record_validator_time(&self, unix_ms: u64) {
        self.filter.lock().record_validator_time(read_system_clocks(), unix_ms);
    }

    pub(crate) fn record_final_block(&self, timestamp_ms: u64) {
        self.filter.lock().record_final_block(read_system_clocks(), timestamp_ms);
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
