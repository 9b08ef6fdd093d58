//! Recovers `x` from the encoding of a point: `y`, and the low bit of `x` in bit 255.

use crate::field::{Element, Field, Words, get_lanes, get_lanes_mut};
use crate::point::{AffinePoint, D, DOUBLE_D, ONE};

/// A square root of -1.
const IMAGINARY_UNIT: Words =
    [0xc4ee_1b27_4a0e_a0b0, 0x2f43_1806_ad2f_e478, 0x2b4d_0099_3dfb_d7a7, 0x2b83_2480_4fc1_df0b];

/// Two vectors of values. Each squaring depends on the last, so one chain would leave the processor
/// partly idle.
type Pair<V, const N: usize> = [Element<V, N>; 2];

/// Returns the little-endian words of `bytes`.
#[inline(always)]
pub(crate) fn read_words(bytes: &[u8; 32]) -> Words {
    bytemuck::cast(*bytes)
}

/// Decodes the two points of each of `encodings`, of which there is at most one for each lane.
/// Returns `None` if any is not on the curve. A `y` of at least `p`, and an `x` of 0 with its bit set,
/// are valid.
#[inline(always)]
pub(crate) fn decompress_points<'a, B: Field<N>, const N: usize>(
    backend: B,
    encodings: impl Iterator<Item = [&'a [u8; 32]; 2]>,
) -> Option<[AffinePoint<B::Vector, N>; 2]> {
    let one = backend.load_constant(&ONE);
    let (mut y, mut signs) = ([one; 2], [backend.splat(0); 2]);
    for (lane, encodings) in encodings.enumerate() {
        for index in 0..2 {
            let words = read_words(encodings[index]);
            for (limb, value) in y[index].0.iter_mut().zip(B::split_limbs(&words)) {
                get_lanes_mut(limb)[lane] = value;
            }
            get_lanes_mut(&mut signs[index])[lane] = words[3] >> 63;
        }
    }

    // `x^2 = u / v`. If that is a square, `u (u v)^((p - 5) / 8)` is a root of it or of its negation.
    let (mut u, mut v) = (y, y);
    for index in 0..2 {
        let square = backend.multiply_and_reduce(&y[index], &y[index]);
        let scaled_square = backend.multiply_and_reduce(&square, &backend.load_constant(&D));
        [_, u[index]] = backend.add_and_subtract(1, square.widen(), one.widen());
        [v[index], _] = backend.add_and_subtract(1, scaled_square.widen(), one.widen());
    }
    let roots = multiply_pair(backend, &u, &raise_pair(backend, multiply_pair(backend, &u, &v)));
    let checks = multiply_pair(backend, &v, &multiply_pair(backend, &roots, &roots));

    let mut points = [AffinePoint { sum_and_difference: y, scaled_product: one }; 2];
    for (index, point) in points.iter_mut().enumerate() {
        let [sum, difference] =
            backend.add_and_subtract(1, checks[index].widen(), u[index].widen());
        let (root_mask, negated_mask) =
            (backend.mask_zero_lanes(difference), backend.mask_zero_lanes(sum));
        let mut masks = get_lanes(&root_mask).iter().zip(get_lanes(&negated_mask));
        if masks.any(|(is_root, is_negated)| is_root | is_negated == 0) {
            return None;
        }
        let rotated_root =
            backend.multiply_and_reduce(&roots[index], &backend.load_constant(&IMAGINARY_UNIT));
        let [x, _] = backend.swap_lanes(root_mask, [rotated_root, roots[index]]);
        let parity = backend.and(backend.normalize(x)[0], backend.splat(1));
        let negation_mask = backend.subtract(backend.splat(0), backend.xor(parity, signs[index]));
        let zero = backend.load_constant(&[0; 4]).widen();
        let [x, _] =
            backend.swap_lanes(negation_mask, backend.add_and_subtract(1, zero, x.widen()));
        let product = backend.multiply_and_reduce(&x, &y[index]);
        *point = AffinePoint {
            sum_and_difference: backend.add_and_subtract(1, y[index].widen(), x.widen()),
            scaled_product: backend
                .multiply_and_reduce(&product, &backend.load_constant(&DOUBLE_D)),
        };
    }
    Some(points)
}

#[inline(always)]
fn multiply_pair<B: Field<N>, const N: usize>(
    backend: B,
    left: &Pair<B::Vector, N>,
    right: &Pair<B::Vector, N>,
) -> Pair<B::Vector, N> {
    [
        backend.multiply_and_reduce(&left[0], &right[0]),
        backend.multiply_and_reduce(&left[1], &right[1]),
    ]
}

/// Returns `base^(2^square_count) * factor`.
#[inline(never)]
fn square_and_multiply<B: Field<N>, const N: usize>(
    backend: B,
    base: &Pair<B::Vector, N>,
    square_count: usize,
    factor: &Pair<B::Vector, N>,
) -> Pair<B::Vector, N> {
    backend.vectorize(
        #[inline(always)]
        || {
            let [Element(mut first), Element(mut second)] = *base;
            for _ in 0..square_count {
                first = backend.reduce_limbs(backend.square_limbs(&first));
                second = backend.reduce_limbs(backend.square_limbs(&second));
            }
            multiply_pair(backend, &[Element(first), Element(second)], factor)
        },
    )
}

/// Returns `base^((p - 5) / 8)`, whose exponent is 250 ones, a zero and a one.
#[inline(always)]
fn raise_pair<B: Field<N>, const N: usize>(
    backend: B,
    base: Pair<B::Vector, N>,
) -> Pair<B::Vector, N> {
    let ones_2 = square_and_multiply(backend, &base, 1, &base);
    let ones_4 = square_and_multiply(backend, &ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(backend, &ones_4, 1, &base);
    let ones_10 = square_and_multiply(backend, &ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(backend, &ones_10, 10, &ones_10);
    let ones_25 = square_and_multiply(backend, &ones_20, 5, &ones_5);
    let ones_50 = square_and_multiply(backend, &ones_25, 25, &ones_25);
    let ones_100 = square_and_multiply(backend, &ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(backend, &ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(backend, &ones_200, 50, &ones_50);
    square_and_multiply(backend, &ones_250, 2, &base)
}
