//! One query to the collectors and the signers, and the tallies that follow from their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_consensus::StepRoles;
use dervanta_types::api::{MAX_ABSENT_VALIDATOR_COUNT, PauseReason, Tally};
use dervanta_types::{Bitmap, Height, ValidatorId, View};

use super::message::CollectorReport;

/// A collector keeps the signature of a signer that has stopped, so a step's signers are asked too,
/// up to this number. Each may cost a dial.
pub(super) const MAX_PROBED_SIGNER_COUNT: usize = 128;

pub(super) struct Query {
    height: Height,
    view: View,
    deadline: Duration,
    steps: Vec<(PauseReason, StepRoles)>,
    pending_peers: BTreeSet<ValidatorId>,
    reports: BTreeMap<ValidatorId, CollectorReport>,
}

impl Query {
    pub fn new(
        height: Height,
        view: View,
        steps: Vec<(PauseReason, StepRoles)>,
        deadline: Duration,
    ) -> Self {
        let peers = (steps.iter())
            .flat_map(|(_, roles)| roles.collectors.iter().chain(list_probed_signers(roles)));
        let pending_peers = peers.copied().collect();
        Self { height, view, deadline, steps, pending_peers, reports: BTreeMap::new() }
    }

    pub fn list_pending_peers(&self) -> Vec<ValidatorId> {
        self.pending_peers.iter().copied().collect()
    }

    /// Keeps the first answer of each peer that was asked.
    pub fn add_report(&mut self, peer: ValidatorId, report: CollectorReport) {
        if report.height == self.height && self.pending_peers.remove(&peer) {
            self.reports.insert(peer, report);
        }
    }

    pub fn is_complete(&self, now: Duration) -> bool {
        self.pending_peers.is_empty() || now >= self.deadline
    }

    /// Returns the tally of `step` as of `view`, if a collector has answered for it.
    ///
    /// It rests on the median answer, which lies between two correct ones if most are correct. A
    /// signer that was asked and has not answered counts as absent, and so does a voter that cannot vote.
    pub fn compute_tally(&self, step: PauseReason, view: View) -> Option<Tally> {
        let (_, roles) = self.steps.iter().find(|(asked_step, _)| *asked_step == step)?;
        let is_vote = roles.group_id.is_none();
        let mut answers: Vec<_> = (roles.collectors.iter())
            .filter_map(|collector| self.reports.get(collector))
            .filter(|report| !is_vote || (report.get_view() == view && self.view == view))
            .filter_map(|report| select_signers(report, step))
            .filter(|signers| signers.is_bounded_by(roles.signers.len()))
            .map(|signers| (signers.count_positions() as u32, signers))
            .collect();
        answers.sort_by_key(|&(count, _)| count);
        let (_, signers) = answers.get(answers.len() / 2)?;
        let is_probed = !list_probed_signers(roles).is_empty();
        let has_stopped =
            |id| self.reports.get(&id).map_or(is_probed, |report| is_vote && !report.can_vote());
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
            max_seen_count: answers.last()?.0,
            collector_count: answers.len() as u32,
            absent_validators,
        })
    }
}

fn list_probed_signers(roles: &StepRoles) -> &[ValidatorId] {
    if roles.signers.len() <= MAX_PROBED_SIGNER_COUNT { &roles.signers } else { &[] }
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
