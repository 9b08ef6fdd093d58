//! The node's parent in the push tree of each lane.
//!
//! Trees are not computed. A node subscribes to the peer that served its pulls, so they form from
//! the roots outward, repair themselves, and outlive terms.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_overlay::TokenBucket;
use dervanta_types::{LANE_COUNT, ValidatorId};

use crate::Content;
use crate::environment::Environment;

const _: () = assert!(LANE_COUNT <= u8::BITS as usize);

/// A feed that misses this many consecutive batches is replaced. One miss is usually a lost packet.
const MAX_MISS_COUNT: u32 = 2;
/// A fallback parent serves for this many network delays, and then a preferred one is tried.
const FALLBACK_PARENT_DELAY_COUNT: u32 = 20;
/// The cost of replacing a parent in network delays: usually, in a pause, and in a congested lane.
const REPLACEMENT_COST: f64 = 0.5;
const PAUSED_REPLACEMENT_COST: f64 = 2.0;
const CONGESTED_REPLACEMENT_COST: f64 = 4.0;
/// The lanes share a budget for replacements, which saves up for this many network delays.
const REPLACEMENT_BURST_DELAY_COUNT: u32 = 8;
/// A parent's push of a batch that the node has already pulled counts for this many network delays.
const LATE_PUSH_DELAY_COUNT: u32 = 20;
/// A parent that has pushed nothing for this many network delays is silent rather than late.
const SILENCE_DELAY_COUNT: u32 = 4;
/// For this many network delays after a subscription, a push that it excludes counts as sent before.
const SUBSCRIPTION_DELAY_COUNT: u32 = 8;

/// Where the node gets one lane from.
#[derive(Clone, Copy)]
struct Feed {
    /// `None` at a root, and before the first pull.
    parent: Option<ValidatorId>,
    miss_count: u32,
    start_time: Duration,
    /// The time of the parent's last push, if it has sent one.
    push_time: Option<Duration>,
}

impl Feed {
    /// Takes the next peer that serves a pull as its parent.
    const DETACHED: Self = Self {
        parent: None,
        miss_count: MAX_MISS_COUNT,
        start_time: Duration::ZERO,
        push_time: None,
    };
}

pub(super) struct Trees {
    feeds: [Feed; LANE_COUNT],
    /// For each lane, the last parent that the node has left.
    previous_parents: [Option<ValidatorId>; LANE_COUNT],
    /// For each lane, until when a late push counts.
    late_push_end_times: [Duration; LANE_COUNT],
    /// Limits the replacements of parents.
    replacement_bucket: TokenBucket,
    /// The time of the last subscription to each connected peer.
    subscription_times: BTreeMap<ValidatorId, Duration>,
}

impl Trees {
    pub fn new() -> Self {
        Self {
            feeds: [Feed::DETACHED; LANE_COUNT],
            previous_parents: Default::default(),
            late_push_end_times: Default::default(),
            replacement_bucket: TokenBucket::default(),
            subscription_times: BTreeMap::new(),
        }
    }

    pub fn is_parent(&self, lane: u8, peer: ValidatorId) -> bool {
        self.feeds[usize::from(lane)].parent == Some(peer)
    }

    /// Returns whether the pushes of over half of the lanes have lately trailed the node's pulls.
    /// Further requests, statuses and subscriptions would then only add to the load.
    pub fn is_congested(&self, env: &Environment) -> bool {
        // No late push expires during a pause.
        let time = env.get_time() - env.get_pause_duration();
        self.late_push_end_times.iter().filter(|&&end_time| time < end_time).count()
            > LANE_COUNT / 2
    }

    /// Returns whether the trees are congested, and the parent of `lane` is not silent.
    pub fn is_lane_congested(&self, env: &Environment, lane: u8) -> bool {
        let Feed { parent, start_time, push_time, .. } = self.feeds[usize::from(lane)];
        let silence_time = push_time.unwrap_or(start_time) + SILENCE_DELAY_COUNT * env.limits.delay;
        parent.is_some() && env.get_time() < silence_time && self.is_congested(env)
    }

