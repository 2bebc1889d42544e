//! The directory that `basalt snapshot export` writes: a manifest, the genesis, the epoch proofs and
//! a store.
//!
//! A base is a checkpoint, its block and a snapshot of each shard, all at one height. The store holds
//! a first base, every later block and chunk, and a recent base from which a restore is quick. It also
//! holds the older chunks whose credits are in flight at a base, with their blocks. The
//! store names the restarts with which its records were verified. The manifest is replaced only after the data that it names is durable, so an interrupted export
//! leaves the previous backup valid.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_config::GENESIS_FILE_NAME;
use basalt_files::{FileError, FileErrorKind, WithPath, build_spec, load_epochs, read_genesis};
use basalt_protocol::{find_shared_height, identify_restarts};
use basalt_runtime::{ShardState, VerifiedBatch};
use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::encoding::{decode, encode};
use basalt_types::{
    ChainSpec, Feature, FinalizedBlock, Height, ReceiptDelivery, RestartList, ShardId,
};
use rayon::prelude::*;

use crate::credits::list_inbox_entries;
use crate::history::{Source, get_shard_store};
use crate::tasks::run_blocking;
use crate::{AuditError, Manifest, Record, Result};

/// Number of times that a reader starts again because an export has deleted its first heights.
const MAX_READ_RESTARTS: usize = 4;

/// Differs from the data directory of a home, so that neither is mistaken for the other.
pub(crate) const STORE_DIRECTORY_NAME: &str = "store";

/// Returns `shards` in ascending order without duplicates, or all shards if it is empty.
pub(crate) fn normalize_shards(spec: &ChainSpec, shards: &[ShardId]) -> Result<Vec<ShardId>> {
    let shard_count = spec.shard_count();
    if let Some(&shard) = shards.iter().find(|shard| shard.0 >= shard_count) {
        return Err(AuditError::UnknownShard { shard, shard_count });
    }
    Ok(spec.iter_shards().filter(|shard| shards.is_empty() || shards.contains(shard)).collect())
}

/// Fails if the `stored` shards of a backup without a manifest lack one of `expected`. Nothing then
/// shows whether that shard was lost or never exported.
pub(crate) fn check_rebuilt_shards(stored: &[ShardId], expected: &[ShardId]) -> Result<()> {
    let missing = expected.iter().filter(|shard| !stored.contains(shard));
    let missing = Vec::from_iter(missing.map(|shard| shard.0));
    if missing.is_empty() { Ok(()) } else { Err(AuditError::MissingShards { missing }) }
}

pub(crate) fn open_read_only_store(
    directory: &Path,
    spec: &ChainSpec,
    shards: &[ShardId],
) -> Result<Store> {
    let files = Arc::new(DiskFileSystem::new_read_only(directory.join(STORE_DIRECTORY_NAME)));
    Ok(Store::open(files, spec.chain_id(), shards, StoreOptions::default())?)
}

/// Returns the checkpoint record of a base: the chain state and the batches in flight, in
/// ascending order of ids. The supply cannot be checked without them.
pub(crate) fn encode_base(head: &ChainHead, in_flight: &[VerifiedBatch]) -> Vec<u8> {
    let deliveries: Vec<_> = in_flight.iter().map(VerifiedBatch::delivery).collect();
    encode(&(encode(head.state()), deliveries))
}

/// Returns the chain after the authentic block `finalized`, and adds any epoch that it starts to `spec`.
pub(crate) fn decode_checkpoint(
    spec: Arc<ChainSpec>,
    finalized: &FinalizedBlock,
    checkpoint: &[u8],
) -> std::result::Result<ChainHead, Box<dyn std::error::Error>> {
    let head = ChainHead::from_checkpoint(spec, &finalized.block.header, checkpoint)?;
    head.record_epoch(finalized)?;
    Ok(head)
}

/// The authenticated chain at one height.
pub(crate) struct Base {
    pub head: Arc<ChainHead>,
    /// `None` at the genesis.
    pub finalized: Option<FinalizedBlock>,
    pub in_flight: Vec<VerifiedBatch>,
}

impl Base {
    /// Returns whether the backup must have the chunks with credits in flight at this base. Releases
    /// that could export only earlier protocol versions did not store them.
    pub fn requires_pending_chunks(&self) -> bool {
        self.head.rules().has(Feature::PendingChunkBackups)
    }
}

