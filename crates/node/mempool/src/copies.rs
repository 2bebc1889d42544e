//! The transactions that other replicas have forwarded and that this one has not verified.
//!
//! Most copies are never needed, because another producer includes the transaction first. So a copy
//! costs only its hash until this replica is about to build a chunk. It then checks the copies against
//! the state, and verifies those that its chunk could select.
//!
//! Each origin has its own queue, limit and batches, so forged copies affect no other origin's.

use std::{collections::BTreeMap, sync::Arc};

use basalt_types::{Hash, PublicKey, SignedTransaction, ValidatorId};
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use crate::entry::Arrival;
use crate::{AdmissionError, CheckedBatch, MAX_SENDER_TRANSACTIONS, Mempool, Origin};

/// The limit for one origin. Further copies are dropped, and their origin resends them.
pub const MAX_ORIGIN_COPIES: usize = MAX_SENDER_TRANSACTIONS + 8192;
/// The same for their encoded size. Both limits together allow about 35 MB of memory.
pub const MAX_ORIGIN_BYTES: usize = 16 << 20;

#[derive(Debug)]
pub(crate) struct TransactionCopy {
    pub signed: SignedTransaction,
    pub hash: Hash,
    /// The encoded size of `signed`.
    pub byte_count: usize,
    /// The key under which the origin claims to have verified it.
    pub public_key: PublicKey,
    pub arrival: Arrival,
}

#[derive(Clone, Debug, Default)]
struct OriginQueue {
    /// By sequence number.
    copies: BTreeMap<u64, Arc<TransactionCopy>>,
    byte_count: usize,
}

