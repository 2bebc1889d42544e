//! A map from keys to values, stored as numbered append-only segment files.
//!
//! A [paged map](crate::paged_map) holds the [group](crate::segment_groups) of each run of consecutive
//! keys. The position of a record in a sealed segment comes from that segment's index file.
//!
//! New and backfilled records go to separate segments. A backfill thus never delays a write of the
//! current height, and no segment is kept long for a few keys that are newer than the others.
//!
//! A record that cannot be read leaves the listings, so that it is fetched again. Its segment stays
//! for as long as its key is needed, and it is listed again once a read succeeds.
//!
//! A *staged* record is listed and readable, but stays in memory until its owner has it written.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range, RangeBounds, RangeInclusive};
use std::{marker::PhantomData, num::NonZeroUsize, sync::Arc};

use basalt_types::Height;
use basalt_types::encoding::{decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use lru::LruCache;
use parking_lot::{Mutex, RwLock};

use crate::record_file::{Extent, RecordFile, RecordWriter, ValueRange};
use crate::run_map::{Run, RunMap, iter_gaps, iter_runs};
use crate::segment::{LoadedSegment, SegmentFiles};
use crate::segment_groups::{Group, SegmentGroups};
use crate::volume::Volume;
use crate::{LogKey, Result};

const CACHED_INDEX_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();
/// One call of [`RecordLog::scrub_records`] ends at either limit.
const MAX_SCRUB_BYTES: usize = 512 << 10;
const MAX_SCRUB_RECORDS: usize = 256;
/// A segment is compacted once at most one in this many of its keys is needed.
const COMPACTION_RATIO: usize = 4;
/// The segment of a staged key that no file has.
const STAGED_SEGMENT: u32 = u32::MAX;

/// A segment is sealed before the first put after it has reached either limit.
#[derive(Clone, Copy)]
pub(crate) struct SegmentLimits {
    pub byte_count: u32,
    pub record_count: usize,
}

/// A durable ordered map. Keys may be put in any order, and the last put of a key wins. A corrupt
/// or unreadable record counts as absent.
pub struct RecordLog<K, V> {
    files: SegmentFiles,
    limits: SegmentLimits,
    /// Held during no I/O but that of the scratch file, and acquired after a writer.
    index: RwLock<Index<K>>,
    /// The index files of recently read segments.
    cached_extents: Mutex<LruCache<u32, BTreeMap<K, Extent>>>,
    writer: Mutex<Writer<K>>,
    backfill_writer: Mutex<Writer<K>>,
    /// The lower bound of the next keys to scrub.
    scrub_start: Mutex<Bound<K>>,
    /// The lower bound of the next corrupt keys to read again.
    retry_start: Mutex<Bound<K>>,
    value_type: PhantomData<fn() -> V>,
}

struct Index<K> {
    /// The active segment or the group of each key.
    segments: RunMap<K, u32>,
    /// The encoded values of the staged records.
    staged_values: BTreeMap<K, Arc<Vec<u8>>>,
    /// The segment of each key whose last read has failed, and that has not been put again.
    corrupt_keys: BTreeMap<K, u32>,
    /// The corrupt keys whose last read had an I/O error.
    unreadable_keys: BTreeSet<K>,
    /// The segments that could not be loaded, and whether all their keys have been read since. They
    /// are groups without key bounds, and are never deleted.
    unreadable_segments: BTreeMap<u32, bool>,
    /// The argument of the last [`RecordLog::confirm_complete_from`].
    complete_from: Option<K>,
    /// Whether a record of such a segment was listed since [`RecordLog::poll_recovered_records`].
    has_recovered_records: bool,
    /// The bounds of the keys that were deleted since [`RecordLog::take_pruned_keys`].
    pruned_keys: Option<(K, K)>,
    /// Sealed segments are opened for each read, so that a log holds at most two file descriptors.
    sealed_segments: SegmentGroups<K>,
    active_segments: BTreeMap<u32, (RecordFile, BTreeMap<K, Extent>)>,
    next_segment: u32,
}

impl<K: LogKey> Index<K> {
    /// Returns the group of `segment`, or `segment` itself if it is active.
    fn find_group(&self, segment: u32) -> u32 {
        self.sealed_segments.find_segments(segment).map_or(segment, |group| *group.start())
    }

    fn remove_corrupt_key(&mut self, key: K) {
        self.corrupt_keys.remove(&key);
        self.unreadable_keys.remove(&key);
    }

    /// Returns the active segment or the group of `key`, even if it is corrupt.
    fn find_segment(&self, key: K) -> Option<u32> {
        self.segments.get(key).or_else(|| Some(self.find_group(*self.corrupt_keys.get(&key)?)))
    }

    /// Lists the sealed `segment`, which `segments` already refers to.
    fn add_sealed_segment(&mut self, segment: u32, keys: &[K]) {
        self.sealed_segments.insert(segment, keys.iter().copied());
        if let Some(merge) = self.sealed_segments.merge_excess() {
            self.segments.replace_value(merge.keys, merge.higher, merge.lower);
        }
    }
}

fn list_record_keys<K: Copy>(records: &[(K, Extent)]) -> Vec<K> {
    records.iter().map(|&(key, _)| key).collect()
}

struct Writer<K> {
    /// The active segment, which the first put after a seal creates.
    active: Option<(u32, RecordWriter<K>)>,
    is_directory_synced: bool,
}

impl<K: LogKey, V: BorshSerialize + BorshDeserialize> RecordLog<K, V> {
    /// Opens or creates the log in `directory`. The caller must sync the parent of `directory`.
    pub(crate) fn open(
        volume: &Arc<Volume>,
        directory: &str,
        limits: SegmentLimits,
    ) -> Result<Self> {
        let create_writer = || Mutex::new(Writer { active: None, is_directory_synced: true });
        let log = Self {
            files: SegmentFiles { volume: volume.clone(), directory: directory.into() },
            limits,
            index: RwLock::new(Index {
                segments: RunMap::new(volume.scratch_file.clone().filter(|_| K::IS_HISTORY)),
                staged_values: BTreeMap::new(),
                corrupt_keys: BTreeMap::new(),
                unreadable_keys: BTreeSet::new(),
                unreadable_segments: BTreeMap::new(),
                complete_from: None,
                has_recovered_records: false,
                pruned_keys: None,
                sealed_segments: SegmentGroups(BTreeMap::new()),
                active_segments: BTreeMap::new(),
                next_segment: 0,
            }),
            cached_extents: Mutex::new(LruCache::new(CACHED_INDEX_FILE_COUNT)),
            writer: create_writer(),
            backfill_writer: create_writer(),
            scrub_start: Mutex::new(Bound::Unbounded),
            retry_start: Mutex::new(Bound::Unbounded),
            value_type: PhantomData,
        };
        log.files
            .open_directory()?
            .into_iter()
            .try_for_each(|segment| log.load_segment(segment))?;
        log.poll_recovered_records().map(|_| log)
    }

    /// Returns whether a record that was unreadable at the opening has become readable since the
    /// last call.
    pub(crate) fn poll_recovered_records(&self) -> Result<bool> {
        self.rescan_unreadable_segments()?;
        Ok(std::mem::take(&mut self.index.write().has_recovered_records))
    }

    /// Registers `segment`, which is newer than all registered ones.
    fn load_segment(&self, segment: u32) -> Result<()> {
        let mut writer = self.writer.lock();
        self.seal_segment(&mut writer)?;
        let Some(loaded) = self.files.load_segment(segment)? else { return Ok(()) };
        let mut index = self.index.write();
        match loaded {
            LoadedSegment::Sealed(records) => {
                let keys = list_record_keys(&records);
                index.segments.insert_keys(&keys, segment);
                index.add_sealed_segment(segment, &keys);
            }
            LoadedSegment::Active(file) => {
                index.segments.insert_keys(&list_record_keys(&file.records), segment);
                let extents = file.records.iter().copied().collect();
                index.active_segments.insert(segment, (file.reader.clone(), extents));
                writer.active = Some((segment, file));
            }
            LoadedSegment::Unreadable => {
                self.files.volume.count_corrupt_record();
                index.unreadable_segments.insert(segment, false);
                index.add_sealed_segment(segment, &[]);
            }
        }
        index.next_segment = segment + 1;
        Ok(())
    }

    /// Lists the records of the unreadable segments that can be read now.
    fn rescan_unreadable_segments(&self) -> Result<()> {
        let segments = self.index.read().unreadable_segments.clone();
        for (segment, _) in segments.into_iter().filter(|&(_, is_scanned)| !is_scanned) {
            let (records, is_scanned) = self.files.read_extents(segment)?;
            let (mut index, mut keys) = (self.index.write(), list_record_keys(&records));
            index.unreadable_segments.insert(segment, is_scanned);
            keys.retain(|&key| index.find_segment(key).is_none());
            index.corrupt_keys.extend(keys.iter().map(|&key| (key, segment)));
            drop(index);
            keys.iter().try_for_each(|key| self.get(key).map(drop))?;
        }
        Ok(())
    }

    fn seal_segment(&self, writer: &mut Writer<K>) -> Result<()> {
        let Some((segment, file)) = writer.active.take() else { return Ok(()) };
        let keys = list_record_keys(&file.records);
        self.files.seal_segment(segment, file)?;
        let mut index = self.index.write();
        index.active_segments.remove(&segment);
        index.add_sealed_segment(segment, &keys);
        Ok(())
    }

    fn append_record(&self, writer: &mut Writer<K>, key: K, value: &[u8]) -> Result<()> {
        let index = self.index.read();
        let corrupt_segment = index.corrupt_keys.get(&key).copied();
        let listed_segment = index.segments.get(key).filter(|&one| one != STAGED_SEGMENT);
        let old_segment = listed_segment.or(corrupt_segment);
        drop(index);
        if writer.active.as_ref().is_some_and(|(segment, file)| {
            file.get_size() >= self.limits.byte_count.into()
                || file.records.len() >= self.limits.record_count
                // After a restart, the record in the highest segment wins.
                || old_segment > Some(*segment)
                // A scan ends at a corrupt header, so the records after it need an index file.
                || corrupt_segment == Some(*segment)
        }) {
            self.seal_segment(writer)?;
        }
        let (segment, file) = match &mut writer.active {
            Some(active) => active,
            None => {
                let mut index = self.index.write();
                let segment = index.next_segment;
                index.next_segment += 1;
                drop(index);
                let file = self.files.create_segment(segment)?;
                let active = (file.reader.clone(), BTreeMap::new());
                self.index.write().active_segments.insert(segment, active);
                writer.is_directory_synced = false;
                writer.active.insert((segment, file))
            }
        };
        let extent = file.append_record(key, value)?;
        let mut index = self.index.write();
        index
            .active_segments
            .get_mut(segment)
            .expect("the segment has a writer")
            .1
            .insert(key, extent);
        index.segments.insert(key, *segment);
        index.staged_values.remove(&key);
        index.remove_corrupt_key(key);
        Ok(())
    }

    fn sync_writer(&self, writer: &mut Writer<K>) -> Result<()> {
        self.files.volume.check_writable()?;
        if let Some((_, file)) = &mut writer.active {
            file.sync()?;
        }
        if !writer.is_directory_synced {
            self.files.sync_directory()?;
            writer.is_directory_synced = true;
        }
        Ok(())
    }

    /// Stores `value` under `key`. The record is readable at once and durable after [`Self::sync`].
    pub fn put(&self, key: K, value: &V) -> Result<()> {
        let value = encode(value);
        self.append_record(&mut self.writer.lock(), key, &value)
    }

    /// Makes `value` readable under `key`, without waiting for a write or a sync. It reaches no file
    /// before [`Self::write_staged_records`], and must not change until then.
    pub fn stage_record(&self, key: K, value: &V) {
        let value = Arc::new(encode(value));
        let mut index = self.index.write();
        index.staged_values.insert(key, value);
        if index.segments.get(key).is_none() {
            index.segments.insert(key, STAGED_SEGMENT);
        }
    }

    /// Puts the staged records through `last_key`, in ascending order.
    pub fn write_staged_records(&self, last_key: K) -> Result<()> {
        let mut writer = self.writer.lock();
        let index = self.index.read();
        let staged = index.staged_values.range(..=last_key);
        let records = Vec::from_iter(staged.map(|(&key, value)| (key, value.clone())));
        drop(index);
        records.iter().try_for_each(|(key, value)| self.append_record(&mut writer, *key, value))
    }

    /// Returns whether a record through `last_key` is staged.
    pub fn has_staged_records(&self, last_key: K) -> bool {
        self.index.read().staged_values.range(..=last_key).next().is_some()
    }

    /// Makes every earlier put durable. Performs no I/O if they already are.
    pub fn sync(&self) -> Result<()> {
        self.sync_writer(&mut self.writer.lock())
    }

    /// Durably stores those of `records` whose keys are not listed, and returns their number.
    /// [`Self::put`] and [`Self::sync`] do not wait for this.
    pub fn backfill_records(&self, mut records: BTreeMap<K, V>) -> Result<usize> {
        records.retain(|key, _| !self.contains(key));
        let mut writer = self.backfill_writer.lock();
        for (&key, value) in &records {
            self.append_record(&mut writer, key, &encode(value))?;
        }
        self.sync_writer(&mut writer).map(|()| records.len())
    }

    /// Returns the value of `key`. If its record is corrupt or unreadable, returns `None` and unlists
    /// the key until a later call succeeds.
    pub fn get(&self, key: &K) -> Result<Option<V>> {
        self.read_record(*key, |bytes| decode(&bytes).ok())
    }

    /// Like [`Self::get`], with `parse_value` in place of the decoder.
    fn read_record<T>(&self, key: K, parse_value: fn(Vec<u8>) -> Option<T>) -> Result<Option<T>> {
        let index = self.index.read();
        if let Some(value) = index.staged_values.get(&key).cloned() {
            drop(index);
            return Ok(parse_value(value.to_vec()));
        }
        let Some(segment) = index.find_segment(key) else { return Ok(None) };
        let was_listed = !index.corrupt_keys.contains_key(&key);
        drop(index);
        let error_count = self.files.volume.get_read_error_count();
        let (value, read_error) = match self.read_value(key, segment) {
            Err(error) if error.is_read_error() => (None, Some(error)),
            result => (result?.and_then(parse_value), None),
        };
        if was_listed && value.is_some() {
            return Ok(value);
        }
        let mut index = self.index.write();
        // A put, a merge or pruning has moved the key during the read.
        if index.find_segment(key) != Some(segment) {
            drop(index);
            return self.read_record(key, parse_value);
        }
        if self.files.volume.get_read_error_count() != error_count {
            index.unreadable_keys.insert(key);
        }
        if value.is_some() {
            index.remove_corrupt_key(key);
            index.segments.insert(key, segment);
            index.has_recovered_records |= index.unreadable_segments.contains_key(&segment);
        } else if index.corrupt_keys.insert(key, segment).is_none() {
            index.segments.remove(key);
            drop(index);
            self.files.volume.count_corrupt_record();
            self.files.report_absent_record(segment, read_error);
        }
        Ok(value)
    }

    fn read_value(&self, key: K, segment: u32) -> Result<Option<Vec<u8>>> {
        self.locate_record(key, segment)?.map_or(Ok(None), |(file, extent)| file.read_value(extent))
    }

    fn locate_record(&self, key: K, segment: u32) -> Result<Option<(RecordFile, Extent)>> {
        let index = self.index.read();
        if let Some((file, extents)) = index.active_segments.get(&segment) {
            return Ok(Some((file.clone(), extents[&key])));
        }
        let group = index.sealed_segments.find_segments(segment);
        drop(index);
        let Some(group) = group else { return Ok(None) };
        let Some((segment, extent)) = self.find_extent(key, group)? else { return Ok(None) };
        Ok(self.files.open_segment(segment)?.map(|file| (file, extent)))
    }

    /// Searches the segments of one `group` for `key`.
    fn find_extent(&self, key: K, group: RangeInclusive<u32>) -> Result<Option<(u32, Extent)>> {
        let mut cache = self.cached_extents.lock();
        let mut cached = cache.iter().filter(|(segment, _)| group.contains(segment));
        if let Some((segment, extent)) =
            cached.find_map(|(&segment, extents)| Some((segment, *extents.get(&key)?)))
        {
            cache.promote(&segment);
            return Ok(Some((segment, extent)));
        }
        drop(cache);
        let (mut low, mut high, mut result) = (*group.start(), *group.end() + 1, Ok(None));
        while low < high {
            // A segment that is missing, empty or unreadable must not hide the others.
            let middle = low.midpoint(high);
            let probe = (middle..high).find_map(|segment| {
                let (records, _) =
                    self.files.read_extents(segment).map_err(|error| result = Err(error)).ok()?;
                Some((segment, records.first()?.0, records))
            });
            match probe {
                Some((segment, _, records)) if records.iter().any(|&(other, _)| other == key) => {
                    let extents = BTreeMap::from_iter(records);
                    let extent = extents[&key];
                    self.cached_extents.lock().put(segment, extents);
                    return Ok(Some((segment, extent)));
                }
                Some((segment, sample_key, _)) if sample_key < key => low = segment + 1,
                _ => high = middle,
            }
        }
        result
    }

    /// Reads the next corrupt records again, up to the first that still fails.
    fn retry_corrupt_keys(&self) -> Result<()> {
        let mut start = self.retry_start.lock();
        for _ in 0..MAX_SCRUB_RECORDS {
            let index = self.index.read();
            let next = index.corrupt_keys.range((*start, Bound::Unbounded)).next();
            let Some((&key, _)) = next.or(index.corrupt_keys.first_key_value()) else { break };
            drop(index);
            *start = Bound::Excluded(key);
            if self.get(&key)?.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Verifies the checksums of the next 256 records or 512 KiB, and unlists the corrupt and the
    /// unreadable ones. Repeated calls cycle through the log, and through the unlisted records.
    pub fn scrub_records(&self) -> Result<()> {
        self.retry_corrupt_keys()?;
        let (mut start, mut byte_count) = (self.scrub_start.lock(), 0);
        for _ in 0..MAX_SCRUB_RECORDS {
            let run = self.index.read().segments.iter_runs((*start, Bound::Unbounded)).next();
            *start = run.map_or(Bound::Unbounded, |run| Bound::Excluded(run.first));
            let Some(run) = run else { break };
            byte_count += self.read_record(run.first, |bytes| Some(bytes.len()))?.unwrap_or(0);
            if byte_count >= MAX_SCRUB_BYTES {
                break;
            }
        }
        Ok(())
    }

    /// Returns the bounds of the keys that were deleted since the last call.
    pub(crate) fn take_pruned_keys(&self) -> Option<RangeInclusive<K>> {
        self.index.write().pruned_keys.take().map(|(first, last)| first..=last)
    }

    /// Returns the keys that are unlisted because their last read has failed, in ascending order.
    pub fn list_corrupt_keys(&self) -> Vec<K> {
        self.index.read().corrupt_keys.keys().copied().collect()
    }

    /// Returns whether a read error may be hiding a record with a key in `range` that the owner retains.
    pub fn has_unreadable_records(&self, range: RangeInclusive<K>) -> bool {
        let index = self.index.read();
        let first_key = index.complete_from.map_or(*range.start(), |key| key.max(*range.start()));
        index.unreadable_keys.range(first_key..).next().is_some_and(|key| key <= range.end())
            || (index.complete_from.is_none()
                && index.unreadable_segments.values().any(|is_scanned| !is_scanned))
    }

    /// States that the owner retains no key below `first_key`, and lacks no record from there on. A
    /// segment whose keys are unknown then hides nothing. Its file stays.
    pub fn confirm_complete_from(&self, first_key: K) {
        self.index.write().complete_from = Some(first_key);
    }

    /// Returns whether `key` is listed, without reading or verifying its record.
    pub fn contains(&self, key: &K) -> bool {
        self.index.read().segments.get(*key).is_some()
    }

    /// Locks the index for one run at a time, so that a long scan does not delay puts.
    fn iter_runs(&self, range: impl RangeBounds<K>) -> impl Iterator<Item = Run<K, u32>> {
        iter_runs(range, |start| self.index.read().segments.find_first_run(start))
    }

    /// Returns the keys in `range` in ascending order. An inverted range is empty.
    pub fn list_keys(&self, range: impl RangeBounds<K>) -> Vec<K> {
        self.iter_runs(range).flat_map(|run| run.iter_keys()).collect()
    }

    /// Iterates over the keys in `range` in ascending order, without holding a lock.
    pub fn iter_keys(&self, range: RangeInclusive<K>) -> impl Iterator<Item = K> {
        let (first, last) = range.into_inner();
        let find_key = move |start| {
            let segments = &self.index.read().segments;
            segments.iter_runs((start, Bound::Included(last))).next().map(|run| run.first)
        };
        std::iter::successors(find_key(Bound::Included(first)), move |&key| {
            find_key(Bound::Excluded(key))
        })
    }

    /// Iterates over the keys in `range` in descending order, without holding a lock.
    pub fn iter_keys_descending(&self, range: RangeInclusive<K>) -> impl Iterator<Item = K> {
        let find_lower_key = |key: &K| self.index.read().segments.find_lower_key(*key);
        let (first, last) = range.into_inner();
        let start = if self.contains(&last) { Some(last) } else { find_lower_key(&last) };
        std::iter::successors(start, find_lower_key).take_while(move |key| *key >= first)
    }

    /// Returns the largest key below `key`, and the smallest key above it.
    pub fn find_adjacent_keys(&self, key: &K) -> (Option<K>, Option<K>) {
        let segments = &self.index.read().segments;
        let higher = segments.iter_runs((Bound::Excluded(*key), Bound::Unbounded)).next();
        (segments.find_lower_key(*key), higher.map(|run| run.first))
    }

    /// Returns the smallest key.
    pub fn get_first_key(&self) -> Option<K> {
        self.index.read().segments.iter_runs(..).next().map(|run| run.first)
    }

    /// Returns the largest key.
    pub fn get_last_key(&self) -> Option<K> {
        self.index.read().segments.get_last_key()
    }

    /// Deletes every group of segments without a key, listed or corrupt, for which `is_needed` holds.
    /// Unneeded keys in other groups stay readable. Puts and syncs do not wait for the deletions.
    pub fn prune(&self, is_needed: impl Fn(&K) -> bool) -> Result<()> {
        self.rescan_unreadable_segments()?;
        let mut writer = self.backfill_writer.lock();
        // The last segment of a backfill never becomes full.
        if !writer.active.iter().flat_map(|(_, file)| &file.records).any(|(key, _)| is_needed(key))
        {
            self.seal_segment(&mut writer)?;
        }
        let index = self.index.read();
        let mut obsolete = index.sealed_segments.0.clone();
        obsolete.retain(|first, _| !index.unreadable_segments.contains_key(first));
        drop(index);
        // `is_needed` runs without the index lock, so that it may read this log.
        for run in self.iter_runs(..) {
            if obsolete.contains_key(&run.value) && run.iter_keys().any(|key| is_needed(&key)) {
                obsolete.remove(&run.value);
            }
        }
        drop(writer);
        if obsolete.is_empty() {
            return Ok(());
        }
        // A concurrent read may list or unlist a key, so the corrupt keys and the listed ones of the
        // few remaining groups come from one view of the index.
        for run in self.list_group_keys(&obsolete) {
            if run.iter_keys().any(|key| is_needed(&key)) {
                obsolete.remove(&run.value);
            }
        }
        // An obsolete segment may hold the only durable value of a key that was put again.
        self.sync()?;
        let mut index = self.index.write();
        // A group that a put has merged in the meantime waits for the next call.
        obsolete.retain(|first, group| index.sealed_segments.0.get(first) == Some(group));
        for key in Vec::from_iter(index.corrupt_keys.keys().copied()) {
            if index.find_segment(key).is_some_and(|first| obsolete.contains_key(&first)) {
                index.remove_corrupt_key(key);
            }
        }
        index.pruned_keys = (obsolete.values().filter_map(|group| group.key_bounds))
            .chain(index.pruned_keys)
            .reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
        index.sealed_segments.0.retain(|first, _| !obsolete.contains_key(first));
        index.segments.retain_values(|first| !obsolete.contains_key(&first));
        drop(index);
        if obsolete.is_empty() {
            return Ok(());
        }
        for segment in obsolete.into_iter().flat_map(|(first, group)| first..=group.last_segment) {
            self.files.remove_segment(segment, K::IS_HISTORY)?;
        }
        self.files.sync_directory()
    }

    /// Returns the listed and the corrupt keys of `groups`.
    fn list_group_keys(&self, groups: &BTreeMap<u32, Group<K>>) -> Vec<Run<K, u32>> {
        let index = self.index.read();
        let listed = groups.iter().flat_map(|(&group_number, group)| {
            let runs = group.key_bounds.map(|(first, last)| index.segments.iter_runs(first..=last));
            runs.into_iter().flatten().filter(move |run| run.value == group_number)
        });
        let corrupt = index.corrupt_keys.iter().map(|(&key, &segment)| Run {
            first: key,
            last: key,
            value: index.find_group(segment),
        });
        listed.chain(corrupt.filter(|run| groups.contains_key(&run.value))).collect()
    }

    /// Deletes every record.
    pub fn clear(&self) -> Result<()> {
        self.seal_segment(&mut self.writer.lock())?;
        self.prune(|_| false)
    }

    /// Like [`Self::prune`], but first copies the needed records out of the segments that have few
    /// of them, so that they do not keep those segments. The value of a key must never change.
    pub fn compact(&self, is_needed: impl Fn(&K) -> bool) -> Result<()> {
        let index = self.index.read();
        let mut sparse: BTreeMap<u32, (usize, Vec<K>)> =
            index.sealed_segments.0.keys().map(|&segment| (segment, Default::default())).collect();
        let runs: Vec<_> = index.segments.iter_runs(..).collect();
        drop(index);
        for run in runs {
            let Some((key_count, needed_keys)) = sparse.get_mut(&run.value) else { continue };
            needed_keys.extend(run.iter_keys().inspect(|_| *key_count += 1).filter(&is_needed));
        }
        sparse.retain(|_, (key_count, needed)| needed.len() * COMPACTION_RATIO <= *key_count);
        let mut writer = self.backfill_writer.lock();
        for key in sparse.into_values().flat_map(|(_, needed_keys)| needed_keys) {
            if let Some(value) = self.get(&key)? {
                self.append_record(&mut writer, key, &encode(&value))?;
            }
        }
        self.sync_writer(&mut writer)?;
        drop(writer);
        self.prune(is_needed)
    }
}

impl<K: LogKey> RecordLog<K, Vec<u8>> {
    /// Like [`Self::get`], for `range` of the bytes. Only a range from 0 verifies their checksum.
    pub fn get_range(&self, key: &K, range: Range<usize>) -> Result<Option<ValueRange>> {
        const LENGTH_BYTES: usize = size_of::<u32>();
        if range.start == 0 {
            return Ok(self.get(key)?.map(|value| ValueRange::from_value(value, range)));
        }
        let Some(segment) = self.index.read().segments.get(*key) else { return Ok(None) };
        let Some((file, extent)) = self.locate_record(*key, segment)? else { return Ok(None) };
        let encoded =
            file.read_range(extent, range.start + LENGTH_BYTES..range.end + LENGTH_BYTES)?;
        Ok(encoded.map(|one| ValueRange { value_bytes: one.value_bytes - LENGTH_BYTES, ..one }))
    }
}

impl<V: BorshSerialize + BorshDeserialize> RecordLog<Height, V> {
    /// Returns the maximal ranges of `heights` that have no record, in ascending order.
    pub fn list_gaps(&self, heights: RangeInclusive<Height>) -> Vec<RangeInclusive<Height>> {
        self.iter_gaps(heights).collect()
    }

    /// The lazy form of [`Self::list_gaps`].
    pub fn iter_gaps(
        &self,
        heights: RangeInclusive<Height>,
    ) -> impl Iterator<Item = RangeInclusive<Height>> {
        iter_gaps(heights.clone(), self.iter_runs(heights).map(|run| run.first..=run.last))
    }
}
