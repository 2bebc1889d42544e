//! `basalt payout` reports only what the chain proves, and refuses whatever it cannot check.

use basalt_types::Height;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use crate::{
    harness::{Network, NetworkOptions, Workspace, wait_until},
    network_restore::{FAST_BLOCKS, restore_validators},
    payouts::{Fault, read_checked_height, run_payout, start_faulty_node},
    wallet::{NETWORK, assert_failure, run_json},
};

const PAYOUT: &str = "payout rows.csv --from 0 --currency USD";

fn list_result_states(workspace: &Workspace) -> Vec<String> {
    let results = workspace.read_file("rows.results.csv");
    results.lines().skip(1).map(|line| line.split(',').nth(5).unwrap().to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_paid_row_that_another_order_has_replaced() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) =
        (&network.workspace, "payout rows.csv --from 140 --currency USD --payout-id jan");
    // These ids have the same 16-bit hash for this sender and name.
    workspace.write_file("rows.csv", "to,amount,id\n1,1.00,ORD-205\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    workspace.write_file("rows.csv", "to,amount,id\n1,1.00,ORD-441\n");
    for command in [payout, &format!("{payout} --journal lost")] {
        assert_failure(workspace, command, "the row had another id");
    }
    workspace.write_file("rows.csv", "to,amount,id\n1,1.00,ORD-441\n1,1.00,ORD-205\n");
    let rows = &run_json(workspace, payout)["rows"];
    assert_eq!([&rows[0]["paid_now"], &rows[1]["paid_now"]], [true, false]);
    assert_eq!(network.ledger.get_balance_changes([1]).await, [200]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_look_alike_names_and_ignored_terms() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    workspace.write_file("rows.csv", "to,amount,currency\n1,1,USD\n");
    assert_eq!(run_payout(workspace, &format!("{PAYOUT} --payout-id nómina-d")), [1, 0]);
    for name in ["nómin\u{430}-d", "nómina\u{30fc}d", "nómina-\u{257}"] {
        assert_failure(workspace, &format!("{PAYOUT} --payout-id {name}"), "look-alike");
    }
    let command = format!("{PAYOUT} --payout-id b --ignore-column Currency");
    assert_failure(workspace, &command, "cannot skip the column currency");

    workspace.write_file("notes.txt", "keep");
    let payout = format!("{PAYOUT} --payout-id b");
    assert_failure(workspace, &format!("{payout} --results notes.txt"), "notes.txt");
    assert_eq!(workspace.read_file("notes.txt"), "keep");
    workspace.write_file("rows.csv", format!("to,amount,reference\n1,1.00,{}\n", "ab".repeat(32)));
    assert_failure(workspace, &payout, "may be a secret key");
    assert_eq!(
        run_json(workspace, &format!("{payout} --allow-hex-text --dry-run"))["row_count"],
        1
    );
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn complete_journal_does_not_replace_the_chain() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) = (&network.workspace, &format!("{PAYOUT} --payout-id a"));
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    let fault = Fault::Pruned(network.ledger.wait_for_blocks(1).await);
    let pruned = start_faulty_node(network.ledger.nodes[0].api_url(), fault).await;
    let rerun = format!("{payout} --node {pruned}");
    assert_failure(workspace, &format!("{rerun} --dry-run"), "no node retains its block");
    assert_eq!(list_result_states(workspace), ["credited"]);
    assert_failure(workspace, &rerun, "no node retains its block");
    assert!(!workspace.resolve_path("rows.results.csv").exists());

    workspace.write_file("added.csv", "to,amount\n1,1\n2,1\n");
    let other_machine = "payout added.csv --from 0 --currency USD --payout-id a";
    assert_eq!(run_payout(workspace, other_machine), [1, 1]);
    assert_failure(workspace, payout, "the file has no such row");
}

#[tokio::test(flavor = "multi_thread")]
async fn run_that_is_paused_across_a_restore_reports_no_undone_payment() {
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(0);
    let options =
        NetworkOptions { validator_count: 4, init_arguments: FAST_BLOCKS, ..Default::default() };
    let (mut network, payout) = (Network::start(options).await, &format!("{PAYOUT} --payout-id a"));
    let workspace = &network.workspace;
    workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    let journal = workspace.read_file("rows.payout-journal");
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n");
    let fault = Fault::DelaysBatches(&SUBMISSION_GATE);
    let url = start_faulty_node(network.ledger.nodes[0].api_url(), fault).await;
    let mut paused = workspace.spawn_command("paused", &format!("{payout} {NETWORK} --node {url}"));
    let has_checked = async || workspace.read_file("rows.payout-journal").len() > journal.len();
    wait_until("the run has checked the first row", has_checked).await;
    paused.send_signal(Signal::STOP);

    let replaced_height = network.ledger.wait_for_blocks(2).await;
    network.stop_all_nodes().await;
    restore_validators(&network, "backup");
    network.start_nodes(network.list_node_indexes()).await;
    network.ledger.wait_for_height(replaced_height).await;
    SUBMISSION_GATE.close();
    paused.send_signal(Signal::CONT);
    assert_eq!(paused.wait_for_exit().await.code(), Some(3), "{}", paused.read_output());
    let workspace = &network.workspace;
    assert_eq!(list_result_states(workspace), ["unknown"; 2]);
    assert_failure(workspace, payout, "the chain lacks its block");
    assert_eq!(run_json(workspace, &format!("{payout} --journal new"))["credited"], 2);
    assert_eq!(network.ledger.get_balance_changes([1, 2]).await, [100, 100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn pruned_node_and_one_archive_pay_once_and_list_the_statement() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, archive) = (&network.workspace, network.ledger.nodes[0].api_url());
    let fault = Fault::Pruned(network.ledger.wait_for_blocks(1).await);
    let nodes = format!("--node {},{archive}", start_faulty_node(archive, fault).await);
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    let payout = format!("{PAYOUT} --payout-id a {nodes} --journal");
    assert_eq!(run_payout(workspace, &format!("{payout} first")), [1, 0]);
    for options in ["second", "third"] {
        assert_eq!(run_payout(workspace, &format!("{payout} {options}")), [0, 1], "{options}");
    }
    let statement = run_json(workspace, &format!("statement 0 {nodes}"));
    assert_eq!(statement["entries"][0]["amount"], "100");
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn finished_rerun_adds_only_its_checked_height_to_the_journal() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) = (&network.workspace, &format!("{PAYOUT} --payout-id a"));
    let read_journal = || workspace.read_file("rows.payout-journal");
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    let (finished_journal, height) = (read_journal(), network.ledger.wait_for_blocks(2).await);
    run_json(workspace, &format!("{payout} --dry-run"));
    assert_eq!(read_journal(), finished_journal);

    assert_eq!(run_payout(workspace, payout), [0, 1]);
    let journal = read_journal();
    let (_checksum, line) =
        journal.strip_prefix(&finished_journal).unwrap().split_once(' ').unwrap();
    let header = &serde_json::from_str::<Value>(line).unwrap()["header"];
    assert_eq!((&header["payout_id"], &header["paid"]), (&json!("a"), &json!([])));
    assert!(header["checked_height"].as_u64() >= Some(height.0 - 1), "{header}");
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_run_advances_its_journal() {
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) = (&network.workspace, &format!("{PAYOUT} --payout-id a"));
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    let fault = Fault::Pruned(network.ledger.wait_for_blocks(2).await.saturating_sub(1));
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,10000000\n");
    assert_failure(workspace, payout, "the unpaid rows total");
    let pruned = start_faulty_node(network.ledger.nodes[0].api_url(), fault).await;
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n");
    assert_eq!(run_payout(workspace, &format!("{payout} --node {pruned}")), [1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_omit_debits_or_fail_cause_no_second_payment() {
    let init_arguments = "--payment-id-window-ms 10000";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let (workspace, payout) = (&network.workspace, &format!("{PAYOUT} --payout-id a"));
    let honest = network.ledger.nodes[0].api_url();
    let lying = start_faulty_node(honest, Fault::OmitsEntries).await;
    let pruned = start_faulty_node(honest, Fault::Pruned(Height(2))).await;
    let stopped = format!("http://127.0.0.1:{}", network.get_spare_port());
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    network.ledger.wait_for_blocks(10).await;
    let build_copy = |journal, nodes: &[&str]| {
        format!("{payout} --journal {journal} --node {}", nodes.join(","))
    };
    // A minority lists the debit. Without that node, the first run's lock reveals it.
    for (journal, nodes) in [
        ("outvoted", &[&*lying, &lying, honest][..]),
        ("half", &[&lying, &stopped]),
        ("majority", &[&lying, &lying, &stopped]),
        ("pruned", &[&lying, &pruned, &pruned]),
    ] {
        assert_eq!(run_payout(workspace, &build_copy(journal, nodes)), [0, 1], "{journal}");
    }
    // The lock of another file does not reveal that file's ids, but the next chunks do.
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n");
    assert_eq!(run_payout(workspace, &build_copy("added", &[&lying, &lying, &stopped])), [1, 1]);
    assert_eq!(network.ledger.get_balance_changes([1, 2]).await, [100, 100]);
}

/// Waits until the id windows of 10 s that are open now have ended.
async fn wait_for_next_window(network: &Network) {
    let fetch_time_ms = async || {
        let height = network.ledger.wait_for_blocks(1).await;
        network.ledger.get_block(height).await.header.timestamp_ms
    };
    let end_ms = fetch_time_ms().await + 10_000;
    while fetch_time_ms().await <= end_ms {}
}

#[tokio::test(flavor = "multi_thread")]
async fn rerun_pays_nothing_although_every_node_omits_the_debit() {
    let init_arguments = "--payment-id-window-ms 10000";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let (workspace, payout) = (&network.workspace, &format!("{PAYOUT} --payout-id a"));
    let lying = start_faulty_node(network.ledger.nodes[0].api_url(), Fault::OmitsEntries).await;
    workspace.write_file("rows.csv", "to,amount,id\n1,1.00,first\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    wait_for_next_window(&network).await;
    let build_copy = |journal| format!("{payout} --journal {journal} --node {lying}");
    assert_eq!(run_payout(workspace, &build_copy("equal")), [0, 1]);
    workspace.write_file("rows.csv", "to,amount,id\n1,2.00,edited\n");
    assert_failure(workspace, &build_copy("edited"), "the file has no such row");
    workspace.write_file("rows.csv", "to,amount,id\n1,1.00,first\n2,1.00,added\n");
    assert_eq!(run_payout(workspace, &build_copy("added")), [1, 1]);
    assert_eq!(network.ledger.get_balance_changes([1, 2]).await, [100, 100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rerun_pays_nothing_although_every_node_omits_a_debit_and_an_equal_credit() {
    let init_arguments = "--payment-id-window-ms 10000";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let (workspace, payout) = (&network.workspace, &format!("{PAYOUT} --payout-id a"));
    let lying = start_faulty_node(network.ledger.nodes[0].api_url(), Fault::OmitsEntries).await;
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    // The proved balances reveal an omitted debit, unless an omitted credit cancels it.
    network.ledger.send_transfer(2, 0, 100).await;
    wait_for_next_window(&network).await;
    let arguments = format!("{payout} {NETWORK} --journal lost --node {lying}");
    workspace.spawn_command("lost", &arguments).wait_for_exit().await;
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn journal_needs_no_lock_from_before_its_last_run() {
    let init_arguments = "--payment-id-window-ms 10000";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let (workspace, payout) = (&network.workspace, &format!("{PAYOUT} --payout-id a"));
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    let paid_height = network.ledger.wait_for_blocks(1).await;
    let paid_ms = network.ledger.get_block(paid_height).await.header.timestamp_ms;
    wait_for_next_window(&network).await;
    // These are the journals of runs that were killed before the lock, and between it and the
    // payment. The checked height of the second is always in the payment's id window.
    let journal = workspace.read_file("rows.payout-journal");
    let lines = journal.split_inclusive('\n').take_while(|line| !line.contains("payment_id"));
    let lines = Vec::from_iter(lines);
    for (path, lines) in [("unlocked", &lines[..1]), ("locked", &lines[..])] {
        workspace.write_file(path, lines.concat());
        let checked_height = read_checked_height(workspace, path);
        let time_ms = network.ledger.get_block(checked_height).await.header.timestamp_ms;
        let (node_url, payout) =
            (network.ledger.nodes[0].api_url(), format!("{payout} --journal {path}"));
        // Without the later look-ups and chunks, the block of `checked_height` is not enough.
        let pruned = start_faulty_node(node_url, Fault::PrunedProofs(paid_ms)).await;
        let expected = format!("history from height {checked_height}.");
        assert_failure(workspace, &format!("{payout} --node {pruned}"), &expected);
        let pruned = start_faulty_node(node_url, Fault::PrunedLocks(time_ms)).await;
        assert_eq!(run_payout(workspace, &format!("{payout} --node {pruned}")), [0, 1]);
    }
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn new_account_needs_no_history_from_before_its_opening() {
    let network = Network::start(NetworkOptions::default()).await;
    let workspace = &network.workspace;
    let fault = Fault::Pruned(network.ledger.wait_for_blocks(2).await.saturating_sub(1));
    let public_key = workspace.run_command("key generate new.key");
    let opening = run_json(workspace, &format!("account open --public-key {public_key}"));
    let account = opening["opened_account"].as_str().unwrap();
    run_json(workspace, &format!("transfer --from 0 --to {account} --amount 1"));
    let pruned = start_faulty_node(network.ledger.nodes[0].api_url(), fault).await;
    workspace.write_file("rows.csv", "to,amount,currency\n1,1,USD\n");
    let payout = format!("payout rows.csv --from {account} --key new.key --payout-id a");
    for (journal, expected) in [("first", [1, 0]), ("second", [0, 1])] {
        let command = format!("{payout} --journal {journal} --node {pruned}");
        assert_eq!(run_payout(workspace, &command), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_run_does_not_call_rows_unsent() {
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(0);
    let network = Network::start(NetworkOptions::default()).await;
    let (workspace, payout) = (&network.workspace, format!("{PAYOUT} --payout-id a"));
    let fault = Fault::DelaysBatches(&SUBMISSION_GATE);
    let url = start_faulty_node(network.ledger.nodes[0].api_url(), fault).await;
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    let arguments = format!("{payout} {NETWORK} --node {url} --timeout 10");
    let mut process = workspace.spawn_command("interrupted", &arguments);
    assert_eq!(process.wait_for_exit().await.code(), Some(3), "{}", process.read_output());
    assert_eq!(list_result_states(workspace), ["unknown"]);
}

/// Returns a name for a payout of account 0, whose id window is in its first half.
async fn find_name_with_open_window(network: &Network) -> String {
    let ledger = &network.ledger;
    let time_ms = ledger.get_block(ledger.wait_for_blocks(1).await).await.header.timestamp_ms;
    let window_ms = ledger.spec.parameters().get_payment_id_window_ms();
    let is_in_first_half = |name: &String| {
        let seed = blake3::derive_key("basalt payout id", &[&[0; 8], name.as_bytes()].concat());
        let phase_ms = u64::from_be_bytes(*seed.last_chunk().unwrap()) % window_ms;
        (window_ms / 10..window_ms / 2).contains(&((time_ms - phase_ms) % window_ms))
    };
    (0..).map(|number| format!("name-{number}")).find(is_in_first_half).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_run_that_has_locked_a_round_calls_its_rows_paid_now() {
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(1);
    let network = Network::start(NetworkOptions::default()).await;
    // In a later window, the second run would send a lock of its own.
    let name = find_name_with_open_window(&network).await;
    let (workspace, payout) = (&network.workspace, format!("{PAYOUT} --payout-id {name}"));
    let fault = Fault::DelaysBatches(&SUBMISSION_GATE);
    let url = start_faulty_node(network.ledger.nodes[0].api_url(), fault).await;
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    // The gate passes only the lock. The two runs could then sign the row with equal bytes.
    let arguments = format!("{payout} {NETWORK} --node {url} --journal owner --results owner.csv");
    let _owner = workspace.spawn_command("owner", &arguments);
    wait_until("the lock is sent", async || SUBMISSION_GATE.available_permits() == 0).await;
    network.ledger.wait_for_blocks(4).await;
    let report = run_json(workspace, &payout);
    let counts: [&Value; 2] = [&report["paid_now"], &report["paid_concurrently"]];
    assert_eq!(counts, [&json!(0), &json!(1)]);
}

#[test]
fn new_chain_needs_an_id_window_in_which_a_round_can_finish() {
    let workspace = Workspace::new();
    workspace.write_file("hosts.csv", "host,region\n127.0.0.1,local\n");
    let init = "testnet init --dir net --hosts hosts.csv --host 127.0.0.1 --seed 1 --validators 4 \
                --shards 2 --accounts 100 --payment-id-window-ms";
    workspace.assert_failure(&format!("{init} 5999"), "is 5999, expected at least 6000");
    workspace.run_command(&format!("{init} 6000"));
}
