//! The records of a shard's chunks, arranged so that one is read without decoding its chunk.
//!
//! A file has the [tables](table) of one aligned window of heights, after a slot for each height.
//! The files are derived from the store and never synced. A reader that finds no intact table uses
//! the chunk, and [`RecordTables::synchronize`] writes the table again.

#[cfg(feature = "fuzzing")]
pub(crate) mod fuzzing;
mod table;
#[cfg(test)]
mod tests;

use std::ops::{Range, RangeInclusive};
use std::{io, sync::Arc};

use basalt_api::RecordEvidence;
use basalt_ledger::{Record, derive_records};
use basalt_store::{File, FileSystem, ShardStore, subtract_ranges};
use basalt_types::{AccountId, ChainSpec, Feature, Height, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::index::Directory;
use table::{Checksum, TableReader, encode_table};

const WINDOW_HEIGHTS: u64 = 256;
/// The size of a [`Slot`] with its checksum.
const SLOT_BYTES: usize = 24;
const HEADER_BYTES: usize = SLOT_BYTES * WINDOW_HEIGHTS as usize;
/// One call of [`RecordTables::synchronize`] writes at most this many tables.
const TABLES_PER_STEP: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
struct Slot {
    /// The height of the shard's previous chunk.
    previous_height: u64,
    offset: u64,
    /// 0 for a chunk without records, which has no table.
    directory_bytes: u32,
}

/// What one chunk has about one account.
#[derive(Debug, PartialEq, Eq)]
pub struct RecordLookup {
    /// The execution height of the chunk.
    pub execution_height: Height,
    /// The account's record, if it has one.
    pub evidence: Option<RecordEvidence>,
}

fn get_window_start(height: Height) -> Height {
    height.saturating_sub(height.0 % WINDOW_HEIGHTS)
}

fn get_slot_offset(height: Height) -> u64 {
    height.0 % WINDOW_HEIGHTS * SLOT_BYTES as u64
}

fn read_bytes(file: &dyn File, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; byte_count];
    file.read_bytes(offset, &mut bytes).map(|()| bytes)
}

/// The record tables of one shard.
pub struct RecordTables {
    spec: Arc<ChainSpec>,
    directory: Directory,
    /// The disjoint, ascending ranges in which no chunk needs a table. Others may have one.
    covered_ranges: Mutex<Vec<RangeInclusive<Height>>>,
    /// No file starts below this height.
    pruned_height: Mutex<Height>,
}

/// Deletes the files that can have a chunk above `last_stored_height`, which a recovery may replace.
pub(crate) fn delete_later_tables(
    file_system: Arc<dyn FileSystem>,
    shard: ShardId,
    last_stored_height: Height,
) -> io::Result<Directory> {
    let directory = Directory::new(file_system, "records", shard);
    let heights = get_window_start(last_stored_height.next())..=Height(u64::MAX);
    for first_height in directory.list_files(&heights)? {
        directory.remove_file(first_height)?;
        directory.sync()?;
    }
    Ok(directory)
}

impl RecordTables {
    /// Uses the files in `file_system`, for a store whose last chunk is at `last_stored_height`.
    pub fn open(
        spec: Arc<ChainSpec>,
        shard: ShardId,
        file_system: Arc<dyn FileSystem>,
        last_stored_height: Height,
    ) -> io::Result<Self> {
        let directory = delete_later_tables(file_system, shard, last_stored_height)?;
        Ok(Self { spec, directory, covered_ranges: <_>::default(), pruned_height: <_>::default() })
    }

    /// Looks up `account` in the chunk at `height`, unless that has no intact table. The record has
    /// the transfers of its credits if it `needs_details`.
    pub fn find_record(
        &self,
        height: Height,
        account: AccountId,
        needs_details: impl FnOnce(&Record) -> bool,
    ) -> Option<RecordLookup> {
        let (file, slot) = match self.read_slot(height) {
            Ok((_, Slot { directory_bytes: 0, .. })) => return None,
            Ok(found) => found,
            Err(_) => {
                self.remove_coverage(height..=height);
                return None;
            }
        };
        let read_record = || -> io::Result<RecordLookup> {
            let directory = read_bytes(&*file, slot.offset, slot.directory_bytes as usize)?;
            let start = slot.offset + u64::from(slot.directory_bytes);
            let read_range =
                |range: Range<u32>| read_bytes(&*file, start + u64::from(range.start), range.len());
            let table =
                TableReader::new(Checksum::new(&self.spec, height), &directory, read_range)?;
            let evidence = table.find_record(&self.spec, account, needs_details)?;
            Ok(RecordLookup { execution_height: table.get_execution_height(), evidence })
        };
        let discard_table = |error: &io::Error| {
            let result = file.write_bytes(get_slot_offset(height), &[0; SLOT_BYTES]);
            tracing::warn!(directory = ?self.directory, %height, %error, ?result, "discarding an unreadable record table");
            self.remove_coverage(height..=height);
        };
        read_record().inspect_err(discard_table).ok()
    }

