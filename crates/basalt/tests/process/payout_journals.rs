//! `basalt payout` finishes the journals that releases 0.1.0 and 0.2.0 recorded.

use std::{
    collections::HashMap,
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
};

use basalt_types::{
    AccountId, Amount, CurrencyId, Height, Nonce, Operation, PaymentId, Transaction,
};
use serde_json::{Value, json};

use crate::{
    harness::{Network, NetworkOptions},
    payouts::{Fault, run_payout, start_faulty_node},
    wallet::{NETWORK, assert_failure},
};

/// Moves the recorded journal `name` to the chain of `network`, and writes it with its payout file.
/// Of the attempts without a recorded outcome, the first executes. The others execute unless
/// `is_restored`. Returns the payout's command.
async fn install_journal(network: &Network, name: &str, is_restored: bool) -> String {
    let (workspace, ledger) = (&network.workspace, &network.ledger);
    let path =
        format!("{}/crates/sdk/wallet/fixtures/{name}.payout-journal", env!("CARGO_MANIFEST_DIR"));
    let parse_line = |line: &str| serde_json::from_str(line.split_once(' ').unwrap().1).unwrap();
    let mut records: Vec<Value> =
        fs::read_to_string(path).unwrap().lines().map(parse_line).collect();
    let height = ledger.wait_for_blocks(1).await;
    let block = ledger.get_block(height).await;
    let header = &mut records[0]["header"];
    header["chain_id"] = json!(ledger.spec.chain_id());
    (header["height"], header["block_hash"]) = (json!(height), json!(block.header.compute_hash()));
    let from: AccountId = header["sender"].as_str().unwrap().parse().unwrap();
    records
        .iter_mut()
        .filter_map(|record| record.get_mut("checked"))
        .for_each(|old| *old = json!(height));
    let lists = records.iter().filter_map(|record| record["payments"].as_array());
    let payments = Vec::from_iter(lists.flatten().cloned());
    let get_text = |index: usize, field| payments[index][field].as_str().unwrap();

    let (last_record_index, mut receipt_ids) = (records.len() - 1, HashMap::new());
    for (record_index, record) in records.iter_mut().enumerate() {
        let attempts = record.get_mut("attempts").and_then(Value::as_array_mut);
        for (number, attempt) in attempts.into_iter().flatten().enumerate() {
            let is_sent =
                if record_index == last_record_index { number == 0 } else { !is_restored };
            let (index, fields) = (attempt[0].as_u64().unwrap() as usize, &mut attempt[1]);
            let expiry_height: Height = height.saturating_add(if is_sent { 40 } else { 5 });
            (fields["created_after"], fields["expiry_height"]) =
                (json!(height), json!(expiry_height));
            let replay_key = if let Some(nonce) = fields["nonce"].as_str() {
                Nonce(nonce.parse().unwrap()).into()
            } else {
                let id = PaymentId::new(block.header.timestamp_ms, rand::random());
                fields["payment_id"] = json!(id);
                id.into()
            };
            let operation = Operation::Transfer {
                to: get_text(index, "to").parse().unwrap(),
                currency: CurrencyId(0),
                amount: Amount(get_text(index, "amount").parse().unwrap()),
                reference: get_text(index, "reference").parse().unwrap(),
            };
            let transaction = Transaction { from, replay_key, expiry_height, operation };
            let id = transaction.compute_id(ledger.spec.chain_id());
            receipt_ids.insert(json!(index), json!({"id": id, "payment_id": fields["payment_id"]}));
            if is_sent {
                let key = ledger.file.test_accounts.unwrap().get_keys().derive_account_key(from);
                ledger
                    .submit_transaction(&transaction.sign(ledger.spec.signing_domain(), &key))
                    .await;
            }
        }
        let receipts = record.get_mut("receipts").and_then(Value::as_array_mut);
        for receipt in receipts.into_iter().flatten() {
            receipt[1] = receipt_ids[&receipt[0]].clone();
        }
    }

    let journal = String::from_iter(records.iter().map(|record| {
        format!("{:.16} {record}\n", blake3::hash(record.to_string().as_bytes()).to_hex())
    }));
    for path in [format!("{name}.payout-journal"), format!("{name}.copy")] {
        workspace.write_file(&path, &journal);
    }
    let rows = String::from_iter((0..payments.len()).map(|index| {
        let [to, amount, reference] =
            ["to", "amount", "reference"].map(|field| get_text(index, field));
        let (units, cents) = amount.split_at(amount.len() - 2);
        format!("same,{to},{units}.{cents},{reference}\n")
    }));
    // Those releases ignored the id column.
    workspace.write_file(&format!("{name}.csv"), format!("id,to,amount,reference\n{rows}"));
    format!("payout {name}.csv --from {from} --currency USD")
}

