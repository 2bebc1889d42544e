//! An export continues after interruptions, past damaged files, and with old or faulty nodes.

use std::sync::atomic::{AtomicBool, Ordering};

use basalt_api::{ErrorCode, SnapshotListResponse};
use basalt_audit::ExportOptions;
use basalt_runtime::testing::TestLedger;
use basalt_types::{Height, ShardId};
use serde_json::Value;

use crate::backup::{Setup, get_range};
use crate::support::*;

impl Setup {
    async fn export_and_repair(&self) -> basalt_audit::Result<()> {
        self.export_backup(None).await?.create_repairer().repair_backup(Height(0)).await
    }
}

#[tokio::test]
async fn creates_a_backup_after_several_interrupted_downloads_of_its_first_state() {
    let setup = Setup::new().await;
    let snapshots = setup.chain.read().unwrap().snapshots.clone();
    setup.chain.write().unwrap().snapshots.clear();
    for _ in 0..3 {
        assert!(setup.export_backup(None).await.is_err());
        setup.add_blocks(1);
    }
    setup.chain.write().unwrap().snapshots = snapshots;
    setup.export_and_repair().await.unwrap();
    assert_eq!(get_range(verify_backup(setup.open_backup()).await), (15, 15));
}

#[tokio::test]
async fn keeps_the_history_of_a_backup_without_its_manifest_and_checkpoints() {
    for first_height in [0, 3] {
        let setup = Setup::new().await;
        setup.export_backup(Some(first_height)).await.unwrap();
        setup.export_backup(Some(10)).await.unwrap();
        std::fs::remove_file(setup.directory.path().join("manifest.json")).unwrap();
        std::fs::write(setup.directory.path().join("store/checkpoints/0000000000.log"), "")
            .unwrap();
        setup.export_and_repair().await.unwrap();
        assert_eq!(get_range(verify_backup(setup.open_backup()).await), (first_height, 12));
    }
}

#[tokio::test]
async fn keeps_the_history_of_a_backup_without_its_manifest_and_first_checkpoint() {
    let mut setup = Setup::new().await;
    setup.options.base_interval_blocks = 4;
    setup.export_backup(Some(3)).await.unwrap();
    setup.export_backup(Some(8)).await.unwrap();
    setup.export_backup(Some(10)).await.unwrap();
    let store = setup.open_writable_store();
    let newest_checkpoint = store.checkpoints().get(&Height(8)).unwrap().unwrap();
    store.checkpoints().clear().unwrap();
    store.checkpoints().put(Height(8), &newest_checkpoint).unwrap();
    store.checkpoints().sync().unwrap();
    drop(store);
    std::fs::remove_file(setup.directory.path().join("manifest.json")).unwrap();
    setup.export_and_repair().await.unwrap();
    assert_eq!(get_range(verify_backup(setup.open_backup()).await), (3, 12));
}

#[tokio::test]
async fn keeps_the_history_of_a_backup_without_its_manifest_and_one_first_snapshot() {
    for first_height in [0, 3] {
        let mut setup = Setup::new().await;
        setup.options.base_interval_blocks = 4;
        for height in [first_height, 8, 10] {
            setup.export_backup(Some(height)).await.unwrap();
        }
        let directory = setup.directory.path();
        let entries = std::fs::read_dir(directory.join("store/shards/0/snapshots")).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        let oldest =
            paths.filter(|path| path.extension().is_some_and(|one| one == "snapshot")).min();
        std::fs::remove_file(oldest.unwrap()).unwrap();
        std::fs::remove_file(directory.join("manifest.json")).unwrap();
        assert!(verify_backup(setup.open_backup()).await.is_err());
        setup.export_and_repair().await.unwrap();
        assert_eq!(get_range(verify_backup(setup.open_backup()).await), (first_height, 12));
    }
}

#[tokio::test]
async fn a_rebuilt_manifest_omits_the_uncommitted_blocks_of_a_replaced_branch() {
    let setup = Setup::new().await;
    setup.export_backup(None).await.unwrap();
    let path = setup.directory.path().join("manifest.json");
    let committed_manifest = std::fs::read(&path).unwrap();
    setup.add_blocks(5);
    setup.export_backup(None).await.unwrap();
    // The export is killed before it commits, and the network replaces the blocks above 12.
    std::fs::write(&path, committed_manifest).unwrap();
    let setup = Setup { directory: setup.directory, ..Setup::new().await };
    setup.chain.write().unwrap().add_blocks(2, &[ShardId(0)]);
    setup.export_backup(None).await.unwrap();

    std::fs::remove_file(&path).unwrap();
    assert_eq!(get_range(verify_backup(setup.open_backup()).await), (12, 14));
    setup.add_blocks(4);
    setup.export_and_repair().await.unwrap();
    assert_eq!(get_range(verify_backup(setup.open_backup()).await), (12, 18));
    setup.assert_restores_head_state(ShardId(0)).await;
}

#[tokio::test]
async fn no_flipped_bit_of_the_manifest_changes_the_shards_or_heights() {
    let setup = Setup::with_long_backup().await;
    let (path, expected) =
        (setup.directory.path().join("manifest.json"), setup.open_backup().manifest);
    let original = std::fs::read(&path).unwrap();
    for (index, bit) in (0..original.len()).flat_map(|index| (0..8).map(move |bit| (index, bit))) {
        let mut bytes = original.clone();
        bytes[index] ^= 1 << bit;
        std::fs::write(&path, bytes).unwrap();
        assert_eq!(setup.open_backup().manifest, expected, "index={index} bit={bit}");
    }
}

