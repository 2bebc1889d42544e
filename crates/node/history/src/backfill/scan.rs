//! Compares the store with the history that the node should have.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use basalt_chain::ChainHead;
use basalt_store::{RecordLog, ShardStore, Store, StoreError, subtract_ranges};
use basalt_types::{Height, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{HistoryKind, HistoryRequest, MAX_HISTORY_RECORDS, RetentionPolicy};

type Heights = RangeInclusive<Height>;

/// What a node has of one kind of record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryStatus {
    /// The kind. A gap of snapshots consists of the heights whose state no snapshot leads to.
    pub kind: HistoryKind,
    /// `None` for blocks.
    pub shard: Option<ShardId>,
    /// The heights that the node should have.
    pub heights: Heights,
    /// The parts of `heights` that it lacks, in ascending order.
    pub gaps: Vec<Heights>,
    /// Number of records of any kind that this process has found corrupt.
    pub corrupt_record_count: u64,
}

impl HistoryStatus {
    /// Returns the height through which nothing is missing.
    pub fn get_complete_height(&self) -> Height {
        self.gaps.first().map_or(*self.heights.end(), |gap| gap.start().saturating_sub(1))
    }

    /// Returns the lowest missing height that the `previous` status of this kind did not list.
    pub fn find_new_gap(&self, previous: &[Self]) -> Option<Height> {
        let known = previous.iter().filter(|one| one.kind == self.kind).flat_map(|one| &one.gaps);
        let list_new = |gap: &Heights| subtract_ranges(gap.clone(), known.clone().cloned());
        self.gaps.iter().flat_map(list_new).next().map(|gap| *gap.start())
    }

    /// Lists the next height as missing. A node that has not caught up does not know how many
    /// heights it lacks, and an empty disk must not appear complete.
    pub fn add_unknown_height(mut self) -> Self {
        let height = self.heights.end().next();
        self.heights = height.min(*self.heights.start())..=height;
        let last_gap = self.gaps.pop_if(|gap| gap.end().next() == height);
        self.gaps.push(last_gap.map_or(height, |gap| *gap.start())..=height);
        self
    }
}

/// The history for which one task is responsible.
pub struct Scope {
    /// The latest chain state.
    pub head: Arc<ChainHead>,
    /// `None` for the chain.
    pub shard: Option<ShardId>,
    /// What the node keeps.
    pub retention: RetentionPolicy,
    /// Height of the shard's latest applied chunk, or `None` without state.
    pub applied_height: Option<Height>,
    /// The highest block that is on disk. No record of a later one may be written.
    pub synced_height: Height,
    /// Whether no peer serves the chunks that follow the shard's state.
    pub is_replay_failing: bool,
}

/// The result of comparing a store with a [`Scope`].
#[derive(Default)]
pub struct Scan {
    /// One for each kind of record.
    pub statuses: Vec<HistoryStatus>,
    /// The requests for everything that is missing.
    pub requests: Vec<HistoryRequest>,
    /// Whether no peer serves the chunks that follow the shard's state.
    pub is_replay_failing: bool,
    corrupt_record_count: u64,
}

impl Scan {
    fn add_requests(&mut self, kind: HistoryKind, shard: Option<ShardId>, gaps: &[Heights]) {
        self.requests.extend(gaps.rchunks(MAX_HISTORY_RECORDS).map(|gaps| {
            let ranges = gaps.iter().rev().cloned().map(Heights::into_inner).collect();
            HistoryRequest { kind, shard, ranges }
        }));
    }

