//! The `manifest.json` of a backup, and its reconstruction from the store.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use basalt_files::{FileError, FileErrorKind, WithPath, read_json, write_json};
use basalt_store::{ShardStore, Store};
use basalt_types::{ChainSpec, Height, ShardId};
use serde::{Deserialize, Serialize};

use crate::backup::{STORE_DIRECTORY_NAME, normalize_shards, open_read_only_store};
use crate::{AuditError, Result};

/// Version of the backup layout. Version 1 has only one base. Version 3 adds the manifest's checksum
/// and the chunks with credits in flight, and version 4 the restarts.
pub const BACKUP_VERSION: u16 = 4;
const FIRST_CHECKSUM_VERSION: u16 = 3;
const MANIFEST_FILE_NAME: &str = "manifest.json";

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
    /// The network.json of the last export, with which a restore checks the backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub network_path: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct ManifestFile {
    #[serde(flatten)]
    manifest: Manifest,
    /// The CRC-32 of `manifest` as compact JSON.
    checksum: Option<u32>,
}

impl ManifestFile {
    fn is_intact(&self, spec: &ChainSpec) -> bool {
        let Self { manifest, checksum } = self;
        let has_checksum = manifest.version >= FIRST_CHECKSUM_VERSION;
        (1..=BACKUP_VERSION).contains(&manifest.version)
            && *checksum == has_checksum.then(|| manifest.compute_checksum())
            && manifest.base_height <= manifest.last_height
            && normalize_shards(spec, &manifest.shards).is_ok_and(|list| list == manifest.shards)
    }
}

impl Manifest {
    /// Returns the height from which the backup is complete.
    pub fn get_first_height(&self) -> Height {
        self.first_height.unwrap_or(self.base_height).min(self.base_height)
    }

    fn compute_checksum(&self) -> u32 {
        crc32fast::hash(&serde_json::to_vec(self).unwrap_or_default())
    }

    /// Atomically replaces the manifest of the backup in `directory`.
    pub(crate) fn write(&self, directory: &Path) -> Result<()> {
        let file = ManifestFile { manifest: self.clone(), checksum: Some(self.compute_checksum()) };
        Ok(write_json(&directory.join(MANIFEST_FILE_NAME), &file)?)
    }

    /// Reads `manifest.json`, or rebuilds it from the store if the file is lost or corrupt.
    pub(crate) fn read(directory: &Path, spec: &ChainSpec) -> Result<Self> {
        Self::find(directory, spec)?.ok_or_else(|| AuditError::NoBackup { path: directory.into() })
    }

    /// Like [`Self::read`], but returns `None` if no export has completed a base in `directory`.
    pub(crate) fn find(directory: &Path, spec: &ChainSpec) -> Result<Option<Self>> {
        match Self::read_file(directory, spec)? {
            None => Self::rebuild(directory, spec),
            manifest => Ok(manifest),
        }
    }

    /// Returns `None` if `manifest.json` is absent or corrupt.
    pub(crate) fn read_file(directory: &Path, spec: &ChainSpec) -> Result<Option<Self>> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let value: serde_json::Value = match read_json(&path) {
            Err(error) if is_permission_error(&error) => return Err(error.into()),
            result => result.unwrap_or_default(),
        };
        let file = ManifestFile::deserialize(&value).ok();
        // The checksum distinguishes a corrupt version from that of a later release.
        let has_current_checksum = file.as_ref().is_some_and(|file| {
            let compute_checksum =
                |version| Self { version, ..file.manifest.clone() }.compute_checksum();
            (FIRST_CHECKSUM_VERSION..=BACKUP_VERSION)
                .any(|version| file.checksum == Some(compute_checksum(version)))
        });
        if let Ok(version) = u16::deserialize(&value["version"])
            && version > BACKUP_VERSION
            && !has_current_checksum
        {
            Err(FileErrorKind::Version { version, expected: BACKUP_VERSION }).with_path(&path)?;
        }
        let Some(file) = file.filter(|file| file.is_intact(spec)) else { return Ok(None) };
        basalt_files::revoke_public_access(&directory.join(STORE_DIRECTORY_NAME));
        Ok(Some(file.manifest))
    }

    fn rebuild(directory: &Path, spec: &ChainSpec) -> Result<Option<Self>> {
        let store_directory = directory.join(STORE_DIRECTORY_NAME);
        let is_stored = |shard: &ShardId| store_directory.join(format!("shards/{shard}")).is_dir();
        let shards = Vec::from_iter(spec.iter_shards().filter(is_stored));
        if shards.is_empty() {
            return Ok(None);
        }
        let store = open_read_only_store(directory, spec, &shards)?;
        let find_oldest = |stored: &ShardStore| stored.snapshots().list_heights().first().copied();
        let snapshot_heights = Vec::from_iter(store.iter_shards().filter_map(find_oldest));
        // The snapshot of a stalled shard is older than its base. If a shard has a chunk between its
        // oldest snapshot and another shard's, the other has lost an earlier one.
        let has_chunk_through = |stored: &ShardStore, height| {
            find_oldest(stored).is_some_and(|oldest| {
                stored.chunks().iter_keys(oldest.next()..=height).next().is_some()
            })
        };
        let is_in_first_base =
            |&height: &Height| !store.iter_shards().any(|one| has_chunk_through(one, height));
        let oldest_base =
            snapshot_heights.iter().copied().filter(is_in_first_base).max().unwrap_or_default();
        // A checkpoint is written after its snapshots, and stays when they are deleted.
        let mut base_heights = store.checkpoints().list_keys(..);
        // A checkpoint above a later chunk is not that of the oldest snapshots, which is then lost.
        let next_base = base_heights.iter().copied().find(|&height| height >= oldest_base);
        let has_later_chunk = |stored| has_chunk_through(stored, next_base.unwrap_or_default());
        // Blocks follow only a complete base, whose checkpoint the repair can write again.
        if (base_heights.is_empty()
            || oldest_base == Height(0)
            || store.iter_shards().any(has_later_chunk))
            && snapshot_heights.len() == shards.len()
            && store.blocks().contains(&oldest_base.next())
        {
            base_heights.insert(0, oldest_base);
        }
        let Some(&base_height) = base_heights.last() else { return Ok(None) };
        Ok(Some(Self {
            version: BACKUP_VERSION,
            shards,
            first_height: base_heights.into_iter().find(|&height| height >= oldest_base),
            base_height,
            last_height: find_last_linked_height(&store, base_height)?,
            network_path: None,
        }))
    }
}

/// Returns the height of the last block from `base_height` on, or of the last before one that has
/// another parent. A killed export may have left blocks of a branch that the network has replaced.
fn find_last_linked_height(store: &Store, base_height: Height) -> Result<Height> {
    let (mut last_height, mut last_hash) = (base_height, None);
    for height in store.blocks().iter_keys(base_height..=Height(u64::MAX)) {
        let header = store.blocks().get(&height)?.map(|finalized| finalized.block.header.clone());
        let parent_hash = last_hash.filter(|_| height == last_height.next());
        if header.as_ref().zip(parent_hash).is_some_and(|(one, hash)| one.parent_hash != hash) {
            break;
        }
        (last_height, last_hash) = (height, header.map(|header| header.compute_hash()));
    }
    Ok(last_height)
}

fn is_permission_error(error: &FileError) -> bool {
    matches!(&error.kind, FileErrorKind::Io(error) if error.kind() == ErrorKind::PermissionDenied)
}
