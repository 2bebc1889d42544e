//! The methods of a pool for its [unverified copies](crate::copies).

use std::sync::Arc;

use basalt_runtime::{Quantity, ShardState, WitnessBytes, count_heap_bytes};
use basalt_types::{Hash, Operation, PublicKey, SignedTransaction, Transaction, ValidatorId};
use foldhash::{HashMap, HashSet};

use crate::copies::TransactionCopy;
use crate::policy::Policy;
use crate::{AdmissionError, CheckedBatch, CopyBatch, Mempool, Origin};

/// A producer checks this multiple of an origin's share of a chunk from the start of its queue. Small
/// transactions fill the share with up to four times the typical number.
const OLDEST_SHARE_COUNT: usize = 4;
/// It checks this multiple from the end, so that older copies that rank low do not hide new ones.
const NEWEST_SHARE_COUNT: usize = 2;
/// It also checks this many freezes between the two.
const MAX_URGENT_COUNT: usize = 256;

impl Mempool {
    /// Stores `transactions` unverified, each with the key under which `origin` has verified it.
    pub fn store_copies(
        &mut self,
        origin: ValidatorId,
        transactions: Vec<(SignedTransaction, PublicKey)>,
    ) {
        for (signed, public_key) in transactions {
            let hash = signed.transaction.compute_hash(self.spec.chain_id());
            if !self.contains(&hash) {
                let byte_count = count_heap_bytes(&signed);
                let copy = TransactionCopy {
                    signed,
                    hash,
                    byte_count,
                    public_key,
                    arrival: self.get_next_arrival(),
                };
                self.policy.copies.insert_copy(origin, copy);
                self.next_sequence_number += 1;
            }
        }
    }

    /// Returns the number of transactions that have unverified copies.
    pub fn count_copies(&self) -> usize {
        self.policy.copies.count_transactions()
    }

    /// Returns whether the copies alone fill more than the next chunk. They may be forged, so no origin
    /// counts with more than another one has.
    pub fn has_copy_backlog(&self) -> bool {
        let copies = &self.policy.copies;
        copies.count_copies(copies.find_longest_queues()[1])
            > self.policy.limits.estimate_transaction_count()
    }

    /// Returns a number above those of all transactions and copies so far.
    pub fn get_next_sequence_number(&self) -> u64 {
        self.next_sequence_number
    }

    /// Returns the copies from `first_sequence_number` on for which `is_needed` holds.
    ///
    /// An origin's share of the chunk is proportional to its copies, so that all wait equally long. It
    /// is at least an equal share, so that a flood of copies displaces no others. The middle of a long queue
    /// is omitted, so that the checks of a turn do not grow with the backlog.
    pub fn list_copy_batches(
        &self,
        first_sequence_number: u64,
        is_needed: impl Fn(&Transaction) -> bool,
    ) -> Vec<CopyBatch> {
        let is_needed = |copy: &&Arc<TransactionCopy>| is_needed(&copy.signed.transaction);
        let origins = self.policy.copies.iter_origins();
        let mut origins = Vec::from_iter(
            origins.map(|(origin, queue)| (origin, queue, queue.count_from(first_sequence_number))),
        );
        origins.retain(|&(.., copy_count)| copy_count > 0);
        let total_count: usize = origins.iter().map(|&(.., copy_count)| copy_count).sum();
        let (origin_count, limits) = (origins.len(), &self.policy.limits);
        let batches = origins.into_iter().filter_map(|(origin, queue, copy_count)| {
            let compute_share =
                |total: usize| (total * copy_count / total_count).max(total / origin_count);
            let share = compute_share(limits.estimate_transaction_count());
            let [oldest_count, newest_count] =
                [OLDEST_SHARE_COUNT, NEWEST_SHARE_COUNT].map(|factor| factor * (share + 1));
            let range = queue.get_range(first_sequence_number);
            let mut needed = range.map(|(_, copy)| copy).filter(is_needed);
            let mut copies = Vec::from_iter(needed.by_ref().take(oldest_count).cloned());
            let newest = Vec::from_iter(needed.by_ref().rev().take(newest_count));
            if let Some(first) = needed.next() {
                let [first, last] = [first, needed.next_back().unwrap_or(first)]
                    .map(|copy| copy.arrival.sequence_number);
                let urgent = queue.iter_urgent(first..=last).filter(is_needed);
                copies.extend(urgent.take(MAX_URGENT_COUNT).cloned());
            }
            copies.extend(newest.into_iter().rev().cloned());
            let selection = (copies.len() > share).then(|| {
                let mut pool = Self::from_limits(self.spec.clone(), limits.clone());
                pool.policy.decline_limit = self.policy.decline_limit;
                pool.counted_credits = self.counted_credits.clone();
                (pool.into(), WitnessBytes(compute_share(limits.transaction_budget.0)))
            });
            (!copies.is_empty()).then_some(CopyBatch { origin, copies, selection })
        });
        batches.collect()
    }

    /// Refuses retryably the new copies in `batch` that would rank behind a full chunk of pooled transactions.
    pub fn screen_new_copies(&self, batch: &mut CheckedBatch, origin: ValidatorId) {
        let Policy { backlog, limits, .. } = &self.policy;
        let chunk_bytes = backlog.estimate_bytes_per_height(limits);
        if self.len() <= limits.estimate_transaction_count() {
            return;
        }
        batch.filter_unverified(|_, checked| {
            let class = self
                .build_entry(checked.clone(), Origin::Replica(origin), self.get_next_arrival())
                .class;
            let is_urgent = checked.transaction.signed.transaction.operation.is_urgent();
            (is_urgent
                || backlog.bytes.count_through_class(class)
                    < chunk_bytes + chunk_bytes.divide_by(4))
            .then_some(true)
            .ok_or(AdmissionError::Overloaded)
        });
    }

    /// Removes the copy of `origin` with `hash`, which cannot execute.
    pub fn remove_copy(&mut self, origin: ValidatorId, hash: &Hash) {
        self.policy.copies.remove_copy(origin, hash);
    }

    /// Removes the copies whose replay key one of `executed` has used, or whose key it has replaced.
    pub(super) fn remove_unusable_copies(
        &mut self,
        executed: &[SignedTransaction],
        state: &ShardState,
    ) {
        if self.count_copies() == 0 {
            return;
        }
        let transactions = || executed.iter().map(|signed| &signed.transaction);
        let used_keys = HashSet::from_iter(transactions().map(|one| (one.from, one.replay_key)));
        let rotations =
            transactions().filter(|one| matches!(one.operation, Operation::RotateKey { .. }));
        let new_keys = HashMap::from_iter(rotations.filter_map(|one| {
            Some((one.from, state.get_account(&self.spec, one.from)?.public_key()))
        }));
        self.policy.copies.remove_matching(|copy| {
            let Transaction { from, replay_key, .. } = copy.signed.transaction;
            used_keys.contains(&(from, replay_key))
                || new_keys.get(&from).is_some_and(|&key| key != copy.public_key)
        });
    }

    /// Removes all copies of `origin`.
    pub fn remove_origin_copies(&mut self, origin: ValidatorId) {
        self.policy.copies.remove_origin(origin);
    }
}
