//! Answers when blocks, chunks, credit details and the index are pruned at different heights.

use std::{collections::BTreeSet, time::Duration};

use basalt_api::TransactionState::{Credited, Expired, Unknown};
use basalt_api::{
    AccountResponse, BlockResponse, ChunkResponse, ErrorCode, StatementEntry, StatementResponse,
    StatusResponse, StoredHistory, routes,
};
use basalt_types::{AccountId, Height, ProtocolVersion, ShardId, encoding::encode};
use basalt_verify::ProofVerifier;

use crate::history::{ACCOUNT, get_statement, list_entries, read_events, request_events};
use crate::payments::{create_key, look_up_payments, sign_payment};
use crate::retention::{finalize_debits, get_gap, open_and_credit_account, prune_replicas};
use crate::{Cluster, OBSERVER, VERSIONS, send_request, start_gateways, start_gateways_at};

pub fn prune_blocks(cluster: &Cluster, last_height: u64) {
    for node in &cluster.nodes {
        node.store.blocks().prune(|height| height.0 > last_height).unwrap();
    }
}

#[tokio::test]
async fn lists_routed_entries_up_to_a_pruned_block_and_then_names_the_gap() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=2);
    cluster.finalize_blocks(40);
    finalize_debits(&mut cluster, 43..=43);
    prune_blocks(&cluster, 4);
    let page = get_statement(&cluster, OBSERVER, "order=descending").await.unwrap();
    assert!(page.entries.iter().map(|entry| entry.height).eq([Height(43)]));
    for query in ["", &format!("order=descending&cursor={}", page.next_cursor.unwrap())] {
        let problem = get_statement(&cluster, OBSERVER, query).await.unwrap_err();
        assert_eq!(get_gap(problem), (ErrorCode::NotRetained, 1..=4));
    }
    let request = request_events(&cluster, OBSERVER, "shard=0&from_height=1");
    assert_eq!(
        get_gap(read_events(request, 43).await.unwrap_err()),
        (ErrorCode::NotRetained, 1..=4)
    );
    // No honest replica has a penalty, so the one in the node's region is still asked first.
    cluster.network.lock().queried_nodes.clear();
    assert_eq!(get_statement(&cluster, OBSERVER, "from_height=5").await.unwrap().entries.len(), 1);
    assert_eq!(cluster.network.lock().queried_nodes[0], 0);
}

#[tokio::test]
async fn scan_fails_if_only_a_stopped_node_may_have_its_first_block() {
    let mut cluster = start_gateways_at(ProtocolVersion::V4);
    cluster.finalize_blocks(41);
    finalize_debits(&mut cluster, 43..=43);
    prune_blocks(&cluster, 4);
    cluster.network.lock().disconnected_nodes.extend([1, 2, 4]);
    let problem = get_statement(&cluster, 3, "from_height=4").await.unwrap_err();
    assert_eq!(problem.code, ErrorCode::HistoryUnavailable);
    assert_eq!(get_statement(&cluster, 3, "from_height=5").await.unwrap().entries.len(), 1);
}

#[tokio::test]
async fn decides_the_other_items_of_a_batch_that_has_one_in_a_pruned_block() {
    let mut cluster = Cluster::start(&basalt_runtime::testing::TestConfig {
        shard_count: 2,
        replicas_per_shard: 3,
        ..Default::default()
    });
    cluster.add_node(None, &[]);
    let keys = [0, 1].map(|number| create_key(ACCOUNT.0, number));
    for key in keys {
        cluster.finalize_block(&[sign_payment(&cluster, key, 50)], &[]);
        cluster.finalize_blocks(40);
    }
    prune_blocks(&cluster, 4);
    for node in [0, OBSERVER] {
        assert_eq!(look_up_payments(&cluster, node, &keys).await, Ok(vec![Unknown, Credited]));
    }

    let mut cluster = start_gateways();
    let ids = [0, 1].map(|nonce| {
        let unsent = cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 50, nonce);
        cluster.finalize_blocks(40);
        cluster.compute_id(&unsent).to_string()
    });
    prune_blocks(&cluster, 4);
    let request = cluster.client.post(cluster.format_url(OBSERVER, routes::TRANSACTION_STATUS));
    let response: StatusResponse =
        send_request(request.json(&serde_json::json!({ "ids": ids }))).await.unwrap();
    assert!(response.statuses.iter().map(|status| status.state).eq([Unknown, Expired]));
}

