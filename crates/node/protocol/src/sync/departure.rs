//! The files of a shard that a validator no longer follows.
//!
//! They may hold the only copy of some history, so they stay as long as a replica would keep them.

use basalt_chain::ChainHead;
use basalt_store::{ShardStore, StoreError};
use basalt_types::Height;

/// Deletes the data of the closed shard `stored` if all of it precedes `retention_start`, and the
/// shard has moved on without it. Returns whether it did.
pub(super) fn release_shard(
    stored: &ShardStore,
    head: &ChainHead,
    retention_start: Height,
) -> Result<bool, StoreError> {
    let (shard, ledger) = (stored.shard(), head.ledger());
    let summaries = stored.snapshots().list_complete();
    let snapshot_heights = summaries.iter().map(|summary| summary.last_chunk.height);
    let last_height = snapshot_heights.clone().chain(stored.chunks().get_last_key()).max();
    let safe_height = retention_start.min(head.state().get_durable_height(head.spec(), shard));
    if ledger.is_stalled(shard)
        || last_height.is_none_or(|height| height >= safe_height)
        || ledger
            .iter_pending_chunks()
            .any(|(height, source)| source == shard && Some(height) <= last_height)
    {
        return Ok(false);
    }
    snapshot_heights.into_iter().try_for_each(|height| stored.snapshots().remove(height))?;
    stored.chunks().prune(|_| false)?;
    stored.credit_details().prune(|_| false)?;
    stored.subtree_roots().prune(|_| false)?;
    Ok(true)
}
