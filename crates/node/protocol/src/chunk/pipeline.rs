//! This node's duties for the chunks of one execution height.

use std::{collections::BTreeMap, sync::Arc};

use basalt_runtime::{BuildError, VerifiedSegment};
use basalt_types::{Block, Feature, ShardId, ValidatorId};
use basalt_witness::{ChunkHeight, Dissemination, Payload};

use super::aggregator::Aggregator;
use super::endorser::ValidatedChunk;
use super::prefetcher::{BuiltSegment, Prefetcher};
use super::preparation::PreparedChunk;
use super::producer::{Producer, Stage};
use super::validation::WitnessValidator;
use super::{ChunkSource, ProposalState, progress::Progress};
use crate::consensus::tally::Aggregation;
use crate::context::{Context, Outbox};
use crate::{Event, HeightMessage, HeightStep, WitnessPart};

/// The result of a job for one chunk.
#[allow(clippy::large_enum_variant, reason = "a Completion boxes it")]
pub(crate) enum ChunkJobResult {
    /// `None` if the state is not that of the parent.
    ChunkBuilt(Option<Result<Box<PreparedChunk>, BuildError>>),
    GrowthEncoded(Vec<Arc<WitnessPart>>),
    SegmentBuilt(Box<BuiltSegment>),
    SegmentVerified {
        index: u8,
        result: Result<Arc<VerifiedSegment>, String>,
    },
    WitnessValidated {
        is_backup: bool,
        result: Result<ValidatedChunk, String>,
    },
    EndorsementsAggregated(Aggregation),
    EvidenceVerified {
        is_certificate: bool,
        is_valid: bool,
    },
}

/// Each map has entries only for the shards that `height` has open.
pub(super) struct ChunkPipeline {
    pub height: ChunkHeight,
    /// Each producer has an aggregator.
    pub producers: BTreeMap<ShardId, Producer>,
    aggregators: BTreeMap<ShardId, Aggregator>,
    pub prefetchers: BTreeMap<ShardId, Prefetcher>,
    /// For the shards that this node stores.
    pub progress: BTreeMap<ShardId, Progress>,
    dissemination: Dissemination,
    witnesses: WitnessValidator,
}

impl ChunkPipeline {
    fn from_height(height: ChunkHeight) -> Self {
        Self {
            height,
            producers: BTreeMap::new(),
            aggregators: BTreeMap::new(),
            prefetchers: BTreeMap::new(),
            progress: BTreeMap::new(),
            dissemination: Dissemination::default(),
            witnesses: WitnessValidator::default(),
        }
    }

    /// Returns the pipeline for the segments of the height after this one, which must be the current
    /// one. There is none if that height may have other rules or validators.
    pub fn predict_next(&self, context: &Context) -> Option<Self> {
        let (duties, next) = (self.height.duties(), self.height.parent.following_duties());
        if !duties.rules().has(Feature::Prefetch)
            || duties.is_switch_height()
            || next.is_switch_height()
            || !Arc::ptr_eq(duties.validators(), next.validators())
        {
            return None;
        }
        let mut pipeline = Self::from_height(self.height.predict_next());
        for shard in context.chain.spec.iter_shards().filter(|_| context.chain.config.prefetch) {
            if Some(next.get_chunk_producer(shard)) == context.chain.validator_id() {
                pipeline.prefetchers.insert(shard, Prefetcher::new(shard));
            }
        }
        Some(pipeline)
    }

    /// Returns the pipeline of the height that is being decided. It continues `predicted`, if that
    /// has its duties.
    pub fn new(context: &Context, predicted: Option<Self>) -> Self {
        let (head, height) = (&context.chain.head, context.chain.build_chunk_height());
        let mut pipeline = match predicted {
            Some(mut pipeline) if Arc::ptr_eq(pipeline.height.duties(), height.duties()) => {
                pipeline.height.set_parent(height);
                pipeline
            }
            _ => Self::from_height(height),
        };
        if let Some(own_id) =
            context.chain.validator_id().filter(|_| !head.duties().is_switch_height())
        {
            for shard in context.chain.spec.iter_shards() {
                let producer = head.duties().get_chunk_producer(shard);
                if producer == own_id {
                    pipeline.add_producer(context, shard);
                } else if head.duties().get_aggregators(shard).contains(&own_id) {
                    pipeline.aggregators.insert(shard, Aggregator::new(shard, producer));
                }
            }
        }
        pipeline
    }

