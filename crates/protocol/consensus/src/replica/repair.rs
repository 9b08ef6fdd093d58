//! Anti-entropy: nodes exchange their positions, and answer with what the other lacks.
//!
//! Broadcasts make the protocol fast. This makes it live, whatever a broadcast has missed.

use dervanta_overlay::is_guest;
use dervanta_types::{BatchReference, BlockId, ValidatorId, View, VoteKind};

use super::Replica;
use crate::{Artifact, Message, Route, Status};

/// Sustained requests of each kind that a peer may make in one network delay.
const STATUS_RATE: u32 = 8;
const HEADER_REQUEST_RATE: u32 = 16;
const BATCH_REQUEST_RATE: u32 = 32;
/// A node that returns after a long pause needs one skip certificate for each view, and gets one
/// answer for each status interval. With default timing this is 512 views, or 5 hours, a second.
const MAX_CERTIFICATES_PER_ANSWER: usize = 128;
/// During a stall, one status in this many goes to any validator and to a seed, so that a node
/// whose neighbours are all faulty, cut off or gone still learns what the others know.
const DISTANT_STATUS_PERIOD: usize = 8;
/// All validators may have one seed. Of those that reach most of their neighbours, only about this
/// many send to a seed in each such period.
const SEED_SENDER_COUNT: usize = 100;

impl Replica {
    /// Returns the node's position in the protocol.
    pub fn get_status(&self) -> Status {
        let (round, finality) = (&self.round, &self.get_height_safety().finality);
        let slots = round.get_slots();
        Status {
            height: round.height,
            oldest_height: round.context.oldest_height,
            view: finality.get_view(),
            skip_floor: finality.get_skip_floor(),
            has_prepared_block: finality.get_block_to_repeat().is_some(),
            has_state_certificate: round.state_signature.is_some(),
            has_beacon: round.selection.is_some(),
            has_commit_certificate: self.is_decided(),
            proposal_counts: slots.map(|slots| slots.count_held_proposals()).unwrap_or_default(),
            notarization_count: slots.map_or(0, |slots| slots.notarizations.len() as u8),
        }
    }

    pub(super) fn send_status(&mut self) {
        let env = &mut self.env;
        let interval = env.timing.status_interval;
        let Some(attempt) = self.status_retry.poll_attempt(&mut env.clock, interval) else {
            return;
        };
        let is_stalled = env.clock.get_time() > self.round.start_time + env.timing.stall_timeout;
        let peers = if is_stalled && attempt % DISTANT_STATUS_PERIOD == 0 {
            let validators = self.round.context.validators.get_ids();
            let mut peers = env.sample_peers(validators, 1);
            if validators.len() <= SEED_SENDER_COUNT
                || 2 * env.count_connected_neighbours() <= env.count_neighbours()
                || env.sampler.sample_below(validators.len() as u64) < SEED_SENDER_COUNT as u64
            {
                peers.extend(env.sample_peers(&self.overlay.seeds, 1));
            }
            peers
        } else if let Some(peer) = env.find_repair_peer().filter(|_| attempt % 2 == 1) {
            vec![peer]
        } else {
            env.sample_neighbours(1, &[])
        };
        self.env.send_message(&peers, Message::Status(self.get_status()));
    }

    pub(super) fn handle_link_change(&mut self, peer: ValidatorId, is_connected: bool) {
        self.env.set_connected(peer, is_connected);
        let roles = self.round.selection.as_ref().map(|selection| &selection.vote_roles);
        if is_connected && roles.is_some_and(|roles| roles.aggregators.is_primary(peer)) {
            self.round.reconnected_aggregators.insert(peer);
        }
        if !is_connected {
            self.catch_up.remove_peer(peer);
        } else if self.env.is_neighbour(peer) {
            self.env.send_message(&[peer], Message::Status(self.get_status()));
        }
    }

