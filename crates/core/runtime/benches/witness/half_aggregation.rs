//! Ed25519 half-aggregation, for comparison only: the `s` halves of all signatures become one
//! random linear combination, which saves 32 bytes per signature.

use basalt_types::ed25519::SignatureClaim;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

fn get_signature_half(claim: &SignatureClaim, index: usize) -> [u8; 32] {
    claim.signature.0.as_chunks().0[index]
}

/// Returns the challenge and the 128-bit coefficient of each claim, without reading any `s`.
fn derive_scalars(claims: &[SignatureClaim]) -> Vec<(Scalar, Scalar)> {
    let hash_claim = |claim: &SignatureClaim| -> [u8; 64] {
        let hasher = Sha512::new_with_prefix(get_signature_half(claim, 0));
        let hasher = hasher.chain_update(claim.public_key.0).chain_update(b"\x06basalt");
        hasher.chain_update(claim.digest.0).finalize().into()
    };
    let challenges: Vec<[u8; 64]> = claims.iter().map(hash_claim).collect();
    let mut coefficients = vec![[0; 16]; claims.len()];
    let mut reader = blake3::Hasher::new().update(challenges.as_flattened()).finalize_xof();
    reader.fill(coefficients.as_flattened_mut());
    let coefficients = coefficients.into_iter().map(|bytes| u128::from_le_bytes(bytes).into());
    challenges.iter().map(Scalar::from_bytes_mod_order_wide).zip(coefficients).collect()
}

pub fn aggregate_signatures(claims: &[SignatureClaim]) -> Scalar {
    let halves =
        claims.iter().map(|claim| Scalar::from_bytes_mod_order(get_signature_half(claim, 1)));
    halves.zip(derive_scalars(claims)).map(|(half, (_, coefficient))| half * coefficient).sum()
}

pub fn verify_aggregate(claims: &[SignatureClaim], aggregate: Scalar) -> bool {
    let (mut scalars, mut points) = (vec![-aggregate], vec![Some(ED25519_BASEPOINT_POINT)]);
    for (claim, (challenge, coefficient)) in claims.iter().zip(derive_scalars(claims)) {
        scalars.extend([coefficient, coefficient * challenge]);
        let compressed = [get_signature_half(claim, 0), claim.public_key.0];
        points.extend(compressed.map(|bytes| CompressedEdwardsY(bytes).decompress()));
    }
    EdwardsPoint::optional_multiscalar_mul(scalars, points).is_some_and(|sum| sum.is_small_order())
}
