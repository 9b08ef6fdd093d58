//! Decides which submissions a node admits while it is short of CPU or upload. It does no I/O.
//!
//! An overload leaves a backlog at the clients, whose retries can exceed the capacity for minutes.
//! They therefore get only spare CPU time, which a [`RetryBudget`] estimates.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use dervanta_overlay::TokenBucket;
use dervanta_types::api::EncodedTransaction;

use crate::client_usage::ClientUsage;
use crate::retry_budget::{
    BURST_DURATION, MAX_RETRY_PRESSURE, MIN_TRANSACTIONS_PER_SECOND, RetryBudget,
};

/// Purchases that are about to miss their draw are admitted up to this pressure.
const MAX_URGENT_PRESSURE: f64 = 8.0;
/// Number of recent requests whose repetition counts as a retry.
const RECENT_REQUEST_COUNT: usize = 4096;

/// The wait of earlier requests for each resource, as a multiple of its limit.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Pressure {
    pub cpu: f64,
    pub uplink: f64,
    /// The higher of both for a client that has no earlier request.
    pub shared: f64,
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
    /// Admits [`MIN_TRANSACTIONS_PER_SECOND`].
    minimum_bucket: TokenBucket,
    /// The clients' recent charges to `minimum_bucket`.
    usage: ClientUsage,
    /// Follows the waits that all clients share, and bounds the retries of all.
    shared_budget: RetryBudget,
    /// A further bound for each client that has recently waited only for its own requests.
    client_budgets: HashMap<IpAddr, RetryBudget>,
    hasher: RandomState,
    /// A direct-mapped cache of the hashes of recent requests.
    recent_hashes: Vec<u64>,
}

impl SubmissionFilter {
    pub fn new(now: Instant) -> Self {
        Self {
            start_time: now,
            minimum_bucket: TokenBucket::default(),
            usage: ClientUsage::default(),
            shared_budget: RetryBudget::new(now),
            client_budgets: HashMap::new(),
            hasher: RandomState::new(),
            recent_hashes: vec![0; RECENT_REQUEST_COUNT],
        }
    }

    /// Records a request with `transactions`, and returns whether it repeats a recent one.
    pub fn record_request(&mut self, transactions: &[EncodedTransaction]) -> bool {
        let first_bytes = transactions.first().map(|transaction| &transaction.0[..]);
        let hash = self.hasher.hash_one((first_bytes, transactions.len()));
        let slot = &mut self.recent_hashes[hash as usize % RECENT_REQUEST_COUNT];
        std::mem::replace(slot, hash) == hash
    }

    pub fn select_transactions(
        &mut self,
        client: IpAddr,
        transaction_count: usize,
        is_retry: bool,
        pressure: Pressure,
        now: Instant,
    ) -> Selection {
        self.update_budgets(client, pressure, now);
        let is_admitted = pressure.uplink <= 1.0
            && match is_retry {
                true => self.admit_retries(client, transaction_count, pressure.cpu, now),
                false => self.admit_new_transactions(client, transaction_count, pressure, now),
            };
        if is_admitted {
            Selection::All
        } else if pressure.cpu.max(pressure.uplink) <= MAX_URGENT_PRESSURE {
            Selection::Urgent
        } else {
            Selection::Nothing
        }
    }

    /// Returns the budgets that bound the retries of `client`.
    fn iter_budgets(&mut self, client: IpAddr) -> impl Iterator<Item = &mut RetryBudget> {
        std::iter::once(&mut self.shared_budget).chain(self.client_budgets.get_mut(&client))
    }

    fn update_budgets(&mut self, client: IpAddr, pressure: Pressure, now: Instant) {
        let max_pressure = pressure.cpu.max(pressure.uplink);
        if max_pressure > MAX_RETRY_PRESSURE
            && pressure.shared <= MAX_RETRY_PRESSURE
            && !self.client_budgets.contains_key(&client)
        {
            self.client_budgets.retain(|_, budget| budget.is_limiting(now));
            self.client_budgets.insert(client, self.shared_budget);
        }
        for (budget, pressure) in self.iter_budgets(client).zip([pressure.shared, max_pressure]) {
            budget.refill_tokens(pressure, now);
        }
    }

