//! Restores of validators that have all lost their disks, and of those that changes have added.

use std::{fs, sync::Arc};

use basalt_api::{ReadQuery, ShardOverview};
use basalt_store::{DiskFileSystem, Store, StoreOptions};
use basalt_types::{AccountId, Height, ShardId};
use serde_json::Value;

use crate::epochs::NETWORK;
use crate::harness::{Network, NetworkOptions, wait_for_value, wait_until};

pub const FAST_BLOCKS: &str = "--block-interval-ms 250";

fn delete_data(network: &Network, home: &str) {
    fs::remove_dir_all(network.workspace.resolve_path(home).join("data")).unwrap();
}

fn list_validators(network: &Network) -> std::ops::Range<usize> {
    0..network.ledger.spec.genesis().validators.len()
}

/// Replaces the data of all validators, which are stopped, by `backup`.
pub fn restore_validators(network: &Network, backup: &str) {
    network.workspace.run_command(&format!("snapshot verify --dir {backup}"));
    for home in list_validators(network).map(|index| network.get_home(index)) {
        delete_data(network, &home);
        let workspace = &network.workspace;
        workspace.run_command(&format!("snapshot restore --dir {backup} --home {home} --offline"));
        reset_votes(network, &home);
    }
}

fn reset_votes(network: &Network, home: &str) -> String {
    let command =
        format!("validator unsafe-reset-votes --home {home} --accept-double-signing-risk");
    network.workspace.run_command(&command)
}

/// Starts the validators, and stops the running node `node_index` once it has halted.
async fn start_validators_and_stop_halted_node(network: &mut Network, node_index: usize) {
    list_validators(network).for_each(|index| network.spawn_node(index));
    wait_until("the node has halted", async || {
        let status = network.ledger.nodes[node_index].get_node_status().await;
        status.is_ok_and(|status| status.phase == "halted")
    })
    .await;
    let query = ReadQuery { min_height: Some(Height(1)) };
    let error = network.ledger.nodes[node_index].list_validators(query).await.unwrap_err();
    assert!(error.to_string().contains("halted on a fork"), "{error}");
    network.stop_node(node_index).await;
    network.start_nodes([]).await;
}

async fn activate_change(network: &Network, name: &str, edits: &str) {
    let workspace = &network.workspace;
    workspace.run_command(&format!("change propose {NETWORK} --output {name} {edits}"));
    let homes = Vec::from_iter(list_validators(network).map(|index| network.get_home(index)));
    workspace.run_command(&format!("change approve {name} --home {}", homes.join(" ")));
    let mut submission = workspace.spawn_command(name, &format!("change submit {name} {NETWORK}"));
    assert!(submission.wait_for_exit().await.success(), "{}", submission.read_output());
}

/// Returns the head height and shard 0, as the node `node_index` sees them.
async fn get_first_shard(network: &Network, node_index: usize) -> (Height, ShardOverview) {
    let (node, min_height) = (&network.ledger.nodes[node_index], Some(Height(1)));
    let list_shards = async || node.list_shards(ReadQuery { min_height }).await.ok();
    let mut listing = wait_for_value("the node lists the shards", list_shards).await;
    (listing.height, listing.shards.remove(0))
}

#[tokio::test]
async fn credits_in_flight_to_a_stalled_shard_survive_a_backup_with_a_retention() {
    let options = NetworkOptions { init_arguments: FAST_BLOCKS, ..Default::default() };
    let mut network = Network::start(options).await;
    let export = format!("snapshot export {NETWORK} --dir backup --retention-blocks 4 --follow");
    let mut exporter = network.workspace.spawn_command("export", &export);
    exporter.wait_for_output("exported shards").await;
    let load = format!("load {NETWORK} --rate 200 --seconds 600 --checked-balances 0");
    let load = network.workspace.spawn_command("load", &load);

    // A shard stops with one of its four replicas, which still serves the export.
    let spec = network.ledger.spec.clone();
    let mut replicas = spec.genesis_placement().get_replicas(ShardId(0)).to_vec();
    replicas.sort_by_key(|&id| spec.genesis_validators().get_validator(id).stake);
    let running = replicas.pop().unwrap().as_index();
    let stopped = Vec::from_iter(replicas.iter().map(|id| id.as_index()));
    let stall_height = loop {
        network.ledger.select_node(running).wait_for_blocks(8).await;
        network.kill_nodes(stopped.clone());
        let find_stall = async || {
            let (height, shard) = get_first_shard(&network, running).await;
            let has_stopped = height.count_blocks_since(shard.last_chunk_height) > 12;
            has_stopped.then_some((height, shard.inbox_credit_count))
        };
        match wait_for_value("shard 0 has stopped", find_stall).await {
            // The load had not sent a transfer in the last blocks before the stall.
            (_, 0) => network.start_nodes(stopped.clone()).await,
            (height, _) => break height,
        }
    };
    drop(load);
    wait_until("the backup has deleted the heights of the debits", async || {
        let manifest: Value = network.workspace.read_file("backup/manifest.json").parse().unwrap();
        let first_height = manifest.get("first_height").unwrap_or(&manifest["base_height"]);
        first_height.as_u64() > Some(stall_height.0 + 8)
    })
    .await;
    drop(exporter);
    network.kill_nodes(list_validators(&network).filter(|index| !stopped.contains(index)));

    restore_validators(&network, "backup");
    network.start_nodes(list_validators(&network)).await;
    wait_until("shard 0 has applied its credits", async || {
        let (_, shard) = get_first_shard(&network, running).await;
        shard.inbox_credit_count == 0 && shard.last_chunk_height > stall_height
    })
    .await;
    network.ledger.send_transfer(1, 0, 5).await;
    network.workspace.run_command(&format!("audit {NETWORK} --snapshot backup"));
}

