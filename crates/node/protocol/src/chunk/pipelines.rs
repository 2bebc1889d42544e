//! The pipelines of all heights whose chunks the next block may include, and what connects them.

use std::collections::BTreeMap;
use std::{ops::RangeInclusive, time::Duration};

use basalt_kernel::Timers;
use basalt_types::{Block, Height, IncludedChunk, ShardId, ValidatorId};
use basalt_witness::list_candidate_relays;

use super::ChunkSource;
use super::endorser::{DurableEndorsements, EndorsementWriter};
use super::pipeline::{ChunkJobResult, ChunkPipeline};
use super::planner::{CertificateTime, Observation};
use super::progress::{Decision, EVIDENCE_TIMEOUT_MS};
use super::recipients::{choose_recipients, ping_suspects};
use super::takeover::{ProducerPings, poll_takeover};
use crate::HeightMessage;
use crate::context::{Context, Outbox};

/// Keeps a node that applies many blocks at once from pinging for each of them.
const MIN_PING_INTERVAL_MS: u32 = 400;

/// What the senders of certificates need to know of the block that is being decided.
pub(crate) struct ProposalState {
    /// The rounds whose proposers get certificates.
    pub likely_rounds: RangeInclusive<u32>,
    pub is_received: bool,
}

pub(crate) struct ChunkPipelines {
    current: ChunkPipeline,
    /// Those of earlier heights, oldest first.
    late: Vec<ChunkPipeline>,
    writer: EndorsementWriter,
    next_ping_time: Duration,
    producer_pings: ProducerPings,
}

impl ChunkPipelines {
    pub fn new(context: &Context) -> Self {
        Self {
            current: ChunkPipeline::new(context),
            late: Vec::new(),
            writer: EndorsementWriter::default(),
            next_ping_time: Duration::ZERO,
            producer_pings: ProducerPings::default(),
        }
    }

    fn iter_pipelines(&mut self) -> impl Iterator<Item = &mut ChunkPipeline> {
        self.late.iter_mut().chain([&mut self.current])
    }

    fn find_pipeline(&mut self, height: Height) -> Option<&mut ChunkPipeline> {
        self.iter_pipelines().find(|pipeline| pipeline.height.height() == height)
    }

    /// Handles a message for which [`HeightMessage::is_about_chunk`] holds.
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

    /// Performs the duties of a relay, a committee member and an aggregator.
    pub fn poll(&mut self, context: &mut Context, proposal: &ProposalState) {
        // Recovery restarts the current height.
        self.current.height.start = context.chain.height_start;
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
        self.producer_pings.poll(context, sources.keys().copied());
        let Self { current, late, .. } = self;
        for (&shard, source) in sources.iter_mut() {
            let duties = current.height.duties();
            if duties.find_backup_producer(shard) == context.chain.validator_id()
                && !duties.is_switch_height()
                && !current.producers.contains_key(&shard)
                && poll_takeover(context, duties.get_chunk_producer(shard))
            {
                current.add_producer(context, shard);
            }
            if let Some(producer) = current.producers.get_mut(&shard) {
                producer.poll_build(context, &current.height, source, |context| {
                    poll_earlier_chunks(context, late, shard)
                });
            }
        }
        self.iter_pipelines()
            .for_each(|pipeline| pipeline.poll_producers(context, sources, proposal));
    }

    /// Reports the omissions of `block`, which is of the current height.
    pub fn report_omissions(&self, outbox: &mut Outbox, block: &Block) {
        self.current.report_omissions(outbox, block);
    }

