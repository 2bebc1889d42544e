//! The `change` commands, and the tools that must follow a change.

use std::{fs, os::unix::fs::PermissionsExt};

use basalt_types::AccountId;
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
    let total_stake = network.ledger.spec.genesis_validators().total_stake();
    for (name, edits, expected) in [
        ("version.json", "--activate-version 7", (5 * total_stake).div_ceil(6)),
        ("forced.json", "--activate-version 7 --force-version", 2 * total_stake / 3 + 1),
    ] {
        let output = workspace.run_command(&propose(name, edits));
        assert!(output.contains(&format!("approvals of stake {expected} of")), "{output}");
        workspace.assert_failure(&submit(name), &format!("at least {expected}"));
    }
    let output = workspace.run_command(&submit("a.json b.json"));
    assert!(output.contains("until about height"), "{output}");
    let last_line = output.lines().last().unwrap();
    assert!(last_line.starts_with("Epoch 1 is active"), "{output}");
    assert_eq!(workspace.run_command(&submit("a.json")).lines().last(), Some(last_line));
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

#[tokio::test]
async fn adds_a_currency_that_every_tool_then_handles() {
    let options =
        NetworkOptions { init_arguments: "--block-interval-ms 300", ..Default::default() };
    let network = Network::start(options).await;
    let (workspace, treasury) = (&network.workspace, AccountId(7));
    let propose = |currency: &str| {
        format!("change propose {NETWORK} --output gbp.json --add-currency {currency}")
    };
    workspace.assert_failure(&propose(&format!("usd,2,5,{treasury}")), "must be unique");
    workspace.assert_failure(&propose("GBP,2,5,7"), "TREASURY");
    workspace.assert_failure(&propose(&format!("GBP,2,1,000,{treasury}")), "four values");
    let unopened = AccountId(1 << 20);
    workspace.assert_failure(&propose(&format!("GBP,2,5,{unopened}")), "has not been opened");
    workspace.run_command(&propose(&format!("GBP,3,1000,{treasury}")));
    let homes = Vec::from_iter(
        network.list_node_indexes().into_iter().map(|index| network.get_home(index)),
    );
    workspace.run_command(&format!("change approve gbp.json --home {}", homes.join(" ")));
    let transfer = |from: u64, to: u64, amount: &str| {
        format!("transfer {NETWORK} --from {from} --to {to} --amount {amount} --currency GBP")
    };
    workspace.assert_failure(&transfer(7, 2, "1"), "expected one of USD, EUR, MXN");
    workspace.run_command(&format!("change submit gbp.json {NETWORK}"));

    // Each command starts from the genesis alone.
    let run_from_genesis = |command: &str| {
        let _ = fs::remove_file(workspace.resolve_path("net/genesis.epochs.json"));
        workspace.run_command(command)
    };
    let assert_output = |command: &str, expected: &str| {
        let output = run_from_genesis(command);
        assert!(output.contains(expected), "{command} printed {output}");
    };
    assert_output(&format!("balance 7 {NETWORK}"), "1000.000 GBP");
    run_from_genesis(&transfer(7, 2, "400.5"));
    let receipt: Value = run_from_genesis(&(transfer(2, 7, "0.25") + " --json")).parse().unwrap();
    workspace.assert_failure(&transfer(7, 2, "599.751"), "InsufficientFunds");
    assert_output(&format!("balance 7 {NETWORK}"), "599.750 GBP");
    assert_output(&format!("balance 2 {NETWORK}"), "400.250 GBP");
    for expected in ["MXN, 1000.000 GBP", "599.500", "MXN, 599.750 GBP"] {
        assert_output(&format!("statement 7 {NETWORK}"), expected);
    }
    let id = receipt["id"].as_str().unwrap();
    assert_output(&format!("receipt save {id} --output receipt.json {NETWORK}"), "0.250 GBP");
    assert_output("receipt verify receipt.json --genesis net/genesis.json", "0.250 GBP");
    assert_output(&format!("audit {NETWORK}"), "GBP");
    let export = format!("trial-balance {NETWORK} --output balances.csv");
    assert_output(&export, "GBP 1000.000 in balances + 0.000 in flight = supply 1000.000");
    assert!(workspace.read_file("balances.csv").contains(&format!("{treasury},GBP,599.750")));
    assert!(!workspace.run_command(&format!("{export} --height 2")).contains("GBP"));
}
