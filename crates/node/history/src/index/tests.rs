use std::{fs, path::PathBuf};

use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_store::{DiskFileSystem, MemoryFileSystem, Store, StoreOptions};
use basalt_types::{AccountId, CurrencyId, Operation, Outcome, Parameters, PaymentId, SecretKey};
use tempfile::TempDir;

use super::*;

/// Two sealed segments and a part of a third.
const LAST_HEIGHT: Height = Height(600);

/// Account 2 sends `height` minor units at each height, with an expiry 7 blocks later.
struct Fixture {
    spec: Arc<ChainSpec>,
    store: Store,
    directory: TempDir,
    ids: Vec<TransactionId>,
}

impl Fixture {
    fn new() -> Self {
        let parameters = Parameters { max_expiry_blocks: 8, ..Parameters::default() };
        let mut ledger =
            TestLedger::new(&TestConfig { shard_count: 2, parameters, ..TestConfig::default() });
        let (spec, options) = (
            ledger.spec().clone(),
            StoreOptions { max_segment_records: 10, ..StoreOptions::default() },
        );
        let store =
            Store::open(Arc::new(MemoryFileSystem::new()), spec.chain_id(), &[ShardId(0)], options)
                .unwrap();
        let mut fixture = Self { spec, store, directory: TempDir::new().unwrap(), ids: Vec::new() };
        for height in 1..=LAST_HEIGHT.0 {
            let transfer = ledger.sign_transfer(AccountId(2), AccountId(3), height, height);
            fixture.ids.push(transfer.signed.transaction.compute_id(fixture.spec.chain_id()));
            fixture.chunks().put(Height(height), &ledger.advance(&[transfer])[0].chunk).unwrap();
        }
        fixture
    }

    fn chunks(&self) -> &RecordLog<Height, Chunk> {
        self.store.get_shard(ShardId(0)).unwrap().chunks()
    }

    fn open_files(&self) -> Arc<dyn FileSystem> {
        Arc::new(DiskFileSystem::new(self.directory.path()))
    }

    fn get_shard_path(&self) -> PathBuf {
        self.directory.path().join("shard-0")
    }

    fn open_index(&self, last_stored_height: Height) -> ShardIndex {
        ShardIndex::open(
            self.spec.clone(),
            ShardId(0),
            self.open_files(),
            last_stored_height,
            INDEX_WINDOW_HEIGHTS,
        )
        .unwrap()
    }

    fn build_index(&self, skipped_heights: &[u64]) -> ShardIndex {
        let index = self.open_index(Height(0));
        for height in (1..=LAST_HEIGHT.0).filter(|height| !skipped_heights.contains(height)) {
            let chunk = self.chunks().get(&Height(height)).unwrap().unwrap();
            index.append_chunk(&chunk, &compute_transaction_hashes(&chunk, self.spec.chain_id()));
            index.seal_full_segment();
        }
        index
    }

    /// Checks that no executed transaction is absent, and returns the heights of the unknown ones.
    fn list_unknown_heights(&self, index: &ShardIndex) -> Vec<u64> {
        let lookups = (1..).zip(index.find_transactions(&self.ids, LAST_HEIGHT));
        let unknown = lookups.filter(|&(height, lookup)| {
            let expected = Execution {
                height: Height(height),
                index: 0,
                outcome: Outcome::Applied,
                destination: Some(Destination::One(ShardId(1))),
            };
            assert!(
                [Lookup::Unknown, Lookup::Executed(expected)].contains(&lookup),
                "height={height} lookup={lookup:?}"
            );
            lookup == Lookup::Unknown
        });
        unknown.map(|(height, _)| height).collect()
    }

    fn assert_rebuilds(&self, index: &ShardIndex) {
        while index.synchronize(self.chunks()).unwrap() {}
        assert_eq!(index.list_covered_ranges(), [Height(1)..=LAST_HEIGHT]);
        assert_eq!(self.list_unknown_heights(index), [0; 0]);
    }
}

fn list_activity(
    index: &ShardIndex,
    leaf_index: u64,
    heights: RangeInclusive<Height>,
) -> Option<Vec<Activity>> {
    let mut activity = Vec::new();
    let is_complete = index.visit_activity(leaf_index, heights, |records| {
        activity.extend_from_slice(records);
        true
    });
    is_complete.then_some(activity)
}

