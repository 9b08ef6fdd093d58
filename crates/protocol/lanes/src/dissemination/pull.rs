//! Decides when, and from whom, to request a batch that a peer has and no push has delivered.
//!
//! One request is outstanding for each batch. Timeouts follow each peer's response time, and all
//! waits grow while requests produce duplicates, so slowness does not multiply traffic.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::{TermId, ValidatorId};

use super::Delivery;
use crate::environment::Environment;

/// A term and a sequence number.
pub(super) type Position = (TermId, u32);

/// The two factors balance when one batch in eight arrives twice.
const DELAY_GROWTH: f64 = 1.2;
const DELAY_DECAY: f64 = 0.977;
/// Upper bound on the pull delay and on a peer's estimated response time, in network delays.
const MAX_DELAY_COUNT: u32 = 8;
/// The least pull delay is the network delay divided by this.
const MIN_DELAY_DIVISOR: u32 = 6;
/// A holder's *load* is its unanswered requests divided by this. The least loaded is asked first, so
/// a backlog spreads over all holders, and a request waits for few others.
const LOAD_STEP_COUNT: usize = 8;
const MAX_LOAD: usize = 3;
/// A late push counts for this many network delays.
const LATE_PUSH_DELAY_COUNT: u32 = 60;

#[derive(Default)]
struct MissingBatch {
    /// The peers that hold it, each with the time from which the pull delay runs.
    holders: BTreeMap<ValidatorId, Duration>,
    /// The number of requests to each peer. Holders take turns, whatever their response times.
    request_counts: BTreeMap<ValidatorId, u32>,
    /// The peer of the outstanding request, and its time.
    request: Option<(ValidatorId, Duration)>,
}

#[derive(Default)]
pub(super) struct Puller {
    missing_batches: BTreeMap<Position, MissingBatch>,
    /// The last request for each batch that has not arrived twice.
    last_requests: BTreeMap<Position, (ValidatorId, Duration)>,
    /// Smoothed response times. A timeout doubles one, so it is also the peer's record.
    response_times: BTreeMap<ValidatorId, Duration>,
    /// When each neighbour last pushed a batch that the node had already pulled.
    late_push_times: BTreeMap<ValidatorId, Duration>,
    /// Zero stands for the minimum.
    delay: Duration,
}

impl Puller {
    /// Returns how long a push may trail the first tip that names its batch.
    pub fn get_delay(&self, env: &Environment) -> Duration {
        self.delay.clamp(env.limits.delay / MIN_DELAY_DIVISOR, MAX_DELAY_COUNT * env.limits.delay)
    }

    /// Records that `peer` holds the batch at `position`, and may be asked `extra_delay` later than
    /// usual.
    pub fn add_holder(
        &mut self,
        env: &Environment,
        position: Position,
        peer: ValidatorId,
        extra_delay: Duration,
    ) {
        let holders = &mut self.missing_batches.entry(position).or_default().holders;
        let time = env.get_time() + extra_delay;
        holders.entry(peer).and_modify(|earlier| *earlier = time.min(*earlier)).or_insert(time);
    }

    /// Records the first copy of a batch.
    pub fn record_arrival(&mut self, env: &Environment, position: Position, peer: ValidatorId) {
        self.delay = self.get_delay(env).mul_f64(DELAY_DECAY);
        let request = self.missing_batches.remove(&position).and_then(|missing| missing.request);
        if let Some(request) = request {
            self.measure_response(env, request, peer);
        }
    }

    /// Records a further copy from `peer`. At most one counts for each requested batch.
    pub fn record_duplicate(
        &mut self,
        env: &Environment,
        position: Position,
        peer: ValidatorId,
        delivery: Delivery,
    ) {
        if let Some(request) = self.last_requests.remove(&position) {
            self.delay = self.get_delay(env).mul_f64(DELAY_GROWTH);
            if delivery == Delivery::Response {
                self.measure_response(env, request, peer);
            } else if env.is_neighbour(peer) {
                self.late_push_times.insert(peer, env.get_time());
            }
        }
    }

    /// Rises geometrically from the least delay, while at most a quarter of the neighbours have
    /// pushed late, to the greatest at three quarters.
    fn compute_confirmed_delay(&self, env: &Environment) -> Duration {
        let neighbour_count = env.mesh_peers.len().max(env.sources.len()).max(1);
        let fraction = self.late_push_times.len() as f64 / neighbour_count as f64;
        let exponent = (2.0 * fraction - 0.5).clamp(0.0, 1.0);
        let max_factor = f64::from(MIN_DELAY_DIVISOR * MAX_DELAY_COUNT);
        (env.limits.delay / MIN_DELAY_DIVISOR).mul_f64(max_factor.powf(exponent))
    }

