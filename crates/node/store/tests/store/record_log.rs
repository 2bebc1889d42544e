//! Record logs: ordering, pruning, power loss, corruption and failed writes.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use basalt_store::{MemoryFileSystem, Store, StoreError};
use basalt_types::Height;

use crate::support::*;

/// Creates a store with 16-byte records under `keys`, four to a segment.
fn create_store(keys: impl IntoIterator<Item = u64>) -> (MemoryFileSystem, Store) {
    let file_system = MemoryFileSystem::new();
    let store = open_store(&file_system);
    for key in keys {
        store.checkpoints().put(Height(key), &build_value(key, 16)).unwrap();
    }
    store.checkpoints().sync().unwrap();
    (file_system, store)
}

#[test]
fn orders_keys_and_keeps_the_last_put_after_reopening() {
    let (file_system, store) = create_store([9, 300, 2, 5, 9]);
    store.checkpoints().put(Height(9), &vec![1]).unwrap();
    let expected = read_records(&store);
    drop(store);

    let store = open_store(&file_system);
    let log = store.checkpoints();
    assert_eq!(read_records(&store), expected);
    assert_eq!((log.get(&Height(9)), log.get(&Height(8))), (Ok(Some(vec![1])), Ok(None)));
    assert_eq!((log.get_first_key(), log.get_last_key()), (Some(Height(2)), Some(Height(300))));
    assert_eq!(log.list_keys(Height(5)..Height(300)), [Height(5), Height(9)]);
    assert_eq!(log.list_keys(Height(9)..=Height(2)), []);
}

#[test]
fn serves_staged_records_and_writes_only_the_requested_ones() {
    let (file_system, store) = create_store(0..6);
    let log = store.checkpoints();
    // Key 2 is in a sealed segment, and the others are new.
    for key in [2, 6, 7, 9] {
        log.stage_record(Height(key), &build_value(key, 16));
    }
    log.sync().unwrap();
    log.scrub_records().unwrap();
    log.prune(|_| true).unwrap();
    let expected = Vec::from_iter((0..8).chain([9]).map(|key| (key, build_value(key, 16))));
    let list_written_keys = || open_store(&file_system.deep_copy()).checkpoints().list_keys(..);
    assert_eq!(read_records(&store), expected);
    assert_eq!(list_written_keys(), Vec::from_iter((0..6).map(Height)));

    log.write_staged_records(Height(7)).unwrap();
    assert_eq!([8, 9].map(|key| log.has_staged_records(Height(key))), [false, true]);
    assert_eq!(read_records(&store), expected);
    assert_eq!(list_written_keys(), Vec::from_iter((0..8).map(Height)));

    log.write_staged_records(Height(9)).unwrap();
    log.sync().unwrap();
    file_system.lose_power(0);
    assert_eq!(read_records(&open_store(&file_system)), expected);
}

#[test]
fn prunes_only_sealed_segments_without_a_needed_key() {
    let (file_system, store) = create_store(0..14);
    store.checkpoints().prune(|key| key.0 == 6).unwrap();

    let expected = [4, 5, 6, 7, 12, 13].map(Height);
    assert_eq!(store.checkpoints().list_keys(..), expected);
    file_system.lose_power(0);
    assert_eq!(open_store(&file_system).checkpoints().list_keys(..), expected);
    assert_eq!(file_system.list_files().len(), 4, "chain id, two segments and one index file");
}

#[test]
fn syncs_once_per_put_and_never_without_one() {
    let (file_system, store) = create_store([1]);
    let initial_count = file_system.get_sync_count();
    store.checkpoints().put(Height(2), &vec![2]).unwrap();
    store.checkpoints().sync().unwrap();
    store.checkpoints().sync().unwrap();
    assert_eq!(file_system.get_sync_count(), initial_count + 1);
}

