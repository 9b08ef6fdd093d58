//! Casts, aggregates and collects votes. The rules for casting them are in [`crate::Finality`].

use std::time::Duration;

use dervanta_crypto::BlsSignature;
use dervanta_overlay::BanCause;
use dervanta_types::{
    Bitmap, BlockId, Certificate, ValidatorId, View, Vote, VoteKind, compute_notarization_message,
};

use super::Replica;
use super::dispatch::Verdict;
use super::ranking::Ranking;
use super::round::{Round, Selection};
use crate::roles::SenderClass;
use crate::row_sums::RowReport;
use crate::safety::HeightSafety;
use crate::slots::Slots;
use crate::{
    Action, Artifact, Grid, GroupSignature, HeightContext, Message, Notarization, SafetyRecord,
    backoff,
};

/// Returns whether a certificate of `vote` would still advance the height: a prepare or skip in
/// the current view, or a commit in the view that has just ended.
fn is_vote_needed(safety: &HeightSafety, vote: &Vote) -> bool {
    let view = safety.finality.get_view();
    let is_current = match vote.kind {
        VoteKind::Prepare(_) | VoteKind::Skip => vote.view >= view,
        VoteKind::Commit(_) => vote.view.get_next() >= view,
    };
    is_current && !safety.is_settled(vote)
}

/// Returns whether the local state shows why a correct validator may have cast `vote` by `now`.
fn is_vote_plausible(slots: &Slots, safety: &HeightSafety, now: Duration, vote: &Vote) -> bool {
    match vote.kind {
        VoteKind::Prepare(block_id) => {
            slots.is_notarized(&block_id)
                || slots.iter_early_proposals().any(|(id, _)| *id == block_id)
        }
        VoteKind::Commit(id) => safety.finality.get_prepared_block(vote.view) == Some(id),
        VoteKind::Skip => now >= slots.schedule.skip_deadline,
    }
}

impl Replica {
    pub(super) fn cast_votes(&mut self, ranking: &Ranking) {
        self.cast_vote(self.get_height_safety().finality.decide_commit());
        let Some(slots) = self.round.get_slots() else { return };
        let skip_deadline = slots.schedule.skip_deadline;
        let mut block_ids: Vec<_> = slots.notarizations.iter().map(|held| held.block_id).collect();
        // A view that has outlasted a pause cannot succeed, even if the local timer has just started.
        let is_view_outdated =
            !block_ids.is_empty() && block_ids.iter().all(|id| self.is_block_outdated(id));
        // From the turn of rank 1 on, the group may be notarizing another block.
        let is_early = self.round.context.permits_early_prepare(slots.view)
            && self.env.clock.get_time() < slots.schedule.get_turn_time(1);
        // The host can sync the likely block while the group notarizes it.
        if let Some(best) = ranking.eligible_candidates.first() {
            self.store_block(best.block_id);
            block_ids.extend(
                (is_early && best.rank.index == 0 && best.is_preferred()).then_some(best.block_id),
            );
        }
        for block_id in block_ids {
            let vote = self.get_height_safety().finality.decide_prepare(block_id);
            if vote.is_some() && self.is_block_signable(&block_id) && self.is_block_ready(&block_id)
            {
                self.store_block(block_id);
                self.cast_vote(vote);
            }
        }
        if is_view_outdated || self.env.clock.has_reached(skip_deadline) {
            self.cast_vote(self.get_height_safety().finality.decide_skip());
        }
    }

    /// Appends an assembled block to the safety log, unless it is there.
    fn store_block(&mut self, block_id: BlockId) {
        if self.get_height_safety().has_block(&block_id) {
            return;
        }
        let block = self.assemble_block(&block_id).expect("the body is present").clone();
        self.append_record(SafetyRecord::Block(self.get_view(), block));
    }

    /// Logs a vote. [`Replica::send_votes`] signs only what the log holds.
    fn cast_vote(&mut self, decision: Option<(View, VoteKind)>) {
        let Some((view, kind)) = decision else { return };
        let height = self.round.height;
        self.fence.record_signature(height);
        self.persist_record(SafetyRecord::Vote(Vote { height, view, kind }));
    }

    /// Returns the local column if votes also go directly to the collectors. Two validators that
    /// nobody can dial have no link, so their row may have no correct aggregator that reaches both.
    ///
    /// Neither crashed aggregators nor a slow network make a dialable validator dial the collectors.
    fn find_direct_vote_column(&self) -> Option<usize> {
        let (env, validators) = (&self.env, &self.round.context.validators);
        let is_due = (env.is_row_unreachable() && self.volunteers.suspects_primaries(env))
            || (!env.is_dialable && self.is_stalled());
        let position = is_due.then(|| validators.get_position(env.local_id))??;
        Some(Grid::new(validators.get_ids().len()).get_column(position))
    }

