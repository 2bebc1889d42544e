//! Building one shard's chunk at the start of a height, and sending its pieces.

use std::sync::Arc;

use basalt_runtime::{BuildError, BuiltChunk, build_chunk};
use basalt_types::{ShardId, ValidatorId};

use super::dissemination::{Dissemination, RelayAllowance, choose_layout};
use super::recipients::Recipients;
use super::report::EndorsementMonitor;
use crate::driver::context::Context;
use crate::driver::job::{HeightJob, HeightJobResult};
use crate::driver::timers::Timers;
use crate::replica::Replica;
use crate::{
    Event, HeightMessage, HeightStep, Manifest, Message, MulticastContent, OmissionCause,
    PartLayout, WitnessPart, encode_witness,
};

const REBUILD_DELAY_MS: u32 = 40;
/// Time from the start of the height at which results are sent even without a certificate.
const RESULT_DELAY_MS: u32 = 450;

/// A chunk with the parts of its witness, and their recipients.
pub(crate) struct PreparedChunk {
    built: BuiltChunk,
    parts: Vec<Arc<WitnessPart>>,
    recipients: Recipients,
}

/// This validator's turn as the chunk producer of one shard.
pub(crate) struct Producer {
    shard: ShardId,
    /// Earliest time of the next attempt to build, or `None` once one is running or has succeeded.
    next_attempt: Option<std::time::Duration>,
    /// Why no chunk has been built so far.
    pub omission_cause: Option<OmissionCause>,
    /// The error of the latest attempt to build, if that failed.
    pub build_error: Option<BuildError>,
    /// A chunk that waits for its send time.
    prepared: Option<PreparedChunk>,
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
        if let Some(prepared) =
            self.prepared.take_if(|_| context.timers.poll_deadline(send_time).is_ready())
        {
            self.send_chunk(context, replica, dissemination, prepared);
        }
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
            self.start_build(context, replica);
        }
    }

    fn start_build(&self, context: &mut Context, replica: &mut Replica) {
        let (shard, height) = (self.shard, context.chain.height());
        let recipients = replica.planner.update_plan(context);
        let (plan, recipient_count) = (replica.planner.plan(), recipients.members.len());
        let allowance = RelayAllowance::new(&context.chain, shard, recipient_count);
        let byte_budget = plan.byte_budget.min(allowance.get_max_witness_bytes());
        let batches = replica.receipts.list_inbox_batches();
        let candidates = replica.ingress.mempool.select_candidates(byte_budget);
        let (view, chunk_context) =
            (replica.follower.view.clone(), context.chain.head.get_chunk_context());
        let (identity, config) = (context.chain.identity().clone(), context.chain.config.clone());
        let work = move || {
            let guard = view.read();
            // The state moves on if the height is finalized while the job waits for the lock.
            let parent_summary = chunk_context.ledger.shards()[shard.as_index()];
            let Some(view) = guard.as_ref().filter(|view| view.state.summary() == parent_summary)
            else {
                return HeightJobResult::Expired;
            };
            let result = build_chunk(
                &chunk_context,
                &view.state,
                &batches,
                &candidates,
                byte_budget,
                config.signature_hints,
            );
            drop(guard);
            let encode_parts = |mut built: BuiltChunk| {
                let witness = std::mem::take(&mut built.witness);
                let repair_delay_ms = plan.compute_repair_delay(witness.len()).as_millis();
                let manifest = Manifest {
                    height,
                    shard,
                    payload_index: 0,
                    seat_count: recipients.committee.size.seat_count,
                    skipped_members: recipients.build_skipped_bitmap(),
                    layout: allowance.fit_layout(choose_layout(
                        &config,
                        witness.len(),
                        recipient_count,
                    )),
                    repair_delay_ms: repair_delay_ms.try_into().unwrap_or(u16::MAX),
                };
                let parts =
                    encode_witness(&chunk_context.spec, &identity.network_key, manifest, witness);
                PreparedChunk { built, parts, recipients }
            };
            HeightJobResult::ChunkBuilt(shard, result.map(encode_parts))
        };
        context.outbox.spawn_height_job(HeightJob::new_urgent("build_chunk"), work);
    }

    pub fn finish_build(&mut self, timers: &Timers, result: Result<PreparedChunk, BuildError>) {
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

    fn send_chunk(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,
        dissemination: &mut Dissemination,
        PreparedChunk { built, parts, recipients }: PreparedChunk,
    ) {
        let Manifest {
            height, shard, seat_count, layout: PartLayout { witness_bytes, .. }, ..
        } = parts[0].manifest;
        self.omission_cause = None;
        self.monitor = Some(EndorsementMonitor::new(context, &recipients, witness_bytes));
        dissemination.send_payload(context, parts, &recipients);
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

        for delivery in built.deliveries {
            // The second producer needs the batch at once if the first one's chunk is omitted.
            let predict = |offset| {
                context
                    .chain
                    .head
                    .predict_chunk_producer(delivery.id.destination, height.saturating_add(offset))
            };
            self.results.push(([1, 2].map(predict).to_vec(), Message::Receipts(vec![delivery])));
        }
        let (receipts, chunk) =
            (replica.receipts.list_deliveries(&built.chunk.body.incoming), Arc::new(built.chunk));
        self.results
            .push((vec![context.chain.identity().id], Message::Chunks(vec![chunk.clone()])));
        self.body = Some(MulticastContent::Chunk { chunk, receipts });
    }
}
