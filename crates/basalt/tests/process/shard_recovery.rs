//! A shard survives the loss of all its replicas' disks without an observer, a backup or an operator.

use std::fs;

use basalt_api::ReadQuery;
use basalt_types::{Height, ShardId};
use futures::future::join_all;

use crate::harness::{Network, NetworkOptions, Process, wait_for_value, wait_until};
use crate::network_restore::activate_change;

/// Returns the shard whose replicas have the least stake, and their node indexes.
fn find_smallest_shard(network: &Network) -> (ShardId, Vec<usize>) {
    let spec = &network.ledger.spec;
    let (validators, placement) = (spec.genesis_validators(), spec.genesis_placement());
    let sum_stake = |shard: &ShardId| validators.sum_stake(placement.get_replicas(*shard).to_vec());
    let shard = spec.iter_shards().min_by_key(sum_stake).unwrap();
    (shard, placement.get_replicas(shard).iter().map(|id| id.as_index()).collect())
}

async fn wipe_nodes(network: &mut Network, node_indexes: &[usize]) {
    network.kill_nodes(node_indexes.to_vec());
    for &index in node_indexes {
        let home = network.workspace.resolve_path(&network.get_home(index));
        fs::remove_dir_all(home.join("data")).unwrap();
    }
    network.start_nodes(node_indexes.to_vec()).await;
}

#[tokio::test]
async fn recovers_every_transfer_after_all_replicas_of_a_shard_lose_their_disks() {
    let options = NetworkOptions {
        validator_count: 16,
        shard_count: 4,
        account_count: 30_000,
        ..Default::default()
    };
    let mut network = Network::start(options).await;
    let (ledger, (shard, replicas)) = (&network.ledger, find_smallest_shard(&network));

    // Each shard sends and receives transfers both before and after the snapshot is certified.
    join_all((0..12).map(|from| ledger.send_transfer(from, (from + 1) % 12, from + 1))).await;
    let snapshot_height = wait_for_snapshot(&network, shard, None).await;
    let statuses = join_all((0..12).map(|from| ledger.send_transfer(from, from + 13, 100))).await;
    assert!(statuses.iter().all(|status| status.debit_height > Some(snapshot_height)));
    let expected = ledger.get_balance_changes(0..25).await;
    assert_eq!((expected[0], expected[1], expected[24]), (-89, -101, 100));

    let has_copy = |&index: &usize| {
        network.workspace.resolve_path(&network.get_home(index)).join("opening").exists()
    };
    wait_until("the opening states are deleted", async || !replicas.iter().any(has_copy)).await;
    wipe_nodes(&mut network, &replicas).await;

    assert_eq!(network.ledger.get_balance_changes(0..25).await, expected);
    let metrics = join_all(replicas.iter().map(|&index| network.ledger.nodes[index].get_metrics()));
    let has_recovered = |metrics: String| !metrics.contains("basalt_shard_recoveries_total 0");
    assert!(metrics.await.into_iter().map(Result::unwrap).any(has_recovered));
    join_all((0..12).map(|to| network.ledger.send_transfer(to + 13, to, 100))).await;
    assert_eq!(network.ledger.get_balance_changes(13..25).await, [0; 12]);
}

#[tokio::test]
async fn recovers_a_shard_that_loses_its_data_before_its_first_certified_snapshot() {
    // The 25 parts of a shard take 100 blocks to certify.
    let options = NetworkOptions {
        validator_count: 16,
        shard_count: 4,
        account_count: 400_000,
        ..Default::default()
    };
    let mut network = Network::start(options).await;
    let (shard, replicas) = find_smallest_shard(&network);
    let ledger = &network.ledger;
    join_all((0..12).map(|from| ledger.send_transfer(from, (from + 1) % 12, from + 1))).await;
    let expected = ledger.get_balance_changes(0..12).await;
    let shards = ledger.nodes[0].list_shards(ReadQuery::default()).await.unwrap().shards;
    assert_eq!(shards[shard.as_index()].certified_snapshot_height, None);

    wipe_nodes(&mut network, &replicas).await;
    assert_eq!(network.ledger.get_balance_changes(0..12).await, expected);
    join_all((0..12).map(|to| network.ledger.send_transfer((to + 1) % 12, to, to + 1))).await;
    assert_eq!(network.ledger.get_balance_changes(0..12).await, [0; 12]);
}

