//! Faster equivalents of [`Hash::from_value`] for many short values and for one large value.

use std::io::{self, Write};

use basalt_trie::LeafHasher;
use basalt_types::{ChainSpec, Hash, HashDomain, Outcome, Transaction};
use borsh::BorshSerialize;

use crate::append_encoded;

/// A power of two, because BLAKE3 fills its SIMD lanes only for aligned subtrees.
const SEGMENT_BYTES: usize = 32 << 10;

/// Returns [`Hash::from_value`] of each of `values`, with one value per SIMD lane.
pub fn hash_values<T: BorshSerialize>(
    domain: HashDomain,
    values: impl ExactSizeIterator<Item = T>,
) -> Vec<Hash> {
    let mut hasher = LeafHasher::with_capacity(values.len());
    for value in values {
        hasher.push_unpadded(|buffer| append_encoded(buffer, &(domain as u8, value)));
    }
    hasher.finalize()
}

/// Returns [`Transaction::compute_hash`] of each of `transactions`.
pub fn hash_transactions<'a>(
    spec: &ChainSpec,
    transactions: impl ExactSizeIterator<Item = &'a Transaction>,
) -> Vec<Hash> {
    let chain_id = spec.chain_id();
    hash_values(HashDomain::Transaction, transactions.map(|transaction| (chain_id, transaction)))
}

/// Returns [`Outcome::compute_leaf_hash`] of each transaction.
pub fn hash_outcomes(transaction_hashes: &[Hash], outcomes: &[Outcome]) -> Vec<Hash> {
    hash_values(HashDomain::TransactionOutcome, transaction_hashes.iter().zip(outcomes))
}

/// Returns [`Hash::from_value`] of `value`, without a buffer for its whole encoding.
pub fn hash_large_value(domain: HashDomain, value: &impl BorshSerialize) -> Hash {
    let mut writer = SegmentWriter {
        hasher: blake3::Hasher::new(),
        buffer: Vec::with_capacity(2 * SEGMENT_BYTES),
    };
    (domain as u8, value).serialize(&mut writer).expect("hashing cannot fail");
    Hash(writer.hasher.update(&writer.buffer).finalize().into())
}

/// Passes whole segments to `hasher` and keeps the remainder in `buffer`.
struct SegmentWriter {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
}

impl Write for SegmentWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() < SEGMENT_BYTES { Ok(()) } else { self.flush() }
    }

    #[cold]
    fn flush(&mut self) -> io::Result<()> {
        let byte_count = self.buffer.len() / SEGMENT_BYTES * SEGMENT_BYTES;
        self.hasher.update(self.buffer.drain(..byte_count).as_slice());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_a_large_value_like_from_value() {
        for byte_count in (SEGMENT_BYTES - 10..SEGMENT_BYTES).chain([0, 3 * SEGMENT_BYTES]) {
            let value = [1_u8, 2].map(|byte| vec![byte; byte_count]);
            let expected = Hash::from_value(HashDomain::ChunkBody, &value);
            assert_eq!(hash_large_value(HashDomain::ChunkBody, &value), expected, "{byte_count}");
        }
    }
}
