//! Orders the proposals of the current view, and finds those that are eligible.

use dervanta_types::BlockId;

use super::Replica;
use crate::notary::Candidate;
use crate::{Justification, Rank};

/// The proposals whose turn has come, until the view has a notarization.
#[derive(Default)]
pub(super) struct Ranking {
    /// Those that a member may sign, the best first.
    pub eligible_candidates: Vec<Candidate>,
    /// Those whose bodies are worth fetching or verifying.
    pub missing_ids: Vec<BlockId>,
}

impl Replica {
    pub(super) fn rank_proposals(&mut self) -> Ranking {
        let mut ranking = Ranking::default();
        let slots = self.round.get_slots().filter(|slots| slots.notarizations.is_empty());
        let Some(schedule) = slots.map(|slots| slots.schedule) else { return ranking };
        let mut is_held_back = false;
        for candidate in self.list_candidates() {
            let Candidate { rank, block_id, .. } = candidate;
            let hold_deadline = schedule.get_hold_deadline(rank.index);
            let turn_time = if candidate.is_preferred() {
                schedule.get_turn_time(rank.index)
            } else {
                hold_deadline
            };
            if !self.env.clock.has_reached(turn_time) || !self.is_block_signable(&block_id) {
                continue;
            }
            if self.is_block_ready(&block_id) {
                ranking.eligible_candidates.extend((!is_held_back).then_some(candidate));
            } else if !self.is_rank_superseded(&ranking, rank) {
                // A faulty producer may have given a batch only to this correct proposer.
                is_held_back |= !self.env.clock.has_reached(hold_deadline);
                ranking.missing_ids.push(block_id);
            }
        }
        ranking
    }

    /// Returns whether a better rank is about to be notarized, so that a proposal of `rank` is not
    /// worth making, relaying or fetching.
    pub(super) fn is_rank_superseded(&mut self, ranking: &Ranking, rank: Rank) -> bool {
        let Some(slots) = self.round.get_slots() else { return false };
        ranking.eligible_candidates.first().is_some_and(|best| {
            best.is_preferred()
                && best.rank < rank
                && !self.env.clock.has_reached(slots.schedule.get_hold_deadline(best.rank.index))
        })
    }

    /// Performs [`Self::is_rank_superseded`] with the current ranking.
    pub(super) fn is_superseded_now(&mut self, rank: Rank) -> bool {
        let ranking = self.rank_proposals();
        self.is_rank_superseded(&ranking, rank)
    }

    /// Returns the justified proposals without a fraud proof, in ascending order.
    fn list_candidates(&self) -> Vec<Candidate> {
        let Some(slots) = self.round.get_slots() else { return Vec::new() };
        let schedule = &slots.schedule;
        let inclusion_list = std::cell::LazyCell::new(|| {
            self.lanes.build_inclusion_list(schedule.inclusion_cutoff, schedule.get_caution_delay())
        });
        let mut candidates = Vec::new();
        for (&rank, slot) in &slots.ranks {
            let Some(&(block_id, ref proposal)) = slot.get_proposal() else { continue };
            let header = &proposal.header;
            let is_fresh = match self.find_justification(&block_id) {
                Some(Justification::Repeated) => false,
                _ if self.lanes.rejects_segments(&header.lanes) => continue,
                Some(Justification::Fresh) if proposal.signer == header.proposer => true,
                _ => continue,
            };
            let age = self.env.clock.get_time_since(header.timestamp_ms);
            let seal_time = schedule.get_proposal_time(0);
            let is_backdated = age > schedule.max_proposal_age
                || self.round.is_unfounded_fall(&self.env, header.timestamp_ms)
                || self.round.conceals_jump(&self.env, header.timestamp_ms, seal_time);
            candidates.push(Candidate {
                is_backdated: is_fresh && is_backdated,
                is_incomplete: is_fresh && !inclusion_list.is_covered_by(&header.lanes),
                rank,
                block_id,
            });
        }
        candidates.sort_unstable();
        candidates
    }
}
