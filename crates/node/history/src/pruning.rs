//! Deletes what neither the retention window nor any other node still needs.

use std::collections::BTreeSet;

use basalt_chain::{ChainHead, SnapshotCycles};
use basalt_store::{ShardStore, Store, StoreError};
use basalt_types::{Height, ShardId, ValidatorId, iter_inclusion_heights};
use rand::RngExt;

use crate::departure::release_shard;
use crate::{Confirmations, Inquiry, RetentionPolicy};

/// An endorser keeps every chunk at least this long, for replicas restored from a backup.
pub const MIN_ENDORSED_RETENTION_BLOCKS: u64 = 64;
/// The newest snapshots serve restarts and peers' downloads.
const RECENT_SNAPSHOT_COUNT: usize = 2;

/// Returns the shards that `validator` follows at the two heights after `head`, or at an earlier
/// one whose chunks are still includable.
pub fn list_followed_shards(head: &ChainHead, validator: ValidatorId) -> BTreeSet<ShardId> {
    let heights = (0..).map(|offset| head.height().next().saturating_sub(offset));
    let duties = heights.map_while(|height| head.find_duties(height));
    duties
        .chain([head.following_duties()])
        .flat_map(|duties| duties.placement().iter_followed_shards(validator))
        .collect()
}

impl RetentionPolicy {
    /// Deletes what is no longer needed at `head`. Returns what the store still has of the shards that
    /// `validator` no longer follows. The endorsed chunks of [`MIN_ENDORSED_RETENTION_BLOCKS`] heights
    /// stay from each of `reserved`, because a recovered replica is fetching them.
    pub fn prune_store(
        &self,
        store: &Store,
        head: &ChainHead,
        validator: Option<ValidatorId>,
        confirmations: &Confirmations,
        reserved: &BTreeSet<(ShardId, Height)>,
        rng: &mut impl RngExt,
    ) -> Result<Vec<Inquiry>, StoreError> {
        let spec = head.spec();
        let pending_chunks: BTreeSet<_> = head.ledger().iter_pending_chunks().collect();
        let durable_heights: Vec<_> =
            spec.iter_shards().map(|shard| head.state().get_durable_height(spec, shard)).collect();
        let cycles = head.state().snapshot_cycles();
        let is_reserved = |shard, height: Height| {
            let first_height = height.saturating_sub(MIN_ENDORSED_RETENTION_BLOCKS - 1);
            reserved.range((shard, first_height)..=(shard, height)).next().is_some()
        };
        store.endorsed_chunks().compact(|&(shard, pointer)| {
            let last_chunk_height = head.ledger().shards()[shard.as_index()].last_chunk.height;
            // The last chunks of a stopped shard stay for as long as it is stopped.
            let safe_height = durable_heights[shard.as_index()]
                .min(
                    cycles.find_certified(shard).map_or(Height(0), |cycle| cycle.snapshot_height()),
                )
                .min(last_chunk_height.saturating_sub(MIN_ENDORSED_RETENTION_BLOCKS));
            // The key has the execution height, and the chunk may have become final later.
            let mut heights = iter_inclusion_heights(pointer.height);
            head.is_includable_later(pointer.height)
                || heights.any(|height| {
                    (height > safe_height && height <= last_chunk_height)
                        || pending_chunks.contains(&(height, shard))
                        || is_reserved(shard, height)
                })
        })?;
        store
            .slice_parts()
            .compact(|&(shard, height, _)| is_slice_needed(cycles, shard, height))?;

        let (is_archive, mut departed) = (self.is_archive, Vec::new());
        let retention_start =
            if is_archive { Height(0) } else { self.get_first_height(head.height()) };
        for shard in spec.iter_shards() {
            let Some(stored) = store.get_shard(shard) else { continue };
            if !is_archive
                && validator.is_some_and(|id| !list_followed_shards(head, id).contains(&shard))
            {
                match release_shard(stored, head, self, retention_start, confirmations)? {
                    Some(copy) => departed.push(Inquiry::new(store, stored, copy, rng)?),
                    None => continue,
                }
            }
            let cycle_height = cycles.find_running(shard).map(|cycle| cycle.snapshot_height());
            let base_height = prune_snapshots(stored, retention_start, cycle_height, self)?;
            let Some(base_height) = base_height else { continue };
            // Without an early enough snapshot, the backfill needs the chunks that follow a peer's.
            let first_height = Some(base_height)
                .filter(|&height| height <= retention_start)
                .unwrap_or(retention_start.saturating_sub(self.get_max_snapshot_distance()));
            stored.chunks().prune(|&height| {
                height >= first_height || pending_chunks.contains(&(height, shard))
            })?;
            stored.credit_details().prune(|&height| height >= first_height)?;
            stored.subtree_roots().prune(|&height| height >= first_height)?;
        }
        // A restart replays the blocks after the newest checkpoint, and peers get the second-newest.
        let mut checkpoint_heights =
            store.checkpoints().iter_keys_descending(Height(0)..=Height(u64::MAX));
        // The chain state at `retention_start` is replayed from the last checkpoint at or below it.
        let base_heights = store.checkpoints().iter_keys_descending(Height(0)..=retention_start);
        let first_needed = (base_heights.take(1))
            .fold(self.get_checkpoint_height(retention_start), Ord::min)
            .min(checkpoint_heights.nth(1).unwrap_or_default());
        store.checkpoints().prune(|&height| height >= first_needed)?;
        // The recovery of a shard reads the headers of the chunks after its snapshot from the blocks.
        // Without a certified snapshot, it starts at the opening state.
        let find_start =
            |shard| cycles.find_certified(shard).map_or(Height(0), |one| one.start_height);
        let first_needed = spec.iter_shards().map(find_start).fold(first_needed, Ord::min);
        let first_needed = first_needed.min(self.get_first_block_height(retention_start));
        // A chunk with pending credits is served with the proof in its block.
        let pending_heights = BTreeSet::from_iter(pending_chunks.iter().map(|&(height, _)| height));
        // Segments end at different heights, so a chunk can outlast the window. This node then answers from
        // it, and others need its block to confirm that answer.
        let has_chunk =
            |height| store.iter_shards().any(|stored| stored.chunks().contains(&height));
        store.blocks().prune(|&height| {
            height >= first_needed || pending_heights.contains(&height) || has_chunk(height)
        })?;
        Ok(departed)
    }
}

