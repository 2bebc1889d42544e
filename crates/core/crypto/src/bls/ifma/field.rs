//! The base field of BLS12-381 and its extension by `u^2 = -1`, on eight elements at once.
//!
//! An element has eight limbs of radix 2^52, in Montgomery form with `R = 2^416`. Sums are taken
//! limb by limb, without carries. The *weight* of a value counts the products and inputs that were
//! added or subtracted to form it. It depends only on the formulas, and must stay below 2^9.

#![allow(clippy::needless_range_loop, reason = "iterator adapters lack the target features")]

use std::arch::x86_64::*;

use blst::{blst_fp, blst_fp2};

use crate::ifma::{LANE_COUNT, unroll};

const LIMB_COUNT: usize = 8;
const LIMB_MASK: i64 = (1 << 52) - 1;
const MODULUS: [i64; LIMB_COUNT] = [
    0xeffffffffaaab,
    0xfeb153ffffb9f,
    0x6b0f6241eabff,
    0x12bf6730d2a0f,
    0x764774b84f385,
    0x1ba7b6434bacd,
    0x1ea397fe69a4b,
    0x1a011,
];
/// `-1 / p` modulo 2^52.
const MONTGOMERY_FACTOR: i64 = 0x3fffcfffcfffd;
/// `2^448 mod p`, which converts from blst's form with `R = 2^384`.
const INPUT_FACTOR: [i64; LIMB_COUNT] = [
    0x7fde37dba9366,
    0x4e27525bc342b,
    0x1f5b1e9778489,
    0xb872b2b91b9dc,
    0xb206f497dfcaf,
    0x4137cc89a9b0b,
    0xd9d20d7e39959,
    0x411c,
];

type Limbs = [__m512i; LIMB_COUNT];

/// The real and imaginary parts of eight elements, in signed limbs. With weight 1, the parts lie
/// in `0..2 p` and the limbs in `0..2^52`.
#[derive(Clone, Copy)]
pub(super) struct Element([Limbs; 2]);

/// The real, imaginary and negated imaginary parts in `0..2^11 p`, with limbs in `0..2^52`.
#[derive(Clone, Copy)]
pub(super) struct Factor([Limbs; 3]);

/// Returns `SIGN * limbs + MULTIPLE * p`, with all limbs but the last in `0..2^52`.
#[inline]
#[target_feature(enable = "avx512f")]
fn normalize_limbs<const SIGN: i64, const MULTIPLE: i64>(limbs: &Limbs) -> Limbs {
    let (mut result, mut carry) = (*limbs, _mm512_setzero_si512());
    for index in 0..LIMB_COUNT {
        let offset = _mm512_add_epi64(carry, _mm512_set1_epi64(MULTIPLE * MODULUS[index]));
        let sum = match SIGN {
            1 => _mm512_add_epi64(offset, limbs[index]),
            _ => _mm512_sub_epi64(offset, limbs[index]),
        };
        let mask = _mm512_set1_epi64(if index + 1 < LIMB_COUNT { LIMB_MASK } else { -1 });
        (result[index], carry) = (_mm512_and_si512(sum, mask), _mm512_srai_epi64::<52>(sum));
    }
    result
}

/// Returns one part of a sum of up to 16 products. `part_indexes` select the parts of each right
/// factor by which the real and the imaginary part of the left one are multiplied.
#[target_feature(enable = "avx512ifma")]
fn sum_part_products(pairs: &[[&Factor; 2]], part_indexes: [usize; 2]) -> Limbs {
    let zero = _mm512_setzero_si512();
    let mut columns = [zero; 2 * LIMB_COUNT];
    let add_product = |columns: &mut [__m512i; _], index: usize, left, right| {
        columns[index] = _mm512_madd52lo_epu64(columns[index], left, right);
        columns[index + 1] = _mm512_madd52hi_epu64(columns[index + 1], left, right);
    };
    for index in 0..2 * pairs.len() {
        let [left, right] = pairs[index / 2];
        let (left, right) = (&left.0[index % 2], &right.0[part_indexes[index % 2]]);
        unroll!(row in [0, 1, 2, 3, 4, 5, 6, 7], unroll!(column in [0, 1, 2, 3, 4, 5, 6, 7], {
            add_product(&mut columns, row + column, left[row], right[column])
        }));
    }
    unroll!(row in [0, 1, 2, 3, 4, 5, 6, 7], {
        let quotient =
            _mm512_madd52lo_epu64(zero, columns[row], _mm512_set1_epi64(MONTGOMERY_FACTOR));
        unroll!(column in [0, 1, 2, 3, 4, 5, 6, 7], {
            add_product(&mut columns, row + column, quotient, _mm512_set1_epi64(MODULUS[column]))
        });
        let carry = _mm512_srli_epi64::<52>(columns[row]);
        columns[row + 1] = _mm512_add_epi64(columns[row + 1], carry);
    });
    normalize_limbs::<1, 0>(&columns.as_chunks().0[1])
}

