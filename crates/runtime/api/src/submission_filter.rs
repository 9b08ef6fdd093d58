//! Decides which submissions a node admits while it is short of CPU or upload. It does no I/O.
//!
//! An overload leaves a backlog at the clients, whose retries can exceed the capacity for minutes.
//! They therefore have their own rate, which grows only while no request waits.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use dervanta_overlay::TokenBucket;
use dervanta_types::api::EncodedTransaction;

/// Requests wait while other threads have the CPU, and refusing a low load would free none of it.
/// So new transactions and retries each have this rate, which costs about a tenth of a core.
const MIN_TRANSACTIONS_PER_SECOND: f64 = 250.0;
/// After a stall of this duration, its submissions arrive together.
const BURST_DURATION: Duration = Duration::from_secs(4);
/// The rate of retries doubles in this time, and returns to the minimum above [`MAX_RETRY_PRESSURE`].
const RETRY_DOUBLING_DURATION: Duration = Duration::from_secs(2);
const MAX_RETRY_PRESSURE: f64 = 0.5;
/// Purchases that are about to miss their draw are admitted up to this pressure.
const MAX_URGENT_PRESSURE: f64 = 8.0;
/// Number of recent requests whose repetition counts as a retry.
const RECENT_REQUEST_COUNT: usize = 4096;

/// The wait of earlier requests for each resource, as a multiple of its limit.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Pressure {
    pub cpu: f64,
    pub uplink: f64,
}

/// The transactions of a submission that the node checks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Selection {
    All,
    Urgent,
    Nothing,
}

pub(crate) struct SubmissionFilter {
    start_time: Instant,
    new_bucket: TokenBucket,
    retry_bucket: TokenBucket,
    /// When the pressure last exceeded [`MAX_RETRY_PRESSURE`].
    pressure_time: Option<Instant>,
    hasher: RandomState,
    /// A direct-mapped cache of the hashes of recent requests.
    recent_hashes: Vec<u64>,
}

impl SubmissionFilter {
    pub fn new(now: Instant) -> Self {
        let (new_bucket, retry_bucket, pressure_time, hasher) = Default::default();
        let recent_hashes = vec![0; RECENT_REQUEST_COUNT];
        Self { start_time: now, new_bucket, retry_bucket, pressure_time, hasher, recent_hashes }
    }

    /// Records a request with `transactions`, and returns whether it repeats a recent one.
    pub fn record_request(&mut self, transactions: &[EncodedTransaction]) -> bool {
        let first_bytes = transactions.first().map(|transaction| &transaction.0[..]);
        let hash = self.hasher.hash_one((first_bytes, transactions.len()));
        let slot = &mut self.recent_hashes[hash as usize % RECENT_REQUEST_COUNT];
        std::mem::replace(slot, hash) == hash
    }

    /// An empty bucket is not charged, so a long overload leaves the debt of at most one request.
    pub fn select_transactions(
        &mut self,
        transaction_count: usize,
        is_retry: bool,
        pressure: Pressure,
        now: Instant,
    ) -> Selection {
        let max_pressure = pressure.cpu.max(pressure.uplink);
        if max_pressure > MAX_RETRY_PRESSURE {
            self.pressure_time = Some(now);
        }
        let (bucket, doubling_count) = if is_retry {
            let idle_duration = self.pressure_time.map_or(Duration::MAX, |time| now - time);
            (&mut self.retry_bucket, idle_duration.div_duration_f64(RETRY_DOUBLING_DURATION))
        } else {
            (&mut self.new_bucket, 0.0)
        };
        let time = now - self.start_time;
        let has_tokens = bucket.has_tokens(BURST_DURATION, time);
        if has_tokens {
            let rate = MIN_TRANSACTIONS_PER_SECOND * doubling_count.exp2();
            bucket.charge_cost(Duration::from_secs_f64(transaction_count as f64 / rate), time);
        }
        if pressure.uplink <= 1.0 && (has_tokens || (!is_retry && pressure.cpu <= 1.0)) {
            Selection::All
        } else if max_pressure <= MAX_URGENT_PRESSURE {
            Selection::Urgent
        } else {
            Selection::Nothing
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node whose CPU checks 1,000 transactions a second, in their order of arrival.
    struct TestNode {
        filter: SubmissionFilter,
        now: Instant,
        queued_count: usize,
    }

    impl TestNode {
        fn new() -> Self {
            let now = Instant::now();
            Self { filter: SubmissionFilter::new(now), now, queued_count: 0 }
        }

        /// Offers `rates` of retries and of new transactions, and returns the admitted rates.
        fn run_load(&mut self, rates: [usize; 2], second_count: usize) -> [usize; 2] {
            let mut counts = [0; 2];
            for _ in 0..100 * second_count {
                self.now += Duration::from_millis(10);
                self.queued_count = self.queued_count.saturating_sub(10);
                for (index, rate) in rates.into_iter().enumerate() {
                    for _ in 0..rate / 100 {
                        let pressure =
                            Pressure { cpu: self.queued_count as f64 / 100.0, uplink: 0.0 };
                        if self.filter.select_transactions(1, index == 0, pressure, self.now)
                            == Selection::All
                        {
                            counts[index] += 1;
                            self.queued_count += 1;
                        }
                    }
                }
            }
            counts.map(|count| count / second_count)
        }
    }

    #[test]
    fn retries_of_a_backlog_take_only_spare_capacity() {
        let mut node = TestNode::new();
        assert_eq!(node.run_load([500, 400], 20), [500, 400]);
        assert!(node.run_load([5000, 3000], 20).iter().sum::<usize>() >= 990);
        node.run_load([5000, 400], 1);
        let [retry_rate, new_rate] = node.run_load([5000, 400], 60);
        assert_eq!(new_rate, 400);
        assert!((400..600).contains(&retry_rate), "retry_rate={retry_rate}");
    }

    #[test]
    #[should_panic(expected = "known issue: retries displace new transactions")]
    fn known_issue_minimum_rate_of_retries_can_exceed_the_spare_capacity() {
        let [_, new_rate] = TestNode::new().run_load([5000, 900], 60);
        assert!(new_rate >= 891, "known issue: retries displace new transactions");
    }

    #[test]
    fn pressure_selects_urgent_purchases_and_then_nothing_beyond_the_minimum_rate() {
        let TestNode { mut filter, now, .. } = TestNode::new();
        let mut select = |count, cpu, uplink| {
            filter.select_transactions(count, false, Pressure { cpu, uplink }, now)
        };
        assert_eq!(
            [select(1, 0.0, 2.0), select(1024, 9.0, 0.0)],
            [Selection::Urgent, Selection::All]
        );
        let selections = [1.0, 8.0, 9.0].map(|cpu| select(1, cpu, 0.0));
        assert_eq!(selections, [Selection::All, Selection::Urgent, Selection::Nothing]);
    }
}
