//! Proofs of the presence or absence of any number of keys.
//!
//! A proof lists, in preorder, each node that the search for a key visits, and the hash of each
//! other child of those nodes. The keys determine that shape, so they have exactly one valid proof.
//!
//! A witness proves the keys of its transactions and, if it prunes, the bound's time followed by
//! zeros. Their searches may reach at most 2,560 largest subtrees of up to 256 records, or 1,024 in
//! version 2. No chunk therefore makes its producer or a replica read more pages than that.
//!
//! A path has at most 192 branches, or 8.6 kB. Creation times within an hour contribute about 23.
//! Beyond the depth that the number of ids with one time explains, each further branch doubles the
//! hashes that an adversary must try.

use std::io::{self, Read};

use basalt_types::encoding::{
    build_invalid_data, count_encoded_bytes, read_value, read_varint, write_varint,
};
use basalt_types::{AccountId, Hash, PaymentId, PaymentSetSummary};
use borsh::BorshSerialize;
use foldhash::HashSet;

use super::edit::NodeStore;
use super::node::{Content, Entry, KEY_BITS, KEY_BYTES, Node, Prefix, RecordKey, Tree};
use super::packing::MAX_PAGE_RECORDS;
use super::{PaymentRecord, PaymentSetError, PaymentView, ProvedTree};
use crate::append_encoded;
use crate::witness_size::HASH_BYTES;

/// Upper bound on the proof of one key: a branch and a sibling for each bit, and a leaf.
pub const MAX_PAYMENT_PATH_BYTES: usize = KEY_BITS as usize * (12 + HASH_BYTES) + KEY_BYTES + 64;

/// A leaf or a branch without its children, and without the prefix bytes of its parent.
pub(super) struct NodeHeader<'a> {
    pub node: &'a Node,
    pub parent: Option<Prefix>,
}

impl BorshSerialize for NodeHeader<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Prefix { bit_count, min_key } = self.node.prefix;
        let start = self.parent.unwrap_or_default().bit_count / 8;
        let suffix = &min_key.0[start.into()..bit_count.div_ceil(8).into()];
        match &self.node.content {
            Content::Leaf(record) => {
                writer.write_all(suffix)?;
                record.serialize(writer)
            }
            Content::Branch([left, _]) => {
                writer.write_all(&[bit_count])?;
                writer.write_all(suffix)?;
                write_varint(&left.record_count, writer)
            }
            Content::Slice(_) | Content::Packed(_) | Content::Omitted => {
                unreachable!("the caller opens the node")
            }
        }
    }
}

/// A decoded [`NodeHeader`].
pub(super) enum Header {
    Leaf(Entry),
    /// The prefix, and the record count of each child.
    Branch(Prefix, [u64; 2]),
}

/// Reads the [`NodeHeader`] of a node with `record_count` records.
#[inline]
pub(super) fn read_header(
    reader: &mut &[u8],
    record_count: u64,
    parent: Option<Prefix>,
) -> io::Result<Header> {
    let bit_count = if record_count == 1 { KEY_BITS } else { read_value(reader)? };
    let bit_counts = parent.map_or(0, |parent| parent.bit_count + 1)..KEY_BITS;
    if record_count > 1 && !bit_counts.contains(&bit_count) {
        return Err(build_invalid_data(format!("bit_count {bit_count} is not in {bit_counts:?}")));
    }
    let Prefix { bit_count: parent_bit_count, mut min_key } = parent.unwrap_or_default();
    reader
        .read_exact(&mut min_key.0[(parent_bit_count / 8).into()..bit_count.div_ceil(8).into()])?;
    if record_count == 1 {
        return Ok(Header::Leaf((min_key, read_value(reader)?)));
    }
    let left_count = read_varint(reader)?;
    if !(1..record_count).contains(&left_count) {
        return Err(build_invalid_data(format!(
            "left_count {left_count} is not in 1..{record_count}"
        )));
    }
    Ok(Header::Branch(Prefix { bit_count, min_key }, [left_count, record_count - left_count]))
}

pub(super) fn validate_root(actual: Hash, expected: Hash) -> Result<(), PaymentSetError> {
    if actual == expected { Ok(()) } else { Err(PaymentSetError::Root { actual, expected }) }
}

impl PaymentView {
    /// Returns the proof of the sorted `keys`.
    pub fn prove_keys(&mut self, keys: &[RecordKey]) -> Result<Vec<u8>, PaymentSetError> {
        let mut proof = Vec::new();
        if let Some(root) = self.root.clone().filter(|_| !keys.is_empty()) {
            self.write_paths(&mut proof, &root, None, keys)?;
        }
        Ok(proof)
    }

