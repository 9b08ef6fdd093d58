//! Limits an entry node's retries to a multiple of its recent successes, so that congestion, which
//! makes every attempt time out, cannot sustain itself.

use std::time::Duration;

use crate::environment::Environment;

/// An entry that reaches a lane pays for this many copies. With 30% censoring, 2.6 are needed on
/// average, and 5 while the censors have five lanes.
const COPIES_PER_SUCCESS: usize = 6;
/// Without successes, the retries of all validators together get the rate of one lane. Those of one
/// node get at most that rate divided by this.
const MIN_RATE_DIVISOR: usize = 128;
/// The budget saves up for this long, and what successes add beyond that halves in a quarter of it.
const SAVING_DURATION: Duration = Duration::from_secs(64);

/// Returns what the budget gains in [`SAVING_DURATION`] without successes, among `node_count` nodes.
fn compute_saved_bytes(env: &Environment, node_count: usize) -> f64 {
    env.limits.compute_lane_bytes(SAVING_DURATION) as f64 / node_count.max(MIN_RATE_DIVISOR) as f64
}

fn get_base_bytes(env: &Environment) -> f64 {
    compute_saved_bytes(env, env.tip.topology.get_members().len())
}

#[derive(Default)]
pub(super) struct RetryBudget {
    /// The bytes left at `update_time`, less those of [`get_base_bytes`].
    excess_bytes: f64,
    update_time: Duration,
}

impl RetryBudget {
    /// Returns the time from which the next retry is allowed.
    pub fn get_ready_time(&self, env: &Environment) -> Duration {
        let debt = -self.excess_bytes / get_base_bytes(env) - 1.0;
        if debt > 0.0 { self.update_time + SAVING_DURATION.mul_f64(debt) } else { Duration::ZERO }
    }

    /// Returns whether over half of the base is left, so that a retry may take several paths.
    pub fn has_reserve(&self, env: &Environment) -> bool {
        self.compute_excess_bytes(env) > -get_base_bytes(env) / 2.0
    }

    pub fn charge_retry(&mut self, env: &Environment, weight: usize) {
        // The limit keeps one large entry from blocking the retries of all others for long.
        let max_weight = env.limits.window_bytes / (2 * MIN_RATE_DIVISOR);
        self.add_bytes(env, -(weight.min(max_weight) as f64));
    }

    pub fn credit_success(&mut self, env: &Environment, weight: usize) {
        let max_weight = env.limits.window_bytes / MIN_RATE_DIVISOR;
        self.add_bytes(env, (COPIES_PER_SUCCESS * weight).min(max_weight) as f64);
    }

    fn add_bytes(&mut self, env: &Environment, bytes: f64) {
        let max_excess_bytes = compute_saved_bytes(env, MIN_RATE_DIVISOR) - get_base_bytes(env);
        self.excess_bytes = (self.compute_excess_bytes(env) + bytes).min(max_excess_bytes);
        self.update_time = env.get_time();
    }

    fn compute_excess_bytes(&self, env: &Environment) -> f64 {
        let elapsed = (env.get_time() - self.update_time).div_duration_f64(SAVING_DURATION);
        if self.excess_bytes > 0.0 {
            return self.excess_bytes / (1.0 + 4.0 * elapsed);
        }
        (self.excess_bytes + elapsed * get_base_bytes(env)).min(0.0)
    }
}
