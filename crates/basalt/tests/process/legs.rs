//! `basalt pay` and `basalt group` against real nodes.

use std::process::Stdio;

use basalt_types::PaymentId;
use serde_json::{Value, json};

use crate::harness::{Network, NetworkOptions};
use crate::wallet::{NETWORK, assert_failure, assert_unknown, run_json};

#[tokio::test(flavor = "multi_thread")]
async fn exchanges_through_a_group_once_and_passes_the_audit() {
    let network =
        Network::start(NetworkOptions { shard_count: 3, ..NetworkOptions::default() }).await;
    let (workspace, ledger) = (&network.workspace, &network.ledger);
    let public_key = workspace.run_command("key generate provider.key");
    let opening = format!("group open --public-key {public_key} --output group.json");
    assert_eq!(run_json(workspace, &opening)["members"].as_array().unwrap().len(), 3);
    assert_failure(workspace, &opening, "already has a group");
    let member = run_json(workspace, "group member group.json --sender 3");
    let member = member["member"].as_str().unwrap();
    let treasury = ledger.create_client().spec().genesis().currencies[2].treasury;
    run_json(
        workspace,
        &format!("transfer --from {treasury} --to {member} --currency MXN --amount 9000"),
    );
    let rebalancing = "group rebalance group.json --currency MXN";
    assert_failure(workspace, rebalancing, "the signing key has public key");
    let transfers = run_json(workspace, &format!("{rebalancing} --key provider.key"));
    assert_eq!(transfers["transfers"].as_array().unwrap().len(), 2);
    assert_eq!(
        run_json(workspace, "group show group.json")["members"][2]["balances"]["MXN"],
        "300000"
    );

    // The recipient and the fee account are on two other shards.
    let payment_id = ledger.create_client().create_payment_id().await.unwrap();
    let build_command = |amount: &str| {
        format!(
            "pay --leg 3,{member},USD,100 --leg {member},4,MXN,{amount} 3,5,USD,1.99 --payment-id {payment_id}"
        )
    };
    let (exchange, key) =
        (build_command("1725.31"), format!("--cosigner-key {member}=provider.key"));
    for (command, cause) in [
        (exchange.clone(), "the signing key has public key"),
        (format!("{} {key}", build_command("0")), "leg 1 is"),
        (format!("{exchange} {key} --leg 4,3,USD,1"), "leg 3 debits account"),
        (format!("{exchange} {key} --leg 3,999999,USD,1"), "leg 3: account"),
        (format!("{exchange} {key} --leg{}", " 3,4,USD,1".repeat(14)), "the leg count is 17"),
    ] {
        assert_failure(workspace, &command, cause);
    }
    let [first, repeat] = [(); 2].map(|()| run_json(workspace, &format!("{exchange} {key}")));
    assert_eq!(
        (&first["state"], &repeat["is_repeat"], &repeat["id"]),
        (&json!("credited"), &json!(true), &first["id"])
    );
    assert_failure(workspace, &format!("{} {key}", build_command("1725.32")), "other terms");
    assert_eq!(ledger.get_balance(4, "MXN").await, 172_531);

    let id = first["id"].as_str().unwrap();
    let description =
        workspace.run_command(&format!("receipt save {id} --output receipt.json {NETWORK}"));
    assert!(description.contains(&format!("Leg 1: 1725.31 MXN from {member} to")), "{description}");
    let mut receipt: Value = serde_json::from_str(&workspace.read_file("receipt.json")).unwrap();
    receipt["proof"]["further_credits"].as_array_mut().unwrap().clear();
    workspace.write_file("partial.json", receipt.to_string());
    assert_failure(workspace, "receipt verify partial.json", "status differs");
    let statuses = json!({"ids": [id]});
    let url = format!("{}/v1/transactions/status", ledger.nodes[0].api_url());
    let response = reqwest::Client::new().post(url).json(&statuses).send().await.unwrap();
    let response: Value = response.json().await.unwrap();
    assert_eq!(response["statuses"][0]["credit_height"], first["credit_height"]);

    let overdraft = format!("pay --leg 3,4,USD,1 --leg 6,4,MXN,1 {NETWORK} --json");
    let output = workspace.create_command(&overdraft).output().unwrap();
    let error = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"];
    let actual = (output.status.code(), &error["decline_reason"], &error["declined_leg"]);
    assert_eq!(actual, (Some(1), &json!("insufficient_funds"), &json!(1)));
    assert_failure(
        workspace,
        "pay --leg 3,4,USD,1 --valid-until 2020-01-01T00:00:00Z",
        "DeadlinePassed",
    );
    workspace.run_command(&format!("audit {NETWORK}"));
    workspace.run_command(&format!("trial-balance {NETWORK} --output balances.csv"));
}

