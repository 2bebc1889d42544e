//! Ed25519 signatures of accounts and of validators' network keys.
//!
//! The signed message is `0x06 || "basalt" || digest`. Single and batch verification both follow
//! ZIP-215, so they accept the same signatures. CPUs with AVX-512 IFMA use commonware's
//! implementation, which is slow on all others. Those use the `portable` module. Secret keys
//! are handled by ed25519-zebra alone.

#[cfg(test)]
mod arithmetic_tests;
mod curve;
mod portable;
mod root_cache;

use std::fmt;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as commonware;
use commonware_parallel::Sequential;
use curve25519_dalek::edwards::CompressedEdwardsY;
pub use portable::{
    SignatureHint, build_message, compute_hints, verify_batch_without_ifma, verify_with_zebra,
};

use crate::Hash;

const NAMESPACE: &[u8] = b"basalt";
/// Below this many claims, commonware builds a table of 11 kB for each, or is slower than that method.
const MIN_UNDIVIDED_CLAIM_COUNT: usize = 256;
/// The table of this many claims fits into the L2 cache, and needs no new mapping with its page faults.
const MAX_TABLE_CLAIM_COUNT: usize = 64;

define_byte_array! {
    /// An Ed25519 public key.
    PublicKey, 32
}
define_byte_array! {
    /// An Ed25519 signature.
    Signature, 64
}

/// An Ed25519 secret key.
#[derive(Clone)]
pub struct SecretKey(ed25519_zebra::SigningKey);

impl SecretKey {
    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self((*seed).into())
    }

    /// Returns the matching public key.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(ed25519_zebra::VerificationKey::from(&self.0).into())
    }

    /// Signs `digest` deterministically.
    pub fn sign(&self, digest: &Hash) -> Signature {
        self.sign_message(&build_message(digest))
    }

    /// Signs the whole `message`, which [`build_message`] derives from a digest.
    pub fn sign_message(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(public_key={})", self.get_public_key())
    }
}

impl PublicKey {
    /// Returns whether `signature` is this key's signature of `digest`.
    pub fn verify(&self, digest: &Hash, signature: &Signature) -> bool {
        verify_batch(&[SignatureClaim {
            public_key: *self,
            digest: *digest,
            signature: *signature,
        }])
    }

    /// Returns whether this key may control an account. Nobody can sign for bytes that are not a
    /// curve point, and under ZIP-215 anybody can sign for a point of small order.
    pub fn is_usable(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }

    /// Holds for the public key of every secret key, but for only 1 in 16 random values.
    pub fn has_prime_order(&self) -> bool {
        let point = CompressedEdwardsY(self.0).decompress();
        point.is_some_and(|point| !point.is_small_order() && point.is_torsion_free())
    }
}

/// The claim that `signature` is `public_key`'s signature of `digest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub struct SignatureClaim {
    pub public_key: PublicKey,
    pub digest: Hash,
    pub signature: Signature,
}

/// Returns whether all `claims` hold.
pub fn verify_batch(claims: &[SignatureClaim]) -> bool {
    verify_hinted_batch(claims, &[])
}

/// Like [`verify_batch`], with untrusted `hints` for the first claims.
pub fn verify_hinted_batch(claims: &[SignatureClaim], hints: &[SignatureHint]) -> bool {
    if has_ifma() {
        claims.chunks(choose_batch_size(claims.len())).all(verify_with_commonware)
    } else {
        verify_batch_without_ifma(claims, hints)
    }
}

/// Returns the size of the batches in which commonware verifies `claim_count` claims fastest.
fn choose_batch_size(claim_count: usize) -> usize {
    match claim_count {
        0 => 1,
        1..MIN_UNDIVIDED_CLAIM_COUNT => {
            claim_count.div_ceil(claim_count.div_ceil(MAX_TABLE_CLAIM_COUNT))
        }
        _ => claim_count,
    }
}

/// Returns the indexes of the `items` that fail `verify`, a batch check, by bisection.
pub fn find_invalid_indexes<T>(items: &[T], verify: &impl Fn(&[T]) -> bool) -> Vec<usize> {
    if items.is_empty() || verify(items) {
        return Vec::new();
    }
    if items.len() == 1 {
        return vec![0];
    }
    let (left, right) = items.split_at(items.len() / 2);
    let mut indexes = find_invalid_indexes(left, verify);
    indexes.extend(find_invalid_indexes(right, verify).iter().map(|index| index + left.len()));
    indexes
}