    fn add_height_requests<'a>(
        &mut self,
        kind: HistoryKind,
        shard: Option<ShardId>,
        heights: impl Iterator<Item = &'a Height>,
    ) {
        self.add_requests(kind, shard, &Vec::from_iter(heights.map(|&height| height..=height)));
    }

    fn add_status(
        &mut self,
        kind: HistoryKind,
        shard: Option<ShardId>,
        heights: Heights,
        gaps: &[Heights],
    ) {
        let gaps = gaps.iter().map(|gap| *gap.start().max(heights.start())..=*gap.end());
        let gaps = gaps.filter(|gap| !gap.is_empty()).collect();
        self.statuses.push(HistoryStatus {
            kind,
            shard,
            heights,
            gaps,
            corrupt_record_count: self.corrupt_record_count,
        });
    }
}

/// Extends `heights` and `gaps` down to the first of `missing_heights`, if that is below `heights`.
fn add_older_gap(
    heights: Heights,
    gaps: &[Heights],
    missing_heights: &BTreeSet<Height>,
) -> (Heights, Vec<Heights>) {
    let Some(&first) = missing_heights.range(..heights.start()).next() else {
        return (heights, gaps.to_vec());
    };
    let stored = subtract_ranges(heights.clone(), gaps.iter().cloned());
    let heights = first..=*heights.end();
    (heights.clone(), subtract_ranges(heights, stored))
}

impl Scope {
    /// Returns the heights of the chunks of `shard`, or of any shard, that have pending credits and no
    /// record in `log`. A node keeps those chunks and their blocks at any age.
    fn list_missing_pending_heights<V: BorshSerialize + BorshDeserialize>(
        &self,
        log: &RecordLog<Height, V>,
    ) -> BTreeSet<Height> {
        let chunks = self.head.ledger().iter_pending_chunks();
        let chunks = chunks.filter(|&(_, source)| self.shard.is_none_or(|shard| shard == source));
        chunks.map(|(height, _)| height).filter(|height| !log.contains(height)).collect()
    }

    fn get_retention_start(&self) -> Height {
        self.retention.get_first_height(self.head.height())
    }

    /// Returns the heights of the retention window through `last_height`.
    fn get_window(&self, last_height: Height) -> Heights {
        self.get_retention_start().max(Height(1))..=last_height
    }

    pub(super) fn list_detail_gaps(&self, stored: &ShardStore) -> Vec<Heights> {
        let last_height = self.applied_height.unwrap_or_default().min(self.synced_height);
        stored.list_credit_detail_gaps(self.get_window(last_height))
    }

    /// Tells the store if `scan` has shown that its unreadable segments have nothing that the node lacks.
    pub(super) fn confirm_complete_window(&self, store: &Store, scan: &Scan) {
        if scan.statuses.iter().any(|status| !status.gaps.is_empty()) {
            return;
        }
        let first_height = self.get_retention_start();
        match self.shard.map(|shard| (shard, store.get_shard(shard))) {
            None if scan.requests.is_empty() => {
                store.blocks().confirm_complete_from(first_height);
                store.checkpoints().confirm_complete_from(first_height);
            }
            // A scan ends at the applied chunk, and an unreadable segment may have later ones.
            Some((shard, Some(stored)))
                if self.applied_height
                    >= Some(self.head.ledger().shards()[shard.as_index()].last_chunk.height) =>
            {
                stored.chunks().confirm_complete_from(first_height);
                stored.credit_details().confirm_complete_from(first_height);
            }
            _ => {}
        }
    }

