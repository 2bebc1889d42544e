//! What the production of chunks needs from a replica.

use std::{sync::Arc, task::Poll};

use basalt_runtime::{StateUpdate, VerifiedBatch, VerifiedTransaction};
use basalt_types::{ChunkHeader, Hash, ReceiptDelivery};
use parking_lot::Mutex;

use super::Planner;
use crate::SharedShardView;
use crate::context::{Context, height_context::HeightContext};

/// The material of one chunk.
pub(crate) struct BuildInput {
    pub view: SharedShardView,
    /// The available batches of the inbox.
    pub batches: Vec<Arc<VerifiedBatch>>,
    pub candidates: Vec<Arc<VerifiedTransaction>>,
}

/// The material of a segment.
pub(crate) struct PrefetchInput {
    pub view: SharedShardView,
    /// The changes of an includable chunk, for jobs on [`crate::Lane::ShardExecution`].
    pub update: Arc<Mutex<Option<StateUpdate>>>,
    /// The batches of the inbox after that chunk, and those that the next block will probably add.
    pub deliveries: Vec<ReceiptDelivery>,
    pub candidates: Vec<Arc<VerifiedTransaction>>,
}

/// A stored shard.
pub(crate) trait ChunkSource {
    fn planner(&mut self) -> &mut Planner;

    /// Returns whether the state is the shard's state at the head.
    fn is_current(&self, chain: &HeightContext) -> bool;

    /// Returns whether a counted batch is missing, and will probably arrive soon. Without it, a chunk
    /// can neither spend its credits nor decline any transfer for insufficient funds.
    fn is_awaiting_batch(&self) -> bool;

    /// Awaits the verification of the forwarded transactions that a chunk on the current state needs.
    fn poll_candidates(&mut self, context: &mut Context) -> Poll<()>;

    /// Returns the material for a witness of about `byte_budget`.
    fn select_input(&self, byte_budget: usize) -> BuildInput;

    /// Returns the number of verified transactions that wait for a chunk.
    fn count_pending_transactions(&self) -> usize;

    /// Returns the header of the includable chunk that [`PrefetchInput::update`] is for.
    fn find_prepared_header(&self) -> Option<&ChunkHeader>;

    /// Like [`Self::select_input`], before the parent block is final. Returns `None` during a backlog.
    fn select_prefetch_input(
        &self,
        chain: &HeightContext,
        byte_budget: usize,
    ) -> Option<PrefetchInput>;

    /// Forgets transactions that a build has found invalid.
    fn remove_transactions(&mut self, hashes: &[Hash]);
}