    /// Sends each logged vote that is still needed. Repeating one is safe even before the fence.
    pub(super) fn send_votes(&mut self) {
        let direct_column = self.find_direct_vote_column();
        let (env, round) = (&mut self.env, &mut self.round);
        let Some(selection) = &round.selection else { return };
        let safety = self.safety.get_height(round.height);
        let reconnected_aggregators = std::mem::take(&mut round.reconnected_aggregators);
        for (view, kind) in safety.finality.iter_own_votes() {
            let vote = Vote { height: round.height, view, kind };
            if !is_vote_needed(safety, &vote) {
                continue;
            }
            let retry = round.vote_retries.entry(vote).or_default();
            let attempt = backoff::poll_attempt(env, retry, 1);
            let mut aggregators = selection.vote_roles.aggregators.list_due_ids(attempt);
            aggregators.extend(reconnected_aggregators.iter().filter(|_| attempt.is_none()));
            let collectors = direct_column
                .map_or_else(Vec::new, |_| selection.vote_roles.collectors.list_due_ids(attempt));
            if !aggregators.is_empty() || !collectors.is_empty() {
                let message = vote.compute_message(&env.chain_id);
                let signature = env.signer.sign_vote(round.context.parent.version, &message);
                env.send_message(&aggregators, Message::Vote(vote, signature));
                let columns = Bitmap::from_iter(direct_column);
                let shard_signatures = Vec::new();
                let sum = Message::RowAggregate { vote, columns, signature, shard_signatures };
                env.send_message(&collectors, sum);
            }
        }
    }

    pub(super) fn handle_vote(&mut self, peer: ValidatorId, vote: Vote, signature: BlsSignature) {
        let validators = &self.round.context.validators;
        let grid = Grid::new(validators.get_ids().len());
        if let Some(selection) = &self.round.selection
            && selection.vote_roles.aggregators.contains(self.env.local_id)
            && is_vote_needed(self.get_height_safety(), &vote)
            && let Some(position) = validators.get_position(peer)
            && let Some(local_position) = validators.get_position(self.env.local_id)
            && grid.get_row(position) == grid.get_row(local_position)
        {
            self.round.aggregator.add_vote(&mut self.env, validators, vote, position, signature);
        }
    }

    pub(super) fn send_aggregates(&mut self) {
        let round = &mut self.round;
        let Some(selection) = &round.selection else { return };
        let safety = self.safety.get_height(round.height);
        // This schedules the poll at which held skip votes become plausible.
        self.env.clock.has_reached(selection.slots.schedule.skip_deadline);
        let (now, row_length) = (self.env.clock.get_time(), self.env.count_row_members());
        let is_plausible = |vote: &Vote, voter_count: usize| {
            is_vote_plausible(&selection.slots, safety, now, vote)
                || (vote.kind == VoteKind::Skip && 2 * voter_count > row_length)
        };
        let (context, roles) = (&round.context, &selection.vote_roles);
        round.aggregator.send_aggregates(&mut self.env, context, roles, is_plausible);
    }

    pub(super) fn handle_row_aggregate(
        &mut self,
        peer: ValidatorId,
        vote: Vote,
        report: &RowReport,
    ) {
        let Round { collector, context, selection, height, .. } = &mut self.round;
        let env = &mut self.env;
        let is_waiting = self.volunteers.expects_volunteers(env);
        if let Some(Selection { vote_roles, .. }) = selection
            && (vote_roles.collectors.contains(env.local_id)
                || self.volunteers.has_offered(*height))
            && is_vote_needed(self.safety.get_height(*height), &vote)
            && let Some(class) = vote_roles.classify_sender(peer)
            && (class != SenderClass::Unselected || is_waiting)
        {
            collector.add_aggregate(env, context, (peer, class), (vote, is_waiting), report);
        }
    }

    /// Has the host check the aggregates that may complete a certificate. In a stall it checks all,
    /// so that [`Replica::list_held_signatures`] counts no false one.
    pub(super) fn search_aggregates(&mut self) {
        let is_stalled = self.is_stalled();
        let Round { collector, context, selection: Some(Selection { slots, .. }), height, .. } =
            &mut self.round
        else {
            return;
        };
        let is_due = |vote: &Vote| {
            context.get_block_to_notarize(vote).is_none_or(|id| slots.is_notarized(&id))
        };
        let (safety, now) = (self.safety.get_height(*height), self.env.clock.get_time());
        let is_plausible = |vote: &Vote| is_vote_plausible(slots, safety, now, vote);
        let job = collector.start_search(&self.env, context, is_stalled, is_due, is_plausible);
        self.env.actions.extend(job.map(Action::SearchAggregates));
    }

