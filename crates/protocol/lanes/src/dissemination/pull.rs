//! Decides when, and from whom, to request a batch that a peer has and no push has delivered.
//!
//! One request is outstanding for each batch. Timeouts follow each peer's response time, and all
//! waits grow while requests produce duplicates, so slowness does not multiply traffic.
//!
//! A poll visits only the batches whose timer has expired, or whose holder has room for a request.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use dervanta_types::{LANE_COUNT, LaneSegment, TermId, ValidatorId};

use super::Delivery;
use super::tree::Trees;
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
/// The least pull delay in a congested lane is one network delay, and up to this many in a pause.
const MAX_CONGESTED_DELAY_COUNT: u32 = 4;
/// After this many network delays without a request in a congested lane, one has the usual delay. It
/// shows whether the pushes are still late, and finds a faster parent.
const TRIAL_DELAY_COUNT: u32 = 8;

#[derive(Default)]
struct MissingBatch {
    /// The peers that hold it, each with the time from which the pull delay runs.
    holders: BTreeMap<ValidatorId, Duration>,
    /// The number of requests to each peer. Holders take turns, whatever their response times.
    request_counts: BTreeMap<ValidatorId, u32>,
    /// The peer of the outstanding request, and its time.
    request: Option<(ValidatorId, Duration)>,
    /// Its key in [`Puller::timers`].
    poll_time: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Puller {
    missing_batches: BTreeMap<Position, MissingBatch>,
    timers: BTreeSet<(Duration, Position)>,
    /// The number of outstanding requests to each peer.
    outstanding_counts: BTreeMap<ValidatorId, usize>,
    /// For each peer, the batches that were due while it had [`MAX_LOAD`]. No set is empty.
    waiting_positions: BTreeMap<ValidatorId, BTreeSet<Position>>,
    /// The last request for each batch that has not arrived twice.
    last_requests: BTreeMap<Position, (ValidatorId, Duration)>,
    /// For each term, the end sequence of the last segment that a chosen block lacked, and the time
    /// of that fetch.
    chosen_segments: BTreeMap<TermId, (u32, Duration)>,
    /// Smoothed response times. A timeout doubles one, so it is also the peer's record.
    response_times: BTreeMap<ValidatorId, Duration>,
    /// When each neighbour last pushed a batch that the node had already pulled.
    late_push_times: BTreeMap<ValidatorId, Duration>,
    /// For each tree, the time of the last request.
    request_times: [Duration; LANE_COUNT],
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
        if holders.get(&peer).is_none_or(|&earlier_time| time < earlier_time) {
            holders.insert(peer, time);
            self.set_timer(position, Some(Duration::ZERO));
        }
    }

    /// Requests the batches of `segment`, which correct members have signed, before all others.
    pub fn prioritize_segment(&mut self, env: &Environment, segment: &LaneSegment) {
        self.chosen_segments.insert(segment.term, (segment.get_end_sequence(), env.get_time()));
    }

    /// Makes the requests to the disconnected `peer` due.
    pub fn remove_peer(&mut self, peer: ValidatorId) {
        let batches = (self.missing_batches.iter())
            .filter(|(_, missing)| missing.request.is_some_and(|(id, _)| id == peer));
        for position in Vec::from_iter(batches.map(|(&position, _)| position)) {
            self.set_timer(position, Some(Duration::ZERO));
        }
    }

    /// Records the first copy of a batch.
    pub fn record_arrival(&mut self, env: &Environment, position: Position, peer: ValidatorId) {
        self.delay = self.get_delay(env).mul_f64(DELAY_DECAY);
        if let Some(request) = self.remove_batch(position) {
            self.measure_response(env, request, peer);
        }
    }

    /// Records a further copy from `peer`, and returns whether it counts. At most one does for each
    /// requested batch.
    pub fn record_duplicate(
        &mut self,
        env: &Environment,
        position: Position,
        peer: ValidatorId,
        delivery: Delivery,
    ) -> bool {
        let Some(request) = self.last_requests.remove(&position) else { return false };
        self.delay = self.get_delay(env).mul_f64(DELAY_GROWTH);
        if delivery == Delivery::Response {
            self.measure_response(env, request, peer);
        } else if env.is_neighbour(peer) {
            self.late_push_times.insert(peer, env.get_time());
        }
        true
    }

