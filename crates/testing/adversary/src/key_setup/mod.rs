//! Faults of a DKG member. They are pure functions, so the node and the simulation share them.

mod flood;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use dervanta_crypto::dkg::{Complaint, Dealing, Proof, SharedSecret};
use dervanta_membership::{Identity, KeySetup, Membership};
use dervanta_types::{
    ChainId, ValidatorId, ValidatorOperation, ValidatorOperationKind as Kind, ValidatorTransaction,
};

use crate::Behaviour;

/// The behaviours that change a member's own transactions about a pending group, with the kinds
/// that each applies to. The first one that applies acts.
const MEMBER_BEHAVIOURS: [(Behaviour, &[Kind]); 8] = [
    (Behaviour::DkgSilentDeal, &[Kind::Deal]),
    (Behaviour::DkgSilentReport, &[Kind::Complaint, Kind::Report]),
    (Behaviour::DkgBadShares, &[Kind::Deal]),
    (Behaviour::DkgInvalidPoints, &[Kind::Deal]),
    (Behaviour::DkgCopiedEphemeralKey, &[Kind::Deal]),
    (Behaviour::DkgFalseComplaint, &[Kind::Report]),
    (Behaviour::DkgPaddedReport, &[Kind::Report]),
    (
        Behaviour::DkgLateComplaint,
        &[Kind::Deal, Kind::Complaint, Kind::Report, Kind::LateComplaint],
    ),
];

/// A member counts as absent once the chain has not seen it for this many heights.
const ABSENCE_LENGTH: u64 = 8;
/// If no member is absent, those whose ID is a multiple of this get the bad shares.
const VICTIM_ID_STRIDE: u32 = 4;

/// Accuses a member that does not exist.
const PADDING_COMPLAINT: Complaint = Complaint {
    dealer_index: u16::MAX,
    shared_secret: SharedSecret([0; 32]),
    proof: Proof([0; 64]),
};

/// A faulty member, at the state `membership`.
pub struct FaultyMember<'a> {
    /// The chain.
    pub chain_id: ChainId,
    /// The member's keys.
    pub identity: &'a Identity,
    /// The newest final state.
    pub membership: &'a Membership,
}

impl FaultyMember<'_> {
    /// Returns what the member submits instead of `transactions`. `trigger_action` is called with
    /// each behaviour that applies, until it returns `true`.
    pub fn filter_transactions(
        &self,
        transactions: Vec<ValidatorTransaction>,
        mut trigger_action: impl FnMut(Behaviour) -> bool,
    ) -> Vec<ValidatorTransaction> {
        let flood = self.list_flood_transactions(&mut trigger_action);
        (transactions.into_iter())
            .filter_map(|transaction| self.filter_transaction(transaction, &mut trigger_action))
            .chain(flood)
            .collect()
    }

    fn filter_transaction(
        &self,
        mut transaction: ValidatorTransaction,
        mut trigger_action: impl FnMut(Behaviour) -> bool,
    ) -> Option<ValidatorTransaction> {
        let body = &mut transaction.body;
        let (group_id, kind) = (body.operation.get_group_id()?, body.operation.get_kind());
        let is_pending = self.membership.get_group(group_id).is_none();
        let Some((behaviour, _)) = (MEMBER_BEHAVIOURS.into_iter()).find(|(behaviour, kinds)| {
            is_pending && kinds.contains(&kind) && trigger_action(*behaviour)
        }) else {
            return Some(transaction);
        };
        let setup =
            self.membership.get_key_setups().find(|setup| setup.get_group_id() == group_id)?;
        match (behaviour, &mut body.operation) {
            (behaviour, ValidatorOperation::Deal { dealing, .. }) => {
                self.falsify_dealing(behaviour, setup, body.validator, Arc::make_mut(dealing))?;
            }
            (Behaviour::DkgFalseComplaint, ValidatorOperation::Report { complaints, .. }) => {
                *complaints =
                    vec![self.create_false_complaint(setup, body.validator, complaints)?];
            }
            (Behaviour::DkgPaddedReport, ValidatorOperation::Report { complaints, .. }) => {
                *complaints = vec![PADDING_COMPLAINT; setup.get_plan().get_dealer_indices().len()];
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
        local_id: ValidatorId,
        dealing: &mut Dealing,
    ) -> Option<()> {
        match behaviour {
            // The scalar is little-endian, so it stays canonical and passes the public check.
            Behaviour::DkgBadShares => (self.list_victims(setup).into_iter())
                .for_each(|member_index| dealing.encrypted_shares[member_index].0[0] ^= 1),
            Behaviour::DkgLateComplaint => {
                let member_index = setup.get_plan().find_member_index(local_id)?;
                dealing.encrypted_shares[usize::from(member_index)].0[0] ^= 1;
            }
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