    /// Validates the early deltas of release 0.5.0. The parent has just become final.
    pub fn start_early_validations(&mut self, context: &mut Context) {
        self.witnesses.observe_parent(context, &self.height);
    }

    /// Returns the earliest start of a running validation whose shard has a timely chunk in `block`.
    pub fn find_running_start(&self, block: &Block) -> Option<std::time::Duration> {
        let timely = block.body.chunks.iter().filter(|chunk| chunk.header.delay_blocks == 0);
        timely.filter_map(|chunk| self.witnesses.running.get(&chunk.header.shard)).copied().min()
    }

    pub fn add_producer(&mut self, context: &Context, shard: ShardId) {
        self.producers.insert(shard, Producer::new(&context.timers, shard));
        self.aggregators.insert(shard, Aggregator::new(shard, context.chain.identity().id));
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        message: HeightMessage,
    ) {
        let height = &self.height;
        match message {
            HeightMessage::WitnessPart { part, roles } => {
                let parts = context.run_dissemination(height, |environment| {
                    self.dissemination.handle_part(environment, height, from, &part, &roles)
                });
                if let Some(parts) = parts.flatten() {
                    let (manifest, parts_root) = (part.manifest.clone(), part.parts_root);
                    let payload = Payload { manifest, parts_root, parts };
                    self.witnesses.handle_payload(context, height, payload);
                }
            }
            HeightMessage::RelayPart { part, routes } => {
                context.run_dissemination(height, |environment| {
                    self.dissemination.relay_part(environment, height, from, part, routes)
                });
            }
            HeightMessage::RelayRefusal { payload_id, index } => {
                context.run_dissemination(height, |environment| {
                    self.dissemination.handle_refusal(
                        environment,
                        height,
                        from,
                        (payload_id, index),
                    )
                });
            }
            HeightMessage::PartRequest { payload_id, indexes } => {
                context.run_dissemination(height, |environment| {
                    self.dissemination.handle_request(
                        environment,
                        height,
                        from,
                        payload_id,
                        &indexes,
                    )
                });
            }
            HeightMessage::ChunkAnnouncement { header, witness_bytes } => {
                if let Some(aggregator) = self.aggregators.get_mut(&header.shard) {
                    aggregator.handle_announcement(height, from, *header, witness_bytes);
                }
            }
            HeightMessage::Endorsement { shard, chunk_hash, share } => {
                if let Some(aggregator) = self.aggregators.get_mut(&shard) {
                    aggregator.handle_endorsement(from, chunk_hash, share);
                }
            }
            HeightMessage::ChunkProgress { shard, evidence }
                if height.is_open(shard) && height.duties().may_produce(from, shard) =>
            {
                let progress = self.progress.entry(shard).or_default();
                progress.announcer = Some(from);
                if let Some(chunk) = evidence.filter(|chunk| chunk.header.shard == shard) {
                    progress.handle_evidence(context, height, from, *chunk);
                }
            }
            _ => {}
        }
    }

