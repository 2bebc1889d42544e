//! Decompression and multiscalar multiplication on the curve `y^2 - x^2 = 1 + d x^2 y^2`, over the
//! field arithmetic of crrl. Nothing here runs in constant time.
//!
//! The point types of the fast libraries cannot be built from a known `x`, which hints require.
//! Addition is that of Hisil, Wong, Carter and Dawson, which is valid for all pairs of points.

use crrl::ed25519::Scalar;
use crrl::field::GF25519 as FieldElement;

/// The constant `d`, which is -121665 / 121666.
const CURVE_D: FieldElement = FieldElement::w64be(
    0x52036CEE2B6FFE73,
    0x8CC740797779E898,
    0x00700A4D4141D8AB,
    0x75EB4DCA135978A3,
);
const SCALAR_BITS: usize = 253;
const MAX_WINDOW_BITS: usize = 12;

/// A curve point.
#[derive(Clone, Copy)]
pub(super) struct AffinePoint {
    x: FieldElement,
    y: FieldElement,
}

impl AffinePoint {
    pub fn encode_x(&self) -> [u8; 32] {
        self.x.encode()
    }
}

/// An encoded point, which exists if `x^2 = numerator / denominator` has a solution.
struct CompressedPoint {
    y: FieldElement,
    x_parity: u8,
    numerator: FieldElement,
    /// Never zero, because `-1 / d` is not a square.
    denominator: FieldElement,
}

impl CompressedPoint {
    /// As ZIP-215 requires, `y` need not be reduced, and `x = 0` may have either parity bit.
    fn new(mut encoding: [u8; 32]) -> Self {
        let x_parity = encoding[31] >> 7;
        encoding[31] &= 0x7f;
        let y = FieldElement::decode_reduce(&encoding);
        let (square, one) = (y.square(), FieldElement::ONE);
        Self { y, x_parity, numerator: square - one, denominator: CURVE_D * square + one }
    }

    /// Returns the point if `x` is either solution.
    fn try_solution(&self, x: FieldElement) -> Option<AffinePoint> {
        let is_solution = (x.square() * self.denominator).equals(self.numerator) != 0;
        let x = if x.encode()[0] & 1 == self.x_parity { x } else { -x };
        is_solution.then_some(AffinePoint { x, y: self.y })
    }
}

/// Returns the point, if any, of each pair of an encoding and a hint. A hint that equals the point's
/// `x` saves a square root, and any other hint has no effect.
pub(super) fn decompress_points(inputs: &[([u8; 32], [u8; 32])]) -> Vec<Option<AffinePoint>> {
    let (mut points, mut unsolved) = (Vec::with_capacity(inputs.len()), Vec::new());
    for (index, (encoding, hint)) in inputs.iter().enumerate() {
        let compressed = CompressedPoint::new(*encoding);
        if points.push_mut(compressed.try_solution(FieldElement::decode_reduce(hint))).is_none() {
            unsolved.push((index, compressed));
        }
    }
    let mut inverses = Vec::from_iter(unsolved.iter().map(|(_, point)| point.denominator));
    FieldElement::batch_invert(&mut inverses);
    for ((index, compressed), inverse) in unsolved.into_iter().zip(inverses) {
        points[index] = compressed.try_solution((compressed.numerator * inverse).sqrt().0);
    }
    points
}

/// A point and its scalar, prepared for many additions.
pub(super) struct Term {
    /// Little-endian, and padded so that every window can be read as 4 bytes.
    scalar: [u8; 36],
    /// `(y - x) / 2` and `(y + x) / 2`.
    halves: [FieldElement; 2],
    /// `d x y`.
    product: FieldElement,
}

impl Term {
    pub fn new(AffinePoint { x, y }: AffinePoint, scalar: Scalar) -> Self {
        let mut bytes = [0; 36];
        bytes[..32].copy_from_slice(&scalar.encode());
        Self { scalar: bytes, halves: [(y - x).half(), (y + x).half()], product: CURVE_D * x * y }
    }

    /// Returns the Booth digit of the window at `start_bit`: its top bit has a negative weight,
    /// and the top bit of the window below adds one.
    #[inline(always)]
    fn get_digit(&self, start_bit: usize, window_bits: usize) -> i32 {
        let read_bits = |bit: usize| {
            let bytes = self.scalar[bit / 8..].first_chunk().expect("the scalar is padded");
            i32::from_le_bytes(*bytes) >> (bit % 8)
        };
        let carry = start_bit.checked_sub(1).map_or(0, |bit| read_bits(bit) & 1);
        (read_bits(start_bit) << (32 - window_bits) >> (32 - window_bits)) + carry
    }
}

/// The point `(x / z, y / z)`, with `t = x y / z`.
#[derive(Clone, Copy)]
pub(super) struct ExtendedPoint {
    x: FieldElement,
    y: FieldElement,
    z: FieldElement,
    t: FieldElement,
}

impl ExtendedPoint {
    const IDENTITY: Self = Self {
        x: FieldElement::ZERO,
        y: FieldElement::ONE,
        z: FieldElement::ONE,
        t: FieldElement::ZERO,
    };

    /// Returns the point whose coordinates are the given pairs of numerator and denominator.
    #[inline(always)]
    fn from_fractions(x: [FieldElement; 2], y: [FieldElement; 2]) -> Self {
        Self { x: x[0] * y[1], y: y[0] * x[1], z: x[1] * y[1], t: x[0] * y[0] }
    }

    fn add_point(&self, other: &Self) -> Self {
        let differences = (self.y - self.x) * (other.y - other.x);
        let sums = (self.y + self.x) * (other.y + other.x);
        let (z, t) = ((self.z * other.z).mul2(), (CURVE_D * self.t * other.t).mul2());
        Self::from_fractions([sums - differences, z + t], [sums + differences, z - t])
    }