#[test]
fn keeps_synced_records_through_power_loss_at_every_operation() {
    /// For each key, the results that `get` may have after a power loss.
    type AllowedValues = BTreeMap<u64, Vec<Option<Vec<u8>>>>;
    let run_workload = |store: &Store, allowed: &mut AllowedValues| {
        for step in 0..24 {
            let key = if step % 5 == 4 { step - 3 } else { step };
            let value = build_value(step, step as usize * 379 % 1300);
            allowed.entry(key).or_insert(vec![None]).push(Some(value.clone()));
            store.checkpoints().put(Height(key), &value)?;
            if [0, 1, 4, 13, 14, 20].contains(&step) {
                store.checkpoints().sync()?;
                allowed.values_mut().for_each(|values| drop(values.drain(..values.len() - 1)));
            }
            if step == 16 {
                allowed.retain(|key, _| *key >= 8);
                store.checkpoints().prune(|key| key.0 >= 8)?;
            }
        }
        Ok(())
    };
    check_each_power_loss(run_workload, |file_system, allowed, context| {
        let store = open_store(file_system);
        for (key, values) in allowed {
            let is_listed = store.checkpoints().contains(&Height(key));
            let actual = store.checkpoints().get(&Height(key)).unwrap();
            assert!(values.contains(&actual), "key={key} {context}");
            assert_eq!(is_listed, actual.is_some(), "key={key} {context}");
        }
        store.checkpoints().put(Height(99), &vec![9]).unwrap();
        store.checkpoints().sync().unwrap();
        let expected = read_records(&store);
        file_system.lose_power(1);
        assert_eq!(read_records(&open_store(file_system)), expected, "{context}");
    });
}

#[test]
fn keeps_a_synced_record_that_is_pruned_after_an_unsynced_overwrite() {
    for seed in 0..32 {
        let (file_system, store) = create_store(0..4);
        store.checkpoints().put(Height(3), &build_value(3, 16)).unwrap();
        store.checkpoints().prune(|key| key.0 == 3).unwrap();
        file_system.lose_power(seed);
        let actual = open_store(&file_system).checkpoints().get(&Height(3));
        assert_eq!(actual, Ok(Some(build_value(3, 16))), "seed={seed}");
    }
}

#[test]
fn makes_unsynced_records_durable_when_opened_after_a_process_crash() {
    for seed in 0..32 {
        let file_system = MemoryFileSystem::new();
        open_store(&file_system).checkpoints().put(Height(1), &vec![1]).unwrap();
        drop(open_store(&file_system));
        file_system.lose_power(seed);
        assert_eq!(read_records(&open_store(&file_system)), [(1, vec![1])], "seed={seed}");
    }
}

#[test]
fn counts_corruption_in_the_open_segment_but_no_incomplete_record() {
    type Damage = fn(&mut Vec<u8>);
    let flip_middle_bit: Damage = |bytes| {
        let index = bytes.len() / 2;
        bytes[index] ^= 1;
    };
    let flip_last_bit: Damage = |bytes| *bytes.last_mut().unwrap() ^= 1;
    let remove_last_byte: Damage = |bytes| bytes.truncate(bytes.len() - 1);
    let counts = [flip_middle_bit, flip_last_bit, remove_last_byte].map(|damage| {
        let file_system = create_store(0..3).0.deep_copy();
        file_system.corrupt_file("checkpoints/0000000000.log", damage).unwrap();
        open_store(&file_system).get_corrupt_record_count()
    });
    assert_eq!(counts, [1, 1, 0]);
}

#[test]
fn loses_only_records_of_the_corrupt_segment_and_stores_them_again() {
    let (original, store) = create_store(0..7);
    let expected = read_records(&store);
    for (path, _) in original.list_files() {
        let (affected_keys, max_flip_loss) = match path.as_str() {
            "checkpoints/0000000000.log" => (0..4, 1),
            "checkpoints/0000000001.log" => (4..7, 3),
            _ => (0..0, 0),
        };
        check_each_corruption(&original, &path, |file_system, context| {
            let store = open_store(file_system);
            let actual = read_records(&store);
            assert!(actual.iter().all(|record| expected.contains(record)), "{context}");
            assert_eq!(store.checkpoints().list_keys(..).len(), actual.len(), "{context}");
            assert!(
                context.contains("truncated") || 7 - actual.len() <= max_flip_loss,
                "{context}"
            );
            for (key, value) in expected.iter().filter(|record| !actual.contains(record)) {
                assert!(affected_keys.contains(key), "key={key} {context}");
                store.checkpoints().put(Height(*key), value).unwrap();
            }
            drop(store);
            assert_eq!(read_records(&open_store(file_system)), expected, "{context}");
        });
    }
}

