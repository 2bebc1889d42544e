//! The summary of every shard at a past height, which a proof needs.
//!
//! A shard's summary is that of its latest chunk, so a scan of the blocks below finds it. During a
//! stall that chunk is far below, and its block may be pruned. The scan therefore ends at the first
//! cached view or checkpoint: it reads at most one checkpoint interval, and ascending heights share it.
//! Blocks that only peers have are slow to scan, so there the shard's [next chunk](super::stalls) names it.

use std::sync::Arc;

use basalt_api::{ErrorCode, Problem};
use basalt_runtime::{LedgerState, build_shards_trie};
use basalt_types::{
    BlockHeader, Feature, Hash, Height, IncludedChunk, ShardId, ShardLeaf, ShardSummary,
};

use super::stalls::MIN_STALL_BLOCKS;
use crate::replica::{CheckpointLeavesQuery, CheckpointSummariesQuery, read_checkpoint_leaves};
use crate::{Gateway, chain_view::BlockView, routing::Route};

/// The leaves at the height of `header`. A shard whose leaf is still a later one is open.
#[derive(Clone)]
struct LeafSearch<'a> {
    header: &'a BlockHeader,
    leaves: Vec<ShardLeaf>,
}

impl LeafSearch<'_> {
    fn is_open(&self, leaf: &ShardLeaf) -> bool {
        leaf.summary.last_chunk.height > self.header.height
    }

    fn find_open_shard(&self) -> Option<ShardId> {
        self.leaves.iter().position(|leaf| self.is_open(leaf)).map(|index| ShardId(index as u16))
    }

    fn replace_if_open(
        &mut self,
        shard_index: usize,
        summary: ShardSummary,
        inbox_root: Option<Hash>,
    ) {
        if self.leaves.get(shard_index).is_some_and(|leaf| self.is_open(leaf)) {
            self.leaves[shard_index] = ShardLeaf::new(summary, self.header.version, inbox_root);
        }
    }

    fn add_chunk(&mut self, IncludedChunk { header, inbox, .. }: &IncludedChunk) {
        let inbox_root = inbox.map(|inbox| inbox.root);
        self.replace_if_open(header.shard.as_index(), header.compute_summary(), inbox_root);
    }

    fn replace_open_leaves(&mut self, leaves: &[ShardLeaf]) {
        for (shard_index, leaf) in leaves.iter().enumerate() {
            self.replace_if_open(shard_index, leaf.summary, leaf.inbox_root);
        }
    }

    /// Completes the leaves from `checkpoints`, if that yields the root in the header.
    fn try_checkpoints(&self, checkpoints: &[Vec<ShardLeaf>]) -> Option<Vec<ShardLeaf>> {
        let mut search = self.clone();
        checkpoints.iter().for_each(|leaves| search.replace_open_leaves(leaves));
        (build_shards_trie(&search.leaves).root() == self.header.shards_root)
            .then_some(search.leaves)
    }
}

