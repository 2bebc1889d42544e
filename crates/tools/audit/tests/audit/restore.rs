//! What a restore puts into a node's store, and what it refuses.

use std::{sync::Arc, time::Duration};

use basalt_api::{ErrorCode, StoredHistory, testing::restart_spec};
use basalt_audit::{
    AuditError, ExportOptions, NodePool, Record, check_restored_shards, import_history,
    restore_backup, verify_backup,
};
use basalt_protocol::ProtocolConfig;
use basalt_runtime::{VerifiedBatch, derive_deliveries};
use basalt_store::{MemoryFileSystem, Store};
use basalt_types::{ChainSpec, Edit, Height, ShardId, ValidatorId};

use crate::backup::{Setup, get_range};
use crate::support::*;

impl Setup {
    async fn restore_with_retention(&self, shard: ShardId, retention_blocks: u64) -> Arc<Store> {
        let config =
            ProtocolConfig { retention_blocks: Some(retention_blocks), ..Default::default() };
        let store = self.open_node_store(&MemoryFileSystem::new(), shard);
        restore_backup(&self.open_backup(), &store, &config).await.unwrap();
        store
    }

    pub fn corrupt_chunk(&self, shard: ShardId, height: u64) {
        let chain = self.chain.read().unwrap();
        let included = chain.blocks[&Height(height)].block.body.find_chunk(shard).unwrap();
        let directory = self.directory.path().join(format!("store/shards/{shard}/chunks"));
        corrupt_record(&directory, &included.header);
    }
}

/// Returns the batches in flight at the head of `chain` that a node with `store` can serve.
pub fn read_pending_batches(chain: &TestChain, store: &Store) -> Vec<VerifiedBatch> {
    let (spec, ledger): (&ChainSpec, _) = (chain.ledger.spec(), chain.ledger.ledger());
    let entries = spec.iter_shards().flat_map(|shard| ledger.get_inbox(shard));
    let batches = entries.filter_map(|entry| {
        let chunk = store.get_shard(entry.id.source)?.chunks().get(&entry.debit_height).unwrap()?;
        assert!(store.blocks().contains(&entry.debit_height), "no block for {entry:?}");
        let delivery =
            derive_deliveries(spec, &chunk).into_iter().find(|one| one.id == entry.id)?;
        Some(VerifiedBatch::new(spec, delivery, &entry.receipts_root).unwrap())
    });
    batches.collect()
}

/// Returns a chain in which shard 1 has stalled for 30 blocks with batches of shard 0 in its inbox.
async fn create_stalled_setup(options: ExportOptions, is_following: bool) -> (Setup, usize) {
    let setup = Setup { options, ..Setup::new().await };
    for _ in 0..10 {
        if is_following {
            setup.export_backup(None).await.unwrap();
        }
        let mut chain = setup.chain.write().unwrap();
        chain.add_blocks(3, &[ShardId(1)]);
        chain.take_snapshots();
    }
    setup.export_backup(None).await.unwrap();
    let batch_count = setup.chain.read().unwrap().ledger.ledger().get_inbox(ShardId(1)).len();
    assert!(batch_count > 0);
    (setup, batch_count)
}

#[tokio::test]
async fn restores_the_source_chunks_of_credits_that_are_older_than_the_backup() {
    let skipping = ExportOptions { skip_history: true, ..Default::default() };
    let retaining = ExportOptions { retention_blocks: Some(3), ..Default::default() };
    let partial = ExportOptions { shards: vec![ShardId(0)], ..retaining.clone() };
    let full = ExportOptions { base_interval_blocks: 3, ..Default::default() };
    for (options, is_following) in
        [(skipping, false), (retaining, true), (partial, true), (full, true)]
    {
        let (setup, expected) = create_stalled_setup(options.clone(), is_following).await;
        verify_backup(setup.open_backup(), Default::default()).await.unwrap();
        let store = setup.restore_with_retention(ShardId(0), 2).await;
        let batches = read_pending_batches(&setup.chain.read().unwrap(), &store);
        assert_eq!(batches.len(), expected, "{options:?}");
    }
}

