//! Aggregate BLS12-381 signatures of validators: signatures in G1, keys in G2, with proofs of
//! possession.

mod key_table;

use std::{marker::PhantomData, sync::Arc};

use blst::{
    BLST_ERROR::BLST_SUCCESS, MultiPoint, Pairing, blst_p1_affine, blst_p2_affine, min_sig,
};

use self::key_table::KeyTable;
use crate::Hash;

const SIGNATURE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// A batch with an invalid signature passes with probability 2^-64 per verifier.
const RANDOMIZER_BITS: usize = 64;

define_byte_array! {
    /// A compressed BLS public key.
    BlsPublicKey, 96
}
define_byte_array! {
    /// A compressed BLS signature of one or more signers.
    BlsSignature, 48
}
define_byte_array! {
    /// One validator's signature on its way to an aggregator. It is uncompressed, which saves the
    /// aggregator a square root per signer.
    SignatureShare, 96
}

/// The claim that `signature` aggregates the signatures of `digest` by exactly `signers`.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct AggregateClaim<Signer> {
    pub digest: Hash,
    pub signers: Vec<Signer>,
    pub signature: BlsSignature,
}

/// Signs for one validator. The simulator substitutes a cheaper scheme for BLS.
pub trait ShareSigner: Send + Sync {
    /// Returns the validator's unique signature of `digest`.
    fn sign_share(&self, digest: &Hash) -> SignatureShare;
}

/// Aggregates and verifies the signatures of one validator set.
pub trait AggregateScheme: Send + Sync {
    /// Identifies a member of the set.
    type Signer;

    /// Returns the same scheme for the set with `public_keys`. If one is malformed, no claim holds.
    fn replace_keys(
        &self,
        public_keys: &[BlsPublicKey],
    ) -> Arc<dyn AggregateScheme<Signer = Self::Signer>>;

    /// Returns whether `proof` proves possession of `public_key`.
    fn verify_possession(&self, public_key: &BlsPublicKey, proof: &BlsSignature) -> bool {
        public_key.verify_possession(proof)
    }

    /// Sums `shares` without verifying them. Returns `None` if there is none or one is malformed.
    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<BlsSignature>;

    /// Returns whether all `claims` hold. A claim without signers or with an unknown one fails.
    fn verify_claims(&self, claims: &[AggregateClaim<Self::Signer>]) -> bool;

    /// Returns whether all `separate_claims` hold and the signers of each of `summed_claims` signed
    /// its digest. A scheme may check only the sum of the signatures of `summed_claims`, so the
    /// caller must not use one of those signatures alone.
    fn verify_summed_claims(
        &self,
        summed_claims: &[AggregateClaim<Self::Signer>],
        separate_claims: &[AggregateClaim<Self::Signer>],
    ) -> bool {
        self.verify_claims(summed_claims) && self.verify_claims(separate_claims)
    }
}

/// A BLS secret key.
#[derive(Clone)]
pub struct BlsSecretKey(min_sig::SecretKey);

impl BlsSecretKey {
    /// Derives a key from 32 bytes of key material.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(min_sig::SecretKey::key_gen(seed, &[]).expect("32 bytes of key material suffice"))
    }

    /// Returns the matching public key.
    pub fn get_public_key(&self) -> BlsPublicKey {
        BlsPublicKey(self.0.sk_to_pk().compress())
    }

    /// Signs the public key, which rules out rogue-key attacks on aggregates.
    pub fn prove_possession(&self) -> BlsSignature {
        BlsSignature(self.0.sign(&self.get_public_key().0, POSSESSION_SUITE, &[]).compress())
    }
}

impl ShareSigner for BlsSecretKey {
    fn sign_share(&self, digest: &Hash) -> SignatureShare {
        SignatureShare(self.0.sign(&digest.0, SIGNATURE_SUITE, &[]).serialize())
    }
}

impl BlsPublicKey {
    /// Returns whether the key is a valid group element and `proof` proves its possession.
    pub fn verify_possession(&self, proof: &BlsSignature) -> bool {
        let key = min_sig::PublicKey::uncompress(&self.0);
        let (Ok(key), Ok(proof)) = (key, min_sig::Signature::uncompress(&proof.0)) else {
            return false;
        };
        proof.verify(true, &self.0, POSSESSION_SUITE, &[], &key, true) == BLST_SUCCESS
    }
}

/// BLS over the decompressed keys of a validator set. A `Signer` converts to the index of its key.
pub struct BlsScheme<Signer> {
    keys: KeyTable,
    signer_type: PhantomData<fn(Signer)>,
}

