//! The pipelines of all heights whose chunks the next block may include, and what connects them.

use std::collections::BTreeMap;
use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_types::{Block, Height, ShardId, ValidatorId};

use super::ChunkSource;
use super::endorser::{DurableEndorsements, EndorsementWriter};
use super::pipeline::{ChunkJobResult, ChunkPipeline};
use super::planner::Observation;
use super::progress::Decision;
use super::recipients::list_suspects;
use super::turn_probes::{TurnProbes, should_take_over};
use crate::HeightMessage;
use crate::context::{Context, Outbox};

/// The time after which most members have the payloads that closed their chunks.
const DELTA_TRANSFER_MS: u32 = 240;

/// What the senders of certificates need to know of the block that is being decided.
pub(crate) struct ProposalState {
    /// The rounds whose proposers get certificates.
    pub likely_rounds: RangeInclusive<u32>,
    pub is_received: bool,
}

pub(crate) struct ChunkPipelines {
    current: ChunkPipeline,
    /// It has only segments.
    next: Option<ChunkPipeline>,
    /// Those of earlier heights, oldest first.
    late: Vec<ChunkPipeline>,
    /// The latest verified proposal of the current height, and when it arrived.
    proposed_block: Option<(Arc<Block>, Duration)>,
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
            proposed_block: None,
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
    /// height it must be about a segment.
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
        let Self { current, late, .. } = self;
        for (&shard, source) in sources.iter_mut() {
            if !current.producers.contains_key(&shard)
                && should_take_over(context, current.height.duties(), shard)
            {
                current.add_producer(context, shard);
            }
            if let Some(producer) = current.producers.get_mut(&shard) {
                let prefetcher = current.prefetchers.get_mut(&shard);
                producer.poll_build(context, &current.height, source, prefetcher, |context| {
                    poll_earlier_chunks(context, late, shard)
                });
            }
        }
        for (&shard, source) in sources.iter_mut() {
            self.poll_prefetchers(context, shard, source, proposal);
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
        proposal: &ProposalState,
    ) {
        let Self { current, next, late, proposed_block, .. } = self;
        if let Some(prefetcher) = current.prefetchers.get_mut(&shard)
            && late.iter().all(|pipeline| !pipeline.progress.contains_key(&shard))
        {
            prefetcher.poll(context, &current.height, source, Duration::ZERO);
        }
        if let Some(ChunkPipeline { height, prefetchers, .. }) = next
            && let Some(prefetcher) = prefetchers.get_mut(&shard)
            && let Some(prepared) = source.find_prepared_header()
            && match proposed_block {
                Some((block, _)) => (block.body.find_chunk(shard))
                    .is_some_and(|proposed| proposed.header.state_root == prepared.state_root),
                None => {
                    prepared.height == current.height.height()
                        && current.expects_chunk(context, shard)
                }
            }
        {
            let start_time = if proposed_block.is_some() {
                Duration::ZERO
            } else if current.is_parent_late {
                let send_time =
                    current.height.start.saturating_sub(source.planner().plan().lead_time);
                send_time + context.timers.scale_ms(DELTA_TRANSFER_MS)
            } else if proposal.is_received {
                return;
            } else {
                current.height.get_midpoint()
            };
            prefetcher.poll(context, height, source, start_time);
        }
    }

    /// Takes note of `block`, a proposal whose certificates are verified.
    pub fn observe_proposal(&mut self, block: Arc<Block>, received_at: Duration) {
        self.proposed_block = Some((block, received_at));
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
        let midpoint = self.current.height.get_midpoint();
        let mut current = ChunkPipeline::new(context, self.next.take());
        current.is_parent_late =
            self.proposed_block.take().is_some_and(|(_, time)| time > midpoint);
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
) -> Decision {
    let mut decision = Decision::Build;
    for ChunkPipeline { height, progress, .. } in pipelines {
        match progress
            .get_mut(&shard)
            .map(|progress| progress.poll_decision(context, height, shard))
        {
            None | Some(Decision::Build) => {}
            Some(Decision::Compete) => decision = Decision::Compete,
            Some(decision) => return decision,
        }
    }
    decision
}