#[test]
fn finds_recent_and_pending_transactions_without_reading_a_file() {
    let fixture = Fixture::new();
    let index = fixture.build_index(&[]);
    let pending_id = TransactionId { expiry_height: Height(520), ..fixture.ids[0] };
    let [old_id, cached_id, open_id] = [100, 511, 599].map(|index| fixture.ids[index]);
    let expected = index.find_transactions(&[pending_id, cached_id, open_id], LAST_HEIGHT);
    assert!(matches!(expected[..], [Lookup::Absent, Lookup::Executed(_), Lookup::Executed(_)]));

    // This evicts the first segment.
    index.synchronize(fixture.chunks()).unwrap();
    let find = |ids: &[_]| index.find_recent_transactions(ids, LAST_HEIGHT);
    assert_eq!(find(&[pending_id, cached_id, open_id]), Some(expected));
    assert_eq!(find(&[open_id, old_id]), None);

    // The window of `pending_id` overlaps the second segment, whose transactions all expire earlier.
    index.segments.write().sealed.evict_below(LAST_HEIGHT);
    assert_eq!(find(&[pending_id]), Some(vec![Lookup::Absent]));
    assert_eq!(find(&[cached_id]), None);
}

#[test]
fn reports_absence_only_for_a_fully_covered_window() {
    let fixture = Fixture::new();
    let index = fixture.build_index(&[300]);
    assert_eq!(fixture.list_unknown_heights(&index), [300]);
    let ids = [299, 300, 308, 309]
        .map(|expiry| TransactionId { expiry_height: Height(expiry), ..fixture.ids[0] });
    let expected = [Lookup::Absent, Lookup::Unknown, Lookup::Unknown, Lookup::Absent];
    assert_eq!(index.find_transactions(&ids, LAST_HEIGHT), expected);
    assert_eq!(list_activity(&index, 1, Height(299)..=Height(301)), None);
    fixture.assert_rebuilds(&index);
    assert_eq!(index.find_transactions(&ids, LAST_HEIGHT), [Lookup::Absent; 4]);
}

#[test]
fn seals_a_full_segment_before_the_next_chunk_arrives() {
    let (fixture, last_height) = (Fixture::new(), MAX_SEGMENT_CHUNKS as u64);
    let later_heights = Vec::from_iter(last_height + 1..=LAST_HEIGHT.0);
    let index = fixture.build_index(&later_heights);
    for index in [index, fixture.open_index(Height(last_height))] {
        assert_eq!(index.list_covered_ranges(), [Height(1)..=Height(last_height)]);
        assert_eq!(fixture.list_unknown_heights(&index), later_heights);
    }
}

#[test]
fn matches_the_whole_id_and_ignores_later_chunks() {
    let fixture = Fixture::new();
    let ids = [fixture.ids[599], TransactionId { from: AccountId(4), ..fixture.ids[590] }];
    assert_eq!(fixture.build_index(&[]).find_transactions(&ids, Height(599)), [Lookup::Absent; 2]);
}

#[test]
fn rebuilds_only_the_open_segment_after_a_restart() {
    let fixture = Fixture::new();
    drop(fixture.build_index(&[]));
    let index = fixture.open_index(LAST_HEIGHT);
    assert_eq!(fixture.list_unknown_heights(&index), Vec::from_iter(513..=600));
    fixture.assert_rebuilds(&index);
    let expected = (2..600).map(|height| Activity {
        height: Height(height),
        currency: CurrencyId(0),
        change: -(height as i64),
    });
    assert_eq!(list_activity(&index, 1, Height(2)..=Height(599)), Some(expected.collect()));
    assert_eq!(list_activity(&index, 2, Height(1)..=LAST_HEIGHT), Some(Vec::new()));
}

#[test]
fn deletes_a_segment_that_is_ahead_of_the_stored_chunks() {
    let fixture = Fixture::new();
    drop(fixture.build_index(&[]));
    for (last_stored_height, first_unknown) in [(512, 513), (511, 257), (600, 257), (255, 1)] {
        let index = fixture.open_index(Height(last_stored_height));
        assert_eq!(fixture.list_unknown_heights(&index), Vec::from_iter(first_unknown..=600));
    }
}

