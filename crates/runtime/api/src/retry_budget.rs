//! The number of retries for which a node has spare CPU time.
//!
//! Their rate grows while no request waits, and restarts at zero whenever a new transaction is refused.

use std::time::{Duration, Instant};

/// Requests wait while other threads have the CPU, and refusing a low load would free none of it.
/// So this rate, which costs about a tenth of a core, is admitted at any CPU pressure.
pub(crate) const MIN_TRANSACTIONS_PER_SECOND: f64 = 250.0;
/// After a stall of this duration, its submissions arrive together.
pub(crate) const BURST_DURATION: Duration = Duration::from_secs(4);
/// The rate of retries doubles in this time. A pressure above [`MAX_RETRY_PRESSURE`] lowers it to
/// [`MIN_TRANSACTIONS_PER_SECOND`], if it is higher.
const RETRY_DOUBLING_DURATION: Duration = Duration::from_secs(2);
pub(crate) const MAX_RETRY_PRESSURE: f64 = 0.5;
/// The rate of retries, one [`RETRY_DOUBLING_DURATION`] after the refusal of a new transaction.
const INITIAL_RETRIES_PER_SECOND: f64 = 32.0;
/// Refused transactions return as retries, which a node whose pressure has only short peaks must
/// admit. A client submits to five nodes, so five refusals free the capacity for one.
const RETRIES_PER_REFUSAL: f64 = 0.2;
/// Bounds the exponent of that rate, which then exceeds what any node can check.
const MAX_DOUBLING_COUNT: f64 = 20.0;

#[derive(Clone, Copy)]
pub(crate) struct RetryBudget {
    /// Number of retries that may be admitted. A large request can make it negative.
    token_count: f64,
    refill_time: Instant,
    /// When a new transaction was last refused because of the CPU pressure.
    refusal_time: Option<Instant>,
    /// When the pressure last exceeded [`MAX_RETRY_PRESSURE`].
    pressure_time: Option<Instant>,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        Self { token_count: 1.0, refill_time: now, refusal_time: None, pressure_time: None }
    }

    pub fn has_tokens(&self) -> bool {
        self.token_count > 0.0
    }

    /// Returns `false` once the rate has reached its maximum again.
    pub fn is_limiting(&self, now: Instant) -> bool {
        count_doublings(self.pressure_time, now) < MAX_DOUBLING_COUNT
    }

    pub fn refill_tokens(&mut self, pressure: f64, now: Instant) {
        if pressure > MAX_RETRY_PRESSURE {
            self.pressure_time = Some(now);
        }
        let compute_growth = |time| count_doublings(time, now).exp2();
        let max_rate = MIN_TRANSACTIONS_PER_SECOND * compute_growth(self.pressure_time);
        let rate = INITIAL_RETRIES_PER_SECOND * (compute_growth(self.refusal_time) - 1.0);
        let duration = now - std::mem::replace(&mut self.refill_time, now);
        self.token_count += rate.min(max_rate) * duration.as_secs_f64();
        self.token_count = self.token_count.min(max_rate * BURST_DURATION.as_secs_f64());
    }

    pub fn charge_retries(&mut self, transaction_count: usize) {
        self.token_count -= transaction_count as f64;
    }

    /// Records that `transaction_count` new transactions were refused because of the CPU pressure.
    pub fn record_refusal(&mut self, transaction_count: usize, now: Instant) {
        self.token_count += transaction_count as f64 * RETRIES_PER_REFUSAL;
        self.refusal_time = Some(now);
    }
}

fn count_doublings(start_time: Option<Instant>, now: Instant) -> f64 {
    let duration = start_time.map_or(Duration::MAX, |time| now - time);
    duration.div_duration_f64(RETRY_DOUBLING_DURATION).min(MAX_DOUBLING_COUNT)
}
