//! Threshold BLS: signature recovery and the public polynomial of a group.
//!
//! The share of the member at zero-based `member_index` is the group's secret polynomial at
//! `member_index + 1`. It is an ordinary [`SecretKey`](crate::bls::SecretKey).

use std::collections::BTreeSet;

use blstrs::{G1Affine, G2Affine, Scalar};
use ff::{BatchInvert, Field};

use crate::bisection::find_invalid_items;
use crate::bls::{SIGNATURE_DST, VerifyingKey, decode_signature, hash_to_g1};
use crate::curve::{
    decompress_g1, decompress_g2, evaluate_g2, sum_products_g1, sum_weighted_g2, tabulate_g2,
};
use crate::{BlsPublicKey, BlsSignature, CryptoError, hash_parts};

/// Returns the argument at which the polynomial yields the share of `member_index`.
pub(crate) fn get_evaluation_point(member_index: u16) -> u64 {
    u64::from(member_index) + 1
}

/// Interpolates the group signature from the first `threshold` shares with distinct indices.
///
/// Nothing is verified: one invalid share yields an invalid signature, so the caller verifies the
/// result, and calls [`find_invalid_shares`] only if that fails.
pub fn recover_signature(
    shares: &[(u16, BlsSignature)],
    threshold: usize,
) -> Result<BlsSignature, CryptoError> {
    if threshold == 0 {
        return Err(CryptoError::ZeroThreshold);
    }
    let mut seen_indices = BTreeSet::new();
    let shares: Vec<_> =
        shares.iter().filter(|(index, _)| seen_indices.insert(*index)).take(threshold).collect();
    if shares.len() < threshold {
        let distinct_share_count = shares.len();
        return Err(CryptoError::InsufficientShares { distinct_share_count, threshold });
    }
    let share_points = (shares.iter())
        .map(|&&(member_index, ref share)| {
            decompress_g1(share).ok_or(CryptoError::InvalidShareEncoding { member_index })
        })
        .collect::<Result<Vec<_>, _>>()?;
    let evaluation_points: Vec<_> =
        shares.iter().map(|(index, _)| get_evaluation_point(*index)).collect();
    let coefficients = compute_lagrange_coefficients(&evaluation_points);
    let terms = share_points.into_iter().zip(coefficients.iter().map(Scalar::to_bytes_le));
    Ok(BlsSignature(sum_products_g1(terms).to_compressed()))
}

struct WeightedShare {
    member_index: u16,
    key: VerifyingKey,
    point: G1Affine,
    weight: u128,
}

/// Returns the member indices of those `shares` that do not sign `message` under their key in
/// `share_keys`.
///
/// Several shares take one pairing check. Their 128-bit weights are a hash of all the shares, so
/// errors in two shares cannot be chosen to cancel.
pub fn find_invalid_shares(
    share_keys: &[VerifyingKey],
    message: &[u8],
    shares: &[(u16, BlsSignature)],
) -> Vec<u16> {
    let bytes =
        shares.iter().flat_map(|(index, share)| index.to_le_bytes().into_iter().chain(share.0));
    let seed = hash_parts("dervanta/shares/batch", &[message, &Vec::from_iter(bytes)]);
    let (mut invalid_members, mut decoded_shares) = (Vec::new(), Vec::new());
    for (index, &(member_index, share)) in shares.iter().enumerate() {
        let Some((&key, point)) =
            share_keys.get(usize::from(member_index)).zip(decode_signature(&share))
        else {
            invalid_members.push(member_index);
            continue;
        };
        let digest = hash_parts("dervanta/shares/weight", &[&seed.0, &index.to_le_bytes()]);
        let weight = u128::from_le_bytes(*digest.0.first_chunk().expect("a hash has 32 bytes"));
        decoded_shares.push(WeightedShare { member_index, key, point, weight });
    }
    let message_point = hash_to_g1(message, SIGNATURE_DST);
    let invalid_indices = find_invalid_items(&decoded_shares, |run| match run {
        [share] => share.key.verify_points(&message_point, &share.point),
        _ => {
            let key = sum_weighted_g2(run.iter().map(|share| (share.key.0, share.weight)));
            let sum =
                sum_products_g1(run.iter().map(|share| (share.point, share.weight.to_le_bytes())));
            VerifyingKey(key.into()).verify_points(&message_point, &sum.into())
        }
    });
    invalid_members
        .extend(invalid_indices.into_iter().map(|index| decoded_shares[index].member_index));
    invalid_members
}

/// Returns the Lagrange basis at zero for distinct, non-zero `points`.
///
/// Coefficient `i` is `prod(x_j) / (x_i * prod(x_j - x_i for j != i))`.
fn compute_lagrange_coefficients(points: &[u64]) -> Vec<Scalar> {
    let mut denominators: Vec<Scalar> = (points.iter())
        .map(|&point| {
            let factors = points
                .iter()
                .map(|&other| if other == point { point } else { other.abs_diff(point) });
            let magnitude = multiply_integers(factors);
            let negative_factor_count = points.iter().filter(|&&other| other < point).count();
            if negative_factor_count % 2 == 0 { magnitude } else { -magnitude }
        })
        .collect();
    denominators.iter_mut().batch_invert();
    let numerator = multiply_integers(points.iter().copied());
    denominators.into_iter().map(|inverse| numerator * inverse).collect()
}

/// Multiplies in a `u64` until it would overflow, which saves most field multiplications.
fn multiply_integers(factors: impl Iterator<Item = u64>) -> Scalar {
    let (mut product, mut partial_product) = (Scalar::ONE, 1u64);
    for factor in factors {
        partial_product = partial_product.checked_mul(factor).unwrap_or_else(|| {
            product *= Scalar::from(partial_product);
            factor
        });
    }
    product * Scalar::from(partial_product)
}

/// The Feldman commitment to a secret polynomial, which determines every share's public key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PublicPolynomial {
    /// Never empty. The constant term comes first.
    pub(crate) coefficients: Vec<G2Affine>,
}

impl PublicPolynomial {
    /// Decodes the output of [`Self::encode`], with no subgroup checks.
    pub fn decode_trusted(coefficients: &[BlsPublicKey]) -> Result<Self, CryptoError> {
        if coefficients.is_empty() {
            return Err(CryptoError::ZeroThreshold);
        }
        Ok(Self { coefficients: coefficients.iter().map(decompress_g2).collect::<Result<_, _>>()? })
    }

    /// Returns the compressed coefficients, constant term first.
    pub fn encode(&self) -> Vec<BlsPublicKey> {
        self.coefficients.iter().map(|point| BlsPublicKey(point.to_compressed())).collect()
    }

    /// Returns the key that verifies recovered signatures.
    pub fn get_group_key(&self) -> BlsPublicKey {
        BlsPublicKey(self.coefficients[0].to_compressed())
    }

    /// Returns the key that verifies the signature shares of `member_index`.
    ///
    /// Each call evaluates the polynomial, which costs milliseconds at degree 200.
    pub fn get_share_key(&self, member_index: u16) -> VerifyingKey {
        VerifyingKey(evaluate_g2(&self.coefficients, get_evaluation_point(member_index)))
    }

    /// Returns the share keys of the first `member_count` members, at a fraction of the cost of as
    /// many calls of [`Self::get_share_key`].
    pub fn list_share_keys(&self, member_count: usize) -> Vec<VerifyingKey> {
        tabulate_g2(&self.coefficients, member_count).into_iter().map(VerifyingKey).collect()
    }
}
