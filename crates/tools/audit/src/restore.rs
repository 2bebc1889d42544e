//! Copies a backup into the store of a stopped node.
//!
//! The result equals an old disk of that node, from which it catches up as usual. Existing data
//! stays, and the vote log is never written: a validator that lost it must know that it did.

use std::{collections::BTreeMap, sync::Arc};

use basalt_api::{NodeStatusResponse, ReadQuery};
use basalt_chain::ChainHead;
use basalt_client::NodeClient;
use basalt_protocol::{MIN_ENDORSED_RETENTION_BLOCKS, ProtocolConfig};
use basalt_runtime::ShardState;
use basalt_store::{ShardStore, Store, subtract_ranges};
use basalt_types::{Feature, Height, ShardId};
use futures::TryStreamExt;

use crate::backup::Base;
use crate::continuity::check_common_block;
use crate::download::{complete_base, download_in_flight};
use crate::history::{get_shard_store, put_missing, sync_history};
use crate::import::HistoryCopy;
use crate::pending::list_pending_chunks;
use crate::tasks::run_blocking;
use crate::{AuditError, Backup, DamagedRecords, NodePool, Record, Result};

type Heights = std::ops::RangeInclusive<Height>;

/// Copies the chain and the shards that both `backup` and `store` have, and returns those shards.
/// It copies as much history as a node with `config` retains. Repeating a restore is safe.
///
/// Fails before it writes if `store` has the blocks of another branch.
pub async fn restore_backup(
    backup: &Backup,
    store: &Arc<Store>,
    config: &ProtocolConfig,
) -> Result<Vec<ShardId>> {
    let stored_shards: Vec<_> = store.iter_shards().map(ShardStore::shard).collect();
    let mut shards = backup.manifest.shards.clone();
    shards.retain(|shard| stored_shards.contains(shard));
    if shards.is_empty() && !stored_shards.is_empty() {
        return Err(AuditError::from_shard_mismatch(&backup.manifest.shards, &stored_shards));
    }
    let copy_backup = |backup| Restore { backup, store, config, shards: &shards }.copy_backup();
    backup.clone().read_with_restarts(copy_backup).await?;
    // This follows the copy, so that the remaining shards can still be restored.
    backup.check_lost_shards(&stored_shards)?;
    Ok(shards)
}

struct Restore<'a> {
    backup: Backup,
    store: &'a Arc<Store>,
    config: &'a ProtocolConfig,
    /// The shards that both have.
    shards: &'a [ShardId],
}