#[test]
fn refuses_all_writes_after_the_disk_was_full() {
    let (file_system, store) = create_store([1]);
    let expected = read_records(&store);
    let used_bytes = file_system.count_used_bytes();
    file_system.set_capacity(Some(used_bytes + 50));

    let error = store.checkpoints().put(Height(2), &build_value(2, 100)).unwrap_err();
    let path = "/checkpoints/0000000000.log".into();
    let (kind, message) = (ErrorKind::StorageFull, "no storage space".into());
    assert_eq!(error, StoreError::Io { operation: "write", path, kind, message });

    file_system.set_capacity(None);
    let poisoned = Err(StoreError::Poisoned { cause: Box::new(error) });
    assert_eq!(store.checkpoints().put(Height(3), &vec![3]), poisoned);
    assert_eq!(store.checkpoints().sync(), poisoned);
    assert_eq!(store.votes().write_synced(&[]), poisoned);
    assert_eq!(read_records(&store), expected);
    drop(store);
    assert_eq!(read_records(&open_store(&file_system)), expected);
    assert_eq!(file_system.count_used_bytes(), used_bytes, "the partial record is truncated");
}

#[test]
fn does_not_retry_a_failed_sync() {
    let (file_system, store) = create_store([1]);
    store.checkpoints().put(Height(2), &vec![2]).unwrap();
    file_system.fail_after(Some(0));
    let error = store.checkpoints().sync().unwrap_err();
    assert_eq!(error.to_string(), "cannot sync /checkpoints/0000000000.log: injected failure");
    file_system.fail_after(None);
    assert_eq!(store.checkpoints().sync(), Err(StoreError::Poisoned { cause: Box::new(error) }));
}

#[test]
fn makes_a_record_durable_that_is_only_cached_after_a_failed_sync() {
    let (file_system, store) = create_store([1]);
    store.checkpoints().put(Height(2), &build_value(2, 1500)).unwrap();
    file_system.fail_after(Some(0));
    store.checkpoints().sync().unwrap_err();
    file_system.fail_after(None);
    drop(store);

    let expected = [(1, build_value(1, 16)), (2, build_value(2, 1500))];
    assert_eq!(read_records(&open_store(&file_system)), expected);
    file_system.lose_power(0);
    assert_eq!(read_records(&open_store(&file_system)), expected);
}

fn backfill_key(store: &Store, key: u64) -> usize {
    store.checkpoints().backfill_records([(Height(key), build_value(key, 16))].into()).unwrap()
}

#[test]
fn prunes_backfilled_records_independently_of_concurrent_new_ones() {
    let (file_system, store) = create_store([]);
    for offset in 0..6 {
        store.checkpoints().put(Height(100 + offset), &vec![1]).unwrap();
        assert_eq!(backfill_key(&store, 99 - offset), 1);
    }
    assert_eq!(backfill_key(&store, 100), 0);
    assert_eq!(store.checkpoints().list_gaps(Height(1)..=Height(105)), [Height(1)..=Height(93)]);
    store.checkpoints().prune(|key| key.0 >= 100).unwrap();
    file_system.lose_power(0);
    let expected: Vec<_> = (100..106).map(Height).collect();
    assert_eq!(open_store(&file_system).checkpoints().list_keys(..), expected);
}

