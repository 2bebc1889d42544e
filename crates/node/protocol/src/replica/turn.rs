//! Which unverified copies a replica verifies for its turn as a producer, and when.
//!
//! It starts when the chunk before its own closes. Older copies are probably in that chunk, so at first
//! it takes only those that arrive from then on. Once it has the body that its chunk will follow, it
//! takes all that the body lacks, and again if the chain includes another body or none.

use std::collections::{BTreeMap, HashSet};
use std::{task::Poll, time::Duration};

use basalt_kernel::Timers;
use basalt_mempool::{CopyBatch, MAX_ORIGIN_COPIES, Mempool};
use basalt_types::{AccountId, Chunk, Hash, Height, ReplayKey, Transaction, ValidatorId};

use crate::Lane;

/// The longest time for which a build waits for copies. A faulty replica's can cause no longer delay.
const MAX_WAIT_MS: u32 = 80;
/// After this many new copies in one turn, the further ones of an origin get a lower priority, and
/// after [`MAX_ORIGIN_COPIES`] the lowest.
const MAX_URGENT_COPIES: usize = 4096;

/// The chunk that the replica's own is expected to follow.
#[derive(Clone, Copy)]
pub(super) enum Parent<'a> {
    Unknown,
    /// A block may yet include it.
    Pending(&'a Chunk),
    /// The state has it. This is the hash of its body.
    Applied(Hash),
}

/// Copies to verify.
pub(super) struct CopyJob {
    pub batch: CopyBatch,
    pub lane: Lane,
    /// Whether the build waits for it. The caller then owes a [`Turn::finish_awaited_job`].
    pub is_awaited: bool,
}

#[derive(Default)]
pub(super) struct Turn {
    height: Height,
    parent_body_hash: Option<Hash>,
    /// The transactions of a pending parent. The set is never iterated.
    parent_keys: HashSet<(AccountId, ReplayKey)>,
    /// The copies before this one have been considered.
    next_sequence_number: u64,
    new_copy_counts: BTreeMap<ValidatorId, usize>,
    awaited_job_count: usize,
    wait_deadline: Option<Duration>,
}

impl Turn {
    /// Returns the jobs for the copies that the chunk of `height` may need and that have none yet.
    pub fn take_jobs(&mut self, mempool: &Mempool, height: Height, parent: Parent) -> Vec<CopyJob> {
        if height > self.height {
            let next_sequence_number = mempool.get_next_sequence_number();
            let awaited_job_count = self.awaited_job_count;
            *self = Self { height, next_sequence_number, awaited_job_count, ..Self::default() };
        }
        let (body_hash, transactions) = match parent {
            // The chunk will have mostly older transactions.
            Parent::Unknown if mempool.has_copy_backlog() => return Vec::new(),
            Parent::Unknown => (self.parent_body_hash, &[][..]),
            Parent::Pending(chunk) => (Some(chunk.header.body_hash), &chunk.body.transactions[..]),
            Parent::Applied(body_hash) => (Some(body_hash), &[][..]),
        };
        let is_awaited = std::mem::replace(&mut self.parent_body_hash, body_hash) != body_hash;
        if is_awaited {
            let transactions = transactions.iter().map(|signed| &signed.transaction);
            self.parent_keys = transactions.map(|one| (one.from, one.replay_key)).collect();
            (self.next_sequence_number, self.wait_deadline) = (0, None);
        }
        let first_number =
            std::mem::replace(&mut self.next_sequence_number, mempool.get_next_sequence_number());
        if first_number == self.next_sequence_number {
            return Vec::new();
        }
        let batches = mempool.list_copy_batches(first_number, |one| !self.is_in_parent(one));
        let build_job = |batch: CopyBatch| {
            let new_count = self.new_copy_counts.entry(batch.origin).or_default();
            *new_count += batch.count_copies();
            let lane = match parent {
                Parent::Applied(_) if is_awaited => Lane::Urgent,
                _ if *new_count <= MAX_URGENT_COPIES => Lane::Expedited,
                _ if *new_count <= MAX_ORIGIN_COPIES || is_awaited => Lane::Validation,
                _ => Lane::Background,
            };
            self.awaited_job_count += usize::from(is_awaited);
            CopyJob { batch, lane, is_awaited }
        };
        batches.into_iter().map(build_job).collect()
    }

    /// Returns whether a pending parent has the sender and replay key of `transaction`.
    pub fn is_in_parent(&self, transaction: &Transaction) -> bool {
        self.parent_keys.contains(&(transaction.from, transaction.replay_key))
    }

    pub fn finish_awaited_job(&mut self) {
        self.awaited_job_count -= 1;
    }

    /// Awaits the jobs for the copies that the replica had when it learned its parent.
    pub fn poll_jobs(&mut self, timers: &mut Timers) -> Poll<()> {
        if self.awaited_job_count == 0 {
            return Poll::Ready(());
        }
        let deadline = *self.wait_deadline.get_or_insert(timers.compute_deadline(MAX_WAIT_MS));
        timers.poll_deadline(deadline)
    }
}
