//! Creates a backup, extends it, and renews its snapshots. It deletes history only on request.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use basalt_chain::ChainHead;
use basalt_config::GENESIS_FILE_NAME;
use basalt_files::{save_epochs, write_json};
use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::{Height, ProtocolVersion, ShardId, ShardSummary};
use futures::future::{BoxFuture, OptionFuture};
use futures::{StreamExt, TryStreamExt, stream};

use crate::backup::{
    Base, MANIFEST_FILE_NAME, STORE_DIRECTORY_NAME, check_rebuilt_shards, encode_base,
    normalize_shards,
};
use crate::download::{complete_base, download_head, download_state};
use crate::history::{Source, get_shard_store, sync_history};
use crate::tasks::{count_cores, run_blocking, spawn_task};
use crate::{AuditError, BACKUP_VERSION, Backup, BackupRepairer, Manifest, NodePool, Result};

/// An export that is far behind updates the manifest after each this many heights.
const COMMIT_INTERVAL_BLOCKS: u64 = 256;
const BASE_INTERVAL_BLOCKS: u64 = 1024;
const FOLLOW_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What a backup holds.
#[derive(Clone, Debug, clap::Args)]
pub struct ExportOptions {
    /// Shards to export, separated by commas [default: those of the backup's manifest, or all]
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    pub shards: Vec<ShardId>,
    /// Delete history, keeping between N and 2N blocks [default: delete nothing]
    #[arg(long, alias = "snapshot-interval-blocks", value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub retention_blocks: Option<u64>,
    /// Start a new backup at the exported height, without the history before it [default: at the genesis]
    #[arg(long)]
    pub skip_history: bool,
    /// Age at which the newest base is replaced, unless `retention_blocks` is set.
    #[arg(skip = BASE_INTERVAL_BLOCKS)]
    pub base_interval_blocks: u64,
    /// Recorded as [`Manifest::network_path`].
    #[arg(skip)]
    pub network_path: Option<PathBuf>,
}

impl Default for ExportOptions {
    fn default() -> Self {
        Self {
            shards: Vec::new(),
            retention_blocks: None,
            skip_history: false,
            base_interval_blocks: BASE_INTERVAL_BLOCKS,
            network_path: None,
        }
    }
}

/// The only writer of a backup.
pub struct Exporter {
    directory: PathBuf,
    writer: BaseWriter,
    options: ExportOptions,
    /// Equals the file.
    manifest: Manifest,
    /// The last height in the store. It may be unsynced.
    head: Arc<ChainHead>,
}

impl Exporter {
    /// Creates or extends the backup in `directory`, through `height` or else the current head.
    pub async fn export(
        pool: Arc<NodePool>,
        directory: &Path,
        options: &ExportOptions,
        height: Option<Height>,
    ) -> Result<Self> {
        let writer = BaseWriter::open(pool.clone(), directory, options)?;
        let is_new = Manifest::find(directory, &pool.spec)?.is_none();
        let backup = (!is_new).then(|| Backup::open(directory, pool.spec.clone())).transpose()?;
        let last_height = backup.as_ref().map_or(Height(0), |backup| backup.manifest.last_height);
        if let Some(height) = height.filter(|&height| height < last_height) {
            return Err(AuditError::HeightBelowBackup { height, last_height });
        }
        let network_head = pool.fetch_head(height.unwrap_or(last_height).max(Height(1))).await?;
        let height = height.unwrap_or(network_head.height);
        let first_height = backup.as_ref().and_then(|backup| backup.manifest.first_height);
        let (base_height, head) = match backup {
            Some(backup) => (backup.manifest.base_height, load_last_head(&backup, &pool).await?),
            None => {
                write_json(&directory.join(GENESIS_FILE_NAME), pool.spec.genesis())?;
                let head = if options.skip_history || options.retention_blocks.is_some() {
                    writer.clone().write_base(download_head(&pool, height).await?).await?
                } else {
                    writer.clone().write_genesis().await?
                };
                (head.height(), head)
            }
        };
        let shards = writer.shards.clone();
        let mut exporter = Self {
            directory: directory.into(),
            writer,
            options: options.clone(),
            manifest: Manifest {
                version: BACKUP_VERSION,
                shards,
                first_height,
                base_height,
                last_height: head.height(),
                network_path: options.network_path.clone(),
            },
            head,
        };
        exporter.append_history(height).await?;
        if let Some(task) = exporter.start_new_base() {
            exporter.move_base(&*task.await?).await?;
        }
        Ok(exporter)
    }

