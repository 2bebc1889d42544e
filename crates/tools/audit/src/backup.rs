//! The directory that `basalt snapshot export` writes: a manifest, the genesis, the epoch proofs and
//! a store.
//!
//! A base is a checkpoint, its block and a snapshot of each shard, all at one height. The store holds
//! a first base, every later block and chunk, and a recent base from which a restore is quick. The
//! manifest is replaced only after the data that it names is durable, so an interrupted export
//! leaves the previous backup valid.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_config::GENESIS_FILE_NAME;
use basalt_files::{FileErrorKind, WithPath, load_epochs, read_json};
use basalt_runtime::{ShardState, VerifiedBatch};
use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::encoding::{decode, encode};
use basalt_types::{ChainSpec, FinalizedBlock, Height, ReceiptDelivery, ShardId};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::credits::list_inbox_entries;
use crate::history::{Source, get_shard_store};
use crate::tasks::run_blocking;
use crate::{AuditError, Record, Result};

/// Version of the backup layout. Version 1 has only one base.
pub const BACKUP_VERSION: u16 = 2;
pub(crate) const MANIFEST_FILE_NAME: &str = "manifest.json";
/// Differs from the data directory of a home, so that neither is mistaken for the other.
pub(crate) const STORE_DIRECTORY_NAME: &str = "store";

/// The content of `manifest.json`. It only selects data, which is then verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// At most [`BACKUP_VERSION`].
    pub version: u16,
    /// The exported shards, in ascending order.
    pub shards: Vec<ShardId>,
    /// Height of the first base, if it differs from `base_height`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_height: Option<Height>,
    /// Height of the newest base.
    pub base_height: Height,
    /// Height through which blocks and chunks are complete.
    pub last_height: Height,
    /// The network.json of the last export, with which a restore checks the backup's age.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub network_path: Option<PathBuf>,
}

/// Returns `shards` in ascending order without duplicates, or all shards if it is empty.
pub(crate) fn normalize_shards(spec: &ChainSpec, shards: &[ShardId]) -> Result<Vec<ShardId>> {
    let shard_count = spec.shard_count();
    if let Some(&shard) = shards.iter().find(|shard| shard.0 >= shard_count) {
        return Err(AuditError::UnknownShard { shard, shard_count });
    }
    Ok(spec.iter_shards().filter(|shard| shards.is_empty() || shards.contains(shard)).collect())
}

impl Manifest {
    /// Returns the height from which the backup is complete.
    pub fn get_first_height(&self) -> Height {
        self.first_height.unwrap_or(self.base_height).min(self.base_height)
    }

    /// Reads `manifest.json`, or rebuilds it from the store if the file is lost.
    pub(crate) fn read(directory: &Path, spec: &ChainSpec) -> Result<Self> {
        match Self::find(directory, spec)? {
            Some(manifest) => Ok(manifest),
            None => Self::read_file(directory, spec),
        }
    }

    /// Like [`Self::read`], but returns `None` if no export has completed a base in `directory`.
    pub(crate) fn find(directory: &Path, spec: &ChainSpec) -> Result<Option<Self>> {
        if directory.join(MANIFEST_FILE_NAME).exists() {
            return Self::read_file(directory, spec).map(Some);
        }
        let store_directory = directory.join(STORE_DIRECTORY_NAME);
        let is_stored = |shard: &ShardId| store_directory.join(format!("shards/{shard}")).is_dir();
        let shards = Vec::from_iter(spec.iter_shards().filter(is_stored));
        if shards.is_empty() {
            return Ok(None);
        }
        let store = open_read_only_store(directory, spec, &shards)?;
        // A checkpoint is written after its snapshots, and stays when they are deleted.
        let base_heights = store.checkpoints().list_keys(..);
        let snapshots = store.iter_shards().flat_map(|stored| stored.snapshots().list_complete());
        let snapshot_height = snapshots.map(|summary| summary.last_chunk.height).min();
        let Some(&base_height) = base_heights.last() else {
            let has_history = store.blocks().list_keys(..).len() > 1;
            return if has_history { Self::read_file(directory, spec).map(Some) } else { Ok(None) };
        };
        Ok(Some(Self {
            version: BACKUP_VERSION,
            shards,
            first_height: base_heights.into_iter().find(|&height| Some(height) >= snapshot_height),
            base_height,
            last_height: store.blocks().get_last_key().unwrap_or_default().max(base_height),
            network_path: None,
        }))
    }

