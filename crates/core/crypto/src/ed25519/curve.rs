//! Decompression and multiscalar multiplication on the curve `y^2 - x^2 = 1 + d x^2 y^2`, over the
//! field arithmetic of crrl. Nothing here runs in constant time.
//!
//! The point types of the fast libraries cannot be built from a known `x`, which hints require.
//! Addition is that of Hisil, Wong, Carter and Dawson, which is valid for all pairs of points.

use crrl::field::GF25519 as FieldElement;

/// The constant `d`, which is -121665 / 121666.
pub(super) const CURVE_D: FieldElement = FieldElement::w64be(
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
pub(super) struct CompressedPoint {
    y: FieldElement,
    x_parity: u8,
    pub numerator: FieldElement,
    /// Never zero, because `-1 / d` is not a square.
    pub denominator: FieldElement,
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

/// The instructions that compute square roots and sums. No result depends on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Backend {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Ifma(crate::ifma::Ifma),
}

impl Backend {
    /// Returns the fastest backend of this CPU.
    pub fn detect() -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(ifma) = crate::ifma::Ifma::detect() {
            return Self::Ifma(ifma);
        }
        Self::Portable
    }

    /// Returns the point, if any, of each pair of an encoding and a hint. A hint that equals the
    /// point's `x` saves a square root, and any other hint has no effect.
    pub fn decompress_points(self, inputs: &[([u8; 32], [u8; 32])]) -> Vec<Option<AffinePoint>> {
        let mut points = Vec::with_capacity(inputs.len());
        let mut unsolved = Vec::with_capacity(inputs.len());
        for (encoding, hint) in inputs {
            let compressed = CompressedPoint::new(*encoding);
            let hint = (*hint != [0; 32]).then(|| FieldElement::decode_reduce(hint));
            if points.push_mut(hint.and_then(|x| compressed.try_solution(x))).is_none() {
                unsolved.push(compressed);
            }
        }
        let solutions = unsolved.iter().zip(self.compute_square_roots(&unsolved));
        for (point, (compressed, x)) in
            points.iter_mut().filter(|point| point.is_none()).zip(solutions)
        {
            *point = compressed.try_solution(x);
        }
        points
    }

    /// Returns an `x` of each of `points` that exists, and an arbitrary value for the others.
    fn compute_square_roots(self, points: &[CompressedPoint]) -> Vec<FieldElement> {
        match self {
            Self::Portable => {
                let mut inverses = Vec::from_iter(points.iter().map(|point| point.denominator));
                FieldElement::batch_invert(&mut inverses);
                let ratios =
                    points.iter().zip(inverses).map(|(point, inverse)| point.numerator * inverse);
                ratios.map(|ratio| ratio.sqrt().0).collect()
            }
            #[cfg(target_arch = "x86_64")]
            Self::Ifma(ifma) => ifma.compute_square_roots(points),
        }
    }

    /// Returns the sum of each point times its scalar.
    pub fn sum_terms(self, terms: &[Term]) -> ExtendedPoint {
        match self {
            Self::Portable => sum_terms(terms),
            #[cfg(target_arch = "x86_64")]
            Self::Ifma(ifma) => ifma.sum_terms(terms),
        }
    }
}

/// A point and its scalar, prepared for many additions.
pub(super) struct Term {
    /// Little-endian, and sign-extended so that every window can be read as 4 bytes.
    scalar: [u8; 36],
    /// All digits from this bit on are zero.
    pub bit_count: usize,
    /// `(y - x) / 2` and `(y + x) / 2`.
    pub halves: [FieldElement; 2],
    /// `d x y`.
    pub product: FieldElement,
}

impl Term {
    /// `scalar` is in little-endian two's complement, and its magnitude is below 2^253.
    pub fn new(AffinePoint { x, y }: AffinePoint, scalar: &[u8]) -> Self {
        let is_negative = scalar.last().is_some_and(|byte| byte >> 7 == 1);
        let mut bytes = [if is_negative { 0xff } else { 0 }; 36];
        bytes[..scalar.len()].copy_from_slice(scalar);
        let (halves, product) = ([(y - x).half(), (y + x).half()], CURVE_D * x * y);
        Self { scalar: bytes, bit_count: 8 * scalar.len(), halves, product }
    }

