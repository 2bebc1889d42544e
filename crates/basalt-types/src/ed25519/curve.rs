//! Decompression and multiscalar multiplication on the curve `y^2 - x^2 = 1 + d x^2 y^2`.
//! Nothing here runs in constant time.
//!
//! The point types of the fast libraries cannot be built from a known `x`, which hints require.
//! Addition is that of Hisil, Wong, Carter and Dawson, which is valid for all pairs of points.

use curve25519_dalek::Scalar;

use super::field::{FieldElement, LooseElement};

/// The constant `d`, which is -121665 / 121666.
const CURVE_D: FieldElement = FieldElement::from_halves(
    0x52036cee2b6ffe738cc740797779e898,
    0x00700a4d4141d8ab75eb4dca135978a3,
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
        self.x.to_bytes()
    }
}

/// An encoded point, which exists if `x^2 = numerator / denominator` has a solution.
struct CompressedPoint {
    y: FieldElement,
    x_parity: u8,
    numerator: FieldElement,
    /// Never zero, because `-1 / d` is not a square.
    denominator: LooseElement,
}

impl CompressedPoint {
    /// As ZIP-215 requires, `y` need not be reduced, and `x = 0` may have either parity bit.
    fn new(encoding: [u8; 32]) -> Self {
        let (y, x_parity) = (FieldElement::from_bytes(encoding), encoding[31] >> 7);
        let (square, one) = (y.square(), FieldElement::ONE);
        Self {
            y,
            x_parity,
            numerator: (square - one).propagate_carries(),
            denominator: CURVE_D * square + one,
        }
    }

    /// Returns the point if `x` is either solution.
    fn try_solution(&self, x: FieldElement) -> Option<AffinePoint> {
        let is_solution = self.denominator * x.square() == self.numerator;
        let x = if x.to_bytes()[0] & 1 == self.x_parity {
            x
        } else {
            (FieldElement::ZERO - x).propagate_carries()
        };
        is_solution.then_some(AffinePoint { x, y: self.y })
    }
}

/// Decompresses `point` with a square root.
#[multiversion::multiversion(targets("x86_64+bmi2+adx"))]
fn solve_for_x(point: &CompressedPoint) -> Option<AffinePoint> {
    // If a solution exists, `x^2` is its square or the negation of that.
    let x = point.numerator * (point.denominator * point.numerator).raise_to_root_exponent();
    point.try_solution(x).or_else(|| point.try_solution(x * FieldElement::SQRT_MINUS_ONE))
}

/// Returns the point, if any, of each pair of an encoding and a hint. A hint that equals the point's
/// `x` saves a square root, and any other hint has no effect.
pub(super) fn decompress_points(inputs: &[([u8; 32], [u8; 32])]) -> Vec<Option<AffinePoint>> {
    Vec::from_iter(inputs.iter().map(|&(encoding, hint)| {
        let point = CompressedPoint::new(encoding);
        point.try_solution(FieldElement::from_bytes(hint)).or_else(|| solve_for_x(&point))
    }))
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
        bytes[..32].copy_from_slice(scalar.as_bytes());
        let halves = [y - x, y + x].map(|element| element * FieldElement::ONE_HALF);
        Self { scalar: bytes, halves, product: CURVE_D * x * y }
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
    fn from_fractions(x: [LooseElement; 2], y: [LooseElement; 2]) -> Self {
        Self { x: x[0] * y[1], y: y[0] * x[1], z: x[1] * y[1], t: x[0] * y[0] }
    }

    fn add_point(&self, other: &Self) -> Self {
        let differences = (self.y - self.x) * (other.y - other.x);
        let sums = (self.y + self.x) * (other.y + other.x);
        let (z, t) = ((self.z + self.z) * other.z, (self.t + self.t) * other.t * CURVE_D);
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
        multiple.y == multiple.z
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
        let mut bytes = point.y.to_bytes();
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
            let hints = [
                x.into(),
                FieldElement::ZERO - x,
                x + x,
                (x * FieldElement::SQRT_MINUS_ONE).into(),
            ]
            .map(|hint| hint.propagate_carries().to_bytes());
            let hints = hints.into_iter().chain([[0xff; 32]]);
            for hinted in decompress_points(&Vec::from_iter(hints.map(|hint| (encoding, hint)))) {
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
            let scalars = generate_encodings().map(Scalar::from_bytes_mod_order);
            let scalars =
                Vec::from_iter([-Scalar::ONE].into_iter().chain(scalars).take(term_count));
            let terms = points.iter().cycle().zip(&scalars);
            let sum =
                sum_terms(&Vec::from_iter(terms.map(|(&point, &scalar)| Term::new(point, scalar))));
            let expected = dalek::EdwardsPoint::vartime_multiscalar_mul(
                &scalars,
                dalek_points.iter().cycle().take(term_count),
            );
            // The exponent is 8 (p - 5) / 8 + 3 = p - 2.
            let inverse =
                (sum.z.raise_to_root_exponent().square().square() * sum.z).square() * sum.z;
            let actual = compress_point(AffinePoint { x: sum.x * inverse, y: sum.y * inverse });
            assert_eq!(actual, expected.compress(), "term_count={term_count}");
            assert_eq!(sum.has_small_order(), expected.is_small_order(), "term_count={term_count}");
        }
    }
}
