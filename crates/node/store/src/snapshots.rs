//! The state snapshots of one shard.
//!
//! A snapshot is one record file with the shard summary and every part. It gets its final name only
//! when it is complete and synced. This module checks only checksums: callers verify parts against
//! the summary.
//!
//! A snapshot of the node's own state lists the pages of its payment set instead of that set's
//! parts, which are derived on request. Consecutive snapshots share most of their pages.
//!
//! A snapshot with a read error is *suspended*: it is not listed, so that it is fetched again, and
//! its files stay unchanged until it can be read, is replaced or is removed.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::ops::{Bound, Range};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use basalt_runtime::{
    FrozenState, PaymentPart, PaymentSet, count_account_parts, count_snapshot_parts,
};
use basalt_types::encoding::{decode, encode};
use basalt_types::{Height, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};
use lru::LruCache;
use parking_lot::{Mutex, RwLock};

use crate::error::allow_read_error;
use crate::format::Magic;
use crate::page_files::{FileSet, PageFiles, SpaceCheck};
use crate::paged_map::PagedMap;
use crate::part_pages::PartPageLocator;
use crate::record_file::{Extent, RecordFile, RecordWriter, ValueRange};
use crate::volume::{DiscardFile, Volume};
use crate::{Result, StoreError};

/// Exceeds a part whose 4,096 accounts each have all currencies, 1,024 nonce ranges of 16 bytes, and
/// 2 KiB of guaranteed holds, and together 65,536 further holds of 512 bytes.
pub const MAX_PART_BYTES: usize = 112 << 20;

const MAGIC: Magic = b"BSLTSNAP";
const COMPLETE_EXTENSION: &str = ".snapshot";
const DOWNLOAD_EXTENSION: &str = ".download";
const TEMPORARY_EXTENSION: &str = ".temporary";
/// An archive has thousands of snapshots. A backup has fewer than this, so its reader opens all at
/// once, and they stay readable after an export has deleted them.
const MAX_OPEN_SNAPSHOTS: NonZeroUsize = NonZeroUsize::new(4).unwrap();
/// An optional snapshot leaves as much space free as it takes, up to this size.
const MAX_SPACE_MARGIN_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum RecordKey {
    /// The first record. Its value is empty.
    Summary(ShardSummary),
    Part(u32),
    /// The numbers of the page files that the descriptors refer to.
    PageFiles,
    /// The result of [`PaymentSet::write_pages`].
    PageDescriptors,
}

type SnapshotWriter = RecordWriter<RecordKey>;

struct SnapshotIndex {
    summary: ShardSummary,
    parts: BTreeMap<u32, Extent>,
    page_files: Option<Extent>,
    page_descriptors: Option<Extent>,
}

impl SnapshotIndex {
    fn from_records(records: &[(RecordKey, Extent)]) -> Option<Self> {
        let (&(RecordKey::Summary(summary), _), records) = records.split_first()? else {
            return None;
        };
        let mut index =
            Self { summary, parts: BTreeMap::new(), page_files: None, page_descriptors: None };
        for &(key, extent) in records {
            match key {
                RecordKey::Part(part_index) => _ = index.parts.insert(part_index, extent),
                RecordKey::PageFiles => index.page_files = Some(extent),
                RecordKey::PageDescriptors => index.page_descriptors = Some(extent),
                RecordKey::Summary(_) => {}
            }
        }
        Some(index)
    }

    fn iter_missing_parts(&self) -> impl Iterator<Item = u32> {
        let part_count = match self.page_descriptors {
            Some(_) => count_account_parts(self.summary.account_count),
            None => count_snapshot_parts(&self.summary),
        };
        (0..part_count).filter(|index| !self.parts.contains_key(index))
    }
}

struct OpenSnapshot {
    file: RecordFile,
    index: SnapshotIndex,
    /// Opened by the first request for a derived part.
    payments: OnceLock<PaymentSet>,
}

impl OpenSnapshot {
    fn new(file: RecordFile, index: SnapshotIndex) -> Arc<Self> {
        Arc::new(Self { file, index, payments: OnceLock::new() })
    }

    /// Returns `None` if `file` lacks a record.
    fn from_file(file: RecordFile) -> Result<Option<Arc<Self>>> {
        let index = SnapshotIndex::from_records(&file.scan_keys(MAGIC)?);
        let index = index.filter(|index| index.iter_missing_parts().next().is_none());
        Ok(index.map(|index| Self::new(file, index)))
    }

