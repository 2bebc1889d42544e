//! Building one shard's chunk at the start of a height, and sending its pieces.

use std::sync::Arc;

use basalt_runtime::{BuildError, BuiltChunk, build_chunk};
use basalt_types::{ShardId, ValidatorId};

use super::distribution::Distribution;
use super::recipients::{Recipients, choose_recipients, list_unreachable};
use super::relay_allowance::RelayAllowance;
use crate::driver::context::Context;
use crate::driver::job::{HeightJob, HeightJobResult};
use crate::driver::timers::Timers;
use crate::replica::Replica;
use crate::{
    Event, HeightMessage, HeightStep, Manifest, Message, OmissionCause, PartLayout, WitnessPart,
    encode_witness,
};

const REBUILD_DELAY_MS: u32 = 40;
/// Time from the start of the height at which results are sent even without a certificate.
const RESULT_DELAY_MS: u32 = 450;

/// A chunk with the parts of its witness.
pub(crate) type PreparedChunk = (BuiltChunk, Vec<Arc<WitnessPart>>);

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
    pub distribution: Option<Distribution>,
    /// The body and the receipts. They wait so that they do not compete with witness parts.
    results: Vec<(Vec<ValidatorId>, Message)>,
    /// What the replicas are told once the chunk is certified.
    certificate_notice: Option<HeightMessage>,
}

impl Producer {
    pub fn new(timers: &Timers, shard: ShardId) -> Self {
        Self {
            shard,
            next_attempt: Some(timers.now()),
            omission_cause: Some(OmissionCause::ProducerRecovering),
            build_error: None,
            prepared: None,
            distribution: None,
            results: Vec::new(),
            certificate_notice: None,
        }
    }

    /// Tells the replicas, once, that the chunk is certified, and sends its results.
    pub fn report_certificate(&mut self, context: &mut Context) {
        if let Some(notice) = self.certificate_notice.take() {
            context.send_at_height(
                context.chain.head.validators().get_replicas(self.shard).to_vec(),
                notice,
            );
        }
        self.send_results(context);
    }

    /// Sends the body to the replicas and the receipts to their destinations, once.
    pub fn send_results(&mut self, context: &mut Context) {
        self.results.drain(..).for_each(|(recipients, message)| context.send(recipients, message));
    }

    pub fn poll(&mut self, context: &mut Context, replica: &mut Replica) {
        let plan = replica.planner.get_plan(context);
        let send_time = context.chain.height_start.saturating_sub(plan.lead_time);
        if let Some((built, parts)) =
            self.prepared.take_if(|_| context.timers.poll_deadline(send_time).is_ready())
        {
            self.send_chunk(context, replica, built, parts);
        }
        if !self.results.is_empty()
            && context.timers.poll_delay(context.chain.height_start, RESULT_DELAY_MS).is_ready()
        {
            self.send_results(context);
        }
        if let Some(distribution) = &mut self.distribution {
            return distribution.poll(context);
        }
        let Some(next_attempt) = self.next_attempt else { return };
        // A chunk that starts in the second half of the window would only delay the others.
        let latest_start =
            (context.chain.height_start + context.chain.get_endorsement_deadline()) / 2;
        // Building ends at the send time, which leaves the whole window to the committee.
        let earliest_start = send_time.saturating_sub(plan.build_time);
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
        let (shard, height, plan) =
            (self.shard, context.chain.height(), replica.planner.get_plan(context));
        let Recipients { seat_count, skipped_members, recipient_count } = choose_recipients(
            &context.chain,
            shard,
            plan.redundancy.missing_share,
            &list_unreachable(context),
        );
        let allowance = RelayAllowance::new(&context.chain, shard, recipient_count);
        let byte_budget = plan.byte_budget.min(allowance.get_max_witness_bytes());
        let batches = replica.receipts.list_inbox_batches();
        let candidates = replica.ingress.mempool.select_candidates(byte_budget);
        let (view, chunk_context) =
            (replica.follower.view.clone(), context.chain.head.get_chunk_context());
        let (identity, has_hints) =
            (context.chain.identity().clone(), context.chain.config.signature_hints);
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
                has_hints,
            );
            drop(guard);
            let encode_parts = |mut built: BuiltChunk| {
                let layout =
                    allowance.fit_layout(PartLayout::new(built.witness.len(), plan.part_bytes));
                let manifest = Manifest { height, shard, seat_count, skipped_members, layout };
                let witness = std::mem::take(&mut built.witness);
                let parts =
                    encode_witness(&chunk_context.spec, &identity.network_key, manifest, witness);
                (built, parts)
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
        built: BuiltChunk,
        parts: Vec<Arc<WitnessPart>>,
    ) {
        let Manifest {
            height, shard, seat_count, layout: PartLayout { witness_bytes, .. }, ..
        } = parts[0].manifest;
        self.omission_cause = None;
        self.certificate_notice = Some(HeightMessage::CertificateNotice { shard, witness_bytes });
        self.distribution =
            Some(Distribution::start(context, parts, replica.planner.get_plan(context)));
        let header = Box::new(built.chunk.header.clone());
        let aggregators = context.chain.head.duties().get_aggregators(shard);
        let announcement = HeightMessage::ChunkAnnouncement { header, seat_count, witness_bytes };
        context.send_at_height(aggregators, announcement.clone());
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
        let mut replicas = context.sort_distant_first(
            context.chain.head.validators().get_replicas(shard).iter().copied(),
        );
        self.results.push((replicas.clone(), Message::AtHeight(height, announcement)));
        let applied = replica.receipts.list_deliveries(&built.chunk.body.incoming);
        if !applied.is_empty() {
            self.results.push((replicas.clone(), Message::Receipts(applied)));
        }
        replicas.push(context.chain.identity().id);
        self.results.push((replicas, Message::Chunks(vec![Arc::new(built.chunk)])));
    }
}
