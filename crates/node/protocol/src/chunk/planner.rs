//! Chooses the size, committee and send times of a shard's next chunk from how recent chunks fared.
//!
//! The main input is the finalized blocks, so all replicas reach nearly the same values without
//! coordination. No validity rule depends on them. Times are shares of the endorsement timeout.

use std::time::Duration;

use basalt_types::{Block, Height, ShardId};

use super::budget::{Budget, Feedback};
use super::budget_floor::BudgetFloor;
use super::network_load::NetworkLoad;
use super::recipients::{choose_recipients, list_unreachable, ping_missing_validators};
use super::redundancy::{Redundancy, RedundancyEstimator, count_omissions};
use super::schedule::{LEAD_TARGET_TIME, Schedule};
use crate::driver::context::Context;
use crate::driver::height_context::HeightContext;
use crate::driver::timers::Timers;

/// For this many blocks after congestion, it still explains a few omissions.
const CONGESTION_MEMORY_BLOCKS: u64 = 8;
/// Smaller parts make each relay's burst shorter.
const PACED_PART_COUNT: usize = 12;
/// Up to this height, chunks are omitted because validators are still starting.
const LAST_STARTUP_HEIGHT: Height = Height(3);
/// With more stake missing, producers and committees fail whatever the size of a chunk.
const MAX_HARMLESS_MISSING_SHARE: f64 = 0.05;
const BUILD_MS_PER_MEGABYTE: u32 = 40;
/// Keeps a node that applies many blocks at once from pinging for each of them.
const MIN_PING_INTERVAL_MS: u32 = 400;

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
    /// Median time from sending to a certificate in the last block.
    pub typical_latency: Duration,
}

pub(crate) struct Planner {
    shard: ShardId,
    timeout_ms: f64,
    budget: Budget,
    floor: BudgetFloor,
    schedule: Schedule,
    estimator: RedundancyEstimator,
    redundancy: Redundancy,
    typical_time: f64,
    congested_until: Height,
    next_ping_time: Duration,
}

impl Planner {
    pub fn new(chain: &HeightContext, shard: ShardId) -> Self {
        let estimator = RedundancyEstimator::new(shard);
        Self {
            shard,
            timeout_ms: chain.spec.parameters().endorsement_timeout_ms.into(),
            budget: Budget::new(chain.config.max_chunk_bytes),
            floor: BudgetFloor::default(),
            schedule: Schedule::default(),
            redundancy: estimator.choose_redundancy(chain),
            estimator,
            typical_time: 0.0,
            congested_until: Height(0),
            next_ping_time: Duration::ZERO,
        }
    }

    pub fn get_plan(&self, context: &Context) -> Plan {
        Plan {
            byte_budget: self.byte_budget(),
            part_bytes: context.chain.config.part_bytes.min(if self.schedule.is_paced() {
                self.byte_budget() / PACED_PART_COUNT
            } else {
                usize::MAX
            }),
            redundancy: self.redundancy,
            build_time: self.estimate_build_time(&context.timers),
            pacing_time: self.convert_time(self.schedule.pacing_time),
            lead_time: self.lead_time(),
            typical_latency: self.convert_time(self.typical_time),
        }
    }

    pub fn byte_budget(&self) -> usize {
        self.budget.byte_count()
    }

    pub fn lead_time(&self) -> Duration {
        self.convert_time(self.schedule.lead_time)
    }

    /// Takes note of the size of the current chunk, which a block that omits it will not show.
    pub fn observe_announcement(&mut self, chain: &HeightContext, witness_bytes: u32) {
        // After an omission the size includes a backlog.
        if count_omissions(chain, self.shard) == 0 {
            self.budget.record_announcement(witness_bytes);
        }
    }

    /// Takes note of the producer's claim, `elapsed` into the height, that its chunk is certified.
    /// A false claim raises the budget no further than false times in a block could.
    pub fn observe_certificate(&mut self, witness_bytes: u32, elapsed: Duration) {
        let witness_bytes = self.byte_budget().min(witness_bytes as usize);
        let time = elapsed.as_millis() as f64 / self.timeout_ms;
        self.floor.record_certificate(witness_bytes as f64, self.schedule.lead_time, time);
    }

