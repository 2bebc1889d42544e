//! Building one shard's chunk at the start of a height, and sending its pieces.

use std::sync::Arc;

use basalt_runtime::BuildError;
use basalt_types::{ReceiptBatch, ShardId, ValidatorId};

use super::batch_exchange::BatchExchange;
use super::dissemination::Dissemination;
use super::preparation::{PreparedChunk, start_transfer_build};
use super::report::EndorsementMonitor;
use crate::context::Context;
use crate::context::timers::Timers;
use crate::replica::Replica;
use crate::{Event, HeightMessage, HeightStep, Message, MulticastContent, OmissionCause};

const REBUILD_DELAY_MS: u32 = 40;
/// Time from the start of the height at which results are sent even without a certificate.
const RESULT_DELAY_MS: u32 = 450;

/// This validator's turn as the chunk producer of one shard.
pub(crate) struct Producer {
    shard: ShardId,
    /// Earliest time of the next attempt to build, or `None` once one is running or has succeeded.
    next_attempt: Option<std::time::Duration>,
    /// Why no chunk has been built so far.
    pub omission_cause: Option<OmissionCause>,
    /// The error of the latest attempt to build, if that failed.
    pub build_error: Option<BuildError>,
    /// A chunk that waits for its send time, or for the batches of this height.
    prepared: Option<Box<PreparedChunk>>,
    pub exchange: BatchExchange,
    /// The outgoing receipts. They wait so that they do not compete with witness parts.
    results: Vec<(Vec<ValidatorId>, Message)>,
    /// The body and the applied receipts, for the replicas. They wait too.
    body: Option<MulticastContent>,
    /// `None` once the report is sent.
    monitor: Option<EndorsementMonitor>,
}

impl Producer {
    pub fn new(timers: &Timers, shard: ShardId) -> Self {
        Self {
            shard,
            next_attempt: Some(timers.now()),
            omission_cause: Some(OmissionCause::ProducerRecovering),
            build_error: None,
            prepared: None,
            exchange: BatchExchange::new(shard),
            results: Vec::new(),
            body: None,
            monitor: None,
        }
    }

    pub fn record_endorsement(&mut self, timers: &Timers, from: ValidatorId) {
        if let Some(monitor) = &mut self.monitor {
            monitor.record_endorsement(timers.now(), from);
        }
    }

    /// Sends whatever is still unsent, because the height is final.
    pub fn finish_height(&mut self, context: &mut Context) {
        self.send_results(context);
        if let Some(monitor) = self.monitor.take() {
            monitor.send_report(context, self.shard);
        }
    }

    /// Sends the body to the replicas and the receipts to their destinations, once.
    pub fn send_results(&mut self, context: &mut Context) {
        self.results.drain(..).for_each(|(recipients, message)| context.send(recipients, message));
        if let Some(body) = self.body.take() {
            context.send_multicast(self.shard, body);
        }
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        dissemination: &mut Dissemination,
    ) {
        let send_time = context.chain.height_start.saturating_sub(replica.planner.plan().lead_time);
        if let Some(prepared) = &mut self.prepared {
            self.exchange.send_offers(context, std::mem::take(&mut prepared.offers));
            if context.timers.poll_deadline(send_time).is_ready() {
                self.send_prepared(context, replica, dissemination);
            }
        }
        self.exchange.poll_repeats(context);
        if !self.results.is_empty()
            && context.timers.poll_delay(context.chain.height_start, RESULT_DELAY_MS).is_ready()
        {
            self.send_results(context);
        }
        let deadline = context.chain.get_endorsement_deadline();
        if let Some(monitor) = self.monitor.take_if(|monitor| {
            monitor.is_complete() || context.timers.poll_deadline(deadline).is_ready()
        }) {
            monitor.send_report(context, self.shard);
        }
        let Some(next_attempt) = self.next_attempt else { return };
        // A chunk that starts in the second half of the window would only delay the others.
        let latest_start =
            (context.chain.height_start + context.chain.get_endorsement_deadline()) / 2;
        // Building ends at the send time, which leaves the whole window to the committee.
        let earliest_start = send_time.saturating_sub(replica.planner.estimate_build_time(context));
        if context.timers.poll_deadline(next_attempt.max(earliest_start)).is_pending() {
            return;
        }
        if context.timers.now() > latest_start {
            if self.omission_cause == Some(OmissionCause::ProducerRecovering) {
                self.omission_cause = Some(OmissionCause::ProducerBehind);
            }
            return;
        }
        if context.chain.head.state().check_replication(&context.chain.spec, self.shard).is_err() {
            (self.omission_cause, self.next_attempt) = (Some(OmissionCause::UnderReplicated), None);
            return;
        }
        self.omission_cause = Some(OmissionCause::ProducerBehind);
        if replica.follower.is_current(&context.chain) {
            self.next_attempt = None;
            start_transfer_build(context, replica, self.shard);
        }
    }

