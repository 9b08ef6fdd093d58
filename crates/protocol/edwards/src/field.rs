//! Integers modulo `p = 2^255 - 19`, one in each lane. The types state the bounds of the limbs.

use bytemuck::{cast_slice, cast_slice_mut};

use crate::backend::Backend;

/// An integer of 256 bits, as little-endian words.
pub(crate) type Words = [u64; 4];

/// A value with reduced limbs, which can be multiplied.
#[derive(Clone, Copy)]
pub(crate) struct Element<V, const N: usize>(pub [V; N]);

/// A value whose limbs are below `2^60`.
#[derive(Clone, Copy)]
pub(crate) struct Product<V, const N: usize>(pub [V; N]);

impl<V: Copy, const N: usize> Element<V, N> {
    #[inline(always)]
    pub fn widen(self) -> Product<V, N> {
        Product(self.0)
    }
}

/// Returns the lanes of `vector`.
#[inline(always)]
pub(crate) fn get_lanes<V: bytemuck::Pod>(vector: &V) -> &[u64] {
    cast_slice(std::slice::from_ref(vector))
}

/// Returns the lanes of `vector` for modification.
#[inline(always)]
pub(crate) fn get_lanes_mut<V: bytemuck::Pod>(vector: &mut V) -> &mut [u64] {
    cast_slice_mut(std::slice::from_mut(vector))
}

/// The field operations of each backend.
pub(crate) trait Field<const N: usize>: Backend<N> {
    /// Returns the limbs of the low 255 bits of `words`.
    #[inline(always)]
    fn split_limbs(words: &Words) -> [u64; N] {
        let (mut limbs, mut offset) = ([0; N], 0);
        for (limb, bit_count) in limbs.iter_mut().zip(Self::LIMB_BITS) {
            let next_word = if offset < 192 { words[offset / 64 + 1] } else { 0 };
            let bits = u128::from(next_word) << 64 | u128::from(words[offset / 64]);
            *limb = (bits >> (offset % 64)) as u64 & ((1 << bit_count) - 1);
            offset += bit_count as usize;
        }
        limbs
    }

    /// Returns the low 255 bits of `words` in every lane.
    #[inline(always)]
    fn load_constant(self, words: &Words) -> Element<Self::Vector, N> {
        let mut limbs = [self.splat(0); N];
        for (limb, value) in limbs.iter_mut().zip(Self::split_limbs(words)) {
            *limb = self.splat(value);
        }
        Element(limbs)
    }

    /// Returns the value at `lane` of `element` in every lane.
    #[inline(always)]
    fn broadcast_lane(
        self,
        element: &Element<Self::Vector, N>,
        lane: usize,
    ) -> Element<Self::Vector, N> {
        let mut limbs = [self.splat(0); N];
        for (limb, source) in limbs.iter_mut().zip(&element.0) {
            *limb = self.splat(get_lanes(source)[lane]);
        }
        Element(limbs)
    }

    #[inline(always)]
    fn multiply(
        self,
        left: &Element<Self::Vector, N>,
        right: &Element<Self::Vector, N>,
    ) -> Product<Self::Vector, N> {
        Product(self.multiply_limbs(&left.0, &right.0))
    }

    /// Performs [`Self::multiply`] and [`Self::reduce`] in a call, for code that runs rarely.
    #[inline(never)]
    fn multiply_and_reduce(
        self,
        left: &Element<Self::Vector, N>,
        right: &Element<Self::Vector, N>,
    ) -> Element<Self::Vector, N> {
        self.vectorize(
            #[inline(always)]
            || self.reduce(self.multiply(left, right)),
        )
    }

    #[inline(always)]
    fn reduce(self, product: Product<Self::Vector, N>) -> Element<Self::Vector, N> {
        Element(self.reduce_limbs(product.0))
    }

    /// Returns `factor * left + right` and `factor * left - right`, for a `factor` of 1 or 2.
    #[inline(always)]
    fn add_and_subtract(
        self,
        factor: u64,
        left: Product<Self::Vector, N>,
        right: Product<Self::Vector, N>,
    ) -> [Element<Self::Vector, N>; 2] {
        let (mut sum, mut difference) = (left.0, left.0);
        for index in 0..N {
            // These are the limbs of a multiple of `p`. They lie between `2^60` and `2^62`.
            let modulus_limb = (1 << Self::LIMB_BITS[index]) - if index == 0 { 19 } else { 1 };
            let bias = self.splat(modulus_limb << (62 - Self::LIMB_BITS[0]));
            let limb = left.0[index];
            let limb = if factor == 2 { self.add(limb, limb) } else { limb };
            sum[index] = self.add(limb, right.0[index]);
            difference[index] = self.subtract(self.add(limb, bias), right.0[index]);
        }
        [Element(self.reduce_limbs(sum)), Element(self.reduce_limbs(difference))]
    }

    /// Exchanges the two values in the lanes where `mask` has all bits set. Its other lanes are 0.
    #[inline(always)]
    fn swap_lanes(
        self,
        mask: Self::Vector,
        [mut left, mut right]: [Element<Self::Vector, N>; 2],
    ) -> [Element<Self::Vector, N>; 2] {
        for (left, right) in left.0.iter_mut().zip(&mut right.0) {
            let changed_bits = self.and(self.xor(*left, *right), mask);
            (*left, *right) = (self.xor(*left, changed_bits), self.xor(*right, changed_bits));
        }
        [left, right]
    }

