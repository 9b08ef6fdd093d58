//! One dealer's contribution: its creation and the check that every node performs.

use blstrs::{G2Projective, Scalar};
use curve25519_dalek::RistrettoPoint;
use ff::Field;
use group::Group;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::proof::Statement;
use super::{
    DecryptionKey, DkgError, DkgParameters, EncryptedShare, EncryptionKey, Proof,
    hash_dealer_context,
};
use crate::bls::VerifyingKey;
use crate::curve::hash_to_scalar;
use crate::threshold::get_evaluation_point;
use crate::{BlsPublicKey, Hash, hash_parts};

/// Shares of a random secret for every member of a group.
///
/// The proofs do not cover the other fields, so the carrier must authenticate the whole dealing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dealing {
    /// Feldman commitments to the `threshold` coefficients, constant term first.
    pub commitments: Vec<BlsPublicKey>,
    /// The dealer's half of the Diffie-Hellman exchange with every member.
    pub ephemeral_key: EncryptionKey,
    /// One ciphertext for each member, in member order.
    pub encrypted_shares: Vec<EncryptedShare>,
    /// Stops the dealer from choosing a constant term that cancels those of other dealers.
    pub constant_term_proof: Proof,
    /// Stops the dealer from copying an ephemeral key, which would make the complaints against
    /// this dealing decrypt the shares of another.
    pub ephemeral_key_proof: Proof,
}

impl Dealing {
    /// Creates the dealing of `dealer_index` for `member_keys`, which are in member order.
    ///
    /// The result is a function of the arguments, so a restarted dealer repeats its dealing.
    /// `seed` is secret and uniformly random, and may serve several DKGs.
    pub fn create(
        parameters: &DkgParameters,
        dealer_index: u16,
        member_keys: &[EncryptionKey],
        seed: &[u8; 32],
    ) -> Result<Self, DkgError> {
        check_dimensions(parameters, parameters.threshold.into(), member_keys.len())?;
        let dealer_context = hash_dealer_context(&parameters.context, dealer_index);
        let threshold_bytes = parameters.threshold.to_be_bytes();
        let mut parts: Vec<&[u8]> = vec![seed, &dealer_context.0, &threshold_bytes];
        parts.extend(member_keys.iter().map(|key| key.0.as_slice()));
        let seed = Zeroizing::new(hash_parts("dervanta/dkg/dealing-seed", &parts).0);

        let derive_coefficient = |index: u16| {
            hash_to_scalar("dervanta/dkg/coefficient", &[&*seed, &index.to_be_bytes()])
        };
        let coefficients: Zeroizing<Vec<Scalar>> =
            Zeroizing::new((0..parameters.threshold).map(derive_coefficient).collect());
        let commitments: Vec<_> =
            coefficients.iter().map(|term| G2Projective::generator() * term).collect();

        let ephemeral_secret = DecryptionKey::from_seed(&seed);
        let encrypted_shares = (0..parameters.member_count)
            .zip(member_keys)
            .map(|(member_index, member_key)| {
                let secret = ephemeral_secret.compute_shared_secret(&member_key.decode_point()?);
                let mask = secret.derive_mask(&dealer_context, member_index);
                Ok(EncryptedShare(
                    (compute_share(&coefficients, member_index) + mask).to_bytes_le(),
                ))
            })
            .collect::<Result<_, DkgError>>()?;

        let ephemeral_point = ephemeral_secret.get_public_point();
        Ok(Self {
            constant_term_proof: build_constant_term_statement(&dealer_context, commitments[0])
                .create_proof(&coefficients[0]),
            ephemeral_key_proof: build_ephemeral_key_statement(&dealer_context, ephemeral_point)
                .create_proof(&ephemeral_secret.0),
            commitments: (commitments.iter())
                .map(|point| BlsPublicKey(point.to_compressed()))
                .collect(),
            ephemeral_key: ephemeral_secret.get_encryption_key(),
            encrypted_shares,
        })
    }