    /// Returns `None` if the scan needs another step.
    pub(super) fn scan_store(&self, store: &Store) -> Result<Option<Scan>, StoreError> {
        let mut scan = Scan {
            is_replay_failing: self.is_replay_failing,
            corrupt_record_count: store.get_corrupt_record_count(),
            ..Scan::default()
        };
        if let Some(shard) = self.shard {
            return store.get_shard(shard).map_or(Ok(None), |stored| self.scan_shard(stored, scan));
        }
        let last_height = store.blocks().get_last_key().unwrap_or_default().min(self.head.height());
        // The chain state at the start of the window needs the checkpoint before it.
        let first_height = self.retention.get_checkpoint_height(self.get_retention_start());
        let heights = first_height.max(Height(1))..=last_height;
        let first_block_height = self.retention.get_first_block_height(self.get_retention_start());
        // The recovery of a shard reads the blocks after its certified snapshot.
        let cycles = self.head.state().snapshot_cycles();
        let certified = self.head.spec().iter_shards().filter_map(|id| cycles.find_certified(id));
        let first_block_height =
            certified.map(|cycle| cycle.start_height).fold(first_block_height, Ord::min);
        let gaps = store.blocks().list_gaps(first_block_height.max(Height(1))..=last_height);
        let pending = self.list_missing_pending_heights(store.blocks());
        scan.add_requests(HistoryKind::Blocks, None, &gaps);
        scan.add_height_requests(HistoryKind::Blocks, None, pending.range(..first_block_height));
        let (window, gaps) = add_older_gap(self.get_window(last_height), &gaps, &pending);
        scan.add_status(HistoryKind::Blocks, None, window, &gaps);
        let interval_blocks = self.retention.snapshot_interval_blocks.get();
        let gaps: Vec<_> = (store.checkpoints().iter_gaps(heights))
            .filter(|gap| gap.end().next().count_blocks_since(*gap.start()) >= interval_blocks)
            .collect();
        scan.add_requests(HistoryKind::Checkpoints, None, &gaps);
        Ok(Some(scan))
    }

    fn scan_shard(&self, stored: &ShardStore, mut scan: Scan) -> Result<Option<Scan>, StoreError> {
        let (shard, retention_start) = (self.shard, self.get_retention_start());
        let applied_height = self.applied_height.unwrap_or_default();
        let snapshots = stored.snapshots().list_heights();
        // The state at `retention_start` needs a snapshot at or below it, and the chunks from there.
        let (older, newer) =
            snapshots.split_at(snapshots.partition_point(|&height| height <= retention_start));
        // Without one, chunks are fetched as far back as a peer's snapshot can be. They are counted,
        // because a stall adds heights without chunks or snapshots.
        let find_lowest_useful_chunk = || {
            let mut heights = stored.chunks().iter_keys_descending(Height(0)..=retention_start);
            heights.nth(self.retention.get_max_snapshot_distance() as usize)
        };
        let floor = older.last().copied().or_else(find_lowest_useful_chunk).unwrap_or_default();
        let Some(mut chunk_gaps) = stored.find_chunk_gaps(floor.max(Height(1))..=applied_height)?
        else {
            return Ok(None);
        };
        let state_gaps = stored
            .list_state_gaps(retention_start..=applied_height.max(retention_start), &chunk_gaps);
        let has_base = state_gaps.first().is_none_or(|gap| *gap.start() > retention_start);
        let detail_gaps = self.list_detail_gaps(stored);
        let pending = self.list_missing_pending_heights(stored.chunks());

        if self.applied_height.is_some() {
            scan.add_requests(HistoryKind::Chunks, shard, &chunk_gaps);
            scan.add_height_requests(HistoryKind::Chunks, shard, pending.range(..floor));
            scan.add_requests(HistoryKind::CreditDetails, shard, &detail_gaps);
            let base_height = if has_base { floor } else { retention_start };
            let base_gap = older.last().map_or(Height(0), |height| height.next())..=retention_start;
            let mut gaps = Vec::from_iter((!has_base).then_some(base_gap));
            let neighbors = [base_height].into_iter().chain(newer.iter().copied()).zip(newer);
            gaps.extend(
                neighbors.filter_map(|(lower, &higher)| self.find_empty_windows(lower, higher)),
            );
            // Above a gap of chunks, a snapshot from its last height on leads to further states.
            let interiors = chunk_gaps.iter().map(|gap| *gap.start()..=gap.end().saturating_sub(1));
            gaps.extend(state_gaps.iter().flat_map(|gap| {
                let heights = retention_start.next().max(*gap.start())..=*gap.end();
                subtract_ranges(heights, interiors.clone())
            }));
            // The last gap is served first. The base snapshot leads to every later state, so it has
            // priority once the chunks that authenticate it are stored.
            if !has_base && chunk_gaps.iter().all(|gap| *gap.start() > retention_start) {
                gaps.rotate_left(1);
            }
            scan.add_requests(HistoryKind::Snapshots, shard, &gaps);
        }

        let mut heights = self.get_window(applied_height);
        if self.is_replay_failing || self.applied_height.is_none() {
            let last_chunk = self.head.ledger().shards()[stored.shard().as_index()].last_chunk;
            heights = self.get_window(last_chunk.height.max(applied_height));
            // A shard that has stalled for longer than the retention still needs these chunks.
            if self.is_replay_failing {
                heights = applied_height.next().min(*heights.start())..=*heights.end();
            }
            chunk_gaps.push(applied_height.next()..=last_chunk.height);
        }
        let state_gaps = stored.list_state_gaps(heights.clone(), &chunk_gaps);
        let (chunk_heights, chunk_gaps) = add_older_gap(heights.clone(), &chunk_gaps, &pending);
        scan.add_status(HistoryKind::Chunks, shard, chunk_heights, &chunk_gaps);
        scan.add_status(HistoryKind::CreditDetails, shard, heights.clone(), &detail_gaps);
        scan.add_status(HistoryKind::Snapshots, shard, heights, &state_gaps);
        Ok(Some(scan))
    }