    /// Returns the snapshot at `path` with its page files, unless it is missing or corrupt.
    fn load_file(volume: &Arc<Volume>, path: &str) -> Result<Option<(Arc<Self>, FileSet)>> {
        let Some(file) = RecordFile::open(volume, path)? else { return Ok(None) };
        let Some(snapshot) = Self::from_file(file)? else { return Ok(None) };
        let page_files = snapshot.read_value(snapshot.index.page_files)?;
        Ok(page_files.map(|numbers| (snapshot, FileSet::new(numbers))))
    }

    /// Returns the value at `extent`, the default without an extent, or `None` if it is corrupt.
    fn read_value<T: BorshDeserialize + Default>(
        &self,
        extent: Option<Extent>,
    ) -> Result<Option<T>> {
        let Some(extent) = extent else { return Ok(Some(T::default())) };
        Ok(self.file.read_value(extent)?.and_then(|bytes| decode(&bytes).ok()))
    }
}

/// A snapshot that is being written.
struct PartialSnapshot {
    summary: ShardSummary,
    writer: SnapshotWriter,
}

impl PartialSnapshot {
    fn append_part(&mut self, index: u32, bytes: &[u8]) -> Result<()> {
        self.writer.append_bulk_record(RecordKey::Part(index), bytes).map(drop)
    }

    fn build_index(&self) -> SnapshotIndex {
        SnapshotIndex::from_records(&self.writer.records).expect("the first record is the summary")
    }
}

/// Snapshots, each identified by the height of its summary's `last_chunk`.
pub struct SnapshotStore {
    volume: Arc<Volume>,
    directory: String,
    pages: PageFiles,
    /// The summary and the page files of each complete snapshot. Locked for one entry at a time.
    complete: RwLock<PagedMap<Height, (ShardSummary, FileSet)>>,
    /// The number of insertions into `complete` since the store was opened.
    insertion_count: AtomicU64,
    /// The size of the pages that skipped snapshots have written since the last complete one.
    skipped_page_bytes: AtomicU64,
    /// The page files that each suspended snapshot may refer to, and the part to read again.
    suspended: Mutex<BTreeMap<Height, (FileSet, u32)>>,
    /// The recently used complete snapshots. Never held during I/O.
    open: Mutex<LruCache<Height, Arc<OpenSnapshot>>>,
    download: Mutex<Option<PartialSnapshot>>,
    /// Serializes the changes to complete snapshots.
    write_lock: Mutex<()>,
}

impl SnapshotStore {
    /// Opens or creates `directory` and quarantines corrupt files. The caller must sync its parent.
    pub(crate) fn open(volume: &Arc<Volume>, directory: &str) -> Result<Self> {
        let mut complete = PagedMap::new(volume.scratch_file.clone());
        let mut open = LruCache::new(MAX_OPEN_SNAPSHOTS);
        let names = volume.open_directory(directory)?;
        let pages = PageFiles::open(volume, directory, &names)?;
        let mut discard_pages: DiscardFile = Volume::remove_file;
        let mut suspended = BTreeMap::new();
        for name in &names {
            let path = format!("{directory}/{name}");
            if name.ends_with(TEMPORARY_EXTENSION) {
                volume.remove_file(&path)?;
            }
            let Some(stem) = name.strip_suffix(COMPLETE_EXTENSION) else { continue };
            match allow_read_error(OpenSnapshot::load_file(volume, &path))? {
                Some(Some((snapshot, page_files))) => {
                    let summary = snapshot.index.summary;
                    complete.insert(summary.last_chunk.height, (summary, page_files));
                    open.put(summary.last_chunk.height, snapshot);
                }
                // The writer of a read-only store has deleted it.
                Some(None) if volume.open_file(&path)?.is_none() => {}
                Some(None) => {
                    volume.report_corruption(&path, "the snapshot is quarantined");
                    volume.count_corrupt_record();
                    volume.quarantine_file(&path)?;
                    discard_pages = Volume::quarantine_file;
                }
                None => {
                    volume.count_corrupt_record();
                    let height = stem.parse().ok().map(Height);
                    suspended.extend(height.map(|key| (key, (pages.get_existing_files(), 0))));
                }
            }
        }
        if !names.is_empty() {
            volume.sync_directory(directory)?;
        }
        let store = Self {
            volume: volume.clone(),
            directory: directory.into(),
            pages,
            complete: complete.into(),
            insertion_count: AtomicU64::default(),
            skipped_page_bytes: AtomicU64::default(),
            suspended: suspended.into(),
            open: open.into(),
            download: Mutex::default(),
            write_lock: Mutex::default(),
        };
        store.discard_unused_pages(&FileSet::default(), discard_pages).map(|()| store)
    }

