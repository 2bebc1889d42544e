//! Chooses the size and the send time of a shard's next chunk.
//!
//! Each replica plans for itself, from the counts in finalized headers and from the latency that each
//! producer reports for its chunk. A faulty producer could as well cause the latency that it reports,
//! and one chunk has a bounded effect on the [`budget`].
//!
//! Sizes are in *operations*, which are transactions and applied credits.
//!
//! A chunk is built to a size in bytes. The bytes of an operation are the median of three values: those
//! of this node's latest chunk, and those that blocks report for the shard's latest two. The first alone
//! is many turns old, so all shards would overshoot whenever operations become cheaper. Nobody verifies
//! the reports, but one false report moves the median no further than to one of the true values.
//!
//! The budget aims at a certificate 1,250 ms into the height, or 1,100 ms in a loaded network unless the
//! shard is hot. A chunk's queueing time is scaled up if more shards build the next chunks than built
//! beside it. If the network has one region and only this shard is late, the target is 420 ms from sending
//! until another shard is late or slower. Without wide-area delays the second cycle carries no more.
//!
//! The lead costs no latency while all shards have the same one and no certificate precedes its height,
//! because it also brings the block forward. It leaves more time to slow chunks, but a block then waits
//! longer for a missing one. Each decrease lengthens the time between two chunks, so the lead stays
//! constant while certificates are on target.
//!
//! - The block's 90th percentile certificate arrived over 250 ms into the height: Longer by half of
//!   the excess. A late chunk counts as at the timeout.
//! - It arrived within 100 ms: Shorter by the difference.
//! - The shard's chunk was late or is missing: `protocol.max_lead_ms`.
//! - The shard is hot: What its own certificates need on average to arrive 250 ms into the height.
//!
//! A chunk is never sent before its parent is final and applied. An earlier one gains nothing (`journal/early-chunks.md`).

mod budget;
mod relative_load;
#[cfg(test)]
mod tests;

use std::time::Duration;

use basalt_chain::ChainHead;
use basalt_kernel::Timers;
use basalt_types::{Block, BlockBody, IncludedChunk, MAX_INCLUSION_DELAY_BLOCKS, ShardId};

use self::{budget::Budget, relative_load::RelativeLoad};
use crate::ProtocolConfig;
use crate::context::Context;

/// A full chunk should be certified this long after the start of its height.
const CERTIFICATE_TARGET_MS: u32 = 1250;
/// The same while many shards miss blocks. Slow members then lag further than the load latency shows.
const LOADED_TARGET_MS: u32 = 1100;
/// The network counts as congested for this many blocks after one that shows load.
const CONGESTION_MEMORY_BLOCKS: u8 = 8;
/// A longer time between two blocks is a halt.
const MIN_HALT_MS: u32 = 5000;
/// The time from sending to the certificate that a shard aims at while it stays in the one-block cycle.
const SHORT_CYCLE_LATENCY_MS: u32 = 420;
/// The ratio of a timely chunk whose producer has reported no latency. That of a late one is 1.
const TIMELY_RATIO: f64 = 2.0;
/// A block shows load if it lacks more other shards than their number divided by this.
const LOADED_DIVISOR: usize = 8;
/// A chunk that competes with an announced one has the budget divided by this.
pub(super) const COMPETING_BUDGET_DIVISOR: usize = 2;
/// The budget of a hot shard is measured with segments. Without them, a larger payload would miss the
/// second block too.
const MAX_CLOSING_BYTES: usize = (8 << 20) / 3;
/// The witness bytes of an operation until this node has built a chunk of `MIN_SAMPLE_OPERATIONS`.
const INITIAL_OPERATION_BYTES: f64 = 300.0;
const MIN_SAMPLE_OPERATIONS: usize = 16;
/// A reported size of an operation counts as within this factor of this node's own measurement.
const MAX_REPORTED_BYTES_FACTOR: f64 = 2.0;
const EMPTY_WITNESS_BYTES: usize = 512;

