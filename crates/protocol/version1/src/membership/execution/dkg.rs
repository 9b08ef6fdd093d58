//! The phases of a DKG: deal, report, judge and qualify, and late complaints.

use std::sync::Arc;

use dervanta_crypto::dkg::{Complaint, ComplaintVerdict, Dealing};

use super::BlockExecution;
use crate::membership::find_offender;
use crate::membership::state::Membership;
use crate::membership::{GroupEntry, KeySetup, Phase};
use crate::types::{GroupId, Height, ValidatorId};

const IS_USEFUL: &str = "is_useful has found the group and the member";

impl BlockExecution<'_> {
    pub(super) fn execute_deal(
        &mut self,
        dealer: ValidatorId,
        group_id: GroupId,
        dealing: &Arc<Dealing>,
    ) {
        let (KeySetup { plan, tally, .. }, index) = self.state.edit_key_setup(group_id, dealer);
        if dealing.verify_public(plan.get_dkg_parameters(), index).is_ok() {
            tally.add_dealing(index, dealing.clone());
        } else {
            self.slash_validator(dealer);
        }
    }

    pub(super) fn execute_report(
        &mut self,
        member: ValidatorId,
        group_id: GroupId,
        complaints: &[Complaint],
    ) {
        let (KeySetup { plan, tally, .. }, index) = self.state.edit_key_setup(group_id, member);
        tally.add_report(plan, index, complaints);
    }

    pub(super) fn execute_late_complaint(
        &mut self,
        member: ValidatorId,
        group_id: GroupId,
        dealing: &Dealing,
        complaint: &Complaint,
    ) {
        if !self.verdict_quota.try_acquire() {
            return;
        }
        let Membership { groups, registry, .. } = &mut *self.state;
        let entry = groups.iter_entries_mut().find(|entry| entry.group.id == group_id);
        let GroupEntry { group, status } = entry.expect(IS_USEFUL);
        let member_index = group.find_member_index(member).expect(IS_USEFUL);
        let member_key = &registry.validators[member.to_index()].encryption_key;
        let verdict =
            complaint.judge(&group.get_dkg_parameters(), dealing, member_index, member_key);
        let offender = find_offender(&group.members, member_index, complaint, verdict);
        status.has_bad_dealing |= verdict == ComplaintVerdict::BadDealing;
        self.is_recount_due = true;
        self.slash_validator(offender);
    }

    /// Judges queued complaints, those of the oldest DKG first, until the quota is used up.
    pub(super) fn judge_complaints(&mut self) {
        let mut index = 0;
        while self.verdict_quota.0 > 0
            && let Some(KeySetup { plan, tally, .. }) = self.state.key_setups.get_mut(index)
        {
            match tally.judge_next_complaint(plan) {
                Some(offender) => {
                    self.verdict_quota.0 -= 1;
                    self.slash_validator(offender);
                }
                None => index += 1,
            }
        }
    }

    /// Applies the deadlines of this height.
    pub(super) fn advance_key_setups(&mut self) {
        for mut setup in std::mem::take(&mut self.state.key_setups) {
            if self.height >= setup.report_deadline {
                setup.phase = Phase::Judge;
            } else if self.height >= setup.deal_deadline {
                setup.phase = Phase::Report;
            }
            // Discarding a DKG before its last verdict would let the remaining offenders keep their
            // bonds, and make the next one fail.
            if setup.phase == Phase::Deal || setup.tally.has_unjudged_complaints() {
                self.state.key_setups.push(setup);
            } else if !setup.tally.has_enough_dealings(&setup.plan) {
                self.discard_key_setup(&setup);
            } else if setup.phase == Phase::Judge {
                self.qualify_key_setup(&setup);
            } else {
                self.state.key_setups.push(setup);
            }
        }
    }

    fn qualify_key_setup(&mut self, setup: &KeySetup) {
        let Some(group) = setup.tally.qualify_group(&setup.plan) else {
            return self.discard_key_setup(setup);
        };
        let Membership { groups, parameters, .. } = &mut *self.state;
        groups.qualified.push(GroupEntry::new(
            Arc::new(group),
            setup.get_reporters().clone(),
            Height(self.height.0 + parameters.activation_delay),
            parameters.group_lifetime,
        ));
        self.is_recount_due = true;
    }

    pub(super) fn discard_key_setup(&mut self, setup: &KeySetup) {
        self.state.registry.release_bonds(setup.plan.get_members(), self.height);
    }
}

impl Membership {
    /// Returns the DKG of `group_id`, and the `member_index` of `member`.
    fn edit_key_setup(&mut self, group_id: GroupId, member: ValidatorId) -> (&mut KeySetup, u16) {
        let index = self.find_key_setup_index(group_id).expect(IS_USEFUL);
        let setup = &mut self.key_setups[index];
        let member_index = setup.plan.find_member_index(member).expect(IS_USEFUL);
        (setup, member_index)
    }
}
