//! Faults of a DKG member. They are pure functions, so the node and the simulation share them.

#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use dervanta_crypto::dkg::{Complaint, Dealing};
use dervanta_membership::{Identity, KeySetup, Membership};
use dervanta_types::{ChainId, ValidatorId, ValidatorOperation, ValidatorTransaction};

use crate::behaviour::Behaviour;

/// The behaviours that change a member's own transactions. The first one that applies acts.
const MEMBER_BEHAVIOURS: [Behaviour; 6] = [
    Behaviour::DkgSilentDeal,
    Behaviour::DkgSilentReport,
    Behaviour::DkgBadShares,
    Behaviour::DkgInvalidPoints,
    Behaviour::DkgCopiedEphemeralKey,
    Behaviour::DkgFalseComplaint,
];

/// A member counts as absent once the chain has not seen it for this many heights.
const ABSENCE_LENGTH: u64 = 8;
/// If no member is absent, those whose ID is a multiple of this get the bad shares.
const VICTIM_ID_STRIDE: u32 = 4;

/// A faulty member, at the state `membership`.
pub struct FaultyMember<'a> {
    pub chain_id: ChainId,
    pub identity: &'a Identity,
    pub membership: &'a Membership,
}

impl FaultyMember<'_> {
    /// Returns what the member submits instead of `transaction`. `trigger_action` is called with
    /// each behaviour that applies, until it returns `true`.
    pub fn filter_transaction(
        &self,
        mut transaction: ValidatorTransaction,
        mut trigger_action: impl FnMut(Behaviour) -> bool,
    ) -> Option<ValidatorTransaction> {
        let body = &mut transaction.body;
        let group_id = body.operation.get_group_id();
        let mut setups = self.membership.get_key_setups();
        let Some(setup) = setups.find(|setup| Some(setup.get_group_id()) == group_id) else {
            return Some(transaction);
        };
        let is_deal = matches!(body.operation, ValidatorOperation::Deal { .. });
        let behaviour = MEMBER_BEHAVIOURS.into_iter().find(|&behaviour| {
            let changes_report =
                matches!(behaviour, Behaviour::DkgSilentReport | Behaviour::DkgFalseComplaint);
            changes_report != is_deal && trigger_action(behaviour)
        });
        match (behaviour, &mut body.operation) {
            (None, _) => return Some(transaction),
            (Some(behaviour), ValidatorOperation::Deal { dealing, .. }) => {
                self.falsify_dealing(behaviour, setup, Arc::make_mut(dealing))?;
            }
            (Some(Behaviour::DkgFalseComplaint), ValidatorOperation::Report { complaints, .. }) => {
                *complaints =
                    vec![self.create_false_complaint(setup, body.validator, complaints)?];
            }
            _ => return None,
        }
        Some(self.identity.sign_transaction(&self.chain_id, transaction.body))
    }

    /// Returns `None` if the dealer stays silent at this height.
    fn falsify_dealing(
        &self,
        behaviour: Behaviour,
        setup: &KeySetup,
        dealing: &mut Dealing,
    ) -> Option<()> {
        match behaviour {
            // The scalar is little-endian, so it stays canonical and passes the public check.
            Behaviour::DkgBadShares => (self.list_victims(setup).into_iter())
                .for_each(|member_index| dealing.encrypted_shares[member_index].0[0] ^= 1),
            // Only members decode the commitments after the first.
            Behaviour::DkgInvalidPoints => dealing.commitments.last_mut()?.0.fill(0xff),
            Behaviour::DkgCopiedEphemeralKey => {
                let (_, original) = setup.get_dealings().next()?;
                dealing.ephemeral_key = original.ephemeral_key;
                dealing.ephemeral_key_proof = original.ephemeral_key_proof;
            }
            _ => return None,
        }
        Some(())
    }

    /// Prefers absent members, since they do not complain in time.
    fn list_victims(&self, setup: &KeySetup) -> Vec<usize> {
        let members = setup.get_plan().get_members();
        let list_indices = |is_victim: &dyn Fn(ValidatorId) -> bool| -> Vec<usize> {
            (0..members.len()).filter(|&index| is_victim(members[index])).collect()
        };
        let absent_indices = list_indices(&|id| {
            self.membership.get_validator_status(id).is_some_and(|status| {
                status.last_seen_height.0 + ABSENCE_LENGTH <= self.membership.get_height().0
            })
        });
        if absent_indices.is_empty() {
            list_indices(&|id| id.0.is_multiple_of(VICTIM_ID_STRIDE))
        } else {
            absent_indices
        }
    }

    /// Accuses, with a valid proof, the first dealer that `true_complaints` do not name.
    fn create_false_complaint(
        &self,
        setup: &KeySetup,
        local_id: ValidatorId,
        true_complaints: &[Complaint],
    ) -> Option<Complaint> {
        let (plan, key) = (setup.get_plan(), &self.identity.decryption_key);
        let member_index = plan.find_member_index(local_id)?;
        let (dealer_index, dealing) = setup.get_dealings().find(|(index, _)| {
            *index != member_index
                && true_complaints.iter().all(|complaint| complaint.dealer_index != *index)
        })?;
        Complaint::create(plan.get_dkg_parameters(), dealer_index, dealing, member_index, key).ok()
    }
}
