//! Export, verification and restore of backups.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use basalt_audit::{
    AuditError, AuditReport, Backup, ExportOptions, Exporter, NodePool, Record, Result,
    import_history, restore_backup, verify_backup,
};
use basalt_protocol::ProtocolConfig;
use basalt_runtime::compute_details_hash;
use basalt_store::{DiskFileSystem, MemoryFileSystem, Store, StoreOptions};
use basalt_types::{ChainSpec, Height, ShardId};
use tempfile::TempDir;

use crate::support::*;

/// A chain of 12 blocks with snapshots at heights 0 and 8, one honest node and a backup directory.
/// From height 6, credits are in their debit's block unless an omission delays them.
pub struct Setup {
    pub chain: SharedChain,
    pub spec: Arc<ChainSpec>,
    pub pool: Arc<NodePool>,
    pub directory: TempDir,
    pub options: ExportOptions,
}

impl Setup {
    pub async fn new() -> Self {
        let mut chain = TestChain::with_blocks(5);
        chain.ledger.has_same_block_credits = true;
        chain.add_blocks(3, &[]);
        chain.take_snapshots();
        chain.add_blocks(2, &[ShardId(1)]);
        chain.add_blocks(2, &[ShardId(2)]);
        let (spec, chain) = (chain.ledger.spec().clone(), chain.into_shared());
        let pool = start_nodes(&[MockNode::new(&chain)]).await;
        let options = ExportOptions { skip_history: true, ..ExportOptions::default() };
        Self { chain, spec, pool, directory: TempDir::new().unwrap(), options }
    }

    pub fn add_blocks(&self, block_count: u64) {
        self.chain.write().unwrap().add_blocks(block_count, &[]);
    }

    pub async fn export_backup(&self, height: Option<u64>) -> Result<Exporter> {
        run_export(&self.pool, self.directory.path(), &self.options, height.map(Height)).await
    }

    pub fn open_backup(&self) -> Backup {
        Backup::open(self.directory.path(), self.spec.clone()).unwrap()
    }

    pub fn open_writable_store(&self) -> Store {
        let files = Arc::new(DiskFileSystem::new(self.directory.path().join("store")));
        Store::open(files, self.spec.chain_id(), &[ShardId(0)], StoreOptions::default()).unwrap()
    }

    pub async fn restore_shard(&self, shard: ShardId) -> Result<Arc<Store>> {
        let files = Arc::new(MemoryFileSystem::new());
        let open_store =
            || Store::open(files.clone(), self.spec.chain_id(), &[shard], StoreOptions::default());
        assert_eq!(
            restore_backup(
                &self.open_backup(),
                &Arc::new(open_store()?),
                &ProtocolConfig::default()
            )
            .await?,
            [shard]
        );
        files.lose_power(shard.0.into());
        Ok(Arc::new(open_store()?))
    }

    pub async fn assert_restores_head_state(&self, shard: ShardId) {
        let store = self.restore_shard(shard).await.unwrap();
        let actual =
            store.get_shard(shard).unwrap().load_state(&self.spec, Height(u64::MAX)).unwrap();
        let chain = self.chain.read().unwrap();
        assert_eq!(actual.as_ref(), Some(&chain.ledger.states[shard.as_index()]));
        assert_eq!(store.blocks().get_last_key(), Some(chain.get_head().height()));
        assert_eq!(store.votes().load(), Ok(None));
    }
}

