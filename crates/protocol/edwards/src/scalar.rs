//! Integers modulo the order `l` of the base point, as far as the batch equation needs them.

use bytemuck::cast;

use crate::field::Words;

/// `l`, which is `2^252 + c` for a `c` of 125 bits.
const ORDER: Words =
    [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0x0000_0000_0000_0000, 0x1000_0000_0000_0000];
/// `2^256 - c`.
const NEGATED_EXCESS: Words =
    [0xa7ed_9ce5_a30a_2c13, 0xeb21_0621_5d08_6329, 0xffff_ffff_ffff_ffff, 0xffff_ffff_ffff_ffff];
/// `2^(64 i) mod l`, for `i` from 4 to 9.
const WORD_RESIDUES: [Words; 6] = [
    [0xd6ec_3174_8d98_951d, 0xc6ef_5bf4_737d_cf70, 0xffff_ffff_ffff_fffe, 0x0fff_ffff_ffff_ffff],
    [0x5812_631a_5cf5_d3ed, 0x93b8_c838_d39a_5e06, 0xb210_6215_d086_329a, 0x0fff_ffff_ffff_fffe],
    [0x3982_2129_a02a_6271, 0xb64a_7f43_5e4f_dd95, 0x7ed9_ce5a_30a2_c131, 0x0210_6215_d086_329a],
    [0x79da_f520_a00a_cb65, 0xe24b_abbe_38d1_d7a9, 0xb399_411b_7c30_9a3d, 0x0ed9_ce5a_30a2_c131],
    [0xa406_11e3_449c_0f01, 0xd00e_1ba7_6885_9347, 0xceec_73d2_17f5_be65, 0x0399_411b_7c30_9a3d],
    [0xf98b_4baa_9c78_f954, 0x0665_e1db_6eab_a043, 0xcb5c_63aa_97a3_31b5, 0x0eec_73d2_17f5_be65],
];

/// Adds `words * factor` to `sum`, and drops what overflows that.
#[inline(always)]
fn add_product(sum: &mut [u64], words: &[u64], factor: u64) {
    let mut carry = 0;
    for (index, target) in sum.iter_mut().enumerate() {
        let word = words.get(index).copied().unwrap_or(0);
        (*target, carry) = word.carrying_mul_add(factor, *target, carry);
    }
}

/// Performs [`add_product`] with a `factor` of two words.
#[inline(always)]
fn add_wide_product(sum: &mut [u64], words: &[u64], factor: u128) {
    add_product(sum, words, factor as u64);
    add_product(&mut sum[1..], words, (factor >> 64) as u64);
}

/// Returns whether the little-endian `scalar` is below `l`.
pub fn is_canonical(scalar: &[u8; 32]) -> bool {
    cast::<_, Words>(*scalar).iter().rev().lt(ORDER.iter().rev())
}

/// Returns an integer below `2^254` that is congruent to `digest * factor`. Both are little-endian.
pub fn multiply_digest(digest: &[u8; 64], factor: u128) -> [u8; 32] {
    let mut product = [0; 10];
    add_wide_product(&mut product, &cast::<_, [u64; 8]>(*digest), factor);
    // Six terms below `2^317` and one below `2^256` fit five words.
    let mut folded = [product[0], product[1], product[2], product[3], 0];
    for (&word, residue) in product[4..].iter().zip(&WORD_RESIDUES) {
        add_product(&mut folded, residue, word);
    }
    // `2^252 quotient` is congruent to `l - c quotient`, which is positive.
    let quotient = (u128::from(folded[4]) << 64 | u128::from(folded[3])) >> 60;
    let mut result = [folded[0], folded[1], folded[2], folded[3] & (u64::MAX >> 4)];
    add_product(&mut result, &ORDER, 1);
    add_wide_product(&mut result, &NEGATED_EXCESS, quotient);
    cast(result)
}

/// An exact sum of products of 384 bits.
#[derive(Default)]
pub struct ProductSum([u64; 8]);

impl ProductSum {
    /// Adds the little-endian `scalar` times `factor`.
    pub fn add_product(&mut self, scalar: &[u8; 32], factor: u128) {
        add_wide_product(&mut self.0, &cast::<_, Words>(*scalar), factor);
    }

    /// Returns the sum, little-endian.
    pub fn to_bytes(&self) -> [u8; 64] {
        cast(self.0)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn scalars_match_the_reference() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (mut sum, mut expected_sum) = (ProductSum::default(), Scalar::ZERO);
        for case_index in 0..20_000 {
            let words: [u64; 14] = std::array::from_fn(|index| {
                let order_word = ORDER[index % 4];
                let values = [u64::MAX, 0, order_word, order_word ^ 1, rng.random()];
                values[if case_index < 5 { case_index } else { rng.random_range(0..5) }]
            });
            let digest: [u8; 64] = cast::<[u64; 8], _>(*words.first_chunk().unwrap());
            let scalar: [u8; 32] = cast::<Words, _>(*words[8..].first_chunk().unwrap());
            let factor = u128::from(words[12]) << 64 | u128::from(words[13]);

            let product = multiply_digest(&digest, factor);
            assert!(product[31] < 0x40);
            let expected_product =
                Scalar::from_bytes_mod_order_wide(&digest) * Scalar::from(factor);
            assert_eq!(Scalar::from_bytes_mod_order(product), expected_product);
            let expected_scalar = Scalar::from_canonical_bytes(scalar).into_option();
            assert_eq!(is_canonical(&scalar), expected_scalar.is_some());
            sum.add_product(&scalar, factor);
            expected_sum += Scalar::from_bytes_mod_order(scalar) * Scalar::from(factor);
            assert_eq!(Scalar::from_bytes_mod_order_wide(&sum.to_bytes()), expected_sum);
        }
    }
}
