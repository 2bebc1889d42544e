//! The hash of a divisible batch, and proofs of a part of its credits.
//!
//! From version 3 on, a batch with more than [`SEGMENT_CREDITS`] credits commits to a trie of its
//! segments. A witness can then prove any run of them without the others.
//!
//! The leaf of such a batch is `H(50, height || source || destination || u32 credit count || root
//! of the H(51, list(credits)) of each segment || details hash)`.

use std::{io, ops::Range};

use basalt_trie::{Trie, compute_root_from_bytes, count_path_hashes, count_range_hashes};
use basalt_types::{Credit, Feature, Hash, HashDomain, ProtocolVersion, ReceiptBatch};

use crate::hashing::hash_values;
use crate::witness_size::HASH_BYTES;

/// A chunk applies a divisible batch in multiples of this many credits, or through its end.
pub const SEGMENT_CREDITS: usize = 64;

/// Returns whether a chunk of `version` emits a divisible batch if it has `credit_count` credits.
pub(crate) fn is_divisible(version: ProtocolVersion, credit_count: usize) -> bool {
    version.has(Feature::DivisibleBatches) && credit_count > SEGMENT_CREDITS
}

fn hash_segments(credits: &[Credit]) -> Vec<Hash> {
    hash_values(HashDomain::CreditSegment, credits.chunks(SEGMENT_CREDITS))
}

fn hash_divisible_batch(batch: &ReceiptBatch, credit_count: usize, segments_root: Hash) -> Hash {
    let value = (batch.id, credit_count as u32, segments_root, batch.details_hash);
    Hash::from_value(HashDomain::DivisibleBatch, &value)
}

/// Returns the leaf of `batch` in the `receipts_root` of a chunk of `version`.
pub fn compute_batch_hash(version: ProtocolVersion, batch: &ReceiptBatch) -> Hash {
    hash_batch(batch, is_divisible(version, batch.credits.len()))
}

/// Returns the leaf of `batch`, by segments if it `is_divisible`.
pub(crate) fn hash_batch(batch: &ReceiptBatch, is_divisible: bool) -> Hash {
    if !is_divisible {
        return Hash::from_value(HashDomain::ReceiptBatch, batch);
    }
    let root = Trie::from_leaves(hash_segments(&batch.credits)).root();
    hash_divisible_batch(batch, batch.credits.len(), root)
}

/// Returns the leaf of each of `batches`. `divisible_hashes` has those of the divisible ones, and the
/// others share SIMD lanes.
pub(crate) fn hash_batches(
    batches: &[ReceiptBatch],
    divisible_hashes: Vec<Option<Hash>>,
) -> Vec<Hash> {
    let pairs = batches.iter().zip(&divisible_hashes);
    let others = Vec::from_iter(pairs.filter_map(|(batch, hash)| hash.is_none().then_some(batch)));
    let mut other_hashes = hash_values(HashDomain::ReceiptBatch, others.into_iter()).into_iter();
    divisible_hashes.into_iter().filter_map(|hash| hash.or_else(|| other_hashes.next())).collect()
}

/// Returns [`compute_batch_hash`] if `batch` is divisible.
pub(crate) fn find_divisible_hash(version: ProtocolVersion, batch: &ReceiptBatch) -> Option<Hash> {
    is_divisible(version, batch.credits.len()).then(|| compute_batch_hash(version, batch))
}

/// The credits of a divisible batch that one chunk applies, unless it applies all.
#[derive(Clone, Debug)]
pub(crate) struct BatchPart {
    /// Starts at a segment, and ends at one or at `credit_count`.
    pub range: Range<usize>,
    /// Number of credits in the whole batch.
    pub credit_count: usize,
}

impl BatchPart {
    /// Returns `None` unless `range` is a nonempty run of the segments of `credit_count` credits,
    /// and omits at least one.
    pub fn new(range: Range<usize>, credit_count: usize) -> Option<Self> {
        let is_valid = (1..credit_count).contains(&range.len())
            && credit_count <= u16::MAX.into()
            && range.start.is_multiple_of(SEGMENT_CREDITS)
            && range.end == range.end.next_multiple_of(SEGMENT_CREDITS).min(credit_count);
        is_valid.then_some(Self { range, credit_count })
    }

    fn get_segment_count(&self) -> u32 {
        self.credit_count.div_ceil(SEGMENT_CREDITS) as u32
    }

    /// Returns the indexes of its segments.
    pub fn get_segment_indexes(&self) -> Range<u32> {
        (self.range.start / SEGMENT_CREDITS) as u32..self.range.end.div_ceil(SEGMENT_CREDITS) as u32
    }

    /// Returns the proof of its segments among all `credits` of the batch.
    pub fn build_proof(&self, credits: &[Credit]) -> Vec<Hash> {
        Trie::from_leaves(hash_segments(credits)).prove(&Vec::from_iter(self.get_segment_indexes()))
    }

    /// Returns the leaf of the whole batch, given the `applied` part. `read_hash` supplies the next
    /// hash of its proof.
    pub fn compute_batch_hash(
        &self,
        applied: &ReceiptBatch,
        mut read_hash: impl FnMut() -> io::Result<[u8; HASH_BYTES]>,
    ) -> io::Result<Hash> {
        let (segment_count, indexes) = (self.get_segment_count(), self.get_segment_indexes());
        let hash_count = count_range_hashes(segment_count, indexes.start, indexes.end - 1);
        let proof = (0..hash_count).map(|_| read_hash()).collect::<io::Result<Vec<_>>>()?;
        let leaves = Vec::from_iter(indexes.zip(hash_segments(&applied.credits)));
        let root =
            compute_root_from_bytes(segment_count, &leaves, &proof).map_err(io::Error::other)?;
        Ok(hash_divisible_batch(applied, self.credit_count, root))
    }
}

/// Returns the most bytes that a witness needs to name and prove a part of a batch with
/// `credit_count` credits: two varints, and a path for each end.
pub(crate) fn count_max_part_bytes(credit_count: usize) -> usize {
    let path_hash_count = count_path_hashes(credit_count.div_ceil(SEGMENT_CREDITS) as u32, 0);
    2 * crate::witness_size::MAX_U16_VARINT_BYTES + 2 * path_hash_count * HASH_BYTES
}
