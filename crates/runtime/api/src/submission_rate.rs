//! The load below which a node refuses nothing for a shortage of CPU.
//!
//! Requests wait while other threads have the CPU. Refusing a low load would free none of it, so
//! a node admits [`MIN_TRANSACTIONS_PER_SECOND`] regardless of the wait for a thread.

use std::time::{Duration, Instant};

use dervanta_overlay::TokenBucket;
use parking_lot::Mutex;

/// This rate costs about a tenth of a core.
const MIN_TRANSACTIONS_PER_SECOND: u32 = 250;
/// After a stall of this duration, its submissions arrive together.
const BURST_DURATION: Duration = Duration::from_secs(4);

/// Compares the rate of submitted transactions with [`MIN_TRANSACTIONS_PER_SECOND`].
pub(crate) struct SubmissionRate {
    start_time: Instant,
    bucket: Mutex<TokenBucket>,
}

impl SubmissionRate {
    pub fn new(now: Instant) -> Self {
        Self { start_time: now, bucket: Mutex::default() }
    }

    /// An empty bucket is not charged, so a long overload leaves the debt of at most one request.
    pub fn record_transactions(&self, transaction_count: usize, now: Instant) {
        let (time, mut bucket) = (now - self.start_time, self.bucket.lock());
        if bucket.has_tokens(BURST_DURATION, time) {
            let cost = Duration::from_secs(transaction_count as u64) / MIN_TRANSACTIONS_PER_SECOND;
            bucket.charge_cost(cost, time);
        }
    }

    pub fn exceeds_minimum(&self, now: Instant) -> bool {
        !self.bucket.lock().has_tokens(BURST_DURATION, now - self.start_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_exceeds_the_minimum_only_during_a_high_load() {
        let mut now = Instant::now();
        let rate = SubmissionRate::new(now);
        let mut run_load = |transactions_per_second: usize, second_count: u32| {
            for _ in 0..10 * second_count {
                now += Duration::from_millis(100);
                rate.record_transactions(transactions_per_second / 10, now);
            }
            rate.exceeds_minimum(now)
        };
        assert!(!run_load(250, 600));
        assert!(run_load(2000, 1));
        assert!(run_load(2000, 600));
        assert!(!run_load(100, 2));
    }
}
