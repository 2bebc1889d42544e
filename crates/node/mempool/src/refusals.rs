//! The order of refused transactions, so that their retries are admitted oldest first.
//!
//! Age is the tick of the first refusal here, which a client cannot backdate. A record reserves no
//! capacity, because its signature has not been verified and its client may never return.
//!
//! Ticks continue during a halt. Its backlog therefore enters in about the order of its payment
//! ids, which then share their paths in a witness.

use basalt_types::{Hash, Height};
use foldhash::HashMap;

/// About 13 MB. Further transactions get their record on a later retry.
const MAX_RECORD_COUNT: usize = 400_000;
/// A transaction that is not retried within this many blocks loses its record.
const RECORD_LIFETIME_BLOCKS: u64 = 16;

/// The height plus the block intervals that have passed without a block.
pub(crate) type Tick = u64;

#[derive(Clone, Copy, Debug)]
struct Record {
    first_tick: Tick,
    last_height: Height,
}

/// The refusals of each transaction, by a prefix of its hash.
#[derive(Clone, Debug, Default)]
pub(crate) struct Refusals(HashMap<[u8; 8], Record>);

fn get_record_key(hash: &Hash) -> [u8; 8] {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

impl Refusals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn record_refusal(&mut self, hash: &Hash, height: Height, tick: Tick) {
        let key = get_record_key(hash);
        if let Some(record) = self.0.get_mut(&key) {
            record.last_height = height;
        } else if self.0.len() < MAX_RECORD_COUNT {
            self.0.insert(key, Record { first_tick: tick, last_height: height });
        }
    }

    pub fn find_first_tick(&self, hash: &Hash) -> Option<Tick> {
        Some(self.0.get(&get_record_key(hash))?.first_tick)
    }

    pub fn remove_record(&mut self, hash: &Hash) {
        self.0.remove(&get_record_key(hash));
    }

    /// Removes the records that have expired at `height`, and returns the oldest remaining refusal.
    pub fn remove_expired(&mut self, height: Height) -> Option<Tick> {
        self.0.retain(|_, record| {
            height.count_blocks_since(record.last_height) < RECORD_LIFETIME_BLOCKS
        });
        self.0.shrink_to(4 * self.0.len());
        self.0.values().map(|record| record.first_tick).min()
    }
}
