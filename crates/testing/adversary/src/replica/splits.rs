//! Shares and votes that are timed to make a view fail.
//!
//! Faulty validators do not know each other. A proposer tells them which blocks to sign with a
//! header request for each, which a correct member answers or ignores.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_consensus::{Artifact, Message, Subject, rank_proposers};
use dervanta_types::{BlockId, Height, ValidatorId, View, VoteKind, compute_notarization_message};

use super::environment::{Envelope, Environment};
use crate::Behaviour;

const SPLITTING_BEHAVIOURS: [Behaviour; 3] =
    [Behaviour::SplitView, Behaviour::SplitRanks, Behaviour::LateBody];

/// The state of the attack on the current view.
#[derive(Default)]
pub struct ViewSplitter {
    view: (Height, View),
    /// Recent header requests with their arrival times. One can precede the start of its view.
    requests: Vec<(Duration, ValidatorId, BlockId)>,
    /// Whether a faulty rank 0 has requested shares.
    is_requested: bool,
    /// Each known block, and whether it is signed.
    blocks: BTreeMap<BlockId, bool>,
    held_votes: Vec<Envelope>,
}

impl ViewSplitter {
    pub fn observe_message(&mut self, env: &Environment, peer: ValidatorId, message: &Message) {
        if !SPLITTING_BEHAVIOURS.iter().any(|&behaviour| env.control.is_enabled(behaviour)) {
            return;
        }
        match message {
            Message::HeaderRequest(block_id) => {
                self.requests.push((env.clock.get_time(), peer, *block_id))
            }
            Message::Artifact(_, Artifact::Proposal(proposal))
                if (proposal.header.height, proposal.view) == self.view =>
            {
                self.blocks.entry(proposal.header.compute_id()).or_default();
            }
            _ => {}
        }
    }

    /// With `late-votes`, holds prepare votes and their sums, and drops the other kinds.
    pub fn filter_envelope(&mut self, env: &Environment, envelope: Envelope) -> Option<Envelope> {
        match envelope.message {
            Message::Vote(vote, _) | Message::RowAggregate { vote, .. }
                if env.control.trigger_action(Behaviour::LateVotes) =>
            {
                self.held_votes
                    .extend(matches!(vote.kind, VoteKind::Prepare(_)).then_some(envelope));
                None
            }
            Message::Share(Subject::Notarization(..), _) if self.is_requested => {
                // The view can end before the withheld share is due.
                env.control.trigger_action(Behaviour::LateShares);
                None
            }
            _ => Some(envelope),
        }
    }

    pub fn enter_view(&mut self, height: Height, view: View) {
        if self.view != (height, view) {
            let requests = std::mem::take(&mut self.requests);
            *self = Self { view: (height, view), requests, ..Self::default() };
        }
    }

    pub fn poll_timers(&mut self, env: &mut Environment) {
        let Some(schedule) = env.schedule else { return };
        self.accept_requests(env);
        // A certificate then arrives when some validators have voted skip and others have not.
        let lead_time = env.network_delay * 2 / 5;
        if env.clock.has_reached(schedule.skip_deadline.saturating_sub(lead_time)) {
            self.held_votes.drain(..).for_each(|held| env.delay_message(Duration::ZERO, held));
        }
        // From this time the further shares of correct members would end the split.
        let deadline = if env.control.is_enabled(Behaviour::SplitView) {
            schedule.get_hold_deadline(0)
        } else if env.control.is_enabled(Behaviour::LateBody) {
            schedule.get_hold_deadline(0) + schedule.share_interval
        } else {
            schedule.get_turn_time(1) + schedule.share_interval
        };
        if self.is_requested
            && (!env.control.is_enabled(Behaviour::LateShares)
                || env.clock.has_reached(deadline.saturating_sub(lead_time / 2)))
        {
            self.send_shares(env);
        }
    }

    fn accept_requests(&mut self, env: &Environment) {
        self.requests.retain(|&(time, ..)| env.clock.get_time() < time + env.network_delay);
        let round = env.get_round();
        let Some(selection) = round.selection.as_ref().filter(|_| !self.requests.is_empty()) else {
            return;
        };
        let validators = round.context.validators.get_ids();
        let proposer = rank_proposers(
            &selection.randomness,
            self.view.1,
            validators,
            &round.context.role_candidates,
        )[0];
        for (.., block_id) in self.requests.extract_if(.., |(_, peer, _)| *peer == proposer) {
            self.is_requested = true;
            self.blocks.entry(block_id).or_default();
        }
    }

    /// Signs every block of the view. Shares are not slashable.
    fn send_shares(&mut self, env: &mut Environment) {
        let (round, (height, view)) = (env.get_round(), self.view);
        let Some(roles) = round.selection.as_ref().map(|held| &held.group_roles) else { return };
        let mut shares = Vec::new();
        for (&block_id, is_signed) in self.blocks.iter_mut().filter(|(_, is_signed)| !**is_signed) {
            *is_signed = true;
            env.control.trigger_action(Behaviour::LateShares);
            let message = compute_notarization_message(&env.chain_id, height, view, &block_id);
            let subject = Subject::Notarization(height, view, block_id);
            shares.extend(roles.group.keys.sign_share(&message).map(|share| (subject, share)));
        }
        // Opposite orders make the collectors broadcast different notarizations first.
        for &collector in roles.collectors.get_primary_ids() {
            shares.reverse();
            for (&(subject, share), index) in shares.iter().zip(0..) {
                let (recipients, message) = (vec![collector], Message::Share(subject, share));
                env.delay_message(index * env.network_delay / 25, Envelope { recipients, message });
            }
        }
    }
}
