//! The chunk certificates of one block, and single certificates.

use std::{hint::black_box, slice};

use basalt_crypto::bls::{AggregateScheme, BlsScheme, ShareSigner};
use basalt_crypto::{BlsSecretKey, Hash};
use blst::min_sig::{PublicKey, Signature};
use blst::{BLST_ERROR::BLST_SUCCESS, MultiPoint, blst_fp12, blst_scalar};

use crate::compare_variants;

type AggregateClaim = basalt_crypto::bls::AggregateClaim<usize>;

const SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const VALIDATOR_COUNT: usize = 800;
const CHUNK_COUNT: usize = 64;
const ENDORSER_COUNT: usize = 95;
const VOTER_COUNT: usize = 550;

struct Validators {
    secret_keys: Vec<BlsSecretKey>,
    public_keys: Vec<PublicKey>,
    scheme: BlsScheme<usize>,
}

fn decode_signatures(claims: &[AggregateClaim]) -> Vec<Signature> {
    claims.iter().map(|claim| Signature::uncompress(&claim.signature.0).unwrap()).collect()
}

impl Validators {
    fn new() -> Self {
        let secret_keys =
            Vec::from_iter((0..VALIDATOR_COUNT).map(|_| BlsSecretKey::from_seed(&rand::random())));
        let keys = secret_keys.iter().map(BlsSecretKey::get_public_key);
        let public_keys = keys.clone().map(|key| PublicKey::uncompress(&key.0).unwrap()).collect();
        Self { scheme: BlsScheme::new(keys).unwrap(), secret_keys, public_keys }
    }

    fn sign_claim(&self, signer_count: usize) -> AggregateClaim {
        let indexes =
            rand::seq::index::sample(&mut rand::rng(), VALIDATOR_COUNT, signer_count).into_vec();
        let digest = Hash(rand::random());
        let shares = indexes.iter().map(|&index| self.secret_keys[index].sign_share(&digest));
        let signature = self.scheme.aggregate_shares(&Vec::from_iter(shares)).unwrap();
        let signers = indexes.to_vec();
        AggregateClaim { digest, signers, signature }
    }

    fn sum_keys(&self, claims: &[AggregateClaim]) -> Vec<PublicKey> {
        Vec::from_iter(claims.iter().map(|claim| {
            let keys = claim.signers.iter().map(|signer| self.public_keys[*signer]);
            Vec::from_iter(keys).add().to_public_key()
        }))
    }

    /// blst's own batch check, with one scalar multiplication per signature and no cached sums.
    fn verify_with_blst(&self, claims: &[AggregateClaim]) -> bool {
        let result = Signature::verify_multiple_aggregate_signatures(
            &Vec::from_iter(claims.iter().map(|claim| &claim.digest.0[..])),
            SUITE,
            &Vec::from_iter(&self.sum_keys(claims)),
            false,
            &Vec::from_iter(&decode_signatures(claims)),
            true,
            &Vec::from_iter(claims.iter().map(|_| blst_scalar { b: rand::random() })),
            64,
        );
        result == BLST_SUCCESS
    }

    /// Verifies `sum`, the sum of the signatures of `claims`, without cached sums of keys.
    fn verify_sum(&self, claims: &[AggregateClaim], sum: Signature) -> bool {
        let digests = Vec::from_iter(claims.iter().map(|claim| &claim.digest.0[..]));
        let keys = self.sum_keys(claims);
        sum.aggregate_verify(true, &digests, SUITE, &Vec::from_iter(&keys), false) == BLST_SUCCESS
    }
}

pub fn measure_certificates() {
    let validators = Validators::new();
    let claims = Vec::from_iter((0..CHUNK_COUNT).map(|_| validators.sign_claim(ENDORSER_COUNT)));
    let sum_signatures = || decode_signatures(&claims).add().to_signature();
    let (signatures, sum) = (decode_signatures(&claims), sum_signatures());
    let g1_points = Vec::from_iter(signatures.iter().map(|&signature| signature.into()));
    let g2_points = Vec::from_iter(validators.sum_keys(&claims).into_iter().map(Into::into));
    let run_miller_loops = |shared_count| {
        let mut groups = g2_points.chunks(shared_count).zip(g1_points.chunks(shared_count));
        groups.all(|(keys, points)| blst_fp12::miller_loop_n(keys, points) != blst_fp12::default())
    };
    compare_variants(
        &format!("{CHUNK_COUNT} certificates of {ENDORSER_COUNT} signers"),
        &[
            ("blst batch", &|| validators.verify_with_blst(&claims)),
            ("summed by the verifier", &|| validators.verify_sum(&claims, sum_signatures())),
            ("summed by the proposer", &|| validators.verify_sum(&claims, sum)),
            ("verify_claims", &|| validators.scheme.verify_claims(&claims)),
            ("verify_summed_claims", &|| validators.scheme.verify_summed_claims(&claims, &[])),
            ("step: uncached key sums", &|| !black_box(validators.sum_keys(&claims)).is_empty()),
            ("step: subgroup checks", &|| signatures.validate().is_ok()),
            ("step: separate Miller loops", &|| run_miller_loops(1)),
            ("step: Miller loops shared by 8", &|| run_miller_loops(8)),
            ("step: Miller loops shared by 16", &|| run_miller_loops(16)),
        ],
    );
    for claim in [ENDORSER_COUNT, VOTER_COUNT].map(|count| validators.sign_claim(count)) {
        compare_variants(
            &format!("1 certificate of {} signers", claim.signers.len()),
            &[
                ("blst batch", &|| validators.verify_with_blst(slice::from_ref(&claim))),
                ("verify_claims", &|| validators.scheme.verify_claims(slice::from_ref(&claim))),
            ],
        );
    }
}
