//! What a producer does from the announcement of its chunk until no block may include it.

use std::sync::Arc;

use basalt_chain::Committee;
use basalt_runtime::VerifiedBatch;
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{Chunk, Feature, IncludedChunk, ReceiptBatch, ReceiptDelivery, ShardId};
use basalt_witness::{ChunkHeight, Dissemination};
use bytes::Bytes;

use super::preparation::{ChunkSetup, PreparedChunk};
use super::progress::EVIDENCE_DIVISOR;
use super::{aggregator::Aggregator, growth::Growth};
use crate::context::Context;
use crate::{Event, HeightMessage, HeightStep, Message, MulticastContent};

/// A destination cannot verify a batch before a proposal has its chunk, so it requests a larger one.
pub(crate) const MAX_PUSHED_BATCH_BYTES: usize = 256 << 10;

/// Time from the start of a height at which the body is sent even without a certificate.
const BODY_DELAY_MS: u32 = 450;

/// An uncertified chunk is announced this long before its deadline. On a fast network the next
/// producer would otherwise have the block first, and build.
const NOTICE_MARGIN_MS: u32 = 80;

/// The most that the shard's replicas have been sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reported {
    Nothing,
    Announcement,
    Endorsements,
    Certificate,
}

pub(super) struct SentChunk {
    shard: ShardId,
    setup: ChunkSetup,
    witness: Bytes,
    growth: Growth,
    /// The committee before any growth. Its endorsements show progress sooner than a longer one's.
    first_committee: Committee,
    reported: Reported,
    /// The chunk and the receipts that it applies, for the replicas. They wait so that they do not
    /// compete with witness parts.
    body: Option<(Arc<Chunk>, Vec<ReceiptDelivery>)>,
}

/// Sends each of `deliveries` to its destination's next producer, which passes it on to all replicas.
fn send_batches(context: &mut Context, height: &ChunkHeight, deliveries: Vec<ReceiptDelivery>) {
    for delivery in deliveries {
        if count_encoded_bytes(&delivery) <= MAX_PUSHED_BATCH_BYTES {
            let producer =
                height.parent.following_duties().get_chunk_producer(delivery.id.destination);
            context.send([producer], Message::Receipts(vec![delivery]));
        }
    }
}

/// Returns the transfers that the replicas need with `chunk`, which applies some of `batches`. Under
/// the credit overlay they have had them since their debits.
fn list_applied_deliveries(chunk: &Chunk, batches: &[Arc<VerifiedBatch>]) -> Vec<ReceiptDelivery> {
    if chunk.header.version.has(Feature::CreditOverlay) {
        return Vec::new();
    }
    let find_delivery = |ReceiptBatch { id, credits, .. }: &ReceiptBatch| {
        let verified = batches.iter().find(|verified| verified.batch().id == *id)?;
        // The replicas get the transfers of a divided batch with its first part.
        (verified.batch().credits.first() == credits.first()).then(|| verified.delivery().clone())
    };
    chunk.body.incoming.iter().filter_map(find_delivery).collect()
}

