//! Arithmetic modulo `p = 2^255 - 19` on eight elements at once, in five limbs of radix 2^51.
//!
//! IFMA multiplies only the low 52 bits of each operand. The two types state the bounds that follow
//! from that, so no sequence of operations can overflow, and no operation branches on a value.

#![allow(clippy::needless_range_loop, reason = "iterator adapters lack the target features")]

use std::arch::x86_64::*;

use crrl::field::GF25519 as FieldElement;

use crate::ifma::{LANE_COUNT, unroll};

pub(super) const LIMB_COUNT: usize = 5;
const LIMB_MASK: i64 = (1 << 51) - 1;
/// `2^11 p`, whose limbs lie between 2^61 and 2^62.
const MODULUS_MULTIPLE: [i64; LIMB_COUNT] =
    [(LIMB_MASK - 18) << 11, LIMB_MASK << 11, LIMB_MASK << 11, LIMB_MASK << 11, LIMB_MASK << 11];

/// One element, with limbs below 2^51.
#[derive(Clone, Copy, Default)]
pub(super) struct Limbs([i64; LIMB_COUNT]);

impl From<FieldElement> for Limbs {
    #[inline]
    fn from(element: FieldElement) -> Self {
        let bytes = element.encode();
        Self(std::array::from_fn(|index| {
            let offset = (51 * index / 8).min(24);
            let word = bytes[offset..].first_chunk().expect("offset is at most 24");
            i64::from_le_bytes(*word) >> (51 * index - 8 * offset) & LIMB_MASK
        }))
    }
}

/// Eight elements with limbs below 2^51 + 2^18.
#[derive(Clone, Copy)]
pub(super) struct Reduced([__m512i; LIMB_COUNT]);

/// Eight elements with limbs below 2^61.
#[derive(Clone, Copy)]
pub(super) struct Unreduced(pub [__m512i; LIMB_COUNT]);

/// Moves the top 13 bits of each limb to the next one, where `2^255 = 19`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn propagate_carries(limbs: [__m512i; LIMB_COUNT]) -> Reduced {
    let mut result = limbs;
    for index in 0..LIMB_COUNT {
        let low_bits = _mm512_and_si512(limbs[index], _mm512_set1_epi64(LIMB_MASK));
        let carry = _mm512_srli_epi64::<51>(limbs[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
        result[index] = match index {
            0 => _mm512_madd52lo_epu64(low_bits, carry, _mm512_set1_epi64(19)),
            _ => _mm512_add_epi64(low_bits, carry),
        };
    }
    Reduced(result)
}

/// Adds 19 times the upper `columns` of a product to the lower ones. Each is below 14 * 2^52.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn fold_columns(columns: [__m512i; 2 * LIMB_COUNT]) -> Unreduced {
    let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
    for index in 0..LIMB_COUNT {
        let upper = _mm512_mullo_epi64(columns[index + LIMB_COUNT], _mm512_set1_epi64(19));
        limbs[index] = _mm512_add_epi64(columns[index], upper);
    }
    Unreduced(limbs)
}

macro_rules! for_each_limb_pair {
    (|$left:ident, $right:ident| $body:expr) => {
        unroll!($left in [0, 1, 2, 3, 4], unroll!($right in [0, 1, 2, 3, 4], $body))
    };
}

#[inline]
#[target_feature(enable = "avx512f")]
fn double_columns(columns: &mut [__m512i; 2 * LIMB_COUNT]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

impl Reduced {
    /// Copies one element to all lanes.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn broadcast_limbs(Limbs(limbs): &Limbs) -> Self {
        let mut vectors = [_mm512_setzero_si512(); LIMB_COUNT];
        for index in 0..LIMB_COUNT {
            vectors[index] = _mm512_set1_epi64(limbs[index]);
        }
        Self(vectors)
    }

    /// Takes up to eight of `elements`. The other lanes are zero.
    pub fn from_elements(elements: impl Iterator<Item = FieldElement>) -> Self {
        let mut rows = [[0_i64; LANE_COUNT]; LIMB_COUNT];
        for (lane, element) in elements.take(LANE_COUNT).enumerate() {
            for (row, limb) in rows.iter_mut().zip(Limbs::from(element).0) {
                row[lane] = limb;
            }
        }
        Self(bytemuck::cast(rows))
    }

    pub fn to_elements(self) -> [FieldElement; LANE_COUNT] {
        let rows: [[u64; LANE_COUNT]; LIMB_COUNT] = bytemuck::cast(self.0);
        std::array::from_fn(|lane| {
            // The value is below 2^256, so the last word leaves no carry.
            let (mut words, mut carry) = ([0; 4], u128::from(rows[0][lane]));
            for (index, word) in words.iter_mut().enumerate() {
                carry += u128::from(rows[index + 1][lane]) << (51 - 13 * index);
                (*word, carry) = (carry as u64, carry >> 64);
            }
            FieldElement::w64le(words[0], words[1], words[2], words[3])
        })
    }

    /// The high half of a limb product has the weight 2^52, so it counts twice in the next column.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by(&self, other: &Self) -> Unreduced {
        let mut columns = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        for_each_limb_pair!(|left, right| {
            let column = &mut columns[left + right + 1];
            *column = _mm512_madd52hi_epu64(*column, self.0[left], other.0[right]);
        });
        double_columns(&mut columns);
        for_each_limb_pair!(|left, right| {
            let column = &mut columns[left + right];
            *column = _mm512_madd52lo_epu64(*column, self.0[left], other.0[right]);
        });
        fold_columns(columns)
    }

    /// Like [`Self::multiply_by`], but the product of two different limbs is computed once and doubled.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn compute_square(&self) -> Unreduced {
        let mut columns = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        for_each_limb_pair!(|left, right| if left < right {
            let column = &mut columns[left + right + 1];
            *column = _mm512_madd52hi_epu64(*column, self.0[left], self.0[right]);
        });
        double_columns(&mut columns);
        for_each_limb_pair!(|left, right| if left < right {
            let column = &mut columns[left + right];
            *column = _mm512_madd52lo_epu64(*column, self.0[left], self.0[right]);
        } else if left == right {
            let column = &mut columns[left + right + 1];
            *column = _mm512_madd52hi_epu64(*column, self.0[left], self.0[right]);
        });
        double_columns(&mut columns);
        for index in 0..LIMB_COUNT {
            let column = &mut columns[2 * index];
            *column = _mm512_madd52lo_epu64(*column, self.0[index], self.0[index]);
        }
        fold_columns(columns)
    }

    /// Exchanges the lanes of `pair` whose bit is set in `mask`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn swap_lanes(pair: [Self; 2], mask: u8) -> [Self; 2] {
        let mut result = pair;
        for index in 0..LIMB_COUNT {
            result[0].0[index] = _mm512_mask_blend_epi64(mask, pair[0].0[index], pair[1].0[index]);
            result[1].0[index] = _mm512_mask_blend_epi64(mask, pair[1].0[index], pair[0].0[index]);
        }
        result
    }
}

