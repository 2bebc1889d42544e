//! The jobs that build a chunk and encode its witness: first its transfers, then its credits, and
//! both again for a committee that has grown.

use std::{sync::Arc, time::Duration};

use basalt_runtime::{
    BuildError, BuiltChunk, ChunkContext, ShardState, VerifiedBatch, build_chunk,
};
use basalt_types::{Feature, ShardId};

use super::batch_exchange::build_offers;
use super::dissemination::{RelayAllowance, choose_layout};
use super::{BuildInput, ChunkHeight, ChunkJobResult, ChunkSource};
use super::{planner::Plan, recipients::Recipients};
use crate::context::{Context, height_context::Identity, job::HeightJob};
use crate::{
    BatchOffer, Manifest, PayloadKind, ProtocolConfig, SharedShardView, WitnessPart, encode_witness,
};

/// A chunk whose transfers leave less than its byte budget divided by this waits for no credits.
/// Any other has room for an empty credit witness within every limit.
const MIN_CREDIT_BUDGET_DIVISOR: usize = 32;

/// What is fixed when a producer starts to build.
pub(super) struct ChunkSetup {
    pub recipients: Recipients,
    pub plan: Plan,
    pub is_backup: bool,
    shard: ShardId,
    /// The relays before this index have carried a payload with transfers.
    next_relay_index: u16,
    view: SharedShardView,
    context: ChunkContext,
    identity: Arc<Identity>,
    config: ProtocolConfig,
}

/// The transfer witness, followed by a credit witness of `credit_bytes`.
pub(super) struct Payload {
    pub bytes: Vec<u8>,
    credit_bytes: u32,
}

/// A chunk with what its producer has yet to send.
pub(crate) struct PreparedChunk {
    pub(super) setup: ChunkSetup,
    pub(super) built: BuiltChunk,
    pub(super) inbox_batches: Vec<Arc<VerifiedBatch>>,
    pub(super) offers: Vec<Arc<BatchOffer>>,
    /// Empty while the transfer witness waits for the credit witness.
    pub(super) parts: Vec<Arc<WitnessPart>>,
    pub(super) payload: Payload,
    /// When the first payload left.
    pub(super) sent_at: Option<Duration>,
    pub(super) awaits_credits: bool,
}

impl ChunkSetup {
    /// Returns `None` if the state has moved on, because a block has included another chunk.
    fn read_parent_state<T>(&self, read: impl FnOnce(&ShardState) -> T) -> Option<T> {
        let (guard, summary) =
            (self.view.read(), self.context.ledger.shards()[self.shard.as_index()]);
        guard.as_ref().map(|view| &view.state).filter(|state| state.summary() == summary).map(read)
    }

    fn compute_allowance(&self, height: &ChunkHeight, kind: PayloadKind) -> RelayAllowance {
        RelayAllowance::new(height, self.shard, kind, self.is_backup, self.recipients.members.len())
    }

    fn build_manifest(
        &mut self,
        allowance: RelayAllowance,
        kind: PayloadKind,
        payload_bytes: usize,
    ) -> Manifest {
        let first_relay_index =
            if kind == PayloadKind::Credits { 0 } else { self.next_relay_index };
        let preferred = choose_layout(&self.config, payload_bytes, self.recipients.members.len());
        let layout = allowance.skip_relays(first_relay_index).fit_layout(preferred);
        self.next_relay_index =
            self.next_relay_index.max(first_relay_index + layout.count_parts() as u16);
        Manifest {
            height: self.context.ledger.height().next(),
            shard: self.shard,
            is_backup: self.is_backup,
            kind,
            growth_index: 0,
            first_relay_index,
            seat_count: self.recipients.committee.size.seat_count,
            skipped_members: self.recipients.build_skipped_bitmap(),
            layout,
            repair_delay_ms: self.plan.repair_delay.as_millis().try_into().unwrap_or(u16::MAX),
        }
    }

    fn encode_payload(
        &mut self,
        allowance: RelayAllowance,
        kind: PayloadKind,
        payload: Vec<u8>,
    ) -> Vec<Arc<WitnessPart>> {
        let manifest = self.build_manifest(allowance, kind, payload.len());
        encode_witness(&self.context.spec, &self.identity.network_key, manifest, payload)
    }

    /// Starts the job that encodes `payload` for the current recipients.
    pub fn start_growth(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        payload: Arc<Payload>,
        growth_index: u8,
    ) {
        let kind = PayloadKind::Complete { credit_bytes: payload.credit_bytes };
        let allowance = self.compute_allowance(height, kind);
        let manifest =
            Manifest { growth_index, ..self.build_manifest(allowance, kind, payload.bytes.len()) };
        let (spec, identity) = (self.context.spec.clone(), self.identity.clone());
        height.spawn_job(context, self.shard, HeightJob::new_urgent("encode_growth"), move || {
            let parts =
                encode_witness(&spec, &identity.network_key, manifest, payload.bytes.clone());
            Some(ChunkJobResult::GrowthEncoded(parts))
        });
    }

