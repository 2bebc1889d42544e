//! Failures of the scratch file, which holds the keys of old records.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use basalt_store::{File, FileSystem, FileSystemLock, MemoryFileSystem, Store};
use basalt_types::Height;

use crate::support::*;

/// Enough runs of keys for several evictions.
const RECORD_COUNT: u64 = 2000;

/// Has its scratch file on a second file system, so that only that file fails.
#[derive(Clone)]
struct SplitFileSystem {
    data: MemoryFileSystem,
    scratch: MemoryFileSystem,
}

impl FileSystem for SplitFileSystem {
    fn lock(&self) -> io::Result<FileSystemLock> {
        self.data.lock()
    }
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.data.open_file(path)
    }
    fn create_file(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.data.create_file(path)
    }
    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.data.remove_file(path)
    }
    fn rename_file(&self, path: &str, new_path: &str) -> io::Result<()> {
        self.data.rename_file(path, new_path)
    }
    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.data.create_directory(path)
    }
    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.data.list_directory(path)
    }
    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.data.sync_directory(path)
    }
    fn describe_path(&self, path: &str) -> String {
        self.data.describe_path(path)
    }
    fn create_scratch_file(&self) -> io::Result<Option<Arc<dyn File>>> {
        self.scratch.create_file("scratch").map(Some)
    }
}

impl SplitFileSystem {
    fn new() -> Self {
        Self { data: MemoryFileSystem::new(), scratch: MemoryFileSystem::new() }
    }

    fn get_scratch_size(&self) -> u64 {
        self.scratch.open_file("scratch").unwrap().get_size().unwrap()
    }
}

/// Stores a record at every second height, and returns all of them.
fn write_records(store: &Store) -> Vec<(u64, Vec<u8>)> {
    let records = Vec::from_iter((0..RECORD_COUNT).map(|index| (2 * index, build_value(index, 8))));
    for (key, value) in &records {
        store.checkpoints().put(Height(*key), value).unwrap();
    }
    store.checkpoints().sync().unwrap();
    records
}

#[test]
fn keeps_every_record_if_the_scratch_file_cannot_grow() {
    let file_system = SplitFileSystem::new();
    let store = open_store(&file_system);
    file_system.scratch.set_capacity(Some(4000));
    let expected = write_records(&store);
    assert_eq!(read_records(&store), expected);

    file_system.scratch.set_capacity(None);
    let full_size = file_system.get_scratch_size();
    drop(store);
    assert_eq!(read_records(&open_store(&file_system)), expected);
    assert!((1..file_system.get_scratch_size()).contains(&full_size), "full_size={full_size}");
}

#[test]
fn prunes_nothing_with_a_corrupt_scratch_file_and_rebuilds_it_at_the_next_start() {
    let file_system = SplitFileSystem::new();
    let store = open_store(&file_system);
    let expected = write_records(&store);
    file_system.scratch.corrupt_file("scratch", |bytes| bytes.fill(0)).unwrap();

    let panic = catch_unwind(AssertUnwindSafe(|| store.checkpoints().prune(|_| true))).unwrap_err();
    let message = panic.downcast_ref::<String>().unwrap();
    assert!(message.ends_with("which a restart rebuilds: checksum mismatch"), "{message}");
    drop(store);
    assert_eq!(read_records(&open_store(&file_system)), expected);
}
