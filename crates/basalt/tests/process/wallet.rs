//! The wallet subcommands against real nodes.

use std::fs;

use basalt_types::ShardId;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Network, NetworkOptions, Workspace};

const NETWORK: &str = "--network net/network.json";

fn run_json(workspace: &Workspace, arguments: &str) -> Value {
    serde_json::from_str(&workspace.run_command(&format!("{arguments} {NETWORK} --json"))).unwrap()
}

fn assert_failure(workspace: &Workspace, arguments: &str, expected: &str) {
    workspace.assert_failure(&format!("{arguments} {NETWORK}"), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn opens_funds_and_rotates_an_account() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    let public_key = workspace.run_command("key generate old.key");
    assert_eq!(workspace.run_command("key show old.key"), public_key);
    workspace.run_command("key generate new.key");
    let opening = run_json(workspace, &format!("account open --shard 1 --public-key {public_key}"));
    let account = opening["opened_account"].as_str().unwrap();
    let funding = run_json(
        workspace,
        &format!("transfer --from 0 --to {account} --amount 12.50 --reference =1+1"),
    );
    assert_eq!(
        run_json(workspace, &format!("status {}", funding["id"].as_str().unwrap()))["state"],
        "credited"
    );

    run_json(workspace, &format!("account rotate-key {account} --key old.key --new-key new.key"));
    let transfer = format!("transfer --from {account} --to 2");
    assert_failure(
        workspace,
        &format!("{transfer} --amount 1 --key old.key"),
        "the signing key has",
    );
    assert_failure(workspace, &format!("{transfer} --amount 12.51 --key new.key"), "declined");
    run_json(workspace, &format!("{transfer} --amount 2 --key new.key"));
    assert_eq!(run_json(workspace, &format!("balance {account}"))["balances"]["USD"], "1050");

    let statement = workspace.run_command(&format!("statement {account} --csv {NETWORK}"));
    let lines: Vec<&str> = statement.lines().collect();
    assert_eq!(lines.len(), 3, "{statement}");
    assert!(lines[1].contains(",credit,BP98-0,12.50,USD,12.50,'=1+1,"), "{statement}");
    assert!(lines[2].contains(",debit,BP92-2,2.00,USD,10.50,,"), "{statement}");
    assert_eq!(run_json(workspace, "status")["validator_count"], 8);

    let api_url = network.ledger.nodes[0].api_url();
    let without_test_keys = format!("balance 1 --genesis net/genesis.json --node {api_url}");
    workspace.assert_failure(&without_test_keys, "two check digits");
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_transfers_from_concurrent_processes_all_execute() {
    let network = Network::start(NetworkOptions::default()).await;
    let transfer = format!("transfer --from 0 --to 1 --amount 0.01 {NETWORK}");
    let processes: Vec<_> =
        (0..8).map(|_| network.workspace.spawn_command("transfer", &transfer)).collect();
    for mut process in processes {
        assert!(process.wait_for_exit().await.success(), "{}", process.read_output());
    }
    assert_eq!(network.ledger.get_balance_changes([0, 1]).await, [-8, 8]);
}

#[tokio::test(flavor = "multi_thread")]
async fn payout_refuses_invalid_edited_and_copied_files() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) = (&network.workspace, "payout rows.csv --from 0 --currency USD");
    for (row, expected) in [
        ("BP95-2,1", "check digits"),
        ("2,1.234", "thousands separator"),
        ("999999,1", "line 3: account"),
        ("2,10000000", "the unpaid rows total 10000001.00 USD"),
    ] {
        workspace.write_file("rows.csv", format!("to,amount\n1,1\n{row}\n"));
        assert_failure(workspace, payout, expected);
    }
    workspace.write_file("rows.csv", "to,amount\n1,1\n1,1\n2,2.5\n");
    assert_eq!(
        run_json(workspace, &format!("{payout} --dry-run"))["totals"],
        json!({"USD": "450"})
    );
    assert!(!workspace.resolve_path("rows.payout-journal").exists());
    assert_eq!(run_json(workspace, payout)["credited"], 3);

    workspace.write_file("rows.csv", "to,amount\n1,1\n1,1\n2,25\n");
    assert_failure(workspace, payout, "an earlier run sent 2.50 USD to BP92-2");
    workspace
        .write_file("rows.csv", "\u{feff}Amount;To\r\n2,50;BP92-2\r\n7;3\r\n1,00;1\r\n1;1\r\n");
    assert_eq!(run_json(workspace, payout)["credited"], 4);
    fs::copy(workspace.resolve_path("rows.csv"), workspace.resolve_path("copy.csv")).unwrap();
    assert_failure(workspace, "payout copy.csv --from 0 --currency USD", "--allow-repeat");
    assert_eq!(network.ledger.get_balance_changes([1, 2, 3]).await, [200, 250, 700]);
}

