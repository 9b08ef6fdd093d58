//! Spreads requests of similar size over untrusted peers.
//!
//! A request is never cancelled: once it is overdue, another peer may be asked as well, and the
//! first answer counts. The timeout follows the median latency, and the number of open requests
//! shrinks when latency rises, so a slow downlink causes no repeated traffic.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dervanta_types::ValidatorId;

const LATENCY_SAMPLE_COUNT: usize = 15;
/// A request is overdue after this many median latencies.
const TIMEOUT_FACTOR: u32 = 3;
/// With two requests, one peer that stalls does not look like a dead link.
const MIN_WINDOW: usize = 2;
/// This many unanswered requests do not fill a downlink.
const MAX_IDLE_REQUEST_COUNT: usize = 3;
/// Open requests at a peer whose last request succeeded, and at any other.
const PROVEN_PEER_WINDOW: u32 = 4;
const UNPROVEN_PEER_WINDOW: u32 = 2;
/// Every faulty validator can offer itself, but only 30% of the peers that the node chose are
/// faulty. Any other peer therefore ranks as if it had caused this many timeouts.
const UNSOLICITED_TIMEOUT_COUNT: u32 = 8;

/// The bounds of a [`Scheduler`], which depend on the size of a response.
#[derive(Debug, Clone, Copy)]
pub struct SchedulerConfig {
    /// The timeout before any response.
    pub initial_timeout: Duration,
    /// The least timeout.
    pub min_timeout: Duration,
    /// The least timeout of a request for which the downlink cannot explain a delay: a later one has
    /// been answered, or few are open. It has no effect above the other requests' timeout.
    pub min_early_timeout: Duration,
    /// The greatest timeout.
    pub max_timeout: Duration,
    /// A faster response allows one more open request, and a slower one up to one fewer.
    pub target_latency: Duration,
    /// Open requests before any response.
    pub initial_window: usize,
    /// The greatest number of open requests.
    pub max_window: usize,
}

/// A peer that may be asked.
#[derive(Debug, Clone, Copy)]
pub struct SourcePeer {
    /// The peer.
    pub peer: ValidatorId,
    /// Whether the node chose the peer.
    pub is_solicited: bool,
}

#[derive(Clone, Copy)]
struct PeerRecord {
    /// Latency of the last response, plus one timeout for each failure since.
    latency: Duration,
    window: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Open,
    /// The peer has refused. The key rests until this time, which bounds the rate of a search.
    Refused(Duration),
    Overdue,
}

struct Request {
    send_time: Duration,
    /// The scheduler's window at that time.
    window: usize,
    stage: Stage,
}

/// Tracks the requests for items that `Key` names.
pub struct Scheduler<Key> {
    config: SchedulerConfig,
    /// Orders equal peers differently on each node.
    seed: u64,
    requests: BTreeMap<Key, BTreeMap<ValidatorId, Request>>,
    peers: BTreeMap<ValidatorId, PeerRecord>,
    latencies: VecDeque<Duration>,
    median_latency: Duration,
    timeout: Duration,
    /// The send time of the newest request that has been answered.
    answered_send_time: Option<Duration>,
    window: usize,
    /// Time of the last response or backoff.
    feedback_time: Duration,
}

impl<Key: Ord + Copy> Scheduler<Key> {
    /// Returns a scheduler that knows no peer.
    pub fn new(config: SchedulerConfig, seed: u64) -> Self {
        Self {
            config,
            seed,
            requests: BTreeMap::new(),
            peers: BTreeMap::new(),
            latencies: VecDeque::new(),
            median_latency: config.initial_timeout / TIMEOUT_FACTOR,
            timeout: config.initial_timeout,
            answered_send_time: None,
            window: config.initial_window,
            feedback_time: Duration::ZERO,
        }
    }

