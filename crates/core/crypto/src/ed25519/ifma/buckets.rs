//! Pippenger's bucket method with one window in each lane.
//!
//! Each lane has its own buckets, so the eight additions of a term never collide, and all eight
//! windows are summed together. The formulas are those of [`ExtendedPoint`].

#![allow(clippy::needless_range_loop, reason = "iterator adapters lack the target features")]

use std::{arch::x86_64::*, ops::Range};

use crrl::field::GF25519 as FieldElement;

use super::field::{LIMB_COUNT, Limbs, Reduced, Unreduced};
use crate::ed25519::curve::{CURVE_D, ExtendedPoint, Term};
use crate::ifma::LANE_COUNT;

/// The bits that only the scalars of keys have, and then those that the randomizers have too.
const BIT_RANGES: [Range<usize>; 2] = [64..256, 0..64];
/// The buckets of wider windows exceed a second-level cache.
const MAX_WINDOW_BITS: usize = 8;

/// The 20 limbs of one point, with padding.
type Bucket = [__m512i; 3];

/// The coordinates `x`, `y`, `z` and `t` of eight points.
#[derive(Clone, Copy)]
struct PointVector([Unreduced; 4]);

#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_rows(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let even_indexes = _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14);
    let odd_indexes = _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15);
    // Each round rotates the 6-bit index of every word by one bit.
    for _ in 0..3 {
        let previous = rows;
        for index in 0..4 {
            let (left, right) = (previous[2 * index], previous[2 * index + 1]);
            rows[index] = _mm512_permutex2var_epi64(left, even_indexes, right);
            rows[index + 4] = _mm512_permutex2var_epi64(left, odd_indexes, right);
        }
    }
    rows
}

