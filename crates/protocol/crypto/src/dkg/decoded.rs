//! A dealing with decompressed commitments, and a member's check of its share.

use blstrs::{G2Affine, G2Projective, Scalar};
use curve25519_dalek::RistrettoPoint;
use group::Group;

use super::{
    Dealing, DecryptionKey, DkgError, DkgParameters, SharedSecret, check_dealer_indices,
    hash_dealer_context,
};
use crate::Hash;
use crate::curve::{decompress_g2, evaluate_g2, project_to_g2};
use crate::threshold::get_evaluation_point;

/// A dealing that passed [`Dealing::verify_public`] and whose commitments are all curve points.
///
/// Decoding dominates the cost of a DKG, and the result is the same for every member.
#[derive(Debug, Clone)]
pub struct DecodedDealing {
    pub(super) parameters: DkgParameters,
    pub(super) dealer_index: u16,
    pub(super) dealing_hash: Hash,
    /// Not checked for membership of G2, except for the constant term.
    pub(super) commitments: Vec<G2Affine>,
    ephemeral_point: RistrettoPoint,
    ciphertexts: Vec<Scalar>,
}

impl DecodedDealing {
    /// Decodes `dealing`. An error means that the dealing is bad, and any complaint is upheld.
    pub fn decode(
        parameters: &DkgParameters,
        dealer_index: u16,
        dealing: &Dealing,
    ) -> Result<Self, DkgError> {
        dealing.verify_public(parameters, dealer_index)?;
        let commitments = (dealing.commitments.iter().enumerate())
            .map(|(coefficient_index, commitment)| {
                decompress_g2(commitment)
                    .map_err(|_| DkgError::InvalidCommitment { coefficient_index })
            })
            .collect::<Result<_, _>>()?;
        Ok(Self {
            parameters: *parameters,
            dealer_index,
            dealing_hash: dealing.compute_hash(),
            commitments,
            ephemeral_point: dealing.ephemeral_key.decode_point()?,
            ciphertexts: dealing.decode_ciphertexts(parameters)?,
        })
    }

    /// Returns the index that the dealing's proofs are bound to.
    pub fn get_dealer_index(&self) -> u16 {
        self.dealer_index
    }

    /// Returns whether the share of `member_index` exists and matches the commitments.
    #[must_use]
    pub fn verify_share(&self, member_index: u16, key: &DecryptionKey) -> bool {
        self.verify_share_with_secret(member_index, &self.compute_shared_secret(key))
    }

    pub(super) fn verify_share_with_secret(
        &self,
        member_index: u16,
        secret: &SharedSecret,
    ) -> bool {
        (self.decrypt_share(member_index, secret))
            .is_some_and(|share| is_share_committed(&self.commitments, member_index, &share))
    }

    pub(super) fn compute_shared_secret(&self, key: &DecryptionKey) -> SharedSecret {
        key.compute_shared_secret(&self.ephemeral_point)
    }

    /// Returns `None` if `member_index` is out of range.
    pub(super) fn decrypt_share(&self, member_index: u16, secret: &SharedSecret) -> Option<Scalar> {
        let ciphertext = self.ciphertexts.get(usize::from(member_index))?;
        let dealer_context = hash_dealer_context(&self.parameters.context, self.dealer_index);
        Some(ciphertext - secret.derive_mask(&dealer_context, member_index))
    }
}

/// Returns whether the G2 component of the polynomial at `member_index` commits to `share`.
pub(super) fn is_share_committed(
    commitments: &[G2Affine],
    member_index: u16,
    share: &Scalar,
) -> bool {
    let share_key = project_to_g2(evaluate_g2(commitments, get_evaluation_point(member_index)));
    G2Projective::from(share_key) == G2Projective::generator() * share
}

/// Returns the parameters of `dealings`, which must be from distinct dealers of one DKG.
pub(super) fn get_common_parameters(
    dealings: &[&DecodedDealing],
) -> Result<DkgParameters, DkgError> {
    check_dealer_indices(dealings.iter().map(|dealing| dealing.dealer_index))?;
    let parameters = dealings[0].parameters;
    match dealings.iter().find(|dealing| dealing.parameters != parameters) {
        Some(dealing) => Err(DkgError::ParametersMismatch { dealer_index: dealing.dealer_index }),
        None => Ok(parameters),
    }
}
