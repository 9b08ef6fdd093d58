//! Endpoint health, selection and failover.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dervanta_ledger::Records;
use dervanta_types::api::ErrorCode;
use dervanta_types::{Height, RecordId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use crate::pacing::{FULL_WIDTH, wait_until};
use crate::read_permits::ReadPermits;
use crate::region_probe::{Probe, RegionIndices, group_by_region, probe_regions};
use crate::shared_reads::{ReadLock, SharedReads};
use crate::{ClientConfig, ClientError, NodeClient, NodeError};

/// Time for which an endpoint is avoided after a failure. It doubles with each further one.
const MIN_AVOIDANCE_TIME: Duration = Duration::from_secs(5);
const MAX_AVOIDANCE_TIME: Duration = Duration::from_secs(60);
/// Longest `Retry-After` that is honored, since a faulty node can name any time.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(2);
/// Minimum time between the starts of an operation's first two attempts. It then doubles.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Largest relative increase of a delay, so that requests that an overloaded node rejects
/// together do not return together.
const MAX_JITTER: f64 = 0.25;
/// Bounds on the number of attempts of one read, which is otherwise three for each endpoint.
const MIN_READ_ATTEMPT_COUNT: usize = 6;
const MAX_READ_ATTEMPT_COUNT: usize = 32;
/// Time without a response after which a read also starts at another node.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// Number of attempts that start within one read timeout if each node sends its answer slowly.
const SLOW_ATTEMPT_COUNT: u32 = 3;
/// Five random nodes are all faulty with probability `0.3^5`, or 0.24%.
const MAX_CONCURRENT_ATTEMPT_COUNT: usize = 5;
/// Maximum number of nodes that must repeat an unverifiable answer. Eight random nodes are all
/// faulty with probability `0.3^8`, below `10^-4`.
const MAX_CONFIRMATION_COUNT: usize = 8;
/// A survey of many endpoints raises its concurrency, so that it takes at most this many rounds.
const MAX_SURVEY_ROUND_COUNT: usize = 32;
/// Number of random endpoints that a selection tries before it scans all.
const SAMPLE_COUNT: usize = 8;
/// Time after which a node that denied having an index is asked again.
const INDEX_RECHECK_INTERVAL: Duration = Duration::from_secs(300);
/// Age after which a probe is repeated, since the client may have moved.
const MAX_PROBE_AGE: Duration = Duration::from_secs(60);
/// Age up to which calls start at the node that answered a probe, whose connection is open. Later
/// calls spread over its region.
const FRESH_PROBE_AGE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Health {
    failure_count: u32,
    avoided_until: Instant,
    retry_time: Instant,
    /// Until this time, a read prefers to start at another node.
    unresponsive_until: Instant,
    /// Until this time, the node's answer `not_indexed` is assumed to hold.
    unindexed_until: Instant,
}

/// A running attempt of a read.
struct ReadAttempt {
    endpoint_index: usize,
    start_time: Instant,
    /// Whether it exceeds the read's attempts, and so runs only beside one that does not.
    is_extra: bool,
}

/// The configured nodes, which share one connection pool.
pub(crate) struct Endpoints {
    /// The URLs and settings, which [`Self::reset_connections`] shares.
    templates: Arc<[NodeClient]>,
    pool: NodeClient,
    /// Each is created at its first use, because a send uses five of up to 10,000.
    nodes: Vec<OnceLock<Box<NodeClient>>>,
    health: Mutex<Vec<Health>>,
    /// The node that answered the last read, to which a connection is probably open.
    connected_index: Mutex<Option<usize>>,
    /// Unix time at which several nodes were last asked for their states. Concurrent calls share that.
    pub cross_check_time_ms: Mutex<u64>,
    /// Held during that check.
    pub cross_check_lock: ReadLock,
    regions: Arc<[RegionIndices]>,
    /// Concurrent calls share one probe.
    probe: tokio::sync::Mutex<Option<Probe>>,
    read_timeout: Duration,
    read_permits: ReadPermits,
    /// The reads of prechecks, by their record, `min_height` and `allow_stale`.
    pub record_reads: SharedReads<(RecordId, Height, bool), Records>,
}

impl Endpoints {
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        if config.endpoints.is_empty() {
            return Err(ClientError::NoEndpoints);
        }
        // A repeated URL must not count as a second confirmation.
        let mut seen_endpoints = HashSet::new();
        let templates: Arc<[_]> = (NodeClient::create_clients(&config.endpoints).into_iter())
            .filter(|node| seen_endpoints.insert(node.get_endpoint().to_owned()))
            .map(|node| node.with_timeout(config.request_timeout))
            .map(|node| node.with_observer(config.observer.clone()))
            .collect();
        let regions = group_by_region(templates.iter().map(NodeClient::get_region));
        Ok(Self::from_templates(templates[0].clone(), templates, regions, config.read_timeout))
    }

    /// Returns the same endpoints, without any connection or knowledge of their health.
    pub fn reset_connections(&self) -> Self {
        let pool = self.pool.with_short_lived_pool();
        Self::from_templates(pool, self.templates.clone(), self.regions.clone(), self.read_timeout)
    }

    fn from_templates(
        pool: NodeClient,
        templates: Arc<[NodeClient]>,
        regions: Arc<[RegionIndices]>,
        read_timeout: Duration,
    ) -> Self {
        let now = Instant::now();
        let health = Health {
            failure_count: 0,
            avoided_until: now,
            retry_time: now,
            unresponsive_until: now,
            unindexed_until: now,
        };
        Self {
            health: Mutex::new(vec![health; templates.len()]),
            nodes: vec![OnceLock::new(); templates.len()],
            connected_index: Mutex::default(),
            cross_check_time_ms: Mutex::default(),
            cross_check_lock: ReadLock::default(),
            probe: tokio::sync::Mutex::default(),
            regions,
            templates,
            pool,
            read_timeout,
            read_permits: ReadPermits::default(),
            record_reads: SharedReads::default(),
        }
    }

    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_node(&self, endpoint_index: usize) -> &NodeClient {
        let create_node = || Box::new(self.templates[endpoint_index].with_pool_of(&self.pool));
        self.nodes[endpoint_index].get_or_init(create_node)
    }

    /// Returns the number of distinct nodes that must refuse a transaction: more than 30% of them,
    /// and at least two if there are two.
    pub fn get_confirmation_count(&self) -> usize {
        (self.nodes.len() * 3 / 10 + 1).clamp(2, MAX_CONFIRMATION_COUNT).min(self.nodes.len())
    }

    /// Records that the node was the first to prove an outcome.
    pub fn record_success(&self, endpoint_index: usize) {
        self.health.lock()[endpoint_index].failure_count = 0;
    }

    /// Avoids the node for a time.
    pub fn record_failure(&self, endpoint_index: usize, error: &NodeError) {
        let endpoint = self.get_node(endpoint_index).get_endpoint();
        // The debug format escapes the text that the node supplied.
        tracing::debug!(endpoint, ?error, "failing over");
        let now = Instant::now();
        let health = &mut self.health.lock()[endpoint_index];
        if let NodeError::Api { retry_after: Some(delay), .. }
        | NodeError::Http { retry_after: Some(delay), .. } = error
        {
            health.retry_time = now + MAX_RETRY_AFTER.min(*delay);
        }
        // Concurrent requests that fail together count as one failure.
        if health.avoided_until <= now {
            health.avoided_until =
                now + compute_backoff(MIN_AVOIDANCE_TIME, MAX_AVOIDANCE_TIME, health.failure_count);
            health.failure_count = health.failure_count.saturating_add(1);
        }
    }

    /// Performs [`Self::record_failure`] for the endpoint of `node`.
    pub fn record_node_failure(&self, node: &NodeClient, error: &NodeError) {
        let mut endpoints = self.nodes.iter().map(|entry| Some(entry.get()?.get_endpoint()));
        let index = endpoints.position(|endpoint| endpoint == Some(node.get_endpoint()));
        self.record_failure(index.expect("node is one of the endpoints"), error);
    }

    /// Returns up to `count` random endpoints of the nearest region that have not failed recently,
    /// starting with one to which a connection is open. It probes the regions if necessary.
    async fn sample_near_indices(
        &self,
        count: usize,
        connected_index: Option<usize>,
    ) -> Vec<usize> {
        if self.regions.is_empty() {
            return Vec::new();
        }
        let sample_indices = |probe: &Probe| {
            let Some((winner, region)) = &probe.winner else { return Vec::new() };
            let (now, health) = (Instant::now(), self.health.lock());
            let mut candidates = region.to_vec();
            candidates.retain(|&index| {
                health[index].avoided_until.max(health[index].unresponsive_until) <= now
            });
            let first_index =
                (probe.end_time.elapsed() < FRESH_PROBE_AGE).then_some(*winner).or(connected_index);
            let mut indices =
                Vec::from_iter(candidates.extract_if(.., |index| Some(*index) == first_index));
            indices.extend(candidates.sample(&mut rand::rng(), count - indices.len()));
            indices
        };
        let mut last_probe = self.probe.lock().await;
        if let Some(probe) = &*last_probe {
            let indices = sample_indices(probe);
            let max_age = if indices.is_empty() { MIN_AVOIDANCE_TIME } else { MAX_PROBE_AGE };
            if probe.end_time.elapsed() < max_age {
                return indices;
            }
        }
        let request = |index| async move { self.get_node(index).get_status().await.map(drop) };
        sample_indices(last_probe.insert(probe_regions(&self.regions, request).await))
    }

    /// Starts the attempts of a send. Unless the caller names a node, they start in the nearest
    /// region, or else at the node that answered the last read, which saves the TCP and TLS
    /// handshakes. Only one send gets that node, so that a large load stays spread.
    pub async fn start_send_rotation(&self, first_endpoint_index: Option<usize>) -> Rotation<'_> {
        if first_endpoint_index.is_some() {
            return self.start_rotation(first_endpoint_index);
        }
        let connected_index = self.connected_index.lock().take();
        let near_indices = self.sample_near_indices(FULL_WIDTH, connected_index).await;
        let rotation = self.start_rotation(connected_index.filter(|_| near_indices.is_empty()));
        Rotation { near_indices: near_indices.into(), ..rotation }
    }

    /// Starts the sequence of attempts of one operation.
    pub fn start_rotation(&self, first_endpoint_index: Option<usize>) -> Rotation<'_> {
        Rotation {
            endpoints: self,
            near_indices: VecDeque::new(),
            first_index: first_endpoint_index.map(|index| index % self.nodes.len()),
            is_tried: vec![false; self.nodes.len()],
            is_excluded: vec![false; self.nodes.len()],
            is_hedged: true,
            has_timeout: true,
            attempt_count: 0,
            next_attempt_time: Instant::now(),
        }
    }

    async fn start_read_rotation(&self) -> Rotation<'_> {
        if let Some(index) = self.sample_near_indices(1, None).await.pop() {
            return self.start_rotation(Some(index));
        }
        let (now, health) = (Instant::now(), self.health.lock());
        let indices = (0..health.len()).filter(|&index| health[index].unresponsive_until <= now);
        self.start_rotation(indices.choose(&mut rand::rng()))
    }

    /// Calls `read` on one node after another, and returns the first success. While no
    /// running attempt has a response, another starts after each [`HEDGE_DELAY`].
    pub async fn read_with_failover<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        self.read_in_rotation(self.start_read_rotation().await, self.read_timeout, read).await
    }

    /// Runs `read` once few such reads run. `read` must not call it again.
    ///
    /// The read has a task of its own, which is cancelled with the call. A caller that stops polling,
    /// such as a buffered stream, would otherwise keep the permit from all others.
    pub async fn read_in_turn<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl Future<Output = Result<T, ClientError>> + Send + 'static,
    ) -> Result<T, ClientError> {
        let (endpoints, mut task) = (self.clone(), JoinSet::new());
        task.spawn(
            async move { endpoints.read_permits.run_read(endpoints.read_timeout, read).await },
        );
        task.join_all().await.pop().expect("the set has one task")
    }

    /// Performs [`Self::read_with_failover`] with `read_timeout` instead of the configured one.
    /// Only a slow attempt makes it hedge, since that duplicates a long download.
    pub async fn read_within<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        read_timeout: Duration,
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        let rotation = Rotation { is_hedged: false, ..self.start_read_rotation().await };
        self.read_in_rotation(rotation, read_timeout, read).await
    }

    /// Like [`Self::read_with_failover`], but tries the nodes that had no index last.
    pub async fn read_from_index<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        self.read_in_rotation(self.start_index_rotation(), self.read_timeout, read).await
    }

    /// Performs [`Self::read_from_index`] with `read_timeout` instead of the configured one.
    pub async fn read_from_index_within<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        read_timeout: Duration,
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        self.read_in_rotation(self.start_index_rotation(), read_timeout, read).await
    }

    /// Performs [`Self::read_from_index`] without a total timeout, for a `read` of a bounded number of
    /// pages. Another node starts beside it after each `hedge_interval`.
    pub async fn read_pages_from_index<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        hedge_interval: Duration,
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        let rotation = Rotation { has_timeout: false, ..self.start_index_rotation() };
        let read_timeout = hedge_interval.saturating_mul(SLOW_ATTEMPT_COUNT);
        self.read_in_rotation(rotation, read_timeout, read).await
    }

    fn start_index_rotation(&self) -> Rotation<'_> {
        Rotation { is_tried: self.get_unindexed_flags(Instant::now()), ..self.start_rotation(None) }
    }

    /// Repeats `fetch_page` within the read timeout while its node is overloaded or unreachable, since
    /// another node would start at the first page.
    pub async fn retry_page<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        fetch_page: impl Fn() -> F,
    ) -> Result<T, NodeError> {
        let (start_time, mut failure_count) = (Instant::now(), 0);
        loop {
            let result = fetch_page().await;
            let retry_after = match &result {
                Err(
                    NodeError::Api { status: 429 | 502..=504, retry_after, .. }
                    | NodeError::Http { status: 429 | 502..=504, retry_after },
                ) => retry_after.unwrap_or_default().min(MAX_RETRY_AFTER),
                Err(NodeError::Transport(_)) => Duration::ZERO,
                _ => return result,
            };
            if start_time.elapsed() >= self.read_timeout {
                return result;
            }
            let backoff = compute_backoff(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL, failure_count);
            tokio::time::sleep(add_jitter(backoff.max(retry_after))).await;
            failure_count += 1;
        }
    }

    /// Calls `open` on one node after another, without a timeout. It fails only once every node has
    /// refused permanently, since one that is unavailable may be the only archive.
    pub async fn open_stream<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        open: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        use ErrorCode::{InvalidRequest, NotIndexed, Pruned};
        let (open, refusing_endpoints) = (&open, &Mutex::new(HashSet::new()));
        let read = |node: &'a NodeClient| async move {
            open(node).await.inspect_err(|error| {
                if matches!(error.get_code(), Some(Pruned | NotIndexed | InvalidRequest)) {
                    refusing_endpoints.lock().insert(node.get_endpoint());
                }
            })
        };
        loop {
            let result = self.read_with_failover(read).await;
            if result.is_ok() || refusing_endpoints.lock().len() == self.count_nodes() {
                return result;
            }
            tokio::time::sleep(add_jitter(MAX_RETRY_INTERVAL)).await;
        }
    }

    /// Calls `read` once on each node that may have an index, until `is_sufficient` accepts the
    /// successful results or the read timeout ends. The order is random, and a result counts only
    /// once all earlier attempts have ended, so that a faulty node gains nothing by answering first.
    /// An attempt stops counting towards the concurrency limit after [`HEDGE_DELAY`].
    pub async fn survey_indexes<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        read: impl Fn(&'a NodeClient) -> F,
        is_sufficient: impl Fn(&[&T]) -> bool,
    ) -> Vec<T> {
        let mut indices: Vec<_> =
            (self.get_unindexed_flags(Instant::now()).into_iter().enumerate())
                .filter_map(|(index, is_unindexed)| (!is_unindexed).then_some(index))
                .collect();
        indices.shuffle(&mut rand::rng());
        let max_concurrent_count =
            indices.len().div_ceil(MAX_SURVEY_ROUND_COUNT).max(MAX_CONCURRENT_ATTEMPT_COUNT);
        let (read, deadline) = (&read, Instant::now() + self.read_timeout);
        let mut attempts = FuturesUnordered::new();
        // The keys of both maps are attempt numbers.
        let (mut hedge_times, mut results) = (BTreeMap::new(), BTreeMap::new());
        let mut unasked_indices = indices.into_iter().enumerate();
        loop {
            let is_prefix_sufficient = |end: usize| {
                is_sufficient(&Vec::from_iter(results.range(..end).map(|(_, result)| result)))
            };
            if is_prefix_sufficient(hedge_times.keys().next().copied().unwrap_or(usize::MAX)) {
                break;
            }
            let (now, needs_results) = (Instant::now(), !is_prefix_sufficient(usize::MAX));
            if now >= deadline {
                break;
            }
            let recent_count = hedge_times.values().filter(|&&time| time > now).count();
            let start_count = if needs_results { max_concurrent_count - recent_count } else { 0 };
            for (number, index) in unasked_indices.by_ref().take(start_count) {
                hedge_times.insert(number, now + HEDGE_DELAY);
                attempts.push(async move { (number, index, read(self.get_node(index)).await) });
            }
            let hedge_time = hedge_times.values().copied().find(|&time| time > now);
            let wake_time = hedge_time.map_or(deadline, |time| time.min(deadline));
            let Ok(completion) = timeout_at(wake_time, attempts.next()).await else { continue };
            let Some((number, index, result)) = completion else { break };
            hedge_times.remove(&number);
            match result {
                Ok(value) => drop(results.insert(number, value)),
                Err(error) if error.get_code() == Some(ErrorCode::NotIndexed) => {
                    self.record_missing_index(index);
                }
                Err(error) if error.is_missing_data() => {}
                Err(error) => self.record_failure(index, &error),
            }
        }
        results.into_values().collect()
    }

    async fn read_in_rotation<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        mut rotation: Rotation<'a>,
        read_timeout: Duration,
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        let total_timeout = if rotation.has_timeout { read_timeout } else { Duration::MAX };
        let mut request_count = 0;
        let mut reported: Option<(usize, NodeError)> = None;
        let mut missing_count = 0;
        let (mut denying_indices, mut failures) = (HashSet::new(), Vec::new());
        let read = &read;
        let run_attempt = |endpoint_index: usize, start_time| async move {
            wait_until(start_time).await;
            (endpoint_index, read(self.get_node(endpoint_index)).await)
        };
        let attempts = async {
            let (mut running_attempts, mut results) = (Vec::new(), FuturesUnordered::new());
            loop {
                let mut hedge_time = Instant::now() + HEDGE_DELAY;
                let is_extra =
                    !rotation.has_read_attempts() || missing_count >= MAX_CONFIRMATION_COUNT;
                // Two nodes that fail late would otherwise restart each other forever.
                if is_extra && running_attempts.iter().all(|attempt: &ReadAttempt| attempt.is_extra)
                {
                    return None;
                }
                if running_attempts.is_empty()
                    || rotation.can_hedge(&running_attempts, read_timeout, is_extra)
                {
                    let busy_indices = Vec::from_iter(
                        running_attempts.iter().map(|attempt| attempt.endpoint_index),
                    );
                    let (endpoint_index, start_time) = rotation.schedule_attempt(&busy_indices);
                    running_attempts.push(ReadAttempt { endpoint_index, start_time, is_extra });
                    results.push(run_attempt(endpoint_index, start_time));
                    request_count += 1;
                    hedge_time = start_time + HEDGE_DELAY;
                }
                let Ok(completion) = timeout_at(hedge_time, results.next()).await else { continue };
                let (endpoint_index, result) = completion?;
                running_attempts.retain(|attempt| attempt.endpoint_index != endpoint_index);
                let error = match result {
                    Ok(value) => {
                        self.record_unresponsive_nodes(&running_attempts);
                        *self.connected_index.lock() = Some(endpoint_index);
                        return Some(value);
                    }
                    Err(error) => error,
                };
                if error.get_code() == Some(ErrorCode::NotIndexed) {
                    self.record_missing_index(endpoint_index);
                    rotation.exclude_endpoint(endpoint_index);
                } else if error.get_code() == Some(ErrorCode::Pruned) {
                    rotation.exclude_endpoint(endpoint_index);
                } else if error.is_missing_data() {
                    missing_count += 1;
                    denying_indices.insert(endpoint_index);
                } else {
                    self.record_failure(endpoint_index, &error);
                    failures.push((endpoint_index, error.clone()));
                }
                if reported.as_ref().is_none_or(|(_, old)| rank_error(&error) >= rank_error(old)) {
                    reported = Some((endpoint_index, error));
                }
            }
        };
        let result = timeout(total_timeout, attempts).await;
        // An endpoint that failed may have a block that the few denying endpoints lack.
        if matches!(reported, Some((_, NodeError::NoReceipt(..))))
            && denying_indices.len() < self.get_confirmation_count()
        {
            failures.retain(|(index, _)| !denying_indices.contains(index));
            reported = failures.into_iter().max_by_key(|(_, error)| rank_error(error)).or(reported);
        }
        match (result, reported) {
            (Ok(Some(value)), _) => Ok(value),
            (_, None) => Err(ClientError::Timeout(read_timeout)),
            (_, Some((endpoint_index, error))) => Err(ClientError::Exhausted {
                attempt_count: request_count,
                endpoint: self.get_node(endpoint_index).get_endpoint().to_owned(),
                error,
            }),
        }
    }

    fn record_missing_index(&self, endpoint_index: usize) {
        self.health.lock()[endpoint_index].unindexed_until =
            Instant::now() + INDEX_RECHECK_INTERVAL;
    }

    /// Returns for each endpoint whether it is assumed to have no index at `time`.
    fn get_unindexed_flags(&self, time: Instant) -> Vec<bool> {
        self.health.lock().iter().map(|health| health.unindexed_until > time).collect()
    }

    fn is_unresponsive(&self, attempt: &ReadAttempt) -> bool {
        !self.get_node(attempt.endpoint_index).has_responded_since(attempt.start_time)
    }

    /// Such a node may only be distant. Sends ignore the record, so that faulty nodes cannot attract
    /// their resends by answering quickly.
    fn record_unresponsive_nodes(&self, cancelled_attempts: &[ReadAttempt]) {
        let now = Instant::now();
        for attempt in cancelled_attempts {
            if attempt.start_time + HEDGE_DELAY <= now && self.is_unresponsive(attempt) {
                let health = &mut self.health.lock()[attempt.endpoint_index];
                health.unresponsive_until = now + MIN_AVOIDANCE_TIME;
            }
        }
    }
}