impl SentChunk {
    /// Announces `prepared`, whose witness has been sent, and sends its batches.
    pub fn announce(context: &mut Context, height: &ChunkHeight, prepared: PreparedChunk) -> Self {
        let PreparedChunk { setup, built, witness, inbox_batches, .. } = prepared;
        let receipts = list_applied_deliveries(&built.chunk, &inbox_batches);
        let (header, witness_bytes) = (Box::new(built.chunk.header.clone()), witness.len());
        let (shard, transaction_count) = (header.shard, built.chunk.body.transactions.len());
        let announcement =
            HeightMessage::ChunkAnnouncement { header, witness_bytes: witness_bytes as u32 };
        let aggregators = height.duties().list_aggregators(shard, setup.encoder.is_backup);
        context.send_chunk_message(height, aggregators, announcement);
        send_batches(context, height, built.deliveries);
        let chunk = Arc::new(built.chunk);
        if setup.prefetched_at.is_some() && height.parent.topology().region_count() > 1 {
            // The next producer's segments would otherwise wait for the multicast.
            let next_producer = height.parent.following_duties().get_chunk_producer(shard);
            context.send([next_producer], Message::Chunks(vec![chunk.clone()]));
        }
        context.report_chunk_step(height.height(), shard, HeightStep::ChunkBuilt);
        context.outbox.report_event(Event::ChunkProduced {
            shard,
            witness_bytes,
            transaction_count,
        });
        let sent_at = context.timers.now();
        Self {
            shard,
            growth: Growth::new(&setup.recipients, setup.prefetched_at, sent_at),
            first_committee: setup.recipients.committee.clone(),
            setup,
            witness,
            reported: Reported::Nothing,
            body: Some((chunk, receipts)),
        }
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        aggregator: &mut Aggregator,
    ) {
        let certificate = aggregator.get_certificate();
        if certificate.is_some()
            || context.timers.poll_delay(context.chain.height_start, BODY_DELAY_MS).is_ready()
        {
            self.send_body(context);
        }
        if let Some(certificate) = certificate {
            return self.report_progress(context, height, Reported::Certificate, Some(certificate));
        }
        let recipients = &mut self.setup.recipients;
        if self.growth.poll(context, (height, self.shard), aggregator, recipients) {
            let (shard, member_count) = (self.shard, recipients.members.len());
            context.outbox.report_event(Event::CommitteeGrown { shard, member_count });
            self.setup.start_growth(context, height, self.witness.clone(), self.growth.step_count);
        }
        let notice_time =
            height.get_deadline().saturating_sub(context.timers.scale_ms(NOTICE_MARGIN_MS));
        let is_late = height.height() < context.chain.height()
            || context.timers.poll_deadline(notice_time).is_ready();
        if is_late && self.reported < Reported::Endorsements {
            self.report_progress(context, height, Reported::Announcement, None);
            if let Some(partial) = aggregator.take_partial() {
                self.report_progress(context, height, Reported::Endorsements, Some(&partial));
            } else {
                let committee = &self.first_committee;
                let min_seat_count = committee.size.seat_count.div_ceil(EVIDENCE_DIVISOR);
                aggregator.start_partial_aggregation(context, height, committee, min_seat_count);
            }
        }
    }

    /// Sends the result of [`ChunkSetup::start_growth`], unless the committee has grown again.
    pub fn finish_growth(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        dissemination: &mut Dissemination,
        parts: Vec<Arc<crate::WitnessPart>>,
    ) {
        if parts[0].manifest.growth_index == self.growth.step_count {
            context.run_dissemination(height, |environment| {
                dissemination.send_payload(environment, height, parts, &self.setup.recipients)
            });
        }
    }

    /// Sends the body to the replicas, once.
    pub fn send_body(&mut self, context: &mut Context) {
        if let Some((chunk, receipts)) = self.body.take() {
            context.send([context.chain.identity().id], Message::Chunks(vec![chunk.clone()]));
            context.send_multicast(self.shard, MulticastContent::Chunk { chunk, receipts });
        }
    }

    fn report_progress(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        step: Reported,
        evidence: Option<&IncludedChunk>,
    ) {
        if self.reported < step {
            self.reported = step;
            let replicas = context.chain.head.placement().get_replicas(self.shard).to_vec();
            let latency =
                self.growth.estimate_load_latency(&context.timers, step == Reported::Certificate);
            let certified_after_ms = latency.as_millis().try_into().unwrap_or(u16::MAX);
            let evidence =
                evidence.map(|chunk| IncludedChunk { certified_after_ms, ..chunk.clone() }.into());
            context.send_chunk_message(
                height,
                replicas,
                HeightMessage::ChunkProgress { shard: self.shard, evidence },
            );
        }
    }
}
