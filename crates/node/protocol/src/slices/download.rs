//! A holder's download of one slice: one part at a time, at the pace of the cycle.

use std::ops::RangeInclusive;

use basalt_chain::{Holders, MAX_TICKS_PER_BLOCK, SnapshotCycle, TICKS_PER_PART};
use basalt_kernel::Retry;
use basalt_runtime::verify_snapshot_part;
use basalt_store::{Store, StoreError};
use basalt_types::{
    Height, ShardId, ShardSummary, SignatureShare, SigningPayload, SliceId, ValidatorId,
};
use rand::RngExt;

use super::SliceJobResult;
use crate::context::{Context, job::JobResult};
use crate::sync::large_part::{LargePart, PartKey, PartRange, RangeResult};
use crate::{Event, Lane, Message, Request};

/// The ticks between the first requests for two parts. They vary, so that the holders' requests spread
/// over the blocks, and include the transfer, so a source that answers just in time delays nothing.
const PART_DELAY_TICKS: RangeInclusive<u64> = TICKS_PER_PART / 2..=TICKS_PER_PART;
const FIRST_PART_DELAY_TICKS: RangeInclusive<u64> = 0..=1;
/// The first request for a part is this long after the start of a height. Machines are least busy
/// then, between the witnesses and the proposal.
const REQUEST_OFFSET_MS: RangeInclusive<u32> = 300..=450;
const PART_TIMEOUT_MS: u32 = 1500;
/// Number of requests for a part that stay in the region.
const LOCAL_ATTEMPT_COUNT: u32 = 3;
/// A replica that restarts forgets its shares.
const SHARE_INTERVAL_MS: u32 = 4000;

enum Phase {
    /// A job is running.
    Working,
    /// The last of `missing_indexes` is requested from `next_request_tick` on.
    Requesting(Retry),
    Signed(SignatureShare, Retry),
}

pub(super) struct SliceDownload {
    slice: SliceId,
    summary: ShardSummary,
    /// The other holders that start before this one or with it, in the order of the draw.
    earlier_holders: Vec<ValidatorId>,
    missing_indexes: Vec<u32>,
    /// The peers that were asked for the current part.
    asked_peers: Vec<ValidatorId>,
    /// The peer that served the previous part.
    last_source: Option<ValidatorId>,
    /// The cycle's clock from which the next part is requested, and the time in that height.
    next_request_tick: u64,
    request_offset_ms: u32,
    /// The head at which that tick was reached.
    due_height: Option<Height>,
    phase: Phase,
    large_part: LargePart,
}

impl SliceDownload {
    /// Starts with the parts that the store lacks.
    pub fn start(
        context: &mut Context,
        slice: SliceId,
        cycle: &SnapshotCycle,
        holders: &Holders,
    ) -> Self {
        let own_id = context.chain.identity().id;
        let earlier_holders = holders.members().iter().copied().take_while(|&id| id != own_id);
        let mut download = Self {
            slice,
            summary: cycle.summary,
            earlier_holders: earlier_holders.collect(),
            missing_indexes: Vec::new(),
            asked_peers: Vec::new(),
            last_source: None,
            next_request_tick: 0,
            request_offset_ms: context.rng.random_range(REQUEST_OFFSET_MS),
            due_height: None,
            phase: Phase::Working,
            large_part: LargePart::default(),
        };
        let (height, indexes) = (cycle.snapshot_height(), cycle.get_slice_parts(slice.index));
        let summary = cycle.summary;
        download.spawn_job(context, "list_slice_parts", move |store| {
            // An earlier cycle may have left a corrupt record, or a part of another state.
            let mut missing_indexes = Vec::new();
            for index in indexes.rev() {
                let part = store.slice_parts().get(&(slice.shard, height, index))?;
                if part.is_none_or(|bytes| verify_snapshot_part(&summary, index, &bytes).is_err()) {
                    missing_indexes.push(index);
                }
            }
            Ok(SliceJobResult::PartsListed { missing_indexes })
        });
        download
    }

    pub fn set_missing_indexes(&mut self, context: &mut Context, missing_indexes: Vec<u32>) {
        self.missing_indexes = missing_indexes;
        self.next_request_tick =
            self.count_ticks(context) + context.rng.random_range(FIRST_PART_DELAY_TICKS);
        self.schedule_part(context);
    }

    pub fn handle_part(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        key: (ShardId, Height, u32),
        bytes: &[u8],
    ) {
        if !self.is_requested(from, key) {
            return;
        }
        let (summary, bytes) = (self.summary, bytes.to_vec());
        self.spawn_job(context, "store_slice_part", move |store| {
            let result = verify_snapshot_part(&summary, key.2, &bytes).map(drop);
            if result.is_ok() {
                store.slice_parts().put(key, &bytes)?;
            }
            Ok(SliceJobResult::PartStored { from, result: result.map_err(|e| e.to_string()) })
        });
    }

    pub fn handle_range(&mut self, context: &mut Context, from: ValidatorId, range: &PartRange) {
        if self.is_requested(from, range.key)
            && let RangeResult::Complete(bytes) = self.large_part.handle_range(from.into(), range)
        {
            self.handle_part(context, from, range.key, &bytes);
        }
    }

    fn is_requested(&self, from: ValidatorId, key: PartKey) -> bool {
        matches!(self.phase, Phase::Requesting(_))
            && self.get_next_key() == Some(key)
            && self.asked_peers.contains(&from)
    }

