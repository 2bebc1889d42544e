//! The store on real files.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use basalt_store::{DiskFileSystem, Store, StoreError};
use basalt_types::{Hash, Height};
use tempfile::tempdir;

use crate::support::*;

#[test]
fn refuses_a_second_opener_and_another_chain() {
    let directory = tempdir().unwrap();
    let root = directory.path().join("home/data");
    let (file_system, path) = (DiskFileSystem::new(&root), format!("{}/", root.display()));
    let store = open_store(&file_system);
    assert_eq!(try_open_store(&file_system).err(), Some(StoreError::Locked { path: path.clone() }));
    store.votes().write_synced(b"vote").unwrap();
    store.checkpoints().put(Height(1), &vec![1]).unwrap();
    drop(store);

    let expected = Hash([8; 32]);
    let open_other_chain = || Store::open(Arc::new(file_system.clone()), &expected, &[], OPTIONS);
    let error = StoreError::WrongChain { path, actual: CHAIN_ID, expected };
    assert_eq!(open_other_chain().err(), Some(error));

    fs::remove_file(root.join("chain-id")).unwrap();
    let store = open_other_chain().unwrap();
    assert_eq!((store.votes().load(), read_records(&store)), (Ok(None), vec![]));
}

#[test]
fn recovers_from_a_torn_tail_a_flipped_bit_and_a_deleted_segment() {
    let directory = tempdir().unwrap();
    let file_system = DiskFileSystem::new(directory.path());
    let store = open_store(&file_system);
    for key in 0..11 {
        store.checkpoints().put(Height(key), &build_value(key, 100)).unwrap();
        store.votes().write_synced(&build_value(key, 2000 * key as usize)).unwrap();
    }
    drop(store);

    let build_path = |segment| directory.path().join(format!("checkpoints/{segment:010}.log"));
    let mut bytes = fs::read(build_path(0)).unwrap();
    bytes[60] ^= 1;
    fs::write(build_path(0), bytes).unwrap();
    fs::remove_file(build_path(1)).unwrap();
    let bytes = fs::read(build_path(2)).unwrap();
    fs::write(build_path(2), &bytes[..bytes.len() - 1]).unwrap();

    let store = open_store(&file_system);
    assert_eq!(read_records(&store), [1, 2, 3, 8, 9].map(|key| (key, build_value(key, 100))));
    assert_eq!(store.votes().load(), Ok(Some(build_value(10, 20_000))));
}

#[test]
fn names_the_file_of_a_failed_write() {
    let directory = tempdir().unwrap();
    let store = open_store(&DiskFileSystem::new(directory.path()));
    fs::remove_dir(directory.path().join("checkpoints")).unwrap();

    let error = store.checkpoints().put(Height(1), &vec![1]).unwrap_err();
    let path = directory.path().join("checkpoints/0000000000.log");
    assert!(error.to_string().starts_with(&format!("cannot create {}: ", path.display())));
    assert_eq!(store.votes().write_synced(&[]), Err(StoreError::Poisoned { cause: error.into() }));
}

#[test]
fn serves_reads_during_concurrent_puts_and_prunes() {
    const LAST_KEY: u64 = 200;
    let directory = tempdir().unwrap();
    let store = open_store(&DiskFileSystem::new(directory.path()));
    let (log, written_key) = (store.checkpoints(), AtomicU64::new(0));
    log.put(Height(0), &vec![0]).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while let key @ ..LAST_KEY = written_key.load(Ordering::SeqCst) {
                log.prune(|height| height.0 == 0 || height.0 >= key).unwrap();
            }
        });
        scope.spawn(|| {
            while written_key.load(Ordering::SeqCst) < LAST_KEY {
                assert_eq!(log.get(&Height(0)), Ok(Some(vec![0])));
            }
        });
        for key in 1..=LAST_KEY {
            log.put(Height(key), &build_value(key, 100)).unwrap();
            log.put(Height(0), &vec![0]).unwrap();
            written_key.store(key, Ordering::SeqCst);
        }
    });
    assert_eq!(log.get(&Height(LAST_KEY)), Ok(Some(build_value(LAST_KEY, 100))));
}

#[test]
fn reads_beside_a_writer_without_repairing_when_read_only() {
    let directory = tempdir().unwrap();
    let writer = open_store(&DiskFileSystem::new(directory.path()));
    (0..6).for_each(|key| writer.checkpoints().put(Height(key), &vec![1]).unwrap());
    let index_path = directory.path().join("checkpoints/0000000000.index");
    let segment_path = directory.path().join("checkpoints/0000000001.log");
    let torn_segment = [fs::read(&segment_path).unwrap(), vec![9; 5]].concat();
    fs::write(&segment_path, &torn_segment).unwrap();
    fs::remove_file(&index_path).unwrap();

    let reader = open_store(&DiskFileSystem::new_read_only(directory.path()));
    assert_eq!(read_records(&reader), read_records(&writer));
    let expected = StoreError::ReadOnly { path: segment_path.display().to_string() };
    assert_eq!(reader.checkpoints().put(Height(9), &vec![1]), Err(expected));
    assert_eq!((fs::read(segment_path).unwrap(), index_path.exists()), (torn_segment, false));
}
