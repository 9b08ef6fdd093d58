//! Holds the entries that were submitted to this node, and sends each until a lane covers it.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use dervanta_types::encoding::{get_encoded_size, hash_value};
use dervanta_types::{Entry, MAX_TRANSACTION_BYTES, Term, TermId, TransactionId, ValidatorId};

use super::coverage::Coverage;
use super::fair_queue::FairQueue;
use super::forwarding::{MAX_RELAY_COUNT, Route};
use crate::environment::Environment;

/// Number of lanes in each of the first attempts. Retries reach each lane over two paths.
const ATTEMPT_LANE_COUNTS: [usize; 3] = [1, 2, 4];
/// Number of proposers that get an entry which no lane takes.
const PROPOSER_COUNT: usize = 3;
/// The node sends at up to the rate of this many lanes, which is the budget that peers give it.
const RATE_FACTOR: u32 = 2;
/// Upper bound on the usual time from sending an entry to seeing it, in network delays.
const MAX_LATENCY_DELAY_COUNT: u32 = 8;

/// Returns the index of the signer. An account and a validator may share one, which is harmless.
fn get_sender_index(entry: &Entry) -> u32 {
    match entry {
        Entry::Account(transaction) => transaction.body.sender.0,
        Entry::Validator(transaction) => transaction.body.validator.0,
    }
}

struct HeldEntry {
    entry: Entry,
    attempt_count: usize,
    /// Number of lanes that earlier attempts went to.
    lane_count: usize,
    /// The lane and time of the first attempt.
    first_attempt: Option<(TermId, Duration)>,
    /// Its key in [`Router::timers`], or `None` while it is in [`Router::ready_ids`].
    deadline: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Router {
    entries: HashMap<TransactionId, HeldEntry>,
    timers: BTreeSet<(Duration, TransactionId)>,
    /// Entries to send as soon as the rate allows. Senders take turns.
    ready_ids: FairQueue<u32, TransactionId>,
    next_send_time: Duration,
    /// Smoothed time from a first attempt to the verified batch of the same lane.
    latency: Duration,
}

impl Router {
    pub fn hold_entry(&mut self, id: TransactionId, entry: Entry) {
        self.entries.entry(id).or_insert_with(|| {
            self.ready_ids.push_value(get_sender_index(&entry), 0, get_encoded_size(&entry), id);
            HeldEntry {
                entry,
                attempt_count: 0,
                lane_count: 0,
                first_attempt: None,
                deadline: None,
            }
        });
    }

    pub fn remove_entries(&mut self, ids: &[TransactionId]) {
        for id in ids {
            if let Some(deadline) = self.entries.remove(id).and_then(|held| held.deadline) {
                self.timers.remove(&(deadline, *id));
            }
        }
    }

    pub fn remove_expired_entries(&mut self, env: &Environment) {
        let expired =
            self.entries.iter().filter(|(_, held)| held.entry.get_expiry() <= env.tip.height);
        self.remove_entries(&expired.map(|(&id, _)| id).collect::<Vec<_>>());
    }

    /// Returns whether over a quarter of the senders have an entry that two attempts got into no lane.
    pub fn is_backlogged(&self, env: &Environment, coverage: &Coverage) -> bool {
        // Senders count, not entries, so one account's flood refuses nobody else.
        let mut senders = HashMap::<_, bool>::new();
        for (id, held) in &self.entries {
            *senders.entry(get_sender_index(&held.entry)).or_default() |=
                held.attempt_count > 1 && !coverage.covers_entry(env, id);
        }
        let late_count = senders.values().filter(|&&is_late| is_late).count();
        late_count > 1 && 4 * late_count > senders.len()
    }

    /// Measures the latency. Retries go to other lanes, so a sample is never one of theirs.
    pub fn record_batch(&mut self, env: &Environment, term: TermId, ids: &[TransactionId]) {
        let attempts = ids.iter().filter_map(|id| self.entries.get(id)?.first_attempt);
        let send_time = attempts.filter(|attempt| attempt.0 == term).map(|attempt| attempt.1).max();
        if let Some(send_time) = send_time {
            // The limit on one sample keeps a few slow producers from stretching every timeout.
            let sample = (env.get_time() - send_time).min(2 * self.get_latency(env));
            self.latency = (7 * self.get_latency(env) + sample) / 8;
        }
    }

    /// Makes every entry due, because a new destination exists.
    pub fn restart_attempts(&mut self) {
        for (_, id) in std::mem::take(&mut self.timers) {
            self.make_ready(id).attempt_count = 0;
        }
    }

