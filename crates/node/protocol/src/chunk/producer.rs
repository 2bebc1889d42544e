//! Building one shard's chunk at the start of a height, and sending its pieces.

use std::sync::Arc;

use basalt_runtime::{BuiltChunk, build_chunk};
use basalt_types::{ShardId, ValidatorId};

use super::distribution::Distribution;
use crate::driver::context::{Context, HeightJob};
use crate::replica::Replica;
use crate::{
    Event, HeightMessage, HeightStep, Manifest, Message, OmissionCause, PartLayout, WitnessPart,
    encode_witness,
};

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
    /// A chunk that waits for its send time.
    prepared: Option<(BuiltChunk, Vec<Arc<WitnessPart>>)>,
    pub distribution: Option<Distribution>,
    /// The body and the receipts. They wait so that they do not compete with witness parts.
    results: Vec<(Vec<ValidatorId>, Message)>,
}

impl Producer {
    pub fn new(context: &Context, shard: ShardId) -> Self {
        Self {
            shard,
            next_attempt: Some(context.now),
            omission_cause: Some(OmissionCause::ProducerRecovering),
            prepared: None,
            distribution: None,
            results: Vec::new(),
        }
    }

    /// Sends the body to the replicas and the receipts to their destinations, once.
    pub fn send_results(&mut self, context: &mut Context) {
        self.results.drain(..).for_each(|(recipients, message)| context.send(recipients, message));
    }

    pub fn poll(&mut self, context: &mut Context, replica: &mut Replica) {
        let plan = replica.planner.get_plan(context);
        let send_time = context.height_start.saturating_sub(plan.lead_time);
        if let Some((built, parts)) = self.prepared.take_if(|_| context.is_due(send_time)) {
            self.send_chunk(context, replica, built, parts);
        }
        if !self.results.is_empty() && context.has_elapsed(context.height_start, RESULT_DELAY_MS) {
            self.send_results(context);
        }
        if let Some(distribution) = &mut self.distribution {
            return distribution.poll(context);
        }
        let Some(next_attempt) = self.next_attempt else { return };
        // A chunk that starts in the second half of the window would only delay the others.
        let latest_start = (context.height_start + context.get_endorsement_deadline()) / 2;
        // Building ends at the send time, which leaves the whole window to the committee.
        let earliest_start = send_time.saturating_sub(plan.build_time);
        if !context.is_due(next_attempt.max(earliest_start)) {
            return;
        }
        if context.now > latest_start {
            if self.omission_cause == Some(OmissionCause::ProducerRecovering) {
                self.omission_cause = Some(OmissionCause::ProducerBehind);
            }
            return;
        }
        if context.head.state().check_replication(&context.spec, self.shard).is_err() {
            (self.omission_cause, self.next_attempt) = (Some(OmissionCause::UnderReplicated), None);
            return;
        }
        self.omission_cause = Some(OmissionCause::ProducerBehind);
        if replica.follower.is_current(context) {
            self.next_attempt = None;
            self.start_build(context, replica);
        }
    }

    fn start_build(&self, context: &mut Context, replica: &mut Replica) {
        let (shard, height, plan) =
            (self.shard, context.height(), replica.planner.get_plan(context));
        let batches = replica.receipts.list_inbox_batches();
        let candidates = replica.ingress.mempool.select_candidates(plan.byte_budget);
        let (view, chunk_context) =
            (replica.follower.view.clone(), context.head.get_chunk_context());
        let (identity, has_hints) = (context.identity().clone(), context.config.signature_hints);
        let work = move || {
            let guard = view.read();
            let state = &guard.as_ref()?.state;
            // The state moves on if the height is finalized while the job waits for the lock.
            let is_current = state.summary() == chunk_context.ledger.shards()[shard.as_index()];
            let build = || {
                build_chunk(
                    &chunk_context,
                    state,
                    &batches,
                    &candidates,
                    plan.byte_budget,
                    has_hints,
                )
                .ok()
            };
            let mut built = is_current.then(build)??;
            drop(guard);
            let layout = PartLayout::new(built.witness.len(), plan.part_bytes);
            let manifest =
                Manifest { height, shard, seat_count: plan.redundancy.seat_count, layout };
            let witness = std::mem::take(&mut built.witness);
            Some((
                built,
                encode_witness(&chunk_context.spec, &identity.network_key, manifest, witness),
            ))
        };
        context.spawn_height_job(
            HeightJob::new_urgent("build_chunk"),
            work,
            move |node, output| {
                let producer =
                    node.current.producers.get_mut(&shard).expect("the height has not changed");
                let context = &node.context;
                match output {
                    Some(prepared) => producer.prepared = Some(prepared),
                    None => {
                        producer.omission_cause = Some(OmissionCause::MissingReceipts);
                        producer.next_attempt =
                            Some(context.now + context.scale_ms(REBUILD_DELAY_MS));
                    }
                }
            },
        );
    }

    fn send_chunk(
        &mut self,
        context: &mut Context,
        replica: &mut Replica,

        built: BuiltChunk,
        parts: Vec<Arc<WitnessPart>>,
    ) {
        let Manifest { height, shard, seat_count, layout: PartLayout { witness_bytes, .. } } =
            parts[0].manifest;
        self.omission_cause = None;
        self.distribution =
            Some(Distribution::start(context, parts, replica.planner.get_plan(context)));
        let header = Box::new(built.chunk.header.clone());
        let aggregators = context.head.duties().get_aggregators(shard);
        let announcement = HeightMessage::ChunkAnnouncement { header, seat_count, witness_bytes };
        context.send_at_height(aggregators, announcement.clone());
        context.report_step(HeightStep::ChunkBuilt);
        let transaction_count = built.chunk.body.transactions.len();
        context.report_event(Event::ChunkProduced {
            shard,
            witness_bytes: witness_bytes as usize,
            transaction_count,
        });
        replica.ingress.mempool.remove(&built.invalid);

        for delivery in built.deliveries {
            // The second producer needs the batch at once if the first one's chunk is omitted.
            let predict = |offset| {
                context
                    .head
                    .predict_chunk_producer(delivery.id.destination, height.saturating_add(offset))
            };
            self.results.push(([1, 2].map(predict).to_vec(), Message::Receipts(vec![delivery])));
        }
        let mut replicas =
            context.sort_distant_first(context.spec.get_replicas(shard).iter().copied());
        self.results.push((replicas.clone(), Message::AtHeight(height, announcement)));
        let applied = replica.receipts.list_deliveries(&built.chunk.body.incoming);
        if !applied.is_empty() {
            self.results.push((replicas.clone(), Message::Receipts(applied)));
        }
        replicas.push(context.identity().id);
        self.results.push((replicas, Message::Chunks(vec![Arc::new(built.chunk)])));
    }
}
