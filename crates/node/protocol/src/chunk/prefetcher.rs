//! When a producer sends the segments of its chunk, which members receive and verify before it closes.
//!
//! The duties of a height are known one block in advance, so most segments leave while the parent
//! block is being decided. They need the body of the shard's previous chunk, and are wasted if that
//! misses the parent block.
//!
//! - Start: Once the producer has verified the parent's proposal. Earlier segments would delay it.
//! - No proposal by the middle of its window: Then, because the block waits for other shards.
//! - The last proposal was that late: As soon as the previous deltas have probably arrived.
//! - Further ones: Every [`INTERVAL_MS`], until [`FINAL_MARGIN_MS`] before the chunk closes.
//! - Size: An equal share of the expected witness. Below [`MIN_SEGMENT_PARTS`] there is none.
//! - The pending work exceeds the chunk's budget: No segments, because only the rate matters then.
//! - Recipients: Those of the first segment. Any that replace failed ones get the whole witness.

use std::{sync::Arc, time::Duration};

use basalt_kernel::HeightJob;
use basalt_runtime::{SegmentBuilder, SegmentInput};
use basalt_types::{Hash, ShardId};
use basalt_witness::{
    ChunkHeight, DeltaHeader, Dissemination, MAX_SEGMENT_COUNT, Recipients, encode_delta,
    get_max_segment_bytes, hash_segment_roots,
};
use bytes::Bytes;

use super::payloads::PayloadEncoder;
use super::recipients::choose_recipients;
use super::{ChunkJobResult, ChunkSource, source::PrefetchInput};
use crate::context::Context;
use crate::{Lane, PayloadFormat, WitnessPart};

const INTERVAL_MS: u32 = 200;
/// The last segment is built this long before the chunk closes. A later one would delay the delta.
const FINAL_MARGIN_MS: u32 = 170;
/// The usual witness bytes of a transaction with its sender's leaf and path.
const TRANSACTION_BYTES: usize = 400;
/// In units of `part_bytes`. Every payload costs each member at least four messages.
const MIN_SEGMENT_PARTS: usize = 3;

/// The segments that a producer has sent.
#[derive(Clone, Default)]
pub(super) struct SentSegments {
    /// `None` before the first segment.
    pub recipients: Option<Recipients>,
    pub next_relay_index: u16,
    /// When the first one was sent.
    pub started_at: Option<Duration>,
    /// Each with its `parts_root`.
    segments: Vec<(Hash, Bytes)>,
}

impl SentSegments {
    /// Returns the recipients of the segments instead of the `current` choice, unless one of them has
    /// failed since. Each other member would cost a whole witness.
    pub fn keep_recipients(&self, current: Recipients) -> Recipients {
        let is_intact = |sent: &&Recipients| {
            current.uncounted.difference(&sent.uncounted).all(|id| !sent.members.contains(id))
        };
        let Some(sent) = self.recipients.as_ref().filter(is_intact) else { return current };
        Recipients { committee: sent.committee.clone(), members: sent.members.clone(), ..current }
    }

    pub fn count_bytes(&self) -> usize {
        self.segments.iter().map(|(_, bytes)| bytes.len()).sum()
    }

    /// Returns the format and the bytes of the delta of `witness`. There must be a segment.
    pub fn encode_delta(&self, witness: &[u8]) -> (PayloadFormat, Bytes) {
        let header = DeltaHeader {
            segment_count: self.segments.len() as u8,
            segments_hash: hash_segment_roots(self.segments.iter().map(|&(root, _)| root)),
            witness_bytes: witness.len() as u32,
        };
        let sources = Vec::from_iter(self.segments.iter().map(|(_, bytes)| &bytes[..]));
        (PayloadFormat::Delta(header), encode_delta(witness, &sources).into())
    }
}

/// The result of one job.
pub(crate) struct BuiltSegment {
    builder: SegmentBuilder,
    recipients: Recipients,
    /// `None` if the segment would have been too small.
    payload: Option<(Bytes, Vec<Arc<WitnessPart>>)>,
}

pub(super) struct Prefetcher {
    shard: ShardId,
    /// `None` while a job has it, and after a backlog or a limit has ended the segments.
    builder: Option<SegmentBuilder>,
    /// When the latest job started.
    started_at: Option<Duration>,
    is_closed: bool,
    sent: SentSegments,
}

impl Prefetcher {
    pub fn new(shard: ShardId) -> Self {
        let (builder, sent) = (Some(SegmentBuilder::default()), SentSegments::default());
        Self { shard, builder, started_at: None, is_closed: false, sent }
    }

    /// Sends no further segment, and returns the earlier ones.
    pub fn close(&mut self) -> SentSegments {
        self.is_closed = true;
        self.sent.clone()
    }

