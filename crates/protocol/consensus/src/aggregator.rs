//! The vote aggregator: verifies the votes of one row and reports their sum to the collectors.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::time::Duration;

use dervanta_crypto::BlsSignature;
use dervanta_overlay::{BanCause, Retry};
use dervanta_types::{Conflict, Evidence, Vote, VoteKind};

use crate::environment::Environment;
use crate::roles::VoteRoles;
use crate::row_sums::{RowReport, RowSums};
use crate::{Action, HeightContext, Message, ValidatorSet, backoff};

/// Fewer new votes are not worth a report before the aggregation interval ends.
const MIN_EARLY_REPORT_COUNT: usize = 8;

#[derive(Default)]
struct Tally {
    /// Every vote that has arrived, valid or not, by position.
    signatures: BTreeMap<usize, BlsSignature>,
    unverified_votes: BTreeMap<usize, BlsSignature>,
    verification_deadline: Duration,
    first_report_deadline: Duration,
    verified_sums: RowSums,
    report: Option<RowReport>,
    retry: Retry,
}

impl Tally {
    /// A quorum needs two thirds of the average row, so a sum of less than half of a row rarely
    /// completes one. Each report costs a pairing here, and a message at every collector. A backup or
    /// volunteer gets votes only after a timeout, so it does not wait for half of its row.
    fn is_verification_due(&self, env: &mut Environment, is_primary: bool) -> bool {
        if self.unverified_votes.is_empty() {
            return false;
        }
        let voter_count = self.signatures.len();
        let is_large = 2 * voter_count > env.count_row_members();
        let missing_count = env.count_reachable_row_members().saturating_sub(voter_count);
        missing_count == 0
            || self.unverified_votes.len() >= MIN_EARLY_REPORT_COUNT.max(2 * missing_count)
            || (env.clock.has_reached(self.verification_deadline)
                && (is_large || !is_primary || env.clock.has_reached(self.first_report_deadline)))
    }
}

/// The votes that an aggregator holds for one height.
#[derive(Default)]
pub(crate) struct Aggregator {
    tallies: BTreeMap<Vote, Tally>,
    accused_positions: BTreeSet<usize>,
}

impl Aggregator {
    /// Holds a vote from the local row. A voter gets one vote of each kind in a view.
    pub fn add_vote(
        &mut self,
        env: &mut Environment,
        validators: &ValidatorSet,
        vote: Vote,
        position: usize,
        signature: BlsSignature,
    ) {
        let earlier_votes: Vec<_> = (self.tallies.iter())
            .filter(|(other, _)| other.view == vote.view)
            .filter_map(|(other, tally)| Some((other.kind, *tally.signatures.get(&position)?)))
            .collect();
        if let Some(&earlier) =
            earlier_votes.iter().find(|(kind, _)| kind.conflicts_with(&vote.kind))
            && !self.accused_positions.contains(&position)
        {
            let votes = [earlier, (vote.kind, signature)];
            let Some(evidence) = build_evidence(env, validators, position, vote, votes) else {
                return env.ban_peer(validators.get_ids()[position], BanCause::InvalidVote(vote));
            };
            self.accused_positions.insert(position);
            env.actions.push(Action::ReportEvidence(Box::new(evidence)));
        }
        if earlier_votes.iter().any(|(kind, _)| discriminant(kind) == discriminant(&vote.kind)) {
            return;
        }
        let tally = self.tallies.entry(vote).or_default();
        if tally.signatures.is_empty() {
            tally.first_report_deadline = env.clock.get_time() + env.timing.first_report_timeout;
        }
        if tally.unverified_votes.is_empty() {
            tally.verification_deadline = env.clock.get_time() + env.timing.aggregation_interval;
        }
        tally.signatures.insert(position, signature);
        tally.unverified_votes.insert(position, signature);
    }

    /// Drops the tallies whose vote fails `is_needed`.
    pub fn retain_votes(&mut self, is_needed: impl Fn(&Vote) -> bool) {
        self.tallies.retain(|vote, _| is_needed(vote));
    }

    /// Sends each sum that has grown or is due again. Votes that fail `is_plausible` wait, so
    /// that a vote for an invented block or timeout costs no pairing and no message. It takes the
    /// vote and its number of voters.
    pub fn send_aggregates(
        &mut self,
        env: &mut Environment,
        HeightContext { validators, shards, .. }: &HeightContext,
        VoteRoles { aggregators, collectors, .. }: &VoteRoles,
        is_plausible: impl Fn(&Vote, usize) -> bool,
    ) {
        let period = aggregators.get_attempt_period(env.local_id);
        for (vote, tally) in &mut self.tallies {
            if !is_plausible(vote, tally.signatures.len()) {
                continue;
            }
            let has_grown = tally.is_verification_due(env, aggregators.is_primary(env.local_id));
            if has_grown {
                let signatures = std::mem::take(&mut tally.unverified_votes);
                tally.verified_sums.add_votes(env, (validators, shards), vote, signatures);
                tally.report = tally.verified_sums.build_report(validators);
            }
            // Every former volunteer would otherwise dial each new volunteer collector.
            let is_due = has_grown || aggregators.contains(env.local_id);
            let Some(report) = tally.report.as_ref().filter(|_| is_due) else { continue };
            let attempt = backoff::poll_attempt(env, &mut tally.retry, period);
            let attempt = attempt.or(has_grown.then(|| tally.retry.get_attempt()));
            let recipients = collectors.list_due_ids(attempt);
            if !recipients.is_empty() {
                let RowReport { columns, signature, shard_signatures } = report.clone();
                env.send_message(
                    &recipients,
                    Message::RowAggregate { vote: *vote, columns, signature, shard_signatures },
                );
            }
        }
    }
}

/// Returns the proof of two conflicting votes in the view of `vote`, if both signatures are valid.
fn build_evidence(
    env: &Environment,
    validators: &ValidatorSet,
    position: usize,
    Vote { height, view, .. }: Vote,
    votes: [(VoteKind, BlsSignature); 2],
) -> Option<Evidence> {
    let offender = validators.get_ids()[position];
    let is_valid = |&(kind, signature): &(VoteKind, BlsSignature)| {
        let message = Vote { height, view, kind }.compute_message(&env.chain_id);
        validators.get_keys().verify_votes(&[position], &message, &signature)
    };
    let conflict = Conflict::Votes(votes);
    votes.iter().all(is_valid).then_some(Evidence { offender, height, view, conflict })
}