#[tokio::test]
async fn restores_the_block_before_a_first_base_to_which_later_records_can_point() {
    let options = ExportOptions { skip_history: true, ..Default::default() };
    let setup = Setup { options, ..Setup::new().await };
    setup.export_backup(None).await.unwrap();
    let store = setup.restore_shard(ShardId(0)).await.unwrap();
    let base_height = setup.chain.read().unwrap().ledger.ledger().height();
    assert_eq!(store.blocks().list_gaps(base_height.saturating_sub(1)..=base_height), []);
}

#[tokio::test]
async fn restores_the_batches_of_a_lost_pending_chunk_from_the_base() {
    let options = ExportOptions { skip_history: true, ..Default::default() };
    let (setup, _) = create_stalled_setup(options, false).await;
    let entry = setup.chain.read().unwrap().ledger.ledger().get_inbox(ShardId(1))[0];
    setup.corrupt_chunk(ShardId(0), entry.debit_height.0);
    verify_backup(setup.open_backup(), Default::default()).await.unwrap();
    let store = setup.restore_shard(ShardId(0)).await.unwrap();
    let delivery = store.get_shard(ShardId(0)).unwrap().read_restored_batch(entry.id).unwrap();
    VerifiedBatch::new(&setup.spec, delivery.unwrap(), &entry.receipts_root).unwrap();
}

/// A base has only the batches between the exported shards.
#[tokio::test]
async fn neither_verifies_nor_restores_without_a_pending_chunk_until_export_repairs_it() {
    let options =
        ExportOptions { skip_history: true, shards: vec![ShardId(0)], ..Default::default() };
    let (setup, _) = create_stalled_setup(options, false).await;
    let height = setup.chain.read().unwrap().ledger.ledger().get_inbox(ShardId(1))[0].debit_height;
    setup.corrupt_chunk(ShardId(0), height.0);
    for error in [
        verify_backup(setup.open_backup(), Default::default()).await.err(),
        setup.restore_shard(ShardId(0)).await.err(),
    ] {
        let message = error.unwrap().to_string();
        assert!(message.contains(&format!("cannot supply chunk {height} of shard 0")), "{message}");
    }
    let repairer = setup.export_backup(None).await.unwrap().create_repairer();
    repairer.repair_backup(Height(0)).await.unwrap();
    verify_backup(setup.open_backup(), Default::default()).await.unwrap();
}

/// Returns a chain of `block_count` blocks that differs from that of [`Setup`] from height 3 on.
fn create_other_branch(block_count: u64) -> TestChain {
    let mut chain = TestChain::with_blocks(2);
    chain.add_blocks(block_count - 2, &[ShardId(3)]);
    chain
}

#[tokio::test]
async fn restore_and_import_replace_no_block_of_another_branch() {
    let (setup, config) = (Setup::with_long_backup().await, ProtocolConfig::default());
    for block_count in [5, 40] {
        let (branch, files) = (create_other_branch(block_count), MemoryFileSystem::new());
        let store = setup.open_node_store(&files, ShardId(0));
        branch
            .blocks
            .iter()
            .for_each(|(&height, block)| store.blocks().put(height, block).unwrap());
        for error in [
            restore_backup(&setup.open_backup(), &store, &config).await.err(),
            import_history(&setup.pool, &store, &config, Height(0)).await.err(),
        ] {
            let message = error.unwrap().to_string();
            assert!(message.starts_with(&format!("block {} is", block_count.min(28))), "{message}");
        }
        let heights = store.blocks().list_keys(..).into_iter();
        let blocks = heights.map(|height| store.blocks().get(&height).unwrap().unwrap());
        assert!(blocks.eq(branch.blocks.into_values()), "the blocks have changed");
        assert_eq!(store.get_shard(ShardId(0)).unwrap().chunks().get_last_key(), None);
    }
}

