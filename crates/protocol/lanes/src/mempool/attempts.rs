//! Where each attempt to send an entry goes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_types::encoding::hash_value;
use dervanta_types::{Entry, LANE_COUNT, MAX_TRANSACTION_BYTES, Term, TermId, ValidatorId};

use super::coverage::Coverage;
use super::forwarding::{MAX_RELAY_COUNT, Route};
use crate::environment::Environment;

/// Number of lanes in each of the first attempts. Retries reach each lane over two paths.
const ATTEMPT_LANE_COUNTS: [usize; 3] = [1, 3, 4];
/// Number of proposers that first get a validator transaction which no lane takes. Retries add two.
const PROPOSER_COUNT: usize = 3;

/// All payers prefer a lane of their entry node's region below this part of its rate, and none
/// above twice as much. A region with most of the players thus spreads them over all lanes.
const REGIONAL_LOAD: f64 = 0.2;

/// The terms that have lately missed an entry of this node, each with the end of its avoidance.
pub(super) type AvoidedTerms = BTreeMap<TermId, Duration>;

/// Returns the index of the payer. An account and a validator may share one, which is harmless.
pub(super) fn get_sender_index(entry: &Entry) -> u64 {
    match entry {
        Entry::Account(transaction) => transaction.body.get_queue_index(),
        Entry::Validator(transaction) => transaction.body.validator.0.into(),
    }
}

/// Returns whether `entry` fails if it reaches an earlier block than the one before it.
pub(super) fn has_channel(entry: &Entry) -> bool {
    matches!(entry, Entry::Account(transaction) if transaction.body.get_channel_number().is_some())
}

/// How likely a term is to publish an entry soon. The first is best.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Preference {
    /// Its producer is in the entry node's region.
    Regional,
    Normal,
    /// Its lane was silent lately, so an attacker may be about to disable its producer too.
    Unstable,
    /// A standby term, while enough scheduled lanes work. Faulty validators can open those at any time.
    Reserve,
}

/// The validators that take entries at one moment.
pub(super) struct Destinations<'a> {
    terms: Vec<Term>,
    coverage: &'a Coverage,
    proposers: &'a [ValidatorId],
    pub is_saturated: bool,
    has_many_duplicates: bool,
    have_all_lanes_failed: bool,
    prefers_region: bool,
}

impl<'a> Destinations<'a> {
    /// `is_fast` states that entries reach a batch before clients submit them in other regions.
    pub fn new(
        env: &Environment,
        coverage: &'a Coverage,
        proposers: &'a [ValidatorId],
        is_fast: bool,
    ) -> Self {
        Self {
            terms: coverage.list_live_terms(env),
            coverage,
            proposers,
            is_saturated: coverage.is_saturated(env),
            has_many_duplicates: coverage.has_many_duplicates(env),
            have_all_lanes_failed: coverage.have_all_lanes_failed(env),
            // In a long round, one hop is not worth sending the start of a burst to one lane.
            prefers_region: is_fast
                && !coverage.activity.have_copies_diverged(env)
                && env.limits.round_interval <= 2 * env.limits.delay
                && env.tip.topology.get_region(env.tip.local_id).is_some(),
        }
    }

    /// Returns the terms in the order in which `entry` tries them. Entry nodes
    /// of one region that avoid no lane derive the same order, so copies meet at one producer.
    fn order_terms(
        &self,
        env: &Environment,
        avoided_terms: &AvoidedTerms,
        entry: &Entry,
    ) -> Vec<Term> {
        let sender_index = get_sender_index(entry);
        let is_stable = |term: &Term| self.coverage.activity.is_stable(env, term.id.lane as usize);
        let is_avoided = |term: &Term| avoided_terms.contains_key(&term.id);
        let working_count =
            self.terms.iter().filter(|term| is_stable(term) && !is_avoided(term)).count();
        let mut terms = self.terms.clone();
        terms.sort_by_cached_key(|term| {
            let hash = hash_value("dervanta/lane-order", &(sender_index, term.id));
            let preference = match term.id.is_standby() {
                true if 2 * working_count >= LANE_COUNT => Preference::Reserve,
                false if !is_stable(term) => Preference::Unstable,
                false if !has_channel(entry) && self.is_regional(env, term, hash.0[0]) => {
                    Preference::Regional
                }
                true | false => Preference::Normal,
            };
            (is_avoided(term), preference, hash)
        });
        let choices = terms.iter().take_while(|term| !is_avoided(term) && !term.id.is_standby());
        let choice_count = choices.count();
        self.balance_terms(env, &mut terms[..choice_count], entry);
        terms
    }

