//! Creates a backup, extends it, and renews its snapshots. It deletes history only on request.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use basalt_chain::ChainHead;
use basalt_config::GENESIS_FILE_NAME;
use basalt_files::{WithPath, build_spec, get_epochs_path, save_epochs, write_json};
use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::{
    ChainSpec, Feature, FinalizedBlock, Height, MAX_INCLUSION_DELAY_BLOCKS, ShardId, ShardSummary,
};
use futures::future::{BoxFuture, OptionFuture, join_all};
use futures::{StreamExt, TryStreamExt, stream};

use crate::backup::{STORE_DIRECTORY_NAME, check_rebuilt_shards, encode_base, normalize_shards};
use crate::continuity::check_common_block;
use crate::download::{download_final_block, download_head, download_in_flight, download_state};
use crate::history::{Source, get_shard_store, put_missing, sync_history};
use crate::memory::release_freed_memory;
use crate::pending::{PendingChunk, list_pending_chunks};
use crate::tasks::{run_blocking, spawn_task};
use crate::{
    AuditError, BACKUP_VERSION, Backup, BackupRepairer, Manifest, MemoryBudget, NodePool, Result,
};

/// An export that is far behind updates the manifest after each this many heights.
const COMMIT_INTERVAL_BLOCKS: u64 = 256;
const BASE_INTERVAL_BLOCKS: u64 = 1024;
/// Number of heights after which a base that could not be written is tried again.
const BASE_RETRY_BLOCKS: u64 = 64;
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
    /// Limits the shards whose snapshots are written at once.
    #[command(flatten)]
    pub budget: MemoryBudget,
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
            budget: MemoryBudget::default(),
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
    /// No base starts below this height.
    min_base_height: Height,
}

