//! The address that a validator announces to its peers. It is no part of consensus.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, HashDomain, SecretKey, Signature, ValidatorId, ValidatorSet};

/// A DNS name with a port.
const MAX_ADDRESS_BYTES: usize = 259;

/// Where a validator accepts connections, signed with its network key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddressRecord {
    /// The signer.
    pub validator: ValidatorId,
    /// A record replaces those with lower values.
    pub sequence: u64,
    /// `host:port`.
    pub address: String,
    /// Covers the chain id and the other fields.
    pub signature: Signature,
}

impl AddressRecord {
    /// Returns the record that `network_key` signs for `validator` of `chain_id`.
    pub fn sign(
        chain_id: &Hash,
        network_key: &SecretKey,
        validator: ValidatorId,
        sequence: u64,
        address: String,
    ) -> Self {
        let unsigned = Self { validator, sequence, address, signature: Signature([0; 64]) };
        Self { signature: network_key.sign(&unsigned.compute_digest(chain_id)), ..unsigned }
    }

    /// Returns whether `address` has the form `host:port`.
    pub fn is_valid_address(address: &str) -> bool {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
        address.len() <= MAX_ADDRESS_BYTES
            && address.bytes().all(is_allowed)
            && address.rsplit_once(':').is_some_and(|(host, port)| {
                !host.is_empty() && port.parse::<std::num::NonZeroU16>().is_ok()
            })
    }

    /// Returns whether the record is well formed and signed with its validator's key in `validators`.
    pub fn verify(&self, chain_id: &Hash, validators: &ValidatorSet) -> bool {
        let member = validators.members().get(self.validator.as_index());
        Self::is_valid_address(&self.address)
            && member.is_some_and(|member| {
                member.network_key.verify(&self.compute_digest(chain_id), &self.signature)
            })
    }

    fn compute_digest(&self, chain_id: &Hash) -> Hash {
        Hash::from_value(
            HashDomain::AddressRecord,
            &(chain_id, self.validator, self.sequence, &self.address),
        )
    }
}
