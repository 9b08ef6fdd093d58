//! Limits the bytes with which a node answers the requests of all peers together.
//!
//! Each class of peer has one pool for batches and one for headers and artifacts, so a flood uses up
//! only its own. Half of a pool's burst is reserved for the peers that stay within their share.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_overlay::TokenBucket;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{MAX_BATCH_BYTES, ValidatorId};

use crate::Message;

/// With the default network delay, the six pools together carry 25 Mbit/s.
const POOL_BYTES_PER_DELAY: u32 = 2 * MAX_BATCH_BYTES as u32;
/// A pool may run this many network delays ahead of its sustained rate.
const BURST_DELAY_COUNT: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PeerClass {
    Neighbour,
    OtherRegistered,
    Guest,
}

#[derive(Default)]
struct Pool {
    bucket: TokenBucket,
    /// The peers that have lately used their share. The shares sum to half of the pool's rate.
    shares: BTreeMap<ValidatorId, TokenBucket>,
    next_pruning_time: Duration,
}

/// The pools, by the peer's class and by whether the response is a batch.
#[derive(Default)]
pub(crate) struct ResponseBudget(BTreeMap<(PeerClass, bool), Pool>);

impl ResponseBudget {
    /// Charges for `response`, and returns whether `peer` may be sent it.
    pub fn charge_response(
        &mut self,
        peer: ValidatorId,
        class: PeerClass,
        response: &Message,
        network_delay: Duration,
        now: Duration,
    ) -> bool {
        let pool = self.0.entry((class, matches!(response, Message::Batch(_)))).or_default();
        if now >= pool.next_pruning_time {
            pool.next_pruning_time = now + network_delay;
            pool.shares.retain(|_, share| !share.has_tokens(Duration::ZERO, now));
        }
        let burst = BURST_DELAY_COUNT * network_delay;
        let has_share = pool.shares.get(&peer).is_none_or(|share| share.has_tokens(burst / 2, now));
        if !pool.bucket.has_tokens(if has_share { burst } else { burst / 2 }, now) {
            return false;
        }
        let cost = network_delay * get_encoded_size(response) as u32 / POOL_BYTES_PER_DELAY;
        pool.bucket.charge_cost(cost, now);
        if has_share {
            let share_count = pool.shares.len() as u32 + 1;
            pool.shares.entry(peer).or_default().charge_cost(2 * share_count * cost, now);
        }
        true
    }
}