    /// Returns the shards and heights that are durable.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns a repairer of this backup, which may run while the backup is extended.
    pub fn create_repairer(&self) -> BackupRepairer {
        BackupRepairer { writer: self.writer.clone(), directory: self.directory.clone() }
    }

    /// Appends each new height. Returns only after an error that a retry cannot resolve.
    pub async fn follow_chain(mut self) -> AuditError {
        let mut base_task = None;
        loop {
            match self.follow_once(&mut base_task).await {
                Ok(()) => {}
                Err(error @ AuditError::Unavailable { is_retryable: true, .. }) => {
                    eprintln!("warning: the backup is at height {}: {error}", self.head.height());
                    tokio::time::sleep(FOLLOW_RETRY_DELAY).await;
                }
                Err(error) => return error,
            }
        }
    }

    /// Snapshots are written in the background, because a backup that trails the chain by more
    /// than the endorsers' retention cannot restore a shard.
    async fn follow_once(&mut self, base_task: &mut Option<BaseTask>) -> Result<()> {
        if base_task.is_none() {
            *base_task = self.start_new_base();
        }
        tokio::select! {
            Some(base) = OptionFuture::from(base_task.as_mut()) => {
                *base_task = None;
                self.move_base(&*base?).await
            }
            header = self.writer.pool.fetch_head(self.head.height().next()) => {
                self.append_history(header?.height).await
            }
        }
    }

    async fn append_history(&mut self, last_height: Height) -> Result<()> {
        let source = Source::Network(self.writer.pool.clone());
        let mut records =
            source.stream_history(self.head.clone(), last_height, &self.writer.shards);
        let result = loop {
            let record = match records.try_next().await {
                Ok(Some(record)) => record,
                end => break end.map(drop),
            };
            record.write(&self.writer.store)?;
            self.head = record.head;
            // After a change, linking a block without skip links may take one request per height.
            let is_cheap_to_link = self.head.rules().version >= ProtocolVersion::V3
                || self.head.spec().get_latest_validators().epoch() == 0;
            if is_cheap_to_link
                && self.head.height().count_blocks_since(self.manifest.last_height)
                    >= COMMIT_INTERVAL_BLOCKS
            {
                self.commit_manifest().await?;
            }
        };
        // The heights before a failure may be the last ones that a lost shard ever served.
        self.commit_manifest().await?;
        result
    }

    async fn commit_manifest(&mut self) -> Result<()> {
        self.writer.pool.verify_final_head(&self.head).await?;
        sync_history(&self.writer.store).await?;
        save_epochs(&self.directory.join(GENESIS_FILE_NAME), self.head.spec())?;
        self.manifest.last_height = self.head.height();
        Ok(write_json(&self.directory.join(MANIFEST_FILE_NAME), &self.manifest)?)
    }

    fn start_new_base(&self) -> Option<BaseTask> {
        let age_blocks = self.head.height().count_blocks_since(self.manifest.base_height);
        (age_blocks >= self.options.retention_blocks.unwrap_or(self.options.base_interval_blocks))
            .then(|| spawn_task(self.writer.clone().write_base(self.head.clone())))
    }

    /// Switches to the written `base`. With `retention_blocks`, history since the previous base stays,
    /// for concurrent readers and so that a restored replica knows the outcomes of recent transactions.
    async fn move_base(&mut self, base: &ChainHead) -> Result<()> {
        let first_height =
            self.options.retention_blocks.is_none().then(|| self.manifest.get_first_height());
        self.manifest.first_height = first_height;
        let previous_height = std::mem::replace(&mut self.manifest.base_height, base.height());
        self.commit_manifest().await?;
        let store = &self.writer.store;
        let is_needed = |height: &Height| first_height.is_some() || *height >= previous_height;
        for stored in store.iter_shards() {
            let current = base.ledger().shards()[stored.shard().as_index()];
            for summary in stored.snapshots().list_complete().into_iter().filter(|&summary| {
                summary != current && Some(summary.last_chunk.height) > first_height
            }) {
                stored.snapshots().remove(summary.last_chunk.height)?;
            }
            stored.chunks().prune(is_needed)?;
        }
        store.blocks().prune(is_needed)?;
        Ok(store.checkpoints().prune(is_needed)?)
    }
}

