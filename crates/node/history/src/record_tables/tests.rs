use std::fs;

use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_store::{DiskFileSystem, MemoryFileSystem, Store, StoreOptions};
use basalt_types::{CreditDetails, ProtocolVersion};
use basalt_verify::build_record_evidence;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use super::*;

const SHARD: ShardId = ShardId(0);
const ACCOUNT_COUNT: u64 = 300;

struct Fixture {
    ledger: TestLedger,
    store: Store,
    directory: TempDir,
    rng: StdRng,
    nonce: u64,
}

impl Fixture {
    fn new() -> Self {
        let config = TestConfig { shard_count: 3, accounts_per_shard: 100, ..<_>::default() };
        let ledger = TestLedger::from_version(&config, ProtocolVersion::V5);
        let options = StoreOptions { max_segment_records: 10, ..StoreOptions::default() };
        let file_system = Arc::new(MemoryFileSystem::new());
        let store = Store::open(file_system, ledger.spec().chain_id(), &[SHARD], options).unwrap();
        let directory = TempDir::new().unwrap();
        Self { ledger, store, directory, rng: StdRng::seed_from_u64(1), nonce: 0 }
    }

    fn get_store(&self) -> &ShardStore {
        self.store.get_shard(SHARD).unwrap()
    }

    /// Stores a chunk with random transfers. Account 30 sends half of them.
    fn add_chunk(&mut self, transfer_count: usize) {
        let transfers = Vec::from_iter((0..transfer_count).map(|index| {
            let from = if index % 2 == 0 { self.rng.random_range(0..ACCOUNT_COUNT) } else { 30 };
            let to = (from + self.rng.random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT;
            self.nonce += 1;
            self.ledger.sign_transfer(AccountId(from), AccountId(to), 1, self.nonce)
        }));
        let (built, mut batches) =
            (self.ledger.build_all_chunks(&transfers), self.ledger.batches.clone());
        let emitted = self.ledger.list_batches(&built);
        batches.extend(emitted.into_iter().map(|batch| (batch.batch().id, batch)));
        let chunk = self.ledger.include_chunks(&built).swap_remove(0);
        let incoming = chunk.body.incoming.iter();
        let batches = incoming.map(|batch| batches[&batch.id].delivery().transfers.clone());
        let (details, store) = (CreditDetails { batches: batches.collect() }, self.get_store());
        store.chunks().put(chunk.header.height, &chunk).unwrap();
        store.credit_details().put(chunk.header.height, &details).unwrap();
    }

    fn open_tables(&self, last_stored_height: u64) -> RecordTables {
        let file_system = Arc::new(DiskFileSystem::new(self.directory.path()));
        RecordTables::open(
            self.ledger.spec().clone(),
            SHARD,
            file_system,
            Height(last_stored_height),
        )
        .unwrap()
    }

    fn synchronize(&self, tables: &RecordTables) {
        while tables.synchronize(self.get_store()).unwrap() {}
    }

    fn get_path(&self, first_height: u64) -> std::path::PathBuf {
        self.directory.path().join(format!("records-0/{first_height:020}.index"))
    }

    /// Compares each lookup with the chunk's result, and returns the number that found no table.
    fn count_misses(&self, tables: &RecordTables, height: Height) -> usize {
        let (spec, store) = (self.ledger.spec(), self.get_store());
        let chunk = store.chunks().get(&height).unwrap().unwrap();
        let details = store.credit_details().get(&height).unwrap();
        let records = derive_records(spec, &chunk).unwrap();
        let cases = (0..=ACCOUNT_COUNT).step_by(3).flat_map(|id| [(id, true), (id, false)]);
        let misses = cases.filter(|&(id, needs_details)| {
            let details = details.as_ref().filter(|_| needs_details);
            let expected = RecordLookup {
                execution_height: chunk.header.get_execution_height(),
                evidence: build_record_evidence(spec, &chunk, &records, details, AccountId(id)),
            };
            let actual = tables.find_record(height, AccountId(id), |_| needs_details);
            actual.inspect(|actual| assert_eq!(*actual, expected, "height={height}")).is_none()
        });
        misses.count()
    }
}

#[test]
fn tables_yield_the_evidence_of_their_chunks_at_any_page_size() {
    let mut fixture = Fixture::new();
    for transfer_count in (2..150).step_by(7).chain([1200, 2]) {
        fixture.add_chunk(transfer_count);
    }
    let tables = fixture.open_tables(0);
    fixture.synchronize(&tables);
    for height in fixture.get_store().chunks().list_keys(..) {
        assert_eq!(fixture.count_misses(&tables, height), 0, "height={height}");
    }
}

#[test]
fn a_damaged_file_yields_no_wrong_record_and_is_rebuilt() {
    let mut fixture = Fixture::new();
    fixture.add_chunk(60);
    fixture.add_chunk(60);
    let tables = fixture.open_tables(0);
    fixture.synchronize(&tables);
    let intact = fs::read(fixture.get_path(0)).unwrap();
    let count_misses =
        || fixture.count_misses(&tables, Height(1)) + fixture.count_misses(&tables, Height(2));
    let offsets = (SLOT_BYTES..3 * SLOT_BYTES).step_by(9);
    for offset in offsets.chain((HEADER_BYTES..intact.len()).step_by(211)) {
        let mut altered = intact.clone();
        altered[offset] ^= 1;
        for bytes in [&altered, &intact[..offset]] {
            fs::write(fixture.get_path(0), bytes).unwrap();
            assert!(count_misses() > 0, "offset={offset}");
            fixture.synchronize(&tables);
            assert_eq!(count_misses(), 0, "offset={offset}");
        }
    }
}

#[test]
fn tables_follow_restarts_late_details_and_pruning() {
    let mut fixture = Fixture::new();
    (0..600).for_each(|_| fixture.add_chunk(2));
    let has_table = |tables: &RecordTables, height| {
        tables.find_record(Height(height), AccountId(30), |_| false).is_some()
    };
    let store = fixture.get_store();
    let late_details = store.credit_details().get(&Height(5)).unwrap().unwrap();
    store.credit_details().prune(|height| height.0 > 10).unwrap();
    let tables = fixture.open_tables(0);
    fixture.synchronize(&tables);
    assert_eq!([5, 11, 600].map(|height| has_table(&tables, height)), [false, true, true]);
    store.credit_details().put(Height(5), &late_details).unwrap();
    fixture.synchronize(&tables);
    assert_eq!(fixture.count_misses(&tables, Height(5)), 0);

    // A recovery may have replaced the chunks above the last stored one.
    let (tables, first_file) = (fixture.open_tables(300), fs::read(fixture.get_path(0)).unwrap());
    assert_eq!([255, 301, 600].map(|height| has_table(&tables, height)), [true, false, false]);
    fixture.synchronize(&tables);
    assert!((11..=600).all(|height| has_table(&tables, height)));
    assert_eq!(fs::read(fixture.get_path(0)).unwrap(), first_file);

    store.chunks().prune(|height| height.0 > 300).unwrap();
    fixture.synchronize(&tables);
    assert_eq!([0, 256].map(|height| fixture.get_path(height).exists()), [false, true]);
}
