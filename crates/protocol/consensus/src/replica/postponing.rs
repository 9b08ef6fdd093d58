//! Postpones the pairing checks of a superseded proposal until a rule can use it.
//!
//! In a slow view every public rank proposes, each with its own parent certificate, and still the
//! best one is notarized. No rule sees a postponed proposal, and no peer gets it from this node.

use dervanta_types::{BlockId, ValidatorId};

use super::Replica;
use super::dispatch::Verdict;
use crate::slots::PostponedProposal;
use crate::{Proposal, Rank};

/// A view has about 20 ranks. Any validator can claim a private one with a false ticket, so further
/// proposals are verified at once.
const MAX_POSTPONED_COUNT: usize = 32;

impl Replica {
    /// Returns the rank that `proposal` claims, if it is the first of its signer and is superseded.
    pub(super) fn find_postponable_rank(
        &mut self,
        block_id: &BlockId,
        proposal: &Proposal,
    ) -> Option<Rank> {
        let (slots, signer) = (self.round.get_slots()?, proposal.signer);
        let validator_count = self.round.context.validators.get_ids().len();
        let rank = match (slots.find_rank(signer), &proposal.ticket) {
            (Some(rank), None) if slots.ranks[&rank].proposals.is_empty() => rank,
            (None, Some(ticket)) => Rank::from_ticket(ticket, signer, validator_count)?,
            _ => return None,
        };
        if slots.postponed_proposals.len() == MAX_POSTPONED_COUNT
            || rank.index == 0
            // The local batch that can stand in for this one may be replaced meanwhile.
            || !proposal.header.batches.is_empty()
            || signer == self.env.local_id
            || self.list_chosen_blocks().contains(block_id)
        {
            return None;
        }
        self.is_superseded_now(rank).then_some(rank)
    }

    /// Verifies the postponed proposals of chosen blocks, and those that the ranking would now use.
    pub(super) fn verify_due_proposals(&mut self) {
        self.verify_chosen_proposals();
        while let Some(slots) = self.round.get_slots()
            && let Some(rank) = slots.postponed_proposals.iter().map(|held| held.rank).min()
            && self.has_turn(rank)
            && !self.is_superseded_now(rank)
        {
            self.verify_postponed_proposals(|held| held.rank == rank);
        }
    }

    /// Verifies the postponed proposals whose blocks have a notarization or a certificate.
    pub(super) fn verify_chosen_proposals(&mut self) {
        if self.round.get_slots().is_some_and(|slots| !slots.postponed_proposals.is_empty()) {
            let block_ids = self.list_chosen_blocks();
            self.verify_postponed_proposals(|held| block_ids.contains(&held.block_id));
        }
    }

    /// Verifies and stores the postponed proposals that satisfy `is_due`.
    pub(super) fn verify_postponed_proposals(
        &mut self,
        is_due: impl Fn(&PostponedProposal) -> bool,
    ) {
        let Some(selection) = &mut self.round.selection else { return };
        let due = selection.slots.postponed_proposals.extract_if(.., |held| is_due(held));
        for PostponedProposal { sender, block_id, proposal, .. } in Vec::from_iter(due) {
            if let Verdict::Invalid(cause) = self.verify_proposal(sender, block_id, &proposal) {
                self.env.reject_artifact(sender, cause);
            }
        }
    }

    /// Holds `proposal`, whose signer has signed it and claims `rank`.
    pub(super) fn postpone_proposal(
        &mut self,
        sender: ValidatorId,
        rank: Rank,
        block_id: BlockId,
        proposal: &Proposal,
    ) {
        if let Some(selection) = &mut self.round.selection {
            let held = PostponedProposal { sender, rank, block_id, proposal: proposal.clone() };
            selection.slots.postponed_proposals.push(held);
        }
    }

    /// Returns whether the ranking considers `rank`, which it does until a notarization.
    fn has_turn(&mut self, rank: Rank) -> bool {
        self.round.get_slots().is_some_and(|slots| {
            slots.notarizations.is_empty()
                && self.env.clock.has_reached(slots.schedule.get_turn_time(rank.index))
        })
    }
}
