//! Chooses the size and the send time of a shard's next chunk.
//!
//! Each replica plans for itself, from what it has verified or timed: the counts in finalized
//! headers, and when it received the proposal and the certificate of the finalized chunk. A faulty
//! producer can delay or hasten only its own chunk, and one chunk has a bounded effect.
//!
//! Sizes are in *operations*, which are transactions and applied credits. A late chunk is still
//! included, so the budget does not aim at a chunk's own block but at the start of the next one.
//!
//! A chunk is built to a size in bytes. The bytes of an operation are the median of three values: those
//! of this node's latest chunk, and those that blocks report for the shard's latest two. The first alone
//! is many turns old, so all shards would overshoot whenever operations become cheaper. Nobody verifies
//! the reports, but one false report moves the median no further than to one of the true values.
//!
//! The budget aims at a certificate 1,250 ms into the height. A chunk's *ratio* is the time that
//! this target allowed it, divided by the time that it took. The next budget is, by observation:
//!
//! - Before any chunk: `protocol.max_chunk_bytes`. It is never below 1/128 of that.
//! - The ratio is below 1: The largest of the last 4 chunks, times the ratio or 0.7 if that is
//!   more. Chunks below the lowest budget change nothing.
//! - The ratio is 1 or more: The chunk's size times the ratio, but an increase of at least 2% and
//!   at most 25%, or up to the median of the last 24 chunks. After a late chunk it is at most the
//!   largest of the last 4 times the ratio.
//! - The certificate is long after the first third of endorsements, or comes with it: Its time
//!   counts as 1.25 to 1.6 times theirs. Load delays all members, and any longer wait was for
//!   missing ones.
//! - The shard is *hot*, with over three times the mean operations, and its chunk is at most one
//!   block late: The ratio counts as 1.25 or more. The target's margin protects against all shards
//!   growing at once, and slow members would use it up at any size.
//! - The chunk replaces an announced one that was late: Its time counts from its producer's wait. A
//!   ratio below 2 sets the temporary limit to half the ratio, at least 0.7, of twice the largest
//!   recent chunk. Faulty producers cause replacements at will, so the budget stays.
//! - The network has one region, and only this shard is late: Until another shard is late, the
//!   target is 420 ms from sending. Without wide-area delays the second cycle carries no more.
//! - Three blocks in a row lack the shard, and no certificate was in time for the last: A temporary
//!   limit, which halves in each further one and then grows by each chunk's ratio.
//!
//! The lead costs no latency while all shards have the same one, because it also brings the block
//! forward. It never starts before the parent is final and applied.
//!
//! - By default: 200 ms.
//! - A block has any late chunk: `protocol.max_lead_ms`, and then 10% less in each block.
//! - The proposal arrives less than 120 ms into the height: Shorter by the difference, because no
//!   block precedes its height.
//! - The last block lacks the shard: `protocol.max_lead_ms`.
//! - The shard is hot: What its certificate needs to arrive 300 ms into the height.

#[cfg(test)]
mod tests;

use std::{collections::VecDeque, time::Duration};

use basalt_chain::ChainHead;
use basalt_kernel::Timers;
use basalt_types::{Block, BlockBody, MAX_INCLUSION_DELAY_BLOCKS, ShardId};

use crate::ProtocolConfig;
use crate::context::Context;

/// A full chunk should be certified this long after the start of its height.
const CERTIFICATE_TARGET_MS: u32 = 1250;
/// The time from sending to the certificate that a shard aims at while it stays in the one-block cycle.
const SHORT_CYCLE_LATENCY_MS: u32 = 420;
/// A certificate's time counts as at least this multiple of the time of its first third of
/// endorsements, which must reach the next producer well before that stops waiting.
const MIN_LOAD_SPREAD: f64 = 1.25;
/// It counts as at most this multiple. Any longer time was spent on missing members, not on load.
const MAX_LOAD_SPREAD: f64 = 1.6;
/// The bounds on the change of a budget after one chunk. It rises slowly because a certificate's time
/// also depends on what the other shards sent meanwhile.
const MIN_BUDGET_FACTOR: f64 = 0.7;
const MAX_BUDGET_FACTOR: f64 = 1.25;
/// A budget that chunks do not use rises by this factor.
const MIN_INCREASE_FACTOR: f64 = 1.02;
/// The bound on the recovery from a backoff after one chunk.
const MAX_RECOVERY_FACTOR: f64 = 4.0;
/// A chunk that competes with an announced one has the budget divided by this.
pub(super) const COMPETING_BUDGET_DIVISOR: usize = 2;
/// A decrease starts from the largest of this many chunks.
const SIZE_MEMORY_CHUNKS: usize = 4;
/// Up to the median size of this many chunks, a budget rises without a bound on the factor.
const RECOVERY_MEMORY_CHUNKS: usize = 24;
/// The lowest budget is `max_chunk_bytes` divided by this.
const MIN_BUDGET_DIVISOR: usize = 128;
/// The witness bytes of an operation until this node has built a chunk of `MIN_SAMPLE_OPERATIONS`.
const INITIAL_OPERATION_BYTES: f64 = 300.0;
const MIN_SAMPLE_OPERATIONS: usize = 16;
/// A reported size of an operation counts as within this factor of this node's own measurement.
const MAX_REPORTED_BYTES_FACTOR: f64 = 2.0;
const EMPTY_WITNESS_BYTES: usize = 512;

