//! What stays fixed for the chunks of one execution height.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use basalt_chain::{ChainHead, Duties};
use basalt_types::{Block, Height, MAX_INCLUSION_DELAY_BLOCKS, ShardId};

/// The parent block and the deadlines of one height's chunks.
pub struct ChunkHeight {
    /// The state after the parent block, or after the block before it while the parent is not final.
    pub parent: Arc<ChainHead>,
    duties: Arc<Duties>,
    /// The latest blocks through the parent, as far as this node has them.
    pub recent_blocks: Vec<Arc<Block>>,
    /// When the height starts or started.
    pub start: Duration,
    /// Whether a block may still include each shard's chunk. Queued jobs read it.
    is_open: Arc<[AtomicBool]>,
}

impl ChunkHeight {
    /// Returns the height after `parent`, with all shards open.
    pub fn new(parent: Arc<ChainHead>, recent_blocks: Vec<Arc<Block>>, start: Duration) -> Self {
        let is_open = parent.spec().iter_shards().map(|_| AtomicBool::new(true)).collect();
        Self { duties: parent.duties().clone(), parent, recent_blocks, start, is_open }
    }

    /// Returns the height after this one. Until [`Self::set_parent`], it serves only for the payloads
    /// that may precede the parent.
    pub fn predict_next(&self) -> Self {
        let interval_ms = self.parent.spec().parameters().block_interval_ms;
        let start = self.start + Duration::from_millis(interval_ms.into());
        let next = Self::new(self.parent.clone(), self.recent_blocks.clone(), start);
        Self { duties: self.parent.following_duties().clone(), ..next }
    }

    /// Replaces a prediction by the `actual` height, which must have the same duties.
    pub fn set_parent(&mut self, actual: Self) {
        *self = Self { is_open: self.is_open.clone(), ..actual };
    }

    /// Returns whether [`Self::parent`] is the parent block.
    pub fn is_parent_final(&self) -> bool {
        self.parent.height().next() == self.height()
    }

    /// The execution height.
    pub fn height(&self) -> Height {
        self.duties().height()
    }

    /// The producers, committees and relays of this height.
    pub fn duties(&self) -> &Arc<Duties> {
        &self.duties
    }

    /// Returns when the first proposer of this height stops waiting for certificates.
    pub fn get_deadline(&self) -> Duration {
        let timeout_ms = self.parent.spec().parameters().endorsement_timeout_ms;
        self.start + Duration::from_millis(timeout_ms.into())
    }

    /// Returns the middle between the start and [`Self::get_deadline`].
    pub fn get_midpoint(&self) -> Duration {
        (self.start + self.get_deadline()) / 2
    }

    /// Returns the deadline of the last block that may include a chunk. Witnesses expire then.
    pub fn get_expiry(&self) -> Duration {
        let interval_ms = self.parent.spec().parameters().block_interval_ms;
        self.get_deadline()
            + Duration::from_millis(interval_ms.into()) * MAX_INCLUSION_DELAY_BLOCKS.into()
    }

    /// Returns whether `shard` exists and a block may still include its chunk.
    pub fn is_open(&self, shard: ShardId) -> bool {
        self.is_open.get(shard.as_index()).is_some_and(|is_open| is_open.load(Ordering::Relaxed))
    }

    /// Closes each shard for which `is_includable` is false.
    pub fn close_shards(&self, is_includable: impl Fn(ShardId) -> bool) {
        for (shard, is_open) in self.parent.spec().iter_shards().zip(self.is_open.iter()) {
            is_open.store(is_includable(shard), Ordering::Relaxed);
        }
    }

    /// Returns a function with which a queued job checks whether `shard` has been closed.
    pub fn build_closed_check(&self, shard: ShardId) -> impl Fn() -> bool + Send + use<> {
        let is_open = self.is_open.clone();
        move || !is_open[shard.as_index()].load(Ordering::Relaxed)
    }
}