/// The root of a new volume has only `lost+found`, which does not count.
fn has_entries(directory: &Path) -> bool {
    let mut entries = directory.read_dir().into_iter().flatten();
    entries.any(|entry| !entry.is_ok_and(|entry| entry.file_name() == "lost+found"))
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
        discard_corrupt_epochs(directory, &pool.spec)?;
        let backup = (!is_new).then(|| Backup::open(directory, pool.spec.clone())).transpose()?;
        backup.iter().try_for_each(Backup::refuse_replaced_heights)?;
        let last_height = backup.as_ref().map_or(Height(0), |backup| backup.manifest.last_height);
        if let Some(height) = height.filter(|&height| height < last_height) {
            return Err(AuditError::HeightBelowBackup { height, last_height });
        }
        let network_head = pool.fetch_head(height.unwrap_or(last_height).max(Height(1))).await?;
        let height = height.unwrap_or(network_head.height);
        let first_height = backup.as_ref().and_then(|backup| backup.manifest.first_height);
        let (base_height, head) = match backup {
            Some(backup) => {
                let (source, names) =
                    (Source::Network(pool.clone()), ["the backup", "the network"]);
                let heights = Height(1)..=last_height;
                match check_common_block(&pool.spec, &backup.store, &source, heights, names).await {
                    // The `parent_hash` of the next block is checked in any case.
                    Ok(_) | Err(AuditError::Unavailable { .. }) => {}
                    Err(error) => return Err(error),
                }
                (backup.manifest.base_height, load_last_head(&backup, &pool).await?)
            }
            None => {
                write_json(&directory.join(GENESIS_FILE_NAME), pool.spec.genesis())?;
                // A base makes the directory a backup, even without a manifest.
                writer.store.write_restarts(pool.spec.restarts())?;
                let head = if options.skip_history || options.retention_blocks.is_some() {
                    writer.clone().write_base(download_head(&pool, height).await?).await?
                } else {
                    writer.clone().write_genesis().await?
                };
                (head.height(), head)
            }
        };
        writer.store.write_restarts(pool.spec.restarts())?;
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
            min_base_height: Height(0),
        };
        // A rebuilt manifest would claim blocks that a failed run has not linked.
        exporter.commit_manifest().await?;
        // After a long pause, a base at the start of the retained heights frees the earlier ones.
        let retention_start = options.retention_blocks.map(|count| height.saturating_sub(count));
        let last_height = exporter.head.height();
        for height in
            retention_start.filter(|&start| start > last_height).into_iter().chain([height])
        {
            exporter.append_history(height).await?;
            if let Some(task) = exporter.start_new_base() {
                exporter.finish_base(task.await).await?;
            }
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
                self.finish_base(base).await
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
            let is_cheap_to_link = self.head.rules().has(Feature::SkipLinks)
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
        save_backup_epochs(&self.directory, self.head.spec())?;
        self.manifest.last_height = self.head.height();
        self.manifest.write(&self.directory)
    }

    fn start_new_base(&self) -> Option<BaseTask> {
        let age_blocks = self.head.height().count_blocks_since(self.manifest.base_height);
        let max_age_blocks =
            self.options.retention_blocks.unwrap_or(self.options.base_interval_blocks);
        (age_blocks >= max_age_blocks && self.head.height() >= self.min_base_height)
            .then(|| spawn_task(self.writer.clone().write_base(self.head.clone())))
    }

    /// The backup stays valid without a new base, so an unavailable record only postpones that.
    async fn finish_base(&mut self, result: Result<Arc<ChainHead>>) -> Result<()> {
        match result {
            Err(error @ AuditError::Unavailable { .. }) => {
                let base_height = self.manifest.base_height;
                eprintln!("warning: the snapshots stay at height {base_height}: {error}");
                self.min_base_height = self.head.height().saturating_add(BASE_RETRY_BLOCKS);
                Ok(())
            }
            result => self.move_base(&*result?).await,
        }
    }

    /// Switches to the written `base`. With `retention_blocks`, the previous base becomes the first,
    /// and of the history before it only the chunks with credits in flight at that base stay.
    async fn move_base(&mut self, base: &ChainHead) -> Result<()> {
        let has_retention = self.options.retention_blocks.is_some();
        let first_height = if has_retention {
            self.manifest.base_height
        } else {
            self.manifest.get_first_height()
        };
        (self.manifest.first_height, self.manifest.base_height) =
            (Some(first_height), base.height());
        self.commit_manifest().await?;
        let store = &self.writer.store;
        for stored in store.iter_shards() {
            let snapshots = stored.snapshots();
            let kept = [first_height, base.height()].map(|height| snapshots.find_latest(height));
            for summary in snapshots.list_complete() {
                let height = summary.last_chunk.height;
                if !kept.contains(&Some(summary)) && (has_retention || height > first_height) {
                    snapshots.remove(height)?;
                }
            }
        }
        if !has_retention {
            return Ok(());
        }
        let (directory, spec) = (self.directory.clone(), self.writer.pool.spec.clone());
        let backup = run_blocking(move || Backup::open(&directory, spec)).await?;
        let first_head = match backup.load_base(first_height).await {
            // The next base deletes these heights.
            Err(error) if error.is_backup_damage() => return Ok(()),
            result => result?.head,
        };
        let pending_chunks = BTreeSet::from_iter(first_head.ledger().iter_pending_chunks());
        for stored in store.iter_shards() {
            let is_pending = |height| pending_chunks.contains(&(height, stored.shard()));
            stored.chunks().prune(|&height| height >= first_height || is_pending(height))?;
        }
        let pending_heights = BTreeSet::from_iter(pending_chunks.iter().map(|chunk| chunk.0));
        let first_block_height = get_first_pointer_height(first_height);
        store
            .blocks()
            .prune(|height| *height >= first_block_height || pending_heights.contains(height))?;
        Ok(store.checkpoints().prune(|&height| height >= first_height)?)
    }
}

/// Moves the backup's epoch proofs aside unless they verify from the genesis alone. `spec` would
/// accept a corrupt commit of an epoch that it knows.
pub(crate) fn discard_corrupt_epochs(directory: &Path, spec: &ChainSpec) -> Result<()> {
    let genesis_path = directory.join(GENESIS_FILE_NAME);
    let Err(error) = build_spec(spec.genesis().clone(), &genesis_path) else {
        return Ok(());
    };
    eprintln!("warning: repairing {error}");
    let path = get_epochs_path(&genesis_path);
    match std::fs::rename(&path, path.with_extension("json.corrupt")) {
        // The exporter and the repairer may both have noticed the damage.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => Ok(result.with_path(&path)?),
    }
}

/// Saves the epoch proofs and restarts of `spec` in the backup, replacing a file that cannot be parsed.
pub(crate) fn save_backup_epochs(directory: &Path, spec: &ChainSpec) -> Result<()> {
    let genesis_path = directory.join(GENESIS_FILE_NAME);
    save_epochs(&genesis_path, spec).or_else(|_| {
        discard_corrupt_epochs(directory, spec)?;
        Ok(save_epochs(&genesis_path, spec)?)
    })
}

/// Falls back to the network, so that a backup with a corrupt record can be extended and repaired.
async fn load_last_head(backup: &Backup, pool: &Arc<NodePool>) -> Result<Arc<ChainHead>> {
    match backup.load_last_head().await {
        Err(AuditError::CorruptBackup { .. }) => {
            download_head(pool, backup.manifest.last_height).await
        }
        result => result,
    }
}