    /// Checks the lengths, the encoding of the ciphertexts and both proofs, with a constant number
    /// of curve operations. The shares and the other commitments are left to the members.
    pub fn verify_public(
        &self,
        parameters: &DkgParameters,
        dealer_index: u16,
    ) -> Result<(), DkgError> {
        self.decode_ciphertexts(parameters)?;
        let dealer_context = hash_dealer_context(&parameters.context, dealer_index);
        if !build_constant_term_statement(&dealer_context, self.decode_constant_term()?)
            .verify_proof(&self.constant_term_proof)
        {
            return Err(DkgError::InvalidConstantTermProof { dealer_index });
        }
        if !build_ephemeral_key_statement(&dealer_context, self.ephemeral_key.decode_point()?)
            .verify_proof(&self.ephemeral_key_proof)
        {
            return Err(DkgError::InvalidEphemeralKeyProof { dealer_index });
        }
        Ok(())
    }

    /// Returns a digest of every field.
    pub fn compute_hash(&self) -> Hash {
        let commitment_count = (self.commitments.len() as u64).to_be_bytes();
        let mut parts: Vec<&[u8]> = vec![
            &self.ephemeral_key.0,
            &self.constant_term_proof.0,
            &self.ephemeral_key_proof.0,
            &commitment_count,
        ];
        parts.extend(self.commitments.iter().map(|commitment| commitment.0.as_slice()));
        parts.extend(self.encrypted_shares.iter().map(|share| share.0.as_slice()));
        hash_parts("dervanta/dkg/dealing", &parts)
    }

    /// Checks the lengths against `parameters`, and returns one scalar for each member.
    pub(super) fn decode_ciphertexts(
        &self,
        parameters: &DkgParameters,
    ) -> Result<Vec<Scalar>, DkgError> {
        check_dimensions(parameters, self.commitments.len(), self.encrypted_shares.len())?;
        (0..parameters.member_count)
            .zip(&self.encrypted_shares)
            .map(|(member_index, share)| share.decode_scalar(member_index))
            .collect()
    }

    pub(super) fn decode_constant_term(&self) -> Result<G2Projective, DkgError> {
        (self.commitments.first())
            .and_then(|commitment| VerifyingKey::decode(commitment).ok())
            .map(|key| key.0.into())
            .ok_or(DkgError::InvalidCommitment { coefficient_index: 0 })
    }
}

fn check_dimensions(
    parameters: &DkgParameters,
    commitment_count: usize,
    share_count: usize,
) -> Result<(), DkgError> {
    let DkgParameters { member_count, threshold, .. } = *parameters;
    if !(1..=member_count).contains(&threshold) {
        return Err(DkgError::ThresholdOutOfRange { threshold, member_count });
    }
    if commitment_count != usize::from(threshold) {
        return Err(DkgError::CommitmentCountMismatch { commitment_count, threshold });
    }
    if share_count != usize::from(member_count) {
        return Err(DkgError::ShareCountMismatch { share_count, member_count });
    }
    Ok(())
}

fn compute_share(coefficients: &[Scalar], member_index: u16) -> Scalar {
    let argument = Scalar::from(get_evaluation_point(member_index));
    coefficients.iter().rev().fold(Scalar::ZERO, |sum, term| sum * argument + term)
}

fn build_constant_term_statement(
    dealer_context: &Hash,
    commitment: G2Projective,
) -> Statement<G2Projective, 1> {
    let pair = (G2Projective::generator(), commitment);
    Statement::new("dervanta/dkg/constant-term", dealer_context, [pair])
}

fn build_ephemeral_key_statement(
    dealer_context: &Hash,
    ephemeral_point: RistrettoPoint,
) -> Statement<RistrettoPoint, 1> {
    let pair = (RistrettoPoint::generator(), ephemeral_point);
    Statement::new("dervanta/dkg/ephemeral-key", dealer_context, [pair])
}