    /// Rises geometrically from the least delay, while at most a quarter of the neighbours have
    /// pushed late, to the greatest at three quarters.
    fn compute_confirmed_delay(&self, env: &Environment) -> Duration {
        let neighbour_count = env.mesh_peers.len().max(env.sources.len()).max(1);
        let fraction = self.late_push_times.len() as f64 / neighbour_count as f64;
        let exponent = (2.0 * fraction - 0.5).clamp(0.0, 1.0);
        let max_factor = f64::from(MIN_DELAY_DIVISOR * MAX_DELAY_COUNT);
        let factor = if exponent > 0.0 { max_factor.powf(exponent) } else { 1.0 };
        (env.limits.delay / MIN_DELAY_DIVISOR).mul_f64(factor)
    }

    /// Returns the least pull delay that congestion causes in the tree `lane`.
    fn compute_min_delay(&self, env: &Environment, trees: &Trees, lane: u8) -> Duration {
        let trial_time =
            self.request_times[usize::from(lane)] + TRIAL_DELAY_COUNT * env.limits.delay;
        if env.get_time() >= trial_time || !trees.is_lane_congested(env, lane) {
            return Duration::ZERO;
        }
        (env.limits.delay + env.get_pause_duration())
            .min(MAX_CONGESTED_DELAY_COUNT * env.limits.delay)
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
    pub fn poll_requests(
        &mut self,
        env: &mut Environment,
        trees: &Trees,
    ) -> Vec<(ValidatorId, Position)> {
        let due_timers = self.timers.iter().take_while(|&&(time, _)| time <= env.get_time());
        let mut due_positions = BTreeSet::from_iter(due_timers.map(|&(_, position)| position));
        let mut requests = Vec::new();
        while let Some(position) = self.pop_position(&mut due_positions) {
            requests.extend(self.poll_batch(env, trees, position).map(|peer| (peer, position)));
        }
        if let Some(&(time, _)) = self.timers.first() {
            env.clock.has_reached(time);
        }
        requests
    }

    /// Removes the next position that is due, or that waits for a holder with room for a request.
    ///
    /// The newest chosen block goes first. Batches that no peer holds, which an earlier proposal can
    /// name, would otherwise keep every request slot from the later terms.
    fn pop_position(&mut self, due_positions: &mut BTreeSet<Position>) -> Option<Position> {
        let ready_sets = (self.waiting_positions.iter_mut())
            .filter(|(peer, _)| compute_load(&self.outstanding_counts, **peer) < MAX_LOAD)
            .map(|(_, positions)| positions);
        let get_priority = |position @ (term, sequence): Position| {
            let segment = self.chosen_segments.get(&term).filter(|(end, _)| sequence < *end);
            (Reverse(segment.map(|&(_, time)| time)), position)
        };
        let candidates = ready_sets.chain([due_positions]).filter_map(|positions| {
            Some((iter_first_positions(positions).map(get_priority).min()?, positions))
        });
        let ((_, position), positions) = candidates.min_by_key(|&(priority, _)| priority)?;
        positions.remove(&position);
        self.waiting_positions.retain(|_, positions| !positions.is_empty());
        Some(position)
    }

    /// Returns the peer to ask for the batch at `position` now, and sets the batch's timer.
    fn poll_batch(
        &mut self,
        env: &Environment,
        trees: &Trees,
        position: Position,
    ) -> Option<ValidatorId> {
        let (delay, now) = (self.get_delay(env), env.get_time());
        // Faulty peers can cause duplicates at will, so the delay applies only as far as many
        // neighbours or the holder's own response time confirm it.
        let confirmed_delay = self.compute_confirmed_delay(env);
        let limit_delay = |response_time: Duration| delay.min(confirmed_delay.max(response_time));
        let lane = position.0.get_tree_index();
        let min_delay = self.compute_min_delay(env, trees, lane);
        // The estimates behind a deadline can fall, so no timer exceeds the least pull delay.
        let (max_poll_time, mut poll_time) = (now + env.limits.delay / MIN_DELAY_DIVISOR, None);
        let mut has_reached = |deadline: Duration| {
            if now < deadline {
                poll_time = Some(deadline.min(poll_time.unwrap_or(max_poll_time)));
            }
            deadline <= now
        };
        let missing = self.missing_batches.get_mut(&position)?;
        missing.holders.retain(|&peer, _| env.is_reachable(peer));
        let mut due_holders = Vec::new();
        for (&peer, &start_time) in &missing.holders {
            let estimate = estimate_response_time(&self.response_times, env, peer);
            if has_reached(start_time + limit_delay(estimate).max(min_delay)) {
                let load = compute_load(&self.outstanding_counts, peer);
                due_holders.push((
                    missing.request_counts.get(&peer).copied(),
                    load,
                    estimate,
                    peer,
                ));
            }
        }
        if let Some((peer, request_time)) = missing.request {
            // A peer with a bad record cannot make the node wait for longer than a good one.
            let estimate = estimate_response_time(&self.response_times, env, peer);
            let best = due_holders.iter().map(|&(count, _, estimate, _)| (count, estimate)).min();
            let expected_time = best.map_or(estimate, |(_, other)| estimate.min(2 * other));
            let deadline = request_time + 2 * expected_time + limit_delay(expected_time);
            if env.is_reachable(peer) && !has_reached(deadline) {
                self.set_timer(position, poll_time);
                return None;
            }
            // Requests that time out together count once.
            let estimate =
                estimate.max(deadline - request_time).min(MAX_DELAY_COUNT * env.limits.delay);
            self.outstanding_counts.entry(peer).and_modify(|count| *count -= 1);
            self.response_times.insert(peer, estimate);
        }
        let idle_holders = due_holders.iter().filter(|&&(_, load, ..)| load < MAX_LOAD);
        let selected_peer = idle_holders.min().map(|&(.., peer)| peer);
        missing.request = selected_peer.map(|peer| (peer, now));
        if let Some(peer) = selected_peer {
            *self.outstanding_counts.entry(peer).or_default() += 1;
            *missing.request_counts.entry(peer).or_default() += 1;
            missing.holders.remove(&peer);
            self.last_requests.insert(position, (peer, now));
            self.request_times[usize::from(lane)] = now;
            poll_time = Some(max_poll_time);
        } else {
            for (.., peer) in due_holders {
                self.waiting_positions.entry(peer).or_default().insert(position);
            }
        }
        self.set_timer(position, poll_time);
        selected_peer
    }

    fn set_timer(&mut self, position: Position, poll_time: Option<Duration>) {
        let Some(missing) = self.missing_batches.get_mut(&position) else { return };
        if let Some(old_time) = std::mem::replace(&mut missing.poll_time, poll_time) {
            self.timers.remove(&(old_time, position));
        }
        self.timers.extend(poll_time.map(|time| (time, position)));
    }

    /// Forgets the batch at `position`, and returns its outstanding request.
    fn remove_batch(&mut self, position: Position) -> Option<(ValidatorId, Duration)> {
        self.set_timer(position, None);
        let request @ (peer, _) = self.missing_batches.remove(&position)?.request?;
        self.outstanding_counts.entry(peer).and_modify(|count| *count -= 1);
        Some(request)
    }

    /// Forgets the positions that fail `is_pending`, and the peers that are not connected.
    pub fn retain_positions(&mut self, env: &Environment, is_pending: impl Fn(&Position) -> bool) {
        let final_positions = self.missing_batches.keys().filter(|position| !is_pending(position));
        for position in Vec::from_iter(final_positions.copied()) {
            self.remove_batch(position);
        }
        self.outstanding_counts.retain(|_, count| *count > 0);
        self.waiting_positions.retain(|_, positions| {
            positions.retain(&is_pending);
            !positions.is_empty()
        });
        self.chosen_segments.clear();
        self.last_requests.retain(|position, _| is_pending(position));
        let max_age = LATE_PUSH_DELAY_COUNT * env.limits.delay;
        self.late_push_times.retain(|_, time| env.get_time() - *time < max_age);
        self.response_times.retain(|&peer, _| env.is_neighbour(peer) || env.is_reachable(peer));
    }
}

/// Returns the lowest of `positions` in each term.
fn iter_first_positions(positions: &BTreeSet<Position>) -> impl Iterator<Item = Position> {
    std::iter::successors(positions.first().copied(), |&(term, _)| {
        positions.range((Bound::Excluded((term, u32::MAX)), Bound::Unbounded)).next().copied()
    })
}

fn compute_load(outstanding_counts: &BTreeMap<ValidatorId, usize>, peer: ValidatorId) -> usize {
    outstanding_counts.get(&peer).unwrap_or(&0) / LOAD_STEP_COUNT
}

fn estimate_response_time(
    response_times: &BTreeMap<ValidatorId, Duration>,
    env: &Environment,
    peer: ValidatorId,
) -> Duration {
    let get_default = || env.limits.delay / if env.is_remote(peer) { 2 } else { 8 };
    response_times.get(&peer).copied().unwrap_or_else(get_default)
}
