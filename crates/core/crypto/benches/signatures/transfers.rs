//! Ed25519 batches with distinct and with skewed senders.

use basalt_crypto::ed25519::{
    SignatureClaim, compute_hints, verify_batch, verify_batch_without_ifma, verify_with_zebra,
};
use basalt_crypto::{Hash, HashDomain, SecretKey};
use rand::RngExt;
use rand_distr::Zipf;

use crate::compare_variants;

/// The skewed workload of `scripts/benchmark`.
const ACCOUNT_COUNT: f64 = 1e7;
const SENDER_EXPONENT: f64 = 0.8;
const SHARD_COUNT: u64 = 16;

fn sign_claim(sender: u64) -> SignatureClaim {
    let key = SecretKey::from_seed(&Hash::from_value(HashDomain::DerivedKey, &sender).0);
    let digest = Hash(rand::random());
    SignatureClaim { public_key: key.get_public_key(), digest, signature: key.sign(&digest) }
}

fn measure_batch(title: &str, senders: impl Iterator<Item = u64>) {
    let claims = Vec::from_iter(senders.map(sign_claim));
    let hints = compute_hints(&claims);
    compare_variants(
        title,
        &[
            ("ed25519-zebra", &|| verify_with_zebra(&claims)),
            ("without IFMA, cached roots", &|| verify_batch_without_ifma(&claims, &[])),
            ("the same with hints", &|| verify_batch_without_ifma(&claims, &hints)),
            ("step: hints of cached roots", &|| compute_hints(&claims) == hints),
            ("verify_batch", &|| verify_batch(&claims)),
        ],
    );
}

pub fn measure_transfers() {
    measure_batch("400 distinct senders", 0..400);
    measure_batch("2000 distinct senders", 0..2000);
    let ranks = rand::rng().sample_iter(Zipf::new(ACCOUNT_COUNT, SENDER_EXPONENT).unwrap());
    let senders =
        ranks.map(|rank| rank as u64).filter(|rank| rank % SHARD_COUNT == SHARD_COUNT / 2);
    measure_batch("2000 skewed senders", senders.take(2000));
}
