//! Paces the responses to peers' requests, for each peer and in total.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dervanta_consensus::is_guest;
use dervanta_types::ValidatorId;

use super::environment::REQUEST_TIMEOUT;
use super::message::Request;

/// 42% of a 100 Mbit/s uplink.
pub(super) const TOTAL_BYTES_PER_SECOND: u64 = 5 << 20;
pub(super) const PEER_BYTES_PER_SECOND: u64 = 3 << 20;
/// Charged for a smaller response, so that the byte rates also bound the request rate.
const MIN_RESPONSE_BYTES: usize = 32 << 10;
const MAX_PEER_REQUEST_COUNT: usize = 4;
const MAX_REQUEST_COUNT: usize = 256;
/// Guests leave the rest of the queue to registered peers.
const MAX_GUEST_REQUEST_COUNT: usize = 64;

/// Requests in order of arrival, with guests last. A peer that is at its rate delays no other.
#[derive(Default)]
pub(super) struct RequestQueue {
    requests: VecDeque<(ValidatorId, Request, Duration)>,
    ready_time: Duration,
    peer_ready_times: BTreeMap<ValidatorId, Duration>,
}

impl RequestQueue {
    /// Queues `request`, or drops it if the queue or the peer's quota is full.
    pub fn push_request(&mut self, now: Duration, peer: ValidatorId, request: Request) {
        let max_count = if is_guest(peer) { MAX_GUEST_REQUEST_COUNT } else { MAX_REQUEST_COUNT };
        if self.requests.len() < max_count
            && self.requests.iter().filter(|entry| entry.0 == peer).count() < MAX_PEER_REQUEST_COUNT
        {
            self.requests.push_back((peer, request, now + REQUEST_TIMEOUT));
        }
    }

    /// Returns a request that may be answered now. The caller then calls [`Self::charge_response`].
    pub fn pop_request(&mut self, now: Duration) -> Option<(ValidatorId, Request)> {
        self.requests.retain(|&(.., deadline)| now < deadline);
        self.peer_ready_times.retain(|_, time| now < *time);
        let peers = self.requests.iter().map(|entry| entry.0).enumerate();
        let ready_peers = peers.filter(|&(_, peer)| self.get_ready_time(peer) <= now);
        let (index, _) = ready_peers.min_by_key(|&(_, peer)| is_guest(peer))?;
        self.requests.remove(index).map(|(peer, request, _)| (peer, request))
    }

    pub fn charge_response(&mut self, now: Duration, peer: ValidatorId, size_bytes: usize) {
        let size_bytes = size_bytes.max(MIN_RESPONSE_BYTES) as f64;
        let get_end_time = |rate: u64| now + Duration::from_secs_f64(size_bytes / rate as f64);
        self.ready_time = get_end_time(TOTAL_BYTES_PER_SECOND);
        self.peer_ready_times.insert(peer, get_end_time(PEER_BYTES_PER_SECOND));
    }

    /// Returns when the next request may be answered, or `None` if the queue is empty.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.requests.iter().map(|entry| self.get_ready_time(entry.0)).min()
    }

    fn get_ready_time(&self, peer: ValidatorId) -> Duration {
        self.ready_time.max(self.peer_ready_times.get(&peer).copied().unwrap_or_default())
    }
}