    /// Returns whether the payer with `hash_byte` prefers the scheduled `term` for its region.
    fn is_regional(&self, env: &Environment, term: &Term, hash_byte: u8) -> bool {
        let max_load = REGIONAL_LOAD * (2.0 - f64::from(hash_byte) / f64::from(u8::MAX));
        self.prefers_region
            && !self.is_saturated
            && !env.is_remote(term.producer)
            && !self.coverage.is_term_full(env, term.id)
            && self.coverage.activity.get_load(env, term.id.lane as usize) < max_load
    }

    /// Moves the full ones among `terms` to the end. If all are full, a payer's entries spread over
    /// them, so that it gets its share of each.
    fn balance_terms(&self, env: &Environment, terms: &mut [Term], entry: &Entry) {
        // In another lane, a channel's entry would overtake those that wait for the full one.
        if has_channel(entry) {
            return;
        }
        let is_full = |term: &Term| self.coverage.is_term_full(env, term.id);
        terms.sort_by_key(is_full);
        if terms.first().is_some_and(is_full) {
            let hash = hash_value("dervanta/lane-spread", entry);
            terms.sort_by_cached_key(|term| hash_value("dervanta/lane-spread", &(hash, term.id)));
        }
    }

    /// Returns whether copies of an entry of `weight` would displace no other entries.
    pub fn are_copies_cheap(&self, weight: usize) -> bool {
        !self.is_saturated && weight <= MAX_TRANSACTION_BYTES
    }
}

/// The attempts made for one entry.
#[derive(Default)]
pub(super) struct Attempts {
    attempt_count: usize,
    /// The terms that they went to, since the last time that every live lane had one.
    tried_terms: Vec<TermId>,
    /// The length of `tried_terms` before each attempt since the last that an overload delayed.
    attempt_offsets: Vec<usize>,
    /// The number of attempts since that one.
    unexplained_count: usize,
    /// The time of the first, and its lane if one was live.
    first_attempt: Option<(Duration, Option<TermId>)>,
    /// Whether no lane was live at the last one.
    pub has_lacked_lane: bool,
}

impl Attempts {
    pub fn has_started(&self) -> bool {
        self.first_attempt.is_some()
    }

    /// Returns whether no lane was live at the first attempt.
    pub fn has_started_without_lane(&self) -> bool {
        matches!(self.first_attempt, Some((_, None)))
    }

    /// Returns the time since the first attempt, if `term` got it. The next attempts go to other
    /// lanes, so the sample is not one of theirs.
    pub fn measure_latency(&self, env: &Environment, term: TermId) -> Option<Duration> {
        let (time, first_term) = self.first_attempt?;
        (first_term == Some(term)).then(|| env.get_time() - time)
    }

    /// Returns whether the first attempt probably still waits in the queue of a saturated lane.
    pub fn is_queued(&self, env: &Environment, destinations: &Destinations<'_>) -> bool {
        destinations.is_saturated
            && self.first_attempt.is_some_and(|(time, term)| {
                term.is_some() && env.get_time() < time + env.limits.queue_timeout
            })
    }

    /// Returns whether an attempt went to the term that a new `entry` would try first, if any.
    pub fn has_tried_first_term(
        &self,
        env: &Environment,
        destinations: &Destinations<'_>,
        avoided_terms: &AvoidedTerms,
        entry: &Entry,
    ) -> bool {
        let terms = destinations.order_terms(env, avoided_terms, entry);
        terms.first().is_none_or(|term| self.tried_terms.contains(&term.id))
    }

    /// Returns whether `term` got the first attempt, and that has timed out.
    pub fn has_timed_out(&self, term: TermId) -> bool {
        self.attempt_count > 1
            && self.first_attempt.is_some_and(|(_, first_term)| first_term == Some(term))
    }

    /// Returns the terms that had timed out when an attempt went to `term`, unless none went there.
    pub fn list_earlier_terms(&self, term: TermId) -> Option<&[TermId]> {
        let index = self.tried_terms.iter().position(|&id| id == term)?;
        let offset = self.attempt_offsets.iter().rfind(|&&offset| offset <= index)?;
        Some(&self.tried_terms[self.attempt_offsets[0]..*offset])
    }

    /// Returns whether the attempts that reach every lane have timed out, and overload is no cause.
    pub fn have_lanes_failed(&self, destinations: &Destinations<'_>) -> bool {
        self.unexplained_count >= ATTEMPT_LANE_COUNTS.len() && !destinations.is_saturated
    }

    /// Returns whether the first attempt went to a standby term, whose links are all new.
    pub fn has_started_in_standby(&self) -> bool {
        matches!(self.first_attempt, Some((_, Some(term))) if term.is_standby())
    }

