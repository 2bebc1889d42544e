//! The payment set on disk: shared pages, downloads, corruption and power loss.

use basalt_runtime::testing::{TestConfig, TestLedger, build_transfer};
use basalt_runtime::{PaymentSetError, ShardState, count_snapshot_parts};
use basalt_store::{MemoryFileSystem, SnapshotStore, Store};
use basalt_types::{AccountId, Height, Parameters, PaymentId};

use crate::support::*;

const SENDER: AccountId = AccountId(5);
const FIRST_PAGE_FILE: &str = "shards/1/snapshots/000000000000.pages";

struct Payer {
    ledger: TestLedger,
    ids: Vec<PaymentId>,
}

impl Payer {
    fn new() -> Self {
        let parameters = Parameters {
            payment_id_window_ms: Some(60_000),
            max_expiry_blocks: 4,
            ..Parameters::default()
        };
        Self {
            ledger: TestLedger::new(&TestConfig { parameters, ..TestConfig::default() }),
            ids: Vec::new(),
        }
    }

    /// Executes one id for each of `creation_times`, and returns the state once they are packed.
    fn pay_ids(&mut self, creation_times: impl Iterator<Item = u64>) -> ShardState {
        let payments = Vec::from_iter(creation_times.map(|created_ms| {
            let id =
                PaymentId((u128::from(created_ms) << 80 | self.ids.len() as u128).to_be_bytes());
            self.ledger.sign_payment(
                SENDER,
                *self.ids.push_mut(id),
                build_transfer(AccountId(9), 1),
            )
        }));
        self.ledger.advance(&payments);
        (0..16).for_each(|_| drop(self.ledger.advance(&[])));
        self.ledger.states[SHARD.as_index()].clone()
    }

    fn count_records(&self, state: &ShardState) -> Result<usize, PaymentSetError> {
        let records = self.ids.iter().map(|&id| state.payments().find_record(SENDER, id));
        records.map(|record| Ok(usize::from(record?.is_some()))).sum()
    }

    fn load_state(&self, store: &Store) -> Option<ShardState> {
        store.get_shard(SHARD).unwrap().load_state(self.ledger.spec(), Height(1000)).unwrap()
    }
}

fn get_snapshots(store: &Store) -> &SnapshotStore {
    store.get_shard(SHARD).unwrap().snapshots()
}

fn download_snapshot(source: &Store, target: &Store) {
    let (source, target) = (get_snapshots(source), get_snapshots(target));
    let summary = source.iter_descending().next().unwrap();
    let height = summary.last_chunk.height;
    for index in target.begin(&summary).unwrap() {
        target.put_part(height, index, &source.read_part(height, index).unwrap().unwrap()).unwrap();
    }
    target.finish(height).unwrap();
}

/// Returns a store with a downloaded snapshot at height 17 that has `record_count` records.
fn create_downloaded_store(record_count: u64) -> (Payer, MemoryFileSystem, Store) {
    let (mut payer, file_system) = (Payer::new(), MemoryFileSystem::new());
    let (source, target) = (open_store(&MemoryFileSystem::new()), open_store(&file_system));
    get_snapshots(&source).write(&payer.pay_ids(0..record_count).freeze()).unwrap();
    download_snapshot(&source, &target);
    (payer, file_system, target)
}

fn list_page_file_sizes(file_system: &MemoryFileSystem) -> Vec<u64> {
    let files = file_system.list_files().into_iter();
    files.filter_map(|(path, size)| path.ends_with(".pages").then_some(size)).collect()
}

#[test]
fn writes_a_record_once_and_deletes_its_file_after_pruning() {
    let (mut payer, file_system) = (Payer::new(), MemoryFileSystem::new());
    let store = open_store(&file_system);
    let snapshots = get_snapshots(&store);
    snapshots.write(&payer.pay_ids((0..15_000).step_by(3)).freeze()).unwrap();
    // These ids touch every page, and add less than an eighth to each. Pruning rewrites one page.
    snapshots.write(&payer.pay_ids((0..15_000).step_by(150)).freeze()).unwrap();
    let sizes = list_page_file_sizes(&file_system);
    assert!(sizes[0] < 5000 * 64 && sizes[1] < 256 * 64, "{sizes:?}");
    assert_eq!(payer.count_records(&payer.load_state(&store).unwrap()), Ok(5100));

    (0..5).for_each(|_| drop(payer.pay_ids(0..0)));
    snapshots.remove(Height(17)).unwrap();
    assert_eq!(list_page_file_sizes(&file_system), sizes);
    snapshots.remove(Height(34)).unwrap();
    assert_eq!(list_page_file_sizes(&file_system), [0; 0]);
}

