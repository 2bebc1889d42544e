//! The pipelines of all heights whose chunks the next block may include, and what connects them.

use std::collections::BTreeMap;
use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_types::{Block, ChunkHeader, Height, ShardId, ValidatorId};

use super::ChunkSource;
use super::endorser::{DurableEndorsements, EndorsementWriter};
use super::pipeline::{ChunkJobResult, ChunkPipeline};
use super::planner::Observation;
use super::progress::{Decision, Progress};
use super::recipients::list_suspects;
use super::turn_probes::{TurnProbes, should_take_over};
use crate::HeightMessage;
use crate::context::{Context, Outbox};

/// What the senders of certificates need to know of the block that is being decided.
pub(crate) struct ProposalState {
    /// The rounds whose proposers get certificates.
    pub likely_rounds: RangeInclusive<u32>,
    pub is_received: bool,
    /// The latest one that extends the head.
    pub latest: Option<Proposal>,
}

/// A block that may become final. Its signatures need not be verified, because a false one wastes no
/// more than a valid one that fails.
#[derive(Clone)]
pub(crate) struct Proposal {
    pub block: Arc<Block>,
    pub received_at: Duration,
}

pub(crate) struct ChunkPipelines {
    current: ChunkPipeline,
    /// It has only segments, and the early deltas of release 0.5.0.
    next: Option<ChunkPipeline>,
    /// Those of earlier heights, oldest first.
    late: Vec<ChunkPipeline>,
    /// The latest one of the current height.
    proposal: Option<Proposal>,
    writer: EndorsementWriter,
    probes: TurnProbes,
}

impl ChunkPipelines {
    pub fn new(context: &Context) -> Self {
        let current = ChunkPipeline::new(context, None);
        Self {
            next: current.predict_next(context),
            current,
            late: Vec::new(),
            proposal: None,
            writer: EndorsementWriter::default(),
            probes: TurnProbes::default(),
        }
    }

    fn iter_pipelines(&mut self) -> impl Iterator<Item = &mut ChunkPipeline> {
        self.late.iter_mut().chain([&mut self.current]).chain(&mut self.next)
    }

    fn find_pipeline(&mut self, height: Height) -> Option<&mut ChunkPipeline> {
        self.iter_pipelines().find(|pipeline| pipeline.height.height() == height)
    }