impl OriginQueue {
    fn remove_copy(&mut self, sequence_number: u64) {
        if let Some(copy) = self.copies.remove(&sequence_number) {
            self.byte_count -= copy.byte_count;
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Copies {
    queues: BTreeMap<ValidatorId, OriginQueue>,
    /// The origin and the sequence number of each copy of a transaction, oldest first.
    locations: HashMap<Hash, SmallVec<[(ValidatorId, u64); 1]>>,
}

impl Copies {
    pub fn insert_copy(&mut self, origin: ValidatorId, copy: TransactionCopy) {
        let queue = self.queues.entry(origin).or_default();
        if queue.copies.len() >= MAX_ORIGIN_COPIES
            || queue.byte_count + copy.byte_count > MAX_ORIGIN_BYTES
        {
            return;
        }
        let locations = self.locations.entry(copy.hash).or_default();
        if locations.iter().all(|&(id, _)| id != origin) {
            locations.push((origin, copy.arrival.sequence_number));
            queue.byte_count += copy.byte_count;
            queue.copies.insert(copy.arrival.sequence_number, copy.into());
        }
    }

    /// Returns the oldest copy with `hash`, and its origin.
    pub fn find_copy(&self, hash: &Hash) -> Option<(ValidatorId, &TransactionCopy)> {
        let (origin, sequence_number) = self.locations.get(hash)?[0];
        Some((origin, &self.queues[&origin].copies[&sequence_number]))
    }

    /// Removes the copies of all origins that have `hash`.
    pub fn remove_transaction(&mut self, hash: &Hash) {
        for (origin, sequence_number) in self.locations.remove(hash).unwrap_or_default() {
            self.queues.entry(origin).or_default().remove_copy(sequence_number);
        }
    }

    pub fn remove_copy(&mut self, origin: ValidatorId, hash: &Hash) {
        let Some(locations) = self.locations.get_mut(hash) else { return };
        if let Some(index) = locations.iter().position(|&(id, _)| id == origin) {
            self.queues.entry(origin).or_default().remove_copy(locations.remove(index).1);
        }
        if locations.is_empty() {
            self.locations.remove(hash);
        }
    }

    pub fn remove_origin(&mut self, origin: ValidatorId) {
        for copy in self.queues.remove(&origin).unwrap_or_default().copies.into_values() {
            self.remove_copy(origin, &copy.hash);
        }
    }

    /// Removes the copies for which `predicate` holds, and frees unused memory.
    pub fn remove_matching(&mut self, predicate: impl Fn(&TransactionCopy) -> bool) {
        let mut keys = Vec::new();
        for (&origin, queue) in &self.queues {
            keys.extend(
                queue
                    .copies
                    .values()
                    .filter(|copy| predicate(copy))
                    .map(|copy| (origin, copy.hash)),
            );
        }
        keys.iter().for_each(|(origin, hash)| self.remove_copy(*origin, hash));
        self.queues.retain(|_, queue| !queue.copies.is_empty());
        self.locations.shrink_to(4 * self.locations.len().max(4096));
    }

    /// Returns the number of distinct transactions.
    pub fn count_transactions(&self) -> usize {
        self.locations.len()
    }

    /// Returns the number of copies, with no origin counted above `max_count`.
    pub fn count_copies(&self, max_count: usize) -> usize {
        self.queues.values().map(|queue| queue.copies.len().min(max_count)).sum()
    }

    /// Returns the lengths of the two longest queues, the longer first.
    pub fn find_longest_queues(&self) -> [usize; 2] {
        let lengths = self.queues.values().map(|queue| queue.copies.len());
        lengths.fold([0; 2], |[first, second], length| {
            [first.max(length), second.max(first.min(length))]
        })
    }

    /// Iterates over the origins, each with its copies from `first_sequence_number` on, oldest first.
    pub fn iter_origins(
        &self,
        first_sequence_number: u64,
    ) -> impl Iterator<Item = (ValidatorId, impl Iterator<Item = &Arc<TransactionCopy>>)> {
        self.queues.iter().map(move |(&origin, queue)| {
            (origin, queue.copies.range(first_sequence_number..).map(|(_, copy)| copy))
        })
    }
}

/// Copies of one origin that a producer may need for its chunk.
#[derive(Debug)]
pub struct CopyBatch {
    /// The replica that forwarded them.
    pub origin: ValidatorId,
    pub(crate) copies: Vec<Arc<TransactionCopy>>,
    /// If they exceed the origin's share of a chunk: an empty pool with the current limits, and the
    /// bytes of that share.
    pub(crate) selection: Option<(Box<Mempool>, usize)>,
}

impl CopyBatch {
    /// Returns the number of copies.
    pub fn count_copies(&self) -> usize {
        self.copies.len()
    }

    /// Returns the hash of each copy, in the order of the results of [`Self::check_copies`].
    pub fn list_hashes(&self) -> Vec<Hash> {
        self.copies.iter().map(|copy| copy.hash).collect()
    }

    /// Returns the result of `check`, which calls [`crate::check_transactions`]. The copies that a chunk
    /// would not select are refused retryably, and need no verification.
    pub fn check_copies(
        self,
        check: impl FnOnce(Vec<SignedTransaction>) -> CheckedBatch,
    ) -> CheckedBatch {
        let mut batch = check(self.copies.iter().map(|copy| copy.signed.clone()).collect());
        // Around a key rotation, an honest replica may have used another key.
        batch.require_keys(&Vec::from_iter(self.copies.iter().map(|copy| copy.public_key)));
        let Some((mut pool, byte_budget)) = self.selection else { return batch };
        batch.filter_unverified(|index, checked| {
            pool.insert_checked(
                checked.clone(),
                Origin::Replica(self.origin),
                self.copies[index].arrival,
                true,
            )
            .map(|()| true)
        });
        let candidates = pool.select_candidates(byte_budget);
        let selected = HashSet::from_iter(candidates.iter().map(|candidate| candidate.hash));
        batch.filter_unverified(|_, checked| {
            let is_selected = selected.contains(&checked.transaction.hash);
            is_selected.then_some(true).ok_or(AdmissionError::Overloaded)
        });
        batch
    }
}
