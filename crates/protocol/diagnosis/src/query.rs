//! One query to the collectors and the signers, and the tallies that follow from their answers.
//!
//! A collector keeps the signature of a signer that has stopped, so the signers are asked too, in
//! batches. Each question may cost a dial, so those of a large step also report their links, and a
//! signer that most of its reporting neighbours include is not asked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::StepRoles;
use dervanta_crypto::Sampler;
use dervanta_types::api::{MAX_ABSENT_VALIDATOR_COUNT, PauseReason, Tally};
use dervanta_types::{Bitmap, Height, ValidatorId, View};

use super::link_scores::LinkScores;
use super::message::{CollectorReport, DiagnosisMessage, LinkReport};

/// Signers of each step in the first batch. Each later batch has twice as many, up to the maximum.
pub(super) const FIRST_BATCH_SIZE: usize = 128;
const MAX_BATCH_SIZE: usize = 512;

pub(super) struct Query {
    height: Height,
    view: View,
    batch_timeout: Duration,
    /// `None` before the first batch.
    batch_deadline: Option<Duration>,
    batch_size: usize,
    steps: Vec<(PauseReason, StepRoles)>,
    pending_peers: BTreeSet<ValidatorId>,
    pending_link_peers: BTreeSet<ValidatorId>,
    reports: BTreeMap<ValidatorId, CollectorReport>,
    link_scores: LinkScores,
}

/// The result of [`Query::poll_batch`].
pub(super) enum QueryPoll {
    /// The caller sends each message to each recipient.
    Send {
        recipients: Vec<ValidatorId>,
        messages: Vec<DiagnosisMessage>,
    },
    Pending,
    Complete,
}

impl Query {
    /// `validators` is the set of `height`, in position order.
    pub fn new(
        height: Height,
        view: View,
        steps: Vec<(PauseReason, StepRoles)>,
        validators: Arc<[ValidatorId]>,
        batch_timeout: Duration,
    ) -> Self {
        Self {
            height,
            view,
            batch_timeout,
            batch_deadline: None,
            batch_size: FIRST_BATCH_SIZE,
            steps,
            pending_peers: BTreeSet::new(),
            pending_link_peers: BTreeSet::new(),
            reports: BTreeMap::new(),
            link_scores: LinkScores::new(validators),
        }
    }

    /// Starts the next batch once the previous one has been answered or has timed out.
    pub fn poll_batch(&mut self, now: Duration, sampler: &mut Sampler) -> QueryPoll {
        let is_batch_open = self.batch_deadline.is_some_and(|deadline| now < deadline);
        if is_batch_open && !self.pending_peers.is_empty() {
            return QueryPoll::Pending;
        }
        let recipients = self.select_recipients(sampler);
        if recipients.is_empty() {
            return QueryPoll::Complete;
        }
        self.batch_deadline = Some(now + self.batch_timeout);
        self.batch_size = (2 * self.batch_size).min(MAX_BATCH_SIZE);
        self.pending_peers.extend(&recipients);
        let mut messages = Vec::new();
        // The link query is first, so that its answer has arrived when a peer stops being pending.
        if self.steps.iter().any(|(_, roles)| roles.signers.len() > FIRST_BATCH_SIZE) {
            self.pending_link_peers.extend(&recipients);
            messages.push(DiagnosisMessage::create_link_query(self.height));
        }
        messages.push(DiagnosisMessage::Query(self.height));
        QueryPoll::Send { recipients: Vec::from_iter(recipients), messages }
    }

    /// Keeps the first answer of each peer that was asked.
    pub fn add_report(&mut self, peer: ValidatorId, report: CollectorReport) {
        if report.height == self.height && self.pending_peers.remove(&peer) {
            self.reports.insert(peer, report);
        }
    }

    /// Like [`Self::add_report`].
    pub fn add_link_report(&mut self, peer: ValidatorId, report: &LinkReport) {
        if report.height == self.height && self.pending_link_peers.remove(&peer) {
            self.link_scores.add_report(peer, &report.available_neighbours);
        }
    }

