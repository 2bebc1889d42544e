//! The history index of a shard: where each transaction executed, and which chunks touched each
//! account.
//!
//! The index is derived from the store's chunks. It tracks the heights that it covers through each
//! chunk's `previous` link, and reports a transaction as absent only if it covers the whole validity
//! window. Any gap, whether from a restart, a full queue or a corrupt file, is repaired the same
//! way: [`ShardIndex::synchronize`] indexes the stored chunks that no segment covers.

mod directory;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod payments;
mod record;
mod segment;
mod spans;
mod table;
#[cfg(test)]
mod tests;
mod windows;

use std::{io, num::NonZeroU64, ops::RangeInclusive, sync::Arc};

use basalt_store::{FileSystem, RecordLog, Store};
use basalt_types::encoding::build_invalid_data;
use basalt_types::{ChainSpec, Chunk, Hash, Height, ShardId, TransactionId};
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;

pub(crate) use directory::Directory;
use payments::PaymentKey;
pub use record::{Activity, Destination, Execution};
use segment::{MAX_SEGMENT_CHUNKS, OpenSegment, SealedSegment};
use spans::{ReadError, Span, SpanList};
pub use windows::INDEX_WINDOW_HEIGHTS;
use windows::Windows;

/// Age in blocks at which a sealed segment's transaction table leaves memory.
const CACHED_BLOCK_COUNT: u64 = 128;
/// Opening, and each later step, reads the headers of at most this many segments.
const LOADED_SEGMENTS_PER_STEP: usize = 512;

/// The index's knowledge of a transaction through some height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The transaction is in a chunk.
    Executed(Execution),
    /// The index has every chunk that could hold the transaction, and none does.
    Absent,
    /// The index lacks a chunk that could hold the transaction.
    Unknown,
}

struct Segments {
    /// Their heights are below those of `open`.
    sealed: SpanList,
    /// The first heights of the files that are not in `sealed` yet, in ascending order.
    unloaded: Vec<Height>,
    /// The heights of the loaded segments with an older format. They serve until they are rewritten.
    outdated: Vec<RangeInclusive<Height>>,
    open: OpenSegment,
    revision: Revision,
}

/// Counts read errors and repairs. If it changes during a search, a miss does not imply a gap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Revision(u64);

impl Segments {
    /// Adds a segment that was loaded or rebuilt, and returns true, unless it overlaps another.
    fn insert_repaired(&mut self, segment: &SealedSegment) -> bool {
        self.revision.0 += 1;
        let is_inserted = self.sealed.insert(Span::new(segment));
        if is_inserted && segment.header.is_outdated() {
            self.outdated.push(segment.header.get_heights());
        }
        is_inserted
    }
}

/// Returns the maximal contiguous ranges of `sealed` followed by `open_heights`, in ascending order.
fn merge_ranges(
    sealed: &[Span],
    open_heights: RangeInclusive<Height>,
) -> Vec<RangeInclusive<Height>> {
    let mut ranges: Vec<RangeInclusive<Height>> = Vec::new();
    for range in sealed.iter().map(|span| span.heights.clone()).chain([open_heights]) {
        match ranges.last_mut() {
            Some(last) if last.end().next() == *range.start() => {
                *last = *last.start()..=*range.end()
            }
            _ => ranges.push(range),
        }
    }
    ranges
}

fn is_covered(ranges: &[RangeInclusive<Height>], heights: &RangeInclusive<Height>) -> bool {
    heights.is_empty()
        || ranges
            .iter()
            .any(|range| range.contains(heights.start()) && range.contains(heights.end()))
}

/// Returns the hash of each transaction of `chunk`.
pub fn compute_transaction_hashes(chunk: &Chunk, chain_id: &Hash) -> Arc<[Hash]> {
    chunk.body.transactions.iter().map(|signed| signed.transaction.compute_hash(chain_id)).collect()
}

/// Deletes the segments with chunks above `last_stored_height`, because a recovery may have replaced
/// their blocks. Returns the first heights of the others.
fn delete_later_segments(
    spec: &ChainSpec,
    directory: &Directory,
    last_stored_height: Height,
) -> io::Result<Vec<Height>> {
    let mut first_heights = directory.list_files(&(Height(0)..=Height(u64::MAX)))?;
    let is_stored = |first_height| {
        SealedSegment::open(directory, first_height, spec.chain_id())
            .is_ok_and(|segment| *segment.header.get_heights().end() <= last_stored_height)
    };
    while let Some(first_height) = first_heights.pop_if(|height| !is_stored(*height)) {
        tracing::info!(?directory, %first_height, "deleting an index segment that is unreadable or ahead of the chunks");
        directory.remove_file(first_height)?;
        directory.sync()?;
    }
    Ok(first_heights)
}

