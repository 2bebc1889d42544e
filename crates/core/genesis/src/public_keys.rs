//! Bulk derivation of the Ed25519 public keys of test accounts.
//!
//! Table look-ups depend on the secret scalar, which leaks it through timing. That is acceptable
//! only because the keys of a test network are public.

use std::{iter, sync::LazyLock};

use basalt_files::KeySeed;
use basalt_types::PublicKey;
use curve25519_dalek::{
    EdwardsPoint, constants::ED25519_BASEPOINT_POINT, scalar::clamp_integer, traits::Identity,
};
use sha2::{Digest, Sha512};

const WINDOW_BITS: usize = 12;
/// A clamped scalar has zeros in bits 0 to 2 and in bit 255.
const FIRST_BIT: usize = 3;
const WINDOW_COUNT: usize = (255 - FIRST_BIT).div_ceil(WINDOW_BITS);

/// Entry `[window][digit]` is the base point times `digit << (FIRST_BIT + window * WINDOW_BITS)`.
static BASE_MULTIPLES: LazyLock<[Vec<EdwardsPoint>; WINDOW_COUNT]> = LazyLock::new(|| {
    let mut base = ED25519_BASEPOINT_POINT.mul_by_cofactor();
    std::array::from_fn(|_| {
        let multiples =
            iter::successors(Some(EdwardsPoint::identity()), |point| Some(point + base));
        let multiples: Vec<_> = multiples.take(1 << WINDOW_BITS).collect();
        base += multiples[multiples.len() - 1];
        multiples
    })
});

/// Returns the RFC 8032 public key of each of `seeds`, with one field inversion for all of them.
pub(crate) fn derive_public_keys(
    seeds: impl Iterator<Item = KeySeed>,
) -> impl Iterator<Item = PublicKey> {
    let points: Vec<_> = seeds.map(|seed| derive_point(&seed)).collect();
    EdwardsPoint::compress_batch_alloc(&points).into_iter().map(|point| PublicKey(point.0))
}

fn derive_point(seed: &KeySeed) -> EdwardsPoint {
    // The padding lets every window be read as one 32-bit word.
    let mut scalar = [0; 36];
    scalar[..32].copy_from_slice(&clamp_integer(Sha512::digest(seed.0).as_chunks().0[0]));
    // Copying all entries before the additions overlaps their cache misses.
    let terms: [EdwardsPoint; WINDOW_COUNT] = std::array::from_fn(|window| {
        let bit_index = FIRST_BIT + window * WINDOW_BITS;
        let word = u32::from_le_bytes(scalar[bit_index / 8..].as_chunks().0[0]);
        BASE_MULTIPLES[window][(word as usize >> (bit_index % 8)) % (1 << WINDOW_BITS)]
    });
    terms[1..].iter().fold(terms[0], |sum, term| sum + term)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn matches_constant_time_derivation(seeds: Vec<[u8; 32]>) {
            let seeds = seeds.into_iter().map(KeySeed);
            let expected = seeds.clone().map(|seed| seed.to_secret_key().get_public_key());
            prop_assert!(derive_public_keys(seeds).eq(expected));
        }
    }
}