    /// Returns the limbs of the representative of `element` that is below `p`.
    #[inline(always)]
    fn normalize(self, element: Element<Self::Vector, N>) -> [Self::Vector; N] {
        // The value is below `2 p`, and at least `p` exactly if adding 19 carries into bit 255.
        let (mut limbs, mut carry) = (element.0, self.splat(19));
        for (&limb, bit_count) in limbs.iter().zip(Self::LIMB_BITS) {
            carry = self.shift_right(self.add(limb, carry), self.splat(bit_count.into()));
        }
        carry = self.and(self.subtract(self.splat(0), carry), self.splat(19));
        for (limb, bit_count) in limbs.iter_mut().zip(Self::LIMB_BITS) {
            let sum = self.add(*limb, carry);
            carry = self.shift_right(sum, self.splat(bit_count.into()));
            *limb = self.and(sum, self.splat((1 << bit_count) - 1));
        }
        limbs
    }

    /// Returns all bits in the lanes where `element` is 0, and no bit in the others.
    #[inline(always)]
    fn mask_zero_lanes(self, element: Element<Self::Vector, N>) -> Self::Vector {
        let mut sum = self.splat(0);
        for limb in self.normalize(element) {
            sum = self.add(sum, limb);
        }
        let is_zero = self.shift_right(self.subtract(sum, self.splat(1)), self.splat(63));
        self.subtract(self.splat(0), is_zero)
    }
}

impl<B: Backend<N>, const N: usize> Field<N> for B {}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{InstructionSet, Variant, ifma::Ifma};

    fn get_modulus() -> BigUint {
        (BigUint::from(1_u8) << 255) - 19_u8
    }

    /// Returns the integer in the first lane of `limbs`.
    fn read_integer<B: Backend<N>, const N: usize>(limbs: &[B::Vector; N]) -> BigUint {
        let limbs = limbs.iter().zip(B::LIMB_BITS).rev();
        limbs.fold(BigUint::ZERO, |value, (limb, bits)| (value << bits) + get_lanes(limb)[0])
    }

    /// Compares each operation with big integers, on limbs at and near the ends of their ranges.
    fn assert_field_operations<B: Backend<N>, const N: usize>(backend: B) {
        let (mut rng, modulus) = (ChaCha8Rng::seed_from_u64(1), get_modulus());
        let reduced_limits = B::LIMB_BITS.map(|bits| (1_u64 << bits) + (1 << 20));
        let read_value = |limbs: &[B::Vector; N], limits: [u64; N]| {
            assert!(limbs.iter().zip(limits).all(|(limb, limit)| get_lanes(limb)[0] < limit));
            read_integer::<B, N>(limbs) % &modulus
        };
        for case_index in 0..4000 {
            let mut sample_limbs = |limits: [u64; N]| {
                std::array::from_fn(|index| {
                    let (limit, radix) = (limits[index], 1 << B::LIMB_BITS[index]);
                    let near_modulus =
                        radix - if index == 0 { rng.random_range(17..22) } else { 1 };
                    let values = [limit - 1, 0, near_modulus, radix, rng.random_range(0..limit)];
                    let kind =
                        if case_index % 2 == 0 { rng.random_range(0..5) } else { case_index };
                    backend.splat(values[kind % 5])
                })
            };
            let [left, right] = [reduced_limits; 2].map(&mut sample_limbs);
            let [left_value, right_value] = [&left, &right].map(read_integer::<B, N>);
            let product = read_value(&backend.multiply_limbs(&left, &right), [1 << 60; N]);
            assert_eq!(product, &left_value * right_value % &modulus);
            let square = read_value(&backend.square_limbs(&left), [1 << 60; N]);
            assert_eq!(square, left_value.pow(2) % &modulus);
            let normal_value = read_integer::<B, N>(&backend.normalize(Element(left)));
            assert_eq!(normal_value, left_value % &modulus);
            let zero_mask = get_lanes(&backend.mask_zero_lanes(Element(left)))[0];
            assert_eq!(zero_mask, if normal_value == BigUint::ZERO { u64::MAX } else { 0 });

            let [left, right] = [[1 << 60; N]; 2].map(&mut sample_limbs);
            let [left_value, right_value] = [&left, &right].map(read_integer::<B, N>);
            for factor in [1, 2] {
                let [sum, difference] = backend
                    .add_and_subtract(factor, Product(left), Product(right))
                    .map(|element| read_value(&element.0, reduced_limits));
                assert_eq!(sum, (&left_value * factor + &right_value) % &modulus);
                assert_eq!((difference + &right_value) % &modulus, &left_value * factor % &modulus);
            }
        }
    }

    #[test]
    fn operations_match_big_integers_and_keep_their_bounds() {
        for instruction_set in InstructionSet::iter_available() {
            match instruction_set.0 {
                Variant::Ifma(features) => assert_field_operations(Ifma::new(features)),
                Variant::Avx2(backend) => assert_field_operations(backend),
            }
        }
    }
}