#[tokio::test]
async fn resumes_below_a_lost_change_and_refuses_the_backup_of_the_replaced_branch() {
    let init_arguments = "--block-interval-ms 250 --observer 127.0.0.1";
    let options = NetworkOptions { validator_count: 4, init_arguments, ..Default::default() };
    let mut network = Network::start(options).await;
    let export = |directory: &str| format!("snapshot export {NETWORK} --dir {directory}");
    network.ledger.send_transfer(0, 1, 25).await;
    activate_change(&network, "kept.json", "--set-region 1=north").await;
    network.workspace.run_command(&export("older"));
    let kept_epochs = network.workspace.read_file("older/genesis.epochs.json");
    activate_change(&network, "lost.json", "--set-region 1=south").await;
    network.workspace.run_command(&export("newer"));
    network.stop_all_nodes().await;

    // The gateway and the clients have seen blocks that the older backup lacks.
    let (gateway_index, gateway) = (4, network.get_home(4));
    delete_data(&network, &gateway);
    for directory in [&gateway, "net"] {
        network.workspace.write_file(&format!("{directory}/genesis.epochs.json"), &kept_epochs);
    }
    restore_validators(&network, "older");
    network.start_nodes(list_validators(&network)).await;
    network.start_nodes([gateway_index]).await;
    basalt_files::load_epochs(&network.ledger.file.genesis, &network.ledger.spec).unwrap();
    network.ledger.send_transfer(0, 1, 7).await;
    assert_eq!(network.ledger.get_balance_changes([0, 1]).await, [-32, 32]);
    network.workspace.run_command(&format!("audit {NETWORK}"));

    network.stop_node(gateway_index).await;
    let restore = format!("snapshot restore --dir newer --home {gateway}");
    network.workspace.assert_failure(&format!("{restore} --offline"), "in the home, but");
    delete_data(&network, &gateway);
    network.workspace.assert_failure(&restore, "in the backup, but");
    let lost_epochs = network.workspace.read_file("newer/genesis.epochs.json");
    network.workspace.write_file("net/genesis.epochs.json", lost_epochs);
    // The cause depends on whether the chain has reached the height of that proof.
    network.workspace.assert_failure(&restore, "Nothing was copied");
    network.start_nodes([gateway_index]).await;
    network.ledger.send_transfer(0, 1, 1).await;
}

#[tokio::test]
async fn restore_and_import_first_delete_the_index_segments_that_are_ahead_of_the_chunks() {
    let init_arguments = "--block-interval-ms 250 --observer 127.0.0.1 --observer-shards all";
    let options = NetworkOptions { validator_count: 4, init_arguments, ..Default::default() };
    let (mut network, observer_index) = (Network::start(options).await, 4);
    network.stop_node(observer_index).await;
    network.workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    let home = network.get_home(observer_index);
    let segment = format!("{home}/data/index/shard-0/{:020}.index", 1_000_000);
    for command in ["restore --dir backup".to_owned(), format!("import {NETWORK}")] {
        network.workspace.write_file(&segment, "");
        network.workspace.run_command(&format!("snapshot {command} --home {home}"));
        assert!(!network.workspace.resolve_path(&segment).exists(), "{command}");
    }
}

