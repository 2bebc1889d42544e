//! When a producer sends the segments of its chunk, which members receive and verify before it closes.
//!
//! The duties of a height are known one block in advance, so most segments leave while the parent
//! block is being decided. They need the body of the shard's previous chunk, and are wasted if that
//! misses the parent block.
//!
//! - Start: Once the previous chunk is certified in time for the next block, or is in its proposal. After
//!   a late chunk, segments thus fill the height in which the shard builds none. A hot shard with early
//!   certificates starts once it has that chunk's body.
//! - Further ones: Every [`INTERVAL_MS`], until [`FINAL_MARGIN_MS`] before the chunk closes.
//! - Size: An equal share of the expected witness. Below [`MIN_SEGMENT_PARTS`] there is none.
//! - That share exceeds the limit of a segment: The next one follows at once.
//! - The pending work exceeds the chunk's budget: What the chunk would select with a slightly smaller
//!   one. The chunk then selects these transactions first, also if its budget has fallen.
//! - The network is congested: At most the size of the latest chunk, and none for a full one. Without idle times, slow members would fall ever further
//!   behind, which costs more than the segments gain (`journal/prefetch.md`).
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
use super::{ChunkJobResult, ChunkSource, source::PrefetchInput};
use super::{planner::Plan, recipients::choose_recipients};
use crate::context::Context;
use crate::{Lane, PayloadFormat, WitnessPart};

const INTERVAL_MS: u32 = 200;
/// The last segment is built this long before the chunk closes. A later one would delay the delta.
const FINAL_MARGIN_MS: u32 = 170;
/// A full chunk exceeds its segments by their size divided by this, for the transactions that arrive
/// meanwhile and have priority.
pub(super) const CLOSING_DIVISOR: usize = 8;
/// In units of `part_bytes`. Every payload costs each member at least four messages.
pub(super) const MIN_SEGMENT_PARTS: usize = 3;

/// The segments that a producer has sent.
#[derive(Clone, Default)]
pub(super) struct SentSegments {
    /// `None` before the first segment.
    pub recipients: Option<Recipients>,
    pub next_relay_index: u16,
    /// When the first one was sent.
    pub started_at: Option<Duration>,
    /// It knows their elements.
    pub builder: Arc<SegmentBuilder>,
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
            proposed_parent: None,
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
    /// Whether the limit of a segment has left out work that was due.
    is_truncated: bool,
}

pub(super) struct Prefetcher {
    shard: ShardId,
    /// Whether a job is running, or a limit has ended the segments.
    is_blocked: bool,
    /// When the latest job started, unless the next one is due at once.
    started_at: Option<Duration>,
    is_closed: bool,
    sent: SentSegments,
}

impl Prefetcher {
    pub fn new(shard: ShardId) -> Self {
        let sent = SentSegments::default();
        Self { shard, is_blocked: false, started_at: None, is_closed: false, sent }
    }

    /// Sends no further segment, and returns the earlier ones.
    pub fn close(&mut self) -> SentSegments {
        self.is_closed = true;
        self.sent.clone()
    }

