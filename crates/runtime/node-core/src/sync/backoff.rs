//! The schedule on which work that has failed is repeated.

use std::time::Duration;

const MIN_DELAY: Duration = Duration::from_secs(1);

/// A delay that doubles with each consecutive failure. The default is due at once.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Backoff {
    delay: Duration,
    next_time: Duration,
}

impl Backoff {
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_time
    }

    /// Defers the next attempt by twice the last delay, within `MIN_DELAY..=max_delay`.
    pub fn record_failure(&mut self, now: Duration, max_delay: Duration) {
        self.delay = (2 * self.delay).max(MIN_DELAY).min(max_delay);
        self.next_time = now + self.delay;
    }
}
