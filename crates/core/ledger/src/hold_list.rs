//! The open holds that one account has sent.
//!
//! An authority commits to their hash. Snapshots and account proofs have the list too. A witness has it
//! only if the chunk creates or ends one of them, so a transfer does not pay for its sender's holds.

use std::io::{self, Read, Write};
use std::sync::{Arc, OnceLock};

use basalt_types::encoding::{build_invalid_data, count_encoded_bytes, read_bounded_list};
use basalt_types::{Hash, HashDomain, MAX_SENDER_HOLDS, OpenHold, TransactionId};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::hashing::hash_large_value;

#[derive(Clone, Debug, Default)]
struct Contents {
    /// In the order of creation.
    holds: Vec<OpenHold>,
    /// The encoded size of the elements of `holds`.
    byte_count: usize,
    /// Computed on demand, because one chunk can change the list many times.
    hash: OnceLock<Hash>,
}

#[derive(Clone, Debug, Default)]
enum Form {
    #[default]
    Empty,
    /// Only in the state that a witness yields.
    Hashed(Hash),
    Listed(Arc<Contents>),
}

/// The open holds of one sender. Its encoding is only [`Self::compute_hash`], and copies share the list.
#[derive(Clone, Debug, Default)]
pub struct HoldList(Form);

impl HoldList {
    /// Returns whether the account has no open hold.
    #[inline]
    pub fn is_empty(&self) -> bool {
        matches!(self.0, Form::Empty)
    }

    /// Returns the holds in the order of their creation.
    ///
    /// # Panics
    /// If only their hash is known.
    pub fn as_slice(&self) -> &[OpenHold] {
        self.find_contents().map_or(&[], |contents| &contents.holds)
    }

    /// Returns the encoded size of the elements of [`Self::as_slice`].
    pub fn byte_count(&self) -> usize {
        self.find_contents().map_or(0, |contents| contents.byte_count)
    }

    /// Returns the hash of the list, unless it is empty.
    pub fn compute_hash(&self) -> Option<Hash> {
        match &self.0 {
            Form::Empty => None,
            Form::Hashed(hash) => Some(*hash),
            Form::Listed(contents) => Some(
                *contents
                    .hash
                    .get_or_init(|| hash_large_value(HashDomain::OpenHolds, &contents.holds)),
            ),
        }
    }

    /// Writes the list, unless it is empty.
    pub fn write_contents<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.find_contents().map_or(Ok(()), |contents| contents.holds.serialize(writer))
    }

    /// Returns the length of the output of [`Self::write_contents`].
    pub fn count_content_bytes(&self) -> usize {
        self.find_contents().map_or(0, |contents| size_of::<u32>() + contents.byte_count)
    }

    /// Reads the output of [`Self::write_contents`], which must match the hash.
    pub(crate) fn read_contents<R: Read>(&mut self, reader: &mut R) -> io::Result<()> {
        let Some(expected) = self.compute_hash() else { return Ok(()) };
        let holds: Vec<OpenHold> = read_bounded_list::<MAX_SENDER_HOLDS, _, _>(reader)?;
        let byte_count = holds.iter().map(count_encoded_bytes).sum();
        self.0 = Form::Listed(Arc::new(Contents { holds, byte_count, hash: OnceLock::new() }));
        if self.compute_hash() != Some(expected) {
            return Err(build_invalid_data(format!(
                "the open holds must have the hash {expected}"
            )));
        }
        Ok(())
    }

    pub(crate) fn push_hold(&mut self, hold: OpenHold) {
        self.update_contents(|contents| {
            contents.byte_count += count_encoded_bytes(&hold);
            // Most lists have one element, and the default growth would allocate four.
            contents.holds.reserve_exact(1);
            contents.holds.push(hold);
        });
    }

    /// Returns `None`, and changes nothing, if no hold has `id`.
    pub(crate) fn remove_hold(&mut self, id: TransactionId) -> Option<()> {
        let index = self.as_slice().iter().position(|hold| hold.id == id)?;
        self.update_contents(|contents| {
            contents.byte_count -= count_encoded_bytes(&contents.holds.remove(index));
        });
        Some(())
    }

    fn find_contents(&self) -> Option<&Arc<Contents>> {
        match &self.0 {
            Form::Empty => None,
            Form::Hashed(_) => panic!("the operation must declare its access to the open holds"),
            Form::Listed(contents) => Some(contents),
        }
    }

    fn update_contents(&mut self, update: impl FnOnce(&mut Contents)) {
        let mut shared = self.find_contents().cloned().unwrap_or_default();
        self.0 = Form::Empty;
        let contents = Arc::make_mut(&mut shared);
        update(contents);
        contents.hash.take();
        if !contents.holds.is_empty() {
            self.0 = Form::Listed(shared);
        }
    }
}

impl PartialEq for HoldList {
    fn eq(&self, other: &Self) -> bool {
        self.is_empty() == other.is_empty() && self.compute_hash() == other.compute_hash()
    }
}

impl Eq for HoldList {}

impl BorshSerialize for HoldList {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.compute_hash().serialize(writer)
    }
}

impl BorshDeserialize for HoldList {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(Option::deserialize_reader(reader)?.map_or(Form::Empty, Form::Hashed)))
    }
}
