//! Nodes that serve a block of an ended epoch with a valid commit, which the later chain lacks.

use std::mem::swap;
use std::sync::Arc;
use std::time::Duration;

use basalt_api::testing::{derive_later_keys, sign_commit};
use basalt_audit::{AuditError, Backup, ExportOptions, Exporter, NodePool, Result, import_history};
use basalt_files::NetworkNode;
use basalt_protocol::ProtocolConfig;
use basalt_store::{MemoryFileSystem, Store, StoreOptions};
use basalt_types::encoding::encode;
use basalt_types::{ChainSpec, Change, Edit, EpochProof, Hash, Height, ShardId, ValidatorId};
use tempfile::TempDir;

use crate::support::*;

const FORGED_HEIGHT: Height = Height(2);

/// One node, whose chain has an epoch that ends with block 4.
struct Setup {
    chain: SharedChain,
    /// Has another block at [`FORGED_HEIGHT`], with a chunk of a shard that the final one omits.
    fork: TestChain,
    spec: Arc<ChainSpec>,
    nodes: Vec<NetworkNode>,
    directory: TempDir,
}

impl TestChain {
    /// Finalizes blocks without chunks, from one with a change through the last of the first epoch.
    fn finish_first_epoch(&mut self) {
        let edits = vec![Edit::SetRegion { validator: ValidatorId(0), region: "moved".into() }];
        self.next_edits = Some(edits);
        self.finalize_block(&[], |_| {});
        while self.get_head().state().epochs().pending().is_some() {
            self.finalize_block(&[], |_| {});
        }
    }
}

impl Setup {
    async fn new() -> Self {
        let mut chain = TestChain::with_blocks(1);
        let mut fork = chain.clone();
        chain.add_blocks(1, &[ShardId(1)]);
        chain.add_blocks(1, &[]);
        chain.take_snapshots();
        chain.add_blocks(2, &[]);
        fork.add_blocks(1, &[ShardId(2)]);
        // A chunk is requested only by a block that includes it.
        for (&key, chunk) in &fork.encoded_chunks {
            chain.encoded_chunks.entry(key).or_insert_with(|| chunk.clone());
        }

        // Block 4 ends the epoch, and the new set signs block 5.
        let spec = Arc::new(chain.ledger.spec().clone_without_epochs());
        let (validator, state_hash) = (ValidatorId(0), Hash::default());
        let edits = vec![Edit::RotateKeys { validator, keys: derive_later_keys(validator) }];
        let change = Change { epoch: 1, expiry_height: Height(9), edits };
        let mut last_header = chain.blocks[&Height(4)].to_finalized_header();
        last_header.header.chain_state_hash = EpochProof::compute_commitment(&state_hash, &change);
        last_header.commit = sign_commit(&spec, &last_header.header, usize::MAX);
        spec.add_epoch(EpochProof { last_header, state_hash, change }).unwrap();
        let head = chain.blocks.get_mut(&Height(5)).unwrap();
        Arc::make_mut(&mut head.block).header.epoch = 1;
        head.commit = sign_commit(&spec, &head.block.header, usize::MAX);

        let chain = chain.into_shared();
        let nodes = serve_nodes(&[MockNode::new(&chain)]).await;
        Self { chain, fork, spec, nodes, directory: TempDir::new().unwrap() }
    }

    fn create_pool(&self) -> Arc<NodePool> {
        NodePool::new(self.spec.clone(), &self.nodes, Duration::from_secs(60)).unwrap()
    }

    /// Exchanges the node's block and chunks at [`FORGED_HEIGHT`] with those of the fork.
    fn swap_forged_block(&mut self) {
        let (mut chain, fork) = (self.chain.write().unwrap(), &mut self.fork);
        swap(
            chain.blocks.get_mut(&FORGED_HEIGHT).unwrap(),
            fork.blocks.get_mut(&FORGED_HEIGHT).unwrap(),
        );
        for (key, chunk) in &mut fork.encoded_chunks {
            swap(chain.encoded_chunks.get_mut(key).unwrap(), chunk);
        }
    }

