//! Holds the entries that were submitted to this node, and sends each until a lane covers it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_overlay::TokenBucket;
use dervanta_types::{Entry, LANE_COUNT, PreconditionKey, TermId, TransactionId, ValidatorId};
use foldhash::HashMap;

use super::attempts::{Attempts, AvoidedTerms, Destinations, get_sender_index, has_channel};
use super::backlog::Backlog;
use super::coverage::{BatchEntry, Coverage};
use super::fair_queue::FairQueue;
use super::forwarding::Route;
use super::retry_budget::RetryBudget;
use crate::environment::Environment;
use crate::standby::LaneFailure;
use crate::{Action, HoldPeriod};

/// The node sends at up to the rate of this many lanes, which is the budget that peers give it.
const RATE_FACTOR: u32 = 2;
/// Upper bound on the usual time from sending an entry to seeing it, in network delays.
const MAX_LATENCY_DELAY_COUNT: u32 = 8;
/// A lane goes last for this many network delays after a retry in another lane has overtaken it.
const AVOIDANCE_DELAY_COUNT: u32 = 30;

/// The node's own heartbeats and key setup go before its clients' transactions.
fn queue_entry(queue: &mut FairQueue<u64, TransactionId>, id: TransactionId, entry: &Entry) {
    let priority = u64::from(matches!(entry, Entry::Account(_)));
    queue.push_value(get_sender_index(entry), priority, entry.get_weight(), id);
}

fn get_channel_number(entry: &Entry) -> Option<(PreconditionKey, u64)> {
    match entry {
        Entry::Account(transaction) => transaction.body.get_channel_number(),
        Entry::Validator(_) => None,
    }
}

struct HeldEntry {
    entry: Entry,
    arrival_time: Duration,
    /// The previous entry of its channel, until its own first attempt is due.
    predecessor_id: Option<TransactionId>,
    /// Admission, which bounds the held entries, counts one only for this period.
    period: HoldPeriod,
    attempts: Attempts,
    /// Whether a verified batch has held it.
    is_seen: bool,
    /// Position among all submitted entries, which retries keep.
    arrival_index: u64,
    /// Its key in [`Router::timers`], or `None` while it is in a queue.
    deadline: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Router {
    pub backlog: Backlog,
    entries: HashMap<TransactionId, HeldEntry>,
    /// The deadline and the arrival index of each entry that is in no queue.
    timers: BTreeSet<(Duration, u64, TransactionId)>,
    arrival_count: u64,
    /// The newest held entry of each channel.
    channel_tails: BTreeMap<PreconditionKey, TransactionId>,
    /// Entries that wait for their first attempt, and for a retry. Senders take turns.
    new_ids: FairQueue<u64, TransactionId>,
    retry_ids: FairQueue<u64, TransactionId>,
    budget: RetryBudget,
    avoided_terms: AvoidedTerms,
    /// Until when it is recent that every lane missed an entry. Zero once a scheduled lane takes one.
    failure_end_time: Duration,
    is_retry_turn: bool,
    /// Whether an entry has had an attempt since a lane was last live.
    awaits_live_lane: bool,
    next_send_time: Duration,
    /// Empty while the node sends at over a quarter of the rate of a lane.
    regional_bucket: TokenBucket,
    /// Smoothed time from a first attempt to the verified batch of the same lane.
    latency: Duration,
}

impl Router {
    pub fn hold_entry(
        &mut self,
        env: &Environment,
        coverage: &Coverage,
        id: TransactionId,
        entry: Entry,
    ) {
        let period = HoldPeriod::new(env.clock.get_unix_ms(), entry.get_expiry());
        // After a key change, the same ID can arrive with new signatures.
        if self.entries.get(&id).is_some_and(|held| held.entry != entry) {
            self.discard_entries(env, &[id]);
        }
        self.entries.entry(id).and_modify(|held| held.period = period).or_insert_with(|| {
            queue_entry(&mut self.new_ids, id, &entry);
            if !coverage.covers_entry(env, &id, &entry) {
                let (index, weight) = (get_sender_index(&entry), entry.get_weight());
                self.backlog.add_entry(env.get_time(), id, index, weight);
            }
            self.arrival_count += 1;
            let channel = get_channel_number(&entry).map(|(channel, _)| channel);
            HeldEntry {
                entry,
                arrival_time: env.get_time(),
                predecessor_id: channel.and_then(|channel| self.channel_tails.insert(channel, id)),
                period,
                attempts: Attempts::default(),
                is_seen: false,
                arrival_index: self.arrival_count,
                deadline: None,
            }
        });
    }