#[tokio::test]
async fn import_compares_the_blocks_below_the_copied_heights() {
    let (setup, config) = (Setup::new().await, ProtocolConfig::default());
    let store = setup.open_node_store(&MemoryFileSystem::new(), ShardId(0));
    for (&height, block) in &create_other_branch(5).blocks {
        store.blocks().put(height, block).unwrap();
    }
    let error = import_history(&setup.pool, &store, &config, Height(6)).await.unwrap_err();
    assert!(error.to_string().starts_with("block 5 is"), "{error}");
}

#[tokio::test]
async fn export_extends_no_backup_with_another_branch() {
    let setup = Setup::new().await;
    setup.export_backup(Some(10)).await.unwrap();
    setup.export_backup(None).await.unwrap();
    // Without this block, the export would take the backup's head from the network.
    let header = setup.chain.read().unwrap().blocks[&Height(12)].block.header.clone();
    corrupt_record(&setup.directory.path().join("store/blocks"), &header);
    *setup.chain.write().unwrap() = create_other_branch(20);
    let message = setup.export_backup(None).await.err().unwrap().to_string();
    assert!(message.starts_with("block 11 is"), "{message}");
    assert_eq!(setup.open_backup().manifest.last_height, Height(12));
}

#[tokio::test]
async fn restores_every_state_and_credit_of_the_retention_window_with_few_snapshots() {
    let (setup, shard) = (Setup::with_long_backup().await, ShardId(2));
    setup.add_blocks(3);
    setup.export_backup(None).await.unwrap();
    for retention_blocks in [1, 2, 10, 20, 100] {
        let store = setup.restore_with_retention(shard, retention_blocks).await;
        let (stored, first) =
            (store.get_shard(shard).unwrap(), 31_u64.saturating_sub(retention_blocks));
        for height in (first..=31).map(Height) {
            let state = stored.load_state(&setup.spec, height).unwrap();
            let head = setup.chain.read().unwrap().heads[height.0 as usize].clone();
            let expected = head.ledger().shards()[shard.as_index()];
            assert_eq!(state.map(|state| state.summary()), Some(expected), "{retention_blocks}");
        }
        let heights = Height(first + 1)..=Height(31);
        assert_eq!(store.blocks().list_gaps(heights.clone()), []);
        assert_eq!(stored.list_credit_detail_gaps(heights), [], "{retention_blocks}");
        let snapshot_heights = stored.snapshots().list_heights();
        assert!(snapshot_heights.len() <= 3, "{retention_blocks}: {snapshot_heights:?}");
    }
}

#[tokio::test]
async fn writes_no_snapshot_below_the_retention_window() {
    let setup = Setup { options: ExportOptions::default(), ..Setup::new().await };
    setup.export_backup(None).await.unwrap();
    let store = setup.restore_with_retention(ShardId(0), 1).await;
    let heights = store.get_shard(ShardId(0)).unwrap().snapshots().list_heights();
    assert_eq!(heights, [11, 12].map(Height));
}

#[tokio::test]
async fn restores_a_backup_with_a_corrupt_empty_chunk_that_verify_accepts() {
    let options = ExportOptions { base_interval_blocks: 4, ..Default::default() };
    let (setup, shard) = (Setup { options, ..Setup::new().await }, ShardId(0));
    (0..8).for_each(|_| setup.chain.write().unwrap().advance(&[], &[]));
    setup.export_backup(None).await.unwrap();
    setup.corrupt_chunk(shard, 18);
    verify_backup(setup.open_backup(), Default::default()).await.unwrap();
    let store = setup.restore_with_retention(shard, 5).await;
    assert_eq!(store.get_shard(shard).unwrap().chunks().list_gaps(Height(15)..=Height(20)), []);
}

