//! What the keys and controllers whose replacement a restart has undone can sign.

use std::fs;

use basalt_types::{AccountId, ShardId};

use crate::epochs::NETWORK;
use crate::harness::Network;
use crate::network_restore::*;

const SHORT_PAUSE: &str = "--dir backup --pause-blocks 1";
const LIST_NAME: &str = "genesis.replaced-keys.json";

fn get_treasury(network: &Network) -> AccountId {
    network.ledger.spec.genesis().currencies[0].treasury
}

/// Returns the replicas of the treasury's shard, by ascending stake.
fn list_treasury_replicas(network: &Network) -> Vec<usize> {
    let (nodes, genesis) = (&network.ledger.file.nodes, network.ledger.spec.genesis());
    let shard = network.ledger.spec.get_shard(get_treasury(network));
    let mut indexes = Vec::from_iter(list_validators(network));
    indexes.retain(|&index| nodes[index].shards.contains(&shard));
    indexes.sort_by_key(|&index| genesis.validators[index].stake);
    indexes
}

fn format_rotation(account: AccountId, name: &str) -> String {
    format!("account rotate-key {account} --new-key {name}.key {NETWORK}")
}

fn format_transfer(network: &Network, node_index: usize) -> String {
    let (treasury, url) = (get_treasury(network), &network.ledger.file.nodes[node_index].api_url);
    format!("transfer {NETWORK} --node {url} --from {treasury} --to 1 --amount 1")
}

/// Returns whether `command` ends with a timeout. Otherwise it must succeed.
fn is_refused(network: &Network, command: &str) -> bool {
    let mut command = network.workspace.create_command(&format!("{command} --timeout 4"));
    let output = command.output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
    !output.status.success()
}

/// Stops all nodes once they have the last transaction.
async fn stop_chain(network: &mut Network) {
    for index in list_validators(network) {
        network.ledger.select_node(index).wait_for_blocks(2).await;
    }
    network.stop_all_nodes().await;
}

/// Returns a stopped network whose treasury has rotated to `name.key` after the export of `backup`.
async fn rotate_after_backup(name: &str) -> Network {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    network.workspace.run_command(&format!("key generate {name}.key"));
    network.workspace.run_command(&format_rotation(get_treasury(&network), name));
    stop_chain(&mut network).await;
    network
}

fn join_and_accept(network: &mut Network) {
    join_validators(network, "restart.json", "backup");
    accept_restart(network, "restart.json");
}

/// Starts the nodes, and waits for the end of the pause.
async fn resume_chain(network: &mut Network) {
    network.start_nodes(list_validators(network)).await;
    network.ledger.send_transfer(0, 1, 7).await;
}

async fn restart_chain(network: &mut Network) {
    approve_restart(network, "restart.json", SHORT_PAUSE);
    join_and_accept(network);
    resume_chain(network).await;
}

#[tokio::test]
async fn the_operators_name_the_key_that_replaces_a_thiefs_rotation() {
    let mut network = rotate_after_backup("thief").await;
    let (treasury, home) = (get_treasury(&network), network.get_home(0));
    let key = network.workspace.run_command("key generate owner.key");
    approve_restart(&network, "restart.json", SHORT_PAUSE);
    let approve = format!("recovery approve restart.json --home {home} --new-key {treasury}");
    network.workspace.assert_failure(&approve, "ACCOUNT=KEY");
    let output = network.workspace.run_command(&format!("{approve}={}", key.trim()));
    assert!(output.contains(&format!("account {treasury} can only change")), "{output}");
    join_and_accept(&mut network);
    resume_chain(&mut network).await;
    assert!(is_refused(&network, &format_rotation(treasury, "thief")));
    network.workspace.run_command(&format_rotation(treasury, "owner"));
    network.workspace.run_command(&format!("{} --key owner.key", format_transfer(&network, 0)));
}

#[tokio::test]
async fn every_home_keeps_the_replaced_keys_of_all_shards_without_its_data() {
    let mut network = rotate_after_backup("owner").await;
    restart_chain(&mut network).await;
    let (index, expected) = (
        list_treasury_replicas(&network)[0],
        network.workspace.read_file(&format!("net/{LIST_NAME}")),
    );
    assert!(expected.contains("old_keys"), "{expected}");
    let home = network.get_home(index);
    network.stop_node(index).await;
    delete_data(&network, &home);
    fs::remove_file(network.workspace.resolve_path(&format!("{home}/{LIST_NAME}"))).unwrap();
    network.workspace.run_command(&format!("validator join --home {home} --bundle net --rejoin"));
    for home in list_homes(&network) {
        assert_eq!(network.workspace.read_file(&format!("{home}/{LIST_NAME}")), expected);
    }
    network.start_nodes([index]).await;
    network.ledger.select_node(index).send_transfer(2, 1, 7).await;
    assert!(is_refused(&network, &format_transfer(&network, index)));
}