    /// Returns the requests to send for `missing_keys`, which are in order of urgency.
    pub fn poll_requests<Sources: Iterator<Item = SourcePeer>>(
        &mut self,
        now: Duration,
        missing_keys: impl Iterator<Item = Key>,
        iter_sources: impl Fn(Key) -> Sources,
    ) -> Vec<(ValidatorId, Key)> {
        self.mark_overdue_requests(now);
        let mut open_counts = BTreeMap::<_, u32>::new();
        self.iter_pending().for_each(|(peer, _)| *open_counts.entry(peer).or_default() += 1);
        let free_count = self.window.saturating_sub(self.iter_pending().count());
        let mut new_requests = Vec::new();
        // Keys whose best source is busy are skipped, and a snapshot has thousands.
        for key in missing_keys.take(4 * self.config.max_window) {
            if new_requests.len() == free_count {
                break;
            }
            let mut requests = self.requests.get(&key).into_iter().flat_map(BTreeMap::values);
            if requests.all(|request| request.stage == Stage::Overdue)
                && let Some(peer) = self.choose_peer(iter_sources(key), &open_counts)
            {
                let request = Request { send_time: now, window: self.window, stage: Stage::Open };
                self.requests.entry(key).or_default().insert(peer, request);
                *open_counts.entry(peer).or_default() += 1;
                new_requests.push((peer, key));
            }
        }
        new_requests
    }

