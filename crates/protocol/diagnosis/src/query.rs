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
use dervanta_overlay::Grid;
use dervanta_types::api::{
    MAX_ABSENT_VALIDATOR_COUNT, MissingRole, PauseReason, ShardTally, Tally,
};
use dervanta_types::{Bitmap, BlockId, Height, Shards, ValidatorId, View, Vote, VoteKind};

use super::link_scores::LinkScores;
use super::message::{CollectorReport, DiagnosisMessage, LinkReport};

/// Signers of each step in the first batch. Each later batch has twice as many, up to the maximum.
pub(super) const FIRST_BATCH_SIZE: usize = 128;
pub(super) const MAX_BATCH_SIZE: usize = 512;

pub(super) struct Query {
    height: Height,
    view: View,
    batch_timeout: Duration,
    /// `None` before the first batch.
    batch_deadline: Option<Duration>,
    batch_size: usize,
    steps: Vec<(PauseReason, StepRoles)>,
    shards: Arc<Shards>,
    /// See [`Self::with_beacon_roles`].
    beacon_roles: Option<StepRoles>,
    /// Whether the beacon has replaced the initial `steps`.
    is_beacon_lost: bool,
    pending_peers: BTreeSet<ValidatorId>,
    pending_link_peers: BTreeSet<ValidatorId>,
    reports: BTreeMap<ValidatorId, CollectorReport>,
    link_scores: LinkScores,
}

