//! Bounds the shard states that a command holds at once. All shards together may not fit one machine.

use basalt_chain::ChainHead;
use basalt_types::ShardId;

use crate::tasks::count_cores;

/// A leaf, its share of the trie, and its allocator overhead.
const ACCOUNT_BYTES: u64 = 192;
const BALANCE_BYTES: u64 = 8;
const PAYMENT_RECORD_BYTES: u64 = 65;
const DEFAULT_STATE_MEMORY_MIB: u32 = 4096;

/// The memory for shard states. One shard is always loaded, even if it exceeds this.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MemoryBudget {
    /// Hold only as many shards at once as fit this memory. More is faster on a larger ledger
    #[arg(long, value_name = "MIB", default_value_t = DEFAULT_STATE_MEMORY_MIB)]
    pub state_memory_mib: u32,
}

impl Default for MemoryBudget {
    fn default() -> Self {
        Self { state_memory_mib: DEFAULT_STATE_MEMORY_MIB }
    }
}

/// Estimates the memory of the state of `shard` at `head`.
pub(crate) fn estimate_state_bytes(head: &ChainHead, shard: ShardId) -> u64 {
    let summary = head.ledger().shards()[shard.as_index()];
    let currency_count = head.spec().count_currencies(head.height()) as u64;
    let account_bytes = ACCOUNT_BYTES + BALANCE_BYTES * currency_count;
    let payment_bytes = summary.payments.record_count.saturating_mul(PAYMENT_RECORD_BYTES);
    payment_bytes.saturating_add(u64::from(summary.account_count) * account_bytes)
}

/// Returns the pages of freed states to the kernel. glibc keeps them in the arena of the thread that built the
/// state, so each core would otherwise retain a shard: see `journal/audit-memory.md`. This blocks.
#[allow(unsafe_code)]
pub(crate) fn release_freed_memory() {
    // SAFETY: `malloc_trim` takes only an integer, and locks each arena while it releases free pages.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}

impl MemoryBudget {
    /// Returns how many of the first `state_bytes` fit together: at least one, unless there is none.
    pub(crate) fn count_fitting(self, state_bytes: impl IntoIterator<Item = u64>) -> usize {
        let (max_bytes, mut total_bytes) = (u64::from(self.state_memory_mib) << 20, 0u64);
        let fits = |&(index, bytes): &(usize, u64)| {
            total_bytes = total_bytes.saturating_add(bytes);
            index == 0 || total_bytes <= max_bytes
        };
        state_bytes.into_iter().enumerate().take_while(fits).count()
    }

    /// Returns how many of `shards` may be built concurrently at `head`, in any order. Each has twice its
    /// size, for the snapshot parts and chunks that it is built from and the output that it is turned into.
    pub(crate) fn count_concurrent_shards(self, head: &ChainHead, shards: &[ShardId]) -> usize {
        let sizes = shards.iter().map(|&shard| estimate_state_bytes(head, shard));
        let task_bytes = sizes.max().unwrap_or(0).saturating_mul(2);
        self.count_fitting(std::iter::repeat_n(task_bytes, count_cores()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_the_states_within_the_budget_and_at_least_one() {
        let (budget, half) = (MemoryBudget { state_memory_mib: 1 }, 1 << 19);
        assert_eq!(budget.count_fitting([]), 0);
        assert_eq!(budget.count_fitting([half, half, 1]), 2);
        assert_eq!(budget.count_fitting([half, half + 1, 0]), 1);
        assert_eq!(budget.count_fitting([u64::MAX, u64::MAX]), 1);
    }
}