    /// Returns the entries to send now, with their routes.
    pub fn poll_attempts(
        &mut self,
        env: &mut Environment,
        coverage: &Coverage,
        proposers: &[ValidatorId],
    ) -> Vec<(Route, TransactionId, Entry)> {
        let mut attempts = Vec::new();
        let has_ready_entry = self.ready_ids.get_size_bytes() > 0;
        let due_time = self.timers.first().map(|&(deadline, _)| deadline);
        let Some(due_time) = has_ready_entry.then_some(Duration::ZERO).or(due_time) else {
            return attempts;
        };
        if !env.clock.has_reached(due_time.max(self.next_send_time)) {
            return attempts;
        }
        let (now, interval) = (env.get_time(), env.limits.delay / 25);
        while let Some(&timer) = self.timers.first().filter(|&&(deadline, _)| deadline <= now) {
            self.timers.remove(&timer);
            self.make_ready(timer.1);
        }
        let plan = Plan::new(env, coverage, proposers, self.get_latency(env));
        let (mut sent_bytes, max_bytes) =
            (0, env.limits.compute_lane_bytes(RATE_FACTOR * interval));
        while sent_bytes <= max_bytes
            && let Some((size_bytes, id)) = self.ready_ids.pop_value()
        {
            let Some(held) = self.entries.get_mut(&id).filter(|held| held.deadline.is_none())
            else {
                continue;
            };
            let mut timeout = plan.timeout;
            if !coverage.covers_entry(env, &id) {
                for route in plan.choose_routes(held, size_bytes, now) {
                    sent_bytes += size_bytes;
                    attempts.push((route, id, held.entry.clone()));
                }
                timeout = plan.compute_timeout(env, held, size_bytes);
            }
            held.deadline = Some(now + timeout);
            self.timers.insert((now + timeout, id));
        }
        let pause = interval.max(env.limits.compute_lane_time(sent_bytes) / RATE_FACTOR);
        self.next_send_time = env.clock.schedule_after(pause);
        attempts
    }

    fn make_ready(&mut self, id: TransactionId) -> &mut HeldEntry {
        let held = self.entries.get_mut(&id).expect("a timer belongs to a held entry");
        held.deadline = None;
        self.ready_ids.push_value(
            get_sender_index(&held.entry),
            0,
            get_encoded_size(&held.entry),
            id,
        );
        held
    }

    fn get_latency(&self, env: &Environment) -> Duration {
        self.latency.clamp(env.limits.delay, MAX_LATENCY_DELAY_COUNT * env.limits.delay)
    }
}

/// The destinations and the timeout of one poll's attempts.
struct Plan<'a> {
    terms: Vec<Term>,
    proposers: &'a [ValidatorId],
    is_saturated: bool,
    timeout: Duration,
}

impl<'a> Plan<'a> {
    fn new(
        env: &Environment,
        coverage: &Coverage,
        proposers: &'a [ValidatorId],
        latency: Duration,
    ) -> Self {
        let (terms, is_saturated) = (coverage.list_live_terms(env), coverage.is_saturated(env));
        Self { terms, proposers, is_saturated, timeout: 2 * latency }
    }

    /// Returns the routes of the next attempt, and counts it.
    fn choose_routes(&self, held: &mut HeldEntry, size_bytes: usize, now: Duration) -> Vec<Route> {
        // Every entry node derives the same order, so copies of an entry meet at one producer.
        let (mut terms, sender_index) = (self.terms.clone(), get_sender_index(&held.entry));
        terms
            .sort_by_cached_key(|term| hash_value("dervanta/lane-order", &(sender_index, term.id)));
        let is_narrow = held.attempt_count == 0 || self.is_costly(size_bytes);
        let lane_count = ATTEMPT_LANE_COUNTS.get(held.attempt_count).filter(|_| !is_narrow);
        let lane_count = lane_count.map_or(1, |&count| count).min(terms.len());
        let chosen_terms =
            terms.iter().cycle().skip(held.lane_count % terms.len().max(1)).take(lane_count);
        let mut targets: BTreeSet<_> = chosen_terms.map(|term| term.producer).collect();

        let have_lanes_failed =
            held.attempt_count >= ATTEMPT_LANE_COUNTS.len() && !self.is_saturated;
        if terms.is_empty() || have_lanes_failed {
            targets.extend(self.proposers.iter().take(PROPOSER_COUNT + held.attempt_count.min(2)));
        }
        if held.lane_count == 0 {
            held.first_attempt = terms.first().map(|term| (term.id, now));
        }
        held.attempt_count += 1;
        held.lane_count += lane_count;
        let (relay_count, path_count) = (MAX_RELAY_COUNT, if is_narrow { 1 } else { 2 });
        targets.into_iter().map(|target| Route { target, relay_count, path_count }).collect()
    }

    /// Returns the time until the next attempt. It doubles once every lane has had one.
    fn compute_timeout(&self, env: &Environment, held: &HeldEntry, size_bytes: usize) -> Duration {
        let doubling_count = held.attempt_count.saturating_sub(ATTEMPT_LANE_COUNTS.len()).min(3);
        let min_timeout =
            if self.is_costly(size_bytes) { env.limits.round_interval } else { Duration::ZERO };
        (self.timeout * (1 << doubling_count)).max(min_timeout)
    }

    /// Returns whether copies of an entry would displace other entries.
    fn is_costly(&self, size_bytes: usize) -> bool {
        self.is_saturated || size_bytes > MAX_TRANSACTION_BYTES
    }
}
