//! ZIP-215 batch verification for CPUs without AVX-512 IFMA.
//!
//! With a secret random `z` for each signature `(R, s)` of key `A` and challenge `k`, the batch is
//! valid if `sum(z R + z k A - z s B)` has small order. The arithmetic is that of solana-ed25519, a
//! fork of curve25519-dalek that interleaves two decompressions. Its own verifiers reject encodings
//! that ZIP-215 accepts.

use std::collections::HashMap;

use sha2::{Digest, Sha512};
use solana_ed25519::constants::ED25519_BASEPOINT_POINT;
use solana_ed25519::edwards::CompressedEdwardsY;
use solana_ed25519::traits::VartimeMultiscalarMul;
use solana_ed25519::{EdwardsPoint, Scalar};

use super::{NAMESPACE, SignatureClaim};

/// A batch with an invalid signature passes with probability 2^-63 per verifier. A 64th bit would
/// carry into a ninth signed digit, which costs a point addition.
const RANDOMIZER_BITS: u32 = 63;

/// Like [`super::verify_batch`], but never uses AVX-512.
pub fn verify_batch_without_ifma(claims: &[SignatureClaim]) -> bool {
    sum_equations(claims).is_some_and(|sum| sum.is_small_order())
}

/// Returns `None` if a scalar is not canonical or an encoding is not a curve point.
fn sum_equations(claims: &[SignatureClaim]) -> Option<EdwardsPoint> {
    let mut terms = Vec::with_capacity(2 * claims.len());
    let mut key_scalars = HashMap::with_capacity(claims.len());
    let mut base_scalar = Scalar::ZERO;
    for claim in claims {
        let halves = claim.signature.0.as_chunks().0;
        let response = Scalar::from_canonical_bytes(halves[1]).into_option()?;
        let randomizer = Scalar::from(rand::random_range(1..=1_u64 << RANDOMIZER_BITS));
        base_scalar -= randomizer * response;
        *key_scalars.entry(claim.public_key.0).or_default() +=
            randomizer * compute_challenge(&halves[0], claim);
        terms.push((halves[0], randomizer));
    }
    terms.extend(key_scalars);

    let (pairs, remainder) = terms.as_chunks();
    let mut points = Vec::with_capacity(terms.len() + 1);
    for [(first, _), (second, _)] in pairs {
        let (first, second) = (CompressedEdwardsY(*first), CompressedEdwardsY(*second));
        points.extend(<[_; 2]>::from(CompressedEdwardsY::decompress_pair(&first, &second)?));
    }
    for (encoding, _) in remainder {
        points.push(CompressedEdwardsY(*encoding).decompress()?);
    }
    points.push(ED25519_BASEPOINT_POINT);
    let scalars = terms.iter().map(|(_, scalar)| scalar).chain([&base_scalar]);
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, &points))
}

pub(super) fn compute_challenge(commitment: &[u8; 32], claim: &SignatureClaim) -> Scalar {
    let hasher = Sha512::new_with_prefix(commitment).chain_update(claim.public_key.0);
    let hasher = hasher.chain_update([NAMESPACE.len() as u8]).chain_update(NAMESPACE);
    Scalar::from_bytes_mod_order_wide(&hasher.chain_update(claim.digest.0).finalize().into())
}