#[tokio::test]
async fn lists_an_account_that_was_opened_after_the_start_of_the_index() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(3);
    let synced_node = cluster.add_node(None, &[ShardId(0)]);
    open_and_credit_account(&mut cluster);
    cluster.network.lock().disconnected_nodes.extend([0, 2, 4]);
    for order in ["ascending", "descending"] {
        let path = format!("{}?order={order}", routes::format_statement_path(AccountId(32)));
        let page: StatementResponse = cluster.get_json(synced_node, &path).await.unwrap();
        assert_eq!((page.entries.len(), page.next_cursor), (1, None));
    }
    let request =
        request_events(&cluster, synced_node, &format!("account={}&from_height=1", AccountId(32)));
    assert_eq!(read_events(request, 6).await.unwrap().last().unwrap().height, Height(6));
}

#[tokio::test]
async fn lists_a_new_account_from_a_time_in_pruned_blocks() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(40);
    open_and_credit_account(&mut cluster);
    prune_blocks(&cluster, 6);
    prune_replicas(&cluster, 6);
    for node in [0, OBSERVER] {
        let path = routes::format_statement_path(AccountId(32));
        let path = format!("{path}?from_time_ms=3000&balances=true");
        let page: StatementResponse = cluster.get_json(node, &path).await.unwrap();
        assert_eq!((page.from_height, page.entries.len()), (Height(7), 1));
        assert_eq!(page.opening_balances.unwrap()["USD"].0, 0);
        // An older account may have entries in those blocks.
        let problem = get_statement(&cluster, node, "from_time_ms=3000").await.unwrap_err();
        assert_eq!(problem.code, ErrorCode::NotRetained);
    }
    // The account has no entry in those blocks, even if a stopped validator has them.
    cluster.network.lock().disconnected_nodes = [5].into();
    cluster.network.lock().reconnection_counts.insert(5, 1);
    for node in [0, 2] {
        let path = format!("{}?from_time_ms=3000", routes::format_statement_path(AccountId(32)));
        let page: StatementResponse = cluster.get_json(node, &path).await.unwrap();
        assert_eq!((page.from_height, page.entries.len()), (Height(7), 1));
    }
    let problem = get_statement(&cluster, 4, "from_time_ms=3000").await.unwrap_err();
    assert_eq!(problem.code, ErrorCode::HistoryUnavailable);
}

#[tokio::test]
async fn calls_credit_details_below_the_retention_window_not_retained() {
    let mut cluster = start_gateways();
    cluster.finalize_block(&[cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 5, 0)], &[]);
    finalize_debits(&mut cluster, 3..=12);
    for node in [0, 2, 4].map(|node| &cluster.nodes[node]) {
        let details = node.store.get_shard(ShardId(0)).unwrap().credit_details();
        details.prune(|height| height.0 > 4).unwrap();
        let heights = Height(5)..=Height(12);
        let history = StoredHistory::new("credit_details", Some(ShardId(0)), heights, Vec::new());
        node.gateway.report_history(history);
    }
    // The source chunks would yield the details.
    for node in [1, 3, 5].map(|node| &cluster.nodes[node]) {
        node.store.get_shard(ShardId(1)).unwrap().chunks().prune(|height| height.0 > 4).unwrap();
    }
    let request = request_events(&cluster, OBSERVER, "shard=0&from_height=1");
    let (code, gap) = get_gap(read_events(request, 12).await.unwrap_err());
    assert_eq!((code, *gap.end()), (ErrorCode::NotRetained, 4));
}

#[tokio::test]
async fn proves_a_height_at_which_another_shard_had_its_last_chunk_in_a_pruned_block() {
    // Shard 1 has no chunk at heights 3 to 20. The blocks through height 8 are pruned.
    for checkpoint_height in [2, 6, 10, 18] {
        let mut cluster = start_gateways();
        cluster.finalize_blocks(1);
        (3..=20).for_each(|_| cluster.finalize_block(&[], &[ShardId(1)]));
        cluster.finalize_blocks(40);
        prune_blocks(&cluster, 8);
        let path = format!("{}?height=14&proof=true", routes::format_account_path(ACCOUNT));
        let problem = cluster.get_json::<AccountResponse>(0, &path).await.unwrap_err();
        assert_eq!(problem.code, ErrorCode::NotRetained);
        let checkpoint = encode(&cluster.history[checkpoint_height - 1].ledger);
        let checkpoints = cluster.nodes[3].store.checkpoints();
        checkpoints.put(Height(checkpoint_height as u64), &checkpoint).unwrap();
        for node in [0, 3, OBSERVER] {
            let response: AccountResponse = cluster.get_json(node, &path).await.unwrap();
            let verifier = ProofVerifier::new(cluster.spec().clone());
            assert_eq!(verifier.verify_account(ACCOUNT, &response), Ok(()));
        }
    }
}