    fn measure_response(
        &mut self,
        env: &Environment,
        (asked_peer, request_time): (ValidatorId, Duration),
        peer: ValidatorId,
    ) {
        if asked_peer == peer {
            let estimate = estimate_response_time(&self.response_times, env, peer);
            self.response_times.insert(peer, (estimate + (env.get_time() - request_time)) / 2);
        }
    }

    /// Returns the requests that are due.
    pub fn poll_requests(&mut self, env: &mut Environment) -> Vec<(ValidatorId, Position)> {
        let (delay, now) = (self.get_delay(env), env.get_time());
        // Faulty peers can cause duplicates at will, so the delay applies only as far as many
        // neighbours or the holder's own response time confirm it.
        let confirmed_delay = self.compute_confirmed_delay(env);
        let limit_delay = |response_time: Duration| delay.min(confirmed_delay.max(response_time));
        let (mut requests, mut outstanding_counts) = (Vec::new(), BTreeMap::<_, usize>::new());
        for (peer, _) in self.missing_batches.values().filter_map(|missing| missing.request) {
            *outstanding_counts.entry(peer).or_default() += 1;
        }
        for (&position, missing) in &mut self.missing_batches {
            missing.holders.retain(|&peer, _| env.is_reachable(peer));
            let (mut best, mut best_idle) = (None, None);
            for (&peer, &start_time) in &missing.holders {
                let load = outstanding_counts.get(&peer).unwrap_or(&0) / LOAD_STEP_COUNT;
                // Each poll visits up to a window of each term, most of which waits for a holder.
                if load >= MAX_LOAD && missing.request.is_none() {
                    continue;
                }
                let estimate = estimate_response_time(&self.response_times, env, peer);
                if env.clock.has_reached(start_time + limit_delay(estimate)) {
                    let request_count = missing.request_counts.get(&peer).copied();
                    best = best.into_iter().chain([(request_count, estimate, peer)]).min();
                    if load < MAX_LOAD {
                        best_idle = best_idle
                            .into_iter()
                            .chain([(request_count, load, estimate, peer)])
                            .min();
                    }
                }
            }
            if let Some((peer, request_time)) = missing.request {
                // A peer with a bad record cannot make the node wait for longer than a good one.
                let estimate = estimate_response_time(&self.response_times, env, peer);
                let expected_time = best.map_or(estimate, |(_, other, _)| estimate.min(2 * other));
                let deadline = request_time + 2 * expected_time + limit_delay(expected_time);
                if env.is_reachable(peer) && !env.clock.has_reached(deadline) {
                    continue;
                }
                // Requests that time out together count once.
                let estimate =
                    estimate.max(deadline - request_time).min(MAX_DELAY_COUNT * env.limits.delay);
                outstanding_counts.entry(peer).and_modify(|count| *count -= 1);
                self.response_times.insert(peer, estimate);
            }
            missing.request = best_idle.map(|(.., peer)| (peer, now));
            if let Some((.., peer)) = best_idle {
                *outstanding_counts.entry(peer).or_default() += 1;
                *missing.request_counts.entry(peer).or_default() += 1;
                missing.holders.remove(&peer);
                self.last_requests.insert(position, (peer, now));
                requests.push((peer, position));
            }
        }
        requests
    }

    /// Forgets the positions that fail `is_pending`, and the peers that are not connected.
    pub fn retain_positions(&mut self, env: &Environment, is_pending: impl Fn(&Position) -> bool) {
        self.missing_batches.retain(|position, _| is_pending(position));
        self.last_requests.retain(|position, _| is_pending(position));
        let max_age = LATE_PUSH_DELAY_COUNT * env.limits.delay;
        self.late_push_times.retain(|_, time| env.get_time() - *time < max_age);
        self.response_times.retain(|&peer, _| env.is_neighbour(peer) || env.is_reachable(peer));
    }
}

fn estimate_response_time(
    response_times: &BTreeMap<ValidatorId, Duration>,
    env: &Environment,
    peer: ValidatorId,
) -> Duration {
    let get_default = || env.limits.delay / if env.is_remote(peer) { 2 } else { 8 };
    response_times.get(&peer).copied().unwrap_or_else(get_default)
}
