//! Finds the blocks and chunks that a backup has lost, and downloads them again.

use std::{path::PathBuf, sync::Arc};

use basalt_store::Store;
use basalt_types::Height;

use crate::history::{Source, get_shard_store, sync_history};
use crate::tasks::run_blocking;
use crate::{Manifest, NodePool, Result};

/// Shares the store of an [`crate::Exporter`].
pub struct BackupRepairer {
    pub(crate) pool: Arc<NodePool>,
    pub(crate) store: Arc<Store>,
    pub(crate) directory: PathBuf,
}

impl BackupRepairer {
    pub(crate) fn read_manifest(&self) -> Result<Manifest> {
        Manifest::read(&self.directory, &self.pool.spec)
    }

    /// Verifies the checksums of the next records of each log. A corrupt record becomes a gap.
    pub async fn scrub_records(&self) -> Result<()> {
        let store = self.store.clone();
        let scrub_logs = move || {
            store.iter_shards().try_for_each(|stored| stored.chunks().scrub_records())?;
            Ok(store.blocks().scrub_records()?)
        };
        run_blocking(scrub_logs).await
    }

    /// Fills the gaps in the heights that the manifest claims. Each log is repaired newest first,
    /// because nodes may have pruned older records. The error names a record that none served.
    pub async fn repair_gaps(&self) -> Result<()> {
        let (manifest, spec) = (self.read_manifest()?, &self.pool.spec);
        let heights = manifest.get_first_height().next()..=manifest.last_height;
        let (source, local) =
            (Source::Network(self.pool.clone()), Source::Backup(self.store.clone()));
        let iter_heights = |gaps: Vec<std::ops::RangeInclusive<Height>>| {
            gaps.into_iter().flat_map(|gap| gap.start().0..=gap.end().0).rev().map(Height)
        };
        for height in iter_heights(self.store.blocks().list_gaps(heights.clone())) {
            self.store.blocks().put(height, &source.fetch_block(spec, height).await?)?;
        }
        for shard in manifest.shards {
            let (store, heights) = (self.store.clone(), heights.clone());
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
                    get_shard_store(&self.store, shard).chunks().put(height, &chunk)?;
                }
            }
        }
        sync_history(&self.store).await
    }
}
