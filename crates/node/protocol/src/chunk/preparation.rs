//! The jobs that build a chunk and encode its witness, again for a committee that has grown.

use std::sync::Arc;

use basalt_kernel::{HeightJob, Identity};
use basalt_runtime::{BuiltChunk, ChunkContext, ShardState, VerifiedBatch, build_chunk};
use basalt_types::ShardId;
use basalt_witness::{ChunkHeight, Recipients, RelayAllowance, choose_layout};
use bytes::Bytes;

use super::{BuildInput, ChunkJobResult, ChunkSource};
use super::{planner::Plan, recipients::choose_recipients};
use crate::context::Context;
use crate::{
    Manifest, PayloadFormat, ProtocolConfig, SharedShardView, WitnessPart, encode_witness,
};

/// What is fixed when a producer starts to build.
pub(super) struct ChunkSetup {
    pub recipients: Recipients,
    pub plan: Plan,
    pub is_backup: bool,
    shard: ShardId,
    /// The relays before this index have carried a payload.
    next_relay_index: u16,
    view: SharedShardView,
    context: ChunkContext,
    identity: Arc<Identity>,
    config: ProtocolConfig,
}

/// A chunk with what its producer has yet to send.
pub(crate) struct PreparedChunk {
    pub(super) setup: ChunkSetup,
    /// Its witness has moved to `witness`.
    pub(super) built: BuiltChunk,
    /// The data parts of every payload are slices of this buffer.
    pub(super) witness: Bytes,
    pub(super) inbox_batches: Vec<Arc<VerifiedBatch>>,
    pub(super) parts: Vec<Arc<WitnessPart>>,
}

impl ChunkSetup {
    /// Returns `None` if the state has moved on, because a block has included another chunk.
    fn read_parent_state<T>(&self, read: impl FnOnce(&ShardState) -> T) -> Option<T> {
        let (guard, summary) =
            (self.view.read(), self.context.ledger.shards()[self.shard.as_index()]);
        guard.as_ref().map(|view| &view.state).filter(|state| state.summary() == summary).map(read)
    }

    fn compute_allowance(&self, height: &ChunkHeight) -> RelayAllowance {
        RelayAllowance::new(height, self.shard, self.is_backup, self.recipients.members.len())
    }

    fn build_manifest(&mut self, allowance: RelayAllowance, payload_bytes: usize) -> Manifest {
        let first_relay_index = self.next_relay_index;
        let preferred = choose_layout(
            &self.config.get_dissemination(),
            payload_bytes,
            self.recipients.members.len(),
        );
        let layout = allowance.skip_relays(first_relay_index).fit_layout(preferred);
        self.next_relay_index += layout.count_parts() as u16;
        let repair_delay = self.plan.get_repair_delay(payload_bytes, self.config.part_bytes);
        Manifest {
            height: self.context.ledger.height().next(),
            shard: self.shard,
            is_backup: self.is_backup,
            format: PayloadFormat,
            growth_index: 0,
            first_relay_index,
            seat_count: self.recipients.committee.size.seat_count,
            skipped_members: self.recipients.build_skipped_bitmap(),
            layout,
            repair_delay_ms: repair_delay.as_millis().try_into().unwrap_or(u16::MAX),
        }
    }

    /// Starts the job that encodes `witness` for the current recipients.
    pub fn start_growth(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        witness: Bytes,
        growth_index: u8,
    ) {
        let allowance = self.compute_allowance(height);
        let manifest = Manifest { growth_index, ..self.build_manifest(allowance, witness.len()) };
        let (spec, identity) = (self.context.spec.clone(), self.identity.clone());
        context.spawn_chunk_job(
            height,
            self.shard,
            HeightJob::new_urgent("encode_growth"),
            move || {
                let parts = encode_witness(&spec, &identity.network_key, manifest, witness);
                Some(ChunkJobResult::GrowthEncoded(parts))
            },
        );
    }

    fn prepare_chunk(
        mut self,
        mut built: BuiltChunk,
        inbox_batches: Vec<Arc<VerifiedBatch>>,
        allowance: RelayAllowance,
    ) -> Box<PreparedChunk> {
        let witness = Bytes::from(std::mem::take(&mut built.witness));
        let manifest = self.build_manifest(allowance, witness.len());
        let parts = encode_witness(
            &self.context.spec,
            &self.identity.network_key,
            manifest,
            witness.clone(),
        );
        Box::new(PreparedChunk { setup: self, built, witness, inbox_batches, parts })
    }
}

/// Starts the job that applies the inbox and the transactions of `shard`.
pub(super) fn start_build(
    context: &mut Context,
    height: &ChunkHeight,
    source: &mut impl ChunkSource,
    shard: ShardId,
    budget_divisor: usize,
) {
    context.report_step_at(height.height(), crate::HeightStep::ChunkClosed);
    let (recipients, mut plan) =
        (choose_recipients(context, height.duties(), shard), source.planner().plan());
    let identity = context.chain.identity().clone();
    let is_backup = height.duties().get_chunk_producer(shard) != identity.id;
    let allowance = RelayAllowance::new(height, shard, is_backup, recipients.members.len());
    let max_witness_bytes = context.chain.spec.parameters().max_witness_bytes as usize;
    plan.byte_budget = plan.byte_budget.min(max_witness_bytes) / budget_divisor;
    let byte_budget = plan.byte_budget.min(allowance.get_max_witness_bytes());
    let BuildInput { view, batches, mut candidates } = source.select_input(byte_budget);
    if context.is_chain_time_behind() {
        candidates.clear();
    }
    let setup = ChunkSetup {
        recipients,
        plan,
        is_backup,
        shard,
        next_relay_index: 0,
        view,
        context: height.parent.get_chunk_context(),
        identity,
        config: context.chain.config.clone(),
    };
    context.spawn_chunk_job(height, shard, HeightJob::new_urgent("build_chunk"), move || {
        let has_hints = setup.config.signature_hints;
        let result = setup.read_parent_state(|state| {
            build_chunk(&setup.context, state, &batches, &candidates, byte_budget, has_hints)
        })?;
        let result = result.map(|built| setup.prepare_chunk(built, batches, allowance));
        Some(ChunkJobResult::ChunkBuilt(result))
    });
}