    fn write_paths(
        &mut self,
        proof: &mut Vec<u8>,
        node: &Tree,
        parent: Option<Prefix>,
        keys: &[RecordKey],
    ) -> Result<(), PaymentSetError> {
        if keys.is_empty() {
            proof.extend(node.hash.0);
            return Ok(());
        }
        let node = &self.open_node(node)?;
        append_encoded(proof, &NodeHeader { node, parent });
        if let Content::Branch([left, right]) = &node.content {
            let [_, left_keys, right_keys, _] = node.prefix.split_items(keys, |key| key);
            self.write_paths(proof, left, Some(node.prefix), left_keys)?;
            self.write_paths(proof, right, Some(node.prefix), right_keys)?;
        }
        Ok(())
    }
}

/// Computes the exact growth of a proof as keys are added to it.
pub(crate) struct PathCounter {
    max_page_count: usize,
    included: HashSet<Hash>,
    /// The nodes that the last measured key would add.
    measured: Vec<Hash>,
    /// The pages on the included paths, and whether the last measured key would add one.
    page_count: usize,
    has_measured_page: bool,
}

impl PathCounter {
    /// Creates a counter for a proof that may reach `max_page_count` pages.
    pub fn new(max_page_count: usize) -> Self {
        let (included, measured, page_count, has_measured_page) = Default::default();
        Self { max_page_count, included, measured, page_count, has_measured_page }
    }

    /// Returns the bytes that `key` would add, or `None` if the proof would then reach, or `view`
    /// have unpacked, more than `max_page_count` pages.
    pub fn measure_path(
        &mut self,
        view: &mut PaymentView,
        key: &RecordKey,
    ) -> Result<Option<usize>, PaymentSetError> {
        self.measured.clear();
        self.has_measured_page = false;
        let mut is_in_page = false;
        let (mut next, mut parent, mut byte_count) = (view.root.clone(), None, 0);
        while let Some(node) = next.take() {
            if !is_in_page && node.record_count <= MAX_PAGE_RECORDS {
                (is_in_page, self.has_measured_page) = (true, !self.included.contains(&node.hash));
                if self.has_measured_page && self.page_count == self.max_page_count {
                    return Ok(None);
                }
            }
            if matches!(node.content, Content::Packed(_))
                && view.unpacked.len() >= self.max_page_count
                && !view.unpacked.contains_key(&node.hash)
            {
                return Ok(None);
            }
            let node = &view.open_node(&node)?;
            let mut hash_count = 0;
            if let Content::Branch(children) = &node.content {
                hash_count = children.len();
                let child = &children[usize::from(key.is_bit_set(node.prefix.bit_count))];
                next = node.prefix.contains(key).then(|| child.clone());
            }
            if !self.included.contains(&node.hash) {
                self.measured.push(node.hash);
                byte_count += count_encoded_bytes(&NodeHeader { node, parent });
                // The node replaces its own hash, and adds those of its children.
                byte_count += hash_count * HASH_BYTES;
                byte_count -= usize::from(parent.is_some()) * HASH_BYTES;
            }
            parent = Some(node.prefix);
        }
        Ok(Some(byte_count))
    }

    /// Adds the key of the last [`Self::measure_path`].
    pub fn include_path(&mut self) {
        self.included.extend(self.measured.drain(..));
        self.page_count += usize::from(std::mem::take(&mut self.has_measured_page));
    }
}

pub(super) fn derive_sorted_keys(payments: &[(AccountId, PaymentId)]) -> Vec<RecordKey> {
    let mut keys = RecordKey::derive_keys(payments);
    keys.sort_unstable();
    keys
}

/// Verifies a `proof` from [`super::PaymentSet::prove_records`] for the same `payments`, and
/// returns the record of each. `None` means unused, unless [`PaymentSetSummary::is_pruned`] holds.
pub fn verify_payment_records(
    summary: &PaymentSetSummary,
    payments: &[(AccountId, PaymentId)],
    mut proof: &[u8],
) -> Result<Vec<Option<PaymentRecord>>, PaymentSetError> {
    let tree = ProvedTree::read_proof(&mut proof, summary, &derive_sorted_keys(payments))?;
    basalt_types::encoding::decode::<()>(proof)?;
    Ok(RecordKey::derive_keys(payments).iter().map(|key| tree.find_record(key)).collect())
}
