//! What the batches show: which entries are on their way into a block, and which terms take more.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dervanta_crypto::Hash;
use dervanta_types::{Entry, Height, LANE_COUNT, LaneBatch, Term, TermId, TransactionId};
use foldhash::HashMap;

use super::activity::Activity;
use super::fingerprint::{Fingerprint, FingerprintKey};
use crate::environment::Environment;
use crate::limits::{INCLUSION_DELAY_COUNT, WINDOW_BATCH_COUNT};

/// The block in progress may be sealed already, but the one after it must name a verified batch's term.
const COVERED_HEIGHT_COUNT: u64 = 2;
/// A batch whose check height is ahead of the chain covers its entries for this many network delays.
const EARLY_BATCH_DELAY_COUNT: u32 = 2;

/// A lane that spends this part of its rate on duplicates counts as full.
const FULL_DUPLICATE_LOAD: f64 = 1.0 / 32.0;
/// Retries take one lane at a time while half of the lanes spend this part of their rate on duplicates.
const MAX_WIDE_DUPLICATE_LOAD: f64 = 1.0 / 256.0;

/// The ID and the signatures of an entry in a batch.
pub(super) type BatchEntry<'a> = (&'a TransactionId, &'a [[u8; 64]]);

fn iter_batch_entries<'a>(
    env: &Environment,
    batch: &'a LaneBatch,
) -> impl Iterator<Item = BatchEntry<'a>> + use<'a> {
    batch.payload.get_entry_ids(&env.chain_id).iter().zip(batch.payload.iter_entry_signatures())
}

/// Returns the entries of `batch`, without the stale ones. A stale entry is a no-op, so it must not
/// stop a copy whose signatures are current.
fn list_current_entries<'a>(env: &Environment, batch: &'a LaneBatch) -> Vec<BatchEntry<'a>> {
    let (keys, check_height) = (&env.tip.keys, batch.header.check_height);
    let entries = iter_batch_entries(env, batch);
    if keys.get_max_key_change_height() <= check_height {
        return entries.collect();
    }
    let entries = entries.zip(batch.payload.iter_entries());
    let entries = entries.filter(|(_, entry)| !keys.has_stale_signer(entry, check_height));
    entries.map(|(entry, _)| entry).collect()
}

/// Where a batch is in a lane.
#[derive(Clone, Copy)]
struct Location {
    term: TermId,
    sequence: u32,
    /// The [`Progress::end_offset`] after the batch.
    end_offset: u64,
    /// Height of the tip when the batch was verified, or else when it arrived.
    height: Height,
    arrival_time: Duration,
    /// `None` once it is verified.
    unverified: Option<Unverified>,
}

/// What is known of a batch before its verification.
#[derive(Clone, Copy)]
struct Unverified {
    /// The height from which the batch and its predecessors can be verified.
    check_height: Height,
    /// The number of entries that the batch was the first to cover.
    covered_count: usize,
}

#[derive(Default)]
struct Progress {
    /// The sequence number and the key in [`Coverage::locations`] of each batch that is not final.
    batches: VecDeque<(u32, u32)>,
    /// Total size of the batches seen, and of those among them that are final.
    end_offset: u64,
    final_offset: u64,
    /// The highest check height of the batches seen.
    check_height: Height,
    /// Height of the last block that named the term.
    named_height: Height,
    /// The sequence number of a batch whose last verification failed.
    invalid_sequence: Option<u32>,
    last_batch_time: Duration,
    /// Whether the last batch states that entries wait at the producer.
    has_backlog: bool,
    last_batch_bytes: usize,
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

pub(super) struct Coverage {
    fingerprint_key: FingerprintKey,
    /// For each entry, the key of its batch in `locations`.
    batch_keys: HashMap<Fingerprint, u32>,
    locations: HashMap<u32, Location>,
    last_batch_key: u32,
    terms: BTreeMap<TermId, Progress>,
    pub activity: Activity,
}

impl Coverage {
    pub fn new(seed: &Hash) -> Self {
        let (batch_keys, locations, last_batch_key, terms, activity) = Default::default();
        let fingerprint_key = FingerprintKey::new(seed);
        Self { fingerprint_key, batch_keys, locations, last_batch_key, terms, activity }
    }

    /// Records the arrival of a batch. A lagging node verifies only old ones, perhaps of ended terms.
    pub fn record_announcement(&mut self, env: &Environment, batch: &LaneBatch) {
        self.terms.entry(batch.header.term).or_default().last_batch_time = env.get_time();
        self.activity.record_arrival(env, batch.header.term.lane as usize);
        self.add_batch(env, batch);
    }

