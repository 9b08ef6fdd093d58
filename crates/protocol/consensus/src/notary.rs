//! Which proposals of one view a group member signs, and when.

use std::time::Duration;

use dervanta_overlay::Clock;
use dervanta_types::BlockId;

use crate::Rank;
use crate::timing::ViewSchedule;

/// A justified proposal whose signer has not equivocated. A lower value is preferred.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Candidate {
    /// Whether the block is fresh, and its timestamp is far behind the local clock.
    pub is_backdated: bool,
    /// Whether the block is fresh, and omits batches that the local node has held for long.
    pub is_incomplete: bool,
    pub rank: Rank,
    pub block_id: BlockId,
}

impl Candidate {
    /// Returns whether the proposal is what a correct, connected proposer makes.
    pub fn is_preferred(&self) -> bool {
        !self.is_backdated && !self.is_incomplete
    }
}

/// The proposals that the local node has chosen to sign.
#[derive(Default)]
pub(crate) struct Notary {
    signed_candidates: Vec<Candidate>,
    last_signing_time: Option<Duration>,
}

impl Notary {
    pub fn has_signed(&self, rank: Rank) -> bool {
        self.signed_candidates.iter().any(|signed| signed.rank == rank)
    }

    /// Signs the first unsigned one of `eligible_candidates`, which ascend, if it is due.
    ///
    /// Two majorities share a member, so a second notarization needs members that sign twice. It
    /// can split the prepare votes, and cost a view. Each further share therefore waits until the
    /// previous one has had time to become a notarization.
    pub fn choose_proposal(
        &mut self,
        eligible_candidates: &[Candidate],
        schedule: &ViewSchedule,
        clock: &mut Clock,
    ) {
        let has_signed_complete = self.signed_candidates.iter().any(Candidate::is_preferred);
        let Some(index) = eligible_candidates.iter().position(|candidate| {
            !(self.has_signed(candidate.rank) || (candidate.is_incomplete && has_signed_complete))
        }) else {
            return;
        };
        let delay = if index == 0 { schedule.share_interval } else { schedule.hold_duration };
        // A view that has outlasted a pause must not notarize a block with a timestamp before it.
        if self.last_signing_time.is_none_or(|time| clock.has_reached(time + delay))
            && !clock.has_reached(schedule.skip_deadline)
        {
            self.signed_candidates.push(eligible_candidates[index]);
            self.last_signing_time = Some(clock.get_time());
        }
    }
}