    pub fn finish_part(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        result: Result<(), String>,
    ) {
        if let Err(reason) = result {
            context.ban_peer(from, reason);
            self.next_request_tick = 0;
            return self.schedule_part(context);
        }
        self.missing_indexes.pop();
        self.asked_peers.clear();
        self.last_source = Some(from);
        self.schedule_part(context);
    }

    pub fn set_share(&mut self, share: SignatureShare) {
        self.phase = Phase::Signed(share, Retry::default());
    }

    pub fn poll(&mut self, context: &mut Context) {
        let next_key = self.get_next_key();
        self.large_part.poll(context, |key| Some(key) == next_key);
        let tick_count = self.count_ticks(context);
        match &mut self.phase {
            Phase::Working => {}
            Phase::Requesting(retry) => {
                let (timers, height_start) = (&mut context.timers, context.chain.height_start);
                // A short height ends before the offset.
                let height = context.chain.head.height();
                let is_due = tick_count >= self.next_request_tick
                    && (*self.due_height.get_or_insert(height) < height
                        || timers.poll_delay(height_start, self.request_offset_ms).is_ready());
                if (retry.attempt_count > 0 || is_due)
                    && let Some(attempt_index) = retry.poll(timers, 0, PART_TIMEOUT_MS)
                {
                    if attempt_index == 0 {
                        // A download catches up by at most one block of the highest pace.
                        let min_tick = tick_count.saturating_sub(MAX_TICKS_PER_BLOCK);
                        self.next_request_tick = self.next_request_tick.max(min_tick)
                            + context.rng.random_range(PART_DELAY_TICKS);
                        self.due_height = None;
                    }
                    self.request_part(context, attempt_index);
                }
            }
            Phase::Signed(share, retry) => {
                let Some(attempt_index) = retry.poll(&mut context.timers, 0, SHARE_INTERVAL_MS)
                else {
                    return;
                };
                let (slice, share) = (self.slice, *share);
                let replicas = context.chain.head.placement().get_replicas(slice.shard).to_vec();
                context.send(replicas, Message::SliceShare { slice, share });
                if attempt_index == 0 {
                    context.outbox.report_event(Event::SliceStored(slice));
                }
            }
        }
    }

    fn get_next_key(&self) -> Option<(ShardId, Height, u32)> {
        Some((self.slice.shard, self.summary.last_chunk.height, *self.missing_indexes.last()?))
    }

    fn count_ticks(&self, context: &Context) -> u64 {
        let head = &context.chain.head;
        head.state().snapshot_cycles().count_ticks(self.slice.shard, head.height())
    }

    /// Continues with the next part. After the last, syncs the slice and signs.
    fn schedule_part(&mut self, context: &mut Context) {
        if !self.missing_indexes.is_empty() {
            self.phase = Phase::Requesting(Retry::default());
            return;
        }
        let (identity, slice) = (context.chain.identity().clone(), self.slice);
        self.spawn_job(context, "sign_slice", move |store| {
            store.slice_parts().sync()?;
            Ok(SliceJobResult::Signed(identity.sign_payload(SigningPayload::Slice(slice))))
        });
    }

    fn request_part(&mut self, context: &mut Context, attempt_index: u32) {
        let Some((shard, height, index)) = self.get_next_key() else { return };
        let Some(source) = self.choose_source(context, attempt_index) else { return };
        if !self.asked_peers.contains(&source) {
            self.asked_peers.push(source);
        }
        context.send([source], Message::Request(Request::SnapshotPart { shard, height, index }));
    }

    /// Prefers the replicas of this region, or its earlier holders if it has no replica. Each part
    /// then enters such a region about once. Later attempts go to any replica or earlier holder.
    fn choose_source(&self, context: &mut Context, attempt_index: u32) -> Option<ValidatorId> {
        let (head, own_id) = (context.chain.head.clone(), context.chain.identity().id);
        let replicas = head.placement().get_replicas(self.slice.shard);
        if attempt_index == 0 && replicas.contains(&own_id) {
            return Some(own_id);
        }
        let get_region = |id| head.topology().get_region_index(id);
        let is_local = |&id: &ValidatorId| get_region(id) == get_region(own_id);
        let mut local: Vec<_> = replicas.iter().copied().filter(is_local).collect();
        if local.is_empty() {
            local.extend(self.earlier_holders.iter().copied().filter(is_local).take(1));
        } else if attempt_index > 0 {
            local.retain(|id| !self.asked_peers.contains(id));
        }
        let candidates = match (attempt_index, self.last_source) {
            (0, Some(source)) if is_local(&source) => vec![source],
            (..LOCAL_ATTEMPT_COUNT, _) => local,
            _ if attempt_index.is_multiple_of(2) => self.earlier_holders.clone(),
            _ => Vec::new(),
        };
        let preferred = context.choose_peer(candidates, attempt_index);
        preferred.or_else(|| context.choose_peer(replicas.iter().copied(), attempt_index))
    }

    fn spawn_job(
        &mut self,
        context: &mut Context,
        name: &'static str,
        work: impl FnOnce(&Store) -> Result<SliceJobResult, StoreError> + Send + 'static,
    ) {
        self.phase = Phase::Working;
        let slice = self.slice;
        let work = move |store: &Store| Ok(JobResult::Slice(slice, work(store)?));
        // A recovery replaces the blocks that no disk has, and a later cycle would find their parts.
        let height = self.summary.last_chunk.height;
        context.outbox.spawn_job_after_sync(height, Lane::Maintenance, name, work);
    }
}
