//! What the verified batches show: which entries are on their way into a block, and which lanes run.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use dervanta_overlay::TokenBucket;
use dervanta_types::{Height, LANE_COUNT, LaneBatchHeader, Term, TermId, TransactionId};
use foldhash::HashMap;

use crate::environment::Environment;
use crate::limits::WINDOW_BATCH_COUNT;

/// The block in progress may be sealed already, but the one after it must hold a verified batch.
const COVERED_HEIGHT_COUNT: u64 = 2;

/// A lane is stable once it has published for this many network delays without falling silent.
const STABLE_DELAY_COUNT: u32 = 5;

/// Time constant of a lane's average load, in network delays.
const LOAD_DELAY_COUNT: u32 = 4;
/// A lane may spend its rate divided by this on entries that another lane has.
const DUPLICATE_RATE_DIVISOR: u32 = 32;

/// The first half of a transaction's ID. Finding another transaction with it takes 2^128 hashes.
type IdPrefix = [u8; 16];

fn get_prefix(id: &TransactionId) -> IdPrefix {
    *id.0.first_chunk().expect("an ID has 32 bytes")
}

/// Where a batch is in a lane.
#[derive(Clone, Copy)]
struct Location {
    term: TermId,
    /// The [`Progress::end_offset`] after the batch.
    end_offset: u64,
    /// Height of the tip when the batch was verified.
    height: Height,
}

#[derive(Default)]
struct Progress {
    /// The sequence number and end offset of each batch that is not final.
    batches: VecDeque<(u32, u64)>,
    /// Total size of the batches seen, and of those among them that are final.
    end_offset: u64,
    final_offset: u64,
    last_batch_time: Duration,
    /// Whether the last batch states that entries wait at the producer.
    has_backlog: bool,
    last_batch_bytes: usize,
    duplicate_bucket: TokenBucket,
    has_equivocated: bool,
}

impl Progress {
    fn is_silent(&self, env: &Environment) -> bool {
        self.last_batch_time + env.limits.silence_timeout <= env.get_time()
    }

    /// Returns whether the producer is, or soon will be, waiting for a block.
    fn is_window_full(&self, env: &Environment) -> bool {
        let pending_bytes = (self.end_offset - self.final_offset) as usize;
        pending_bytes > env.get_max_pending_bytes() - env.limits.window_bytes / 8
            || self.batches.len() >= WINDOW_BATCH_COUNT as usize / 2
    }
}

#[derive(Default)]
pub(super) struct Coverage {
    /// For each entry, the key of its batch in `locations`.
    batch_keys: HashMap<IdPrefix, u32>,
    locations: HashMap<u32, Location>,
    last_batch_key: u32,
    terms: BTreeMap<TermId, Progress>,
    /// For each scheduled lane, the first and the last arrival of a batch since it was last silent.
    active_periods: [Range<Duration>; LANE_COUNT],
    /// For each scheduled lane, the moving average of its part of a lane's rate, and its last update.
    loads: [(f64, Duration); LANE_COUNT],
}

impl Coverage {
    pub fn record_batch(
        &mut self,
        env: &Environment,
        header: &LaneBatchHeader,
        ids: &[TransactionId],
    ) {
        let progress = self.terms.entry(header.term).or_default();
        if progress.has_equivocated {
            return;
        }
        if let Some((load, time)) = self.loads.get_mut(header.term.lane as usize) {
            let period = LOAD_DELAY_COUNT * env.limits.delay;
            let age = env.get_time() - std::mem::replace(time, env.get_time());
            *load = *load * period.div_duration_f64(period + age)
                + env
                    .limits
                    .compute_lane_time(header.get_weight() as usize)
                    .div_duration_f64(period);
        }
        progress.has_backlog = header.has_backlog();
        progress.last_batch_bytes = header.get_weight() as usize;
        progress.end_offset += u64::from(header.get_weight());
        progress.batches.push_back((header.sequence, progress.end_offset));
        let (term, end_offset, height) = (header.term, progress.end_offset, env.tip.height);
        self.last_batch_key = self.last_batch_key.wrapping_add(1);
        self.locations.insert(self.last_batch_key, Location { term, end_offset, height });
        let mut duplicate_count = 0;
        for prefix in ids.iter().map(get_prefix) {
            if let Some(earlier_key) = self.batch_keys.insert(prefix, self.last_batch_key)
                && self.is_reliable(env, earlier_key)
            {
                self.batch_keys.insert(prefix, earlier_key);
                duplicate_count += 1;
            }
        }
        let duplicate_bytes = header.get_weight() as usize * duplicate_count / ids.len().max(1);
        let cost = DUPLICATE_RATE_DIVISOR * env.limits.compute_lane_time(duplicate_bytes);
        let bucket = &mut self.terms.entry(term).or_default().duplicate_bucket;
        if bucket.has_tokens(4 * env.limits.delay, env.get_time()) {
            bucket.charge_cost(cost.min(env.limits.delay), env.get_time());
        }
    }

    /// Records the arrival of a batch. A lagging node verifies only old ones, perhaps of ended terms.
    pub fn record_activity(&mut self, env: &Environment, term: TermId) {
        self.terms.entry(term).or_default().last_batch_time = env.get_time();
        self.extend_active_period(env, term.lane as usize);
    }

    /// Counts a lane as publishing while its producer waits for its window or for its rate.
    pub fn extend_active_periods(&mut self, env: &Environment) {
        let is_waiting = |progress: &Progress| {
            let rate_interval = env.limits.compute_lane_time(progress.last_batch_bytes);
            progress.is_window_full(env)
                || env.get_time() < progress.last_batch_time + rate_interval
        };
        for term in env.tip.schedule.get_scheduled_terms() {
            if term.is_active(env.tip.height) && self.terms.get(&term.id).is_some_and(is_waiting) {
                self.active_periods[term.id.lane as usize].end = env.get_time();
            }
        }
    }

