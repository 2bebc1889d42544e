//! Setup shared by the store tests.

use std::sync::Arc;

use basalt_store::{FileSystem, MemoryFileSystem, Result, Store, StoreOptions};
use basalt_types::{Hash, Height, ShardId};

pub const CHAIN_ID: Hash = Hash([7; 32]);
pub const SHARD: ShardId = ShardId(1);
pub const OPTIONS: StoreOptions = StoreOptions {
    history_segment_bytes: 2000,
    endorsed_segment_bytes: 2000,
    checkpoint_segment_bytes: 2000,
    max_segment_records: 4,
};

pub fn try_open_store(file_system: &(impl FileSystem + Clone + 'static)) -> Result<Store> {
    Store::open(Arc::new(file_system.clone()), &CHAIN_ID, &[SHARD], OPTIONS)
}

pub fn open_store(file_system: &(impl FileSystem + Clone + 'static)) -> Store {
    try_open_store(file_system).unwrap()
}

/// Returns `byte_count` bytes that differ at every offset for different small values of `seed`.
pub fn build_value(seed: u64, byte_count: usize) -> Vec<u8> {
    (0..byte_count as u64).map(|index| ((seed + 7 * index) % 251) as u8).collect()
}

/// Returns every readable record of the checkpoint log.
pub fn read_records(store: &Store) -> Vec<(u64, Vec<u8>)> {
    let log = store.checkpoints();
    let read_record = |key: Height| Some((key.0, log.get(&key).unwrap()?));
    log.list_keys(..).into_iter().filter_map(read_record).collect()
}

/// Calls `check` with copies of `original` in which the file at `path` has one flipped bit at each
/// offset in turn, and then each smaller size. The second argument describes the corruption.
pub fn check_each_corruption(
    original: &MemoryFileSystem,
    path: &str,
    mut check: impl FnMut(&MemoryFileSystem, &str),
) {
    for offset in 0..original.open_file(path).unwrap().get_size().unwrap() as usize {
        let (flipped, truncated) = (original.deep_copy(), original.deep_copy());
        flipped.corrupt_file(path, |bytes| bytes[offset] ^= 1 << (offset % 8)).unwrap();
        check(&flipped, &format!("{path} flipped at {offset}"));
        truncated.corrupt_file(path, |bytes| bytes.truncate(offset)).unwrap();
        check(&truncated, &format!("{path} truncated at {offset}"));
    }
}

/// Interrupts `run_workload` at each modifying operation in turn, cuts the power with several
/// seeds, and calls `check` with the progress that the workload recorded.
pub fn check_each_power_loss<P: Default>(
    run_workload: impl Fn(&Store, &mut P) -> Result<()>,
    check: impl Fn(&MemoryFileSystem, P, &str),
) {
    for operation_count in 0.. {
        let mut is_complete = false;
        for seed in 24 * operation_count..24 * (operation_count + 1) {
            let (file_system, mut progress) = (MemoryFileSystem::new(), P::default());
            file_system.fail_after(Some(operation_count));
            let store = try_open_store(&file_system);
            is_complete = store.and_then(|store| run_workload(&store, &mut progress)).is_ok();
            file_system.lose_power(seed);
            check(&file_system, progress, &format!("operations={operation_count} seed={seed}"));
        }
        if is_complete {
            return;
        }
    }
}

/// Returns the contents of each file whose path ends with `suffix`.
pub fn read_files(file_system: &MemoryFileSystem, suffix: &str) -> Vec<Vec<u8>> {
    let read_file = |(path, size): (String, u64)| {
        let mut bytes = vec![0; size as usize];
        file_system.open_file(&path).unwrap().read_bytes(0, &mut bytes).unwrap();
        bytes
    };
    let files = file_system.list_files().into_iter();
    files.filter(|(path, _)| path.ends_with(suffix)).map(read_file).collect()
}
