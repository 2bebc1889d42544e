//! `basalt payout` reports only what the chain proves, and refuses whatever it cannot check.

use basalt_types::{Height, PaymentId};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use crate::{
    harness::{Network, NetworkOptions, Process, Workspace, wait_until},
    network_restore::{FAST_BLOCKS, activate_change, restart_validators},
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
async fn restart_undoes_a_paid_row_and_one_in_flight_and_the_rerun_pays_each_once() {
    // The gate passes the lock, and holds the row until the chain has restarted.
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(1);
    let options =
        NetworkOptions { validator_count: 4, init_arguments: FAST_BLOCKS, ..Default::default() };
    let (mut network, payout) = (Network::start(options).await, &format!("{PAYOUT} --payout-id a"));
    let (workspace, node_url) = (&network.workspace, network.ledger.nodes[0].api_url().to_owned());
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    let first_height = run_json(workspace, payout)["rows"][0]["credit_height"].as_u64().unwrap();
    network.ledger.wait_for_blocks(2).await;
    assert_eq!(run_payout(workspace, payout), [0, 1]);
    network.ledger.wait_for_blocks(12).await;
    workspace.run_command(&format!("snapshot export {NETWORK} --dir backup"));
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n");
    assert_eq!(run_payout(workspace, payout), [1, 1]);
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n3,1\n");
    let url = start_faulty_node(&node_url, Fault::DelaysBatches(&SUBMISSION_GATE)).await;
    let mut paused = workspace.spawn_command("paused", &format!("{payout} {NETWORK} --node {url}"));
    wait_until("the lock is sent", async || SUBMISSION_GATE.available_permits() == 0).await;
    let replaced_height = network.ledger.wait_for_blocks(8).await;
    paused.send_signal(Signal::STOP);

    network.stop_all_nodes().await;
    restart_validators(&mut network, "backup");
    network.start_nodes(network.list_node_indexes()).await;
    network.ledger.wait_for_height(replaced_height).await;
    SUBMISSION_GATE.close();
    paused.send_signal(Signal::CONT);
    assert_eq!(paused.wait_for_exit().await.code(), Some(3), "{}", paused.read_output());
    assert!(paused.read_output().contains("the chain has restarted"), "{}", paused.read_output());
    let workspace = &network.workspace;
    assert_eq!(list_result_states(workspace), ["unknown"; 3]);
    assert_eq!(network.ledger.get_balance_changes([1, 2, 3]).await, [100, 0, 0]);

    network.ledger.wait_for_height(network.ledger.spec.restarts()[0].restart.resume_height).await;
    // The journal keeps the first row, so its history is not needed.
    let pruned = start_faulty_node(&node_url, Fault::Pruned(Height(first_height))).await;
    for expected in [[2, 1], [0, 3]] {
        assert_eq!(run_payout(workspace, &format!("{payout} --node {pruned}")), expected);
    }
    assert_eq!(run_payout(workspace, &format!("{payout} --journal lost")), [0, 3]);
    assert_eq!(network.ledger.get_balance_changes([1, 2, 3]).await, [100; 3]);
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

/// Waits until the id windows of 10 s that are open now have ended.
async fn wait_for_next_window(network: &Network) {
    let fetch_time_ms = async || {
        let height = network.ledger.wait_for_blocks(1).await;
        network.ledger.get_block(height).await.header.timestamp_ms
    };
    let end_ms = fetch_time_ms().await + 10_000;
    while fetch_time_ms().await <= end_ms {}
}

async fn check_rerun_through_lying_nodes(init_arguments: &'static str, faults: &[Fault]) {
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let (workspace, payout) = (&network.workspace, &format!("{PAYOUT} --payout-id a"));
    let honest = network.ledger.nodes[0].api_url();
    workspace.write_file("rows.csv", "to,amount,id\n1,1.00,first\n");
    assert_eq!(run_payout(workspace, payout), [1, 0]);
    // The sender's balance does not reveal an omitted debit that this credit cancels.
    network.ledger.send_transfer(3, 0, 100).await;
    wait_for_next_window(&network).await;
    let mut lying_urls = Vec::new();
    for &fault in faults {
        lying_urls.push(start_faulty_node(honest, fault).await);
        let rerun = format!("{payout} --journal lost --node {}", lying_urls.last().unwrap());
        assert_failure(workspace, &rerun, "cannot show what payout \"a\" has paid");
    }
    let build_copy =
        |journal| format!("{payout} --journal {journal} --node {},{honest}", lying_urls.join(","));
    assert_eq!(run_payout(workspace, &build_copy("equal")), [0, 1]);
    workspace.write_file("rows.csv", "to,amount,id\n1,2.00,edited\n");
    assert_failure(workspace, &build_copy("edited"), "the file has no such row");
    workspace.write_file("rows.csv", "to,amount,id\n1,1.00,first\n2,1.00,added\n");
    assert_eq!(run_payout(workspace, &build_copy("added")), [1, 1]);
    assert_eq!(network.ledger.get_balance_changes([1, 2]).await, [100, 100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rerun_pays_nothing_although_every_node_omits_the_debit_or_the_lock() {
    let faults = [Fault::OmitsEntries, Fault::OmitsLocks];
    check_rerun_through_lying_nodes("--payment-id-window-ms 10000 --protocol-version 5", &faults)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rerun_before_version_5_pays_nothing_although_every_node_omits_the_debit() {
    let init_arguments = "--payment-id-window-ms 10000 --protocol-version 4";
    check_rerun_through_lying_nodes(init_arguments, &[Fault::OmitsEntries]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn run_needs_only_the_locks_and_payments_after_its_journal() {
    let init_arguments = "--payment-id-window-ms 10000 --protocol-version 5";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let (workspace, payout) = (&network.workspace, &format!("{PAYOUT} --payout-id a"));
    let node_url = network.ledger.nodes[0].api_url();
    // No lock of this old sender is pruned, so a new payout needs none of these heights.
    network.ledger.send_transfer(0, 3, 100).await;
    let pruned =
        start_faulty_node(node_url, Fault::Pruned(network.ledger.wait_for_blocks(1).await)).await;
    network.ledger.wait_for_blocks(1).await;
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_eq!(run_payout(workspace, &format!("{payout} --node {pruned}")), [1, 0]);
    wait_for_next_window(&network).await;
    // These are the journals of runs that were killed before the lock, and between it and the
    // payment. The checked height of the second is always in the payment's id window.
    let journal = workspace.read_file("rows.payout-journal");
    let lines = journal.split_inclusive('\n').take_while(|line| !line.contains("payment_id"));
    let lines = Vec::from_iter(lines);
    for (path, lines) in [("unlocked", &lines[..1]), ("locked", &lines[..])] {
        workspace.write_file(path, lines.concat());
        let (checked_height, payout) =
            (read_checked_height(workspace, path), format!("{payout} --journal {path}"));
        let lying = start_faulty_node(node_url, Fault::OmitsEntries).await;
        let expected = format!("history from height {checked_height}.");
        assert_failure(workspace, &format!("{payout} --node {lying}"), &expected);
        let pruned =
            start_faulty_node(node_url, Fault::Pruned(checked_height.saturating_sub(1))).await;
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

/// Starts a run that adds a row to a paid one, through proxies with `faults`. Returns once it has
/// proved the paid row.
async fn start_second_run(network: &Network, faults: &[Fault], options: &str) -> Process {
    let (workspace, payout) = (&network.workspace, format!("{PAYOUT} --payout-id a"));
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    assert_eq!(run_payout(workspace, &payout), [1, 0]);
    let (journal, mut urls) = (workspace.read_file("rows.payout-journal"), Vec::new());
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n");
    for &fault in faults {
        urls.push(start_faulty_node(network.ledger.nodes[0].api_url(), fault).await);
    }
    let process = workspace.spawn_command(
        "second",
        &format!("{payout} {NETWORK} {options} --node {}", urls.join(",")),
    );
    let has_checked = async || workspace.read_file("rows.payout-journal").len() > journal.len();
    wait_until("the run has checked the first row", has_checked).await;
    process
}

#[tokio::test(flavor = "multi_thread")]
async fn run_that_no_node_answers_reports_no_row_as_paid() {
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(0);
    let mut network = Network::start(NetworkOptions::default()).await;
    let faults = [Fault::DelaysBatches(&SUBMISSION_GATE)];
    let mut process = start_second_run(&network, &faults, "--timeout 10").await;
    // The run cannot tell this from a restart that has undone the first row.
    network.stop_all_nodes().await;
    assert_eq!(process.wait_for_exit().await.code(), Some(3), "{}", process.read_output());
    assert_eq!(list_result_states(&network.workspace), ["unknown"; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn run_continues_after_all_nodes_but_one_have_fallen_silent() {
    static SWITCH: Semaphore = Semaphore::const_new(0);
    let network = Network::start(NetworkOptions::default()).await;
    let mut faults = [Fault::FallsSilent(&SWITCH); 7];
    faults[0] = Fault::DelaysBatches(&SWITCH);
    let mut process = start_second_run(&network, &faults, "").await;
    SWITCH.close();
    assert!(process.wait_for_exit().await.success(), "{}", process.read_output());
    assert_eq!(network.ledger.get_balance_changes([1, 2]).await, [100, 100]);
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

#[tokio::test(flavor = "multi_thread")]
async fn finds_rows_of_version_5_whose_lock_precedes_the_activation() {
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(1);
    let init_arguments = "--block-interval-ms 250 --protocol-version 4";
    let network =
        Network::start(NetworkOptions { validator_count: 4, init_arguments, ..Default::default() })
            .await;
    let (workspace, ledger) = (&network.workspace, &network.ledger);
    let payout = format!("{PAYOUT} --payout-id {}", find_name_with_open_window(&network).await);
    let url = start_faulty_node(ledger.nodes[0].api_url(), Fault::DelaysBatches(&SUBMISSION_GATE));
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    let mut process =
        workspace.spawn_command("first", &format!("{payout} {NETWORK} --node {}", url.await));
    wait_until("the lock is sent", async || SUBMISSION_GATE.available_permits() == 0).await;
    ledger.wait_for_blocks(4).await;
    activate_change(&network, "upgrade.json", "--activate-version 5").await;
    ledger.wait_for_blocks(4).await;
    SUBMISSION_GATE.close();
    assert!(process.wait_for_exit().await.success(), "{}", process.read_output());
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n");
    assert_eq!(run_payout(workspace, &format!("{payout} --journal lost")), [1, 1]);
    assert_eq!(ledger.get_balance_changes([1, 2]).await, [100, 100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn sends_no_row_under_a_lock_without_a_pointer() {
    let network = Network::start(NetworkOptions::default()).await;
    let name = find_name_with_open_window(&network).await;
    let (workspace, payout) = (&network.workspace, format!("{PAYOUT} --payout-id {name}"));
    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    let row_id = run_json(workspace, &payout)["rows"][0]["payment_id"].take();
    let mut lock_id: PaymentId = serde_json::from_value(row_id).unwrap();
    lock_id.0[10..].copy_from_slice(&[1, 0xff, 0xff, 0xff, 0, 0]);
    let transfer = format!("transfer --from 0 --to 3 --amount 1 --payment-id {lock_id} {NETWORK}");
    let output =
        workspace.create_command(&transfer).args(["--reference", "payout lock 0 0"]).output();
    assert!(output.unwrap().status.success());
    workspace.write_file("rows.csv", "to,amount\n1,1\n2,1\n");
    assert_failure(workspace, &payout, "has used the payout's lock id");
}

/// Release 0.3.0 had only sorted positions, as a file without ids still has.
#[tokio::test(flavor = "multi_thread")]
async fn sorted_lock_or_payment_matches_no_row_whose_id_has_the_same_short_hash() {
    static SUBMISSION_GATE: Semaphore = Semaphore::const_new(1);
    let network = Network::start(NetworkOptions::default()).await;
    let name = find_name_with_open_window(&network).await;
    let (workspace, payout) = (&network.workspace, format!("{PAYOUT} --payout-id {name}"));
    let seed = blake3::derive_key("basalt payout id", &[&[0; 8], name.as_bytes()].concat());
    let compute_id_hash =
        |id: &str| blake3::keyed_hash(&seed, id.as_bytes()).as_bytes()[..2].to_vec();
    let mut ids = (0..).map(|number| format!("order-{number}"));
    let id = ids.find(|id| compute_id_hash(id) == compute_id_hash("")).unwrap();
    workspace.write_file("ids.csv", format!("to,amount,id\n1,1,{id}\n"));
    let colliding = payout.replace("rows.csv", "ids.csv");

    workspace.write_file("rows.csv", "to,amount\n1,1\n");
    let fault = Fault::DelaysBatches(&SUBMISSION_GATE);
    let url = start_faulty_node(network.ledger.nodes[0].api_url(), fault).await;
    let mut first = workspace.spawn_command("first", &format!("{payout} {NETWORK} --node {url}"));
    wait_until("the lock is sent", async || SUBMISSION_GATE.available_permits() == 0).await;
    network.ledger.wait_for_blocks(4).await;
    assert_failure(workspace, &colliding, "do not prove the file's ids");
    SUBMISSION_GATE.close();
    assert!(first.wait_for_exit().await.success(), "{}", first.read_output());
    assert_failure(workspace, &colliding, "do not prove the file's ids");
    assert_eq!(network.ledger.get_balance_changes([1]).await, [100]);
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

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn account_of_version_5_needs_no_history_before_that_version() {
    let init_arguments = "--block-interval-ms 200 --protocol-version 4";
    let network = Network::start(NetworkOptions { init_arguments, ..Default::default() }).await;
    let workspace = &network.workspace;
    crate::network_restore::activate_change(&network, "change.json", "--activate-version 5").await;
    let public_key = workspace.run_command("key generate payer.key");
    let opening = run_json(workspace, &format!("account open --public-key {public_key}"));
    let payer = opening["opened_account"].as_str().unwrap();
    run_json(workspace, &format!("transfer --from 0 --to {payer} --amount 5"));
    let fault = Fault::Pruned(network.ledger.wait_for_blocks(1).await);
    let pruned = start_faulty_node(network.ledger.nodes[0].api_url(), fault).await;
    network.ledger.wait_for_blocks(1).await;
    workspace.write_file("rows.csv", "to,amount,currency\n1,1,USD\n");
    let payout = format!(
        "payout rows.csv --from {payer} --key payer.key --payout-id a --node {pruned} {}",
        crate::wallet::NETWORK
    );
    let output = workspace.create_command(&payout).output().unwrap();
    assert!(output.status.success(), "known issue: {output:?}");
}