#[tokio::test]
async fn a_repeated_join_takes_the_rotation_that_a_later_approver_adds() {
    let mut network = rotate_after_backup("owner").await;
    let (replicas, workspace) = (list_treasury_replicas(&network), &network.workspace);
    let mut homes = list_homes(&network);
    let survivor = homes.remove(replicas[0]);
    homes.iter().for_each(|home| delete_data(&network, home));
    workspace.run_command(&format!("recovery propose --output restart.json {SHORT_PAUSE}"));
    workspace.run_command(&format!("recovery approve restart.json --home {}", homes.join(" ")));
    let join = format!("recovery join restart.json --home {survivor} --dir backup");
    let warning = workspace.create_command(&join).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&warning).contains("recovery approve"));
    join_validators(&network, "restart.json", "backup");
    workspace.run_command(&format!("recovery approve restart.json --home {survivor}"));
    join_and_accept(&mut network);
    resume_chain(&mut network).await;
    assert!(is_refused(&network, &format_transfer(&network, replicas[1])));
}

#[tokio::test]
async fn reopen_names_a_registrar_that_must_repeat_its_rotation() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    network.workspace.run_command("key generate new.key");
    let rotations = [0, 1].map(|shard| {
        format_rotation(network.ledger.spec.get_registrar_account(ShardId(shard)), "new")
    });
    rotations.iter().for_each(|command| drop(network.workspace.run_command(command)));
    stop_chain(&mut network).await;
    approve_restart(&network, "restart.json", "--dir backup --pause-blocks 1000");
    join_and_accept(&mut network);
    network.start_nodes(list_validators(&network)).await;
    let reopen = format!("recovery reopen {NETWORK} --reserve 1");
    network.workspace.assert_failure(&reopen, "key change of registrar");
    rotations.iter().for_each(|command| drop(network.workspace.run_command(command)));
    network.workspace.run_command(&format!("{reopen} --key new.key"));
}

#[tokio::test]
async fn a_replaced_controller_only_freezes_until_a_change_names_controllers() {
    let mut network = start_small_network(FAST_BLOCKS).await;
    export_backup(&network, "backup");
    activate_change(&network, "first.json", "--set-controllers BP38-20,BP35-21").await;
    stop_chain(&mut network).await;
    restart_chain(&mut network).await;
    network.workspace.run_command(&format!("account freeze 10 {NETWORK}"));
    let unfreeze = format!("account unfreeze 10 {NETWORK}");
    assert!(is_refused(&network, &unfreeze));
    let controller = network.ledger.spec.get_registrar_account(ShardId(0));
    let edit = format!("--set-controllers {controller},BP35-21");
    activate_change(&network, "second.json", &edit).await;
    network.workspace.run_command(&unfreeze);
}

/// The rule is local, so endorsers accept the chunks of a replica that ignores it.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_faulty_replica_includes_no_transfer_of_a_replaced_key() {
    let mut network = rotate_after_backup("owner").await;
    approve_restart(&network, "restart.json", SHORT_PAUSE);
    join_and_accept(&mut network);
    let index = list_treasury_replicas(&network)[0];
    let path = format!("{}/{LIST_NAME}", network.get_home(index));
    fs::remove_file(network.workspace.resolve_path(&path)).unwrap();
    resume_chain(&mut network).await;
    let output = network.workspace.create_command(&format_transfer(&network, index)).output();
    assert!(!output.unwrap().status.success(), "known issue: the old key pays");
}

/// Version 5 has no key generations, which distinguish that state from the one at the restart.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn an_account_of_version_5_pays_after_returning_to_its_replaced_key() {
    let mut network = start_small_network("--block-interval-ms 250 --protocol-version 5").await;
    let rotate = |name| format_rotation(AccountId(10), name);
    let repeat = format!("{} --key first.key", rotate("second"));
    for command in ["key generate first.key", "key generate second.key", &rotate("first")] {
        network.workspace.run_command(command);
    }
    export_backup(&network, "backup");
    network.workspace.run_command(&repeat);
    stop_chain(&mut network).await;
    restart_chain(&mut network).await;
    network.workspace.run_command(&repeat);
    network.workspace.run_command(&format!("{} --key second.key", rotate("first")));
    let transfer = format!("transfer {NETWORK} --from 10 --to 1 --amount 1 --key first.key");
    assert!(!is_refused(&network, &transfer), "known issue: the account is blocked");
}
