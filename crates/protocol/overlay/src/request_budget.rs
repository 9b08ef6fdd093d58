//! Limits the work that peers can ask for.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::ValidatorId;

use crate::{TokenBucket, is_guest};

/// A peer may run this many network delays ahead of its sustained rate.
const BURST_DELAY_COUNT: u32 = 8;
/// All guests together get the rate of this many peers.
const GUEST_RATE_FACTOR: u32 = 8;
/// Half of the guests' burst is reserved for requests within a peer's rate divided by this.
const RESERVE_RATE_DIVISOR: u32 = 32;

/// A token bucket for each peer, and one for all guests.
pub struct RequestBudget {
    burst: Duration,
    /// Each peer's own bucket, and the one for its reserve as a guest.
    buckets: BTreeMap<ValidatorId, [TokenBucket; 2]>,
    guest_bucket: TokenBucket,
}

impl RequestBudget {
    /// Returns a budget whose bursts scale with `network_delay`.
    pub fn new(network_delay: Duration) -> Self {
        let burst = BURST_DELAY_COUNT * network_delay;
        Self { burst, buckets: BTreeMap::new(), guest_bucket: TokenBucket::default() }
    }

    /// Charges `peer` for work of which it may ask one unit in each `cost`, and returns whether it
    /// is within its budget.
    pub fn charge_peer(&mut self, peer: ValidatorId, cost: Duration, now: Duration) -> bool {
        let [bucket, reserve] = self.buckets.entry(peer).or_default();
        let has_reserve = reserve.has_tokens(self.burst / BURST_DELAY_COUNT, now);
        let guest_burst = if has_reserve { self.burst } else { self.burst / 2 };
        if !bucket.has_tokens(self.burst, now)
            || (is_guest(peer) && !self.guest_bucket.has_tokens(guest_burst, now))
        {
            return false;
        }
        bucket.charge_cost(cost, now);
        if is_guest(peer) {
            self.guest_bucket.charge_cost(cost / GUEST_RATE_FACTOR, now);
            reserve.charge_cost(cost * RESERVE_RATE_DIVISOR * u32::from(has_reserve), now);
        }
        true
    }

    /// Forgets the bucket of `peer`.
    pub fn remove_peer(&mut self, peer: ValidatorId) {
        self.buckets.remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FIRST_GUEST_ID;

    #[test]
    fn limits_guests_together_without_charging_validators() {
        let delay = Duration::from_secs(1);
        let mut budget = RequestBudget::new(delay);
        let guests = (FIRST_GUEST_ID.0..).map(ValidatorId).take(1000);
        let served_count = guests.filter(|&id| budget.charge_peer(id, delay, delay)).count();
        assert_eq!(served_count as u32, BURST_DELAY_COUNT * GUEST_RATE_FACTOR + 1);
        assert!(budget.charge_peer(ValidatorId(0), delay, delay));
    }
}
