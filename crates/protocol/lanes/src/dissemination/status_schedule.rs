//! Decides when the node sends statuses. Their rate has a bound that no lateness of batches raises.

use std::time::Duration;

use dervanta_overlay::TokenBucket;

use crate::environment::Environment;
use crate::limits::INCLUSION_DELAY_COUNT;

/// Least time between periodic statuses, each to one neighbour.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// A due status waits this long for a poll with another cause, which saves a wakeup.
const STATUS_TIMER_SLACK: Duration = Duration::from_millis(40);
/// Under congestion, the interval doubles and grows by the duration of a pause divided by this.
const PAUSE_INTERVAL_DIVISOR: u32 = 8;
/// The node gains one requested status in each [`STATUS_INTERVAL`], and saves up to this many.
const SAVED_STATUS_COUNT: u32 = 48;
/// In a pause, a requested status costs this many times as much.
const PAUSE_COST_FACTOR: u32 = 3;

#[derive(Default)]
pub(super) struct StatusSchedule {
    /// When the next periodic status is due.
    periodic_time: Duration,
    /// Number of neighbours that get a status as soon as `bucket` has the tokens.
    requested_count: usize,
    bucket: TokenBucket,
}

impl StatusSchedule {
    /// Requests statuses to `status_count` neighbours. Requests that wait together count once.
    pub fn request_statuses(&mut self, status_count: usize) {
        self.requested_count = self.requested_count.max(status_count);
    }

    /// Returns the number of neighbours that get a status now. If the node's trees are congested,
    /// a status would only make a neighbour pull a batch whose push is on its way.
    pub fn poll_status_count(&mut self, env: &mut Environment, is_congested: bool) -> usize {
        let (now, delay) = (env.get_time(), env.limits.delay);
        // Early in a long round, a slower repair delays no block.
        let is_early = env.get_time_to_round_end() > (INCLUSION_DELAY_COUNT + 1) * delay;
        let interval = if is_early {
            delay
        } else if is_congested {
            delay.min(2 * STATUS_INTERVAL + env.get_pause_duration() / PAUSE_INTERVAL_DIVISOR)
        } else {
            STATUS_INTERVAL
        };
        let is_due = self.periodic_time <= now;
        if is_due {
            self.periodic_time = (self.periodic_time + interval).max(now + interval / 2);
        }
        env.clock.has_reached(self.periodic_time + STATUS_TIMER_SLACK);
        if is_congested {
            self.requested_count = 0;
        }
        let cost_factor = if env.get_pause_duration().is_zero() { 1 } else { PAUSE_COST_FACTOR };
        let mut status_count = 0;
        while self.requested_count > 0
            && env
                .clock
                .has_reached(self.bucket.get_ready_time(SAVED_STATUS_COUNT * STATUS_INTERVAL))
        {
            self.bucket.charge_cost(cost_factor * STATUS_INTERVAL, now);
            (self.requested_count, status_count) = (self.requested_count - 1, status_count + 1);
        }
        status_count.max(usize::from(is_due))
    }
}
