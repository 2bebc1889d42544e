//! The transactions that other replicas have forwarded and that this one has not verified.
//!
//! Most copies are never needed, because another producer includes the transaction first. So a copy
//! costs only its hash until this replica is about to build a chunk. It then checks the copies against
//! the state, and verifies those that its chunk could select.
//!
//! Each origin has its own queue, limit and batches, so forged copies affect no other origin's.

use std::{collections::BTreeMap, sync::Arc};

use basalt_types::{Hash, Height, PublicKey, SignedTransaction, ValidatorId};
use foldhash::{HashMap, HashSet};

use crate::entry::Arrival;
use crate::{AdmissionError, CheckedBatch, MAX_SENDER_TRANSACTIONS, Mempool, Origin};

/// The limit for one origin, about 13 MB. Further copies are dropped, and their origin resends them.
pub const MAX_ORIGIN_COPIES: usize = MAX_SENDER_TRANSACTIONS + 8192;

#[derive(Debug)]
pub(crate) struct TransactionCopy {
    pub signed: SignedTransaction,
    pub hash: Hash,
    /// The key under which the origin claims to have verified it.
    pub public_key: PublicKey,
    pub arrival: Arrival,
}

#[derive(Clone, Debug, Default)]
struct OriginQueue {
    /// By sequence number.
    copies: BTreeMap<u64, Arc<TransactionCopy>>,
    sequence_numbers: HashMap<Hash, u64>,
}

impl OriginQueue {
    fn remove_copy(&mut self, hash: &Hash) {
        if let Some(sequence_number) = self.sequence_numbers.remove(hash) {
            self.copies.remove(&sequence_number);
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Copies(BTreeMap<ValidatorId, OriginQueue>);

impl Copies {
    pub fn insert_copy(&mut self, origin: ValidatorId, copy: TransactionCopy) {
        let OriginQueue { copies, sequence_numbers } = self.0.entry(origin).or_default();
        if copies.len() < MAX_ORIGIN_COPIES && !sequence_numbers.contains_key(&copy.hash) {
            sequence_numbers.insert(copy.hash, copy.arrival.sequence_number);
            copies.insert(copy.arrival.sequence_number, copy.into());
        }
    }

    /// Returns the oldest copy with `hash`, and its origin.
    pub fn find_copy(&self, hash: &Hash) -> Option<(ValidatorId, &TransactionCopy)> {
        let copies = self.0.iter().filter_map(|(&origin, queue)| {
            Some((origin, &*queue.copies[queue.sequence_numbers.get(hash)?]))
        });
        copies.min_by_key(|(_, copy)| copy.arrival.sequence_number)
    }

    /// Removes the copies of all origins that have `hash`.
    pub fn remove_transaction(&mut self, hash: &Hash) {
        self.0.values_mut().for_each(|queue| queue.remove_copy(hash));
    }

    pub fn remove_copy(&mut self, origin: ValidatorId, hash: &Hash) {
        self.0.entry(origin).and_modify(|queue| queue.remove_copy(hash));
    }

    pub fn remove_origin(&mut self, origin: ValidatorId) {
        self.0.remove(&origin);
    }

    /// Removes the copies that cannot execute after `height`, and frees the empty queues.
    pub fn remove_expired(&mut self, height: Height) {
        self.0.retain(|_, OriginQueue { copies, sequence_numbers }| {
            let is_expired = |_: &u64, copy: &mut Arc<TransactionCopy>| {
                copy.signed.transaction.expiry_height <= height
            };
            for (_, copy) in copies.extract_if(.., is_expired) {
                sequence_numbers.remove(&copy.hash);
            }
            !copies.is_empty()
        });
    }

    /// Returns the number of copies, with no origin counted above `max_count`.
    pub fn count_copies(&self, max_count: usize) -> usize {
        self.0.values().map(|queue| queue.copies.len().min(max_count)).sum()
    }

    /// Iterates over the origins, each with its copies from `first_sequence_number` on, oldest first.
    pub fn iter_origins(
        &self,
        first_sequence_number: u64,
    ) -> impl Iterator<Item = (ValidatorId, impl Iterator<Item = &Arc<TransactionCopy>>)> {
        self.0.iter().map(move |(&origin, queue)| {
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