/// Returns whether the snapshot of `shard` at `height` is certified or may become so. That includes
/// the snapshots of cycles that start after `cycles`.
fn is_slice_needed(cycles: &SnapshotCycles, shard: ShardId, height: Height) -> bool {
    let [certified, running] = [cycles.find_certified(shard), cycles.find_running(shard)]
        .map(|cycle| cycle.map(|cycle| cycle.snapshot_height()));
    Some(height) == certified || Some(height) >= running.or(certified)
}

/// Thins out the snapshots without making a state unreadable, and returns the height of the oldest
/// one that the history needs, once that is known. The one at `cycle_height` stays for the holders of
/// its slices.
fn prune_snapshots(
    stored: &ShardStore,
    retention_start: Height,
    cycle_height: Option<Height>,
    policy: &RetentionPolicy,
) -> Result<Option<Height>, StoreError> {
    let heights = stored.snapshots().list_heights();
    let (older, recent) = heights.split_at(heights.len().saturating_sub(RECENT_SNAPSHOT_COUNT));
    let (Some(first), Some(&last)) = (heights.first(), heights.last()) else { return Ok(None) };
    let Some(chunk_gaps) = stored.find_chunk_gaps(first.next()..=last)? else { return Ok(None) };
    let window_blocks = policy.get_snapshot_window_blocks();
    let mut kept = older.to_vec();
    kept.dedup_by(|higher, lower| {
        higher.0 / window_blocks == lower.0 / window_blocks
            && !chunk_gaps.iter().any(|gap| gap.start() <= higher && gap.end() > lower)
    });
    let sparse_count = kept.len();
    kept.extend(recent);
    // State at `retention_start` is rebuilt from the last snapshot at or below it.
    let base_index = kept.partition_point(|&height| height <= retention_start).saturating_sub(1);
    let kept = &kept[base_index.min(sparse_count)..];
    for &height in heights
        .iter()
        .filter(|&&height| kept.binary_search(&height).is_err() && Some(height) != cycle_height)
    {
        stored.snapshots().remove(height)?;
    }
    // An unreadable snapshot goes only once a readable one leads to the whole retention window.
    let mut base_height = kept[0];
    for height in stored.snapshots().list_suspended_heights() {
        if height < kept[0] && kept[0] <= retention_start {
            stored.snapshots().remove(height)?;
        } else {
            base_height = base_height.min(height);
        }
    }
    Ok(Some(base_height))
}
