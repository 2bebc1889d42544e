//! `basalt pay` and `basalt group` against real nodes.

use serde_json::{Value, json};

use crate::harness::{Network, NetworkOptions};
use crate::wallet::{NETWORK, assert_failure, run_json};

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
