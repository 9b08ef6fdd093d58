//! What all sends of one client share: the evidence and the budget for resends.

use std::time::Duration;

use dervanta_types::Height;
use tokio::time::Instant;

/// Maximum number of tokens. Each pays for one submission to a further node.
const MAX_TOKEN_COUNT: f64 = 512.0;
/// Tokens that accrue without outcomes. They bound the resends during a pause.
const TOKENS_PER_ROUND: f64 = 32.0;
/// Reciprocal of the weight of a new sample in the mean submission time.
const SMOOTHING_FACTOR: u32 = 16;
/// Ratio of the hedge delay to the mean submission time.
const HEDGE_FACTOR: u32 = 3;

/// Limits resends to about one for each completed chunk, so that they cannot multiply the load of
/// a chain that completes few.
pub(crate) struct Pacing {
    round_interval: Duration,
    token_count: f64,
    refill_time: Instant,
    mean_submission_time: Duration,
    /// Highest block that is proven to include a transaction of this client.
    pub(super) receipt_height: Height,
}

impl Pacing {
    pub fn new(round_interval: Duration) -> Self {
        Self {
            round_interval: round_interval.max(Duration::from_millis(1)),
            token_count: MAX_TOKEN_COUNT,
            refill_time: Instant::now(),
            mean_submission_time: Duration::ZERO,
            receipt_height: Height(0),
        }
    }

    /// Takes at most `max_count` tokens, and returns their number.
    pub(super) fn take_tokens(&mut self, max_count: usize, now: Instant) -> usize {
        let round_count = (now - self.refill_time).div_duration_f64(self.round_interval);
        self.refill_time = self.refill_time.max(now);
        self.add_tokens(round_count * TOKENS_PER_ROUND);
        let count = max_count.min(self.token_count as usize);
        self.token_count -= count as f64;
        count
    }

    pub(super) fn record_completed_chunk(&mut self) {
        self.add_tokens(1.0);
    }

    pub(super) fn record_submission_time(&mut self, time: Duration) {
        self.mean_submission_time =
            (self.mean_submission_time * (SMOOTHING_FACTOR - 1) + time) / SMOOTHING_FACTOR;
    }

    /// Returns the time after which an unanswered submission also goes to another node. It grows
    /// when all nodes are slow.
    pub(super) fn get_hedge_delay(&self, network_delay: Duration) -> Duration {
        network_delay.max(self.mean_submission_time * HEDGE_FACTOR)
    }

    fn add_tokens(&mut self, count: f64) {
        self.token_count = MAX_TOKEN_COUNT.min(self.token_count + count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_INTERVAL: Duration = Duration::from_secs(5);

    #[test]
    fn refills_tokens_by_time_and_by_completed_chunks() {
        let mut pacing = Pacing::new(ROUND_INTERVAL);
        let now = Instant::now();
        assert_eq!(pacing.take_tokens(10_000, now), 512);
        assert_eq!(pacing.take_tokens(1, now), 0);
        pacing.record_completed_chunk();
        assert_eq!(pacing.take_tokens(2, now), 1);
        assert_eq!(pacing.take_tokens(10_000, now + 8 * ROUND_INTERVAL), 256);
        assert_eq!(pacing.take_tokens(10_000, now + 1000 * ROUND_INTERVAL), 512);
    }

    #[test]
    fn raises_hedge_delay_when_all_submissions_are_slow() {
        let (mut pacing, network_delay) = (Pacing::new(ROUND_INTERVAL), Duration::from_millis(500));
        let slow_time = Duration::from_secs(2);
        pacing.record_submission_time(slow_time);
        assert_eq!(pacing.get_hedge_delay(network_delay), network_delay);
        (0..16).for_each(|_| pacing.record_submission_time(slow_time));
        assert!(pacing.get_hedge_delay(network_delay) > slow_time);
    }
}
