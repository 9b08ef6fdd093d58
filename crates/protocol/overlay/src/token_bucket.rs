//! The rate limiter of the protocol and the transport.

use std::time::Duration;

/// A token bucket, stored as the time at which it is full again.
///
/// Tokens are measured in time: a `cost` is how long the work takes at the allowed rate, and the
/// bucket holds a `burst` of them. One charge can exceed the tokens that are left.
#[derive(Debug, Clone, Copy, Default)]
pub struct TokenBucket {
    full_time: Duration,
}

impl TokenBucket {
    /// Returns the time from which a bucket that holds `burst` has tokens.
    pub fn get_ready_time(&self, burst: Duration) -> Duration {
        self.full_time.saturating_sub(burst)
    }

    /// Returns whether a bucket that holds `burst` has tokens at `now`.
    pub fn has_tokens(&self, burst: Duration, now: Duration) -> bool {
        self.get_ready_time(burst) <= now
    }

    /// Takes the tokens for `cost`.
    pub fn charge_cost(&mut self, cost: Duration, now: Duration) {
        self.full_time = self.full_time.max(now) + cost;
    }

    /// Adds the tokens for `cost`.
    pub fn refund_cost(&mut self, cost: Duration) {
        self.full_time = self.full_time.saturating_sub(cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allows_one_burst_after_any_idle_time() {
        let [cost, burst, now] = [1, 3, 100].map(Duration::from_secs);
        let mut bucket = TokenBucket::default();
        for _ in 0..4 {
            assert!(bucket.has_tokens(burst, now));
            bucket.charge_cost(cost, now);
        }
        assert_eq!(bucket.get_ready_time(burst), now + cost);
        bucket.refund_cost(cost);
        assert!(bucket.has_tokens(burst, now));
    }
}
