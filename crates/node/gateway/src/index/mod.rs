//! The history index of a shard: where each transaction executed, and which chunks touched each
//! account.
//!
//! The index is derived from the store's chunks. It tracks the heights that it covers through each
//! chunk's `previous` link, and reports a transaction as absent only if it covers the whole validity
//! window. Any gap, whether from a restart, a full queue or a corrupt file, is repaired the same
//! way: [`ShardIndex::synchronize`] indexes the stored chunks that no segment covers.

#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod indexer;
mod payments;
mod record;
mod segment;
mod table;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, fs, io, ops::RangeInclusive, path::PathBuf, sync::Arc};

use basalt_store::RecordLog;
use basalt_types::{ChainSpec, Chunk, Hash, Height, ShardId, TransactionId};
use parking_lot::RwLock;
use tokio::sync::watch;

pub(crate) use indexer::Indexer;
use payments::PaymentKey;
pub(crate) use record::{Activity, Execution};
use segment::{MAX_SEGMENT_CHUNKS, OpenSegment, SealedSegment};

/// Age in blocks at which a sealed segment's transaction table leaves memory.
const CACHED_BLOCK_COUNT: u64 = 128;

/// The index's knowledge of a transaction through some height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lookup {
    Executed(Execution),
    /// The index has every chunk that could hold the transaction, and none does.
    Absent,
    Unknown,
}

struct Segments {
    /// By last height. The ranges are disjoint and below that of `open`.
    sealed: BTreeMap<Height, Arc<SealedSegment>>,
    open: OpenSegment,
}

impl Segments {
    fn list_sealed(&self, heights: &RangeInclusive<Height>) -> Vec<Arc<SealedSegment>> {
        let segments = self.sealed.range(heights.start()..).map(|(_, segment)| segment);
        segments.take_while(|segment| segment.header.overlaps(heights)).cloned().collect()
    }
}

