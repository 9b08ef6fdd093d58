//! The phases of a DKG: deal, report, judge and qualify, and late complaints.

use std::sync::Arc;

use dervanta_crypto::dkg::{Complaint, Dealing};
use dervanta_types::{GroupId, Height, ValidatorId};

use super::BlockExecution;
use crate::ceremony::{CeremonyError, find_offender};
use crate::state::State;
use crate::{Event, GroupEntry, KeySetup, Offence, Phase, RemovalCause};

const IS_USEFUL: &str = "is_useful has found the group and the member";

impl BlockExecution<'_> {
    pub(super) fn execute_deal(
        &mut self,
        dealer: ValidatorId,
        group_id: GroupId,
        dealing: &Arc<Dealing>,
    ) {
        let (KeySetup { plan, tally, .. }, index) = self.state.edit_key_setup(group_id, dealer);
        if self.arithmetic.verify_dealing(plan.get_dkg_parameters(), index, dealing) {
            tally.add_dealing(index, dealing.clone());
        } else {
            self.slash_validator(dealer, Offence::BadDealing);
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
        let State { groups, registry, .. } = &mut *self.state;
        let entry = groups.iter_entries_mut().find(|entry| entry.group.id == group_id);
        let GroupEntry { group, status } = entry.expect(IS_USEFUL);
        let member_index = group.find_member_index(member).expect(IS_USEFUL);
        let member_key = &registry.validators[member.to_index()].encryption_key;
        let verdict =
            complaint.judge(&group.get_dkg_parameters(), dealing, member_index, member_key);
        let (offender, offence) = find_offender(&group.members, member_index, complaint, verdict);
        status.has_bad_dealing |= offence == Offence::BadDealing;
        self.is_recount_due = true;
        self.slash_validator(offender, offence);
    }

    /// Judges queued complaints, those of the oldest DKG first, until the quota is used up.
    pub(super) fn judge_complaints(&mut self) {
        let mut index = 0;
        while self.verdict_quota.0 > 0
            && let Some(KeySetup { plan, tally, .. }) = self.state.key_setups.get_mut(index)
        {
            match tally.judge_next_complaint(plan) {
                Some((offender, offence)) => {
                    self.verdict_quota.0 -= 1;
                    self.slash_validator(offender, offence);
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
            } else if setup.tally.check_dealing_count(&setup.plan).is_err() {
                self.discard_key_setup(&setup, RemovalCause::InsufficientDealings);
            } else if setup.phase == Phase::Judge {
                self.qualify_key_setup(&setup);
            } else {
                self.state.key_setups.push(setup);
            }
        }
    }

    fn qualify_key_setup(&mut self, setup: &KeySetup) {
        let group = match setup.tally.qualify_group(&setup.plan, self.arithmetic) {
            Ok(group) => Arc::new(group),
            Err(CeremonyError::InsufficientReports { .. }) => {
                return self.discard_key_setup(setup, RemovalCause::InsufficientReports);
            }
            Err(_) => return self.discard_key_setup(setup, RemovalCause::InsufficientDealings),
        };
        let State { groups, parameters, .. } = &mut *self.state;
        groups.qualified.push(GroupEntry::new(
            group.clone(),
            setup.get_reporters().clone(),
            Height(self.height.0 + parameters.activation_delay),
            parameters.group_lifetime,
        ));
        let dealings = setup.get_dealings().map(|(index, dealing)| (index, dealing.clone()));
        self.events.push(Event::Qualified { group, dealings: dealings.collect() });
        self.is_recount_due = true;
    }

    pub(super) fn discard_key_setup(&mut self, setup: &KeySetup, cause: RemovalCause) {
        self.state.registry.release_bonds(setup.plan.get_members(), self.height);
        self.events.push(Event::Discarded { group_id: setup.get_group_id(), cause });
    }
}

impl State {
    /// Returns the DKG of `group_id`, and the `member_index` of `member`.
    fn edit_key_setup(&mut self, group_id: GroupId, member: ValidatorId) -> (&mut KeySetup, u16) {
        let index = self.find_key_setup_index(group_id).expect(IS_USEFUL);
        let setup = &mut self.key_setups[index];
        let member_index = setup.plan.find_member_index(member).expect(IS_USEFUL);
        (setup, member_index)
    }
}
