//! The observers to which this node pushes artifacts and batch announcements.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_crypto::{Hash, hash_parts};
use dervanta_overlay::is_guest;
use dervanta_types::ValidatorId;

/// Guests and other peers each have this limit, so guests cannot exclude a pending or exited
/// validator.
const MAX_SUBSCRIBERS_PER_CLASS: usize = 16;

/// The precedence of a registered peer when all slots are in use, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SubscriberPriority {
    /// In the current and the next validator set, so the grid delivers its artifacts.
    GridMember,
    Observer,
    /// Signs shares or votes without a position in both grids.
    Signer,
}

struct Subscription {
    expiry: Duration,
    /// The hash breaks ties differently at each node, so no peer has precedence at all nodes.
    rank: (SubscriberPriority, Hash),
}

pub(crate) struct Subscribers {
    seed: Hash,
    subscriptions: BTreeMap<ValidatorId, Subscription>,
}

impl Subscribers {
    pub fn new(seed: Hash) -> Self {
        Self { seed, subscriptions: BTreeMap::new() }
    }

    /// Starts or extends the subscription of `peer`. If its class is full, the registered peer with
    /// the lowest rank is evicted. A guest evicts no peer, since it can generate keys for free.
    pub fn renew_subscription(
        &mut self,
        peer: ValidatorId,
        priority: SubscriberPriority,
        now: Duration,
        expiry: Duration,
    ) {
        self.subscriptions.retain(|_, subscription| now < subscription.expiry);
        let hash = hash_parts("dervanta/subscriber-rank", &[&self.seed.0, &peer.0.to_be_bytes()]);
        self.subscriptions.insert(peer, Subscription { expiry, rank: (priority, hash) });
        let class = self.subscriptions.iter().filter(|&(&id, _)| is_guest(id) == is_guest(peer));
        if class.clone().count() > MAX_SUBSCRIBERS_PER_CLASS
            && let Some((&lowest_peer, _)) = class.min_by_key(|(_, subscription)| subscription.rank)
        {
            self.remove_peer(if is_guest(peer) { peer } else { lowest_peer });
        }
    }

    pub fn remove_peer(&mut self, peer: ValidatorId) {
        self.subscriptions.remove(&peer);
    }

    pub fn list_peers(&self, now: Duration) -> Vec<ValidatorId> {
        let subscriptions = self.subscriptions.iter();
        subscriptions
            .filter_map(|(&peer, subscription)| (now < subscription.expiry).then_some(peer))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::SubscriberPriority::Observer;
    use super::*;
    use crate::FIRST_GUEST_ID;

    #[test]
    fn bounds_guests_separately_and_frees_expired_subscriptions() {
        let [start, expiry, later_expiry] = [0, 1, 2].map(Duration::from_secs);
        let mut subscribers = Subscribers::new(Hash::ZERO);
        for id in (FIRST_GUEST_ID.0..).take(100).chain([7]) {
            subscribers.renew_subscription(ValidatorId(id), Observer, start, expiry);
        }
        let peers = subscribers.list_peers(start);
        assert_eq!((peers.len(), peers[0]), (MAX_SUBSCRIBERS_PER_CLASS + 1, ValidatorId(7)));

        subscribers.renew_subscription(ValidatorId(u32::MAX), Observer, expiry, later_expiry);
        assert_eq!(subscribers.list_peers(expiry), [ValidatorId(u32::MAX)]);
    }

    #[test]
    fn last_of_32_peers_with_equal_priority_is_accepted_at_half_of_the_nodes() {
        let is_accepted = |&seed: &u8| {
            let mut subscribers = Subscribers::new(Hash([seed; 32]));
            for peer in (0..32).map(ValidatorId) {
                subscribers.renew_subscription(peer, Observer, Duration::ZERO, Duration::MAX);
            }
            subscribers.list_peers(Duration::ZERO).contains(&ValidatorId(31))
        };
        let node_count = (0..200).filter(is_accepted).count();
        assert!((75..=125).contains(&node_count), "accepted at {node_count} of 200 nodes");
    }
}