/// A backup that is open for reading. An export may extend it meanwhile.
#[derive(Clone)]
pub struct Backup {
    /// The shards and heights at the time of opening.
    pub manifest: Manifest,
    has_manifest_file: bool,
    /// The argument of [`Self::limit_height`].
    max_height: Option<Height>,
    /// The last height on disk, if a restart has replaced it.
    replaced_height: Option<Height>,
    directory: PathBuf,
    pub(crate) spec: Arc<ChainSpec>,
    pub(crate) store: Arc<Store>,
}

impl Backup {
    /// Opens the backup in `directory`, which must belong to the chain of `spec`. It hides the heights that
    /// a restart of `spec` has replaced.
    pub fn open(directory: &Path, spec: Arc<ChainSpec>) -> Result<Self> {
        loop {
            let has_manifest_file = Manifest::read_file(directory, &spec)?.is_some();
            let manifest = Manifest::read(directory, &spec)?;
            match load_epochs(&directory.join(GENESIS_FILE_NAME), &spec) {
                // `spec` has the epochs of all heights that the two incarnations have in common.
                Err(FileError { kind: FileErrorKind::OtherIncarnation { .. }, .. }) => {}
                result => drop(result?),
            }
            let store = open_read_only_store(directory, &spec, &manifest.shards)?;
            // An export deletes the old snapshots after it moves the base. Open ones stay readable.
            if Manifest::read(directory, &spec)?.base_height == manifest.base_height {
                let (directory, store) = (directory.into(), Arc::new(store));
                let (max_height, replaced_height) = (None, None);
                let backup = Self {
                    manifest,
                    has_manifest_file,
                    max_height,
                    replaced_height,
                    directory,
                    spec,
                    store,
                };
                return backup.hide_replaced_heights();
            }
        }
    }

    /// Returns the restarts of the stored blocks, unless neither trust file identifies them.
    fn identify_restarts(&self) -> Option<RestartList> {
        let saved = self.read_saved_spec().ok();
        let mut specs = Vec::from_iter([&*self.spec].into_iter().chain(&saved));
        if saved.as_ref().is_some_and(|saved| saved.restarts().is_later_than(self.spec.restarts()))
        {
            specs.reverse();
        }
        specs.into_iter().find_map(|spec| identify_restarts(spec, &self.store).ok())
    }

    /// Returns the trusted genesis with the backup's own trust file.
    fn read_saved_spec(&self) -> Result<ChainSpec> {
        Ok(build_spec(self.spec.genesis().clone(), &self.directory.join(GENESIS_FILE_NAME))?)
    }

    fn hide_replaced_heights(self) -> Result<Self> {
        let (restarts, last_height) = (self.spec.restarts(), self.manifest.last_height);
        // Each block is verified anyway, and the next export writes the list again.
        let Some(stored) = self.identify_restarts() else { return Ok(self) };
        let height = find_shared_height(&self.spec, &self.store, &stored, last_height);
        let height = height.ok_or(AuditError::BackupBeforeFork { last_height })?;
        if height < last_height && stored.is_later_than(restarts) {
            return Err(AuditError::UnacceptedRestart { height });
        }
        if last_height <= height {
            return Ok(self);
        }
        if height < self.manifest.get_first_height() {
            return Err(AuditError::ReplacedBackup { height, last_height });
        }
        Self { replaced_height: Some(last_height), ..self }.limit_height(Some(height))
    }

    /// Fails if the directory has blocks that a restart has replaced.
    pub(crate) fn refuse_replaced_heights(&self) -> Result<()> {
        let height = self.manifest.last_height;
        self.replaced_height
            .map_or(Ok(()), |last_height| Err(AuditError::ReplacedBackup { height, last_height }))
    }

    /// Hides the heights above `max_height`, which must be one of the backup's heights.
    pub fn limit_height(mut self, max_height: Option<Height>) -> Result<Self> {
        let Some(height) = max_height else { return Ok(self) };
        let (first_height, last_height) =
            (self.manifest.get_first_height(), self.manifest.last_height);
        if !(first_height..=last_height).contains(&height) {
            return Err(AuditError::HeightOutsideBackup { height, first_height, last_height });
        }
        if height < self.manifest.base_height {
            self.manifest.base_height = first_height;
        }
        (self.manifest.last_height, self.max_height) = (height, max_height);
        Ok(self)
    }

