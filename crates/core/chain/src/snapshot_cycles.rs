//! Snapshot cycles, which make each shard recoverable without its replicas.
//!
//! A cycle fixes a shard's state and divides its snapshot into slices. Randomly drawn holders store
//! each slice and sign for it. Once blocks hold a certificate for every slice, the snapshot is
//! *certified*. Together with the later chunks, which their endorsers keep, it yields the shard's
//! state at any later height. `journal/shard-recovery.md` derives the constants.
//!
//! Slices open in turn. Each time a download's duration passes without a certificate, a slice's
//! holders grow, until they have two-thirds of stake. The next cycle starts after 8
//! [ticks](crate::cycle_clock) for each part. A cycle that is still unfinished after its timeout is replaced, and releases
//! nothing. Replicas that withhold or forge parts get no signature, so the previous snapshot and
//! all later chunks stay.
//!
//! Replicas can delay the last certificate. From version 5 on, the next cycle does not start with a late
//! one, because they could then choose its seed, and so its holders.

use std::{ops::Range, sync::Arc};

use basalt_runtime::{LedgerState, count_snapshot_parts};
use basalt_types::{
    BlockBody, Feature, Height, Parameters, ProtocolVersion, Seed, ShardId, ShardSummary,
    SliceCertificate, SliceId,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::BlockError;
use crate::cycle_clock::{CycleClocks, CyclePhase, TICKS_PER_PART};

/// The shortest time from the start of one cycle to that of the next.
pub const MIN_CYCLE_BLOCKS: u64 = 32;
/// Time for the replicas to write the snapshot before its first slice opens.
const SNAPSHOT_WRITE_TICKS: u64 = 2;
/// Time beyond a slice's download for its certificate to reach a block.
const CERTIFICATION_TICKS: u64 = 6;
/// With a third of stake silent, a slice needs about five extensions of its holders.
const TIMEOUT_EXTENSION_COUNT: u64 = 8;
/// A slice that has had this many extensions keeps its cycle at one tick a block.
const DELAYED_EXTENSION_COUNT: u64 = 3;
const MAX_SLICE_COUNT: u32 = u16::BITS;
/// Smaller slices would only add certificates.
const MIN_SLICE_PARTS: u32 = 16;
/// A cycle that its clock makes due early starts at one height in this many. Senders can move the clock
/// by 16 ticks while they know a seed, and so choose among at most two draws of holders.
const EARLY_START_BLOCKS: u64 = 16;
/// The first cycles of consecutive shards start this far apart, in groups of this many shards.
const STAGGER_BLOCKS: u64 = 4;
const MAX_STAGGERED_SHARDS: u64 = 64;

/// Returns the number of blocks within which every shard starts its first cycle of an epoch.
fn get_stagger_period(shard_count: usize) -> u64 {
    STAGGER_BLOCKS * MAX_STAGGERED_SHARDS.min(shard_count as u64)
}

pub(crate) fn count_slices(summary: &ShardSummary) -> u8 {
    (count_snapshot_parts(summary) / MIN_SLICE_PARTS).clamp(1, MAX_SLICE_COUNT) as u8
}

/// One attempt to certify a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotCycle {
    /// The shard.
    pub shard: ShardId,
    /// Height of the block that started the cycle.
    pub start_height: Height,
    /// The shard's state after that block.
    pub summary: ShardSummary,
    /// The seed of that height, which determines the holders.
    pub(crate) seed: Seed,
}

impl SnapshotCycle {
    /// The height under which the snapshot is stored and requested.
    pub fn snapshot_height(&self) -> Height {
        self.summary.last_chunk.height
    }

    /// Returns the number of slices, from 1 to 16.
    pub fn count_slices(&self) -> u8 {
        count_slices(&self.summary)
    }

    /// Iterates over the slices in the order in which they open.
    pub fn iter_slices(&self) -> impl Iterator<Item = SliceId> + use<> {
        let (shard, start_height) = (self.shard, self.start_height);
        (0..self.count_slices()).map(move |index| SliceId { shard, start_height, index })
    }