impl Restore<'_> {
    fn create_copy<'a>(&'a self, source_shards: &'a [ShardId]) -> HistoryCopy<'a> {
        let (source, last_height) = (self.backup.get_source(), self.backup.manifest.last_height);
        let (store, config) = (self.store, self.config);
        HistoryCopy {
            source,
            source_shards,
            store,
            config,
            last_height,
            skips_damaged_chunks: false,
        }
    }

    fn get_retention_start(&self) -> Height {
        self.config.get_retention_start(self.backup.manifest.last_height)
    }

    async fn copy_backup(self) -> Result<()> {
        let (backup, copy) = (&self.backup, self.create_copy(self.shards));
        let heights = backup.store.blocks().get_first_key().unwrap_or_default()..=copy.last_height;
        let names = ["the home", "the backup"];
        check_common_block(&backup.spec, self.store, &copy.source, heights, names).await?;

        // The node can run after this first copy, even if an older record is corrupt.
        let base = backup.load_base(backup.manifest.base_height).await?;
        let states = backup.load_states(&base.head, self.shards).await?;
        let head = copy.copy_records(&base).await?;
        copy.write_snapshots(&base, states, copy.last_height).await?;

        let mut damage = DamagedRecords::default();
        damage.record_result(self.copy_pending_chunks(&base, &head).await)?;
        let window_base = damage.record_result(self.copy_window(&base).await)?;
        if window_base.is_none() {
            damage.record_result(self.copy_damaged_window().await)?;
        }
        let oldest_base = window_base.flatten().unwrap_or(base);
        damage.record_result(self.copy_earlier_records(&oldest_base).await)?;
        sync_history(self.store).await?;
        damage.into_result()
    }

    /// Copies the chunks with credits in flight at `head`, and the blocks with which the API serves them.
    /// Without such a chunk, it copies that chunk's batches from `base`.
    async fn copy_pending_chunks(&self, base: &Base, head: &ChainHead) -> Result<()> {
        let (source, mut damage) = (self.backup.get_source(), DamagedRecords::default());
        for pending in list_pending_chunks(head, self.shards) {
            let (stored, height) = (get_shard_store(self.store, pending.shard), pending.height);
            if let Ok(finalized) = source.fetch_block(head.spec(), height).await {
                put_missing(self.store.blocks(), height, &finalized)?;
            }
            match (pending.read_chunk(&source).await, pending.find_batches(head, &base.in_flight)) {
                (Ok(chunk), _) => put_missing(stored.chunks(), height, &chunk)?,
                (Err(_), Some(batches)) => {
                    batches.into_iter().try_for_each(|batch| stored.write_restored_batch(batch))?;
                }
                (result, None) => drop(damage.record_result(result)?),
            }
        }
        damage.into_result()
    }

    /// Copies the node's retention window with its states, and with the transfers behind the credits
    /// from other shards. Returns the base at which that starts, unless it is `newest`.
    async fn copy_window(&self, newest: &Base) -> Result<Option<Base>> {
        let (backup, manifest) = (&self.backup, &self.backup.manifest);
        let copy = self.create_copy(&manifest.shards);
        let start_height = self.get_retention_start().max(manifest.get_first_height());
        if start_height >= manifest.base_height {
            if self.shards != manifest.shards {
                copy.copy_records(newest).await?;
            }
            return Ok(None);
        }
        let (base, states) = self.replay_history(start_height).await?;
        let result = copy.copy_records(&base).await;
        // The states before a corrupt record are readable too.
        sync_history(self.store).await?;
        copy.write_snapshots(&base, states, backup.manifest.base_height).await?;
        result.map(|_| Some(base))
    }

    /// Copies the window up to its first damaged block, without states. Unlike
    /// [`Self::copy_earlier_records`], this derives the transfers behind the credits.
    async fn copy_damaged_window(&self) -> Result<()> {
        let (manifest, source) = (&self.backup.manifest, self.backup.get_source());
        let mut base = self.backup.load_base(manifest.get_first_height()).await?;
        let start_height = self.get_retention_start();
        if start_height > base.head.height() {
            base = complete_base(&source, source.advance_head(base.head, start_height).await?, &[])
                .await?;
        }
        let copy = HistoryCopy { skips_damaged_chunks: true, ..self.create_copy(&manifest.shards) };
        copy.copy_records(&base).await.map(drop)
    }

    /// Advances the first base and its states to `height`.
    async fn replay_history(&self, height: Height) -> Result<(Base, Vec<ShardState>)> {
        let (backup, source) = (&self.backup, self.backup.get_source());
        let mut base = backup.load_base(backup.manifest.get_first_height()).await?;
        let mut states = backup.load_states(&base.head, self.shards).await?;
        let mut records = source.stream_history(base.head.clone(), height, self.shards);
        while let Some(record) = records.try_next().await? {
            (base.head, base.finalized) = (record.head.clone(), Some(record.finalized));
            let execute_chunks = move || -> Result<_> {
                for state in &mut states {
                    let shard = state.shard();
                    let chunk = record.chunks.iter().find(|chunk| chunk.header.shard == shard);
                    let Some(chunk) = chunk else { continue };
                    let update = state.execute_certified(record.head.spec(), chunk);
                    let height = chunk.header.height;
                    state.commit(update.map_err(|error| AuditError::InvalidChunk {
                        shard,
                        height,
                        error: error.into(),
                    })?);
                }
                Ok(states)
            };
            states = run_blocking(execute_chunks).await?;
        }
        // Without these batches, the node lists the transfers behind their credits as missing.
        let in_flight = download_in_flight(&source, &base.head, &backup.manifest.shards).await;
        base.in_flight.extend(in_flight.unwrap_or_default());
        Ok((base, states))
    }

    /// Copies the intact blocks and chunks from `base` back to the start of the retention window, as far as
    /// the backup has them. No state depends on them, but the outcomes of transactions do.
    ///
    /// Either its block or its successor authenticates a chunk, so a damaged record costs only itself.
    async fn copy_earlier_records(&self, base: &Base) -> Result<()> {
        let (source, mut damage) = (self.backup.get_source(), DamagedRecords::default());
        let summaries = base.head.ledger().shards();
        let pointers = self.shards.iter().map(|&one| (one, summaries[one.as_index()].last_chunk));
        let (mut pointers, mut next_hash) = (BTreeMap::from_iter(pointers), Some(base.head.hash()));
        let heights = self.get_retention_start().max(Height(1)).0..=base.head.height().0;
        for height in heights.rev().map(Height) {
            // Below its first height, a backup has only what a base has needed.
            let is_expected = height > self.backup.manifest.get_first_height();
            let mut block = None;
            if is_expected {
                block =
                    damage.record_result(source.fetch_block(&self.backup.spec, height).await)?;
            } else if next_hash.is_some() {
                block = source.fetch_block(&self.backup.spec, height).await.ok();
            } else if pointers.is_empty() {
                break;
            }
            if let Some(finalized) = &block {
                if next_hash.is_some_and(|hash| hash != finalized.block.header.compute_hash()) {
                    let cause = "it is not the parent of the next block".into();
                    let error = AuditError::CorruptBackup { record: Record::Block(height), cause };
                    damage.record_result::<()>(if is_expected { Err(error) } else { Ok(()) })?;
                    break;
                }
                put_missing(self.store.blocks(), height, finalized)?;
            }
            next_hash = block.as_ref().map(|finalized| finalized.block.header.parent_hash);
            for &shard in self.shards {
                let included = block.as_ref().and_then(|one| one.block.body.find_chunk(shard));
                let result = match (included, pointers.get(&shard)) {
                    (Some(one), _) => source.clone().fetch_included_chunk(one.header.clone()).await,
                    (None, Some(&pointer)) if pointer.height == height => {
                        source.fetch_chunk(shard, pointer).await
                    }
                    (None, _) => continue,
                };
                let chunk = if is_expected { damage.record_result(result)? } else { result.ok() };
                let header = chunk.as_ref().map(|chunk| &chunk.header);
                match header.or(included.map(|one| &one.header)) {
                    Some(header) => pointers.insert(shard, header.previous),
                    None => pointers.remove(&shard),
                };
                let chunks = get_shard_store(self.store, shard).chunks();
                chunk.iter().try_for_each(|chunk| put_missing(chunks, height, chunk))?;
            }
        }
        damage.into_result()
    }
}

