//! Finds the records and files that a backup has lost, and writes them again.

use std::{ops::RangeInclusive, path::PathBuf};

use basalt_config::GENESIS_FILE_NAME;
use basalt_files::{read_genesis, write_json};
use basalt_types::{Height, ShardId};
use futures::future::{join_all, ready};
use futures::{StreamExt, TryStreamExt, stream};

use crate::download::download_final_block;
use crate::download::download_head;
use crate::export::{BaseWriter, discard_corrupt_epochs, save_backup_epochs};
use crate::history::{Source, get_shard_store, sync_history};
use crate::memory::release_freed_memory;
use crate::tasks::run_blocking;
use crate::{Backup, Manifest, Result};

/// Concurrent repairs in one log. They leave most of the pool's requests to the new heights.
const MAX_CONCURRENT_REPAIRS: usize = 4;
/// The repair of a gap ends after this many failures in a row, because nodes prune oldest first.
const MAX_CONSECUTIVE_FAILURES: usize = 16;

/// Shares the store of an [`crate::Exporter`].
pub struct BackupRepairer {
    pub(crate) writer: BaseWriter,
    pub(crate) directory: PathBuf,
}

impl BackupRepairer {
    pub(crate) fn read_manifest(&self) -> Result<Manifest> {
        Manifest::read(&self.directory, &self.writer.pool.spec)
    }

    /// Reads both bases and the blocks and chunks from `first_height` on, and repairs those and all
    /// known gaps. The error names a record that no node served, which stops no other repair.
    pub async fn repair_backup(&self, first_height: Height) -> Result<()> {
        let (spec, store) = (&self.writer.pool.spec, self.writer.store.clone());
        let genesis_path = self.directory.join(GENESIS_FILE_NAME);
        if !read_genesis(&genesis_path).is_ok_and(|genesis| genesis == *spec.genesis()) {
            write_json(&genesis_path, spec.genesis())?;
        }
        discard_corrupt_epochs(&self.directory, spec)?;
        save_backup_epochs(&self.directory, spec)?;
        // A read turns a corrupt record into a gap.
        let read_records = move || {
            let (heights, blocks) = (first_height.., store.blocks());
            for chunks in store.iter_shards().map(|stored| stored.chunks()) {
                for height in chunks.list_keys(heights.clone()) {
                    chunks.get(&height)?;
                }
            }
            for height in store.checkpoints().list_keys(..) {
                store.checkpoints().get(&height)?;
            }
            blocks.list_keys(heights).iter().try_for_each(|height| blocks.get(height).map(drop))
        };
        run_blocking(read_records).await?;
        let mut result = self.repair_gaps().await;

        // The writer's store caches parts of its files, so the bases are read as a restore reads them.
        let backup = self.open_backup().await?;
        let mut heights = vec![backup.manifest.base_height, backup.manifest.get_first_height()];
        heights.dedup();
        for height in heights {
            result = result.and(self.repair_base(&backup, height).await);
        }
        sync_history(&self.writer.store).await?;
        result = result.and(self.check_newest_heights().await);
        sync_history(&self.writer.store).await.and(result)
    }

    /// Reads the heights after the newest base as a restore does. The writer does not notice that a
    /// file was deleted while it has that file open. Repairs the chunks with credits in flight.
    async fn check_newest_heights(&self) -> Result<()> {
        let backup = self.open_backup().await?;
        let Manifest { base_height, last_height, shards, .. } = &backup.manifest;
        let head = backup.load_base(*base_height).await?.head;
        let records = backup.get_source().stream_history(head.clone(), *last_height, shards);
        let head = records.try_fold(head, |_, record| ready(Ok(record.head))).await?;
        self.writer.write_pending_chunks(&head).await
    }

    async fn open_backup(&self) -> Result<Backup> {
        let (directory, spec) = (self.directory.clone(), self.writer.pool.spec.clone());
        run_blocking(move || Backup::open(&directory, spec)).await
    }

    async fn repair_base(&self, backup: &Backup, height: Height) -> Result<()> {
        let Ok(base) = backup.load_base(height).await else {
            eprintln!("warning: repairing the checkpoint at height {height}");
            let head = download_head(&self.writer.pool, height).await?;
            return self.writer.clone().write_base(head).await.map(drop);
        };
        let mut result = Ok(());
        if base.requires_pending_chunks() {
            result = self.writer.write_pending_chunks(&base.head).await;
        }
        for &shard in &backup.manifest.shards {
            if backup.load_states(&base.head, &[shard]).await.is_err() {
                eprintln!("warning: repairing the state of shard {shard} at height {height}");
                let summary = base.head.ledger().shards()[shard.as_index()];
                result = result.and(self.writer.clone().write_snapshot(shard, summary).await);
            }
            run_blocking(release_freed_memory).await;
        }
        result
    }

    /// Verifies the checksums of the next records of each log. A corrupt record becomes a gap.
    pub async fn scrub_records(&self) -> Result<()> {
        let store = self.writer.store.clone();
        let scrub_logs = move || {
            store.iter_shards().try_for_each(|stored| stored.chunks().scrub_records())?;
            Ok(store.blocks().scrub_records()?)
        };
        run_blocking(scrub_logs).await
    }

    /// Fills the gaps in the heights that the manifest claims. Chunks need their blocks first.
    async fn repair_gaps(&self) -> Result<()> {
        let (manifest, writer) = (self.read_manifest()?, &self.writer);
        let heights = manifest.get_first_height().next()..=manifest.last_height;
        let repair_block = |height| async move {
            let finalized = download_final_block(&writer.pool, height).await?;
            Ok(writer.store.blocks().put(height, &finalized)?)
        };
        let result =
            fill_gaps(writer.store.blocks().list_gaps(heights.clone()), repair_block).await;
        let repairs =
            manifest.shards.into_iter().map(|shard| self.repair_chunks(shard, heights.clone()));
        join_all(repairs).await.into_iter().fold(result, Result::and)
    }

    async fn repair_chunks(&self, shard: ShardId, heights: RangeInclusive<Height>) -> Result<()> {
        let (writer, store) = (&self.writer, self.writer.store.clone());
        let find_gaps = move || loop {
            if let Some(result) =
                get_shard_store(&store, shard).find_chunk_gaps(heights.clone()).transpose()
            {
                return result;
            }
        };
        let repair_chunk = |height| async move {
            let local = Source::Backup(writer.store.clone());
            writer.write_chunk(&local.fetch_block(&writer.pool.spec, height).await?, shard).await
        };
        fill_gaps(run_blocking(find_gaps).await?, repair_chunk).await
    }
}

/// Runs `repair_record` on the heights of the ascending `gaps`, and returns the first error. It starts
/// with the newest, because nodes may have pruned older records.
async fn fill_gaps<F: Future<Output = Result<()>>>(
    gaps: Vec<RangeInclusive<Height>>,
    repair_record: impl Fn(Height) -> F,
) -> Result<()> {
    let mut result = Ok(());
    for gap in gaps.into_iter().rev() {
        let heights = (gap.start().0..=gap.end().0).rev().map(Height);
        let mut repairs =
            stream::iter(heights).map(&repair_record).buffered(MAX_CONCURRENT_REPAIRS).enumerate();
        let mut end_index = MAX_CONSECUTIVE_FAILURES;
        while let Some((index, repair)) = repairs.next().await
            && index < end_index
        {
            if repair.is_ok() {
                end_index = index + 1 + MAX_CONSECUTIVE_FAILURES;
            }
            result = result.and(repair);
        }
    }
    result
}
