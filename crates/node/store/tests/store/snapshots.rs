//! Snapshots, their downloads, and the recovery of a shard's state.

use basalt_runtime::ShardState;
use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_store::{FileSystem, MemoryFileSystem, Result, Store, StoreError};
use basalt_types::{AccountId, Chunk, Hash, Height, ShardSummary};

use crate::support::*;

/// Six heights of [`SHARD`], each with one transfer.
struct History {
    ledger: TestLedger,
    /// Indexed by height.
    states: Vec<ShardState>,
    chunks: Vec<Chunk>,
}

impl History {
    fn new() -> Self {
        let mut ledger = TestLedger::default();
        let (mut states, mut chunks) = (vec![ledger.states[SHARD.as_index()].clone()], Vec::new());
        for nonce in 0..6 {
            let transfer = ledger.sign_transfer(AccountId(5), AccountId(6), 10, nonce);
            chunks.push(ledger.advance(&[transfer]).swap_remove(SHARD.as_index()).chunk);
            states.push(ledger.states[SHARD.as_index()].clone());
        }
        Self { ledger, states, chunks }
    }

    /// Stores every chunk and the snapshots at heights 0 and 3, updating `synced_height`.
    fn write(&self, store: &Store, synced_height: &mut Option<usize>) -> Result<()> {
        let shard = store.get_shard(SHARD).unwrap();
        shard.snapshots().write(&self.states[0].freeze())?;
        *synced_height = Some(0);
        for (height, chunk) in (1..).zip(&self.chunks) {
            shard.chunks().put(chunk.header.height, chunk)?;
            match height {
                3 => shard.snapshots().write(&self.states[height].freeze())?,
                _ => shard.chunks().sync()?,
            }
            *synced_height = Some(height);
        }
        Ok(())
    }

    fn create_store(&self) -> (MemoryFileSystem, Store) {
        let file_system = MemoryFileSystem::new();
        let store = open_store(&file_system);
        self.write(&store, &mut None).unwrap();
        (file_system, store)
    }

    /// Loads the state, checks that it is a state of this history, and returns its height.
    fn load_height(&self, store: &Store, through: u64) -> Option<usize> {
        let state = store.get_shard(SHARD).unwrap().load_state(self.ledger.spec(), Height(through));
        state.unwrap().map(|state| self.states.iter().position(|item| *item == state).unwrap())
    }
}

#[test]
fn loads_the_state_at_each_height() {
    let history = History::new();
    let (_, store) = history.create_store();
    for through in 0..9 {
        assert_eq!(history.load_height(&store, through), Some(through.min(6) as usize));
    }
    let snapshots = store.get_shard(SHARD).unwrap().snapshots();
    snapshots.remove(Height(0)).unwrap();
    assert_eq!(snapshots.list_complete(), [history.states[3].summary()]);
    assert_eq!(history.load_height(&store, 2), None);
}

#[test]
fn stops_replay_at_a_chunk_that_does_not_execute() {
    let mut history = History::new();
    history.chunks[4].header.state_root = Hash([1; 32]);
    assert_eq!(history.load_height(&history.create_store().1, 6), Some(4));
}

#[test]
fn recovers_the_synced_state_after_power_loss_at_every_operation() {
    let history = History::new();
    check_each_power_loss(
        |store, synced_height| history.write(store, synced_height),
        |file_system, synced_height, context| {
            assert!(history.load_height(&open_store(file_system), 6) >= synced_height, "{context}");
        },
    );
}

#[test]
fn quarantines_a_corrupt_snapshot_and_uses_an_older_one() {
    let history = History::new();
    let path = "shards/1/snapshots/000000000003.snapshot";
    let mut retained_count = 0;
    check_each_corruption(&history.create_store().0, path, |file_system, context| {
        let expected = read_files(file_system, path);
        assert_eq!(history.load_height(&open_store(file_system), 6), Some(6), "{context}");
        let files = [path, ".corrupt"].map(|suffix| read_files(file_system, suffix));
        assert_eq!(files.concat(), expected, "{context}");
        retained_count += file_system.list_files().iter().filter(|file| file.0 == path).count();
    });
    assert_eq!(retained_count, 16, "only a flip in the file header leaves the snapshot usable");
}

#[test]
fn resumes_a_download_after_power_loss() {
    let config = TestConfig { accounts_per_shard: 8200, ..TestConfig::default() };
    let state = config.build_state(SHARD);
    let (frozen, summary) = (state.freeze(), state.summary());
    for seed in 0..16 {
        let file_system = MemoryFileSystem::new();
        for (expected_missing, index) in [(vec![0, 1, 2], 1), (vec![0, 2], 0)] {
            let store = open_store(&file_system);
            let snapshots = store.get_shard(SHARD).unwrap().snapshots();
            assert_eq!(snapshots.begin(&summary), Ok(expected_missing));
            snapshots.put_part(Height(0), index, &frozen.encode_part(index).unwrap()).unwrap();
            assert_eq!(snapshots.read_part(Height(0), index), Ok(None));
        }
        file_system.lose_power(seed);

        let store = open_store(&file_system);
        let snapshots = store.get_shard(SHARD).unwrap().snapshots();
        for index in snapshots.begin(&summary).unwrap() {
            assert_ne!(index, 1, "resuming synced the first part, seed={seed}");
            snapshots.put_part(Height(0), index, &frozen.encode_part(index).unwrap()).unwrap();
        }
        snapshots.finish(Height(0)).unwrap();
        file_system.lose_power(seed);
        let actual = open_store(&file_system).get_shard(SHARD).unwrap().load_snapshot(summary);
        assert_eq!(actual.unwrap().as_ref(), Some(&state), "seed={seed}");
    }
}

