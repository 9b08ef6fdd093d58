//! The observers to which this node pushes artifacts and batch announcements.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_overlay::is_guest;
use dervanta_types::ValidatorId;

/// Guests and other peers each have this limit, so guests cannot exclude a pending or exited
/// validator.
const MAX_SUBSCRIBERS_PER_CLASS: usize = 16;

#[derive(Default)]
pub(crate) struct Subscribers {
    expiries: BTreeMap<ValidatorId, Duration>,
}

impl Subscribers {
    /// Starts or extends the subscription of `peer`, unless its class is full.
    pub fn renew_subscription(&mut self, peer: ValidatorId, now: Duration, expiry: Duration) {
        self.expiries.retain(|&other, expiry| other != peer && now < *expiry);
        let class = self.expiries.keys().filter(|&&other| is_guest(other) == is_guest(peer));
        if class.count() < MAX_SUBSCRIBERS_PER_CLASS {
            self.expiries.insert(peer, expiry);
        }
    }

    pub fn remove_peer(&mut self, peer: ValidatorId) {
        self.expiries.remove(&peer);
    }

    pub fn list_peers(&self, now: Duration) -> Vec<ValidatorId> {
        self.expiries.iter().filter(|&(_, &expiry)| now < expiry).map(|(&peer, _)| peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FIRST_GUEST_ID;

    #[test]
    fn bounds_guests_separately_and_frees_expired_subscriptions() {
        let [start, expiry, later_expiry] = [0, 1, 2].map(Duration::from_secs);
        let mut subscribers = Subscribers::default();
        for id in (FIRST_GUEST_ID.0..).take(100).chain([7]) {
            subscribers.renew_subscription(ValidatorId(id), start, expiry);
        }
        let peers = subscribers.list_peers(start);
        assert_eq!((peers.len(), peers[0]), (MAX_SUBSCRIBERS_PER_CLASS + 1, ValidatorId(7)));

        subscribers.renew_subscription(ValidatorId(u32::MAX), expiry, later_expiry);
        assert_eq!(subscribers.list_peers(expiry), [ValidatorId(u32::MAX)]);
    }
}
