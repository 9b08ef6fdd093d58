//! Applies the [`TrafficLimits`] to the messages that a node exchanges with each peer.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_overlay::{BAN_DURATION, BanCause, TokenBucket, is_registered};
use dervanta_types::ValidatorId;

use super::limits::{
    BULK_RESPONSE_TIMEOUT, INITIAL_SENDER_BURST, MAX_PAUSE_DURATION, MIN_SUSPENSION_DURATION,
    PEER_DISCARD_BYTES, SENDER_BURST, SHARED_DISCARD_BYTES, TrafficLimits,
};
use crate::wire::PeerMessage;

const PRUNING_INTERVAL: Duration = Duration::from_secs(1);

/// How a node stops reading from a peer whose bytes it has discarded. Neither proves a fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Throttle {
    /// The connection stays open, and is not read for this long.
    Pause(Duration),
    /// The connection closes, and no other is accepted for this long.
    Suspend(Duration),
}

/// A bucket for each peer and kind of message.
type KindBuckets = BTreeMap<(ValidatorId, &'static str), TokenBucket>;

/// A peer's use of the shared budget.
#[derive(Default)]
struct Debt {
    bucket: TokenBucket,
    first_pause_time: Option<Duration>,
}

/// The traffic of one node. Each `now` is the time since its start.
pub struct TrafficMeter {
    limits: TrafficLimits,
    sent: KindBuckets,
    received: KindBuckets,
    /// Each peer's own allowance of discarded bytes.
    allowances: BTreeMap<ValidatorId, TokenBucket>,
    /// The peers beyond their allowance that are not suspended. Each gets an equal part of the shared budget.
    debts: BTreeMap<ValidatorId, Debt>,
    suspension_ends: BTreeMap<ValidatorId, Duration>,
    /// When each registered peer was last asked for a `Bulk` message.
    request_times: BTreeMap<ValidatorId, Duration>,
    /// The same for any seed, whose response can arrive under the ID of a validator. So can the
    /// response to an earlier process, and the time is therefore zero at first.
    seed_request_time: Duration,
    next_pruning_time: Duration,
}

impl TrafficMeter {
    /// Returns the meter of a node that has exchanged no message.
    pub fn new(limits: TrafficLimits) -> Self {
        Self {
            limits,
            sent: BTreeMap::new(),
            received: BTreeMap::new(),
            allowances: BTreeMap::new(),
            debts: BTreeMap::new(),
            suspension_ends: BTreeMap::new(),
            request_times: BTreeMap::new(),
            seed_request_time: Duration::ZERO,
            next_pruning_time: Duration::ZERO,
        }
    }

    /// Returns those of `recipients` to which `message`, of `size_bytes`, may go, and charges them.
    pub fn admit_recipients(
        &mut self,
        recipients: &[ValidatorId],
        message: &PeerMessage,
        size_bytes: usize,
        now: Duration,
    ) -> Vec<ValidatorId> {
        self.prune_peers(now);
        let cost = self.limits.compute_send_cost(message, size_bytes);
        let mut initial_bucket = TokenBucket::default();
        initial_bucket.charge_cost(SENDER_BURST - INITIAL_SENDER_BURST, Duration::ZERO);
        let admit_peer = |&peer: &ValidatorId| {
            if message.expects_bulk_response() && is_registered(peer) {
                self.request_times.insert(peer, now);
            } else if message.expects_bulk_response() {
                self.seed_request_time = now;
            }
            let bucket = self.sent.entry((peer, message.get_kind())).or_insert(initial_bucket);
            take_tokens(bucket, cost, SENDER_BURST, now)
        };
        recipients.iter().copied().filter(admit_peer).collect()
    }

    /// Charges `peer` for `message`, of `size_bytes`. Fails if no correct peer can have sent so much.
    pub fn charge_sender(
        &mut self,
        peer: ValidatorId,
        message: &PeerMessage,
        size_bytes: usize,
        now: Duration,
    ) -> Result<(), BanCause> {
        self.prune_peers(now);
        let (kind, limits) = (message.get_kind(), self.limits);
        let bucket = self.received.entry((peer, kind)).or_default();
        let cost = limits.compute_receive_cost(message, size_bytes);
        if take_tokens(bucket, cost, limits.compute_receiver_burst(message), now) {
            return Ok(());
        }
        // The messages that are still queued must not each cause a ban.
        *bucket = TokenBucket::default();
        Err(BanCause::ExcessiveRate { kind })
    }

    /// Returns whether no request explains a `Bulk` message from `peer`.
    pub fn is_unsolicited(&self, peer: ValidatorId, now: Duration) -> bool {
        let request_time = self.request_times.get(&peer).copied().unwrap_or_default();
        is_registered(peer)
            && now > request_time.max(self.seed_request_time) + BULK_RESPONSE_TIMEOUT
    }

    /// Charges `peer` for `size_bytes` that the node has discarded. Returns `None` if reading may
    /// continue, or if `peer` is already suspended.
    pub fn charge_discard(
        &mut self,
        peer: ValidatorId,
        size_bytes: usize,
        now: Duration,
    ) -> Option<Throttle> {
        let period = self.limits.get_discard_period();
        let compute_cost = |period_bytes: u32, peer_count: usize| {
            period.mul_f64(size_bytes as f64 * peer_count as f64 / f64::from(period_bytes))
        };
        let allowance = self.allowances.entry(peer).or_default();
        let mut charged_allowance = *allowance;
        charged_allowance.charge_cost(compute_cost(PEER_DISCARD_BYTES, 1), now);
        if charged_allowance.has_tokens(self.limits.get_discard_burst(), now) {
            *allowance = charged_allowance;
            return None;
        }
        if self.suspension_ends.get(&peer).is_some_and(|&end| now < end) {
            return None;
        }
        let debtor_count = self.debts.len() + usize::from(!self.debts.contains_key(&peer));
        let debt = self.debts.entry(peer).or_default();
        let cost = compute_cost(SHARED_DISCARD_BYTES, debtor_count).min(BAN_DURATION);
        debt.bucket.charge_cost(cost, now);
        let delay = debt.bucket.get_ready_time(period).saturating_sub(now);
        if delay.is_zero() {
            return None;
        }
        // Endless short pauses would limit only the discarded part of what the peer sends.
        if now + delay <= *debt.first_pause_time.get_or_insert(now) + MAX_PAUSE_DURATION {
            return Some(Throttle::Pause(delay));
        }
        // Suspended peers return, so their number bounds the bytes of all reconnections.
        let total_cost =
            compute_cost(SHARED_DISCARD_BYTES, debtor_count + self.suspension_ends.len());
        let duration = delay.max(total_cost).clamp(MIN_SUSPENSION_DURATION, BAN_DURATION);
        self.debts.remove(&peer);
        self.suspension_ends.insert(peer, now + duration);
        Some(Throttle::Suspend(duration))
    }

    /// Forgets the buckets that are full, and the times that have no more effect.
    fn prune_peers(&mut self, now: Duration) {
        if now < self.next_pruning_time {
            return;
        }
        self.next_pruning_time = now + PRUNING_INTERVAL;
        let is_in_use = |bucket: &mut TokenBucket| !bucket.has_tokens(Duration::ZERO, now);
        for buckets in [&mut self.sent, &mut self.received] {
            buckets.retain(|_, bucket| is_in_use(bucket));
        }
        self.allowances.retain(|_, bucket| is_in_use(bucket));
        self.debts.retain(|_, debt| is_in_use(&mut debt.bucket));
        self.suspension_ends.retain(|_, end| now < *end);
        self.request_times.retain(|_, time| now <= *time + BULK_RESPONSE_TIMEOUT);
    }
}

/// Charges `cost` if `bucket` has tokens, and returns whether it had.
fn take_tokens(bucket: &mut TokenBucket, cost: Duration, burst: Duration, now: Duration) -> bool {
    let has_tokens = bucket.has_tokens(burst, now);
    if has_tokens {
        bucket.charge_cost(cost, now);
    }
    has_tokens
}
