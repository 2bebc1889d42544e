//! A map from keys to values, stored as numbered append-only segment files.
//!
//! Only the newest segment is written. A full segment is synced and then sealed with an index file,
//! so that opening reads the index files and one segment. An index file is derived data: it is not
//! synced, and a missing or corrupt one is rebuilt from its segment.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use basalt_types::encoding::{decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};

use crate::Result;
use crate::format::{FILE_HEADER_BYTES, Magic, encode_file_header};
use crate::record_file::{Extent, RecordFile, RecordWriter};
use crate::volume::Volume;

const SEGMENT_MAGIC: Magic = b"BSLTSEGM";
const INDEX_MAGIC: Magic = b"BSLTINDX";
const SEGMENT_EXTENSION: &str = ".log";
const INDEX_EXTENSION: &str = ".index";

/// A segment is sealed before the first put after it has reached either limit.
#[derive(Clone, Copy)]
pub(crate) struct SegmentLimits {
    pub byte_count: u32,
    pub record_count: usize,
}

/// A durable ordered map. Keys may be put in any order, and the last put of a key wins. A corrupt
/// record counts as never written.
pub struct RecordLog<K, V> {
    volume: Arc<Volume>,
    directory: String,
    limits: SegmentLimits,
    /// Never held during I/O.
    index: RwLock<Index<K>>,
    /// Acquired before `index`.
    writer: Mutex<Writer<K>>,
    value_type: PhantomData<fn() -> V>,
}

