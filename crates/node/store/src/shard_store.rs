//! The history and snapshots of one shard, and the recovery of its state from them.

use std::ops::{Bound, Range, RangeInclusive};
use std::sync::Arc;

use basalt_runtime::{
    FrozenState, ShardState, SnapshotPart, SubtreeReplay, count_account_parts,
    count_snapshot_parts, verify_snapshot_part,
};
use basalt_types::{
    BatchId, ChainSpec, Chunk, CreditDetails, Hash, Height, ReceiptDelivery, ShardId, ShardSummary,
};
use parking_lot::Mutex;

use crate::coverage::ChunkCoverage;
use crate::error::allow_read_error;
use crate::format::Magic;
use crate::record_log::SegmentLimits;
use crate::volume::Volume;
use crate::{RecordLog, Result, SnapshotStore, ValueFile, subtract_ranges};

pub(crate) const SHARDS_DIRECTORY: &str = "shards";
const BATCH_MAGIC: Magic = b"BSLTBTCH";

/// Roots are stored once in this many heights even if they are unchanged, which ends a search.
const FULL_ROOTS_INTERVAL: u64 = 256;

/// The data of one stored shard.
pub struct ShardStore {
    shard: ShardId,
    chunks: RecordLog<Height, Chunk>,
    credit_details: RecordLog<Height, CreditDetails>,
    subtree_roots: RecordLog<Height, Vec<Hash>>,
    snapshots: SnapshotStore,
    volume: Arc<Volume>,
    coverage: Mutex<ChunkCoverage>,
    /// The snapshot height and the part index to scrub next.
    scrub_position: Mutex<(Height, u32)>,
}

fn build_batch_path(BatchId { height, source, destination }: BatchId) -> String {
    format!("{SHARDS_DIRECTORY}/{source}/{height}-{destination}.batch")
}

impl ShardStore {
    pub(crate) fn open(
        volume: &Arc<Volume>,
        shard: ShardId,
        limits: SegmentLimits,
    ) -> Result<Self> {
        let directory = format!("{SHARDS_DIRECTORY}/{shard}");
        volume.open_directory(&directory)?;
        let chunks = RecordLog::open(volume, &format!("{directory}/chunks"), limits)?;
        let credit_details = RecordLog::open(volume, &format!("{directory}/credits"), limits)?;
        let subtree_roots = RecordLog::open(volume, &format!("{directory}/roots"), limits)?;
        let snapshots = SnapshotStore::open(volume, &format!("{directory}/snapshots"))?;
        volume.sync_directory(&directory)?;
        Ok(Self {
            shard,
            chunks,
            credit_details,
            subtree_roots,
            snapshots,
            volume: volume.clone(),
            coverage: Mutex::new(ChunkCoverage::new()),
            scrub_position: Mutex::default(),
        })
    }

    /// Returns the id of the shard.
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// Returns the shard's finalized chunks.
    pub fn chunks(&self) -> &RecordLog<Height, Chunk> {
        &self.chunks
    }

    /// Returns the transfers behind the incoming batches of each chunk. A chunk without batches
    /// has an empty record, so that the keys alone show what is missing.
    pub fn credit_details(&self) -> &RecordLog<Height, CreditDetails> {
        &self.credit_details
    }

    /// Returns the result of [`ShardState::get_subtree_roots`] after each chunk. It is empty if it
    /// is unchanged, so that the keys are consecutive.
    /// The log only speeds up reads at past heights, so it need not be complete or synced.
    pub fn subtree_roots(&self) -> &RecordLog<Height, Vec<Hash>> {
        &self.subtree_roots
    }

    /// Stages the roots of `state`, whose latest chunk is `chunk`, in [`Self::subtree_roots`].
    pub fn stage_subtree_roots(&self, chunk: &Chunk, state: &ShardState) {
        let is_empty = chunk.body.incoming.is_empty() && chunk.body.transactions.is_empty();
        let roots = state.get_subtree_roots();
        if roots.len() == 1 {
            return;
        }
        let is_unchanged = is_empty
            && self.subtree_roots.get_last_key().is_some_and(|last| {
                last.0 / FULL_ROOTS_INTERVAL == chunk.header.height.0 / FULL_ROOTS_INTERVAL
            });
        let record = if is_unchanged { Vec::new() } else { roots.to_vec() };
        self.subtree_roots.stage_record(chunk.header.height, &record);
    }

    /// Writes the staged records of each log through `last_height`, and syncs the chunks.
    pub fn write_staged_records(&self, last_height: Height) -> Result<()> {
        self.chunks.write_staged_records(last_height)?;
        self.credit_details.write_staged_records(last_height)?;
        self.subtree_roots.write_staged_records(last_height)?;
        self.chunks.sync()
    }

    /// Writes the staged records that lead to `frozen`, and then its snapshot if the disk has the space.
    /// A restart from a snapshot would not apply those chunks again.
    pub fn write_snapshot(&self, frozen: &FrozenState) -> Result<()> {
        self.write_staged_records(frozen.summary().last_chunk.height)?;
        self.snapshots.write_if_space_allows(frozen)
    }

