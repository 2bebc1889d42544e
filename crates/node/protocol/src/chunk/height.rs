//! What stays fixed for the chunks of one execution height.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use basalt_chain::{ChainHead, Duties};
use basalt_kernel::HeightJob;
use basalt_types::{Block, Height, MAX_INCLUSION_DELAY_BLOCKS, ShardId, ValidatorId};

use super::ChunkJobResult;
use crate::context::job::JobResult;
use crate::context::{Context, height_context::HeightContext};
use crate::{HeightMessage, Message};

/// The parent block and the deadlines of one height's chunks.
pub(super) struct ChunkHeight {
    pub parent: Arc<ChainHead>,
    /// The latest blocks through the parent, as far as this node has them.
    pub recent_blocks: Vec<Arc<Block>>,
    /// When the height starts or started.
    pub start: Duration,
    /// Whether a block may still include each shard's chunk. Queued jobs read it.
    is_open: Arc<[AtomicBool]>,
}

impl ChunkHeight {
    /// Returns the height that `chain` is deciding.
    pub fn new(chain: &HeightContext) -> Self {
        let blocks = chain.recent_blocks.iter().map(|recent| recent.finalized.block.clone());
        Self {
            parent: chain.head.clone(),
            recent_blocks: blocks.collect(),
            start: chain.height_start,
            is_open: chain.spec.iter_shards().map(|_| AtomicBool::new(true)).collect(),
        }
    }

    pub fn height(&self) -> Height {
        self.duties().height()
    }

    pub fn duties(&self) -> &Arc<Duties> {
        self.parent.duties()
    }

    /// Returns when the first proposer of this height stops waiting for certificates.
    pub fn get_deadline(&self) -> Duration {
        let timeout_ms = self.parent.spec().parameters().endorsement_timeout_ms;
        self.start + Duration::from_millis(timeout_ms.into())
    }

    /// Returns the same for the last block that may include a chunk. Witnesses expire then.
    pub fn get_expiry(&self) -> Duration {
        let interval_ms = self.parent.spec().parameters().block_interval_ms;
        self.get_deadline()
            + Duration::from_millis(interval_ms.into()) * MAX_INCLUSION_DELAY_BLOCKS.into()
    }

    /// Returns whether `shard` exists and a block may still include its chunk.
    pub fn is_open(&self, shard: ShardId) -> bool {
        self.is_open.get(shard.as_index()).is_some_and(|is_open| is_open.load(Ordering::Relaxed))
    }

    /// Closes the shards whose chunks the next block of `chain` may not include.
    pub fn close_shards(&self, chain: &HeightContext) {
        for (shard, is_open) in chain.spec.iter_shards().zip(self.is_open.iter()) {
            is_open.store(chain.is_includable(shard, self.height()), Ordering::Relaxed);
        }
    }

    pub fn send(
        &self,
        context: &mut Context,
        recipients: impl IntoIterator<Item = ValidatorId>,
        message: HeightMessage,
    ) {
        context.send(recipients, Message::AtHeight(self.height(), message));
    }

    /// Runs `work` unless `shard` is closed by then. It returns `None` to report nothing.
    pub fn spawn_job(
        &self,
        context: &mut Context,
        shard: ShardId,
        job: HeightJob,
        work: impl FnOnce() -> Option<ChunkJobResult> + Send + 'static,
    ) {
        let (height, is_open) = (self.height(), self.is_open.clone());
        context.outbox.spawn_expiring_job(
            job,
            move || !is_open[shard.as_index()].load(Ordering::Relaxed),
            move || work().map(|result| JobResult::Chunk(height, shard, result)),
        );
    }
}