/// Returns the sum of the products of up to 16 `pairs`, with weight 1.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub(super) fn sum_products(pairs: &[[&Factor; 2]]) -> Element {
    Element([sum_part_products(pairs, [0, 2]), sum_part_products(pairs, [1, 0])])
}

fn split_words(words: [u64; 6]) -> [i64; LIMB_COUNT] {
    std::array::from_fn(|index| {
        let get_word = |offset| u128::from(*words.get(52 * index / 64 + offset).unwrap_or(&0));
        ((get_word(1_usize) << 64 | get_word(0)) >> (52 * index % 64)) as i64 & LIMB_MASK
    })
}

impl Factor {
    #[target_feature(enable = "avx512ifma")]
    pub fn from_lanes(lanes: [blst_fp2; LANE_COUNT]) -> Self {
        let input =
            Element::from_limbs(|lane, part_index| split_words(lanes[lane].fp[part_index].l));
        let factor = Element::from_limbs(|_, part_index| [INPUT_FACTOR, [0; _]][part_index]);
        input.to_factor().multiply_by(&factor.to_factor()).to_factor()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply_by(&self, other: &Self) -> Element {
        sum_products(&[[self, other]])
    }
}

impl Element {
    /// `get_limbs` takes the lane and the index of the part.
    fn from_limbs(get_limbs: impl Fn(usize, usize) -> [i64; LIMB_COUNT]) -> Self {
        let mut rows = [[[0; LANE_COUNT]; LIMB_COUNT]; 2];
        for (part_index, rows) in rows.iter_mut().enumerate() {
            for lane in 0..LANE_COUNT {
                for (row, limb) in rows.iter_mut().zip(get_limbs(lane, part_index)) {
                    row[lane] = limb;
                }
            }
        }
        Self(bytemuck::cast(rows))
    }

    #[target_feature(enable = "avx512f")]
    #[allow(clippy::wrong_self_convention, reason = "an element has 1 kB")]
    pub fn to_factor(&self) -> Factor {
        let [real, imaginary] = &self.0;
        Factor([
            normalize_limbs::<1, 1024>(real),
            normalize_limbs::<1, 1024>(imaginary),
            normalize_limbs::<-1, 1024>(imaginary),
        ])
    }

    /// Returns `LEFT * self + RIGHT * other`.
    #[inline]
    #[target_feature(enable = "avx512dq")]
    pub fn add_multiples<const LEFT: i64, const RIGHT: i64>(&self, other: &Self) -> Self {
        let mut result = *self;
        for (limb, other) in result.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()) {
            let left = _mm512_mullo_epi64(*limb, _mm512_set1_epi64(LEFT));
            *limb = _mm512_add_epi64(left, _mm512_mullo_epi64(*other, _mm512_set1_epi64(RIGHT)));
        }
        result
    }

    #[inline]
    #[target_feature(enable = "avx512dq")]
    pub fn scale_by<const MULTIPLE: i64>(&self) -> Self {
        self.add_multiples::<MULTIPLE, 0>(self)
    }

    /// Multiplies by `1 + u`, which doubles the weight.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn multiply_by_nonresidue(&self) -> Self {
        let (mut result, [real, imaginary]) = (*self, &self.0);
        for index in 0..LIMB_COUNT {
            result.0[0][index] = _mm512_sub_epi64(real[index], imaginary[index]);
            result.0[1][index] = _mm512_add_epi64(real[index], imaginary[index]);
        }
        result
    }

    /// Returns 2^32 times each element, because the limbs keep their `R`. The weight must be 1.
    #[target_feature(enable = "avx512f")]
    pub fn to_scaled_lanes(self) -> [blst_fp2; LANE_COUNT] {
        let pack_lane = |limbs: Limbs, lane: usize| {
            let [rows, reduced_rows]: [[[i64; LANE_COUNT]; LIMB_COUNT]; 2] =
                bytemuck::cast([limbs, normalize_limbs::<1, -1>(&limbs)]);
            let rows = if reduced_rows[LIMB_COUNT - 1][lane] < 0 { rows } else { reduced_rows };
            let mut words = [0; 7];
            for (index, row) in rows.iter().enumerate() {
                let bits = (row[lane] as u128) << (52 * index % 64);
                words[52 * index / 64] |= bits as u64;
                words[52 * index / 64 + 1] |= (bits >> 64) as u64;
            }
            blst_fp { l: words.as_chunks().0[0] }
        };
        std::array::from_fn(|lane| blst_fp2 { fp: self.0.map(|limbs| pack_lane(limbs, lane)) })
    }
}