    async fn export_backup(&self, height: Height) -> Result<Exporter> {
        let options = ExportOptions { base_interval_blocks: 2, ..ExportOptions::default() };
        run_export(&self.create_pool(), self.directory.path(), &options, Some(height)).await
    }

    fn open_backup(&self) -> Backup {
        Backup::open(self.directory.path(), self.spec.clone()).unwrap()
    }

    fn get_final_hash(&self) -> Hash {
        self.chain.read().unwrap().heads[FORGED_HEIGHT.0 as usize].hash()
    }

    #[track_caller]
    fn assert_forged<T>(&self, result: Result<T>) {
        let error = result.err().expect("the forged block was accepted");
        assert!(
            matches!(error, AuditError::ForgedBlock { expected, .. } if expected == self.get_final_hash()),
            "{error}"
        );
    }
}

#[tokio::test]
async fn trial_balance_refuses_a_block_that_its_successor_does_not_name() {
    let mut setup = Setup::new().await;
    let export = async |setup: &Setup| {
        let path = setup.directory.path().join("balances.csv");
        export_trial_balance(&setup.create_pool(), Some(FORGED_HEIGHT), &path).await
    };
    assert_eq!(export(&setup).await.unwrap().block_hash, setup.get_final_hash());
    setup.swap_forged_block();
    setup.assert_forged(export(&setup).await);
}

/// Up to height 3, the forged block is the last one before the export fails to apply the next.
#[tokio::test]
async fn export_claims_no_forged_block_and_replaces_it_later() {
    for height in [FORGED_HEIGHT, Height(3)] {
        let mut setup = Setup::new().await;
        setup.export_backup(Height(1)).await.unwrap();
        setup.swap_forged_block();
        setup.assert_forged(setup.export_backup(height).await);
        assert_eq!(setup.open_backup().manifest.last_height, Height(1));

        setup.swap_forged_block();
        setup.export_backup(Height(3)).await.unwrap();
        assert_eq!(verify_backup(setup.open_backup()).await.unwrap().to_height, Height(3));
    }
}

#[tokio::test]
async fn repair_fills_no_gap_with_a_forged_block() {
    let mut setup = Setup::new().await;
    let repairer = setup.export_backup(Height(3)).await.unwrap().create_repairer();
    let path = setup.directory.path().join("store/blocks/0000000000.log");
    let mut bytes = std::fs::read(&path).unwrap();
    let header = encode(&setup.chain.read().unwrap().blocks[&FORGED_HEIGHT].block.header);
    let offset = bytes.windows(header.len()).position(|window| window == header).unwrap();
    bytes[offset] ^= 1;
    std::fs::write(path, bytes).unwrap();

    setup.swap_forged_block();
    setup.assert_forged(repairer.repair_backup(Height(0)).await);
    setup.swap_forged_block();
    repairer.repair_backup(Height(0)).await.unwrap();
    assert_eq!(verify_backup(setup.open_backup()).await.unwrap().to_height, Height(3));
}

#[tokio::test]
async fn import_replaces_no_stored_record_by_a_forged_one() {
    let mut setup = Setup::new().await;
    let (files, shard) = (Arc::new(MemoryFileSystem::new()), ShardId(1));
    let store = Store::open(files, setup.spec.chain_id(), &[shard], StoreOptions::default());
    let store = Arc::new(store.unwrap());
    let expected = setup.chain.read().unwrap().blocks[&FORGED_HEIGHT].clone();
    store.blocks().put(FORGED_HEIGHT, &expected).unwrap();

    setup.swap_forged_block();
    let (pool, config) = (setup.create_pool(), ProtocolConfig::default());
    import_history(&pool, &store, &config, Height(0)).await.unwrap_err();
    assert!(store.blocks().get(&FORGED_HEIGHT).unwrap() == Some(expected), "the block has changed");
    assert!(!store.get_shard(shard).unwrap().chunks().contains(&FORGED_HEIGHT));
}