    /// Returns the chunk whose witness `result` has found valid, if any.
    pub fn finish_job(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        result: ChunkJobResult,
    ) -> Option<ValidatedChunk> {
        let height = &self.height;
        match result {
            ChunkJobResult::ChunkBuilt(result) => {
                self.producers.get_mut(&shard)?.finish_build(&context.timers, result)
            }
            ChunkJobResult::GrowthEncoded(parts) => {
                if let Stage::Sent(sent) = &mut self.producers.get_mut(&shard)?.stage {
                    sent.finish_growth(context, height, &mut self.dissemination, parts);
                }
            }
            ChunkJobResult::SegmentBuilt(built) => {
                let prefetcher = self.prefetchers.get_mut(&shard)?;
                prefetcher.finish_job(context, height, &mut self.dissemination, *built)
            }
            ChunkJobResult::SegmentVerified { index, result } => match result {
                Ok(verified) => self.witnesses.finish_verification(shard, index, verified),
                Err(reason) => {
                    let producer = height.duties().get_chunk_producer(shard);
                    context.ban_peer(producer, format!("invalid segment: {reason}"));
                }
            },
            ChunkJobResult::WitnessValidated { is_backup, result } => match result {
                Ok(validated) => {
                    self.witnesses.running.remove(&shard);
                    context.report_chunk_step(height.height(), shard, HeightStep::WitnessValidated);
                    return Some(validated);
                }
                Err(reason) => {
                    self.witnesses.running.remove(&shard);
                    let producer = height.duties().select_producer(shard, is_backup);
                    context.ban_peer(producer, format!("invalid witness: {reason}"));
                }
            },
            ChunkJobResult::EndorsementsAggregated(output) => {
                self.aggregators.get_mut(&shard)?.finish_aggregation(context, output)
            }
            ChunkJobResult::EvidenceVerified { is_certificate, is_valid } => self
                .progress
                .get_mut(&shard)?
                .finish_verification(context, is_certificate, is_valid),
        }
        None
    }

    /// Performs the duties that need no vote record: those of a relay, member and aggregator.
    pub fn poll(&mut self, context: &mut Context, proposal: &ProposalState) {
        let height = &self.height;
        context
            .run_dissemination(height, |environment| self.dissemination.poll(environment, height));
        for aggregator in self.aggregators.values_mut() {
            aggregator.poll(context, &self.height, proposal);
        }
    }

    /// Advances the chunks that this node has built.
    pub fn poll_producers(
        &mut self,
        context: &mut Context,
        sources: &mut BTreeMap<ShardId, impl ChunkSource>,
        proposal: &ProposalState,
    ) {
        for (shard, producer) in &mut self.producers {
            if let Some(source) = sources.get_mut(shard) {
                producer.poll_prepared(context, &self.height, source, &mut self.dissemination);
            }
            match (&mut producer.stage, self.aggregators.get_mut(shard)) {
                (Stage::Sent(sent), Some(aggregator)) => {
                    sent.poll(context, &self.height, aggregator)
                }
                (Stage::Waiting(Some(sender)), _) => sender.poll(context, proposal),
                _ => {}
            }
        }
    }

    /// Ends the duties for the chunks that the block after the new head may not include.
    pub fn observe_head(&mut self, context: &mut Context) {
        let height = &self.height;
        height.close_shards(|shard| context.chain.is_includable(shard, height.height()));
        for producer in self.producers.values_mut() {
            if let Stage::Sent(sent) = &mut producer.stage {
                sent.send_body(context);
            }
        }
        self.producers.retain(|&shard, producer| {
            height.is_open(shard)
                && !matches!(producer.stage, Stage::Pending(_) | Stage::Waiting(_))
        });
        self.aggregators.retain(|&shard, _| height.is_open(shard));
        self.progress.retain(|&shard, _| height.is_open(shard));
        self.prefetchers.clear();
        self.witnesses.remove_closed_shards(height);
        let head_block =
            context.chain.recent_blocks.back().map(|recent| recent.finalized.block.clone());
        context.run_dissemination(height, |environment| {
            self.dissemination.remove_closed_shards(environment, height, head_block.as_deref())
        });
    }

    /// Reports why `block`, which is of this height, lacks the chunks that this node aggregates.
    pub fn report_omissions(&self, outbox: &mut Outbox, block: &Block) {
        for (&shard, aggregator) in
            self.aggregators.iter().filter(|(shard, _)| block.body.find_chunk(**shard).is_none())
        {
            let producer = self.producers.get(&shard);
            let cause = producer
                .and_then(|producer| producer.omission_cause)
                .unwrap_or(aggregator.get_omission_cause());
            let (height, is_producer) = (block.header.height, producer.is_some());
            if let Some(error) = producer.and_then(|producer| producer.build_error.clone()) {
                outbox.report_event(Event::ChunkBuildFailed { shard, height, error });
            }
            outbox.report_event(Event::ChunkOmitted { shard, height, cause, is_producer });
        }
    }
}
