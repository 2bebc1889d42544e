//! Byte-exact fixtures of format version 1. A change that breaks them needs a new version.

use std::path::Path;

use basalt_store::{FileSystem, MemoryFileSystem, StoreError};
use basalt_types::{ChunkPointer, Hash, Height, ShardSummary};

use crate::support::*;

fn build_summary() -> ShardSummary {
    ShardSummary {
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

#[test]
fn writes_the_bytes_of_the_fixtures() {
    let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1");
    let file_system = write_every_file_type();
    assert_eq!(file_system.list_files().len(), 6);
    for (path, size) in file_system.list_files() {
        let mut actual = vec![0; size as usize];
        file_system.open_file(&path).unwrap().read_bytes(0, &mut actual).unwrap();
        let fixture_path = fixture_directory.join(path.replace('/', "-") + ".bin");
        assert_eq!(actual, std::fs::read(fixture_path).unwrap(), "{path}");
    }
}

#[test]
fn refuses_a_newer_format_version_in_any_file() {
    let original = write_every_file_type();
    for (path, _) in original.list_files() {
        let file_system = original.deep_copy();
        let set_version = |bytes: &mut Vec<u8>| {
            bytes[8] = 2;
            let checksum = crc32fast::hash(&bytes[..12]);
            bytes[12..16].copy_from_slice(&checksum.to_le_bytes());
        };
        file_system.corrupt_file(&path, set_version).unwrap();
        let path = format!("/{path}");
        let expected = StoreError::UnsupportedVersion { path, version: 2, supported_version: 1 };
        assert_eq!(try_open_store(&file_system).err(), Some(expected));
    }
}
