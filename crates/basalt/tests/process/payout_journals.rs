//! `basalt payout` continues the journals of release 0.4.0, and refuses those of unnamed payouts.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
};

use basalt_types::Height;
use serde_json::{Value, json};

use crate::{
    harness::{Network, NetworkOptions, Workspace},
    payouts::{Fault, run_payout, start_faulty_node},
    wallet::assert_failure,
};

const PAYOUT: &str = "payout rows.csv --from 0 --currency USD --payout-id a";

fn read_fixture(name: &str) -> String {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/crates/sdk/payout/fixtures");
    fs::read_to_string(format!("{directory}/{name}.payout-journal")).unwrap()
}

fn parse_headers(journal: &str) -> Vec<Value> {
    let parse_line = |line: &str| serde_json::from_str::<Value>(line.split_once(' ').unwrap().1);
    journal.lines().map(|line| parse_line(line).unwrap()["header"].take()).collect()
}

/// Writes the journal of `PAYOUT` to `path` with only the fields of release 0.4.0, after `edit_header`.
fn write_earlier_journal(workspace: &Workspace, path: &str, edit_header: impl Fn(&mut Value)) {
    let template = parse_headers(&read_fixture("version-4")).remove(0);
    let (mut journal, mut checksum) = (String::new(), String::new());
    for mut header in parse_headers(&workspace.read_file("rows.payout-journal")) {
        header.as_object_mut().unwrap().retain(|field, _| template.get(field).is_some());
        (header["version"], header["previous_checksum"]) = (json!(4), json!(checksum));
        edit_header(&mut header);
        let record = json!({ "header": header }).to_string();
        checksum = format!("{:.16}", blake3::hash(record.as_bytes()).to_hex());
        journal += &format!("{checksum} {record}\n");
    }
    workspace.write_file(path, journal);
}

#[tokio::test(flavor = "multi_thread")]
async fn continues_a_journal_of_version_4_and_proves_one_of_version_3_again() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_eq!(run_payout(workspace, PAYOUT), [1, 0]);
    write_earlier_journal(workspace, "version-4", |_| {});
    // A restore can have undone a payment that a journal of version 3 records.
    write_earlier_journal(workspace, "version-3", |header| {
        (header["version"], header["previous_checksum"]) = (json!(3), Value::Null);
        if let Some(outcome) = header["paid"].get_mut(0) {
            outcome["payment"]["amount"] = json!("300");
        }
    });
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n");
    let pruned =
        start_faulty_node(network.ledger.nodes[0].api_url(), Fault::Pruned(Height(1))).await;
    assert_eq!(
        run_payout(workspace, &format!("{PAYOUT} --journal version-4 --node {pruned}")),
        [1, 1]
    );
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n1,3\n");
    for expected in [[1, 2], [0, 3]] {
        assert_eq!(run_payout(workspace, &format!("{PAYOUT} --journal version-3")), expected);
    }
    assert_eq!(network.ledger.get_balance_changes([1, 2]).await, [400, 100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeats_no_payment_of_an_earlier_release_although_every_node_omits_the_debit() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    // Release 0.1.0 paid with a nonce, like this transfer.
    network.ledger.send_transfer(0, 4, 400).await;
    let lying = start_faulty_node(network.ledger.nodes[0].api_url(), Fault::OmitsEntries).await;
    workspace.write_file("rows.csv", "to,amount,reference\n4,4.00,january\n");
    let path = workspace.resolve_path("rows.payout-journal");
    for name in [
        "version-1-interrupted",
        "version-1-finished",
        "version-2-finished",
        "version-2-interrupted",
    ] {
        fs::write(&path, read_fixture(name)).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        for payout in [PAYOUT, PAYOUT.trim_end_matches(" --payout-id a")] {
            assert_failure(
                workspace,
                &format!("{payout} --node {lying}"),
                "it has an unnamed payout",
            );
        }
        assert_eq!(fs::read_to_string(&path).unwrap(), read_fixture(name));
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600, "{name}");
    }
    assert_eq!(network.ledger.get_balance_changes([4]).await, [400]);
}