/// Returns the first block that a listing from above `base_height` needs. A record's pointer names an
/// execution height, and only the blocks from there on show that its chunk precedes the listing.
fn get_first_pointer_height(base_height: Height) -> Height {
    base_height.next().saturating_sub(MAX_INCLUSION_DELAY_BLOCKS.into()).max(Height(1))
}

type BaseTask = BoxFuture<'static, Result<Arc<ChainHead>>>;

/// Writes the checkpoint and the snapshots of one height.
#[derive(Clone)]
pub(crate) struct BaseWriter {
    pub pool: Arc<NodePool>,
    pub store: Arc<Store>,
    shards: Vec<ShardId>,
    budget: MemoryBudget,
}

impl BaseWriter {
    /// Locks the store of the backup in `directory`, creating it if necessary.
    fn open(pool: Arc<NodePool>, directory: &Path, options: &ExportOptions) -> Result<Self> {
        let store_directory = directory.join(STORE_DIRECTORY_NAME);
        let mut shards = normalize_shards(&pool.spec, &options.shards)?;
        if let Some(Manifest { shards: existing, .. }) = Manifest::find(directory, &pool.spec)? {
            if Manifest::read_file(directory, &pool.spec)?.is_none() {
                eprintln!("warning: rebuilding the lost or corrupt manifest.json");
                check_rebuilt_shards(&existing, &shards)?;
            }
            if !options.shards.is_empty() && shards != existing {
                return Err(AuditError::from_shard_mismatch(&existing, &shards));
            }
            shards = existing;
        } else if !store_directory.exists() && has_entries(directory) {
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
        Ok(Self { pool, store, shards, budget: options.budget })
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

    /// Returns `head` once its base is durable.
    pub async fn write_base(self, head: Arc<ChainHead>) -> Result<Arc<ChainHead>> {
        let height = head.height();
        if height > Height(0) {
            let finalized = download_final_block(&self.pool, height).await?;
            put_missing(self.store.blocks(), height, &finalized)?;
        }
        for height in (get_first_pointer_height(height).0..height.0).map(Height) {
            self.write_optional_block(height).await?;
        }
        self.write_pending_chunks(&head).await?;
        let local = Source::Backup(self.store.clone());
        let in_flight = download_in_flight(&local, &head, &self.shards).await?;
        let writes = stream::iter(self.shards.clone()).map(|shard| {
            spawn_task(self.clone().write_snapshot(shard, head.ledger().shards()[shard.as_index()]))
        });
        let concurrency = self.budget.count_concurrent_shards(&head, &self.shards);
        writes.buffer_unordered(concurrency).try_collect::<()>().await?;
        self.store.checkpoints().put(height, &encode_base(&head, &in_flight))?;
        sync_history(&self.store).await.map(|()| head)
    }

    /// Downloads the block at `height` if the store lacks it. Only the API of a restored node needs it,
    /// so a network that lacks it still gets its backup.
    async fn write_optional_block(&self, height: Height) -> Result<()> {
        if self.store.blocks().get(&height)?.is_none()
            && let Ok(finalized) = download_final_block(&self.pool, height).await
        {
            put_missing(self.store.blocks(), height, &finalized)?;
        }
        Ok(())
    }

    /// Downloads the chunks with credits in flight at `head` that the store lacks, with their blocks.
    pub async fn write_pending_chunks(&self, head: &ChainHead) -> Result<()> {
        let writes = list_pending_chunks(head, &self.shards)
            .into_iter()
            .map(|pending| spawn_task(self.clone().write_pending_chunk(pending)));
        join_all(writes).await.into_iter().collect()
    }

    async fn write_pending_chunk(self, pending: PendingChunk) -> Result<()> {
        if pending.read_chunk(&Source::Backup(self.store.clone())).await.is_ok() {
            return self.write_optional_block(pending.height).await;
        }
        let finalized = download_final_block(&self.pool, pending.height).await?;
        put_missing(self.store.blocks(), pending.height, &finalized)?;
        self.write_chunk(&finalized, pending.shard).await
    }

    /// Downloads the chunk of `shard`, if the authentic block `finalized` includes one.
    pub async fn write_chunk(&self, finalized: &FinalizedBlock, shard: ShardId) -> Result<()> {
        let Some(included) = finalized.block.body.find_chunk(shard) else { return Ok(()) };
        let source = Source::Network(self.pool.clone());
        let chunk = source.fetch_included_chunk(included.header.clone()).await?;
        Ok(get_shard_store(&self.store, shard).chunks().put(chunk.header.height, &chunk)?)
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
        let write = move || {
            let result = get_shard_store(&self.store, shard).snapshots().write(&state.freeze());
            drop(state);
            release_freed_memory();
            result
        };
        Ok(run_blocking(write).await?)
    }
}
