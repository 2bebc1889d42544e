//! Times synced writes against a bare append, and opening a log with up to a day of history.
//!
//! Run `cargo bench -p basalt-store`. It writes 2.3 GB to the temporary directory.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::{Hash, Height};

const BLOCK_BYTES: usize = 26_000;
const WRITE_COUNT: u64 = 400;

/// The checkpoint log holds plain bytes, so it stands in for the log with `segment_bytes`.
fn open_store(directory: &Path, segment_bytes: u32) -> Store {
    let options = StoreOptions { checkpoint_segment_bytes: segment_bytes, ..Default::default() };
    Store::open(Arc::new(DiskFileSystem::new(directory)), &Hash::default(), &[], options).unwrap()
}

fn measure_operation(name: &str, run_count: u64, mut run_operation: impl FnMut(u64)) {
    let measure_run = |index| {
        let started_at = Instant::now();
        run_operation(index);
        started_at.elapsed()
    };
    let mut durations: Vec<_> = (0..run_count).map(measure_run).collect();
    durations.sort();
    let [p50, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    println!("{name:40} p50 {p50:>10.2?}  p99 {p99:>10.2?}");
}

fn main() {
    let defaults = StoreOptions::default();
    for byte_count in [200, BLOCK_BYTES, 200_000] {
        let (directory, value) = (tempfile::tempdir().unwrap(), vec![1; byte_count]);
        let store = open_store(directory.path(), defaults.endorsed_segment_bytes);
        let mut file = std::fs::File::create(directory.path().join("bare")).unwrap();
        measure_operation(&format!("bare append and sync, {byte_count} B"), WRITE_COUNT, |_| {
            file.write_all(&value).and_then(|()| file.sync_data()).unwrap();
        });
        measure_operation(&format!("log put and sync, {byte_count} B"), WRITE_COUNT, |index| {
            store.checkpoints().put(Height(index), &value).unwrap();
            store.checkpoints().sync().unwrap();
        });
        measure_operation(&format!("vote record, {byte_count} B"), WRITE_COUNT, |_| {
            store.votes().write_synced(&value).unwrap();
        });
    }
    for record_count in [100, 86_400] {
        let (directory, value) = (tempfile::tempdir().unwrap(), vec![1; BLOCK_BYTES]);
        let open_history = || open_store(directory.path(), defaults.history_segment_bytes);
        let store = open_history();
        (0..record_count).for_each(|index| store.checkpoints().put(Height(index), &value).unwrap());
        measure_operation(&format!("get, {record_count} records"), 1000, |index| {
            store.checkpoints().get(&Height(index * 7919 % record_count)).unwrap().unwrap();
        });
        measure_operation(&format!("prune nothing, {record_count} records"), 10, |_| {
            store.checkpoints().prune(|_| true).unwrap();
        });
        drop(store);
        measure_operation(&format!("open, {record_count} records"), 5, |_| drop(open_history()));
        measure_operation(&format!("open without indexes, {record_count} records"), 3, |_| {
            let entries = directory.path().join("checkpoints").read_dir().unwrap();
            let paths = entries.map(|entry| entry.unwrap().path());
            let index_paths = paths.filter(|path| path.extension() == Some("index".as_ref()));
            index_paths.for_each(|path| std::fs::remove_file(path).unwrap());
            drop(open_history());
        });
    }
}