/// The lead of a network without late chunks. It costs no latency if all shards have the same.
const BASE_LEAD_MS: u32 = 200;
/// The share by which a longer lead falls in each block without a late chunk.
const LEAD_DECREASE_GAIN: f64 = 0.1;
/// A lead that makes proposals arrive earlier than this after the start of their height only adds
/// latency, because no block precedes its height.
const PROPOSAL_TARGET_MS: u32 = 120;
/// A shard with this multiple of the mean number of operations is hot.
const HOT_FACTOR: usize = 3;
/// It sends early enough for a certificate at this time after the start of its height.
const HOT_TARGET_MS: u32 = 300;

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
    /// How long before the start of the height the chunk is sent.
    pub lead_time: Duration,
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

/// When a certificate arrived, and when the height of its chunk started.
#[derive(Clone, Copy, Debug)]
pub(super) struct CertificateTime {
    pub height_start: Duration,
    pub received_at: Duration,
    /// When the endorsements of a third of the seats arrived, if the producer sent those first.
    pub first_third_at: Option<Duration>,
}

/// What one block showed to a replica.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Observation {
    /// The operations of the shard's chunk, if the block has one.
    operation_count: Option<usize>,
    /// The size of its witness, according to its producer and the proposer.
    reported_bytes: Option<u32>,
    mean_operation_count: usize,
    /// The number of blocks since the execution height of the shard's latest chunk.
    age_blocks: u64,
    /// Whether any chunk of the block is late.
    has_late_chunk: bool,
    /// Whether the network has one region, and the block has a timely chunk of every other shard.
    is_network_fast: bool,
    proposal_delay: Option<Duration>,
    certificate_time: Option<CertificateTime>,
    /// Whether an includable chunk of the shard was certified before this block's deadline.
    pub has_timely_certificate: bool,
    /// How long its producer waited, if the shard's chunk has replaced an announced one that was too late.
    pub replacement_wait: Option<Duration>,
}

impl Observation {
    /// `block` leads from the first of `heads` to the second.
    pub fn new(
        heads @ [_, head]: [&ChainHead; 2],
        shard: ShardId,
        block: &Block,
        proposal_delay: Option<Duration>,
        certificate_time: Option<CertificateTime>,
    ) -> Self {
        let (body, own_chunk) = (&block.body, block.body.find_chunk(shard));
        let latest_height = own_chunk
            .map_or(head.ledger().shards()[shard.as_index()].last_chunk.height, |chunk| {
                chunk.header.get_execution_height()
            });
        let transaction_count: usize =
            body.chunks.iter().map(|chunk| chunk.header.transaction_count as usize).sum();
        let timely_count = body.count_timely_chunks();
        let is_timely = own_chunk.is_some_and(|chunk| chunk.header.delay_blocks == 0);
        Self {
            is_network_fast: head.topology().region_count() == 1
                && timely_count + usize::from(!is_timely) == usize::from(head.spec().shard_count()),
            operation_count: own_chunk.map(|chunk| {
                chunk.header.transaction_count as usize + count_applied_credits(heads, shard, body)
            }),
            reported_bytes: own_chunk.map(|chunk| chunk.witness_bytes),
            // Nearly every transaction causes a credit.
            mean_operation_count: 2 * transaction_count / body.chunks.len().max(1),
            age_blocks: block.header.height.count_blocks_since(latest_height),
            has_late_chunk: body.has_late_chunk(),
            proposal_delay,
            certificate_time,
            has_timely_certificate: false,
            replacement_wait: None,
        }
    }