    /// Returns the latest stored roots at or below `height`. They may be outdated.
    pub fn find_subtree_roots(&self, height: Height) -> Result<Option<Vec<Hash>>> {
        let heights = self.subtree_roots.iter_keys_descending(Height(0)..=height);
        let mut records = heights.filter_map(|height| self.subtree_roots.get(&height).transpose());
        records.find(|record| !record.as_ref().is_ok_and(Vec::is_empty)).transpose()
    }

    /// Durably stores an outgoing batch whose chunk a restored backup has lost.
    pub fn write_restored_batch(&self, delivery: &ReceiptDelivery) -> Result<()> {
        ValueFile::new(&self.volume, &build_batch_path(delivery.id), BATCH_MAGIC)
            .write_value(delivery)
    }

    /// Returns the batch `id` of [`Self::write_restored_batch`], unless it is absent, corrupt or unreadable.
    pub fn read_restored_batch(&self, id: BatchId) -> Result<Option<ReceiptDelivery>> {
        ValueFile::new(&self.volume, &build_batch_path(id), BATCH_MAGIC).read_value()
    }

    /// Returns the shard's snapshots. The genesis state is the snapshot at height 0.
    pub fn snapshots(&self) -> &SnapshotStore {
        &self.snapshots
    }

    /// Returns the ranges of `heights` in which chunks may be missing, in ascending order. The last
    /// of `heights` must be that of a finalized chunk.
    ///
    /// Each omission costs one read per process. A call makes a bounded number of reads, and
    /// returns `None` if another call is required.
    pub fn find_chunk_gaps(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Option<Vec<RangeInclusive<Height>>>> {
        self.coverage.lock().find_gaps(&self.chunks, heights)
    }

    /// Returns the ranges of `heights` whose states cannot be rebuilt, in ascending order. A state
    /// needs a snapshot at or below its height, and every chunk in between. `chunk_gaps` must
    /// ascend, and cover the heights from the last snapshot at or below the first of `heights`.
    pub fn list_state_gaps(
        &self,
        heights: RangeInclusive<Height>,
        chunk_gaps: &[RangeInclusive<Height>],
    ) -> Vec<RangeInclusive<Height>> {
        let (mut readable, last_height) = (Vec::new(), *heights.end());
        let find_next = |start| self.snapshots.find_earliest(start);
        let mut base = (self.snapshots.find_latest(*heights.start()))
            .or_else(|| find_next(Bound::Excluded(*heights.start())));
        while let Some(first) = base.map(|summary| summary.last_chunk.height)
            && first <= last_height
        {
            let gap = chunk_gaps.iter().find(|gap| !gap.is_empty() && *gap.end() > first);
            let last = gap.map_or(last_height, |gap| gap.start().saturating_sub(1).max(first));
            readable.push(first..=last);
            base = find_next(Bound::Excluded(last));
        }
        subtract_ranges(heights, readable)
    }

    /// Returns the ranges of `heights` that have chunks and no credit details, in ascending order.
    pub fn list_credit_detail_gaps(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Vec<RangeInclusive<Height>> {
        let gaps = self.credit_details.iter_gaps(heights);
        gaps.flat_map(|gap| subtract_ranges(gap.clone(), self.chunks.iter_gaps(gap))).collect()
    }

    /// Returns whether a read error may be hiding a chunk or credit details of `heights`, or a
    /// snapshot that leads to one of their states.
    pub fn has_unreadable_records(&self, heights: RangeInclusive<Height>) -> bool {
        self.snapshots.list_suspended_heights().first().is_some_and(|first| first <= heights.end())
            || self.chunks.has_unreadable_records(heights.clone())
            || self.credit_details.has_unreadable_records(heights)
    }

    /// Scrubs the next records of each log, and the next snapshot part. A snapshot with a corrupt
    /// part is quarantined, and one with an unreadable part is suspended.
    pub fn scrub_records(&self) -> Result<()> {
        self.chunks.scrub_records()?;
        self.credit_details.scrub_records()?;
        self.subtree_roots.scrub_records()?;
        self.snapshots.resume_snapshots()?;
        let mut position = self.scrub_position.lock();
        let first_summary = self.snapshots.find_earliest(Bound::Included(position.0));
        let mut summaries = std::iter::successors(first_summary, |summary| {
            self.snapshots.find_earliest(Bound::Excluded(summary.last_chunk.height))
        });
        let next_part = summaries.find_map(|summary| {
            let height = summary.last_chunk.height;
            let end = (height, count_snapshot_parts(&summary));
            Some((height, 0).max(*position)).filter(|part| *part < end)
        });
        *position = next_part.map(|(height, index)| (height, index + 1)).unwrap_or_default();
        let Some((height, index)) = next_part else { return Ok(()) };
        self.check_snapshot(height, index, || self.snapshots.read_part(height, index)).map(drop)
    }

    /// Returns the result of `read_snapshot`, which reads the snapshot at `height` from its part
    /// `index`. Without a result, the snapshot is suspended or quarantined.
    fn check_snapshot<T>(
        &self,
        height: Height,
        index: u32,
        read_snapshot: impl FnOnce() -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        // A payment set reports an unreadable page like a corrupt one, so the count decides.
        let error_count = self.volume.get_read_error_count();
        let insertion_count = self.snapshots.get_insertion_count();
        let value = allow_read_error(read_snapshot())?.flatten();
        if value.is_none() && self.volume.get_read_error_count() == error_count {
            if self.snapshots.quarantine_snapshot(height, insertion_count)? {
                tracing::warn!(shard = %self.shard, %height, "quarantining a corrupt snapshot");
            }
        } else if value.is_none() {
            self.volume.count_corrupt_record();
            self.snapshots.suspend_snapshot(height, index);
        }
        Ok(value)
    }

    /// Loads the newest valid snapshot at or below `through`, unlisting corrupt and unreadable ones,
    /// and applies each stored chunk that continues it, up to `through`. Returns `None` without such
    /// a snapshot.
    pub fn load_state(&self, spec: &ChainSpec, through: Height) -> Result<Option<ShardState>> {
        let summaries = self.snapshots.iter_descending();
        for summary in summaries.filter(|summary| summary.last_chunk.height <= through) {
            let height = summary.last_chunk.height;
            if let Some(mut state) =
                self.check_snapshot(height, 0, || self.load_snapshot(summary))?
            {
                self.replay_chunks(spec, &mut state, through)?;
                return Ok(Some(state));
            }
        }
        Ok(None)
    }

    /// Loads the snapshot with `summary`, unless a part is missing or does not match `summary`.
    pub fn load_snapshot(&self, summary: ShardSummary) -> Result<Option<ShardState>> {
        let Some(payments) = self.snapshots.load_payments(summary.last_chunk.height)? else {
            return Ok(None);
        };
        let mut read_result = Ok(());
        let parts = (0..count_account_parts(summary.account_count)).map_while(|index| {
            self.load_part(&summary, index).map_err(|error| read_result = Err(error)).ok()?
        });
        let state = ShardState::from_account_parts(self.shard, summary, parts, payments).ok();
        read_result.map(|()| state)
    }

    fn load_part(&self, summary: &ShardSummary, index: u32) -> Result<Option<SnapshotPart>> {
        let bytes = self.snapshots.read_part(summary.last_chunk.height, index)?;
        Ok(bytes.and_then(|bytes| verify_snapshot_part(summary, index, &bytes).ok()))
    }

    /// Replays the subtree with `leaves` up to `through`, from the nearer of `cached` and the newest
    /// snapshot. Returns `None` if a required snapshot part or chunk is missing.
    pub fn replay_subtree(
        &self,
        spec: &ChainSpec,
        leaves: Range<u32>,
        cached: Option<SubtreeReplay>,
        through: Height,
    ) -> Result<Option<SubtreeReplay>> {
        let Some(summary) = self.snapshots.find_latest(through) else {
            return Ok(None);
        };
        let (usable_heights, mut read_result) = (summary.last_chunk.height..=through, Ok(()));
        let load_part = |index| {
            self.load_part(&summary, index).map_err(|error| read_result = Err(error)).ok()?
        };
        let replay = cached
            .filter(|replay| usable_heights.contains(&replay.last_chunk().height))
            .or_else(|| SubtreeReplay::from_snapshot(leaves, summary, load_part));
        let Some(mut replay) = replay else { return read_result.map(|()| None) };
        for height in self.chunks.list_keys(replay.last_chunk().height.next()..=through) {
            match self.chunks.get(&height)?.and_then(|chunk| replay.apply_chunk(spec, &chunk)) {
                Some(next) => replay = next,
                None => return Ok(None),
            }
        }
        Ok(Some(replay))
    }

    /// Applies the stored chunks up to `through`, until one does not continue `state`.
    pub fn replay_chunks(
        &self,
        spec: &ChainSpec,
        state: &mut ShardState,
        through: Height,
    ) -> Result<()> {
        for height in self.chunks.list_keys(state.summary().last_chunk.height.next()..=through) {
            let Some(chunk) = self.chunks.get(&height)? else { break };
            let Ok(update) = state.execute_certified(spec, &chunk) else { break };
            state.commit(update);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::TestLedger;

    use super::*;
    use crate::{MemoryFileSystem, Store};

    #[test]
    fn keeps_a_snapshot_that_is_written_again_during_a_failed_read() {
        let (ledger, shard, height) = (TestLedger::default(), ShardId(0), Height(0));
        let file_system = Arc::new(MemoryFileSystem::new());
        let store = Store::open(file_system, ledger.spec().chain_id(), &[shard], <_>::default());
        let (store, state) = (store.unwrap(), ledger.states[0].freeze());
        let stored = store.get_shard(shard).unwrap();
        stored.snapshots.write(&state).unwrap();
        let read_removed_part = || {
            stored.snapshots.remove(height)?;
            let part = stored.snapshots.read_part(height, 0);
            stored.snapshots.write(&state).and(part)
        };
        assert_eq!(stored.check_snapshot(height, 0, read_removed_part), Ok(None));
        assert_eq!(stored.snapshots.list_heights(), [height]);
        assert_eq!(store.get_corrupt_record_count(), 0);
    }
}