/// The order and pace in which one operation tries endpoints.
pub(crate) struct Rotation<'a> {
    endpoints: &'a Endpoints,
    /// The endpoints of the first attempts, which need no backoff.
    near_indices: VecDeque<usize>,
    first_index: Option<usize>,
    is_tried: Vec<bool>,
    is_excluded: Vec<bool>,
    is_hedged: bool,
    /// Whether a read ends at its timeout.
    has_timeout: bool,
    attempt_count: u32,
    next_attempt_time: Instant,
}

impl Rotation<'_> {
    /// Returns the index of the next endpoint, and the time at which the backoff and its
    /// `Retry-After` allow a request. `busy_indices` must leave an endpoint, and are not selected.
    ///
    /// Every endpoint is tried once before any is repeated, and those with recent failures last. Ties
    /// are random, so that the load of a failed range of nodes does not move to one neighbor.
    pub fn schedule_attempt(&mut self, busy_indices: &[usize]) -> (usize, Instant) {
        if let Some(endpoint_index) = self.near_indices.pop_front() {
            self.is_tried[endpoint_index] = true;
            return (endpoint_index, Instant::now());
        }
        busy_indices.iter().for_each(|&index| self.is_tried[index] = true);
        if !self.is_tried.contains(&false) {
            self.is_tried.clone_from(&self.is_excluded);
            busy_indices.iter().for_each(|&index| self.is_tried[index] = true);
        }
        let (endpoint_index, retry_time) = self.sample_endpoint();
        let now = Instant::now();
        let retry_delay = add_jitter(retry_time.saturating_duration_since(now));
        let start_time = self.next_attempt_time.max(now + retry_delay);
        self.is_tried[endpoint_index] = true;
        let backoff = compute_backoff(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL, self.attempt_count);
        self.next_attempt_time = start_time + add_jitter(backoff);
        self.attempt_count = self.attempt_count.saturating_add(1);
        (endpoint_index, start_time)
    }

    /// Returns the number of further attempts that go to the nearest region.
    pub fn count_near_nodes(&self) -> usize {
        self.near_indices.len()
    }

    /// Waits until the backoff allows the next attempt.
    pub async fn wait_for_backoff(&self) {
        wait_until(self.next_attempt_time).await;
    }

    fn count_eligible_endpoints(&self) -> usize {
        self.is_excluded.iter().filter(|&&is_excluded| !is_excluded).count()
    }

    fn has_read_attempts(&self) -> bool {
        let endpoint_count = self.count_eligible_endpoints();
        let max_attempt_count =
            (3 * endpoint_count).clamp(MIN_READ_ATTEMPT_COUNT, MAX_READ_ATTEMPT_COUNT);
        endpoint_count > 0 && (self.attempt_count as usize) < max_attempt_count
    }

    /// Returns whether a read may start an attempt in addition to `running_attempts`.
    fn can_hedge(
        &self,
        running_attempts: &[ReadAttempt],
        read_timeout: Duration,
        is_extra: bool,
    ) -> bool {
        let is_overdue = |attempt: &ReadAttempt| {
            attempt.start_time.elapsed() >= read_timeout / SLOW_ATTEMPT_COUNT
                || self.is_hedged && self.endpoints.is_unresponsive(attempt)
        };
        // Without a total timeout, one slow node could otherwise exclude all that have failed once.
        let can_repeat_endpoint = || {
            !self.has_timeout
                && self.next_attempt_time.elapsed() >= read_timeout / SLOW_ATTEMPT_COUNT
                && self.count_eligible_endpoints() > running_attempts.len()
        };
        running_attempts.len() < MAX_CONCURRENT_ATTEMPT_COUNT
            && (!is_extra && self.is_tried.contains(&false) || can_repeat_endpoint())
            && running_attempts.iter().all(is_overdue)
    }

    /// Drops an endpoint that does not serve the operation. Its attempt costs no backoff and does
    /// not count, so that a read finds the few nodes with an index or an archive among many.
    fn exclude_endpoint(&mut self, endpoint_index: usize) {
        self.is_excluded[endpoint_index] = true;
        self.attempt_count -= 1;
        self.next_attempt_time = Instant::now();
    }

    fn sample_endpoint(&mut self) -> (usize, Instant) {
        let now = Instant::now();
        let health = self.endpoints.health.lock();
        let is_healthy = |index: &usize| health[*index].avoided_until <= now;
        if let Some(index) = self.first_index.take().filter(is_healthy) {
            return (index, health[index].retry_time);
        }
        let untried = (0..health.len()).filter(|&index| !self.is_tried[index]);
        // An endpoint that keeps failing is probed by first attempts only. After an outage all
        // are avoided, and the failure count alone separates the faulty ones.
        let get_failure_count =
            |index: &usize| if self.attempt_count == 0 { 0 } else { health[*index].failure_count };
        // Most endpoints are of the best class, and rejection sampling spares three passes over all.
        let is_best = |index: &usize| {
            !self.is_tried[*index] && get_failure_count(index) == 0 && is_healthy(index)
        };
        if let Some(index) =
            (0..SAMPLE_COUNT).map(|_| rand::random_range(0..health.len())).find(is_best)
        {
            return (index, health[index].retry_time);
        }
        let min_failure_count = untried.clone().map(|index| get_failure_count(&index)).min();
        let untried = untried.filter(|index| Some(get_failure_count(index)) == min_failure_count);
        let endpoint_index = (untried.clone().filter(is_healthy).choose(&mut rand::rng()))
            .or_else(|| untried.choose(&mut rand::rng()))
            .expect("is_tried is reset when it holds no untried endpoint");
        (endpoint_index, health[endpoint_index].retry_time)
    }
}

fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(1.0 + rand::random_range(0.0..MAX_JITTER))
}

fn compute_backoff(minimum: Duration, maximum: Duration, exponent: u32) -> Duration {
    minimum.saturating_mul(2u32.saturating_pow(exponent)).min(maximum)
}

/// Ranks errors by how much they tell the caller. A failed read reports the highest.
fn rank_error(error: &NodeError) -> (u8, Option<Reverse<Height>>) {
    let class = match error {
        // A receipt without a state certificate outranks its denial by a node that lacks the block.
        NodeError::Api { status: 200, error, .. } if error.code == ErrorCode::NotFinal => 5,
        _ if error.get_first_height().is_some() => 3,
        _ if error.is_missing_data() => 4,
        NodeError::Verification(_) => 2,
        NodeError::Api { error, .. } if error.code != ErrorCode::NotIndexed => 1,
        _ => 0,
    };
    (class, error.get_first_height().map(Reverse))
}

#[cfg(test)]
mod tests {
    use dervanta_types::ChainId;

    use super::*;

    /// Surveys 100 endpoints. Only attempt 31 succeeds, and no other ends before it starts.
    async fn survey_unresponsive_nodes(read_timeout: Duration) -> Vec<usize> {
        let urls = (0..100).map(|index| format!("http://node.invalid/{index}")).collect();
        let config = ClientConfig { read_timeout, ..ClientConfig::new(urls, ChainId([0; 32])) };
        let (endpoints, attempt_count) = (Endpoints::new(&config).unwrap(), Mutex::new(0));
        let last_attempt = tokio::sync::Semaphore::new(0);
        let read = async |_| {
            *attempt_count.lock() += 1;
            if *attempt_count.lock() == 31 {
                last_attempt.close();
                return Ok(31);
            }
            last_attempt.acquire().await.unwrap_err();
            Err(NodeError::Http { status: 504, retry_after: None })
        };
        endpoints.survey_indexes(read, |results| !results.is_empty()).await
    }