    pub fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }

    pub fn remove_entries(&mut self, env: &Environment, ids: &[TransactionId]) {
        for id in ids {
            let Some(held) = self.entries.remove(id) else { continue };
            self.backlog.remove_entry(env.get_time(), id);
            if let Some(deadline) = held.deadline {
                self.timers.remove(&(deadline, held.arrival_index, *id));
            }
        }
    }

    /// Removes entries that no block has included, and that must therefore raise no limit.
    pub fn discard_entries(&mut self, env: &Environment, ids: &[TransactionId]) {
        ids.iter().for_each(|id| self.backlog.discard_entry(id));
        self.remove_entries(env, ids);
    }

    pub fn remove_expired_entries(&mut self, env: &Environment) {
        let tip = &env.tip;
        let expired_ids = Vec::from_iter(self.entries.iter_mut().filter_map(|(&id, held)| {
            held.period.advance_tip(tip.height, tip.timestamp_ms, &tip.parameters).then_some(id)
        }));
        self.discard_entries(env, &expired_ids);
        self.channel_tails.retain(|_, id| self.entries.contains_key(id));
    }

    /// Removes from the backlog what a new block has brought within the window of its lane.
    pub fn remove_covered_backlog(&mut self, env: &Environment, coverage: &Coverage) {
        self.backlog.remove_covered_entries(env, |id| {
            self.entries.get(id).is_some_and(|held| coverage.covers_entry(env, id, &held.entry))
        });
    }

