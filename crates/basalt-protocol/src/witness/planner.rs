//! Chooses the size and send times of a shard's next chunk from how recent chunks fared.
//!
//! The input is the finalized blocks, so all replicas reach the same values without coordination.
//! No validity rule depends on them. Times are shares of the endorsement timeout.

use std::time::Duration;

use basalt_types::{Block, Height, IncludedChunk, ShardId};

use super::network_load::NetworkLoad;
use super::redundancy::{Redundancy, RedundancyEstimator, count_omissions};
use super::schedule::{LEAD_TARGET_TIME, Schedule};
use crate::context::Context;

const MIN_BUDGET_BYTES: f64 = 32_000.0;
const MIN_BYTES_PER_TRANSACTION: f64 = 200.0;
/// The part of a certificate's time that smaller chunks would not save.
const FIXED_TIME: f64 = 0.25;
/// Share of the remaining time, from sending to the deadline, that slow chunks should take.
const TARGET_UTILIZATION: f64 = 0.81;
/// One block's times, which its proposer could falsify, change the budget by at most these factors.
const MIN_FACTOR: f64 = 0.8;
const MAX_FACTOR: f64 = 1.6;
/// Factors after a single omission, and after repeated omissions or overloads.
const OMISSION_FACTOR: f64 = 0.85;
const REPEATED_FAILURE_FACTOR: f64 = 0.5;
/// Limit after an omission in an uncongested network, relative to the shard's last chunk. It holds
/// the backlog of two heights even if the redundancy doubles.
const BACKLOG_FACTOR: f64 = 5.0;
/// Replaces `BACKLOG_FACTOR` near capacity.
const CATCH_UP_FACTOR: f64 = 1.25;
/// A chunk that uses this share of its budget has probably left transactions behind.
const FULL_BUDGET_SHARE: f64 = 0.95;
/// Number of blocks after which the size of an omitted chunk is tried again.
const RETRY_BLOCKS: f64 = 8.0;
/// For this many blocks after congestion, it still explains a few omissions.
const CONGESTION_MEMORY_BLOCKS: u64 = 8;
/// Smaller parts make each relay's burst shorter.
const PACED_PART_COUNT: usize = 12;
/// Up to this height, chunks are omitted because validators are still starting.
const LAST_STARTUP_HEIGHT: Height = Height(3);
const BUILD_MS_PER_MEGABYTE: u32 = 40;

/// How to build and send one chunk.
#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub byte_budget: usize,
    pub part_bytes: usize,
    pub redundancy: Redundancy,
    /// Expected time to build the chunk.
    pub build_time: Duration,
    /// How long before the start of the height the first part is sent.
    pub lead_time: Duration,
    /// Time over which the parts are spread.
    pub pacing_time: Duration,
    /// Median time to a certificate in the last block.
    pub typical_latency: Duration,
}

pub(crate) struct Planner {
    shard: ShardId,
    timeout_ms: f64,
    estimator: RedundancyEstimator,
    redundancy: Redundancy,
    byte_budget: f64,
    last_witness_bytes: f64,
    median_time: f64,
    schedule: Schedule,
    congested_until: Height,
    was_overloaded: bool,
    /// The height and budget of the last full chunk that was omitted after an included one.
    last_failure: Option<(Height, f64)>,
}

impl Planner {
    pub fn new(context: &Context, shard: ShardId) -> Self {
        let (estimator, byte_budget) =
            (RedundancyEstimator::new(context, shard), context.config.max_chunk_bytes as f64);
        Self {
            shard,
            timeout_ms: context.spec.parameters().endorsement_timeout_ms.into(),
            redundancy: estimator.choose_redundancy(context, false),
            estimator,
            byte_budget,
            last_witness_bytes: byte_budget,
            median_time: 0.0,
            schedule: Schedule::default(),
            congested_until: Height(0),
            was_overloaded: false,
            last_failure: None,
        }
    }

    pub fn get_plan(&self, context: &Context) -> Plan {
        Plan {
            byte_budget: self.byte_budget(),
            part_bytes: context.config.part_bytes.min(if self.schedule.is_paced() {
                self.byte_budget() / PACED_PART_COUNT
            } else {
                usize::MAX
            }),
            redundancy: self.redundancy,
            build_time: self.estimate_build_time(context),
            pacing_time: self.convert_time(self.schedule.pacing_time),
            lead_time: self.lead_time(),
            typical_latency: self.convert_time(self.schedule.lead_time + self.median_time),
        }
    }

