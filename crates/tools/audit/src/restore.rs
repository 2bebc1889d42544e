//! Copies a backup into the store of a stopped node.
//!
//! The result equals an old disk of that node, from which it catches up as usual. Existing data
//! stays, and the vote log is never written: a validator that lost it must know that it did.

use std::sync::Arc;

use basalt_store::{ShardStore, Store};
use basalt_types::encoding::encode;
use basalt_types::{ChunkPointer, Height, ShardId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::history::{get_shard_store, sync_history};
use crate::tasks::{count_cores, run_blocking, spawn_task};
use crate::{AuditError, Backup, Result};

/// Copies the chain and the shards that both `backup` and `store` have, and returns those shards.
/// Every record is authenticated before it is written. Repeating an interrupted restore is safe.
pub async fn restore_backup(backup: &Backup, store: &Arc<Store>) -> Result<Vec<ShardId>> {
    let stored_shards: Vec<_> = store.iter_shards().map(ShardStore::shard).collect();
    let mut shards = backup.manifest.shards.clone();
    shards.retain(|shard| stored_shards.contains(shard));
    if shards.is_empty() {
        return Err(AuditError::from_shard_mismatch(&backup.manifest.shards, &stored_shards));
    }

    let base = backup.load_base().await?;
    if let Some(finalized) = &base.finalized {
        store.blocks().put(base.head.height(), finalized)?;
        store.checkpoints().put(base.head.height(), &encode(base.head.state()))?;
    }
    let mut records =
        backup.get_source().stream_history(base.head.clone(), backup.manifest.last_height, &shards);
    while let Some(record) = records.try_next().await? {
        record.write(store)?;
    }
    sync_history(store).await?;

    // Snapshots come last, so that a node never loads a state that is ahead of its blocks.
    let copies = stream::iter(shards.clone()).map(|shard| {
        let (backup, store, head) = (backup.clone(), store.clone(), base.head.clone());
        spawn_task(async move {
            let last_chunk = head.ledger().shards()[shard.as_index()].last_chunk;
            copy_earlier_chunks(&backup, get_shard_store(&store, shard), last_chunk).await?;
            let copy_snapshot = move || -> Result<()> {
                let state = backup.load_snapshot(&head, shard)?;
                Ok(get_shard_store(&store, shard).snapshots().write(&state.freeze())?)
            };
            run_blocking(copy_snapshot).await
        })
    });
    copies.buffer_unordered(count_cores()).try_collect::<()>().await?;
    Ok(shards)
}

/// Copies the chunks from `pointer` backwards for as long as the backup has them. The state does
/// not depend on them, but the outcomes of recent transactions do.
async fn copy_earlier_chunks(
    backup: &Backup,
    stored: &ShardStore,
    mut pointer: ChunkPointer,
) -> Result<()> {
    while pointer.height > Height(0)
        && let Ok(chunk) = backup.get_source().fetch_chunk(stored.shard(), pointer).await
    {
        stored.chunks().put(pointer.height, &chunk)?;
        pointer = chunk.header.previous;
    }
    Ok(stored.chunks().sync()?)
}
