//! The load generator against mock nodes that fail or give wrong answers.

#[allow(dead_code)]
#[path = "../../../../node/gateway/tests/api/clock.rs"]
mod clock;
mod mock_ledger;
mod mock_network;

use basalt_load::{LoadArguments, run_load};
use basalt_types::Height;
use clap::Parser;
use serde_json::Value;

use mock_network::{Fault, MockNetwork};

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    arguments: LoadArguments,
}

/// Runs 3 s of load on a new network. Returns whether the run succeeded, and its report.
async fn run_mock_load(options: &str, configure: impl FnOnce(&MockNetwork)) -> (bool, Value) {
    let directory = tempfile::tempdir().unwrap();
    configure(&*MockNetwork::start(directory.path()).await);
    let paths = ["network", "report"]
        .map(|name| format!("--{name}={}/{name}.json", directory.path().display()));
    let words = format!("load --rate 200 --seconds 3 {options}");
    let command = Command::parse_from(words.split_whitespace().map(String::from).chain(paths));
    let result = run_load(command.arguments).await;
    let report = basalt_files::read_json(&directory.path().join("report.json"));
    (result.is_ok(), report.unwrap_or_else(|_| panic!("no report, result={result:?}")))
}

fn inject_fault(fault: Fault, node_count: usize) -> impl FnOnce(&MockNetwork) {
    move |network| network.faults.lock().extend((0..node_count).map(|node| (node, fault)))
}

#[tokio::test]
async fn credits_every_transfer_after_two_of_three_replicas_fail() {
    // A stall of 150 ms would make the generator suspend the only healthy replica too.
    clock::start_virtual_clock();
    let runs = [Fault::Silent, Fault::Slow, Fault::Partitioned].map(async |fault| {
        let (is_ok, report) = run_mock_load("--reads-per-second 50", inject_fault(fault, 8)).await;
        assert!(is_ok, "fault={fault:?}");
        assert_eq!(report["credited"], report["scheduled"], "fault={fault:?}");
        assert_eq!(report["reads_with_min_height"]["unfinished"], 0, "fault={fault:?}");
        assert_ne!(report["failovers"], 0, "fault={fault:?}");
    });
    futures::future::join_all(runs).await;
}

#[tokio::test]
async fn reports_refused_transfers_as_unfinished_after_the_drain_time() {
    let (is_ok, report) =
        run_mock_load("--drain-seconds 1", inject_fault(Fault::Congested, 12)).await;
    assert!(is_ok);
    assert_eq!(report["credit_ms"]["p99"], Value::Null);
    // With Retry-After of 1 s, a run of 4 s has time for at most 4 refusals of each transfer.
    let [scheduled, refusals] =
        ["scheduled", "retryable_refusals"].map(|name| report[name].as_u64().unwrap());
    assert!((1..=4 * scheduled).contains(&refusals), "refusals={refusals}, scheduled={scheduled}");
}

#[tokio::test]
async fn reads_the_opening_balances_after_the_backlog_of_a_stalled_shard() {
    let stall_shard = |network: &MockNetwork| network.ledger.lock().resumption_height = Height(15);
    let (_, report) = run_mock_load("", stall_shard).await;
    assert_eq!(report["check"]["mismatches"], Value::Array(Vec::new()));
    assert_eq!(report["check"]["exact_balances"], report["check"]["selected_balances"]);

    let (_, report) = run_mock_load("--partition 0/2", stall_shard).await;
    let changes = report["run"]["balance_changes"].as_array().unwrap();
    let min_height = changes.iter().map(|change| change["opening"]["height"].as_u64()).min();
    assert!(min_height.flatten() >= Some(15), "min_height={min_height:?}");
}

#[tokio::test]
async fn waits_for_an_earlier_run_despite_a_near_start_time() {
    let start_at_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() + 10_000;
    let add_earlier_run =
        |network: &MockNetwork| network.ledger.lock().last_busy_height = Height(10);
    let (_, report) = run_mock_load(&format!("--start-at {start_at_ms}"), add_earlier_run).await;
    assert_eq!(report["check"]["mismatches"], Value::Array(Vec::new()));
    assert_eq!(report["check"]["exact_balances"], report["check"]["selected_balances"]);
}

#[tokio::test]
async fn waits_for_a_backlog_that_outlasts_the_idle_timeout() {
    // The backlog drains after 20 s.
    let add_backlog = |network: &MockNetwork| {
        let ledger = &mut *network.ledger.lock();
        (ledger.last_busy_height, ledger.busy_age_ms) = (Height(100), 60_000);
    };
    let (_, report) = run_mock_load("", add_backlog).await;
    assert_eq!(report["check"]["mismatches"], Value::Array(Vec::new()));
    assert_eq!(report["check"]["exact_balances"], report["check"]["selected_balances"]);
}

#[tokio::test]
async fn fails_if_one_credit_is_applied_twice() {
    let repeat_credit = |network: &MockNetwork| network.ledger.lock().repeats_next_credit = true;
    let (is_ok, report) = run_mock_load("", repeat_credit).await;
    assert!(!is_ok);
    assert_eq!(report["check"]["mismatch_count"], 1);
}

#[tokio::test]
async fn fails_if_a_read_without_min_height_is_stale() {
    let configure = inject_fault(Fault::StaleReads, 12);
    let (is_ok, report) = run_mock_load("--reads-per-second 100", configure).await;
    assert!(!is_ok);
    let mismatch = report["check"]["mismatches"][0].as_str().unwrap();
    assert!(mismatch.contains("answered at height 0 after height"), "mismatch={mismatch}");
}