    pub fn byte_budget(&self) -> usize {
        self.byte_budget as usize
    }

    pub fn lead_time(&self) -> Duration {
        self.convert_time(self.schedule.lead_time)
    }

    fn convert_time(&self, time: f64) -> Duration {
        Duration::from_millis((time.min(1.0) * self.timeout_ms) as u64)
    }

    /// Takes note of the size of the current chunk, which a block that omits it will not show. A
    /// faulty producer cannot lower the budget this way.
    pub fn observe_announcement(&mut self, context: &Context, witness_bytes: u32) {
        // After an omission the size includes a backlog.
        if count_omissions(context, self.shard) == 0 {
            self.last_witness_bytes =
                self.last_witness_bytes.max(self.byte_budget.min(witness_bytes.into()));
        }
    }

    /// Takes note of `block`, which has just become the head.
    pub fn observe_block(&mut self, context: &Context, block: &Block) {
        // The first blocks and the empty block that ends a halt say nothing about capacity.
        if block.header.height <= LAST_STARTUP_HEIGHT
            || (block.body.chunks.is_empty() && block.body.acknowledgements.is_none())
        {
            return;
        }
        // Nor does a block whose times a stalling proposer measured, unless most validators are late.
        if context.punctuality.is_unreliable(block.header.proposer)
            && context.punctuality.compute_missing_share(&context.spec) < 0.5
        {
            return self.set_redundancy(context);
        }
        let is_running = |&shard: &ShardId| !context.head.ledger().is_stalled(shard);
        let load = NetworkLoad::measure(
            block,
            context.spec.iter_shards().filter(is_running).count(),
            self.timeout_ms,
        );
        let chunk = block.body.find_chunk(self.shard);
        if let Some(chunk) = chunk {
            // Nobody endorses `witness_bytes`, so the header limits how far it can be understated.
            let min_bytes = MIN_BYTES_PER_TRANSACTION * f64::from(chunk.header.transaction_count);
            self.last_witness_bytes =
                f64::from(chunk.witness_bytes).max(min_bytes).max(MIN_BUDGET_BYTES);
        }
        let (old_window, lead_time) = (self.compute_window(), self.schedule.lead_time);
        let mut byte_budget = self.compute_budget(context, &load, chunk);
        self.was_overloaded = load.is_overloaded();
        // A shard with a backlog takes all the lead that it can get.
        let has_backlog = match chunk {
            Some(_) => self.is_full(),
            None => count_omissions(context, self.shard) > 1 || self.is_large(&load),
        };
        let slow_time = if has_backlog { 1.0 } else { self.get_own_time(&load, chunk) };
        self.schedule
            .update_lead(slow_time.max(load.estimate_slow_time()), self.compute_max_lead(context));
        self.schedule.update_pacing(&load);
        // A late block leaves less lead. Without this correction the next one would be later still.
        let max_growth = if chunk.is_some() && !self.was_overloaded { MAX_FACTOR } else { 1.0 };
        byte_budget *= (self.compute_window() / old_window).min(max_growth);
        self.update_estimator(context, block, &load);
        // Certificates whose size adds no measurable time show that the failure's cause has ended.
        let min_time = (FIXED_TIME - lead_time).max(0.0);
        if load.omitted_share == 0.0
            && self.get_own_time(&load, chunk).max(load.p90_time) <= min_time
        {
            self.last_failure = None;
        }
        self.byte_budget = self.limit_growth(context, byte_budget);
        self.set_redundancy(context);
    }

    fn set_redundancy(&mut self, context: &Context) {
        let new = self.estimator.choose_redundancy(context, self.schedule.has_long_lead());
        let old = std::mem::replace(&mut self.redundancy, new);
        // More redundancy gives smaller chunks rather than more load.
        let byte_budget = self.byte_budget * (old.count_copies() / new.count_copies()).min(1.0);
        self.byte_budget =
            byte_budget.max(MIN_BUDGET_BYTES).min(context.config.max_chunk_bytes as f64);
    }

    fn estimate_build_time(&self, context: &Context) -> Duration {
        context.scale_ms(BUILD_MS_PER_MEGABYTE).mul_f64(self.get_used_bytes() / 1e6)
    }

    fn get_used_bytes(&self) -> f64 {
        self.byte_budget.min(self.last_witness_bytes)
    }

