//! `basalt load` and `basalt report merge` against real nodes.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use crate::harness::{Network, NetworkOptions, Process, wait_for_value};

const LOAD: &str = "load --network net/network.json";

/// Reads a report, and asserts that every transfer finished and every balance was compared.
fn read_complete_report(network: &Network, path: &str) -> Value {
    let report: Value = network.workspace.read_file(path).parse().unwrap();
    assert_ne!(report["credited"], 0, "{path}");
    assert_eq!(report["unfinished"], 0, "{path}");
    assert_eq!(report["check"]["exact_balances"], report["check"]["selected_balances"], "{path}");
    report
}

async fn wait_for_success(mut process: Process) {
    assert!(process.wait_for_exit().await.success(), "{}", process.read_output());
}

#[tokio::test]
async fn replays_a_trace_twice_and_records_every_request() {
    let network = Network::start(NetworkOptions::default()).await;
    let burst = "0,0,1,USD,2\n".repeat(1500);
    let other_rows = "5,2,4,USD,7\n5,3,5000,USD,1\n900,3,2,EUR,1\n";
    let trace = format!("offset_ms,from,to,currency,amount\n{burst}{other_rows}");
    network.workspace.write_file("trace.csv", trace);
    for _ in 0..2 {
        let options = "--trace trace.csv --report report.json --history history.jsonl";
        network.workspace.run_command(&format!("{LOAD} {options}"));
        let report = read_complete_report(&network, "report.json");
        assert_eq!([&report["credited"], &report["declined"]], [1501, 2]);
    }
    assert_eq!(network.ledger.get_balance_changes(0..5).await, [-6000, 6000, -14, 0, 14]);

    let mut record_types: BTreeMap<u64, Vec<Value>> = BTreeMap::new();
    let mut ids = BTreeSet::new();
    for line in network.workspace.read_file("history.jsonl").lines() {
        let record: Value = line.parse().unwrap();
        let request_id = record["request_id"].as_u64().unwrap();
        record_types.entry(request_id).or_default().push(record["type"].clone());
        let transfers = record["transfers"].as_array().into_iter().flatten();
        ids.extend(transfers.map(|transfer| transfer["id"].to_string()));
    }
    assert!(record_types.values().all(|types| types == &["request", "reply"]));
    assert_eq!(ids.len(), 1503);
}

#[tokio::test]
async fn checks_the_balances_of_contending_partitions_after_a_merge() {
    let network = Network::start(NetworkOptions::default()).await;
    let partitions = [0, 1].map(|index| {
        let arguments = format!(
            "{LOAD} --workload contention --rate 200 --seconds 4 --reads-per-second 50
             --partition {index}/2 --report {index}.json"
        );
        network.workspace.spawn_command(&format!("load-{index}"), &arguments)
    });
    for partition in partitions {
        wait_for_success(partition).await;
    }
    network.workspace.run_command("report merge 0.json 1.json --output merged.json");
    let report = read_complete_report(&network, "merged.json");
    assert_ne!(report["declined"], 0);
    assert_eq!(report["check"]["exact_balances"], 32);
    assert!(report["readable_ms"]["max"].is_u64(), "readable_ms={}", report["readable_ms"]);
    for reads in ["reads_with_min_height", "reads_without_min_height"] {
        assert!(report[reads]["latency_ms"]["p50"].is_u64(), "{reads}={}", report[reads]);
    }
    let expected = "partition 0/2 is in more than one report";
    network.workspace.assert_failure("report merge 0.json merged.json", expected);
}

#[tokio::test]
async fn runs_the_wallet_mix_from_two_partitions_with_valid_histories() {
    let init_arguments = "--block-interval-ms 300";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let partitions = [0, 1].map(|index| {
        let arguments = format!(
            "{LOAD} --workload wallet-mix --rate 100 --seconds 9 --reads-per-second 20
             --partition {index}/2 --report {index}.json --history {index}.jsonl"
        );
        network.workspace.spawn_command(&format!("load-{index}"), &arguments)
    });
    for partition in partitions {
        wait_for_success(partition).await;
    }
    network.workspace.run_command("report merge 0.json 1.json --output merged.json");
    let report = read_complete_report(&network, "merged.json");
    for name in ["transfer", "exchange", "hold", "settlement"] {
        assert!(report["operations"][name]["credited"].as_u64() > Some(0), "{name}");
    }
    assert_ne!(report["max_open_holds"], 0);
    for index in 0..2 {
        let options = basalt_check::CheckOptions {
            network: network.workspace.resolve_path("net/network.json"),
            histories: vec![network.workspace.resolve_path(&format!("{index}.jsonl"))],
            complete_for: format!("{index}/2").parse().ok(),
            ..Default::default()
        };
        let check = tokio::task::spawn_blocking(move || basalt_check::run_check(&options));
        let report = check.await.unwrap().unwrap();
        assert!(report.has_passed(), "{report}");
    }
    network.workspace.run_command("audit --network net/network.json");
}

#[tokio::test]
async fn credits_every_transfer_after_the_selected_replica_is_killed() {
    let mut network = Network::start(NetworkOptions::default()).await;
    let arguments =
        format!("{LOAD} --rate 100 --seconds 8 --report report.json --history history.jsonl");
    let load = network.workspace.spawn_command("load", &arguments);
    let node_index = wait_for_value("a transfer is submitted", async || {
        let history =
            std::fs::read_to_string(network.workspace.resolve_path("history.jsonl")).ok()?;
        let mut records = history.lines().filter_map(|line| line.parse::<Value>().ok());
        records.find(|record| record["operation"] == "submit")?["node"].as_u64()
    });
    let node_index = node_index.await as usize;
    network.kill_nodes([node_index]);
    wait_for_success(load).await;
    assert_ne!(read_complete_report(&network, "report.json")["failovers"], 0);
}
