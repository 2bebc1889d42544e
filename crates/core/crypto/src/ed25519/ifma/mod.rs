//! The two expensive steps of batch verification, with AVX-512 IFMA.
//!
//! The caller checks each square root with crrl. See `journal/ed25519-with-ifma.md`.

mod buckets;
mod field;

use crrl::field::GF25519 as FieldElement;

use self::field::Reduced;
use super::curve::{CompressedPoint, ExtendedPoint, Term};
use crate::ifma::{Ifma, LANE_COUNT};

/// Independent chains of squarings hide the latency of the multiplier.
const CHAIN_COUNT: usize = 2;
const SQUARE_ROOT_OF_MINUS_ONE: FieldElement = FieldElement::w64be(
    0x2B8324804FC1DF0B,
    0x2B4D00993DFBD7A7,
    0x2F431806AD2FE478,
    0xC4EE1B274A0EA0B0,
);

type Chains = [Reduced; CHAIN_COUNT];

#[allow(unsafe_code)]
impl Ifma {
    pub(super) fn sum_terms(self, terms: &[Term]) -> ExtendedPoint {
        // SAFETY: the function is safe on a CPU with its target features.
        unsafe { buckets::sum_terms(terms) }
    }

    pub(super) fn compute_square_roots(self, points: &[CompressedPoint]) -> Vec<FieldElement> {
        // SAFETY: the function is safe on a CPU with its target features.
        unsafe { compute_square_roots(points) }
    }
}

/// If `u / v` is a square, `u (u v)^((p - 5) / 8)` is a square root of it or of its negation.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn compute_square_roots(points: &[CompressedPoint]) -> Vec<FieldElement> {
    let mut roots = Vec::with_capacity(points.len());
    for group in points.chunks(CHAIN_COUNT * LANE_COUNT) {
        let mut bases = group.iter().map(|point| point.numerator * point.denominator);
        let chains = [(); _].map(|()| Reduced::from_elements(&mut bases));
        let powers = compute_root_power(&chains).map(Reduced::to_elements);
        for (point, power) in group.iter().zip(powers.as_flattened()) {
            let root = point.numerator * power;
            let is_solution = (root.square() * point.denominator).equals(point.numerator);
            roots.push(FieldElement::select(
                &(root * SQUARE_ROOT_OF_MINUS_ONE),
                &root,
                is_solution,
            ));
        }
    }
    roots
}

/// Returns `chains^(2^square_count) * factors`.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn square_and_multiply(mut chains: Chains, square_count: usize, factors: &Chains) -> Chains {
    for _ in 0..square_count {
        for chain in &mut chains {
            *chain = chain.compute_square().reduce_limbs();
        }
    }
    for (chain, factor) in chains.iter_mut().zip(factors) {
        *chain = chain.multiply_by(factor).reduce_limbs();
    }
    chains
}

/// The exponent `2^252 - 3` has 250 set bits, followed by the bits 0 and 1.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn compute_root_power(bases: &Chains) -> Chains {
    let mut powers = *bases;
    for shift in (0..7).rev() {
        let set_bit_count: usize = 250 >> shift;
        powers = square_and_multiply(powers, set_bit_count / 2, &powers);
        if set_bit_count % 2 == 1 {
            powers = square_and_multiply(powers, 1, bases);
        }
    }
    square_and_multiply(powers, 2, bases)
}
