//! Chooses the size and send times of a shard's next chunk from how recent chunks fared.
//!
//! The input is the finalized blocks, so all replicas reach the same values without coordination.
//! No validity rule depends on them. Times are shares of the endorsement timeout.

use std::time::Duration;

use basalt_types::{Block, Height, IncludedChunk, ShardId};

use super::network_load::NetworkLoad;
use super::redundancy::{Redundancy, RedundancyEstimator, count_omissions};
use crate::context::Context;

const MIN_BUDGET_BYTES: f64 = 32_000.0;
const MIN_BYTES_PER_TRANSACTION: f64 = 200.0;
/// The target for certificates, and the part of their time that smaller chunks would not save.
const TARGET_TIME: f64 = 0.86;
const FIXED_TIME: f64 = 0.25;
/// One block's times, which its proposer could falsify, change the budget by at most these factors.
const MIN_FACTOR: f64 = 0.8;
const MAX_FACTOR: f64 = 1.6;
/// Factors after a single omission, and after repeated omissions or overloads.
const OMISSION_FACTOR: f64 = 0.85;
const REPEATED_FAILURE_FACTOR: f64 = 0.5;
/// Limit after an omission in an uncongested network, relative to the shard's last chunk. It holds
/// the backlog of two heights even if the redundancy doubles.
const BACKLOG_FACTOR: f64 = 5.0;
/// For this many blocks after congestion, it still explains a few omissions.
const CONGESTION_MEMORY_BLOCKS: u64 = 8;
/// Pacing fills the time between the median certificate and this one.
const PACED_MEDIAN_TIME: f64 = 0.68;
/// Packet loss starts abruptly, so a paced network keeps more slack.
const PACED_TARGET_TIME: f64 = 0.77;
const MAX_PACING_TIME: f64 = 0.4;
const PACING_DECAY: f64 = 0.9;
/// Smaller parts make each relay's burst shorter.
const PACED_PART_COUNT: usize = 12;
/// Up to this height, chunks are omitted because validators are still starting.
const LAST_STARTUP_HEIGHT: Height = Height(3);
/// Slow certificates after this time make producers send before the height starts.
const LEAD_TARGET_TIME: f64 = 0.7;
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
    lead_time: f64,
    pacing_time: f64,
    congested_until: Height,
    was_overloaded: bool,
}

impl Planner {
    pub fn new(context: &Context, shard: ShardId) -> Self {
        let (estimator, byte_budget) =
            (RedundancyEstimator::new(context, shard), context.config.max_chunk_bytes as f64);
        Self {
            shard,
            timeout_ms: context.spec.parameters().endorsement_timeout_ms.into(),
            redundancy: estimator.choose_redundancy(context),
            estimator,
            byte_budget,
            last_witness_bytes: byte_budget,
            median_time: 0.0,
            lead_time: 0.0,
            pacing_time: 0.0,
            congested_until: Height(0),
            was_overloaded: false,
        }
    }

    pub fn get_plan(&self, context: &Context) -> Plan {
        let expected_megabytes = self.get_used_bytes() / 1e6;
        Plan {
            byte_budget: self.byte_budget(),
            part_bytes: context.config.part_bytes.min(if self.is_paced() {
                self.byte_budget() / PACED_PART_COUNT
            } else {
                usize::MAX
            }),
            redundancy: self.redundancy,
            build_time: context.scale_ms(BUILD_MS_PER_MEGABYTE).mul_f64(expected_megabytes),
            pacing_time: self.convert_time(self.pacing_time),
            lead_time: self.lead_time(),
            typical_latency: self.convert_time(self.lead_time + self.median_time),
        }
    }

    pub fn byte_budget(&self) -> usize {
        self.byte_budget as usize
    }

    pub fn lead_time(&self) -> Duration {
        self.convert_time(self.lead_time)
    }

    fn convert_time(&self, time: f64) -> Duration {
        Duration::from_millis((time.min(1.0) * self.timeout_ms) as u64)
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
        let byte_budget = self.compute_budget(context, &load, chunk);
        self.was_overloaded = load.is_congested() && load.has_many_omissions();
        self.update_lead(context, &load, chunk);
        self.update_pacing(&load);
        self.update_estimator(context, block, &load);
        self.byte_budget = byte_budget;
        self.set_redundancy(context);
    }