#[tokio::test]
async fn restores_all_records_around_a_lost_one_and_names_it_for_its_own_shard() {
    let setup = Setup::with_long_backup().await;
    setup.corrupt_chunk(ShardId(0), 15);
    setup.assert_restores_head_state(ShardId(1)).await;
    let store = setup.open_node_store(&MemoryFileSystem::new(), ShardId(0));
    let result = restore_backup(&setup.open_backup(), &store, &ProtocolConfig::default()).await;
    let message = result.unwrap_err().to_string();
    assert!(message.contains("cannot supply chunk 15 of shard 0"), "{message}");
    let (chunks, heights) = (store.get_shard(ShardId(0)).unwrap().chunks(), Height(1)..=Height(28));
    assert_eq!(chunks.list_gaps(heights.clone()), [Height(15)..=Height(15)]);
    assert_eq!(store.blocks().list_gaps(heights), []);
}

#[tokio::test]
async fn restores_the_records_between_several_lost_ones_and_names_each() {
    let setup = Setup::with_long_backup().await;
    [7, 14, 22].into_iter().for_each(|height| setup.corrupt_chunk(ShardId(0), height));
    for height in [17, 20] {
        let header = setup.chain.read().unwrap().blocks[&Height(height)].block.header.clone();
        corrupt_record(&setup.directory.path().join("store/blocks"), &header);
    }
    let store = setup.open_node_store(&MemoryFileSystem::new(), ShardId(0));
    let result = restore_backup(&setup.open_backup(), &store, &ProtocolConfig::default()).await;
    let message = result.unwrap_err().to_string();
    for name in ["chunk 7 of", "chunk 14 of", "chunk 22 of", "block 17 ", "block 20 "] {
        assert!(message.contains(name), "{message}");
    }
    let (stored, heights) = (store.get_shard(ShardId(0)).unwrap(), Height(1)..=Height(28));
    let build_gap = |height| Height(height)..=Height(height);
    assert_eq!(stored.chunks().list_gaps(heights.clone()), [7, 14, 22].map(build_gap));
    assert_eq!(store.blocks().list_gaps(heights), [17, 20].map(build_gap));
    assert!(stored.credit_details().contains(&Height(13)));
}

#[tokio::test]
async fn verify_refuses_a_backup_whose_genesis_is_damaged() {
    let setup = Setup::with_long_backup().await;
    let mut genesis = setup.spec.genesis().clone();
    genesis.parameters.block_interval_ms += 1;
    basalt_files::write_json(&setup.directory.path().join("genesis.json"), &genesis).unwrap();
    let error = verify_backup(setup.open_backup(), Default::default()).await.unwrap_err();
    assert!(error.to_string().contains("genesis.json: the genesis has chain id"), "{error}");
}

#[tokio::test]
async fn a_backup_that_starts_at_the_last_block_of_an_epoch_has_the_next_one() {
    let setup = Setup::new().await;
    {
        let (mut chain, region) = (setup.chain.write().unwrap(), "north".into());
        chain.next_edits = Some(vec![Edit::SetRegion { validator: ValidatorId(0), region }]);
        while chain.get_head().validators().epoch() == 0 {
            chain.add_blocks(1, &[]);
        }
        chain.take_snapshots();
    }
    let nodes = serve_nodes(&[MockNode::new(&setup.chain)]).await;
    let spec = setup.spec.clone_without_epochs().into();
    let pool = NodePool::new(spec, &nodes, Duration::ZERO).unwrap();
    run_export(&pool, setup.directory.path(), &setup.options, None).await.unwrap();
    let saved = basalt_files::read_spec(&setup.directory.path().join("genesis.json")).unwrap();
    assert_eq!(saved.get_latest_validators().epoch(), 1);
}

