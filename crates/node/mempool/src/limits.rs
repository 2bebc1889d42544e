//! The pool's fixed bounds, and the capacity that follows from each finalized block.

use basalt_runtime::{
    CreditCount, LedgerState, MemoryBytes, Quantity, RECIPIENT_LEAF_BYTES, TRANSFER_MEMORY_BYTES,
    WitnessBytes,
};
use basalt_types::{AccountId, ChainSpec, Height, MAX_ACCOUNTS_PER_SHARD, ShardId};

/// Maximum number of transactions in a pool, about 130 MB. Further ones are refused retryably.
pub const MAX_POOL_TRANSACTIONS: usize = 200_000;
/// Maximum number of transactions of one sender in a pool. Further ones are refused retryably.
/// It holds 15,000 a second for the four blocks that they wait while chunks are late.
pub const MAX_SENDER_TRANSACTIONS: usize = 65_536;
/// Larger transactions count toward both limits by their memory.
pub(crate) const MAX_POOL_BYTES: MemoryBytes =
    MemoryBytes(MAX_POOL_TRANSACTIONS * TRANSFER_MEMORY_BYTES.0);
pub(crate) const MAX_SENDER_BYTES: MemoryBytes =
    MemoryBytes(MAX_SENDER_TRANSACTIONS * TRANSFER_MEMORY_BYTES.0);
/// This counts as a full height even if more fits a chunk, so that the fair limits apply before
/// [`MAX_POOL_BYTES`] does.
pub(crate) const MAX_MEMORY_PER_HEIGHT: MemoryBytes = MemoryBytes(MAX_POOL_BYTES.0 / 10);
/// The capacity anticipates this many blocks of the relay allowance's growth.
const GROWTH_BLOCKS: usize = 3;
/// Typical witness bytes per touched leaf, used only to estimate how far the paths overlap.
const TYPICAL_BYTES_PER_LEAF: WitnessBytes = WitnessBytes(384);

/// The limits on the witness of the shard's next chunk.
#[derive(Clone, Copy, Debug)]
pub struct ChunkCapacity {
    /// What its producer plans.
    pub byte_budget: usize,
    /// What relays forward.
    pub allowance_bytes: usize,
    /// What each transaction of a chunk adds to the allowance of the following one.
    pub allowance_bytes_per_transaction: usize,
}

impl From<usize> for ChunkCapacity {
    /// Returns the capacity of a shard whose allowance is no limit.
    fn from(byte_budget: usize) -> Self {
        Self { byte_budget, allowance_bytes: usize::MAX, allowance_bytes_per_transaction: 0 }
    }
}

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
    pub grants: Vec<CreditCount>,
    pub max_batch_credits: CreditCount,
    /// Whether the shard's last chunk left a batch unapplied that an earlier block had counted. The
    /// next one then probably cannot decline for insufficient funds either.
    pub defers_declines: bool,
    /// For each destination, the grant when every source floods it.
    equal_grants: Vec<CreditCount>,
    capacity: ChunkCapacity,
    pub max_witness_bytes: WitnessBytes,
    pub byte_budget: WitnessBytes,
    /// What the credits of the inbox probably leave of it. It is at least half.
    pub transaction_budget: WitnessBytes,
    /// The estimated size of one leaf's Merkle path in a witness that fills `byte_budget`.
    pub path_bytes: WitnessBytes,
    /// The estimated number of leaves in that witness, and of ids in its payment proof.
    pub leaf_count: usize,
}

impl Limits {
    pub fn new(
        spec: &ChainSpec,
        ledger: &LedgerState,
        shard: ShardId,
        capacity: ChunkCapacity,
    ) -> Self {
        let account_counts =
            Vec::from_iter(ledger.shards().iter().map(|shard| shard.account_count));
        let byte_budget = clamp_byte_budget(spec, capacity.byte_budget);
        let credit_limits = ledger.get_credit_limits(spec);
        let max_batch_credits = CreditCount(credit_limits.max_batch_credits.into());
        let equal_grants = spec.iter_shards().map(|destination| {
            let window = credit_limits.clamp_window(ledger.get_demand(destination, destination));
            let window = CreditCount(window.min(credit_limits.clamp_window(0)) as usize);
            window
                .divide_by(credit_limits.source_count.into())
                .min(max_batch_credits)
                .max(CreditCount(1))
        });
        let grants =
            ledger.get_grants(spec, shard).into_iter().map(|grant| CreditCount(grant.into()));
        let leaf_count = byte_budget.count_multiples(TYPICAL_BYTES_PER_LEAF) + 1;
        let unshared_levels =
            (account_counts[shard.as_index()] as usize / leaf_count).max(1).ilog2();
        let chunk_height = ledger.shards()[shard.as_index()].last_chunk.height;
        let counted_batches = ledger.list_counted_batches(shard);
        let path_bytes = WitnessBytes(size_of::<basalt_types::Hash>()) * unshared_levels as usize;
        let credit_count: usize =
            ledger.get_inbox(shard).iter().map(|entry| usize::from(entry.credit_count)).sum();
        let credit_bytes = (RECIPIENT_LEAF_BYTES + path_bytes) * credit_count;
        Self {
            shard,
            transaction_budget: byte_budget - credit_bytes.min(byte_budget.divide_by(2)),
            defers_declines: counted_batches.iter().any(|batch| batch.credit_height < chunk_height),
            height: ledger.height(),
            account_counts,
            is_stalled: spec.iter_shards().map(|shard| ledger.is_stalled(shard)).collect(),
            grants: grants.collect(),
            max_batch_credits,
            equal_grants: equal_grants.collect(),
            capacity,
            max_witness_bytes: clamp_byte_budget(spec, usize::MAX),
            byte_budget,
            path_bytes,
            leaf_count,
        }
    }

    /// Returns the witness bytes that chunks get for transactions of `mean_bytes`. The allowance follows
    /// the number of transactions, so it soon reaches the budget for small ones, and never for large ones.
    pub fn estimate_capacity(&self, mean_bytes: WitnessBytes) -> WitnessBytes {
        let added_bytes = WitnessBytes(self.capacity.allowance_bytes_per_transaction);
        let mut allowance = WitnessBytes(self.capacity.allowance_bytes);
        for _ in 0..GROWTH_BLOCKS {
            if allowance < self.byte_budget && added_bytes > mean_bytes {
                allowance = allowance.scale_by(added_bytes, mean_bytes);
            }
        }
        allowance.min(self.byte_budget)
    }

    /// Returns the number of typical transactions that fill `transaction_budget`.
    pub fn estimate_transaction_count(&self) -> usize {
        self.transaction_budget.count_multiples(TYPICAL_BYTES_PER_LEAF) + 1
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

    pub fn get_credits_per_height(&self, destination: ShardId) -> CreditCount {
        // An omitted chunk of the destination lowers its grants for one height, which should delay
        // transfers but not refuse them.
        self.grants[destination.as_index()].max(self.equal_grants[destination.as_index()])
    }
}

pub(crate) fn clamp_byte_budget(spec: &ChainSpec, byte_budget: usize) -> WitnessBytes {
    WitnessBytes(byte_budget.clamp(1, spec.parameters().max_witness_bytes as usize))
}
