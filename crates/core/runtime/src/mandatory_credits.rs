//! The leading credits of its inbox that a chunk must apply.
//!
//! With `M = min_applied_credits`:
//!
//! - The credits of one source apply in order. A chunk may stop after any segment of one batch,
//!   which its header names as `partial_batch`, with the last credit applied. A transfer is
//!   credited by the chunk that applies its own credit.
//! - A chunk must apply every credit of age 7 or more, and all but `M` of those of age 3 or more. A
//!   shard that does not stall has one chunk at ages 3 to 6 and one at ages 7 to 10, so every
//!   credit is applied within 10 blocks.
//! - A batch that has waited through a stall has no deadline. A shard whose links cannot carry its
//!   inbox in time therefore stalls once, and then drains it at the rate of those links.
//! - If the oldest batch has age 3 or more, a chunk must apply at least its next segment.
//! - A chunk may stop before a batch that would take its mandatory credits above
//!   `M + max_batch_credits / 2`.
//!
//! A batch from before version 3 applies whole. At version-2 heights, a chunk must apply the oldest
//! batches of age 3 or more until they have `M` credits, and every batch of age 7 or more, or only
//! the oldest while its shard is stalled.

use basalt_types::{ChainSpec, Feature, Height, ShardId, iter_inclusion_heights};

use crate::{
    CreditLimits, InboxEntry, LedgerState, MAX_CREDIT_DELAY_BLOCKS, OVERDUE_AGE_BLOCKS,
    STALL_BLOCKS,
};

/// Returns whether a shard that does not stall may have no further chunk in time for a batch of `age`.
fn is_last_chance(age: u64) -> bool {
    age + STALL_BLOCKS > MAX_CREDIT_DELAY_BLOCKS
}

/// Returns the credits that the overdue `entries`, each with its age, need before version 3.
fn count_needed_in_version_2(
    entries: impl Iterator<Item = (InboxEntry, u64)>,
    limits: CreditLimits,
    is_stalled: bool,
) -> u32 {
    let mut credit_count = 0;
    for (entry, age) in entries {
        let is_needed = if is_stalled {
            credit_count == 0
        } else {
            credit_count < limits.min_applied_credits
                || (limits.has_windows() && is_last_chance(age))
        };
        if !is_needed {
            break;
        }
        credit_count += u32::from(entry.credit_count);
    }
    credit_count
}

/// Returns the fewest credits that keep the deadline of each of the overdue `entries`, but at least
/// one. A batch that became final through `stall_height` has no deadline.
fn count_needed_in_version_3(
    entries: impl Iterator<Item = (InboxEntry, u64)>,
    limits: CreditLimits,
    stall_height: Height,
) -> u32 {
    let mut credit_count = 0;
    let count_needed = |(entry, age): (InboxEntry, u64)| {
        credit_count += u32::from(entry.credit_count);
        match age {
            _ if entry.debit_height <= stall_height => 0,
            _ if is_last_chance(age) => credit_count,
            _ => credit_count.saturating_sub(limits.min_applied_credits),
        }
    };
    entries.map(count_needed).max().map_or(0, |needed_count| needed_count.max(1))
}

impl LedgerState {
    /// Returns how many leading credits of its inbox a chunk of `shard` in the next block must apply.
    pub fn count_mandatory_credits(&self, spec: &ChainSpec, shard: ShardId) -> usize {
        self.count_mandatory_credits_at(spec, shard, self.height().next())
    }

    /// Like [`Self::count_mandatory_credits`], for every block that may include the next chunk.
    pub fn count_due_credits(&self, spec: &ChainSpec, shard: ShardId) -> usize {
        let last_height = self.rules().version.get_last_inclusion_height(self.height().next());
        let heights =
            iter_inclusion_heights(self.height().next()).filter(|&height| height <= last_height);
        heights
            .map(|height| self.count_mandatory_credits_at(spec, shard, height))
            .fold(0, usize::max)
    }

    /// Assumes that no block below `height` has a further chunk of `shard`.
    fn count_mandatory_credits_at(
        &self,
        spec: &ChainSpec,
        shard: ShardId,
        height: Height,
    ) -> usize {
        let limits = self.get_credit_limits(spec);
        let stall_height = self.find_stall_height(shard, height.saturating_sub(1));
        let overdue = self
            .iter_inbox(shard)
            .map(|entry| (entry, height.count_blocks_since(entry.debit_height)))
            .take_while(|&(_, age)| age >= OVERDUE_AGE_BLOCKS);
        let needed_count = if limits.version.has(Feature::DivisibleBatches) {
            count_needed_in_version_3(overdue, limits, stall_height.unwrap_or_default())
        } else {
            count_needed_in_version_2(overdue, limits, self.is_stalled(shard))
        } as usize;
        let mut credit_count = 0;
        for entry in self.iter_inbox(shard) {
            let applied_count = entry.round_up_credits(needed_count.saturating_sub(credit_count));
            if applied_count == 0
                || credit_count + applied_count > limits.get_max_mandatory_credits() as usize
            {
                break;
            }
            credit_count += applied_count;
        }
        credit_count
    }
}
