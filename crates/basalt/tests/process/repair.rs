//! The replacement of replicas, seen by clients whose `network.json` becomes outdated.

use basalt_api::ReadQuery;
use basalt_client::NodeClient;
use basalt_types::{ShardId, ValidatorId};
use serde_json::Value;

use crate::harness::{Network, NetworkOptions, wait_until};

async fn list_replicas(network: &Network) -> Vec<ValidatorId> {
    let list_shards = async |node: &NodeClient| node.list_shards(ReadQuery::default()).await;
    network
        .ledger
        .call_any_node("the shards are listed", list_shards)
        .await
        .shards
        .remove(0)
        .replicas
}

#[tokio::test]
async fn clients_keep_working_after_every_replica_of_a_shard_is_replaced() {
    let init_arguments = "--block-interval-ms 500 --repair-after-blocks 10";
    let options = NetworkOptions {
        validator_count: 12,
        shard_count: 3,
        init_arguments,
        ..Default::default()
    };
    let mut network = Network::start(options).await;
    network.ledger.send_transfer(0, 1, 25).await;
    let genesis_replicas =
        network.ledger.spec.genesis_placement().get_replicas(ShardId(0)).to_vec();
    assert_eq!(list_replicas(&network).await, genesis_replicas);

    for &replica in &genesis_replicas {
        let index = replica.as_index();
        network.kill_nodes([index]);
        let data_directory = network.workspace.resolve_path(&network.get_home(index)).join("data");
        std::fs::remove_dir_all(data_directory).unwrap();
        wait_until("the replica has departed", async || {
            !list_replicas(&network).await.contains(&replica)
        })
        .await;
        network.ledger.send_transfer(3, 1, 5).await;
        network.start_nodes([index]).await;
    }
    let replicas = list_replicas(&network).await;
    assert!(replicas.iter().all(|replica| !genesis_replicas.contains(replica)), "{replicas:?}");

    // A successor finds its new shard again after a restart.
    let successor = replicas[0].as_index();
    network.kill_nodes([successor]);
    network.start_nodes([successor]).await;
    let status = network.ledger.nodes[successor].get_node_status().await.unwrap();
    assert!(status.shards.iter().any(|stored| stored.shard == ShardId(0)), "{status:?}");
    assert_eq!(network.ledger.get_balance_changes([0, 1, 3]).await, [-25, 45, -20]);

    // Most of the listed replicas are gone, so a payout must find their successors.
    let stakes = network.ledger.spec.genesis_validators().clone();
    let mut lightest = genesis_replicas.clone();
    lightest.sort_by_key(|&id| stakes.get_validator(id).stake);
    assert!(3 * stakes.sum_stake(lightest[..3].iter().copied()) < stakes.total_stake());
    network.kill_nodes(lightest[..3].iter().map(|id| id.as_index()));
    network.workspace.write_file("rows.csv", "to,amount\n1,2.00\n");

    let run_command =
        |command| network.workspace.run_command(&format!("{command} --network net/network.json"));
    assert!(run_command("statement 0").contains("0.25"));
    run_command("payout rows.csv --from 0 --currency USD --payout-id a");
    assert_eq!(network.ledger.get_balance_changes([1]).await, [245]);
    run_command("load --rate 100 --seconds 3 --report report.json");
    let report: Value = network.workspace.read_file("report.json").parse().unwrap();
    assert_eq!((&report["unfinished"], &report["credited"]), (&0.into(), &report["scheduled"]));
    run_command("snapshot export --dir backup --height 0");
    run_command("audit");
}
