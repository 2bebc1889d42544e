//! `basalt audit` and `basalt snapshot` against running nodes.

use std::{fs, os::unix::fs::FileExt, process::Stdio};

use axum::http::Uri;
use basalt_client::{NodeClient, build_http_client};
use basalt_files::{NetworkFile, NetworkNode};
use basalt_types::Chunk;
use basalt_types::encoding::{decode, encode};
use basalt_types::{Height, ShardId};
use serde_json::Value;
use tokio::net::TcpListener;

use crate::harness::{Network, NetworkOptions, wait_until};

/// Starts a proxy of `node` that flips a bit of every chunk.
async fn start_tampering_proxy(node: &NetworkNode) -> NetworkNode {
    let (http_client, upstream_url) = (build_http_client().unwrap(), node.api_url.clone());
    let router = axum::Router::new().fallback(move |uri: Uri| async move {
        let request = http_client.get(format!("{upstream_url}{uri}"));
        let response = request.header("accept", "application/octet-stream").send().await.unwrap();
        let (status, mut body) = (response.status(), response.bytes().await.unwrap().to_vec());
        if uri.path().contains("/chunks/")
            && let Ok(mut chunk) = decode::<Chunk>(&body)
        {
            match chunk.body.transactions.last_mut() {
                Some(signed) => signed.signatures.iter_mut().next().unwrap().0[0] ^= 1,
                None => chunk.header.state_root.0[0] ^= 1,
            }
            body = encode(&chunk);
        }
        (status, body)
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    NetworkNode { api_url, ..node.clone() }
}

fn run_audit(network: &Network, arguments: &str) -> Value {
    serde_json::from_str(&network.workspace.run_command(&format!("audit --json {arguments}")))
        .unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn audit_passes_only_if_some_node_serves_untampered_chunks() {
    let network = Network::start(NetworkOptions::default()).await;
    let status = network.ledger.send_transfer(0, 1, 25).await;
    let report = run_audit(&network, "--network net/network.json");
    assert_eq!([&report["from_height"], &report["transaction_count"]], [0, 1]);
    assert!(report["to_height"].as_u64() >= status.credit_height.map(|height| height.0));

    let honest = network.ledger.file.nodes[0].clone();
    let proxy = start_tampering_proxy(&honest).await;
    for (name, nodes) in
        [("tampered.json", vec![proxy.clone()]), ("mixed.json", vec![proxy, honest])]
    {
        let file = NetworkFile { nodes, ..network.ledger.file.clone() };
        file.write(&network.workspace.resolve_path(name)).unwrap();
    }
    network.workspace.assert_failure("audit --network tampered.json", "does not match the hash");
    assert_eq!(run_audit(&network, "--network mixed.json")["transaction_count"], 1);
}

#[tokio::test]
async fn restores_a_shard_whose_replicas_all_lost_their_disks() {
    let options =
        NetworkOptions { validator_count: 16, shard_count: 4, ..NetworkOptions::default() };
    let mut network = Network::start(options).await;
    let replicas = network
        .ledger
        .spec
        .genesis_placement()
        .get_replicas(ShardId(1))
        .iter()
        .map(|id| id.as_index());
    let replicas: Vec<_> = replicas.collect();

    // Account 1 receives one transfer in the snapshot and one in the backup's later chunks. It then
    // sends one that only endorsers will have.
    network.ledger.send_transfer(0, 1, 100).await;
    let arguments = "snapshot export --network net/network.json --dir backup --follow";
    let mut exporter = network.workspace.spawn_command("export", arguments);
    exporter.wait_for_output("exported shards 0,1,2,3").await;
    let credit_height = network.ledger.send_transfer(2, 1, 20).await.credit_height.unwrap();
    wait_until("the backup has the credit", async || {
        let manifest: Value = network.workspace.read_file("backup/manifest.json").parse().unwrap();
        manifest["last_height"].as_u64() >= Some(credit_height.0)
    })
    .await;
    drop(exporter);
    network.ledger.send_transfer(1, 3, 4).await;

    let restore = "snapshot restore --dir backup --home";
    network
        .workspace
        .assert_failure(&format!("{restore} {}", network.get_home(replicas[0])), "in use");
    network.kill_nodes(replicas.clone());
    for &replica in &replicas {
        fs::remove_dir_all(network.workspace.resolve_path(&network.get_home(replica)).join("data"))
            .unwrap();
    }
    network.workspace.run_command("snapshot verify --dir backup --genesis net/genesis.json");
    network.workspace.run_command(&format!("{restore} {}", network.get_home(replicas[0])));
    network.start_nodes(replicas).await;

    network.ledger.send_transfer(4, 1, 1000).await;
    assert_eq!(network.ledger.get_balance_changes(0..5).await, [-100, 1116, -20, 4, -1000]);
    run_audit(&network, "--network net/network.json --snapshot backup");
}

/// Returns the first missing height of each gap in the chunks of shard 0 on `node`.
async fn list_chunk_gaps(node: &NodeClient) -> Option<Vec<Height>> {
    let mut reports = node.get_node_status().await.ok()?.history.into_iter();
    let chunks =
        reports.find(|report| report.kind == "chunks" && report.shard == Some(ShardId(0)))?;
    Some(chunks.missing.iter().map(|gap| gap.first).collect())
}

#[tokio::test]
async fn nodes_report_a_chunk_that_is_corrupt_everywhere_until_a_backup_supplies_it() {
    let options =
        NetworkOptions { validator_count: 8, shard_count: 4, ..NetworkOptions::default() };
    let mut network = Network::start(options).await;
    let (shard, nodes) = (ShardId(0), network.ledger.nodes.clone());
    let replicas =
        network.ledger.spec.genesis_placement().get_replicas(shard).iter().map(|id| id.as_index());
    let replicas: Vec<_> = replicas.collect();
    network.ledger.send_transfer(0, 1, 25).await;
    let export = "snapshot export --network net/network.json --dir backup";
    network.workspace.run_command(&format!("{export} --height 0"));
    // This port is reserved for the network, and no node uses it.
    let port = nodes[0].api_url().parse::<Uri>().unwrap().port_u16().unwrap() + 90;
    let arguments = format!("{export} --follow --metrics-listen 127.0.0.1:{port}");
    let mut exporter = network.workspace.spawn_command("export", &arguments);
    exporter.wait_for_output("exported shards").await;
    let create_client = |url: String| NodeClient::new(build_http_client().unwrap(), &url);
    let metrics = create_client(format!("http://127.0.0.1:{port}")).get_metrics().await.unwrap();
    assert!(metrics.starts_with("basalt_backup_first_height 0\nbasalt_backup_last_height "));

    let node = &nodes[replicas[0]];
    let arguments = format!("--network net/network.json --node {}", node.api_url());
    assert_eq!(run_audit(&network, &arguments)["transaction_count"], 1);
    wait_until("the node reports no gap", async || list_chunk_gaps(node).await == Some(vec![]))
        .await;
    for &replica in &replicas {
        let path = format!("{}/data/shards/0/chunks/0000000000.log", network.get_home(replica));
        let file = fs::OpenOptions::new().write(true).open(network.workspace.resolve_path(&path));
        file.unwrap().write_all_at(b"junk", 100).unwrap();
    }
    wait_until("the scrubber reports the gap", async || {
        list_chunk_gaps(node).await == Some(vec![Height(1)])
    })
    .await;
    let metrics = node.get_metrics().await.unwrap();
    assert!(metrics.contains("basalt_corrupt_records_total 1\n"), "{metrics}");
    let series = r#"basalt_history_missing_heights{kind="chunks",shard="0"} "#;
    assert!(!metrics.split_once(series).unwrap().1.starts_with('0'), "{metrics}");
    let audit = format!("audit {arguments} --retry-seconds 1");
    network.workspace.assert_failure(&audit, "the node lacks chunk");

    network.stop_node(replicas[1]).await;
    let home = network.get_home(replicas[1]);
    network.workspace.run_command(&format!("snapshot restore --dir backup --home {home}"));
    network.start_nodes([replicas[1]]).await;
    wait_until("the backfill closes the gap", async || list_chunk_gaps(node).await == Some(vec![]))
        .await;
    assert_eq!(run_audit(&network, &arguments)["from_height"], 0);

    network.stop_node(replicas[1]).await;
    fs::remove_dir_all(network.workspace.resolve_path(&home).join("data")).unwrap();
    let output =
        network.workspace.run_command(&format!("snapshot import {arguments} --home {home}"));
    assert!(output.starts_with("imported heights 0 to "), "{output}");
}

#[tokio::test]
async fn restore_of_an_old_backup_succeeds_only_while_the_later_chunks_are_kept() {
    let init_arguments = "--block-interval-ms 250";
    let node_arguments = "--set protocol.snapshot_interval_blocks=16";
    let options = NetworkOptions { init_arguments, node_arguments, ..Default::default() };
    let mut network = Network::start(options).await;
    network.ledger.send_transfer(0, 1, 25).await;
    network.workspace.run_command("snapshot export --network net/network.json --dir backup");
    for _ in 0..7 {
        network.ledger.wait_for_blocks(10).await;
    }
    network.ledger.send_transfer(2, 1, 25).await;
    let replica = network.ledger.spec.genesis_placement().get_replicas(ShardId(0))[0].as_index();
    network.kill_nodes([replica]);
    let home = network.get_home(replica);
    fs::remove_dir_all(network.workspace.resolve_path(&home).join("data")).unwrap();
    let restore = format!("snapshot restore --dir backup --home {home}");
    network.workspace.run_command(&restore);
    network.start_nodes([replica]).await;
    assert_eq!(network.ledger.select_node(replica).get_balance_changes([0, 2]).await, [-25, -25]);

    let manifest: Value = network.workspace.read_file("backup/manifest.json").parse().unwrap();
    let first_missing = Height(manifest["last_height"].as_u64().unwrap()).next();
    let replicas = network.ledger.spec.genesis_placement().get_replicas(ShardId(0)).to_vec();
    let other = (0..).find(|&index| replicas.iter().all(|id| id.as_index() != index)).unwrap();
    wait_until("the endorsers may delete the chunk after the backup", async || {
        let listing = network.ledger.nodes[other].list_shards(Default::default()).await;
        listing.is_ok_and(|one| one.shards[0].certified_snapshot_height >= Some(first_missing))
    })
    .await;
    network.kill_nodes(replicas.iter().map(|id| id.as_index()));
    fs::remove_dir_all(network.workspace.resolve_path(&home).join("data")).unwrap();
    let expected = format!("is outdated: shard 0 lacks heights {first_missing} to ");
    network.workspace.assert_failure(&restore, &expected);
}

#[tokio::test]
async fn trial_balance_exits_with_3_if_it_cannot_print_and_with_0_on_a_closed_pipe() {
    let network = Network::start(NetworkOptions { validator_count: 4, ..Default::default() }).await;
    let (reader, closed_pipe) = std::io::pipe().unwrap();
    drop(reader);
    let full_disk = fs::OpenOptions::new().write(true).open("/dev/full").unwrap();
    for (stdout, expected) in [(Stdio::from(closed_pipe), 0), (full_disk.into(), 3)] {
        let arguments = "trial-balance --network net/network.json --output balances.csv";
        let output = network.workspace.create_command(arguments).stdout(stdout).output().unwrap();
        assert_eq!(output.status.code(), Some(expected), "{output:?}");
    }
}