#[test]
fn rebuilds_a_damaged_segment_without_reporting_absence() {
    let fixture = Fixture::new();
    drop(fixture.build_index(&[]));
    let path = fixture.get_shard_path().join("00000000000000000001.index");
    let corruptions: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes[60] ^= 1,
        |bytes| bytes[4000] ^= 1,
        |bytes| bytes[88..].fill(0),
        |bytes| bytes.truncate(1000),
    ];
    for corrupt in corruptions {
        let mut bytes = fs::read(&path).unwrap();
        corrupt(&mut bytes);
        fs::write(&path, bytes).unwrap();
        let index = fixture.open_index(LAST_HEIGHT);
        assert!(fixture.list_unknown_heights(&index).contains(&256));
        fixture.assert_rebuilds(&index);
    }
}

#[test]
fn merges_spans_of_a_long_history_and_repairs_them() {
    let fixture = Fixture::new();
    let build_key = |height: u64| (AccountId(2), PaymentId::new(1000 * height, [7; 10]));
    // One file per chunk is more than opening loads.
    for height in (1..=LAST_HEIGHT.0).map(Height) {
        let mut chunk = fixture.chunks().get(&height).unwrap().unwrap();
        let hashes = compute_transaction_hashes(&chunk, fixture.spec.chain_id());
        chunk.body.transactions[0].transaction.replay_key = build_key(height.0).1.into();
        let mut segment = OpenSegment::new(*fixture.spec.chain_id(), height.saturating_sub(1));
        segment.append_chunk(&chunk, &hashes, fixture.spec.shard_count());
        segment.write_file(&Directory::new(fixture.open_files(), "shard", ShardId(0))).unwrap();
    }
    let index = fixture.open_index(LAST_HEIGHT);
    let unloaded_count = LAST_HEIGHT.0 - LOADED_SEGMENTS_PER_STEP as u64;
    assert_eq!(fixture.list_unknown_heights(&index), Vec::from_iter(1..=unloaded_count));
    let assert_bounded_and_complete = || {
        fixture.assert_rebuilds(&index);
        let segments = index.segments.read();
        assert_eq!(segments.sealed.as_slice().len(), spans::MAX_SPAN_COUNT);
        assert_eq!(segments.unloaded.capacity(), 0);
        assert_eq!(fs::read_dir(fixture.get_shard_path()).unwrap().count(), 600);
        drop(segments);
        let activity = list_activity(&index, 1, Height(2)..=Height(599)).unwrap();
        assert!(activity.iter().map(|record| record.change).eq((2..600).map(|amount| -amount)));
    };
    assert_bounded_and_complete();
    for height in 1..=LAST_HEIGHT.0 {
        let expected = [Some((Height(height), 0))];
        assert_eq!(index.find_payments(&[build_key(height)], LAST_HEIGHT), expected);
    }

    index.directory.remove_file(Height(300)).unwrap();
    assert!(fixture.list_unknown_heights(&index).contains(&300));
    assert_bounded_and_complete();

    fixture.chunks().prune(|height| height.0 > 300).unwrap();
    assert!(!index.synchronize(fixture.chunks()).unwrap());
    let first_height = index.list_covered_ranges()[0].start().0;
    assert!((150..=301).contains(&first_height), "first_height={first_height}");
    assert_eq!(fs::read_dir(fixture.get_shard_path()).unwrap().count() as u64, 601 - first_height);
}

#[test]
fn deletes_segments_whose_chunks_were_pruned() {
    let fixture = Fixture::new();
    let index = fixture.build_index(&[]);
    fixture.chunks().prune(|height| height.0 > 300).unwrap();
    assert!(!index.synchronize(fixture.chunks()).unwrap());
    assert_eq!(fs::read_dir(fixture.get_shard_path()).unwrap().count(), 1);
    assert_eq!(fixture.list_unknown_heights(&index), Vec::from_iter(1..=256));

    fixture.chunks().clear().unwrap();
    assert_eq!(fixture.chunks().get_last_key(), None);
    assert!(!index.synchronize(fixture.chunks()).unwrap());
    assert_eq!(fs::read_dir(fixture.get_shard_path()).unwrap().count(), 0);
}