#[tokio::test(flavor = "multi_thread")]
async fn payout_refuses_file_that_was_separated_from_its_journal() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    fs::create_dir(workspace.resolve_path("moved")).unwrap();
    for path in ["rows.csv", "moved/rows.csv"] {
        workspace.write_file(path, "to,amount,currency\n1,1,USD\n");
    }
    let (payout, moved_payout) = ("payout rows.csv --from 0", "payout moved/rows.csv --from 0");
    assert_eq!(run_json(workspace, payout)["credited"], 1);
    assert_failure(workspace, moved_payout, "line 2 equals a payment in");
    let continued_payout = format!("{moved_payout} --journal rows.payout-journal");
    assert_eq!(run_json(workspace, &continued_payout)["credited"], 1);

    // The journal accounts for the first debit, so an added equal row is not a repeat.
    workspace.write_file("rows.csv", "to,amount,currency\n1,1,USD\n1,1,USD\n");
    assert_eq!(run_json(workspace, payout)["credited"], 2);

    fs::remove_file(workspace.resolve_path("rows.payout-journal")).unwrap();
    assert_failure(workspace, payout, "equals a payment in");
    // Another machine has neither the journal nor the registry.
    fs::remove_dir_all(workspace.resolve_path("state")).unwrap();
    assert_failure(workspace, moved_payout, "line 2 equals transfer");
    assert_eq!(network.ledger.get_balance_changes([1]).await, [200]);
    assert_eq!(run_json(workspace, &format!("{moved_payout} --allow-repeat"))["credited"], 1);
    assert_eq!(network.ledger.get_balance_changes([1]).await, [300]);
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_payout_pays_every_row_once() {
    const ROW_COUNT: i64 = 40_000;
    let mut network = Network::start(NetworkOptions::default()).await;
    let rows: String =
        (0..ROW_COUNT).map(|index| format!("{},0.01,USD\n", 1 + index % 4)).collect();
    network.workspace.write_file("rows.csv", format!("to,amount,currency\n{rows}"));
    let payout = "payout rows.csv --from 0";
    let mut process = network.workspace.spawn_command("payout", &format!("{payout} {NETWORK}"));
    process.wait_for_output("rows are final").await;
    process.send_signal(Signal::STOP);
    assert_failure(&network.workspace, payout, "another payout process");
    process.send_signal(Signal::KILL);
    assert!(!process.wait_for_exit().await.success());

    network.kill_nodes([0]);
    for _ in 0..2 {
        assert_eq!(run_json(&network.workspace, payout)["credited"], ROW_COUNT);
    }
    assert_eq!(network.ledger.get_balance_changes([1, 2, 3, 4]).await, [ROW_COUNT / 4; 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn simultaneous_payouts_of_one_file_on_two_machines_pay_once() {
    const ROW_COUNT: i64 = 20_000;
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    let rows: String =
        (0..ROW_COUNT).map(|index| format!("{},0.01,USD\n", 1 + index % 4)).collect();
    let processes = ["first", "second"].map(|machine| {
        fs::create_dir(workspace.resolve_path(machine)).unwrap();
        workspace.write_file(&format!("{machine}/rows.csv"), format!("to,amount,currency\n{rows}"));
        let mut command =
            workspace.create_command(&format!("payout {machine}/rows.csv --from 0 {NETWORK}"));
        command.env("XDG_STATE_HOME", workspace.resolve_path(machine));
        std::thread::spawn(move || command.output().unwrap())
    });
    for output in processes.map(|process| process.join().unwrap()) {
        let is_refused = String::from_utf8_lossy(&output.stderr).contains("equals transfer");
        assert!(output.status.success() || is_refused, "{output:?}");
    }
    assert_eq!(network.ledger.get_balance_changes([1, 2, 3, 4]).await, [ROW_COUNT / 4; 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn payout_refuses_a_file_that_the_retained_history_cannot_check() {
    let node_arguments = "--set protocol.snapshot_interval_blocks=2";
    let mut network = Network::start(NetworkOptions { node_arguments, ..Default::default() }).await;
    network.workspace.write_file("rows.csv", "to,amount,currency\n1,1,USD\n");
    let payout = "payout rows.csv --from 0";
    assert_eq!(run_json(&network.workspace, payout)["credited"], 1);
    fs::remove_file(network.workspace.resolve_path("rows.payout-journal")).unwrap();
    fs::remove_dir_all(network.workspace.resolve_path("state")).unwrap();
    network.ledger.wait_for_blocks(4).await;

    // A replica that syncs from a snapshot has no earlier history.
    for replica in network.ledger.spec.get_replicas(ShardId(0)).to_vec() {
        assert_failure(&network.workspace, payout, "line 2 equals transfer");
        let node_index = replica.as_index();
        network.stop_node(node_index).await;
        let home_path = network.workspace.resolve_path(&network.get_home(node_index));
        fs::remove_dir_all(home_path.join("data")).unwrap();
        network.start_nodes([node_index]).await;
        network.ledger.wait_for_blocks(4).await;
    }
    assert_failure(&network.workspace, payout, "cannot show that these rows are unpaid");
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);

    // An account that has never sent anything needs no history.
    assert_eq!(run_json(&network.workspace, "payout rows.csv --from 2")["credited"], 1);
    let height = network.ledger.wait_for_blocks(1).await;
    network.workspace.write_file("new.csv", "to,amount,currency\n3,1,USD\n");
    let new_payout = format!("payout new.csv --from 0 --unpaid-below-height {height}");
    assert_eq!(run_json(&network.workspace, &new_payout)["credited"], 1);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn pays_through_nginx_and_names_each_proxy_failure() {
    use crate::harness::Nginx;

    let mut network = Network::start(NetworkOptions::default()).await;
    let direct_url = network.ledger.nodes[0].api_url().to_owned();
    let nginx = Nginx::start(&direct_url).await;
    let (proxy_url, ca_path) = (nginx.format_authenticated_url(), &nginx.ca_certificate_path);
    network.workspace.write_file("empty.pem", "");
    let empty_path = &network.workspace.resolve_path("empty.pem");
    let wrong_url = proxy_url.replace(Nginx::USERNAME, "stranger");
    for (url, certificate_path, expected_status, expected) in [
        (&proxy_url, ca_path, 0, "credited"),
        (&direct_url, empty_path, 0, "credited"),
        (&proxy_url, empty_path, 1, "invalid peer certificate"),
        (&wrong_url, ca_path, 1, "HTTP 401 Unauthorized"),
        (&proxy_url, ca_path, 1, "HTTP 502 Bad Gateway"),
    ] {
        let is_node_down = expected.contains("502");
        network.kill_nodes(is_node_down.then_some(0));
        let timeout = if is_node_down { 3 } else { 120 };
        let mut command = network.workspace.create_command(&format!(
            "transfer --from 1 --to 2 --amount 1 --json --timeout {timeout} --node {url} {NETWORK}"
        ));
        command.env("SSL_CERT_FILE", certificate_path).env_remove("SSL_CERT_DIR");
        let output = command.output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains(expected) && !text.contains(Nginx::PASSWORD), "{text}");
        assert_eq!(output.status.code(), Some(expected_status), "{text}");
    }
    assert_eq!(network.ledger.get_balance_changes([2]).await, [200]);
}