    fn set_redundancy(&mut self, context: &Context) {
        let old =
            std::mem::replace(&mut self.redundancy, self.estimator.choose_redundancy(context));
        // More redundancy gives smaller chunks rather than more load.
        let byte_budget =
            self.byte_budget * (old.count_copies() / self.redundancy.count_copies()).min(1.0);
        self.byte_budget =
            byte_budget.max(MIN_BUDGET_BYTES).min(context.config.max_chunk_bytes as f64);
    }

    fn is_paced(&self) -> bool {
        self.pacing_time > MAX_PACING_TIME / 4.0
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
        if load.is_congested() && load.has_many_omissions() {
            // A slow proposer looks like one block of overload.
            return self.get_used_bytes()
                * if self.was_overloaded { REPEATED_FAILURE_FACTOR } else { OMISSION_FACTOR };
        }
        let Some(chunk) = chunk else {
            if count_omissions(context, self.shard) > 1 {
                // Overdue credits soon make a small chunk invalid, so the backlog has to wait.
                return (REPEATED_FAILURE_FACTOR * self.byte_budget).min(self.last_witness_bytes);
            }
            let backlog_factor = if load.is_congested() { MAX_FACTOR } else { BACKLOG_FACTOR };
            return (OMISSION_FACTOR * self.byte_budget)
                .min(backlog_factor * self.last_witness_bytes);
        };
        let mut own_time = f64::from(chunk.certified_after_ms) / self.timeout_ms;
        if !self.is_large(load) {
            own_time = own_time.min(TARGET_TIME);
        }
        let fixed_time = FIXED_TIME - self.lead_time;
        let variable_time =
            (own_time.max(load.estimate_slow_time()) - fixed_time).max(f64::EPSILON);
        let target_time = if self.is_paced() { PACED_TARGET_TIME } else { TARGET_TIME };
        // One sample is noisy, so the budget moves only half of the way.
        let factor =
            ((target_time - fixed_time) / variable_time).sqrt().clamp(MIN_FACTOR, MAX_FACTOR);
        factor
            * if factor < 1.0 {
                self.byte_budget.min(self.last_witness_bytes / MIN_FACTOR)
            } else {
                self.byte_budget
            }
    }

    /// A chunk of ordinary size that is late on its own had a slow producer or relay.
    fn is_large(&self, load: &NetworkLoad) -> bool {
        self.last_witness_bytes >= 1.5 * load.median_bytes
    }

    /// Validators are idle from a block's finality until the next height starts. Chunks that would
    /// be late use that time before they have to shrink.
    fn update_lead(
        &mut self,
        context: &Context,
        load: &NetworkLoad,
        chunk: Option<&IncludedChunk>,
    ) {
        let mut slow_time = load.estimate_slow_time();
        if self.is_large(load) {
            let own_time =
                chunk.map_or(1.0, |chunk| f64::from(chunk.certified_after_ms) / self.timeout_ms);
            slow_time = slow_time.max(own_time);
        }
        let max_ms = context.scale_ms(context.config.max_lead_ms.into()).as_millis() as f64;
        self.lead_time = (self.lead_time + (slow_time - LEAD_TARGET_TIME) / 2.0)
            .clamp(0.0, max_ms / self.timeout_ms);
    }

    /// A fast median with a slow tail means that bursts overflow the queues of slow links. Spreading
    /// the parts avoids that loss. A network that is short of CPU has a slow median and is not paced.
    fn update_pacing(&mut self, load: &NetworkLoad) {
        self.median_time = load.median_time;
        let is_budget_limited =
            self.pacing_time > 0.0 && load.median_bytes > MIN_FACTOR * self.byte_budget;
        if !load.is_congested() && !is_budget_limited {
            self.pacing_time *= PACING_DECAY;
        } else if load.omitted_share < 1.0 {
            self.pacing_time = (self.pacing_time + PACED_MEDIAN_TIME - load.median_time)
                .clamp(0.0, MAX_PACING_TIME);
        }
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
