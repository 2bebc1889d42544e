//! An archive's omitted chunks, checkpoints and snapshots on a real disk. It is a binary of its own,
//! because it counts all allocations.

use std::alloc::System;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::{ChunkPointer, CreditDetails, Hash, Height, ShardId, ShardSummary};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const SHARD: ShardId = ShardId(0);
const SHORT_HEIGHT_COUNT: u64 = 200_000;
const LONG_HEIGHT_COUNT: u64 = 5 * SHORT_HEIGHT_COUNT;
const SNAPSHOT_INTERVAL_BLOCKS: usize = 400;

fn open_store(directory: &Path) -> Store {
    let options = StoreOptions { max_segment_records: 250, ..StoreOptions::default() };
    Store::open(Arc::new(DiskFileSystem::new(directory)), &Hash([7; 32]), &[SHARD], options)
        .unwrap()
}

/// Returns the summary of an empty shard, whose snapshot has no parts.
fn build_summary(height: u64) -> ShardSummary {
    let last_chunk = ChunkPointer { height: Height(height), hash: Hash([1; 32]) };
    ShardSummary {
        hold_count: 0,
        state_root: Hash([2; 32]),
        account_count: 0,
        last_chunk,
        payments: Default::default(),
    }
}

/// Omits every second height, so that no two keys form a run.
fn write_history(store: &Store, heights: Range<u64>) {
    let shard = store.get_shard(SHARD).unwrap();
    for height in heights.clone().step_by(2) {
        store.checkpoints().put(Height(height), &height.to_le_bytes().into()).unwrap();
        shard.credit_details().put(Height(height), &CreditDetails::default()).unwrap();
    }
    for height in heights.step_by(SNAPSHOT_INTERVAL_BLOCKS) {
        shard.snapshots().begin(&build_summary(height)).unwrap();
        shard.snapshots().finish(Height(height)).unwrap();
    }
}

/// Checks that `store` lists exactly the history of `heights` from their start on.
fn check_history(store: &Store, heights: Range<u64>) {
    let (shard, first_height) = (store.get_shard(SHARD).unwrap(), Height(heights.start));
    let expected_keys = heights.clone().step_by(2).map(Height);
    assert!(store.checkpoints().list_keys(first_height..).into_iter().eq(expected_keys.clone()));
    let gaps = shard.credit_details().iter_gaps(first_height..=Height(heights.end - 1));
    assert!(gaps.eq(expected_keys.map(|height| height.next()..=height.next())));
    let snapshot_heights = heights.step_by(SNAPSHOT_INTERVAL_BLOCKS);
    assert_eq!(
        shard.snapshots().list_heights(),
        Vec::from_iter(snapshot_heights.clone().map(Height))
    );
    for height in snapshot_heights {
        assert_eq!(shard.snapshots().find_latest(Height(height + 1)), Some(build_summary(height)));
        assert_eq!(store.checkpoints().get(&Height(height)), Ok(Some(height.to_le_bytes().into())));
        assert_eq!(store.checkpoints().get(&Height(height + 1)), Ok(None));
    }
}

/// Returns the heap bytes that dropping `store` frees.
fn measure_heap_bytes(store: Store) -> usize {
    let freed_bytes = ALLOCATOR.stats().bytes_deallocated;
    drop(store);
    ALLOCATOR.stats().bytes_deallocated - freed_bytes
}

#[test]
fn memory_does_not_grow_with_omissions_checkpoints_or_snapshots() {
    let directory = tempfile::tempdir().unwrap();
    let [short_bytes, long_bytes] = [0..SHORT_HEIGHT_COUNT, SHORT_HEIGHT_COUNT..LONG_HEIGHT_COUNT]
        .map(|heights| {
            let store = open_store(directory.path());
            write_history(&store, heights.clone());
            check_history(&store, 0..heights.end);
            measure_heap_bytes(store)
        });
    let reopened_bytes = measure_heap_bytes(open_store(directory.path()));
    println!("short_bytes={short_bytes} long_bytes={long_bytes} reopened_bytes={reopened_bytes}");
    // The margin covers the pages that await eviction. The further summaries alone take 650 kB.
    assert!(long_bytes.max(reopened_bytes) < short_bytes + 80_000);

    let (store, first_height) = (open_store(directory.path()), Height(SHORT_HEIGHT_COUNT / 2));
    let snapshots = store.get_shard(SHARD).unwrap().snapshots();
    store.checkpoints().prune(|&height| height >= first_height).unwrap();
    for height in (0..first_height.0).step_by(SNAPSHOT_INTERVAL_BLOCKS) {
        snapshots.remove(Height(height)).unwrap();
    }
    assert!(store.checkpoints().get_first_key() > Some(Height(first_height.0 / 2)));
    check_history(&store, first_height.0..LONG_HEIGHT_COUNT);
}
