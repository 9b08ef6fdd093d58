//! The group's three threshold signatures: beacon, notarization and state certificate.

use dervanta_crypto::{BlsSignature, Hash};
use dervanta_overlay::{BanCause, Retry, is_registered};
use dervanta_types::{Height, ValidatorId, compute_beacon_message, compute_notarization_message};

use super::Replica;
use super::dispatch::Verdict;
use super::ranking::Ranking;
use super::round::{Round, Selection};
use crate::environment::Environment;
use crate::roles::{GroupRoles, VoteRoles};
use crate::shares::ShareOutcome;
use crate::slots::Slots;
use crate::{Action, Artifact, CombineResult, Message, Notarization, Route, Subject, backoff};

/// What a share beyond its member's limit counts as discarded. It proves no fault, because a restart
/// resets what a member has signed, but about ten of them exhaust the sender's allowance.
const EXCESSIVE_SHARE_BYTES: usize = 8 << 10;

impl Round {
    /// Returns the group that signs `subject` and the message that it signs, unless the signature
    /// is known or of no use in the current view.
    pub(super) fn find_open_subject(
        &self,
        env: &Environment,
        subject: Subject,
    ) -> Option<(&GroupRoles, Hash)> {
        let (chain_id, parent) = (&env.chain_id, &self.context.parent);
        match (subject, &self.selection) {
            (Subject::Beacon(height), None) if height == self.height => {
                let message = compute_beacon_message(chain_id, height, parent.beacon.as_ref());
                Some((&self.parent_roles, message))
            }
            (Subject::Beacon(height), Some(selection)) if height == self.height.get_next() => {
                let message = compute_beacon_message(chain_id, height, Some(&selection.beacon));
                self.next_beacon.is_none().then_some((&selection.group_roles, message))
            }
            (Subject::State(height), _) if height == parent.statement.height => {
                let is_open = self.state_signature.is_none() && height > Height(0);
                is_open.then(|| (&self.parent_roles, parent.statement.compute_message(chain_id)))
            }
            (Subject::Notarization(height, view, block_id), Some(selection)) => {
                let slots = &selection.slots;
                let is_open = (height, view) == (self.height, slots.view)
                    && slots.accepts_notarization(&block_id);
                let message = compute_notarization_message(chain_id, height, view, &block_id);
                is_open.then_some((&selection.group_roles, message))
            }
            _ => None,
        }
    }
}

impl Replica {
    /// Returns what a member of the respective group signs in the current state.
    fn list_share_duties(&self) -> Vec<Subject> {
        let height = self.round.height;
        let parent_height = self.round.context.parent.statement.height;
        let mut subjects = vec![Subject::Beacon(height), Subject::State(parent_height)];
        // A beacon share leaves only once the block before it is final. Nobody can then know a
        // beacon while the ticket lists that it decides can still change.
        if self.is_decided() {
            subjects.push(Subject::Beacon(height.get_next()));
        } else if let Some(slots) = self.round.get_slots()
            && slots.notarizations.is_empty()
        {
            let signed_slots =
                slots.ranks.iter().filter(|(rank, _)| slots.notary.has_signed(**rank));
            let proposals = signed_slots.filter_map(|(_, slot)| slot.get_proposal());
            let block_ids = proposals.map(|&(block_id, _)| block_id).chain(slots.carried_id);
            let block_ids = block_ids.filter(|block_id| !self.is_block_fraudulent(block_id));
            subjects.extend(block_ids.map(|id| Subject::Notarization(height, slots.view, id)));
        }
        subjects
    }

    /// Sends each share that is due, until the group's signature is seen.
    pub(super) fn send_shares(&mut self, ranking: &Ranking) {
        if let Some(selection) = &mut self.round.selection {
            let Slots { notary, schedule, .. } = &mut selection.slots;
            notary.choose_proposal(&ranking.eligible_candidates, schedule, &mut self.env.clock);
        }
        let subjects = self.list_share_duties();
        self.share_retries.retain(|subject, _| subjects.contains(subject));
        let (env, round) = (&mut self.env, &self.round);
        for subject in subjects {
            let Some((roles, message)) = round.find_open_subject(env, subject) else { continue };
            if roles.get_member_index(env.local_id).is_none() {
                continue;
            }
            // A node that is catching up would dial collectors for signatures that exist.
            let may_be_behind = !round.is_live && round.selection.is_none();
            let delay = env.timing.network_delay * u32::from(may_be_behind);
            let retry = (self.share_retries.entry(subject))
                .or_insert_with(|| Retry::start_at(env.clock.get_time() + delay));
            let attempt = backoff::poll_attempt(env, retry, 1);
            let collectors = roles.collectors.list_due_ids(attempt);
            if !collectors.is_empty()
                && let Some(share) = roles.group.keys.sign_share(&message)
            {
                env.send_message(&collectors, Message::Share(subject, share));
            }
        }
    }

    pub(super) fn handle_share(
        &mut self,
        peer: ValidatorId,
        subject: Subject,
        share: BlsSignature,
    ) {
        match self.collect_share(peer, subject, share) {
            ShareOutcome::Stored => {}
            ShareOutcome::Discarded => self.discard_message(peer, &Message::Share(subject, share)),
            ShareOutcome::Excessive => {
                self.deferred.add_discarded_bytes(peer, EXCESSIVE_SHARE_BYTES)
            }
        }
    }