    /// The caller must exclude other changes to complete snapshots.
    fn discard_unused_pages(&self, released: &FileSet, discard_file: DiscardFile) -> Result<()> {
        let remove_referenced = |unused: &mut BTreeSet<u32>| {
            self.suspended.lock().values().for_each(|(files, _)| files.remove_from(unused));
            let mut entries = self.iter_entries(Bound::Unbounded);
            while !unused.is_empty()
                && let Some((_, files)) = entries.next()
            {
                files.remove_from(unused);
            }
        };
        self.pages.discard_unused_files(released, remove_referenced, discard_file)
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
    fn publish_snapshot(&self, snapshot: PartialSnapshot, page_files: BTreeSet<u32>) -> Result<()> {
        let (index, height) = (snapshot.build_index(), snapshot.summary.last_chunk.height);
        let mut reader = snapshot.writer.reader;
        reader.file.rename_synced(&self.build_path(height, COMPLETE_EXTENSION))?;
        let summary = index.summary;
        // A replaced file is closed after the lock is released, because that frees its blocks.
        let _replaced = self.open.lock().push(height, OpenSnapshot::new(reader, index));
        let replaced = self.insert_entry(height, (summary, FileSet::new(page_files)));
        let suspended = self.suspended.lock().remove(&height).map(|(files, _)| files);
        let released = replaced.map(|(_, files)| files).or(suspended);
        released.map_or(Ok(()), |files| self.discard_unused_pages(&files, Volume::remove_file))
    }

    /// Lists a snapshot, and returns the replaced entry. The caller must hold `write_lock`.
    fn insert_entry(
        &self,
        height: Height,
        entry: (ShardSummary, FileSet),
    ) -> Option<(ShardSummary, FileSet)> {
        let replaced = self.complete.write().insert(height, entry);
        self.insertion_count.fetch_add(1, Ordering::SeqCst);
        replaced
    }

    /// Returns a count that increases whenever a snapshot has been listed.
    pub(crate) fn get_insertion_count(&self) -> u64 {
        self.insertion_count.load(Ordering::SeqCst)
    }

    /// Iterates over the complete snapshots up to `end`, newest first, without holding a lock.
    fn iter_entries(
        &self,
        mut end: Bound<Height>,
    ) -> impl Iterator<Item = (ShardSummary, FileSet)> {
        std::iter::from_fn(move || {
            let (height, entry) = self.complete.read().find_last(end)?;
            end = Bound::Excluded(height);
            Some(entry)
        })
    }

    /// Iterates over the summaries of all complete snapshots, in descending order of height.
    pub fn iter_descending(&self) -> impl Iterator<Item = ShardSummary> {
        self.iter_entries(Bound::Unbounded).map(|(summary, _)| summary)
    }

    /// Returns the summary of the newest complete snapshot at or below `height`.
    pub fn find_latest(&self, height: Height) -> Option<ShardSummary> {
        self.iter_entries(Bound::Included(height)).next().map(|(summary, _)| summary)
    }

    /// Returns the summary of the oldest complete snapshot that satisfies the lower bound `start`.
    pub(crate) fn find_earliest(&self, start: Bound<Height>) -> Option<ShardSummary> {
        self.complete.read().find_first(start).map(|(_, (summary, _))| summary)
    }

    /// Returns whether a complete snapshot has `summary`.
    pub fn contains(&self, summary: &ShardSummary) -> bool {
        self.find_latest(summary.last_chunk.height) == Some(*summary)
    }

    /// Returns the heights of all complete snapshots in ascending order.
    pub fn list_heights(&self) -> Vec<Height> {
        let mut heights =
            Vec::from_iter(self.iter_descending().map(|summary| summary.last_chunk.height));
        heights.reverse();
        heights
    }

    /// Returns the summaries of all complete snapshots, in ascending order of height.
    pub fn list_complete(&self) -> Vec<ShardSummary> {
        let mut summaries = Vec::from_iter(self.iter_descending());
        summaries.reverse();
        summaries
    }

    /// Durably stores `state`, replacing a snapshot at the same height. That also moves the
    /// packed records of its payment set out of memory.
    pub fn write(&self, state: &FrozenState) -> Result<()> {
        let _guard = self.write_lock.lock();
        self.write_files(state, &|_| Ok(()))
    }

    /// Like [`Self::write`], but skips a snapshot that would take over half of the free space and leave
    /// less than 1 GiB. The check precedes each record, because other writers share that space.
    pub fn write_if_space_allows(&self, state: &FrozenState) -> Result<()> {
        let _guard = self.write_lock.lock();
        let path = self.build_path(state.summary().last_chunk.height, TEMPORARY_EXTENSION);
        let used_bytes = Cell::new(self.skipped_page_bytes.swap(0, Ordering::Relaxed));
        let check_space = |byte_count: usize| {
            let total_bytes = used_bytes.get() + byte_count as u64;
            let required_bytes = byte_count as u64 + total_bytes.min(MAX_SPACE_MARGIN_BYTES);
            self.volume.check_space(&path, required_bytes).map(|()| used_bytes.set(total_bytes))
        };
        match self.write_files(state, &check_space) {
            Err(error @ StoreError::InsufficientSpace { .. }) => {
                tracing::warn!(%error, "a snapshot is skipped, so pruning waits for free space");
                let file_bytes =
                    self.volume.open_file(&path)?.map_or(Ok(0), |file| file.get_size());
                let page_bytes = used_bytes.get().saturating_sub(file_bytes?);
                self.skipped_page_bytes.store(page_bytes, Ordering::Relaxed);
                self.volume.remove_file(&path)
            }
            result => result,
        }
    }

    /// The caller must hold `write_lock`.
    fn write_files(&self, state: &FrozenState, check_space: SpaceCheck) -> Result<()> {
        check_space(size_of::<ShardSummary>())?;
        let mut snapshot = self.create_partial(state.summary(), TEMPORARY_EXTENSION)?;
        for index in 0..count_account_parts(snapshot.summary.account_count) {
            let part = state.encode_part(index)?;
            check_space(part.len())?;
            snapshot.append_part(index, &part)?;
        }
        let mut page_writer = self.pages.create_writer(check_space);
        let descriptors = state.payments().write_pages(&mut page_writer);
        // Later snapshots refer to the written pages even if this one fails.
        let (page_files, descriptors) = (page_writer.sync_pages(), descriptors?);
        let page_files = page_files?;
        if !descriptors.is_empty() {
            let (numbers, descriptors) = (encode(&page_files), encode(&descriptors));
            check_space(numbers.len() + descriptors.len())?;
            snapshot.writer.append_record(RecordKey::PageFiles, &numbers)?;
            snapshot.writer.append_record(RecordKey::PageDescriptors, &descriptors)?;
        }
        self.publish_snapshot(snapshot, page_files)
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
            && let Some(writer) = allow_read_error(SnapshotWriter::recover(file, MAGIC))?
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
        self.publish_snapshot(snapshot, BTreeSet::new())
    }

    /// Returns a part of the complete snapshot at `height`, unless it is missing or corrupt.
    pub fn read_part(&self, height: Height, index: u32) -> Result<Option<Vec<u8>>> {
        self.open_snapshot(height)?.map_or(Ok(None), |open| self.read_open_part(&open, index))
    }

    /// Like [`Self::read_part`], for `range` of the part. Only a range from 0 verifies its checksum.
    pub fn read_part_range(
        &self,
        height: Height,
        index: u32,
        range: Range<usize>,
    ) -> Result<Option<ValueRange>> {
        let Some(snapshot) = self.open_snapshot(height)? else { return Ok(None) };
        if let Some(&extent) = snapshot.index.parts.get(&index) {
            return snapshot.file.read_range(extent, range);
        }
        Ok(self.read_open_part(&snapshot, index)?.map(|part| ValueRange::from_value(part, range)))
    }

    fn read_open_part(&self, snapshot: &OpenSnapshot, index: u32) -> Result<Option<Vec<u8>>> {
        let SnapshotIndex { summary, parts, .. } = &snapshot.index;
        if let Some(&extent) = parts.get(&index) {
            return snapshot.file.read_value(extent);
        }
        if index >= count_snapshot_parts(summary) {
            return Ok(None);
        }
        if snapshot.payments.get().is_none()
            && let Some(payments) = self.open_pages(snapshot, false)?
        {
            snapshot.payments.get_or_init(|| payments);
        }
        let payment_index = index - count_account_parts(summary.account_count);
        Ok(snapshot.payments.get().and_then(|payments| payments.encode_part(payment_index).ok()))
    }

    fn open_pages(
        &self,
        snapshot: &OpenSnapshot,
        checks_pages: bool,
    ) -> Result<Option<PaymentSet>> {
        let Some(descriptors) = snapshot.read_value(snapshot.index.page_descriptors)? else {
            return Ok(None);
        };
        self.pages.open_set(snapshot.index.summary.payments, descriptors, checks_pages)
    }

    /// Returns the payment set of the snapshot at `height`, unless some of it is missing or corrupt.
    /// It writes nothing, because reads call it, and has one part in memory at a time.
    pub fn load_payments(&self, height: Height) -> Result<Option<PaymentSet>> {
        let Some(snapshot) = self.open_snapshot(height)? else { return Ok(None) };
        let SnapshotIndex { summary, parts, page_descriptors: None, .. } = &snapshot.index else {
            return self.open_pages(&snapshot, true);
        };
        let (file, mut loaded) = (Arc::new(snapshot.file.clone()), Vec::new());
        let indexes = count_account_parts(summary.account_count)..count_snapshot_parts(summary);
        for (payment_index, index) in (0..).zip(indexes) {
            let bytes = file.read_value(parts[&index])?.unwrap_or_default();
            let Ok(part) = PaymentPart::verify_bytes(&summary.payments, payment_index, &bytes)
            else {
                return Ok(None);
            };
            if part.write_pages(&mut PartPageLocator::new(&file, parts[&index], &bytes)).is_err() {
                return Ok(None);
            }
            loaded.push(part);
        }
        Ok(PaymentSet::from_parts(summary.payments, loaded.iter()))
    }

    fn is_listed(&self, height: Height) -> bool {
        self.find_latest(height).is_some_and(|summary| summary.last_chunk.height == height)
    }

    fn open_snapshot(&self, height: Height) -> Result<Option<Arc<OpenSnapshot>>> {
        if !self.is_listed(height) {
            return Ok(None);
        }
        let mut snapshot = self.open.lock().get(&height).cloned();
        if snapshot.is_none()
            && let Some(file) =
                RecordFile::open(&self.volume, &self.build_path(height, COMPLETE_EXTENSION))?
            && let Some(opened) = OpenSnapshot::from_file(file)?
        {
            let _evicted = self.open.lock().push(height, snapshot.insert(opened).clone());
        }
        Ok(snapshot)
    }

    /// Returns the heights of the suspended snapshots in ascending order.
    pub fn list_suspended_heights(&self) -> Vec<Height> {
        self.suspended.lock().keys().copied().collect()
    }

    /// Suspends the snapshot at `height` until its part `index` can be read.
    pub(crate) fn suspend_snapshot(&self, height: Height, index: u32) {
        let _guard = self.write_lock.lock();
        if let Some((_, files)) = self.complete.write().remove(height) {
            self.suspended.lock().insert(height, (files, index));
        }
        let _closed = self.open.lock().pop(&height);
    }

    /// Lists the suspended snapshots again that no longer have their read error.
    pub(crate) fn resume_snapshots(&self) -> Result<()> {
        let suspended = self.suspended.lock().clone();
        for (height, (_, index)) in suspended {
            let _guard = self.write_lock.lock();
            let error_count = self.volume.get_read_error_count();
            let path = self.build_path(height, COMPLETE_EXTENSION);
            let result = OpenSnapshot::load_file(&self.volume, &path).and_then(|loaded| {
                let Some((snapshot, files)) = loaded else { return Ok(None) };
                self.read_open_part(&snapshot, index).map(|_| Some((snapshot.index.summary, files)))
            });
            if self.volume.get_read_error_count() == error_count
                && let Some(entry) = result?
                && self.suspended.lock().remove(&height).is_some()
            {
                self.insert_entry(height, entry);
            }
        }
        Ok(())
    }

    /// Deletes the complete or suspended snapshot at `height`, if it exists.
    pub fn remove(&self, height: Height) -> Result<()> {
        let _guard = self.write_lock.lock();
        self.discard_snapshot(height, Volume::remove_file)
    }

    /// Like [`Self::remove`], but keeps the snapshot and its unshared pages under other names.
    /// `insertion_count` is from before the read that failed. Returns `false` and changes nothing if
    /// another thread may have caused that failure, by removing or replacing the snapshot.
    pub(crate) fn quarantine_snapshot(&self, height: Height, insertion_count: u64) -> Result<bool> {
        let _guard = self.write_lock.lock();
        if !self.is_listed(height) || self.get_insertion_count() != insertion_count {
            return Ok(false);
        }
        self.volume.count_corrupt_record();
        self.discard_snapshot(height, Volume::quarantine_file).map(|()| true)
    }

    /// The caller must hold `write_lock`.
    fn discard_snapshot(&self, height: Height, discard_file: DiscardFile) -> Result<()> {
        let released = self.complete.write().remove(height).map(|(_, files)| files);
        let released = released.or(self.suspended.lock().remove(&height).map(|(files, _)| files));
        let removed = self.open.lock().pop(&height);
        discard_file(&self.volume, &self.build_path(height, COMPLETE_EXTENSION))?;
        self.volume.sync_directory(&self.directory)?;
        drop(removed);
        self.discard_unused_pages(&released.unwrap_or_default(), discard_file)
    }
}