/// Waits for a certified snapshot of `shard` above `min_height`, and returns its height.
async fn wait_for_snapshot(
    network: &Network,
    shard: ShardId,
    min_height: Option<Height>,
) -> Height {
    wait_for_value("the shard has a new certified snapshot", async || {
        let response = network.ledger.nodes[0].list_shards(ReadQuery::default()).await.ok()?;
        response.shards[shard.as_index()]
            .certified_snapshot_height
            .filter(|&one| Some(one) > min_height)
    })
    .await
}

#[tokio::test]
async fn recovers_from_the_snapshots_before_and_after_the_activation_of_cycle_clocks() {
    // Version 5 gives the 10 parts of a shard two ticks a block.
    let options = NetworkOptions {
        validator_count: 16,
        shard_count: 4,
        account_count: 160_000,
        init_arguments: "--block-interval-ms 250 --protocol-version 4 --repair-after-blocks 20",
        ..Default::default()
    };
    let mut network = Network::start(options).await;
    let (shard, replicas) = find_smallest_shard(&network);
    wait_for_snapshot(&network, shard, None).await;
    activate_change(&network, "version.json", "--activate-version 5").await;
    let activation_height = network.ledger.wait_for_blocks(1).await;
    for round in 1..=2 {
        if round == 2 {
            wait_for_snapshot(&network, shard, Some(activation_height)).await;
        }
        let ledger = &network.ledger;
        join_all((0..12).map(|from| ledger.send_transfer(from, from + 13, 100))).await;
        wipe_nodes(&mut network, &replicas).await;
        assert_eq!(network.ledger.get_balance_changes(13..25).await, [100 * round; 12]);
    }
}

#[tokio::test]
async fn validators_with_full_disks_finalize_blocks_and_refuse_transactions() {
    let node_arguments = "--set protocol.disk_reserve_mib=4000000000";
    let mut network = Network::start(NetworkOptions::default()).await;
    network.stop_all_nodes().await;
    let processes = Vec::from_iter(network.list_node_indexes().into_iter().map(|index| {
        let arguments = format!("node --home {} {node_arguments}", network.get_home(index));
        network.workspace.spawn_command(&format!("full-{index}"), &arguments)
    }));
    let ledger = &network.ledger;
    ledger.wait_for_blocks(2).await;
    let batch = [ledger.sign_transfer(0, 1, 5).await];
    for node in &ledger.nodes {
        let get_phase = async || node.get_node_status().await.map(|status| status.phase);
        wait_until("the disk is full", async || {
            get_phase().await.is_ok_and(|one| one == "disk_full")
        })
        .await;
        assert!(node.check_readiness().await.is_err());
        if let Ok(response) =
            node.submit_batch(ledger.spec.chain_id(), &batch, ReadQuery::default()).await
        {
            assert!(response.results[0].error.is_some(), "{response:?}");
        }
    }
    ledger.wait_for_blocks(2).await;
    assert!(processes[0].read_output().contains("the disk is full"));
    assert_eq!(ledger.get_balance_changes([1]).await, [0]);

    join_all(processes.into_iter().map(Process::terminate)).await;
    network.start_nodes(network.list_node_indexes()).await;
    network.ledger.submit_transaction(&batch[0]).await;
    assert_eq!(network.ledger.get_balance_changes([1]).await, [5]);
}

#[tokio::test]
async fn recovers_a_shard_that_loses_its_data_right_after_a_restart_of_the_chain() {
    // The 25 parts of a shard take 100 blocks to certify.
    let options = NetworkOptions {
        validator_count: 16,
        shard_count: 4,
        account_count: 400_000,
        ..Default::default()
    };
    let mut network = Network::start(options).await;
    let (shard, replicas) = find_smallest_shard(&network);
    let ledger = &network.ledger;
    join_all((0..12).map(|from| ledger.send_transfer(from, (from + 1) % 12, from + 1))).await;
    crate::network_restore::export_backup(&network, "backup");
    network.stop_all_nodes().await;
    crate::network_restore::restart_validators(&mut network, "backup");
    network.start_nodes(crate::network_restore::list_validators(&network)).await;
    let ledger = &network.ledger;
    join_all((0..12).map(|from| ledger.send_transfer(from, (from + 1) % 12, 100 * from + 1))).await;
    let expected = ledger.get_balance_changes(0..12).await;
    let shards = ledger.nodes[0].list_shards(ReadQuery::default()).await.unwrap().shards;
    assert_eq!(shards[shard.as_index()].certified_snapshot_height, None);

    wipe_nodes(&mut network, &replicas).await;
    assert_eq!(network.ledger.get_balance_changes(0..12).await, expected);
    join_all((0..12).map(|from| network.ledger.send_transfer(from, from + 12, 1))).await;
}
