//! One queue per sender, with insertion, removal and expiry.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use basalt_runtime::{LedgerState, TransactionError, VerifiedTransaction};
use basalt_types::{AccountId, ChainSpec, Hash, Operation, ShardId, Transaction};

use crate::backlog::{Backlog, Entry, EntryKey};
use crate::limits::{Limits, clamp_byte_budget};
use crate::selection::select_candidates;
use crate::{AdmissionError, MAX_POOL_TRANSACTIONS, MAX_SENDER_TRANSACTIONS};

/// Where a transaction comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A client, which can retry. All backlog limits apply.
    Client,
    /// Another replica, which has already accepted it. Only the fixed bounds apply.
    Replica,
}

/// The pending transactions of one shard. Hash maps are never iterated, so it is deterministic.
#[derive(Clone, Debug)]
pub struct Mempool {
    spec: Arc<ChainSpec>,
    shard: ShardId,
    limits: Limits,
    backlog: Backlog,
    next_sequence_number: u64,
    /// The nonempty queues, sorted by [`EntryKey`]. A queue's id is the sequence number of the
    /// entry that created it, so senders are served in order of arrival.
    queues: BTreeMap<u64, VecDeque<Entry>>,
    queue_ids: HashMap<AccountId, u64>,
    /// The queue id and key of each transaction.
    locations: HashMap<Hash, (u64, EntryKey)>,
}

impl Mempool {
    /// Creates an empty pool, with the limits of the genesis until the first [`Self::advance`].
    pub fn new(spec: Arc<ChainSpec>, shard: ShardId) -> Self {
        Self {
            limits: Limits::new(&spec, &LedgerState::from_genesis(&spec), shard, usize::MAX),
            backlog: Backlog::new(spec.shard_count()),
            spec,
            shard,
            next_sequence_number: 0,
            queues: BTreeMap::new(),
            queue_ids: HashMap::new(),
            locations: HashMap::new(),
        }
    }

    /// Number of transactions.
    pub fn len(&self) -> usize {
        self.locations.len()
    }

    /// Returns whether the pool has no transaction.
    pub fn is_empty(&self) -> bool {
        self.locations.is_empty()
    }

    /// Returns whether the pool has the transaction with `hash`.
    pub fn contains(&self, hash: &Hash) -> bool {
        self.locations.contains_key(hash)
    }

    /// Adds `transaction`, whose sender must belong to this shard. A duplicate always succeeds, and
    /// replaces the pooled copy if another key signed it.
    pub fn insert(
        &mut self,
        transaction: Arc<VerifiedTransaction>,
        origin: Origin,
    ) -> Result<(), AdmissionError> {
        let (hash, from) = (transaction.hash, transaction.signed.transaction.from);
        if let Some(&(queue_id, key)) = self.locations.get(&hash) {
            let (queue, position) = self.locate_entry(queue_id, key);
            if queue[position].transaction.public_key != transaction.public_key {
                queue[position].transaction = transaction;
            }
            return Ok(());
        }
        let sequence_number = self.next_sequence_number;
        let queue_id = self.queue_ids.get(&from).copied().unwrap_or(sequence_number);
        let pending_count = self.queues.get(&queue_id).map_or(0, VecDeque::len);
        let entry = Entry::new(&self.spec, transaction, sequence_number, self.limits.height);
        self.check_bounds(&entry, pending_count)?;
        if origin == Origin::Client {
            self.check_source_backlog(from, pending_count)?;
            self.check_destination_backlog(&entry, pending_count)?;
        }

        self.next_sequence_number += 1;
        self.backlog.add_entry(&entry, pending_count);
        self.locations.insert(hash, (queue_id, entry.key));
        let queue = self.queues.entry(queue_id).or_insert_with(|| {
            self.queue_ids.insert(from, queue_id);
            VecDeque::with_capacity(1)
        });
        queue.insert(queue.partition_point(|other| other.key < entry.key), entry);
        Ok(())
    }

    fn check_bounds(&self, entry: &Entry, pending_count: usize) -> Result<(), AdmissionError> {
        let (expiry_height, height) = (entry.expiry_height, self.limits.height.next());
        if expiry_height < height {
            return Err(TransactionError::Expired { expiry_height, height }.into());
        }
        if self.len() >= MAX_POOL_TRANSACTIONS {
            return Err(AdmissionError::ShardBacklog { shard: self.shard });
        }
        if pending_count >= MAX_SENDER_TRANSACTIONS {
            let from = entry.transaction.signed.transaction.from;
            return Err(AdmissionError::SenderBacklog {
                from,
                pending_count: pending_count as u32,
            });
        }
        Ok(())
    }