    pub(super) fn handle_status(&mut self, peer: ValidatorId, status: &Status) {
        let height = self.round.height;
        if status.height > height {
            // Anybody can connect as a guest, so a guest's claim has no effect until it is proven.
            if !is_guest(peer) {
                self.fence.record_claim(height, self.env.clock.get_time());
                self.catch_up.record_claim(
                    &self.env,
                    peer,
                    status.oldest_height..status.height,
                    height,
                );
            }
            return self.request_height_proof(peer, status.height);
        }
        if !self.env.charge_request(peer, STATUS_RATE) {
            return;
        }
        let artifacts = if status.height == height {
            if self.env.is_neighbour(peer) {
                self.round.neighbours_at_height.insert(peer);
            }
            self.list_missing_artifacts(status)
        } else {
            self.env.send_message(&[peer], Message::Status(self.get_status()));
            let certificate = self.round.context.parent.certificate.clone();
            let is_useful = status.height.get_next() == height && !status.has_commit_certificate;
            certificate.filter(|_| is_useful).map(Artifact::Certificate).into_iter().collect()
        };
        let responses = artifacts.into_iter().map(|held| Message::Artifact(Route::Leaf, held));
        self.env.send_responses(peer, responses);
    }

    /// Returns what a peer at the same height lacks, in the order in which it can accept it.
    fn list_missing_artifacts(&self, status: &Status) -> Vec<Artifact> {
        let round = &self.round;
        let mut artifacts = Vec::new();
        if let Some(signature) = round.state_signature.filter(|_| !status.has_state_certificate) {
            artifacts.push(Artifact::State(round.context.parent.statement.height, signature));
        }
        if let Some(selection) = round.selection.as_ref().filter(|_| !status.has_beacon) {
            artifacts.push(Artifact::Beacon(round.height, selection.beacon));
        }
        if status.has_commit_certificate {
            return artifacts;
        }
        artifacts.extend(self.list_missing_certificates(status));
        let Some(slots) = round.get_slots().filter(|slots| slots.view == status.view) else {
            return artifacts;
        };
        let proposal_counts = slots.count_proposals();
        for (rank, slot) in &slots.ranks {
            if proposal_counts[rank.index] > status.proposal_counts[rank.index] {
                let proposals = slot.proposals.iter().map(|(_, proposal)| proposal.clone());
                artifacts.extend(proposals.map(Artifact::Proposal));
            }
        }
        if slots.notarizations.len() > usize::from(status.notarization_count) {
            artifacts.extend(slots.notarizations.iter().copied().map(Artifact::Notarization));
        }
        artifacts
    }

    /// Returns the certificate that brings the peer to the local view, or else those that extend
    /// its run of skip certificates downwards, and the prepare certificate at the end of that run.
    fn list_missing_certificates(&self, status: &Status) -> Vec<Artifact> {
        let safety = self.get_height_safety();
        if let Some(certificate) = &safety.commit_certificate {
            return vec![Artifact::Certificate(certificate.clone())];
        }
        let mut certificates = Vec::new();
        if let Some(ended_view) = self.get_view().get_previous().filter(|&v| v >= status.view) {
            certificates.extend(safety.get_view_certificate(ended_view));
            return certificates;
        }
        for view in (0..status.skip_floor.0).rev().map(View).take(MAX_CERTIFICATES_PER_ANSWER) {
            let Some(certificate) = safety.get_certificate(view, VoteKind::Skip) else {
                let is_known = certificates.is_empty() && status.has_prepared_block;
                certificates.extend(safety.get_prepare_certificate(view).filter(|_| !is_known));
                break;
            };
            certificates.push(certificate);
        }
        certificates
    }

    pub(super) fn handle_header_request(&mut self, peer: ValidatorId, block_id: &BlockId) {
        self.verify_postponed_proposals(|held| held.block_id == *block_id);
        let is_parent = *block_id == self.round.context.get_parent_id();
        let parent_header = self.round.parent_header.as_ref().filter(|_| is_parent);
        if let Some(header) = self.round.get_header(block_id).or(parent_header)
            && self.env.charge_request(peer, HEADER_REQUEST_RATE)
        {
            // A peer that lacks a notarized header may hold another proposal of the same signer.
            // Only the signed proposal shows it that equivocation, which nobody may have relayed.
            if let Some(proposal) =
                self.round.get_slots().and_then(|slots| slots.find_proposal(block_id))
            {
                let artifact = Artifact::Proposal(proposal.clone());
                self.env.send_responses(peer, [Message::Artifact(Route::Leaf, artifact)]);
            }
            self.env.send_responses(peer, [Message::Header(header.clone())]);
        }
    }

    pub(super) fn handle_batch_request(&mut self, peer: ValidatorId, reference: &BatchReference) {
        if let Some(batch) = self.round.proposer_batches.get_batch(reference)
            && self.env.charge_request(peer, BATCH_REQUEST_RATE)
        {
            self.env.send_responses(peer, [Message::Batch(batch.clone())]);
        }
    }
}
