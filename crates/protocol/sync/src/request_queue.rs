//! Paces the responses to peers' requests, for each peer and in total.
//!
//! The peer that has cost the least recently is served first, so any number of peers that flood
//! delay a newcomer by one response. Guests have a share of their own. So do grid neighbours while
//! the queue is congested, since thousands of faulty peers can each have a cost of zero.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use dervanta_overlay::{FIRST_GUEST_ID, is_guest, list_line_peers};
use dervanta_types::ValidatorId;

/// 42% of a 100 Mbit/s uplink.
pub(crate) const TOTAL_BYTES_PER_SECOND: u64 = 5 << 20;
pub(crate) const PEER_BYTES_PER_SECOND: u64 = 3 << 20;
/// Charged for a smaller response, so that the byte rates also bound the request rate.
const MIN_COST_BYTES: u64 = 16 << 10;
/// A further request replaces the peer's oldest.
const MAX_PEER_REQUEST_COUNT: usize = 8;
/// The requester has asked another peer by then.
const REQUEST_LIFETIME: Duration = Duration::from_secs(20);
/// While both wait, registered peers get this many bytes for each byte of the guests.
const REGISTERED_WEIGHT: u64 = 3;
/// All recent costs are halved when their sum reaches this much for each waiting peer.
const HALVING_BYTES_PER_PEER: u64 = 32 << 20;
/// While more registered peers wait, grid neighbours get at least half of their bytes.
const MAX_UNCONGESTED_PEER_COUNT: usize = 32;
/// A peer gets no further response while this many bytes of earlier ones wait in its send queue.
pub(crate) const MAX_UNSENT_BYTES: usize = 4 << 20;
/// Time after which the send queue of such a peer is checked again.
const UNSENT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The unanswered requests of all peers.
pub struct RequestQueue<Request> {
    /// Each request with its expiry. No queue is empty.
    requests: BTreeMap<ValidatorId, VecDeque<(Request, Duration)>>,
    recent_costs: BTreeMap<ValidatorId, u64>,
    /// Bytes that registered peers may get before it is the guests' turn.
    registered_credit_bytes: u64,
    neighbours: BTreeSet<ValidatorId>,
    /// Bytes that `neighbours` may get before the next response in order of recent cost.
    neighbour_credit_bytes: u64,
    /// The round-robin cursor over `neighbours`.
    last_neighbour: Option<ValidatorId>,
    /// Whether the last popped request is charged to `neighbour_credit_bytes`.
    is_neighbour_turn: bool,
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
            neighbours: BTreeSet::new(),
            neighbour_credit_bytes: 0,
            last_neighbour: None,
            is_neighbour_turn: false,
            ready_time,
            peer_ready_times,
        }
    }
}

impl<Request> RequestQueue<Request> {
    /// Sets the neighbours to the row and the column of `local_id` in the grid of `validators`.
    pub fn update_neighbours(&mut self, validators: &[ValidatorId], local_id: ValidatorId) {
        let lines = list_line_peers(validators, local_id).unwrap_or_default();
        self.neighbours = lines.into_iter().flatten().collect();
    }

    /// Queues a `request` of `peer`.
    pub fn push_request(&mut self, now: Duration, peer: ValidatorId, request: Request) {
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
        self.peer_ready_times.retain(|_, time| now < *time);
        let is_guest_turn = self.registered_credit_bytes == 0;
        let peer = (self.requests.keys().copied())
            .filter(|peer| !self.peer_ready_times.contains_key(peer))
            .min_by_key(|&peer| (is_guest(peer) != is_guest_turn, self.get_recent_cost(peer)))?;
        let neighbour = self.find_next_neighbour().filter(|_| !is_guest(peer));
        self.is_neighbour_turn = neighbour.is_some();
        self.last_neighbour = neighbour.or(self.last_neighbour);
        let peer = neighbour.unwrap_or(peer);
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
        if self.is_neighbour_turn {
            self.neighbour_credit_bytes = self.neighbour_credit_bytes.saturating_sub(cost_bytes);
        } else if !is_guest(peer) {
            self.neighbour_credit_bytes = cost_bytes;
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

    /// Returns the next ready neighbour in round-robin order, if the queue is congested and the
    /// neighbours have credit.
    fn find_next_neighbour(&self) -> Option<ValidatorId> {
        let mut registered_peers = self.requests.range(..FIRST_GUEST_ID);
        let is_congested = registered_peers.nth(MAX_UNCONGESTED_PEER_COUNT).is_some();
        if !is_congested || self.neighbour_credit_bytes == 0 {
            return None;
        }
        (self.neighbours.iter().copied())
            .filter(|peer| {
                self.requests.contains_key(peer) && !self.peer_ready_times.contains_key(peer)
            })
            .min_by_key(|&peer| (Some(peer) <= self.last_neighbour, peer))
    }

    fn get_recent_cost(&self, peer: ValidatorId) -> u64 {
        self.recent_costs.get(&peer).copied().unwrap_or(0)
    }
}
