//! The state snapshots of one shard.
//!
//! A snapshot is one record file with the shard summary and every part. It gets its final name only
//! when it is complete and synced. This module checks only checksums: callers verify parts against
//! the summary.

use std::collections::BTreeMap;
use std::{num::NonZeroUsize, sync::Arc};

use basalt_runtime::{FrozenState, count_snapshot_parts};
use basalt_types::{Height, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};
use lru::LruCache;
use parking_lot::{Mutex, RwLock};

use crate::format::Magic;
use crate::record_file::{Extent, RecordFile, RecordWriter};
use crate::volume::Volume;
use crate::{Result, StoreError};

const MAGIC: Magic = b"BSLTSNAP";
const COMPLETE_EXTENSION: &str = ".snapshot";
const DOWNLOAD_EXTENSION: &str = ".download";
const TEMPORARY_EXTENSION: &str = ".temporary";
/// A snapshot is synced in steps of this size, because one large fsync would delay the fsyncs of
/// votes and endorsements on the same disk.
const MAX_UNSYNCED_BYTES: u64 = 4 << 20;
/// An archive has thousands of snapshots. A backup has fewer than this, so its reader opens all at
/// once, and they stay readable after an export has deleted them.
const MAX_OPEN_SNAPSHOTS: NonZeroUsize = NonZeroUsize::new(4).unwrap();

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum RecordKey {
    /// The first record. Its value is empty.
    Summary(ShardSummary),
    Part(u32),
}

type SnapshotWriter = RecordWriter<RecordKey>;

struct SnapshotIndex {
    summary: ShardSummary,
    parts: BTreeMap<u32, Extent>,
}

impl SnapshotIndex {
    fn from_records(records: &[(RecordKey, Extent)]) -> Option<Self> {
        let (&(RecordKey::Summary(summary), _), records) = records.split_first()? else {
            return None;
        };
        let parts = records.iter().filter_map(|&(key, extent)| match key {
            RecordKey::Part(index) => Some((index, extent)),
            RecordKey::Summary(_) => None,
        });
        Some(Self { summary, parts: parts.collect() })
    }

    fn iter_missing_parts(&self) -> impl Iterator<Item = u32> {
        let indexes = 0..count_snapshot_parts(&self.summary);
        indexes.filter(|index| !self.parts.contains_key(index))
    }
}

/// A snapshot that is being written.
struct PartialSnapshot {
    summary: ShardSummary,
    writer: SnapshotWriter,
}

impl PartialSnapshot {
    fn append_part(&mut self, index: u32, bytes: &[u8]) -> Result<()> {
        self.writer.append_record(RecordKey::Part(index), bytes)?;
        if self.writer.count_unsynced_bytes() >= MAX_UNSYNCED_BYTES {
            self.writer.sync()?;
        }
        Ok(())
    }

    fn build_index(&self) -> SnapshotIndex {
        SnapshotIndex::from_records(&self.writer.records).expect("the first record is the summary")
    }
}

/// Snapshots, each identified by the height of its summary's `last_chunk`.
pub struct SnapshotStore {
    volume: Arc<Volume>,
    directory: String,
    /// Never held during I/O.
    complete: RwLock<BTreeMap<Height, ShardSummary>>,
    /// The recently used complete snapshots. Never held during I/O.
    open: Mutex<LruCache<Height, Arc<(RecordFile, SnapshotIndex)>>>,
    download: Mutex<Option<PartialSnapshot>>,
    /// Serializes the changes to complete snapshots.
    write_lock: Mutex<()>,
}

impl SnapshotStore {
    /// Opens or creates `directory` and deletes unusable files. The caller must sync its parent.
    pub(crate) fn open(volume: &Arc<Volume>, directory: &str) -> Result<Self> {
        let (mut complete, mut open) = (BTreeMap::new(), LruCache::new(MAX_OPEN_SNAPSHOTS));
        let names = volume.open_directory(directory)?;
        for path in names.iter().map(|name| format!("{directory}/{name}")) {
            if path.ends_with(TEMPORARY_EXTENSION) {
                volume.remove_file(&path)?;
            } else if path.ends_with(COMPLETE_EXTENSION)
                && let Some(file) = RecordFile::open(volume, &path)?
            {
                let index = SnapshotIndex::from_records(&file.scan_keys(MAGIC)?);
                if let Some(index) =
                    index.filter(|index| index.iter_missing_parts().next().is_none())
                {
                    complete.insert(index.summary.last_chunk.height, index.summary);
                    open.put(index.summary.last_chunk.height, Arc::new((file, index)));
                } else {
                    volume.report_corruption(&path, "the snapshot is deleted");
                    volume.remove_file(&path)?;
                }
            }
        }
        if !names.is_empty() {
            volume.sync_directory(directory)?;
        }
        Ok(Self {
            volume: volume.clone(),
            directory: directory.into(),
            complete: complete.into(),
            open: open.into(),
            download: Mutex::default(),
            write_lock: Mutex::default(),
        })
    }

    fn build_path(&self, height: Height, extension: &str) -> String {
        format!("{}/{:012}{extension}", self.directory, height.0)
    }

    fn create_partial(&self, summary: ShardSummary, extension: &str) -> Result<PartialSnapshot> {
        let path = self.build_path(summary.last_chunk.height, extension);
        let mut writer = RecordWriter::create(&self.volume, &path, MAGIC)?;
        writer.append_record(RecordKey::Summary(summary), &[])?;
        Ok(PartialSnapshot { summary, writer })
    }

