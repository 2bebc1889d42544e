//! Validating the witnesses of this node's committees, and the segments that precede them.
//!
//! An early payload is validated on the proposal that it names. The result takes effect only if that
//! proposal becomes final, so a member endorses, stores and bans exactly as it would after finality.
//! Otherwise it validates the producer's next payload, and so at most two for each height.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use basalt_chain::ChainHead;
use basalt_kernel::HeightJob;
use basalt_runtime::VerifiedSegment;
use basalt_types::{Hash, ShardId};
use basalt_witness::{
    ChunkHeight, DeltaHeader, Payload, Segment, hash_segment_roots, validate_payload,
};

use super::{ChunkJobResult, endorser::ValidatedChunk};
use crate::context::{Context, job::JobResult};
use crate::{HeightStep, Lane, Manifest, PayloadFormat};

/// Execution takes this fraction of a validation's time, and signatures take the rest.
const EXECUTION_COST_DIVISOR: usize = 3;

/// The payloads of a chunk whose validation has not started.
#[derive(Default)]
struct PendingChunk {
    /// Each with its `parts_root`.
    segments: BTreeMap<u8, (Hash, Segment)>,
    delta: Option<Payload>,
    /// A delta or a witness on a proposal, until this node has that proposal.
    early_payload: Option<Payload>,
    /// The jobs for the segments expire when this is dropped.
    job_token: Arc<()>,
}

/// The outcome of one validation.
pub(crate) struct Validation {
    parent_hash: Hash,
    pub(super) is_backup: bool,
    pub(super) result: Result<ValidatedChunk, String>,
}

/// Validates one witness of each producer of one height.
#[derive(Default)]
pub(super) struct WitnessValidator {
    /// Each shard, and whether the witness is its backup producer's.
    started: BTreeSet<(ShardId, bool)>,
    /// When the validation of each shard started, until it ends.
    pub running: BTreeMap<ShardId, Duration>,
    pending: BTreeMap<ShardId, PendingChunk>,
    /// The state after the latest proposal, until the parent block is final.
    proposed_parent: Option<Arc<ChainHead>>,
    /// The proposal of each validation that has started before then.
    early_parents: BTreeMap<ShardId, Hash>,
    /// Those that have also ended, with the time.
    early_results: BTreeMap<ShardId, (Validation, Duration)>,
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
        let Manifest { shard, is_backup, format, .. } = payload.manifest;
        if self.started.contains(&(shard, is_backup)) {
            return;
        }
        let pending = self.pending.entry(shard).or_default();
        match format {
            PayloadFormat::Witness => {
                let input = ValidationInput::from_witness(payload);
                return self.start_validation(context, (height, &height.parent), input);
            }
            PayloadFormat::EarlyWitness(_)
            | PayloadFormat::Delta(DeltaHeader { proposed_parent: Some(_), .. }) => {
                pending.early_payload = Some(payload)
            }
            PayloadFormat::Delta(_) => pending.delta = Some(payload),
            PayloadFormat::Segment(index) => {
                pending.start_verification(context, height, index, payload.clone());
                pending.segments.insert(index, (payload.parts_root, Segment::Received(payload)));
            }
        }
        self.start_pending(context, height, shard);
    }

    /// Starts the validations that have waited for the proposal that leads to `head`.
    pub fn observe_proposal(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        head: &Arc<ChainHead>,
    ) {
        if Arc::ptr_eq(head.duties(), height.duties())
            && self.proposed_parent.as_ref().is_none_or(|known| known.hash() != head.hash())
        {
            self.proposed_parent = Some(head.clone());
            self.start_all_pending(context, height);
        }
    }

    /// Starts the validations that have waited for the parent of `height`, which is now final. Returns
    /// those that have ended on its proposal.
    pub fn observe_parent(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
    ) -> Vec<(ShardId, Validation)> {
        self.proposed_parent = None;
        for (shard, parent_hash) in std::mem::take(&mut self.early_parents) {
            if parent_hash == height.parent.hash() {
                self.pending.remove(&shard);
            } else {
                self.started.remove(&(shard, false));
                self.running.remove(&shard);
                self.early_results.remove(&shard);
            }
        }
        self.start_all_pending(context, height);
        let results = std::mem::take(&mut self.early_results).into_iter();
        let results = results.map(|(shard, (mut validation, ended_at))| {
            if let Ok(chunk) = &mut validation.result {
                chunk.exclude_wait(context.timers.now() - ended_at);
            }
            (shard, validation)
        });
        results.collect()
    }

    /// Returns `validation` if its parent is the final one, and keeps it while that is undecided.
    pub fn finish_validation(
        &mut self,
        context: &mut Context,
        (height, shard): (&ChunkHeight, ShardId),
        validation: Validation,
    ) -> Option<Validation> {
        if height.is_parent_final() && validation.parent_hash != height.parent.hash() {
            return None;
        }
        self.running.remove(&shard);
        if validation.result.is_ok() {
            context.report_chunk_step(height.height(), shard, HeightStep::WitnessValidated);
        }
        if height.is_parent_final() {
            return Some(validation);
        }
        self.early_results.insert(shard, (validation, context.timers.now()));
        None
    }

    fn start_all_pending(&mut self, context: &mut Context, height: &ChunkHeight) {
        for shard in Vec::from_iter(self.pending.keys().copied()) {
            self.start_pending(context, height, shard);
        }
    }

    fn start_pending(&mut self, context: &mut Context, height: &ChunkHeight, shard: ShardId) {
        let final_parent = height.is_parent_final().then_some(&height.parent);
        let (Some(parent), Some(pending)) =
            (final_parent.or(self.proposed_parent.as_ref()).cloned(), self.pending.get_mut(&shard))
        else {
            return;
        };
        if !self.started.contains(&(shard, false))
            && let Some(input) = pending.take_input(&parent, shard)
        {
            self.start_validation(context, (height, &parent), input);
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
        (height, parent): (&ChunkHeight, &ChainHead),
        ValidationInput { payload, segments, input_bytes }: ValidationInput,
    ) {
        let Manifest { shard, is_backup, .. } = payload.manifest;
        let parent_hash = parent.hash();
        self.started.insert((shard, is_backup));
        let started_at = context.timers.now();
        self.running.insert(shard, started_at);
        if !height.is_parent_final() {
            // The segments stay for the chunk that replaces this one if the proposal fails.
            self.early_parents.insert(shard, parent_hash);
            self.pending.entry(shard).or_default().job_token = Arc::default();
        } else if !is_backup {
            self.pending.remove(&shard);
        }
        let deadline = height.get_expiry();
        let job =
            HeightJob { lane: Lane::Validation, name: "validate_witness", input_bytes, deadline };
        let (chunk_context, identity) =
            (parent.get_chunk_context(), context.chain.identity().clone());
        context.spawn_chunk_job(height, shard, job, move || {
            let result = validate_payload(&chunk_context, &payload, segments)
                .map(|chunk| ValidatedChunk::endorse(&identity, chunk, is_backup, started_at))
                .map_err(|error| error.to_string());
            Some(ChunkJobResult::WitnessValidated(Validation { parent_hash, is_backup, result }))
        });
    }
}

