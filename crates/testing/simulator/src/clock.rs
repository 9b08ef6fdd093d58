//! A process's clocks in virtual time.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use dervanta_chain::clock::NodeClock;

/// The true Unix time at the start of a simulation.
pub const GENESIS_TIMESTAMP_MS: u64 = 1_800_000_000_000;

/// The time since genesis. Clones share it.
#[derive(Debug, Clone, Default)]
pub(crate) struct VirtualTime(Arc<AtomicU64>);

impl VirtualTime {
    pub fn get_time(&self) -> Duration {
        Duration::from_nanos(self.0.load(Ordering::Relaxed))
    }

    pub fn set_time(&self, time: Duration) {
        self.0.store(time.as_nanos() as u64, Ordering::Relaxed);
    }
}

#[derive(Debug)]
pub(crate) struct ProcessClock {
    pub time: VirtualTime,
    /// The origin of the monotonic clock.
    pub start_time: Duration,
    /// The error of the machine's wall clock.
    pub offset_ms: Arc<AtomicI64>,
}

impl NodeClock for ProcessClock {
    fn get_unix_time_ms(&self) -> u64 {
        let unix_ms = GENESIS_TIMESTAMP_MS + self.time.get_time().as_millis() as u64;
        unix_ms.saturating_add_signed(self.offset_ms.load(Ordering::Relaxed))
    }

    fn get_monotonic_time(&self) -> Duration {
        self.time.get_time() - self.start_time
    }
}
