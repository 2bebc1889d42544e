//! ZIP-215 batch verification for CPUs without AVX-512 IFMA.
//!
//! With a secret random `z` for each signature `(R, s)` of key `A` and challenge `k`, the batch is
//! valid if `sum(z R + z k A - z s B)` has small order. `z` has 64 bits, so a batch with an invalid
//! signature passes with probability 2^-64 per verifier.

use std::{collections::HashMap, sync::LazyLock};

use crrl::ed25519::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use sha2::{Digest, Sha512};

use super::curve::{Term, decompress_points, sum_terms};
use super::{NAMESPACE, SignatureClaim, root_cache::RootCache};
use crate::Hash;

/// ed25519-zebra is faster for fewer claims than this.
pub(super) const MIN_BUCKETED_CLAIM_COUNT: usize = 20;

static ROOT_CACHE: LazyLock<RootCache> = LazyLock::new(RootCache::new);

/// The `x` coordinates of the points `R` and `A` of a claim, which halve the time to verify it
/// without AVX-512 IFMA. A wrong hint saves no time and never changes a verdict.
pub type SignatureHint = [[u8; 32]; 2];

/// The distinct points of a batch.
struct PointList {
    /// Encodings with their hints: the `R` of each claim, and then each distinct key.
    inputs: Vec<([u8; 32], [u8; 32])>,
    /// For each claim, the index of its key in `inputs`.
    key_indexes: Vec<usize>,
}

impl PointList {
    fn new(claims: &[SignatureClaim], hints: &[SignatureHint]) -> Self {
        let hinted_claims =
            claims.iter().zip(hints.iter().copied().chain(std::iter::repeat([[0; 32]; 2])));
        let mut inputs = Vec::with_capacity(2 * claims.len() + 1);
        inputs.extend(hinted_claims.clone().map(|(claim, hint)| (get_halves(claim)[0], hint[0])));
        let mut known_keys = HashMap::with_capacity(claims.len());
        let key_indexes = Vec::from_iter(hinted_claims.map(|(claim, hint)| {
            *known_keys.entry(&claim.public_key).or_insert_with(|| {
                inputs.push((claim.public_key.0, hint[1]));
                inputs.len() - 1
            })
        }));
        Self { inputs, key_indexes }
    }
}

/// Returns the encodings of `R` and `s`.
fn get_halves(claim: &SignatureClaim) -> &[[u8; 32]] {
    claim.signature.0.as_chunks().0
}

/// Returns the hint of each of `claims`.
pub fn compute_hints(claims: &[SignatureClaim]) -> Vec<SignatureHint> {
    let PointList { inputs, key_indexes } = PointList::new(claims, &[]);
    let points = decompress_points(&inputs, &ROOT_CACHE);
    let encode_x = |index: usize| points[index].map_or([0; 32], |point| point.encode_x());
    (0..).zip(key_indexes).map(|(index, key_index)| [index, key_index].map(encode_x)).collect()
}

/// Like [`super::verify_hinted_batch`], but never uses AVX-512.
pub fn verify_batch_without_ifma(claims: &[SignatureClaim], hints: &[SignatureHint]) -> bool {
    if claims.len() < MIN_BUCKETED_CLAIM_COUNT {
        return verify_with_zebra(claims);
    }
    build_terms(claims, hints).is_some_and(|terms| sum_terms(&terms).has_small_order())
}

/// Like [`super::verify_batch`], but always uses ed25519-zebra.
pub fn verify_with_zebra(claims: &[SignatureClaim]) -> bool {
    // A batch of one takes a quarter longer.
    if let [SignatureClaim { public_key, digest, signature }] = claims {
        return ed25519_zebra::VerificationKey::try_from(public_key.0)
            .and_then(|key| key.verify(&signature.0.into(), &build_message(digest)))
            .is_ok();
    }
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for claim in claims {
        verifier.queue((
            claim.public_key.0.into(),
            claim.signature.0.into(),
            &build_message(&claim.digest),
        ));
    }
    verifier.verify(rand::rng()).is_ok()
}

/// Returns `None` if an `s` is not canonical or an encoding is not a curve point.
fn build_terms(claims: &[SignatureClaim], hints: &[SignatureHint]) -> Option<Vec<Term>> {
    let PointList { mut inputs, key_indexes } = PointList::new(claims, hints);
    let base_index = inputs.len();
    inputs.push((ED25519_BASEPOINT_COMPRESSED.0, [0; 32]));
    let mut scalars = vec![Scalar::ZERO; inputs.len()];
    for (index, (claim, key_index)) in claims.iter().zip(key_indexes).enumerate() {
        let randomizer = Scalar::from_u64(rand::random());
        scalars[index] = randomizer;
        scalars[key_index] += randomizer * compute_challenge(claim);
        scalars[base_index] -= randomizer * Scalar::decode(&get_halves(claim)[1])?;
    }
    let mut terms = Vec::with_capacity(inputs.len());
    for (point, scalar) in decompress_points(&inputs, &ROOT_CACHE).into_iter().zip(scalars) {
        terms.push(Term::new(point?, scalar));
    }
    Some(terms)
}

/// Returns the message that a signature of `digest` signs.
pub fn build_message(digest: &Hash) -> Vec<u8> {
    [&[NAMESPACE.len() as u8], NAMESPACE, &digest.0].concat()
}

pub(super) fn compute_challenge(claim: &SignatureClaim) -> Scalar {
    let hasher = Sha512::new_with_prefix(get_halves(claim)[0]).chain_update(claim.public_key.0);
    Scalar::decode_reduce(&hasher.chain_update(build_message(&claim.digest)).finalize())
}
