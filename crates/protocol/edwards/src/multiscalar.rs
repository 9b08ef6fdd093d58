//! Pippenger's bucket method with signed digits.
//!
//! A pass takes as many adjacent windows as a vector has lanes. It adds each point to one bucket of
//! each of those windows at once, so no two lanes ever write the same bucket.

use crate::backend::MAX_LANE_COUNT;
use crate::decompression::{decompress_points, read_words};
use crate::field::{Words, get_lanes_mut};
use crate::point::{AffinePoint, Curve, Point, StoredPoint};

/// The number of terms from which fewer passes outweigh more buckets.
const MIN_WIDE_TERM_COUNT: usize = 160;
const CACHE_LINE_BYTES: usize = 64;

/// The two multiples of points that one signature contributes.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    /// The encoding of the point with a short scalar.
    pub nonce_point: [u8; 32],
    /// The scalar of `nonce_point` is this minus [`Window::get_bias`], and can be negative.
    pub biased_coefficient: u128,
    /// The encoding of the point with a full scalar.
    pub public_key: [u8; 32],
    /// The scalar of `public_key`, little-endian and below `2^254`.
    pub key_scalar: [u8; 32],
}

/// The number of bits in a digit of a scalar.
#[derive(Clone, Copy, Debug)]
pub enum Window {
    /// For few terms.
    Narrow = 4,
    /// For many terms.
    Wide = 8,
}

impl Window {
    /// Returns the faster window for `term_count` terms.
    pub fn for_term_count(term_count: usize) -> Self {
        if term_count < MIN_WIDE_TERM_COUNT { Self::Narrow } else { Self::Wide }
    }

    /// Returns the integer with the top bit of each window set.
    ///
    /// After it is added to a scalar, each window minus its top bit is a signed digit of that scalar.
    pub fn get_bias(self) -> u128 {
        u128::MAX / ((1 << self as u32) - 1) * self.get_max_digit() as u128
    }

    fn get_max_digit(self) -> usize {
        1 << (self as usize - 1)
    }

    fn add_bias(self, scalar: &[u8; 32]) -> Words {
        let (mut words, mut carry) = (read_words(scalar), false);
        for word in &mut words {
            (*word, carry) = word.carrying_add(self.get_bias() as u64, carry);
        }
        assert!(!carry, "key_scalar is not below 2^254");
        words
    }
}

/// Points, one in each lane, and the biased scalar of each.
struct Multiples<V, const N: usize> {
    points: Vec<AffinePoint<V, N>>,
    scalars: Vec<Words>,
    scalar_bit_count: usize,
}

/// Performs [`InstructionSet::has_small_order_sum`](crate::InstructionSet::has_small_order_sum).
pub(crate) fn has_small_order_sum<B: Curve<N>, const N: usize>(
    backend: B,
    terms: &[Term],
    window: Window,
) -> bool {
    let Some(lists) = decode_terms(backend, terms, window) else { return false };
    let (window_bits, pass_bits) = (window as usize, window as usize * B::LANE_COUNT);
    let mut buckets = Vec::new();
    let mut window_sums = None;
    for bit_offset in (0..256).step_by(pass_bits).rev() {
        buckets.clear();
        buckets.resize((window.get_max_digit() + 1) * B::LANE_COUNT, StoredPoint::IDENTITY);
        for list in lists.iter().filter(|list| bit_offset < list.scalar_bit_count) {
            fill_buckets(backend, &mut buckets, list, window, bit_offset);
        }
        let pass_sums = sum_buckets(backend, &buckets);
        window_sums = Some(window_sums.map_or(pass_sums, |higher_sums| {
            backend.add_points(&backend.shift_point(higher_sums, pass_bits), &pass_sums)
        }));
    }
    let window_sums = window_sums.expect("there is a pass");
    backend.vectorize(
        #[inline(always)]
        || {
            backend.scatter_point(&window_sums, &mut buckets, std::array::from_fn(|lane| lane));
            let mut sum = backend.gather_point(&buckets, [B::LANE_COUNT - 1; _]);
            for lane in (0..B::LANE_COUNT - 1).rev() {
                let window_sum = backend.gather_point(&buckets, [lane; _]);
                sum = backend.add_points(&backend.shift_point(sum, window_bits), &window_sum);
            }
            // The cofactor is 8.
            backend.is_identity(&backend.shift_point(sum, 3))
        },
    )
}

