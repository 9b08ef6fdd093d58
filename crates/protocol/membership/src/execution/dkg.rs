//! The phases of a DKG: deal, report, judge and qualify, and late complaints.

use std::sync::Arc;

use dervanta_crypto::dkg::{Complaint, Dealing};
use dervanta_types::{GroupId, Height, ValidatorId};

use super::BlockExecution;
use crate::error::CeremonyError;
use crate::pacing::compute_dealing_bytes;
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
        // The charge is that of a well-formed dealing, so padding cannot displace other dealers.
        let size_bytes = compute_dealing_bytes(plan.get_members().len());
        let Some(remainder) = self.quotas.dealing_bytes.checked_sub(size_bytes) else { return };
        self.quotas.dealing_bytes = remainder;
        if self.arithmetic.verify_dealing(plan.get_dkg_parameters(), index, dealing) {
            tally.add_dealing(index, dealing.clone());
        } else {
            self.slash_validator(dealer, Offence::BadDealing);
        }
    }

    pub(super) fn execute_complaint(
        &mut self,
        member: ValidatorId,
        group_id: GroupId,
        complaint: Complaint,
    ) {
        let (setup, index) = self.state.edit_key_setup(group_id, member);
        setup.tally.add_complaint(index, complaint);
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

    /// After the activation a complaint only slashes. Its sender was absent or faulty for the whole
    /// key setup, so the group does not depend on its share.
    pub(super) fn execute_late_complaint(
        &mut self,
        member: ValidatorId,
        group_id: GroupId,
        dealing: &Dealing,
        complaint: &Complaint,
    ) {
        let qualified_index = self.state.groups.find_qualified_index(group_id);
        if !self.quotas.late_verdicts.try_acquire() {
            if let Some(index) = qualified_index {
                self.postpone_activation(index);
            }
            return;
        }
        let (offender, offence) = self.state.evaluate_late_complaint(
            self.arithmetic,
            member,
            group_id,
            dealing,
            complaint,
        );
        self.slash_validator(offender, offence);
        if let Some(index) = qualified_index.filter(|_| offence == Offence::BadDealing) {
            self.discard_qualified_group(index, RemovalCause::BadDealing);
        }
    }

    /// Gives the sender of a pending complaint one phase length to send it again.
    fn postpone_activation(&mut self, qualified_index: usize) {
        let State { groups, parameters, .. } = &mut *self.state;
        let status = &mut groups.qualified[qualified_index].status;
        let earliest_height = Height(self.height.0 + parameters.dkg_phase_length);
        status.activation_height = status.activation_height.max(earliest_height);
        status.expiry_height = Height(status.activation_height.0 + parameters.group_lifetime);
    }

    /// Judges queued complaints, those of the oldest DKG first, until the quota is used up.
    pub(super) fn evaluate_complaints(&mut self) {
        let mut index = 0;
        while self.quotas.verdicts.0 > 0
            && let Some(KeySetup { plan, tally, .. }) = self.state.key_setups.get_mut(index)
        {
            match tally.evaluate_next_complaint(plan, self.arithmetic) {
                Some((offender, offence)) => {
                    self.quotas.verdicts.0 -= 1;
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
            if setup.phase == Phase::Deal || setup.tally.has_pending_complaints() {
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

    /// Discards the group at `index` of those that await activation.
    pub(super) fn discard_qualified_group(&mut self, index: usize, cause: RemovalCause) {
        let group = self.state.groups.qualified.remove(index).group;
        self.state.registry.release_bonds(&group.members, self.get_duty_time());
        self.events.push(Event::Discarded { group_id: group.id, cause });
    }

    pub(super) fn discard_key_setup(&mut self, setup: &KeySetup, cause: RemovalCause) {
        self.state.registry.release_bonds(setup.plan.get_members(), self.get_duty_time());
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
