//! The `change` commands, and the tools that must follow a change.

use std::{fs, os::unix::fs::PermissionsExt};

use serde_json::Value;

use crate::harness::{Network, NetworkOptions};

const NETWORK: &str = "--network net/network.json";

#[tokio::test]
async fn collects_approvals_in_copies_and_keeps_backups_and_receipts_verifiable() {
    let options =
        NetworkOptions { init_arguments: "--block-interval-ms 400", ..Default::default() };
    let mut network = Network::start(options).await;
    let workspace = &network.workspace;
    workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));

    let propose =
        |name: &str, edits: &str| format!("change propose {NETWORK} --output {name} {edits}");
    let removals = "--remove-validator 0 --remove-validator 1 --remove-validator 2";
    workspace.assert_failure(&propose("a.json", removals), "limited to 10%");
    workspace.assert_failure(&propose("a.json", "--set-stake 8=1"), "validator 8 does not exist");
    let stake = network.ledger.spec.genesis().validators[0].stake / 2;
    let edits = format!("--set-stake 0={stake} --set-region 1=north");
    workspace.run_command(&propose("a.json", &edits));
    workspace.assert_failure(&propose("a.json", &edits), "may hold approvals");
    workspace.run_command(&propose("other.json", "--set-region 1=south"));
    workspace.write_file("b.json", workspace.read_file("a.json"));
    for index in network.list_node_indexes() {
        let name = if index == 0 { "a.json" } else { "b.json" };
        workspace.run_command(&format!("change approve {name} --home {}", network.get_home(index)));
    }
    workspace.write_file("edited.json", workspace.read_file("b.json").replace("north", "south"));

    let submit = |names: &str| format!("change submit {names} {NETWORK}");
    workspace.assert_failure(&submit("a.json"), "1 validators with stake");
    workspace.assert_failure(&submit("edited.json"), "0 validators with stake");
    workspace.assert_failure(&submit("a.json other.json"), "has another change");
    let output = workspace.run_command(&submit("a.json b.json"));
    let last_line = output.lines().last().unwrap();
    assert!(last_line.starts_with("Epoch 1 is active"), "{output}");
    assert_eq!(workspace.run_command(&submit("a.json")).trim(), last_line);
    workspace.assert_failure(&submit("other.json"), "another change has started epoch 1");
    assert!(workspace.run_command(&format!("change status {NETWORK}")).contains("online  north"));

    // Each command starts from the genesis alone.
    let epochs_path = workspace.resolve_path("net/genesis.epochs.json");
    assert_eq!(fs::metadata(&epochs_path).unwrap().permissions().mode() & 0o777, 0o644);
    let run_from_genesis = |command: &str| {
        let _ = fs::remove_file(&epochs_path);
        workspace.run_command(command)
    };
    let transfer =
        run_from_genesis(&format!("transfer {NETWORK} --from 0 --to 1 --amount 2 --json"));
    assert!(epochs_path.exists());
    let id = transfer.parse::<Value>().unwrap()["id"].as_str().unwrap().to_owned();
    run_from_genesis(&format!("receipt save {id} --output receipt.json {NETWORK}"));
    run_from_genesis("receipt verify receipt.json --genesis net/genesis.json");
    run_from_genesis(&format!("audit {NETWORK}"));
    run_from_genesis(&format!("snapshot export {NETWORK} --dir backup"));
    run_from_genesis("snapshot verify --dir backup --genesis net/genesis.json");

    let replica =
        network.ledger.spec.genesis().validators.iter().position(|one| !one.shards.is_empty());
    let (index, home) = (replica.unwrap(), network.get_home(replica.unwrap()));
    network.stop_node(index).await;
    fs::remove_dir_all(network.workspace.resolve_path(&home).join("data")).unwrap();
    fs::remove_file(network.workspace.resolve_path(&home).join("genesis.epochs.json")).unwrap();
    network.workspace.run_command(&format!("snapshot restore --dir backup --home {home}"));
    network.start_nodes([index]).await;
    assert_eq!(network.ledger.nodes[index].get_node_status().await.unwrap().epoch, 1);
}
