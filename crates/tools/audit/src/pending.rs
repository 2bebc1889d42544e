//! The chunks whose outgoing credits are in flight. A node serves a batch only from its source chunk,
//! so a destination stays stalled without that chunk, however old it is.

use std::collections::BTreeSet;

use basalt_chain::ChainHead;
use basalt_types::{Chunk, Hash, Height, ShardId};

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
