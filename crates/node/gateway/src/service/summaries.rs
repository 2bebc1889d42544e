//! The summary of every shard at a past height, which a proof needs.
//!
//! A shard's summary is that of its latest chunk, so a scan of the blocks below finds it. During a
//! stall that chunk is far below, and its block may be pruned. The scan therefore ends at the first
//! cached view or checkpoint: it reads at most one checkpoint interval, and ascending heights share it.

use std::sync::Arc;

use basalt_api::{ErrorCode, Problem};
use basalt_runtime::{LedgerState, build_shards_trie};
use basalt_types::{BlockHeader, Height, ShardId, ShardSummary};

use crate::replica::{CheckpointSummariesQuery, read_checkpoint_summaries};
use crate::{Gateway, chain_view::BlockView, routing::Route};

/// The summaries at `height`. A shard whose summary is still a later one is open.
#[derive(Clone)]
struct SummarySearch {
    height: Height,
    summaries: Vec<ShardSummary>,
}

impl SummarySearch {
    fn find_open_shard(&self) -> Option<ShardId> {
        let index =
            self.summaries.iter().position(|summary| summary.last_chunk.height > self.height);
        index.map(|index| ShardId(index as u16))
    }

    fn replace_if_open(&mut self, shard_index: usize, summary: ShardSummary) {
        if let Some(old) = self.summaries.get_mut(shard_index)
            && old.last_chunk.height > self.height
        {
            *old = summary;
        }
    }

    fn replace_open_summaries(&mut self, summaries: &[ShardSummary]) {
        for (shard_index, &summary) in summaries.iter().enumerate() {
            self.replace_if_open(shard_index, summary);
        }
    }

    /// Completes the summaries from `checkpoints`, if that yields the root in `header`.
    fn try_checkpoints(
        &self,
        checkpoints: &[Vec<ShardSummary>],
        header: &BlockHeader,
    ) -> Option<Vec<ShardSummary>> {
        let mut search = self.clone();
        checkpoints.iter().for_each(|summaries| search.replace_open_summaries(summaries));
        (build_shards_trie(&search.summaries).root() == header.shards_root)
            .then_some(search.summaries)
    }
}

impl Gateway {
    /// Returns each shard's summary after the block with `header`, which is not above `head`.
    pub(super) async fn find_summaries(
        self: &Arc<Self>,
        header: &BlockHeader,
        head: &BlockView,
    ) -> Result<Vec<ShardSummary>, Problem> {
        let (height, mut scanned_height) = (header.height, header.height);
        let mut search = SummarySearch { height, summaries: head.summaries.clone() };
        for (_, view) in self.block_cache.views.lock().iter().filter(|(other, _)| **other > height)
        {
            search.replace_open_summaries(&view.summaries);
        }
        while let Some(shard) = search.find_open_shard() {
            if scanned_height < height
                && let Some(summaries) = self.find_known_summaries(scanned_height).await?
            {
                search.replace_open_summaries(&summaries);
                break;
            }
            let block = match self.load_block(scanned_height).await {
                Ok(finalized) => finalized.block,
                Err(problem) => {
                    let route = Route::new(self, shard);
                    let query = CheckpointSummariesQuery(scanned_height);
                    let result = self.search_checkpoints(route, query, &search, header).await;
                    return result.map_err(|cause| {
                        let problem = if cause.retryable { cause } else { problem };
                        Problem { missing_heights: None, ..problem }
                    });
                }
            };
            for chunk in &block.body.chunks {
                search
                    .replace_if_open(chunk.header.shard.as_index(), chunk.header.compute_summary());
            }
            scanned_height = scanned_height.saturating_sub(1);
        }
        Ok(search.summaries)
    }

    /// Returns the summaries at `height` if the genesis, a cached view or a checkpoint has them.
    async fn find_known_summaries(
        &self,
        height: Height,
    ) -> Result<Option<Vec<ShardSummary>>, Problem> {
        if height == Height(0) {
            return Ok(Some(LedgerState::from_genesis(&self.spec).shards().to_vec()));
        }
        let view = self.block_cache.views.lock().get(&height).cloned();
        if view.is_some() || !self.store.checkpoints().contains(&height) {
            return Ok(view.map(|view| view.summaries.clone()));
        }
        Ok(read_checkpoint_summaries(self, vec![height]).await?.pop())
    }

    /// Completes `search` from the checkpoints around an unavailable block, on this node or `route`.
    async fn search_checkpoints(
        &self,
        mut route: Route<'_>,
        query: CheckpointSummariesQuery,
        search: &SummarySearch,
        header: &BlockHeader,
    ) -> Result<Vec<ShardSummary>, Problem> {
        let mut reply = Some(query.build_reply(self).await?);
        while let Some(checkpoints) = reply {
            if let Some(summaries) = search.try_checkpoints(&checkpoints, header) {
                return Ok(summaries);
            }
            let detail = format!("no checkpoint has the summaries of height {}", header.height);
            route.record_problem(Problem::new(ErrorCode::NotRetained, detail));
            reply = route.fetch_next_reply(&query).await;
        }
        Err(route.build_problem())
    }
}
