//! The keys of test networks. Anyone who knows the seed has all of them.

use basalt_types::{AccountId, Hash, HashDomain, SecretKey, ValidatorId};

use crate::KeySeed;

#[repr(u8)]
enum KeyPurpose {
    Account = 0,
    Registrar = 1,
    Consensus = 2,
    Network = 3,
    Observer = 4,
}

/// Derives a distinct key for every account and node of a test network.
///
/// A key seed is `BLAKE3(18 || seed || purpose || index)`, where `purpose` is one byte and `seed`
/// and `index` are 64-bit little-endian integers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DerivedKeys {
    seed: u64,
}

impl DerivedKeys {
    /// Returns the keys of the test network with `seed`.
    pub fn new(seed: u64) -> Self {
        Self { seed }
    }

    /// Derives the key seed of a user or treasury account.
    pub fn derive_account_seed(self, account: AccountId) -> KeySeed {
        self.derive_seed(KeyPurpose::Account, account.0)
    }

    /// Derives the signing key of a user or treasury account.
    pub fn derive_account_key(self, account: AccountId) -> SecretKey {
        self.derive_account_seed(account).to_secret_key()
    }

    /// Derives the key seed shared by the registrar's accounts.
    pub fn derive_registrar_seed(self) -> KeySeed {
        self.derive_seed(KeyPurpose::Registrar, 0)
    }

    /// Derives the seed of a validator's BLS key.
    pub fn derive_consensus_seed(self, validator: ValidatorId) -> KeySeed {
        self.derive_seed(KeyPurpose::Consensus, validator.0.into())
    }

    /// Derives the seed of a validator's network key.
    pub fn derive_network_seed(self, validator: ValidatorId) -> KeySeed {
        self.derive_seed(KeyPurpose::Network, validator.0.into())
    }

    /// Derives the seed of an observer's network key.
    pub fn derive_observer_seed(self, observer_index: u16) -> KeySeed {
        self.derive_seed(KeyPurpose::Observer, observer_index.into())
    }

    fn derive_seed(self, purpose: KeyPurpose, index: u64) -> KeySeed {
        KeySeed(Hash::from_value(HashDomain::DerivedKey, &(self.seed, purpose as u8, index)).0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn derives_distinct_seed_for_each_network_purpose_and_index() {
        let mut seeds = BTreeSet::new();
        for keys in [DerivedKeys::new(1), DerivedKeys::new(2)] {
            seeds.insert(keys.derive_registrar_seed().0);
            for index in 0..2 {
                seeds.insert(keys.derive_account_seed(AccountId(index.into())).0);
                seeds.insert(keys.derive_consensus_seed(ValidatorId(index)).0);
                seeds.insert(keys.derive_network_seed(ValidatorId(index)).0);
                seeds.insert(keys.derive_observer_seed(index).0);
            }
        }
        assert_eq!(seeds.len(), 18);
    }
}
