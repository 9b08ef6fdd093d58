//! Where each attempt to send an entry goes.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_types::encoding::hash_value;
use dervanta_types::{MAX_TRANSACTION_BYTES, Term, TermId, ValidatorId};

use super::coverage::Coverage;
use super::forwarding::{MAX_RELAY_COUNT, Route};
use crate::environment::Environment;

/// Number of lanes in each of the first attempts. Retries reach each lane over two paths.
const ATTEMPT_LANE_COUNTS: [usize; 3] = [1, 2, 4];
/// Number of proposers that first get an entry which no lane takes. Later attempts add two.
const PROPOSER_COUNT: usize = 3;

/// The validators that take entries at one moment.
pub(super) struct Destinations<'a> {
    terms: Vec<Term>,
    proposers: &'a [ValidatorId],
    is_saturated: bool,
}

impl<'a> Destinations<'a> {
    pub fn new(env: &Environment, coverage: &Coverage, proposers: &'a [ValidatorId]) -> Self {
        Self {
            terms: coverage.list_live_terms(env),
            proposers,
            is_saturated: coverage.is_saturated(env),
        }
    }

    /// Returns whether copies of an entry of `size_bytes` would displace no other entries.
    pub fn are_copies_cheap(&self, size_bytes: usize) -> bool {
        !self.is_saturated && size_bytes <= MAX_TRANSACTION_BYTES
    }
}

/// The attempts made for one entry.
#[derive(Default)]
pub(super) struct Attempts {
    attempt_count: usize,
    /// Number of lanes that they went to.
    lane_count: usize,
    /// The time of the first, and its lane if one was live.
    first_attempt: Option<(Duration, Option<TermId>)>,
}

impl Attempts {
    pub fn has_started(&self) -> bool {
        self.first_attempt.is_some()
    }

    /// Returns the time since the first attempt, if `term` got it. The next attempts go to other
    /// lanes, so the sample is not one of theirs.
    pub fn measure_latency(&self, env: &Environment, term: TermId) -> Option<Duration> {
        let (time, first_term) = self.first_attempt?;
        (first_term == Some(term)).then(|| env.get_time() - time)
    }

    pub fn restart_backoff(&mut self) {
        self.attempt_count = 0;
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
        sender_index: u32,
        may_widen: bool,
    ) -> Vec<Route> {
        // Every entry node derives the same order, so copies of an entry meet at one producer.
        let mut terms = destinations.terms.clone();
        terms
            .sort_by_cached_key(|term| hash_value("dervanta/lane-order", &(sender_index, term.id)));
        let is_wide = may_widen && self.attempt_count > 0;
        let lane_count = ATTEMPT_LANE_COUNTS.get(self.attempt_count).filter(|_| is_wide);
        let lane_count = lane_count.map_or(1, |&count| count).min(terms.len());
        let next_terms = terms.iter().cycle().skip(self.lane_count % terms.len().max(1));
        let mut targets: BTreeSet<_> =
            next_terms.take(lane_count).map(|term| term.producer).collect();

        let have_lanes_failed =
            self.attempt_count >= ATTEMPT_LANE_COUNTS.len() && !destinations.is_saturated;
        if terms.is_empty() || have_lanes_failed {
            let proposer_count = PROPOSER_COUNT + self.attempt_count.min(2);
            targets.extend(destinations.proposers.iter().take(proposer_count));
        }
        // A node that is catching up knows no live lane, but the newest terms may still last.
        if targets.is_empty() {
            let mut scheduled_terms = env.tip.schedule.get_terms().to_vec();
            scheduled_terms.sort_by_key(|term| term.end_height);
            targets.extend(
                scheduled_terms.iter().rev().take(PROPOSER_COUNT).map(|term| term.producer),
            );
        }
        self.first_attempt.get_or_insert((env.get_time(), terms.first().map(|term| term.id)));
        self.attempt_count += 1;
        self.lane_count += lane_count;
        let (relay_count, path_count) = (MAX_RELAY_COUNT, if is_wide { 2 } else { 1 });
        targets.into_iter().map(|target| Route { target, relay_count, path_count }).collect()
    }
}
