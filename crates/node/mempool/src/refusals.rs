//! The order of refused transactions, so that their retries are admitted oldest first.
//!
//! Age is the tick of the first refusal here, which a client cannot backdate. A record reserves no
//! capacity, because its signature has not been verified and its client may never return.
//!
//! Ticks continue during a halt. Its backlog therefore enters in about the order of its payment
//! ids, which then share their paths in a witness.

use std::hash::BuildHasher;

use basalt_types::{Hash, Height, Transaction};
use foldhash::{HashMap, quality::FixedState};

/// About 26 MB. Further transactions get their record on a later retry.
const MAX_RECORD_COUNT: usize = 400_000;
/// A transaction that is not retried within this many blocks loses its record.
const RECORD_LIFETIME_BLOCKS: u64 = 16;
/// Waiting clients of every age retry within this many blocks, even if each of them takes longer.
const ACTIVE_BLOCKS: u64 = 3;

/// The height plus the block intervals that have passed without a block.
pub(crate) type Tick = u64;

#[derive(Clone, Copy, Debug)]
struct Record {
    first_tick: Tick,
    last_height: Height,
    replay_digest: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Refusals {
    /// The refusals of each transaction, by a prefix of its hash.
    records: HashMap<[u8; 8], Record>,
    /// The latest refusal of each `replay_digest`, until a transaction with that digest executes.
    /// Records can share a digest. An absent one costs a retry a state read, whose refusal restores it.
    replay_digests: HashMap<u64, Height>,
}

fn compute_replay_digest(transaction: &Transaction) -> u64 {
    FixedState::default().hash_one((transaction.from, transaction.replay_key))
}

fn get_record_key(hash: &Hash) -> [u8; 8] {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

impl Refusals {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn record_refusal(
        &mut self,
        transaction: &Transaction,
        hash: &Hash,
        height: Height,
        tick: Tick,
    ) {
        let (key, replay_digest) = (get_record_key(hash), compute_replay_digest(transaction));
        if let Some(record) = self.records.get_mut(&key) {
            record.last_height = height;
            self.replay_digests.insert(record.replay_digest, height);
        } else if self.records.len() < MAX_RECORD_COUNT {
            self.records
                .insert(key, Record { first_tick: tick, last_height: height, replay_digest });
            self.replay_digests.insert(replay_digest, height);
        }
    }

    /// Returns whether the sender and replay key of `transaction` were refused and have not executed.
    pub fn has_replay_key(&self, transaction: &Transaction) -> bool {
        self.replay_digests.contains_key(&compute_replay_digest(transaction))
    }

    pub fn remove_replay_key(&mut self, transaction: &Transaction) {
        self.replay_digests.remove(&compute_replay_digest(transaction));
    }

    pub fn find_first_tick(&self, hash: &Hash) -> Option<Tick> {
        Some(self.records.get(&get_record_key(hash))?.first_tick)
    }

    pub fn remove_record(&mut self, hash: &Hash) {
        if let Some(record) = self.records.remove(&get_record_key(hash)) {
            self.replay_digests.remove(&record.replay_digest);
        }
    }

    /// Removes the records that have expired at `height`, and returns the oldest remaining refusal, and
    /// the oldest that was recently repeated. Both are at most `tick`.
    pub fn remove_expired(&mut self, height: Height, tick: Tick) -> [Tick; 2] {
        let mut oldest_ticks = [tick; 2];
        self.records.retain(|_, record| {
            let idle_blocks = height.count_blocks_since(record.last_height);
            for (oldest, max_blocks) in
                oldest_ticks.iter_mut().zip([RECORD_LIFETIME_BLOCKS, ACTIVE_BLOCKS])
            {
                if idle_blocks < max_blocks {
                    *oldest = record.first_tick.min(*oldest);
                }
            }
            let is_live = idle_blocks < RECORD_LIFETIME_BLOCKS;
            if !is_live
                && self.replay_digests.get(&record.replay_digest) <= Some(&record.last_height)
            {
                self.replay_digests.remove(&record.replay_digest);
            }
            is_live
        });
        self.replay_digests.shrink_to(4 * self.records.len());
        self.records.shrink_to(4 * self.records.len());
        oldest_ticks
    }
}
