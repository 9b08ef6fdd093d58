//! The node's one source of time. It keeps no state, and corrects nothing.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dervanta_consensus::Now;
use dervanta_types::clock::get_unix_time_ms;

/// The two clocks of a node. A test or a simulator substitutes its own.
pub trait NodeClock: Debug + Send + Sync {
    /// Returns the wall-clock time, which can step in either direction.
    fn get_unix_time_ms(&self) -> u64;

    /// Returns the time since an arbitrary origin. It can omit a pause of the machine.
    fn get_monotonic_time(&self) -> Duration;

    /// Reads both clocks.
    fn read_now(&self) -> Now {
        Now { monotonic: self.get_monotonic_time(), unix_ms: self.get_unix_time_ms() }
    }
}

/// The clocks of the operating system.
#[derive(Debug)]
pub struct SystemClock {
    origin: Instant,
}

impl SystemClock {
    /// Returns a clock whose monotonic time starts now.
    pub fn create_shared() -> Arc<dyn NodeClock> {
        Arc::new(Self { origin: Instant::now() })
    }
}

impl NodeClock for SystemClock {
    fn get_unix_time_ms(&self) -> u64 {
        get_unix_time_ms()
    }

    fn get_monotonic_time(&self) -> Duration {
        self.origin.elapsed()
    }
}