/// The lead of a node that has just started.
const BASE_LEAD_MS: u32 = 200;
/// A lead on target moves this share of the way to that one, so that all nodes converge on one value.
const LEAD_CONVERGENCE_GAIN: f64 = 0.03;
/// The range of times after the start of their height at which certificates should arrive.
const LEAD_TARGETS_MS: [u32; 2] = [100, 250];
/// Certificates that arrive by this time into their height leave room for early segments.
const EARLY_SEGMENT_MARGIN_MS: u32 = 400;
/// The weight of one chunk in the latency that a hot shard's lead follows.
const LATENCY_WEIGHT: f64 = 0.4;
/// A single hot or slow shard does not move this percentile of a block's certificate times.
const CERTIFICATE_PERCENTILE: usize = 90;

const BUILD_MS_PER_MEGABYTE: u32 = 40;
const MIN_REPAIR_DELAY_MS: u32 = 30;
/// A witness that exceeds the expected size adds this much for each `part_bytes`, up to the maximum.
const REPAIR_DELAY_MS_PER_EXCESS_PART: usize = 25;
const MAX_EXCESS_REPAIR_DELAY_MS: usize = 100;
/// The part of a certificate's latency that is not spent in queues.
const FIXED_LATENCY_MS: u32 = 240;

/// The size and timing of one chunk.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Plan {
    pub byte_budget: usize,
    /// The limit for the part of the witness that no segment has, or `None` if that is `byte_budget`.
    pub(super) max_closing_bytes: Option<usize>,
    /// How long before the start of the height the chunk is sent.
    pub lead_time: Duration,
    /// The factor by which the latest chunk's latency could grow in the one-block cycle.
    pub timely_ratio: f64,
    /// Whether many shards have recently missed blocks, and this one is not hot.
    pub(super) is_congested: bool,
    /// Whether segments start before the previous chunk's certificate. A hot shard needs the whole
    /// block for them. But a late chunk wastes them, so the latest certificates must show spare capacity.
    pub(super) starts_segments_early: bool,
    pub(super) expected_bytes: usize,
    pub(super) build_time: Duration,
    /// How long members wait for the next part before they pull.
    repair_delay: Duration,
}

impl Plan {
    /// Returns the repair delay of a payload. The plan has measured the queues of earlier chunks, and
    /// a larger one suggests that the load of all shards has risen since.
    pub(super) fn get_repair_delay(&self, payload_bytes: usize, part_bytes: usize) -> Duration {
        let excess_bytes = payload_bytes.saturating_sub(self.expected_bytes);
        let added_ms = excess_bytes * REPAIR_DELAY_MS_PER_EXCESS_PART / part_bytes.max(1);
        self.repair_delay + Duration::from_millis(added_ms.min(MAX_EXCESS_REPAIR_DELAY_MS) as u64)
    }
}

/// What one block showed to a replica.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Observation {
    /// The operations of the shard's chunk, if the block has one.
    operation_count: Option<usize>,
    /// The size of its witness, according to its producer and the proposer.
    reported_bytes: Option<u32>,
    mean_operation_count: usize,
    /// The share of all shards that have no chunk in the block.
    missing_share: f64,
    /// The number of blocks since the execution height of the shard's latest chunk.
    age_blocks: u64,
    /// When the proposer had the certificate of the shard's chunk, from the start of its execution height.
    certified_after: Duration,
    /// Whether the network has one region, and the block has a timely chunk of every other shard.
    is_network_fast: bool,
    /// When the block's last certificate reached the proposer, if that of the shard's timely chunk was earlier.
    later_certificate_delay: Option<Duration>,
    /// Whether this block or its parent lacks the chunks of many other shards.
    pub is_loaded: bool,
    /// Whether blocks record the producer of the shard's chunk as late or absent.
    pub is_producer_late: bool,
    /// How many times as many shards build the next chunks as built beside the shard's chunk.
    pub builder_ratio: f64,
    /// When most certificates had reached the proposer, according to the block.
    certificate_delay: Option<Duration>,
    /// The load latency of the shard's chunk, according to its producer.
    pub reported_latency: Option<Duration>,
    /// Whether an includable chunk of the shard was certified before this block's deadline.
    pub has_timely_certificate: bool,
}

