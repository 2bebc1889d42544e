//! The keys, records and immutable nodes of a payment set's crit-bit tree.

use std::{cmp::Ordering, sync::Arc};

use basalt_trie::LeafHasher;
use basalt_types::{AccountId, Hash, HashDomain, Height, Outcome, PaymentId, TransactionId};
use borsh::{BorshDeserialize, BorshSerialize};

use super::PaymentView;
use super::packing::{PackedRecords, Page};
use super::slice::RecordSlice;
use crate::hashing::hash_values;

pub(super) const KEY_BYTES: usize = 24;
pub(super) const KEY_BITS: u8 = 8 * KEY_BYTES as u8;
const TIME_BYTES: usize = 6;
/// The domain, the prefix, and the record count and hash of each child.
const BRANCH_BYTES: usize = 2 + KEY_BYTES + 2 * (8 + 32);

/// The creation time of a payment id, followed by 144 bits of the hash of its sender and itself.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordKey(pub(super) [u8; KEY_BYTES]);

/// Returns a value with the order of the payment set. Payments that are adjacent in this order share
/// their Merkle paths, in witnesses and in proofs.
pub fn compute_payment_sort_key(from: AccountId, payment_id: PaymentId) -> impl Ord {
    RecordKey::new(from, payment_id)
}

impl RecordKey {
    pub fn new(from: AccountId, payment_id: PaymentId) -> Self {
        Self::from_hash(payment_id, Hash::from_value(HashDomain::PaymentKey, &(from, payment_id)))
    }

    /// Returns [`Self::new`] of each of `payments`.
    pub fn derive_keys(payments: &[(AccountId, PaymentId)]) -> Vec<Self> {
        let hashes = hash_values(HashDomain::PaymentKey, payments.iter());
        payments.iter().zip(hashes).map(|(&(_, id), hash)| Self::from_hash(id, hash)).collect()
    }

    /// Returns the lowest key with the creation time `created_ms`.
    pub fn from_time(created_ms: u64) -> Self {
        Self::from_hash(PaymentId::new(created_ms, [0; 10]), Hash::default())
    }

    fn from_hash(payment_id: PaymentId, hash: Hash) -> Self {
        let mut bytes = [0; KEY_BYTES];
        bytes[..TIME_BYTES].copy_from_slice(&payment_id.0[..TIME_BYTES]);
        bytes[TIME_BYTES..].copy_from_slice(&hash.0[..KEY_BYTES - TIME_BYTES]);
        Self(bytes)
    }

    /// Bit 0 is the most significant one.
    pub(super) fn is_bit_set(&self, index: u8) -> bool {
        self.0[usize::from(index / 8)] & (0x80 >> (index % 8)) != 0
    }

    /// Returns the first 128 bits and the last 64.
    fn to_words(self) -> (u128, u64) {
        let (high, low) = (self.0.first_chunk(), self.0.last_chunk());
        let words = high.zip(low).expect("a key has 24 bytes");
        (u128::from_be_bytes(*words.0), u64::from_be_bytes(*words.1))
    }

    pub(super) fn count_common_bits(&self, other: &Self) -> u8 {
        let (first, second) = (self.to_words(), other.to_words());
        match (first.0 ^ second.0).leading_zeros() {
            u128::BITS => (u128::BITS + (first.1 ^ second.1).leading_zeros()) as u8,
            bit_count => bit_count as u8,
        }
    }
}

impl Ord for RecordKey {
    /// The order of the bytes, without a call of `memcmp`.
    fn cmp(&self, other: &Self) -> Ordering {
        self.to_words().cmp(&other.to_words())
    }
}

impl PartialOrd for RecordKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The leading bits that all keys of a subtree share.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Prefix {
    pub bit_count: u8,
    /// The bits, padded with zeros.
    pub min_key: RecordKey,
}

impl Prefix {
    /// Returns the first `bit_count` bits of `key`.
    pub fn new(key: &RecordKey, bit_count: u8) -> Self {
        let ((high, low), bits) = (key.to_words(), u32::from(bit_count));
        let high = high & !u128::MAX.unbounded_shr(bits);
        let low = low & !u64::MAX.unbounded_shr(bits.saturating_sub(u128::BITS));
        let mut min_key = RecordKey::default();
        let (high_bytes, low_bytes) = min_key.0.split_at_mut(size_of::<u128>());
        high_bytes.copy_from_slice(&high.to_be_bytes());
        low_bytes.copy_from_slice(&low.to_be_bytes());
        Self { bit_count, min_key }
    }

    pub fn contains(&self, key: &RecordKey) -> bool {
        self.min_key.count_common_bits(key) >= self.bit_count
    }

    /// Splits the sorted `items` into those below the prefix, in its left half, in its right half
    /// and above it. The key of a leaf counts as its left half.
    pub fn split_items<'a, T>(
        &self,
        items: &'a [T],
        get_key: impl Fn(&T) -> &RecordKey,
    ) -> [&'a [T]; 4] {
        let split = |items: &'a [T], predicate: &dyn Fn(&RecordKey) -> bool| {
            items.split_at(items.partition_point(|item| predicate(get_key(item))))
        };
        let (below, items) = split(items, &|key| *key < self.min_key);
        let (inside, above) = split(items, &|key| self.contains(key));
        let (left, right) =
            split(inside, &|key| self.bit_count == KEY_BITS || !key.is_bit_set(self.bit_count));
        [below, left, right, above]
    }
}

