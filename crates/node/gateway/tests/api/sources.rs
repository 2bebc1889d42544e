//! `not_retained` needs that answer from every node that could have the data.

use std::sync::Arc;

use basalt_api::TransactionState::{Credited, Pending, Unknown};
use basalt_api::{ErrorCode, Problem, routes};
use basalt_gateway::Departures;
use basalt_types::{AccountId, Height, Placement, ShardId, ValidatorId};
use serde_json::Value;

use crate::history::ACCOUNT;
use crate::payments::{create_key, look_up_payments, sign_payment, start_gateways};
use crate::retention::finalize_debits;
use crate::{Cluster, OBSERVER, get_error_code};

/// Finalizes a payment at height 2 and debits through height 12. Returns paths that need height 2.
fn finalize_history(cluster: &mut Cluster) -> Vec<String> {
    let key = create_key(ACCOUNT.0, 0);
    let payment = sign_payment(cluster, key, 50);
    cluster.finalize_block(std::slice::from_ref(&payment), &[]);
    finalize_debits(cluster, 3..=12);
    vec![
        format!("{}?min_height=1&from_height=2&limit=1", routes::format_statement_path(ACCOUNT)),
        format!("{}?min_height=1", routes::format_payment_path(key)),
        format!("{}?min_height=1", routes::format_transaction_path(&cluster.compute_id(&payment))),
        format!("{}?height=2", routes::format_account_path(ACCOUNT)),
        routes::format_chunk_path(ShardId(0), Height(2)),
    ]
}

/// Deletes the chunks through height 8, and finalizes blocks that displace them from the caches.
fn prune_chunks(cluster: &mut Cluster, nodes: &[usize]) {
    for &node in nodes {
        let chunks = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().chunks();
        chunks.prune(|height| height.0 > 8).unwrap();
    }
    cluster.finalize_blocks(8);
}

/// Checks the result of each of `paths` on each of `nodes`.
async fn assert_results(
    cluster: &Cluster,
    nodes: &[usize],
    paths: &[String],
    expected: Result<(), ErrorCode>,
) {
    for (&node, path) in nodes.iter().flat_map(|node| paths.iter().map(move |path| (node, path))) {
        let result = cluster.get_json::<Value>(node, path).await.map(drop);
        if let Err(problem @ Problem { retryable: true, .. }) = &result {
            assert!(problem.missing_heights.is_none() && !problem.detail.contains("from_height"));
        }
        assert_eq!(result.map_err(|problem| problem.code), expected, "node={node} path={path}");
    }
}

#[tokio::test]
async fn asks_former_replicas_and_waits_for_those_that_are_not_released() {
    const FORMER: usize = 4;
    let mut cluster = start_gateways();
    let paths = finalize_history(&mut cluster);
    let mut validators = cluster.spec().genesis().validators.clone();
    validators[FORMER].shards.clear();
    let placement = Arc::new(Placement::from_genesis(&validators, 2));
    let mut departures = Departures::default();
    departures.former_replicas.insert(ShardId(0), vec![ValidatorId(FORMER as u16)]);
    for node in &cluster.nodes {
        node.gateway.report_departures(departures.clone());
        node.gateway.report_placement(placement.clone());
    }
    cluster.nodes[FORMER].backend.close_shards();
    finalize_debits(&mut cluster, 13..=14);
    prune_chunks(&mut cluster, &[0, 2]);
    assert_results(&cluster, &[0, 1, FORMER, OBSERVER], &paths, Ok(())).await;

    let nodes = [0, 1, OBSERVER];
    cluster.network.lock().disconnected_nodes.insert(FORMER);
    assert_results(&cluster, &nodes, &paths, Err(ErrorCode::HistoryUnavailable)).await;
    // The former replica receives no chunks, so only reads of its last six displace the others from its cache.
    let last_paths =
        Vec::from_iter((7..=12).map(|h| routes::format_chunk_path(ShardId(0), Height(h))));
    assert_results(&cluster, &[FORMER], &last_paths, Ok(())).await;
    cluster.network.lock().disconnected_nodes.clear();
    prune_chunks(&mut cluster, &[FORMER]);
    let paths = [
        format!("{}?height=4", routes::format_account_path(ACCOUNT)),
        routes::format_chunk_path(ShardId(0), Height(6)),
    ];
    assert_results(&cluster, &nodes, &paths, Err(ErrorCode::NotRetained)).await;

    // A released validator never returns, even if the placement still lists it.
    cluster.network.lock().disconnected_nodes.extend([2, FORMER]);
    departures.released_validators.extend([2, FORMER as u16].map(ValidatorId));
    cluster.nodes.iter().for_each(|node| node.gateway.report_departures(departures.clone()));
    assert_results(&cluster, &nodes, &paths, Err(ErrorCode::NotRetained)).await;
}

#[tokio::test]
async fn asks_an_archive_from_validators_and_observers_and_waits_for_it() {
    let mut cluster = start_gateways();
    let archive = cluster.add_node(None, &[ShardId(0)]);
    cluster.network.lock().allowed_observers = vec![OBSERVER, archive];
    let mut paths = finalize_history(&mut cluster);
    cluster.finalize_blocks(40);
    prune_chunks(&mut cluster, &[0, 2, 4]);
    let prune_blocks = |cluster: &Cluster, node: usize| {
        cluster.nodes[node].store.blocks().prune(|key| key.0 > 8).unwrap()
    };
    (0..archive).for_each(|node| prune_blocks(&cluster, node));
    paths.push("/v1/blocks/6".into());
    let nodes = [0, 1, OBSERVER];
    assert_results(&cluster, &nodes, &paths, Ok(())).await;

    // The nodes have cached the blocks that they have read.
    *paths.last_mut().unwrap() = "/v1/blocks/1".into();
    cluster.network.lock().disconnected_nodes.insert(archive);
    assert_results(&cluster, &nodes, &paths, Err(ErrorCode::HistoryUnavailable)).await;
    cluster.network.lock().disconnected_nodes.clear();
    prune_chunks(&mut cluster, &[archive]);
    prune_blocks(&cluster, archive);
    paths[3] = format!("{}?height=4", routes::format_account_path(ACCOUNT));
    // An observer reuses its relays' lists for a second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_results(&cluster, &nodes, &paths, Err(ErrorCode::NotRetained)).await;
}