    /// Returns the Booth digit of the window at `start_bit`: its top bit has a negative weight,
    /// and the top bit of the window below adds one.
    #[inline(always)]
    pub fn get_digit(&self, start_bit: usize, window_bits: usize) -> i32 {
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
    pub x: FieldElement,
    pub y: FieldElement,
    pub z: FieldElement,
    pub t: FieldElement,
}

impl ExtendedPoint {
    pub const IDENTITY: Self = Self {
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

    pub fn add_point(&self, other: &Self) -> Self {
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

    pub fn multiply_by_power_of_two(self, exponent: usize) -> Self {
        (0..exponent).fold(self, |point, _| point.add_point(&point))
    }

    /// Returns whether the order of the point divides the cofactor 8.
    pub fn has_small_order(self) -> bool {
        let multiple = self.multiply_by_power_of_two(3);
        multiple.y.equals(multiple.z) != 0
    }
}

/// Pippenger's bucket method.
#[multiversion::multiversion(targets("x86_64+bmi2+adx"))]
fn sum_terms(terms: &[Term]) -> ExtendedPoint {
    // A window adds about half of the terms, since the others have short scalars. Summing its
    // buckets costs about as much as 3 of those additions per bucket.
    let count_additions = |bits: &usize| (SCALAR_BITS / bits + 1) * (terms.len() + (3 << bits)) / 2;
    let window_bits = (2..=MAX_WINDOW_BITS).min_by_key(count_additions).expect("a width exists");
    let mut buckets = vec![ExtendedPoint::IDENTITY; 1 << (window_bits - 1)];
    let mut total = ExtendedPoint::IDENTITY;
    for start_bit in (0..SCALAR_BITS + 1).step_by(window_bits).rev() {
        for term in terms.iter().filter(|term| term.bit_count > start_bit) {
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
    use crrl::ed25519::Scalar;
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
        [Backend::Portable, Backend::detect()].into_iter().for_each(check_decompression);
    }

    fn check_decompression(backend: Backend) {
        let inputs = Vec::from_iter(generate_encodings().take(2000).map(|bytes| (bytes, [0; 32])));
        for (&(encoding, _), point) in inputs.iter().zip(backend.decompress_points(&inputs)) {
            let expected = CompressedEdwardsY(encoding).decompress().map(|point| point.compress());
            assert_eq!(point.map(compress_point), expected, "{encoding:?}");
            let x = point.map_or(FieldElement::ONE, |point| point.x);
            let hints = [x.encode(), (-x).encode(), x.mul2().encode(), [0xff; 32]];
            for hinted in backend.decompress_points(&hints.map(|hint| (encoding, hint))) {
                let encode = |point: AffinePoint| (point.encode_x(), compress_point(point));
                assert_eq!(hinted.map(encode), point.map(encode), "{encoding:?}");
            }
        }
    }

    #[test]
    fn sums_like_dalek_for_small_and_large_batches() {
        let inputs = Vec::from_iter(generate_encodings().take(2000).map(|bytes| (bytes, [0; 32])));
        let points =
            Vec::from_iter(Backend::Portable.decompress_points(&inputs).into_iter().flatten());
        let dalek_points =
            Vec::from_iter(points.iter().map(|&point| compress_point(point).decompress().unwrap()));
        for term_count in (0..18).map(|exponent| 1 << exponent) {
            let scalars = Vec::from_iter(generate_scalars().take(term_count));
            let terms = points.iter().cycle().zip(&scalars);
            let terms = Vec::from_iter(terms.map(|(&point, (_, bytes))| Term::new(point, bytes)));
            // The points have mixed orders, so a negative scalar differs from its residue.
            let apply_sign = |(point, (_, bytes)): (&dalek::EdwardsPoint, &(_, Vec<u8>))| {
                if bytes.last() >= Some(&0x80) { -point } else { *point }
            };
            let expected = dalek::EdwardsPoint::vartime_multiscalar_mul(
                scalars
                    .iter()
                    .map(|(magnitude, _)| dalek::Scalar::from_bytes_mod_order(magnitude.encode())),
                dalek_points.iter().cycle().zip(&scalars).map(apply_sign).collect::<Vec<_>>(),
            );
            for backend in [Backend::Portable, Backend::detect()] {
                let sum = backend.sum_terms(&terms);
                let actual = compress_point(AffinePoint { x: sum.x / sum.z, y: sum.y / sum.z });
                assert_eq!(
                    (actual, sum.has_small_order()),
                    (expected.compress(), expected.is_small_order()),
                    "{backend:?}, term_count={term_count}"
                );
            }
        }
    }

    /// Yields the magnitudes and bytes of full scalars and of signed randomizers, extremes first.
    fn generate_scalars() -> impl Iterator<Item = (Scalar, Vec<u8>)> {
        let extremes = [(-Scalar::ONE, i64::MIN), (Scalar::ZERO, i64::MAX), (Scalar::ONE, -1)];
        let others = generate_encodings().map(|bytes| {
            (Scalar::decode_reduce(&bytes), i64::from_le_bytes(bytes.as_chunks().0[0]))
        });
        extremes.into_iter().chain(others).flat_map(|(scalar, randomizer)| {
            [
                (scalar, scalar.encode().to_vec()),
                (Scalar::from_u64(randomizer.unsigned_abs()), randomizer.to_le_bytes().to_vec()),
            ]
        })
    }
}