#[tokio::test]
async fn describes_a_chunk_whose_credits_were_debited_in_a_pruned_block() {
    let mut cluster = start_gateways();
    cluster.finalize_block(
        &[cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 5, 0)],
        &[ShardId(0)],
    );
    cluster.finalize_blocks(40);
    prune_blocks(&cluster, 2);
    let chunk: ChunkResponse = cluster.get_json(0, "/v1/shards/0/chunks/3").await.unwrap();
    let batch = &chunk.applied_batches[0];
    assert_eq!((batch.execution_height, batch.debit_height), (Height(2), None));
}

/// Prunes the blocks of node 0 through height 120, and returns the statement that it still indexes.
async fn start_replica_without_blocks(version: ProtocolVersion) -> (Cluster, Vec<StatementEntry>) {
    let mut cluster = start_gateways_at(version);
    finalize_debits(&mut cluster, 2..=161);
    let entries = list_entries(&cluster, 2, "").await;
    cluster.nodes[0].store.blocks().prune(|height| height.0 > 120).unwrap();
    (cluster, entries)
}

#[tokio::test]
async fn page_ends_early_if_its_blocks_arrive_slowly() {
    let queries = ["limit=1000", "limit=1000&order=descending"];
    for (version, query) in
        VERSIONS.into_iter().flat_map(|version| queries.map(|query| (version, query)))
    {
        let (cluster, expected) = start_replica_without_blocks(version).await;
        let delays = (1..cluster.nodes.len()).map(|node| (node, Duration::from_millis(400)));
        cluster.network.lock().reply_delays = delays.collect();
        let page = get_statement(&cluster, 0, query).await.unwrap();
        cluster.network.lock().reply_delays.clear();
        let query = format!("{query}&cursor={}", page.next_cursor.unwrap());
        let next_page = get_statement(&cluster, 2, &query).await.unwrap();
        assert_eq!(next_page.next_cursor, None);
        let entries = page.entries.iter().chain(&next_page.entries);
        let mut cursors = Vec::from_iter(entries.map(|entry| entry.cursor));
        cursors.sort();
        assert_eq!(cursors, Vec::from_iter(expected.iter().map(|entry| entry.cursor)));
    }
}

#[tokio::test]
async fn stream_delivers_events_before_all_their_slow_blocks_have_arrived() {
    for version in VERSIONS {
        let (cluster, expected) = start_replica_without_blocks(version).await;
        assert_early_events(cluster, expected).await;
    }
}

async fn assert_early_events(cluster: Cluster, expected: Vec<StatementEntry>) {
    let delays = (1..cluster.nodes.len()).map(|node| (node, Duration::from_millis(400)));
    cluster.network.lock().reply_delays = delays.collect();
    cluster.network.lock().query_log = Some(Vec::new());
    let request = request_events(&cluster, 0, &format!("account={ACCOUNT}&from_height=2"));
    let events = read_events(request, 60).await.unwrap();
    let queries = BTreeSet::from_iter(cluster.network.lock().query_log.take().unwrap());
    // The node lacks 119 blocks, of which a page waits for at most 40.
    assert!(queries.len() < 119, "query_count={}", queries.len());
    let cursors = events.iter().map(|event| event.cursor);
    assert!(cursors.eq(expected[..59].iter().map(|entry| entry.cursor)));
}

#[tokio::test]
async fn fetches_no_block_again_for_its_timestamp() {
    let (cluster, expected) = start_replica_without_blocks(ProtocolVersion::V4).await;
    // This fetches more blocks than the block cache holds.
    for height in 2..=120 {
        cluster.get_json::<BlockResponse>(0, &format!("/v1/blocks/{height}")).await.unwrap();
    }
    cluster.network.lock().disconnected_nodes.extend(1..cluster.nodes.len());
    assert_eq!(list_entries(&cluster, 0, "").await, expected);
}
