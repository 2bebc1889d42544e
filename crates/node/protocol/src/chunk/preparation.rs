//! The jobs that build a chunk and encode its witness, again for a committee that has grown.

use std::{sync::Arc, time::Duration};

use basalt_kernel::HeightJob;
use basalt_runtime::{BuiltChunk, ParentState, VerifiedBatch, build_next_chunk};
use basalt_types::ShardId;
use basalt_witness::{ChunkHeight, Recipients};
use bytes::Bytes;

use super::payloads::{Audience, PayloadEncoder};
use super::prefetcher::{CLOSING_DIVISOR, SentSegments};
use super::recipients::choose_recipients;
use super::{BuildInput, ChunkJobResult, ChunkSource};
use crate::context::{Context, height_context::MAX_DISPLACEMENT_RUN_BLOCKS};
use crate::{Manifest, PayloadFormat, WitnessPart};

/// After a gap that displacements do not explain, one chunk in this many has no transactions, because the
/// committees may refuse them although the producer does not. The parent's hash selects it, since a fixed
/// interval could match the only honest turn of each cycle.
const EMPTY_CHUNK_DIVISOR: u8 = 4;

/// What is fixed when a producer starts to build.
pub(super) struct ChunkSetup {
    pub recipients: Recipients,
    pub encoder: PayloadEncoder,
    /// When the first segment was sent, if there is any.
    pub prefetched_at: Option<Duration>,
}

/// A chunk with what its producer has yet to send.
pub(crate) struct PreparedChunk {
    pub(super) setup: ChunkSetup,
    /// Its witness has moved to `witness`.
    pub(super) built: BuiltChunk,
    /// The data parts of every whole witness are slices of this buffer.
    pub(super) witness: Bytes,
    pub(super) inbox_batches: Vec<Arc<VerifiedBatch>>,
    /// A delta for the members that have the segments, and the witness for any others.
    pub(super) payloads: Vec<(Recipients, Vec<Arc<WitnessPart>>)>,
}

impl ChunkSetup {
    /// Starts the job that encodes `witness` for the current recipients.
    pub fn start_growth(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        witness: Bytes,
        growth_index: u8,
    ) {
        let audience = self.encoder.build_audience(height, self.recipients.clone());
        let manifest =
            self.encoder.build_manifest(&audience, PayloadFormat::Witness, witness.len());
        let (manifest, encoder) = (Manifest { growth_index, ..manifest }, self.encoder.clone());
        let job = HeightJob::new_urgent("encode_growth");
        context.spawn_chunk_job(height, encoder.shard, job, move || {
            Some(ChunkJobResult::GrowthEncoded(encoder.encode_parts(manifest, witness)))
        });
    }

    /// Returns the recipients that have `segments`, and the others. `None` stands for no members.
    fn split_recipients(
        &self,
        height: &ChunkHeight,
        segments: &SentSegments,
    ) -> [Option<Audience>; 2] {
        let prefetched = segments.recipients.as_ref().map_or(&[][..], |sent| &sent.members);
        [true, false].map(|has_segments| {
            let mut recipients = self.recipients.clone();
            recipients.members.retain(|member| prefetched.contains(member) == has_segments);
            (!recipients.members.is_empty())
                .then(|| self.encoder.build_audience(height, recipients))
        })
    }

    fn prepare_chunk(
        mut self,
        mut built: BuiltChunk,
        inbox_batches: Vec<Arc<VerifiedBatch>>,
        segments: &SentSegments,
        [prefetched, others]: [Option<Audience>; 2],
    ) -> Box<PreparedChunk> {
        let witness = Bytes::from(std::mem::take(&mut built.witness));
        let delta = prefetched.map(|audience| (audience, segments.encode_delta(&witness)));
        let whole = others.map(|audience| (audience, (PayloadFormat::Witness, witness.clone())));
        let payloads = delta.into_iter().chain(whole).map(|(audience, (format, bytes))| {
            let manifest = self.encoder.build_manifest(&audience, format, bytes.len());
            (audience.recipients, self.encoder.encode_parts(manifest, bytes))
        });
        let payloads = payloads.collect();
        Box::new(PreparedChunk { setup: self, built, witness, inbox_batches, payloads })
    }
}

/// Starts the job that applies the inbox and the transactions of `shard`.
pub(super) fn start_build(
    context: &mut Context,
    height: &ChunkHeight,
    source: &mut impl ChunkSource,
    shard: ShardId,
    budget_divisor: usize,
    segments: SentSegments,
) {
    context.report_chunk_step(height.height(), shard, crate::HeightStep::ChunkClosed);
    let recipients = segments.keep_recipients(choose_recipients(context, height.duties(), shard));
    let mut plan = source.planner().plan();
    let max_witness_bytes = context.chain.spec.parameters().max_witness_bytes as usize;
    plan.byte_budget = plan.byte_budget.min(max_witness_bytes) / budget_divisor;
    let mut encoder = PayloadEncoder::new(context, height, shard, plan);
    encoder.next_relay_index = segments.next_relay_index;
    let Audience { recipients, allowance } = encoder.build_audience(height, recipients);
    let max_bytes =
        allowance.get_max_prefetched_bytes(segments.next_relay_index, segments.count_bytes());
    // Only a hot shard expects larger chunks after a reduced one. Another may be limited by its links.
    let usual_budget =
        plan.max_closing_bytes.map_or(0, |_| source.planner().plan().byte_budget.min(max_bytes));
    let max_bytes = plan
        .max_closing_bytes
        .map_or(max_bytes, |bytes| max_bytes.min(segments.count_bytes() + bytes));
    let BuildInput { view, batches, candidates, min_budget } =
        source.select_input(plan.byte_budget.min(max_bytes), &segments.builder);
    // A smaller chunk would waste bytes that the members already have.
    let min_budget = min_budget.max(segments.count_bytes());
    let byte_budget =
        plan.byte_budget.max(min_budget + min_budget / CLOSING_DIVISOR).min(max_bytes);
    let parent = &height.parent;
    let last_chunk_height = parent.ledger().shards()[shard.as_index()].last_chunk.height;
    let gap_blocks = height.height().count_blocks_since(last_chunk_height);
    let is_empty = context.refuses_transactions()
        || gap_blocks > MAX_DISPLACEMENT_RUN_BLOCKS as u64 + 2
            && parent.hash().0[0].is_multiple_of(EMPTY_CHUNK_DIVISOR);
    let setup = ChunkSetup { recipients, encoder, prefetched_at: segments.started_at };
    let audiences = setup.split_recipients(height, &segments);
    let (parent, has_hints) = (parent.get_chunk_context(), context.chain.config.signature_hints);
    let job = HeightJob::new_urgent("build_chunk");
    context.spawn_chunk_job(height, shard, job, move || {
        let result = view.read().as_ref().and_then(|view| {
            let state = ParentState::new(&view.state, None);
            // The state has moved on if a block has included another chunk.
            state.has_summary(&parent.ledger.shards()[shard.as_index()]).then(|| {
                let candidates = (!is_empty).then_some(&candidates[..]);
                build_next_chunk(
                    &parent,
                    &state,
                    &batches,
                    candidates,
                    [byte_budget, usual_budget],
                    has_hints,
                )
            })
        });
        let prepare_chunk = |built| setup.prepare_chunk(built, batches, &segments, audiences);
        let result = result.map(|result| result.map(prepare_chunk));
        Some(ChunkJobResult::ChunkBuilt(result))
    });
}