    /// Records that `batch` has passed its verification, and returns its entries that can execute, and
    /// the time for which the node has deferred its verification.
    pub fn record_verification<'a>(
        &mut self,
        env: &Environment,
        batch: &'a LaneBatch,
    ) -> (Vec<BatchEntry<'a>>, Duration) {
        let entries = list_current_entries(env, batch);
        let Some(key) = self.add_batch(env, batch) else { return (entries, Duration::ZERO) };
        let progress = self.terms.entry(batch.header.term).or_default();
        progress.invalid_sequence.take_if(|sequence| *sequence <= batch.header.sequence);
        let location = self.locations.get_mut(&key).expect("each key has a location");
        let deferral = env.deferral_end.saturating_sub(location.arrival_time);
        let deferral = deferral.min(env.get_max_entry_deferral());
        // A deferral past a block must not extend the coverage.
        let precedes_tip = env.get_time() < env.tip_time + deferral;
        let height = Height(env.tip.height.0.saturating_sub(precedes_tip.into()));
        location.height =
            height.max(location.height).max(batch.header.check_height.min(env.tip.height));
        let covered_count = location.unverified.take().map(|unverified| unverified.covered_count);
        let entry_count = batch.payload.count_entries();
        if covered_count != Some(entry_count) || entries.len() != entry_count {
            // A signer's key may have changed, and the first batch with an entry may be invalid.
            for (id, signatures) in iter_batch_entries(env, batch) {
                let fingerprint = self.fingerprint_key.compute_fingerprint(id, signatures);
                if self
                    .batch_keys
                    .get(&fingerprint)
                    .is_some_and(|&first_key| first_key == key || !self.is_reliable(env, first_key))
                {
                    self.batch_keys.remove(&fingerprint);
                }
            }
            for &(id, signatures) in &entries {
                let fingerprint = self.fingerprint_key.compute_fingerprint(id, signatures);
                self.batch_keys.entry(fingerprint).or_insert(key);
            }
        }
        (entries, deferral)
    }

    /// Ends the coverage by an invalid batch and by its successors, even if the node has verified its
    /// shard's part of them.
    pub fn record_invalid_batch(&mut self, term: TermId, sequence: u32) {
        let invalid_sequence = &mut self.terms.entry(term).or_default().invalid_sequence;
        *invalid_sequence = Some(invalid_sequence.map_or(sequence, |first| first.min(sequence)));
    }

    /// Adds `batch` unless it is known. Returns its key, unless it can cover nothing.
    fn add_batch(&mut self, env: &Environment, batch: &LaneBatch) -> Option<u32> {
        let (header, term, sequence) = (&batch.header, batch.header.term, batch.header.sequence);
        let progress = self.terms.entry(term).or_default();
        if progress.has_equivocated {
            return None;
        }
        if progress.batches.back().is_some_and(|&(last_sequence, _)| sequence <= last_sequence) {
            let index = progress.batches.binary_search_by_key(&sequence, |batch| batch.0).ok()?;
            return Some(progress.batches[index].1);
        }
        self.last_batch_key = self.last_batch_key.wrapping_add(1);
        let (key, weight) = (self.last_batch_key, header.get_weight() as usize);
        (progress.has_backlog, progress.last_batch_bytes) = (header.has_backlog(), weight);
        progress.check_height = progress.check_height.max(header.check_height);
        progress.end_offset += weight as u64;
        progress.batches.push_back((sequence, key));
        let (check_height, end_offset) = (progress.check_height, progress.end_offset);
        let entries = list_current_entries(env, batch);
        let (mut covered_count, mut duplicate_count) = (entries.len(), 0);
        for &(id, signatures) in &entries {
            let fingerprint = self.fingerprint_key.compute_fingerprint(id, signatures);
            let Some(first_key) = self.batch_keys.insert(fingerprint, key) else { continue };
            let is_duplicate = first_key == key || self.is_reliable(env, first_key);
            // One invalid batch after another would otherwise keep the entry out of the lanes.
            if is_duplicate || self.locations[&first_key].unverified.is_some() {
                self.batch_keys.insert(fingerprint, first_key);
                covered_count -= 1;
                duplicate_count += usize::from(is_duplicate);
            }
        }
        let unverified = Some(Unverified { check_height, covered_count });
        let (height, arrival_time) = (env.tip.height, env.get_time());
        self.locations
            .insert(key, Location { term, sequence, end_offset, height, arrival_time, unverified });
        self.activity.record_batch(env, header, weight * duplicate_count / entries.len().max(1));
        Some(key)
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
                self.activity.extend_active_period(env, term.id.lane as usize);
            }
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

    /// Returns whether a coming block must hold the bytes of `entry`, whose ID is `id`, so that
    /// nobody needs to send it again.
    pub fn covers_entry(&self, env: &Environment, id: &TransactionId, entry: &Entry) -> bool {
        self.find_covering_term(env, id, entry).is_some()
    }