#[tokio::test]
async fn asks_a_validator_again_for_a_block_once_it_has_reconnected() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(40);
    cluster.nodes.iter().for_each(|node| node.store.blocks().prune(|key| key.0 > 4).unwrap());
    let paths = ["/v1/blocks/2".to_owned()];
    assert_results(&cluster, &[0], &paths, Err(ErrorCode::NotRetained)).await;
    cluster.network.lock().disconnected_nodes.insert(3);
    assert_results(&cluster, &[0], &paths, Err(ErrorCode::HistoryUnavailable)).await;
    cluster.nodes[3].store.blocks().put(Height(2), &cluster.history[1].block).unwrap();
    cluster.network.lock().disconnected_nodes.clear();
    cluster.network.lock().reconnection_counts.insert(3, 1);
    assert_results(&cluster, &[0], &paths, Ok(())).await;
}

#[tokio::test]
async fn fails_a_look_up_that_decides_nothing_because_of_an_outage() {
    let mut cluster = start_gateways();
    finalize_history(&mut cluster);
    let (paid, other_shard) = (create_key(ACCOUNT.0, 0), create_key(3, 0));
    assert_eq!(look_up_payments(&cluster, OBSERVER, &[paid]).await, Ok(vec![Credited]));
    cluster.network.lock().disconnected_nodes.extend([0, 2, 4]);
    let result = look_up_payments(&cluster, OBSERVER, &[paid]).await;
    assert_eq!(get_error_code(result), ErrorCode::ShardUnavailable);
    let result = look_up_payments(&cluster, OBSERVER, &[paid, other_shard]).await;
    assert_eq!(result, Ok(vec![Unknown, Pending]));
    cluster.network.lock().disconnected_nodes.clear();
    prune_chunks(&mut cluster, &[0, 2, 4]);
    assert_eq!(look_up_payments(&cluster, OBSERVER, &[paid]).await, Ok(vec![Unknown]));
}

#[tokio::test]
async fn rebuilds_an_index_segment_after_any_read_error() {
    let mut cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 50, 0);
    cluster.finalize_block(std::slice::from_ref(&transfer), &[]);
    let path = cluster.seal_index_segment(0);
    prune_chunks(&mut cluster, &[2, 4]);
    // Opening a link to itself fails with `ELOOP`, which like `EIO` implies no invalid data.
    std::fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let started_at = std::time::Instant::now();
    loop {
        assert!(started_at.elapsed().as_secs() < 60, "the segment was not rebuilt");
        match cluster.get_transaction(0, &transfer, "min_height=1").await {
            Ok(response) if !path.is_symlink() => {
                break assert_eq!(response.status.state, Credited);
            }
            Ok(_) => {}
            Err(problem) => assert!(problem.retryable, "{problem}"),
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn rebuilds_an_index_segment_that_names_a_transaction_beyond_its_chunk() {
    let mut cluster = start_gateways();
    let transfers =
        [0, 1].map(|nonce| cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 5, nonce));
    cluster.finalize_block(&transfers, &[]);
    cluster.seal_index_segment(0);
    let chunks = cluster.nodes[0].store.get_shard(ShardId(0)).unwrap().chunks();
    let mut chunk = chunks.get(&Height(2)).unwrap().unwrap();
    chunk.body.transactions.clear();
    chunk.body.outcomes.clear();
    chunks.put(Height(2), &chunk).unwrap();
    // These displace the original chunk from the cache.
    cluster.finalize_blocks(8);
    cluster.network.lock().disconnected_nodes.extend([2, 4]);
    let problem = cluster.get_transaction(0, &transfers[1], "min_height=1").await.unwrap_err();
    assert_eq!(problem.code, ErrorCode::HistoryUnavailable);
    assert!(problem.detail.contains("rebuilding"), "{problem}");
}

#[tokio::test]
async fn indexes_the_latest_chunk_of_a_burst_that_no_chunk_follows() {
    let mut cluster = start_gateways();
    cluster.nodes[0].reports_chunks = false;
    cluster.finalize_blocks(300);
    let transfer = cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 50, 0);
    cluster.finalize_block(std::slice::from_ref(&transfer), &[]);
    let chunks = cluster.history.iter().flat_map(|finalized| &finalized.chunks);
    let reports = Vec::from_iter(chunks.map(|(chunk, _)| {
        let hashes = basalt_history::compute_transaction_hashes(chunk, cluster.spec().chain_id());
        (chunk.clone(), hashes)
    }));
    let gateway = &cluster.nodes[0].gateway;
    reports.into_iter().for_each(|(chunk, hashes)| gateway.report_chunk(chunk, hashes));
    gateway.flush_index();
    cluster.network.lock().disconnected_nodes.extend([2, 4]);
    let response = cluster.get_transaction(0, &transfer, "").await.unwrap();
    assert_eq!(response.status.state, Credited);
}

impl Cluster {
    /// Finalizes blocks until the first index segment of shard 0 on `node` is a file, and returns it.
    pub fn seal_index_segment(&mut self, node: usize) -> std::path::PathBuf {
        self.finalize_blocks(400);
        self.nodes[node].index_directory.path().join("shard-0/00000000000000000001.index")
    }
}