    fn read_slot(&self, height: Height) -> io::Result<(Arc<dyn File>, Slot)> {
        let file = self.directory.open_file(get_window_start(height))?;
        let bytes = read_bytes(&*file, get_slot_offset(height), SLOT_BYTES)?;
        Ok((file, Checksum::new(&self.spec, height).decode_value(&bytes)?))
    }

    fn add_coverage(&self, heights: RangeInclusive<Height>) {
        let ranges = &mut *self.covered_ranges.lock();
        ranges.insert(ranges.partition_point(|range| range.start() < heights.start()), heights);
        ranges.dedup_by(|higher, lower| {
            let is_adjacent = *higher.start() <= lower.end().next();
            if is_adjacent {
                *lower = *lower.start()..=*lower.end().max(higher.end());
            }
            is_adjacent
        });
    }

    fn remove_coverage(&self, heights: RangeInclusive<Height>) {
        let ranges = &mut *self.covered_ranges.lock();
        let subtract_heights = |range| subtract_ranges(range, [heights.clone()]);
        *ranges = std::mem::take(ranges).into_iter().flat_map(subtract_heights).collect();
    }

    /// Deletes the files whose chunks were pruned. Then adds the tables of some chunks whose credit
    /// details are stored, newest first. Returns whether it found any. Only one thread may call this.
    pub fn synchronize(&self, store: &ShardStore) -> io::Result<bool> {
        let (chunks, details) = (store.chunks(), store.credit_details());
        let first_height = chunks.get_first_key().unwrap_or(Height(u64::MAX));
        self.prune_files(get_window_start(first_height))?;
        for step in 0..TABLES_PER_STEP {
            let heights = first_height..=chunks.get_last_key().unwrap_or_default();
            let gaps = subtract_ranges(heights, self.covered_ranges.lock().iter().cloned());
            let mut heights =
                gaps.into_iter().rev().flat_map(|gap| details.iter_keys_descending(gap));
            match heights.find(|height| chunks.contains(height)) {
                Some(height) if self.read_slot(height).is_ok() => self.load_slots(height)?,
                Some(height) => self.write_table(store, height)?,
                None => return Ok(step > 0),
            }
        }
        Ok(true)
    }

    fn prune_files(&self, first_window: Height) -> io::Result<()> {
        let mut pruned_height = self.pruned_height.lock();
        if first_window > *pruned_height {
            let heights = Height(0)..=first_window.saturating_sub(1);
            self.remove_coverage(heights.clone());
            let files = self.directory.list_files(&heights)?;
            files
                .into_iter()
                .try_for_each(|first_height| self.directory.remove_file(first_height))?;
        }
        *pruned_height = first_window;
        Ok(())
    }

    /// Adds the coverage of the file that has `height`.
    fn load_slots(&self, height: Height) -> io::Result<()> {
        let first_height = get_window_start(height);
        let header = read_bytes(&*self.directory.open_file(first_height)?, 0, HEADER_BYTES);
        // A reader cannot use a file that ends within its header.
        let Ok(header) = header else { return self.directory.remove_file(first_height) };
        for (height, bytes) in (first_height.0..).map(Height).zip(header.chunks(SLOT_BYTES)) {
            if let Ok(slot) = Checksum::new(&self.spec, height).decode_value::<Slot>(bytes) {
                self.add_coverage(Height(slot.previous_height).next().min(height)..=height);
            }
        }
        Ok(())
    }

    fn write_table(&self, store: &ShardStore, height: Height) -> io::Result<()> {
        // A failed read unlists its key.
        let chunk = store.chunks().get(&height).map_err(io::Error::other)?;
        let details = store.credit_details().get(&height).map_err(io::Error::other)?;
        let Some((chunk, details)) = chunk.zip(details) else { return Ok(()) };
        if !chunk.header.version.has(Feature::AccountRecords) {
            self.add_coverage(Height(0)..=height);
            return Ok(());
        }
        let checksum = Checksum::new(&self.spec, height);
        // The reader of a chunk without a table reports why its records cannot be derived.
        let records = derive_records(&self.spec, &chunk).ok();
        let (table, directory_bytes) = (records.filter(|records| !records.records().is_empty()))
            .map(|records| encode_table(checksum, &chunk, &records, &details))
            .unwrap_or_default();
        let file = match self.directory.open_file(get_window_start(height)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            Ok(file) if file.get_size()? >= HEADER_BYTES as u64 => file,
            _ => self.directory.write_file(get_window_start(height), &[0; HEADER_BYTES])?,
        };
        let (previous_height, offset) = (chunk.header.previous.height, file.get_size()?);
        let (slot, mut slot_bytes) =
            (Slot { previous_height: previous_height.0, offset, directory_bytes }, Vec::new());
        checksum.append_value(&mut slot_bytes, &slot);
        file.write_bytes(offset, &table)?;
        file.write_bytes(get_slot_offset(height), &slot_bytes)?;
        self.add_coverage(previous_height.next().min(height)..=height);
        Ok(())
    }
}
