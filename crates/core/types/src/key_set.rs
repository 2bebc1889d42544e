//! The keys of an account, of which a threshold must sign.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, HashDomain, MAX_KEY_COUNT, PublicKey, ReplayKey, encoding::build_invalid_data};

/// Keys that do not form a [`KeySet`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum KeySetError {
    #[error("the key count is {key_count}, expected 1 to {MAX_KEY_COUNT}")]
    KeyCount { key_count: usize },
    #[error("threshold is {threshold}, expected 1 to the key count {key_count}")]
    Threshold { threshold: u8, key_count: usize },
    #[error("public key {public_key} occurs twice")]
    RepeatedKey { public_key: PublicKey },
}

/// From 1 to [`MAX_KEY_COUNT`] distinct keys in ascending order, of which exactly `threshold` sign.
/// The encoding is `u8 threshold || u8 key count || keys`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "UncheckedKeySet")]
pub struct KeySet {
    threshold: u8,
    public_keys: Box<[PublicKey]>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UncheckedKeySet {
    threshold: u8,
    public_keys: Vec<PublicKey>,
}

impl TryFrom<UncheckedKeySet> for KeySet {
    type Error = KeySetError;

    fn try_from(unchecked: UncheckedKeySet) -> Result<Self, KeySetError> {
        Self::new(unchecked.threshold, unchecked.public_keys)
    }
}

impl From<PublicKey> for KeySet {
    fn from(public_key: PublicKey) -> Self {
        Self { threshold: 1, public_keys: [public_key].into() }
    }
}

impl KeySet {
    /// Creates the set of `public_keys`, which may have any order.
    pub fn new(
        threshold: u8,
        public_keys: impl IntoIterator<Item = PublicKey>,
    ) -> Result<Self, KeySetError> {
        let mut public_keys = Box::<[PublicKey]>::from_iter(public_keys);
        let key_count = public_keys.len();
        if !(1..=MAX_KEY_COUNT.into()).contains(&key_count) {
            return Err(KeySetError::KeyCount { key_count });
        }
        if !(1..=key_count).contains(&threshold.into()) {
            return Err(KeySetError::Threshold { threshold, key_count });
        }
        public_keys.sort_unstable_by_key(|key| key.0);
        match public_keys.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(KeySetError::RepeatedKey { public_key: pair[0] }),
            None => Ok(Self { threshold, public_keys }),
        }
    }

    /// The number of keys that sign.
    pub fn threshold(&self) -> u8 {
        self.threshold
    }

    /// The keys in ascending order.
    pub fn public_keys(&self) -> &[PublicKey] {
        &self.public_keys
    }

    /// Returns the `key_index` of the signatures of `public_key`.
    pub fn find_key_index(&self, public_key: PublicKey) -> Option<u8> {
        self.public_keys.iter().position(|&key| key == public_key).map(|index| index as u8)
    }

    /// Returns the `public_key` of an account with this set: its only key, or the hash of several.
    /// Nobody has a secret key for that hash.
    pub fn compute_id(&self) -> PublicKey {
        match self.public_keys[..] {
            [public_key] => public_key,
            _ => PublicKey(Hash::from_value(HashDomain::KeySet, self).0),
        }
    }

    /// Returns the id that signatures [cover](bind_digest), unless the set has only one key.
    pub fn find_covered_id(&self) -> Option<PublicKey> {
        (self.public_keys.len() > 1).then(|| self.compute_id())
    }
}

/// Returns what a key signs for its account's `digest`. With several keys that covers `key_set_id`, so a
/// signature counts only under the keys and the threshold that it was given under.
#[inline]
pub fn bind_digest(digest: Hash, key_set_id: Option<PublicKey>) -> Hash {
    key_set_id.map_or(digest, |id| Hash::from_value(HashDomain::KeySetSignature, &(digest, id)))
}

impl ReplayKey {
    /// Returns the `key_set_id` of [`bind_digest`] for an account with `key_generation`. Approvals of a
    /// sequence cover that number, so that keys which return to an account do not revive them.
    #[inline]
    pub fn bind_key_generation(
        self,
        key_set_id: Option<PublicKey>,
        key_generation: u64,
    ) -> Option<PublicKey> {
        if key_generation == 0 || self.get_sequence().is_none() {
            return key_set_id;
        }
        Some(PublicKey(
            Hash::from_value(HashDomain::KeyGeneration, &(key_set_id, key_generation)).0,
        ))
    }
}

impl BorshSerialize for KeySet {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.threshold, self.public_keys.len() as u8])?;
        self.public_keys.iter().try_for_each(|key| writer.write_all(&key.0))
    }
}

impl BorshDeserialize for KeySet {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let [threshold, key_count] = <[u8; 2]>::deserialize_reader(reader)?;
        let keys = (0..key_count).map(|_| PublicKey::deserialize_reader(reader));
        let keys = keys.collect::<io::Result<Vec<_>>>()?;
        if !keys.is_sorted_by_key(|key| key.0) {
            return Err(build_invalid_data("the keys of a set must ascend"));
        }
        Self::new(threshold, keys).map_err(build_invalid_data)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    fn create_set(
        threshold: u8,
        bytes: impl IntoIterator<Item = u8>,
    ) -> Result<KeySet, KeySetError> {
        KeySet::new(threshold, bytes.into_iter().map(|byte| PublicKey([byte; 32])))
    }

    #[test]
    fn requires_a_reachable_threshold_of_distinct_keys() {
        assert!(create_set(8, 0..8).is_ok());
        assert_eq!(create_set(1, 0..9), Err(KeySetError::KeyCount { key_count: 9 }));
        assert_eq!(create_set(0, []), Err(KeySetError::KeyCount { key_count: 0 }));
        for threshold in [0, 3] {
            assert_eq!(
                create_set(threshold, 0..2),
                Err(KeySetError::Threshold { threshold, key_count: 2 })
            );
        }
        let public_key = PublicKey([4; 32]);
        assert_eq!(create_set(2, [4, 1, 4]), Err(KeySetError::RepeatedKey { public_key }));
    }

    #[test]
    fn has_one_encoding_and_an_id_that_covers_the_threshold() {
        let set = create_set(2, [9, 3]).unwrap();
        assert_eq!(encode(&set), [&[2, 2][..], &[3; 32], &[9; 32]].concat());
        assert_eq!(decode(&encode(&set)).as_ref(), Ok(&set));
        assert!(decode::<KeySet>(&[&[2, 2][..], &[9; 32], &[3; 32]].concat()).is_err());
        assert_ne!(set.compute_id(), create_set(1, [9, 3]).unwrap().compute_id());
        assert_eq!(create_set(1, [9]).unwrap().compute_id(), PublicKey([9; 32]));
    }
}