#[tokio::test]
async fn restores_a_validator_whose_keys_a_lost_change_has_revoked() {
    let options = NetworkOptions { init_arguments: FAST_BLOCKS, ..Default::default() };
    let mut network = Network::start(options).await;
    network.workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    let get_stake = |&index: &usize| network.ledger.spec.genesis().validators[index].stake;
    let index = list_validators(&network).min_by_key(get_stake).unwrap();
    let home = network.get_home(index);
    network.workspace.run_command(&format!("validator rotate-keys --home {home}"));
    network.stop_node(index).await;
    network.start_nodes([index]).await;
    let new_keys = format!("{home}/keys/rotation-1");
    let edits = format!("--rotate-keys {index}={new_keys}/descriptor.json");
    activate_change(&network, "lost.json", &edits).await;
    network.stop_all_nodes().await;

    // The old machine of a moved validator has the proof of the change, but not the new keys.
    fs::remove_dir_all(network.workspace.resolve_path(&new_keys)).unwrap();
    let epochs = network.workspace.read_file("net/genesis.epochs.json");
    network.workspace.write_file(&format!("{home}/genesis.epochs.json"), epochs);
    network.workspace.assert_failure(&format!("node --home {home}"), "a change has revoked");
    restore_validators(&network, "backup");
    network.start_nodes(list_validators(&network)).await;
    network.ledger.select_node(index).wait_for_blocks(2).await;
}

#[tokio::test]
async fn nodes_with_the_blocks_of_a_replaced_branch_stop_only_themselves() {
    let init_arguments = "--block-interval-ms 250 --observer 127.0.0.1";
    let options = NetworkOptions { validator_count: 4, init_arguments, ..Default::default() };
    let (mut network, gateway_index) = (Network::start(options).await, 4);
    for (directory, amount) in [("older", 25), ("newer", 100)] {
        network.ledger.send_transfer(0, 1, amount).await;
        network.workspace.run_command(&format!("snapshot export {NETWORK} --dir {directory}"));
    }
    network.ledger.select_node(gateway_index).wait_for_blocks(2).await;
    network.stop_all_nodes().await;

    // The gateway proves blocks that the older backup lacks, which only a second reset gives up.
    restore_validators(&network, "older");
    network.list_node_indexes().into_iter().for_each(|index| network.spawn_node(index));
    for home in list_validators(&network).map(|index| network.get_home(index)) {
        let path = network.workspace.resolve_path(&home).join("data");
        let read_missing_height = || {
            let files = Arc::new(DiskFileSystem::new_read_only(path.clone()));
            let store = Store::open(files, network.ledger.spec.chain_id(), &[], Default::default());
            store.unwrap().read_branch_record().unwrap().missing_height
        };
        wait_until("blocks are missing", async || read_missing_height() > Height(0)).await;
    }
    for index in list_validators(&network) {
        network.stop_node(index).await;
        let output = reset_votes(&network, &network.get_home(index));
        assert!(output.contains("gives up blocks"), "{output}");
    }
    start_validators_and_stop_halted_node(&mut network, gateway_index).await;
    network.ledger.send_transfer(0, 1, 7).await;
    assert_eq!(network.ledger.get_balance_changes([0, 1]).await, [-32, 32]);

    // Without the records of their resets, the validators would halt on seeing a replaced block.
    network.stop_all_nodes().await;
    for home in list_validators(&network).map(|index| network.get_home(index)) {
        fs::remove_file(network.workspace.resolve_path(&home).join("data/branch")).unwrap();
    }
    let gateway = network.get_home(gateway_index);
    delete_data(&network, &gateway);
    network
        .workspace
        .run_command(&format!("snapshot restore --dir newer --home {gateway} --offline"));
    network.spawn_node(gateway_index);
    start_validators_and_stop_halted_node(&mut network, gateway_index).await;
    network.ledger.send_transfer(0, 1, 1).await;
    assert_eq!(network.ledger.get_balance_changes([0, 1]).await, [-33, 33]);
}

#[tokio::test]
async fn observer_that_reaches_no_validator_after_its_start_serves_only_an_export_of_its_disk() {
    let init_arguments = "--block-interval-ms 250 --observer 127.0.0.1 --observer-shards all";
    let options = NetworkOptions { validator_count: 4, init_arguments, ..Default::default() };
    let (mut network, observer_index) = (Network::start(options).await, 4);
    network.workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    network.ledger.send_transfer(0, 1, 25).await;
    let height = get_first_shard(&network, 0).await.0.saturating_add(2);
    let url = network.ledger.file.nodes[observer_index].api_url.clone();
    let export = format!("snapshot export {NETWORK} --node {url} --height {height} --dir");
    // This export waits until the observer has stored every record.
    network.workspace.run_command(&format!("{export} complete"));
    network.stop_all_nodes().await;

    network.spawn_node(observer_index);
    let observer = &network.ledger.nodes[observer_index];
    wait_until("the observer runs", async || observer.get_node_status().await.is_ok()).await;
    let query = ReadQuery { min_height: Some(Height(1)) };
    let error = observer.list_validators(query).await.unwrap_err();
    assert!(error.to_string().contains("not yet confirmed"), "{error}");
    network.workspace.run_command(&format!("{export} backup"));
    let report = network.workspace.run_command("snapshot verify --dir backup --json");
    assert_eq!(report.parse::<Value>().unwrap()["to_height"], height.0);

    network.spawn_node(0);
    get_first_shard(&network, observer_index).await;
}

