//! What the arithmetic needs from an instruction set.
//!
//! Only code that is inlined into [`Backend::vectorize`] is compiled for that instruction set. Every
//! function on vectors is therefore `#[inline(always)]`, and uses loops instead of closures.

use bytemuck::Pod;

/// The greatest [`Backend::LANE_COUNT`].
pub(crate) const MAX_LANE_COUNT: usize = 8;

/// One limb of each of the four coordinates of a point.
pub(crate) type Row = [u64; 4];

/// Vectors of 64-bit lanes, and integers modulo `p = 2^255 - 19` in `N` such limbs.
///
/// A limb is *reduced* if it is below `2^bits + 2^20`, where `bits` is its entry of
/// [`Self::LIMB_BITS`].
pub(crate) trait Backend<const N: usize>: Copy {
    type Vector: Pod;
    const LANE_COUNT: usize = size_of::<Self::Vector>() / size_of::<u64>();
    /// The width of each limb. They sum to 255.
    const LIMB_BITS: [u32; N];

    /// Calls `function`, which must be `#[inline(always)]`, with the instruction set enabled.
    fn vectorize<T>(self, function: impl FnOnce() -> T) -> T;

    fn splat(self, value: u64) -> Self::Vector;
    fn add(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn subtract(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn and(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn xor(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn shift_right(self, value: Self::Vector, bit_counts: Self::Vector) -> Self::Vector;

    /// Multiplies reduced limbs. Each limb of the result is below `2^60`.
    fn multiply_limbs(
        self,
        left: &[Self::Vector; N],
        right: &[Self::Vector; N],
    ) -> [Self::Vector; N];

    /// Performs [`Self::multiply_limbs`] of `limbs` with itself.
    fn square_limbs(self, limbs: &[Self::Vector; N]) -> [Self::Vector; N];

    /// Returns reduced limbs of the same value. Each of `limbs` is below `2^63`.
    fn reduce_limbs(self, limbs: [Self::Vector; N]) -> [Self::Vector; N];

    /// Returns each column of the first [`Self::LANE_COUNT`] of `rows`.
    fn gather_columns(self, rows: &[Row; MAX_LANE_COUNT]) -> [Self::Vector; 4];

    /// Inverts [`Self::gather_columns`].
    fn scatter_columns(self, columns: [Self::Vector; 4]) -> [Row; MAX_LANE_COUNT];
}
