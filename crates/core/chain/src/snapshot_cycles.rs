//! Snapshot cycles, which make each shard recoverable without its replicas.
//!
//! A cycle fixes a shard's state and divides its snapshot into slices. Randomly drawn holders store
//! each slice and sign for it. Once blocks hold a certificate for every slice, the snapshot is
//! *certified*. Together with the later chunks, which their endorsers keep, it yields the shard's
//! state at any later height. `journal/shard-recovery.md` derives the constants.
//!
//! Slices open in turn. Each time a download's duration passes without a certificate, a slice's
//! holders grow by half, until they have two-thirds of stake. The next cycle starts after 8 blocks
//! for each part. A cycle that is still unfinished after its timeout is replaced, and releases
//! nothing. Replicas that withhold or forge parts get no signature, so the previous snapshot and
//! all later chunks stay.

use std::{ops::Range, sync::Arc};

use basalt_runtime::{LedgerState, count_snapshot_parts};
use basalt_types::{
    BlockBody, Feature, Height, Seed, ShardId, ShardSummary, SliceCertificate, SliceId,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::BlockError;

/// A cycle distributes one part in this many blocks, which bounds its traffic at any shard size.
pub const BLOCKS_PER_PART: u64 = 4;
/// The shortest time from the start of one cycle to that of the next.
pub const MIN_CYCLE_BLOCKS: u64 = 32;
/// Time for the replicas to write the snapshot before its first slice opens.
const SNAPSHOT_WRITE_BLOCKS: u64 = 2;
/// Time beyond a slice's download for its certificate to reach a block.
const CERTIFICATION_BLOCKS: u64 = 6;
/// With a third of stake silent, a slice needs about four extensions of its holders.
const TIMEOUT_EXTENSION_COUNT: u64 = 8;
const MAX_SLICE_COUNT: u32 = u16::BITS;
/// Smaller slices would only add certificates.
const MIN_SLICE_PARTS: u32 = 16;
/// The first cycles of consecutive shards start this far apart, in groups of this many shards.
const STAGGER_BLOCKS: u64 = 4;
const MAX_STAGGERED_SHARDS: u64 = 64;

/// Returns the number of blocks within which every shard starts its first cycle of an epoch.
fn get_stagger_period(shard_count: usize) -> u64 {
    STAGGER_BLOCKS * MAX_STAGGERED_SHARDS.min(shard_count as u64)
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
        (count_snapshot_parts(&self.summary) / MIN_SLICE_PARTS).clamp(1, MAX_SLICE_COUNT) as u8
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

    /// Returns how often the holders of the slice at `slice_index` have been extended by
    /// `head_height` unless it is certified, or `None` if the slice has not opened.
    pub fn count_extensions(&self, slice_index: u8, head_height: Height) -> Option<u64> {
        let first_part = self.get_slice_parts(slice_index).start;
        let delay_blocks = SNAPSHOT_WRITE_BLOCKS + BLOCKS_PER_PART * u64::from(first_part);
        let open_blocks =
            head_height.0.checked_sub(self.start_height.saturating_add(delay_blocks).0)?;
        Some(open_blocks / self.get_extension_blocks())
    }

    /// Returns the number of blocks from this cycle's start to that of the next. The slices open
    /// in the first half.
    pub fn get_interval_blocks(&self) -> u64 {
        MIN_CYCLE_BLOCKS.max(2 * BLOCKS_PER_PART * u64::from(count_snapshot_parts(&self.summary)))
    }

    /// Returns the number of blocks after which another cycle replaces this one if it is unfinished.
    pub fn get_timeout_blocks(&self) -> u64 {
        self.get_interval_blocks() + TIMEOUT_EXTENSION_COUNT * self.get_extension_blocks()
    }

    /// Returns the time for a holder to download a slice and for a block to certify it.
    fn get_extension_blocks(&self) -> u64 {
        let slice_parts = count_snapshot_parts(&self.summary).div_ceil(self.count_slices().into());
        BLOCKS_PER_PART * u64::from(slice_parts) + CERTIFICATION_BLOCKS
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
    fn is_cycle_due(
        &self,
        shard: ShardId,
        shard_count: usize,
        height: Height,
        epoch_start: Height,
    ) -> bool {
        let get_age = |cycle: &SnapshotCycle| height.count_blocks_since(cycle.start_height);
        match (&self.running, &self.certified) {
            (Some(running), _) => get_age(running) >= running.get_timeout_blocks(),
            (None, Some(certified)) if certified.start_height >= epoch_start => {
                get_age(certified) >= certified.get_interval_blocks()
            }
            (None, _) => {
                let period = get_stagger_period(shard_count);
                height.0 % period == (1 + STAGGER_BLOCKS * u64::from(shard.0)) % period
            }
        }
    }
}

/// The cycles of all shards. It is empty before the first block of version 3.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotCycles(Vec<ShardCycles>);

impl SnapshotCycles {
    /// Returns the latest cycle of `shard` whose snapshot is certified. Without one, the shard
    /// survives only on its replicas.
    pub fn find_certified(&self, shard: ShardId) -> Option<&Arc<SnapshotCycle>> {
        self.0.get(shard.as_index())?.certified.as_ref()
    }

    /// Returns the unfinished cycle of `shard`.
    pub fn find_running(&self, shard: ShardId) -> Option<&Arc<SnapshotCycle>> {
        self.0.get(shard.as_index())?.running.as_ref()
    }

    /// Returns whether `shard` has a certified snapshot whose successor has timed out by `head_height`.
    pub fn is_overdue(&self, shard: ShardId, head_height: Height) -> bool {
        self.find_certified(shard).zip(self.find_running(shard)).is_some_and(
            |(certified, running)| {
                head_height.count_blocks_since(certified.start_height)
                    >= certified.get_interval_blocks() + running.get_timeout_blocks()
            },
        )
    }

    /// Returns the height by which every shard of `ledger` is expected to have a certified snapshot
    /// of the epoch that starts at `epoch_start`, or `None` if each has one.
    pub fn estimate_renewal_height(
        &self,
        ledger: &LedgerState,
        epoch_start: Height,
    ) -> Option<Height> {
        let estimate_height = |(shard, summary): (ShardId, &ShardSummary)| {
            if self.find_certified(shard).is_some_and(|cycle| cycle.start_height >= epoch_start) {
                return None;
            }
            let latest_start = ledger.height().saturating_add(get_stagger_period(self.0.len()));
            let (start_height, summary) = (self.find_running(shard))
                .map_or((latest_start, summary), |cycle| (cycle.start_height, &cycle.summary));
            let download_blocks = BLOCKS_PER_PART * u64::from(count_snapshot_parts(summary));
            Some(
                start_height
                    .saturating_add(SNAPSHOT_WRITE_BLOCKS + download_blocks + CERTIFICATION_BLOCKS),
            )
        };
        let heights = (0..).map(ShardId).zip(ledger.shards()).filter_map(estimate_height);
        heights.max().map(|height| height.max(ledger.height().next()))
    }

    /// Returns the cycle of `slice` if the next block may certify that slice.
    pub fn find_awaiting_cycle(&self, slice: SliceId) -> Option<&Arc<SnapshotCycle>> {
        let cycles = self.0.get(slice.shard.as_index())?;
        let is_uncertified = cycles.uncertified_slices.checked_shr(slice.index.into())? & 1 == 1;
        let cycle = cycles.running.as_ref()?;
        (is_uncertified && cycle.start_height == slice.start_height).then_some(cycle)
    }

    /// Iterates over the slices that the next block may certify, each with its cycle.
    pub fn iter_uncertified_slices(&self) -> impl Iterator<Item = (SliceId, &Arc<SnapshotCycle>)> {
        let slices = self.0.iter().flat_map(|cycles| &cycles.running);
        let slices = slices.flat_map(|cycle| cycle.iter_slices());
        slices.filter_map(|slice| Some((slice, self.find_awaiting_cycle(slice)?)))
    }

    /// Returns the cycles after the block with `body` and `seed`, which leads to `ledger`. The
    /// caller checks the signers of its certificates. `epoch_start` is the first height of the next
    /// block's epoch. Its start abandons the running cycles, whose holders may have lost their keys,
    /// and every shard starts a cycle with holders from the new set.
    pub(crate) fn apply_body(
        &self,
        body: &BlockBody,
        seed: Seed,
        ledger: &LedgerState,
        epoch_start: Height,
    ) -> Result<Self, BlockError> {
        let mut next = self.clone();
        next.record_certificates(&body.slice_certificates)?;
        if body.version.has(Feature::SnapshotCycles) {
            next.start_due_cycles(ledger, seed, epoch_start);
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
            let cycles = &mut self.0[slice.shard.as_index()];
            cycles.uncertified_slices &= !(1 << slice.index);
            if cycles.uncertified_slices == 0 {
                cycles.certified = cycles.running.take();
            }
        }
        Ok(())
    }

    fn start_due_cycles(&mut self, ledger: &LedgerState, seed: Seed, epoch_start: Height) {
        let (start_height, summaries) = (ledger.height(), ledger.shards());
        self.0.resize_with(summaries.len(), ShardCycles::default);
        for ((shard, cycles), &summary) in (0..).map(ShardId).zip(&mut self.0).zip(summaries) {
            if start_height < epoch_start {
                (cycles.running, cycles.uncertified_slices) = (None, 0);
            } else if cycles.is_cycle_due(shard, summaries.len(), start_height, epoch_start) {
                let cycle = SnapshotCycle { shard, start_height, summary, seed };
                cycles.uncertified_slices = u16::MAX >> (u16::BITS as u8 - cycle.count_slices());
                cycles.running = Some(Arc::new(cycle));
            }
        }
    }
}
