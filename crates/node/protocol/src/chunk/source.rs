//! What the production of chunks needs from a replica.

use std::{sync::Arc, task::Poll};

use basalt_kernel::Timers;
use basalt_runtime::{SegmentBuilder, StateUpdate, VerifiedBatch, VerifiedTransaction};
use basalt_types::{ChunkHeader, Hash, Height, ReceiptDelivery};
use parking_lot::Mutex;

use super::{Planner, Proposal};
use crate::SharedShardView;
use crate::context::{Context, height_context::HeightContext};

/// The material of one chunk.
pub(crate) struct BuildInput {
    pub view: SharedShardView,
    /// The available batches of the inbox.
    pub batches: Vec<Arc<VerifiedBatch>>,
    /// The prefetched ones first.
    pub candidates: Vec<Arc<VerifiedTransaction>>,
    /// The estimated byte budget with which the chunk has all prefetched transactions.
    pub min_budget: usize,
}

/// The material of a segment.
pub(crate) struct PrefetchInput {
    pub view: SharedShardView,
    /// The changes of an includable chunk, for jobs on [`crate::Lane::ShardExecution`].
    pub update: Arc<Mutex<Option<StateUpdate>>>,
    /// The unsent batches of the inbox after that chunk, and those that the next block will probably add.
    pub deliveries: Vec<ReceiptDelivery>,
    pub candidates: Vec<Arc<VerifiedTransaction>>,
    /// The estimated size of those batches and candidates that no segment has.
    pub unsent_bytes: usize,
    /// Whether they fill the budget.
    pub is_full: bool,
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

    /// Starts to collect the batches of `proposal`.
    fn observe_proposal(&mut self, chain: &HeightContext, proposal: &Proposal);

    /// Returns the material for a witness of about `byte_budget`, which follows `segments`.
    fn select_input(&self, byte_budget: usize, segments: &SegmentBuilder) -> BuildInput;

    /// Awaits the verification of the forwarded transactions that the previous chunk has left.
    fn poll_early_candidates(&mut self, timers: &mut Timers) -> Poll<()>;

    /// Returns whether the forwarded transactions exceed a chunk. Faulty replicas can feign that.
    fn has_copy_backlog(&self) -> bool;

    /// Returns the arrival height of the oldest pending transaction. Faulty replicas can lower it.
    fn find_oldest_arrival(&self) -> Option<Height>;

    /// Returns the header of the includable chunk that [`PrefetchInput::update`] is for.
    fn find_prepared_header(&self) -> Option<&ChunkHeader>;

    /// Like [`Self::select_input`], before the parent block is final.
    fn select_prefetch_input(
        &self,
        chain: &HeightContext,
        byte_budget: usize,
        segments: &SegmentBuilder,
    ) -> PrefetchInput;

    /// Forgets transactions that a build has found invalid.
    fn remove_transactions(&mut self, hashes: &[Hash]);
}