#[test]
fn scrubs_in_bounded_steps_and_keeps_the_repaired_record_after_a_restart() {
    let (file_system, store) = create_store([]);
    // The active backfill segment thus has a lower number than the corrupt one.
    backfill_key(&store, 0);
    let log = store.checkpoints();
    (1..400).for_each(|key| log.put(Height(key), &build_value(key, 16)).unwrap());
    log.sync().unwrap();
    let expected = read_records(&store);
    let flip_last_bit = |bytes: &mut Vec<u8>| *bytes.last_mut().unwrap() ^= 1;
    file_system.corrupt_file("checkpoints/0000000075.log", flip_last_bit).unwrap();
    file_system.corrupt_file("checkpoints/0000000003.index", flip_last_bit).unwrap();

    for expected_gaps in [vec![], vec![Height(300)..=Height(300)]] {
        log.scrub_records().unwrap();
        assert_eq!(log.list_gaps(Height(0)..=Height(399)), expected_gaps);
    }
    assert_eq!((store.get_corrupt_record_count(), backfill_key(&store, 300)), (1, 1));
    file_system.lose_power(0);
    assert_eq!(read_records(&open_store(&file_system)), expected);
}

#[test]
fn keeps_the_bytes_behind_a_corrupt_record_header() {
    let (file_system, store) = create_store(0..3);
    drop(store);
    let path = "checkpoints/0000000000.log";
    file_system.corrupt_file(path, |bytes| bytes[17] ^= 1).unwrap();
    let expected = read_files(&file_system, path).concat();
    for _ in 0..2 {
        assert_eq!(read_records(&open_store(&file_system)), []);
        let files = [path, ".corrupt"].map(|suffix| read_files(&file_system, suffix).concat());
        assert_eq!(files.concat(), expected);
    }
}

#[test]
fn compaction_frees_sparse_segments_and_survives_power_loss_at_every_operation() {
    // Key 1 is alone in its segment, while 4 and 5 are half of theirs.
    let is_needed = |key: &Height| [1, 4, 5].contains(&key.0);
    let run_workload = |store: &Store, is_written: &mut bool| {
        let log = store.checkpoints();
        (0..13).try_for_each(|key| log.put(Height(key), &build_value(key, 16)))?;
        log.sync()?;
        *is_written = true;
        log.compact(is_needed)?;
        assert_eq!(log.list_keys(..), [1, 4, 5, 6, 7, 12].map(Height));
        Ok(())
    };
    check_each_power_loss(run_workload, |file_system, is_written, case| {
        let records = read_records(&open_store(file_system));
        let has_record = |key| records.contains(&(key, build_value(key, 16)));
        assert!(!is_written || [1, 4, 5].into_iter().all(has_record), "{case}");
    });
}

#[test]
fn keeps_an_unreadable_segment_and_lists_it_again() {
    for path in ["checkpoints/0000000000.log", "checkpoints/0000000001.log"] {
        let (file_system, store) = create_store(0..7);
        let (log, expected) = (store.checkpoints(), read_records(&store));
        file_system.fail_reads(path, 0..usize::MAX).unwrap();
        log.scrub_records().unwrap();
        assert!(log.list_keys(..).len() <= 4, "{path}");
        assert_eq!(read_records(&store).len(), log.list_keys(..).len(), "{path}");
        assert!(log.has_unreadable_records(Height(3)..=Height(4)), "{path}");
        log.prune(|_| true).unwrap();
        log.compact(|_| true).unwrap();
        file_system.fail_reads(path, 0..0).unwrap();
        log.scrub_records().unwrap();
        assert_eq!(read_records(&store), expected, "{path}");
        assert!(!log.has_unreadable_records(Height(0)..=Height(6)), "{path}");
        file_system.lose_power(0);
        assert_eq!(read_records(&open_store(&file_system)), expected, "{path}");
    }
}

#[test]
fn prunes_an_unreadable_segment_once_its_keys_are_replaced_or_unneeded() {
    for is_replaced in [false, true] {
        let (file_system, store) = create_store(0..7);
        let (log, path) = (store.checkpoints(), "checkpoints/0000000000.log");
        file_system.fail_reads(path, 0..usize::MAX).unwrap();
        log.scrub_records().unwrap();
        (0..4).filter(|_| is_replaced).for_each(|key| assert_eq!(backfill_key(&store, key), 1));
        log.prune(|key| is_replaced || key.0 >= 4).unwrap();
        assert!(file_system.list_files().iter().all(|file| file.0 != path));
        assert_eq!(log.list_corrupt_keys(), []);
    }
}