    /// Handles a message for which [`HeightMessage::is_about_chunk`] holds. Above the current
    /// height [`HeightMessage::may_precede_parent`] must hold too.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        height: Height,
        message: HeightMessage,
    ) {
        if let Some(pipeline) = self.find_pipeline(height) {
            pipeline.handle_message(context, from, message);
        }
    }

    pub fn finish_job(
        &mut self,
        context: &mut Context,
        (height, shard): (Height, ShardId),
        result: ChunkJobResult,
    ) {
        let pipeline = self.find_pipeline(height).filter(|pipeline| pipeline.height.is_open(shard));
        if let Some(chunk) =
            pipeline.and_then(|pipeline| pipeline.finish_job(context, shard, result))
        {
            self.writer.queue_chunk(chunk);
        }
    }

    pub fn finish_write(&mut self, context: &mut Context, endorsements: DurableEndorsements) {
        self.writer.finish_write(context, endorsements);
    }

    pub fn build_speed_report(&self) -> crate::SpeedReport {
        self.writer.latency.build_report()
    }

    /// Performs the duties of a relay, a committee member and an aggregator.
    pub fn poll(&mut self, context: &mut Context, proposal: &ProposalState) {
        // Recovery restarts the current height.
        self.current.height.start = context.chain.height_start;
        if let Some(next) = &mut self.next {
            next.height.start = context.chain.height_start + context.timers.scale_ms(1000);
        }
        self.writer.poll(context);
        self.iter_pipelines().for_each(|pipeline| pipeline.poll(context, proposal));
    }

    /// Performs this node's turns as a producer and as a backup.
    pub fn poll_producers(
        &mut self,
        context: &mut Context,
        sources: &mut BTreeMap<ShardId, impl ChunkSource>,
        proposal: &ProposalState,
    ) {
        self.probes.poll(context, sources);
        proposal.latest.iter().for_each(|latest| self.observe_proposal(context, sources, latest));
        let Self { current, late, .. } = self;
        for (&shard, source) in sources.iter_mut() {
            if !current.producers.contains_key(&shard)
                && should_take_over(context, current.height.duties(), shard)
            {
                current.add_producer(context, shard);
            }
            if let Some(producer) = current.producers.get_mut(&shard) {
                let prefetcher = current.prefetchers.get_mut(&shard);
                let is_served = context.chain.is_shard_served(shard, source.find_oldest_arrival());
                producer.poll_build(context, &current.height, source, prefetcher, |context| {
                    poll_earlier_chunks(context, late, shard, is_served)
                });
            }
        }
        for (&shard, source) in sources.iter_mut() {
            self.poll_prefetchers(context, shard, source);
        }
        self.iter_pipelines()
            .for_each(|pipeline| pipeline.poll_producers(context, sources, proposal));
    }

    /// Sends the segments of this node's next chunk of `shard`, if it will probably be built.
    fn poll_prefetchers(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        source: &mut impl ChunkSource,
    ) {
        let is_early = source.planner().plan().starts_segments_early && self.proposal.is_none();
        let is_predictable = (source.find_prepared_header()).is_some_and(|one| {
            self.expects_chunk(one) || is_early && one.height == self.current.height.height()
        });
        let Self { current, next, late, .. } = self;
        if let Some(prefetcher) = current.prefetchers.get_mut(&shard)
            && late.iter().all(|pipeline| !pipeline.progress.contains_key(&shard))
        {
            prefetcher.poll(context, &current.height, source);
        }
        if let Some(next) = next.as_mut().filter(|_| is_predictable)
            && let Some(prefetcher) = next.prefetchers.get_mut(&shard)
        {
            prefetcher.poll(context, &next.height, source);
        }
    }

    /// Returns whether the current block will probably include the `prepared` chunk.
    fn expects_chunk(&self, prepared: &ChunkHeader) -> bool {
        if let Some(proposal) = &self.proposal {
            let proposed = proposal.block.body.find_chunk(prepared.shard);
            return proposed.is_some_and(|chunk| chunk.header.state_root == prepared.state_root);
        }
        let mut pipelines = self.late.iter().chain([&self.current]);
        let pipeline = pipelines.find(|pipeline| pipeline.height.height() == prepared.height);
        let progress = pipeline.and_then(|pipeline| pipeline.progress.get(&prepared.shard));
        let certified_at = progress.and_then(Progress::get_certificate_time);
        certified_at.is_some_and(|time| time < self.current.height.get_deadline())
    }

    /// Passes a new proposal to the shards whose next chunk this node produces.
    fn observe_proposal(
        &mut self,
        context: &Context,
        sources: &mut BTreeMap<ShardId, impl ChunkSource>,
        proposal: &Proposal,
    ) {
        if self.proposal.as_ref().is_none_or(|known| !Arc::ptr_eq(&known.block, &proposal.block)) {
            for shard in self.next.iter().flat_map(|next| next.prefetchers.keys()) {
                sources
                    .get_mut(shard)
                    .into_iter()
                    .for_each(|source| source.observe_proposal(&context.chain, proposal));
            }
        }
        self.proposal = Some(proposal.clone());
    }

    /// Reports the omissions of `block`, which is of the current height.
    pub fn report_omissions(&self, outbox: &mut Outbox, block: &Block) {
        self.current.report_omissions(outbox, block);
    }

    /// See [`ChunkPipeline::find_running_start`]. `block` must be of the current height.
    pub fn find_running_start(&self, block: &Block) -> Option<std::time::Duration> {
        self.current.find_running_start(block)
    }

    /// Starts the height after `block`, which has just become the head.
    pub fn observe_block(
        &mut self,
        context: &mut Context,
        sources: &mut BTreeMap<ShardId, impl ChunkSource>,
        block: &Block,
    ) {
        self.proposal = None;
        for (&shard, source) in sources.iter_mut() {
            let heads = [&*self.current.height.parent, &context.chain.head];
            let mut observation = Observation::new(heads, shard, block);
            observation.reported_latency = block.body.find_chunk(shard).and_then(|chunk| {
                let pipeline = self.find_pipeline(chunk.header.get_execution_height())?;
                pipeline.progress.get(&shard)?.find_latency(chunk.compute_endorsed_hash())
            });
            if let Some(chunk) = block.body.find_chunk(shard) {
                let duties =
                    self.current.height.parent.find_duties(chunk.header.get_execution_height());
                observation.is_producer_late = duties.is_some_and(|duties| {
                    list_suspects(&context.chain).contains(&duties.get_chunk_producer(shard))
                });
                // A shard builds once a block has included its previous chunk.
                let mut blocks = context.chain.recent_blocks.iter().rev();
                let parent = blocks.nth(1 + usize::from(chunk.header.delay_blocks));
                let builder_count =
                    parent.map_or(usize::MAX, |recent| recent.finalized.block.body.chunks.len());
                observation.builder_ratio =
                    block.body.chunks.len() as f64 / builder_count.max(1) as f64;
            }
            let deadline = self.current.height.get_deadline();
            observation.has_timely_certificate = (self.iter_pipelines())
                .filter_map(|pipeline| pipeline.progress.get(&shard)?.get_certificate_time())
                .any(|received_at| received_at < deadline);
            source.planner().observe_block(context, observation);
        }
        let mut current = ChunkPipeline::new(context, self.next.take());
        current.start_early_validations(context);
        self.next = current.predict_next(context);
        self.late.push(std::mem::replace(&mut self.current, current));
        self.late.iter_mut().for_each(|pipeline| pipeline.observe_head(context));
        let chain = &context.chain;
        self.late.retain(|late| chain.spec.iter_shards().any(|shard| late.height.is_open(shard)));
        self.probes.observe_head(context);
    }
}

/// Returns what the current producer of `shard` does about the chunks in `pipelines`.
fn poll_earlier_chunks(
    context: &mut Context,
    pipelines: &mut [ChunkPipeline],
    shard: ShardId,
    is_served: bool,
) -> Decision {
    let mut decision = Decision::Build;
    for ChunkPipeline { height, progress, .. } in pipelines {
        match progress
            .get_mut(&shard)
            .map(|progress| progress.poll_decision(context, height, shard, is_served))
        {
            None | Some(Decision::Build) => {}
            Some(Decision::Compete) => decision = Decision::Compete,
            Some(decision) => return decision,
        }
    }
    decision
}