    fn prepare_transfers(
        mut self,
        mut built: BuiltChunk,
        inbox_batches: Vec<Arc<VerifiedBatch>>,
        (allowance, byte_budget): (RelayAllowance, usize),
    ) -> PreparedChunk {
        let payload = Payload { bytes: std::mem::take(&mut built.witness), credit_bytes: 0 };
        // The other producers exchange their batches with the producer, not with its backup.
        let has_exchange = self.config.same_block_credits
            && !self.is_backup
            && !self.context.ledger.rules().has(Feature::CreditOverlay);
        let mut offers = Vec::new();
        if has_exchange {
            offers = build_offers(&self.context.spec, &self.identity.network_key, &built);
        }
        let awaits_credits = has_exchange
            && !self.plan.defers_credits
            && has_credit_budget(payload.bytes.len(), byte_budget);
        let mut parts = Vec::new();
        if !awaits_credits || payload.bytes.len() >= self.config.min_pipelined_bytes {
            let kind = if awaits_credits { PayloadKind::Transfers } else { PayloadKind::default() };
            parts = self.encode_payload(allowance, kind, payload.bytes.clone());
        }
        let (setup, sent_at) = (self, None);
        PreparedChunk {
            setup,
            built,
            inbox_batches,
            offers,
            parts,
            payload,
            sent_at,
            awaits_credits,
        }
    }
}

/// Returns whether a transfer witness of `transfer_bytes` leaves enough of `byte_budget` for credits.
fn has_credit_budget(transfer_bytes: usize, byte_budget: usize) -> bool {
    transfer_bytes + byte_budget / MIN_CREDIT_BUDGET_DIVISOR < byte_budget
}

fn spawn_build(
    context: &mut Context,
    (height, shard): (&ChunkHeight, ShardId),
    name: &'static str,
    build: impl FnOnce() -> Option<Result<PreparedChunk, BuildError>> + Send + 'static,
) {
    height.spawn_job(context, shard, HeightJob::new_urgent(name), move || {
        build().map(|result| ChunkJobResult::ChunkBuilt(result.map(Box::new)))
    });
}

/// Starts the job that applies the inbox and the transactions of `shard`.
pub(super) fn start_transfer_build(
    context: &mut Context,
    height: &ChunkHeight,
    source: &mut impl ChunkSource,
    shard: ShardId,
    budget_divisor: usize,
) {
    let (recipients, mut plan) = (Recipients::choose(context, shard), source.planner().plan());
    let identity = context.chain.identity().clone();
    let is_backup = height.duties().get_chunk_producer(shard) != identity.id;
    let allowance = RelayAllowance::new(
        height,
        shard,
        PayloadKind::Transfers,
        is_backup,
        recipients.members.len(),
    );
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
    spawn_build(context, (height, shard), "build_chunk", move || {
        let has_hints = setup.config.signature_hints;
        let result = setup.read_parent_state(|state| {
            build_chunk(&setup.context, state, &batches, &candidates, byte_budget, has_hints)
        })?;
        Some(result.map(|built| setup.prepare_transfers(built, batches, (allowance, byte_budget))))
    });
}

impl PreparedChunk {
    /// Starts the job that completes the chunk with as many of `batches` as fit its budget.
    pub(super) fn start_credit_build(
        mut self,
        context: &mut Context,
        height: &ChunkHeight,
        batches: Vec<Arc<VerifiedBatch>>,
    ) {
        let (transfer_bytes, is_pipelined) = (self.payload.bytes.len(), self.sent_at.is_some());
        let first_unsent_byte = if is_pipelined { transfer_bytes } else { 0 };
        let build_kind = move |credit_bytes| match is_pipelined {
            true => PayloadKind::Credits,
            false => PayloadKind::Complete { credit_bytes },
        };
        let allowance = self.setup.compute_allowance(height, build_kind(0));
        let max_bytes = first_unsent_byte + allowance.get_max_witness_bytes();
        let byte_budget = self.setup.plan.byte_budget.min(max_bytes).saturating_sub(transfer_bytes);
        spawn_build(context, (height, self.setup.shard), "apply_credits", move || {
            let Self { setup, built, payload, .. } = &mut self;
            setup.read_parent_state(|state| {
                built.apply_same_block_batches(&setup.context, state, &batches, byte_budget)
            })?;
            let credit_witness = built.credit_witness.take()?;
            payload.credit_bytes = credit_witness.len() as u32;
            payload.bytes.extend_from_slice(&credit_witness);
            let unsent = payload.bytes[first_unsent_byte..].to_vec();
            let parts = setup.encode_payload(allowance, build_kind(payload.credit_bytes), unsent);
            Some(Ok(Self { parts, awaits_credits: false, ..self }))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::has_credit_budget;

    /// Members would ban a producer whose empty credit witness took the chunk over the limit.
    #[test]
    fn transfer_witness_near_the_size_limit_gets_no_credit_witness() {
        const EMPTY_CREDIT_WITNESS_BYTES: usize = 33;
        for max_bytes in [4096, 100_000, 1 << 21] {
            assert!(has_credit_budget(max_bytes / 2, max_bytes));
            for transfer_bytes in max_bytes - EMPTY_CREDIT_WITNESS_BYTES..=max_bytes {
                assert!(!has_credit_budget(transfer_bytes, max_bytes), "{transfer_bytes} bytes");
            }
        }
    }
}