#[test]
fn finds_payments_in_open_sealed_and_reopened_segments() {
    let fixture = Fixture::new();
    let build_key = |height: u64| (AccountId(2), PaymentId::new(1000 * height, [7; 10]));
    // The first segment has no payment ids, and so no payment table.
    for height in (300..=LAST_HEIGHT.0).map(Height) {
        let mut chunk = fixture.chunks().get(&height).unwrap().unwrap();
        let mut payment = chunk.body.transactions[0].clone();
        payment.transaction.replay_key = build_key(height.0).1.into();
        chunk.body.transactions.push(payment);
        chunk.body.outcomes.push(Outcome::Applied);
        fixture.chunks().put(height, &chunk).unwrap();
    }
    let mut keys = [599, 300, 512, 299, 600].map(build_key).to_vec();
    keys.push((AccountId(4), build_key(300).1));
    let mut expected = [599, 300, 512].map(|height| Some((Height(height), 1))).to_vec();
    expected.extend([None; 3]);
    assert_eq!(fixture.build_index(&[]).find_payments(&keys, Height(599)), expected);

    let index = fixture.open_index(LAST_HEIGHT);
    assert_eq!(index.find_payments(&keys[1..], Height(599)), expected[1..]);
    fixture.assert_rebuilds(&index);
    assert_eq!(index.find_payments(&keys, Height(599)), expected);
}

/// Makes the transaction at `height` the opening of a new account, and returns its leaf index.
fn add_opening(fixture: &Fixture, height: Height) -> u64 {
    let mut chunk = fixture.chunks().get(&height).unwrap().unwrap();
    let public_key = SecretKey::from_seed(&[1; 32]).get_public_key();
    chunk.body.transactions[0].transaction.operation = Operation::OpenAccount { public_key };
    chunk.body.outcomes[0] = Outcome::Opened(AccountId(2000));
    fixture.chunks().put(height, &chunk).unwrap();
    1000
}

#[test]
fn rewrites_outdated_segments_while_they_keep_serving() {
    let fixture = Fixture::new();
    drop(fixture.build_index(&[]));
    let directory = Directory::new(fixture.open_files(), "shard", ShardId(0));
    for first_height in [Height(1), Height(257)] {
        let path = fixture.get_shard_path().join(format!("{:020}.index", first_height.0));
        let (old_bytes, mut bytes) = (fs::read(&path).unwrap(), Vec::new());
        table::append_page(&mut bytes, &[&1_u32.to_le_bytes(), &old_bytes[4..84]].concat());
        bytes.extend(&old_bytes[bytes.len()..]);
        directory.write_file(first_height, &bytes).unwrap();
    }
    // The files lack this account, like those of format version 1.
    let leaf_index = add_opening(&fixture, Height(100));
    let (index, heights) = (fixture.open_index(LAST_HEIGHT), Height(1)..=Height(512));
    assert_eq!(list_activity(&index, leaf_index, heights.clone()), Some(Vec::new()));
    while index.synchronize(fixture.chunks()).unwrap() {
        assert_eq!(index.list_covered_ranges(), [Height(1)..=LAST_HEIGHT]);
    }
    let expected = Activity { height: Height(100), currency: CurrencyId(0), change: 0 };
    assert_eq!(list_activity(&index, leaf_index, heights), Some(vec![expected]));
    assert!(!fixture.open_index(LAST_HEIGHT).synchronize(fixture.chunks()).unwrap());
}

#[test]
fn activity_has_exactly_the_accounts_with_records() {
    for seed in 0..8 {
        let chain = basalt_verify::testing::TestChain::generate(seed, Height(1), 24);
        let (spec, shard_count) = (chain.spec(), chain.spec().shard_count());
        for (chunk, _) in chain.blocks.iter().flat_map(|block| block.chunks.values()) {
            let items = basalt_ledger::ChunkItems::from_chunk(spec, chunk).unwrap();
            let expected = items.iter_accounts().map(|(id, _)| id.get_leaf_index(shard_count));
            let activity = record::derive_activity(chunk, 0, shard_count);
            let mut actual = Vec::from_iter(activity.iter().map(record::Record::key));
            actual.dedup();
            assert_eq!(actual, Vec::from_iter(expected), "seed={seed}");
        }
    }
}