/// Returns whether this CPU runs the AVX-512 IFMA implementation.
pub fn has_ifma() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

fn convert_bytes<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("decoding checks only the length")
}

fn verify_with_commonware(claims: &[SignatureClaim]) -> bool {
    let items: Vec<(commonware::VerifyingKey, commonware::Signature, Hash)> = claims
        .iter()
        .map(|claim| {
            (convert_bytes(&claim.public_key.0), convert_bytes(&claim.signature.0), claim.digest)
        })
        .collect();
    // A batch has a fixed cost of about three single verifications.
    if items.len() <= 3 {
        return items
            .iter()
            .all(|(key, signature, digest)| key.verify(NAMESPACE, &digest.0, signature));
    }
    commonware::VerifyingKey::verify_batch(
        &mut rand::rng(),
        &items,
        |_, (public_key, signature, digest)| BatchEntry {
            namespace: NAMESPACE,
            message: &digest.0,
            public_key,
            signature,
        },
        &Sequential,
    )
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
    use proptest::proptest;
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    fn build_claims(count: u8) -> Vec<SignatureClaim> {
        let build_claim = |seed| {
            let (key, digest) = (SecretKey::from_seed(&[seed; 32]), Hash([!seed; 32]));
            SignatureClaim {
                public_key: key.get_public_key(),
                digest,
                signature: key.sign(&digest),
            }
        };
        (0..count).map(build_claim).collect()
    }

    fn assert_batch_verdict(claims: &[SignatureClaim], expected: bool) {
        assert_eq!(verify_with_commonware(claims), expected, "commonware, {claims:?}");
        assert_eq!(verify_with_zebra(claims), expected, "zebra, {claims:?}");
        let hints = compute_hints(claims);
        for hints in [&[], &hints[..], &hints[1..]] {
            assert_eq!(verify_batch_without_ifma(claims, hints), expected, "portable, {claims:?}");
        }
    }

    fn assert_verdict(claim: SignatureClaim, expected: bool) {
        let claim_count = portable::MIN_BUCKETED_CLAIM_COUNT;
        for mut claims in [Vec::new(), vec![claim; claim_count], build_claims(claim_count as u8)] {
            claims.push(claim);
            assert_batch_verdict(&claims, expected);
        }
    }

    /// Signs with the `encodings` of `R` and `A`, whose components of prime order have the discrete
    /// logarithms `nonce` and `secret`.
    fn sign_with_points(encodings: [[u8; 32]; 2], [nonce, secret]: [Scalar; 2]) -> SignatureClaim {
        let signature = Signature(encodings.concat().try_into().unwrap());
        let mut claim = SignatureClaim {
            public_key: PublicKey(encodings[1]),
            digest: Hash([1; 32]),
            signature,
        };
        let challenge = Scalar::from_bytes_mod_order(portable::compute_challenge(&claim).encode());
        claim.signature.0[32..].copy_from_slice((nonce + challenge * secret).as_bytes());
        claim
    }

    #[test]
    fn divides_only_batches_whose_table_would_exceed_the_cache() {
        let sizes = [0, 64, 65, 130, 255, 256, 5000].map(choose_batch_size);
        assert_eq!(sizes, [1, 64, 33, 44, 64, 256, 5000]);
    }

    #[test]
    fn rejects_an_invalid_claim_at_any_index_of_a_divided_batch() {
        let claims = build_claims(130);
        assert!(verify_batch(&claims));
        for index in [0, 43, 44, 88, 129] {
            let mut claims = claims.clone();
            claims[index].digest.0[0] ^= 1;
            assert!(!verify_batch(&claims), "index={index}");
        }
    }

    #[test]
    fn all_implementations_accept_points_of_mixed_order() {
        let (secret, nonce) = (Scalar::from(5_u8), Scalar::from(7_u8));
        for key_torsion in EIGHT_TORSION {
            for commitment_torsion in EIGHT_TORSION {
                let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
                let commitment = (EdwardsPoint::mul_base(&nonce) + commitment_torsion).compress().0;
                assert_verdict(sign_with_points([commitment, key], [nonce, secret]), true);
            }
        }
    }

    #[test]
    fn all_implementations_reject_a_batch_whose_errors_cancel() {
        for key_count in [2, 200] {
            let mut claims = build_claims(key_count).repeat(2);
            assert_batch_verdict(&claims, true);
            for (index, error) in [(0, Scalar::ONE), (usize::from(key_count), -Scalar::ONE)] {
                let response = &mut claims[index].signature.0.as_chunks_mut().0[1];
                *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
            }
            assert_batch_verdict(&claims, false);
        }
    }

    fn list_small_order_encodings() -> Vec<[u8; 32]> {
        let mut encodings: Vec<[u8; 32]> =
            EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
        // The non-canonical y coordinates p and p + 1.
        for low_byte in [0xed, 0xee] {
            let mut bytes = [0xff; 32];
            (bytes[0], bytes[31]) = (low_byte, 0x7f);
            encodings.push(bytes);
        }
        for mut bytes in encodings.clone() {
            bytes[31] ^= 0x80;
            encodings.push(bytes);
        }
        encodings.sort();
        encodings.dedup();
        encodings
    }

    /// Returns a valid claim whose points have small, mixed or prime order, and may recur.
    fn generate_claim(rng: &mut StdRng, small_order_encodings: &[[u8; 32]]) -> SignatureClaim {
        let scalars = [(); 2].map(|()| {
            Scalar::from(if rng.random() { rng.random::<u128>() } else { rng.random_range(0..3) })
        });
        let encodings = scalars.map(|scalar| {
            if scalar == Scalar::ZERO {
                return *small_order_encodings.choose(rng).unwrap();
            }
            (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION.choose(rng).unwrap()).compress().0
        });
        sign_with_points(encodings, scalars)
    }

    #[test]
    fn all_implementations_agree_on_mixed_batches_of_many_sizes() {
        let (mut rng, encodings) = (StdRng::seed_from_u64(1), list_small_order_encodings());
        let large_counts = [128, 256, 512, 1024, 4096].map(|count| count - 1..=count + 1);
        for claim_count in (1..=70).chain(large_counts.into_iter().flatten()) {
            let claims =
                Vec::from_iter((0..claim_count).map(|_| generate_claim(&mut rng, &encodings)));
            assert_batch_verdict(&claims, true);
            let hints = compute_hints(&claims);
            for index in [0, rng.random_range(0..claim_count), claim_count - 1] {
                let mut claims = claims.clone();
                // Bit 255 is the parity of `R`, so that the hint solves the equation with the wrong sign.
                let bit_index = if rng.random() { 255 } else { rng.random_range(0..512) };
                claims[index].signature.0[bit_index / 8] ^= 1 << (bit_index % 8);
                let expected = verify_with_commonware(&claims[index..=index]);
                assert_batch_verdict(&claims, expected);
                assert_eq!(verify_batch_without_ifma(&claims, &hints), expected, "{claims:?}");
            }
        }
    }

    #[test]
    fn all_implementations_accept_all_196_small_order_cases_of_zip_215() {
        let encodings = list_small_order_encodings();
        assert_eq!(encodings.len(), 14);
        for key in &encodings {
            assert!(!PublicKey(*key).is_usable());
            for commitment in &encodings {
                let signature = Signature([*commitment, [0; 32]].concat().try_into().unwrap());
                let public_key = PublicKey(*key);
                assert_verdict(
                    SignatureClaim { public_key, digest: Hash([1; 32]), signature },
                    true,
                );
            }
        }
    }

    #[test]
    fn all_implementations_reject_a_non_canonical_scalar() {
        let group_order: Hash =
            "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010".parse().unwrap();
        let mut claim = build_claims(1)[0];
        assert_verdict(claim, true);
        let mut carry = 0;
        for (byte, addend) in claim.signature.0[32..].iter_mut().zip(group_order.0) {
            carry += u16::from(*byte) + u16::from(addend);
            (*byte, carry) = (carry as u8, carry >> 8);
        }
        assert_verdict(claim, false);
    }

    #[test]
    fn finds_every_invalid_signature_of_a_batch() {
        let mut claims = build_claims(20);
        for index in [0, 7, 19] {
            claims[index].digest.0[0] ^= 1;
        }
        assert_eq!(find_invalid_indexes(&claims, &verify_batch), [0, 7, 19]);
    }

    proptest! {
        #[test]
        fn all_implementations_reject_a_flipped_bit(bit_index in 0..512_usize) {
            let mut claim = build_claims(1)[0];
            claim.signature.0[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_verdict(claim, false);
            let mut claim = build_claims(1)[0];
            claim.public_key.0[bit_index / 16] ^= 1 << (bit_index % 8);
            assert_verdict(claim, false);
        }
    }
}
