//! Finds the records and files that a backup has lost, and writes them again.

use std::{ops::RangeInclusive, path::PathBuf};

use basalt_config::GENESIS_FILE_NAME;
use basalt_files::{read_genesis, write_json};
use basalt_types::Height;
use futures::{TryStreamExt, future::ready};

use crate::download::download_final_block;
use crate::download::download_head;
use crate::export::BaseWriter;
use crate::history::{Source, get_shard_store, sync_history};
use crate::tasks::run_blocking;
use crate::{Backup, Manifest, Result};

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
    /// known gaps. The error names a record that no node served, which stops no other kind of repair.
    pub async fn repair_backup(&self, first_height: Height) -> Result<()> {
        let (spec, store) = (&self.writer.pool.spec, self.writer.store.clone());
        let genesis_path = self.directory.join(GENESIS_FILE_NAME);
        if !read_genesis(&genesis_path).is_ok_and(|genesis| genesis == *spec.genesis()) {
            write_json(&genesis_path, spec.genesis())?;
        }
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
        sync_history(&self.writer.store).await.and(result)?;
        self.check_newest_heights().await
    }

    /// Reads the heights after the newest base as a restore does. The writer does not notice that a
    /// file was deleted while it has that file open.
    async fn check_newest_heights(&self) -> Result<()> {
        let backup = self.open_backup().await?;
        let Manifest { base_height, last_height, shards, .. } = &backup.manifest;
        let head = backup.load_base(*base_height).await?.head;
        let records = backup.get_source().stream_history(head, *last_height, shards);
        records.try_for_each(|_| ready(Ok(()))).await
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
        for &shard in &backup.manifest.shards {
            if backup.load_states(&base, &[shard]).await.is_err() {
                eprintln!("warning: repairing the state of shard {shard} at height {height}");
                let summary = base.head.ledger().shards()[shard.as_index()];
                result = result.and(self.writer.clone().write_snapshot(shard, summary).await);
            }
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

    /// Fills the gaps in the heights that the manifest claims. Each log is repaired newest first,
    /// because nodes may have pruned older records.
    async fn repair_gaps(&self) -> Result<()> {
        let (manifest, spec) = (self.read_manifest()?, &self.writer.pool.spec);
        let heights = manifest.get_first_height().next()..=manifest.last_height;
        let (source, local) =
            (Source::Network(self.writer.pool.clone()), Source::Backup(self.writer.store.clone()));
        let iter_heights = |gaps: Vec<RangeInclusive<Height>>| {
            gaps.into_iter().flat_map(|gap| gap.start().0..=gap.end().0).rev().map(Height)
        };
        for height in iter_heights(self.writer.store.blocks().list_gaps(heights.clone())) {
            let finalized = download_final_block(&self.writer.pool, height).await?;
            self.writer.store.blocks().put(height, &finalized)?;
        }
        for shard in manifest.shards {
            let (store, heights) = (self.writer.store.clone(), heights.clone());
            let find_gaps = move || loop {
                if let Some(result) =
                    get_shard_store(&store, shard).find_chunk_gaps(heights.clone()).transpose()
                {
                    return result;
                }
            };
            for height in iter_heights(run_blocking(find_gaps).await?) {
                if let Some(included) =
                    local.fetch_block(spec, height).await?.block.body.find_chunk(shard)
                {
                    let chunk =
                        source.clone().fetch_included_chunk(included.header.clone()).await?;
                    get_shard_store(&self.writer.store, shard).chunks().put(height, &chunk)?;
                }
            }
        }
        Ok(())
    }
}
