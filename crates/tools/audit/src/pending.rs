//! The chunks whose outgoing credits are in flight. A destination stays stalled unless some node
//! serves their batches, however old they are.

use std::collections::BTreeSet;

use basalt_chain::ChainHead;
use basalt_runtime::VerifiedBatch;
use basalt_types::{Chunk, Hash, Height, ReceiptDelivery, ShardId};

use crate::Result;
use crate::history::Source;

/// What a chain state records of a chunk with an unapplied batch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PendingChunk {
    pub height: Height,
    pub shard: ShardId,
    receipts_root: Hash,
}

/// Returns the chunks of `shards` that have an unapplied batch at `head`, to any destination.
pub(crate) fn list_pending_chunks(head: &ChainHead, shards: &[ShardId]) -> BTreeSet<PendingChunk> {
    let entries = head.spec().iter_shards().flat_map(|shard| head.ledger().get_inbox(shard));
    let pending = entries.map(|entry| PendingChunk {
        height: entry.debit_height,
        shard: entry.id.source,
        receipts_root: entry.receipts_root,
    });
    pending.filter(|pending| shards.contains(&pending.shard)).collect()
}

impl PendingChunk {
    /// Returns the batches of this chunk that are unapplied at `head`, if `in_flight` has them all.
    /// Before version 3, a backup may have them only there, in the record of a base.
    pub fn find_batches<'a>(
        &self,
        head: &ChainHead,
        in_flight: &'a [VerifiedBatch],
    ) -> Option<Vec<&'a ReceiptDelivery>> {
        let entries = head.spec().iter_shards().flat_map(|shard| head.ledger().get_inbox(shard));
        let ids = entries
            .filter(|entry| (entry.debit_height, entry.id.source) == (self.height, self.shard))
            .map(|entry| entry.id);
        let deliveries = in_flight.iter().map(VerifiedBatch::delivery);
        ids.map(|id| deliveries.clone().find(|delivery| delivery.id == id)).collect()
    }

    /// Reads this chunk from `backup`. Before version 3, a backup may lack the chunk's block.
    pub async fn read_chunk(&self, backup: &Source) -> Result<Chunk> {
        let verify = |chunk: Chunk| {
            let header = &chunk.header;
            let actual = (header.height, header.shard, header.receipts_root, header.body_hash);
            let expected = (self.height, self.shard, self.receipts_root, chunk.body.compute_hash());
            let build_error =
                || format!("the chunk does not match the root {}", self.receipts_root);
            (actual == expected).then_some(chunk).ok_or_else(build_error)
        };
        backup.fetch_chunk_with(self.shard, self.height, verify).await
    }
}