    fn admit_retries(
        &mut self,
        client: IpAddr,
        transaction_count: usize,
        cpu_pressure: f64,
        now: Instant,
    ) -> bool {
        if cpu_pressure <= MAX_RETRY_PRESSURE
            && self.iter_budgets(client).all(|budget| budget.has_tokens())
        {
            self.iter_budgets(client).for_each(|budget| budget.charge_retries(transaction_count));
            return true;
        }
        // The other half of the bucket is reserved for new transactions.
        self.charge_minimum_rate(client, transaction_count, BURST_DURATION / 2, now)
    }

    fn admit_new_transactions(
        &mut self,
        client: IpAddr,
        transaction_count: usize,
        pressure: Pressure,
        now: Instant,
    ) -> bool {
        let is_admitted = self.charge_minimum_rate(client, transaction_count, BURST_DURATION, now)
            || pressure.cpu <= 1.0;
        if !is_admitted {
            let skipped_count = usize::from(pressure.shared <= MAX_RETRY_PRESSURE);
            for budget in self.iter_budgets(client).skip(skipped_count) {
                budget.record_refusal(transaction_count, now);
            }
        }
        is_admitted
    }

    /// A client may overdraw the bucket by as much as it has charged less than the heaviest client,
    /// which then waits until that is repaid. Clients therefore share the rate equally.
    fn charge_minimum_rate(
        &mut self,
        client: IpAddr,
        transaction_count: usize,
        burst: Duration,
        now: Instant,
    ) -> bool {
        let time = now - self.start_time;
        let compute_cost =
            |count: usize| Duration::from_secs_f64(count as f64 / MIN_TRANSACTIONS_PER_SECOND);
        let credit = compute_cost(self.usage.compute_credit(client, transaction_count, time));
        let has_tokens = self.minimum_bucket.has_tokens(burst + credit, time);
        if has_tokens {
            self.minimum_bucket.charge_cost(compute_cost(transaction_count), time);
            self.usage.record_transactions(client, transaction_count);
        }
        has_tokens
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const CLIENT: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 0));

    /// Returns a pressure of `cpu` on every client.
    fn create_pressure(cpu: f64) -> Pressure {
        Pressure { cpu, uplink: 0.0, shared: cpu }
    }

    /// A node whose CPU checks 1,000 transactions a second, in their order of arrival.
    struct TestNode {
        filter: SubmissionFilter,
        now: Instant,
        queued_count: usize,
        /// Whether the queue holds the calls that wait for the client's turn, and not for a thread.
        is_queue_private: bool,
    }

    impl TestNode {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                filter: SubmissionFilter::new(now),
                now,
                queued_count: 0,
                is_queue_private: false,
            }
        }

        /// Offers `rates` of retries and of new transactions, and returns the admitted rates.
        fn run_load(&mut self, rates: [usize; 2], second_count: usize) -> [usize; 2] {
            let mut counts = [0; 2];
            for _ in 0..100 * second_count {
                self.now += Duration::from_millis(10);
                self.queued_count = self.queued_count.saturating_sub(10);
                for (index, rate) in rates.into_iter().enumerate() {
                    for _ in 0..rate / 100 {
                        let pressure = create_pressure(self.queued_count as f64 / 100.0);
                        let shared = if self.is_queue_private { 0.0 } else { pressure.shared };
                        let pressure = Pressure { shared, ..pressure };
                        if self.filter.select_transactions(
                            CLIENT,
                            1,
                            index == 0,
                            pressure,
                            self.now,
                        ) == Selection::All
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
    fn retries_of_one_address_displace_none_of_its_new_transactions() {
        let mut node = TestNode { is_queue_private: true, ..TestNode::new() };
        let [retry_rate, new_rate] = node.run_load([5000, 900], 60);
        assert!(new_rate >= 891 && retry_rate >= 90, "rates {retry_rate} and {new_rate}");
    }

    #[test]
    fn retries_displace_no_new_transactions_with_little_spare_capacity() {
        let [retry_rate, new_rate] = TestNode::new().run_load([5000, 900], 60);
        assert!(new_rate >= 891 && retry_rate >= 90, "rates {retry_rate} and {new_rate}");
    }

    /// Returns the admitted rates of 20 s, with `rates` of retries and of new transactions, and the
    /// CPU pressure that `get_pressure` returns for each step of 10 ms.
    fn run_with_pressure(rates: [usize; 2], get_pressure: fn(usize) -> f64) -> [usize; 2] {
        let TestNode { mut filter, mut now, .. } = TestNode::new();
        let mut counts = [0; 2];
        for step_index in 0..3000 {
            now += Duration::from_millis(10);
            let pressure = create_pressure(get_pressure(step_index));
            for (index, rate) in rates.into_iter().enumerate() {
                let selection =
                    filter.select_transactions(CLIENT, rate / 100, index == 0, pressure, now);
                if selection == Selection::All && step_index >= 1000 {
                    counts[index] += rate / 100;
                }
            }
        }
        counts.map(|count| count / 20)
    }

    #[test]
    fn retries_replace_only_the_refused_transactions_while_the_pressure_has_peaks() {
        let get_pressure = |step_index| if step_index % 50 < 10 { 2.0 } else { 0.0 };
        let [retry_rate, new_rate] = run_with_pressure([5000, 900], get_pressure);
        let expected_rate = (900 - new_rate) / 5;
        assert!(expected_rate >= 10, "new_rate={new_rate}");
        assert!(
            (expected_rate..expected_rate + 5).contains(&retry_rate),
            "retry_rate={retry_rate}"
        );
    }

    #[test]
    fn constant_pressure_at_a_low_load_leaves_retries_the_rest_of_the_minimum_rate() {
        assert_eq!(run_with_pressure([5000, 100], |_| 2.0), [150, 100]);
    }

    #[test]
    fn flooding_addresses_get_only_their_share_of_the_minimum_rate() {
        for (flooder_count, is_retry, cpu) in [(1, true, 0.0), (4, false, 2.0)] {
            let TestNode { mut filter, mut now, .. } = TestNode::new();
            let mut counts = [0; 2];
            for step_index in 0..6000 {
                now += Duration::from_millis(10);
                let mut admit = |host: u8, count, is_retry, cpu| {
                    let (client, pressure) = ([192, 0, 2, host].into(), create_pressure(cpu));
                    let selection =
                        filter.select_transactions(client, count, is_retry, pressure, now);
                    count * usize::from(selection == Selection::All)
                };
                for host in 0..flooder_count {
                    counts[0] += admit(host, 1000, step_index % 2 == 0, 2.0);
                }
                if step_index % 50 == 0 {
                    counts[1] += admit(100, 1, is_retry, cpu);
                }
            }
            assert!(counts[1] >= 110, "flooder_count={flooder_count}, counts={counts:?}");
            assert!(counts[0] <= 70 * 250, "flooder_count={flooder_count}, counts={counts:?}");
        }
    }

    /// Only the flooding address waits, for its own turn, so the node has spare CPU time.
    #[test]
    fn flood_limits_no_retries_of_others() {
        for is_retry in [true, false] {
            let TestNode { mut filter, mut now, .. } = TestNode::new();
            let mut admitted_count = 0;
            for _ in 0..3000 {
                now += Duration::from_millis(10);
                let pressure = Pressure { cpu: 2.0, ..Pressure::default() };
                filter.select_transactions(CLIENT, 1000, is_retry, pressure, now);
                let client = [192, 0, 2, 1].into();
                let selection =
                    filter.select_transactions(client, 10, true, Pressure::default(), now);
                admitted_count += usize::from(selection == Selection::All);
            }
            assert!(admitted_count >= 2700, "is_retry={is_retry}, admitted_count={admitted_count}");
        }
    }

    #[test]
    fn pressure_selects_urgent_purchases_and_then_nothing_beyond_the_minimum_rate() {
        let TestNode { mut filter, now, .. } = TestNode::new();
        let mut select = |count, cpu, uplink| {
            filter.select_transactions(
                CLIENT,
                count,
                false,
                Pressure { uplink, ..create_pressure(cpu) },
                now,
            )
        };
        assert_eq!(
            [select(1, 0.0, 2.0), select(1024, 9.0, 0.0)],
            [Selection::Urgent, Selection::All]
        );
        let selections = [1.0, 8.0, 9.0].map(|cpu| select(1, cpu, 0.0));
        assert_eq!(selections, [Selection::All, Selection::Urgent, Selection::Nothing]);
    }
}