#[tokio::test(flavor = "multi_thread")]
async fn opens_one_group_for_each_id_and_only_with_a_usable_output() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, client) = (&network.workspace, network.ledger.create_client());
    let public_key = workspace.run_command("key generate provider.key");
    let created_ms = client.create_payment_id().await.unwrap().get_created_ms();
    let build_id = |first, last| PaymentId::new(created_ms, [0, 0, 0, 0, 0, 0, 0, first, 0, last]);
    let build_opening = |id: PaymentId, output: &str| {
        format!("group open --public-key {public_key} --payment-id {id} --output {output}")
    };
    let open_group = |id, output| run_json(workspace, &build_opening(id, output))["members"].take();
    let first = open_group(build_id(1, 8), "first.json");
    assert_ne!(open_group(build_id(1, 9), "second.json")[0], first[0]);
    assert_eq!(open_group(build_id(1, 8), "first.json"), first);

    // Release 0.5.0 opened the member of shard 0 under the id that ends with two zero bytes.
    let opening = format!("account open --public-key {public_key} --payment-id {}", build_id(2, 0));
    let member = run_json(workspace, &opening)["opened_account"].take();
    assert_eq!(open_group(build_id(2, 9), "third.json")[0], member);

    let group_id = build_id(3, 9);
    let opening = format!("group open --public-key {public_key} --output missing/group.json");
    assert_failure(workspace, &opening, "No such file");
    // With a supplied id, an earlier run may have opened members.
    for id in [build_id(1, 8), group_id] {
        assert_unknown(workspace, &build_opening(id, "missing/group.json"), "No such file");
    }
    assert_failure(workspace, &build_opening(group_id, "first.json"), "a group of another id");
    assert_eq!(client.find_group_members(group_id).await.unwrap(), []);
    let node = format!("--node http://127.0.0.1:{} --timeout 1", network.get_spare_port());
    let opening = format!("{} {node}", build_opening(group_id, "fourth.json"));
    assert_unknown(workspace, &opening, "the outcome is unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_and_interrupted_rebalancings_send_each_transfer_once() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    let public_key = workspace.run_command("key generate provider.key");
    let group =
        run_json(workspace, &format!("group open --public-key {public_key} --output group.json"));
    let members = group["members"].as_array().unwrap();
    let rebalancing =
        format!("group rebalance group.json --currency USD --key provider.key {NETWORK}");
    for (round, is_killed) in [(1, false), (2, true)] {
        let (member, amount) = (members[round - 1].as_str().unwrap(), 100 * members.len());
        run_json(workspace, &format!("transfer --from 0 --to {member} --amount {amount}"));
        let mut runs = [(); 3].map(|()| {
            workspace.create_command(&rebalancing).stdout(Stdio::null()).spawn().unwrap()
        });
        if is_killed {
            network.ledger.wait_for_blocks(3).await;
            runs.iter_mut().for_each(|run| run.kill().unwrap());
        }
        for mut run in runs {
            assert!(run.wait().unwrap().success() || is_killed);
        }
        workspace.run_command(&rebalancing);
        let mut debit_count = 0;
        for state in run_json(workspace, "group show group.json")["members"].as_array().unwrap() {
            assert_eq!(state["balances"]["USD"], (round * 10_000).to_string());
            let account = state["account"].as_str().unwrap();
            let statement = run_json(workspace, &format!("statement {account}"));
            let entries = statement["entries"].as_array().unwrap().iter();
            debit_count += entries.filter(|entry| entry["direction"] == "debit").count();
        }
        assert_eq!(debit_count, round * (members.len() - 1));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rebalances_after_the_previous_lock_is_pruned() {
    let network = Network::start(NetworkOptions {
        validator_count: 4,
        init_arguments: "--block-interval-ms 50",
        node_arguments: "--set protocol.retention_blocks=100",
        ..NetworkOptions::default()
    })
    .await;
    let workspace = &network.workspace;
    let public_key = workspace.run_command("key generate provider.key");
    let group =
        run_json(workspace, &format!("group open --public-key {public_key} --output group.json"));
    let member = group["members"][0].as_str().unwrap();
    let rebalancing =
        format!("group rebalance group.json --currency USD --key provider.key {NETWORK}");
    // Nodes delete history in files of 1,024 heights.
    for (min_height, expected) in [(1, "10000"), (1250, "20000")] {
        while network.ledger.wait_for_blocks(10).await.0 < min_height {}
        run_json(workspace, &format!("transfer --from 0 --to {member} --amount 200"));
        // A round lasts only 6.4 s at this block interval, so it can expire on a busy machine.
        assert!((0..3).any(|_| workspace.create_command(&rebalancing).status().unwrap().success()));
        let members = &run_json(workspace, "group show group.json")["members"];
        assert_eq!(members[1]["balances"]["USD"], expected);
    }
}
