//! Dealings and groups that have the real size, but no valid curve point.

use dervanta_crypto::dkg::{
    CombinedDealing, Dealing, DkgError, EncryptedShare, EncryptionKey, Parameters, Proof,
};
use dervanta_crypto::{BlsPublicKey, Hash};
use dervanta_membership::ceremony::{GroupPlan, QualifiedGroup};
use dervanta_membership::{DealingArithmetic, Group};

/// Accepts every dealing, and sums dealings to zeros.
pub(super) struct NullArithmetic;

impl DealingArithmetic for NullArithmetic {
    fn verify_dealing(&self, _: &Parameters, _: u16, _: &Dealing) -> bool {
        true
    }

    fn combine_dealings(
        &self,
        parameters: &Parameters,
        dealings: &[(u16, &Dealing)],
    ) -> Result<CombinedDealing, DkgError> {
        Ok(create_combined_dealing(parameters, dealings.iter().map(|entry| entry.0)))
    }
}

pub(super) fn create_dealing(parameters: &Parameters) -> Dealing {
    Dealing {
        commitments: vec![BlsPublicKey([0; 96]); parameters.threshold.into()],
        ephemeral_key: EncryptionKey([0; 32]),
        encrypted_shares: vec![EncryptedShare([0; 32]); parameters.member_count.into()],
        constant_term_proof: Proof([0; 64]),
        ephemeral_key_proof: Proof([0; 64]),
    }
}

pub(super) fn create_genesis_group(plan: &GroupPlan) -> QualifiedGroup {
    let (parameters, dealer_indices) = (plan.get_dkg_parameters(), plan.get_dealer_indices());
    let combined_dealing = create_combined_dealing(parameters, dealer_indices.iter().copied());
    let group = Group {
        id: plan.get_group_id(),
        members: plan.get_members().to_vec(),
        public_key: combined_dealing.group_key,
        polynomial_hash: None,
        dealing_hashes: vec![Hash::ZERO; dealer_indices.len()],
        dkg_context: parameters.context,
        combined_dealing,
    };
    QualifiedGroup { group, polynomial: Vec::new(), offenders: Default::default() }
}

fn create_combined_dealing(
    parameters: &Parameters,
    dealer_indices: impl Iterator<Item = u16>,
) -> CombinedDealing {
    CombinedDealing {
        group_key: BlsPublicKey([0; 96]),
        ephemeral_keys: dealer_indices.map(|index| (index, EncryptionKey([0; 32]))).collect(),
        encrypted_shares: vec![EncryptedShare([0; 32]); parameters.member_count.into()],
    }
}
