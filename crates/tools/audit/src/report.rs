//! The summary of a successful audit.

use std::fmt;

use basalt_runtime::MAX_CREDIT_DELAY_BLOCKS;
use basalt_types::{Amount, Hash, Height, ShardId};
use serde::Serialize;

/// Counts of cross-shard credits. One credit sums a batch's transfers to one account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CreditTotals {
    /// Number of applied credits.
    pub applied_count: u64,
    /// Number of those that a stalled destination delayed beyond the bound.
    pub stalled_count: u64,
    /// Largest number of blocks from a debit to its credit.
    pub max_delay_blocks: u64,
}

/// The supply of one currency, in minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CurrencySupply {
    /// The currency code.
    pub code: String,
    /// Sum of all balances.
    pub balances: Amount,
    /// The sum that open holds reserve.
    pub held: Amount,
    /// Sum of the credits that are debited and not yet applied.
    pub in_flight: Amount,
}

/// What an audit has verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AuditReport {
    /// Hash of the genesis.
    pub chain_id: Hash,
    /// Height of the initial state: 0 for the genesis.
    pub from_height: Height,
    /// Height of the last verified block.
    pub to_height: Height,
    /// Hash of that block.
    pub block_hash: Hash,
    /// The shards that were executed.
    pub shards: Vec<ShardId>,
    /// Number of executed chunks.
    pub chunk_count: u64,
    /// Number of executed transactions, declined ones included.
    pub transaction_count: u64,
    /// Credits between `shards`.
    pub credits: CreditTotals,
    /// The supply at `to_height`. Empty unless `shards` has every shard.
    pub supply: Vec<CurrencySupply>,
}

impl fmt::Display for AuditReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CreditTotals { applied_count, stalled_count, max_delay_blocks } = self.credits;
        writeln!(formatter, "chain id      {}", self.chain_id)?;
        writeln!(formatter, "last block    {}", self.block_hash)?;
        writeln!(formatter, "shards        {}", self.shards.len())?;
        writeln!(formatter, "chunks        {}", self.chunk_count)?;
        writeln!(formatter, "transactions  {}", self.transaction_count)?;
        writeln!(
            formatter,
            "credits       {applied_count} applied once, max delay {max_delay_blocks} blocks, \
             {stalled_count} beyond {MAX_CREDIT_DELAY_BLOCKS} because of a stalled shard"
        )?;
        for CurrencySupply { code, balances, held, in_flight } in &self.supply {
            let held = if held.0 > 0 { format!(" + {held} held") } else { String::new() };
            writeln!(
                formatter,
                "supply        {code} {balances} in balances{held} + {in_flight} in flight (minor units)"
            )?;
        }
        if self.supply.is_empty() {
            writeln!(formatter, "supply        not checked, because it needs every shard")?;
        }
        write!(formatter, "verified heights {} to {}", self.from_height, self.to_height)
    }
}
