//! `basalt webhook` with failing receivers, relays and nodes.

use basalt_types::Height;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Network, NetworkOptions, Reply, WebhookReceiver, wait_until};
use crate::network_restore::{
    FAST_BLOCKS, accept_restart, approve_restart, export_backup, join_validators,
    restart_validators,
};
use crate::payouts::{Fault, start_faulty_node};
use crate::wallet::NETWORK;

fn read_next_height(network: &Network) -> Height {
    let cursor: Value = network.workspace.read_file("cursor.json").parse().unwrap();
    Height(cursor["next_height"].as_u64().unwrap())
}

async fn wait_until_delivered(network: &Network) -> Height {
    let height = network.ledger.wait_for_blocks(2).await;
    wait_until("the cursor passes the head", async || read_next_height(network) > height).await;
    height
}

#[tokio::test(flavor = "multi_thread")]
async fn delivers_each_account_in_order_through_failures_of_the_receiver_the_relay_and_a_node() {
    let options = NetworkOptions { init_arguments: FAST_BLOCKS, ..Default::default() };
    let mut network = Network::start(options).await;
    let receiver = WebhookReceiver::start(&network.workspace).await;
    let command = format!("{} {NETWORK}", receiver.format_command());
    network.workspace.assert_failure(&command, "a new cursor needs --from-height");

    // One sender's rows in one block need several messages.
    let rows = String::from_iter((0..450).map(|index| format!("0,0,{},USD,1\n", 1 + index % 7)));
    network.workspace.write_file("trace.csv", format!("offset_ms,from,to,currency,amount\n{rows}"));
    network.workspace.run_command(&format!("load {NETWORK} --trace trace.csv"));
    let reference = "\"},<b>\\webhook-id:é";
    let mut transfer =
        network.workspace.create_command(&format!("transfer --from 8 --to 9 --amount 1 {NETWORK}"));
    assert!(transfer.args(["--reference", reference]).output().unwrap().status.success());

    // Each relay is killed after one more acknowledged message than the previous one.
    let first_command = format!("{command} --from-height 1");
    for acknowledged_count in 0..4 {
        let request_count = receiver.count_requests() + acknowledged_count + 1;
        receiver.set_replies(
            &[vec![Reply::Status(200); acknowledged_count], vec![Reply::Hang; 9]].concat(),
        );
        let arguments = format!("{first_command} --concurrency 1");
        let mut relay = network.workspace.spawn_command("relay", &arguments);
        wait_until("a request hangs", async || receiver.count_requests() >= request_count).await;
        network.workspace.assert_failure(&command, "another relay is using cursor.json");
        relay.send_signal(Signal::KILL);
        relay.wait_for_exit().await;
    }
    network.workspace.assert_failure(&format!("{command} --shards 0"), "belongs to the feed");

    let statuses = [500, 307, 302, 410, 429, 400].map(Reply::Status);
    receiver.set_replies(&[&[Reply::Hang][..], &statuses].concat());
    let arguments = format!("{first_command} --request-timeout 1");
    let mut relay = network.workspace.spawn_command("relay", &arguments);
    wait_until_delivered(&network).await;
    relay.wait_for_output("timed out").await;
    for node_index in [0, 1] {
        network.kill_nodes([node_index]);
        network.ledger.send_transfer(0, 1, 5).await;
        wait_until_delivered(&network).await;
        network.start_nodes([node_index]).await;
    }

    let height = wait_until_delivered(&network).await;
    let listing = format!("events {NETWORK} --from-height 1 --to-height {height}");
    let listing = network.workspace.run_command(&listing);
    let mut expected: Vec<Value> = listing.lines().map(|line| line.parse().unwrap()).collect();
    let mut actual = receiver.list_events();
    for events in [&mut expected, &mut actual] {
        events.sort_by_cached_key(|event| event["account"].to_string());
    }
    assert_eq!(actual.len(), 2 * 453);
    assert_eq!(actual, expected);
    assert!(
        receiver.list_messages().iter().all(|message| message["data"]["events"][100].is_null())
    );
    assert!(actual.iter().any(|event| event["operation"]["reference"] == reference));

    drop(relay);
    network.workspace.write_file("cursor.json", "{");
    network.workspace.assert_failure(&first_command, "cursor.json");
    assert_eq!(network.workspace.read_file("cursor.json"), "{");
}