#[tokio::test(flavor = "multi_thread")]
async fn finishes_the_journals_of_earlier_releases() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    for (name, [unpaid_count, paid_count]) in [
        ("version-1-interrupted", [1, 1]),
        ("version-1-finished", [0, 3]),
        ("version-2-finished", [0, 2]),
        ("version-2-interrupted", [2, 3]),
    ] {
        let payout = install_journal(&network, name, false).await;
        let path = workspace.resolve_path(&format!("{name}.payout-journal"));
        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        assert_failure(workspace, &format!("{payout} --payout-id a"), "omit --payout-id");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600, "{name}");
        assert_eq!(run_payout(workspace, &payout), [unpaid_count, paid_count], "{name}");
        let derived_name = &crate::wallet::run_json(workspace, &payout)["payout_id"];
        let derived_name = derived_name.as_str().unwrap();
        let without_journal = format!("{payout} --journal lost --payout-id {derived_name}");
        let output = workspace.create_command(&without_journal).output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("only their journal"),
            "{output:?}"
        );
        let copy = format!("{payout} --journal {name}.copy");
        assert_eq!(run_payout(workspace, &copy), [0, unpaid_count + paid_count], "{name}");
        let rows = fs::read_to_string(workspace.resolve_path(&format!("{name}.csv"))).unwrap();
        workspace.write_file(&format!("{name}.csv"), format!("{}x\n", rows.trim_end()));
        assert_failure(workspace, &payout, "has another reference");
    }
    let expected = [200, 400, 300, 800, 200, 250, 300, 400];
    assert_eq!(network.ledger.get_balance_changes([1, 2, 3, 4, 21, 22, 23, 24]).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_a_migrated_journal_pay_an_added_row_once() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, file) = (&network.workspace, "version-2-finished.csv");
    let payout = install_journal(&network, "version-2-finished", false).await;
    let (rows, copy) =
        (workspace.read_file(file), format!("{payout} --journal version-2-finished.copy"));
    assert_eq!(run_payout(workspace, &payout), [0, 2]);
    workspace.write_file(file, format!("{rows}same,30,1.00,added\n"));
    assert_eq!(run_payout(workspace, &payout), [1, 2]);
    workspace.write_file(file, format!("{rows}same,30,2.00,added\n"));
    assert_failure(workspace, &copy, "the file has no such row");
    workspace.write_file(file, format!("{rows}same,30,1.00,added\nsame,31,1.00,added\n"));
    assert_eq!(run_payout(workspace, &copy), [1, 3]);
    assert_eq!(run_payout(workspace, &payout), [0, 4]);
    assert_eq!(network.ledger.get_balance_changes([30, 31]).await, [100, 100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_an_unnamed_payout_whose_row_another_run_may_have_paid() {
    let network = Network::start(NetworkOptions::default()).await;
    let payout = install_journal(&network, "version-2-interrupted", false).await;
    network.ledger.send_transfer(0, 4, 400).await;
    assert_failure(&network.workspace, &payout, "an earlier release may have paid that row");
    assert_eq!(network.ledger.get_balance_changes([3, 4]).await, [300, 400]);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn repeats_no_payment_of_an_earlier_release_although_every_node_omits_the_debit() {
    let network = Network::start(NetworkOptions::default()).await;
    let payout = install_journal(&network, "version-2-interrupted", false).await;
    // Release 0.1.0 paid with a nonce, like this transfer.
    network.ledger.send_transfer(0, 4, 400).await;
    // The proved balances reveal omitted debits, unless an omitted credit cancels them.
    let spent_amount = -network.ledger.get_balance_changes([0]).await[0];
    network.ledger.send_transfer(9, 0, spent_amount.try_into().unwrap()).await;
    let lying = start_faulty_node(network.ledger.nodes[0].api_url(), Fault::OmitsEntries).await;
    // A run whose statement times out is refused, and pays nothing.
    for log_name in ["first", "second", "third"] {
        let arguments = format!("{payout} {NETWORK} --node {lying}");
        network.workspace.spawn_command(log_name, &arguments).wait_for_exit().await;
        assert_eq!(network.ledger.get_balance_changes([4]).await, [400], "known issue: paid twice");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_journal_whose_payments_a_restore_has_undone() {
    let network = Network::start(NetworkOptions::default()).await;
    for name in ["version-1-finished", "version-2-finished"] {
        let payout = install_journal(&network, name, true).await;
        assert_failure(&network.workspace, &payout, "as paid, but no node proves transfer");
    }
    assert_eq!(network.ledger.get_balance_changes([1, 2, 21, 22]).await, [0; 4]);
}