/// Falls back to the network, so that a backup with a corrupt record can be extended and repaired.
async fn load_last_head(backup: &Backup, pool: &Arc<NodePool>) -> Result<Arc<ChainHead>> {
    let Manifest { base_height, last_height, .. } = backup.manifest;
    let load_head = async {
        let base = backup.load_base(base_height).await?.head;
        backup.get_source().advance_head(base, last_height).await
    };
    match load_head.await {
        Err(AuditError::CorruptBackup { .. }) => download_head(pool, last_height).await,
        result => result,
    }
}

type BaseTask = BoxFuture<'static, Result<Arc<ChainHead>>>;

/// Writes the checkpoint and the snapshots of one height.
#[derive(Clone)]
pub(crate) struct BaseWriter {
    pub pool: Arc<NodePool>,
    pub store: Arc<Store>,
    shards: Vec<ShardId>,
}

impl BaseWriter {
    /// Locks the store of the backup in `directory`, creating it if necessary.
    fn open(pool: Arc<NodePool>, directory: &Path, options: &ExportOptions) -> Result<Self> {
        let store_directory = directory.join(STORE_DIRECTORY_NAME);
        let mut shards = normalize_shards(&pool.spec, &options.shards)?;
        if let Some(Manifest { shards: existing, .. }) = Manifest::find(directory, &pool.spec)? {
            if !directory.join(MANIFEST_FILE_NAME).exists() {
                check_rebuilt_shards(&existing, &shards)?;
            }
            if !options.shards.is_empty() && shards != existing {
                return Err(AuditError::from_shard_mismatch(&existing, &shards));
            }
            shards = existing;
        } else if !store_directory.exists()
            && directory.read_dir().is_ok_and(|mut entries| entries.next().is_some())
        {
            return Err(AuditError::OccupiedDirectory { path: directory.into() });
        }
        let defaults = StoreOptions::default();
        let store_options = StoreOptions {
            max_segment_records: defaults
                .max_segment_records
                .min(options.retention_blocks.unwrap_or(u64::MAX).div_ceil(4) as usize),
            ..defaults
        };
        let files = Arc::new(DiskFileSystem::new(store_directory));
        let store = Arc::new(Store::open(files, pool.spec.chain_id(), &shards, store_options)?);
        Ok(Self { pool, store, shards })
    }

    /// Writes the base at height 0, unless the history after it is no longer retained.
    async fn write_genesis(self) -> Result<Arc<ChainHead>> {
        let write_base = async {
            let spec = self.pool.spec.clone();
            Source::Network(self.pool.clone()).fetch_block(&spec, Height(1)).await?;
            self.write_base(Arc::new(ChainHead::from_genesis(spec))).await
        };
        write_base.await.map_err(|error| match error {
            AuditError::Unavailable { .. } => AuditError::MissingGenesis(error.into()),
            error => error,
        })
    }

    /// Returns `head` once its base is in the store. The caller must sync the logs.
    pub async fn write_base(self, head: Arc<ChainHead>) -> Result<Arc<ChainHead>> {
        let height = head.height();
        let Base { head, finalized, in_flight } =
            complete_base(&self.pool, head, &self.shards).await?;
        if let Some(finalized) = &finalized {
            self.store.blocks().put(height, finalized)?;
        }
        let writes = stream::iter(self.shards.clone()).map(|shard| {
            spawn_task(self.clone().write_snapshot(shard, head.ledger().shards()[shard.as_index()]))
        });
        writes.buffer_unordered(count_cores()).try_collect::<()>().await?;
        self.store.checkpoints().put(height, &encode_base(&head, &in_flight))?;
        Ok(head)
    }

    /// Derives the state from the backup's own snapshot and chunks, or else downloads it.
    pub async fn write_snapshot(self, shard: ShardId, target: ShardSummary) -> Result<()> {
        let (store, spec) = (self.store.clone(), self.pool.spec.clone());
        let load =
            move || get_shard_store(&store, shard).load_state(&spec, target.last_chunk.height);
        let state = match run_blocking(load).await? {
            Some(state) if state.summary() == target => state,
            _ => download_state(&self.pool, &self.store, shard, target).await?,
        };
        let write = move || get_shard_store(&self.store, shard).snapshots().write(&state.freeze());
        Ok(run_blocking(write).await?)
    }
}