impl Observation {
    /// `block` leads from the first of `heads` to the second.
    pub fn new(heads @ [_, head]: [&ChainHead; 2], shard: ShardId, block: &Block) -> Self {
        let (body, own_chunk) = (&block.body, block.body.find_chunk(shard));
        let latest_height = own_chunk
            .map_or(head.ledger().shards()[shard.as_index()].last_chunk.height, |chunk| {
                chunk.header.get_execution_height()
            });
        let transaction_count: usize =
            body.chunks.iter().map(|chunk| chunk.header.transaction_count as usize).sum();
        let timely_count = body.count_timely_chunks();
        let is_timely = own_chunk.is_some_and(|chunk| chunk.header.delay_blocks == 0);
        let lacks_many_shards = |head: &ChainHead| {
            let summaries = head.spec().iter_shards().zip(head.ledger().shards());
            let missing =
                summaries.filter(|(id, one)| *id != shard && one.last_chunk.height < head.height());
            LOADED_DIVISOR * missing.count() > usize::from(head.spec().shard_count())
        };
        let timeout_ms = head.spec().parameters().endorsement_timeout_ms;
        let interval_ms = head.spec().parameters().block_interval_ms;
        let get_time_ms = |chunk: &IncludedChunk| match chunk.header.delay_blocks {
            0 => u32::from(chunk.certified_after_ms),
            _ => timeout_ms,
        };
        let mut times_ms = Vec::from_iter(body.chunks.iter().map(get_time_ms));
        times_ms.sort_unstable();
        let time_ms = times_ms.get(times_ms.len() * CERTIFICATE_PERCENTILE / 100);
        Self {
            is_network_fast: head.topology().region_count() == 1
                && timely_count + usize::from(!is_timely) == usize::from(head.spec().shard_count()),
            later_certificate_delay: (times_ms.last())
                .filter(|&&last_ms| is_timely && own_chunk.map(get_time_ms) < Some(last_ms))
                .map(|&last_ms| Duration::from_millis(last_ms.into())),
            operation_count: own_chunk.map(|chunk| {
                chunk.header.transaction_count as usize + count_applied_credits(heads, shard, body)
            }),
            reported_bytes: own_chunk.map(|chunk| chunk.witness_bytes),
            // Nearly every transaction causes a credit.
            mean_operation_count: 2 * transaction_count / body.chunks.len().max(1),
            missing_share: 1.0 - body.chunks.len() as f64 / f64::from(head.spec().shard_count()),
            age_blocks: block.header.height.count_blocks_since(latest_height),
            certified_after: own_chunk.map_or(Duration::MAX, |chunk| {
                let delay_ms = interval_ms * u32::from(chunk.header.delay_blocks);
                Duration::from_millis((delay_ms + u32::from(chunk.certified_after_ms)).into())
            }),
            is_loaded: heads.into_iter().any(lacks_many_shards),
            certificate_delay: time_ms.map(|&time_ms| Duration::from_millis(time_ms.into())),
            ..Self::default()
        }
    }
}

/// Returns the credits that `shard` applies in `body`, which leads from `parent` to `head`.
fn count_applied_credits(
    [parent, head]: [&ChainHead; 2],
    shard: ShardId,
    body: &BlockBody,
) -> usize {
    let count_pending = |head: &ChainHead| -> usize {
        head.ledger().get_inbox(shard).iter().map(|entry| usize::from(entry.credit_count)).sum()
    };
    let sent =
        body.chunks.iter().map(|chunk| usize::from(chunk.header.credit_counts[shard.as_index()]));
    (count_pending(parent) + sent.sum::<usize>()).saturating_sub(count_pending(head))
}

pub(crate) struct Planner {
    budget: Budget,
    load: RelativeLoad,
    /// Whether only this shard has been late, in a network without wide-area latency. The two-block
    /// cycle exists to amortize that latency, so it would only delay this shard and every block.
    keeps_short_cycle: bool,
    /// What remains of [`CONGESTION_MEMORY_BLOCKS`].
    congested_blocks: u8,
    own_operation_bytes: f64,
    /// The reported bytes of an operation in the shard's latest two chunks, newest first.
    reported_operation_bytes: [Option<f64>; 2],
    /// The lead of all shards that are neither hot nor omitted. It should be the same on all nodes,
    /// because a block waits for its last chunk.
    common_lead_time: Option<Duration>,
    /// The load latency of the shard's latest chunk.
    latency: Duration,
    /// Its exponential average. A longer lead makes the next chunk smaller and faster, so a lead that
    /// followed each chunk would alternate, and the longer one sets the slowest transfers' wait.
    mean_latency: Option<Duration>,
    /// When the latest block was observed.
    observed_at: Option<Duration>,
    plan: Plan,
}

