//! AVX-512 IFMA: eight lanes, and five limbs of 51 bits.
//!
//! An instruction adds the low or the high 52 bits of a product. The high part has the weight `2^52`,
//! so it counts twice in the next limb.

use std::arch::x86_64::__m512i;

use bytemuck::cast;

use crate::backend::{Backend, MAX_LANE_COUNT, Row};

pulp::simd_type! {
    pub(crate) struct Features {
        base: "avx512f",
        ifma: "avx512ifma",
    }
}

struct Constants {
    shift_counts: [[u64; 8]; 2],
    permutations: [[u64; 8]; 2],
}

static CONSTANTS: Constants = Constants {
    shift_counts: [[1; 8], [4; 8]],
    permutations: [[0, 1, 8, 9, 4, 5, 12, 13], [2, 3, 10, 11, 6, 7, 14, 15]],
};

#[derive(Clone, Copy)]
pub(crate) struct Ifma {
    features: Features,
    /// The compiler would replace constant shifts by a slower multiplication, and constant
    /// permutations by more shuffles.
    constants: &'static Constants,
}

impl Ifma {
    pub fn new(features: Features) -> Self {
        Self { features, constants: std::hint::black_box(&CONSTANTS) }
    }

    #[inline(always)]
    fn add_low(self, sum: &mut __m512i, left: __m512i, right: __m512i) {
        *sum = self.features.ifma._mm512_madd52lo_epu64(*sum, left, right);
    }

    #[inline(always)]
    fn add_high(self, sum: &mut __m512i, left: __m512i, right: __m512i) {
        *sum = self.features.ifma._mm512_madd52hi_epu64(*sum, left, right);
    }

    #[inline(always)]
    fn double_columns(self, columns: &mut [__m512i; 10]) {
        for column in columns {
            *column = self.add(*column, *column);
        }
    }

    /// Applies `2^255 = 19`. A column is below `2^55`, so a limb of the result is below `2^60`.
    #[inline(always)]
    fn fold_columns(self, columns: [__m512i; 10]) -> [__m512i; 5] {
        let mut limbs = [self.splat(0); 5];
        for index in 0..5 {
            let high = columns[index + 5];
            limbs[index] = self.add(columns[index], high);
            for &counts in &self.constants.shift_counts {
                let multiple = self.features.base._mm512_sllv_epi64(high, cast(counts));
                limbs[index] = self.add(limbs[index], multiple);
            }
        }
        limbs
    }

    /// Transposes the 4 by 4 matrix in each half of `vectors`.
    #[inline(always)]
    fn transpose_halves(self, vectors: [__m512i; 4]) -> [__m512i; 4] {
        let base = self.features.base;
        let [first, second] = cast(self.constants.permutations);
        let even_01 = base._mm512_unpacklo_epi64(vectors[0], vectors[1]);
        let odd_01 = base._mm512_unpackhi_epi64(vectors[0], vectors[1]);
        let even_23 = base._mm512_unpacklo_epi64(vectors[2], vectors[3]);
        let odd_23 = base._mm512_unpackhi_epi64(vectors[2], vectors[3]);
        [
            base._mm512_permutex2var_epi64(even_01, first, even_23),
            base._mm512_permutex2var_epi64(odd_01, first, odd_23),
            base._mm512_permutex2var_epi64(even_01, second, even_23),
            base._mm512_permutex2var_epi64(odd_01, second, odd_23),
        ]
    }
}

impl Backend<5> for Ifma {
    type Vector = __m512i;
    const LIMB_BITS: [u32; 5] = [51; 5];

    #[inline(always)]
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T {
        self.features.vectorize(function)
    }

    #[inline(always)]
    fn splat(self, value: u64) -> __m512i {
        self.features.base._mm512_set1_epi64(value as i64)
    }

    #[inline(always)]
    fn add(self, left: __m512i, right: __m512i) -> __m512i {
        self.features.base._mm512_add_epi64(left, right)
    }

    #[inline(always)]
    fn subtract(self, left: __m512i, right: __m512i) -> __m512i {
        self.features.base._mm512_sub_epi64(left, right)
    }

    #[inline(always)]
    fn and(self, left: __m512i, right: __m512i) -> __m512i {
        self.features.base._mm512_and_si512(left, right)
    }

    #[inline(always)]
    fn xor(self, left: __m512i, right: __m512i) -> __m512i {
        self.features.base._mm512_xor_si512(left, right)
    }

    #[inline(always)]
    fn shift_right(self, value: __m512i, bit_counts: __m512i) -> __m512i {
        self.features.base._mm512_srlv_epi64(value, bit_counts)
    }

    #[inline(always)]
    fn multiply_limbs(self, left: &[__m512i; 5], right: &[__m512i; 5]) -> [__m512i; 5] {
        let mut columns = [self.splat(0); 10];
        for i in 0..5 {
            for j in 0..5 {
                self.add_high(&mut columns[i + j + 1], left[i], right[j]);
            }
        }
        self.double_columns(&mut columns);
        for i in 0..5 {
            for j in 0..5 {
                self.add_low(&mut columns[i + j], left[i], right[j]);
            }
        }
        self.fold_columns(columns)
    }

    #[inline(always)]
    fn square_limbs(self, limbs: &[__m512i; 5]) -> [__m512i; 5] {
        const PAIRS: [(usize, usize); 10] =
            [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];
        let mut columns = [self.splat(0); 10];
        for &(i, j) in &PAIRS {
            self.add_high(&mut columns[i + j + 1], limbs[i], limbs[j]);
        }
        self.double_columns(&mut columns);
        for &(i, j) in &PAIRS {
            self.add_low(&mut columns[i + j], limbs[i], limbs[j]);
        }
        for i in 0..5 {
            self.add_high(&mut columns[2 * i + 1], limbs[i], limbs[i]);
        }
        self.double_columns(&mut columns);
        for i in 0..5 {
            self.add_low(&mut columns[2 * i], limbs[i], limbs[i]);
        }
        self.fold_columns(columns)
    }

    #[inline(always)]
    fn reduce_limbs(self, limbs: [__m512i; 5]) -> [__m512i; 5] {
        let (mut result, bit_count) = (limbs, self.splat(51));
        for limb in &mut result {
            *limb = self.and(*limb, self.splat((1 << 51) - 1));
        }
        self.add_low(&mut result[0], self.shift_right(limbs[4], bit_count), self.splat(19));
        for index in 1..5 {
            result[index] = self.add(result[index], self.shift_right(limbs[index - 1], bit_count));
        }
        result
    }

    #[inline(always)]
    fn gather_columns(self, rows: &[Row; MAX_LANE_COUNT]) -> [__m512i; 4] {
        let (base, mut pairs) = (self.features.base, [self.splat(0); 4]);
        for index in 0..4 {
            let low = base._mm512_castsi256_si512(cast(rows[index]));
            pairs[index] = base._mm512_inserti64x4::<1>(low, cast(rows[index + 4]));
        }
        self.transpose_halves(pairs)
    }

    #[inline(always)]
    fn scatter_columns(self, columns: [__m512i; 4]) -> [Row; MAX_LANE_COUNT] {
        let pairs: [[Row; 2]; 4] = cast(self.transpose_halves(columns));
        let mut rows = [[0; 4]; MAX_LANE_COUNT];
        for index in 0..4 {
            [rows[index], rows[index + 4]] = pairs[index];
        }
        rows
    }
}