/// The use of a payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentRecord {
    /// The height at which the transaction executed.
    pub height: Height,
    /// The transaction's expiry.
    pub expiry_height: Height,
    /// The transaction's hash, which commits to the terms of the payment.
    pub transaction_hash: Hash,
    /// The transaction's outcome.
    pub outcome: Outcome,
}

impl PaymentRecord {
    /// Returns the id of the transaction, whose sender is `from`.
    pub fn get_transaction_id(&self, from: AccountId) -> TransactionId {
        TransactionId { expiry_height: self.expiry_height, from, hash: self.transaction_hash }
    }
}

pub(crate) type Entry = (RecordKey, PaymentRecord);
pub(super) type Tree = Arc<Node>;

/// A nonempty subtree. Its hash depends only on its records, not on their representation.
pub(crate) struct Node {
    pub hash: Hash,
    pub record_count: u64,
    pub prefix: Prefix,
    pub(super) content: Content,
    /// Number of records in the subtree that are not packed.
    pub leaf_count: u64,
    /// The highest `height` among those of them that were never packed.
    pub modified_height: Height,
    /// For an unpacked subtree, the stored page that has its older records.
    pub(super) page: Option<Arc<Page>>,
}

pub(super) enum Content {
    Leaf(PaymentRecord),
    /// The subtrees in which the bit after the prefix is 0 and 1.
    Branch([Tree; 2]),
    /// Two or more unpacked records whose nodes have not been created.
    Slice(RecordSlice),
    /// Encoded records without their hashes.
    Packed(PackedRecords),
    /// A sibling in a snapshot part. Its prefix is unknown, and so empty.
    Omitted,
}

impl Node {
    /// Creates a node without leaves in memory.
    pub(super) fn new(hash: Hash, record_count: u64, prefix: Prefix, content: Content) -> Self {
        let (leaf_count, modified_height, page) = Default::default();
        Self { hash, record_count, prefix, content, leaf_count, modified_height, page }
    }

    pub fn from_entry((min_key, record): Entry, hash: Hash) -> Tree {
        let prefix = Prefix { bit_count: KEY_BITS, min_key };
        let node = Self::new(hash, 1, prefix, Content::Leaf(record));
        Arc::new(Self { leaf_count: 1, modified_height: record.height, ..node })
    }

    pub fn from_children(prefix: Prefix, left: Tree, right: Tree) -> Tree {
        let input = encode_branch(
            prefix,
            [left.record_count, right.record_count],
            [&left.hash, &right.hash],
        );
        Arc::new(Self {
            hash: Hash(blake3::hash(&input).into()),
            record_count: left.record_count + right.record_count,
            prefix,
            leaf_count: left.leaf_count + right.leaf_count,
            modified_height: left.modified_height.max(right.modified_height),
            page: None,
            content: Content::Branch([left, right]),
        })
    }
}

/// Returns the input of a branch's hash.
#[inline]
fn encode_branch(prefix: Prefix, counts: [u64; 2], hashes: [&Hash; 2]) -> [u8; BRANCH_BYTES] {
    let mut input = [0; BRANCH_BYTES];
    (HashDomain::PaymentBranch as u8, prefix, counts[0], counts[1], hashes[0], hashes[1])
        .serialize(&mut input.as_mut_slice())
        .expect("the input has the size of its fields");
    input
}

/// A branch whose `children` are indexes of hashes.
pub(super) struct UnhashedBranch {
    pub prefix: Prefix,
    pub counts: [u64; 2],
    pub children: [usize; 2],
}

/// Sets the hash of each of `branches`, given as its level and its index. A branch's level exceeds
/// those of its children among `branches`, so the branches of one level share SIMD lanes.
pub(super) fn hash_branches(
    hashes: &mut [Hash],
    mut branches: Vec<(u8, u32)>,
    get_branch: impl Fn(usize) -> UnhashedBranch,
) {
    branches.sort_by_key(|&(level, _)| level);
    for level in branches.chunk_by(|first, second| first.0 == second.0) {
        let mut hasher = LeafHasher::with_capacity(level.len());
        for &(_, index) in level {
            let UnhashedBranch { prefix, counts, children } = get_branch(index as usize);
            let input = encode_branch(prefix, counts, children.map(|child| &hashes[child]));
            hasher.push_unpadded(|buffer| buffer.extend_from_slice(&input));
        }
        for (&(_, index), hash) in level.iter().zip(hasher.finalize()) {
            hashes[index as usize] = hash;
        }
    }
}

pub(super) fn build_leaves(entries: &[Entry]) -> Vec<Tree> {
    let hashes = hash_values(HashDomain::PaymentLeaf, entries.iter());
    entries.iter().zip(hashes).map(|(&entry, hash)| Node::from_entry(entry, hash)).collect()
}

/// Builds the tree over `subtrees`. Returns `None` if there is none, or if they are not disjoint
/// and ascending.
pub(super) fn join_subtrees(subtrees: &[Tree]) -> Option<Tree> {
    let is_ordered = subtrees.is_sorted_by(|first, second| {
        let next_key = &second.prefix.min_key;
        first.prefix.min_key < *next_key && !first.prefix.contains(next_key)
    });
    let keyed = Vec::from_iter(subtrees.iter().map(|node| (node.prefix.min_key, node.clone())));
    (is_ordered && !keyed.is_empty())
        .then(|| super::edit::join_subtrees(&mut PaymentView::new(None), &keyed))
}
