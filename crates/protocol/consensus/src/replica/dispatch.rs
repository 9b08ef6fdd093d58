//! Routes a peer's message to its handler, or defers it if it is early.

use std::cmp::Ordering;

use dervanta_overlay::{BanCause, is_registered};
use dervanta_types::{Height, ValidatorId, View};

use super::Replica;
use crate::row_sums::RowReport;
use crate::sample_votes::RowSum;
use crate::{Action, Artifact, Message, Route, Subject};

/// The result of validating an artifact.
pub(super) enum Verdict {
    /// Valid and new: stored, and due to be relayed.
    Accepted,
    /// Already known, of no use, or postponed.
    Ignored,
    /// No correct node sends this.
    Invalid(BanCause),
}

/// The point in the protocol that a message belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Any time; the handler checks what it needs.
    Unbound,
    /// The beacon of a height. Its group is known from the previous beacon on.
    Beacon(Height),
    /// A height, even before its beacon is known.
    Height(Height),
    /// A height whose beacon is known, from this view on.
    View(Height, View),
}

fn get_stage(message: &Message) -> Stage {
    match message {
        Message::Artifact(_, Artifact::Beacon(height, _))
        | Message::Share(Subject::Beacon(height), _) => Stage::Beacon(*height),
        Message::BatchAnnouncement(height, _) => Stage::Height(*height),
        Message::Artifact(_, Artifact::State(height, _))
        | Message::Share(Subject::State(height), _) => Stage::Height(height.get_next()),
        Message::Artifact(_, Artifact::Certificate(held)) => Stage::Height(held.vote.height),
        Message::Artifact(_, Artifact::NotarizedCertificate(held, _)) => {
            Stage::View(held.vote.height, View(0))
        }
        Message::Artifact(_, Artifact::Proposal(held)) => {
            Stage::View(held.header.height, held.view)
        }
        Message::Artifact(_, Artifact::Notarization(held)) => Stage::View(held.height, held.view),
        Message::Share(Subject::Notarization(height, view, _), _) => Stage::View(*height, *view),
        Message::Vote(vote, _) | Message::RowAggregate { vote, .. } => {
            Stage::View(vote.height, vote.view)
        }
        Message::SampleVote(vote, _) => Stage::Height(vote.height),
        Message::Artifact(_, Artifact::CollectorOffer(held))
            if held.group_height == held.height =>
        {
            Stage::View(held.height, View(0))
        }
        Message::Artifact(_, Artifact::CollectorOffer(held)) => Stage::Height(held.height),
        Message::Header(header) => Stage::View(header.height, View(0)),
        Message::Status(_)
        | Message::Subscribe
        | Message::AggregatorOffer
        | Message::SampleSum { .. }
        | Message::HeightProofRequest
        | Message::HeightProof(_)
        | Message::HeaderRequest(_)
        | Message::BatchRequest(_)
        | Message::Batch(_)
        | Message::BlockRequest(_)
        | Message::BlockResponse(_) => Stage::Unbound,
    }
}

/// Returns whether `message` is small, and a correct peer sends it on a timer or to get an answer.
fn is_request(message: &Message) -> bool {
    matches!(
        message,
        Message::Status(_)
            | Message::Subscribe
            | Message::AggregatorOffer
            | Message::HeightProofRequest
            | Message::HeaderRequest(_)
    )
}

impl Replica {
    pub(super) fn handle_message(&mut self, peer: ValidatorId, message: Message) {
        if !self.is_allowed(peer, &message) {
            return self.discard_message(peer, &message);
        }
        // A sample also counts the votes that arrive after their height has ended.
        if let Message::Vote(vote, signature) | Message::SampleVote(vote, signature) = message {
            self.keep_vote(peer, vote, signature);
        }
        let is_next_beacon =
            |height| height == self.round.height.get_next() && self.round.selection.is_some();
        let (height, view) = match get_stage(&message) {
            Stage::Beacon(height) if is_next_beacon(height) => (self.round.height, None),
            Stage::Unbound if is_request(&message) => return self.handle_request(peer, message),
            Stage::Unbound => return self.dispatch_message(peer, message),
            Stage::Beacon(height) | Stage::Height(height) => (height, None),
            Stage::View(height, view) => (height, Some(view)),
        };
        let current_view = self.round.get_slots().map(|slots| slots.view);
        match height.cmp(&self.round.height) {
            Ordering::Equal if view <= current_view => self.dispatch_message(peer, message),
            Ordering::Equal => self.defer_message(peer, message),
            Ordering::Greater => self.handle_early_message(peer, height, message),
            Ordering::Less => self.discard_message(peer, &message),
        }
    }

    /// A request that causes no action counts as discarded.
    fn handle_request(&mut self, peer: ValidatorId, message: Message) {
        let action_count = self.env.actions.len();
        self.dispatch_message(peer, message.clone());
        if self.env.actions.len() == action_count {
            self.discard_message(peer, &message);
        }
    }

    fn defer_message(&mut self, peer: ValidatorId, message: Message) {
        if let Some(message) = self.deferred.defer_message(peer, message) {
            self.discard_message(peer, &message);
        }
    }

