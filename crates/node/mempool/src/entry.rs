//! Pool entries and their cost classes.
//!
//! For fairness, the mempool charges a sender 36 bytes for each doubling of the payment records
//! that are at least as new as its payment id. The sender's further ids with that creation time,
//! such as those of a payout, pay only for the records between them. Toward the size of a chunk or
//! a backlog, an id counts only with the part of its path that a full chunk does not share.

use std::sync::Arc;

use basalt_ledger::{Debit, TransactionRules, VerifiedTransaction};
use basalt_runtime::{MemoryBytes, Quantity, SharedKey, WitnessBytes};
use basalt_types::{
    AccountId, Amount, CurrencyId, Height, Nonce, ShardId, Transaction, ValidatorId,
};
use smallvec::SmallVec;

/// Class 0 has a sender's transactions up to this many witness bytes, and each further class
/// doubles that. It fits one ordinary transaction of any kind.
const BASE_CLASS_BYTES: WitnessBytes = WitnessBytes(1024);
/// The last class, of the transactions that will probably be declined.
pub(crate) const DECLINE_CLASS: usize = 16;

/// Where a transaction comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// A client, which can retry.
    Client,
    /// Another replica, which keeps its copy and forwards it again.
    Replica(ValidatorId),
}

/// When a transaction reached this replica.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub height: Height,
    pub sequence_number: u64,
}

/// A credit for another shard. Transfers with equal keys are summed and use one unit of the grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CreditKey {
    pub destination: ShardId,
    pub account: AccountId,
    pub currency: CurrencyId,
}

/// The order of a sender's queue: by nonce, then by arrival.
pub(crate) type EntryKey = (Option<Nonce>, u64);

/// A pooled transaction, with copies of the fields that scans read.
#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub key: EntryKey,
    pub origin: Origin,
    pub arrival_height: Height,
    pub expiry_height: Height,
    pub created_ms: Option<u64>,
    /// The witness bytes that no other transaction shares.
    pub byte_count: WitnessBytes,
    /// The sender's leaf and path, which all its transactions in a chunk share.
    pub sender_bytes: WitnessBytes,
    /// The same for the other accounts of this shard that it accesses.
    pub shared_parts: Box<[(SharedKey, WitnessBytes)]>,
    /// See [`basalt_runtime::TransactionCost`].
    pub copied_bytes: WitnessBytes,
    pub memory_bytes: MemoryBytes,
    /// `byte_count` plus the rest of its payment id's path, `shared_parts` and `copied_bytes`. Others
    /// may share the first two, so this counts toward fairness but not toward the size of a chunk.
    pub charged_bytes: WitnessBytes,
    /// The cost class on arrival.
    pub class: usize,
    /// Whether the sender had few pending transactions on arrival. An expected decline counts only others.
    pub has_light_sender: bool,
    /// See [`basalt_types::Operation::is_urgent`].
    pub is_urgent: bool,
    /// The distinct credits that it sends to other shards if it is applied.
    pub credits: SmallVec<[CreditKey; 1]>,
    /// The destination for which it waits so long that its other credits are no backlog.
    pub blocking_shard: Option<ShardId>,
    /// See [`crate::CheckedTransaction::balances`].
    pub balances: SmallVec<[Amount; 1]>,
    pub transaction: Arc<VerifiedTransaction>,
}

/// Returns the class of a transaction that brings its sender's total to `charged_bytes`.
pub(crate) fn get_cost_class(charged_bytes: WitnessBytes) -> usize {
    ((charged_bytes.count_multiples(BASE_CLASS_BYTES) + 1).ilog2() as usize).min(DECLINE_CLASS - 1)
}

/// Returns the creation time of the transaction's payment id.
pub(crate) fn get_created_ms(transaction: &Transaction) -> Option<u64> {
    transaction.replay_key.get_payment_id().map(|id| id.get_created_ms())
}

impl Entry {
    pub fn get_sender(&self) -> AccountId {
        self.transaction.signed.transaction.from
    }

    /// Returns the number of blocks from its arrival to `height`.
    pub fn count_waited_blocks(&self, height: Height) -> u64 {
        height.count_blocks_since(self.arrival_height)
    }

    pub fn expects_decline(&self) -> bool {
        self.class == DECLINE_CLASS
    }

    /// Returns the credits that need a grant. A declined transaction sends none.
    pub fn get_expected_credits(&self) -> &[CreditKey] {
        if self.expects_decline() { &[] } else { &self.credits }
    }

    /// Iterates over the expected credits that count toward the backlog of their destinations.
    pub fn iter_counted_credits(&self) -> impl Iterator<Item = &CreditKey> {
        let credits = self.get_expected_credits().iter();
        credits.filter(|credit| self.blocking_shard.is_none_or(|shard| shard == credit.destination))
    }

    pub fn list_expected_debits(&self) -> impl Iterator<Item = Debit> {
        self.transaction.signed.transaction.list_debits().filter(|_| !self.expects_decline())
    }
}
