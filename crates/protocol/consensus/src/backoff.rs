//! Reduces the traffic of a step that gets no result, so that a stall cannot sustain a congestion.
//!
//! The first retries have reached every backup, and the first volunteers have outlasted an attacker.
//! A step that is still open lacks a quorum or bandwidth, and more messages provide neither.

use std::time::Duration;

use dervanta_overlay::Retry;

use crate::environment::Environment;
use crate::roles::BACKUP_SET_COUNT;

/// With so few neighbours a stall causes little traffic, and a backoff would only delay its end.
const MAX_NEIGHBOUR_COUNT_WITHOUT_BACKOFF: usize = 32;
/// A long wait has volunteers in one of this many periods. They also end it once a fault has ended.
const BACKOFF_PERIOD_COUNT: u64 = 4;
/// The factor on the retry interval once every set of backups has had no, one and more attempts.
const RETRY_FACTORS: [u32; 3] = [1, 4, 8];
/// Volunteer periods of a wait before its backoff. It exceeds the longest timeout of a suspicion.
const FULL_RATE_PERIOD_COUNT: u32 = 6;

fn has_backoff(env: &Environment) -> bool {
    env.count_neighbours() > MAX_NEIGHBOUR_COUNT_WITHOUT_BACKOFF
}

/// Returns the index of the attempt of a share, vote or row sum that is due, if any. The first
/// attempts are `interval_count` retry intervals apart.
pub(crate) fn poll_attempt(
    env: &mut Environment,
    retry: &mut Retry,
    interval_count: u32,
) -> Option<usize> {
    let cycle_count = ((retry.get_attempt() + 1) / BACKUP_SET_COUNT).min(RETRY_FACTORS.len() - 1);
    let factor = if has_backoff(env) { RETRY_FACTORS[cycle_count] } else { 1 };
    retry.poll_attempt(&mut env.clock, env.timing.retry_interval * interval_count.max(factor))
}

/// Returns whether a node that has waited for `wait` makes and uses the offers of `period`.
///
/// All nodes keep the same periods, because a certificate needs its volunteers at the same time.
pub(crate) fn has_volunteers(env: &Environment, wait: Duration, period: u64) -> bool {
    wait < env.timing.volunteer_period * FULL_RATE_PERIOD_COUNT
        || period.is_multiple_of(BACKOFF_PERIOD_COUNT)
        || !has_backoff(env)
}