/// Deletes the index segments in `file_system` whose chunks `store` lacks. This must precede any
/// write of chunks to the store of a stopped node, after which they would pass for those chunks' index.
pub fn truncate_indexes(
    spec: &ChainSpec,
    store: &Store,
    file_system: Arc<dyn FileSystem>,
) -> io::Result<()> {
    for stored in store.iter_shards() {
        let directory = Directory::new(file_system.clone(), "shard", stored.shard());
        let last_height = stored.chunks().get_last_key().unwrap_or_default();
        delete_later_segments(spec, &directory, last_height)?;
        crate::record_tables::delete_later_tables(
            file_system.clone(),
            stored.shard(),
            last_height,
        )?;
    }
    Ok(())
}

/// The index of one shard.
pub struct ShardIndex {
    pub(crate) spec: Arc<ChainSpec>,
    directory: Directory,
    segments: RwLock<Segments>,
    windows: Windows,
    /// Height of the latest chunk that [`Self::append_chunk`] has passed.
    last_height: Mutex<Height>,
}

impl ShardIndex {
    /// Reads the newest segment headers in `file_system`, and leaves the others to
    /// [`Self::synchronize`]. Appending continues after `last_stored_height`.
    pub fn open(
        spec: Arc<ChainSpec>,
        shard: ShardId,
        file_system: Arc<dyn FileSystem>,
        last_stored_height: Height,
        window_heights: NonZeroU64,
    ) -> io::Result<Self> {
        let directory = Directory::new(file_system, "shard", shard);
        let unloaded = delete_later_segments(&spec, &directory, last_stored_height)?;
        let open = OpenSegment::new(*spec.chain_id(), last_stored_height);
        let segments = RwLock::new(Segments {
            sealed: SpanList::default(),
            unloaded,
            outdated: Vec::new(),
            open,
            revision: Revision::default(),
        });
        let last_height = Mutex::new(last_stored_height);
        let windows = Windows::new(window_heights);
        let mut index = Self { spec, directory, segments, windows, last_height };
        while index.segments.get_mut().sealed.as_slice().is_empty() && index.load_segments() {}
        Ok(index)
    }