    /// Adds the point of `term`. Negating that point swaps its halves and the denominators, which
    /// indexing does without an unpredictable branch.
    #[inline(always)]
    fn add_term(&mut self, term: &Term, is_negated: bool) {
        let (first, second) = (usize::from(is_negated), usize::from(!is_negated));
        let differences = (self.y - self.x) * term.halves[first];
        let sums = (self.y + self.x) * term.halves[second];
        let t = self.t * term.product;
        let denominators = [self.z + t, self.z - t];
        *self = Self::from_fractions(
            [sums - differences, denominators[first]],
            [sums + differences, denominators[second]],
        );
    }

    fn multiply_by_power_of_two(self, exponent: usize) -> Self {
        (0..exponent).fold(self, |point, _| point.add_point(&point))
    }

    /// Returns whether the order of the point divides the cofactor 8.
    pub fn has_small_order(self) -> bool {
        let multiple = self.multiply_by_power_of_two(3);
        multiple.y.equals(multiple.z) != 0
    }
}

/// Returns the sum of each point times its scalar, by Pippenger's bucket method.
#[multiversion::multiversion(targets("x86_64+bmi2+adx"))]
pub(super) fn sum_terms(terms: &[Term]) -> ExtendedPoint {
    // A window adds about half of the terms, since the others have short scalars. Summing its
    // buckets costs about as much as 3 of those additions per bucket.
    let count_additions = |bits: &usize| (SCALAR_BITS / bits + 1) * (terms.len() + (3 << bits)) / 2;
    let window_bits = (2..=MAX_WINDOW_BITS).min_by_key(count_additions).expect("a width exists");
    let mut buckets = vec![ExtendedPoint::IDENTITY; 1 << (window_bits - 1)];
    let mut total = ExtendedPoint::IDENTITY;
    for start_bit in (0..SCALAR_BITS + 1).step_by(window_bits).rev() {
        for term in terms {
            let digit = term.get_digit(start_bit, window_bits);
            if digit != 0 {
                buckets[digit.unsigned_abs() as usize - 1].add_term(term, digit < 0);
            }
        }
        total = total.multiply_by_power_of_two(window_bits);
        let mut upper_sum = ExtendedPoint::IDENTITY;
        for bucket in buckets.iter_mut().rev() {
            upper_sum = upper_sum.add_point(bucket);
            total = total.add_point(&upper_sum);
            *bucket = ExtendedPoint::IDENTITY;
        }
    }
    total
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::traits::VartimeMultiscalarMul;
    use curve25519_dalek::{self as dalek, edwards::CompressedEdwardsY};

    use super::*;
    use crate::{Hash, HashDomain};

    fn compress_point(point: AffinePoint) -> CompressedEdwardsY {
        let mut bytes = point.y.encode();
        bytes[31] |= point.encode_x()[0] << 7;
        CompressedEdwardsY(bytes)
    }

    /// Yields every encoding whose `y` is near 0 or 2^255, and then pseudorandom ones.
    fn generate_encodings() -> impl Iterator<Item = [u8; 32]> {
        let edges = [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)].into_iter().flat_map(
            |(middle, last)| {
                (0..40).map(move |offset| {
                    let mut bytes = [middle; 32];
                    (bytes[0], bytes[31]) = (middle ^ offset, last);
                    bytes
                })
            },
        );
        edges.chain((0_u32..).map(|seed| Hash::from_value(HashDomain::Seed, &seed).0))
    }

    #[test]
    fn decompresses_like_dalek_with_any_hint() {
        let inputs = Vec::from_iter(generate_encodings().take(2000).map(|bytes| (bytes, [0; 32])));
        for (&(encoding, _), point) in inputs.iter().zip(decompress_points(&inputs)) {
            let expected = CompressedEdwardsY(encoding).decompress().map(|point| point.compress());
            assert_eq!(point.map(compress_point), expected, "{encoding:?}");
            let x = point.map_or(FieldElement::ONE, |point| point.x);
            let hints = [x.encode(), (-x).encode(), x.mul2().encode(), [0xff; 32]];
            for hinted in decompress_points(&hints.map(|hint| (encoding, hint))) {
                let encode = |point: AffinePoint| (point.encode_x(), compress_point(point));
                assert_eq!(hinted.map(encode), point.map(encode), "{encoding:?}");
            }
        }
    }

    #[test]
    fn sums_like_dalek_for_small_and_large_batches() {
        let inputs = Vec::from_iter(generate_encodings().take(2000).map(|bytes| (bytes, [0; 32])));
        let points = Vec::from_iter(decompress_points(&inputs).into_iter().flatten());
        let dalek_points =
            Vec::from_iter(points.iter().map(|&point| compress_point(point).decompress().unwrap()));
        for term_count in (0..18).map(|exponent| 1 << exponent) {
            let scalars = generate_encodings().map(|bytes| Scalar::decode_reduce(&bytes));
            let scalars =
                Vec::from_iter([-Scalar::ONE].into_iter().chain(scalars).take(term_count));
            let terms = points.iter().cycle().zip(&scalars);
            let sum =
                sum_terms(&Vec::from_iter(terms.map(|(&point, &scalar)| Term::new(point, scalar))));
            let expected = dalek::EdwardsPoint::vartime_multiscalar_mul(
                scalars.iter().map(|scalar| dalek::Scalar::from_bytes_mod_order(scalar.encode())),
                dalek_points.iter().cycle().take(term_count),
            );
            let actual = compress_point(AffinePoint { x: sum.x / sum.z, y: sum.y / sum.z });
            assert_eq!(actual, expected.compress(), "term_count={term_count}");
            assert_eq!(sum.has_small_order(), expected.is_small_order(), "term_count={term_count}");
        }
    }
}