#[tokio::test]
async fn retention_keeps_between_one_and_two_periods_usable() {
    let options = ExportOptions { retention_blocks: Some(5), ..Default::default() };
    let setup = Setup { options, ..Setup::new().await };
    setup.export_backup(None).await.unwrap();
    for (block_count, expected) in [(5, (12, 17)), (4, (12, 21)), (1, (17, 22)), (30, (47, 52))] {
        setup.add_blocks(block_count);
        setup.export_backup(None).await.unwrap();
        assert_eq!(
            get_range(verify_backup(setup.open_backup(), Default::default()).await),
            expected
        );
        let store = setup.restore_shard(ShardId(0)).await.unwrap();
        assert_eq!(store.blocks().list_gaps(Height(expected.0)..=Height(expected.1)), []);
    }
}

#[tokio::test]
async fn readers_start_again_if_an_export_deletes_their_heights() {
    let options = ExportOptions { retention_blocks: Some(4), ..Default::default() };
    let setup = Setup { options, ..Setup::new().await };
    let extend_backup = async || {
        setup.add_blocks(4);
        setup.export_backup(None).await.unwrap();
    };
    extend_backup().await;
    extend_backup().await;
    let backup = setup.open_backup();
    extend_backup().await;
    assert_eq!(get_range(verify_backup(backup.clone(), Default::default()).await), (20, 24));
    let store = setup.open_node_store(&MemoryFileSystem::new(), ShardId(0));
    restore_backup(&backup, &store, &ProtocolConfig::default()).await.unwrap();
}

#[tokio::test]
async fn restore_names_only_the_heights_that_neither_endorsers_nor_nodes_keep() {
    let (setup, shard) = (Setup::new().await, ShardId(0));
    setup.export_backup(None).await.unwrap();
    let store = setup.restore_shard(shard).await.unwrap();
    let check_shard = async |certified_height: Option<u64>, held_from: Option<u64>| {
        let describe_chunks = |first| {
            StoredHistory::new(
                "chunks",
                Some(shard),
                Height(1)..=Height(80),
                vec![Height(1)..=Height(first - 1)],
            )
        };
        setup.chain.write().unwrap().certified_height = certified_height.map(Height);
        setup.chain.write().unwrap().history = Vec::from_iter(held_from.map(describe_chunks));
        let error = check_restored_shards(&setup.pool, &store, &[shard], Height(12)).await.err()?;
        Some(error.to_string().split([':', ',']).nth(2).unwrap().trim().to_owned())
    };
    setup.add_blocks(64);
    assert_eq!(check_shard(Some(70), None).await, None);
    setup.add_blocks(1);
    assert_eq!(check_shard(Some(70), None).await.unwrap(), "shard 0 lacks heights 13 to 13");
    setup.add_blocks(3);
    assert_eq!(check_shard(Some(70), Some(15)).await.unwrap(), "shard 0 lacks heights 13 to 14");
    for (certified_height, held_from) in [(None, None), (Some(12), None), (Some(70), Some(13))] {
        assert_eq!(check_shard(certified_height, held_from).await, None);
    }
    let edit_response = |path: &str, body| {
        if path.ends_with("status") { Err(ErrorCode::Forbidden) } else { Ok(body) }
    };
    let pool = start_nodes(&[MockNode { edit_response, ..MockNode::new(&setup.chain) }]).await;
    let result = check_restored_shards(&pool, &store, &[shard], Height(12)).await;
    assert!(matches!(result, Err(AuditError::UncheckedRestore { .. })), "{result:?}");
}