    fn is_hot(&self) -> bool {
        self.operation_count
            > Some((HOT_FACTOR * self.mean_operation_count).max(MIN_SAMPLE_OPERATIONS))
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
    operation_budget: f64,
    /// A further limit in operations, after chunks of the shard have been lost.
    backoff_limit: f64,
    /// Whether only this shard has been late, in a network without wide-area latency. The two-block
    /// cycle exists to amortize that latency, so it would only delay this shard and every block.
    keeps_short_cycle: bool,
    /// The operations of the shard's latest chunks, newest first.
    recent_sizes: VecDeque<usize>,
    own_operation_bytes: f64,
    /// The reported bytes of an operation in the shard's latest two chunks, newest first.
    reported_operation_bytes: [Option<f64>; 2],
    /// The lead of all shards that are neither hot nor omitted. It should be the same on all nodes,
    /// because a block waits for its last chunk.
    common_lead_time: Duration,
    /// Its upper bound, which follows from the blocks alone and so is the same on all nodes.
    lead_limit: Duration,
    /// The lead of the shard's chunks of the latest heights, newest first.
    recent_lead_times: VecDeque<Duration>,
    /// The time from sending to the certificate of the shard's latest chunk.
    latency: Duration,
    plan: Plan,
}

impl Planner {
    pub fn new(config: &ProtocolConfig) -> Self {
        Self {
            operation_budget: f64::INFINITY,
            backoff_limit: f64::INFINITY,
            keeps_short_cycle: false,
            recent_sizes: VecDeque::new(),
            own_operation_bytes: INITIAL_OPERATION_BYTES,
            reported_operation_bytes: [None; 2],
            common_lead_time: Duration::ZERO,
            lead_limit: Duration::ZERO,
            recent_lead_times: VecDeque::new(),
            latency: Duration::ZERO,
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

    /// The next height starts after `idle_time`.
    fn update_plan(
        &mut self,
        timers: &Timers,
        config: &ProtocolConfig,
        observation: Observation,
        idle_time: Duration,
    ) {
        self.recent_lead_times.truncate(MAX_INCLUSION_DELAY_BLOCKS.into());
        self.recent_lead_times.push_front(self.plan.lead_time);
        let operation_bytes = self.update_operation_bytes(observation);
        let max_bytes = config.max_chunk_bytes.min(crate::MAX_MESSAGE_BYTES);
        let [min_budget, max_budget] =
            [max_bytes / MIN_BUDGET_DIVISOR, max_bytes].map(|bytes| bytes as f64 / operation_bytes);
        self.update_budget(timers, observation, (min_budget, max_budget));
        let operation_budget =
            self.operation_budget.min(self.backoff_limit).clamp(min_budget, max_budget);
        let byte_budget = (operation_budget * operation_bytes).round() as usize;
        let latest_size = self.recent_sizes.front().copied().unwrap_or(0);
        let expected_bytes =
            byte_budget.min(EMPTY_WITNESS_BYTES + (latest_size as f64 * operation_bytes) as usize);
        let build_time =
            timers.scale_ms(BUILD_MS_PER_MEGABYTE).mul_f64(expected_bytes as f64 / 1e6);
        let max_lead_time = timers.scale_ms(config.max_lead_ms.into());
        let lead_time = self.update_lead_time(timers, observation, max_lead_time);
        // A pull of a part that is only queued adds load.
        let queueing_time = self.latency.saturating_sub(timers.scale_ms(FIXED_LATENCY_MS));
        self.plan = Plan {
            byte_budget,
            // The head's chunk has to be applied before the next one is built.
            lead_time: lead_time.min(idle_time.saturating_sub(2 * build_time)),
            expected_bytes,
            build_time,
            repair_delay: timers.scale_ms(MIN_REPAIR_DELAY_MS)
                + queueing_time.min(timers.scale_ms(CERTIFICATE_TARGET_MS)) / 3,
        };
    }

    fn update_budget(
        &mut self,
        timers: &Timers,
        observation: Observation,
        (min_budget, max_budget): (f64, f64),
    ) {
        self.keeps_short_cycle =
            observation.is_network_fast && (self.keeps_short_cycle || observation.age_blocks > 0);
        if let Some(size) = observation.operation_count {
            self.recent_sizes.truncate(RECOVERY_MEMORY_CHUNKS - 1);
            self.recent_sizes.push_front(size);
        }
        let budget = self.operation_budget.clamp(min_budget, max_budget);
        // Chunks below the lowest budget cannot have been late because of their size.
        let peak_size = self
            .recent_sizes
            .iter()
            .take(SIZE_MEMORY_CHUNKS)
            .max()
            .map(|&size| budget.min(size as f64));
        let peak_size = peak_size.filter(|&size| size >= min_budget);
        let Some(size) = observation.operation_count else {
            // Every block that could have included a chunk lacks it. If one was certified in time,
            // the proposers left it out.
            if observation.age_blocks > MAX_INCLUSION_DELAY_BLOCKS.into()
                && !observation.has_timely_certificate
            {
                let limit = self.backoff_limit.min(budget) / 2.0;
                self.backoff_limit = limit.min(peak_size.unwrap_or(limit)).max(min_budget);
            }
            return;
        };
        let Some(mut time) = observation.certificate_time else { return };
        let lead_time = self.recent_lead_times.get(observation.age_blocks as usize);
        let mut lead_time = lead_time.copied().unwrap_or_default();
        if let Some(wait) = observation.replacement_wait.filter(|wait| !wait.is_zero()) {
            (time.height_start, lead_time) = (time.height_start + wait, Duration::ZERO);
        }
        self.latency = (time.received_at + lead_time).saturating_sub(time.height_start);
        let first_third_at = time.first_third_at.unwrap_or(time.received_at);
        let first_third_time = first_third_at.saturating_sub(time.height_start);
        let [min_latency, max_latency] = [MIN_LOAD_SPREAD, MAX_LOAD_SPREAD]
            .map(|spread| lead_time + first_third_time.mul_f64(spread));
        let (window, latency) = if self.keeps_short_cycle {
            (timers.scale_ms(SHORT_CYCLE_LATENCY_MS), self.latency.min(max_latency))
        } else {
            let window = lead_time + timers.scale_ms(CERTIFICATE_TARGET_MS);
            (window, self.latency.clamp(min_latency, max_latency))
        };
        let mut factor = window.div_duration_f64(latency.max(timers.scale_ms(1)));
        let is_replacement = observation.replacement_wait.is_some();
        if observation.is_hot()
            && observation.age_blocks <= 1
            && !is_replacement
            && !self.keeps_short_cycle
        {
            factor = factor.max(MAX_BUDGET_FACTOR);
        }
        let divisor = if is_replacement { COMPETING_BUDGET_DIVISOR as f64 } else { 1.0 };
        if let Some(peak_size) = peak_size.filter(|_| is_replacement && factor < divisor) {
            // A chunk with the whole budget would have been late. Faulty producers cause replacements
            // at will, so these lower only the temporary limit.
            let failed_size = budget.min(self.backoff_limit).min(divisor * peak_size);
            self.backoff_limit = failed_size * MIN_BUDGET_FACTOR.max(factor / divisor);
        } else if factor >= 1.0 {
            let mut sizes = Vec::from(self.recent_sizes.clone());
            sizes.sort_unstable();
            let max_increased = (budget * MAX_BUDGET_FACTOR).max(sizes[sizes.len() / 2] as f64);
            self.operation_budget =
                (size as f64 * factor).clamp(budget * MIN_INCREASE_FACTOR, max_increased);
            // Late chunks are growing to two blocks of transactions, and would overshoot an unused budget.
            if let Some(peak_size) = peak_size.filter(|_| observation.age_blocks > 0) {
                self.operation_budget = self.operation_budget.min(peak_size * factor);
            }
            self.backoff_limit *= (factor / divisor).clamp(1.0, MAX_RECOVERY_FACTOR);
        } else if let Some(peak_size) = peak_size {
            self.operation_budget =
                peak_size.min(self.backoff_limit) * factor.max(MIN_BUDGET_FACTOR);
        }
    }

    fn update_lead_time(
        &mut self,
        timers: &Timers,
        observation: Observation,
        max_lead_time: Duration,
    ) -> Duration {
        if observation.has_late_chunk {
            (self.lead_limit, self.common_lead_time) = (max_lead_time, max_lead_time);
        } else {
            let decayed = self.lead_limit.mul_f64(1.0 - LEAD_DECREASE_GAIN);
            self.lead_limit = decayed.max(timers.scale_ms(BASE_LEAD_MS)).min(max_lead_time);
            let target = timers.scale_ms(PROPOSAL_TARGET_MS);
            let lead_time = self.common_lead_time + observation.proposal_delay.unwrap_or(target);
            self.common_lead_time = lead_time.saturating_sub(target).min(self.lead_limit);
        }
        match observation.operation_count {
            None => max_lead_time,
            Some(_) if observation.is_hot() => {
                let lead_time = self.latency.saturating_sub(timers.scale_ms(HOT_TARGET_MS));
                lead_time.clamp(self.common_lead_time, max_lead_time)
            }
            Some(_) => self.common_lead_time,
        }
    }
}