    /// Starts the height after `block`, which has just become the head.
    pub fn observe_block(
        &mut self,
        context: &mut Context,
        sources: &mut BTreeMap<ShardId, impl ChunkSource>,
        block: &Block,
        proposal_received_at: Option<Duration>,
    ) {
        let proposal_delay =
            proposal_received_at.map(|time| time.saturating_sub(self.current.height.start));
        for (&shard, source) in sources.iter_mut() {
            let certificate_time = block
                .body
                .find_chunk(shard)
                .and_then(|chunk| self.measure_certificate(chunk, proposal_received_at));
            let heads = [&*self.current.height.parent, &context.chain.head];
            let mut observation =
                Observation::new(heads, shard, block, proposal_delay, certificate_time);
            let deadline = self.current.height.get_deadline();
            observation.has_timely_certificate = (self.iter_pipelines())
                .filter_map(|pipeline| pipeline.progress.get(&shard)?.get_certificate_time())
                .any(|received_at| received_at < deadline);
            observation.replacement_wait = block
                .body
                .find_chunk(shard)
                .and_then(|chunk| self.find_replacement_wait(&context.timers, chunk));
            source.planner().observe_block(context, observation);
        }
        self.late.push(std::mem::replace(&mut self.current, ChunkPipeline::new(context)));
        self.late.iter_mut().for_each(|pipeline| pipeline.observe_head(context));
        let chain = &context.chain;
        self.late.retain(|late| chain.spec.iter_shards().any(|shard| late.height.is_open(shard)));
        self.send_pings(context, sources);
    }

    /// Returns how long the producer of `chunk` waited at least, if `chunk` replaces an announced one
    /// that missed its own deadline.
    fn find_replacement_wait(&self, timers: &Timers, chunk: &IncludedChunk) -> Option<Duration> {
        let own_height = chunk.header.get_execution_height();
        let earlier = self.late.iter().filter(|late| late.height.height() < own_height);
        let waits = earlier.filter_map(|ChunkPipeline { height, progress, .. }| {
            let progress = progress.get(&chunk.header.shard)?;
            let is_late =
                progress.get_certificate_time().is_none_or(|time| time > height.get_deadline());
            is_late.then(|| EVIDENCE_TIMEOUT_MS * u32::from(height.height().next() == own_height))
        });
        waits.max().map(|wait_ms| timers.scale_ms(wait_ms))
    }

    /// Returns when this node had the certificate of `chunk`, from its producer or in the proposal.
    fn measure_certificate(
        &mut self,
        chunk: &IncludedChunk,
        proposal_received_at: Option<Duration>,
    ) -> Option<CertificateTime> {
        let pipeline = self.find_pipeline(chunk.header.get_execution_height())?;
        let progress = pipeline.progress.get(&chunk.header.shard);
        let [first_third_at, received_at] = progress
            .map(|progress| progress.find_arrival_times(chunk.compute_endorsed_hash()))
            .unwrap_or_default();
        let earliest = received_at.into_iter().chain(proposal_received_at).min()?;
        Some(CertificateTime {
            height_start: pipeline.height.start,
            received_at: earliest,
            first_third_at,
        })
    }

    /// Pings the suspects one height before this node's turn, so that the pings can time out,
    /// and again at its turn, so that those that have returned since get the witness.
    fn send_pings(
        &mut self,
        context: &mut Context,
        sources: &mut BTreeMap<ShardId, impl ChunkSource>,
    ) {
        self.producer_pings.observe_head(context);
        let (head, own_id) = (context.chain.head.clone(), context.chain.validator_id());
        if own_id.is_none() {
            return;
        }
        let is_due = context.timers.has_passed(self.next_ping_time);
        for (&shard, source) in sources {
            let [duties, following] = [head.duties(), head.following_duties()];
            let producer = duties.get_chunk_producer(shard);
            let may_take_over = duties.find_backup_producer(shard) == own_id
                && context.peers.pings.has_pending_ping(producer);
            let has_turn = Some(producer) == own_id || may_take_over;
            if is_due && (has_turn || Some(following.get_chunk_producer(shard)) == own_id) {
                self.next_ping_time = context.timers.compute_deadline(MIN_PING_INTERVAL_MS);
                ping_suspects(context, if has_turn { duties } else { following }, shard);
            }
            if has_turn && !context.timers.has_passed(self.current.height.start) {
                let members = choose_recipients(context, shard).members;
                let payload_bytes = source.planner().plan().expected_bytes;
                let (config, height) =
                    (context.chain.config.get_dissemination(), &self.current.height);
                let turn = (shard, context.chain.identity().id);
                for relay in list_candidate_relays(&config, height, turn, payload_bytes, &members) {
                    context.send_ping(relay);
                }
            }
        }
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