    /// Makes `snapshot` durable and lists it. The caller must hold `write_lock`.
    fn publish_snapshot(&self, snapshot: PartialSnapshot) -> Result<()> {
        let (index, height) = (snapshot.build_index(), snapshot.summary.last_chunk.height);
        let mut reader = snapshot.writer.reader;
        reader.file.rename_synced(&self.build_path(height, COMPLETE_EXTENSION))?;
        let summary = index.summary;
        // A replaced file is closed after the lock is released, because that frees its blocks.
        let _replaced = self.open.lock().push(height, Arc::new((reader, index)));
        self.complete.write().insert(height, summary);
        Ok(())
    }

    /// Returns the summaries of all complete snapshots, in ascending order of height.
    pub fn list_complete(&self) -> Vec<ShardSummary> {
        self.complete.read().values().copied().collect()
    }

    /// Durably stores `state`, replacing a snapshot at the same height.
    pub fn write(&self, state: &FrozenState) -> Result<()> {
        let _guard = self.write_lock.lock();
        let mut snapshot = self.create_partial(state.summary(), TEMPORARY_EXTENSION)?;
        for index in 0..count_snapshot_parts(&snapshot.summary) {
            snapshot.append_part(index, &state.encode_part(index)?)?;
        }
        self.publish_snapshot(snapshot)
    }

    /// Starts or resumes the download of the snapshot with `summary`, and discards any other
    /// download. Returns the indexes of the missing parts in ascending order.
    pub fn begin(&self, summary: &ShardSummary) -> Result<Vec<u32>> {
        let mut download = self.download.lock();
        let expected_path = self.build_path(summary.last_chunk.height, DOWNLOAD_EXTENSION);
        for name in self.volume.open_directory(&self.directory)? {
            let path = format!("{}/{name}", self.directory);
            if path.ends_with(DOWNLOAD_EXTENSION) && path != expected_path {
                self.volume.remove_file(&path)?;
            }
        }
        let snapshot = if let Some(file) = RecordFile::open(&self.volume, &expected_path)?
            && let writer = SnapshotWriter::recover(file, MAGIC)?
            && let Some(index) = SnapshotIndex::from_records(&writer.records)
            && index.summary == *summary
        {
            PartialSnapshot { summary: *summary, writer }
        } else {
            self.create_partial(*summary, DOWNLOAD_EXTENSION)?
        };
        Ok(download.insert(snapshot).build_index().iter_missing_parts().collect())
    }

    fn build_unknown_download(&self, height: Height) -> StoreError {
        StoreError::UnknownDownload { path: self.volume.describe_path(&self.directory), height }
    }

    /// Adds a part, which the caller has verified, to the download at `height`.
    pub fn put_part(&self, height: Height, index: u32, bytes: &[u8]) -> Result<()> {
        let mut download = self.download.lock();
        let snapshot = download.as_mut().filter(|item| item.summary.last_chunk.height == height);
        snapshot.ok_or_else(|| self.build_unknown_download(height))?.append_part(index, bytes)
    }

    /// Turns the download at `height`, which must have every part, into a durable snapshot.
    pub fn finish(&self, height: Height) -> Result<()> {
        let mut download = self.download.lock();
        let snapshot = download.take_if(|item| item.summary.last_chunk.height == height);
        let snapshot = snapshot.ok_or_else(|| self.build_unknown_download(height))?;
        let missing_part_count = snapshot.build_index().iter_missing_parts().count();
        if missing_part_count > 0 {
            let path = self.volume.describe_path(&self.build_path(height, DOWNLOAD_EXTENSION));
            *download = Some(snapshot);
            return Err(StoreError::IncompleteDownload { path, missing_part_count });
        }
        let _guard = self.write_lock.lock();
        self.publish_snapshot(snapshot)
    }

    /// Returns a part of the complete snapshot at `height`, unless it is missing or corrupt.
    pub fn read_part(&self, height: Height, index: u32) -> Result<Option<Vec<u8>>> {
        let Some(snapshot) = self.open_snapshot(height)? else { return Ok(None) };
        snapshot.1.parts.get(&index).map_or(Ok(None), |&extent| snapshot.0.read_value(extent))
    }

    fn open_snapshot(&self, height: Height) -> Result<Option<Arc<(RecordFile, SnapshotIndex)>>> {
        if !self.complete.read().contains_key(&height) {
            return Ok(None);
        }
        let mut snapshot = self.open.lock().get(&height).cloned();
        if snapshot.is_none()
            && let Some(file) =
                RecordFile::open(&self.volume, &self.build_path(height, COMPLETE_EXTENSION))?
            && let Some(index) = SnapshotIndex::from_records(&file.scan_keys(MAGIC)?)
        {
            let _evicted =
                self.open.lock().push(height, snapshot.insert(Arc::new((file, index))).clone());
        }
        Ok(snapshot)
    }

    /// Deletes the complete snapshot at `height`, if it exists.
    pub fn remove(&self, height: Height) -> Result<()> {
        let _guard = self.write_lock.lock();
        self.complete.write().remove(&height);
        let _removed = self.open.lock().pop(&height);
        self.volume.remove_file(&self.build_path(height, COMPLETE_EXTENSION))?;
        self.volume.sync_directory(&self.directory)
    }
}
