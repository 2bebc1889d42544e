//! A node stops cleanly on SIGTERM and on a storage failure, and for no lesser reason.

use basalt_api::EventsQuery;
use basalt_types::ShardId;
use rustix::process::Signal;
use tokio::net::TcpStream;

use crate::harness::{Network, NetworkOptions, Workspace};

#[tokio::test]
async fn exits_successfully_on_sigterm_despite_open_event_stream() {
    let mut network = Network::start(NetworkOptions::default()).await;
    network.ledger.select_node(0).wait_for_blocks(1).await;
    let query = EventsQuery { shard: Some(ShardId(0)), ..EventsQuery::default() };
    let _events = network.ledger.nodes[0].stream_events(query).await.unwrap();

    network.stop_node(0).await;

    let log = network.workspace.read_file("node-0.log");
    assert!(log.contains("node stopped") && !log.contains("ERROR"), "{log}");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn exits_with_error_on_failed_write_and_recovers_after_restart() {
    let mut network = Network::start(NetworkOptions::default()).await;
    network.ledger.send_transfer(0, 1, 5).await;
    network.stop_node(0).await;
    let arguments = format!("node --home {} --set log.filter=error", network.get_home(0));
    let mut node = network.workspace.spawn_ignoring_file_size_signal("failing", &arguments);
    assert_eq!(network.ledger.select_node(0).get_balance_changes([0, 1]).await, [-5, 5]);

    // The limit also applies to the node's output, and leaves room for the error message.
    node.limit_file_size(4096);
    let (status, _) = tokio::join!(node.wait_for_exit(), network.ledger.send_transfer(0, 1, 7));

    let output = node.read_output();
    assert_eq!(status.code(), Some(1), "{output}");
    assert!(output.contains("storage failed") && output.contains("File too large"), "{output}");
    network.start_nodes([0]).await;
    assert_eq!(network.ledger.select_node(0).get_balance_changes([0, 1]).await, [-12, 12]);
    network.workspace.run_command("audit --network net/network.json");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn exits_with_status_1_if_its_error_cannot_be_written() {
    let workspace = Workspace::new();
    let mut node = workspace.spawn_with_prelude("full", "exec 2>/dev/full", "node --home missing");
    assert_eq!(node.wait_for_exit().await.code(), Some(1));
}

#[tokio::test]
async fn survives_sighup_and_more_connections_than_file_descriptors() {
    let options = NetworkOptions { validator_count: 4, ..NetworkOptions::default() };
    let mut network = Network::start(options).await;
    network.stop_node(0).await;
    // Each snapshot needs a new file descriptor.
    let arguments =
        format!("node --home {} --set protocol.snapshot_interval_blocks=2", network.get_home(0));
    let prelude = "ulimit -n 400 && echo $$ >limited.pid";
    let mut node = network.workspace.spawn_with_prelude("limited", prelude, &arguments);
    node.wait_for_output("node started").await;
    let pid = network.workspace.read_file("limited.pid");
    let limits = std::fs::read_to_string(format!("/proc/{}/limits", pid.trim())).unwrap();
    let core_limits = limits.lines().find_map(|line| line.strip_prefix("Max core file size"));
    assert_eq!(Vec::from_iter(core_limits.unwrap().split_whitespace()), ["0", "0", "bytes"]);

    node.send_signal(Signal::HUP);
    let ledger = network.ledger.select_node(0);
    let address = ledger.file.nodes[0].api_url.trim_start_matches("http://");
    let connections = (0..450).map(|_| TcpStream::connect(address));
    let _connections = futures::future::try_join_all(connections).await.unwrap();

    ledger.nodes[0].check_health().await.unwrap();
    ledger.send_transfer(0, 1, 5).await;
    node.terminate().await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn finalizes_and_stops_while_nobody_reads_its_log() {
    let mut network = Network::start(NetworkOptions::default()).await;
    network.stop_node(0).await;
    // The node inherits both ends of a pipe that `dd` has filled.
    let prelude = "mkfifo log.pipe && exec 2<>log.pipe && \
        ! dd if=/dev/zero of=log.pipe oflag=nonblock bs=1k count=4k status=none 2>/dev/null";
    let arguments = format!("node --home {} --set log.filter=debug", network.get_home(0));
    let node = network.workspace.spawn_with_prelude("blocked", prelude, &arguments);

    network.ledger.send_transfer(0, 1, 5).await;

    assert_eq!(network.ledger.select_node(0).get_balance_changes([0, 1]).await, [-5, 5]);
    node.terminate().await;
}
