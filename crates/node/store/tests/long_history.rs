//! A log of thousands of segments. It is a binary of its own, because it counts all allocations.

use std::alloc::System;
use std::sync::Arc;

use basalt_store::{FileSystem, MemoryFileSystem, Store, StoreOptions};
use basalt_types::{Hash, Height};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const SEGMENT_RECORD_COUNT: u64 = 4;
const LAST_KEY: u64 = 40_000;

fn open_store(file_system: &MemoryFileSystem) -> Store {
    let max_segment_records = SEGMENT_RECORD_COUNT as usize;
    let options = StoreOptions { max_segment_records, ..StoreOptions::default() };
    Store::open(Arc::new(file_system.clone()), &Hash([7; 32]), &[], options).unwrap()
}

/// Returns the heap bytes that dropping `store` frees.
fn measure_heap_bytes(store: Store) -> usize {
    let freed_bytes = ALLOCATOR.stats().bytes_deallocated;
    drop(store);
    ALLOCATOR.stats().bytes_deallocated - freed_bytes
}

fn build_value(key: u64) -> Vec<u8> {
    key.to_le_bytes().into()
}

/// Returns the keys that have no value, and checks the values of the others.
fn list_missing_keys(store: &Store) -> Vec<u64> {
    let keys = (0..LAST_KEY).filter(|&key| {
        let value = store.checkpoints().get(&Height(key)).unwrap();
        value.inspect(|value| assert_eq!(*value, build_value(key))).is_none()
    });
    keys.collect()
}

#[test]
fn memory_stays_constant_and_every_record_stays_readable() {
    let file_system = MemoryFileSystem::new();
    let [short_bytes, long_bytes] = [0..LAST_KEY / 10, LAST_KEY / 10..LAST_KEY].map(|keys| {
        let store = open_store(&file_system);
        keys.for_each(|key| store.checkpoints().put(Height(key), &build_value(key)).unwrap());
        measure_heap_bytes(store)
    });
    let reopened_bytes = measure_heap_bytes(open_store(&file_system));
    println!("short_bytes={short_bytes} long_bytes={long_bytes} reopened_bytes={reopened_bytes}");
    // One byte for each further segment would exceed this.
    assert!(long_bytes.max(reopened_bytes) < short_bytes + 8000);

    let store = open_store(&file_system);
    let log = store.checkpoints();
    assert_eq!(list_missing_keys(&store), [0; 0]);

    // A lost segment hides no other of its group, and its backfilled records survive a restart.
    let lost_segments = (100..103).chain((1000..9000).step_by(7));
    let mut lost_keys = Vec::new();
    for segment in lost_segments {
        file_system.remove_file(&format!("checkpoints/{segment:010}.log")).unwrap();
        lost_keys.extend(segment * SEGMENT_RECORD_COUNT..(segment + 1) * SEGMENT_RECORD_COUNT);
    }
    assert_eq!(list_missing_keys(&store), lost_keys);
    log.backfill_records(lost_keys.iter().map(|&key| (Height(key), build_value(key))).collect())
        .unwrap();
    assert_eq!(list_missing_keys(&store), [0; 0]);
    drop(store);
    let store = open_store(&file_system);
    assert_eq!(list_missing_keys(&store), [0; 0]);

    store.checkpoints().prune(|height| height.0 >= LAST_KEY / 2).unwrap();
    let pruned_keys = list_missing_keys(&store);
    assert!(pruned_keys.len() > 15_000 && pruned_keys.iter().all(|&key| key < LAST_KEY / 2));
    drop(store);
    assert_eq!(list_missing_keys(&open_store(&file_system)), pruned_keys);
}