/// A payload with all that its validation needs besides the parent.
struct ValidationInput {
    payload: Payload,
    segments: Vec<Segment>,
    /// The cost of the validation.
    input_bytes: usize,
}

impl ValidationInput {
    fn from_witness(payload: Payload) -> Self {
        let input_bytes = payload.manifest.layout.witness_bytes as usize;
        Self { payload, segments: Vec::new(), input_bytes }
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

    /// Returns the payload whose chunk follows `parent`, once its segments have arrived.
    fn take_input(&mut self, parent: &ChainHead, shard: ShardId) -> Option<ValidationInput> {
        let is_early = self.early_payload.as_ref().is_some_and(|early| {
            early.manifest.format.find_proposed_parent() == Some(parent.hash())
                && parent.state().check_replication(parent.spec(), shard).is_ok()
        });
        let slot = if is_early { &mut self.early_payload } else { &mut self.delta };
        let PayloadFormat::Delta(header) = slot.as_ref()?.manifest.format else {
            return slot.take().map(ValidationInput::from_witness);
        };
        let segments = (0..header.segment_count).map(|index| self.segments.get(&index));
        let segments = segments.collect::<Option<Vec<_>>>()?;
        // Other segments prove no fault, and leave the chunk without this member.
        if hash_segment_roots(segments.iter().map(|(root, _)| *root)) != header.segments_hash {
            return None;
        }
        let payload = slot.take()?;
        let mut input_bytes = header.witness_bytes as usize / EXECUTION_COST_DIVISOR
            + payload.manifest.layout.witness_bytes as usize;
        let segments = Vec::from_iter(segments.into_iter().map(|(_, segment)| segment.clone()));
        for segment in &segments {
            if let Segment::Received(payload) = segment {
                input_bytes += count_signature_cost(payload);
            }
        }
        Some(ValidationInput { payload, segments, input_bytes })
    }
}
