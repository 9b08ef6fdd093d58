//! The result of a DKG: the sum of its qualified dealings.

use blstrs::{G2Projective, Scalar};
use ff::Field;
use group::Group;
use serde::{Deserialize, Serialize};

use super::decoded::get_common_parameters;
use super::{
    Dealing, DecodedDealing, DecryptionKey, DkgError, DkgParameters, EncryptedShare, EncryptionKey,
    check_dealer_indices, hash_dealer_context,
};
use crate::bls::SecretKey;
use crate::curve::{project_to_g2, sum_g2};
use crate::threshold::PublicPolynomial;
use crate::{BlsPublicKey, Hash};

/// The group key, and all that a member needs besides its [`DecryptionKey`] to recover its share.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CombinedDealing {
    /// The sum of the constant terms.
    pub group_key: BlsPublicKey,
    /// The index and ephemeral key of each qualified dealer, in ascending order of index.
    pub ephemeral_keys: Vec<(u16, EncryptionKey)>,
    /// The sum of each member's ciphertexts, in member order.
    pub encrypted_shares: Vec<EncryptedShare>,
}

impl CombinedDealing {
    /// Sums `(dealer_index, dealing)` pairs that passed [`Dealing::verify_public`], with a constant
    /// number of curve operations for each. Their order does not affect the result.
    pub fn combine<'a>(
        parameters: &DkgParameters,
        dealings: impl IntoIterator<Item = (u16, &'a Dealing)>,
    ) -> Result<Self, DkgError> {
        let mut group_key = G2Projective::identity();
        let mut ephemeral_keys = Vec::new();
        let mut sums = vec![Scalar::ZERO; parameters.member_count.into()];
        for (dealer_index, dealing) in dealings {
            for (sum, ciphertext) in sums.iter_mut().zip(dealing.decode_ciphertexts(parameters)?) {
                *sum += ciphertext;
            }
            group_key += dealing.decode_constant_term()?;
            ephemeral_keys.push((dealer_index, dealing.ephemeral_key));
        }
        check_dealer_indices(ephemeral_keys.iter().map(|(dealer_index, _)| *dealer_index))?;
        ephemeral_keys.sort_unstable();
        Ok(Self {
            group_key: BlsPublicKey(group_key.to_compressed()),
            ephemeral_keys,
            encrypted_shares: sums.iter().map(|sum| EncryptedShare(sum.to_bytes_le())).collect(),
        })
    }

    /// Decrypts the share of `member_index`, where `context` is [`DkgParameters::context`].
    ///
    /// The share is valid if the member's share of every dealing is. A member that has not checked
    /// those compares its public key with [`PublicPolynomial::get_share_key`].
    pub fn recover_share(
        &self,
        context: &Hash,
        member_index: u16,
        key: &DecryptionKey,
    ) -> Result<SecretKey, DkgError> {
        let member_count = self.encrypted_shares.len();
        let ciphertext = (self.encrypted_shares.get(usize::from(member_index)))
            .ok_or(DkgError::MemberIndexOutOfRange { member_index, member_count })?;
        let mut share = SecretKey(ciphertext.decode_scalar(member_index)?);
        for (dealer_index, ephemeral_key) in &self.ephemeral_keys {
            let secret = key.compute_shared_secret(&ephemeral_key.decode_point()?);
            share.0 -=
                secret.derive_mask(&hash_dealer_context(context, *dealer_index), member_index);
        }
        Ok(share)
    }
}

/// Returns the public polynomial of the group whose qualified dealings are `dealings`.
pub fn sum_polynomials<'a>(
    dealings: impl IntoIterator<Item = &'a DecodedDealing>,
) -> Result<PublicPolynomial, DkgError> {
    let dealings: Vec<_> = dealings.into_iter().collect();
    let parameters = get_common_parameters(&dealings)?;
    let coefficients = (0..usize::from(parameters.threshold))
        .map(|index| sum_g2(dealings.iter().map(|dealing| &dealing.commitments[index])))
        .map(|sum| project_to_g2(sum.into()))
        .collect();
    Ok(PublicPolynomial { coefficients })
}