    fn collect_share(
        &mut self,
        peer: ValidatorId,
        subject: Subject,
        share: BlsSignature,
    ) -> ShareOutcome {
        let Some((roles, _)) = self.round.find_open_subject(&self.env, subject) else {
            return ShareOutcome::Discarded;
        };
        let Some(member_index) = roles.get_member_index(peer) else {
            // Final blocks and their unique beacons determine the group, so a correct sender agrees
            // on it. Only an outdated address book gives a member an unregistered ID.
            if is_registered(peer) {
                self.env.ban_peer(peer, BanCause::NonMemberShare(subject.get_height()));
            }
            return ShareOutcome::Discarded;
        };
        if !roles.collectors.contains(self.env.local_id)
            && !self.volunteers.has_offered(subject.get_group_height())
        {
            return ShareOutcome::Discarded;
        }
        let outcome = self.round.share_collector.add_share(subject, peer, member_index, share);
        self.start_combining(subject);
        outcome
    }

    pub(super) fn handle_combined_shares(&mut self, result: &CombineResult) {
        for &sender in &result.invalid_senders {
            self.env.ban_peer(sender, BanCause::InvalidShare(result.subject.get_height()));
        }
        self.round.share_collector.finish_job(result);
        match result.signature {
            Some(signature)
                if self.round.find_open_subject(&self.env, result.subject).is_some() =>
            {
                let artifact = self.accept_group_signature(result.subject, signature);
                self.broadcast_result(&artifact);
            }
            Some(_) => {}
            // The same shares would fail again. The next share, even a repeat, starts another job.
            None if result.is_inconclusive => {}
            None => self.start_combining(result.subject),
        }
    }

    pub(super) fn handle_group_signature(
        &mut self,
        subject: Subject,
        signature: BlsSignature,
    ) -> Verdict {
        let Some((roles, message)) = self.round.find_open_subject(&self.env, subject) else {
            return Verdict::Ignored;
        };
        let is_known =
            matches!(subject, Subject::State(_)) && self.round.has_state_signature(signature);
        if !is_known && !roles.group.keys.verify_signature(&message, &signature) {
            return Verdict::Invalid(BanCause::InvalidGroupSignature(subject.get_height()));
        }
        self.accept_group_signature(subject, signature);
        Verdict::Accepted
    }

    fn start_combining(&mut self, subject: Subject) {
        let Some((roles, message)) = self.round.find_open_subject(&self.env, subject) else {
            return;
        };
        let group = roles.group.clone();
        let (now, delay) = (self.env.clock.get_time(), self.env.timing.network_delay);
        let job = self.round.share_collector.start_job(now, delay, subject, &group, message);
        self.env.actions.extend(job.map(Action::CombineShares));
    }

    /// Stores the verified signature of an open subject, and returns it as an artifact.
    pub(super) fn accept_group_signature(
        &mut self,
        subject: Subject,
        signature: BlsSignature,
    ) -> Artifact {
        match subject {
            Subject::Beacon(height) if height > self.round.height => {
                self.round.next_beacon = Some(signature);
                Artifact::Beacon(height, signature)
            }
            Subject::Beacon(height) => {
                let finality = &self.safety.get_height(height).finality;
                self.round.select_roles(&mut self.env, signature, finality);
                self.env.actions.push(Action::PublishBeacon(height, signature));
                self.replay_deferred_messages();
                Artifact::Beacon(height, signature)
            }
            Subject::State(height) => {
                self.round.state_signature = Some(signature);
                self.env
                    .actions
                    .extend(self.get_state_certificate().map(Action::PublishStateCertificate));
                Artifact::State(height, signature)
            }
            Subject::Notarization(height, view, block_id) => {
                let notarization = Notarization { height, view, block_id, signature };
                if let Some(selection) = &mut self.round.selection {
                    selection.slots.notarizations.push(notarization);
                }
                Artifact::Notarization(notarization)
            }
        }
    }

    /// Shortens the timer of a split view, and sends the proof one step along the path of the votes,
    /// whose collectors broadcast it. Each half may have been shown to only some validators.
    pub(super) fn report_split(&mut self) {
        let (env, Some(Selection { slots, vote_roles, .. })) =
            (&mut self.env, &mut self.round.selection)
        else {
            return;
        };
        let Some(proof) = slots.find_split_proof() else { return };
        slots.schedule.shorten_timer(env.clock.get_time(), slots.notarizations.len());
        if std::mem::replace(&mut slots.is_split, true) {
            return;
        }
        let VoteRoles { aggregators, collectors, .. } = &*vote_roles;
        for artifact in proof {
            if collectors.is_primary(env.local_id) {
                let hops = env.list_hops(Route::Row, |_| true);
                env.send_hops(hops, &artifact);
            } else {
                let recipients =
                    if aggregators.is_primary(env.local_id) { collectors } else { aggregators };
                env.send_message(
                    recipients.get_primary_ids(),
                    Message::Artifact(Route::Leaf, artifact),
                );
            }
        }
    }
}