    /// Returns the tally of `step` as of `view`, if a collector has answered for it.
    ///
    /// A signer that was asked and has not answered counts as absent, and so does a voter that cannot vote.
    pub fn compute_tally(&self, step: PauseReason, view: View) -> Option<Tally> {
        let (_, roles) = self.steps.iter().find(|(asked_step, _)| *asked_step == step)?;
        let is_vote = roles.group_id.is_none();
        let answers = self.sort_answers(step, roles, view);
        let signers = combine_answers(&answers, roles);
        let has_stopped = |id| {
            self.pending_peers.contains(&id)
                || self.reports.get(&id).is_some_and(|report| is_vote && !report.can_vote())
        };
        let mut absent_validators: Vec<_> = (roles.signers.iter().enumerate())
            .filter_map(|(position, &id)| {
                (!signers.contains(position) || has_stopped(id)).then_some(id)
            })
            .collect();
        let seen_count = (roles.signers.len() - absent_validators.len()) as u32;
        absent_validators.sort_unstable();
        absent_validators.truncate(MAX_ABSENT_VALIDATOR_COUNT);
        Some(Tally {
            seen_count,
            missing_count: (roles.required_count as u32).saturating_sub(seen_count),
            min_seen_count: answers.first()?.0.min(seen_count),
            max_seen_count: answers.last()?.0.max(seen_count),
            collector_count: answers.len() as u32,
            absent_validators,
        })
    }

    /// Returns the collectors' bitmaps for `step` with their counts, in ascending order.
    fn sort_answers(
        &self,
        step: PauseReason,
        roles: &StepRoles,
        view: View,
    ) -> Vec<(u32, &Bitmap)> {
        let is_vote = roles.group_id.is_none();
        let mut answers: Vec<_> = (roles.collectors.iter())
            .filter_map(|collector| self.reports.get(collector))
            .filter(|report| !is_vote || (report.get_view() == view && self.view == view))
            .filter_map(|report| select_signers(report, step))
            .filter(|signers| signers.is_bounded_by(roles.signers.len()))
            .map(|signers| (signers.count_positions() as u32, signers))
            .collect();
        answers.sort_by_key(|&(count, _)| count);
        answers
    }

    /// Returns a random sample of each step's signers, and in the first batch its collectors.
    fn select_recipients(&self, sampler: &mut Sampler) -> BTreeSet<ValidatorId> {
        let mut recipients = BTreeSet::new();
        for (step, roles) in &self.steps {
            let candidates = if self.batch_deadline.is_none() {
                recipients.extend(&roles.collectors);
                roles.signers.clone()
            } else {
                self.list_unconfirmed_signers(*step, roles)
            };
            // Two steps often have the same signers, and then share one sample.
            let (selected, others): (Vec<_>, Vec<_>) =
                candidates.into_iter().partition(|id| recipients.contains(id));
            let sample_size = self.batch_size.saturating_sub(selected.len());
            let indices = sampler.sample_distinct(others.len() as u64, sample_size);
            recipients.extend(indices.into_iter().map(|index| others[index as usize]));
        }
        recipients
    }

    /// Returns the collectors' signers that were neither asked nor reported as available.
    fn list_unconfirmed_signers(&self, step: PauseReason, roles: &StepRoles) -> Vec<ValidatorId> {
        let answers = self.sort_answers(step, roles, self.view);
        let signers = combine_answers(&answers, roles);
        (signers.iter_positions().map(|position| roles.signers[position]))
            .filter(|id| !self.pending_peers.contains(id) && !self.reports.contains_key(id))
            .filter(|&id| !self.link_scores.is_available(id))
            .collect()
    }
}

/// Returns the signers that at least half of `answers` have, so that a minority decides about none.
fn combine_answers(answers: &[(u32, &Bitmap)], roles: &StepRoles) -> Bitmap {
    let min_count = answers.len().div_ceil(2).max(1);
    let count_answers =
        |position| answers.iter().filter(|(_, signers)| signers.contains(position)).count();
    (0..roles.signers.len()).filter(|&position| count_answers(position) >= min_count).collect()
}

fn select_signers(
    CollectorReport { signatures, .. }: &CollectorReport,
    step: PauseReason,
) -> Option<&Bitmap> {
    match step {
        PauseReason::Beacon => Some(&signatures.beacon),
        PauseReason::Notarization => Some(&signatures.notarization),
        PauseReason::Prepare => Some(&signatures.prepare),
        PauseReason::Commit => Some(&signatures.commit),
        PauseReason::Skip => Some(&signatures.skip),
        PauseReason::Proposal | PauseReason::BlockDownload | PauseReason::LocalWork => None,
    }
}
