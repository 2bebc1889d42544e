//! `basalt payout` against real nodes.

use std::fs;

use axum::{
    Json, Router,
    body::Bytes,
    http::{StatusCode, request::Parts},
    response::IntoResponse,
};
use basalt_api::{AccountHistoryProof, ErrorCode, HeightRange, LockHistoryProof, Problem, routes};
use basalt_types::{
    Chunk, Height,
    encoding::{decode, encode},
};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    harness::{Network, NetworkOptions, Workspace, wait_until},
    wallet::{NETWORK, assert_failure, assert_unknown, run_json},
};

/// Runs a payout that must succeed, and returns the numbers of rows paid now and already paid.
pub fn run_payout(workspace: &Workspace, arguments: &str) -> [u64; 2] {
    let report = run_json(workspace, arguments);
    ["paid_now", "already_paid"].map(|field| report[field].as_u64().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_the_quotes_of_the_shared_vectors() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) =
        (&network.workspace, "payout rows.csv --from 0 --payout-id a --dry-run");
    let text = include_str!("../../../../clients/payout-quote-vectors.json");
    for (content, expected) in serde_json::from_str::<Vec<(String, Value)>>(text).unwrap() {
        workspace.write_file("rows.csv", &content);
        match expected {
            Value::String(message) => assert_failure(workspace, payout, &message),
            total => assert_eq!(run_json(workspace, payout)["totals"]["USD"], total.to_string()),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_similar_name_and_reports_paid_rows_without_a_usable_key() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    let payout = "payout rows.csv --from 4 --currency USD --payout-id";
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,2\n");
    assert_eq!(run_payout(workspace, &format!("{payout} pay-2027-1-11")), [2, 0]);
    for name in ["pay_2027-1-11", "p.a.y.2027.01.11"] {
        let command = format!("{payout} {name} --journal {name}.journal");
        assert_failure(workspace, &command, "differs only in punctuation");
    }
    assert_eq!(run_payout(workspace, &format!("{payout} pay-2027-11-1")), [2, 0]);

    run_json(workspace, "account freeze 4");
    let rerun = format!("{payout} pay-2027-1-11");
    assert_eq!(run_payout(workspace, &rerun), [0, 2]);
    assert_eq!(run_payout(workspace, &format!("{rerun} --key missing.key")), [0, 2]);
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,2\n3,3\n");
    let output = workspace.create_command(&format!("{rerun} {NETWORK}")).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    let results = workspace.read_file("rows.results.csv");
    assert_eq!(["credited", "not_sent"].map(|state| results.matches(state).count()), [2, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_invalid_and_edited_files() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) =
        (&network.workspace, "payout rows.csv --from 0 --currency USD --payout-id a");
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_failure(
        workspace,
        "payout rows.csv --from 0 --currency USD",
        "first remove the rows that it paid",
    );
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
        (b"Payroll\nCurrency: MXN\nto,amount\n1,5\n", "line 2: the title \"Currency: MXN\" could"),
        (b"Amounts in cents\nto,amount\n1,500\n", "line 1: the title \"Amounts in cents\" could"),
        ("単位：千円\nto,amount\n1,500\n".as_bytes(), "could name a unit or a currency"),
        (b"to,amount,reference\nBP95-1,1,250\n", "line 2: column amount has the value \"1\": the"),
        (b"to,amount,notes\n1,$5,000\n", "reads as $5,000"),
        (b"to,amount,id\n1,1200.00,50\n11,12,5\n", "reads as 12,5; if that is meant, write it"),
        (b"to,reference,amount\n1,1,250.00\n", "reads as 1,250.00; if that is meant"),
        (
            b"to,reference,amount\nBP95-1,salary 1,250.00\n",
            "line 2: column amount has the value \"250.00\": the amount also reads as 1,250.00",
        ),
        (b"to,amount,reference\n120,12,50 salary\n", "reads as 12,50; if that is meant"),
        (b"id,to,amount\n11,12,5\n", "reads as 12,5"),
        (b"to,amount,name,notes\n1,1 200,5,Ann\n", "reads as 1 200,5"),
        (b"to;amount\n1;1.250\n2;2.000,500\n", "line 2: column amount has the value \"1.250\""),
        (
            b"id,to,amount\n7,1,1.00\n7,2,1.00\n",
            "line 3: column id has the value \"7\": line 2 has it too",
        ),
        (b"id,to,amount\n7,1,1.00\n,2,1.00\n", "it is empty"),
        (b"to,amount,reference\n1,1,Jos\xe9\n", "--encoding"),
        (b"to,amount\n1,1\n2,2\nTotal,4\n", "the rows above this total sum to 3.00"),
        (b"name,to,amount,notes\nAnn,1,10,\nBob,,10,Total\n", "line 3: column to"),
        (b"name,to,amount,reference\nAnn,1,10,a\nSum,,10,salary\n", "line 3: column to"),
        (b"name,to,amount\nAnn,1,10\nSum,,10\n", "may be a payee without an account id"),
        (b"name,to,amount\nAnn,1,10\nBob,Total,10\n", "line 3: column to"),
        (b"to,amount,notes\n1,10,\"Jan\n2,20\"\n", "line 2: a quoted value continues"),
    ] {
        workspace.write_file("rows.csv", content);
        assert_failure(workspace, payout, expected);
    }
    workspace.write_file(
        "rows.csv",
        "Payroll\nto,amount,reference\n1,1.00,250\n1,1.00,250.00\n1,1,2027.01\n1,1.0,000123\nTotal,4,\n",
    );
    let dry_run = format!("{payout} --dry-run --ignore-title Payroll");
    assert_eq!(run_json(workspace, &dry_run)["totals"]["USD"], "400");
    let plan = workspace.run_command(&format!("{dry_run} {NETWORK}"));
    for expected in [
        "   5   -  BP95-1  1.00 USD  to send  2027.01\n",
        "Skipped line 1: Payroll\nSkipped line 7: total 4\n4 valid row(s), 4 to send\n",
    ] {
        assert!(plan.contains(expected), "{plan}");
    }
    workspace.write_file(
        "export.csv",
        b"name,to,amount,reference\nA,5,$1200.00,Jos\xe9\nTotal,,$1200.00,\n",
    );
    let report = run_json(
        workspace,
        "payout export.csv --from 0 --currency USD --encoding windows-1252 --payout-id b",
    );
    assert_eq!((&report["credited"], &report["rows"][0]["reference"]), (&json!(1), &json!("José")));

    workspace.write_file("rows.csv", "to,amount\n1,1\n1,1\n2,2.5\n");
    assert_eq!(
        run_json(workspace, &format!("{payout} --dry-run"))["totals"],
        json!({"USD": "450"})
    );
    assert!(!workspace.resolve_path("rows.payout-journal").exists());
    assert_eq!(run_json(workspace, payout)["credited"], 3);

    workspace.write_file("rows.csv", "to,amount\n1,1\n1,1\n2,25\n");
    for command in [payout, &format!("{payout} --journal lost")] {
        assert_failure(workspace, command, "payout \"a\" has paid 2.50 USD to BP92-2");
    }
    workspace
        .write_file("rows.csv", "\u{feff}Amount;To\r\n2,50;BP92-2\r\n7;3\r\n1,00;1\r\n1;1\r\n");
    assert_eq!(run_json(workspace, payout)["credited"], 4);
    fs::copy(workspace.resolve_path("rows.csv"), workspace.resolve_path("copy.csv")).unwrap();
    assert_eq!(
        run_payout(workspace, "payout copy.csv --from 0 --currency USD --payout-id a"),
        [0, 4]
    );
    assert_eq!(network.ledger.get_balance_changes([1, 2, 3, 5]).await, [200, 250, 700, 120_000]);
}

#[tokio::test(flavor = "multi_thread")]
async fn pays_a_file_once_for_each_name() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) = (&network.workspace, "payout rows.csv --from 0 --currency USD");
    let [morning, evening] =
        ["morning", "evening"].map(|name| format!("{payout} --payout-id {name}"));
    network.ledger.send_transfer(0, 1, 100).await;
    workspace
        .write_file("rows.csv", "to,amount,reference\n1,1.00,\n1,1.00,000123\n1,1.00,2027-01\n");
    assert_eq!(run_payout(workspace, &morning), [3, 0]);
    assert_failure(workspace, payout, r#"latest payout is "morning""#);
    assert_eq!(run_payout(workspace, &evening), [3, 0]);
    assert_failure(workspace, payout, r#"latest payout is "evening""#);
    for name in ["Morning", "mor ning", "mórning"] {
        let mut command = workspace.create_command(&format!("{payout} --journal lost {NETWORK}"));
        let output = command.args(["--payout-id", name]).output().unwrap();
        let has_cause = String::from_utf8_lossy(&output.stderr).contains("was spelled differently");
        assert_eq!((output.status.code(), has_cause), (Some(1), true), "{output:?}");
    }
    let summary = workspace.run_command(&format!("{evening} {NETWORK}"));
    assert!(summary.contains("Payout \"evening\" is already paid, 0 sent"), "{summary}");

    workspace.write_file("rows.csv", "to,amount,reference\n1,1.00,ene-27\n1,1.00,123\n1,1.00,\n");
    for journal in ["rows.payout-journal", "lost"] {
        let command = format!("{morning} --journal {journal}");
        assert_failure(workspace, &command, "line 2 has another reference");
        let summary =
            workspace.run_command(&format!("{command} --accept-changed-references {NETWORK}"));
        let expected = "0 paid now, 3 already paid, 0 declined, 0 not sent, 0 unknown\n\
                        warning: 2 row(s) were paid with another reference";
        assert!(summary.starts_with(expected), "{summary}");
    }
    assert_eq!(network.ledger.get_balance_changes([1]).await, [700]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_journal_whose_latest_block_the_chain_lacks() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) = (&network.workspace, "payout rows.csv --from 0 --payout-id a");
    workspace.write_file("rows.csv", "to,amount,currency\n1,1,USD\n");
    let credit_height = run_json(workspace, payout)["rows"][0]["credit_height"].as_u64().unwrap();
    let journal = fs::read_to_string(workspace.resolve_path("rows.payout-journal")).unwrap();
    let (earlier_lines, last_line) = journal.trim_end().rsplit_once('\n').unwrap();
    let mut record: Value = serde_json::from_str(last_line.split_once(' ').unwrap().1).unwrap();
    let height = record["header"]["height"].as_u64().unwrap();
    assert!(height >= credit_height, "{record}");

    // A restored chain has another block at that height, or has not reached it.
    for other_height in [height - 1, height + 1_000_000] {
        record["header"]["height"] = json!(other_height);
        let checksum = blake3::hash(record.to_string().as_bytes()).to_hex();
        workspace.write_file(
            "rows.payout-journal",
            format!("{earlier_lines}\n{checksum:.16} {record}\n"),
        );
        assert_failure(workspace, payout, &format!("the chain lacks its block {other_height},"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn id_column_separates_rows_with_equal_terms() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    let write_orders = |path: &str, ids: &[&str]| {
        let rows = String::from_iter(ids.iter().map(|id| format!("2,1.00,{id}\n")));
        workspace.write_file(path, format!("to,amount,id\n{rows}"));
        format!("payout {path} --from 0 --currency USD --payout-id orders")
    };
    let [first, second] = ["1234567890123456781", "1234567890123456782"];
    assert_eq!(run_payout(workspace, &write_orders("first.csv", &[first])), [1, 0]);
    for (path, id) in [("replaced.csv", second), ("converted.csv", "1.23457E+18")] {
        assert_failure(workspace, &write_orders(path, &[id]), "the row had another id");
    }
    let command = write_orders("other.csv", &[first, "unsent"]) + " --results first.payout-journal";
    assert_failure(workspace, &command, "the file is a payout journal");
    assert_eq!(run_payout(workspace, &write_orders("all.csv", &["7", second, first])), [2, 1]);
    assert_eq!(network.ledger.get_balance_changes([2]).await, [300]);
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_payout_pays_every_row_once() {
    const ROW_COUNT: i64 = 40_000;
    let mut network = Network::start(NetworkOptions::default()).await;
    let rows: String =
        (0..ROW_COUNT).map(|index| format!("{},0.01,USD\n", 1 + index % 4)).collect();
    network.workspace.write_file("rows.csv", format!("to,amount,currency\n{rows}"));
    let payout = "payout rows.csv --from 0 --payout-id a";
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
async fn simultaneous_copies_pay_each_row_once() {
    const ROW_COUNT: i64 = 20_000;
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    let rows: String =
        (0..ROW_COUNT).map(|index| format!("{},0.01,USD\n", 1 + index % 4)).collect();
    let (first, last) = (format!("5,1,USD\n{rows}"), format!("{rows}5,1,USD\n"));
    let processes = [("first.csv", first), ("last.csv", last)].map(|(name, rows)| {
        workspace.write_file(name, format!("to,amount,currency\n{rows}"));
        workspace.spawn_command(name, &format!("payout {name} --from 0 --payout-id a {NETWORK}"))
    });
    let mut paid_now_count = 0;
    for mut process in processes {
        assert!(process.wait_for_exit().await.success(), "{}", process.read_output());
        let parse_count = |line: &str| line.split_once(" paid now")?.0.parse::<i64>().ok();
        paid_now_count += process.read_output().lines().find_map(parse_count).unwrap_or(0);
    }
    assert!(paid_now_count <= ROW_COUNT + 1, "paid_now_count={paid_now_count}");
    assert_eq!(network.ledger.get_balance_changes([5]).await, [100]);
    assert_eq!(network.ledger.get_balance_changes([1, 2, 3, 4]).await, [ROW_COUNT / 4; 4]);
}

#[derive(Clone, Copy)]
pub enum Fault {
    /// The node has pruned the blocks, chunks and statements through this height, and all past transactions.
    Pruned(Height),
    /// The replicas that have the history through this height do not answer.
    Outage(Height),
    /// The node omits every entry, record and transaction of statements, histories and chunks.
    OmitsEntries,
    /// The node omits the records of locks.
    OmitsLocks,
    /// The node answers nothing once the semaphore is closed.
    FallsSilent(&'static Semaphore),
    /// The node forwards one batch for each permit of the semaphore, and all once that is closed.
    DelaysBatches(&'static Semaphore),
    /// The node answers every single submission with a temporary error.
    DropsSubmissions,
    /// The node answers every look-up of payments with a temporary error.
    FailsLookups,
    /// The node answers every read of this account with a temporary error.
    FailsAccountReads(basalt_types::AccountId),
}

/// Returns the URL of a proxy for `node_url` that has `fault`.
pub async fn start_faulty_node(node_url: &str, fault: Fault) -> String {
    let (node_url, client) = (node_url.to_owned(), basalt_client::build_http_client().unwrap());
    let router = Router::new().fallback(move |parts: Parts, body: Bytes| async move {
        let path = parts.uri.path();
        let is_statement = path.ends_with("/statement");
        let is_history = path.ends_with("/history");
        let query = parts.uri.query().unwrap_or_default();
        let from_height = query.split('&').find_map(|text| text.strip_prefix("from_height="));
        let first_height = match path.strip_prefix("/v1/blocks/") {
            None if is_statement || is_history => from_height.or(Some("1")),
            None if path.contains("/chunks/") => path.split('/').nth(5),
            None if path.starts_with("/v1/transactions/0") => Some("1"),
            block_height => block_height,
        };
        let first_height = first_height.map(|text| Height(text.parse().unwrap()));
        let last = match fault {
            Fault::Pruned(height) | Fault::Outage(height) => height,
            _ => Height(0),
        };
        let is_pruned = first_height.is_some_and(|height| (Height(1)..=last).contains(&height));
        let build_gap = || {
            let (status, code) = match fault {
                Fault::Outage(_) => (StatusCode::SERVICE_UNAVAILABLE, ErrorCode::ShardUnavailable),
                _ => (StatusCode::GONE, ErrorCode::NotRetained),
            };
            let mut problem = Problem::new(code, "mock");
            problem.missing_heights = Some(Box::new(HeightRange { first: Height(1), last }));
            (status, Json(problem)).into_response()
        };
        if is_pruned {
            return build_gap();
        }
        if matches!(fault, Fault::FallsSilent(switch) if switch.is_closed()) {
            std::future::pending::<()>().await;
        }
        if let (Fault::DelaysBatches(gate), routes::TRANSACTION_BATCH) = (fault, path) {
            _ = gate.acquire().await.map(SemaphorePermit::forget);
        }
        if matches!(
            (fault, path),
            (Fault::DropsSubmissions, routes::TRANSACTIONS)
                | (Fault::FailsLookups, routes::PAYMENT_STATUS)
        ) || matches!(fault, Fault::FailsAccountReads(id) if path.ends_with(&format!("/{id}")))
        {
            let problem = Problem::new(ErrorCode::Internal, "mock");
            return (StatusCode::INTERNAL_SERVER_ERROR, Json(problem)).into_response();
        }
        let request = client.request(parts.method, format!("{node_url}{}", parts.uri));
        let Ok(response) = request.headers(parts.headers).body(body).send().await else {
            return StatusCode::BAD_GATEWAY.into_response();
        };
        let (status, mut body) = (response.status(), response.bytes().await.unwrap().to_vec());
        match fault {
            _ if !status.is_success() => {}
            Fault::OmitsEntries if is_statement => {
                let mut page: Value = serde_json::from_slice(&body).unwrap();
                page["entries"] = json!([]);
                return Json(page).into_response();
            }
            Fault::OmitsEntries if is_history => {
                body =
                    encode(&AccountHistoryProof { records: Vec::new(), ..decode(&body).unwrap() });
            }
            Fault::OmitsEntries if path.contains("/chunks/") && !path.ends_with("/credits") => {
                body = encode(&Chunk { body: Default::default(), ..decode(&body).unwrap() });
            }
            Fault::OmitsLocks if path.ends_with("/locks") => {
                body = encode(&LockHistoryProof { records: Vec::new(), ..decode(&body).unwrap() });
            }
            Fault::Pruned(_) | Fault::Outage(_) if path.ends_with("/locks") => {
                let proof: LockHistoryProof = decode(&body).unwrap();
                if proof.records.iter().any(|record| record.entry.height <= last) {
                    return build_gap();
                }
            }
            _ => {}
        }
        (status, body).into_response()
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn only_one_of_two_simultaneous_versions_of_a_file_is_paid() {
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(0);
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, ledger) = (&network.workspace, &network.ledger);
    let url =
        start_faulty_node(ledger.nodes[0].api_url(), Fault::DelaysBatches(&SUBMISSION_GATE)).await;
    let mut processes = Vec::new();
    for (name, rows) in [("original", "1,12.49\n1,5\n2,1\n"), ("edited", "1,12\n1,5\n3,1\n")] {
        workspace.write_file(&format!("{name}.csv"), format!("to,amount\n{rows}"));
        let arguments = format!(
            "payout {name}.csv --from 0 --currency USD --payout-id a {NETWORK} --node {url}"
        );
        processes.push(workspace.spawn_command(name, &arguments));
        let journal = workspace.resolve_path(&format!("{name}.payout-journal"));
        wait_until("the payout has read the statement", async || journal.exists()).await;
    }
    SUBMISSION_GATE.close();
    let exit_codes =
        [processes[0].wait_for_exit().await.code(), processes[1].wait_for_exit().await.code()];
    let expected = match exit_codes {
        [Some(0), Some(1)] => [1749, 100, 0],
        [Some(1), Some(0)] => [1700, 0, 100],
        _ => panic!("exit_codes={exit_codes:?}, expected one success and one refusal"),
    };
    assert_eq!(ledger.get_balance_changes([1, 2, 3]).await, expected);
}

pub fn read_checked_height(workspace: &Workspace, journal_path: &str) -> Height {
    read_header_height(workspace, journal_path, "checked_height")
}

fn read_header_height(workspace: &Workspace, journal_path: &str, field: &str) -> Height {
    let journal = std::fs::read_to_string(workspace.resolve_path(journal_path)).unwrap();
    let parse_height = |line: &str| {
        serde_json::from_str::<Value>(line.split_once(' ')?.1).ok()?["header"][field].as_u64()
    };
    Height(journal.lines().rev().find_map(parse_height).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_file_that_the_retained_history_cannot_check() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) = (&network.workspace, "payout rows.csv --from 0 --payout-id a");
    let archive_url = network.ledger.nodes[0].api_url();
    workspace.write_file("rows.csv", "to,amount,currency\n1,1,USD\n");
    let report = run_json(workspace, payout);
    // The lock precedes the row's debit.
    let fault = Fault::Pruned(Height(report["rows"][0]["credit_height"].as_u64().unwrap() - 1));
    network.ledger.wait_for_blocks(2).await;
    assert_eq!(run_payout(workspace, payout), [0, 1]);
    let pruned = format!("--node {}", start_faulty_node(archive_url, fault).await);
    let status = format!("status {} {pruned}", report["rows"][0]["id"].as_str().unwrap());
    assert_unknown(workspace, &status, "no node retains");
    assert_eq!(run_payout(workspace, &format!("{payout} {pruned}")), [0, 1]);
    let copy = format!("{payout} --journal copy {pruned}");
    assert_failure(workspace, &copy, "cannot show what payout \"a\" has paid");
    assert_eq!(run_payout(workspace, &format!("{copy},{archive_url}")), [0, 1]);
    assert_failure(workspace, &format!("statement 0 --csv {pruned}"), "not_retained");
    let statement = run_json(workspace, &format!("statement 0 {pruned},{archive_url}"));
    assert_eq!(statement["entries"][0]["amount"], "100");
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);

    workspace.write_file("rows.csv", "to,amount,currency\n1,1,USD\n3,1,USD\n");
    let new_payout = format!("payout rows.csv --from 0 {pruned} --payout-id b");
    assert_failure(workspace, &new_payout, "retain the sender's history from height 1.");
    assert_failure(workspace, "payout rows.csv --from 0 --payout-id A", "was spelled differently");

    // The journal covers the history through its last checked height, and no further.
    let checked_height = read_checked_height(workspace, "rows.payout-journal");
    network.ledger.wait_for_blocks(2).await;
    let build_rerun = async |fault, options| {
        format!("{payout} {options} --node {}", start_faulty_node(archive_url, fault).await)
    };
    let refused = build_rerun(Fault::Pruned(checked_height), "").await;
    // The journal names a later block if one became final between the run's check and its end.
    let expected =
        if read_header_height(workspace, "rows.payout-journal", "height") == checked_height {
            format!("no node retains its block {checked_height},")
        } else {
            format!("history from height {checked_height}.")
        };
    assert_failure(workspace, &refused, &expected);
    let accepted = build_rerun(Fault::Pruned(checked_height.saturating_sub(1)), "").await;
    assert_eq!(run_payout(workspace, &accepted), [1, 1]);
    assert_eq!(network.ledger.get_balance_changes([1, 3]).await, [100, 100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn declined_row_is_paid_once_by_the_reruns_of_two_machines() {
    const OPENING_BALANCE: u64 = 1_000_000_000;
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(0);
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, ledger) = (&network.workspace, &network.ledger);
    let url = start_faulty_node(ledger.nodes[0].api_url(), Fault::DelaysBatches(&SUBMISSION_GATE));
    let payout = "payout rows.csv --from 0 --currency USD --payout-id a";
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
async fn run_that_is_paused_past_its_id_window_adopts_what_another_run_paid() {
    const ROW_COUNT: i64 = 40_000;
    let init_arguments = "--payment-id-window-ms 10000";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let (workspace, payout) =
        (&network.workspace, "payout rows.csv --from 0 --currency USD --payout-id a");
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
