//! The transactions that validators sign.
//!
//! The state holds no IDs of them. Instead each one ceases to be useful once it has executed, or,
//! like a heartbeat, has no further effect.

use crate::types::encoding::get_encoded_size;
use crate::types::{
    GroupId, ValidatorId, ValidatorOperation, ValidatorRegistry, ValidatorTransaction,
    ValidatorTransactionBody, is_within_validity_window,
};
use dervanta_crypto::dkg::{Complaint, Dealing};

use super::BlockExecution;
use crate::membership::state::Membership;
use crate::membership::validator::is_valid_address;
use crate::membership::{KeySetup, Phase};

impl Membership {
    /// Performs every check of `body` for the next block that needs no curve operation.
    pub(crate) fn is_useful(&self, body: &ValidatorTransactionBody) -> bool {
        let (sender, height) = (body.validator, self.height.get_next());
        let Some(tenure) = self.registry.tenures.get(sender.to_index()) else { return false };
        if !is_within_validity_window(body.get_expiry(), height) {
            return false;
        }
        // A slashed validator has no bond left to answer for a bad dealing or a false complaint.
        if tenure.is_slashed() && body.operation.is_key_setup() {
            return false;
        }
        match &body.operation {
            // Even one that changes nothing may be a restart fence, which must reach a block.
            ValidatorOperation::Heartbeat { .. } => !tenure.has_left(height),
            ValidatorOperation::SetAddress { address } => {
                // The condition on `signed_height` stops a replay from restoring an old address.
                let is_permitted = tenure.address_change_height.is_none_or(|last_height| {
                    body.signed_height > last_height
                        && height.0.saturating_sub(last_height.0) >= self.parameters.epoch_length
                });
                is_permitted
                    && !tenure.has_left(height)
                    && is_valid_address(address)
                    && *address != self.registry.validators[sender.to_index()].address
            }
            ValidatorOperation::SubmitEvidence(evidence) => {
                !tenure.has_left(height)
                    && !tenure.is_slashed()
                    && self.check_evidence(evidence).is_ok()
            }
            ValidatorOperation::Deal { group_id, .. } => {
                self.find_member(*group_id, Phase::Deal, sender).is_some_and(|(setup, index)| {
                    setup.plan.is_dealer(index) && !setup.has_dealt(index)
                })
            }
            ValidatorOperation::Report { group_id, complaints } => {
                self.find_member(*group_id, Phase::Report, sender).is_some_and(|(setup, index)| {
                    complaints.len() <= setup.plan.get_dealer_indices().len()
                        && !setup.has_reported(index)
                })
            }
            ValidatorOperation::LateComplaint { group_id, dealing, complaint } => {
                self.is_late_complaint_useful(sender, *group_id, dealing, complaint)
            }
        }
    }

    /// Returns the DKG of `group_id` if it is in `phase`, and the `member_index` of `validator`.
    fn find_member(
        &self,
        group_id: GroupId,
        phase: Phase,
        validator: ValidatorId,
    ) -> Option<(&KeySetup, u16)> {
        let setup = &self.key_setups[self.find_key_setup_index(group_id)?];
        let member_index = setup.plan.find_member_index(validator)?;
        (setup.phase == phase).then_some((setup, member_index))
    }

    fn is_late_complaint_useful(
        &self,
        sender: ValidatorId,
        group_id: GroupId,
        dealing: &Dealing,
        complaint: &Complaint,
    ) -> bool {
        let Some(entry) = self.groups.find_entry(group_id) else { return false };
        let (group, dealer_index) = (entry.get_group(), complaint.dealer_index);
        let Some(dealing_hash) = group.find_dealing_hash(dealer_index) else { return false };
        let dealer = self.registry.get_tenure(group.members[usize::from(dealer_index)]);
        group.find_member_index(sender).is_some_and(|index| !entry.has_reported(index))
            && !(entry.status.has_bad_dealing && dealer.is_slashed())
            && dealing.compute_hash() == dealing_hash
    }
}

impl BlockExecution<'_> {
    pub(super) fn execute_transaction(&mut self, transaction: &ValidatorTransaction) {
        let ValidatorTransactionBody { validator, signed_height, ref operation } = transaction.body;
        if !self.state.is_useful(&transaction.body) {
            return;
        }
        if operation.is_key_setup() {
            let size_bytes = get_encoded_size(transaction);
            let Some(remainder) = self.remaining_key_setup_bytes.checked_sub(size_bytes) else {
                return;
            };
            self.remaining_key_setup_bytes = remainder;
        }
        let registry = &mut self.state.registry;
        match operation {
            ValidatorOperation::Heartbeat { .. } => {
                let last_heartbeat = &mut registry.edit_tenure(validator).last_heartbeat;
                *last_heartbeat = Some(signed_height).max(*last_heartbeat);
                registry.record_activity(validator, signed_height);
            }
            ValidatorOperation::SetAddress { address } => {
                registry.validators.edit_record(validator.to_index()).address.clone_from(address);
                registry.edit_tenure(validator).address_change_height = Some(self.height);
            }
            // A validator transaction has no receipt to hold the failure.
            ValidatorOperation::SubmitEvidence(evidence) => _ = self.submit_evidence(evidence),
            ValidatorOperation::Deal { group_id, dealing } => {
                self.execute_deal(validator, *group_id, dealing);
            }
            ValidatorOperation::Report { group_id, complaints } => {
                self.execute_report(validator, *group_id, complaints);
            }
            ValidatorOperation::LateComplaint { group_id, dealing, complaint } => {
                self.execute_late_complaint(validator, *group_id, dealing, complaint);
            }
        }
    }
}
