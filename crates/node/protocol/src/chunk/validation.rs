//! Validating the witnesses of this node's committees, and the segments that precede them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use basalt_kernel::HeightJob;
use basalt_runtime::VerifiedSegment;
use basalt_types::{Hash, ShardId};
use basalt_witness::{ChunkHeight, Payload, Segment, hash_segment_roots, validate_payload};

use super::{ChunkJobResult, endorser::ValidatedChunk};
use crate::context::{Context, job::JobResult};
use crate::{Lane, Manifest, PayloadFormat};

/// Execution takes this fraction of a validation's time, and signatures take the rest.
const EXECUTION_COST_DIVISOR: usize = 3;

/// The payloads of a chunk whose validation has not started.
#[derive(Default)]
struct PendingChunk {
    /// Each with its `parts_root`.
    segments: BTreeMap<u8, (Hash, Segment)>,
    delta: Option<Payload>,
    /// A delta of release 0.5.0 on a proposal, until the parent block is final.
    early_delta: Option<Payload>,
    /// The jobs for the segments expire when this is dropped.
    job_token: Arc<()>,
}

/// Validates one witness of each producer of one height.
#[derive(Default)]
pub(super) struct WitnessValidator {
    /// Each shard, and whether the witness is its backup producer's.
    started: BTreeSet<(ShardId, bool)>,
    /// When the validation of each shard started, until it ends.
    pub running: BTreeMap<ShardId, std::time::Duration>,
    pending: BTreeMap<ShardId, PendingChunk>,
}

fn count_signature_cost(payload: &Payload) -> usize {
    let byte_count = payload.manifest.layout.witness_bytes as usize;
    byte_count - byte_count / EXECUTION_COST_DIVISOR
}

impl WitnessValidator {
    /// Starts the work that `payload` makes possible.
    pub fn handle_payload(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        payload: Payload,
    ) {
        let Manifest { shard, is_backup, format, layout, .. } = payload.manifest;
        if self.started.contains(&(shard, is_backup)) {
            return;
        }
        let pending = self.pending.entry(shard).or_default();
        match format {
            PayloadFormat::Witness => {
                let input_bytes = layout.witness_bytes as usize;
                return self.start_validation(context, height, payload, Vec::new(), input_bytes);
            }
            PayloadFormat::Delta(header) if header.proposed_parent.is_some() => {
                pending.early_delta = Some(payload)
            }
            PayloadFormat::Delta(_) => pending.delta = Some(payload),
            PayloadFormat::Segment(index) => {
                pending.start_verification(context, height, index, payload.clone());
                pending.segments.insert(index, (payload.parts_root, Segment::Received(payload)));
            }
        }
        self.start_delta(context, height, shard);
    }

    /// Starts the validations that have waited for the parent of `height`, which is now final.
    pub fn observe_parent(&mut self, context: &mut Context, height: &ChunkHeight) {
        for shard in Vec::from_iter(self.pending.keys().copied()) {
            self.start_delta(context, height, shard);
        }
    }

    fn start_delta(&mut self, context: &mut Context, height: &ChunkHeight, shard: ShardId) {
        let parent = &height.parent;
        let Some(pending) = self.pending.get_mut(&shard).filter(|_| height.is_parent_final())
        else {
            return;
        };
        if let Some(early) = pending.early_delta.take()
            && let PayloadFormat::Delta(header) = early.manifest.format
            && header.proposed_parent == Some(parent.hash())
            && parent.state().check_replication(parent.spec(), shard).is_ok()
        {
            pending.delta = Some(early);
        }
        if let Some((delta, segments, input_bytes)) = pending.take_delta() {
            self.start_validation(context, height, delta, segments, input_bytes);
        }
    }

    pub fn finish_verification(
        &mut self,
        shard: ShardId,
        index: u8,
        verified: Arc<VerifiedSegment>,
    ) {
        let pending = self.pending.get_mut(&shard);
        if let Some((_, segment)) = pending.and_then(|pending| pending.segments.get_mut(&index)) {
            *segment = Segment::Verified(verified);
        }
    }

    pub fn remove_closed_shards(&mut self, height: &ChunkHeight) {
        self.pending.retain(|&shard, _| height.is_open(shard));
    }

    fn start_validation(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        payload: Payload,
        segments: Vec<Segment>,
        input_bytes: usize,
    ) {
        let Manifest { shard, is_backup, .. } = payload.manifest;
        self.started.insert((shard, is_backup));
        let started_at = context.timers.now();
        self.running.insert(shard, started_at);
        if !is_backup {
            self.pending.remove(&shard);
        }
        let deadline = height.get_expiry();
        let job =
            HeightJob { lane: Lane::Validation, name: "validate_witness", input_bytes, deadline };
        let (chunk_context, identity) =
            (height.parent.get_chunk_context(), context.chain.identity().clone());
        context.spawn_chunk_job(height, shard, job, move || {
            let result = validate_payload(&chunk_context, &payload, segments)
                .map(|chunk| ValidatedChunk::endorse(&identity, chunk, is_backup, started_at))
                .map_err(|error| error.to_string());
            Some(ChunkJobResult::WitnessValidated { is_backup, result })
        });
    }
}

impl PendingChunk {
    /// The job has a low priority, because a validation does not wait for it but repeats it.
    fn start_verification(
        &self,
        context: &mut Context,
        height: &ChunkHeight,
        index: u8,
        payload: Payload,
    ) {
        let job = HeightJob {
            lane: Lane::Prefetch,
            name: "verify_segment",
            input_bytes: count_signature_cost(&payload),
            deadline: height.get_expiry(),
        };
        let (spec, token) = (context.chain.spec.clone(), Arc::downgrade(&self.job_token));
        let work = move || {
            let result = payload.verify_segment(&spec).map_err(|error| error.to_string());
            let Manifest { height, shard, .. } = payload.manifest;
            Some(JobResult::Chunk(height, shard, ChunkJobResult::SegmentVerified { index, result }))
        };
        context.outbox.spawn_expiring_job(job, move || token.strong_count() == 0, work);
    }

    /// Returns the delta, its segments and the cost of its validation, once all have arrived. Other
    /// segments than those of its header prove no fault, and leave the chunk without this member.
    fn take_delta(&mut self) -> Option<(Payload, Vec<Segment>, usize)> {
        let PayloadFormat::Delta(header) = self.delta.as_ref()?.manifest.format else {
            return None;
        };
        let segments = (0..header.segment_count).map(|index| self.segments.get(&index));
        let segments = segments.collect::<Option<Vec<_>>>()?;
        if hash_segment_roots(segments.iter().map(|(root, _)| *root)) != header.segments_hash {
            return None;
        }
        let delta = self.delta.take()?;
        let mut input_bytes = header.witness_bytes as usize / EXECUTION_COST_DIVISOR
            + delta.manifest.layout.witness_bytes as usize;
        let segments = Vec::from_iter(segments.into_iter().map(|(_, segment)| segment.clone()));
        for segment in &segments {
            if let Segment::Received(payload) = segment {
                input_bytes += count_signature_cost(payload);
            }
        }
        Some((delta, segments, input_bytes))
    }
}
