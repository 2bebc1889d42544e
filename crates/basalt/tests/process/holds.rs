//! Holds through the wallet and the API of real nodes.

use basalt_api::{AccountQuery, ErrorCode, ReadQuery, StatementQuery};
use basalt_runtime::testing::build_hold;
use basalt_types::{AccountId, Amount, Height, MAX_HOLD_LIFETIME_MS, Settlement};
use serde_json::{Value, json};

use crate::authorities::{assert_refused, list_events, start_network};
use crate::harness::{Workspace, wait_until};
use crate::wallet::{NETWORK, assert_failure, run_json};

const OWNER: AccountId = AccountId(4);
const OPENING: u64 = 1_000_000_000;

fn create_hold(workspace: &Workspace, arguments: &str) -> String {
    workspace
        .run_command(&format!("hold create --settler 8 {arguments} {NETWORK}"))
        .trim_end()
        .into()
}

/// Returns the available and the held USD of `account`.
fn get_amounts(workspace: &Workspace, account: u64) -> [u64; 2] {
    let state = run_json(workspace, &format!("balance {account}"));
    ["balances", "held"].map(|name| state[name]["USD"].as_str().unwrap().parse().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn settles_voids_and_releases_holds_once_and_passes_the_audit() {
    let network = start_network().await;
    let (workspace, ledger, client) =
        (&network.workspace, &network.ledger, network.ledger.create_client());
    let hold_payment_id = client.create_payment_id().await.unwrap();
    let terms =
        format!("--leg 4,5,USD,10 --leg 12,6,USD,3 --payment-id {hold_payment_id} --expires-in");
    let id = create_hold(workspace, &format!("{terms} 2678400"));
    assert_eq!(create_hold(workspace, &format!("{terms} 2678400")), id);
    assert_failure(workspace, &format!("hold create --settler 8 {terms} 3600"), "other terms");
    assert_failure(
        workspace,
        "hold create --leg 4,5,USD,1 --settler 5 --expires-in 60",
        "not on the shard",
    );
    assert_eq!(
        [4, 12].map(|account| get_amounts(workspace, account)),
        [[OPENING - 1000, 1000], [OPENING - 300, 300]]
    );
    let listing = run_json(workspace, "hold list 4");
    assert_eq!(listing["holds"][0]["id"], json!(id));
    let held_height = Height(listing["height"].as_u64().unwrap());

    let hold = client.find_hold(id.parse().unwrap()).await.unwrap().unwrap();
    let keys = basalt_files::DerivedKeys::new(1);
    let excess = Settlement { hold: hold.clone(), amounts: vec![Amount(1001), Amount(0)] };
    let expires_at_ms = client.get_verified_timestamp_ms() + 2 * MAX_HOLD_LIFETIME_MS;
    for (from, operation, expected) in [
        (OWNER, Settlement::void(hold.clone()).into(), ErrorCode::NotPermitted),
        (AccountId(8), excess.into(), ErrorCode::InvalidTransaction),
        (
            OWNER,
            build_hold(&[(4, 5, 0, 1)], OWNER, expires_at_ms).into(),
            ErrorCode::MalformedRequest,
        ),
    ] {
        let signed = ledger.sign_operation(from, &keys.derive_account_key(from), operation).await;
        assert_refused(ledger, &signed, expected).await;
    }
    let transactions = [hold.into_release(held_height.saturating_add(100))];
    for node in &ledger.nodes {
        let response = node
            .submit_batch(client.spec().chain_id(), &transactions, ReadQuery::default())
            .await
            .unwrap();
        assert_eq!(response.results[0].error.as_ref().unwrap().code, ErrorCode::InvalidTransaction);
    }

    let settle =
        format!("hold settle {id} --payment-id {}", client.create_payment_id().await.unwrap());
    assert_failure(workspace, &format!("{settle} --amount 7"), "expected one for each of 2 legs");
    assert_failure(
        workspace,
        &format!("{settle} --amount 10.01 --amount 0"),
        "exceeds the held 10.00 USD",
    );
    let [first, repeat] =
        [(); 2].map(|()| run_json(workspace, &format!("{settle} --amount 7 --amount 0")));
    assert_eq!((&repeat["id"], &repeat["is_repeat"]), (&first["id"], &json!(true)));
    assert_failure(workspace, &format!("hold void {id}"), "has no open hold");
    let saved = workspace.run_command(&format!(
        "receipt save {} --output settlement.json {NETWORK}",
        first["id"].as_str().unwrap()
    ));
    assert!(saved.contains("Leg 0 pays 7.00 USD"), "{saved}");
    run_json(workspace, "receipt verify settlement.json");
    assert_eq!(
        [4, 12, 5].map(|account| get_amounts(workspace, account)),
        [[OPENING - 700, 0], [OPENING, 0], [OPENING + 700, 0]]
    );

    let voided = create_hold(workspace, "--leg 4,5,USD,1 --expires-in 600");
    run_json(workspace, &format!("hold void {voided}"));
    create_hold(workspace, "--leg 4,5,USD,2 --expires-in 12");
    wait_until("the hold is released", async || get_amounts(workspace, 4) == [OPENING - 700, 0])
        .await;
    let kinds = Vec::from_iter(list_events(workspace).into_iter().map(|(kind, _)| kind)).join(" ");
    let expected = "hold_created reserved hold_settled released debit hold_created reserved hold_voided released \
        hold_created reserved hold_expired released";
    assert_eq!(kinds, expected);
    let statement = run_json(workspace, "statement 4");
    let describe = |entry: &Value| {
        format!("{} {}", entry["hold_effect"].as_str().unwrap(), entry["amount"].as_str().unwrap())
    };
    let entries = Vec::from_iter(statement["entries"].as_array().unwrap().iter().map(describe));
    assert_eq!(entries[..3], ["reserve 1000", "release 1000", "capture 700"]);

    for (node, proof) in ledger.nodes.iter().flat_map(|node| [(node, None), (node, Some(true))]) {
        let query = AccountQuery { height: Some(held_height), proof, ..Default::default() };
        let state = node.get_account(OWNER, query).await.unwrap();
        assert_eq!(
            (state.held["USD"], json!(state.holds)),
            (Amount(1000), listing["holds"].clone())
        );
    }
    let until_held = StatementQuery { to_height: Some(held_height), ..Default::default() };
    let since_held = StatementQuery { from_height: Some(held_height.next()), ..Default::default() };
    for node in &ledger.nodes {
        for (query, expected) in [(until_held, [0, 1000]), (since_held, [1000, 0])] {
            let query = StatementQuery { balances: Some(true), ..query };
            let page = node.get_statement(OWNER, query).await.unwrap();
            let actual = [page.opening_held, page.closing_held].map(|held| held.unwrap()["USD"].0);
            assert_eq!(actual, expected, "{query:?}");
        }
    }
    let totals = workspace
        .run_command(&format!("trial-balance --height {held_height} --output trial.csv {NETWORK}"));
    assert!(totals.contains("in balances + 13.00 held + "), "{totals}");
    let rows = workspace.read_file("trial.csv");
    assert!(rows.contains(&format!("\nheld,{OWNER},USD,10.00,\n")), "{rows}");
    create_hold(workspace, "--leg 4,5,USD,5 --expires-in 600");
    let report = workspace.run_command(&format!("audit {NETWORK}"));
    assert!(report.contains("in balances + 500 held + "), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_takes_back_what_a_thief_has_reserved_for_an_accomplice() {
    let network = start_network().await;
    let workspace = &network.workspace;
    let id = create_hold(workspace, "--leg 4,8,USD,1000 --expires-in 600");
    let (void, key) =
        (format!("hold void {id} --as-controller"), workspace.run_command("key generate new.key"));
    run_json(workspace, "account freeze 4");
    assert_failure(workspace, &format!("hold settle {id}"), "AccountFrozen in leg 0");
    assert_failure(workspace, &void, "RecoveryNotRequested");
    run_json(workspace, &format!("account request-recovery 4 --public-key {key}"));
    let (client, completion) =
        (network.ledger.create_client(), format!("account complete-recovery 4 --public-key {key}"));
    client.wait_for_due_recovery(OWNER).await.unwrap();
    let output = workspace.run_command(&format!("{completion} {NETWORK}"));
    assert!(output.contains("Holds keep it frozen"), "{output}");
    assert_failure(workspace, &format!("hold settle {id}"), "AccountFrozen in leg 0");
    run_json(workspace, &void);
    run_json(workspace, &completion);
    assert_failure(workspace, &format!("hold settle {id}"), "has no open hold");
    assert_eq!(get_amounts(workspace, 4), [OPENING, 0]);
    run_json(workspace, "transfer --from 4 --to 5 --amount 1 --key new.key");
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_each_open_hold_that_an_account_has_sent_or_cosigned_once() {
    let network = start_network().await;
    let workspace = &network.workspace;
    let [first, sent, voided, last] = [
        "--leg 12,5,USD,1 --leg 4,5,USD,2 --leg 4,6,USD,3",
        "--leg 4,5,USD,4",
        "--leg 12,5,USD,1 --leg 4,5,USD,5",
        "--leg 6,5,USD,1 --leg 4,5,USD,6",
    ]
    .map(|legs| create_hold(workspace, &format!("{legs} --expires-in 600")));
    run_json(workspace, &format!("hold void {voided}"));
    let listing = run_json(workspace, "hold list 4");
    let ids = ["holds", "cosigned_holds"]
        .map(|name| Vec::from_iter(listing[name].as_array().unwrap().iter().map(|one| &one["id"])));
    assert_eq!(json!(ids), json!([[sent], [first, last]]));
    let statement = workspace.run_command(&format!("statement 4 {NETWORK}"));
    let closing_line = statement.lines().find(|line| line.starts_with("Closing balance"));
    assert!(closing_line.unwrap().contains("available and 15.00 USD held"), "{statement}");
}