    /// Returns the indexes of the snapshot parts in the slice at `slice_index`.
    pub fn get_slice_parts(&self, slice_index: u8) -> Range<u32> {
        let part_count = u64::from(count_snapshot_parts(&self.summary));
        let get_start = |index: u64| (index * part_count / u64::from(self.count_slices())) as u32;
        get_start(slice_index.into())..get_start(u64::from(slice_index) + 1)
    }

    /// Returns how often the holders of the slice at `slice_index` have been extended after
    /// `tick_count` ticks unless it is certified, or `None` if the slice has not opened.
    pub fn count_extensions(&self, slice_index: u8, tick_count: u64) -> Option<u64> {
        let first_part = self.get_slice_parts(slice_index).start;
        let delay_ticks = SNAPSHOT_WRITE_TICKS + TICKS_PER_PART * u64::from(first_part);
        Some(tick_count.checked_sub(delay_ticks)? / self.get_extension_ticks())
    }

    /// Returns the number of ticks from this cycle's start to that of the next. The slices open
    /// in the first half.
    pub fn get_interval_ticks(&self) -> u64 {
        MIN_CYCLE_BLOCKS.max(2 * TICKS_PER_PART * u64::from(count_snapshot_parts(&self.summary)))
    }

    /// Returns the number of blocks after which another cycle replaces this one if it is unfinished.
    /// It assumes the lowest pace, so that holders that cannot follow a higher one still finish.
    pub fn get_timeout_blocks(&self) -> u64 {
        self.get_interval_ticks() + TIMEOUT_EXTENSION_COUNT * self.get_extension_ticks()
    }

    /// Returns the number of blocks between the heights at which the next cycle may start after the
    /// interval. Each of those heights offers one draw of holders for each slice.
    fn get_late_start_blocks(&self, version: ProtocolVersion) -> u64 {
        match version.has(Feature::CycleClocks) {
            true => MIN_CYCLE_BLOCKS * u64::from(self.count_slices()),
            false => 1,
        }
    }

    /// Returns the time for a holder to download a slice and for a block to certify it.
    fn get_extension_ticks(&self) -> u64 {
        let slice_parts = count_snapshot_parts(&self.summary).div_ceil(self.count_slices().into());
        TICKS_PER_PART * u64::from(slice_parts) + CERTIFICATION_TICKS
    }
}

/// The cycles of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct ShardCycles {
    certified: Option<Arc<SnapshotCycle>>,
    running: Option<Arc<SnapshotCycle>>,
    /// One bit for each slice of `running` that lacks a certificate.
    uncertified_slices: u16,
}

impl ShardCycles {
    fn find_latest(&self) -> Option<&Arc<SnapshotCycle>> {
        self.running.as_ref().or(self.certified.as_ref())
    }

    fn find_certified_since(&self, epoch_start: Height) -> Option<&Arc<SnapshotCycle>> {
        self.certified.as_ref().filter(|cycle| cycle.start_height >= epoch_start)
    }

    /// Returns the phase of the latest cycle after `tick_count` of its ticks.
    fn get_phase(&self, tick_count: u64, epoch_start: Height) -> CyclePhase {
        let Some(running) = &self.running else { return CyclePhase::Waiting };
        let oldest_index = self.uncertified_slices.trailing_zeros() as u8;
        if running.count_extensions(oldest_index, tick_count) >= Some(DELAYED_EXTENSION_COUNT) {
            CyclePhase::Delayed
        } else if self.find_certified_since(epoch_start).is_none() {
            CyclePhase::Renewing
        } else {
            CyclePhase::Running
        }
    }
}

/// The cycles of all shards. It is empty before the first block of version 3.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotCycles {
    shards: Vec<ShardCycles>,
    /// The chain state encodes it with the other fields of version 5.
    #[borsh(skip)]
    pub(crate) clocks: CycleClocks,
}

impl SnapshotCycles {
    /// Returns the clock of the latest cycle of `shard`, or 0. `head_height` is that of this state.
    pub fn count_ticks(&self, shard: ShardId, head_height: Height) -> u64 {
        let cycle = self.shards.get(shard.as_index()).and_then(ShardCycles::find_latest);
        cycle.map_or(0, |cycle| {
            head_height.count_blocks_since(cycle.start_height) + self.clocks.count_lead_ticks(shard)
        })
    }

