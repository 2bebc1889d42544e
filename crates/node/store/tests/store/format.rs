//! Byte-exact fixtures of format version 1. Version 2 differs in the file header only, and a change
//! that breaks them needs a new version.

use std::collections::BTreeMap;
use std::path::Path;

use basalt_store::{FileSystem, MemoryFileSystem, StoreError};
use basalt_types::{ChunkPointer, Hash, Height, ShardSummary};

use crate::support::*;

fn build_summary() -> ShardSummary {
    ShardSummary {
        hold_count: 0,
        state_root: Hash([1; 32]),
        account_count: 1,
        last_chunk: ChunkPointer { height: Height(300), hash: Hash([2; 32]) },
        payments: Default::default(),
    }
}

fn write_every_file_type() -> MemoryFileSystem {
    let file_system = MemoryFileSystem::new();
    let store = open_store(&file_system);
    store.votes().write_synced(&[]).unwrap();
    store.votes().write_synced(&build_value(0, 600)).unwrap();
    for key in 126..131 {
        store.checkpoints().put(Height(key), &build_value(key, 8)).unwrap();
    }
    let snapshots = store.get_shard(SHARD).unwrap().snapshots();
    snapshots.begin(&build_summary()).unwrap();
    snapshots.put_part(Height(300), 0, b"part").unwrap();
    snapshots.finish(Height(300)).unwrap();
    file_system
}

fn read_fixture(path: &str) -> Vec<u8> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1");
    std::fs::read(directory.join(path.replace('/', "-") + ".bin")).unwrap()
}

fn read_files(file_system: &MemoryFileSystem) -> BTreeMap<String, Vec<u8>> {
    let read_file = |(path, size): (String, u64)| {
        let mut bytes = vec![0; size as usize];
        file_system.open_file(&path).unwrap().read_bytes(0, &mut bytes).unwrap();
        (path, bytes)
    };
    file_system.list_files().into_iter().map(read_file).collect()
}

fn set_version(bytes: &mut [u8], version: u8) {
    bytes[8] = version;
    let checksum = crc32fast::hash(&bytes[..12]);
    bytes[12..16].copy_from_slice(&checksum.to_le_bytes());
}

fn load_version_1_store() -> MemoryFileSystem {
    let file_system = write_every_file_type();
    for (path, _) in file_system.list_files() {
        file_system.corrupt_file(&path, |bytes| *bytes = read_fixture(&path)).unwrap();
    }
    file_system
}

#[test]
fn writes_the_bytes_of_the_fixtures() {
    let file_system = write_every_file_type();
    assert_eq!(file_system.list_files().len(), 6);
    for (path, actual) in read_files(&file_system) {
        let mut expected = read_fixture(&path);
        set_version(&mut expected, if path == "chain-id" { 5 } else { 2 });
        assert_eq!(actual, expected, "{path}");
    }
}

#[test]
fn reads_a_version_1_store_and_raises_its_version() {
    let file_system = load_version_1_store();
    let store = open_store(&file_system);
    assert_eq!(store.votes().load().unwrap(), Some(build_value(0, 600)));
    for key in 126..131 {
        assert_eq!(store.checkpoints().get(&Height(key)).unwrap(), Some(build_value(key, 8)));
    }
    let mut expected = read_fixture("chain-id");
    set_version(&mut expected, 5);
    assert_eq!(read_files(&file_system)["chain-id"], expected);
    assert_eq!(read_files(&file_system).len(), 6);
}

#[test]
fn refuses_a_newer_format_version_in_any_file_before_changing_one() {
    // Opening would raise the version, and truncate this torn tail.
    let original = load_version_1_store();
    original.corrupt_file("checkpoints/0000000001.log", |bytes| bytes.push(1)).unwrap();
    let unknown_file = original.create_file("shards/unknown-type").unwrap();
    unknown_file.write_bytes(0, &[b"BSLTNEWT".as_slice(), &[0; 8]].concat()).unwrap();
    for (path, _) in original.list_files() {
        let file_system = original.deep_copy();
        file_system.corrupt_file(&path, |bytes| set_version(bytes, 6)).unwrap();
        let path = format!("/{path}");
        let expected = StoreError::UnsupportedVersion { path, version: 6, supported_version: 5 };
        let expected_files = read_files(&file_system);
        assert_eq!(try_open_store(&file_system).err(), Some(expected));
        assert_eq!(read_files(&file_system), expected_files);
    }
}