/// The fork has a chunk of shard 1 at a height that the final chain omits.
#[tokio::test]
async fn export_writes_a_new_base_despite_a_forged_chunk_of_a_failed_run() {
    let mut setup = Setup::new().await;
    setup.export_backup(Height(1)).await.unwrap();
    setup.swap_forged_block();
    setup.assert_forged(setup.export_backup(FORGED_HEIGHT).await);
    setup.swap_forged_block();
    setup.chain.write().unwrap().snapshots.retain(|key, _| key.1 == Height(0));
    assert_eq!(setup.export_backup(Height(3)).await.unwrap().manifest().base_height, Height(3));
}

#[tokio::test]
async fn export_repairs_any_damage_to_the_epoch_proofs() {
    let mut chain = TestChain::with_blocks(1);
    chain.finish_first_epoch();
    let (spec, last_height) = (chain.ledger.spec().clone(), chain.get_head().height());
    let (fork, chain) = (chain.clone(), chain.into_shared());
    let nodes = serve_nodes(&[MockNode::new(&chain)]).await;
    let setup = Setup { chain, fork, spec, nodes, directory: TempDir::new().unwrap() };
    let repairer = setup.export_backup(last_height).await.unwrap().create_repairer();
    let [genesis_path, path] =
        ["genesis.json", "genesis.epochs.json"].map(|name| setup.directory.path().join(name));
    let original = std::fs::read(&path).unwrap();
    let damage_byte = |index: usize| {
        let mut bytes = original.clone();
        bytes[index] = if bytes[index] == b'0' { b'1' } else { b'0' };
        std::fs::write(&path, bytes).unwrap();
    };
    let count_epochs =
        || basalt_files::read_spec(&genesis_path).unwrap().get_latest_validators().epoch();
    let indexes = || (0..original.len()).step_by(61);
    for index in indexes() {
        damage_byte(index);
        repairer.repair_backup(Height(0)).await.unwrap();
        assert_eq!(count_epochs(), 1, "index={index}");
    }
    drop(repairer);
    for index in indexes() {
        damage_byte(index);
        setup.export_backup(last_height).await.unwrap();
        assert_eq!(count_epochs(), 1, "index={index}");
    }
}

#[tokio::test]
async fn verification_needs_the_epoch_proofs_of_the_backup_itself() {
    let mut chain = TestChain::with_blocks(1);
    chain.finish_first_epoch();
    let (spec, first_height) = (chain.ledger.spec().clone(), chain.get_head().height());
    for _ in 0..3 {
        chain.finalize_block(&[], |_| {});
    }
    let (last_height, fork, chain) =
        (chain.get_head().height(), chain.clone(), chain.into_shared());
    let nodes = serve_nodes(&[MockNode::new(&chain)]).await;
    let setup = Setup { chain, fork, spec, nodes, directory: TempDir::new().unwrap() };
    setup.export_backup(first_height).await.unwrap();
    // The newest base precedes the second epoch only at first.
    for height in [first_height.next(), last_height] {
        setup.export_backup(height).await.unwrap();
        let backup = setup.open_backup();
        assert_eq!(backup.manifest.base_height > first_height, height == last_height);
        verify_backup(backup).await.unwrap();
        std::fs::remove_file(setup.directory.path().join("genesis.epochs.json")).unwrap();
        let message = verify_backup(setup.open_backup()).await.unwrap_err().to_string();
        assert!(message.contains("genesis.epochs.json"), "{message}");
    }
}

#[tokio::test]
async fn reads_a_chain_that_has_halted_at_the_last_block_of_an_epoch() {
    let mut setup = Setup::new().await;
    let last_header = setup.spec.list_epoch_proofs(0, 1).remove(0).last_header;
    {
        let blocks = &mut setup.chain.write().unwrap().blocks;
        blocks.remove(&Height(5));
        let head = blocks.get_mut(&Height(4)).unwrap();
        (Arc::make_mut(&mut head.block).header, head.commit) =
            (last_header.header, last_header.commit);
    }
    setup.swap_forged_block();
    setup.assert_forged(setup.export_backup(FORGED_HEIGHT).await);
    setup.swap_forged_block();
    setup.export_backup(Height(3)).await.unwrap();
    assert_eq!(verify_backup(setup.open_backup()).await.unwrap().to_height, Height(3));
}
