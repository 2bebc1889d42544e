//! The pool's fixed bounds, and the capacity that follows from each finalized block.

use basalt_runtime::LedgerState;
use basalt_types::{AccountId, ChainSpec, Height, MAX_ACCOUNTS_PER_SHARD, ShardId};

/// Maximum number of transactions in a pool, about 130 MB. Further ones are refused retryably.
pub const MAX_POOL_TRANSACTIONS: usize = 200_000;
/// Maximum number of transactions of one sender in a pool. Further ones are refused retryably.
/// It holds 15,000 a second for the four blocks that they wait while chunks are late.
pub const MAX_SENDER_TRANSACTIONS: usize = 65_536;
/// This many transactions count as a full height even if more fit the byte budget, so that the
/// fair limits apply before [`MAX_POOL_TRANSACTIONS`] does.
pub(crate) const MAX_TRANSACTIONS_PER_HEIGHT: usize = MAX_POOL_TRANSACTIONS / 10;
/// Size of a recipient's leaf in a witness.
pub(crate) const RECIPIENT_LEAF_BYTES: usize = 40;
/// Typical witness bytes per touched leaf, used only to estimate how far the paths overlap.
const TYPICAL_BYTES_PER_LEAF: usize = 384;

/// What the shard can execute and send per height.
#[derive(Clone, Debug)]
pub(crate) struct Limits {
    pub shard: ShardId,
    pub height: Height,
    /// Indexed by shard.
    account_counts: Vec<u32>,
    /// Indexed by shard.
    pub is_stalled: Vec<bool>,
    /// Indexed by destination.
    pub grants: Vec<u16>,
    pub max_batch_credits: u16,
    /// Whether the shard's last chunk left a batch unapplied that an earlier block had counted. The
    /// next one then probably cannot decline for insufficient funds either.
    pub defers_declines: bool,
    /// The grant when every source floods a destination with the smallest credit window.
    equal_grant: usize,
    pub byte_budget: usize,
    /// What the credits of the inbox probably leave of it. It is at least half.
    pub transaction_budget: usize,
    /// The estimated size of one leaf's Merkle path in a witness that fills `byte_budget`.
    pub path_bytes: usize,
    /// The estimated number of leaves in that witness, and of ids in its payment proof.
    pub leaf_count: usize,
}

impl Limits {
    pub fn new(spec: &ChainSpec, ledger: &LedgerState, shard: ShardId, byte_budget: usize) -> Self {
        let account_counts =
            Vec::from_iter(ledger.shards().iter().map(|shard| shard.account_count));
        let byte_budget = clamp_byte_budget(spec, byte_budget);
        let credit_limits = ledger.get_credit_limits(spec);
        let equal_grant = credit_limits.clamp_window(0) / u32::from(spec.shard_count() - 1);
        let leaf_count = byte_budget / TYPICAL_BYTES_PER_LEAF + 1;
        let unshared_levels =
            (account_counts[shard.as_index()] as usize / leaf_count).max(1).ilog2();
        let chunk_height = ledger.shards()[shard.as_index()].last_chunk.height;
        let counted_batches = ledger.list_counted_batches(shard);
        let path_bytes = unshared_levels as usize * size_of::<basalt_types::Hash>();
        let credit_count: usize =
            ledger.get_inbox(shard).iter().map(|entry| usize::from(entry.credit_count)).sum();
        let credit_bytes = credit_count * (RECIPIENT_LEAF_BYTES + path_bytes);
        Self {
            shard,
            transaction_budget: byte_budget - credit_bytes.min(byte_budget / 2),
            defers_declines: counted_batches.iter().any(|batch| batch.credit_height < chunk_height),
            height: ledger.height(),
            account_counts,
            is_stalled: spec.iter_shards().map(|shard| ledger.is_stalled(shard)).collect(),
            grants: ledger.get_grants(spec, shard),
            max_batch_credits: credit_limits.max_batch_credits,
            equal_grant: equal_grant.min(credit_limits.max_batch_credits.into()).max(1) as usize,
            byte_budget,
            path_bytes,
            leaf_count,
        }
    }

    /// Returns the number of typical transactions that fill `transaction_budget`.
    pub fn estimate_transaction_count(&self) -> usize {
        self.transaction_budget / TYPICAL_BYTES_PER_LEAF + 1
    }

    pub fn has_account(&self, spec: &ChainSpec, account: AccountId) -> bool {
        let account_count = self.account_counts[spec.get_shard(account).as_index()];
        account.get_leaf_index(spec.shard_count()) < account_count.into()
    }

    /// Returns the account that the next opening creates, unless the shard is full.
    pub fn find_next_account(&self, spec: &ChainSpec) -> Option<AccountId> {
        let account_count = self.account_counts[self.shard.as_index()];
        (account_count < MAX_ACCOUNTS_PER_SHARD)
            .then(|| AccountId::from_leaf_index(self.shard, account_count, spec.shard_count()))
    }

    pub fn get_credits_per_height(&self, destination: ShardId) -> usize {
        // An omitted chunk of the destination lowers its grants for one height, which should delay
        // transfers but not refuse them.
        usize::from(self.grants[destination.as_index()]).max(self.equal_grant)
    }
}

pub(crate) fn clamp_byte_budget(spec: &ChainSpec, byte_budget: usize) -> usize {
    byte_budget.clamp(1, spec.parameters().max_witness_bytes as usize)
}