    /// Returns whether the first attempt probably still waits in the queue of its own full lane.
    pub fn awaits_full_lane(&self, env: &Environment, coverage: &Coverage) -> bool {
        self.first_attempt.is_some_and(|(time, term)| {
            term.is_some_and(|term| coverage.is_term_full(env, term))
                && env.get_time() < time + env.limits.queue_timeout
        })
    }

    /// Returns whether the last attempt went to a lane that is full, which explains a timeout.
    pub fn has_met_full_lane(&self, env: &Environment, coverage: &Coverage) -> bool {
        self.tried_terms.last().is_some_and(|&term| coverage.is_term_full(env, term))
    }

    pub fn restart_backoff(&mut self) {
        (self.attempt_count, self.unexplained_count) = (0, 0);
    }

    /// Returns the factor of the timeout, which doubles once most lanes have had an attempt.
    pub fn get_backoff_factor(&self) -> u32 {
        1 << self.attempt_count.saturating_sub(ATTEMPT_LANE_COUNTS.len()).min(2)
    }

    /// Returns the routes of the next attempt, and counts it.
    pub fn start_attempt(
        &mut self,
        env: &Environment,
        destinations: &Destinations<'_>,
        avoided_terms: &AvoidedTerms,
        entry: &Entry,
        may_widen: bool,
    ) -> Vec<Route> {
        let mut terms = destinations.order_terms(env, avoided_terms, entry);
        if terms.iter().all(|term| self.tried_terms.contains(&term.id)) {
            (self.tried_terms, self.attempt_offsets) = Default::default();
        }
        // A full lane probably still has the entry in its queue, so it gets a second attempt.
        let full_term = self.tried_terms.last().filter(|&&term| {
            destinations.is_saturated
                && destinations.coverage.is_term_full(env, term)
                && self.tried_terms.iter().filter(|&&other| other == term).count() == 1
        });
        terms
            .sort_by_key(|term| (full_term != Some(&term.id), self.tried_terms.contains(&term.id)));
        // Copies of a slow standby term's entries would make the next ones slower still.
        let is_wide = may_widen
            && !destinations.has_many_duplicates
            && self.attempt_count > usize::from(self.has_started_in_standby());
        let lane_count = ATTEMPT_LANE_COUNTS.get(self.attempt_count).filter(|_| is_wide);
        terms.truncate(lane_count.map_or(1, |&count| count));
        let mut targets = BTreeSet::from_iter(terms.iter().map(|term| term.producer));

        let have_lanes_failed = self.have_lanes_failed(destinations);
        // No lane runs before its producer's restart fence is final, so fences need another path.
        let is_from_validator = matches!(entry, Entry::Validator(_));
        if destinations.have_all_lanes_failed {
            // The node may get a rank itself, and needs no message for that.
            targets.insert(env.tip.local_id);
        }
        if destinations.have_all_lanes_failed
            || is_from_validator && (terms.is_empty() || have_lanes_failed)
        {
            let proposer_count = PROPOSER_COUNT + self.attempt_count.min(2);
            targets.extend(destinations.proposers.iter().take(proposer_count));
        }
        // A node that is catching up knows no live lane, but the newest terms may still last.
        // An account transaction first waits one timeout for a standby term.
        if targets.is_empty() && (is_from_validator || self.has_started()) {
            let mut scheduled_terms = env.tip.schedule.get_scheduled_terms().to_vec();
            scheduled_terms.sort_by_key(|term| term.end_height);
            let producers =
                scheduled_terms.iter().rev().take(PROPOSER_COUNT).map(|term| term.producer);
            // The lanes may be silent only for this node, and each would publish its copy.
            let count = if is_from_validator { PROPOSER_COUNT } else { 1 };
            targets.extend(producers.cycle().skip(self.attempt_count % PROPOSER_COUNT).take(count));
        }
        self.first_attempt.get_or_insert((env.get_time(), terms.first().map(|term| term.id)));
        self.has_lacked_lane = terms.is_empty();
        self.attempt_count += usize::from(!targets.is_empty());
        self.unexplained_count += usize::from(!targets.is_empty());
        self.attempt_offsets.push(self.tried_terms.len());
        if destinations.is_saturated {
            (self.attempt_offsets, self.unexplained_count) = Default::default();
        }
        self.tried_terms.extend(terms.iter().map(|term| term.id));
        let (relay_count, path_count) = (MAX_RELAY_COUNT, if is_wide { 2 } else { 1 });
        targets.into_iter().map(|target| Route { target, relay_count, path_count }).collect()
    }
}
