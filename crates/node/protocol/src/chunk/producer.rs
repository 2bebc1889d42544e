//! One turn as a chunk producer: building the chunk at the start of its height, and sending it.

use std::{sync::Arc, time::Duration};

use basalt_runtime::BuildError;
use basalt_types::{Feature, IncludedChunk, ReceiptBatch, ShardId};

use super::batch_exchange::BatchExchange;
use super::certificate_sender::CertificateSender;
use super::dissemination::Dissemination;
use super::planner::COMPETING_BUDGET_DIVISOR;
use super::preparation::{PreparedChunk, start_transfer_build};
use super::{ChunkHeight, ChunkSource, progress::Decision, sent_chunk::SentChunk};
use crate::OmissionCause;
use crate::context::{Context, timers::Timers};

const REBUILD_DELAY_MS: u32 = 40;

pub(super) enum Stage {
    /// The next attempt to build starts at this time or later.
    Pending(Duration),
    /// A job is running, or the turn has ended without a chunk.
    Idle,
    /// The shard's earlier chunk is expected in the block. This passes its certificate on.
    Waiting(Option<Box<CertificateSender>>),
    /// The chunk waits for its send time, or for the batches of its height.
    Prepared(Box<PreparedChunk>),
    Sent(Box<SentChunk>),
}

/// This validator's turn as the chunk producer of one shard, or as its backup.
pub(super) struct Producer {
    shard: ShardId,
    pub stage: Stage,
    /// Why no chunk has been built so far.
    pub omission_cause: Option<OmissionCause>,
    /// The error of the latest attempt to build, if that failed.
    pub build_error: Option<BuildError>,
    pub exchange: BatchExchange,
}

impl Producer {
    pub fn new(timers: &Timers, shard: ShardId) -> Self {
        Self {
            shard,
            stage: Stage::Pending(timers.now()),
            omission_cause: Some(OmissionCause::ProducerRecovering),
            build_error: None,
            exchange: BatchExchange::new(shard),
        }
    }

    /// Builds the chunk when that is due, unless `poll_earlier_chunks` decides otherwise. `height`
    /// must be the current one.
    pub fn poll_build(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        source: &mut impl ChunkSource,
        poll_earlier_chunks: impl FnOnce(&mut Context) -> Decision,
    ) {
        let next_attempt = match self.stage {
            Stage::Pending(next_attempt) => next_attempt,
            Stage::Waiting(None) => {
                if let Decision::Wait(certificate) = poll_earlier_chunks(context) {
                    self.start_waiting(certificate);
                }
                return;
            }
            _ => return,
        };
        let budget_divisor = match poll_earlier_chunks(context) {
            Decision::Build => 1,
            Decision::Compete => COMPETING_BUDGET_DIVISOR,
            Decision::Defer => return,
            Decision::Wait(certificate) => return self.start_waiting(certificate),
        };
        // Building ends at the send time, which leaves the whole window to the committee.
        let plan = source.planner().plan();
        let earliest_start = height.start.saturating_sub(plan.lead_time + plan.build_time);
        if context.timers.poll_deadline(next_attempt.max(earliest_start)).is_pending() {
            return;
        }
        // A chunk that starts in the second half of the window would only delay the next one.
        if context.timers.now() > (height.start + height.get_deadline()) / 2 {
            if self.omission_cause == Some(OmissionCause::ProducerRecovering) {
                self.omission_cause = Some(OmissionCause::ProducerBehind);
            }
            self.stage = Stage::Idle;
        } else if height.parent.state().check_replication(&context.chain.spec, self.shard).is_err()
        {
            (self.omission_cause, self.stage) = (Some(OmissionCause::UnderReplicated), Stage::Idle);
        } else {
            self.omission_cause = Some(OmissionCause::ProducerBehind);
            let may_wait = context.timers.poll_deadline(height.start).is_pending();
            if source.is_current(&context.chain) && !(may_wait && source.is_awaiting_batch()) {
                self.stage = Stage::Idle;
                start_transfer_build(context, height, source, self.shard, budget_divisor);
            }
        }
    }

    fn start_waiting(&mut self, certificate: Option<Box<IncludedChunk>>) {
        self.omission_cause = Some(OmissionCause::EarlierChunkPending);
        self.stage = Stage::Waiting(certificate.map(|chunk| CertificateSender::new(*chunk).into()));
    }

    pub fn finish_build(
        &mut self,
        timers: &Timers,
        result: Result<Box<PreparedChunk>, BuildError>,
    ) {
        match result {
            Ok(prepared) => (self.stage, self.build_error) = (Stage::Prepared(prepared), None),
            Err(error) => {
                self.omission_cause = Some(match error {
                    BuildError::MissingBatch(_) => OmissionCause::MissingReceipts,
                    _ => OmissionCause::BuildFailed,
                });
                self.build_error = Some(error);
                self.stage = Stage::Pending(timers.compute_deadline(REBUILD_DELAY_MS));
            }
        }
    }

    /// Sends the payload that is ready. Then announces the chunk, or first adds its credits.
    pub fn poll_prepared(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        source: &mut impl ChunkSource,
        dissemination: &mut Dissemination,
    ) {
        if let Stage::Prepared(prepared) = &mut self.stage {
            self.exchange.send_offers(context, height, std::mem::take(&mut prepared.offers));
        }
        self.exchange.poll_repeats(context, height);
        let Stage::Prepared(prepared) = &mut self.stage else { return };
        let send_time = height.start.saturating_sub(prepared.setup.plan.lead_time);
        if context.timers.poll_deadline(send_time).is_pending() {
            return;
        }
        if !prepared.parts.is_empty() {
            let parts = std::mem::take(&mut prepared.parts);
            prepared.sent_at.get_or_insert(context.timers.now());
            dissemination.send_payload(context, height, parts, &prepared.setup.recipients);
        }
        let mut batches = None;
        if prepared.awaits_credits {
            batches =
                self.exchange.poll_batches(context, height, source, &prepared.setup.recipients);
            if batches.is_none() {
                return;
            }
        }
        let Stage::Prepared(prepared) = std::mem::replace(&mut self.stage, Stage::Idle) else {
            return;
        };
        match batches {
            Some(batches) => prepared.start_credit_build(context, height, batches),
            None => self.announce_chunk(context, height, source, *prepared),
        }
    }

    fn announce_chunk(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        source: &mut impl ChunkSource,
        prepared: PreparedChunk,
    ) {
        let chunk = &prepared.built.chunk;
        source.remove_transactions(&prepared.built.invalid);
        let credit_count: usize = chunk.body.incoming.iter().map(|batch| batch.credits.len()).sum();
        let operation_count = chunk.body.transactions.len() + credit_count;
        source.planner().record_own_chunk(operation_count, prepared.payload.bytes.len());
        let find_delivery = |&ReceiptBatch { id, ref credits, .. }| {
            let inbox_batch = prepared.inbox_batches.iter().find(|batch| batch.batch().id == id);
            let batch = self.exchange.find_batch(id).or(inbox_batch.map(Arc::as_ref))?;
            // The replicas get the transfers of a divided batch with its first part.
            (batch.batch().credits.first() == credits.first()).then(|| batch.delivery().clone())
        };
        // Under the credit overlay, the replicas have had the batches since their debits.
        let is_needed = !height.parent.rules().has(Feature::CreditOverlay);
        let receipts =
            chunk.body.incoming.iter().filter(|_| is_needed).filter_map(find_delivery).collect();
        self.omission_cause = None;
        self.stage = Stage::Sent(SentChunk::announce(context, height, prepared, receipts).into());
    }
}
