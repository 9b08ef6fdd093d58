//! AVX2: four lanes, and ten limbs of 26 and 25 bits in turn.
//!
//! Limb `i` has the weight `2^ceil(25.5 i)`, so the product of two odd limbs counts twice. An
//! instruction multiplies the low 32 bits of its operands.

use std::arch::x86_64::__m256i;

use bytemuck::cast;

use crate::backend::{Backend, MAX_LANE_COUNT, Row};

pulp::simd_type! {
    pub(crate) struct Avx2 {
        avx: "avx",
        avx2: "avx2",
    }
}

/// Runs `$body` with `$index` set to each index of a limb. The compiler leaves loops of this size
/// rolled, with a branch for each pair of limbs.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => {
        for_each_limb!($index, $body, 0 1 2 3 4 5 6 7 8 9)
    };
    ($index:ident, $body:block, $($value:literal)*) => {{
        $({
            let $index: usize = $value;
            $body
        })*
    }};
}

impl Avx2 {
    #[inline(always)]
    fn multiply_words(self, left: __m256i, right: __m256i) -> __m256i {
        self.avx2._mm256_mul_epu32(left, right)
    }

    /// Returns each of `limbs` times `factor`.
    #[inline(always)]
    fn scale_limbs(self, mut limbs: [__m256i; 10], factor: u64) -> [__m256i; 10] {
        for limb in &mut limbs {
            *limb = self.multiply_words(*limb, self.splat(factor));
        }
        limbs
    }

    /// Moves the excess bits of the limb at `index` to the next limb, where `2^255 = 19`.
    #[inline(always)]
    fn carry_limb(self, limbs: &mut [__m256i; 10], index: usize) {
        let bit_count = Self::LIMB_BITS[index];
        let mut carry = self.shift_right(limbs[index], self.splat(bit_count.into()));
        limbs[index] = self.and(limbs[index], self.splat((1 << bit_count) - 1));
        if index == 9 {
            let times_3 = self.add(carry, self.add(carry, carry));
            carry = self.add(self.avx2._mm256_slli_epi64::<4>(carry), times_3);
        }
        limbs[(index + 1) % 10] = self.add(limbs[(index + 1) % 10], carry);
    }

    #[inline(always)]
    fn transpose(self, vectors: [__m256i; 4]) -> [__m256i; 4] {
        let avx2 = self.avx2;
        let even_01 = avx2._mm256_unpacklo_epi64(vectors[0], vectors[1]);
        let odd_01 = avx2._mm256_unpackhi_epi64(vectors[0], vectors[1]);
        let even_23 = avx2._mm256_unpacklo_epi64(vectors[2], vectors[3]);
        let odd_23 = avx2._mm256_unpackhi_epi64(vectors[2], vectors[3]);
        [
            avx2._mm256_permute2x128_si256::<0x20>(even_01, even_23),
            avx2._mm256_permute2x128_si256::<0x20>(odd_01, odd_23),
            avx2._mm256_permute2x128_si256::<0x31>(even_01, even_23),
            avx2._mm256_permute2x128_si256::<0x31>(odd_01, odd_23),
        ]
    }
}

impl Backend<10> for Avx2 {
    type Vector = __m256i;
    const LIMB_BITS: [u32; 10] = [26, 25, 26, 25, 26, 25, 26, 25, 26, 25];

    #[inline(always)]
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        Self::vectorize(self, function)
    }

    #[inline(always)]
    fn splat(self, value: u64) -> __m256i {
        self.avx._mm256_set1_epi64x(value as i64)
    }

    #[inline(always)]
    fn add(self, left: __m256i, right: __m256i) -> __m256i {
        self.avx2._mm256_add_epi64(left, right)
    }

    #[inline(always)]
    fn subtract(self, left: __m256i, right: __m256i) -> __m256i {
        self.avx2._mm256_sub_epi64(left, right)
    }

    #[inline(always)]
    fn and(self, left: __m256i, right: __m256i) -> __m256i {
        self.avx2._mm256_and_si256(left, right)
    }

    #[inline(always)]
    fn xor(self, left: __m256i, right: __m256i) -> __m256i {
        self.avx2._mm256_xor_si256(left, right)
    }

    #[inline(always)]
    fn shift_right(self, value: __m256i, bit_counts: __m256i) -> __m256i {
        self.avx2._mm256_srlv_epi64(value, bit_counts)
    }

    /// A factor is below `2^31`, and each of a column's ten products is below `20 * 2^52`.
    #[inline(always)]
    fn multiply_limbs(self, left: &[__m256i; 10], right: &[__m256i; 10]) -> [__m256i; 10] {
        let (folded_right, mut columns) = (self.scale_limbs(*right, 19), [self.splat(0); 10]);
        for_each_limb!(i, {
            let doubled_left = self.add(left[i], left[i]);
            for_each_limb!(j, {
                let left = if i % 2 == 1 && j % 2 == 1 { doubled_left } else { left[i] };
                let right = if i + j >= 10 { folded_right[j] } else { right[j] };
                let column = &mut columns[(i + j) % 10];
                *column = self.add(*column, self.multiply_words(left, right));
            });
        });
        columns
    }

    #[inline(always)]
    fn square_limbs(self, limbs: &[__m256i; 10]) -> [__m256i; 10] {
        let (folded_limbs, mut columns) = (self.scale_limbs(*limbs, 19), [self.splat(0); 10]);
        for_each_limb!(i, {
            let doubled_limb = self.add(limbs[i], limbs[i]);
            let multiples = [limbs[i], doubled_limb, self.add(doubled_limb, doubled_limb)];
            for_each_limb!(j, {
                if i <= j {
                    let left = multiples[usize::from(i < j) + i * j % 2];
                    let right = if i + j >= 10 { folded_limbs[j] } else { limbs[j] };
                    let column = &mut columns[(i + j) % 10];
                    *column = self.add(*column, self.multiply_words(left, right));
                }
            });
        });
        columns
    }

    /// Two chains of carries overlap. Limbs 1 and 5 get the last carries, which are below `2^17`.
    #[inline(always)]
    fn reduce_limbs(self, mut limbs: [__m256i; 10]) -> [__m256i; 10] {
        for_each_limb!(index, { self.carry_limb(&mut limbs, index) }, 0 4 1 5 2 6 3 7 4 8 9 0);
        limbs
    }

    #[inline(always)]
    fn gather_columns(self, rows: &[Row; MAX_LANE_COUNT]) -> [__m256i; 4] {
        self.transpose(cast([rows[0], rows[1], rows[2], rows[3]]))
    }

    #[inline(always)]
    fn scatter_columns(self, columns: [__m256i; 4]) -> [Row; MAX_LANE_COUNT] {
        cast([self.transpose(columns); 2])
    }
}
