//! A linear stand-in for BLS: a signature is the product of the key and the digest, modulo 2^128.
//!
//! It aggregates like BLS and costs one multiplication. It has no security: the adversary is
//! limited to the keys of its own validators by construction.

use std::sync::Arc;

use basalt_types::bls::{AggregateClaim, AggregateScheme, ShareSigner, ValidatorScheme};
use basalt_types::{BlsPublicKey, BlsSignature, Hash, HashDomain, SignatureShare, ValidatorId};

use crate::changes::get_rotated_key_id;
use crate::genesis::derive_public_keys;

/// The key of one validator.
#[derive(Clone, Copy)]
pub(crate) struct LinearKey(u128);

fn convert_to_factor(hash: &Hash) -> u128 {
    u128::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")) | 1
}

fn encode_padded<const N: usize>(value: u128) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..16].copy_from_slice(&value.to_le_bytes());
    bytes
}

/// Non-zero padding corresponds to bytes that are not a curve point.
fn decode_padded(bytes: &[u8]) -> Option<u128> {
    let (value, padding) = bytes.split_first_chunk()?;
    padding.iter().all(|&byte| byte == 0).then(|| u128::from_le_bytes(*value))
}

impl LinearKey {
    pub fn new(validator: ValidatorId) -> Self {
        Self(convert_to_factor(&Hash::from_value(HashDomain::DerivedKey, &validator)))
    }

    fn multiply_digest(self, digest: &Hash) -> u128 {
        self.0.wrapping_mul(convert_to_factor(digest))
    }
}

impl ShareSigner for LinearKey {
    fn sign_share(&self, digest: &Hash) -> SignatureShare {
        SignatureShare(encode_padded(self.multiply_digest(digest)))
    }
}

pub(crate) struct LinearScheme {
    keys: Vec<LinearKey>,
}

impl LinearScheme {
    pub fn new(validator_count: usize) -> Self {
        Self { keys: (0..validator_count as u16).map(ValidatorId).map(LinearKey::new).collect() }
    }
}

impl AggregateScheme for LinearScheme {
    type Signer = ValidatorId;

    fn replace_keys(&self, public_keys: &[BlsPublicKey]) -> Arc<ValidatorScheme> {
        let find_key = |(index, key): (u16, &BlsPublicKey)| {
            let id = ValidatorId(index);
            LinearKey::new(if derive_public_keys(id).consensus_key == *key {
                id
            } else {
                get_rotated_key_id(id)
            })
        };
        Arc::new(Self { keys: (0..).zip(public_keys).map(find_key).collect() })
    }

    fn verify_possession(&self, _: &BlsPublicKey, proof: &BlsSignature) -> bool {
        *proof == BlsSignature([0; 48])
    }

    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<BlsSignature> {
        let add_share =
            |sum: u128, share: &SignatureShare| Some(sum.wrapping_add(decode_padded(&share.0)?));
        let sum = shares.iter().try_fold(0, add_share)?;
        (!shares.is_empty()).then(|| BlsSignature(encode_padded(sum)))
    }

    fn verify_claims(&self, claims: &[AggregateClaim]) -> bool {
        claims.iter().all(|claim| {
            let add_key = |sum: u128, signer: &ValidatorId| {
                Some(sum.wrapping_add(self.keys.get(signer.as_index())?.0))
            };
            let Some(key_sum) = claim.signers.iter().try_fold(0, add_key) else { return false };
            let expected = LinearKey(key_sum).multiply_digest(&claim.digest);
            !claim.signers.is_empty() && decode_padded(&claim.signature.0) == Some(expected)
        })
    }
}