impl Planner {
    pub fn new(config: &ProtocolConfig) -> Self {
        Self {
            budget: Budget::default(),
            load: RelativeLoad::default(),
            keeps_short_cycle: false,
            congested_blocks: 0,
            own_operation_bytes: INITIAL_OPERATION_BYTES,
            reported_operation_bytes: [None; 2],
            common_lead_time: None,
            latency: Duration::ZERO,
            mean_latency: None,
            observed_at: None,
            plan: Plan {
                byte_budget: config.max_chunk_bytes,
                repair_delay: Duration::from_millis(MIN_REPAIR_DELAY_MS.into()),
                ..Plan::default()
            },
        }
    }

    pub fn plan(&self) -> Plan {
        self.plan
    }

    /// Learns the size of an operation from a chunk that this node has built.
    pub(super) fn record_own_chunk(&mut self, operation_count: usize, witness_bytes: usize) {
        if operation_count >= MIN_SAMPLE_OPERATIONS {
            self.own_operation_bytes = witness_bytes as f64 / operation_count as f64;
        }
    }

    /// Returns the expected witness bytes of an operation in the next chunk.
    fn update_operation_bytes(&mut self, observation: Observation) -> f64 {
        if let Some(count @ MIN_SAMPLE_OPERATIONS..) = observation.operation_count {
            let reported = observation.reported_bytes.map(|bytes| f64::from(bytes) / count as f64);
            self.reported_operation_bytes = [reported, self.reported_operation_bytes[0]];
        }
        let own = self.own_operation_bytes;
        let [first, second] = self.reported_operation_bytes.map(|bytes| bytes.unwrap_or(own));
        let median = own.clamp(first.min(second), first.max(second));
        median.clamp(own / MAX_REPORTED_BYTES_FACTOR, own * MAX_REPORTED_BYTES_FACTOR)
    }

    /// Plans the chunk that follows the head's block.
    pub(super) fn observe_block(&mut self, context: &Context, observation: Observation) {
        let (timers, chain) = (&context.timers, &context.chain);
        let idle_time = chain.height_start.saturating_sub(timers.now());
        self.update_plan(timers, &chain.config, observation, idle_time);
    }

    /// A chunk can be built at most `idle_time` before the next height.
    fn update_plan(
        &mut self,
        timers: &Timers,
        config: &ProtocolConfig,
        observation: Observation,
        idle_time: Duration,
    ) {
        self.load.record_block(&observation);
        if let Some(latency) = observation.reported_latency {
            let mean = self.mean_latency.unwrap_or(latency);
            self.mean_latency =
                Some(mean.mul_f64(1.0 - LATENCY_WEIGHT) + latency.mul_f64(LATENCY_WEIGHT));
        }
        self.latency = observation.reported_latency.unwrap_or(self.latency);
        let max_lead_time = timers.scale_ms(config.max_lead_ms.into());
        let lead_time = self.update_lead_time(timers, observation, max_lead_time).min(idle_time);
        let operation_bytes = self.update_operation_bytes(observation);
        let max_size =
            config.max_chunk_bytes.min(crate::MAX_MESSAGE_BYTES) as f64 / operation_bytes;
        self.update_budget(timers, observation, lead_time, max_size);
        let previous_time = self.observed_at.replace(timers.now());
        if previous_time.is_some_and(|time| timers.now() > time + timers.scale_ms(MIN_HALT_MS)) {
            self.budget.record_halt(max_size);
        }
        self.congested_blocks = match observation.is_loaded {
            true => CONGESTION_MEMORY_BLOCKS,
            false => self.congested_blocks.saturating_sub(1),
        };
        let byte_budget = (self.budget.get_limit(max_size) * operation_bytes).round() as usize;
        let latest_size = self.budget.get_latest_size();
        let expected_bytes =
            byte_budget.min(EMPTY_WITNESS_BYTES + (latest_size as f64 * operation_bytes) as usize);
        let build_time =
            timers.scale_ms(BUILD_MS_PER_MEGABYTE).mul_f64(expected_bytes as f64 / 1e6);
        // A pull of a part that is only queued adds load.
        let queueing_time = self.latency.saturating_sub(timers.scale_ms(FIXED_LATENCY_MS));
        self.plan = Plan {
            byte_budget,
            max_closing_bytes: (self.load.is_hot() && config.prefetch).then_some(MAX_CLOSING_BYTES),
            lead_time,
            timely_ratio: timers.scale_ms(SHORT_CYCLE_LATENCY_MS).div_duration_f64(self.latency),
            is_congested: self.congested_blocks > 0 && !self.load.is_hot(),
            starts_segments_early: self.load.is_hot()
                && [Some(observation.certified_after), observation.certificate_delay]
                    .into_iter()
                    .flatten()
                    .all(|time| time <= timers.scale_ms(EARLY_SEGMENT_MARGIN_MS)),
            expected_bytes,
            build_time,
            repair_delay: timers.scale_ms(MIN_REPAIR_DELAY_MS)
                + queueing_time.min(timers.scale_ms(CERTIFICATE_TARGET_MS)) / 3,
        };
    }

