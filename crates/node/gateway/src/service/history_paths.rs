//! Proofs of blocks and chunks against `history_root`, from this node's own finalized blocks.

use std::{collections::BTreeSet, sync::Arc};

use basalt_api::{ChunkEntry, ErrorCode, HistoryProof, Problem, TimeProof, TimeQuery};
use basalt_history::{BlockDigest, list_path_nodes};
use basalt_types::{Height, ProtocolVersion, ShardId, iter_inclusion_heights};

use crate::Gateway;

impl Gateway {
    /// Returns the height of the first block with records, once the head has reached it.
    pub(crate) fn find_first_record_height(&self) -> Option<Height> {
        let height = self.chain.get_head_position()?.find_activation_height(ProtocolVersion::V5);
        height.map(|height| height.max(Height(1)))
    }

    /// Like [`Self::find_first_record_height`], for a request that needs records at `anchor_height`.
    pub(super) fn get_first_record_height(&self, anchor_height: Height) -> Result<Height, Problem> {
        self.find_first_record_height().filter(|&height| height <= anchor_height).ok_or_else(|| {
            let detail =
                format!("height {anchor_height} precedes protocol version 5, which adds records");
            Problem::new(ErrorCode::MalformedRequest, detail)
        })
    }

    pub(super) async fn load_digest(
        self: &Arc<Self>,
        height: Height,
    ) -> Result<Arc<BlockDigest>, Problem> {
        if let Some(digest) = self.block_cache.digests.lock().get(&height) {
            return Ok(digest.clone());
        }
        let block = Box::pin(self.load_block(height)).await?.block;
        let digest = Arc::new(BlockDigest::new(self.spec.shard_count(), &block));
        self.block_cache.digests.lock().put(height, digest.clone());
        Ok(digest)
    }

    /// Returns the chunk of `shard` in the block at `height`, if it has one with records.
    pub(super) async fn load_chunk_entry(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
    ) -> Result<Option<ChunkEntry>, Problem> {
        let digest = self.load_digest(height).await?;
        Ok(digest.find_chunk(shard).map(|chunk| ChunkEntry {
            height,
            chunk,
            path: digest.prove_chunk(shard),
        }))
    }

    /// Returns the chunk of `shard` whose execution height is `pointer`.
    pub(super) async fn resolve_pointer(
        self: &Arc<Self>,
        shard: ShardId,
        pointer: Height,
    ) -> Result<ChunkEntry, Problem> {
        let head_height = self.chain.get_head_height();
        for height in iter_inclusion_heights(pointer).filter(|&height| height <= head_height) {
            let entry = self.load_chunk_entry(shard, height).await?;
            if let Some(entry) = entry.filter(|entry| entry.chunk.execution_height == pointer) {
                return Ok(entry);
            }
        }
        let detail = format!("shard {shard} has no chunk with execution height {pointer}");
        Err(Problem::new(ErrorCode::MalformedRequest, detail))
    }

    /// Returns the leaves of the blocks at `heights` and of the anchor, without their path.
    pub(super) async fn list_history_blocks(
        self: &Arc<Self>,
        anchor_height: Height,
        mut heights: BTreeSet<Height>,
    ) -> Result<HistoryProof, Problem> {
        let (first_height, mut blocks) = (self.get_first_record_height(anchor_height)?, Vec::new());
        heights.insert(anchor_height);
        for height in heights {
            blocks.push(self.load_digest(height).await?.history);
        }
        Ok(HistoryProof { first_height, blocks, path: Vec::new() })
    }

    /// Adds the path to `proof`, a result of [`Self::list_history_blocks`].
    pub(super) async fn add_history_path(
        self: &Arc<Self>,
        proof: &mut HistoryProof,
    ) -> Result<(), Problem> {
        let heights = proof.blocks.iter().map(|block| block.height);
        let anchor_height = heights.clone().next_back().expect("the anchor is listed");
        let mut nodes = Vec::from_iter(
            list_path_nodes(proof.first_height, anchor_height, heights).into_iter().enumerate(),
        );
        proof.path = vec![Default::default(); nodes.len()];
        // Each block is then read once, whatever the size of the cache.
        nodes.sort_unstable_by_key(|(_, node)| std::cmp::Reverse(node.height));
        for (index, node) in nodes {
            proof.path[index] =
                self.load_digest(node.height).await?.compute_node(proof.first_height, node);
        }
        Ok(())
    }

    /// Proves the last block before a time, and the next one.
    pub(crate) async fn prove_time(
        self: &Arc<Self>,
        query: TimeQuery,
    ) -> Result<TimeProof, Problem> {
        let view = self.select_head(query.min_height).await?.view;
        let first_height = self.get_first_record_height(view.height())?;
        let _permit = self.limits.listings.acquire().await?;
        let min_height = first_height.saturating_sub(1);
        let height = self.find_height_before(None, query.time_ms, min_height, &view).await?;
        let heights = [height.max(first_height), height.next().min(view.height())];
        let prove_at = async |anchor_height| {
            let mut history = self.list_history_blocks(anchor_height, heights.into()).await?;
            self.add_history_path(&mut history).await?;
            let anchor = self.load_block(anchor_height).await?.to_finalized_header();
            Ok(TimeProof { anchor, history })
        };
        match prove_at(view.height()).await {
            // The path from the next block crosses no gap.
            Err(_) if query.min_height.is_some_and(|min_height| min_height <= heights[1]) => {
                prove_at(heights[1]).await
            }
            result => result,
        }
    }
}
