//! The `x` coordinates of recently decompressed points, each of which has cost a square root.
//!
//! A producer verifies a transaction, and then needs the same roots for the hints of its segment and of
//! its witness. An entry is checked like any other hint, so a collision or a torn write only costs time.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// 2 MiB, which keep nine tenths of the points of 3,000 transactions.
const SLOT_COUNT: usize = 1 << u16::BITS;

/// A direct-mapped table without keys, indexed by the lowest bits of `y`.
pub(super) struct RootCache(Vec<[AtomicU64; 4]>);

impl RootCache {
    pub fn new() -> Self {
        Self(Vec::from_iter((0..SLOT_COUNT).map(|_| Default::default())))
    }

    /// Returns the `x` that was stored last for `encoding`, or for another point of its slot.
    pub fn get_hint(&self, encoding: &[u8; 32]) -> [u8; 32] {
        let words = self.get_slot(encoding).each_ref().map(|word| word.load(Relaxed).to_le_bytes());
        words.as_flattened().try_into().expect("a slot has 32 bytes")
    }

    pub fn store_hint(&self, encoding: &[u8; 32], x: &[u8; 32]) {
        for (word, &bytes) in self.get_slot(encoding).iter().zip(x.as_chunks().0) {
            word.store(u64::from_le_bytes(bytes), Relaxed);
        }
    }

    fn get_slot(&self, encoding: &[u8; 32]) -> &[AtomicU64; 4] {
        &self.0[usize::from(u16::from_le_bytes([encoding[0], encoding[1]]))]
    }
}