    /// Runs `read`, and repeats it on the new heights if an export has deleted some of the old ones.
    pub(crate) async fn read_with_restarts<T, F: Future<Output = Result<T>>>(
        mut self,
        read: impl Fn(Self) -> F,
    ) -> Result<T> {
        for _ in 0..MAX_READ_RESTARTS {
            let result = read(self.clone()).await;
            if !result.as_ref().is_err_and(AuditError::is_backup_damage) {
                return result;
            }
            match Self::open(&self.directory, self.spec.clone()) {
                Ok(next) if next.manifest.get_first_height() > self.manifest.get_first_height() => {
                    self = next.limit_height(self.max_height)?;
                }
                _ => return result,
            }
        }
        read(self).await
    }

    /// Returns the chain at the last height.
    pub(crate) async fn load_last_head(&self) -> Result<Arc<ChainHead>> {
        let base = self.load_base(self.manifest.base_height).await?.head;
        self.get_source().advance_head(base, self.manifest.last_height).await
    }

    /// Fails unless the backup's own genesis and trust file suffice for a restart at `head`, its last height.
    pub(crate) fn check_saved_trust(&self, head: &ChainHead) -> Result<()> {
        let (height, epoch) = (head.height(), head.validators().epoch());
        let path = self.directory.join(GENESIS_FILE_NAME);
        let (chain_id, expected) = (read_genesis(&path)?.compute_chain_id(), *self.spec.chain_id());
        if chain_id != expected {
            Err(FileErrorKind::ChainId { chain_id, expected }).with_path(&path)?;
        }
        let saved = self.read_saved_spec()?;
        if epoch <= saved.get_latest_validators().epoch()
            && saved.get_signing_domain(height) == self.spec.get_signing_domain(height)
        {
            return Ok(());
        }
        let cause = format!("its genesis.epochs.json lacks epoch {epoch} or a restart");
        Err(AuditError::CorruptBackup { record: Record::Block(height), cause })
    }

    /// Fails if the manifest is lost and one of `expected` is absent. An empty list means all shards.
    pub(crate) fn check_lost_shards(&self, expected: &[ShardId]) -> Result<()> {
        if self.has_manifest_file {
            return Ok(());
        }
        check_rebuilt_shards(&self.manifest.shards, &normalize_shards(&self.spec, expected)?)
    }

    pub(crate) fn get_source(&self) -> Source {
        Source::Backup(self.store.clone())
    }

    pub(crate) async fn load_base(&self, height: Height) -> Result<Base> {
        let finalized = match height {
            Height(0) => None,
            _ => Some(self.get_source().fetch_block(&self.spec, height).await?),
        };
        let record = Record::Checkpoint(height);
        let bytes = self
            .store
            .checkpoints()
            .get(&height)?
            .ok_or(AuditError::from_missing_record(record))?;
        self.decode_base(finalized, &bytes)
            .map_err(|error| AuditError::CorruptBackup { record, cause: error.to_string() })
    }

    fn decode_base(
        &self,
        finalized: Option<FinalizedBlock>,
        bytes: &[u8],
    ) -> std::result::Result<Base, Box<dyn std::error::Error>> {
        let (checkpoint, deliveries): (Vec<u8>, Vec<ReceiptDelivery>) = decode(bytes)?;
        let head = Arc::new(match &finalized {
            Some(finalized) => decode_checkpoint(self.spec.clone(), finalized, &checkpoint)?,
            None => ChainHead::from_genesis(self.spec.clone()),
        });
        let entries = list_inbox_entries(head.ledger(), &self.manifest.shards);
        let batches = deliveries.into_iter().zip(entries).map(|(delivery, entry)| {
            VerifiedBatch::new(&self.spec, delivery, &entry.receipts_root)
        });
        Ok(Base { in_flight: batches.collect::<std::result::Result<_, _>>()?, head, finalized })
    }

    /// Returns the states of `shards` at `base`.
    pub(crate) async fn load_states(
        &self,
        base: &Arc<ChainHead>,
        shards: &[ShardId],
    ) -> Result<Vec<ShardState>> {
        let (backup, head, shards) = (self.clone(), base.clone(), shards.to_vec());
        run_blocking(move || {
            shards.par_iter().map(|&shard| backup.load_snapshot(&head, shard)).collect()
        })
        .await
    }

    /// Returns the state of `shard` at `base`, verified against its state root. This blocks.
    fn load_snapshot(&self, base: &ChainHead, shard: ShardId) -> Result<ShardState> {
        let summary = base.ledger().shards()[shard.as_index()];
        let state = get_shard_store(&self.store, shard).load_snapshot(summary)?;
        state.ok_or(AuditError::from_missing_record(Record::Snapshot(shard, base.height())))
    }
}
