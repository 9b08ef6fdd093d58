//! One DKG on the chain.

use crate::types::encoding::hash_value;
use crate::types::{Bitmap, GroupId, Height};
use dervanta_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::membership::Phase;
use crate::membership::hashed::Hashed;
use crate::membership::{GroupPlan, Tally};

/// A DKG that has neither qualified nor been discarded.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySetup {
    pub plan: Hashed<GroupPlan>,
    pub tally: Tally,
    pub phase: Phase,
    pub start_height: Height,
    pub deal_deadline: Height,
    pub report_deadline: Height,
}

impl KeySetup {
    /// Returns the ID of the group that the DKG creates.
    pub(crate) fn get_group_id(&self) -> GroupId {
        self.plan.get_group_id()
    }

    /// Returns whether a dealing of `dealer_index` was accepted, even if it is excluded by now.
    pub(crate) fn has_dealt(&self, dealer_index: u16) -> bool {
        self.tally.has_dealt(dealer_index)
    }

    /// Returns the `member_index` of each member whose report is final.
    pub(crate) fn get_reporters(&self) -> &Bitmap {
        self.tally.get_reporters()
    }

    /// Returns whether the report of `member_index` is final.
    pub(crate) fn has_reported(&self, member_index: u16) -> bool {
        self.get_reporters().contains(member_index.into())
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        let Self { plan, tally, phase, start_height, deal_deadline, report_deadline } = self;
        let schedule = (phase, start_height, deal_deadline, report_deadline);
        hash_value("dervanta/key-setup", &(plan.get_hash(), tally.compute_hash(), schedule))
    }
}
