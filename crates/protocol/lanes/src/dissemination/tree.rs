//! The node's parent in the push tree of each lane.
//!
//! Trees are not computed. A node subscribes to the peer that served its pulls, so they form from
//! the roots outward, repair themselves, and outlive terms.

use std::time::Duration;

use dervanta_types::{LANE_COUNT, ValidatorId};

use crate::Content;
use crate::environment::Environment;

const _: () = assert!(LANE_COUNT <= u8::BITS as usize);

/// A feed that misses this many consecutive batches is replaced. One miss is usually a lost packet.
const MAX_MISS_COUNT: u32 = 2;
/// A fallback parent serves for this many network delays, and then a preferred one is tried.
const FALLBACK_PARENT_DELAY_COUNT: u32 = 20;

/// Where the node gets one lane from.
#[derive(Clone, Copy)]
struct Feed {
    /// `None` at a root, and before the first pull.
    parent: Option<ValidatorId>,
    miss_count: u32,
    start_time: Duration,
}

impl Feed {
    /// Takes the next peer that serves a pull as its parent.
    const DETACHED: Self =
        Self { parent: None, miss_count: MAX_MISS_COUNT, start_time: Duration::ZERO };
}

pub(super) struct Trees {
    feeds: [Feed; LANE_COUNT],
}

impl Trees {
    pub fn new() -> Self {
        Self { feeds: [Feed::DETACHED; LANE_COUNT] }
    }

    pub fn is_parent(&self, lane: u8, peer: ValidatorId) -> bool {
        self.feeds[usize::from(lane)].parent == Some(peer)
    }

    /// Records that the first copy of a batch came from its producer, whole or in stripes.
    pub fn record_direct_delivery(
        &mut self,
        env: &mut Environment,
        lane: u8,
        producer: ValidatorId,
    ) {
        if self.is_parent(lane, producer) {
            return self.record_push(env, lane, producer, true);
        }
        self.set_feed(env, lane, Feed { miss_count: 0, ..Feed::DETACHED });
    }

    /// Records a push from `peer`, which is not the producer.
    pub fn record_push(
        &mut self,
        env: &mut Environment,
        lane: u8,
        peer: ValidatorId,
        is_first: bool,
    ) {
        let feed = &mut self.feeds[usize::from(lane)];
        let age = env.get_time() - feed.start_time;
        if feed.parent != Some(peer) {
            self.send_subscription(env, peer);
        } else if age > FALLBACK_PARENT_DELAY_COUNT * env.limits.delay
            && env.is_fallback_parent(peer)
        {
            self.set_feed(env, lane, Feed::DETACHED);
        } else if is_first {
            feed.miss_count = 0;
        }
    }

    /// Records that the first copy of a batch came from the neighbour `peer` on request.
    pub fn record_pull(&mut self, env: &mut Environment, lane: u8, peer: ValidatorId) {
        let (feed, now) = (&mut self.feeds[usize::from(lane)], env.get_time());
        // A new parent cannot push what it got before the subscription arrived.
        if feed.parent.is_some() && now < feed.start_time + env.limits.delay / 2 {
            return;
        }
        feed.miss_count += 1;
        if feed.miss_count >= MAX_MISS_COUNT {
            self.set_feed(env, lane, Feed { parent: Some(peer), miss_count: 0, start_time: now });
        }
    }

    pub fn remove_peer(&mut self, peer: ValidatorId) {
        for feed in self.feeds.iter_mut().filter(|feed| feed.parent == Some(peer)) {
            *feed = Feed::DETACHED;
        }
    }

    fn set_feed(&mut self, env: &mut Environment, lane: u8, feed: Feed) {
        let old_parent = std::mem::replace(&mut self.feeds[usize::from(lane)], feed).parent;
        for peer in old_parent.filter(|_| old_parent != feed.parent).into_iter().chain(feed.parent)
        {
            self.send_subscription(env, peer);
        }
    }

    fn send_subscription(&self, env: &mut Environment, peer: ValidatorId) {
        let feeds = self.feeds.iter().enumerate().filter(|(_, feed)| feed.parent == Some(peer));
        let lanes = feeds.map(|(lane, _)| 1 << lane).sum();
        env.send_message(&[peer], Vec::new(), Content::Subscription(lanes));
    }
}