/// Returns the maximal contiguous ranges of `sealed` followed by `open_heights`, in ascending order.
fn merge_ranges<'a>(
    sealed: impl IntoIterator<Item = &'a Arc<SealedSegment>>,
    open_heights: RangeInclusive<Height>,
) -> Vec<RangeInclusive<Height>> {
    let mut ranges: Vec<RangeInclusive<Height>> = Vec::new();
    for range in
        sealed.into_iter().map(|segment| segment.header.get_heights()).chain([open_heights])
    {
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

pub(crate) fn compute_transaction_hashes(chunk: &Chunk, chain_id: &Hash) -> Arc<[Hash]> {
    chunk.body.transactions.iter().map(|signed| signed.transaction.compute_hash(chain_id)).collect()
}

pub(crate) struct ShardIndex {
    pub shard: ShardId,
    spec: Arc<ChainSpec>,
    directory: PathBuf,
    segments: RwLock<Segments>,
    /// Height of the latest chunk that [`Self::append_chunk`] has passed.
    last_height: watch::Sender<Height>,
}

impl ShardIndex {
    /// Reads the segment headers in `directory`. Appending continues after `last_stored_height`.
    pub fn open(
        spec: Arc<ChainSpec>,
        shard: ShardId,
        directory: PathBuf,
        last_stored_height: Height,
    ) -> io::Result<Self> {
        fs::create_dir_all(&directory)?;
        let mut sealed = BTreeMap::new();
        for entry in fs::read_dir(&directory)? {
            let path = entry?.path();
            if path.extension().is_none_or(|extension| extension != "index") {
                continue;
            }
            match SealedSegment::open(path.clone(), spec.chain_id()) {
                Ok(segment) => {
                    drop(sealed.insert(*segment.header.get_heights().end(), Arc::new(segment)))
                }
                Err(error) => {
                    tracing::warn!(?path, %error, "deleting an unreadable index segment");
                    fs::remove_file(path)?;
                }
            }
        }
        let last_height = sealed.keys().copied().fold(last_stored_height, Height::max);
        let segments =
            RwLock::new(Segments { sealed, open: OpenSegment::new(*spec.chain_id(), last_height) });
        Ok(Self { shard, spec, directory, segments, last_height: watch::Sender::new(last_height) })
    }

    /// Indexes a newly finalized chunk. Only one thread may call this.
    pub fn append_chunk(&self, chunk: &Chunk, transaction_hashes: &[Hash]) {
        if chunk.header.height <= *self.last_height.borrow() {
            return;
        }
        if !self.segments.read().open.can_append(chunk) {
            self.seal_segment(chunk.header.previous.height);
        }
        self.segments.write().open.append_chunk(chunk, transaction_hashes, self.spec.shard_count());
        self.last_height.send_replace(chunk.header.height);
        // Sealing sorts the whole segment, which would delay the statuses of the next chunk.
        if self.segments.read().open.is_full() {
            self.seal_segment(chunk.header.height);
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
            let last_height = *segments.open.header.get_heights().end();
            segments.sealed.extend(sealed.map(|segment| (last_height, Arc::new(segment))));
            segments.open = OpenSegment::new(*self.spec.chain_id(), previous_height);
        });
    }

    /// Returns once the chunk at `height`, or a later one, has been appended.
    pub async fn wait_for_chunk(&self, height: Height) {
        let mut receiver = self.last_height.subscribe();
        receiver
            .wait_for(|last_height| *last_height >= height)
            .await
            .expect("self owns the sender");
    }

    /// Returns the covered ranges in ascending order. The last one ends at the latest chunk, and
    /// is empty if that chunk has not been indexed since a restart.
    pub fn list_covered_ranges(&self) -> Vec<RangeInclusive<Height>> {
        let segments = self.segments.read();
        merge_ranges(segments.sealed.values(), segments.open.header.get_heights())
    }

    /// Returns the last of [`Self::list_covered_ranges`].
    pub fn get_latest_range(&self) -> RangeInclusive<Height> {
        self.list_covered_ranges().pop().expect("the open segment always has a range")
    }

    /// Searches the chunks through `chunk_height` for each of `ids`. May read files.
    pub fn find_transactions(&self, ids: &[TransactionId], chunk_height: Height) -> Vec<Lookup> {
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
        let mut sealed = segments.list_sealed(&(first_height..=last_height));
        let open_heights = segments.open.header.get_heights();
        drop(segments);

        // Newest first, because most requests are for recent transactions.
        for index in (0..sealed.len()).rev() {
            let segment = &sealed[index];
            let searches = ids.iter().zip(&mut executions);
            let searches = searches
                .filter(|(id, slot)| slot.is_none() && segment.header.overlaps(&get_window(id)));
            if let Err(error) = segment.find_transactions(searches) {
                self.handle_read_error(&sealed.remove(index), &error);
            }
        }
        let ranges = merge_ranges(&sealed, open_heights);
        let lookups = ids.iter().zip(executions).map(|(id, packed)| {
            match packed.map(|packed| packed.unpack(id, self.spec.shard_count())) {
                Some(execution) if execution.height <= chunk_height => Lookup::Executed(execution),
                // A transaction executes at most once, so it is in no earlier chunk.
                Some(_) => Lookup::Absent,
                None if is_covered(&ranges, &get_window(id)) => Lookup::Absent,
                None => Lookup::Unknown,
            }
        });
        lookups.collect()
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
        let sealed = segments.list_sealed(&(Height(1)..=chunk_height));
        drop(segments);
        // Sorted ids are in the order of their creation times.
        let missing = keys.iter().zip(&positions).filter(|(_, position)| position.is_none());
        let mut payment_ids: Vec<_> = missing.map(|(&(_, payment_id), _)| payment_id).collect();
        payment_ids.sort_unstable();
        for segment in sealed {
            if segment.payments.is_some_and(|summary| summary.may_contain_any(&payment_ids))
                && let Err(error) = segment.find_payments(keys, &mut positions)
            {
                self.handle_read_error(&segment, &error);
            }
        }
        positions
            .into_iter()
            .map(|position| position.filter(|(height, _)| *height <= chunk_height))
            .collect()
    }

    /// Returns the activity of the account at `leaf_index` in ascending order of height, or `None`
    /// unless the index covers all of `heights`. May read files.
    pub fn find_activity(
        &self,
        leaf_index: u64,
        heights: RangeInclusive<Height>,
    ) -> Option<Vec<Activity>> {
        let segments = self.segments.read();
        let mut activity = segments.open.find_activity(leaf_index, &heights);
        let sealed = segments.list_sealed(&heights);
        let ranges = merge_ranges(&sealed, segments.open.header.get_heights());
        drop(segments);
        if !is_covered(&ranges, &heights) {
            return None;
        }
        for segment in sealed {
            let result = segment.find_activity(leaf_index);
            let records =
                result.inspect_err(|error| self.handle_read_error(&segment, error)).ok()?;
            activity.extend(records.into_iter().filter(|record| heights.contains(&record.height)));
        }
        activity.sort_unstable_by_key(|record| record.height);
        Some(activity)
    }

    /// Deletes the segments whose chunks were pruned, and indexes one batch of stored chunks that
    /// no segment covers, newest first. Returns whether it found any. Only one thread may call this.
    pub fn synchronize(&self, chunks: &RecordLog<Height, Chunk>) -> io::Result<bool> {
        let first_stored_height = chunks.get_first_key().unwrap_or_default();
        let eviction_height = self.last_height.borrow().saturating_sub(CACHED_BLOCK_COUNT);
        let sealed = self.segments.read().list_sealed(&(Height(0)..=Height(u64::MAX)));
        for segment in sealed {
            let last_height = *segment.header.get_heights().end();
            if last_height < first_stored_height {
                self.remove_segment(&segment);
            } else if last_height < eviction_height {
                segment.evict_cache();
            }
        }

        let ranges = self.list_covered_ranges();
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
        Ok(false)
    }

    fn index_stored_chunks(
        &self,
        chunks: &RecordLog<Height, Chunk>,
        heights: &[Height],
    ) -> io::Result<()> {
        let chain_id = *self.spec.chain_id();
        let seal_segment = |open: &OpenSegment| -> io::Result<()> {
            if let Some(segment) = open.write_file(&self.directory)? {
                self.segments
                    .write()
                    .sealed
                    .insert(*open.header.get_heights().end(), Arc::new(segment));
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

    fn handle_read_error(&self, segment: &Arc<SealedSegment>, error: &io::Error) {
        use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        tracing::warn!(path = ?segment.path, %error, "cannot read an index segment");
        // Other errors, such as a lack of file descriptors, do not imply damage.
        if matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) {
            self.remove_segment(segment);
        }
    }

    fn remove_segment(&self, segment: &Arc<SealedSegment>) {
        let last_height = *segment.header.get_heights().end();
        // The lock is held during the deletion, because a rebuilt segment reuses the path.
        let mut segments = self.segments.write();
        if segments.sealed.get(&last_height).is_some_and(|current| Arc::ptr_eq(current, segment)) {
            segments.sealed.remove(&last_height);
            if let Err(error) = fs::remove_file(&segment.path) {
                tracing::warn!(path = ?segment.path, %error, "cannot delete an index segment");
            }
        }
    }
}
