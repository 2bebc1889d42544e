//! The history and snapshots of one shard, and the recovery of its state from them.

use std::sync::Arc;

use basalt_runtime::{ShardState, StateReplay, count_snapshot_parts, verify_snapshot_part};
use basalt_types::{ChainSpec, Chunk, CreditDetails, Height, ShardId, ShardSummary};

use crate::record_log::SegmentLimits;
use crate::volume::Volume;
use crate::{RecordLog, Result, SnapshotStore};

pub(crate) const SHARDS_DIRECTORY: &str = "shards";
/// Fewer chunks are executed one by one, because a [`StateReplay`] rebuilds the whole trie.
const MIN_BULK_REPLAY_CHUNKS: usize = 8;

/// The data of one stored shard.
pub struct ShardStore {
    shard: ShardId,
    chunks: RecordLog<Height, Chunk>,
    credit_details: RecordLog<Height, CreditDetails>,
    snapshots: SnapshotStore,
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
        let snapshots = SnapshotStore::open(volume, &format!("{directory}/snapshots"))?;
        volume.sync_directory(&directory)?;
        Ok(Self { shard, chunks, credit_details, snapshots })
    }

    /// Returns the id of the shard.
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// Returns the shard's finalized chunks.
    pub fn chunks(&self) -> &RecordLog<Height, Chunk> {
        &self.chunks
    }

    /// Returns the transfers behind the incoming batches of each chunk.
    pub fn credit_details(&self) -> &RecordLog<Height, CreditDetails> {
        &self.credit_details
    }

    /// Returns the shard's snapshots. The genesis state is the snapshot at height 0.
    pub fn snapshots(&self) -> &SnapshotStore {
        &self.snapshots
    }

    /// Loads the newest valid snapshot at or below `through`, deleting corrupt ones, and applies
    /// each stored chunk that continues it, up to `through`. Returns `None` without such a snapshot.
    pub fn load_state(&self, spec: &ChainSpec, through: Height) -> Result<Option<ShardState>> {
        let summaries = self.snapshots.list_complete().into_iter().rev();
        for summary in summaries.filter(|summary| summary.last_chunk.height <= through) {
            if let Some(mut state) = self.load_snapshot(summary)? {
                self.replay_chunks(spec, &mut state, through)?;
                return Ok(Some(state));
            }
            let height = summary.last_chunk.height;
            tracing::warn!(shard = %self.shard, %height, "deleting a corrupt snapshot");
            self.snapshots.remove(height)?;
        }
        Ok(None)
    }

    /// Loads the snapshot with `summary`, unless a part is missing or does not match `summary`.
    pub fn load_snapshot(&self, summary: ShardSummary) -> Result<Option<ShardState>> {
        let mut read_result = Ok(());
        let parts = (0..count_snapshot_parts(summary.account_count)).map_while(|index| {
            let bytes = self.snapshots.read_part(summary.last_chunk.height, index);
            let bytes = bytes.map_err(|error| read_result = Err(error)).ok()??;
            verify_snapshot_part(&summary, index, &bytes).ok()
        });
        let state = ShardState::from_parts(self.shard, summary, parts).ok();
        read_result.map(|()| state)
    }

    /// Applies the stored chunks up to `through`, until one does not continue `state`.
    pub fn replay_chunks(
        &self,
        spec: &ChainSpec,
        state: &mut ShardState,
        through: Height,
    ) -> Result<()> {
        let heights = self.chunks.list_keys(state.summary().last_chunk.height.next()..=through);
        if heights.len() >= MIN_BULK_REPLAY_CHUNKS
            && let Some(result) = self.replay_in_bulk(StateReplay::new(spec, state), &heights)?
        {
            *state = result;
            return Ok(());
        }
        for height in heights {
            let Some(chunk) = self.chunks.get(&height)? else { break };
            let Ok(update) = state.execute_certified(spec, &chunk) else { break };
            state.commit(update);
        }
        Ok(())
    }

    fn replay_in_bulk(
        &self,
        mut replay: StateReplay,
        heights: &[Height],
    ) -> Result<Option<ShardState>> {
        for height in heights {
            match self.chunks.get(height)?.and_then(|chunk| replay.apply_chunk(&chunk)) {
                Some(next) => replay = next,
                None => return Ok(None),
            }
        }
        Ok(replay.build_state())
    }
}