#[test]
fn serves_a_segment_whose_index_file_is_unreadable() {
    let (file_system, store) = create_store(0..7);
    file_system.fail_reads("checkpoints/0000000000.index", 0..usize::MAX).unwrap();
    let expected = Vec::from_iter((0..7).map(|key| (key, build_value(key, 16))));
    assert_eq!(read_records(&store), expected);
    drop(store);
    assert_eq!(read_records(&open_store(&file_system)), expected);
}

#[test]
fn opens_with_any_unreadable_byte_and_loses_nothing() {
    let (original, store) = create_store(0..7);
    let expected = read_records(&store);
    store.votes().write_synced(&[1]).unwrap();
    for (path, size) in original.list_files() {
        for offset in (0..size as usize).step_by(7) {
            let file_system = original.deep_copy();
            file_system.fail_reads(&path, offset..offset + 1).unwrap();
            let store = open_store(&file_system);
            assert_eq!(store.votes().load(), Ok((path != "votes").then(|| vec![1])));
            store.checkpoints().scrub_records().unwrap();
            store.checkpoints().prune(|_| true).unwrap();
            file_system.fail_reads(&path, 0..0).unwrap();
            store.checkpoints().prune(|_| true).unwrap();
            store.checkpoints().scrub_records().unwrap();
            assert_eq!(read_records(&store), expected, "{path} at {offset}");
        }
    }
}

#[test]
fn reports_data_that_becomes_readable_after_the_opening() {
    for path in ["votes", "checkpoints/0000000001.log"] {
        let (file_system, store) = create_store(0..7);
        store.votes().write_synced(&[1]).unwrap();
        drop(store);
        file_system.fail_reads(path, 0..usize::MAX).unwrap();
        let store = open_store(&file_system);
        assert_eq!(store.poll_recovered_data(), Ok(false), "{path}");
        file_system.fail_reads(path, 0..0).unwrap();
        assert_eq!(store.poll_recovered_data(), Ok(true), "{path}");
        store.votes().write_synced(&[2]).unwrap();
        assert_eq!(store.poll_recovered_data(), Ok(false), "{path}");
        drop(store);
        assert_eq!(open_store(&file_system).poll_recovered_data(), Ok(false), "{path}");
    }
}

#[test]
fn segment_that_is_unreadable_at_the_opening_hides_nothing_once_its_keys_are_unneeded() {
    let (file_system, store) = create_store(10..17);
    drop(store);
    file_system.fail_reads("checkpoints/0000000001.log", 0..usize::MAX).unwrap();
    let store = open_store(&file_system);
    let log = store.checkpoints();
    (13..40).for_each(|key| log.put(Height(key), &build_value(key, 16)).unwrap());
    log.prune(|key| key.0 >= 30).unwrap();
    assert!(log.has_unreadable_records(Height(0)..=Height(9)));
    log.confirm_complete_from(Height(30));
    assert!(!log.has_unreadable_records(Height(0)..=Height(u64::MAX)));

    // A later read error hides only what is retained.
    for (path, _) in file_system.list_files() {
        file_system.fail_reads(&path, 0..usize::MAX).unwrap();
    }
    log.scrub_records().unwrap();
    assert!(!log.has_unreadable_records(Height(0)..=Height(29)));
    assert!(log.has_unreadable_records(Height(0)..=Height(30)));
}

#[test]
fn later_range_of_a_value_reads_no_other_part_of_it() {
    let (file_system, store) = create_store(0..0);
    let (log, value) = (store.checkpoints(), Vec::from_iter((0..=255).cycle().take(4000)));
    log.put(Height(1), &value).unwrap();
    file_system.fail_reads("checkpoints/0000000000.log", 1000..2000).unwrap();
    for (range, expected) in
        [(3000..3500, 3000..3500), (3500..4500, 3500..4000), (4500..5000, 0..0)]
    {
        let actual = log.get_range(&Height(1), range).unwrap().unwrap();
        assert_eq!((actual.value_bytes, &actual.bytes[..]), (4000, &value[expected]));
    }
    assert_eq!(log.get_range(&Height(1), 0..10), Ok(None));
}