    /// Builds a segment if one is due. The first one is due at `start_time`.
    pub fn poll(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        source: &mut impl ChunkSource,
        start_time: Duration,
    ) {
        let (plan, timers) = (source.planner().plan(), &mut context.timers);
        // The plan follows a rise of the load two heights late.
        let expected_bytes =
            plan.expected_bytes.max(source.count_pending_transactions() * TRANSACTION_BYTES);
        let min_bytes = MIN_SEGMENT_PARTS * context.chain.config.part_bytes;
        let interval = timers.scale_ms(INTERVAL_MS);
        let lead = plan.lead_time + plan.build_time + timers.scale_ms(FINAL_MARGIN_MS);
        let last_time = height.start.saturating_sub(lead);
        let count_later_segments =
            |time| last_time.saturating_sub(time).div_duration_f64(interval).round() as u32;
        let due_time = match self.started_at {
            None => Some(start_time),
            Some(time) => {
                count_later_segments(time).checked_sub(1).map(|count| last_time - interval * count)
            }
        };
        // A chunk cannot close before its parent is final, whatever the plan.
        let is_closing = height.height() == context.chain.height()
            && timers.has_passed(last_time + interval / 4);
        if self.is_closed
            || is_closing
            || self.builder.is_none()
            || self.sent.segments.len() == MAX_SEGMENT_COUNT
            || expected_bytes < min_bytes
            || !source.is_current(&context.chain)
            || due_time.is_none_or(|time| timers.poll_deadline(time).is_pending())
        {
            return;
        }
        self.started_at = Some(timers.now());
        let expected_bytes = expected_bytes.saturating_sub(self.sent.count_bytes());
        let max_bytes = match count_later_segments(timers.now()) {
            0 => usize::MAX,
            count => (expected_bytes / (count as usize + 1)).max(2 * min_bytes),
        };
        self.start_job(context, height, source, (min_bytes, max_bytes));
    }

    fn start_job(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        source: &mut impl ChunkSource,
        (min_bytes, max_bytes): (usize, usize),
    ) {
        let (shard, plan) = (self.shard, source.planner().plan());
        let recipients = (self.sent.recipients.clone())
            .unwrap_or_else(|| choose_recipients(context, height.duties(), shard));
        let mut encoder = PayloadEncoder::new(context, height, shard, plan);
        encoder.next_relay_index = self.sent.next_relay_index;
        let mut audience = encoder.build_audience(height, recipients);
        let Some(allowance) = audience.allowance.limit_to_segment(encoder.next_relay_index) else {
            return;
        };
        audience.allowance = allowance;
        let allowance = allowance.skip_relays(encoder.next_relay_index);
        let limit_bytes =
            allowance.get_max_witness_bytes().min(get_max_segment_bytes(&encoder.spec));
        // The builder only estimates the size.
        let max_bytes = max_bytes.min(limit_bytes - limit_bytes / 4);
        let Some(mut builder) = self.builder.take().filter(|_| max_bytes >= min_bytes) else {
            return;
        };
        // The candidates may include the transactions of the previous chunk.
        let input =
            source.select_prefetch_input(&context.chain, plan.byte_budget + plan.expected_bytes);
        let Some(PrefetchInput { view, update, deliveries, candidates }) = input else { return };
        let (execution_height, has_hints) = (height.height(), context.chain.config.signature_hints);
        let format = PayloadFormat::Segment(self.sent.segments.len() as u8);
        let byte_budget = plan.byte_budget.saturating_sub(self.sent.count_bytes());
        let job =
            HeightJob { lane: Lane::ShardExecution, ..HeightJob::new_urgent("build_segment") };
        context.spawn_chunk_job(height, shard, job, move || {
            let segment = {
                let (guard, update) = (view.read(), update.lock());
                let input = SegmentInput {
                    spec: &encoder.spec,
                    height: execution_height,
                    state: &guard.as_ref()?.state,
                    update: update.as_ref(),
                    byte_budget,
                    deliveries: &deliveries,
                    candidates: &candidates,
                    has_hints,
                };
                builder.build_segment(&input, min_bytes, max_bytes).map(Bytes::from)
            };
            if segment.as_ref().is_some_and(|bytes| bytes.len() > limit_bytes) {
                return None;
            }
            let payload = segment.map(|bytes| {
                let manifest = encoder.build_manifest(&audience, format, bytes.len());
                (bytes.clone(), encoder.encode_parts(manifest, bytes))
            });
            let built = BuiltSegment { builder, recipients: audience.recipients, payload };
            Some(ChunkJobResult::SegmentBuilt(built.into()))
        });
    }

    /// Sends the segment, unless the chunk has closed meanwhile.
    pub fn finish_job(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        dissemination: &mut Dissemination,
        BuiltSegment { builder, recipients, payload }: BuiltSegment,
    ) {
        self.builder = Some(builder);
        let Some((bytes, parts)) = payload.filter(|_| !self.is_closed) else { return };
        self.sent.started_at.get_or_insert(context.timers.now());
        self.sent.next_relay_index += parts.len() as u16;
        self.sent.segments.push((parts[0].parts_root, bytes));
        let recipients = self.sent.recipients.insert(recipients);
        context.run_dissemination(height, |environment| {
            dissemination.send_payload(environment, height, parts, recipients)
        });
    }
}
