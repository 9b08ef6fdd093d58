//! When a send uses further nodes, and the budgets for that, which all sends of a client share.

use std::time::Duration;

use dervanta_types::Parameters;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

/// Maximum number of concurrent attempts for transactions that another attempt has too.
const MAX_REDUNDANT_ATTEMPT_COUNT: usize = 512;
/// The part of those that is reserved for transactions that no node has accepted.
const HEDGE_RESERVE_COUNT: usize = 128;
/// The part that long polls leave to submissions, including that reserve.
const SUBMISSION_RESERVE_COUNT: usize = 256;
/// Maximum number of chunks that a client retries at once.
const MAX_CONCURRENT_RETRY_COUNT: usize = 128;
/// Number of nodes after one hedge delay without an acceptance.
const HEDGED_WIDTH: usize = 3;
/// Five random nodes are all faulty with probability `0.3^5`, or 0.24%.
pub(crate) const FULL_WIDTH: usize = 5;
/// Number of hedge delays after which an accepted transaction has [`FULL_WIDTH`] too. By then a
/// correct node has put it in a lane, so that the others need not forward it.
const SPREAD_STEP_COUNT: u32 = 4;
/// Number of nodes beyond those of the nearest region, into which the faulty nodes may have moved.
const DISTANT_WIDTH: usize = 3;
/// Number of network delays after a round within which almost every send has its outcome.
const USUAL_RECEIPT_DELAY_COUNT: u32 = 2;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(10);
/// Number of network delays from a block's timestamp to its receipts, with a margin.
const RECEIPT_DELAY_COUNT: u32 = 4;
/// The pending timeout doubles at most this many times.
const MAX_DOUBLING_COUNT: u32 = 3;
/// Bounds on the mean time between the submissions to an overloaded network.
const MIN_OVERLOAD_DELAY: Duration = Duration::from_secs(1);
const MAX_OVERLOAD_DELAY: Duration = Duration::from_secs(8);
/// Age of a send from which a throttled transaction is marked as a retry. Until then it keeps the
/// priority of a new one, so a short peak does not put it behind the backlog of an earlier overload.
pub(crate) const MIN_RETRY_AGE: Duration = Duration::from_secs(4);

/// Returns the time until an overloaded network gets a transaction again, `age` after its send
/// started. It grows with `age`, so the request rate does not grow with the number of waiting sends.
pub(crate) fn sample_overload_delay(age: Duration) -> Duration {
    (age / 2).clamp(MIN_OVERLOAD_DELAY, MAX_OVERLOAD_DELAY).mul_f64(rand::random_range(0.5..1.5))
}

/// Waits until `time`. Unlike a timer, it returns at once if that has passed.
pub(crate) async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

pub(crate) struct Pacing {
    round_interval: Duration,
    network_delay: Duration,
    redundancy_permits: Semaphore,
    retry_permits: Semaphore,
}

pub(crate) type Permit<'a> = tokio::sync::SemaphorePermit<'a>;