    /// Returns the term of the first batch that covers `entry`, whose ID is `id`.
    pub fn find_covering_term(
        &self,
        env: &Environment,
        id: &TransactionId,
        entry: &Entry,
    ) -> Option<TermId> {
        let fingerprint = self.fingerprint_key.compute_fingerprint(id, entry.iter_signatures());
        let key = self.batch_keys.get(&fingerprint)?;
        self.is_reliable(env, *key).then(|| self.locations[key].term)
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

    /// Returns whether neither final blocks nor other validators show that any batch can travel.
    /// Only the proposers' own batches then carry entries.
    pub fn have_all_lanes_failed(&self, env: &Environment) -> bool {
        self.activity.have_blocks_omitted_all_terms(env)
            && self.list_live_terms(env).iter().all(|term| term.producer == env.tip.local_id)
    }

    /// Returns whether more than half of the lanes carry all that they can or many duplicates, or
    /// more than the node verifies, so that a retry would only add load. Faulty producers alone
    /// rarely have that many. While no block replaces the silent lanes, they count as full too.
    pub fn is_saturated(&self, env: &Environment) -> bool {
        let (full_terms, other_terms): (Vec<_>, Vec<_>) =
            self.iter_active_terms(env).partition(|(term, _)| {
                let duplicate_load = self.activity.get_duplicate_load(env, term.id.lane as usize);
                self.is_term_full(env, term.id) || duplicate_load > FULL_DUPLICATE_LOAD
            });
        let mut full_count = full_terms.len();
        if full_count > 0 && !env.get_pause_duration().is_zero() {
            full_count +=
                other_terms.iter().filter(|(_, progress)| progress.is_silent(env)).count();
        } else if env.capacity.is_limited() && self.has_full_standby_term(env) {
            full_count +=
                (0..LANE_COUNT).filter(|&lane| self.activity.is_silent(env, lane)).count();
        }
        full_count > LANE_COUNT / 2 || env.get_time() < env.verification_overload_end
    }

    /// Returns the median load of the lanes with a backlog, if over half of them have one.
    pub fn find_full_lane_load(&self, env: &Environment) -> Option<f64> {
        let terms = self.iter_active_terms(env).filter(|(_, progress)| progress.has_backlog);
        let mut loads = Vec::from_iter(
            terms.map(|(term, _)| self.activity.get_load(env, term.id.lane as usize)),
        );
        loads.sort_unstable_by(f64::total_cmp);
        (loads.len() > LANE_COUNT / 2).then(|| loads[loads.len() / 2])
    }

    fn has_full_standby_term(&self, env: &Environment) -> bool {
        (self.terms.iter()).any(|(id, progress)| {
            id.is_standby() && progress.has_backlog && !progress.is_silent(env)
        })
    }

    /// Returns whether retries to several lanes at once have used up their share of the lanes. Every
    /// node sees the same duplicates, so that bounds their cost for the whole set.
    pub fn has_many_duplicates(&self, env: &Environment) -> bool {
        let loads = (0..LANE_COUNT).map(|lane| self.activity.get_duplicate_load(env, lane));
        loads.filter(|&load| load > MAX_WIDE_DUPLICATE_LOAD).count() >= LANE_COUNT / 2
    }

    pub fn follow_tip(&mut self, env: &Environment) {
        self.activity.follow_tip(env);
        self.terms.retain(|&id, progress| {
            let Some(term) = env.tip.schedule.get_term(id) else { return false };
            let is_final = |(sequence, _): &mut (u32, u32)| *sequence < term.final_batch_count;
            while let Some((_, key)) = progress.batches.pop_front_if(is_final) {
                progress.final_offset = self.locations[&key].end_offset;
                progress.named_height = env.tip.height;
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

    /// Returns whether most lanes have a batch that is not final, although it arrived so early that every
    /// complete proposal would hold it. The group has then not verified it in time.
    pub fn does_tip_omit_old_batches(&self, env: &Environment) -> bool {
        // A faulty proposer can delay its timestamp, but not the end of the round.
        let round_end_ms =
            env.parent_timestamp_ms.saturating_add(env.tip.parameters.round_interval_ms);
        let min_age = env.clock.get_time_since(round_end_ms.min(env.tip.timestamp_ms))
            + (INCLUSION_DELAY_COUNT + 1) * env.limits.delay;
        let is_old =
            |&(_, key): &(u32, u32)| env.get_time() - self.locations[&key].arrival_time > min_age;
        let terms = self.iter_active_terms(env);
        terms.filter(|(_, progress)| progress.batches.front().is_some_and(is_old)).count()
            > LANE_COUNT / 2
    }

    /// A faulty producer could otherwise hide an entry behind padding or an equivocation, or in a
    /// term that the next block may not name, or in a batch that nobody can verify.
    fn is_reliable(&self, env: &Environment, batch_key: u32) -> bool {
        let location = &self.locations[&batch_key];
        let progress = &self.terms[&location.term];
        let awaits_verification = |unverified: Unverified| {
            unverified.check_height <= env.tip.height.max(self.activity.check_height)
                || env.get_time()
                    < location.arrival_time + EARLY_BATCH_DELAY_COUNT * env.limits.delay
        };
        !progress.has_equivocated
            && progress.invalid_sequence.is_none_or(|sequence| location.sequence < sequence)
            && location.unverified.is_none_or(awaits_verification)
            && location.term.start_height <= env.tip.height
            && location.end_offset - progress.final_offset <= env.get_max_pending_bytes() as u64
            && env.tip.height.0
                < location.height.max(progress.named_height).0 + COVERED_HEIGHT_COUNT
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
