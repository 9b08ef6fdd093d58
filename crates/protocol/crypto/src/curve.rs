//! BLS12-381 operations that `blstrs` lacks or computes too slowly for public inputs.

use blst::{MultiPoint, blst_p2, blst_p2_affine, p2_affines};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::{Field, PrimeField};
use group::{CurveAffine, Group};

use crate::hash::hash_wide;
use crate::{BlsPublicKey, BlsSignature, CryptoError};

/// Big-endian cofactor of G2 in the group of its curve. It is coprime to the order of G2.
const G2_COFACTOR: [u8; 64] = [
    0x05, 0xd5, 0x43, 0xa9, 0x54, 0x14, 0xe7, 0xf1, 0x09, 0x1d, 0x50, 0x79, 0x28, 0x76, 0xa2, 0x02,
    0xcd, 0x91, 0xde, 0x45, 0x47, 0x08, 0x5a, 0xba, 0xa6, 0x8a, 0x20, 0x5b, 0x2e, 0x5a, 0x7d, 0xdf,
    0xa6, 0x28, 0xf1, 0xcb, 0x4d, 0x9e, 0x82, 0xef, 0x21, 0x53, 0x7e, 0x29, 0x3a, 0x66, 0x91, 0xae,
    0x16, 0x16, 0xec, 0x6e, 0x78, 0x6f, 0x0c, 0x70, 0xcf, 0x1c, 0x38, 0xe3, 0x1c, 0x72, 0x38, 0xe5,
];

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

/// Converts `points` with one inversion.
pub(crate) fn normalize_g2(points: &[G2Projective]) -> Vec<G2Affine> {
    let mut affine_points = vec![G2Affine::identity(); points.len()];
    // The bulk conversion is not defined for the identity.
    let (outputs, inputs): (Vec<_>, Vec<blst_p2>) = (affine_points.iter_mut().zip(points))
        .filter(|(_, point)| !bool::from(point.is_identity()))
        .map(|(output, point)| (output, *point.as_ref()))
        .unzip();
    if !inputs.is_empty() {
        for (output, point) in outputs.into_iter().zip(p2_affines::from(&inputs).as_slice()) {
            *output.as_mut() = *point;
        }
    }
    affine_points
}

/// Returns the sum of `point * scalar` over `terms`, in variable time. Scalars are little-endian.
pub(crate) fn sum_products_g1<const N: usize>(
    terms: impl Iterator<Item = (G1Affine, [u8; N])>,
) -> G1Projective {
    let (points, scalars): (Vec<_>, Vec<_>) = terms
        .filter(|(point, _)| !bool::from(point.is_identity()))
        .map(|(point, scalar)| (*point.as_ref(), scalar))
        .unzip();
    let mut sum = G1Projective::identity();
    if !points.is_empty() {
        let bit_count = (8 * N).min(Scalar::NUM_BITS as usize);
        *sum.as_mut() = points.mult(scalars.as_flattened(), bit_count);
    }
    sum
}

/// Multiplies by a public big-endian integer with variable-time double-and-add.
///
/// Unlike the `blstrs` operator, this is fast for short factors and correct outside G2.
fn multiply_g2(point: &G2Projective, factor: &[u8]) -> G2Projective {
    let bits = factor.iter().flat_map(|byte| (0..8).rev().map(move |shift| byte >> shift & 1 == 1));
    let mut bits = bits.skip_while(|is_set| !is_set);
    if bits.next().is_none() {
        return G2Projective::identity();
    }
    bits.fold(*point, |sum, is_set| if is_set { sum.double() + point } else { sum.double() })
}

/// Returns the sum of `point * weight` over `terms`, in variable time.
pub(crate) fn sum_weighted_g2(terms: impl Iterator<Item = (G2Affine, u128)>) -> G2Projective {
    let (points, weights): (Vec<_>, Vec<_>) = terms
        .filter(|(point, _)| !bool::from(point.is_identity()))
        .map(|(point, weight)| (*point.as_ref(), weight.to_le_bytes()))
        .unzip();
    let mut sum = G2Projective::identity();
    if !points.is_empty() {
        *sum.as_mut() = points.mult(weights.as_flattened(), u128::BITS as usize);
    }
    sum
}

