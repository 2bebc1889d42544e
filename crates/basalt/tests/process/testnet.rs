//! `basalt testnet`.

use std::fs;

use basalt_files::{NetworkFile, read_genesis, write_json};
use basalt_types::Hash;

use crate::harness::{Ledger, Reservation, Workspace, open_store, wait_until};

const INIT: &str =
    "testnet init --hosts hosts.csv --seed 7 --validators 8 --shards 2 --accounts 100";

/// Lists the local machine under two names.
fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    workspace.write_file("hosts.csv", "host,region\n127.0.0.1,east\nlocalhost,west\n");
    workspace
}

/// Returns the ids of the validators that have a home under `directory`.
fn list_local_validators(workspace: &Workspace, directory: &str) -> Vec<usize> {
    let has_home =
        |id: &usize| workspace.resolve_path(&format!("{directory}/nodes/validator-{id}")).exists();
    (0..8).filter(has_home).collect()
}

#[tokio::test]
async fn forms_one_network_from_separate_inits_and_starts_only_stopped_nodes() {
    let (reservation, workspace) = (Reservation::acquire().await, create_workspace());
    let init = format!("{INIT} --listen-ip 127.0.0.1 --base-port {}", reservation.base_port);
    workspace.run_command(&format!("{init} --dir client --host elsewhere"));
    workspace.run_command(&format!("{init} --dir east --host 127.0.0.1"));
    workspace
        .run_command(&format!("{init} --dir west --host localhost --genesis client/genesis.json"));
    let west_ids = list_local_validators(&workspace, "west");
    assert_eq!((list_local_validators(&workspace, "client").len(), west_ids.len()), (0, 4));

    let east = workspace.spawn_command("east", "testnet start --dir east");
    let mut subset = workspace
        .spawn_command("subset", &format!("testnet start --dir west --nodes {}", west_ids[0]));
    subset.wait_for_output("Started 1 nodes").await;
    let ledger = Ledger::open(&workspace.resolve_path("client/network.json"));
    wait_until("the node runs", async || ledger.nodes[west_ids[0]].check_health().await.is_ok())
        .await;
    let mut remainder = workspace.spawn_command("remainder", "testnet start --dir west");
    remainder.wait_for_output("Started 3 nodes; 1 were already running").await;

    ledger.send_transfer(0, 1, 9).await;
    assert_eq!(ledger.get_balance_changes([0, 1]).await, [-9, 9]);
    tokio::join!(east.terminate(), subset.terminate(), remainder.terminate());
}

#[test]
fn writes_empty_vote_record_only_for_validator_that_cannot_have_voted() {
    let workspace = create_workspace();
    let init = format!("{INIT} --host localhost");
    workspace.run_command(&format!("{init} --dir first"));
    workspace.run_command(&format!("{init} --dir replacement --rejoin"));
    let ids = list_local_validators(&workspace, "first");
    let get_home =
        |directory, id| workspace.resolve_path(&format!("{directory}/nodes/validator-{id}"));
    let load_records = |directory| -> Vec<_> {
        ids.iter().map(|&id| open_store(&get_home(directory, id)).votes().load().unwrap()).collect()
    };
    assert_eq!(load_records("replacement"), [None, None, None, None]);

    open_store(&get_home("first", ids[0])).votes().write_synced(&[7]).unwrap();
    fs::remove_dir_all(get_home("first", ids[1]).join("data")).unwrap();
    fs::remove_dir_all(get_home("first", ids[2])).unwrap();
    workspace.run_command(&format!("{init} --dir first"));
    assert_eq!(load_records("first"), [Some(vec![7]), None, None, Some(Vec::new())]);
}

#[test]
fn rejects_options_or_genesis_of_another_network() {
    let workspace = create_workspace();
    let init = format!("{INIT} --host localhost");
    workspace.run_command(&format!("{init} --dir net"));
    let read_network = || NetworkFile::read(&workspace.resolve_path("net/network.json")).unwrap();
    let network = read_network();
    workspace.assert_failure(
        &format!("{} --dir net", init.replace("100", "101")),
        "different --accounts",
    );
    assert_eq!(read_network(), network);

    let mut genesis = read_genesis(&network.genesis).unwrap();
    genesis.shards[1].state_root = Hash([1; 32]);
    write_json(&workspace.resolve_path("altered.json"), &genesis).unwrap();
    workspace.assert_failure(
        &format!("{init} --dir other --genesis altered.json"),
        "shard 1 has derived state_root",
    );
}

#[test]
fn requires_explicit_option_for_small_committees() {
    let workspace = create_workspace();
    let init = format!("{INIT} --host elsewhere --dir net --seats 12");
    workspace.assert_failure(&init, "--unsafe-committees");
    workspace.assert_failure(&format!("{init} --fault-threshold 20%"), "--unsafe-committees");
    let output = workspace.run_command(&format!("{init} --fault-threshold 1%"));
    assert!(output.contains("12 seats (quorum 9); tolerates 1."), "{output}");
}

#[test]
fn refuses_to_start_from_inconsistent_home() {
    let workspace = create_workspace();
    workspace.run_command(&format!("{INIT} --host localhost --dir net"));
    let home = format!("net/nodes/validator-{}", list_local_validators(&workspace, "net")[0]);
    let node = format!("node --home {home}");
    workspace
        .assert_failure(&format!("{node} --set network.validator_addresses=[]"), "has 0 entries");
    workspace.assert_failure(&format!("{node} --set observer.shards=[]"), "belongs to validator");
    workspace.write_file(&format!("{home}/keys/consensus.key"), "11".repeat(32));
    workspace.assert_failure(&node, "consensus.key does not match");
    workspace.write_file(&format!("{home}/keys/network.key"), "11".repeat(32));
    workspace.assert_failure(&node, "no validator in the genesis has network key");
}