/// Returns the multiples of the nonce points and those of the keys, if all are on the curve.
fn decode_terms<B: Curve<N>, const N: usize>(
    backend: B,
    terms: &[Term],
    window: Window,
) -> Option<[Multiples<B::Vector, N>; 2]> {
    let [mut nonces, mut keys] = [128, 256].map(|scalar_bit_count| Multiples {
        points: Vec::with_capacity(terms.len().div_ceil(B::LANE_COUNT)),
        scalars: Vec::with_capacity(terms.len()),
        scalar_bit_count,
    });
    for Term { biased_coefficient, key_scalar, .. } in terms {
        nonces.scalars.push([*biased_coefficient as u64, (biased_coefficient >> 64) as u64, 0, 0]);
        keys.scalars.push(window.add_bias(key_scalar));
    }
    backend.vectorize(
        #[inline(always)]
        || {
            for terms in terms.chunks(B::LANE_COUNT) {
                let encodings = terms.iter().map(|term| [&term.nonce_point, &term.public_key]);
                let [nonce_points, key_points] = decompress_points(backend, encodings)?;
                nonces.points.push(nonce_points);
                keys.points.push(key_points);
            }
            Some(())
        },
    )?;
    Some([nonces, keys])
}

/// Returns the index of the bucket for the digits of `magnitude` in the window of `lane`. Those of
/// magnitude 0 are written and never read, which saves a branch.
#[inline(always)]
fn get_bucket_index<B: Curve<N>, const N: usize>(magnitude: usize, lane: usize) -> usize {
    magnitude * B::LANE_COUNT + lane
}

/// Adds each point of `multiples` to the buckets of its digits from `bit_offset`.
#[inline(never)]
fn fill_buckets<B: Curve<N>, const N: usize>(
    backend: B,
    buckets: &mut [StoredPoint<N>],
    multiples: &Multiples<B::Vector, N>,
    window: Window,
    bit_offset: usize,
) {
    backend.vectorize(
        #[inline(always)]
        || {
            let (window_bits, max_digit) = (window as usize, window.get_max_digit());
            let mut sign_offsets = backend.splat(0);
            for (lane, offset) in get_lanes_mut(&mut sign_offsets).iter_mut().enumerate() {
                *offset = ((lane + 1) * window_bits - 1) as u64;
            }
            for (index, scalar) in multiples.scalars.iter().enumerate() {
                // The lanes of a vector of points each load a part of the next one.
                let (vector_index, lane) = (index / B::LANE_COUNT, index % B::LANE_COUNT);
                let next_points = multiples.points.as_ptr().wrapping_add(vector_index + 1);
                let part_bytes = size_of::<AffinePoint<B::Vector, N>>() / B::LANE_COUNT;
                for offset in (0..part_bytes).step_by(CACHE_LINE_BYTES) {
                    let address = next_points.wrapping_byte_add(lane * part_bytes + offset);
                    branches::prefetch_read_data::<_, 0>(address);
                }
                let bits = scalar[bit_offset / 64] >> (bit_offset % 64);
                let mut indices = [0; MAX_LANE_COUNT];
                for (lane, index) in indices.iter_mut().enumerate().take(B::LANE_COUNT) {
                    let biased_digit =
                        (bits >> (lane * window_bits)) as usize & (2 * max_digit - 1);
                    *index = get_bucket_index::<B, N>(biased_digit.abs_diff(max_digit), lane);
                }
                // A digit is negative if the top bit of its window is 0.
                let top_bits = backend.shift_right(backend.splat(bits), sign_offsets);
                let one = backend.splat(1);
                let negation_mask = backend.subtract(backend.and(top_bits, one), one);
                let addend = (&multiples.points[vector_index], lane);
                let point = backend.gather_point(buckets, indices);
                let sum = backend.add_affine_point(&point, addend, negation_mask);
                backend.scatter_point(&sum, buckets, indices);
            }
        },
    );
}

/// Returns for each window the sum of its buckets, each times its magnitude.
fn sum_buckets<B: Curve<N>, const N: usize>(
    backend: B,
    buckets: &[StoredPoint<N>],
) -> Point<B::Vector, N> {
    backend.vectorize(
        #[inline(always)]
        || {
            let [mut suffix_sum, mut sum] = [backend.create_identity(); 2];
            for magnitude in (1..buckets.len() / B::LANE_COUNT).rev() {
                let indices = std::array::from_fn(|lane| get_bucket_index::<B, N>(magnitude, lane));
                suffix_sum =
                    backend.add_points(&suffix_sum, &backend.gather_point(buckets, indices));
                sum = backend.add_points(&sum, &suffix_sum);
            }
            sum
        },
    )
}