    fn read_file(directory: &Path, spec: &ChainSpec) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let manifest: Self = read_json(&path)?;
        if !(1..=BACKUP_VERSION).contains(&manifest.version) {
            Err(FileErrorKind::Version { version: manifest.version, expected: BACKUP_VERSION })
                .with_path(&path)?;
        }
        basalt_files::revoke_public_access(&directory.join(STORE_DIRECTORY_NAME));
        if manifest.last_height < manifest.base_height {
            let cause = format!("last_height {} is below base_height", manifest.last_height);
            return Err(AuditError::CorruptBackup {
                record: Record::Block(manifest.base_height),
                cause,
            });
        }
        Ok(Self { shards: normalize_shards(spec, &manifest.shards)?, ..manifest })
    }
}

/// Fails if the `stored` shards of a backup without a manifest lack one of `expected`. Nothing then
/// shows whether that shard was lost or never exported.
pub(crate) fn check_rebuilt_shards(stored: &[ShardId], expected: &[ShardId]) -> Result<()> {
    let missing = expected.iter().filter(|shard| !stored.contains(shard));
    let missing = Vec::from_iter(missing.map(|shard| shard.0));
    if missing.is_empty() { Ok(()) } else { Err(AuditError::MissingShards { missing }) }
}

fn open_read_only_store(directory: &Path, spec: &ChainSpec, shards: &[ShardId]) -> Result<Store> {
    let files = Arc::new(DiskFileSystem::new_read_only(directory.join(STORE_DIRECTORY_NAME)));
    Ok(Store::open(files, spec.chain_id(), shards, StoreOptions::default())?)
}

/// Returns the checkpoint record of a base: the chain state and the batches in flight, in
/// ascending order of ids. The supply cannot be checked without them.
pub(crate) fn encode_base(head: &ChainHead, in_flight: &[VerifiedBatch]) -> Vec<u8> {
    let deliveries: Vec<_> = in_flight.iter().map(VerifiedBatch::delivery).collect();
    encode(&(encode(head.state()), deliveries))
}

/// The authenticated chain at one height.
pub(crate) struct Base {
    pub head: Arc<ChainHead>,
    /// `None` at the genesis.
    pub finalized: Option<FinalizedBlock>,
    pub in_flight: Vec<VerifiedBatch>,
}

/// A backup that is open for reading. An export may extend it meanwhile.
#[derive(Clone)]
pub struct Backup {
    /// The shards and heights at the time of opening.
    pub manifest: Manifest,
    has_manifest_file: bool,
    spec: Arc<ChainSpec>,
    store: Arc<Store>,
}

impl Backup {
    /// Opens the backup in `directory`, which must belong to the chain of `spec`.
    pub fn open(directory: &Path, spec: Arc<ChainSpec>) -> Result<Self> {
        loop {
            let has_manifest_file = directory.join(MANIFEST_FILE_NAME).exists();
            let manifest = Manifest::read(directory, &spec)?;
            load_epochs(&directory.join(GENESIS_FILE_NAME), &spec)?;
            let store = open_read_only_store(directory, &spec, &manifest.shards)?;
            // An export deletes the old snapshots after it moves the base. Open ones stay readable.
            if Manifest::read(directory, &spec)?.base_height == manifest.base_height {
                return Ok(Self { manifest, has_manifest_file, spec, store: Arc::new(store) });
            }
        }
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
            Some(finalized) => {
                ChainHead::from_checkpoint(self.spec.clone(), &finalized.block.header, &checkpoint)?
            }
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
        base: &Base,
        shards: &[ShardId],
    ) -> Result<Vec<ShardState>> {
        let (backup, head, shards) = (self.clone(), base.head.clone(), shards.to_vec());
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
