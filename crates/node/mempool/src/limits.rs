//! The pool's fixed bounds, and the limits that follow from each finalized block.

use basalt_runtime::LedgerState;
use basalt_types::{ChainSpec, Height, ShardId};

/// Maximum number of transactions in a pool, about 50 MB. Further ones are refused retryably.
pub const MAX_POOL_TRANSACTIONS: usize = 100_000;
/// Maximum number of transactions of one sender in a pool. Further ones are refused retryably.
pub const MAX_SENDER_TRANSACTIONS: usize = 32_768;
/// A client's transaction is refused if the work ahead of it exceeds this many byte budgets.
const MAX_BACKLOG_CHUNKS: usize = 2;
/// A client's transfer is refused if the credits for its destination fill this many grants.
const MAX_BACKLOG_GRANTS: usize = 3;
/// A sender with fewer pending transactions may queue behind one more grant, so that a single
/// sender's burst cannot close a destination to all others.
const LIGHT_SENDER_TRANSACTIONS: usize = 16;
/// Size of a small leaf in a witness.
const LEAF_BYTES: usize = 40;
/// Typical witness bytes per touched leaf, used only to estimate how far the paths overlap.
const TYPICAL_BYTES_PER_LEAF: usize = 384;

/// What the shard can execute and send per height.
#[derive(Clone, Debug)]
pub(crate) struct Limits {
    pub height: Height,
    pub account_count: u32,
    /// Indexed by shard.
    pub is_stalled: Vec<bool>,
    /// Indexed by destination.
    pub grants: Vec<u16>,
    /// The grant when every source floods the destination.
    equal_grant: usize,
    pub max_backlog_bytes: usize,
    /// The result of [`estimate_sender_bytes`] for the current byte budget.
    pub sender_bytes: usize,
}

impl Limits {
    pub fn new(spec: &ChainSpec, ledger: &LedgerState, shard: ShardId, byte_budget: usize) -> Self {
        let account_count = ledger.shards()[shard.as_index()].account_count;
        let byte_budget = clamp_byte_budget(spec, byte_budget);
        let parameters = spec.parameters();
        let equal_grant = parameters.min_applied_credits / u32::from(spec.shard_count() - 1);
        Self {
            height: ledger.height(),
            account_count,
            is_stalled: spec.iter_shards().map(|shard| ledger.is_stalled(shard)).collect(),
            grants: ledger.get_grants(spec, shard),
            equal_grant: equal_grant.min(parameters.max_batch_credits.into()) as usize,
            max_backlog_bytes: MAX_BACKLOG_CHUNKS * byte_budget,
            sender_bytes: estimate_sender_bytes(account_count, byte_budget),
        }
    }

    /// Returns the number of queued credits for `destination` at which a sender with
    /// `pending_count` transactions is refused.
    pub fn get_max_credits(&self, destination: ShardId, pending_count: usize) -> usize {
        // An omitted chunk of the destination lowers its grants for one height, which should delay
        // transfers but not refuse them.
        let grant = usize::from(self.grants[destination.as_index()]).max(self.equal_grant);
        grant * (MAX_BACKLOG_GRANTS + usize::from(pending_count < LIGHT_SENDER_TRANSACTIONS))
    }
}

pub(crate) fn clamp_byte_budget(spec: &ChainSpec, byte_budget: usize) -> usize {
    byte_budget.min(spec.parameters().max_witness_bytes as usize)
}

/// Estimates the bytes of one sender's leaf and path in a witness that fills `byte_budget`.
pub(crate) fn estimate_sender_bytes(account_count: u32, byte_budget: usize) -> usize {
    let leaf_count = byte_budget / TYPICAL_BYTES_PER_LEAF + 1;
    let unshared_levels = (account_count as usize / leaf_count).checked_ilog2().unwrap_or(0);
    LEAF_BYTES + unshared_levels as usize * size_of::<basalt_types::Hash>()
}
