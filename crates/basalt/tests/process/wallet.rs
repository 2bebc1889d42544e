//! The wallet subcommands against real nodes.

use std::{fs, time::UNIX_EPOCH};

use basalt_api::{PaymentIdText, PaymentKey};
use basalt_types::{AccountId, PaymentId};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Network, NetworkOptions, Workspace},
    payouts::{Fault, start_faulty_node},
};

pub const NETWORK: &str = "--network net/network.json";

pub fn run_json(workspace: &Workspace, arguments: &str) -> Value {
    serde_json::from_str(&workspace.run_command(&format!("{arguments} {NETWORK} --json"))).unwrap()
}

pub fn assert_failure(workspace: &Workspace, arguments: &str, expected: &str) {
    workspace.assert_failure(&format!("{arguments} {NETWORK}"), expected);
}

pub fn assert_unknown(workspace: &Workspace, arguments: &str, expected: &str) {
    let output =
        workspace.create_command(&format!("{arguments} {NETWORK} --json")).output().unwrap();
    let error = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"];
    assert_eq!(
        (output.status.code(), &error["disposition"]),
        (Some(3), &json!("unknown")),
        "{output:?}"
    );
    assert!(error["message"].as_str().unwrap().contains(expected), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn opening_needs_no_answer_from_the_other_shards() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    let url = start_faulty_node(network.ledger.nodes[0].api_url(), Fault::FailsLookups).await;
    let public_key = workspace.run_command("key generate new.key");
    let opening = format!("account open --public-key {public_key} --node");
    let receipt = run_json(workspace, &format!("{opening} {url}"));
    let repeat =
        format!("{opening} {url} --payment-id {}", receipt["payment_id"].as_str().unwrap());
    assert_eq!(run_json(workspace, &repeat)["opened_account"], receipt["opened_account"]);

    // The command has sent nothing, and no earlier one can have used its id.
    let stopped = format!("{opening} http://127.0.0.1:{} --timeout 1", network.get_spare_port());
    assert_failure(workspace, &stopped, "no node");
}

#[tokio::test(flavor = "multi_thread")]
async fn opens_funds_and_rotates_an_account() {
    let mut network = Network::start(NetworkOptions::default()).await;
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

    let rotation = format!("account rotate-key {account} --key old.key --new-key");
    workspace.write_file("public.key", workspace.run_command("key show new.key"));
    assert_failure(workspace, &format!("{rotation} public.key"), "holds a public key");
    workspace.assert_failure("key show public.key", "holds a public key");
    let secret_key = fs::read_to_string(workspace.resolve_path("new.key")).unwrap();
    let opening = format!("account open --public-key {secret_key}");
    assert_failure(workspace, &opening, "argument 4 is a secret key");
    let unmarked =
        format!("account open --public-key {}", public_key.split([':', '.']).nth(1).unwrap());
    assert_failure(workspace, &unmarked, "may be a secret key");
    run_json(workspace, &format!("{rotation} new.key"));
    let transfer = format!("transfer --from {account} --to 2");
    let digits = secret_key.trim().split_once(':').unwrap().1;
    let publication = format!("{transfer} --amount 1 --key new.key --reference {digits}");
    assert_failure(workspace, &publication, "may be a secret key");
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
    check_periods(workspace, account, &funding);
    check_events(workspace, account, &funding);
    check_trial_balance(workspace, account, &funding);
    check_saved_receipt(workspace, account, &funding);

    let api_url = network.ledger.nodes[0].api_url();
    let without_test_keys = format!("balance 1 --genesis net/genesis.json --node {api_url}");
    workspace.assert_failure(&without_test_keys, "two check digits");

    // The remaining node cannot know that its head is the latest, nor that the id is unused.
    network.kill_nodes(1..8);
    let (workspace, payment_id) = (&network.workspace, funding["payment_id"].as_str().unwrap());
    assert_failure(
        workspace,
        "trial-balance --output stale.csv --retry-seconds 1",
        "confirmed to be the latest",
    );
    network.kill_nodes([0]);
    let repeat =
        format!("transfer --from 0 --to {account} --amount 12.50 --payment-id {payment_id}");
    assert_unknown(
        &network.workspace,
        &format!("{repeat} --timeout 1"),
        "no node gave a valid answer",
    );
    // The network may have added a currency that this machine has not heard of.
    let repeat = format!("{repeat} --currency GBP --timeout 1");
    assert_unknown(&network.workspace, &repeat, "no node gave a valid answer");
}

/// `funding` paid 12.50 to the new `account`, which then spent 2.00.
fn check_periods(workspace: &Workspace, account: &str, funding: &Value) {
    let height = funding["credit_height"].as_u64().unwrap();
    for (period, expected) in [
        (format!("--to-height {height}"), json!(["0", 1, "1250"])),
        (format!("--from-height {}", height + 1), json!(["1250", 1, "1050"])),
        ("--from-date 2000-01-01 --to-date 2999-12-31".into(), json!(["0", 2, "1050"])),
        ("--to-date 2000-01-01".into(), json!(["0", 0, "0"])),
    ] {
        let text = workspace.run_command(&format!("statement {account} {period} {NETWORK}"));
        let marks = ["UNFINISHED", "Closing balance"].map(|mark| text.contains(mark));
        assert_eq!(marks, [period.contains("2999"), !period.contains("2999")], "{text}");
        let is_before_genesis = period == "--to-date 2000-01-01";
        assert_eq!(text.contains("no blocks: the period ends before"), is_before_genesis, "{text}");
        let statement = run_json(workspace, &format!("statement {account} {period}"));
        let [opening, closing] =
            ["opening_balances", "closing_balances"].map(|name| &statement[name]["USD"]);
        let entry_count = statement["entries"].as_array().unwrap().len();
        assert_eq!(json!([opening, entry_count, closing]), expected, "{period}");
    }
}

/// `funding` paid 12.50 from shard 0 to the new `account` of shard 1.
fn check_events(workspace: &Workspace, account: &str, funding: &Value) {
    let heights = format!("--from-height 1 --to-height {}", funding["credit_height"]);
    let list_events = |shards| {
        let text = workspace.run_command(&format!("events {shards} {heights} {NETWORK}"));
        let events = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let transfers = events.filter(|event| event["id"] == funding["id"]);
        Value::from_iter(transfers.map(|one| json!([one["kind"], one["account"], one["balance"]])))
    };
    let (debit, credit) =
        (json!(["debit", "BP98-0", "999998750"]), json!(["credit", account, "1250"]));
    assert_eq!(list_events(""), json!([debit, credit]));
    assert_eq!(list_events("--shards 1"), json!([credit]));
    assert_failure(workspace, &format!("events --shards 1,99 {heights}"), "shards is [1, 99]");
}

fn check_trial_balance(workspace: &Workspace, account: &str, funding: &Value) {
    let height = &funding["credit_height"];
    let totals =
        run_json(workspace, &format!("trial-balance --output trial.csv --height {height}"));
    assert_eq!(&totals["height"], height);
    let latest = run_json(workspace, "trial-balance --output latest.csv");
    assert!(latest["height"].as_u64() > height.as_u64());
    let csv = fs::read_to_string(workspace.resolve_path("trial.csv")).unwrap();
    assert!(csv.contains(&format!("\nbalance,{account},USD,12.50,\n")));
}

fn check_saved_receipt(workspace: &Workspace, account: &str, funding: &Value) {
    let id = funding["id"].as_str().unwrap();
    let saved = run_json(workspace, &format!("receipt save {id} --output receipt.json"));
    assert_eq!(&saved, funding);
    run_json(workspace, &format!("receipt save {id} --output receipt.json"));
    for command in [&format!("receipt save {id}")[..], "trial-balance"] {
        assert_failure(workspace, &format!("{command} --output public.key"), "not overwritten");
    }
    let text = workspace.run_command("receipt verify receipt.json --genesis net/genesis.json");
    assert!(text.starts_with(&format!("Transfer of 12.50 USD from BP98-0 to {account}")), "{text}");
    assert!(text.contains("Z\nReference =1+1\n"), "{text}");
    let original = fs::read_to_string(workspace.resolve_path("receipt.json")).unwrap();
    workspace.write_file("edited.json", original.replace("\"1250\"", "\"9250\""));
    assert_failure(workspace, "receipt verify edited.json", "operation differs");
}

#[tokio::test(flavor = "multi_thread")]
async fn errors_never_quote_a_secret_key() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, digits) = (&network.workspace, "ab".repeat(32));
    let api_url = network.ledger.nodes[0].api_url();
    for prefix in ["basalt-secret-key-2:", "BASALT-SECRET-KEY-2:", "ey-2:", "0x", "5", ""] {
        let key = format!("{prefix}{digits}");
        for arguments in ["balance 1", "balance --help"] {
            let output = workspace.create_command(arguments).env("BASALT_NETWORK", &key).output();
            let text = output.map(|output| [output.stdout, output.stderr].concat()).unwrap();
            let text = String::from_utf8(text).unwrap();
            assert!(text.contains("BASALT_NETWORK") && !text.contains(&digits[..16]), "{text}");
        }
        workspace.write_file("rows.csv", format!("to,amount,currency\n{key},1,USD\n1,1,{key}\n"));
        for arguments in [
            format!("transfer --from 0 --to {key} --amount 1 {NETWORK}"),
            format!("transfer --from 0 --to 1 --amount={key} {NETWORK} --json"),
            format!("transfer --from 0 --to 1 --amount 1 --payment-id {key} {NETWORK}"),
            format!("balance {key} {NETWORK}"),
            format!("balance 1 --network={key}"),
            format!("key show a.key {key}"),
            format!("payout {key} --from 0 --payout-id a {NETWORK}"),
            format!("payout rows.csv --from 0 --payout-id a {NETWORK}"),
            format!("audit --network {key}"),
            format!("balance 1 --{key}"),
            format!("balance 1 --node {api_url}/{key} --timeout 1 {NETWORK}"),
            key.clone(),
        ] {
            let output = workspace.create_command(&arguments).output().unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            let is_refused = text.contains("<redacted>") || text.contains("a secret key");
            assert!(!output.status.success() && is_refused, "{arguments}: {text}");
            assert!(!text.contains(&digits[..16]), "{arguments}: {text}");
        }
        let request = reqwest::Client::new().post(format!("{api_url}/v1/transactions/batch"));
        let response = request.json(&json!({"chain_id": key, "transactions": []})).send().await;
        let text = response.unwrap().text().await.unwrap();
        assert!(text.contains("detail") && !text.contains(&digits[..16]), "{text}");
        for path in [format!("accounts/{key}"), format!("transactions/{key}")] {
            let response = reqwest::get(format!("{api_url}/v1/{path}")).await.unwrap();
            assert_eq!(response.status(), 400);
            let text = response.text().await.unwrap();
            assert!(!text.contains(&digits[..16]), "{path}: {text}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn continues_with_the_successor_if_the_window_ends_during_the_command() {
    let network = Network::start(NetworkOptions::default()).await;
    for index in 0..10 {
        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let created_ms = now_ms - 3_600_000 - 200 + 50 * u64::from(index);
        let payment_id = PaymentId::new(created_ms, [index; 10]);
        let order = format!("transfer --from 0 --to 1 --amount 0.01 --payment-id {payment_id}");
        let [first, repeat] =
            [0, 1].map(|_| run_json(&network.workspace, &format!("{order} --use-successor")));
        assert_eq!(first["id"], repeat["id"]);
    }
    assert_eq!(network.ledger.get_balance_changes([1]).await, [10]);
}

#[tokio::test(flavor = "multi_thread")]
async fn timeout_covers_all_successors() {
    let init_arguments = "--payment-id-window-ms 10000 --block-interval-ms 100";
    let options = NetworkOptions { init_arguments, validator_count: 4, ..Default::default() };
    let network = Network::start(options).await;
    let url = start_faulty_node(network.ledger.nodes[0].api_url(), Fault::DropsSubmissions).await;
    let payment_id = PaymentId::new(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64, [1; 10]);
    let order =
        format!("transfer --from 0 --to 1 --amount 1 --payment-id {payment_id} --use-successor");
    let arguments = format!("{order} --timeout 20 --node {url} {NETWORK}");
    let mut process = network.workspace.spawn_command("transfer", &arguments);
    let exit_code = process.wait_for_exit().await.code();
    assert!(matches!(exit_code, Some(1 | 3)), "{}", process.read_output());
    assert_eq!(network.ledger.get_balance_changes([1]).await, [0]);
    run_json(&network.workspace, &order);
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);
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
async fn payment_id_executes_once_and_a_mistyped_id_is_never_reported_as_unpaid() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, now_ms) =
        (&network.workspace, UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let [payment_id, unused_id] = [1, 2].map(|byte| PaymentId::new(now_ms, [byte; 10]));
    let transfer = format!("transfer --from 0 --to 1 --payment-id {payment_id} --amount");
    let killed = workspace.spawn_command("transfer", &format!("{transfer} 1 {NETWORK}"));
    // A transfer just before a chunk closes can be final within one poll, so the process may have exited.
    let is_submitting = async || killed.read_output().contains("Submitting");
    crate::harness::wait_until("the transfer is submitted", is_submitting).await;
    killed.send_signal(Signal::KILL);
    let [first, repeat] = [0, 1].map(|_| run_json(workspace, &format!("{transfer} 1")));
    assert_eq!((&repeat["id"], &repeat["is_repeat"]), (&first["id"], &json!(true)));
    assert_failure(workspace, &format!("{transfer} 2"), "which has other terms");
    let status = run_json(workspace, &format!("status --from 0 --payment-id {payment_id}"));
    assert_eq!((&status["id"], &status["operation"]["amount"]), (&first["id"], &json!("100")));
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);

    let public_key = workspace.run_command("key generate new.key");
    let opening =
        format!("account open --public-key {public_key} --payment-id {payment_id} {NETWORK}");
    // The last two bytes of the id select shard 1.
    workspace.assert_failure(&format!("{opening} --shard 0"), "--payment-id selects shard 1");
    let accounts =
        ["", "", "--shard 1"].map(|shard| workspace.run_command(&format!("{opening} {shard}")));
    assert!(accounts.iter().all(|account| *account == accounts[0]), "{accounts:?}");

    let [paid_text, unused_text] = [payment_id, unused_id]
        .map(|payment_id| PaymentIdText::from_key(PaymentKey { from: AccountId(0), payment_id }));
    for command in ["status", "transfer --to 0 --amount 1"] {
        let arguments = format!("{command} --from 1 --payment-id {paid_text}");
        assert_failure(workspace, &arguments, "check the id and the sender");
    }
    let status = run_json(workspace, &format!("status --from 0 --payment-id {unused_text}"));
    assert_eq!(status["state"], "pending");

    let old_id = PaymentId::new(now_ms - 9_000_000, [3; 10]);
    let order = format!("transfer --from 0 --to 3 --amount 1 --payment-id {old_id}");
    assert_failure(workspace, &order, "too old");
    let receipts = [0, 1].map(|_| run_json(workspace, &format!("{order} --use-successor")));
    assert_eq!(receipts[0]["id"], receipts[1]["id"]);
    assert_eq!(network.ledger.get_balance_changes([3]).await, [100]);

    let mut mistyped_id = first["id"].as_str().unwrap().to_owned();
    mistyped_id.replace_range(40..41, if &mistyped_id[40..41] == "0" { "1" } else { "0" });
    assert_failure(workspace, &format!("status {mistyped_id}"), "check the id");
    for arguments in [&mistyped_id[..96], &format!("--from 0 --payment-id {unused_id}")] {
        assert_unknown(workspace, &format!("status {arguments}"), "check the id");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_the_past_for_a_repeated_rotation() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    workspace.run_command("key generate second.key");
    workspace.run_command("key generate third.key");
    let rotation = "account rotate-key 1 --new-key second.key";
    let first = run_json(workspace, rotation);
    run_json(workspace, "account rotate-key 1 --key second.key --new-key third.key");
    let [id, payment_id] = ["id", "payment_id"].map(|name| first[name].as_str().unwrap());
    let repeat = format!("{rotation} --payment-id {payment_id} {NETWORK}");
    let output = workspace.create_command(&repeat).output().unwrap();
    assert!(output.stdout.starts_with(b"Already rotated"), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(id), "{output:?}");
}