/// The signers of one step, split by whether its tally counts them.
struct SignerPartition {
    seen_ids: BTreeSet<ValidatorId>,
    absent_ids: BTreeSet<ValidatorId>,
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
    /// `steps` is in protocol order. `validators` is the set of `height`, in position order.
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
            shards: Arc::default(),
            beacon_roles: None,
            is_beacon_lost: false,
            pending_peers: BTreeSet::new(),
            pending_link_peers: BTreeSet::new(),
            reports: BTreeMap::new(),
            link_scores: LinkScores::new(validators),
        }
    }

    /// Makes the tally of prepare votes name those of `shards` that lack their majority.
    pub fn with_shards(self, shards: Arc<Shards>) -> Self {
        Self { shards, ..self }
    }

    /// Makes the query count beacon shares instead of its steps if most answers lack the beacon.
    /// Validators lose it in a restart, and do not fetch it from an observer that still holds it.
    pub fn with_beacon_roles(self, beacon_roles: Option<StepRoles>) -> Self {
        Self { beacon_roles, ..self }
    }

    /// Starts the next batch once the previous one has been answered or has timed out.
    pub fn poll_batch(&mut self, now: Duration, sampler: &mut Sampler) -> QueryPoll {
        let is_batch_open = self.batch_deadline.is_some_and(|deadline| now < deadline);
        if is_batch_open && !self.pending_peers.is_empty() {
            return QueryPoll::Pending;
        }
        let reports = select_current_reports(self.reports.values());
        let no_beacon_count = reports.iter().filter(|report| report.lacks_beacon).count();
        if let Some(roles) = self.beacon_roles.take_if(|_| 2 * no_beacon_count > reports.len()) {
            (self.steps, self.is_beacon_lost) = (vec![(PauseReason::Beacon, roles)], true);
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
            messages.push(DiagnosisMessage::LinkQuery(self.height));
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

    /// Returns the step that the validators wait for, if this node waits for `local_step` in `view`.
    ///
    /// A validator that has signed a later step may be unable to sign an earlier one: it casts no
    /// commit vote after a skip vote, and signs no old proposal. The tally of the earlier step would
    /// list it as absent, so the result is the first step that lacks no signer of a later step.
    pub fn find_waiting_step(&self, local_step: PauseReason, view: View) -> PauseReason {
        if self.is_beacon_lost && self.view == view {
            return PauseReason::Beacon;
        }
        let lacks_skip_quorum = self
            .compute_tally(PauseReason::Skip, view)
            .is_some_and(|tally| tally.missing_count > 0);
        // A validator proposes once in a view, even across a restart, so only the next view has a new
        // proposal. The step has no signers, and therefore no partition.
        if local_step == PauseReason::Proposal && lacks_skip_quorum {
            return PauseReason::Skip;
        }
        let partitions: Vec<_> = (self.steps.iter())
            .skip_while(|(step, _)| *step != local_step)
            .map(|(step, roles)| (*step, self.sort_answers(*step, roles, view), roles))
            .take_while(|(_, answers, _)| !answers.is_empty())
            .map(|(step, answers, roles)| (step, self.partition_signers(&answers, roles)))
            .collect();
        for (index, (step, SignerPartition { absent_ids, .. })) in partitions.iter().enumerate() {
            let later_partitions = &partitions[index + 1..];
            if later_partitions.iter().all(|(_, later)| later.seen_ids.is_disjoint(absent_ids)) {
                return *step;
            }
        }
        local_step
    }

    /// Returns the tally of `step` as of `view`, if a collector has answered for it.
    pub fn compute_tally(&self, step: PauseReason, view: View) -> Option<Tally> {
        let (_, roles) = self.steps.iter().find(|(asked_step, _)| *asked_step == step)?;
        let answers = self.sort_answers(step, roles, view);
        let SignerPartition { seen_ids, absent_ids } = self.partition_signers(&answers, roles);
        let seen_count = seen_ids.len() as u32;
        if answers.is_empty() && !roles.collectors.is_empty() {
            return None;
        }
        let counts = answers.iter().map(|&(count, _)| count);
        Some(Tally {
            seen_count,
            missing_count: (roles.required_count as u32).saturating_sub(seen_count),
            min_seen_count: counts.clone().fold(seen_count, u32::min),
            max_seen_count: counts.fold(seen_count, u32::max),
            collector_count: answers.len() as u32,
            absent_validators: absent_ids.into_iter().take(MAX_ABSENT_VALIDATOR_COUNT).collect(),
            blocked_shards: match step {
                PauseReason::Prepare => {
                    self.list_blocked_shards(roles, &combine_answers(&answers, roles), view)
                }
                _ => Vec::new(),
            },
        })
    }

    /// Returns whether the answers so far show a quorum of prepare votes in `view`, and a shard
    /// without its majority.
    pub fn has_blocking_shard(&self, view: View) -> bool {
        self.compute_tally(PauseReason::Prepare, view)
            .is_some_and(|tally| tally.missing_count == 0 && !tally.blocked_shards.is_empty())
    }

    /// Returns the shards that lack their majority among the prepare votes of `signers` in `view`. A
    /// vote counts even if its signer has stopped, since a certificate can still hold it.
    fn list_blocked_shards(
        &self,
        roles: &StepRoles,
        signers: &Bitmap,
        view: View,
    ) -> Vec<ShardTally> {
        let (seen_positions, absent_positions): (Vec<_>, Vec<_>) =
            (0..roles.signers.len()).partition(|&position| signers.contains(position));
        // A report names no block, and the requirement is the same for all.
        let vote = Vote { height: self.height, view, kind: VoteKind::Prepare(BlockId([0; 32])) };
        let shortfalls =
            self.shards.iter_shortfalls(&vote, self.shards.count_signers(seen_positions));
        let tallies = shortfalls.map(|shortfall| {
            let absent_ids: BTreeSet<_> = (absent_positions.iter())
                .filter(|&&position| self.shards.get_shard(position) == shortfall.shard)
                .map(|&position| roles.signers[position])
                .collect();
            ShardTally {
                shard: shortfall.shard as u32,
                seen_count: shortfall.signer_count as u32,
                required_count: shortfall.required_count as u32,
                absent_validators: absent_ids
                    .into_iter()
                    .take(MAX_ABSENT_VALIDATOR_COUNT)
                    .collect(),
            }
        });
        tallies.collect()
    }

    /// Returns the role that `step` lacks as of `view`, if the answers show one.
    pub fn find_missing_role(&self, step: PauseReason, view: View) -> Option<MissingRole> {
        let (_, roles) = self.steps.iter().find(|(asked_step, _)| *asked_step == step)?;
        let is_running = |id: &ValidatorId| self.is_asked(id) && !self.has_stopped(id, roles);
        let asked_count = roles.signers.iter().filter(|id| self.is_asked(id)).count();
        let running_count = roles.signers.iter().filter(|id| is_running(id)).count();
        let signer_role =
            if roles.group_id.is_some() { MissingRole::Members } else { MissingRole::Voters };
        let has_signers = running_count * roles.signers.len() >= roles.required_count * asked_count;
        if roles.collectors.iter().all(|id| !self.reports.contains_key(id)) {
            return match has_signers {
                true => (!roles.collectors.is_empty()).then_some(MissingRole::Collectors),
                false => Some(signer_role),
            };
        }
        let tally = self.compute_tally(step, view)?;
        let missing_count = tally.missing_count as usize;
        if missing_count == 0 {
            return (!tally.blocked_shards.is_empty()).then_some(signer_role);
        }
        let seen_ids =
            self.partition_signers(&self.sort_answers(step, roles, view), roles).seen_ids;
        let grid = Grid::new(roles.signers.len());
        let iter_row = |row| grid.iter_row(row).map(|position| &roles.signers[position]);
        let unreported_count: usize = (grid.iter_column(0))
            .filter(|&row| {
                iter_row(row).any(is_running) && !iter_row(row).any(|id| seen_ids.contains(id))
            })
            .map(|row| iter_row(row).filter(|id| !self.has_stopped(id, roles)).count())
            .sum();
        let lacks_rows =
            roles.group_id.is_none() && has_signers && unreported_count >= missing_count;
        Some(if lacks_rows { MissingRole::Aggregators } else { signer_role })
    }

    /// A signer is absent if it was asked and has not answered, is suspended, or is a voter that
    /// cannot vote.
    fn has_stopped(&self, id: &ValidatorId, roles: &StepRoles) -> bool {
        let is_vote = roles.group_id.is_none();
        self.pending_peers.contains(id)
            || (self.reports.get(id))
                .is_some_and(|report| report.is_suspended || (is_vote && !report.can_vote()))
    }

    fn partition_signers(&self, answers: &[(u32, &Bitmap)], roles: &StepRoles) -> SignerPartition {
        let seen_ids: BTreeSet<_> = (combine_answers(answers, roles).iter_positions())
            .map(|position| roles.signers[position])
            .filter(|id| !self.has_stopped(id, roles))
            .collect();
        let absent_ids =
            roles.signers.iter().copied().filter(|id| !seen_ids.contains(id)).collect();
        SignerPartition { seen_ids, absent_ids }
    }

    /// Returns the collectors' bitmaps for `step` with their counts, in ascending order.
    fn sort_answers(
        &self,
        step: PauseReason,
        roles: &StepRoles,
        view: View,
    ) -> Vec<(u32, &Bitmap)> {
        let is_vote = roles.group_id.is_none();
        let reports = roles.collectors.iter().filter_map(|collector| self.reports.get(collector));
        let mut answers: Vec<_> = (select_current_reports(reports).into_iter())
            .filter(|report| !is_vote || (report.view == view && self.view == view))
            .filter(|report| step == PauseReason::Beacon || !report.lacks_beacon)
            .filter_map(|report| select_signers(report, step))
            .filter(|signers| signers.is_bounded_by(roles.signers.len()))
            .map(|signers| (signers.count_positions() as u32, signers))
            .collect();
        answers.sort_by_key(|&(count, _)| count);
        answers
    }

    /// Returns a random sample of each step's signers, and its collectors that were not asked.
    fn select_recipients(&self, sampler: &mut Sampler) -> BTreeSet<ValidatorId> {
        let mut recipients = BTreeSet::new();
        for (step, roles) in &self.steps {
            recipients.extend(roles.collectors.iter().filter(|id| !self.is_asked(id)));
            let candidates = if self.batch_deadline.is_none() {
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
            .filter(|id| !self.is_asked(id))
            .filter(|&id| !self.link_scores.is_available(id))
            .collect()
    }

    fn is_asked(&self, id: &ValidatorId) -> bool {
        self.pending_peers.contains(id) || self.reports.contains_key(id)
    }
}

/// Omits the outdated `reports` of suspended nodes, unless there are no others.
fn select_current_reports<'a>(
    reports: impl Iterator<Item = &'a CollectorReport>,
) -> Vec<&'a CollectorReport> {
    let (suspended_reports, current_reports): (Vec<_>, Vec<_>) =
        reports.partition(|report| report.is_suspended);
    if current_reports.is_empty() { suspended_reports } else { current_reports }
}

/// Returns the signers that at least half of `answers` have, so that a minority decides about none.
/// If `roles` has no collectors, it returns all signers, so that only their availability counts.
fn combine_answers(answers: &[(u32, &Bitmap)], roles: &StepRoles) -> Bitmap {
    if roles.collectors.is_empty() {
        return (0..roles.signers.len()).collect();
    }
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
        PauseReason::Proposal
        | PauseReason::BlockDownload
        | PauseReason::LocalWork
        | PauseReason::CheckpointRequired
        | PauseReason::Lanes
        | PauseReason::Other => None,
    }
}
