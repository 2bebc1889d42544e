//! The transactions that this replica owns, because it has accepted them from clients.

use std::sync::Arc;

use basalt_runtime::{MAX_NONCE_RANGES, VerifiedTransaction};
use basalt_types::{AccountId, Hash, ValidatorId};
use foldhash::HashMap;

use super::Mempool;
use crate::entry::{DECLINE_CLASS, Entry};
use crate::selection::{SURPLUS_DIVISOR, select_candidates};
use crate::{BacklogReport, Origin};

/// Owners advance independently, so the gaps of all their queues may exist at once.
const MAX_OWNED_NONCE_GAPS: usize = MAX_NONCE_RANGES / 32;
/// Transactions are assumed to get at least this fraction of a chunk, however few the latest had.
const MAX_SCALE_DIVISOR: usize = 4;

impl Mempool {
    /// Returns what the other replicas need to know about this one's transactions.
    pub fn build_report(&self) -> BacklogReport {
        let backlog = &self.policy.backlog;
        let count_transfers = |shard| backlog.get_destination(shard).count_owned_transfers() as u32;
        BacklogReport {
            cumulative_bytes: std::array::from_fn(|class| backlog.bytes.count_owned(class) as u32),
            transfer_counts: self.spec.iter_shards().map(count_transfers).collect(),
            executed_permille: self.policy.reports.own_executed_permille,
        }
    }

    /// Adopts the `report` of the replica `from`.
    pub fn observe_report(&mut self, from: ValidatorId, mut report: BacklogReport) {
        report.transfer_counts.truncate(self.spec.shard_count().into());
        report.transfer_counts.shrink_to_fit();
        self.policy.reports.insert_report(from, self.policy.limits.height, report);
    }

    /// Notes the `hashes` of a chunk's transactions, before they are removed.
    pub fn observe_executed(&mut self, hashes: &[Hash]) {
        let is_owned = |entry: &&Entry| entry.origin == Origin::Client;
        let owned_count =
            hashes.iter().flat_map(|hash| self.get_entry(hash)).filter(is_owned).count();
        if let Some(permille) = (1000 * owned_count).checked_div(hashes.len()) {
            self.policy.reports.own_executed_permille = permille as u16;
        }
    }

    /// Returns whether the owned transactions exceed an equal share of one chunk.
    pub fn exceeds_equal_share(&self, replica_count: usize) -> bool {
        self.policy.backlog.bytes.count_owned(DECLINE_CLASS) * replica_count
            > self.get_chunk_bytes()
    }

    /// Returns whether the transactions of all owners exceed half a chunk. Owners with few do not report.
    pub fn has_backlog(&self) -> bool {
        let (bytes, reports) = (&self.policy.backlog.bytes, &self.policy.reports);
        let own_bytes = bytes.count_owned(DECLINE_CLASS);
        reports.estimate_total(own_bytes, reports.iter_bytes(DECLINE_CLASS), usize::MAX)
            > self.get_chunk_bytes() / 2
    }

    /// Notes the size of the shard's latest chunk.
    pub fn observe_chunk_size(&mut self, transaction_count: usize, witness_bytes: usize) {
        let is_half_full = 2 * witness_bytes >= self.policy.limits.byte_budget;
        self.transaction_witness_bytes =
            is_half_full.then(|| witness_bytes / transaction_count.max(1));
    }

    /// Returns the part of `byte_count` that the pool's transactions get in a chunk. The rest goes to
    /// incoming credits, and to errors of the pool's estimates.
    fn scale_bytes(&self, byte_count: usize) -> usize {
        let Some(witness_bytes) = self.transaction_witness_bytes else { return byte_count };
        let pool_bytes = self.policy.backlog.bytes.usage.total / self.len().max(1);
        (byte_count * pool_bytes / witness_bytes.max(1))
            .clamp(byte_count / MAX_SCALE_DIVISOR, byte_count)
    }

    /// Returns the bytes of the pool that count as one chunk.
    fn get_chunk_bytes(&self) -> usize {
        self.scale_bytes(self.policy.backlog.estimate_bytes_per_height(&self.policy.limits))
    }

    /// Returns the pooled transactions among `hashes`, oldest first.
    pub fn list_transactions(
        &self,
        hashes: impl IntoIterator<Item = Hash>,
    ) -> Vec<Arc<VerifiedTransaction>> {
        let mut entries =
            Vec::from_iter(hashes.into_iter().filter_map(|hash| self.get_entry(&hash)));
        entries.sort_unstable_by_key(|entry| entry.key.1);
        entries.into_iter().map(|entry| entry.transaction.clone()).collect()
    }

    fn get_entry(&self, hash: &Hash) -> Option<&Entry> {
        let (from, key) = self.locations.get(hash)?;
        let queue = &self.queues[from];
        queue.get(queue.binary_search_by_key(key, |entry| entry.key).ok()?)
    }

    /// Returns a test of whether a transaction needs no [selection](Self::select_owned): the owned
    /// ones up to its cost class fit this replica's share of `window_percent` of a chunk.
    pub fn build_share_filter(&self, window_percent: usize) -> impl Fn(&Hash) -> bool {
        let window_bytes = self.get_chunk_bytes() * window_percent / 100;
        let fits_share: [bool; DECLINE_CLASS + 1] = std::array::from_fn(|class| {
            self.policy.backlog.bytes.count_owned(class)
                <= self.policy.reports.compute_share_bytes(window_bytes, class)
        });
        move |hash| {
            fits_share[DECLINE_CLASS]
                || self.get_entry(hash).is_none_or(|entry| fits_share[entry.class])
        }
    }

    /// Returns a test of whether all producers need a sender's transactions, because its nonces are
    /// so scattered over the owners that their order could exceed the limit of gaps.
    pub fn build_scatter_filter(&self) -> impl FnMut(AccountId) -> bool {
        let mut results = HashMap::default();
        move |from| {
            let queue = self.queues.get(&from).filter(|queue| queue.len() > MAX_OWNED_NONCE_GAPS);
            queue.is_some_and(|queue| {
                *results.entry(from).or_insert_with(|| {
                    let nonces = queue.iter().filter_map(|entry| entry.key.0);
                    let pairs = nonces.clone().zip(nonces.skip(1));
                    pairs.filter(|(left, right)| right.0 - left.0 > 1).count()
                        > MAX_OWNED_NONCE_GAPS
                })
            })
        }
    }

    /// Returns the owned transactions that fill this replica's share of `window_percent` of a chunk,
    /// in the order of [`Self::select_candidates`].
    pub fn select_owned(&self, window_percent: usize) -> Vec<Arc<VerifiedTransaction>> {
        let window_bytes =
            self.get_chunk_bytes().min(self.scale_bytes(self.policy.limits.byte_budget))
                * window_percent
                / 100;
        let reports = &self.policy.reports;
        // With an equal share alone, a long queue would wait longer than the short ones of other owners.
        let own_bytes = self.policy.backlog.bytes.count_owned(DECLINE_CLASS);
        let total_bytes =
            reports.estimate_total(own_bytes, reports.iter_bytes(DECLINE_CLASS), usize::MAX);
        let proportional_bytes = window_bytes * own_bytes / total_bytes.max(1);
        let share_bytes =
            reports.compute_share_bytes(window_bytes, DECLINE_CLASS).max(proportional_bytes);
        let byte_budget = (share_bytes * SURPLUS_DIVISOR / (SURPLUS_DIVISOR + 1)).max(1);
        let is_owned = |entry: &Entry| entry.origin == Origin::Client;
        select_candidates(&self.spec, &self.policy, self.queues.values(), is_owned, byte_budget)
    }
}