#[test]
fn discards_another_download_and_refuses_an_incomplete_one() {
    let (history, file_system) = (History::new(), MemoryFileSystem::new());
    let store = open_store(&file_system);
    let snapshots = store.get_shard(SHARD).unwrap().snapshots();
    let conflicting = ShardSummary { state_root: Hash([1; 32]), ..history.states[2].summary() };
    for summary in [history.states[1].summary(), conflicting] {
        snapshots.begin(&summary).unwrap();
        snapshots.put_part(summary.last_chunk.height, 0, b"part").unwrap();
    }

    assert_eq!(snapshots.begin(&history.states[2].summary()), Ok(vec![0]));
    assert_eq!(file_system.list_files().len(), 2, "the chain id and one download");
    let (path, height) = ("/shards/1/snapshots".into(), Height(1));
    assert_eq!(snapshots.finish(height), Err(StoreError::UnknownDownload { path, height }));
    let path = "/shards/1/snapshots/000000000002.download".into();
    let expected = StoreError::IncompleteDownload { path, missing_part_count: 1 };
    assert_eq!(snapshots.finish(Height(2)), Err(expected));
}

#[test]
fn reads_more_snapshots_than_it_keeps_open() {
    let (history, file_system) = (History::new(), MemoryFileSystem::new());
    let store = open_store(&file_system);
    for state in &history.states {
        store.get_shard(SHARD).unwrap().snapshots().write(&state.freeze()).unwrap();
    }
    for height in 0..=6 {
        assert_eq!(history.load_height(&store, height), Some(height as usize));
    }
    // Only an open file stays readable after its removal.
    for (path, _) in file_system.list_files() {
        file_system.remove_file(&path).unwrap();
    }
    let snapshots = store.get_shard(SHARD).unwrap().snapshots();
    let is_open = |&height: &u64| snapshots.read_part(Height(height), 0).unwrap().is_some();
    assert!((0..=6).filter(is_open).eq(3..=6));
}

#[test]
fn reports_no_corruption_when_a_snapshot_is_removed_during_a_load() {
    let history = History::new();
    let (_, store) = history.create_store();
    let snapshots = store.get_shard(SHARD).unwrap().snapshots();
    std::thread::scope(|scope| {
        let loader = scope.spawn(|| {
            (0..5000).for_each(|_| assert_eq!(history.load_height(&store, 3), Some(3)));
        });
        while !loader.is_finished() {
            snapshots.write(&history.states[3].freeze()).unwrap();
            snapshots.remove(Height(3)).unwrap();
        }
    });
    assert_eq!(store.get_corrupt_record_count(), 0);
}

#[test]
fn keeps_an_unreadable_snapshot_and_lists_it_again() {
    let (history, path) = (History::new(), "shards/1/snapshots/000000000000.snapshot");
    for is_restarted in [false, true] {
        let (file_system, mut store) = history.create_store();
        file_system.fail_reads(path, 0..usize::MAX).unwrap();
        if is_restarted {
            drop(store);
            store = open_store(&file_system);
        }
        let stored = store.get_shard(SHARD).unwrap();
        (0..4).for_each(|_| stored.scrub_records().unwrap());
        assert_eq!(stored.snapshots().list_heights(), [Height(3)]);
        assert_eq!(stored.snapshots().list_suspended_heights(), [Height(0)]);
        file_system.fail_reads(path, 0..0).unwrap();
        stored.scrub_records().unwrap();
        assert_eq!(history.load_height(&store, 2), Some(2));
        assert_eq!(read_files(&file_system, ".corrupt").len(), 0);
    }
}

#[test]
fn loads_the_state_from_an_older_snapshot_if_the_newest_is_unreadable() {
    let history = History::new();
    let (file_system, store) = history.create_store();
    file_system.fail_reads("shards/1/snapshots/000000000003.snapshot", 0..usize::MAX).unwrap();
    assert_eq!(history.load_height(&store, 6), Some(6));
}

#[test]
fn lists_deleted_chunks_and_their_states_as_missing() {
    let history = History::new();
    let (_, store) = history.create_store();
    let (stored, heights) = (store.get_shard(SHARD).unwrap(), Height(1)..=Height(6));
    stored.snapshots().write(&history.states[5].freeze()).unwrap();
    let find_gaps = || stored.find_chunk_gaps(heights.clone()).unwrap().unwrap();
    assert_eq!(find_gaps(), []);
    assert_eq!(stored.list_state_gaps(heights.clone(), &[]), []);

    stored.chunks().prune(|height| height.0 > 4).unwrap();
    assert_eq!(find_gaps(), [Height(1)..=Height(4)]);
    let expected = [Height(1)..=Height(2), Height(4)..=Height(4)];
    assert_eq!(stored.list_state_gaps(heights.clone(), &find_gaps()), expected);
    stored.chunks().clear().unwrap();
    assert_eq!(find_gaps(), std::slice::from_ref(&heights));
}