impl From<Reduced> for Unreduced {
    fn from(Reduced(limbs): Reduced) -> Self {
        Self(limbs)
    }
}

impl Unreduced {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce_limbs(&self) -> Reduced {
        propagate_carries(self.0)
    }

    /// Returns `self - other` and `self + other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn compute_difference_and_sum(&self, other: &Self) -> [Reduced; 2] {
        let (mut difference, mut sum) = (self.0, self.0);
        for index in 0..LIMB_COUNT {
            let minuend =
                _mm512_add_epi64(self.0[index], _mm512_set1_epi64(MODULUS_MULTIPLE[index]));
            difference[index] = _mm512_sub_epi64(minuend, other.0[index]);
            sum[index] = _mm512_add_epi64(self.0[index], other.0[index]);
        }
        [propagate_carries(difference), propagate_carries(sum)]
    }
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    const REDUCED_LIMIT: u64 = (1 << 51) + (1 << 18);
    const UNREDUCED_LIMIT: u64 = 1 << 61;

    /// Lane 0 has the largest limbs, lane 1 random ones, and the others limbs at a carry boundary.
    fn generate_limbs(rng: &mut StdRng, limit: u64) -> [__m512i; LIMB_COUNT] {
        let boundaries = [0, 1, (1 << 51) - 20, (1 << 51) - 19, (1 << 51) - 1, 1 << 51, limit - 1];
        let mut generate_limb = |lane| match lane {
            0 => limit - 1,
            1 => rng.random_range(0..limit),
            _ => *boundaries.choose(rng).unwrap(),
        };
        let rows = [(); _].map(|()| std::array::from_fn(&mut generate_limb));
        bytemuck::cast::<[[u64; LANE_COUNT]; LIMB_COUNT], _>(rows)
    }

    fn read_lane(limbs: [__m512i; LIMB_COUNT], lane: usize, limit: u64) -> BigUint {
        let rows: [[u64; LANE_COUNT]; LIMB_COUNT] = bytemuck::cast(limbs);
        assert!(rows.iter().all(|row| row[lane] < limit), "{rows:?} exceed limit {limit}");
        rows.iter().rev().fold(BigUint::ZERO, |sum, row| (sum << 51_u32) + row[lane])
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn check_operations(rng: &mut StdRng) {
        let modulus = (BigUint::from(1_u8) << 255_u32) - 19_u8;
        let factors = [(); 2].map(|()| Reduced(generate_limbs(rng, REDUCED_LIMIT)));
        let addends = [(); 2].map(|()| Unreduced(generate_limbs(rng, UNREDUCED_LIMIT)));
        let [difference, sum] = addends[0].compute_difference_and_sum(&addends[1]);
        let elements = factors[0].to_elements();
        for lane in 0..LANE_COUNT {
            let assert_value = |limbs, limit, expected: BigUint| {
                assert_eq!(read_lane(limbs, lane, limit) % &modulus, expected % &modulus);
            };
            let [left, right] = factors.map(|factor| read_lane(factor.0, lane, REDUCED_LIMIT));
            assert_value(factors[0].multiply_by(&factors[1]).0, UNREDUCED_LIMIT, &left * right);
            assert_value(factors[0].compute_square().0, UNREDUCED_LIMIT, &left * &left);
            assert_eq!(BigUint::from_bytes_le(&elements[lane].encode()), &left % &modulus);
            assert_value(Reduced::from_elements(elements.into_iter()).0, 1 << 51, left);

            let [left, right] = addends.map(|addend| read_lane(addend.0, lane, UNREDUCED_LIMIT));
            assert_value(sum.0, REDUCED_LIMIT, &left + &right);
            assert_value(difference.0, REDUCED_LIMIT, &left + &modulus - right % &modulus);
            assert_value(addends[0].reduce_limbs().0, REDUCED_LIMIT, left);
        }
    }

    #[test]
    #[allow(unsafe_code)]
    fn operations_match_big_integers_and_keep_their_bounds() {
        if crate::ed25519::has_ifma() {
            let mut rng = StdRng::seed_from_u64(1);
            // SAFETY: the CPU has the target features.
            (0..5000).for_each(|_| unsafe { check_operations(&mut rng) });
        }
    }
}