    /// Broadcasts each new certificate. One that needs a notarization waits for it.
    pub(super) fn collect_certificates(&mut self) {
        loop {
            let Round { collector, context, selection: Some(selection), .. } = &mut self.round
            else {
                return;
            };
            let find_notarization = |vote: &Vote| {
                let block_id = context.get_block_to_notarize(vote)?;
                Some(selection.slots.find_notarization(&block_id).map(|held| held.signature))
            };
            let is_due = |vote: &Vote| find_notarization(vote) != Some(None);
            let Some(certificate) = collector.poll_certificate(&self.env, context, is_due) else {
                return;
            };
            let notarization = find_notarization(&certificate.vote).flatten();
            let artifact = Artifact::from_certificate(certificate.clone(), notarization);
            self.broadcast_result(&artifact);
            self.accept_certificate(certificate, notarization);
        }
    }

    pub(super) fn handle_certificate(
        &mut self,
        certificate: &Certificate,
        notarization: Option<BlsSignature>,
    ) -> Verdict {
        if self.get_height_safety().is_settled(&certificate.vote) {
            return Verdict::Ignored;
        }
        if !self.verify_certificate(certificate, notarization) {
            return Verdict::Invalid(BanCause::InvalidCertificate(certificate.vote));
        }
        self.accept_certificate(certificate.clone(), notarization);
        Verdict::Accepted
    }

    /// Verifies `certificate`, and that it has a valid `notarization` exactly if it needs one.
    fn verify_certificate(
        &self,
        certificate: &Certificate,
        notarization: Option<BlsSignature>,
    ) -> bool {
        let (Vote { height, view, .. }, chain_id) = (certificate.vote, &self.env.chain_id);
        let Round { context, selection, .. } = &self.round;
        let (validators, shards) = (&context.validators, Some(&*context.shards));
        let verify_with =
            |other| validators.verify_certificate_with(chain_id, shards, certificate, other);
        match (context.get_block_to_notarize(&certificate.vote), notarization, selection) {
            (None, None, _) => verify_with(None),
            (Some(block_id), Some(signature), Some(Selection { slots, group_roles, .. })) => {
                if slots.notarizations.contains(&Notarization { height, view, block_id, signature })
                {
                    return verify_with(None);
                }
                let message = compute_notarization_message(chain_id, height, view, &block_id);
                let notarization =
                    GroupSignature { keys: &*group_roles.group.keys, message, signature };
                validators.verify_certificate_with(
                    chain_id,
                    shards,
                    certificate,
                    Some(&notarization),
                )
            }
            _ => false,
        }
    }

    /// Logs a verified certificate of the current height, ahead of any vote that rests on it.
    pub(super) fn accept_certificate(
        &mut self,
        certificate: Certificate,
        notarization: Option<BlsSignature>,
    ) {
        let HeightContext { validators, shards, .. } = &self.round.context;
        assert!(
            validators.are_signers_sufficient(
                Some(shards),
                &certificate.vote,
                &certificate.signers
            ),
            "the certificate of {:?} has too few signers",
            certificate.vote,
        );
        let local_position = validators.get_position(self.env.local_id);
        if local_position.is_some_and(|position| certificate.signers.contains(position))
            && (self.fence.is_rollback_evidence(self.round.height)
                || (!self.fence.is_final() && self.safety.lacks_vote(&certificate.vote)))
        {
            self.handle_missing_record(match certificate.vote.kind {
                VoteKind::Commit(_) => SafetyRecord::Signed(self.round.height),
                VoteKind::Prepare(_) | VoteKind::Skip => SafetyRecord::Vote(certificate.vote),
            });
        }
        let old_view = self.get_view();
        self.append_record(SafetyRecord::from_certificate(certificate, notarization));
        // The end of the view drops its proposals.
        self.verify_chosen_proposals();
        let safety = self.safety.get_height(self.round.height);
        let round = &mut self.round;
        round.aggregator.retain_votes(|vote| is_vote_needed(safety, vote));
        round.collector.retain_votes(|vote| is_vote_needed(safety, vote));
        round.vote_retries.retain(|vote, _| is_vote_needed(safety, vote));
        if safety.finality.get_view() != old_view {
            round.start_view(&mut self.env, &self.safety, &self.lanes);
            self.replay_deferred_messages();
        }
    }
}