    /// Takes note of `block`, which has just become the head.
    pub fn observe_block(&mut self, context: &mut Context, block: &Block) {
        self.check_reachability(context);
        self.floor.finish_height(context.timers.now(), context.chain.get_endorsement_deadline());
        // The first blocks and the empty block that ends a halt say nothing about capacity.
        if block.header.height <= LAST_STARTUP_HEIGHT
            || (block.body.chunks.is_empty() && block.body.acknowledgements.is_none())
        {
            return;
        }
        // Nor does a block whose times a stalling proposer measured, unless most validators are late.
        if !context.chain.acknowledgement_history.is_unreliable(block.header.proposer)
            || context.chain.acknowledgement_history.compute_missing_share(&context.chain.spec)
                >= 0.5
        {
            let feedback = self.collect_feedback(&context.chain, block);
            self.typical_time = feedback.lead_time + feedback.load.median_time;
            self.update_schedule(context, &feedback);
            self.update_estimator(&context.chain, &feedback.load);
            self.budget.update(&feedback, self.schedule.lead_time);
        }
        let new = self.estimator.choose_redundancy(&context.chain);
        let old = std::mem::replace(&mut self.redundancy, new);
        if old != new {
            // More redundancy gives smaller chunks rather than more load.
            self.budget.scale(
                (self.count_copies(context, old) / self.count_copies(context, new)).min(1.0),
            );
        }
        self.budget.raise_to(self.floor.byte_count());
    }

    /// Pings one height before this node's turn, so that the pings can time out, and again at its
    /// turn, so that validators that have returned since get the witness.
    fn check_reachability(&mut self, context: &mut Context) {
        let chain = &context.chain;
        let is_producer = |height| {
            Some(chain.head.predict_chunk_producer(self.shard, height)) == chain.validator_id()
        };
        if context.timers.has_passed(self.next_ping_time)
            && (is_producer(chain.height()) || is_producer(chain.height().next()))
        {
            self.next_ping_time = context.timers.compute_deadline(MIN_PING_INTERVAL_MS);
            ping_missing_validators(context);
        }
    }

    fn count_copies(&self, context: &Context, redundancy: Redundancy) -> f64 {
        let recipients = choose_recipients(
            &context.chain,
            self.shard,
            redundancy.missing_share,
            &list_unreachable(context),
        );
        recipients.recipient_count as f64 * (1.0 + redundancy.spare_part_percent as f64 / 100.0)
    }

    fn convert_time(&self, time: f64) -> Duration {
        Duration::from_millis((time.min(1.0) * self.timeout_ms) as u64)
    }

    fn estimate_build_time(&self, timers: &Timers) -> Duration {
        timers.scale_ms(BUILD_MS_PER_MEGABYTE).mul_f64(self.budget.get_used_bytes() / 1e6)
    }

    fn collect_feedback(&mut self, chain: &HeightContext, block: &Block) -> Feedback {
        let is_running = |&shard: &ShardId| !chain.head.ledger().is_stalled(shard);
        let running_count = chain.spec.iter_shards().filter(is_running).count();
        let load = NetworkLoad::measure(block, running_count, self.timeout_ms);
        let mut own_time = 0.0;
        if let Some(chunk) = block.body.find_chunk(self.shard) {
            self.budget.record_chunk(chunk);
            own_time = f64::from(chunk.certified_after_ms) / self.timeout_ms;
        }
        // A chunk of ordinary size that is late on its own had a slow producer or relay.
        if !self.budget.is_outlier(&load) {
            own_time = own_time.min(LEAD_TARGET_TIME);
        }
        Feedback {
            omission_count: count_omissions(chain, self.shard),
            slow_time: own_time.max(load.estimate_slow_time()),
            lead_time: self.schedule.lead_time,
            is_near_capacity: load.is_congested() || self.schedule.has_long_lead(),
            has_missing_stake: chain.acknowledgement_history.compute_missing_share(&chain.spec)
                > MAX_HARMLESS_MISSING_SHARE,
            load,
        }
    }

    fn update_schedule(&mut self, context: &Context, feedback: &Feedback) {
        let has_backlog = match feedback.omission_count {
            0 => self.budget.is_full(),
            1 => self.budget.is_outlier(&feedback.load),
            _ => true,
        };
        // The head's chunk has to be applied before the next one is built.
        let ready_at = context.timers.now() + 2 * self.estimate_build_time(&context.timers);
        let max_lead = context.timers.scale_ms(context.chain.config.max_lead_ms.into());
        let max_lead = max_lead.min(context.chain.height_start.saturating_sub(ready_at));
        self.schedule.update_lead(
            // A shard with a backlog takes all the lead that it can get.
            feedback.slow_time.max(f64::from(has_backlog)),
            max_lead.as_millis() as f64 / self.timeout_ms,
        );
        self.schedule.update_pacing(&feedback.load);
    }

    fn update_estimator(&mut self, chain: &HeightContext, load: &NetworkLoad) {
        let height = chain.head.height();
        if load.is_congested() {
            self.congested_until = height.saturating_add(CONGESTION_MEMORY_BLOCKS);
        }
        // Omissions that smaller chunks may prevent are no reason to add load.
        let may_be_overloaded = if load.has_many_omissions() {
            load.is_congested() && !self.budget.is_minimal()
        } else {
            height <= self.congested_until
        };
        self.estimator.observe_block(chain, (!may_be_overloaded).then_some(load.omitted_share));
    }
}
