//! How many transactions each client has recently charged to a shared rate.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

/// The counts are halved at this interval, which outlasts the debt of the largest request.
const HALVING_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct ClientUsage {
    /// The shared rate bounds their sum, and therefore the number of entries.
    transaction_counts: HashMap<IpAddr, usize>,
    max_count: usize,
    interval_index: u64,
}

impl ClientUsage {
    /// Returns by how many transactions `client` would stay below the heaviest client after a further
    /// `transaction_count` at `time`.
    pub fn compute_credit(
        &mut self,
        client: IpAddr,
        transaction_count: usize,
        time: Duration,
    ) -> usize {
        self.decay_counts(time);
        let own_count = self.transaction_counts.get(&client).unwrap_or(&0);
        self.max_count.saturating_sub(own_count + transaction_count)
    }

    pub fn record_transactions(&mut self, client: IpAddr, transaction_count: usize) {
        let count = self.transaction_counts.entry(client).or_default();
        *count += transaction_count;
        self.max_count = self.max_count.max(*count);
    }

    fn decay_counts(&mut self, time: Duration) {
        let halving_count =
            (time.as_secs() / HALVING_INTERVAL.as_secs()).saturating_sub(self.interval_index);
        if halving_count > 0 {
            self.interval_index += halving_count;
            let shift = halving_count.min((usize::BITS - 1).into());
            self.max_count >>= shift;
            self.transaction_counts.retain(|_, count| {
                *count >>= shift;
                *count > 0
            });
        }
    }
}
