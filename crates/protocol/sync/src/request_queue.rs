//! Paces the responses to peers' requests, for each peer and in total.
//!
//! The peer that has cost the least recently is served first, so a newcomer precedes any number of
//! peers that flood. Guests have a share of their own. So do grid neighbours, and the peers to which
//! this server is assigned, since thousands of faulty peers can each have a cost of zero.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_overlay::{FIRST_GUEST_ID, UNREGISTERED_ID, is_guest, list_line_peers};
use dervanta_types::ValidatorId;

use crate::assigned_servers::is_assigned;

/// 42% of a 100 Mbit/s uplink.
pub(crate) const TOTAL_BYTES_PER_SECOND: u64 = 5 << 20;
pub(crate) const PEER_BYTES_PER_SECOND: u64 = 3 << 20;
/// Charged for a smaller response, so that the byte rates also bound the request rate.
const MIN_COST_BYTES: u64 = 16 << 10;
/// A further request replaces the peer's oldest.
const MAX_PEER_REQUEST_COUNT: usize = 8;
/// The requester has asked another peer by then.
pub(crate) const REQUEST_LIFETIME: Duration = Duration::from_secs(20);
/// While both wait, registered peers get this many bytes for each byte of the guests.
const REGISTERED_WEIGHT: u64 = 3;
/// All recent costs are halved when their sum reaches this much for each waiting peer.
const HALVING_BYTES_PER_PEER: u64 = 32 << 20;
/// Indices into `reserved_shares`.
const NEIGHBOUR_SHARE_INDEX: usize = 0;
const ASSIGNED_SHARE_INDEX: usize = 1;
/// A reserved share gets this many bytes for each byte of the registered peers after it.
const RESERVED_WEIGHTS: [u64; 2] = [1, 3];
/// A peer gets no further response while this many bytes of earlier ones wait in its send queue.
pub(crate) const MAX_UNSENT_BYTES: usize = 4 << 20;
/// Time after which the send queue of such a peer is checked again.
const UNSENT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A share of the rate that some registered peers use in round-robin order.
#[derive(Default)]
struct ReservedShare {
    peers: BTreeSet<ValidatorId>,
    /// Bytes that `peers` may get before the turn of the registered peers after this share.
    credit_bytes: u64,
    last_peer: Option<ValidatorId>,
}

/// The unanswered requests of all peers.
pub struct RequestQueue<Request> {
    /// Each request with its expiry. No queue is empty.
    requests: BTreeMap<ValidatorId, VecDeque<(Request, Duration)>>,
    recent_costs: BTreeMap<ValidatorId, u64>,
    /// Bytes that registered peers may get before it is the guests' turn.
    registered_credit_bytes: u64,
    reserved_shares: [ReservedShare; 2],
    /// The reserved share to which the last popped request is charged.
    charged_share_index: Option<usize>,
    local_id: ValidatorId,
    validator_count: usize,
    ready_time: Duration,
    peer_ready_times: BTreeMap<ValidatorId, Duration>,
}

impl<Request> Default for RequestQueue<Request> {
    fn default() -> Self {
        let (requests, recent_costs, ready_time, peer_ready_times) = Default::default();
        Self {
            requests,
            recent_costs,
            registered_credit_bytes: 0,
            reserved_shares: Default::default(),
            charged_share_index: None,
            local_id: UNREGISTERED_ID,
            validator_count: 0,
            ready_time,
            peer_ready_times,
        }
    }
}

impl<Request> RequestQueue<Request> {
    /// Sets the neighbours to the row and the column of `local_id` in the grid of `validators`.
    pub fn update_neighbours(&mut self, validators: &[ValidatorId], local_id: ValidatorId) {
        let lines = list_line_peers(validators, local_id).unwrap_or_default();
        self.reserved_shares[NEIGHBOUR_SHARE_INDEX].peers = lines.into_iter().flatten().collect();
        (self.local_id, self.validator_count) = (local_id, validators.len());
    }

    /// Queues a `request` of `peer`, which has `identity_key` if it is in the registry.
    pub fn push_request(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        identity_key: Option<Ed25519PublicKey>,
        request: Request,
    ) {
        let assigned_peers = &mut self.reserved_shares[ASSIGNED_SHARE_INDEX].peers;
        if identity_key.is_some_and(|key| is_assigned(&key, self.local_id, self.validator_count)) {
            assigned_peers.insert(peer);
        }
        if is_guest(peer) && !self.recent_costs.contains_key(&peer) {
            // A new key costs nothing, so a new guest starts behind those that wait.
            let guests = self.requests.range(FIRST_GUEST_ID..);
            let cost_bytes = guests.map(|(&guest, _)| self.get_recent_cost(guest)).max();
            self.recent_costs.insert(peer, cost_bytes.unwrap_or(0));
        }
        let requests = self.requests.entry(peer).or_default();
        if requests.len() == MAX_PEER_REQUEST_COUNT {
            requests.pop_front();
        }
        requests.push_back((request, now + REQUEST_LIFETIME));
    }