struct Index<K> {
    locations: BTreeMap<K, Location>,
    sealed_segments: BTreeSet<u32>,
    /// Sealed segments are opened for each read, so that a log holds one file descriptor.
    active_file: Option<(u32, RecordFile)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Location {
    segment: u32,
    offset: u32,
    byte_count: u32,
}

impl Location {
    fn new(segment: u32, extent: Extent) -> Self {
        // A record starts below `SegmentLimits::byte_count`, so its offset fits.
        Self { segment, offset: extent.offset as u32, byte_count: extent.byte_count }
    }
}

struct Writer<K> {
    /// Number of the active segment, whose file is created by its first put.
    segment: u32,
    file: Option<RecordWriter<K>>,
    is_directory_synced: bool,
}

fn parse_segments(names: &[String], extension: &str) -> BTreeSet<u32> {
    names.iter().filter_map(|name| name.strip_suffix(extension)?.parse().ok()).collect()
}

impl<K, V> RecordLog<K, V>
where
    K: Clone + Ord + BorshSerialize + BorshDeserialize,
    V: BorshSerialize + BorshDeserialize,
{
    /// Opens or creates the log in `directory`. The caller must sync the parent of `directory`.
    pub(crate) fn open(
        volume: &Arc<Volume>,
        directory: &str,
        limits: SegmentLimits,
    ) -> Result<Self> {
        let mut log = Self {
            volume: volume.clone(),
            directory: directory.into(),
            limits,
            index: RwLock::new(Index {
                locations: BTreeMap::new(),
                sealed_segments: BTreeSet::new(),
                active_file: None,
            }),
            writer: Mutex::new(Writer { segment: 0, file: None, is_directory_synced: true }),
            value_type: PhantomData,
        };
        let names = volume.open_directory(directory)?;
        let segments = parse_segments(&names, SEGMENT_EXTENSION);
        for &orphan in parse_segments(&names, INDEX_EXTENSION).difference(&segments) {
            volume.remove_file(&log.build_path(orphan, INDEX_EXTENSION))?;
        }
        let mut locations = Vec::new();
        for segment in segments {
            let records = log.load_segment(segment)?.into_iter();
            locations.extend(records.map(|(key, extent)| (key, Location::new(segment, extent))));
        }
        // Collecting keeps the last location of each key, and fills the tree's nodes completely.
        log.index.get_mut().locations = locations.into_iter().collect();
        if !names.is_empty() {
            volume.sync_directory(directory)?;
        }
        Ok(log)
    }

    /// Registers `segment`, which is newer than all registered ones, and returns its records.
    fn load_segment(&self, segment: u32) -> Result<Vec<(K, Extent)>> {
        let mut writer = self.writer.lock();
        self.seal_segment(&mut writer)?;
        let Some(reader) = self.open_segment(segment)? else { return Ok(Vec::new()) };
        if let Some(mut records) = self.read_index_file(segment)? {
            reader.check_version(SEGMENT_MAGIC)?;
            let size = reader.file.get_size()?;
            records.retain(|(_, extent)| extent.get_end() <= size);
            self.index.write().sealed_segments.insert(segment);
            writer.segment = segment + 1;
            return Ok(records);
        }
        self.volume.remove_file(&self.build_path(segment, INDEX_EXTENSION))?;
        self.index.write().active_file = Some((segment, reader.clone()));
        writer.segment = segment;
        Ok(writer.file.insert(RecordWriter::recover(reader, SEGMENT_MAGIC)?).records.clone())
    }

    fn build_path(&self, segment: u32, extension: &str) -> String {
        format!("{}/{segment:010}{extension}", self.directory)
    }

    fn open_segment(&self, segment: u32) -> Result<Option<RecordFile>> {
        if let Some((active_segment, file)) = &self.index.read().active_file
            && *active_segment == segment
        {
            return Ok(Some(file.clone()));
        }
        RecordFile::open(&self.volume, &self.build_path(segment, SEGMENT_EXTENSION))
    }

    fn read_index_file(&self, segment: u32) -> Result<Option<Vec<(K, Extent)>>> {
        let path = self.build_path(segment, INDEX_EXTENSION);
        let Some(file) = self.volume.open_file(&path)? else { return Ok(None) };
        let bytes = file.read_contents()?;
        if !self.volume.check_header(&path, INDEX_MAGIC, &bytes)? {
            return Ok(None);
        }
        let payload =
            self.volume.get_checksummer(&path).strip_checksum(&bytes[FILE_HEADER_BYTES..]);
        Ok(payload.and_then(|payload| decode(payload).ok()))
    }

    fn seal_segment(&self, writer: &mut Writer<K>) -> Result<()> {
        let Some(mut file) = writer.file.take() else { return Ok(()) };
        // An index file must never list a record that a power loss can still remove.
        file.sync()?;
        let path = self.build_path(writer.segment, INDEX_EXTENSION);
        let mut bytes = [encode_file_header(INDEX_MAGIC), encode(&file.records)].concat();
        self.volume.get_checksummer(&path).append_checksum(&mut bytes, FILE_HEADER_BYTES);
        if !self.volume.is_read_only() {
            self.volume.create_file(&path)?.write_bytes(0, &bytes)?;
        }
        self.index.write().sealed_segments.insert(writer.segment);
        writer.segment += 1;
        Ok(())
    }

    /// Stores `value` under `key`. The record is readable at once and durable after [`Self::sync`].
    pub fn put(&self, key: K, value: &V) -> Result<()> {
        let value = encode(value);
        let writer = &mut *self.writer.lock();
        if writer.file.as_ref().is_some_and(|file| {
            file.get_size() >= self.limits.byte_count.into()
                || file.records.len() >= self.limits.record_count
        }) {
            self.seal_segment(writer)?;
        }
        let file = match &mut writer.file {
            Some(file) => file,
            None => {
                let path = self.build_path(writer.segment, SEGMENT_EXTENSION);
                let file = RecordWriter::create(&self.volume, &path, SEGMENT_MAGIC)?;
                self.index.write().active_file = Some((writer.segment, file.reader.clone()));
                writer.is_directory_synced = false;
                writer.file.insert(file)
            }
        };
        let extent = file.append_record(key.clone(), &value)?;
        self.index.write().locations.insert(key, Location::new(writer.segment, extent));
        Ok(())
    }

    /// Makes every earlier put durable. Performs no I/O if they already are.
    pub fn sync(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        self.volume.check_writable()?;
        if let Some(file) = &mut writer.file {
            file.sync()?;
        }
        if !writer.is_directory_synced {
            self.volume.sync_directory(&self.directory)?;
            writer.is_directory_synced = true;
        }
        Ok(())
    }

    /// Returns the value of `key`. If its record is corrupt, returns `None` and unlists the key.
    pub fn get(&self, key: &K) -> Result<Option<V>> {
        let Some(location) = self.index.read().locations.get(key).copied() else { return Ok(None) };
        let extent = Extent { offset: location.offset.into(), byte_count: location.byte_count };
        if let Some(file) = self.open_segment(location.segment)?
            && let Some(bytes) = file.read_value(extent)?
            && let Ok(value) = decode(&bytes)
        {
            return Ok(Some(value));
        }
        let mut index = self.index.write();
        if index.locations.get(key).is_some_and(|current| *current != location) {
            // The key was put again, and its old segment pruned, during this read.
            drop(index);
            return self.get(key);
        }
        index.locations.remove(key);
        Ok(None)
    }

    /// Returns whether `key` is listed, without reading or verifying its record.
    pub fn contains(&self, key: &K) -> bool {
        self.index.read().locations.contains_key(key)
    }

    /// Returns the keys in `range` in ascending order. An inverted range is empty.
    pub fn list_keys(&self, range: impl RangeBounds<K>) -> Vec<K> {
        let index = self.index.read();
        let entries = index.locations.range((range.start_bound(), Bound::Unbounded));
        entries.map(|(key, _)| key.clone()).take_while(|key| range.contains(key)).collect()
    }

    /// Returns the largest key below `key`, and the smallest key above it.
    pub fn find_adjacent_keys(&self, key: &K) -> (Option<K>, Option<K>) {
        let locations = &self.index.read().locations;
        let lower = locations.range(..key).next_back();
        let higher = locations.range((Bound::Excluded(key), Bound::Unbounded)).next();
        [lower, higher].map(|entry| entry.map(|(key, _)| key.clone())).into()
    }

    /// Returns the smallest key.
    pub fn get_first_key(&self) -> Option<K> {
        self.index.read().locations.keys().next().cloned()
    }

    /// Returns the largest key.
    pub fn get_last_key(&self) -> Option<K> {
        self.index.read().locations.keys().next_back().cloned()
    }

    /// Deletes every sealed segment without a key for which `is_needed` holds. Unneeded keys in
    /// other segments stay readable. Puts and syncs do not wait for the deletions.
    pub fn prune(&self, is_needed: impl Fn(&K) -> bool) -> Result<()> {
        let index = self.index.read();
        let mut obsolete = index.sealed_segments.clone();
        let entries: Vec<_> =
            index.locations.iter().map(|(key, location)| (key.clone(), location.segment)).collect();
        // `is_needed` runs without the lock, so that it may read this log.
        drop(index);
        for run in entries.chunk_by(|left, right| left.1 == right.1) {
            let segment = run[0].1;
            if obsolete.contains(&segment) && run.iter().any(|(key, _)| is_needed(key)) {
                obsolete.remove(&segment);
            }
        }
        if obsolete.is_empty() {
            return Ok(());
        }
        // An obsolete segment may hold the only durable value of a key that was put again.
        self.sync()?;
        let mut index = self.index.write();
        index.sealed_segments.retain(|segment| !obsolete.contains(segment));
        index.locations.retain(|_, location| !obsolete.contains(&location.segment));
        drop(index);
        for segment in obsolete {
            self.volume.remove_file(&self.build_path(segment, SEGMENT_EXTENSION))?;
            self.volume.remove_file(&self.build_path(segment, INDEX_EXTENSION))?;
        }
        self.volume.sync_directory(&self.directory)
    }
}