#[tokio::test]
async fn restores_through_a_height_on_either_side_of_the_newest_base() {
    let options = ExportOptions { base_interval_blocks: 3, ..Default::default() };
    let setup = Setup { options, ..Setup::new().await };
    setup.export_backup(Some(8)).await.unwrap();
    setup.export_backup(Some(10)).await.unwrap();
    assert_eq!(setup.open_backup().manifest.base_height, Height(8));
    for height in [7, 8, 9].map(Height) {
        let backup = setup.open_backup().limit_height(Some(height)).unwrap();
        let store = setup.open_node_store(&MemoryFileSystem::new(), ShardId(0));
        restore_backup(&backup, &store, &ProtocolConfig::default()).await.unwrap();
        assert_eq!(store.blocks().get_last_key(), Some(height));
        let state = store.get_shard(ShardId(0)).unwrap().load_state(&setup.spec, Height(u64::MAX));
        let expected = setup.chain.read().unwrap().heads[height.0 as usize].ledger().shards()[0];
        assert_eq!(state.unwrap().unwrap().summary(), expected, "height {height}");
    }
    let error = setup.open_backup().limit_height(Some(Height(11))).err().unwrap();
    assert_eq!(error.to_string(), "height 11 is outside the backup's heights 0 to 10");
}

#[tokio::test]
async fn keeps_verifies_and_repairs_the_pending_chunks_of_the_first_base() {
    let shard = ShardId(0);
    let options =
        ExportOptions { retention_blocks: Some(3), shards: vec![shard], ..Default::default() };
    let (setup, batch_count) = create_stalled_setup(options, true).await;
    let stalled_chain = setup.chain.read().unwrap().clone();
    let stalled_height = stalled_chain.get_head().height();
    setup.add_blocks(3);
    setup.export_backup(None).await.unwrap();
    assert_eq!(setup.open_backup().manifest.get_first_height(), stalled_height);
    let count_restored_batches = async || {
        verify_backup(setup.open_backup(), Default::default()).await.unwrap();
        let backup = setup.open_backup().limit_height(Some(stalled_height)).unwrap();
        let store = setup.open_node_store(&MemoryFileSystem::new(), shard);
        restore_backup(&backup, &store, &ProtocolConfig::default()).await.unwrap();
        read_pending_batches(&stalled_chain, &store).len()
    };
    assert_eq!(count_restored_batches().await, batch_count);

    let height = stalled_chain.ledger.ledger().get_inbox(ShardId(1))[0].debit_height;
    setup.corrupt_chunk(shard, height.0);
    let message =
        verify_backup(setup.open_backup(), Default::default()).await.unwrap_err().to_string();
    assert!(message.contains(&format!("cannot supply chunk {height} of shard 0")), "{message}");
    let repairer = setup.export_backup(None).await.unwrap().create_repairer();
    repairer.repair_backup(Height(0)).await.unwrap();
    assert_eq!(count_restored_batches().await, batch_count);
}

#[tokio::test]
async fn exports_no_block_that_a_restart_has_replaced_although_a_node_serves_a_higher_head() {
    let (mut replaced, kept) = (TestChain::with_blocks(10), TestChain::with_blocks(3));
    replaced.take_snapshots();
    let (height, hash) = (Height(3), kept.get_head().hash());
    let spec = Arc::new(restart_spec(kept.ledger.spec(), height, hash, false));
    let nodes =
        serve_nodes(&[replaced, kept].map(|chain| MockNode::new(&chain.into_shared()))).await;
    let create_pool = |nodes| NodePool::new(spec.clone(), nodes, Duration::ZERO).unwrap();
    let options = ExportOptions { skip_history: true, ..Default::default() };
    let directory = tempfile::tempdir().unwrap();
    let result = run_export(&create_pool(&nodes[..1]), directory.path(), &options, None).await;
    assert!(matches!(result, Err(AuditError::Unavailable { record: Record::Head { .. }, .. })));

    let pool = create_pool(&nodes);
    let exporter = run_export(&pool, directory.path(), &options, None).await.unwrap();
    assert_eq!(exporter.manifest().last_height, height);
    assert_eq!(audit_network(&pool, None).await.unwrap().block_hash, hash);
    let path = directory.path().join("trial.csv");
    assert_eq!(export_trial_balance(&pool, None, &path).await.unwrap().block_hash, hash);
}
