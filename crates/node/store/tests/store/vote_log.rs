//! The vote log: torn writes are intact, and corruption never yields an older record.

use basalt_store::{MemoryFileSystem, SECTOR_BYTES, Store};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

fn load_record(file_system: &MemoryFileSystem) -> Option<Vec<u8>> {
    open_store(file_system).votes().load().unwrap()
}

#[test]
fn distinguishes_an_empty_record_from_a_missing_log() {
    let file_system = MemoryFileSystem::new();
    assert_eq!(load_record(&file_system), None);
    open_store(&file_system).votes().write_synced(&[]).unwrap();
    assert_eq!(load_record(&file_system), Some(Vec::new()));
}

#[test]
fn syncs_once_per_record_in_a_file_of_constant_size() {
    let file_system = MemoryFileSystem::new();
    let store = open_store(&file_system);
    store.votes().write_synced(&build_value(0, 30_000)).unwrap();
    let (sync_count, used_bytes) = (file_system.get_sync_count(), file_system.count_used_bytes());
    for seed in 1..=100 {
        let record = build_value(seed, 496 * seed as usize);
        store.votes().write_synced(&record).unwrap();
        assert_eq!(store.votes().load(), Ok(Some(record.clone())));
        assert_eq!(load_record(&file_system.deep_copy()), Some(record));
    }
    assert_eq!(file_system.get_sync_count(), sync_count + 100);
    assert_eq!(file_system.count_used_bytes(), used_bytes);
}

#[test]
fn stays_intact_through_power_loss_at_every_operation() {
    let run_workload = |store: &Store, [synced, started]: &mut [Option<Vec<u8>>; 2]| {
        for (seed, byte_count) in (0..).zip([0, 100, 3000, 3000, 497, 20_000, 19_000, 1, 20_000]) {
            store.votes().write_synced(started.insert(build_value(seed, byte_count)))?;
            synced.clone_from(started);
        }
        Ok(())
    };
    check_each_power_loss(run_workload, |file_system, allowed, context| {
        assert!(allowed.contains(&load_record(file_system)), "{context}");
    });
}

#[test]
fn never_reverts_a_loaded_record_through_repeated_crashes_and_torn_writes() {
    for seed in 0..100 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let file_system = MemoryFileSystem::new();
        let mut previous = None;
        for step in 0..100 {
            let record = build_value(step, [100, 900, 900, 9000][random.random_range(0..4)]);
            let store = open_store(&file_system);
            file_system.fail_after(Some(random.random_range(0..6)));
            let is_synced = store.votes().write_synced(&record).is_ok();
            drop(store);
            file_system.fail_after(None);
            if random.random_bool(0.7) {
                file_system.lose_power(random.random());
            }
            let actual = load_record(&file_system);
            let is_allowed = actual == Some(record) || (!is_synced && actual == previous);
            assert!(is_allowed, "seed={seed} step={step}");
            previous = actual;
        }
    }
}

#[test]
fn never_returns_an_older_record_after_corruption() {
    for (record_count, byte_count) in [(2, 10), (3, 10), (2, 1200), (3, 1200)] {
        let original = MemoryFileSystem::new();
        for seed in 1..=record_count {
            open_store(&original).votes().write_synced(&build_value(seed, byte_count)).unwrap();
        }
        let mut failure_count = 0;
        check_each_corruption(&original, "votes", |file_system, context| {
            match load_record(file_system) {
                Some(record) => {
                    assert_eq!(record, build_value(record_count, byte_count), "{context}")
                }
                None => failure_count += usize::from(context.contains("flipped")),
            }
            open_store(file_system).votes().write_synced(b"next").unwrap();
            assert_eq!(load_record(file_system).unwrap(), b"next", "{context}");
        });
        // Only the last record's sectors and the other slot's first sector are indispensable.
        assert_eq!(failure_count, (byte_count.div_ceil(496) + 1) * SECTOR_BYTES);
    }
}

#[test]
fn makes_a_vote_durable_that_is_only_cached_after_a_failed_sync() {
    let file_system = MemoryFileSystem::new();
    let store = open_store(&file_system);
    store.votes().write_synced(b"first").unwrap();
    file_system.fail_after(Some(1));
    let error = store.votes().write_synced(b"second").unwrap_err();
    assert_eq!(error.to_string(), "cannot sync /votes: injected failure");
    file_system.fail_after(None);
    drop(store);

    assert_eq!(load_record(&file_system).unwrap(), b"second");
    file_system.lose_power(0);
    assert_eq!(load_record(&file_system).unwrap(), b"second");
}