impl PointVector {
    #[target_feature(enable = "avx512f")]
    fn new_identity() -> Self {
        let (zero, one) = (FieldElement::ZERO, FieldElement::ONE);
        Self([zero, one, one, zero].map(|value| Reduced::broadcast_limbs(&value.into()).into()))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn load_buckets(buckets: &[Bucket], indexes: &[usize; LANE_COUNT]) -> Self {
        let mut blocks = [[_mm512_setzero_si512(); LANE_COUNT]; 3];
        for block_index in 0..3 {
            for lane in 0..LANE_COUNT {
                blocks[block_index][lane] = buckets[indexes[lane]][block_index];
            }
            blocks[block_index] = transpose_rows(blocks[block_index]);
        }
        let (coordinates, _) = blocks.as_flattened().as_chunks();
        Self(std::array::from_fn(|index| Unreduced(coordinates[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn store_buckets(&self, buckets: &mut [Bucket], indexes: &[usize; LANE_COUNT]) {
        for block_index in 0..3 {
            let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
            for row_index in 0..LANE_COUNT {
                let limb_index = block_index * LANE_COUNT + row_index;
                if let Some(coordinate) = self.0.get(limb_index / LIMB_COUNT) {
                    rows[row_index] = coordinate.0[limb_index % LIMB_COUNT];
                }
            }
            let rows = transpose_rows(rows);
            for lane in 0..LANE_COUNT {
                buckets[indexes[lane]][block_index] = rows[lane];
            }
        }
    }

    /// The first numerator and the second denominator are those of `x`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn from_fractions(numerators: &[Reduced; 2], denominators: &[Reduced; 2]) -> Self {
        Self([
            numerators[0].multiply_by(&denominators[0]),
            numerators[1].multiply_by(&denominators[1]),
            denominators[0].multiply_by(&denominators[1]),
            numerators[0].multiply_by(&numerators[1]),
        ])
    }

    /// Adds the point with the halves and the product `term`, negated in the lanes of `sign_mask`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_term(&self, term: &[Limbs; 3], sign_mask: u8) -> Self {
        let [x, y, z, t] = &self.0;
        let halves = [Reduced::broadcast_limbs(&term[0]), Reduced::broadcast_limbs(&term[1])];
        let (left, right) =
            (y.compute_difference_and_sum(x), Reduced::swap_lanes(halves, sign_mask));
        let (differences, sums) = (left[0].multiply_by(&right[0]), left[1].multiply_by(&right[1]));
        let t = t.reduce_limbs().multiply_by(&Reduced::broadcast_limbs(&term[2]));
        let denominators = Reduced::swap_lanes(z.compute_difference_and_sum(&t), sign_mask);
        Self::from_fractions(&sums.compute_difference_and_sum(&differences), &denominators)
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_points(&self, other: &Self, double_d: &Reduced) -> Self {
        let ([x, y, z, t], [other_x, other_y, other_z, other_t]) = (&self.0, &other.0);
        let left = y.compute_difference_and_sum(x);
        let right = other_y.compute_difference_and_sum(other_x);
        let (differences, sums) = (left[0].multiply_by(&right[0]), left[1].multiply_by(&right[1]));
        let t = t.reduce_limbs().multiply_by(double_d);
        let [_, double_z] = z.compute_difference_and_sum(z);
        let z = double_z.multiply_by(&other_z.reduce_limbs());
        let t = t.reduce_limbs().multiply_by(&other_t.reduce_limbs());
        let numerators = sums.compute_difference_and_sum(&differences);
        Self::from_fractions(&numerators, &z.compute_difference_and_sum(&t))
    }
}

/// Returns the sum of each of the eight windows from `start_bit`.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn sum_windows(
    terms: &[&(&Term, [Limbs; 3])],
    start_bit: usize,
    window_bits: usize,
) -> [ExtendedPoint; LANE_COUNT] {
    let list_indexes = |digit: usize| std::array::from_fn(|lane| digit * LANE_COUNT + lane);
    let (identity, max_digit) = (PointVector::new_identity(), 1 << (window_bits - 1));
    let mut empty_buckets = [[_mm512_setzero_si512(); 3]; LANE_COUNT];
    identity.store_buckets(&mut empty_buckets, &list_indexes(0));
    // The buckets of the digit 0 are filled and ignored.
    let mut buckets = empty_buckets.repeat(max_digit + 1);
    for (term, limbs) in terms {
        let (mut indexes, mut sign_mask) = ([0; LANE_COUNT], 0);
        for lane in 0..LANE_COUNT {
            let digit = term.get_digit(start_bit + lane * window_bits, window_bits);
            indexes[lane] = digit.unsigned_abs() as usize * LANE_COUNT + lane;
            sign_mask |= u8::from(digit < 0) << lane;
        }
        let sums = PointVector::load_buckets(&buckets, &indexes).add_term(limbs, sign_mask);
        sums.store_buckets(&mut buckets, &indexes);
    }

    let double_d = Reduced::broadcast_limbs(&CURVE_D.mul2().into());
    let (mut upper_sums, mut totals) = (identity, identity);
    for digit in (1..=max_digit).rev() {
        let points = PointVector::load_buckets(&buckets, &list_indexes(digit));
        upper_sums = points.add_points(&upper_sums, &double_d);
        totals = totals.add_points(&upper_sums, &double_d);
    }
    let [x, y, z, t] = totals.0.map(|coordinate| coordinate.reduce_limbs().to_elements());
    std::array::from_fn(|lane| ExtendedPoint { x: x[lane], y: y[lane], z: z[lane], t: t[lane] })
}

/// Returns the sum of each point times its scalar.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn sum_terms(terms: &[Term]) -> ExtendedPoint {
    let convert_term =
        |term: &Term| [term.halves[0], term.halves[1], term.product].map(Limbs::from);
    let terms = Vec::from_iter(terms.iter().map(|term| (term, convert_term(term))));
    let mut total = ExtendedPoint::IDENTITY;
    for bits in BIT_RANGES {
        let terms = Vec::from_iter(terms.iter().filter(|(term, _)| term.bit_count > bits.start));
        // A term costs 7 multiplications, and a bucket 18.
        let window_bits = (2..=MAX_WINDOW_BITS)
            .filter(|width| bits.len().is_multiple_of(LANE_COUNT * width))
            .min_by_key(|width| (7 * terms.len() + (9 << width)) / width)
            .expect("2 divides the width of each range");
        for start_bit in bits.step_by(LANE_COUNT * window_bits).rev() {
            for sum in sum_windows(&terms, start_bit, window_bits).iter().rev() {
                total = total.multiply_by_power_of_two(window_bits).add_point(sum);
            }
        }
    }
    total
}