    fn compute_budget(
        &self,
        context: &Context,
        load: &NetworkLoad,
        chunk: Option<&IncludedChunk>,
    ) -> f64 {
        if load.is_overloaded() {
            // A slow proposer looks like one block of overload.
            return self.get_used_bytes()
                * if self.was_overloaded { REPEATED_FAILURE_FACTOR } else { OMISSION_FACTOR };
        }
        if chunk.is_none() {
            if count_omissions(context, self.shard) > 1 {
                // Overdue credits soon make a small chunk invalid, so the backlog has to wait.
                return (REPEATED_FAILURE_FACTOR * self.byte_budget).min(self.last_witness_bytes);
            }
            let is_near_capacity = load.is_congested() || self.schedule.has_long_lead();
            let backlog_factor = if is_near_capacity { CATCH_UP_FACTOR } else { BACKLOG_FACTOR };
            return (OMISSION_FACTOR * self.byte_budget)
                .min(backlog_factor * self.last_witness_bytes);
        }
        let slow_time = self.get_own_time(load, chunk).max(load.estimate_slow_time());
        let used_time = self.schedule.lead_time + slow_time - FIXED_TIME;
        let headroom = TARGET_UTILIZATION * self.compute_window() / used_time.max(f64::EPSILON);
        // One sample is noisy, so the budget moves only half of the way.
        let factor = headroom.sqrt().clamp(MIN_FACTOR, MAX_FACTOR);
        // Near capacity, a budget far above the recent chunks would let a backlog overload a height.
        let proven_bytes = self.last_witness_bytes.max(load.median_bytes);
        let max_bytes =
            if headroom < MAX_FACTOR { CATCH_UP_FACTOR * proven_bytes } else { f64::MAX };
        factor * self.byte_budget.min(max_bytes)
    }

    /// Returns the time from sending to the deadline that is available for a chunk's size.
    fn compute_window(&self) -> f64 {
        self.schedule.lead_time + 1.0 - FIXED_TIME
    }

    /// Returns the lead that remains once the head's chunk is applied and the next one is built.
    fn compute_max_lead(&self, context: &Context) -> f64 {
        let ready_at = context.now + 2 * self.estimate_build_time(context);
        let max_lead = context.scale_ms(context.config.max_lead_ms.into());
        context.height_start.saturating_sub(ready_at).min(max_lead).as_millis() as f64
            / self.timeout_ms
    }

    /// Returns `byte_budget`, or less if it is close to a size that has recently failed. Times give
    /// no warning of limits such as the queue of a link.
    fn limit_growth(&mut self, context: &Context, byte_budget: f64) -> f64 {
        if count_omissions(context, self.shard) == 1 && self.is_full() {
            self.last_failure = Some((context.head.height(), self.byte_budget));
        }
        let Some((height, failed_bytes)) = self.last_failure else { return byte_budget };
        // The limit levels off at the failed size, and then rises ever faster.
        let progress = context.head.height().count_blocks_since(height) as f64 / RETRY_BLOCKS - 1.0;
        byte_budget.min(failed_bytes * (1.0 + (1.0 - OMISSION_FACTOR) * progress.powi(3)))
    }

    fn is_full(&self) -> bool {
        self.last_witness_bytes > FULL_BUDGET_SHARE * self.byte_budget
    }

    fn is_large(&self, load: &NetworkLoad) -> bool {
        self.last_witness_bytes >= 1.5 * load.median_bytes
    }

    /// Returns the time of the shard's own certificate, as far as its size may explain it.
    fn get_own_time(&self, load: &NetworkLoad, chunk: Option<&IncludedChunk>) -> f64 {
        let time = chunk.map_or(0.0, |chunk| f64::from(chunk.certified_after_ms) / self.timeout_ms);
        // A chunk of ordinary size that is late on its own had a slow producer or relay.
        if self.is_large(load) { time } else { time.min(LEAD_TARGET_TIME) }
    }

    fn update_estimator(&mut self, context: &Context, block: &Block, load: &NetworkLoad) {
        if load.is_congested() {
            self.congested_until = block.header.height.saturating_add(CONGESTION_MEMORY_BLOCKS);
        }
        // Omissions that smaller chunks may cure are no reason to add load.
        let may_be_overloaded = if load.has_many_omissions() {
            load.is_congested() && self.byte_budget > MIN_BUDGET_BYTES
        } else {
            block.header.height <= self.congested_until
        };
        self.estimator.observe_block(context, (!may_be_overloaded).then_some(load.omitted_share));
    }
}