impl Gateway {
    /// Returns each shard's leaf after the block with `header`, which is not above `head`.
    pub(super) async fn find_leaves(
        self: &Arc<Self>,
        header: &BlockHeader,
        head: &BlockView,
    ) -> Result<Vec<ShardLeaf>, Problem> {
        let (height, mut scanned_height) = (header.height, header.height);
        let convert_leaf =
            |leaf: &ShardLeaf| ShardLeaf::new(leaf.summary, header.version, leaf.inbox_root);
        let mut search =
            LeafSearch { header, leaves: head.leaves.iter().map(convert_leaf).collect() };
        for (_, view) in self.block_cache.views.lock().iter().filter(|(other, _)| **other > height)
        {
            search.replace_open_leaves(&view.leaves);
        }
        let mut has_skipped_stalls = false;
        while let Some(shard) = search.find_open_shard() {
            if !has_skipped_stalls
                && height.count_blocks_since(scanned_height) >= MIN_STALL_BLOCKS
                && scanned_height > Height(0)
                && !self.store.blocks().contains(&scanned_height)
            {
                Box::pin(self.skip_stalls(&mut search)).await;
                has_skipped_stalls = true;
                continue;
            }
            if scanned_height < height
                && let Some(leaves) = self.find_known_leaves(scanned_height).await?
            {
                search.replace_open_leaves(&leaves);
                break;
            }
            let block = match self.load_block(scanned_height).await {
                Ok(finalized) => finalized.block,
                Err(problem) => {
                    let result =
                        self.search_checkpoints(Route::new(self, shard), scanned_height, &search);
                    return result.await.map_err(|cause| {
                        let problem = if cause.retryable { cause } else { problem };
                        Problem { missing_heights: None, ..problem }
                    });
                }
            };
            block.body.chunks.iter().for_each(|chunk| search.add_chunk(chunk));
            scanned_height = scanned_height.saturating_sub(1);
        }
        Ok(search.leaves)
    }

    /// Completes each open leaf of `search` whose chunk is the predecessor of one that can be found.
    async fn skip_stalls(self: &Arc<Self>, search: &mut LeafSearch<'_>) {
        for shard in self.spec.iter_shards() {
            let leaf = search.leaves[shard.as_index()];
            let (height, chunk_height) = (search.header.height, leaf.summary.last_chunk.height);
            if search.is_open(&leaf)
                && let Some(next) = self.find_next_chunk(shard, height, chunk_height).await
            {
                if next.previous.height == Height(0) {
                    let leaf =
                        LedgerState::from_genesis(&self.spec).list_shard_leaves()[shard.as_index()];
                    search.replace_if_open(shard.as_index(), leaf.summary, leaf.inbox_root);
                } else if let Ok(finalized) = self.load_block(next.previous.height).await
                    && let Some(chunk) = finalized.block.body.find_chunk(shard)
                {
                    search.add_chunk(chunk);
                }
            }
        }
    }

    /// Returns the leaves at `height` if the genesis, a cached view or a checkpoint has them.
    async fn find_known_leaves(&self, height: Height) -> Result<Option<Vec<ShardLeaf>>, Problem> {
        if height == Height(0) {
            return Ok(Some(LedgerState::from_genesis(&self.spec).list_shard_leaves()));
        }
        let view = self.block_cache.views.lock().get(&height).cloned();
        if view.is_some() || !self.store.checkpoints().contains(&height) {
            return Ok(view.map(|view| view.leaves.clone()));
        }
        Ok(read_checkpoint_leaves(self, vec![height]).await?.pop())
    }

    /// Completes `search` from the checkpoints around the unavailable block at `height`, on this node
    /// or `route`.
    async fn search_checkpoints(
        &self,
        mut route: Route<'_>,
        height: Height,
        search: &LeafSearch<'_>,
    ) -> Result<Vec<ShardLeaf>, Problem> {
        let mut reply = Some(CheckpointLeavesQuery(height).build_reply(self).await?);
        while let Some(checkpoints) = reply {
            if let Some(leaves) = search.try_checkpoints(&checkpoints) {
                return Ok(leaves);
            }
            let detail =
                format!("no checkpoint has the summaries of height {}", search.header.height);
            route.record_problem(Problem::new(ErrorCode::NotRetained, detail));
            // Release 0.4.0 knows only the summaries, which suffice before the credit overlay.
            reply = if search.header.version.has(Feature::CreditOverlay) {
                route.fetch_next_reply(&CheckpointLeavesQuery(height)).await
            } else {
                let convert_list =
                    |list: Vec<ShardSummary>| list.into_iter().map(ShardLeaf::from).collect();
                let lists = route.fetch_next_reply(&CheckpointSummariesQuery(height)).await;
                lists.map(|lists| lists.into_iter().map(convert_list).collect())
            };
        }
        Err(route.build_problem())
    }
}