    /// Returns the error with which every new transaction of a client is refused at present, so
    /// that the caller can skip verifying them.
    pub fn check_shard_backlog(&self) -> Result<(), AdmissionError> {
        let shard = self.shard;
        if self.limits.is_stalled[shard.as_index()] {
            return Err(AdmissionError::Stalled { shard });
        }
        if self.backlog.exceeds_byte_limit(1, &self.limits) {
            return Err(AdmissionError::ShardBacklog { shard });
        }
        Ok(())
    }

    /// Counts only the rounds that precede the new transaction, so a sender with a long queue is
    /// refused before it affects senders with shorter ones.
    fn check_source_backlog(
        &self,
        from: AccountId,
        pending_count: usize,
    ) -> Result<(), AdmissionError> {
        self.check_shard_backlog()?;
        if self.backlog.exceeds_byte_limit(pending_count + 1, &self.limits) {
            return Err(AdmissionError::SenderBacklog {
                from,
                pending_count: pending_count as u32,
            });
        }
        Ok(())
    }

    fn check_destination_backlog(
        &self,
        entry: &Entry,
        pending_count: usize,
    ) -> Result<(), AdmissionError> {
        let Some(credit) = &entry.credit else { return Ok(()) };
        let destination = credit.destination;
        if self.limits.is_stalled[destination.as_index()] {
            return Err(AdmissionError::Stalled { shard: destination });
        }
        let max_credits = self.limits.get_max_credits(destination, pending_count);
        if self.backlog.count_credits(destination) >= max_credits
            && !self.backlog.has_credit(credit)
        {
            return Err(AdmissionError::DestinationBacklog { destination });
        }
        Ok(())
    }

    /// Removes the transactions with `hashes`, ignoring absent ones.
    pub fn remove(&mut self, hashes: &[Hash]) {
        for hash in hashes {
            let Some((queue_id, key)) = self.locations.remove(hash) else { continue };
            let (queue, position) = self.locate_entry(queue_id, key);
            let entry = queue.remove(position).expect("the position is inside the queue");
            let other_count = queue.len();
            if other_count == 0 {
                self.queues.remove(&queue_id);
                self.queue_ids.remove(&entry.transaction.signed.transaction.from);
            } else if queue.capacity() > 4 * other_count {
                // Without this, the capacity left by past bursts would not be bounded by `len`.
                queue.shrink_to(2 * other_count);
            }
            self.backlog.remove_entry(&entry, other_count);
        }
    }

    /// Removes the transactions that can no longer execute after `executed`: those with the same
    /// sender and nonce, and those signed by a key that it replaced.
    pub fn remove_conflicting(&mut self, executed: &Transaction) {
        let Some(queue) = self.queue_ids.get(&executed.from).map(|id| &self.queues[id]) else {
            return;
        };
        let get_nonce = |entry: &Entry| entry.transaction.signed.transaction.nonce;
        let later = queue.range(queue.partition_point(|entry| get_nonce(entry) < executed.nonce)..);
        let mut entries =
            Vec::from_iter(later.take_while(|entry| get_nonce(entry) == executed.nonce));
        if let Operation::RotateKey { public_key } = executed.operation {
            entries.extend(queue.iter().filter(|entry| entry.transaction.public_key != public_key));
        }
        self.remove(&Vec::from_iter(entries.iter().map(|entry| entry.transaction.hash)));
    }

    fn locate_entry(&mut self, queue_id: u64, key: EntryKey) -> (&mut VecDeque<Entry>, usize) {
        let queue = self.queues.get_mut(&queue_id).expect("a location names an existing queue");
        let position = queue.binary_search_by_key(&key, |entry| entry.key);
        (queue, position.expect("a location names an existing entry"))
    }

    /// Adopts the grants and stalls of the finalized `ledger` and the producer's `byte_budget`, and
    /// drops expired transactions.
    pub fn advance(&mut self, ledger: &LedgerState, byte_budget: usize) {
        self.limits = Limits::new(&self.spec, ledger, self.shard, byte_budget);
        let entries = self.queues.values().flatten();
        let expired = entries.filter(|entry| entry.expiry_height <= ledger.height());
        self.remove(&expired.map(|entry| entry.transaction.hash).collect::<Vec<_>>());
    }

    /// Returns the candidates for the next chunk in order of priority, with each sender's nonces
    /// ascending. They somewhat exceed `byte_budget`, and include transfers without a grant, from
    /// which the producer derives its demands.
    pub fn select_candidates(&self, byte_budget: usize) -> Vec<Arc<VerifiedTransaction>> {
        let byte_budget = clamp_byte_budget(&self.spec, byte_budget);
        select_candidates(
            &self.spec,
            &self.limits,
            &self.backlog,
            self.queues.values(),
            byte_budget,
        )
    }
}