    /// Returns when the next request becomes overdue.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.iter_pending().map(|(_, deadline)| deadline).min()
    }

    /// Returns whether `peer` was asked for `key`, however long ago, and has not answered.
    pub fn is_requested(&self, peer: ValidatorId, key: Key) -> bool {
        let request = self.requests.get(&key).and_then(|requests| requests.get(&peer));
        request.is_some_and(|request| !matches!(request.stage, Stage::Refused(_)))
    }

    /// Records that `peer` has sent the item of `key`.
    pub fn record_delivery(&mut self, now: Duration, peer: ValidatorId, key: Key) {
        let request = self.requests.remove(&key).and_then(|mut requests| requests.remove(&peer));
        let Some(Request { send_time, window, .. }) = request else { return };
        self.answered_send_time = self.answered_send_time.max(Some(send_time));
        let (latency, config) = (now.saturating_sub(send_time), self.config);
        self.peers.insert(peer, PeerRecord { latency, window: PROVEN_PEER_WINDOW });
        self.latencies.truncate(LATENCY_SAMPLE_COUNT - 1);
        self.latencies.push_front(latency);
        let mut latencies = Vec::from(self.latencies.clone());
        self.median_latency = *latencies.select_nth_unstable(self.latencies.len() / 2).1;
        self.timeout =
            (TIMEOUT_FACTOR * self.median_latency).clamp(config.min_timeout, config.max_timeout);
        let window = if latency <= config.target_latency {
            self.window + 1
        } else {
            // By Little's law, this window has the target latency at the observed throughput.
            (window as f64 * config.target_latency.div_duration_f64(latency)) as usize
        };
        let window = window.clamp(self.window - 1, self.window + 1);
        self.window = window.clamp(MIN_WINDOW, config.max_window);
        self.feedback_time = now;
    }

    /// Records that `peer` does not hold the item of `key`.
    pub fn record_refusal(&mut self, now: Duration, peer: ValidatorId, key: Key) {
        let request = self.requests.get_mut(&key).and_then(|requests| requests.get_mut(&peer));
        if let Some(request) = request.filter(|request| request.stage == Stage::Open) {
            request.stage = Stage::Refused(now + self.config.min_timeout / 4);
            self.feedback_time = now;
            self.demote_peer(peer);
        }
    }

    /// Ranks `peer` as if one more of its requests had timed out.
    pub fn demote_peer(&mut self, peer: ValidatorId) {
        let latency = self.get_peer_record(peer).latency + self.timeout;
        self.peers.insert(peer, PeerRecord { latency, window: UNPROVEN_PEER_WINDOW });
    }

    /// Forgets the requests to `peer`, and demotes it if one was open.
    pub fn fail_requests(&mut self, peer: ValidatorId) {
        if self.iter_pending().any(|(other_peer, _)| other_peer == peer) {
            self.demote_peer(peer);
        }
        self.retain_requests(|other_peer, _| other_peer != peer);
    }

    /// Forgets the requests that `is_needed` rejects.
    pub fn retain_requests(&mut self, is_needed: impl Fn(ValidatorId, Key) -> bool) {
        self.requests.retain(|&key, requests| {
            requests.retain(|&peer, _| is_needed(peer, key));
            !requests.is_empty()
        });
    }

    /// Returns the peer and the deadline of each request that is not overdue.
    fn iter_pending(&self) -> impl Iterator<Item = (ValidatorId, Duration)> {
        let (requests, timeouts) = (self.requests.values().flatten(), self.compute_timeouts());
        requests.filter_map(move |(&peer, request)| Some((peer, timeouts.get_deadline(request)?)))
    }

    fn compute_timeouts(&self) -> Timeouts {
        let latency_count = if self.latencies.is_empty() { 1 } else { TIMEOUT_FACTOR };
        let early_timeout =
            (latency_count * self.median_latency).max(self.config.min_early_timeout);
        let is_link_idle = self.requests.values().flatten().nth(MAX_IDLE_REQUEST_COUNT).is_none();
        Timeouts {
            timeout: self.timeout,
            early_timeout: early_timeout.min(self.timeout),
            max_early_send_time: if is_link_idle {
                Some(Duration::MAX)
            } else {
                self.answered_send_time
            },
        }
    }

    fn mark_overdue_requests(&mut self, now: Duration) {
        let (mut late_peers, mut is_link_silent) = (Vec::new(), false);
        let timeouts = self.compute_timeouts();
        for (&peer, request) in self.requests.values_mut().flatten() {
            if timeouts.get_deadline(request).is_some_and(|deadline| deadline <= now)
                && std::mem::replace(&mut request.stage, Stage::Overdue) == Stage::Open
            {
                late_peers.push(peer);
                is_link_silent |= self.feedback_time <= request.send_time;
            }
        }
        late_peers.into_iter().for_each(|peer| self.demote_peer(peer));
        if is_link_silent {
            self.timeout = (2 * self.timeout).min(self.config.max_timeout);
            self.window = (self.window / 2).max(MIN_WINDOW);
            self.feedback_time = now;
        }
    }

    /// Returns the source that would answer first. If that one is busy, waiting for it is faster.
    fn choose_peer(
        &self,
        sources: impl Iterator<Item = SourcePeer>,
        open_counts: &BTreeMap<ValidatorId, u32>,
    ) -> Option<ValidatorId> {
        let candidates = sources.map(|SourcePeer { peer, is_solicited }| {
            let record = self.get_peer_record(peer);
            let open_count = open_counts.get(&peer).copied().unwrap_or(0);
            let penalty_count = if is_solicited { 0 } else { UNSOLICITED_TIMEOUT_COUNT };
            let delay =
                record.latency * (open_count + 1) + self.config.initial_timeout * penalty_count;
            let order = (u64::from(peer.0) + 1).wrapping_mul(self.seed | 1);
            (delay, open_count, order, (open_count < record.window).then_some(peer))
        });
        candidates.min()?.3
    }

    fn get_peer_record(&self, peer: ValidatorId) -> PeerRecord {
        let default = PeerRecord { latency: self.median_latency, window: UNPROVEN_PEER_WINDOW };
        self.peers.get(&peer).copied().unwrap_or(default)
    }
}

#[derive(Clone, Copy)]
struct Timeouts {
    timeout: Duration,
    /// Applies to the requests that were sent by `max_early_send_time`.
    early_timeout: Duration,
    max_early_send_time: Option<Duration>,
}

impl Timeouts {
    fn get_deadline(&self, request: &Request) -> Option<Duration> {
        let is_early = Some(request.send_time) <= self.max_early_send_time;
        match request.stage {
            Stage::Open if is_early => Some(request.send_time + self.early_timeout),
            Stage::Open => Some(request.send_time + self.timeout),
            Stage::Refused(retry_time) => Some(retry_time),
            Stage::Overdue => None,
        }
    }
}
