//! Limits an entry node's retries to a multiple of its successes, so that congestion, which makes
//! every attempt time out, cannot sustain itself.

use std::time::Duration;

use dervanta_overlay::TokenBucket;

use crate::environment::Environment;

/// An entry that reaches a lane pays for this many copies. With 30% censoring, 2.6 are needed on
/// average, and 5 while the censors have five lanes.
const COPIES_PER_SUCCESS: u32 = 6;
/// Without successes, retries get the rate of a lane divided by this.
const RATE_DIVISOR: u32 = 128;
/// The budget saves up for this long: 256 KiB with the defaults.
const MAX_CREDIT: Duration = Duration::from_secs(64);

#[derive(Default)]
pub(super) struct RetryBudget {
    bucket: TokenBucket,
}

impl RetryBudget {
    /// Returns the time from which the next retry is allowed.
    pub fn get_ready_time(&self) -> Duration {
        self.bucket.get_ready_time(MAX_CREDIT)
    }

    /// Returns whether over half of the budget is left, so that a retry may take several paths.
    pub fn has_reserve(&self, env: &Environment) -> bool {
        self.bucket.has_tokens(MAX_CREDIT / 2, env.get_time())
    }

    pub fn charge_retry(&mut self, env: &Environment, weight: usize) {
        let cost = RATE_DIVISOR * env.limits.compute_lane_time(weight);
        // The limit keeps one large entry from blocking the retries of all others for long.
        self.bucket.charge_cost(cost.min(env.limits.round_interval / 2), env.get_time());
    }

    pub fn credit_success(&mut self, env: &Environment, weight: usize) {
        let credit = COPIES_PER_SUCCESS * RATE_DIVISOR * env.limits.compute_lane_time(weight);
        self.bucket.refund_cost(credit.min(env.limits.round_interval));
    }
}