    /// Lists the newest of the unloaded files, and deletes those that are unreadable or redundant.
    /// Returns whether there were any.
    fn load_segments(&self) -> bool {
        for step in 0..LOADED_SEGMENTS_PER_STEP {
            let mut segments = self.segments.write();
            let Some(first_height) = segments.unloaded.pop() else { return step > 0 };
            if segments.unloaded.is_empty() {
                segments.unloaded.shrink_to_fit();
            }
            drop(segments);
            match SealedSegment::open(&self.directory, first_height, self.spec.chain_id()) {
                Ok(segment) if self.segments.write().insert_repaired(&segment) => continue,
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!(directory = ?self.directory, %first_height, %error, "deleting an unreadable index segment")
                }
            }
            self.remove_file(first_height);
        }
        true
    }

    /// Indexes a newly finalized chunk. Only one thread may call this and [`Self::seal_full_segment`].
    pub fn append_chunk(&self, chunk: &Chunk, transaction_hashes: &[Hash]) {
        if chunk.header.height <= *self.last_height.lock() {
            return;
        }
        if !self.segments.read().open.can_append(chunk) {
            self.seal_segment(chunk.header.previous.height);
        }
        self.segments.write().open.append_chunk(chunk, transaction_hashes, self.spec.shard_count());
        *self.last_height.lock() = chunk.header.height;
    }

    /// Writes the open segment if it is full. That sorts it, which would delay the next chunk.
    pub fn seal_full_segment(&self) {
        if self.segments.read().open.is_full() {
            let last_height = *self.last_height.lock();
            self.seal_segment(last_height);
        }
    }

    /// Writes the open segment, and starts one that continues after the chunk at `previous_height`.
    fn seal_segment(&self, previous_height: Height) {
        let mut segments = self.segments.upgradable_read();
        let sealed = segments.open.write_file(&self.directory).unwrap_or_else(|error| {
            tracing::error!(directory = ?self.directory, %error, "cannot write an index segment");
            None
        });
        segments.with_upgraded(|segments| {
            if let Some(segment) = sealed {
                segments.sealed.insert(Span::new_cached(segment));
            }
            segments.open = OpenSegment::new(*self.spec.chain_id(), previous_height);
        });
    }

    /// Returns the covered ranges in ascending order. The last one ends at the latest chunk, and
    /// is empty if that chunk has not been indexed since a restart.
    pub fn list_covered_ranges(&self) -> Vec<RangeInclusive<Height>> {
        let segments = self.segments.read();
        merge_ranges(segments.sealed.as_slice(), segments.open.header.get_heights())
    }

    /// Returns the value that changes with each read error and repair.
    pub fn get_revision(&self) -> Revision {
        self.segments.read().revision
    }

    /// Deletes the sealed segment of the chunk at `height`, which contradicts it.
    pub fn discard_segment(&self, height: Height) {
        let spans = self.segments.read().sealed.find_overlapping(&(height..=height)).to_vec();
        for span in &spans {
            self.visit_segments(span, |segment| {
                if segment.header.get_heights().contains(&height) {
                    return Err(build_invalid_data(format!("a record contradicts chunk {height}")));
                }
                Ok(true)
            });
        }
        self.windows.clear_cache();
    }

    /// Returns the last of [`Self::list_covered_ranges`].
    pub fn get_latest_range(&self) -> RangeInclusive<Height> {
        self.list_covered_ranges().pop().expect("the open segment always has a range")
    }

    /// Searches the chunks through `chunk_height` for each of `ids`. May read files.
    pub fn find_transactions(&self, ids: &[TransactionId], chunk_height: Height) -> Vec<Lookup> {
        self.search_transactions(ids, chunk_height, true).expect("the search may read files")
    }

    /// Like [`Self::find_transactions`], but returns `None` instead of reading a file.
    pub fn find_recent_transactions(
        &self,
        ids: &[TransactionId],
        chunk_height: Height,
    ) -> Option<Vec<Lookup>> {
        self.search_transactions(ids, chunk_height, false)
    }

    fn search_transactions(
        &self,
        ids: &[TransactionId],
        chunk_height: Height,
        may_read_files: bool,
    ) -> Option<Vec<Lookup>> {
        let max_expiry_blocks = self.spec.parameters().max_expiry_blocks.into();
        let get_window = |id: &TransactionId| {
            id.expiry_height.saturating_sub(max_expiry_blocks).max(Height(1))
                ..=id.expiry_height.min(chunk_height)
        };
        let windows = ids.iter().map(|id| get_window(id).into_inner());
        let (first_height, last_height) = windows
            .fold((Height(u64::MAX), Height(0)), |hull, window| {
                (hull.0.min(window.0), hull.1.max(window.1))
            });

        let segments = self.segments.read();
        let mut executions: Vec<_> =
            ids.iter().map(|id| segments.open.find_transaction(id)).collect();
        let mut sealed = segments.sealed.find_overlapping(&(first_height..=last_height)).to_vec();
        let open_heights = segments.open.header.get_heights();
        drop(segments);

        // Newest first, because most requests are for recent transactions.
        for index in (0..sealed.len()).rev() {
            let is_searched = |id: &TransactionId,
                               slot: &Option<_>,
                               heights: &RangeInclusive<Height>| {
                let window = get_window(id);
                slot.is_none() && heights.start() <= window.end() && window.start() <= heights.end()
            };
            let span = &sealed[index];
            let may_be_in_span = |(id, slot): (&TransactionId, _)| {
                id.expiry_height <= span.max_expiry_height && is_searched(id, slot, &span.heights)
            };
            if !ids.iter().zip(&executions).any(may_be_in_span) {
                continue;
            }
            if !may_read_files && !span.is_cached() {
                return None;
            }
            let is_read = self.visit_segments(span, |segment| {
                let (searches, heights) =
                    (ids.iter().zip(&mut executions), segment.header.get_heights());
                segment.find_transactions(
                    searches.filter(|(id, slot)| is_searched(id, slot, &heights)),
                )?;
                Ok(*heights.end() < last_height)
            });
            if !is_read {
                sealed.remove(index);
            }
        }
        let ranges = merge_ranges(&sealed, open_heights);
        let lookups = ids.iter().zip(executions).map(|(id, packed)| {
            match packed.map(|packed| packed.unpack(id, self.spec.shard_count())) {
                Some(None) => Lookup::Unknown,
                Some(Some(execution)) if execution.height <= chunk_height => {
                    Lookup::Executed(execution)
                }
                // A transaction executes at most once, so it is in no earlier chunk.
                Some(_) => Lookup::Absent,
                None if is_covered(&ranges, &get_window(id)) => Lookup::Absent,
                None => Lookup::Unknown,
            }
        });
        Some(lookups.collect())
    }

    /// Returns the height and the position in the chunk of each of `keys` that is indexed through
    /// `chunk_height`. `None` does not imply that the payment was not executed. May read files.
    pub fn find_payments(
        &self,
        keys: &[PaymentKey],
        chunk_height: Height,
    ) -> Vec<Option<(Height, u32)>> {
        let segments = self.segments.read();
        let mut positions: Vec<_> =
            keys.iter().map(|&key| segments.open.find_payment(key)).collect();
        // Sorted ids are in the order of their creation times.
        let missing = keys.iter().zip(&positions).filter(|(_, position)| position.is_none());
        let mut payment_ids: Vec<_> = missing.map(|(&(_, payment_id), _)| payment_id).collect();
        payment_ids.sort_unstable();
        let spans = segments.sealed.find_overlapping(&(Height(1)..=chunk_height)).iter();
        let spans = spans.filter(|span| {
            span.creation_times.is_some_and(|times| times.may_contain_any(&payment_ids))
        });
        let spans: Vec<_> = spans.cloned().collect();
        drop(segments);
        for span in spans {
            self.visit_segments(&span, |segment| {
                segment.find_payments(keys, &mut positions).map(|()| true)
            });
        }
        positions
            .into_iter()
            .map(|position| position.filter(|(height, _)| *height <= chunk_height))
            .collect()
    }

    /// Calls `visit` with the activity of the account at `leaf_index` in each of its chunks, in
    /// ascending order, until it returns false. Returns false unless the index covers all of
    /// `heights`. May read files.
    pub fn visit_activity(
        &self,
        leaf_index: u64,
        heights: RangeInclusive<Height>,
        mut visit: impl FnMut(&[Activity]) -> bool,
    ) -> bool {
        let segments = self.segments.read();
        let latest_activity = segments.open.find_activity(leaf_index, &heights);
        let sealed = segments.sealed.find_overlapping(&heights).to_vec();
        let ranges = merge_ranges(&sealed, segments.open.header.get_heights());
        drop(segments);
        if !is_covered(&ranges, &heights) {
            return false;
        }
        let mut visit_chunks = |mut activity: Vec<Activity>| {
            activity.retain(|record| heights.contains(&record.height));
            activity.sort_unstable_by_key(|record| record.height);
            activity.chunk_by(|left, right| left.height == right.height).all(&mut visit)
        };
        for span in sealed {
            let mut continues = true;
            let is_read = self.visit_segments(&span, |segment| {
                if segment.header.overlaps(&heights) {
                    continues = visit_chunks(segment.find_activity(leaf_index)?);
                }
                Ok(continues)
            });
            if !is_read || !continues {
                return is_read;
            }
        }
        visit_chunks(latest_activity);
        true
    }

    /// Deletes the segments whose chunks were pruned. Then loads one batch of files, or indexes one
    /// batch of stored chunks that no segment covers, newest first, or rewrites one outdated segment.
    /// Returns whether it found any. Only one thread may call this.
    pub fn synchronize(&self, chunks: &RecordLog<Height, Chunk>) -> io::Result<bool> {
        let eviction_height = self.last_height.lock().saturating_sub(CACHED_BLOCK_COUNT);
        // The tables are freed after the lock is released.
        let _evicted = self.segments.write().sealed.evict_below(eviction_height);
        self.prune_segments(chunks.get_first_key().unwrap_or(Height(u64::MAX)))?;

        let segments = self.segments.read();
        let ranges = merge_ranges(segments.sealed.as_slice(), segments.open.header.get_heights());
        // Read under the same lock, because an unloaded file looks like a gap.
        let has_unloaded_files = !segments.unloaded.is_empty();
        drop(segments);
        if has_unloaded_files {
            return Ok(self.load_segments());
        }
        for (index, range) in ranges.iter().enumerate().rev() {
            let gap_start = ranges[..index].last().map_or(Height(0), |lower| lower.end().next());
            let heights = chunks.iter_keys_descending(gap_start..=range.start().saturating_sub(1));
            let mut newest_heights: Vec<_> = heights.take(MAX_SEGMENT_CHUNKS).collect();
            if !newest_heights.is_empty() {
                newest_heights.reverse();
                self.index_stored_chunks(chunks, &newest_heights)?;
                return Ok(true);
            }
        }
        let Some(heights) = self.segments.write().outdated.pop() else { return Ok(false) };
        self.rewrite_segment(chunks, heights).map(|()| true)
    }

    /// Replaces the file of the segment with `heights`, unless one of its chunks is not stored.
    fn rewrite_segment(
        &self,
        chunks: &RecordLog<Height, Chunk>,
        heights: RangeInclusive<Height>,
    ) -> io::Result<()> {
        let chain_id = *self.spec.chain_id();
        let mut open = OpenSegment::new(chain_id, heights.start().saturating_sub(1));
        for height in chunks.list_keys(heights.clone()) {
            let chunk = chunks.get(&height).map_err(io::Error::other)?;
            let last_height = *open.header.get_heights().end();
            let Some(chunk) = chunk.filter(|chunk| chunk.header.previous.height == last_height)
            else {
                return Ok(());
            };
            let transaction_hashes = compute_transaction_hashes(&chunk, &chain_id);
            open.append_chunk(&chunk, &transaction_hashes, self.spec.shard_count());
        }
        // After a read error, the file may belong to a rebuilt segment with other heights.
        let current = SealedSegment::open(&self.directory, *heights.start(), &chain_id);
        if current.is_ok_and(|current| current.header.get_heights() == open.header.get_heights()) {
            open.write_file(&self.directory)?;
        }
        Ok(())
    }

    fn index_stored_chunks(
        &self,
        chunks: &RecordLog<Height, Chunk>,
        heights: &[Height],
    ) -> io::Result<()> {
        let chain_id = *self.spec.chain_id();
        let seal_segment = |open: &OpenSegment| -> io::Result<()> {
            if let Some(segment) = open.write_file(&self.directory)? {
                self.segments.write().insert_repaired(&segment);
            }
            Ok(())
        };
        let mut open = OpenSegment::new(chain_id, Height(0));
        for height in heights {
            let Some(chunk) = chunks.get(height).map_err(io::Error::other)? else { continue };
            if !open.can_append(&chunk) {
                seal_segment(&open)?;
                open = OpenSegment::new(chain_id, chunk.header.previous.height);
            }
            open.append_chunk(
                &chunk,
                &compute_transaction_hashes(&chunk, &chain_id),
                self.spec.shard_count(),
            );
        }
        seal_segment(&open)
    }

    /// Deletes the spans that end below `first_stored_height`.
    fn prune_segments(&self, first_stored_height: Height) -> io::Result<()> {
        let Some(last_height) = self.segments.write().sealed.remove_below(first_stored_height)
        else {
            return Ok(());
        };
        for first_height in self.directory.list_files(&(Height(0)..=last_height))? {
            self.remove_file(first_height);
        }
        Ok(())
    }

    /// See [`Span::visit_segments`]. Returns false if a segment cannot be read.
    fn visit_segments(
        &self,
        span: &Span,
        visit: impl FnMut(&SealedSegment) -> io::Result<bool>,
    ) -> bool {
        let result = span.visit_segments(&self.directory, self.spec.chain_id(), visit);
        result.map_err(|error| self.handle_read_error(error)).is_ok()
    }

    /// Deletes a damaged segment. [`Self::synchronize`] loads the rest of its span again, and
    /// rebuilds it.
    fn handle_read_error(&self, ReadError { first_height, cause }: ReadError) {
        tracing::warn!(directory = ?self.directory, %first_height, %cause, "cannot read an index segment");
        // The lock is held during the deletion, because a rebuilt segment reuses the path.
        let mut segments = self.segments.write();
        segments.revision.0 += 1;
        // A lack of file descriptors or memory does not imply damage.
        if matches!(Errno::from_io_error(&cause), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
        {
            return;
        }
        if let Some(heights) = segments.sealed.remove_containing(first_height) {
            self.remove_file(first_height);
            segments.unloaded.extend(self.directory.list_files(&heights).unwrap_or_default());
            segments.unloaded.sort_unstable();
        }
    }

    fn remove_file(&self, first_height: Height) {
        if let Err(error) = self.directory.remove_file(first_height)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(directory = ?self.directory, %first_height, %error, "cannot delete an index segment");
        }
    }
}