    #[tokio::test]
    async fn survey_continues_past_unresponsive_nodes_until_its_timeout() {
        assert_eq!(survey_unresponsive_nodes(Duration::from_secs(60)).await, [31]);
        assert!(survey_unresponsive_nodes(HEDGE_DELAY).await.is_empty());
    }

    #[tokio::test]
    async fn read_starts_at_another_node_beside_a_slow_one() {
        let urls = (0..3).map(|index| format!("http://node.invalid/{index}")).collect();
        let endpoints = Endpoints::new(&ClientConfig::new(urls, ChainId([0; 32]))).unwrap();
        let attempt_count = Mutex::new(0);
        let read = async |_| {
            *attempt_count.lock() += 1;
            if *attempt_count.lock() == 1 {
                std::future::pending::<()>().await;
            }
            Ok(())
        };
        assert_eq!(endpoints.read_within(Duration::from_secs(6), read).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn read_of_pages_has_no_total_timeout() {
        let config = ClientConfig::new(vec!["http://node.invalid".into()], ChainId([0; 32]));
        let read = async |_| {
            tokio::time::sleep(100 * config.read_timeout).await;
            Ok(())
        };
        let endpoints = Endpoints::new(&config).unwrap();
        assert_eq!(endpoints.read_pages_from_index(config.read_timeout, read).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn read_of_pages_repeats_a_failed_node_beside_a_slow_one() {
        let urls = vec!["http://node.invalid/slow".into(), "http://node.invalid/correct".into()];
        let config = ClientConfig::new(urls, ChainId([0; 32]));
        let (endpoints, attempt_count) = (Endpoints::new(&config).unwrap(), Mutex::new(0));
        let read = async |node: &NodeClient| {
            if node.get_endpoint().ends_with("slow") {
                std::future::pending::<()>().await;
            }
            *attempt_count.lock() += 1;
            match *attempt_count.lock() {
                1..=20 => Err(NodeError::Transport("set by the test".into())),
                _ => Ok(()),
            }
        };
        let result = endpoints.read_pages_from_index(config.read_timeout, read);
        assert_eq!(timeout(100 * config.read_timeout, result).await, Ok(Ok(())));
    }

    #[tokio::test(start_paused = true)]
    async fn read_of_pages_ends_although_two_nodes_fail_late() {
        let urls = vec!["http://node.invalid/a".into(), "http://node.invalid/b".into()];
        let config = ClientConfig::new(urls, ChainId([0; 32]));
        let endpoints = Endpoints::new(&config).unwrap();
        let read = async |_: &NodeClient| {
            tokio::time::sleep(10 * config.read_timeout).await;
            Err::<(), _>(NodeError::Transport("set by the test".into()))
        };
        let result = endpoints.read_pages_from_index(config.read_timeout, read);
        let result = timeout(100 * config.read_timeout, result).await;
        assert!(matches!(result, Ok(Err(ClientError::Exhausted { .. }))), "{result:?}");
    }

    #[tokio::test]
    async fn denial_of_an_index_expires() {
        let config = ClientConfig::new(vec!["http://node.invalid".into()], ChainId([0; 32]));
        let endpoints = Endpoints::new(&config).unwrap();
        endpoints.record_missing_index(0);
        assert_eq!(endpoints.get_unindexed_flags(Instant::now()), [true]);
        assert_eq!(endpoints.get_unindexed_flags(Instant::now() + INDEX_RECHECK_INTERVAL), [false]);
    }

    #[tokio::test]
    async fn spreads_retries_after_a_common_rejection() {
        // The test only schedules attempts, and sends no request.
        let config = ClientConfig::new(vec!["http://node.invalid".into()], ChainId([0; 32]));
        let (endpoints, start_time) = (Endpoints::new(&config).unwrap(), Instant::now());
        let error = NodeError::Http { status: 429, retry_after: Some(MAX_RETRY_AFTER) };
        endpoints.record_failure(0, &error);
        let (mut delays, mut intervals) = (Vec::new(), Vec::new());
        for _ in 0..200 {
            let mut rotation = endpoints.start_rotation(None);
            let times: [_; 20] = std::array::from_fn(|_| rotation.schedule_attempt(&[]).1);
            delays.push((times[0] - start_time).as_millis());
            intervals.push((times[19] - times[18]).as_millis());
        }
        delays.sort_unstable();
        intervals.sort_unstable();
        assert!(delays[0] >= 2000 && delays[199] > delays[0] + 300, "{delays:?}");
        assert!((1000..1100).contains(&intervals[0]), "{intervals:?}");
        assert!((1150..=1250).contains(&intervals[199]), "{intervals:?}");
    }
}