    /// Returns the whole snapshot windows between two adjacent snapshots, if pruning alone does not
    /// explain their distance. Pruning keeps a snapshot that is added there.
    fn find_empty_windows(&self, lower: Height, higher: Height) -> Option<Heights> {
        let window_blocks = self.retention.get_snapshot_window_blocks();
        (higher.count_blocks_since(lower) > self.retention.get_max_snapshot_distance())
            .then(|| {
                Height(lower.next().0.next_multiple_of(window_blocks))
                    ..=higher.saturating_sub(higher.0 % window_blocks + 1)
            })
            .filter(|heights| !heights.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use basalt_store::MemoryFileSystem;
    use basalt_types::{BlockBody, ValidatorId};
    use basalt_verify::testing::TestChain;

    use super::*;

    #[test]
    fn requests_the_two_blocks_before_the_window_even_below_its_checkpoint() {
        let chain = TestChain::generate(1, Height(1), 12);
        let mut head = ChainHead::from_genesis(chain.spec().clone());
        while head.height() < chain.height() {
            let body = BlockBody { version: head.rules().version, ..BlockBody::default() };
            let proposer = ValidatorId(head.duties().get_base_proposer().0 ^ 1);
            let block = head.build_block(proposer, head.get_next_timestamp_ms(), body).unwrap();
            head = head.apply_block(&block).unwrap();
        }
        let (head, file_system) = (Arc::new(head), Arc::new(MemoryFileSystem::new()));
        let store = Store::open(file_system, chain.spec().chain_id(), &[], <_>::default()).unwrap();
        store.blocks().put(Height(12), &chain.get_block(Height(12)).finalized).unwrap();
        for (first_height, expected) in [(1, 1), (7, 4), (8, 6), (9, 7), (10, 8), (11, 8)] {
            let retention = RetentionPolicy {
                retention_blocks: Some(12 - first_height),
                start_height: Height(0),
                snapshot_interval_blocks: 4.try_into().unwrap(),
                is_archive: false,
            };
            let scope = Scope {
                head: head.clone(),
                shard: None,
                retention,
                applied_height: None,
                synced_height: Height(12),
                is_replay_failing: false,
            };
            let scan = scope.scan_store(&store).unwrap().unwrap();
            assert_eq!(scan.requests[0].ranges, [(Height(expected), Height(11))]);
            assert_eq!(scan.statuses[0].gaps, [Height(first_height)..=Height(11)]);
        }
    }
}