    /// Returns the latest cycle of `shard` whose snapshot is certified. Without one, the shard
    /// survives only on its replicas.
    pub fn find_certified(&self, shard: ShardId) -> Option<&Arc<SnapshotCycle>> {
        self.shards.get(shard.as_index())?.certified.as_ref()
    }

    /// Returns the unfinished cycle of `shard`.
    pub fn find_running(&self, shard: ShardId) -> Option<&Arc<SnapshotCycle>> {
        self.shards.get(shard.as_index())?.running.as_ref()
    }

    /// Returns whether `shard` has a certified snapshot whose successor has timed out by `head_height`.
    pub fn is_overdue(&self, shard: ShardId, head_height: Height) -> bool {
        self.find_certified(shard).zip(self.find_running(shard)).is_some_and(
            |(certified, running)| {
                head_height.count_blocks_since(certified.start_height)
                    >= certified.get_interval_ticks() + running.get_timeout_blocks()
            },
        )
    }

    /// Returns the height by which every shard of `ledger` is expected to have a certified snapshot
    /// of the epoch that starts at `epoch_start`, or `None` if each has one.
    pub fn estimate_renewal_height(
        &self,
        parameters: &Parameters,
        ledger: &LedgerState,
        epoch_start: Height,
    ) -> Option<Height> {
        let estimate_height = |(shard, summary): (ShardId, &ShardSummary)| {
            if self.find_certified(shard).is_some_and(|cycle| cycle.start_height >= epoch_start) {
                return None;
            }
            let height = ledger.height();
            let (first_height, tick_count, summary) = match self.find_running(shard) {
                Some(cycle) => (height, self.count_ticks(shard, height), &cycle.summary),
                None => (height.saturating_add(get_stagger_period(self.shards.len())), 0, summary),
            };
            let download_ticks = TICKS_PER_PART * u64::from(count_snapshot_parts(summary));
            let remaining_ticks = (SNAPSHOT_WRITE_TICKS + download_ticks + CERTIFICATION_TICKS)
                .saturating_sub(tick_count);
            let block_count =
                self.clocks.estimate_blocks(parameters, summary, remaining_ticks, height);
            Some(first_height.saturating_add(block_count))
        };
        let heights = (0..).map(ShardId).zip(ledger.shards()).filter_map(estimate_height);
        heights.max().map(|height| height.max(ledger.height().next()))
    }

    /// Returns the cycle of `slice` if the next block may certify that slice.
    pub fn find_awaiting_cycle(&self, slice: SliceId) -> Option<&Arc<SnapshotCycle>> {
        let cycles = self.shards.get(slice.shard.as_index())?;
        let is_uncertified = cycles.uncertified_slices.checked_shr(slice.index.into())? & 1 == 1;
        let cycle = cycles.running.as_ref()?;
        (is_uncertified && cycle.start_height == slice.start_height).then_some(cycle)
    }

    /// Iterates over the slices that the next block may certify, each with its cycle.
    pub fn iter_uncertified_slices(&self) -> impl Iterator<Item = (SliceId, &Arc<SnapshotCycle>)> {
        let slices = self.shards.iter().flat_map(|cycles| &cycles.running);
        let slices = slices.flat_map(|cycle| cycle.iter_slices());
        slices.filter_map(|slice| Some((slice, self.find_awaiting_cycle(slice)?)))
    }

    /// Returns the cycles after the block with `body` and `seed` at `height`, which leads to `summaries`. The
    /// caller checks the signers of its certificates. `epoch_start` is the first height of the next
    /// block's epoch. Its start abandons the running cycles, whose holders may have lost their keys,
    /// and every shard starts a cycle with holders from the new set.
    pub(crate) fn apply_body(
        &self,
        parameters: &Parameters,
        body: &BlockBody,
        seed: Seed,
        height: Height,
        summaries: &[ShardSummary],
        epoch_start: Height,
    ) -> Result<Self, BlockError> {
        let mut next = self.clone();
        next.record_certificates(&body.slice_certificates)?;
        if body.version.has(Feature::SnapshotCycles) {
            next.shards.resize_with(summaries.len(), ShardCycles::default);
            if body.version.has(Feature::CycleClocks) {
                next.advance_clocks(parameters, body, height, epoch_start);
                next.reset_late_clocks(&body.slice_certificates, height);
            }
            next.start_due_cycles(body.version, height, summaries, seed, epoch_start);
        }
        Ok(next)
    }