    pub fn finish_build(
        &mut self,
        timers: &Timers,
        result: Result<Box<PreparedChunk>, BuildError>,
    ) {
        match result {
            Ok(prepared) => (self.prepared, self.build_error) = (Some(prepared), None),
            Err(error) => {
                self.omission_cause = Some(match error {
                    BuildError::MissingBatch(_) => OmissionCause::MissingReceipts,
                    BuildError::StateMismatch(_) | BuildError::Execution(_) => {
                        OmissionCause::BuildFailed
                    }
                });
                self.build_error = Some(error);
                self.next_attempt = Some(timers.compute_deadline(REBUILD_DELAY_MS));
            }
        }
    }

    /// Sends the payload that is ready. Then announces the chunk, or first adds its credits.
    fn send_prepared(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        dissemination: &mut Dissemination,
    ) {
        let Some(mut prepared) = self.prepared.take() else { return };
        #[cfg(feature = "byzantine")]
        if context.chain.config.withhold_chunks {
            return;
        }
        if !prepared.parts.is_empty() {
            let parts = std::mem::take(&mut prepared.parts);
            dissemination.send_payload(context, parts, &prepared.setup.recipients);
        }
        if !prepared.awaits_credits {
            return self.announce_chunk(context, replica, *prepared);
        }
        match self.exchange.poll_batches(
            context,
            &replica.source_history,
            &prepared.setup.recipients,
        ) {
            Some(batches) => prepared.start_credit_build(context, batches),
            None => self.prepared = Some(prepared),
        }
    }

    fn announce_chunk(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        prepared: PreparedChunk,
    ) {
        let (built, recipients) = (prepared.built, prepared.setup.recipients);
        let (height, shard, seat_count) =
            (context.chain.height(), self.shard, recipients.committee.size.seat_count);
        let witness_bytes = prepared.witness_bytes as u32;
        self.omission_cause = None;
        self.monitor = Some(EndorsementMonitor::new(
            context,
            &recipients,
            witness_bytes,
            replica.planner.plan().lead_time,
        ));
        let header = Box::new(built.chunk.header.clone());
        let aggregators = context.chain.head.duties().get_aggregators(shard);
        let announcement = HeightMessage::ChunkAnnouncement { header, seat_count, witness_bytes };
        context.send_at_height(aggregators, announcement);
        context.report_step(HeightStep::ChunkBuilt);
        let transaction_count = built.chunk.body.transactions.len();
        context.outbox.report_event(Event::ChunkProduced {
            shard,
            witness_bytes: witness_bytes as usize,
            transaction_count,
        });
        replica.ingress.mempool.remove(&built.invalid);

        // Without same-block credits, the second producer needs a batch at once if the first one's
        // chunk is omitted.
        let producer_count = if context.chain.config.same_block_credits { 1 } else { 2 };
        for delivery in built.deliveries {
            let predict = |offset| {
                context
                    .chain
                    .head
                    .predict_chunk_producer(delivery.id.destination, height.saturating_add(offset))
            };
            self.results.push((
                (1..=producer_count).map(predict).collect(),
                Message::Receipts(vec![delivery]),
            ));
        }
        let find_delivery = |&ReceiptBatch { id, .. }| {
            let batch = self.exchange.find_batch(id).or(replica.receipts.find_verified(id))?;
            Some(batch.delivery().clone())
        };
        let receipts = built.chunk.body.incoming.iter().filter_map(find_delivery).collect();
        let chunk = Arc::new(built.chunk);
        self.results
            .push((vec![context.chain.identity().id], Message::Chunks(vec![chunk.clone()])));
        self.body = Some(MulticastContent::Chunk { chunk, receipts });
    }
}
