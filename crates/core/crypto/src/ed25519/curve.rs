//! Decompression and multiscalar multiplication on the curve `y^2 - x^2 = 1 + d x^2 y^2`, over the
//! field arithmetic of crrl. Nothing here runs in constant time.
//!
//! The point types of the fast libraries cannot be built from a known `x`, which hints require.
//! Addition is that of Hisil, Wong, Carter and Dawson, which is valid for all pairs of points.

use std::ops::Range;

use crrl::ed25519::Scalar;
use crrl::field::GF25519 as FieldElement;

use super::root_cache::RootCache;

/// The constant `d`, which is -121665 / 121666.
const CURVE_D: FieldElement = FieldElement::w64be(
    0x52036CEE2B6FFE73,
    0x8CC740797779E898,
    0x00700A4D4141D8AB,
    0x75EB4DCA135978A3,
);
const DOUBLE_D: FieldElement = FieldElement::w64be(
    0x2406D9DC56DFFCE7,
    0x198E80F2EEF3D130,
    0x00E0149A8283B156,
    0xEBD69B9426B2F159,
);
/// The windows of a scalar end at this bit, because a Booth digit needs one more than its 253.
const SCALAR_END_BIT: usize = 254;
/// The same for a short scalar, such as a randomizer of 64 bits.
const SHORT_SCALAR_END_BIT: usize = 65;
const MAX_WINDOW_BITS: usize = 12;
/// The field multiplications that add a term to a bucket.
const TERM_COST: usize = 7;
/// Those that sum a bucket, less those that its first term saves.
const BUCKET_COST: usize = 11;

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