impl Pacing {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            round_interval: Duration::from_millis(parameters.round_interval_ms),
            network_delay: Duration::from_millis(parameters.network_delay_ms),
            redundancy_permits: Semaphore::new(MAX_REDUNDANT_ATTEMPT_COUNT),
            retry_permits: Semaphore::new(MAX_CONCURRENT_RETRY_COUNT),
        }
    }

    /// Returns the time between two steps of [`Self::get_width`].
    pub(crate) fn get_hedge_delay(&self) -> Duration {
        (self.network_delay / 2).max(MIN_HEDGE_DELAY)
    }

    /// Returns the time in which a transaction or a final block normally reaches every node.
    pub(crate) fn get_spread_delay(&self) -> Duration {
        self.get_hedge_delay() * SPREAD_STEP_COUNT
    }

    /// Returns the time between requests for a transaction that enough nodes have refused. Only a
    /// new block changes their answers.
    pub(crate) fn get_refusal_delay(&self) -> Duration {
        self.round_interval
    }

    /// Returns the number of nodes that should have a transaction, `age` after its send started.
    pub(crate) fn get_width(&self, age: Duration, is_accepted: bool) -> usize {
        match (age.div_duration_f64(self.get_hedge_delay()) as u32, is_accepted) {
            (0, _) | (..SPREAD_STEP_COUNT, true) => 1,
            (1, false) => HEDGED_WIDTH,
            _ => FULL_WIDTH,
        }
    }

    /// Returns the minimum width of a send that started at `near_count` nodes of the nearest region.
    /// Silent nodes would otherwise hold every attempt until the request timeout.
    pub(crate) fn get_min_width(
        &self,
        age: Duration,
        is_accepted: bool,
        near_count: usize,
    ) -> usize {
        let usual_time = self.round_interval + self.network_delay * USUAL_RECEIPT_DELAY_COUNT;
        match is_accepted {
            false if age >= self.get_spread_delay() => FULL_WIDTH + DISTANT_WIDTH,
            true if near_count > 0 && age >= usual_time => near_count + DISTANT_WIDTH,
            true | false => 1,
        }
    }

    /// Returns the time after which a chunk replaces one of its nodes, after `timeout_count` such
    /// timeouts.
    pub(crate) fn get_pending_timeout(&self, timeout_count: u32) -> Duration {
        (self.round_interval + self.network_delay * RECEIPT_DELAY_COUNT)
            * (1 << timeout_count.min(MAX_DOUBLING_COUNT))
    }

    /// Returns the permit of a redundant attempt, unless the budget is exhausted.
    pub(crate) fn take_redundancy_permit(&self, is_accepted: bool) -> Option<Permit<'_>> {
        let reserved_count = if is_accepted { HEDGE_RESERVE_COUNT } else { 0 };
        let permit = self.redundancy_permits.try_acquire().ok();
        permit.filter(|_| self.redundancy_permits.available_permits() >= reserved_count)
    }

    /// Returns whether a redundant attempt may keep its permit for a long poll. If polls held every
    /// permit, a new transaction would stay with its first node, which may censor it.
    pub(crate) fn allows_standby_poll(&self) -> bool {
        self.redundancy_permits.available_permits() >= SUBMISSION_RESERVE_COUNT
    }

    /// Waits for the permit to start over after every attempt has failed. In an overload, thousands
    /// of retries at once would all time out, and so keep the overload going.
    pub(crate) async fn acquire_retry_permit(&self) -> Permit<'_> {
        self.retry_permits.acquire().await.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn widens_after_250_ms_without_an_acceptance_and_after_a_second_in_any_case() {
        let pacing = Pacing::new(&Parameters::default());
        let list_widths = |is_accepted| {
            [249, 250, 500, 999, 1000]
                .map(|age_ms| pacing.get_width(Duration::from_millis(age_ms), is_accepted))
        };
        assert_eq!([false, true].map(list_widths), [[1, 3, 5, 5, 5], [1, 1, 1, 1, 5]]);
    }

    #[test]
    fn overload_delay_grows_with_the_age_up_to_a_mean_of_8_seconds() {
        for (age_seconds, expected_ms) in [(0, 500..1500), (8, 2000..6000), (600, 4000..12_000)] {
            let delay = sample_overload_delay(Duration::from_secs(age_seconds));
            assert!(expected_ms.contains(&delay.as_millis()), "{delay:?} after {age_seconds} s");
        }
    }

    #[test]
    fn reserves_permits_for_transactions_that_no_node_has_accepted() {
        let pacing = Pacing::new(&Parameters::default());
        let permits = [true, false].map(|is_accepted| {
            std::iter::from_fn(|| pacing.take_redundancy_permit(is_accepted)).collect::<Vec<_>>()
        });
        assert_eq!(permits.each_ref().map(Vec::len), [384, 128]);
    }
}