#[test]
fn skipped_snapshots_leave_half_of_the_free_space_and_a_writable_store() {
    for free_bytes in [0, 200, 30_000, 200_000] {
        let (mut payer, file_system) = (Payer::new(), MemoryFileSystem::new());
        let store = open_store(&file_system);
        let (frozen, used_bytes) =
            (payer.pay_ids(0..5000).freeze(), file_system.count_used_bytes());
        let write_snapshot = || store.get_shard(SHARD).unwrap().write_snapshot(&frozen).unwrap();
        file_system.set_capacity(Some(used_bytes + free_bytes));
        (0..4).for_each(|_| write_snapshot());
        assert_eq!(get_snapshots(&store).list_heights(), []);
        // The budget does not count the headers of records.
        assert!(file_system.count_used_bytes() - used_bytes <= free_bytes * 51 / 100);
        assert!(file_system.list_files().iter().all(|(path, _)| !path.ends_with(".temporary")));

        file_system.set_capacity(Some(used_bytes + 1_000_000));
        write_snapshot();
        assert_eq!(payer.count_records(&payer.load_state(&store).unwrap()), Ok(5000));
    }
}

#[test]
fn reopens_and_deletes_files_that_have_left_memory() {
    let (mut payer, file_system) = (Payer::new(), MemoryFileSystem::new());
    get_snapshots(&open_store(&file_system)).write(&payer.pay_ids(0..10).freeze()).unwrap();
    // The state of the payer keeps the first store locked.
    let file_system = file_system.deep_copy();
    let store = open_store(&file_system);
    assert_eq!(payer.count_records(&payer.load_state(&store).unwrap()), Ok(10));
    get_snapshots(&store).remove(Height(1)).unwrap();
    assert_eq!(list_page_file_sizes(&file_system).len(), 1);
    get_snapshots(&store).remove(Height(17)).unwrap();
    assert_eq!(list_page_file_sizes(&file_system), [0; 0]);
}

#[test]
fn keeps_the_pages_of_a_state_whose_snapshot_is_deleted() {
    let (mut payer, store) = (Payer::new(), open_store(&MemoryFileSystem::new()));
    let state = payer.pay_ids(0..10);
    get_snapshots(&store).write(&state.freeze()).unwrap();
    get_snapshots(&store).remove(Height(17)).unwrap();
    assert_eq!(payer.count_records(&state), Ok(10));
}

#[test]
fn copies_a_stored_set_by_download_and_by_snapshot() {
    let mut payer = Payer::new();
    let file_systems = [(); 3].map(|()| MemoryFileSystem::new());
    let [source, target, copy] = file_systems.each_ref().map(open_store);
    let frozen = payer.pay_ids(0..5000).freeze();
    assert_eq!(count_snapshot_parts(&frozen.summary()), 3);
    get_snapshots(&source).write(&frozen).unwrap();
    download_snapshot(&source, &target);
    assert_eq!(get_snapshots(&source).read_part(Height(17), 3), Ok(None));
    let downloaded = payer.load_state(&target).unwrap();
    assert_eq!(payer.count_records(&downloaded), Ok(5000));
    get_snapshots(&copy).write(&downloaded.freeze()).unwrap();
    assert_eq!(payer.count_records(&payer.load_state(&copy).unwrap()), Ok(5000));
}

#[test]
fn loads_a_downloaded_snapshot_without_writing() {
    for record_count in [1, 257, 4096, 4097, 9000] {
        let (payer, file_system, store) = create_downloaded_store(record_count);
        let expected = file_system.list_files();
        let state = payer.load_state(&store).unwrap();
        let payments = get_snapshots(&store).load_payments(Height(17)).unwrap().unwrap();
        assert_eq!(file_system.list_files(), expected, "record_count={record_count}");
        assert_eq!(payments.summary(), state.payments().summary());
        assert_eq!(payer.count_records(&state), Ok(record_count as usize));
    }
}

