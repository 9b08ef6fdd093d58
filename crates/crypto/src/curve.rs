//! BLS12-381 operations that `blstrs` lacks or computes too slowly for public inputs.

use blst::{MultiPoint, blst_p2_affine};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::PrimeField;
use group::{CurveAffine, Group};

use crate::hash::hash_wide;
use crate::{BlsPublicKey, BlsSignature, CryptoError};

/// Decompresses a point of the curve that contains G1, with no subgroup check.
pub(crate) fn decompress_g1(signature: &BlsSignature) -> Option<G1Affine> {
    G1Affine::from_compressed_unchecked(&signature.0).into()
}

/// Decompresses a point of the curve that contains G2, with no subgroup check.
pub(crate) fn decompress_g2(public_key: &BlsPublicKey) -> Result<G2Affine, CryptoError> {
    Option::from(G2Affine::from_compressed_unchecked(&public_key.0))
        .ok_or(CryptoError::InvalidPublicKey { public_key: *public_key })
}

/// Derives a uniform scalar from `parts`.
pub(crate) fn hash_to_scalar(domain: &str, parts: &[&[u8]]) -> Scalar {
    Scalar::from_be_bytes_mod_order(&*hash_wide(domain, parts))
}

/// Sums `points` with bulk affine addition, which shares one inversion among many additions.
pub(crate) fn sum_g2<'a>(points: impl IntoIterator<Item = &'a G2Affine>) -> G2Projective {
    let points: Vec<blst_p2_affine> = points.into_iter().map(|point| *point.as_ref()).collect();
    let mut sum = G2Projective::identity();
    if !points.is_empty() {
        *sum.as_mut() = points.add();
    }
    sum
}

/// Returns the sum of `point * scalar` over `terms`, in variable time.
pub(crate) fn sum_products_g1(terms: impl Iterator<Item = (G1Affine, Scalar)>) -> G1Projective {
    let (points, scalars): (Vec<_>, Vec<_>) = terms
        .filter(|(point, _)| !bool::from(point.is_identity()))
        .map(|(point, scalar)| (*point.as_ref(), scalar.to_bytes_le()))
        .unzip();
    let mut sum = G1Projective::identity();
    if !points.is_empty() {
        *sum.as_mut() = points.mult(scalars.as_flattened(), Scalar::NUM_BITS as usize);
    }
    sum
}

/// Multiplies by a public big-endian integer with variable-time double-and-add.
///
/// Unlike the `blstrs` operator, this is fast for short factors and correct outside G2.
pub(crate) fn multiply_g2(point: &G2Projective, factor: &[u8]) -> G2Projective {
    let bits = factor.iter().flat_map(|byte| (0..8).rev().map(move |shift| byte >> shift & 1 == 1));
    let mut bits = bits.skip_while(|is_set| !is_set);
    if bits.next().is_none() {
        return G2Projective::identity();
    }
    bits.fold(*point, |sum, is_set| if is_set { sum.double() + point } else { sum.double() })
}
