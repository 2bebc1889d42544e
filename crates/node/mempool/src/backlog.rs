//! Pool entries, and the running totals that admission compares with the limits.

use std::collections::{HashMap, hash_map};
use std::sync::Arc;

use basalt_runtime::VerifiedTransaction;
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{AccountId, ChainSpec, CurrencyId, Height, Nonce, Operation, ShardId};

use crate::limits::Limits;

/// A credit for another shard. Transfers with equal keys are summed and use one unit of the grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CreditKey {
    pub destination: ShardId,
    account: AccountId,
    currency: CurrencyId,
}

/// The order of a sender's queue: by nonce, then by arrival.
pub(crate) type EntryKey = (Nonce, u64);

/// A pooled transaction, with copies of the fields that scans read.
#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub key: EntryKey,
    pub arrival_height: Height,
    pub expiry_height: Height,
    pub byte_count: usize,
    pub credit: Option<CreditKey>,
    pub transaction: Arc<VerifiedTransaction>,
}

impl Entry {
    pub fn new(
        spec: &ChainSpec,
        verified: Arc<VerifiedTransaction>,
        sequence_number: u64,
        arrival_height: Height,
    ) -> Self {
        let transaction = &verified.signed.transaction;
        let credit = match transaction.operation {
            Operation::Transfer { to, currency, .. } => {
                Some(CreditKey { destination: spec.get_shard(to), account: to, currency })
            }
            Operation::OpenAccount { .. } | Operation::RotateKey { .. } => None,
        };
        Self {
            key: (transaction.nonce, sequence_number),
            arrival_height,
            expiry_height: transaction.expiry_height,
            byte_count: count_encoded_bytes(&verified.signed),
            credit: credit.filter(|credit| credit.destination != spec.get_shard(transaction.from)),
            transaction: verified,
        }
    }
}

/// Totals over all entries of a pool.
#[derive(Clone, Debug)]
pub(crate) struct Backlog {
    transaction_count: usize,
    transaction_bytes: usize,
    /// Element `r` is the number of senders with more than `r` entries: the size of round `r` of
    /// round-robin selection.
    round_sizes: Vec<u32>,
    transfer_counts: HashMap<CreditKey, u32>,
    destinations: Vec<DestinationBacklog>,
}

#[derive(Clone, Copy, Debug, Default)]
struct DestinationBacklog {
    transfer_count: usize,
    /// The number of distinct credits of those transfers.
    credit_count: usize,
}

impl DestinationBacklog {
    fn estimate_ungranted_transfers(&self, grant: u16) -> usize {
        let ungranted_credits = self.credit_count.saturating_sub(grant.into());
        self.transfer_count * ungranted_credits / self.credit_count.max(1)
    }
}

impl Backlog {
    pub fn new(shard_count: u16) -> Self {
        Self {
            transaction_count: 0,
            transaction_bytes: 0,
            round_sizes: vec![0],
            transfer_counts: HashMap::new(),
            destinations: vec![DestinationBacklog::default(); shard_count.into()],
        }
    }

    /// Counts `entry`, whose sender has `other_count` other entries.
    pub fn add_entry(&mut self, entry: &Entry, other_count: usize) {
        self.transaction_count += 1;
        self.transaction_bytes += entry.byte_count;
        if other_count == self.round_sizes.len() {
            self.round_sizes.push(0);
        }
        self.round_sizes[other_count] += 1;
        if let Some(credit) = entry.credit {
            let transfer_count = self.transfer_counts.entry(credit).or_default();
            let destination = &mut self.destinations[credit.destination.as_index()];
            destination.transfer_count += 1;
            destination.credit_count += usize::from(*transfer_count == 0);
            *transfer_count += 1;
        }
    }

    /// Stops counting `entry`, whose sender has `other_count` other entries.
    pub fn remove_entry(&mut self, entry: &Entry, other_count: usize) {
        self.transaction_count -= 1;
        self.transaction_bytes -= entry.byte_count;
        self.round_sizes[other_count] -= 1;
        if let Some(credit) = entry.credit
            && let hash_map::Entry::Occupied(mut transfer_count) =
                self.transfer_counts.entry(credit)
        {
            let destination = &mut self.destinations[credit.destination.as_index()];
            destination.transfer_count -= 1;
            *transfer_count.get_mut() -= 1;
            if *transfer_count.get() == 0 {
                transfer_count.remove();
                destination.credit_count -= 1;
            }
        }
    }

    pub fn has_credit(&self, credit: &CreditKey) -> bool {
        self.transfer_counts.contains_key(credit)
    }

    pub fn count_credits(&self, destination: ShardId) -> usize {
        self.destinations[destination.as_index()].credit_count
    }

    /// Returns whether the estimated witness of the first `round_count` rounds of selection exceeds
    /// `limits.max_backlog_bytes`. The share of transfers without a grant does not count, so a
    /// congested or stalled destination does not cause refusals for other destinations.
    pub fn exceeds_byte_limit(&self, round_count: usize, limits: &Limits) -> bool {
        let leaf_bytes = self.round_sizes[0] as usize * limits.sender_bytes;
        if leaf_bytes + self.transaction_bytes <= limits.max_backlog_bytes {
            return false;
        }
        let total_count = self.transaction_count;
        let entry_count: u32 = self.round_sizes.iter().take(round_count).sum();
        let byte_count = leaf_bytes + entry_count as usize * self.transaction_bytes / total_count;
        let ungranted_count: usize = std::iter::zip(&self.destinations, &limits.grants)
            .map(|(destination, &grant)| destination.estimate_ungranted_transfers(grant))
            .sum();
        byte_count * (total_count - ungranted_count) / total_count > limits.max_backlog_bytes
    }
}