#[test]
fn keeps_the_pages_of_a_downloaded_snapshot_that_is_deleted_or_replaced() {
    for is_deleted in [false, true] {
        let (payer, file_system, store) = create_downloaded_store(5000);
        let state = payer.load_state(&store).unwrap();
        let other_state = payer.load_state(&store).unwrap();
        if is_deleted {
            get_snapshots(&store).remove(Height(17)).unwrap();
        }
        get_snapshots(&store).write(&state.freeze()).unwrap();
        assert_eq!(list_page_file_sizes(&file_system).len(), 1);
        let reloaded = payer.load_state(&open_store(&file_system.deep_copy())).unwrap();
        for state in [state, other_state, reloaded] {
            assert_eq!(payer.count_records(&state), Ok(5000), "is_deleted={is_deleted}");
        }
    }
}

#[test]
fn reports_a_corrupt_page_of_a_downloaded_snapshot() {
    let (payer, file_system, store) = create_downloaded_store(1000);
    let state = payer.load_state(&store).unwrap();
    let flip_last_byte = |bytes: &mut Vec<u8>| *bytes.last_mut().unwrap() ^= 1;
    file_system.corrupt_file("shards/1/snapshots/000000000017.snapshot", flip_last_byte).unwrap();
    assert_eq!(payer.count_records(&state), Err(PaymentSetError::CorruptPage));
    assert!(payer.load_state(&store).is_none());
}

#[test]
fn reports_a_corrupt_page_instead_of_an_unused_id() {
    let (mut payer, file_system) = (Payer::new(), MemoryFileSystem::new());
    let (store, states) =
        (open_store(&file_system), [0..0, 0..3].map(|times| payer.pay_ids(times)));
    states.iter().for_each(|state| get_snapshots(&store).write(&state.freeze()).unwrap());
    let mut intact_count = 0;
    check_each_corruption(&file_system, FIRST_PAGE_FILE, |file_system, context| {
        let state = payer.load_state(&open_store(file_system)).unwrap();
        let expected = if state == states[0] { 0 } else { 3 };
        assert_eq!(payer.count_records(&state), Ok(expected), "{context}");
        intact_count += usize::from(state == states[1]);
    });
    assert_eq!(intact_count, 16, "only a flip in the file header leaves the pages usable");
    file_system.corrupt_file(FIRST_PAGE_FILE, |bytes| bytes[50] ^= 1).unwrap();
    assert_eq!(payer.count_records(&states[1]), Err(PaymentSetError::CorruptPage));
}

#[test]
fn recovers_the_synced_records_after_power_loss_at_every_operation() {
    let mut payer = Payer::new();
    (0..2).for_each(|index| drop(payer.pay_ids(index..index + 3)));
    check_each_power_loss(
        |store, synced_count: &mut usize| {
            let mut payer = Payer::new();
            (0..2).try_for_each(|index| {
                let frozen = payer.pay_ids(index..index + 3).freeze();
                get_snapshots(store).write(&frozen).map(|()| *synced_count += 3)
            })
        },
        |file_system, synced_count, context| {
            let state = payer.load_state(&open_store(file_system));
            let record_count = state.map_or(0, |state| payer.count_records(&state).unwrap());
            assert!(record_count >= synced_count, "{context}");
        },
    );
}

#[test]
fn scrubbing_finds_a_corrupt_page_and_keeps_its_file() {
    let (mut payer, file_system) = (Payer::new(), MemoryFileSystem::new());
    get_snapshots(&open_store(&file_system)).write(&payer.pay_ids(0..3).freeze()).unwrap();
    let file_system = file_system.deep_copy();
    let store = open_store(&file_system);
    let scrub_shard =
        || (0..4).for_each(|_| store.get_shard(SHARD).unwrap().scrub_records().unwrap());
    scrub_shard();
    file_system.corrupt_file(FIRST_PAGE_FILE, |bytes| bytes[50] ^= 1).unwrap();
    let expected = read_files(&file_system, FIRST_PAGE_FILE);
    scrub_shard();
    assert_eq!(store.get_corrupt_record_count(), 1);
    assert_eq!(get_snapshots(&store).list_complete(), []);
    assert_eq!(read_files(&file_system, ".pages.corrupt"), expected);
}