    /// Credits the successes in a verified batch, and measures their latency without the `deferral`
    /// of its verification. A copy with other signatures is no success, since it may be corrupted.
    pub fn record_batch(
        &mut self,
        env: &mut Environment,
        coverage: &Coverage,
        term: TermId,
        entries: &[BatchEntry<'_>],
        deferral: Duration,
    ) {
        let (mut latency, mut batch_delays) = (None, Vec::new());
        for &(id, signatures) in entries {
            let Some(held) = self.entries.get_mut(id) else { continue };
            if !held.entry.iter_signatures().eq(signatures) {
                continue;
            }
            if let Some(first_term) = coverage.find_covering_term(env, id, &held.entry) {
                if !held.attempts.has_timed_out(term) {
                    self.avoided_terms.remove(&term);
                }
                // A timeout alone may show that this node is slow, but then its retry is slow too.
                if let Some(earlier_terms) = held.attempts.list_earlier_terms(first_term)
                    && first_term == term
                {
                    let end_time = env.get_time() + AVOIDANCE_DELAY_COUNT * env.limits.delay;
                    self.avoided_terms.extend(earlier_terms.iter().map(|&id| (id, end_time)));
                }
                if !term.is_standby() {
                    self.failure_end_time = Duration::ZERO;
                }
                self.backlog.remove_entry(env.get_time(), id);
            }
            if !std::mem::replace(&mut held.is_seen, true) {
                batch_delays.push((env.get_time() - held.arrival_time).saturating_sub(deferral));
                self.budget.credit_success(env, held.entry.get_weight());
            }
            latency = latency.into_iter().chain(held.attempts.measure_latency(env, term)).min();
        }
        if !batch_delays.is_empty() {
            env.actions.push(Action::ReportBatchDelays(batch_delays));
        }
        if let Some(latency) = latency {
            // The limit on one sample keeps a few slow producers from stretching every timeout.
            let sample = latency.saturating_sub(deferral).min(2 * self.get_latency(env));
            self.latency = (7 * self.get_latency(env) + sample) / 8;
        }
    }

    /// Returns the evidence that fewer than half of the scheduled lanes take entries, if there is any.
    /// Entry nodes would not use a standby term otherwise.
    pub fn find_lane_failure(&self, env: &Environment, coverage: &Coverage) -> Option<LaneFailure> {
        let (activity, now) = (&coverage.activity, env.get_time());
        let has_failed = |&lane: &usize| {
            let mut terms = env.tip.schedule.get_scheduled_terms().iter();
            activity.is_silent(env, lane)
                || terms.any(|term| {
                    term.id.lane as usize == lane
                        && term.is_active(env.tip.height)
                        && self.avoided_terms.get(&term.id).is_some_and(|&end_time| now < end_time)
                })
        };
        let is_unstable = |lane: &usize| has_failed(lane) || !activity.is_stable(env, *lane);
        if activity.have_blocks_omitted_lanes(env)
            && (0..LANE_COUNT).filter(is_unstable).count() > LANE_COUNT / 2
        {
            return Some(LaneFailure::Final);
        }
        ((0..LANE_COUNT).filter(has_failed).count() > LANE_COUNT / 2 || now < self.failure_end_time)
            .then_some(LaneFailure::Observed)
    }

    /// Makes every validator transaction due, because new proposers can take it.
    pub fn restart_validator_attempts(&mut self) {
        let is_restarted = |(.., id): &(_, _, TransactionId)| {
            matches!(self.entries[id].entry, Entry::Validator(_))
        };
        for (.., id) in Vec::from_iter(self.timers.extract_if(.., is_restarted)) {
            self.queue_retry(id).attempts.restart_backoff();
        }
    }

    /// Returns the entries to send now, with their routes.
    pub fn poll_attempts(
        &mut self,
        env: &mut Environment,
        coverage: &Coverage,
        proposers: &[ValidatorId],
    ) -> Vec<(Route, TransactionId, Entry)> {
        if self.awaits_live_lane && !coverage.list_live_terms(env).is_empty() {
            self.requeue_entries_without_lane();
        }
        let mut sends = Vec::new();
        let due_times = [
            (self.new_ids.get_weight() > 0).then_some(Duration::ZERO),
            (self.retry_ids.get_weight() > 0).then(|| self.budget.get_ready_time(env)),
            self.timers.first().map(|&(deadline, ..)| deadline),
        ];
        let due_time = due_times.into_iter().flatten().min();
        if !due_time.is_some_and(|time| env.clock.has_reached(time.max(self.next_send_time))) {
            return sends;
        }
        // While entries wait at the producers anyway, fewer and larger messages save their CPU.
        let interval = env.limits.delay / if self.backlog.is_limited() { 4 } else { 25 };
        let now = env.get_time();
        while let Some(&timer) = self.timers.first().filter(|&&(deadline, ..)| deadline <= now) {
            self.timers.remove(&timer);
            self.queue_retry(timer.2);
        }
        // A burst shows here before it shows in the load of the region's lane.
        let is_fast = self.regional_bucket.has_tokens(env.limits.delay / 4, now)
            && !self.backlog.is_limited()
            && self.latency <= env.limits.delay;
        let destinations = Destinations::new(env, coverage, proposers, is_fast);
        self.avoided_terms.retain(|_, end_time| now < *end_time && !destinations.is_saturated);
        let (mut sent_bytes, max_bytes) =
            (0, env.limits.compute_lane_bytes(RATE_FACTOR * interval));
        while sent_bytes <= max_bytes
            && let Some((weight, id)) = self.pop_due_entry(env)
        {
            if self.defer_channel_entry(env, coverage, &destinations, id).is_some() {
                continue;
            }
            let mut timeout = 2 * self.get_latency(env);
            let Some(held) = self.entries.get_mut(&id).filter(|held| held.deadline.is_none())
            else {
                continue;
            };
            let is_queued = held.attempts.is_queued(env, &destinations)
                || has_channel(&held.entry) && held.attempts.awaits_full_lane(env, coverage);
            if !coverage.covers_entry(env, &id, &held.entry) && !is_queued {
                let is_retry = held.attempts.has_started();
                let is_cheap = destinations.are_copies_cheap(weight);
                let may_widen = is_cheap
                    && self.budget.has_reserve(env)
                    && !held.attempts.has_met_full_lane(env, coverage);
                if held.attempts.have_lanes_failed(&destinations) {
                    self.failure_end_time = now + env.limits.get_evidence_duration();
                }
                let routes = held.attempts.start_attempt(
                    env,
                    &destinations,
                    &self.avoided_terms,
                    &held.entry,
                    may_widen,
                );
                self.awaits_live_lane |= held.attempts.has_lacked_lane;
                let attempt_bytes =
                    weight * routes.iter().map(|route| route.path_count).sum::<usize>();
                if is_retry {
                    self.budget.charge_retry(env, attempt_bytes);
                    env.rotate_fallback_relays();
                }
                sent_bytes += attempt_bytes;
                sends.extend(routes.into_iter().map(|route| (route, id, held.entry.clone())));
                if held.attempts.has_started_in_standby() {
                    timeout = timeout.max(2 * env.limits.delay);
                }
                // The estimate may stem from a shortage that has ended, so no backoff multiplies it freely.
                let max_timeout = 2 * MAX_LATENCY_DELAY_COUNT * env.limits.delay;
                timeout = (timeout * held.attempts.get_backoff_factor()).min(max_timeout);
                timeout = if is_cheap { timeout } else { timeout.max(env.limits.queue_timeout) };
            }
            held.deadline = Some(now + timeout);
            self.timers.insert((now + timeout, held.arrival_index, id));
        }
        if self.regional_bucket.has_tokens(env.limits.delay, now) {
            self.regional_bucket.charge_cost(4 * env.limits.compute_lane_time(sent_bytes), now);
        }
        let pause = interval.max(env.limits.compute_lane_time(sent_bytes) / RATE_FACTOR);
        self.next_send_time = env.clock.schedule_after(pause);
        sends
    }

    /// Defers the first attempt of `id` until its predecessor's timeout, and returns that time, if
    /// the two would take different lanes. The later one could otherwise reach an earlier block.
    fn defer_channel_entry(
        &mut self,
        env: &Environment,
        coverage: &Coverage,
        destinations: &Destinations<'_>,
        id: TransactionId,
    ) -> Option<Duration> {
        let predecessor_id = self.entries.get_mut(&id)?.predecessor_id.take()?;
        let predecessor = self.entries.get(&predecessor_id)?;
        let entry = &self.entries[&id].entry;
        let deadline = predecessor.deadline.filter(|_| {
            !coverage.covers_entry(env, &predecessor_id, &predecessor.entry)
                && !predecessor.attempts.has_tried_first_term(
                    env,
                    destinations,
                    &self.avoided_terms,
                    entry,
                )
        })?;
        let held = self.entries.get_mut(&id)?;
        held.deadline = Some(deadline);
        self.timers.insert((deadline, held.arrival_index, id));
        Some(deadline)
    }

    /// Queues the entries whose first attempt found no lane as new ones. No lane has failed them,
    /// and the retry budget is smaller than the backlog of an outage. A retry that found no lane
    /// is due again at once, within that budget.
    fn requeue_entries_without_lane(&mut self) {
        self.awaits_live_lane = false;
        let mut entries = Vec::from_iter(
            self.entries.iter_mut().filter(|(_, held)| held.attempts.has_started_without_lane()),
        );
        entries.sort_unstable_by_key(|(_, held)| (held.entry.get_expiry(), held.arrival_index));
        for (&id, held) in entries {
            held.attempts = Attempts::default();
            if let Some(deadline) = held.deadline.take() {
                self.timers.remove(&(deadline, held.arrival_index, id));
            }
            queue_entry(&mut self.new_ids, id, &held.entry);
        }
        let has_lacked_lane =
            |(.., id): &(_, _, TransactionId)| self.entries[id].attempts.has_lacked_lane;
        for (.., id) in Vec::from_iter(self.timers.extract_if(.., has_lacked_lane)) {
            self.queue_retry(id).attempts.has_lacked_lane = false;
        }
    }

    /// Alternates between new entries and the retries that the budget allows.
    fn pop_due_entry(&mut self, env: &Environment) -> Option<(usize, TransactionId)> {
        self.is_retry_turn = !self.is_retry_turn || self.new_ids.get_weight() == 0;
        let may_retry = self.is_retry_turn && self.budget.get_ready_time(env) <= env.get_time();
        may_retry.then(|| self.retry_ids.pop_value()).flatten().or_else(|| self.new_ids.pop_value())
    }

    fn queue_retry(&mut self, id: TransactionId) -> &mut HeldEntry {
        let held = self.entries.get_mut(&id).expect("a timer belongs to a held entry");
        held.deadline = None;
        let queue =
            if held.attempts.has_started() { &mut self.retry_ids } else { &mut self.new_ids };
        queue_entry(queue, id, &held.entry);
        held
    }

    fn get_latency(&self, env: &Environment) -> Duration {
        // Producers wait for more entries in a long round or a large set, and verifications in the first.
        let min_latency = match (env.limits.round_interval <= env.limits.delay, env.is_large_set())
        {
            (true, false) => env.limits.delay * 7 / 10,
            (true, true) => env.limits.delay * 17 / 20,
            (false, _) => env.limits.delay,
        };
        self.latency.clamp(min_latency, MAX_LATENCY_DELAY_COUNT * env.limits.delay)
    }
}