#[tokio::test]
async fn restores_the_shard_of_an_added_validator_to_an_empty_disk() {
    let options = NetworkOptions { init_arguments: FAST_BLOCKS, ..Default::default() };
    let network = Network::start(options).await;
    let (workspace, api_port) = (&network.workspace, network.get_spare_port());
    let peer_address = format!("127.0.0.1:{}", api_port + 1);
    workspace.run_command(&format!("validator init --home joiner --peer-address {peer_address}"));
    activate_change(&network, "add.json", "--add-validator local=joiner/descriptor.json").await;
    workspace.run_command(&format!(
        "validator join --home joiner --bundle net --api-listen 127.0.0.1:{api_port} --peer-listen {peer_address}"
    ));
    let joiner = workspace.spawn_command("joiner", "node --home joiner");
    // Only the added validator has room for the shard of the removed one.
    let validators = network.ledger.spec.genesis().validators.iter().enumerate();
    let (index, removed) = validators.min_by_key(|(_, validator)| validator.stake).unwrap();
    let (edits, shard) =
        (format!("--remove-validator {index} --set-stake 8={}", removed.stake), removed.shards[0]);
    wait_until("the added validator is online", async || {
        let propose = format!("change propose {NETWORK} --output probe.json {edits}");
        workspace.create_command(&propose).output().unwrap().status.success()
    })
    .await;
    activate_change(&network, "swap.json", &edits).await;
    wait_until("the added validator has the shard", async || {
        workspace.resolve_path(&format!("joiner/data/shards/{shard}")).exists()
    })
    .await;
    workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    joiner.terminate().await;
    delete_data(&network, "joiner");
    // The index can outlast the directory of its shard.
    let segment = format!("joiner/data/index/shard-{shard}/{:020}.index", 1_000_000);
    fs::create_dir_all(workspace.resolve_path(&segment).parent().unwrap()).unwrap();
    workspace.write_file(&segment, "");
    let output = workspace.run_command("snapshot restore --dir backup --home joiner --offline");
    assert!(output.starts_with(&format!("restored shards {shard}:")), "{output}");
    assert!(!workspace.resolve_path(&segment).exists());
}

#[tokio::test]
async fn second_reset_refuses_blocks_whose_chunks_the_replica_lacks() {
    let options =
        NetworkOptions { validator_count: 4, init_arguments: FAST_BLOCKS, ..Default::default() };
    let mut network = Network::start(options).await;
    network.ledger.send_transfer(0, 1, 5).await;
    network.workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    network.ledger.wait_for_blocks(3).await;
    network.ledger.send_transfer(0, 1, 5).await;
    network.workspace.run_command(&format!("snapshot export {NETWORK} --dir later"));
    network.stop_all_nodes().await;
    restore_validators(&network, "backup");

    // The replica has fetched the later blocks from a survivor that lacks their chunks.
    let spec = &network.ledger.spec;
    let replica = spec.genesis_placement().get_replicas(spec.get_shard(AccountId(0)))[0];
    let (workspace, home) = (&network.workspace, network.get_home(replica.as_index()));
    let [source, target] = ["later/store".into(), format!("{home}/data")].map(|path: String| {
        let files = Arc::new(DiskFileSystem::new(workspace.resolve_path(&path)));
        Store::open(files, spec.chain_id(), &[], StoreOptions::default()).unwrap()
    });
    for height in source.blocks().list_keys(target.blocks().get_last_key().unwrap().next()..) {
        target.blocks().put(height, &source.blocks().get(&height).unwrap().unwrap()).unwrap();
    }
    target.blocks().sync().unwrap();
    drop((source, target));
    let command =
        format!("validator unsafe-reset-votes --home {home} --accept-double-signing-risk");
    workspace.assert_failure(&command, "but those chunks only through");

    workspace.run_command(&format!("snapshot restore --dir later --home {home} --offline"));
    assert!(reset_votes(&network, &home).contains("will vote as if"));
}
