//! Ed25519 batches, on which all implementations must agree whatever the hints are.

use std::sync::LazyLock;

use basalt_types::ed25519::{
    SignatureClaim, SignatureHint, compute_hints, verify_batch, verify_batch_without_ifma,
    verify_with_zebra,
};
use basalt_types::encoding::{decode, encode};
use basalt_types::{Hash, PublicKey, SecretKey, Signature};

use crate::target::Seeds;

/// The number of valid claims to append, which selects the algorithm, and two hinted claims.
type BatchInput = (u8, [(PublicKey, Signature, SignatureHint); 2]);

const DIGEST: Hash = Hash([1; 32]);

static VALID_CLAIMS: LazyLock<Vec<SignatureClaim>> = LazyLock::new(|| {
    let keys = (0..64).map(|seed| SecretKey::from_seed(&[seed; 32]));
    keys.map(|key| build_claim(key.get_public_key(), key.sign(&DIGEST))).collect()
});

fn build_claim(public_key: PublicKey, signature: Signature) -> SignatureClaim {
    SignatureClaim { public_key, digest: DIGEST, signature }
}

pub fn build_batch_seeds() -> Seeds {
    // The `y` coordinates p - 1, p and p + 1 have small order, and the parity bit is set.
    let small_order_claims = [0xec, 0xed, 0xee].map(|low_byte| {
        let (mut encoding, mut signature) = ([0xff; 32], [0; 64]);
        encoding[0] = low_byte;
        signature[..32].copy_from_slice(&encoding);
        build_claim(PublicKey(encoding), Signature(signature))
    });
    let claims = [&VALID_CLAIMS[..2], &small_order_claims].concat();
    let build_seeds = |pair: &[SignatureClaim]| {
        let hints = compute_hints(pair);
        let entries =
            [0, 1].map(|index| (pair[index].public_key, pair[index].signature, hints[index]));
        [1, 18, 50].map(|valid_count: u8| encode(&(valid_count, entries)))
    };
    claims.windows(2).flat_map(build_seeds).collect()
}

/// Compares ed25519-zebra with the portable implementation, and with the two for IFMA if the CPU has it.
pub fn check_batch(input: &[u8]) -> Option<()> {
    let (valid_count, entries): BatchInput = decode(input).ok()?;
    let mut claims = entries.map(|(key, signature, _)| build_claim(key, signature)).to_vec();
    let expected = claims.chunks(1).all(verify_with_zebra);
    claims.extend(VALID_CLAIMS.iter().take(valid_count.into()));
    assert_eq!(verify_batch(&claims), expected);
    for hints in [&[][..], &entries.map(|(_, _, hint)| hint), &compute_hints(&claims)] {
        assert_eq!(verify_batch_without_ifma(&claims, hints), expected);
    }
    expected.then_some(())
}
