//! The accounts that may freeze and recover the others.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::read_bounded_list;
use crate::genesis::check_range;
use crate::{AccountId, GenesisError, MAX_SHARD_COUNT, ShardId};

/// 24 hours.
pub const DEFAULT_RECOVERY_DELAY_MS: u64 = 24 * 3_600_000;
const MIN_RECOVERY_DELAY_MS: u64 = 1000;
const MAX_RECOVERY_DELAY_MS: u64 = 366 * DEFAULT_RECOVERY_DELAY_MS;

/// The controller of each shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Controllers {
    /// Indexed by `ShardId`.
    #[borsh(deserialize_with = "read_bounded_list::<MAX_SHARD_COUNT, _, _>")]
    pub accounts: Vec<AccountId>,
    /// A recovery can complete this long after its request, and after as many block intervals.
    pub recovery_delay_ms: u64,
}

impl Controllers {
    /// Creates the controllers of `accounts`, which may have any order.
    pub fn new(accounts: impl IntoIterator<Item = AccountId>, shard_count: u16) -> Self {
        let mut accounts = Vec::from_iter(accounts);
        accounts.sort_by_key(|account| account.get_shard(shard_count));
        Self { accounts, recovery_delay_ms: DEFAULT_RECOVERY_DELAY_MS }
    }

    /// Checks the delay, and that each shard, of the given `account_counts`, has an opened controller.
    pub fn validate(&self, account_counts: &[u32]) -> Result<(), GenesisError> {
        let shard_count = account_counts.len() as u16;
        check_range(
            "controller count",
            self.accounts.len(),
            shard_count.into(),
            shard_count.into(),
        )?;
        for (shard, &account) in (0..).map(ShardId).zip(&self.accounts) {
            if account.get_shard(shard_count) != shard
                || account.get_leaf_index(shard_count) >= account_counts[shard.as_index()].into()
            {
                return Err(GenesisError::Controller { shard, account });
            }
        }
        check_range(
            "recovery_delay_ms",
            self.recovery_delay_ms,
            MIN_RECOVERY_DELAY_MS,
            MAX_RECOVERY_DELAY_MS,
        )
    }
}
