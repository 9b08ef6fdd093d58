//! One DKG on the chain.

use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::dkg::Dealing;
use dervanta_types::encoding::{get_encoded_size, hash_value};
use dervanta_types::{Bitmap, GroupId, Height};
use serde::{Deserialize, Serialize};

use crate::Phase;
use crate::dkg_tally::DkgTally;
use crate::encoded_size::EncodedSize;
use crate::group_plan::GroupPlan;
use crate::hashed::Hashed;

/// A DKG that has neither qualified nor been discarded.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySetup {
    pub(crate) plan: Hashed<GroupPlan>,
    pub(crate) tally: DkgTally,
    pub(crate) phase: Phase,
    pub(crate) start_height: Height,
    pub(crate) deal_deadline: Height,
    pub(crate) report_deadline: Height,
}

impl KeySetup {
    /// Returns the ID of the group that the DKG creates.
    pub fn get_group_id(&self) -> GroupId {
        self.plan.get_group_id()
    }

    /// Returns the members and dealers.
    pub fn get_plan(&self) -> &GroupPlan {
        &self.plan
    }

    /// Returns the phase of the next height.
    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    /// Returns the height of the block that started the DKG.
    pub fn get_start_height(&self) -> Height {
        self.start_height
    }

    /// Returns the last height that accepts a dealing.
    pub fn get_deal_deadline(&self) -> Height {
        self.deal_deadline
    }

    /// Returns the height from which `member_index` submits its dealing, if it is a dealer.
    ///
    /// The deal phase is `phase_length` plus the heights that the byte budget needs for the dealings.
    /// Dealers spread evenly over the latter, so a proposer receives about what its block can hold.
    /// The chain also accepts an earlier dealing.
    pub fn find_deal_height(&self, member_index: u16, phase_length: u64) -> Option<Height> {
        let dealer_indices = self.plan.get_dealer_indices();
        let rank = dealer_indices.binary_search(&member_index).ok()? as u64;
        let first_height = self.start_height.get_next().0;
        let last_height = (self.deal_deadline.0 + 1).saturating_sub(phase_length);
        let height_count = last_height.saturating_sub(first_height) + 1;
        Some(Height(first_height + rank * height_count / dealer_indices.len() as u64))
    }

    /// Returns the last height that accepts a report.
    pub fn get_report_deadline(&self) -> Height {
        self.report_deadline
    }

    /// Returns the dealings that passed [`Dealing::verify_public`] and are not excluded, in
    /// ascending order of `dealer_index`.
    pub fn get_dealings(&self) -> impl Iterator<Item = (u16, &Arc<Dealing>)> {
        self.tally.iter_dealings()
    }

    /// Returns whether a dealing of `dealer_index` was accepted, even if it is excluded by now.
    pub fn has_dealt(&self, dealer_index: u16) -> bool {
        self.tally.has_dealt(dealer_index)
    }

    /// Returns the `member_index` of each member whose report is final.
    pub fn get_reporters(&self) -> &Bitmap {
        self.tally.get_reporters()
    }

    /// Returns whether the report of `member_index` is final.
    pub fn has_reported(&self, member_index: u16) -> bool {
        self.get_reporters().contains(member_index.into())
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        let Self { plan, tally, phase, start_height, deal_deadline, report_deadline } = self;
        let schedule = (phase, start_height, deal_deadline, report_deadline);
        hash_value("dervanta/key-setup", &(plan.get_hash(), tally.compute_hash(), schedule))
    }
}

impl EncodedSize for KeySetup {
    fn count_encoded_bytes(&self) -> usize {
        let Self { plan, tally, phase, start_height, deal_deadline, report_deadline } = self;
        let schedule = (phase, start_height, deal_deadline, report_deadline);
        plan.count_encoded_bytes() + tally.count_encoded_bytes() + get_encoded_size(&schedule)
    }
}