/// Checks that endorsers or other nodes keep every chunk of `shards` after the restored `last_height`.
pub async fn check_restored_shards(
    pool: &NodePool,
    store: &Store,
    shards: &[ShardId],
    last_height: Height,
) -> Result<()> {
    let build_error =
        |error: AuditError| AuditError::UncheckedRestore { last_height, cause: error.to_string() };
    // `min_height` avoids the read barrier, because the chain may be halted.
    let min_height = Height(1);
    let request = |node: NodeClient| async move {
        node.list_shards(ReadQuery { min_height: Some(min_height) }).await
    };
    let listings = pool.query_several_nodes(Record::Head { min_height }, request).await;
    let listings = listings.map_err(build_error)?;
    let version = pool.fetch_head(min_height).await.map_err(build_error)?.version;
    let mut gaps = Vec::new();
    for &shard in shards {
        let overviews = listings.iter().flat_map(|listing| &listing.shards);
        // Endorsers keep the newest chunks, and from version 3 all after the certified snapshot. A restart
        // discards all that they had.
        let dropped_heights =
            overviews.filter(|overview| overview.shard == shard).map(|overview| {
                let height =
                    overview.last_chunk_height.saturating_sub(MIN_ENDORSED_RETENTION_BLOCKS);
                let certified_height = overview.certified_snapshot_height.unwrap_or_default();
                let has_cycles = version.has(Feature::SnapshotCycles);
                let height = if has_cycles { height.min(certified_height) } else { height };
                height.max(overview.last_chunk_height.min(pool.spec.get_restart_height()))
            });
        let stored_height = get_shard_store(store, shard).chunks().get_last_key();
        let first_height = stored_height.unwrap_or_default().max(last_height).next();
        let heights = first_height..=dropped_heights.max().unwrap_or_default();
        if heights.is_empty() {
            continue;
        }
        let request = |node: NodeClient| async move { node.get_node_status().await };
        let statuses = pool.query_several_nodes(Record::Chunk(shard, first_height), request).await;
        let mut missing = vec![heights];
        for status in statuses.map_err(build_error)? {
            let held = list_held_chunks(&status, shard);
            let subtract_held = |heights| subtract_ranges(heights, held.clone());
            missing = missing.into_iter().flat_map(subtract_held).collect();
        }
        gaps.extend(missing.first().zip(missing.last()).map(|(first, last)| {
            format!("shard {shard} lacks heights {} to {}", first.start(), last.end())
        }));
    }
    if gaps.is_empty() { Ok(()) } else { Err(AuditError::OutdatedBackup { gaps: gaps.join(", ") }) }
}

/// Returns the ascending ranges of heights for which a node reports the chunks of `shard`.
fn list_held_chunks(status: &NodeStatusResponse, shard: ShardId) -> Vec<Heights> {
    let mut histories = status.history.iter();
    let chunks = histories.find(|history| history.kind == "chunks" && history.shard == Some(shard));
    chunks.map_or(Vec::new(), |history| {
        let missing = history.missing.iter().map(|gap| gap.first..=gap.last);
        subtract_ranges(history.from_height..=history.to_height, missing)
    })
}