    fn record_certificates(&mut self, certificates: &[SliceCertificate]) -> Result<(), BlockError> {
        let mut preceding_shard = None;
        for &SliceCertificate { slice, .. } in certificates {
            if preceding_shard.replace(slice.shard) >= Some(slice.shard) {
                return Err(BlockError::SliceOrder { slice });
            }
            self.find_awaiting_cycle(slice).ok_or(BlockError::UnknownSlice { slice })?;
            let cycles = &mut self.shards[slice.shard.as_index()];
            cycles.uncertified_slices &= !(1 << slice.index);
            if cycles.uncertified_slices == 0 {
                cycles.certified = cycles.running.take();
            }
        }
        Ok(())
    }

    fn advance_clocks(
        &mut self,
        parameters: &Parameters,
        body: &BlockBody,
        height: Height,
        epoch_start: Height,
    ) {
        let phases = Vec::from_iter((0..).map(ShardId).zip(&self.shards).map(|(shard, cycles)| {
            let phase = cycles.get_phase(self.count_ticks(shard, height), epoch_start);
            Some((&cycles.find_latest()?.summary, phase))
        }));
        self.clocks.apply_body(parameters, height, body, &phases);
    }

    /// Removes the lead of each cycle that `certificates` complete after its clock has reached the
    /// interval. Otherwise the height of that certificate would select the next cycle's early start.
    fn reset_late_clocks(&mut self, certificates: &[SliceCertificate], height: Height) {
        for shard in certificates.iter().map(|certificate| certificate.slice.shard) {
            if let ShardCycles { running: None, certified: Some(cycle), .. } =
                &self.shards[shard.as_index()]
                && self.count_ticks(shard, height) >= cycle.get_interval_ticks()
            {
                self.clocks.reset_clock(shard);
            }
        }
    }

    fn is_cycle_due(
        &self,
        version: ProtocolVersion,
        shard: ShardId,
        height: Height,
        epoch_start: Height,
    ) -> bool {
        let cycles = &self.shards[shard.as_index()];
        if let Some(running) = &cycles.running {
            height.count_blocks_since(running.start_height) >= running.get_timeout_blocks()
        } else if let Some(certified) = cycles.find_certified_since(epoch_start) {
            let interval = certified.get_interval_ticks();
            match height.count_blocks_since(certified.start_height).checked_sub(interval) {
                Some(late_blocks) => {
                    late_blocks.is_multiple_of(certified.get_late_start_blocks(version))
                }
                None => {
                    self.count_ticks(shard, height) >= interval
                        && height.0 % EARLY_START_BLOCKS == u64::from(shard.0) % EARLY_START_BLOCKS
                }
            }
        } else {
            let period = get_stagger_period(self.shards.len());
            height.0 % period == (1 + STAGGER_BLOCKS * u64::from(shard.0)) % period
        }
    }

    fn start_due_cycles(
        &mut self,
        version: ProtocolVersion,
        start_height: Height,
        summaries: &[ShardSummary],
        seed: Seed,
        epoch_start: Height,
    ) {
        for (shard, &summary) in (0..).map(ShardId).zip(summaries) {
            let is_due = self.is_cycle_due(version, shard, start_height, epoch_start);
            let cycles = &mut self.shards[shard.as_index()];
            if start_height < epoch_start {
                (cycles.running, cycles.uncertified_slices) = (None, 0);
            } else if is_due {
                self.clocks.reset_clock(shard);
                let cycle = SnapshotCycle { shard, start_height, summary, seed };
                cycles.uncertified_slices = u16::MAX >> (u16::BITS as u8 - cycle.count_slices());
                cycles.running = Some(Arc::new(cycle));
            }
        }
    }
}

#[cfg(test)]
mod tests;
