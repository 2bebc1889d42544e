//! The transactions that other replicas have forwarded and that this one has not verified.
//!
//! Most copies are never needed, because another producer includes the transaction first. So a copy
//! costs only its hash until this replica is about to build a chunk. It then checks the copies against
//! the state, and verifies those that its chunk could select.
//!
//! Each origin has its own queue, limit and batches, so forged copies affect no other origin's.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::sync::Arc;

use basalt_runtime::{MemoryBytes, WitnessBytes};
use basalt_types::{AccountId, Hash, PublicKey, SignedTransaction, ValidatorId};
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use crate::entry::Arrival;
use crate::{AdmissionError, CheckedBatch, MAX_SENDER_TRANSACTIONS, Mempool, Origin};

/// The limit for one origin. Further copies are dropped, and their origin resends them.
pub const MAX_ORIGIN_COPIES: usize = MAX_SENDER_TRANSACTIONS + 8192;
/// The same for their heap memory, of which a plain transfer has none. Both limits together allow about 40 MB.
pub const MAX_ORIGIN_BYTES: usize = 16 << 20;
/// One sender's part of that.
pub const MAX_SENDER_COPY_BYTES: usize = MAX_ORIGIN_BYTES / 4 * 3;

#[derive(Debug)]
pub(crate) struct TransactionCopy {
    pub signed: SignedTransaction,
    pub hash: Hash,
    /// The heap memory of `signed`.
    pub byte_count: MemoryBytes,
    /// The key under which the origin claims to have verified it.
    pub public_key: PublicKey,
    pub arrival: Arrival,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct OriginQueue {
    /// By sequence number.
    copies: BTreeMap<u64, Arc<TransactionCopy>>,
    /// The sequence numbers of the freezes.
    urgent_numbers: BTreeSet<u64>,
    byte_count: MemoryBytes,
    /// The senders that have a part of `byte_count`. The map is never iterated.
    sender_bytes: HashMap<AccountId, MemoryBytes>,
}

impl OriginQueue {
    fn has_capacity(&self, copy: &TransactionCopy) -> bool {
        let count_sender_bytes =
            || self.sender_bytes.get(&copy.signed.transaction.from).copied().unwrap_or_default();
        self.copies.len() < MAX_ORIGIN_COPIES
            && self.byte_count + copy.byte_count <= MemoryBytes(MAX_ORIGIN_BYTES)
            && count_sender_bytes() + copy.byte_count <= MemoryBytes(MAX_SENDER_COPY_BYTES)
    }

    fn insert_copy(&mut self, copy: TransactionCopy) {
        let (transaction, number) = (&copy.signed.transaction, copy.arrival.sequence_number);
        if copy.byte_count.0 > 0 {
            self.byte_count += copy.byte_count;
            *self.sender_bytes.entry(transaction.from).or_default() += copy.byte_count;
            self.urgent_numbers.extend(transaction.operation.is_urgent().then_some(number));
        }
        self.copies.insert(number, copy.into());
    }

    fn remove_copy(&mut self, sequence_number: u64) {
        let Some(copy) = self.copies.remove(&sequence_number).filter(|copy| copy.byte_count.0 > 0)
        else {
            return;
        };
        let from = copy.signed.transaction.from;
        self.byte_count -= copy.byte_count;
        self.urgent_numbers.remove(&sequence_number);
        let sender_bytes = self.sender_bytes.get_mut(&from).expect("the copy was inserted");
        *sender_bytes -= copy.byte_count;
        if sender_bytes.0 == 0 {
            self.sender_bytes.remove(&from);
        }
    }

    /// Returns the copies from `first_number` on, oldest first.
    pub fn get_range(&self, first_number: u64) -> btree_map::Range<'_, u64, Arc<TransactionCopy>> {
        self.copies.range(first_number..)
    }

    /// Returns the length of that range.
    pub fn count_from(&self, first_number: u64) -> usize {
        if first_number == 0 { self.copies.len() } else { self.get_range(first_number).count() }
    }

    /// Iterates over the freezes with a sequence number in `numbers`.
    pub fn iter_urgent(
        &self,
        numbers: std::ops::RangeInclusive<u64>,
    ) -> impl Iterator<Item = &Arc<TransactionCopy>> {
        self.urgent_numbers.range(numbers).map(|number| &self.copies[number])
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
        if !queue.has_capacity(&copy) {
            return;
        }
        let locations = self.locations.entry(copy.hash).or_default();
        if locations.iter().all(|&(id, _)| id != origin) {
            locations.push((origin, copy.arrival.sequence_number));
            queue.insert_copy(copy);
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

    pub fn iter_origins(&self) -> impl Iterator<Item = (ValidatorId, &OriginQueue)> {
        self.queues.iter().map(|(&origin, queue)| (origin, queue))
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
    pub(crate) selection: Option<(Box<Mempool>, WitnessBytes)>,
}

impl CopyBatch {
    /// Returns the number of copies.
    pub fn count_copies(&self) -> usize {
        self.copies.len()
    }

    /// Returns their memory during verification.
    pub fn estimate_memory_bytes(&self) -> MemoryBytes {
        self.copies.iter().map(|copy| basalt_runtime::estimate_memory_bytes(&copy.signed)).sum()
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
        let candidates = pool.select_candidates(byte_budget.0);
        let selected = HashSet::from_iter(candidates.iter().map(|candidate| candidate.hash));
        batch.filter_unverified(|_, checked| {
            let is_selected = selected.contains(&checked.transaction.hash);
            is_selected.then_some(true).ok_or(AdmissionError::Overloaded)
        });
        batch
    }
}