/// Returns the G2 component of a curve point. The map is linear, and fixes every element of G2.
pub(crate) fn project_to_g2(point: G2Affine) -> G2Affine {
    if bool::from(point.is_torsion_free()) {
        return point;
    }
    let cofactor_inverse = Scalar::from_be_bytes_mod_order(&G2_COFACTOR).invert();
    let cleared_point = multiply_g2(&point.into(), &G2_COFACTOR);
    (cleared_point * cofactor_inverse.expect("the cofactor is coprime to the group order")).into()
}

/// Evaluates the polynomial with `coefficients`, constant term first, by Horner's method.
pub(crate) fn evaluate_g2(coefficients: &[G2Affine], argument: u64) -> G2Affine {
    let argument = argument.to_be_bytes();
    (coefficients.iter().rev())
        .fold(G2Projective::identity(), |sum, term| multiply_g2(&sum, &argument) + term)
        .into()
}

/// Evaluates the polynomial at each argument from 1 to `argument_count`, by forward differences.
pub(crate) fn tabulate_g2(coefficients: &[G2Affine], argument_count: usize) -> Vec<G2Affine> {
    // Horner's rule in the binomial basis, where `x C(x, k) = k C(x, k) + (k + 1) C(x, k + 1)`.
    let mut differences: Vec<G2Projective> = Vec::with_capacity(coefficients.len());
    for coefficient in coefficients.iter().rev() {
        differences.push(G2Projective::identity());
        for order in (1..differences.len()).rev() {
            let sum = differences[order] + differences[order - 1];
            differences[order] = multiply_g2(&sum, &order.to_be_bytes());
        }
        differences[0] = coefficient.into();
    }
    let advance_argument = |_| {
        for order in 1..differences.len() {
            let difference = differences[order];
            differences[order - 1] += difference;
        }
        differences[0].into()
    };
    (0..argument_count).map(advance_argument).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a point of order 13, the smallest prime factor of the cofactor.
    fn create_small_order_point() -> G2Projective {
        let mut encoding = BlsPublicKey([0; 96]);
        (encoding.0[0], encoding.0[95]) = (0x80, 2);
        let point = decompress_g2(&encoding).unwrap();
        let mut remainder = 0;
        let quotient = G2_COFACTOR.map(|byte| {
            let dividend = remainder * 256 + u32::from(byte);
            remainder = dividend % (13 * 13);
            (dividend / (13 * 13)) as u8
        });
        multiply_g2(&(G2Projective::from(point) - project_to_g2(point)), &quotient)
    }

    /// A dealer chooses these inputs, and they reach the exceptional cases of point addition.
    #[test]
    fn sums_are_correct_with_small_order_and_repeated_and_identity_points() {
        let (torsion, generator) = (create_small_order_point(), G2Projective::generator());
        let identity = G2Projective::identity();
        assert!(torsion != identity && multiply_g2(&torsion, &[13]) == identity);
        let points = [torsion, generator, generator + torsion, identity, -generator, generator];
        for term_count in [0, 1, 2, 6, 31, 32, 128] {
            let terms: Vec<(G2Affine, u128)> = (1..=term_count)
                .zip(points.iter().cycle())
                .map(|(index, point)| (point.into(), u128::MAX / index))
                .collect();
            let expected_sum: G2Projective =
                terms.iter().map(|(point, _)| G2Projective::from(point)).sum();
            assert_eq!(sum_g2(terms.iter().map(|(point, _)| point)), expected_sum);
            let expected_weighted_sum: G2Projective = (terms.iter())
                .map(|(point, weight)| project_to_g2(*point) * Scalar::from_u128(*weight))
                .sum();
            let weighted_sum = project_to_g2(sum_weighted_g2(terms.into_iter()).into());
            assert_eq!(weighted_sum, expected_weighted_sum.into(), "term_count {term_count}");
        }
    }
}