pub fn get_range(report: Result<AuditReport>) -> (u64, u64) {
    report.map(|report| (report.from_height.0, report.to_height.0)).unwrap()
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[tokio::test]
async fn exports_any_height_and_extends_it_to_the_head() {
    for height in [0, 3, 8, 10] {
        let setup = Setup::new().await;
        setup.export_backup(Some(height)).await.unwrap();
        assert_eq!(
            get_range(verify_backup(setup.open_backup(), Default::default()).await),
            (height, height)
        );
        setup.export_backup(None).await.unwrap();
        assert_eq!(
            get_range(verify_backup(setup.open_backup(), Default::default()).await),
            (height, 12)
        );
        setup.assert_restores_head_state(ShardId(height as u16 % 3)).await;
    }
}

#[tokio::test]
async fn audits_from_an_export_once_nodes_have_pruned_the_genesis() {
    let mut setup = Setup::new().await;
    setup.chain.write().unwrap().prune_history(Height(8));
    let honest_pool = std::mem::replace(&mut setup.pool, start_faulty_nodes(&setup.chain).await);
    setup.export_backup(None).await.unwrap();
    setup.add_blocks(3);
    setup.chain.write().unwrap().prune_history(Height(13));
    assert!(matches!(audit_network(&honest_pool, None).await, Err(AuditError::Unavailable { .. })));
    assert_eq!(get_range(audit_network(&honest_pool, Some(setup.open_backup())).await), (12, 15));
}

#[tokio::test]
async fn detects_a_network_that_has_forked_from_the_backup() {
    let setup = Setup::new().await;
    setup.export_backup(None).await.unwrap();
    *setup.chain.write().unwrap() = TestChain::with_blocks(12);
    let error = audit_network(&setup.pool, Some(setup.open_backup())).await.unwrap_err();
    assert!(matches!(error, AuditError::Fork { height: Height(12), .. }), "{error}");
}

#[tokio::test]
async fn limits_a_partial_export_to_its_shards() {
    let mut setup = Setup::new().await;
    setup.options.shards = vec![ShardId(2), ShardId(1)];
    setup.export_backup(Some(10)).await.unwrap();
    setup.options.shards.clear();
    setup.export_backup(None).await.unwrap();

    let report = verify_backup(setup.open_backup(), Default::default()).await.unwrap();
    assert_eq!((report.shards, report.supply), (vec![ShardId(1), ShardId(2)], vec![]));
    setup.assert_restores_head_state(ShardId(1)).await;
    setup.options.shards = vec![ShardId(3)];
    let errors = [
        (setup.export_backup(None).await.err(), "[3]"),
        (setup.restore_shard(ShardId(0)).await.err(), "[0]"),
        (audit_network(&setup.pool, Some(setup.open_backup())).await.err(), "[0, 1, 2, 3]"),
    ];
    for (error, expected) in errors {
        assert_eq!(
            error.unwrap().to_string(),
            format!("the backup has the shards [1, 2], expected {expected}")
        );
    }
}

#[tokio::test]
async fn refuses_an_occupied_directory_an_unknown_shard_and_a_lower_height() {
    let mut setup = Setup::new().await;
    let path = setup.directory.path().join("genesis.json");
    std::fs::write(&path, "unrelated").unwrap();
    assert!(matches!(setup.export_backup(None).await, Err(AuditError::OccupiedDirectory { .. })));
    std::fs::remove_file(path).unwrap();
    std::fs::create_dir(setup.directory.path().join("lost+found")).unwrap();
    setup.export_backup(None).await.unwrap();
    assert!(matches!(
        setup.export_backup(Some(11)).await,
        Err(AuditError::HeightBelowBackup { .. })
    ));
    setup.options.shards = vec![ShardId(4)];
    assert!(matches!(setup.export_backup(None).await, Err(AuditError::UnknownShard { .. })));
}

#[tokio::test]
async fn keeps_the_heights_before_an_unavailable_chunk() {
    let setup = Setup::new().await;
    setup.export_backup(Some(3)).await.unwrap();
    setup.chain.write().unwrap().encoded_chunks.remove(&(ShardId(0), Height(11)));
    assert!(matches!(setup.export_backup(None).await, Err(AuditError::Unavailable { .. })));
    assert_eq!(get_range(verify_backup(setup.open_backup(), Default::default()).await), (3, 10));
}

/// Replaces `record` with a well-formed one that has valid checksums and other contents.
fn falsify_record(store: &Store, record: Record) {
    let shard = store.get_shard(ShardId(0)).unwrap();
    match record {
        Record::Block(height) => {
            let mut finalized = store.blocks().get(&height).unwrap().unwrap();
            finalized.commit.round.0 += 1;
            store.blocks().put(height, &finalized).unwrap();
        }
        Record::Chunk(_, height) => {
            let mut chunk = shard.chunks().get(&height).unwrap().unwrap();
            chunk.body.incoming[0].credits[0].amount.0 += 1;
            shard.chunks().put(height, &chunk).unwrap();
        }
        Record::Checkpoint(height) => {
            let mut bytes = store.checkpoints().get(&height).unwrap().unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            store.checkpoints().put(height, &bytes).unwrap();
        }
        Record::Snapshot(_, height) => {
            let mut bytes = shard.snapshots().read_part(height, 0).unwrap().unwrap();
            bytes[10] ^= 1;
            shard.snapshots().begin(&shard.snapshots().list_complete()[0]).unwrap();
            shard.snapshots().put_part(height, 0, &bytes).unwrap();
            shard.snapshots().finish(height).unwrap();
        }
        Record::Head { .. } | Record::LatestHead => unreachable!("a backup stores no head"),
    }
}

#[tokio::test]
async fn neither_verifies_nor_restores_a_falsified_record() {
    let (shard, base, last) = (ShardId(0), Height(3), Height(12));
    for expected in [
        Record::Block(base),
        Record::Block(last),
        Record::Chunk(shard, last),
        Record::Checkpoint(base),
        Record::Snapshot(shard, base),
    ] {
        let setup = Setup::new().await;
        setup.export_backup(Some(base.0)).await.unwrap();
        setup.export_backup(None).await.unwrap();
        falsify_record(&setup.open_writable_store(), expected);
        for error in [
            verify_backup(setup.open_backup(), Default::default()).await.err(),
            setup.restore_shard(shard).await.err(),
        ] {
            assert!(
                matches!(error, Some(AuditError::CorruptBackup { record, .. }) if record == expected),
                "{error:?}"
            );
        }
    }
}

#[tokio::test]
async fn bounds_the_number_of_files_over_many_exports() {
    let mut setup = Setup::new().await;
    setup.options.retention_blocks = Some(4);
    let mut file_counts = Vec::new();
    for _ in 0..6 {
        setup.add_blocks(4);
        setup.export_backup(None).await.unwrap();
        // Later snapshots must be derived from the backup itself.
        setup.chain.write().unwrap().snapshots.clear();
        file_counts.push(list_files(setup.directory.path()).len());
    }
    assert_eq!(file_counts[3..], [file_counts[2]; 3]);
    assert_eq!(get_range(verify_backup(setup.open_backup(), Default::default()).await), (32, 36));
    let store = setup.restore_shard(ShardId(3)).await.unwrap();
    assert_eq!(
        store.get_shard(ShardId(3)).unwrap().chunks().list_keys(..),
        [32, 33, 34, 35, 36].map(Height)
    );
}

#[tokio::test]
async fn follows_the_chain_and_moves_the_base() {
    let mut setup = Setup::new().await;
    setup.options.retention_blocks = Some(4);
    let follower = tokio::spawn(setup.export_backup(None).await.unwrap().follow_chain());
    for (block_count, expected) in [(1, (12, 13)), (4, (12, 17)), (2, (12, 19)), (2, (17, 21))] {
        setup.add_blocks(block_count);
        let wait_for_range = async {
            while get_range(verify_backup(setup.open_backup(), Default::default()).await)
                != expected
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(50), wait_for_range).await.unwrap();
        setup.assert_restores_head_state(ShardId(2)).await;
    }
    assert!(!follower.is_finished());
}

impl Setup {
    /// Returns a backup from the genesis through height 28, whose base has moved four times.
    pub async fn with_long_backup() -> Self {
        let mut setup = Self::new().await;
        setup.options.retention_blocks = Some(1_000_000);
        setup.export_backup(Some(0)).await.unwrap();
        setup.options = ExportOptions { base_interval_blocks: 4, ..ExportOptions::default() };
        for _ in 0..4 {
            setup.add_blocks(4);
            setup.export_backup(None).await.unwrap();
        }
        setup
    }

    pub fn open_node_store(&self, files: &MemoryFileSystem, shard: ShardId) -> Arc<Store> {
        let files = Arc::new(files.clone());
        Arc::new(
            Store::open(files, self.spec.chain_id(), &[shard], StoreOptions::default()).unwrap(),
        )
    }
}

#[tokio::test]
async fn export_without_a_retention_option_deletes_no_history() {
    let setup = Setup::with_long_backup().await;
    assert_eq!(setup.open_backup().manifest.base_height, Height(28));
    assert_eq!(get_range(verify_backup(setup.open_backup(), Default::default()).await), (0, 28));
    let store = setup.open_writable_store();
    let snapshots = store.get_shard(ShardId(0)).unwrap().snapshots().list_complete();
    assert!(snapshots.iter().map(|summary| summary.last_chunk.height.0).eq([0, 28]));
}

#[tokio::test]
async fn fills_a_new_archive_from_a_backup_or_from_another_archive() {
    let (setup, shard) = (Setup::with_long_backup().await, ShardId(2));
    let snapshot_interval_blocks = 1.try_into().unwrap();
    let config = ProtocolConfig { archive: true, snapshot_interval_blocks, ..Default::default() };
    for is_backup in [true, false] {
        let files = MemoryFileSystem::new();
        let store = setup.open_node_store(&files, shard);
        if is_backup {
            restore_backup(&setup.open_backup(), &store, &config).await.unwrap();
        } else {
            import_history(&setup.pool, &store, &config, Height(0)).await.unwrap();
        }
        files.lose_power(0);

        let (store, heights) = (setup.open_node_store(&files, shard), Height(1)..=Height(28));
        let stored = store.get_shard(shard).unwrap();
        assert_eq!(store.blocks().list_gaps(heights.clone()), []);
        assert_eq!(store.checkpoints().list_gaps(heights.clone()), []);
        assert_eq!(stored.find_chunk_gaps(heights), Ok(Some(Vec::new())));
        for height in stored.chunks().list_keys(..) {
            let incoming = stored.chunks().get(&height).unwrap().unwrap().body.incoming;
            let batches = stored.credit_details().get(&height).unwrap().unwrap().batches;
            let hashes = batches.iter().map(|batch| compute_details_hash(&setup.spec, batch));
            assert!(hashes.eq(incoming.iter().map(|batch| batch.details_hash)), "height={height}");
        }
        let snapshots = stored.snapshots().list_complete();
        assert!(snapshots[..2].iter().map(|summary| summary.last_chunk.height.0).eq([0, 16]));
    }
}

#[tokio::test]
async fn export_repairs_a_lost_chunk_or_names_it() {
    let setup = Setup::with_long_backup().await;
    let path = setup.directory.path().join("store/shards/0/chunks/0000000000.log");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(path, bytes).unwrap();
    let key = (ShardId(0), Height(1));
    let chunk = setup.chain.write().unwrap().encoded_chunks.remove(&key).unwrap();

    let repairer = setup.export_backup(None).await.unwrap().create_repairer();
    let error = repairer.repair_backup(Height(0)).await.unwrap_err().to_string();
    assert!(error.starts_with("no node served chunk 1 of shard 0"), "{error}");
    setup.chain.write().unwrap().encoded_chunks.insert(key, chunk);
    repairer.repair_backup(Height(0)).await.unwrap();
    assert_eq!(get_range(verify_backup(setup.open_backup(), Default::default()).await), (0, 28));
}

#[tokio::test]
async fn new_backup_starts_at_the_genesis_or_names_the_option_that_skips_it() {
    let mut setup = Setup::new().await;
    setup.options = ExportOptions::default();
    setup.export_backup(None).await.unwrap();
    assert_eq!(get_range(verify_backup(setup.open_backup(), Default::default()).await), (0, 12));

    setup.directory = TempDir::new().unwrap();
    setup.chain.write().unwrap().prune_history(Height(8));
    assert!(matches!(setup.export_backup(None).await, Err(AuditError::MissingGenesis(_))));
    setup.options.skip_history = true;
    setup.export_backup(None).await.unwrap();
    assert_eq!(get_range(verify_backup(setup.open_backup(), Default::default()).await), (12, 12));
}

#[tokio::test]
async fn backup_without_its_manifest_keeps_its_heights_and_shards() {
    let mut setup = Setup::new().await;
    (setup.options.shards, setup.options.base_interval_blocks) = (vec![ShardId(2)], 4);
    for height in [3, 9, 12] {
        setup.export_backup(Some(height)).await.unwrap();
    }
    let expected = setup.open_backup().manifest;
    std::fs::remove_file(setup.directory.path().join("manifest.json")).unwrap();
    assert_eq!(setup.open_backup().manifest, expected);
    setup.options = ExportOptions { shards: vec![ShardId(2)], ..Default::default() };
    setup.add_blocks(2);
    setup.chain.write().unwrap().prune_history(Height(13));
    setup.export_backup(None).await.unwrap();
    assert_eq!(get_range(verify_backup(setup.open_backup(), Default::default()).await), (3, 14));
    assert_eq!(setup.open_backup().manifest.shards, [ShardId(2)]);
}

#[tokio::test]
async fn backup_without_its_manifest_and_one_shard_is_refused() {
    let mut setup = Setup::new().await;
    setup.options = ExportOptions::default();
    setup.export_backup(None).await.unwrap();
    let manifest_path = setup.directory.path().join("manifest.json");
    std::fs::remove_file(&manifest_path).unwrap();
    setup.export_backup(None).await.unwrap();

    std::fs::remove_file(&manifest_path).unwrap();
    let store_directory = setup.directory.path().join("store");
    std::fs::remove_dir_all(store_directory.join("shards/1")).unwrap();
    for error in [
        setup.export_backup(None).await.err(),
        verify_backup(setup.open_backup(), Default::default()).await.err(),
    ] {
        assert!(matches!(error, Some(AuditError::MissingShards { missing }) if missing == [1]));
    }
    assert!(!manifest_path.exists());
}

/// Overwrites four bytes at `offset`, or deletes the file.
pub fn damage_file(path: &Path, offset: Option<usize>) {
    let Some(offset) = offset else { return std::fs::remove_file(path).unwrap() };
    let mut bytes = std::fs::read(path).unwrap();
    bytes.iter_mut().skip(offset).take(4).for_each(|byte| *byte ^= 0x55);
    std::fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn export_repairs_damage_to_any_file_before_or_while_it_runs() {
    let mut setup = Setup::new().await;
    setup.chain.write().unwrap().add_payments(600);
    setup.add_blocks(2);
    setup.options =
        ExportOptions { shards: vec![ShardId(0)], base_interval_blocks: 4, ..Default::default() };
    setup.export_backup(None).await.unwrap();
    setup.add_blocks(2);
    setup.export_backup(None).await.unwrap();
    let expected = get_range(verify_backup(setup.open_backup(), Default::default()).await);
    let original = std::mem::replace(&mut setup.directory, TempDir::new().unwrap());
    let paths = list_files(original.path());
    assert!(paths.iter().any(|path| path.extension() == Some("pages".as_ref())), "{paths:?}");

    for path in &paths {
        let size = path.metadata().unwrap().len() as usize;
        for (offset, is_running) in [Some(20), Some(size / 2), Some(size - 4), None]
            .into_iter()
            .flat_map(|offset| [(offset, false), (offset, true)])
            // A running export replaces its manifest with the next height.
            .filter(|&(_, is_running)| !is_running || !path.ends_with("manifest.json"))
            // A running process still writes to a deleted log, and only its next start misses it.
            .filter(|&case| case != (None, true) || path.extension() != Some("log".as_ref()))
        {
            println!("{path:?} offset={offset:?} is_running={is_running}");
            setup.directory = TempDir::new().unwrap();
            let get_copy = |path: &Path| {
                setup.directory.path().join(path.strip_prefix(original.path()).unwrap())
            };
            let mut copy = std::process::Command::new("cp");
            copy.arg("-R").arg(original.path().join(".")).arg(setup.directory.path());
            assert!(copy.status().unwrap().success());
            let running = if is_running { setup.export_backup(None).await.ok() } else { None };
            damage_file(&get_copy(path), offset);
            let exporter = match running {
                Some(exporter) => exporter,
                None => setup.export_backup(None).await.unwrap(),
            };
            exporter.create_repairer().repair_backup(Height(0)).await.unwrap();
            assert_eq!(
                get_range(verify_backup(setup.open_backup(), Default::default()).await),
                expected
            );
            setup.assert_restores_head_state(ShardId(0)).await;
            basalt_files::read_genesis(&setup.directory.path().join("genesis.json")).unwrap();
        }
    }
}

#[tokio::test]
async fn repair_names_a_corrupt_snapshot_that_no_node_has() {
    let setup = Setup::new().await;
    let repairer = setup.export_backup(None).await.unwrap().create_repairer();
    let path = setup.directory.path().join("store/shards/1/snapshots/000000000012.snapshot");
    damage_file(&path, Some(path.metadata().unwrap().len() as usize - 4));
    setup.chain.write().unwrap().snapshots.clear();
    let error = repairer.repair_backup(Height(0)).await.unwrap_err().to_string();
    assert!(error.starts_with("no node served the state of shard 1 at height 12"), "{error}");
}