#[tokio::test]
async fn opens_the_manifests_of_earlier_releases_and_refuses_a_later_one() {
    let mut setup = Setup::new().await;
    setup.options.shards = vec![ShardId(0), ShardId(1)];
    setup.export_backup(None).await.unwrap();
    let path = setup.directory.path().join("manifest.json");
    for (version, shards) in [(1, "0, 1"), (2, "0, 1"), (2, "0, 0"), (5, "0, 1")] {
        let heights = r#""base_height": 12, "last_height": 12"#;
        std::fs::write(
            &path,
            format!(r#"{{"version": {version}, "shards": [{shards}], {heights}}}"#),
        )
        .unwrap();
        match setup.export_backup(None).await {
            Ok(exporter) => {
                assert_eq!(
                    (version < 5, &exporter.manifest().shards),
                    (true, &setup.options.shards)
                );
            }
            Err(error) => assert!(version == 5 && error.to_string().contains("version"), "{error}"),
        }
    }
}

#[tokio::test]
async fn one_lost_record_stops_no_other_repair() {
    let setup = Setup::with_long_backup().await;
    let header = setup.chain.read().unwrap().blocks[&Height(3)].block.header.clone();
    corrupt_record(&setup.directory.path().join("store/blocks"), &header);
    for (shard, height) in [(0, 14), (0, 15), (0, 16), (3, 20)] {
        setup.corrupt_chunk(ShardId(shard), height);
    }
    setup.chain.write().unwrap().blocks.remove(&Height(3));
    setup.chain.write().unwrap().encoded_chunks.remove(&(ShardId(0), Height(15)));
    let message = setup.export_and_repair().await.unwrap_err().to_string();
    assert!(message.starts_with("no node served block 3"), "{message}");
    let store = setup.open_writable_store();
    let list_gaps = |shard| {
        store.open_shard(ShardId(shard)).unwrap().chunks().list_gaps(Height(1)..=Height(28))
    };
    // A read removes a corrupt record from the listing.
    for (shard, height) in [(0, 14), (0, 15), (0, 16), (3, 20)] {
        store.open_shard(ShardId(shard)).unwrap().chunks().get(&Height(height)).unwrap();
    }
    assert_eq!([0, 3].map(list_gaps), [vec![Height(15)..=Height(15)], vec![]]);
}

#[tokio::test]
async fn extends_the_history_while_no_new_base_can_be_written() {
    let mut setup = Setup::new().await;
    setup.options.base_interval_blocks = 4;
    setup.export_backup(None).await.unwrap();
    std::fs::remove_dir_all(setup.directory.path().join("store/shards/1/snapshots")).unwrap();
    setup.chain.write().unwrap().snapshots.clear();
    setup.add_blocks(5);
    let manifest = setup.export_backup(None).await.unwrap().manifest().clone();
    assert_eq!((manifest.base_height, manifest.last_height), (Height(12), Height(17)));
}

/// Nodes of release 0.1.0 list no payment sets.
fn omit_payments(path: &str, body: Vec<u8>) -> Result<Vec<u8>, ErrorCode> {
    if !path.ends_with("/snapshots") {
        return Ok(body);
    }
    let mut listing: Value = serde_json::from_slice(&body).unwrap();
    for snapshot in listing["snapshots"].as_array_mut().unwrap() {
        snapshot.as_object_mut().unwrap().remove("payments");
    }
    Ok(serde_json::to_vec(&listing).unwrap())
}

#[tokio::test]
async fn creates_a_backup_from_nodes_that_list_no_payment_sets() {
    let mut setup = Setup { options: ExportOptions::default(), ..Setup::new().await };
    let node = MockNode { edit_response: omit_payments, ..MockNode::new(&setup.chain) };
    setup.pool = start_nodes(&[node]).await;
    setup.export_backup(None).await.unwrap();
    assert_eq!(get_range(verify_backup(setup.open_backup()).await), (0, 12));
}

static HAS_REQUESTED_FALSE_OFFER: AtomicBool = AtomicBool::new(false);

/// Inflates the payment set of the snapshots at height 2.
fn inflate_record_count(path: &str, body: Vec<u8>) -> Result<Vec<u8>, ErrorCode> {
    HAS_REQUESTED_FALSE_OFFER.fetch_or(path.contains("/snapshots/2/"), Ordering::Relaxed);
    let Ok(mut listing) = serde_json::from_slice::<SnapshotListResponse>(&body) else {
        return Ok(body);
    };
    let offer = listing.snapshots.iter_mut().find(|snapshot| snapshot.height == Height(2));
    offer.unwrap().payments.0.record_count = 1 << 40;
    Ok(serde_json::to_vec(&listing).unwrap())
}

#[tokio::test]
async fn downloads_no_part_of_a_snapshot_with_a_false_record_count() {
    let mut chain = TestChain::new(TestLedger::default());
    chain.add_blocks(2, &[]);
    chain.take_snapshots();
    chain.add_blocks(2, &[]);
    let node =
        MockNode { edit_response: inflate_record_count, ..MockNode::new(&chain.into_shared()) };
    let setup = Setup { pool: start_nodes(&[node]).await, ..Setup::new().await };
    setup.export_backup(None).await.unwrap();
    assert!(!HAS_REQUESTED_FALSE_OFFER.load(Ordering::Relaxed));
}