impl<Signer: Copy + Into<usize>> BlsScheme<Signer> {
    /// Decompresses `public_keys`, or returns the index of a malformed key. Proofs of
    /// possession are checked when the genesis is assembled, not here.
    pub fn new(public_keys: impl Iterator<Item = BlsPublicKey>) -> Result<Self, usize> {
        let public_keys = public_keys
            .enumerate()
            .map(|(index, key)| min_sig::PublicKey::uncompress(&key.0).map_err(|_| index))
            .collect::<Result<_, _>>()?;
        Ok(Self { keys: KeyTable::new(public_keys), signer_type: PhantomData })
    }

    /// Adds the pairing of the digest and the signers of `claim`, raised to the little-endian
    /// `randomizer` unless that is empty.
    fn add_signers(
        &self,
        pairing: &mut Pairing,
        claim: &AggregateClaim<Signer>,
        randomizer: &[u8],
    ) -> Option<()> {
        let key = blst_p2_affine::from(self.keys.sum_keys(&claim.signers)?);
        let (digest, bit_count) = (&claim.digest.0, 8 * randomizer.len());
        // blst takes an argument of any other type, such as `()`, as an absent point.
        let result =
            pairing.mul_n_aggregate(&key, false, &(), false, randomizer, bit_count, digest, &[]);
        (result == BLST_SUCCESS).then_some(())
    }

    /// Adds the signers of all claims, of which one must be summed, to `pairing`. Returns the
    /// matching combination of their signatures, or `None` if a claim is malformed.
    fn combine_claims(
        &self,
        pairing: &mut Pairing,
        summed_claims: &[AggregateClaim<Signer>],
        separate_claims: &[AggregateClaim<Signer>],
    ) -> Option<min_sig::Signature> {
        let mut combination = decode_signatures(summed_claims)?.add();
        combination.validate().ok()?;
        summed_claims.iter().try_for_each(|claim| self.add_signers(pairing, claim, &[]))?;
        if !separate_claims.is_empty() {
            // The cofactor is a multiple of 3, so one subgroup check of the random combination
            // would miss a point outside the subgroup in a third of the attempts.
            let signatures = decode_signatures(separate_claims)?;
            signatures.validate().ok()?;
            let randomizers = Vec::from_iter(separate_claims.iter().map(|_| draw_randomizer()));
            for (claim, randomizer) in separate_claims.iter().zip(&randomizers) {
                self.add_signers(pairing, claim, randomizer)?;
            }
            combination
                .add_aggregate(&signatures.mult(randomizers.as_flattened(), RANDOMIZER_BITS));
        }
        Some(combination.to_signature())
    }
}

impl<Signer: Copy + Into<usize> + 'static> AggregateScheme for BlsScheme<Signer> {
    type Signer = Signer;

    fn replace_keys(
        &self,
        public_keys: &[BlsPublicKey],
    ) -> Arc<dyn AggregateScheme<Signer = Signer>> {
        let create_empty = |_| Self { keys: KeyTable::new(Vec::new()), signer_type: PhantomData };
        Arc::new(Self::new(public_keys.iter().copied()).unwrap_or_else(create_empty))
    }

    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<BlsSignature> {
        let decode_share = |share: &SignatureShare| min_sig::Signature::deserialize(&share.0).ok();
        let points: Vec<_> = shares.iter().map(decode_share).collect::<Option<_>>()?;
        (!points.is_empty()).then(|| BlsSignature(points.add().to_signature().compress()))
    }

    fn verify_claims(&self, claims: &[AggregateClaim<Signer>]) -> bool {
        // A sum of one claim is exact, and saves that claim its randomizer.
        claims.is_empty() || self.verify_summed_claims(&claims[..1], &claims[1..])
    }

    fn verify_summed_claims(
        &self,
        summed_claims: &[AggregateClaim<Signer>],
        separate_claims: &[AggregateClaim<Signer>],
    ) -> bool {
        if summed_claims.is_empty() {
            return self.verify_claims(separate_claims);
        }
        let mut pairing = Pairing::new(true, SIGNATURE_SUITE);
        self.combine_claims(&mut pairing, summed_claims, separate_claims).is_some_and(|signature| {
            let mut signature_pairing = Default::default();
            Pairing::aggregated(&mut signature_pairing, &blst_p1_affine::from(signature));
            pairing.commit();
            pairing.finalverify(Some(&signature_pairing))
        })
    }
}

fn decode_signatures<Signer>(claims: &[AggregateClaim<Signer>]) -> Option<Vec<min_sig::Signature>> {
    claims.iter().map(|claim| min_sig::Signature::uncompress(&claim.signature.0).ok()).collect()
}