    /// Returns whether a scheduled lane has stopped publishing.
    pub fn has_silent_lane(&self, env: &Environment) -> bool {
        (self.active_periods.iter())
            .any(|period| period.end + env.limits.silence_timeout <= env.get_time())
    }

    /// Returns whether the scheduled lane of `term` has run for longer than an attacker needs to
    /// disable its producer.
    pub fn is_lane_stable(&self, env: &Environment, term: TermId) -> bool {
        (self.active_periods.get(term.lane as usize)).is_some_and(|period| {
            period.end - period.start >= STABLE_DELAY_COUNT * env.limits.delay
        })
    }

    /// Returns the part of its rate that the scheduled lane of `term` has lately used.
    pub fn get_lane_load(&self, term: TermId) -> f64 {
        self.loads[term.lane as usize].0
    }

    /// Starts the silence timeout of every lane, because its producer may only now get its fence.
    pub fn restart_silence_timeouts(&mut self, env: &Environment) {
        (0..LANE_COUNT).for_each(|lane| self.extend_active_period(env, lane));
    }

    fn extend_active_period(&mut self, env: &Environment, lane: usize) {
        if let Some(period) = self.active_periods.get_mut(lane) {
            let was_silent = period.end + env.limits.silence_timeout <= env.get_time();
            *period = if was_silent { env.get_time() } else { period.start }..env.get_time();
        }
    }

    /// Returns whether `term` carries all that it can.
    pub fn is_term_full(&self, env: &Environment, term: TermId) -> bool {
        self.terms
            .get(&term)
            .is_some_and(|progress| progress.has_backlog || progress.is_window_full(env))
    }

    pub fn record_equivocation(&mut self, term: TermId) {
        self.terms.entry(term).or_default().has_equivocated = true;
    }

    /// Returns whether a coming block must hold `id`, so that nobody needs to send it again.
    pub fn covers_entry(&self, env: &Environment, id: &TransactionId) -> bool {
        self.batch_keys.get(&get_prefix(id)).is_some_and(|&key| self.is_reliable(env, key))
    }

    /// Returns the terms that take entries, ascending by lane.
    pub fn list_live_terms(&self, env: &Environment) -> Vec<Term> {
        let is_live = |progress: &Progress| {
            !progress.has_equivocated && (!progress.is_silent(env) || progress.is_window_full(env))
        };
        // The last entry must leave a standby producer within 4 network delays of its ticket.
        // The node cannot tell whether its own ticket has reached anybody.
        let standby_terms = env.tip.schedule.get_terms().iter().filter(|term| {
            env.has_recent_ticket(term.id, env.limits.delay * 8 / 5)
                && term.producer != env.tip.local_id
                && !self.terms.get(&term.id).is_some_and(|progress| progress.has_equivocated)
        });
        self.iter_active_terms(env)
            .filter(|(_, progress)| is_live(progress))
            .map(|(term, _)| term)
            .chain(standby_terms.copied())
            .collect()
    }

    /// Returns whether more than half of the lanes carry all that they can or many duplicates, or
    /// more than the node verifies, so that a retry would only add load. Faulty producers alone
    /// rarely have that many. While no block replaces the silent lanes, they count as full too.
    pub fn is_saturated(&self, env: &Environment) -> bool {
        let (full_terms, other_terms): (Vec<_>, Vec<_>) =
            self.iter_active_terms(env).partition(|(term, progress)| {
                self.is_term_full(env, term.id)
                    || !progress.duplicate_bucket.has_tokens(2 * env.limits.delay, env.get_time())
            });
        let mut full_count = full_terms.len();
        if full_count > 0 && !env.get_pause_duration().is_zero() {
            full_count +=
                other_terms.iter().filter(|(_, progress)| progress.is_silent(env)).count();
        }
        full_count > LANE_COUNT / 2 || env.get_time() < env.verification_overload_end
    }

    pub fn follow_tip(&mut self, env: &Environment) {
        self.terms.retain(|&id, progress| {
            let Some(term) = env.tip.schedule.get_term(id) else { return false };
            let is_final = |(sequence, _): &mut (u32, u64)| *sequence < term.final_batch_count;
            while let Some((_, end_offset)) = progress.batches.pop_front_if(is_final) {
                progress.final_offset = end_offset;
            }
            true
        });
        let entry_count = self.batch_keys.len();
        self.locations.retain(|_, location| {
            let progress = self.terms.get(&location.term);
            progress.is_some_and(|progress| location.end_offset > progress.final_offset)
        });
        self.batch_keys.retain(|_, key| self.locations.contains_key(key));
        self.batch_keys.shrink_to(entry_count);
    }

    /// A faulty producer could otherwise hide an entry behind padding or an equivocation, or in a
    /// term that the next block may not name.
    fn is_reliable(&self, env: &Environment, batch_key: u32) -> bool {
        let location = &self.locations[&batch_key];
        let progress = &self.terms[&location.term];
        !progress.has_equivocated
            && location.term.start_height <= env.tip.height
            && location.end_offset - progress.final_offset <= env.get_max_pending_bytes() as u64
            && env.tip.height.0 < location.height.0 + COVERED_HEIGHT_COUNT
    }

    fn iter_active_terms<'a>(
        &'a self,
        env: &'a Environment,
    ) -> impl Iterator<Item = (Term, &'a Progress)> {
        let terms = env
            .tip
            .schedule
            .get_scheduled_terms()
            .iter()
            .filter(|term| term.is_active(env.tip.height));
        terms.filter_map(|&term| Some((term, self.terms.get(&term.id)?)))
    }
}
