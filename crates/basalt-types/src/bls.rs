//! Aggregate BLS12-381 signatures of validators: signatures in G1, keys in G2, with proofs of
//! possession.

use blst::{BLST_ERROR::BLST_SUCCESS, MultiPoint, blst_scalar, min_sig};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Bitmap, Hash, ValidatorId};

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

/// The sum of several validators' signatures of one statement.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AggregateSignature {
    /// Indexes into the committee's member list for a chunk, and validator ids otherwise.
    pub signers: Bitmap,
    /// The aggregate.
    pub signature: BlsSignature,
}

/// The claim that `signature` aggregates the signatures of `digest` by exactly `signers`.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct AggregateClaim {
    pub digest: Hash,
    pub signers: Vec<ValidatorId>,
    pub signature: BlsSignature,
}

/// Signs for one validator. The simulator substitutes a cheaper scheme for BLS.
pub trait ShareSigner: Send + Sync {
    /// Returns the validator's unique signature of `digest`.
    fn sign_share(&self, digest: &Hash) -> SignatureShare;
}

/// Aggregates and verifies the signatures of one validator set.
pub trait AggregateScheme: Send + Sync {
    /// Sums `shares` without verifying them. Returns `None` if there is none or one is malformed.
    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<BlsSignature>;

    /// Returns whether all `claims` hold. A claim without signers or with an unknown one fails.
    fn verify_claims(&self, claims: &[AggregateClaim]) -> bool;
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

/// BLS over the decompressed keys of a validator set.
pub struct BlsScheme {
    public_keys: Vec<min_sig::PublicKey>,
}

impl BlsScheme {
    /// Decompresses `public_keys`, or returns the validator whose key is malformed. Proofs of
    /// possession are checked when the genesis is assembled, not here.
    pub fn new(public_keys: impl Iterator<Item = BlsPublicKey>) -> Result<Self, ValidatorId> {
        let public_keys = public_keys
            .zip(0..=u16::MAX)
            .map(|(key, id)| min_sig::PublicKey::uncompress(&key.0).map_err(|_| ValidatorId(id)))
            .collect::<Result<_, _>>()?;
        Ok(Self { public_keys })
    }

    fn decode_claim(
        &self,
        claim: &AggregateClaim,
    ) -> Option<(min_sig::PublicKey, min_sig::Signature)> {
        let find_key = |signer: &ValidatorId| self.public_keys.get(signer.as_index()).copied();
        let keys: Vec<_> = claim.signers.iter().map(find_key).collect::<Option<_>>()?;
        let signature = min_sig::Signature::uncompress(&claim.signature.0).ok()?;
        (!keys.is_empty()).then(|| (keys.add().to_public_key(), signature))
    }
}

impl AggregateScheme for BlsScheme {
    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<BlsSignature> {
        let decode_share = |share: &SignatureShare| min_sig::Signature::deserialize(&share.0).ok();
        let points: Vec<_> = shares.iter().map(decode_share).collect::<Option<_>>()?;
        (!points.is_empty()).then(|| BlsSignature(points.add().to_signature().compress()))
    }

    fn verify_claims(&self, claims: &[AggregateClaim]) -> bool {
        if claims.is_empty() {
            return true;
        }
        let decoded: Option<Vec<_>> = claims.iter().map(|claim| self.decode_claim(claim)).collect();
        let Some(decoded) = decoded else { return false };
        let digests: Vec<&[u8]> = claims.iter().map(|claim| &claim.digest.0[..]).collect();
        let keys: Vec<_> = decoded.iter().map(|(key, _)| key).collect();
        let signatures: Vec<_> = decoded.iter().map(|(_, signature)| signature).collect();
        let randomizers: Vec<_> = claims.iter().map(|_| draw_randomizer()).collect();
        let result = min_sig::Signature::verify_multiple_aggregate_signatures(
            &digests,
            SIGNATURE_SUITE,
            &keys,
            false,
            &signatures,
            true,
            &randomizers,
            RANDOMIZER_BITS,
        );
        result == BLST_SUCCESS
    }
}

fn draw_randomizer() -> blst_scalar {
    let mut scalar = blst_scalar::default();
    scalar.b[..RANDOMIZER_BITS / 8].copy_from_slice(&rand::random::<u64>().max(1).to_le_bytes());
    scalar
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_keys() -> (Vec<BlsSecretKey>, BlsScheme) {
        let keys: Vec<_> = (0..4).map(|seed| BlsSecretKey::from_seed(&[seed; 32])).collect();
        let scheme = BlsScheme::new(keys.iter().map(BlsSecretKey::get_public_key)).unwrap();
        (keys, scheme)
    }

    fn build_claim(digest: Hash, signers: &[u16]) -> AggregateClaim {
        let (keys, scheme) = build_keys();
        let shares: Vec<_> =
            signers.iter().map(|&id| keys[id as usize].sign_share(&digest)).collect();
        let signature = scheme.aggregate_shares(&shares).unwrap();
        AggregateClaim {
            digest,
            signers: signers.iter().copied().map(ValidatorId).collect(),
            signature,
        }
    }

    #[test]
    fn accepts_only_the_exact_signer_set() {
        let (_, scheme) = build_keys();
        let claim = build_claim(Hash([1; 32]), &[0, 2]);
        assert!(scheme.verify_claims(std::slice::from_ref(&claim)));
        for signers in [vec![], vec![0], vec![0, 1, 2], vec![0, 2, 9]] {
            let signers = signers.into_iter().map(ValidatorId).collect();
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

    #[test]
    fn rejects_the_possession_proof_of_another_key() {
        let (keys, _) = build_keys();
        assert!(keys[0].get_public_key().verify_possession(&keys[0].prove_possession()));
        assert!(!keys[0].get_public_key().verify_possession(&keys[1].prove_possession()));
    }
}