fn draw_randomizer() -> [u8; RANDOMIZER_BITS / 8] {
    rand::random::<u64>().max(1).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    type AggregateClaim = super::AggregateClaim<u16>;

    fn build_keys() -> (Vec<BlsSecretKey>, BlsScheme<u16>) {
        let keys: Vec<_> = (0..4).map(|seed| BlsSecretKey::from_seed(&[seed; 32])).collect();
        let scheme = BlsScheme::new(keys.iter().map(BlsSecretKey::get_public_key)).unwrap();
        (keys, scheme)
    }

    fn build_claim(digest: Hash, signers: &[u16]) -> AggregateClaim {
        let (keys, scheme) = build_keys();
        let shares: Vec<_> =
            signers.iter().map(|&id| keys[id as usize].sign_share(&digest)).collect();
        let signature = scheme.aggregate_shares(&shares).unwrap();
        AggregateClaim { digest, signers: signers.to_vec(), signature }
    }

    #[test]
    fn accepts_only_the_exact_signer_set() {
        let (_, scheme) = build_keys();
        let claim = build_claim(Hash([1; 32]), &[0, 2]);
        assert!(scheme.verify_claims(std::slice::from_ref(&claim)));
        for signers in [vec![], vec![0], vec![0, 1, 2], vec![0, 2, 9]] {
            assert!(!scheme.verify_claims(&[AggregateClaim { signers, ..claim.clone() }]));
        }
    }

    #[test]
    fn rejects_a_batch_whose_errors_cancel() {
        let (_, scheme) = build_keys();
        let mut first = build_claim(Hash([1; 32]), &[0, 1]);
        let mut second = build_claim(Hash([2; 32]), &[2, 3]);
        assert!(scheme.verify_claims(&[first.clone(), second.clone()]));
        std::mem::swap(&mut first.signature, &mut second.signature);
        assert!(!scheme.verify_claims(&[first, second]));
    }

    fn build_claims() -> Vec<AggregateClaim> {
        (0..3).map(|index| build_claim(Hash([index as u8; 32]), &[index, 3])).collect()
    }

    fn add_point(claim: &mut AggregateClaim, point: BlsSignature) {
        let decode = |point: BlsSignature| min_sig::Signature::uncompress(&point.0).unwrap();
        claim.signature.0 = [claim.signature, point].map(decode).add().to_signature().compress();
    }

    fn negate_point(mut point: BlsSignature) -> BlsSignature {
        point.0[0] ^= 0x20;
        point
    }

    /// Returns a point whose order divides the cofactor. It does not affect a pairing.
    fn build_torsion_point() -> BlsSignature {
        let mut group_order: Hash =
            "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001".parse().unwrap();
        group_order.0.reverse();
        let point = (0x80..0x9a).find_map(|byte| min_sig::Signature::uncompress(&[byte; 48]).ok());
        // For a single point, blst uses an endomorphism that is valid only in the subgroup.
        BlsSignature(
            [point.unwrap(); 2].mult(&group_order.0.repeat(2), 255).to_signature().compress(),
        )
    }

    #[test]
    fn rejects_one_forged_claim_among_summed_and_separate_claims() {
        let (_, scheme) = build_keys();
        let forgeries: [fn(&mut AggregateClaim); 6] = [
            |claim| claim.digest.0[0] ^= 0x80,
            |claim| claim.signers.clear(),
            |claim| claim.signature = build_claim(claim.digest, &[3]).signature,
            |claim| claim.signature.0 = [0xff; 48],
            |claim| add_point(claim, negate_point(claim.signature)),
            |claim| add_point(claim, build_torsion_point()),
        ];
        for summed_count in 0..=3 {
            let verify = |claims: &[AggregateClaim]| {
                scheme.verify_summed_claims(&claims[..summed_count], &claims[summed_count..])
            };
            assert!(verify(&build_claims()));
            for (forgery_index, forge_claim) in forgeries.iter().enumerate() {
                for index in 0..3 {
                    let mut claims = build_claims();
                    forge_claim(&mut claims[index]);
                    assert!(!verify(&claims), "{:?}", (summed_count, forgery_index, index));
                }
            }
        }
    }

    #[test]
    fn accepts_errors_that_cancel_only_between_summed_claims() {
        let (_, scheme) = build_keys();
        for error in [build_claim(Hash([9; 32]), &[0]).signature, build_torsion_point()] {
            for (first, second) in [(0, 1), (0, 2), (1, 2)] {
                let mut claims = build_claims();
                add_point(&mut claims[first], error);
                add_point(&mut claims[second], negate_point(error));
                for summed_count in 0..=3 {
                    let (summed, separate) = claims.split_at(summed_count);
                    let is_valid = scheme.verify_summed_claims(summed, separate);
                    assert_eq!(
                        is_valid,
                        second < summed_count,
                        "{first}, {second}, {summed_count}"
                    );
                }
            }
        }
    }

    #[test]
    fn rejects_the_possession_proof_of_another_key() {
        let (keys, _) = build_keys();
        assert!(keys[0].get_public_key().verify_possession(&keys[0].prove_possession()));
        assert!(!keys[0].get_public_key().verify_possession(&keys[1].prove_possession()));
    }
}
