//! Copies a backup into the store of a stopped node.
//!
//! The result equals an old disk of that node, from which it catches up as usual. Existing data
//! stays, and the vote log is never written: a validator that lost it must know that it did.

use std::sync::Arc;

use basalt_api::ReadQuery;
use basalt_client::NodeClient;
use basalt_protocol::{MIN_ENDORSED_RETENTION_BLOCKS, ProtocolConfig};
use basalt_store::{ShardStore, Store};
use basalt_types::{ChunkPointer, Height, ShardId};

use crate::history::{get_shard_store, put_missing};
use crate::import::HistoryCopy;
use crate::{AuditError, Backup, NodePool, Record, Result};

/// Copies the chain and the shards that both `backup` and `store` have, and returns those shards.
/// It copies as much history as a node with `config` retains. Repeating a restore is safe.
pub async fn restore_backup(
    backup: &Backup,
    store: &Arc<Store>,
    config: &ProtocolConfig,
) -> Result<Vec<ShardId>> {
    let stored_shards: Vec<_> = store.iter_shards().map(ShardStore::shard).collect();
    let manifest = &backup.manifest;
    let mut shards = manifest.shards.clone();
    shards.retain(|shard| stored_shards.contains(shard));
    if shards.is_empty() {
        return Err(AuditError::from_shard_mismatch(&manifest.shards, &stored_shards));
    }

    // The node can run after this first copy, even if an older record is corrupt.
    let copy = HistoryCopy { source: backup.get_source(), source_shards: &shards, store, config };
    let mut base = backup.load_base(manifest.base_height).await?;
    copy.copy_range(&base, backup.load_states(&base, &shards).await?, manifest.last_height).await?;

    let retention_start = config.get_retention_start(manifest.last_height);
    if (retention_start..manifest.base_height).contains(&manifest.get_first_height()) {
        base = backup.load_base(manifest.get_first_height()).await?;
        let copy = HistoryCopy { source_shards: &manifest.shards, ..copy };
        copy.copy_range(&base, backup.load_states(&base, &shards).await?, manifest.base_height)
            .await?;
    }
    for &shard in &shards {
        let pointer = base.head.ledger().shards()[shard.as_index()].last_chunk;
        copy_earlier_chunks(backup, get_shard_store(store, shard), pointer, retention_start)
            .await?;
    }
    // This follows the copy, so that the remaining shards can still be restored.
    backup.check_lost_shards(&stored_shards)?;
    Ok(shards)
}

/// Copies the chunks from `pointer` back to `first_height`, or to the start of the backup. The state
/// does not depend on them, but the outcomes of transactions do.
async fn copy_earlier_chunks(
    backup: &Backup,
    stored: &ShardStore,
    mut pointer: ChunkPointer,
    first_height: Height,
) -> Result<()> {
    while pointer.height >= first_height.max(Height(1)) {
        let chunk = match backup.get_source().fetch_chunk(stored.shard(), pointer).await {
            Err(_) if pointer.height <= backup.manifest.get_first_height() => break,
            result => result?,
        };
        put_missing(stored.chunks(), pointer.height, &chunk)?;
        pointer = chunk.header.previous;
    }
    Ok(stored.chunks().sync()?)
}

/// Checks that endorsers still keep every chunk of `shards` after the restored `last_height`.
pub async fn check_restored_shards(
    pool: &NodePool,
    store: &Store,
    shards: &[ShardId],
    last_height: Height,
) -> Result<()> {
    // `min_height` avoids the read barrier, because the chain may be halted.
    let min_height = Height(1);
    let request = |node: NodeClient| async move {
        node.list_shards(ReadQuery { min_height: Some(min_height) }).await
    };
    let listings = pool.query_several_nodes(Record::Head { min_height }, request).await;
    let listings = listings
        .map_err(|error| AuditError::UncheckedRestore { last_height, cause: error.to_string() })?;
    let describe_gap = |&shard: &ShardId| {
        let overviews = listings
            .iter()
            .flat_map(|listing| &listing.shards)
            .filter(|overview| overview.shard == shard);
        let chunk_height = overviews.map(|overview| overview.last_chunk_height).max()?;
        let stored_height = get_shard_store(store, shard).chunks().get_last_key();
        let first = stored_height.unwrap_or_default().max(last_height).next();
        let last = chunk_height.saturating_sub(MIN_ENDORSED_RETENTION_BLOCKS);
        (first <= last).then(|| format!("shard {shard} lacks heights {first} to {last}"))
    };
    let gaps: Vec<_> = shards.iter().filter_map(describe_gap).collect();
    if gaps.is_empty() { Ok(()) } else { Err(AuditError::OutdatedBackup { gaps: gaps.join(", ") }) }
}
