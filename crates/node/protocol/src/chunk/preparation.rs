//! The jobs that build a chunk and encode its witness: first its transfers, then its credits.

use std::sync::Arc;

use basalt_runtime::{
    BuildError, BuiltChunk, ChunkContext, ShardState, VerifiedBatch, build_chunk,
};
use basalt_types::ShardId;

use super::batch_exchange::build_offers;
use super::dissemination::{RelayAllowance, choose_layout};
use super::{planner::Plan, recipients::Recipients};
use crate::context::Context;
use crate::context::height_context::Identity;
use crate::context::job::{HeightJob, HeightJobResult};
use crate::replica::Replica;
use crate::{
    BatchOffer, Manifest, PayloadKind, ProtocolConfig, SharedShardView, WitnessPart, encode_witness,
};

/// A chunk whose transfers leave less than its byte budget divided by this waits for no credits.
/// Any other has room for an empty credit witness within every limit.
const MIN_CREDIT_BUDGET_DIVISOR: usize = 32;

/// What is fixed when a producer starts to build.
pub(super) struct ChunkSetup {
    pub recipients: Recipients,
    shard: ShardId,
    plan: Plan,
    allowance: RelayAllowance,
    view: SharedShardView,
    context: ChunkContext,
    identity: Arc<Identity>,
    config: ProtocolConfig,
}

/// A chunk with what its producer has yet to send.
pub(crate) struct PreparedChunk {
    pub(super) setup: ChunkSetup,
    pub(super) built: BuiltChunk,
    pub(super) offers: Vec<Arc<BatchOffer>>,
    /// Empty while the transfer witness waits for the credit witness.
    pub(super) parts: Vec<Arc<WitnessPart>>,
    /// The size of both witnesses so far.
    pub(super) witness_bytes: usize,
    pub(super) awaits_credits: bool,
}

impl ChunkSetup {
    /// Returns `None` if the state has moved on, because the height is already final.
    fn read_parent_state<T>(&self, read: impl FnOnce(&ShardState) -> T) -> Option<T> {
        let (guard, summary) =
            (self.view.read(), self.context.ledger.shards()[self.shard.as_index()]);
        guard.as_ref().map(|view| &view.state).filter(|state| state.summary() == summary).map(read)
    }

    fn encode_payload(&self, kind: PayloadKind, payload: Vec<u8>) -> Vec<Arc<WitnessPart>> {
        let layout = choose_layout(&self.config, payload.len(), self.recipients.members.len());
        let repair_delay_ms = self.plan.compute_repair_delay(payload.len()).as_millis();
        let manifest = Manifest {
            height: self.context.ledger.height().next(),
            shard: self.shard,
            kind,
            seat_count: self.recipients.committee.size.seat_count,
            skipped_members: self.recipients.build_skipped_bitmap(),
            layout: self.allowance.fit_layout(layout),
            repair_delay_ms: repair_delay_ms.try_into().unwrap_or(u16::MAX),
        };
        encode_witness(&self.context.spec, &self.identity.network_key, manifest, payload)
    }

    fn prepare_transfers(self, mut built: BuiltChunk, byte_budget: usize) -> PreparedChunk {
        let (config, witness_bytes) = (&self.config, built.witness.len());
        let mut offers = Vec::new();
        if config.same_block_credits {
            offers = build_offers(&self.context.spec, &self.identity.network_key, &built);
        }
        let awaits_credits = config.same_block_credits
            && witness_bytes + byte_budget / MIN_CREDIT_BUDGET_DIVISOR < byte_budget;
        let mut parts = Vec::new();
        if !awaits_credits || witness_bytes >= config.min_pipelined_bytes {
            let kind = if awaits_credits { PayloadKind::Transfers } else { PayloadKind::default() };
            parts = self.encode_payload(kind, std::mem::take(&mut built.witness));
        }
        PreparedChunk { setup: self, built, offers, parts, witness_bytes, awaits_credits }
    }
}

fn spawn_build(
    context: &mut Context,
    shard: ShardId,
    name: &'static str,
    build: impl FnOnce() -> Option<Result<PreparedChunk, BuildError>> + Send + 'static,
) {
    context.outbox.spawn_height_job(HeightJob::new_urgent(name), move || {
        build().map_or(HeightJobResult::Expired, |result| {
            HeightJobResult::ChunkBuilt(shard, result.map(Box::new))
        })
    });
}

/// Starts the job that applies the inbox and the transactions of `shard`.
pub(super) fn start_transfer_build(context: &mut Context, replica: &mut Replica, shard: ShardId) {
    let recipients = replica.planner.update_plan(context);
    let recipient_count = recipients.members.len();
    let setup = ChunkSetup {
        recipients,
        shard,
        plan: replica.planner.plan(),
        allowance: RelayAllowance::new(
            &context.chain,
            shard,
            PayloadKind::Transfers,
            recipient_count,
        ),
        view: replica.follower.view.clone(),
        context: context.chain.head.get_chunk_context(),
        identity: context.chain.identity().clone(),
        config: context.chain.config.clone(),
    };
    let max_witness_bytes = context.chain.spec.parameters().max_witness_bytes as usize;
    let byte_budget =
        setup.plan.byte_budget.min(setup.allowance.get_max_witness_bytes()).min(max_witness_bytes);
    let batches = replica.receipts.list_inbox_batches();
    let candidates = replica.ingress.mempool.select_candidates(byte_budget);
    spawn_build(context, shard, "build_chunk", move || {
        let has_hints = setup.config.signature_hints;
        let result = setup.read_parent_state(|state| {
            build_chunk(&setup.context, state, &batches, &candidates, byte_budget, has_hints)
        })?;
        Some(result.map(|built| setup.prepare_transfers(built, byte_budget)))
    });
}

impl PreparedChunk {
    /// Starts the job that completes the chunk with as many of `batches` as can arrive in time.
    pub(super) fn start_credit_build(
        mut self,
        context: &mut Context,
        batches: Vec<Arc<VerifiedBatch>>,
    ) {
        let (setup, unsent_bytes) = (&mut self.setup, self.built.witness.len());
        let build_kind = move |credit_bytes: usize| match unsent_bytes {
            0 => PayloadKind::Credits,
            _ => PayloadKind::Complete { credit_bytes: credit_bytes as u32 },
        };
        let recipient_count = setup.recipients.members.len();
        setup.allowance =
            RelayAllowance::new(&context.chain, setup.shard, build_kind(0), recipient_count);
        let delay = (context.timers.now() + setup.plan.lead_time)
            .saturating_sub(context.chain.height_start);
        let byte_budget = setup
            .plan
            .compute_credit_budget(self.witness_bytes, delay)
            .min(setup.allowance.get_max_witness_bytes().saturating_sub(unsent_bytes));
        spawn_build(context, setup.shard, "apply_credits", move || {
            let (setup, built) = (&self.setup, &mut self.built);
            setup.read_parent_state(|state| {
                built.apply_same_block_batches(&setup.context, state, &batches, byte_budget)
            })?;
            let (mut payload, credit_witness) =
                (std::mem::take(&mut built.witness), built.credit_witness.take()?);
            payload.extend_from_slice(&credit_witness);
            let parts = setup.encode_payload(build_kind(credit_witness.len()), payload);
            let witness_bytes = self.witness_bytes + credit_witness.len();
            Some(Ok(Self { parts, witness_bytes, awaits_credits: false, ..self }))
        });
    }
}
