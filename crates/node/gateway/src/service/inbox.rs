//! The counted batches of a shard at a recent block. Only balances and listings wait for them.

use std::sync::Arc;

use basalt_api::{ErrorCode, Problem};
use basalt_runtime::{BatchProof, InboxProof, VerifiedBatch};
use basalt_types::{CountedBatch, ShardId};

use crate::{Gateway, chain_view::BlockView, replica::BatchesQuery, routing::Route};

/// All counted batches of one shard after one chunk.
pub(super) struct Inbox {
    pub proof: InboxProof,
    /// In the order of `proof`.
    pub batches: Vec<Arc<VerifiedBatch>>,
}

impl Gateway {
    /// Returns the inbox of `shard` at `view`. It fails once `view` is more than a few blocks old.
    pub(super) async fn load_inbox(
        self: &Arc<Self>,
        shard: ShardId,
        view: &BlockView,
    ) -> Result<Arc<Inbox>, Problem> {
        let (chunk_height, cache) = (view.get_chunk_height(shard), &self.block_cache.inboxes);
        if let Some((_, inbox)) = cache.lock().get(&shard).filter(|entry| entry.0 == chunk_height) {
            return Ok(inbox.clone());
        }
        let ledger = view.ledger.as_ref().ok_or_else(|| {
            let detail = format!("the node does not have the inboxes of height {}", view.height());
            Problem::new(ErrorCode::NodeBehind, detail)
        })?;
        let counted = ledger.list_counted_batches(shard);
        let mut batches = Vec::with_capacity(counted.len());
        while let Some(entry) = counted.get(batches.len()) {
            match self.replicas.batches.find_batch(entry.id) {
                Some(batch) => batches.push(batch),
                None => Box::pin(self.fetch_batches(shard, &counted[batches.len()..])).await?,
            }
        }
        let proofs =
            counted.iter().zip(&batches).map(|(entry, batch)| BatchProof::new(entry, batch));
        let inbox = Arc::new(Inbox { proof: InboxProof { batches: proofs.collect() }, batches });
        let _replaced = cache.lock().insert(shard, (chunk_height, inbox.clone()));
        Ok(inbox)
    }

    /// Adds at least the first of `counted` to the cache.
    async fn fetch_batches(
        self: &Arc<Self>,
        shard: ShardId,
        counted: &[CountedBatch],
    ) -> Result<(), Problem> {
        let missing =
            counted.iter().filter(|entry| self.replicas.batches.find_batch(entry.id).is_none());
        let missing = Vec::from_iter(missing);
        let query = BatchesQuery(missing.iter().map(|entry| entry.id).collect());
        let mut route = Route::new(self, shard);
        while let Some(deliveries) = route.fetch_next_reply(&query).await {
            if route.is_local() || missing.is_empty() {
                return Ok(());
            }
            let batches = deliveries.into_iter().zip(&missing).map(|(delivery, entry)| {
                let batch = VerifiedBatch::new(&self.spec, delivery, &entry.receipts_root).ok();
                batch.filter(|batch| batch.batch().id == entry.id)
            });
            match batches.collect::<Option<Vec<_>>>().filter(|batches| !batches.is_empty()) {
                Some(batches) => {
                    batches
                        .into_iter()
                        .for_each(|batch| self.replicas.batches.insert_batch(batch.into()));
                    return Ok(());
                }
                None => route.reject_reply(),
            }
        }
        Err(route.build_problem())
    }
}