    /// Postpones the requests of the peers that have not read their earlier responses.
    /// `get_unsent_bytes` returns the size of those that wait in a peer's send queue.
    pub fn defer_slow_peers(
        &mut self,
        now: Duration,
        get_unsent_bytes: impl Fn(ValidatorId) -> usize,
    ) {
        if now < self.ready_time {
            return;
        }
        for &peer in
            self.requests.keys().filter(|&&peer| get_unsent_bytes(peer) >= MAX_UNSENT_BYTES)
        {
            let ready_time = self.peer_ready_times.entry(peer).or_default();
            *ready_time = (now + UNSENT_POLL_INTERVAL).max(*ready_time);
        }
    }

    /// Returns a request that may be answered now. The caller then calls [`Self::charge_response`].
    pub fn pop_request(&mut self, now: Duration) -> Option<(ValidatorId, Request)> {
        if now < self.ready_time {
            return None;
        }
        self.requests.retain(|_, requests| {
            requests.retain(|&(_, expiry)| now < expiry);
            !requests.is_empty()
        });
        self.reserved_shares[ASSIGNED_SHARE_INDEX]
            .peers
            .retain(|peer| self.requests.contains_key(peer));
        self.peer_ready_times.retain(|_, time| now < *time);
        let is_guest_turn = self.registered_credit_bytes == 0;
        let peer = (self.requests.keys().copied())
            .filter(|peer| !self.peer_ready_times.contains_key(peer))
            .min_by_key(|&peer| (is_guest(peer) != is_guest_turn, self.get_recent_cost(peer)))?;
        let reserved_turn = self.find_reserved_turn().filter(|_| !is_guest(peer));
        self.charged_share_index = reserved_turn.map(|(index, _)| index);
        let peer = reserved_turn.map_or(peer, |(_, peer)| peer);
        let requests = self.requests.get_mut(&peer)?;
        let (request, _) = requests.pop_front()?;
        if requests.is_empty() {
            self.requests.remove(&peer);
        }
        Some((peer, request))
    }

    /// Charges `peer` for the bytes of a response, and for the work that it took.
    pub fn charge_response(&mut self, now: Duration, peer: ValidatorId, cost_bytes: usize) {
        let cost_bytes = MIN_COST_BYTES.max(cost_bytes as u64);
        let get_end_time = |rate| now + Duration::from_secs_f64(cost_bytes as f64 / rate as f64);
        self.ready_time = get_end_time(TOTAL_BYTES_PER_SECOND);
        self.peer_ready_times.insert(peer, get_end_time(PEER_BYTES_PER_SECOND));
        self.registered_credit_bytes = match is_guest(peer) {
            true => REGISTERED_WEIGHT * cost_bytes,
            false => self.registered_credit_bytes.saturating_sub(cost_bytes),
        };
        if let Some(index) = self.charged_share_index {
            let share = &mut self.reserved_shares[index];
            share.credit_bytes = share.credit_bytes.saturating_sub(cost_bytes);
            share.last_peer = Some(peer);
        }
        if !is_guest(peer) {
            let earlier_count = self.charged_share_index.unwrap_or(RESERVED_WEIGHTS.len());
            for (share, weight) in
                self.reserved_shares[..earlier_count].iter_mut().zip(RESERVED_WEIGHTS)
            {
                share.credit_bytes = weight * cost_bytes;
            }
        }
        *self.recent_costs.entry(peer).or_default() += cost_bytes;
        let halving_bytes = HALVING_BYTES_PER_PEER * (self.requests.len() as u64 + 1);
        if self.recent_costs.values().sum::<u64>() >= halving_bytes {
            self.recent_costs.values_mut().for_each(|cost_bytes| *cost_bytes /= 2);
            self.recent_costs.retain(|_, cost_bytes| *cost_bytes >= MIN_COST_BYTES);
        }
    }

    /// Returns when the next request may be answered, or `None` if the queue is empty.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        let get_ready_time = |peer| self.peer_ready_times.get(peer).copied().unwrap_or_default();
        Some(self.requests.keys().map(get_ready_time).min()?.max(self.ready_time))
    }

    /// Returns the index of the first reserved share with credit and a ready peer, and its next peer.
    fn find_reserved_turn(&self) -> Option<(usize, ValidatorId)> {
        let is_ready = |peer: &ValidatorId| {
            self.requests.contains_key(peer) && !self.peer_ready_times.contains_key(peer)
        };
        let shares = self.reserved_shares.iter().enumerate();
        shares.filter(|(_, share)| share.credit_bytes > 0).find_map(|(index, share)| {
            let peers = share.peers.iter().copied().filter(is_ready);
            Some((index, peers.min_by_key(|&peer| (Some(peer) <= share.last_peer, peer))?))
        })
    }

    fn get_recent_cost(&self, peer: ValidatorId) -> u64 {
        self.recent_costs.get(&peer).copied().unwrap_or(0)
    }
}
