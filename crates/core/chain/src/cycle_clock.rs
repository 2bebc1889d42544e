//! The clocks that pace [snapshot cycles](crate::SnapshotCycles).
//!
//! A cycle opens its slices, extends their holders and ends its interval by *ticks*. A block is one
//! tick before version 5. From then on it can be several, for two reasons:
//!
//! - Endorsers keep every chunk after the certified snapshot. A shard's transactions and credits
//!   therefore advance its clock, so that those chunks are bounded by the snapshot's size.
//! - A shard without a certified snapshot of the epoch runs at its highest pace while the network is
//!   quiet. Each part goes to about 37 holders, which a busy network cannot afford at that pace.
//!
//! No certificate's validity depends on a clock, so a wrong pace costs traffic or disk, but no data.
//! `journal/snapshot-cycle-scale.md` derives the constants.

use basalt_runtime::count_snapshot_parts;
use basalt_types::{BlockBody, Height, Parameters, ShardId, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::snapshot_cycles::count_slices;

/// A cycle distributes one part in this many ticks.
pub const TICKS_PER_PART: u64 = 4;
/// Clocks count records, of which a part has 4,096.
const RECORDS_PER_TICK: u64 = 1024;
/// At the highest pace, the slices open over this many blocks, or over `repair_after_blocks` if the
/// chain restores lost copies sooner.
const MIN_OPENING_BLOCKS: u64 = 576;
/// A block has at most one tick for this many parts of a slice, which bounds the draws of holders.
const SLICE_PARTS_PER_TICK: u64 = 5;
/// A holder has one request in flight for each slice, and keeps up with two parts a block.
pub const MAX_TICKS_PER_BLOCK: u64 = 2 * TICKS_PER_PART;
/// While a cycle runs, this many transactions and credits count as one record. Between cycles one does.
const RUNNING_LOAD_DIVISOR: u64 = 3;
/// A block is busy with more transactions than this for each shard.
const MAX_QUIET_TRANSACTIONS: u64 = 512;
/// A block is also busy if one in this many shards lacks a timely chunk.
const BUSY_SHARD_DIVISOR: usize = 16;
/// The network is quiet after this many blocks that are not busy.
const MIN_QUIET_BLOCKS: u64 = 8;

/// What a shard's cycles are doing when a block arrives.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CyclePhase {
    /// A cycle runs, and the shard has no certified snapshot of the epoch.
    Renewing,
    /// Any other cycle runs.
    Running,
    /// A slice is so late that a higher pace would only add holders.
    Delayed,
    /// No cycle runs.
    Waiting,
}

/// The clock of each shard's latest cycle. It is empty before the first block of version 5.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CycleClocks {
    /// The records by which each clock is ahead of one tick for each block.
    lead_records: Vec<u64>,
    last_busy_height: Height,
}

/// Returns the most records that a block adds to the clock of a cycle with `summary`.
fn get_max_step(parameters: &Parameters, summary: &ShardSummary) -> u64 {
    let part_count = u64::from(count_snapshot_parts(summary));
    let opening_blocks = MIN_OPENING_BLOCKS.min(parameters.get_repair_after_blocks());
    let slice_parts = part_count / u64::from(count_slices(summary));
    let max_ticks = (slice_parts / SLICE_PARTS_PER_TICK).clamp(1, MAX_TICKS_PER_BLOCK);
    (part_count * TICKS_PER_PART * RECORDS_PER_TICK / opening_blocks)
        .clamp(RECORDS_PER_TICK, max_ticks * RECORDS_PER_TICK)
}

/// Returns the transactions of each shard in `body` plus the credits that are sent to it.
fn count_loads(body: &BlockBody, shard_count: usize) -> Vec<u64> {
    let mut loads = vec![0; shard_count];
    for header in body.chunks.iter().map(|chunk| &chunk.header) {
        loads[header.shard.as_index()] += u64::from(header.transaction_count);
        for (load, &credit_count) in loads.iter_mut().zip(&header.credit_counts) {
            *load += u64::from(credit_count);
        }
    }
    loads
}

fn is_busy(body: &BlockBody, shard_count: usize) -> bool {
    let headers = || body.chunks.iter().map(|chunk| &chunk.header);
    let timely_count = headers().filter(|header| header.delay_blocks == 0).count();
    let transaction_count: u64 = headers().map(|header| u64::from(header.transaction_count)).sum();
    (shard_count - timely_count) * BUSY_SHARD_DIVISOR >= shard_count
        || transaction_count > MAX_QUIET_TRANSACTIONS * shard_count as u64
}

impl CycleClocks {
    /// Returns the ticks that the latest cycle of `shard` has had beyond one for each block.
    pub fn count_lead_ticks(&self, shard: ShardId) -> u64 {
        self.lead_records.get(shard.as_index()).map_or(0, |records| records / RECORDS_PER_TICK)
    }

    /// Returns the number of blocks that a renewal of the snapshot with `summary` needs for
    /// `tick_count` ticks, if the network stays as quiet or busy as it is at `height`.
    pub fn estimate_blocks(
        &self,
        parameters: &Parameters,
        summary: &ShardSummary,
        tick_count: u64,
        height: Height,
    ) -> u64 {
        let step = if self.is_quiet(height) {
            get_max_step(parameters, summary)
        } else {
            RECORDS_PER_TICK
        };
        (tick_count * RECORDS_PER_TICK).div_ceil(step)
    }

    /// Applies the block at `height` with `body`, whose chunks must be valid. `cycles` has the
    /// summary and the phase of each shard's latest cycle.
    pub fn apply_body(
        &mut self,
        parameters: &Parameters,
        height: Height,
        body: &BlockBody,
        cycles: &[Option<(&ShardSummary, CyclePhase)>],
    ) {
        let shard_count = cycles.len();
        self.lead_records.resize(shard_count, 0);
        if is_busy(body, shard_count) {
            self.last_busy_height = height;
        }
        let (is_quiet, loads) = (self.is_quiet(height), count_loads(body, shard_count));
        for ((lead, &cycle), load) in self.lead_records.iter_mut().zip(cycles).zip(loads) {
            let Some((summary, phase)) = cycle else { continue };
            let step = match phase {
                CyclePhase::Renewing if is_quiet => u64::MAX,
                CyclePhase::Renewing | CyclePhase::Running => load / RUNNING_LOAD_DIVISOR,
                CyclePhase::Delayed => 0,
                CyclePhase::Waiting => load,
            };
            *lead +=
                step.clamp(RECORDS_PER_TICK, get_max_step(parameters, summary)) - RECORDS_PER_TICK;
        }
    }

    /// Sets the clock of `shard` to one tick for each block of its latest cycle.
    pub fn reset_clock(&mut self, shard: ShardId) {
        self.lead_records.get_mut(shard.as_index()).into_iter().for_each(|lead| *lead = 0);
    }

    fn is_quiet(&self, height: Height) -> bool {
        !self.lead_records.is_empty()
            && height.count_blocks_since(self.last_busy_height) >= MIN_QUIET_BLOCKS
    }
}
