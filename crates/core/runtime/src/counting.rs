//! The credit overlay: a shard's balances include the *counted* batches of its inbox.
//!
//! - An included chunk counts every batch for its shard whose debits are final in that block or an
//!   earlier one. No third shard affects that.
//! - An account's balance is its leaf's plus its unapplied counted credits, so applying one changes
//!   no balance.
//! - A chunk may decline a transaction for insufficient funds only if it has applied every batch
//!   that was counted at its parent.
//!
//! Counting waits for a chunk of the destination, because that ends every older chunk of the shard.
//! A late one could otherwise decline a transfer that was sent after its funds were reported.

use basalt_trie::Trie;
use basalt_types::{CountedBatch, Feature, InboxSummary, ShardId, ShardLeaf};

use crate::{InboxEntry, LedgerState};

impl InboxEntry {
    /// Returns the entry of `inbox_root`, if the batch is counted.
    pub fn to_counted_batch(&self) -> Option<CountedBatch> {
        let Self { id, credit_height, credit_count, receipts_root, .. } = *self;
        Some(CountedBatch { id, credit_height: credit_height?, credit_count, receipts_root })
    }
}

impl LedgerState {
    /// Returns the counted batches of `shard` that have unapplied credits, in ascending order of id.
    pub fn list_counted_batches(&self, shard: ShardId) -> Vec<CountedBatch> {
        let mut batches =
            Vec::from_iter(self.iter_inbox(shard).map_while(|entry| entry.to_counted_batch()));
        batches.sort_by_key(|batch| batch.id);
        batches
    }

    /// Returns the commitment to [`Self::list_counted_batches`], or `None` before the credit overlay.
    pub fn find_inbox_summary(&self, shard: ShardId) -> Option<InboxSummary> {
        let has_overlay = self.rules().has(Feature::CreditOverlay);
        has_overlay.then(|| InboxSummary::new(&self.list_counted_batches(shard), self.height()))
    }

    /// Returns the leaves of `shards_root`.
    pub fn list_shard_leaves(&self) -> Vec<ShardLeaf> {
        let leaves = (0..).map(ShardId).zip(self.shards()).map(|(shard, &summary)| ShardLeaf {
            summary,
            inbox_root: self.find_inbox_summary(shard).map(|inbox| inbox.root),
        });
        leaves.collect()
    }
}

/// Builds the trie whose root is a block's `shards_root`.
pub fn build_shards_trie(leaves: &[impl Into<ShardLeaf> + Copy]) -> Trie {
    Trie::from_leaves(leaves.iter().map(|&leaf| leaf.into().compute_hash()).collect())
}
