//! Points of the curve `-x^2 + y^2 = 1 + d x^2 y^2`, one in each lane.
//!
//! The sums use the extended coordinates of Hisil, Wong, Carter and Dawson. Since `d` is not a
//! square, their formula holds for every pair of points, equal ones and those of small order included.

use crate::backend::{MAX_LANE_COUNT, Row};
use crate::field::{Element, Field, Product, Words, get_lanes};

/// `d = -121665 / 121666`.
pub(crate) const D: Words =
    [0x75eb_4dca_1359_78a3, 0x0070_0a4d_4141_d8ab, 0x8cc7_4079_7779_e898, 0x5203_6cee_2b6f_fe73];
/// `2 d`.
pub(crate) const DOUBLE_D: Words =
    [0xebd6_9b94_26b2_f159, 0x00e0_149a_8283_b156, 0x198e_80f2_eef3_d130, 0x2406_d9dc_56df_fce7];
pub(crate) const ONE: Words = [1, 0, 0, 0];

/// The point `(x, y)`.
#[derive(Clone, Copy)]
pub(crate) struct AffinePoint<V, const N: usize> {
    /// `y + x` and `y - x`.
    pub sum_and_difference: [Element<V, N>; 2],
    /// `2 d x y`.
    pub scaled_product: Element<V, N>,
}

/// The point `(X / Z, Y / Z)`, with `T Z = X Y`.
#[derive(Clone, Copy)]
pub(crate) struct Point<V, const N: usize> {
    /// `Y + X` and `Y - X`.
    sum_and_difference: [Element<V, N>; 2],
    t: Element<V, N>,
    z: Product<V, N>,
}

/// One lane of a [`Point`].
#[derive(Clone, Copy)]
#[repr(align(32))]
pub(crate) struct StoredPoint<const N: usize>([Row; N]);

impl<const N: usize> StoredPoint<N> {
    pub const IDENTITY: Self = {
        let mut rows = [[0; 4]; N];
        rows[0] = [1, 1, 0, 1];
        Self(rows)
    };
}

/// The group operations of each backend.
pub(crate) trait Curve<const N: usize>: Field<N> {
    #[inline(always)]
    fn create_identity(self) -> Point<Self::Vector, N> {
        self.gather_point(&[StoredPoint::IDENTITY], [0; _])
    }

    /// Returns the elements of `points` at `indices`, one in each lane.
    #[inline(always)]
    fn gather_point(
        self,
        points: &[StoredPoint<N>],
        indices: [usize; MAX_LANE_COUNT],
    ) -> Point<Self::Vector, N> {
        let mut coordinates = [[self.splat(0); N]; 4];
        for limb_index in 0..N {
            let mut rows = [[0; 4]; MAX_LANE_COUNT];
            for lane in 0..Self::LANE_COUNT {
                rows[lane] = points[indices[lane]].0[limb_index];
            }
            for (coordinate, column) in coordinates.iter_mut().zip(self.gather_columns(&rows)) {
                coordinate[limb_index] = column;
            }
        }
        let [sum, difference, t, z] = coordinates;
        let sum_and_difference = [Element(sum), Element(difference)];
        Point { sum_and_difference, t: Element(t), z: Product(z) }
    }

    /// Inverts [`Self::gather_point`], for distinct `indices`.
    #[inline(always)]
    fn scatter_point(
        self,
        point: &Point<Self::Vector, N>,
        points: &mut [StoredPoint<N>],
        indices: [usize; MAX_LANE_COUNT],
    ) {
        let Point { sum_and_difference: [sum, difference], t, z } = point;
        for index in 0..N {
            let rows =
                self.scatter_columns([sum.0[index], difference.0[index], t.0[index], z.0[index]]);
            for lane in 0..Self::LANE_COUNT {
                points[indices[lane]].0[index] = rows[lane];
            }
        }
    }

    /// Adds the point at `lane` of `addends` to every lane of `point`, or subtracts it in the lanes
    /// where `negation_mask` has all bits set.
    #[inline(always)]
    fn add_affine_point(
        self,
        point: &Point<Self::Vector, N>,
        (addends, lane): (&AffinePoint<Self::Vector, N>, usize),
        negation_mask: Self::Vector,
    ) -> Point<Self::Vector, N> {
        let c = self.multiply(&point.t, &self.broadcast_lane(&addends.scaled_product, lane));
        let g_and_f = self.swap_lanes(negation_mask, self.add_and_subtract(2, point.z, c));
        let [sum, difference] = &addends.sum_and_difference;
        let factors = [self.broadcast_lane(sum, lane), self.broadcast_lane(difference, lane)];
        self.finish_sum(point, &self.swap_lanes(negation_mask, factors), g_and_f)
    }

    #[inline(never)]
    fn add_points(
        self,
        left: &Point<Self::Vector, N>,
        right: &Point<Self::Vector, N>,
    ) -> Point<Self::Vector, N> {
        self.vectorize(
            #[inline(always)]
            || {
                let t = self.reduce(self.multiply(&left.t, &right.t));
                let z = self.multiply(&self.reduce(left.z), &self.reduce(right.z));
                let c = self.multiply(&t, &self.load_constant(&DOUBLE_D));
                self.finish_sum(left, &right.sum_and_difference, self.add_and_subtract(2, z, c))
            },
        )
    }

    /// Returns the sum of `left` and a point with `Y + X` and `Y - X` in `right`. `g` and `f` are
    /// `2 Z Z' + 2 d T T'` and `2 Z Z' - 2 d T T'`.
    #[inline(always)]
    fn finish_sum(
        self,
        left: &Point<Self::Vector, N>,
        right: &[Element<Self::Vector, N>; 2],
        [g, f]: [Element<Self::Vector, N>; 2],
    ) -> Point<Self::Vector, N> {
        let b = self.multiply(&left.sum_and_difference[0], &right[0]);
        let a = self.multiply(&left.sum_and_difference[1], &right[1]);
        let [h, e] = self.add_and_subtract(1, b, a);
        let (y, x) = (self.multiply(&g, &h), self.multiply(&e, &f));
        Point {
            sum_and_difference: self.add_and_subtract(1, y, x),
            t: self.reduce(self.multiply(&e, &h)),
            z: self.multiply(&f, &g),
        }
    }

    /// Returns `point` times `2^exponent`.
    fn shift_point(self, point: Point<Self::Vector, N>, exponent: usize) -> Point<Self::Vector, N> {
        (0..exponent).fold(point, |point, _| self.add_points(&point, &point))
    }

    /// Returns whether the first lane of `point` is the identity.
    #[inline(always)]
    fn is_identity(self, point: &Point<Self::Vector, N>) -> bool {
        let mut is_identity = get_lanes(&self.mask_zero_lanes(self.reduce(point.z)))[0] == 0;
        for coordinate in point.sum_and_difference {
            let [_, difference] = self.add_and_subtract(1, coordinate.widen(), point.z);
            is_identity &= get_lanes(&self.mask_zero_lanes(difference))[0] != 0;
        }
        is_identity
    }
}

impl<B: Field<N>, const N: usize> Curve<N> for B {}
