//! The recent finalized blocks that this node knows.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use basalt_api::{Encoded, ErrorCode, Problem, ShardProof};
use basalt_runtime::{LedgerState, build_shards_trie};
use basalt_trie::Trie;
use basalt_types::{ChainPosition, FinalizedBlock, Height, ShardId, ShardLeaf, ShardSummary};
use tokio::{sync::watch, time::Instant};

/// Number of blocks kept in memory. It exceeds the credit delay of a shard that is not stalled.
const RECENT_BLOCK_COUNT: usize = 32;

/// A finalized block with the summary of every shard after it.
pub(crate) struct BlockView {
    pub finalized: FinalizedBlock,
    pub summaries: Vec<ShardSummary>,
    pub leaves: Vec<ShardLeaf>,
    /// Present if the block has been the head.
    pub ledger: Option<Arc<LedgerState>>,
    /// Built on demand, so that a node without proof requests does no hashing per block.
    shards_trie: OnceLock<Trie>,
}

impl BlockView {
    pub fn new(finalized: FinalizedBlock, leaves: Vec<ShardLeaf>) -> Self {
        let summaries = leaves.iter().map(|leaf| leaf.summary).collect();
        Self { finalized, summaries, leaves, ledger: None, shards_trie: OnceLock::new() }
    }

    pub fn height(&self) -> Height {
        self.finalized.block.header.height
    }

    /// Returns the height of the latest chunk of `shard` as of this block.
    pub fn get_chunk_height(&self, shard: ShardId) -> Height {
        self.summaries[shard.as_index()].last_chunk.height
    }

    pub fn prove_shard(&self, shard: ShardId) -> ShardProof {
        let trie = self.shards_trie.get_or_init(|| build_shards_trie(&self.leaves));
        ShardProof {
            header: Encoded(self.finalized.block.header.clone()),
            commit: Encoded(self.finalized.commit.clone()),
            summary: Encoded(self.summaries[shard.as_index()]),
            path: trie.prove(&[shard.0.into()]),
            inbox_root: self.leaves[shard.as_index()].inbox_root,
        }
    }
}

/// The latest finalized block.
#[derive(Clone)]
pub(crate) struct Head {
    pub view: Arc<BlockView>,
    pub ledger: Arc<LedgerState>,
}

#[derive(Default)]
struct RecentBlocks {
    head: Option<Head>,
    head_received_at: Option<Instant>,
    /// Newest first.
    views: VecDeque<Arc<BlockView>>,
}

#[derive(Default)]
pub(crate) struct ChainView(watch::Sender<RecentBlocks>);

impl ChainView {
    /// Makes `block` the head, unless the head is already at its height or above.
    pub fn advance_head(&self, block: FinalizedBlock, ledger: Arc<LedgerState>) {
        let view = BlockView::new(block, ledger.list_shard_leaves());
        let view = Arc::new(BlockView { ledger: Some(ledger.clone()), ..view });
        self.0.send_if_modified(|recent| {
            if recent.views.front().is_some_and(|newest| newest.height() >= view.height()) {
                return false;
            }
            recent.views.truncate(RECENT_BLOCK_COUNT - 1);
            recent.views.push_front(view.clone());
            recent.head = Some(Head { view, ledger });
            recent.head_received_at = Some(Instant::now());
            true
        });
    }

    pub fn get_head_height(&self) -> Height {
        self.0.borrow().views.front().map_or(Height(0), |view| view.height())
    }

    pub fn get_head(&self) -> Option<Head> {
        self.0.borrow().head.clone()
    }

    /// Returns the head's timestamp plus the time since its arrival, which the true time has passed.
    pub fn estimate_time_ms(&self) -> u64 {
        let recent = self.0.borrow();
        recent.head.as_ref().zip(recent.head_received_at).map_or(0, |(head, received_at)| {
            let timestamp_ms = head.view.finalized.block.header.timestamp_ms;
            timestamp_ms.saturating_add(received_at.elapsed().as_millis() as u64)
        })
    }

    pub fn get_head_position(&self) -> Option<ChainPosition> {
        self.0.borrow().head.as_ref().map(|head| head.ledger.position())
    }

    pub fn find_recent_view(&self, height: Height) -> Option<Arc<BlockView>> {
        self.0.borrow().views.iter().find(|view| view.height() == height).cloned()
    }

    /// Returns the head once it is at `min_height` or above, and above the genesis.
    pub async fn wait_for_head(
        &self,
        min_height: Height,
        timeout: Duration,
    ) -> Result<Head, Problem> {
        let find_head = |recent: &RecentBlocks| {
            recent.head.as_ref().filter(|head| head.view.height() >= min_height).cloned()
        };
        if let Some(head) = find_head(&self.0.borrow()) {
            return Ok(head);
        }
        let mut receiver = self.0.subscribe();
        let arrival = receiver.wait_for(|recent| find_head(recent).is_some());
        let recent = tokio::time::timeout(timeout, arrival).await.ok().and_then(Result::ok);
        // The detail omits the local height, which may be below one that the client has seen.
        recent.and_then(|recent| find_head(&recent)).ok_or_else(|| {
            let detail = format!("the node has not finalized height {}", min_height.max(Height(1)));
            Problem::new(ErrorCode::NodeBehind, detail)
        })
    }
}