    /// Records that `peer` has pushed a batch that the node had already pulled. Any peer can do that
    /// at will, so it counts only from the parent, or from the one before it.
    pub fn record_late_push(&mut self, env: &Environment, lane: u8, peer: ValidatorId) {
        let index = usize::from(lane);
        let replacement_age = env.get_time() - self.feeds[index].start_time;
        let is_previous_parent = self.previous_parents[index] == Some(peer)
            && replacement_age < SUBSCRIPTION_DELAY_COUNT * env.limits.delay;
        if self.is_parent(lane, peer) || is_previous_parent {
            self.late_push_end_times[index] =
                env.get_time() + LATE_PUSH_DELAY_COUNT * env.limits.delay;
        }
    }

    fn has_recent_subscription(&self, env: &Environment, peer: ValidatorId) -> bool {
        let max_age = SUBSCRIPTION_DELAY_COUNT * env.limits.delay;
        self.subscription_times.get(&peer).is_some_and(|&time| env.get_time() < time + max_age)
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
            if !self.has_recent_subscription(env, peer) {
                self.send_subscription(env, peer);
            }
        } else if age > FALLBACK_PARENT_DELAY_COUNT * env.limits.delay
            && env.is_fallback_parent(peer)
        {
            self.set_feed(env, lane, Feed::DETACHED);
        } else {
            feed.push_time = Some(env.get_time());
            feed.miss_count = if is_first { 0 } else { feed.miss_count };
        }
    }

    /// Records that the first copy of a batch came from the neighbour `peer` on request.
    pub fn record_pull(&mut self, env: &mut Environment, lane: u8, peer: ValidatorId) {
        let is_congested = self.is_lane_congested(env, lane);
        let (feed, now) = (&mut self.feeds[usize::from(lane)], env.get_time());
        // A new parent cannot push what it got before the subscription arrived.
        if feed.parent.is_some() && now < feed.start_time + env.limits.delay / 2 {
            return;
        }
        feed.miss_count = feed.miss_count.saturating_add(1);
        // The pulls of a congested lane are rarely consecutive, and a faulty parent must not stay.
        if feed.miss_count < MAX_MISS_COUNT && !is_congested {
            return;
        }
        if feed.parent.is_some() {
            let cost = env.limits.delay.mul_f64(match (is_congested, env.get_pause_duration()) {
                (true, _) => CONGESTED_REPLACEMENT_COST,
                (false, Duration::ZERO) => REPLACEMENT_COST,
                (false, _) => PAUSED_REPLACEMENT_COST,
            });
            // A cheaper replacement may go deeper into debt, so congested lanes delay no repair.
            let burst = REPLACEMENT_BURST_DELAY_COUNT * env.limits.delay - 2 * cost;
            if !self.replacement_bucket.has_tokens(burst, now) {
                return;
            }
            self.replacement_bucket.charge_cost(cost, now);
        }
        self.set_feed(
            env,
            lane,
            Feed { parent: Some(peer), miss_count: 0, start_time: now, push_time: None },
        );
    }

    pub fn remove_peer(&mut self, peer: ValidatorId) {
        self.subscription_times.remove(&peer);
        for feed in self.feeds.iter_mut().filter(|feed| feed.parent == Some(peer)) {
            *feed = Feed::DETACHED;
        }
    }

    fn set_feed(&mut self, env: &mut Environment, lane: u8, feed: Feed) {
        let old_parent = std::mem::replace(&mut self.feeds[usize::from(lane)], feed).parent;
        if old_parent.is_some() {
            self.previous_parents[usize::from(lane)] = old_parent;
        }
        for peer in old_parent.filter(|_| old_parent != feed.parent).into_iter().chain(feed.parent)
        {
            self.send_subscription(env, peer);
        }
    }

    fn send_subscription(&mut self, env: &mut Environment, peer: ValidatorId) {
        if env.is_reachable(peer) {
            self.subscription_times.insert(peer, env.get_time());
        }
        let feeds = self.feeds.iter().enumerate().filter(|(_, feed)| feed.parent == Some(peer));
        let lanes = feeds.map(|(lane, _)| 1 << lane).sum();
        env.send_message(&[peer], Vec::new(), Content::Subscription(lanes));
    }
}