    pub(super) fn discard_message(&mut self, peer: ValidatorId, message: &Message) {
        // A lagging node has an outdated grid, and a stalled one asks any validator for repairs.
        let is_lagging = self.round.height > Height(1)
            && self.round.get_parent_age(&self.env) >= self.env.timing.stall_timeout;
        let may_be_relay =
            self.is_relay(peer) || (is_registered(peer) && (is_lagging || self.is_stalled()));
        if peer != self.env.local_id {
            self.deferred.record_discard(peer, message, may_be_relay);
        }
    }

    fn is_relay(&self, peer: ValidatorId) -> bool {
        self.env.is_neighbour(peer) || self.env.sources.contains_peer(peer)
    }

    /// Defers a `message` of a later `height`. From a neighbour, it also replaces a status.
    fn handle_early_message(&mut self, peer: ValidatorId, height: Height, message: Message) {
        let is_neighbour = self.env.is_neighbour(peer);
        // A beacon precedes the execution of its parent.
        let peer_height =
            Height(height.0 - u64::from(get_stage(&message) == Stage::Beacon(height)));
        if is_neighbour && peer_height > self.round.height {
            self.catch_up.record_implied_claim(&self.env, peer, peer_height, self.round.height);
        }
        if height == self.round.height.get_next() {
            self.defer_message(peer, message);
        } else if is_neighbour {
            self.deferred.defer_distant_message(peer, height, message);
        } else {
            self.discard_message(peer, &message);
        }
    }

    fn dispatch_message(&mut self, peer: ValidatorId, message: Message) {
        match message {
            Message::Artifact(route, artifact) => self.handle_artifact(peer, route, artifact),
            Message::Share(subject, signature) => self.handle_share(peer, subject, signature),
            Message::Vote(vote, signature) => self.handle_vote(peer, vote, signature),
            Message::RowAggregate { vote, columns, signature, shard_signatures } => {
                let report = RowReport { columns, signature, shard_signatures };
                self.handle_row_aggregate(peer, vote, &report);
            }
            Message::SampleVote(..) => {}
            Message::SampleSum { vote, row, columns, signature } => {
                self.handle_sample_sum(peer, vote, RowSum { row, columns, signature });
            }
            Message::AggregatorOffer => {
                if self.env.is_row_member(peer) {
                    self.volunteers.add_aggregator(&self.env, peer);
                }
            }
            Message::Status(status) => self.handle_status(peer, &status),
            Message::Subscribe => self.handle_subscribe(peer),
            Message::HeightProofRequest => self.handle_proof_request(peer),
            Message::HeightProof(proof) => self.handle_height_proof(peer, &proof),
            Message::HeaderRequest(block_id) => self.handle_header_request(peer, &block_id),
            Message::Header(header) => self.handle_header(peer, header),
            Message::BatchAnnouncement(_, reference) => {
                if self.is_relay(peer) {
                    self.round.proposer_batches.handle_announcement(peer, reference);
                }
            }
            Message::BatchRequest(reference) => self.handle_batch_request(peer, &reference),
            Message::Batch(batch) => {
                self.round.proposer_batches.handle_batch(&mut self.env, peer, batch)
            }
            Message::BlockRequest(request) => {
                self.env.actions.push(Action::ServeBlock { peer, request })
            }
            Message::BlockResponse(response) => {
                self.catch_up.handle_response(&mut self.env, peer, response)
            }
        }
    }

    fn handle_artifact(&mut self, peer: ValidatorId, route: Route, artifact: Artifact) {
        if !self.env.may_verify_artifact(peer) {
            return self.discard_message(peer, &Message::Artifact(route, artifact));
        }
        let verdict = match &artifact {
            Artifact::Proposal(proposal) => self.handle_proposal(peer, proposal),
            Artifact::CollectorOffer(offer) => self.handle_collector_offer(offer),
            Artifact::Certificate(certificate) => self.handle_certificate(certificate, None),
            Artifact::NotarizedCertificate(certificate, notarization) => {
                self.handle_certificate(certificate, Some(*notarization))
            }
            Artifact::Beacon(height, signature) => {
                self.handle_group_signature(Subject::Beacon(*height), *signature)
            }
            Artifact::State(height, signature) => {
                self.handle_group_signature(Subject::State(*height), *signature)
            }
            Artifact::Notarization(held) => self.handle_group_signature(
                Subject::Notarization(held.height, held.view, held.block_id),
                held.signature,
            ),
        };
        if matches!(verdict, Verdict::Accepted) {
            self.env.record_delivery(peer);
        }
        match verdict {
            Verdict::Accepted if self.is_superseded(&artifact) => {}
            Verdict::Accepted => self.relay_artifact(peer, route, &artifact),
            // A repair answers a status with up to 128 certificates, which another may precede.
            Verdict::Ignored if self.is_stalled() && self.is_relay(peer) => {}
            Verdict::Ignored => self.discard_message(peer, &Message::Artifact(route, artifact)),
            Verdict::Invalid(cause) => self.env.reject_artifact(peer, cause),
        }
    }

    /// Returns whether `artifact` is a proposal that is not worth relaying.
    fn is_superseded(&mut self, artifact: &Artifact) -> bool {
        let Artifact::Proposal(proposal) = artifact else { return false };
        let rank = self.round.get_slots().and_then(|slots| slots.find_rank(proposal.signer));
        rank.is_some_and(|rank| self.is_superseded_now(rank))
    }
}
