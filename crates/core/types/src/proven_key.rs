//! Public keys whose owners have proved that they hold the secret key.
//!
//! A public key and a secret key are both 32 bytes, and one secret key in 16 is also a valid public
//! key. Sent as one, it is published and locks the account. No encoding prevents that, because a
//! program wraps whichever bytes it has, but nobody can sign for the wrong bytes.

use crate::{Hash, HashDomain, PublicKey, SecretKey, Signature};

/// A public key with its own signature of [`Self::compute_digest`]. The proof enters no chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvenKey {
    public_key: PublicKey,
    proof: Signature,
}

impl ProvenKey {
    /// Returns the digest that the secret key of `public_key` signs. It is the same on every chain.
    pub fn compute_digest(public_key: PublicKey) -> Hash {
        Hash::from_value(HashDomain::KeyPossession, &public_key)
    }

    /// Returns `None` unless `proof` is valid. Anybody can sign for a key of small order.
    pub fn new(public_key: PublicKey, proof: Signature) -> Option<Self> {
        (public_key.is_usable() && public_key.verify(&Self::compute_digest(public_key), &proof))
            .then_some(Self { public_key, proof })
    }

    /// Proves the public key of `secret_key`.
    pub fn from_secret_key(secret_key: &SecretKey) -> Self {
        let public_key = secret_key.get_public_key();
        Self { public_key, proof: secret_key.sign(&Self::compute_digest(public_key)) }
    }

    /// The key.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Its signature.
    pub fn proof(&self) -> Signature {
        self.proof
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_no_secret_key_in_place_of_its_public_key() {
        for seed in (0..=u8::MAX).map(|byte| [byte; 32]) {
            let secret_key = SecretKey::from_seed(&seed);
            let key = ProvenKey::from_secret_key(&secret_key);
            assert_eq!(ProvenKey::new(key.public_key(), key.proof()), Some(key));
            let proof = secret_key.sign(&ProvenKey::compute_digest(PublicKey(seed)));
            assert_eq!(ProvenKey::new(PublicKey(seed), proof), None);
        }
    }

    #[test]
    fn refuses_a_key_for_which_anybody_can_sign() {
        assert_eq!(ProvenKey::new(PublicKey([0; 32]), Signature([0; 64])), None);
    }
}
