//! Dealings and groups that have the real size, but no valid curve point.

use dervanta_crypto::dkg::{
    CombinedDealing, Complaint, ComplaintVerdict, Dealing, DkgError, DkgParameters, EncryptedShare,
    EncryptionKey, Proof, SharedSecret,
};
use dervanta_crypto::{BlsPublicKey, Hash};
use dervanta_membership::ceremony::{GroupPlan, QualifiedGroup};
use dervanta_membership::{DealingArithmetic, Group};

/// Marks a share as invalid.
const BAD_SHARE: EncryptedShare = EncryptedShare([1; 32]);
/// Marks a dealing that has a [`BAD_SHARE`], so that members need not search the others.
const BAD_DEALING_PROOF: Proof = Proof([1; 64]);

/// Accepts every dealing. A share is invalid if it is marked, or is a sum with a marked term.
pub(super) struct NullArithmetic;

impl DealingArithmetic for NullArithmetic {
    fn verify_dealing(&self, _: &DkgParameters, _: u16, _: &Dealing) -> bool {
        true
    }

    fn combine_dealings(
        &self,
        parameters: &DkgParameters,
        dealings: &[(u16, &Dealing)],
    ) -> Result<CombinedDealing, DkgError> {
        let mut sum = create_combined_dealing(parameters, dealings.iter().map(|entry| entry.0));
        for (_, dealing) in dealings.iter().filter(|(_, dealing)| is_bad_dealing(dealing)) {
            for (total, share) in sum.encrypted_shares.iter_mut().zip(&dealing.encrypted_shares) {
                if is_bad_share(share) {
                    *total = BAD_SHARE;
                }
            }
        }
        Ok(sum)
    }

    fn evaluate_complaint(
        &self,
        _: &Complaint,
        _: &DkgParameters,
        dealing: &Dealing,
        member_index: u16,
        _: &EncryptionKey,
    ) -> ComplaintVerdict {
        let is_upheld = is_bad_share(&dealing.encrypted_shares[usize::from(member_index)]);
        if is_upheld { ComplaintVerdict::BadDealing } else { ComplaintVerdict::FalseComplaint }
    }
}

pub(super) fn is_bad_share(share: &EncryptedShare) -> bool {
    *share == BAD_SHARE
}

pub(super) fn is_bad_dealing(dealing: &Dealing) -> bool {
    dealing.constant_term_proof == BAD_DEALING_PROOF
}

pub(super) fn create_complaint(dealer_index: u16) -> Complaint {
    Complaint { dealer_index, shared_secret: SharedSecret([0; 32]), proof: Proof([0; 64]) }
}

/// Returns a dealing with a bad share for each of `victim_indices`.
pub(super) fn create_dealing(parameters: &DkgParameters, victim_indices: &[u16]) -> Dealing {
    let mut dealing = Dealing {
        commitments: vec![BlsPublicKey([0; 96]); parameters.threshold.into()],
        ephemeral_key: EncryptionKey([0; 32]),
        encrypted_shares: vec![EncryptedShare([0; 32]); parameters.member_count.into()],
        constant_term_proof: Proof([0; 64]),
        ephemeral_key_proof: Proof([0; 64]),
    };
    for &index in victim_indices {
        dealing.encrypted_shares[usize::from(index)] = BAD_SHARE;
        dealing.constant_term_proof = BAD_DEALING_PROOF;
    }
    dealing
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
    parameters: &DkgParameters,
    dealer_indices: impl Iterator<Item = u16>,
) -> CombinedDealing {
    CombinedDealing {
        group_key: BlsPublicKey([0; 96]),
        ephemeral_keys: dealer_indices.map(|index| (index, EncryptionKey([0; 32]))).collect(),
        encrypted_shares: vec![EncryptedShare([0; 32]); parameters.member_count.into()],
    }
}