#[tokio::test(flavor = "multi_thread")]
async fn stops_at_a_restart_of_the_chain_and_announces_it_once_it_is_accepted() {
    let options =
        NetworkOptions { validator_count: 4, init_arguments: FAST_BLOCKS, ..Default::default() };
    let mut network = Network::start(options).await;
    let receiver = WebhookReceiver::start(&network.workspace).await;
    let command = format!("{} {NETWORK} --account 1 --from-height 1", receiver.format_command());
    let mut relay = network.workspace.spawn_command("relay", &command);
    network.ledger.send_transfer(0, 1, 1).await;
    network.ledger.wait_for_blocks(2).await;
    export_backup(&network, "backup");
    network.ledger.send_transfer(0, 1, 2).await;
    wait_until_delivered(&network).await;
    network.stop_all_nodes().await;
    restart_validators(&mut network, "backup");
    network.start_nodes(0..4).await;

    let height = network.ledger.spec.get_restart_height();
    assert_eq!(relay.wait_for_exit().await.code(), Some(1));
    let output = relay.read_output();
    assert!(output.contains(&format!("the chain has restarted after block {height}")), "{output}");
    network.ledger.send_transfer(0, 1, 3).await;
    let to_height = network.ledger.wait_for_blocks(2).await;
    for _ in 0..2 {
        let arguments = format!("{command} --to-height {to_height}");
        assert!(
            network.workspace.spawn_command("relay", &arguments).wait_for_exit().await.success()
        );
    }
    let messages = receiver.list_messages();
    assert_eq!((messages.len(), &messages[2]["type"]), (4, &"chain.restarted".into()));
    assert_eq!(messages[2]["data"]["height"], height.0);
    let events = receiver.list_events();
    let balances = Vec::from_iter(events.iter().map(|event| &event["balance"]));
    assert_eq!(balances, ["1000000001", "1000000003", "1000000004"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_fork_needs_its_height_and_delivers_the_kept_events_under_new_ids() {
    let options =
        NetworkOptions { validator_count: 4, init_arguments: FAST_BLOCKS, ..Default::default() };
    let mut network = Network::start(options).await;
    let receiver = WebhookReceiver::start(&network.workspace).await;
    let fork_height = network.ledger.send_transfer(0, 1, 1).await.credit_height.unwrap();
    let to_height = network.ledger.send_transfer(0, 1, 2).await.credit_height.unwrap();
    let arguments = format!("--account 1 --from-height 1 --to-height {to_height}");
    let command = format!("{} {NETWORK} {arguments}", receiver.format_command());
    assert!(network.workspace.spawn_command("relay", &command).wait_for_exit().await.success());
    export_backup(&network, "backup");
    network.stop_all_nodes().await;
    approve_restart(&network, "restart.json", "--dir backup --after-fork");
    join_validators(&network, "restart.json", "backup");
    accept_restart(&mut network, "restart.json");
    network.start_nodes(0..4).await;

    network.workspace.assert_failure(&command, "--undo-above");
    let command = format!("{command} --undo-above {fork_height}");
    for _ in 0..2 {
        assert!(network.workspace.spawn_command("relay", &command).wait_for_exit().await.success());
    }
    // The receiver drops each message whose id it has seen.
    let messages = receiver.list_messages();
    let heights = Vec::from_iter(messages.iter().map(|message| &message["data"]["height"]));
    assert_eq!(heights, [fork_height.0, to_height.0, fork_height.0, to_height.0]);
    assert_eq!(messages[2]["type"], "chain.restarted");
}

#[tokio::test(flavor = "multi_thread")]
async fn delivers_a_revived_block_under_a_new_id() {
    let options =
        NetworkOptions { validator_count: 4, init_arguments: FAST_BLOCKS, ..Default::default() };
    let mut network = Network::start(options).await;
    let receiver = WebhookReceiver::start(&network.workspace).await;
    let shared_height = network.ledger.wait_for_blocks(1).await;
    let to_height = network.ledger.send_transfer(0, 1, 1).await.credit_height.unwrap();
    export_backup(&network, "backup");
    let arguments = format!("--account 1 --from-height 1 --to-height {to_height}");
    let command = format!("{} {NETWORK} {arguments}", receiver.format_command());
    network.workspace.run_command(&command);
    let undo = format!("--undo-above {shared_height}");
    for (name, option) in [("a", format!("--height {shared_height}")), ("b", String::new())] {
        network.stop_all_nodes().await;
        let (workspace, homes) = (&network.workspace, crate::network_restore::list_homes(&network));
        workspace.run_command(&format!("recovery propose --dir backup --output {name} {option}"));
        for step in ["approve", "join --dir backup"] {
            for home in &homes {
                workspace.run_command(&format!("recovery {step} {name} --home {home} {undo}"));
            }
        }
        workspace.run_command(&format!("recovery accept {name} {NETWORK} {undo}"));
        accept_restart(&mut network, name);
        network.start_nodes(0..4).await;
        network.workspace.run_command(&command);
    }
    network.workspace.run_command(&command);
    // The receiver drops each message whose id it has seen.
    let messages = receiver.list_messages();
    let heights = Vec::from_iter(messages.iter().map(|message| &message["data"]["height"]));
    assert_eq!(heights, [to_height.0, shared_height.0, shared_height.0, to_height.0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn waits_through_an_outage_and_fails_at_pruned_history_without_moving_its_cursor() {
    let options =
        NetworkOptions { validator_count: 4, init_arguments: FAST_BLOCKS, ..Default::default() };
    let network = Network::start(options).await;
    let (workspace, ledger) = (&network.workspace, &network.ledger);
    let receiver = WebhookReceiver::start(workspace).await;
    let height = ledger.send_transfer(0, 1, 1).await.credit_height.unwrap();
    let command = format!("{} {NETWORK} --from-height 1", receiver.format_command());

    let url = start_faulty_node(ledger.nodes[0].api_url(), Fault::Outage(height)).await;
    let mut relay =
        workspace.spawn_command("relay", &format!("{command} --node {url} --timeout 1"));
    relay.wait_for_output("retrying in").await;
    drop(relay);
    let url = start_faulty_node(ledger.nodes[0].api_url(), Fault::Pruned(height)).await;
    let mut relay = workspace.spawn_command("relay", &format!("{command} --node {url}"));
    assert_eq!(relay.wait_for_exit().await.code(), Some(1));
    assert!(relay.read_output().contains("not_retained"), "{}", relay.read_output());
    assert_eq!((read_next_height(&network), receiver.count_requests()), (Height(1), 0));

    let _relay = workspace.spawn_command("relay", &command);
    wait_until_delivered(&network).await;
    assert_eq!(receiver.list_events().len(), 2);
}
