//! The slots of one view: each rank's proposal, and the notarizations.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::{BlockId, Conflict, Evidence, ValidatorId, View};

use crate::message::Hop;
use crate::notary::Notary;
use crate::timing::ViewSchedule;
use crate::{Artifact, Finality, Notarization, Proposal, RANK_COUNT, Rank, Ticket};

/// More notarizations than this add nothing: two already shorten the view timer.
const MAX_NOTARIZATION_COUNT: usize = 4;

/// What one ranked validator has published.
#[derive(Default)]
pub(crate) struct Slot {
    /// At most two, which prove equivocation.
    pub proposals: Vec<(BlockId, Proposal)>,
}

impl Slot {
    pub fn is_equivocating(&self) -> bool {
        self.proposals.len() > 1
    }

    /// Returns the proposal, unless there is none or the proposer has equivocated.
    pub fn get_proposal(&self) -> Option<&(BlockId, Proposal)> {
        self.proposals.first().filter(|_| !self.is_equivocating())
    }

    /// Returns the proof of equivocation, if the proposer has equivocated.
    pub fn build_evidence(&self) -> Option<Box<Evidence>> {
        let [(first_id, first), (second_id, second)] = &self.proposals[..] else { return None };
        Some(Box::new(Evidence {
            offender: first.signer,
            height: first.header.height,
            view: first.view,
            conflict: Conflict::Proposals([
                (*first_id, first.signature),
                (*second_id, second.signature),
            ]),
        }))
    }

    /// Returns whether a proposal of `block_id` would be new.
    pub fn accepts_proposal(&self, block_id: &BlockId) -> bool {
        !self.is_equivocating() && self.proposals.iter().all(|(held_id, _)| held_id != block_id)
    }
}

/// A signed proposal whose ticket and header are not verified yet.
pub(crate) struct PostponedProposal {
    /// The peer that delivered it.
    pub sender: ValidatorId,
    /// The rank that it claims.
    pub rank: Rank,
    pub block_id: BlockId,
    pub proposal: Proposal,
}

pub(crate) struct Slots {
    pub view: View,
    pub schedule: ViewSchedule,
    /// The public ranks, and the private ones that have proposed.
    pub ranks: BTreeMap<Rank, Slot>,
    /// At most one of each signer, which has none in `ranks`.
    pub postponed_proposals: Vec<PostponedProposal>,
    /// The local validator's ticket, once a private rank may be needed.
    pub own_ticket: Option<Ticket>,
    /// In order of arrival.
    pub notarizations: Vec<Notarization>,
    /// Rank 0's notarization, with the recipients that get it only if the view lasts.
    pub postponed_relay: Option<(Artifact, Vec<Hop>)>,
    pub notary: Notary,
    /// Whether the node has reported a split of this view.
    pub is_split: bool,
    /// The block of view 0 that members sign without a proposal.
    pub carried_id: Option<BlockId>,
}

impl Slots {
    pub fn new(
        view: View,
        schedule: ViewSchedule,
        ranking: Vec<ValidatorId>,
        carried_id: Option<BlockId>,
    ) -> Self {
        let create_slot = |(index, proposer)| (Rank::from_index(index, proposer), Slot::default());
        let ranks = ranking.into_iter().enumerate().map(create_slot).collect();
        Self {
            view,
            schedule,
            ranks,
            postponed_proposals: Vec::new(),
            own_ticket: None,
            notarizations: Vec::new(),
            postponed_relay: None,
            notary: Notary::default(),
            is_split: false,
            carried_id,
        }
    }

    /// Returns the rank of `validator`, if it is public or a proposal has proven it.
    pub fn find_rank(&self, validator: ValidatorId) -> Option<Rank> {
        self.ranks.keys().copied().find(|rank| rank.proposer == validator)
    }

    /// Returns whether exactly `proposal` is stored or postponed.
    pub fn has_proposal(&self, proposal: &Proposal) -> bool {
        let stored = self.ranks.values().flat_map(|slot| &slot.proposals).map(|(_, held)| held);
        let mut held = stored.chain(self.postponed_proposals.iter().map(|held| &held.proposal));
        held.any(|held| held == proposal)
    }

    /// Stores a verified proposal of `rank`, and returns its slot.
    pub fn add_proposal(&mut self, rank: Rank, block_id: BlockId, proposal: Proposal) -> &Slot {
        let slot = self.ranks.entry(rank).or_default();
        slot.proposals.push((block_id, proposal));
        slot
    }

    /// Returns the proposal of `block_id` with the best rank.
    pub fn find_proposal(&self, block_id: &BlockId) -> Option<&Proposal> {
        let mut proposals = self.ranks.values().flat_map(|slot| &slot.proposals);
        proposals.find(|(held_id, _)| held_id == block_id).map(|(_, proposal)| proposal)
    }

    pub fn find_notarization(&self, block_id: &BlockId) -> Option<&Notarization> {
        self.notarizations.iter().find(|notarization| notarization.block_id == *block_id)
    }

    pub fn is_notarized(&self, block_id: &BlockId) -> bool {
        self.find_notarization(block_id).is_some()
    }

    /// Returns the proposals that validators may have prepared without a notarization.
    pub fn iter_early_proposals(&self) -> impl Iterator<Item = &(BlockId, Proposal)> {
        let is_early = |(rank, _): &(&Rank, _)| rank.index == 0 && self.view == View(0);
        self.ranks.iter().take_while(is_early).flat_map(|(_, slot): (_, &Slot)| &slot.proposals)
    }

    /// Returns whether a notarization of `block_id` would be new.
    pub fn accepts_notarization(&self, block_id: &BlockId) -> bool {
        self.notarizations.len() < MAX_NOTARIZATION_COUNT && !self.is_notarized(block_id)
    }

    /// Returns two artifacts for different blocks that may each have prepare votes.
    pub fn find_split_proof(&self) -> Option<[Artifact; 2]> {
        let first = *self.notarizations.first()?;
        let second =
            self.notarizations.get(1).copied().map(Artifact::Notarization).or_else(|| {
                let (_, proposal) =
                    self.iter_early_proposals().find(|(id, _)| *id != first.block_id)?;
                Some(Artifact::Proposal(proposal.clone()))
            })?;
        Some([Artifact::Notarization(first), second])
    }

    /// Returns the block that view 1 takes over, if this is view 0 and it has ended early.
    ///
    /// A faulty rank 0 can split any view. Every member derives this block alone, so the rank 0 of
    /// view 1 gets no such turn.
    pub fn select_carried_block(&self, finality: &Finality, now: Duration) -> Option<BlockId> {
        // After a pause the block would be backdated.
        let is_recent = now < self.schedule.get_proposal_time(0) + self.schedule.max_proposal_age;
        let notarized_id = self.notarizations.iter().map(|held| held.block_id).min();
        (finality.get_prepared_block(self.view).or(notarized_id))
            .filter(|_| is_recent && finality.get_view() == View(1))
    }

    /// Returns the number of proposals of each rank that the node needs no copy of.
    pub fn count_held_proposals(&self) -> [u8; RANK_COUNT] {
        let mut counts = self.count_proposals();
        for PostponedProposal { rank, .. } in &self.postponed_proposals {
            counts[rank.index] = counts[rank.index].saturating_add(1);
        }
        counts
    }

    /// Returns the number of verified proposals of each rank.
    pub fn count_proposals(&self) -> [u8; RANK_COUNT] {
        let mut counts = [0u8; RANK_COUNT];
        for (rank, slot) in &self.ranks {
            counts[rank.index] = counts[rank.index].saturating_add(slot.proposals.len() as u8);
        }
        counts
    }
}