/// Returns the point, if any, of each pair of an encoding and a hint. A hint or an entry of `cache` that
/// equals the point's `x` saves a square root, and any other has no effect.
pub(super) fn decompress_points(
    inputs: &[([u8; 32], [u8; 32])],
    cache: &RootCache,
) -> Vec<Option<AffinePoint>> {
    let (mut points, mut unsolved) = (Vec::with_capacity(inputs.len()), Vec::new());
    for (index, (encoding, hint)) in inputs.iter().enumerate() {
        let compressed = CompressedPoint::new(*encoding);
        let try_hint = |hint: &[u8; 32]| compressed.try_solution(FieldElement::decode_reduce(hint));
        let point = try_hint(hint).or_else(|| try_hint(&cache.get_hint(encoding)));
        if points.push_mut(point).is_none() {
            unsolved.push((index, compressed));
        }
    }
    let mut inverses = Vec::from_iter(unsolved.iter().map(|(_, point)| point.denominator));
    FieldElement::batch_invert(&mut inverses);
    for ((index, compressed), inverse) in unsolved.into_iter().zip(inverses) {
        let root = (compressed.numerator * inverse).sqrt().0;
        cache.store_hint(&inputs[index].0, &root.encode());
        points[index] = compressed.try_solution(root);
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

    fn has_short_scalar(&self) -> bool {
        self.scalar[SHORT_SCALAR_END_BIT / 8..].iter().all(|&byte| byte == 0)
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

/// An [`ExtendedPoint`] as `y - x`, `y + x`, `2 z` and `2 d t`, prepared for several additions.
struct Addend([FieldElement; 4]);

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

    #[inline(always)]
    fn from_term(term: &Term, is_negated: bool) -> Self {
        let (first, second) = (usize::from(is_negated), usize::from(!is_negated));
        let (x, y) = (term.halves[second] - term.halves[first], term.halves[0] + term.halves[1]);
        Self { x, y, z: FieldElement::ONE, t: x * y }
    }

    #[inline(always)]
    fn to_addend(self) -> Addend {
        Addend([self.y - self.x, self.y + self.x, self.z.mul2(), DOUBLE_D * self.t])
    }

    #[inline(always)]
    fn add_point(&self, Addend([difference, sum, z, t]): &Addend) -> Self {
        let (differences, sums) = ((self.y - self.x) * difference, (self.y + self.x) * sum);
        let (z, t) = (self.z * z, self.t * t);
        Self::from_fractions([sums - differences, z + t], [sums + differences, z - t])
    }

    /// Adds the point of `term`. Negating that point swaps its halves and the denominators, which
    /// indexing does without an unpredictable branch.
    #[inline(always)]
    fn add_term(&mut self, term: &Term, is_negated: bool) {
        let (first, second) = (usize::from(is_negated), usize::from(!is_negated));
        let t = self.t * term.product;
        let denominators = [self.z + t, self.z - t];
        let differences = (self.y - self.x) * term.halves[first];
        let sums = (self.y + self.x) * term.halves[second];
        *self = Self::from_fractions(
            [sums - differences, denominators[first]],
            [sums + differences, denominators[second]],
        );
    }

    fn multiply_by_power_of_two(self, exponent: usize) -> Self {
        (0..exponent).fold(self, |point, _| point.add_point(&point.to_addend()))
    }

    /// Returns whether the order of the point divides the cofactor 8.
    pub fn has_small_order(self) -> bool {
        let multiple = self.multiply_by_power_of_two(3);
        multiple.y.equals(multiple.z) != 0
    }
}

/// Divides `bits` into the windows that need the fewest multiplications for `term_count` terms, and
/// returns them in descending order.
fn divide_bits(bits: Range<usize>, term_count: usize) -> impl Iterator<Item = Range<usize>> {
    let compute_cost = |&count: &usize| {
        // Each of the wider windows has twice the buckets.
        let bucket_count = (count + bits.len() % count) << (bits.len() / count - 1);
        count * term_count * TERM_COST + bucket_count * BUCKET_COST
    };
    let counts = bits.len().div_ceil(MAX_WINDOW_BITS)..=bits.len() / 2;
    let count = counts.min_by_key(compute_cost).expect("bits has several windows");
    let get_start = move |index: usize| bits.start + index * bits.len() / count;
    (0..count).rev().map(move |index| get_start(index)..get_start(index + 1))
}

/// Returns the sum of each point times its scalar, by Pippenger's bucket method. It is fastest if the
/// terms with short scalars come first.
#[multiversion::multiversion(targets("x86_64+bmi2+adx"))]
pub(super) fn sum_terms(terms: &[Term]) -> ExtendedPoint {
    let long_terms = &terms[terms.iter().take_while(|term| term.has_short_scalar()).count()..];
    let (mut total, mut buckets) = (ExtendedPoint::IDENTITY, Vec::<Option<ExtendedPoint>>::new());
    for (bits, terms) in
        [(SHORT_SCALAR_END_BIT..SCALAR_END_BIT, long_terms), (0..SHORT_SCALAR_END_BIT, terms)]
    {
        for window in divide_bits(bits, terms.len()) {
            buckets.resize(1 << (window.len() - 1), None);
            for term in terms {
                let digit = term.get_digit(window.start, window.len());
                let Some(index) = digit.unsigned_abs().checked_sub(1) else { continue };
                match &mut buckets[index as usize] {
                    Some(sum) => sum.add_term(term, digit < 0),
                    empty => *empty = Some(ExtendedPoint::from_term(term, digit < 0)),
                }
            }
            total = total.multiply_by_power_of_two(window.len());
            let mut upper_sum = ExtendedPoint::IDENTITY.to_addend();
            for bucket in buckets.iter_mut().rev() {
                if let Some(sum) = bucket {
                    upper_sum = sum.add_point(&upper_sum).to_addend();
                    *bucket = None;
                }
                total = total.add_point(&upper_sum);
            }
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
        // Many of the edge cases share a slot.
        let cache = RootCache::new();
        for (&(encoding, _), point) in inputs.iter().zip(decompress_points(&inputs, &cache)) {
            let expected = CompressedEdwardsY(encoding).decompress().map(|point| point.compress());
            assert_eq!(point.map(compress_point), expected, "{encoding:?}");
            let x = point.map_or(FieldElement::ONE, |point| point.x);
            let hints = [x.encode(), (-x).encode(), x.mul2().encode(), [0xff; 32]];
            for hinted in decompress_points(&hints.map(|hint| (encoding, hint)), &cache) {
                let encode = |point: AffinePoint| (point.encode_x(), compress_point(point));
                assert_eq!(hinted.map(encode), point.map(encode), "{encoding:?}");
            }
        }
    }

    #[test]
    fn takes_no_square_root_for_a_point_of_the_cache() {
        let (encoding, cache) =
            (dalek::constants::ED25519_BASEPOINT_COMPRESSED.0, RootCache::new());
        let decompress =
            || decompress_points(&[(encoding, [0; 32])], &cache)[0].unwrap().encode_x();
        let x = decompress();
        let root = FieldElement::decode_reduce(&cache.get_hint(&encoding));
        assert!([root.encode(), (-root).encode()].contains(&x));
        // A further square root would replace the other solution.
        for (entry, expected) in [(-root, -root), (root.mul2(), root)] {
            cache.store_hint(&encoding, &entry.encode());
            assert_eq!((decompress(), cache.get_hint(&encoding)), (x, expected.encode()));
        }
    }

    #[test]
    fn divides_all_bits_into_windows_that_widen_with_the_term_count() {
        let counts = [0, 130, 1500, 1 << 20].map(|term_count| {
            let windows = Vec::from_iter(divide_bits(65..254, term_count));
            assert!(windows.iter().rev().flat_map(Range::clone).eq(65..254), "{windows:?}");
            assert!(windows.iter().all(|bits| (2..=MAX_WINDOW_BITS).contains(&bits.len())));
            windows.len()
        });
        assert_eq!(counts, [94, 32, 21, 16]);
    }

    #[test]
    fn sums_like_dalek_for_small_and_large_batches() {
        let inputs = Vec::from_iter(generate_encodings().take(2000).map(|bytes| (bytes, [0; 32])));
        let points =
            Vec::from_iter(decompress_points(&inputs, &RootCache::new()).into_iter().flatten());
        let dalek_points =
            Vec::from_iter(points.iter().map(|&point| compress_point(point).decompress().unwrap()));
        let sizes = (0..18).flat_map(|exponent| [(1 << exponent, 0), (1 << exponent, 1)]);
        for (term_count, short_halves) in sizes.chain([(0, 0), (100, 2)]) {
            let random = generate_encodings().skip(160);
            let short = random.map(|bytes| Scalar::decode_reduce(&bytes[..8]));
            let short = [Scalar::from_u64(u64::MAX), Scalar::ZERO].into_iter().chain(short);
            let long = generate_encodings().map(|bytes| Scalar::decode_reduce(&bytes));
            let long = [Scalar::from_u128(1 << 64), -Scalar::ONE].into_iter().chain(long);
            let scalars = short.take(term_count * short_halves / 2).chain(long);
            let scalars = Vec::from_iter(scalars.take(term_count));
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
