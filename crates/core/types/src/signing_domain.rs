//! What binds a signature to one incarnation of a chain.

use std::io::{self, Write};

use borsh::BorshSerialize;

use crate::{Hash, HashDomain};

/// The chain and the incarnation that a signature covers. It encodes as the incarnation id, which is
/// the chain id until the first [restart](crate::Restart).
///
/// Signers use [`crate::ChainSpec::signing_domain`], and verifiers of stored history
/// [`crate::ChainSpec::get_signing_domain`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SigningDomain {
    chain_id: Hash,
    incarnation_id: Hash,
}

impl SigningDomain {
    /// Returns the domain of the incarnation `incarnation_id` of `chain_id`.
    pub fn new(chain_id: Hash, incarnation_id: Hash) -> Self {
        Self { chain_id, incarnation_id }
    }

    /// Returns the domain of the first incarnation.
    pub fn from_chain_id(chain_id: Hash) -> Self {
        Self::new(chain_id, chain_id)
    }

    /// The hash of the genesis, which hashes and ids cover in every incarnation.
    pub fn chain_id(&self) -> &Hash {
        &self.chain_id
    }

    /// The hash of the restart that began the incarnation, or the chain id.
    pub fn incarnation_id(&self) -> &Hash {
        &self.incarnation_id
    }

    /// Returns the digest that an account signs for the transaction with `transaction_hash`.
    #[inline]
    pub fn compute_transaction_digest(&self, transaction_hash: &Hash) -> Hash {
        if self.incarnation_id == self.chain_id {
            return *transaction_hash;
        }
        Hash::from_value(HashDomain::TransactionSignature, &(self, transaction_hash))
    }
}

impl BorshSerialize for SigningDomain {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.incarnation_id.serialize(writer)
    }
}
