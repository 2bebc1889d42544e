//! The signatures of a transaction. They are outside its hash, so they decide only its validity.
//!
//! ```text
//! signatures = u8 signer count || for each signer: u8 key bitmap || one signature for each set bit
//! ```

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::{SmallVec, smallvec};

use crate::{Signature, encoding::build_invalid_data};

/// Maximum number of accounts that sign one transaction: the sender and 16 debited accounts.
pub const MAX_SIGNER_COUNT: u8 = 17;
/// Maximum number of keys of one account.
pub const MAX_KEY_COUNT: u8 = 8;

/// The signature of one key of one signing account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeySignature {
    /// The index of the account among the transaction's signers. The sender has 0.
    pub signer_index: u8,
    /// The index of the key among the account's ascending keys.
    pub key_index: u8,
    #[allow(missing_docs)]
    pub signature: Signature,
}

impl KeySignature {
    fn get_indexes(&self) -> (u8, u8) {
        (self.signer_index, self.key_index)
    }
}

/// At most one signature for each key of each signer, by ascending signer and key.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct Signatures(SmallVec<[KeySignature; 1]>);

/// The derived implementation goes through an iterator, with several times the instructions.
impl Clone for Signatures {
    #[inline]
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl Signatures {
    /// Returns the signatures in order.
    #[inline]
    pub fn as_slice(&self) -> &[KeySignature] {
        &self.0
    }

    /// Returns the signature of the sender's first key, if there is no other.
    #[inline]
    pub fn find_single(&self) -> Option<Signature> {
        match self.0[..] {
            [KeySignature { signer_index: 0, key_index: 0, signature }] => Some(signature),
            _ => None,
        }
    }

    /// Iterates over the signatures' bytes, which a caller may replace.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Signature> {
        self.0.iter_mut().map(|entry| &mut entry.signature)
    }

    /// Adds `entry`, and returns the signature of the same key that it replaces.
    ///
    /// # Panics
    /// If an index is not below [`MAX_SIGNER_COUNT`] or [`MAX_KEY_COUNT`].
    pub fn insert(&mut self, entry: KeySignature) -> Option<Signature> {
        assert!(entry.signer_index < MAX_SIGNER_COUNT && entry.key_index < MAX_KEY_COUNT);
        match self.0.binary_search_by_key(&entry.get_indexes(), KeySignature::get_indexes) {
            Ok(position) => Some(std::mem::replace(&mut self.0[position], entry).signature),
            Err(position) => {
                self.0.insert(position, entry);
                None
            }
        }
    }
}

impl From<Signature> for Signatures {
    #[inline]
    fn from(signature: Signature) -> Self {
        Self(smallvec![KeySignature { signer_index: 0, key_index: 0, signature }])
    }
}

impl FromIterator<KeySignature> for Signatures {
    fn from_iter<I: IntoIterator<Item = KeySignature>>(entries: I) -> Self {
        let mut signatures = Self::default();
        entries.into_iter().for_each(|entry| _ = signatures.insert(entry));
        signatures
    }
}

impl BorshSerialize for Signatures {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let signer_count = self.0.last().map_or(0, |last| last.signer_index + 1);
        signer_count.serialize(writer)?;
        for signer_index in 0..signer_count {
            let mut entries = self.0.iter().filter(|entry| entry.signer_index == signer_index);
            let bitmap: u8 = entries.clone().map(|entry| 1 << entry.key_index).sum();
            bitmap.serialize(writer)?;
            entries.try_for_each(|entry| entry.signature.serialize(writer))?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Signatures {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (signer_count, mut entries) = (u8::deserialize_reader(reader)?, SmallVec::new());
        if signer_count > MAX_SIGNER_COUNT {
            let message = format!("signer count {signer_count} exceeds {MAX_SIGNER_COUNT}");
            return Err(build_invalid_data(message));
        }
        for signer_index in 0..signer_count {
            let bitmap = u8::deserialize_reader(reader)?;
            if bitmap == 0 && signer_index + 1 == signer_count {
                return Err(build_invalid_data("the last signer must have a signature"));
            }
            for key_index in (0..MAX_KEY_COUNT).filter(|index| bitmap >> index & 1 == 1) {
                let signature = Signature::deserialize_reader(reader)?;
                entries.push(KeySignature { signer_index, key_index, signature });
            }
        }
        Ok(Self(entries))
    }
}