    /// Builds a segment if one is due. The first one is due at once.
    pub fn poll(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        source: &mut impl ChunkSource,
    ) {
        let (plan, timers) = (source.planner().plan(), &mut context.timers);
        let interval = timers.scale_ms(INTERVAL_MS);
        let lead = plan.lead_time + plan.build_time + timers.scale_ms(FINAL_MARGIN_MS);
        let last_time = height.start.saturating_sub(lead);
        let count_later_segments =
            |time| last_time.saturating_sub(time).div_duration_f64(interval).round() as u32;
        let due_time = self.started_at.map_or(Duration::ZERO, |time| {
            match count_later_segments(time).checked_sub(1) {
                Some(count) => last_time - interval * count,
                // A chunk cannot close before its parent is final, whatever the plan.
                None => time + 2 * interval,
            }
        });
        let is_closing = height.height() == context.chain.height()
            && timers.has_passed(last_time + interval / 4);
        if self.is_closed
            || is_closing
            || self.is_blocked
            || self.sent.segments.len() == MAX_SEGMENT_COUNT
            || !source.is_current(&context.chain)
            || timers.poll_deadline(due_time).is_pending()
            || source.poll_early_candidates(timers).is_pending()
        {
            return;
        }
        self.started_at = Some(timers.now());
        let byte_budget = plan.byte_budget - plan.byte_budget / (CLOSING_DIVISOR + 1);
        let mut input =
            source.select_prefetch_input(&context.chain, byte_budget, &self.sent.builder);
        if plan.is_congested {
            if input.is_full || source.has_copy_backlog() {
                return;
            }
            // The next block may lower the budget, and the chunk would still need space for all segments.
            if input.unsent_bytes + self.sent.count_bytes() > plan.expected_bytes {
                input = source.select_prefetch_input(
                    &context.chain,
                    plan.expected_bytes,
                    &self.sent.builder,
                );
            }
        }
        let min_bytes = MIN_SEGMENT_PARTS * context.chain.config.part_bytes;
        let expected_bytes =
            plan.expected_bytes.saturating_sub(self.sent.count_bytes()).max(input.unsent_bytes);
        let max_bytes = match count_later_segments(timers.now()) {
            0 => usize::MAX,
            count => (expected_bytes / (count as usize + 1)).max(2 * min_bytes),
        };
        // The builder has the better estimate.
        if 2 * input.unsent_bytes >= min_bytes {
            self.start_job(context, height, (plan, input), (min_bytes, max_bytes, expected_bytes));
        }
    }

    fn start_job(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        (plan, input): (Plan, PrefetchInput),
        (min_bytes, max_bytes, remaining_bytes): (usize, usize, usize),
    ) {
        self.is_blocked = true;
        let shard = self.shard;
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
        let fitting_bytes = limit_bytes - limit_bytes / 4;
        let is_truncated = max_bytes.min(input.unsent_bytes) > fitting_bytes;
        let max_bytes = max_bytes.min(fitting_bytes);
        if max_bytes < min_bytes {
            return;
        }
        let PrefetchInput { view, update, deliveries, candidates, .. } = input;
        let (execution_height, has_hints) = (height.height(), context.chain.config.signature_hints);
        let format = PayloadFormat::Segment(self.sent.segments.len() as u8);
        let builder = self.sent.builder.clone();
        let job =
            HeightJob { lane: Lane::ShardExecution, ..HeightJob::new_urgent("build_segment") };
        context.spawn_chunk_job(height, shard, job, move || {
            let mut builder = Arc::unwrap_or_clone(builder);
            let segment = {
                let (guard, update) = (view.read(), update.lock());
                let input = SegmentInput {
                    spec: &encoder.spec,
                    height: execution_height,
                    state: &guard.as_ref()?.state,
                    update: update.as_ref(),
                    deliveries: &deliveries,
                    candidates: &candidates,
                    has_hints,
                    remaining_bytes,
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
            let built =
                BuiltSegment { builder, recipients: audience.recipients, payload, is_truncated };
            Some(ChunkJobResult::SegmentBuilt(built.into()))
        });
    }

    /// Sends the segment, unless the chunk has closed meanwhile.
    pub fn finish_job(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        dissemination: &mut Dissemination,
        BuiltSegment { builder, recipients, payload, is_truncated }: BuiltSegment,
    ) {
        self.is_blocked = false;
        let Some((bytes, parts)) = payload.filter(|_| !self.is_closed) else { return };
        self.started_at.take_if(|_| is_truncated);
        self.sent.builder = builder.into();
        self.sent.started_at.get_or_insert(context.timers.now());
        self.sent.next_relay_index += parts.len() as u16;
        self.sent.segments.push((parts[0].parts_root, bytes));
        let recipients = self.sent.recipients.insert(recipients);
        context.run_dissemination(height, |environment| {
            dissemination.send_payload(environment, height, parts, recipients)
        });
    }
}
