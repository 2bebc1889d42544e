//! `basalt payout` against real nodes.

use std::fs;

use axum::{
    Json, Router,
    body::Bytes,
    http::{StatusCode, request::Parts},
    response::IntoResponse,
};
use basalt_api::{ErrorCode, Problem, routes};
use basalt_types::Height;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use crate::{
    harness::{Network, NetworkOptions, Workspace, wait_until},
    wallet::{NETWORK, assert_failure, assert_unknown, run_json},
};

/// Runs a payout that must succeed, and returns the numbers of rows paid now and already paid.
fn run_payout(workspace: &Workspace, arguments: &str) -> [u64; 2] {
    let report = run_json(workspace, arguments);
    ["paid_now", "already_paid"].map(|field| report[field].as_u64().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_invalid_and_edited_files() {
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
    for (content, expected) in [
        (&b"to,amount,ccy\nBP95-1,20000.00,MXN\n"[..], "unknown column \"ccy\""),
        (b"to,currency,amount,reference\nBP95-1,USD,1,250.00,\n", "line 2: the row has 5 fields"),
        (b"to,amount,reference\n1,10,\"screen 27\"\"\n2,20,\"cable\"\n", "line 2: a quoted value"),
        ("to,Amount (€)\n1,5\n".as_bytes(), "does not hold amounts in USD"),
        (b"a,1,1\nname,to,amount\nz,2,2\n", "line 1: the row has values, but is above the header"),
        (b"Payroll\nCurrency: MXN\nto,amount\n1,5\n", "line 2: the title \"Currency: MXN\" names"),
        (b"to,amount,reference\n1,1,250.00\n", "line 2: column amount has the value \"1\": with"),
        (b"to,amount,notes\n1,$5,000\n", "it reads as $5,000"),
        (b"to,amount,reference\n1,1,Jos\xe9\n", "--encoding"),
        (b"to,amount\n1,1\n2,2\nTotal,4\n", "the rows above this total sum to 3.00"),
    ] {
        workspace.write_file("rows.csv", content);
        assert_failure(workspace, payout, expected);
    }
    workspace.write_file(
        "rows.csv",
        "USD payroll\nto,amount,reference\n1,1,250\n1,1.00,250.00\n1,1,2027.01\n1,1,000123\n",
    );
    assert_eq!(run_json(workspace, &format!("{payout} --dry-run"))["totals"]["USD"], "400");
    workspace.write_file(
        "export.csv",
        b"name,to,amount,reference\nA,5,$1200.00,Jos\xe9\nTotal,,$1200.00,\n",
    );
    let report =
        run_json(workspace, "payout export.csv --from 0 --currency USD --encoding windows-1252");
    assert_eq!((&report["credited"], &report["rows"][0]["reference"]), (&json!(1), &json!("José")));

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
    assert_eq!(run_payout(workspace, "payout copy.csv --from 0 --currency USD"), [0, 4]);
    assert_eq!(network.ledger.get_balance_changes([1, 2, 3, 5]).await, [200, 250, 700, 120_000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_a_file_again_only_on_purpose() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) = (&network.workspace, "payout rows.csv --from 0");
    let write_rows = |path, column, references: &[&str]| {
        let rows =
            String::from_iter(references.iter().map(|reference| format!("1,1,USD,{reference}\n")));
        workspace.write_file(path, format!("to,amount,currency,{column}\n{rows}"));
    };
    write_rows("rows.csv", "reference", &["000123", "2027-01", "Jos\u{e9}"]);
    assert_eq!(run_payout(workspace, payout), [3, 0]);
    let summary = workspace.run_command(&format!("{payout} {NETWORK}"));
    assert!(
        summary.starts_with("0 paid now, 3 already paid")
            && summary.contains("Already paid, 0 sent"),
        "{summary}"
    );
    for (column, reference) in [
        ("reference", "123"),
        ("reference", "Jan-27"),
        ("reference", "Jose\u{301}"),
        ("memo", "000123"),
    ] {
        write_rows("saved.csv", column, &[reference]);
        assert_failure(
            workspace,
            "payout saved.csv --from 0 --ignore-column memo",
            "line 2 is a likely repeat",
        );
    }
    assert_eq!(network.ledger.get_balance_changes([1]).await, [300]);

    // The journal accounts for the first debit, so an added equal row is not a repeat.
    write_rows("rows.csv", "reference", &["000123", "2027-01", "Jos\u{e9}", "000123"]);
    assert_eq!(run_payout(workspace, payout), [1, 3]);
    assert_eq!(run_payout(workspace, &format!("{payout} --allow-repeat")), [4, 0]);
    write_rows("february.csv", "reference", &["2027-02"]);
    assert_eq!(run_payout(workspace, "payout february.csv --from 0"), [1, 0]);
    assert_eq!(network.ledger.get_balance_changes([1]).await, [900]);

    // A repeat that failed after its last payment is continued, and not started again.
    let repeat = format!("{payout} --allow-repeat");
    fs::create_dir(workspace.resolve_path("directory")).unwrap();
    let command = format!("{repeat} --results directory {NETWORK}");
    assert_eq!(workspace.create_command(&command).output().unwrap().status.code(), Some(1));
    assert_eq!(run_payout(workspace, &repeat), [0, 4]);
    assert_eq!(run_payout(workspace, &repeat), [4, 0]);
    assert_eq!(network.ledger.get_balance_changes([1]).await, [1700]);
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
async fn simultaneous_payouts_pay_their_common_rows_once() {
    const ROW_COUNT: i64 = 20_000;
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    let rows: String =
        (0..ROW_COUNT).map(|index| format!("{},0.01,USD\n", 1 + index % 4)).collect();
    let processes = [5, 6].map(|recipient| {
        let name = format!("rows-{recipient}.csv");
        workspace.write_file(&name, format!("to,amount,currency\n{recipient},1,USD\n{rows}"));
        workspace.spawn_command(&name, &format!("payout {name} --from 0 {NETWORK}"))
    });
    let mut paid_now_count = 0;
    for mut process in processes {
        assert!(process.wait_for_exit().await.success(), "{}", process.read_output());
        let parse_count = |line: &str| line.split_once(" paid now")?.0.parse::<i64>().ok();
        paid_now_count += process.read_output().lines().find_map(parse_count).unwrap_or(0);
    }
    assert!(paid_now_count <= ROW_COUNT + 2, "paid_now_count={paid_now_count}");
    assert_eq!(network.ledger.get_balance_changes([5, 6]).await, [100; 2]);
    assert_eq!(network.ledger.get_balance_changes([1, 2, 3, 4]).await, [ROW_COUNT / 4; 4]);
}

#[derive(Clone, Copy)]
enum Fault {
    /// The node has pruned height 1 and all past transactions.
    Pruned,
    /// The node claims that every statement is empty.
    OmitsEntries,
    /// The node forwards no batch until the semaphore is closed.
    DelaysBatches(&'static Semaphore),
}

/// Returns the URL of a proxy for `node_url` that has `fault`.
async fn start_faulty_node(node_url: &str, fault: Fault) -> String {
    let (node_url, client) = (node_url.to_owned(), basalt_client::build_http_client().unwrap());
    let router = Router::new().fallback(move |parts: Parts, body: Bytes| async move {
        let path = parts.uri.path();
        let is_statement = path.ends_with("/statement");
        let mut parameters = parts.uri.query().unwrap_or_default().split('&');
        let starts_later =
            parameters.any(|text| text.starts_with("from_height=") && text != "from_height=1");
        let is_old = (is_statement && !starts_later) || path.starts_with("/v1/transactions/0");
        if matches!(fault, Fault::Pruned) && is_old {
            return (StatusCode::GONE, Json(Problem::new(ErrorCode::NotRetained, "mock")))
                .into_response();
        }
        if let (Fault::DelaysBatches(gate), routes::TRANSACTION_BATCH) = (fault, path) {
            gate.acquire().await.unwrap_err();
        }
        let request = client.request(parts.method, format!("{node_url}{}", parts.uri));
        let response = request.headers(parts.headers).body(body).send().await.unwrap();
        if matches!(fault, Fault::OmitsEntries) && is_statement {
            let mut page: Value = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
            page["entries"] = json!([]);
            return Json(page).into_response();
        }
        (response.status(), response.bytes().await.unwrap()).into_response()
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn simultaneous_copy_without_references_pays_no_row_twice() {
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(0);
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, ledger) = (&network.workspace, &network.ledger);
    let url =
        start_faulty_node(ledger.nodes[0].api_url(), Fault::DelaysBatches(&SUBMISSION_GATE)).await;
    let mut processes = Vec::new();
    for (name, content) in [
        ("original", "to,amount,reference\n1,1,a\n1,1,b\n1,1,c\n2,1,d\n"),
        ("copy", "to,amount\n1,1\n1,1\n1,1\n2,1\n"),
        ("first", "to,amount,reference\n3,1,a\n3,1,c\n"),
        ("second", "to,amount,reference\n3,1,b\n3,1,c\n"),
    ] {
        workspace.write_file(&format!("{name}.csv"), content);
        let arguments = format!("payout {name}.csv --from 0 --currency USD {NETWORK} --node {url}");
        processes.push(workspace.spawn_command(name, &arguments));
    }
    for name in ["original", "copy", "first", "second"] {
        let journal = workspace.resolve_path(&format!("{name}.payout-journal"));
        wait_until("the payout has read the statement", async || journal.exists()).await;
    }
    SUBMISSION_GATE.close();
    let mut refusal_count = 0;
    for process in &mut processes {
        let is_success = process.wait_for_exit().await.success();
        let output = process.read_output();
        assert_ne!(is_success, output.contains("is a likely repeat"), "{output}");
        refusal_count += usize::from(!is_success);
    }
    // If each copy pays one recipient first, both are refused.
    let expected = [if refusal_count == 2 { 100 } else { 300 }, 100, 300];
    assert_eq!(ledger.get_balance_changes([1, 2, 3]).await, expected);
    assert!(refusal_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_file_that_the_retained_history_cannot_check() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) = (&network.workspace, "payout rows.csv --from 0");
    let archive_url = network.ledger.nodes[0].api_url();
    let pruned = format!("--node {}", start_faulty_node(archive_url, Fault::Pruned).await);
    workspace.write_file("rows.csv", "to,amount,currency\n1,1,USD\n");
    let report = run_json(workspace, payout);
    let status = format!("status {} {pruned}", report["rows"][0]["id"].as_str().unwrap());
    assert_unknown(workspace, &status, "no node retains");
    assert_eq!(run_payout(workspace, &format!("{payout} {pruned}")), [0, 1]);
    let copy = format!("{payout} --journal copy {pruned}");
    assert_failure(workspace, &copy, "cannot show that these rows are unpaid");
    assert_eq!(run_payout(workspace, &format!("{copy},{archive_url}")), [0, 1]);
    assert_failure(workspace, &format!("statement 0 --csv {pruned}"), "not_retained");
    let statement = run_json(workspace, &format!("statement 0 {pruned},{archive_url}"));
    assert_eq!(statement["entries"][0]["amount"], "100");
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);

    let height = network.ledger.wait_for_blocks(1).await;
    workspace.write_file("new.csv", "to,amount,currency\n3,1,USD\n");
    let new_payout = format!("payout new.csv --from 0 {pruned} --unpaid-below-height {height}");
    assert_eq!(run_payout(workspace, &new_payout), [1, 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_omits_the_debits_of_an_earlier_id_window_causes_no_second_payment() {
    let init_arguments = "--payment-id-window-ms 10000";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let (workspace, payout) = (&network.workspace, "payout rows.csv --from 0");
    let [first, second] = [0, 1].map(|index| network.ledger.nodes[index].api_url());
    let lying = start_faulty_node(first, Fault::OmitsEntries).await;
    let pruned = start_faulty_node(first, Fault::Pruned).await;
    workspace.write_file("rows.csv", "to,amount,currency\n1,1,USD\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    network.ledger.wait_for_blocks(10).await;
    let copy = format!("{payout} --journal copy --node {lying}");
    assert_failure(workspace, &format!("{copy},{first}"), "the nodes list different entries");
    assert_failure(workspace, &format!("{copy},{pruned},{pruned}"), "1 of 3 nodes agree");
    assert_eq!(run_payout(workspace, &format!("{copy},{first},{second}")), [0, 1]);
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn declined_row_is_paid_once_by_the_reruns_of_two_machines() {
    const OPENING_BALANCE: u64 = 1_000_000_000;
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(0);
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, ledger) = (&network.workspace, &network.ledger);
    let url = start_faulty_node(ledger.nodes[0].api_url(), Fault::DelaysBatches(&SUBMISSION_GATE));
    let payout = "payout rows.csv --from 0 --currency USD";
    workspace.write_file("rows.csv", "to,amount\n1,1\n1,1\n");
    let arguments = format!("{payout} {NETWORK} --node {}", url.await);
    let mut process = workspace.spawn_command("declined", &arguments);
    let journal = workspace.resolve_path("rows.payout-journal");
    wait_until("the payout has checked its funds", async || journal.exists()).await;
    ledger.send_transfer(0, 2, OPENING_BALANCE - 100).await;
    SUBMISSION_GATE.close();
    assert_eq!(process.wait_for_exit().await.code(), Some(1));
    let output = process.read_output();
    assert!(output.contains("1 paid now, 0 already paid, 1 declined"), "{output}");

    ledger.send_transfer(2, 0, 1000).await;
    let reruns = ["rows.payout-journal", "other"].map(|journal| {
        workspace.spawn_command(journal, &format!("{payout} --journal {journal} {NETWORK}"))
    });
    for mut process in reruns {
        assert!(process.wait_for_exit().await.success(), "{}", process.read_output());
    }
    assert_eq!(ledger.get_balance_changes([1]).await, [200]);
}

#[tokio::test(flavor = "multi_thread")]
async fn continues_an_interrupted_journal_of_version_1() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, ledger) = (&network.workspace, &network.ledger);
    let sent = ledger.sign_transfer(0, 1, 100).await;
    let height = ledger.submit_transaction(&sent).await.debit_height.unwrap();
    let block_hash = ledger.get_block(Height(1)).await.header.compute_hash();
    let payments = ["BP95-1", "BP92-2", "BP89-3"]
        .map(|to| json!({"to": to, "currency": 0, "amount": "100", "reference": ""}));
    // The first row was sent, the second only journaled, and the third not signed yet.
    let records = [
        json!({"header": {
            "version": 1, "chain_id": ledger.spec.chain_id(), "sender": "BP98-0",
            "height": 1, "block_hash": block_hash,
        }}),
        json!({"payments": payments}),
        json!({"attempts": [
            [0, {"nonce": "0", "expiry_height": sent.transaction.expiry_height, "created_after": 1}],
            [1, {"nonce": "1", "expiry_height": height.saturating_add(5), "created_after": 1}],
        ]}),
    ];
    let lines = records.map(|record| {
        format!("{:.16} {record}\n", blake3::hash(record.to_string().as_bytes()).to_hex())
    });
    workspace.write_file("rows.payout-journal", lines.concat());
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n3,1\n");
    assert_eq!(run_payout(workspace, "payout rows.csv --from 0 --currency USD"), [2, 1]);
    assert_eq!(
        run_payout(workspace, "payout rows.csv --from 0 --currency USD --journal new"),
        [0, 3]
    );
    assert_eq!(ledger.get_balance_changes([1, 2, 3]).await, [100; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn run_that_is_paused_past_its_id_window_adopts_what_another_run_paid() {
    const ROW_COUNT: i64 = 40_000;
    let init_arguments = "--payment-id-window-ms 10000";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let (workspace, payout) = (&network.workspace, "payout rows.csv --from 0 --currency USD");
    workspace
        .write_file("rows.csv", format!("to,amount\n{}", "1,0.01\n".repeat(ROW_COUNT as usize)));
    let mut paused = workspace.spawn_command("payout", &format!("{payout} {NETWORK}"));
    paused.wait_for_output("rows are final").await;
    paused.send_signal(Signal::STOP);
    network.ledger.wait_for_blocks(10).await;
    assert_eq!(run_json(workspace, &format!("{payout} --journal other"))["credited"], ROW_COUNT);
    paused.send_signal(Signal::CONT);
    assert!(paused.wait_for_exit().await.success(), "{}", paused.read_output());
    assert_eq!(network.ledger.get_balance_changes([1]).await, [ROW_COUNT]);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn date_separates_next_month_from_a_copy_of_last_month() {
    use std::{process::Command, time::UNIX_EPOCH};

    use crate::harness::{Reservation, has_programs};

    if !has_programs(&["faketime"]) {
        return;
    }
    let (reservation, workspace) = (Reservation::acquire().await, &Workspace::new());
    let library =
        Command::new("faketime").args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]).output();
    let library = String::from_utf8(library.expect("faketime must be installed").stdout).unwrap();
    let start_network = async |unix_seconds: i64| {
        let offset_seconds = unix_seconds - UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        let mut command = workspace.create_command(&format!(
            "localnet --dir net --validators 4 --shards 2 --accounts 100 --base-port {}",
            reservation.base_port
        ));
        command.env("LD_PRELOAD", library.trim()).env("DONT_FAKE_MONOTONIC", "1");
        command.env("FAKETIME", format!("{offset_seconds:+}"));
        let mut process = workspace.spawn_with_log(&format!("localnet-{unix_seconds}"), command);
        // Until this line, network.json is missing or belongs to the previous run.
        process.wait_for_output("Finalizing blocks").await;
        let mut status = workspace.create_command(&format!("status {NETWORK}"));
        wait_until("blocks finalize", async || status.output().unwrap().status.success()).await;
        process
    };
    workspace.write_file("rows.csv", "to,amount,currency\n1,10,USD\n");
    let (payout, copy) = ("payout rows.csv --from 0", "payout rows.csv --from 0 --journal copy");
    // Noon on 2026-01-01 and on 2026-02-01.
    let january = start_network(1_767_268_800).await;
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    january.terminate().await;
    let _february = start_network(1_769_947_200).await;
    assert_failure(workspace, copy, "To continue that payout, pass --date 2026-01-01");
    assert_eq!(run_payout(workspace, &format!("{copy} --date 2026-01-01")), [0, 1]);
    for (command, expected) in [(payout, [1, 0]), (payout, [0, 1]), (copy, [0, 1])] {
        assert_eq!(run_payout(workspace, &format!("{command} --date 2026-02-01")), expected);
    }
    assert_eq!(run_json(workspace, "balance 1")["balances"]["USD"], "1000002000");
}