    /// The next chunk is sent `lead_time` before its height.
    fn update_budget(
        &mut self,
        timers: &Timers,
        observation: Observation,
        lead_time: Duration,
        max_size: f64,
    ) {
        let Observation { age_blocks, is_loaded, .. } = observation;
        // On busy machines every certificate misses the short target, however small this chunk becomes.
        let is_other_shard_slower = (observation.later_certificate_delay)
            .is_some_and(|delay| lead_time + delay > timers.scale_ms(SHORT_CYCLE_LATENCY_MS));
        self.keeps_short_cycle = observation.is_network_fast
            && !is_other_shard_slower
            && (self.keeps_short_cycle || age_blocks > 0);
        let window = match self.keeps_short_cycle {
            true => timers.scale_ms(SHORT_CYCLE_LATENCY_MS),
            false if is_loaded && !self.load.is_hot() => {
                lead_time + timers.scale_ms(LOADED_TARGET_MS)
            }
            false => lead_time + timers.scale_ms(CERTIFICATE_TARGET_MS),
        };
        let ratio = match observation.reported_latency {
            Some(latency) => {
                let queueing_time = latency.saturating_sub(timers.scale_ms(FIXED_LATENCY_MS));
                let added_time = queueing_time.mul_f64((observation.builder_ratio - 1.0).max(0.0));
                window.div_duration_f64(latency + added_time)
            }
            None if age_blocks == 0 => TIMELY_RATIO,
            None => 1.0,
        };
        match observation.operation_count {
            // Its latency says nothing about the next producer's.
            Some(size) if observation.is_producer_late => self.budget.record_size(size),
            Some(size) => {
                let mean_size = is_loaded.then_some(observation.mean_operation_count);
                self.budget.record_chunk(size, ratio, mean_size, max_size);
                let is_on_target =
                    observation.certified_after <= timers.scale_ms(CERTIFICATE_TARGET_MS);
                if self.load.is_hot() && is_on_target && !self.keeps_short_cycle {
                    self.budget.record_hot_chunk(size, max_size);
                }
            }
            // If a chunk was certified in time, the proposers left it out.
            None if age_blocks > MAX_INCLUSION_DELAY_BLOCKS.into()
                && !observation.has_timely_certificate =>
            {
                self.budget.record_loss(max_size)
            }
            None => {}
        }
    }

    fn update_lead_time(
        &mut self,
        timers: &Timers,
        observation: Observation,
        max_lead_time: Duration,
    ) -> Duration {
        let base = timers.scale_ms(BASE_LEAD_MS);
        let [earliest, latest] = LEAD_TARGETS_MS.map(|time_ms| timers.scale_ms(time_ms));
        let previous = self.common_lead_time.unwrap_or(base);
        let common = match observation.certificate_delay {
            Some(delay) if delay > latest => previous + (delay - latest) / 2,
            Some(delay) if delay < earliest => previous.saturating_sub(earliest - delay),
            _ => {
                previous.mul_f64(1.0 - LEAD_CONVERGENCE_GAIN) + base.mul_f64(LEAD_CONVERGENCE_GAIN)
            }
        };
        let common = *self.common_lead_time.insert(common.min(max_lead_time));
        if observation.age_blocks > 0 {
            max_lead_time
        } else if self.load.is_hot() {
            self.mean_latency
                .unwrap_or_default()
                .saturating_sub(latest)
                .clamp(common, max_lead_time)
        } else {
            common
        }
    }
}
