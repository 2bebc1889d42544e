//! The verified credit batches of recent inboxes, which balances include before they are applied.

use std::{collections::BTreeMap, sync::Arc};

use basalt_runtime::{LedgerState, VerifiedBatch};
use basalt_types::{BatchId, ShardId};
use tokio::sync::watch;

/// A batch stays this long after it has left its inbox, for reads at a slightly older block.
const APPLIED_RETENTION_BLOCKS: u64 = 4;

struct Entry {
    batch: Arc<VerifiedBatch>,
    /// Number of reported blocks in a row whose inbox lacked the batch.
    absent_block_count: u64,
}

/// Bounded by the inboxes, which hold at most two credit windows each. By destination.
#[derive(Default)]
pub(crate) struct BatchCache(watch::Sender<BTreeMap<ShardId, BTreeMap<BatchId, Entry>>>);

impl BatchCache {
    pub fn insert_batch(&self, batch: Arc<VerifiedBatch>) {
        let id = batch.batch().id;
        self.0.send_modify(|shards| {
            shards
                .entry(id.destination)
                .or_default()
                .insert(id, Entry { batch, absent_block_count: 0 });
        });
    }

    pub fn find_batch(&self, id: BatchId) -> Option<Arc<VerifiedBatch>> {
        Some(self.0.borrow().get(&id.destination)?.get(&id)?.batch.clone())
    }

    /// Returns once the cache has the batch with `id`.
    pub async fn wait_for_batch(&self, id: BatchId) {
        let mut receiver = self.0.subscribe();
        let arrival = receiver.wait_for(|shards| {
            shards.get(&id.destination).is_some_and(|entries| entries.contains_key(&id))
        });
        arrival.await.expect("self owns the sender");
    }

    /// Drops the batches that have long left the inboxes of `ledger`, the state after a new block.
    pub fn remove_applied(&self, ledger: &LedgerState) {
        self.0.send_if_modified(|shards| {
            shards.retain(|&shard, entries| {
                entries.values_mut().for_each(|entry| entry.absent_block_count += 1);
                for pending in ledger.get_inbox(shard) {
                    entries.entry(pending.id).and_modify(|entry| entry.absent_block_count = 0);
                }
                entries.retain(|_, entry| entry.absent_block_count <= APPLIED_RETENTION_BLOCKS);
                !entries.is_empty()
            });
            false
        });
    }
}
