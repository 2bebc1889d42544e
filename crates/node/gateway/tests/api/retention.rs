//! Answers when the nodes retain different parts of the history, and ids that match nothing.

use std::ops::RangeInclusive;

use basalt_api::TransactionState::{Credited, Expired, Unknown};
use basalt_api::{
    Disposition, ErrorCode, Problem, StatementResponse, StatusResponse, StoredHistory,
    TransactionResponse, routes,
};
use basalt_types::{AccountId, Height, Operation, ProtocolVersion, SecretKey, ShardId};

use crate::history::{ACCOUNT, get_statement, list_entries, read_events, request_events};
use crate::{
    Cluster, OBSERVER, VERSIONS, get_error_code, send_request, start_gateways, start_gateways_at,
};

/// Finalizes each of `heights` with one debit of [`ACCOUNT`].
pub fn finalize_debits(cluster: &mut Cluster, heights: RangeInclusive<u64>) {
    for height in heights {
        cluster.finalize_block(
            &[cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), height, height)],
            &[],
        );
    }
}

/// Opens account 32, and credits it at the next height.
pub fn open_and_credit_account(cluster: &mut Cluster) {
    let public_key = SecretKey::from_seed(&[1; 32]).get_public_key();
    let opening =
        cluster.ledger.sign_operation(AccountId(0), 0, Operation::OpenAccount { public_key });
    cluster.finalize_block(&[opening], &[]);
    cluster.finalize_block(&[cluster.ledger.sign_transfer(ACCOUNT, AccountId(32), 5, 0)], &[]);
}

/// Deletes the chunks of shard 0 through the even `last_height` on all its validators.
pub fn prune_replicas(cluster: &Cluster, last_height: u64) {
    for node in [0, 2, 4] {
        let chunks = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().chunks();
        chunks.prune(|height| height.0 > last_height).unwrap();
    }
}

pub fn get_gap(problem: Problem) -> (ErrorCode, RangeInclusive<u64>) {
    let gap = problem.missing_heights.unwrap();
    assert!(problem.detail.contains(&format!("heights {} through {}", gap.first, gap.last)));
    (problem.code, gap.first.0..=gap.last.0)
}

#[tokio::test]
async fn joins_the_ranges_of_several_nodes_or_names_the_gap() {
    for version in VERSIONS {
        assert_joined_ranges(version).await;
    }
}

async fn assert_joined_ranges(version: ProtocolVersion) {
    let mut cluster = start_gateways_at(version);
    let archive = cluster.add_node(None, &[ShardId(0)]);
    cluster.network.lock().allowed_observers = vec![OBSERVER, archive];
    finalize_debits(&mut cluster, 2..=6);
    cluster.nodes[archive].is_paused = true;
    // A replica keeps the snapshot at the start of its retention window.
    for node in [0, 2, 4] {
        let snapshots = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().snapshots();
        snapshots.write(&cluster.ledger.states[0].freeze()).unwrap();
    }
    finalize_debits(&mut cluster, 7..=10);
    let synced_node = cluster.add_node(None, &[ShardId(0)]);
    finalize_debits(&mut cluster, 11..=12);
    let expected = list_entries(&cluster, 0, "").await;
    assert_eq!(
        (expected.len(), list_entries(&cluster, synced_node, "").await),
        (11, expected.clone())
    );

    // The archive has heights 2 to 6, the validators 7 to 12, and the synced node 11 and 12.
    prune_replicas(&cluster, 6);
    let reversed = Vec::from_iter(expected.iter().rev().cloned());
    let filters =
        ["shard=0", &format!("account={ACCOUNT}")].map(|filter| format!("{filter}&from_height=2"));
    for node in [0, OBSERVER, synced_node] {
        for limit in [2, 100] {
            let query = format!("from_height=2&limit={limit}");
            assert_eq!(list_entries(&cluster, node, &query).await, expected);
            assert_eq!(
                list_entries(&cluster, node, &format!("{query}&order=descending")).await,
                reversed
            );
        }
        for (filter, expected_count) in filters.iter().zip([22, 11]) {
            let events = read_events(request_events(&cluster, node, filter), 12).await.unwrap();
            assert_eq!(events.len(), expected_count);
        }
    }

    // The archive skips to height 12, as after a snapshot sync, and nobody has heights 7 and 8.
    prune_replicas(&cluster, 8);
    cluster.skip_to_head(archive);
    finalize_debits(&mut cluster, 13..=13);
    cluster.finalize_blocks(8);
    for node in [0, OBSERVER, archive] {
        cluster.read_chunks(node, 14..=21).await;
    }
    // The cached pages of events expire.
    tokio::time::sleep(std::time::Duration::from_secs(11)).await;
    for node in [0, OBSERVER, archive] {
        // Only a record shows that the account has no entry at height 1.
        let actual = get_statement(&cluster, node, "").await.map(|page| page.entries);
        let expected_result = match version {
            ProtocolVersion::V4 => Err((ErrorCode::NotRetained, 1..=1)),
            _ => Ok(expected[..5].to_vec()),
        };
        assert_eq!(actual.map_err(get_gap), expected_result, "{version} node={node}");
        let page = get_statement(&cluster, node, "from_height=2").await.unwrap();
        assert_eq!(page.entries, expected[..5]);
        for query in
            [&format!("cursor={}", page.next_cursor.unwrap()), "order=descending&cursor=9-0"]
        {
            let problem = get_statement(&cluster, node, query).await.unwrap_err();
            assert_eq!(get_gap(problem), (ErrorCode::NotRetained, 7..=8));
        }
        for filter in
            &filters.clone().map(|filter| filter.replace("from_height=2", "from_height=3"))
        {
            let problem =
                read_events(request_events(&cluster, node, filter), 13).await.unwrap_err();
            assert_eq!(get_gap(problem), (ErrorCode::NotRetained, 7..=8));
        }
    }
}

#[tokio::test]
async fn needs_no_history_from_before_an_account_was_opened() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(3);
    open_and_credit_account(&mut cluster);
    cluster.finalize_blocks(3);
    let path = routes::format_statement_path(AccountId(32));
    prune_replicas(&cluster, 4);
    let page: StatementResponse = cluster.get_json(OBSERVER, &path).await.unwrap();
    assert_eq!((page.from_height.0, page.entries.len(), page.next_cursor), (1, 1, None));
    prune_replicas(&cluster, 6);
    // These blocks displace the pruned chunks from the caches.
    cluster.finalize_blocks(8);
    let problem = cluster.get_json::<StatementResponse>(OBSERVER, &path).await.unwrap_err();
    assert_eq!(get_gap(problem), (ErrorCode::NotRetained, 1..=6));
}

#[tokio::test]
async fn answers_410_for_a_transfer_whose_history_is_pruned() {
    let mut cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 50, 0);
    cluster.finalize_block(std::slice::from_ref(&transfer), &[]);
    cluster.finalize_blocks(12);
    let synced_node = cluster.add_node(None, &[ShardId(0)]);
    cluster.finalize_blocks(1);
    prune_replicas(&cluster, 10);
    for node in [0, OBSERVER, synced_node] {
        let read = cluster.get_transaction(node, &transfer, "wait=credit").await;
        for result in [read, cluster.submit_transaction(node, &transfer, "").await] {
            match result {
                Ok(response) => assert_eq!((node, response.status.state), (0, Credited)),
                Err(problem) => {
                    assert_eq!((problem.status, problem.disposition), (410, Disposition::Unknown))
                }
            }
        }
    }
}

#[tokio::test]
async fn never_calls_a_mistyped_id_expired() {
    let mut cluster = start_gateways();
    let transfers =
        [0, 1].map(|nonce| cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 50, nonce));
    cluster.finalize_block(&transfers[..1], &[]);
    cluster.finalize_blocks(12);
    let [paid_id, unsent_id] = transfers.map(|transfer| cluster.compute_id(&transfer).to_string());
    let get_status = async |id: &str| {
        let path = format!("{}/{id}?min_height=1", routes::TRANSACTIONS);
        cluster
            .get_json::<TransactionResponse>(0, &path)
            .await
            .map(|response| response.status.state)
    };
    for id in [&paid_id[..], &paid_id[..96]] {
        assert_eq!(get_status(id).await, Ok(Credited));
        for (index, digit) in id.char_indices() {
            let digit = if digit == '3' { '4' } else { '3' };
            let problem = get_status(&format!("{}{digit}{}", &id[..index], &id[index + 1..]))
                .await
                .unwrap_err();
            assert!(problem.detail.contains("check the id"), "index={index} problem={problem}");
        }
    }
    let body = serde_json::json!({"ids": [&paid_id[..96], &unsent_id[..96], unsent_id]});
    let request =
        cluster.client.post(cluster.format_url(0, routes::TRANSACTION_STATUS)).json(&body);
    let response: StatusResponse = send_request(request).await.unwrap();
    assert_eq!(
        Vec::from_iter(response.statuses.iter().map(|status| status.state)),
        [Credited, Unknown, Expired]
    );
    assert_eq!(get_error_code(get_status(&unsent_id[..96]).await), ErrorCode::TransactionNotFound);
}

#[tokio::test]
async fn adds_check_digits_only_to_an_executed_id() {
    let mut cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 50, 0);
    let paid_id = cluster.compute_id(&transfer).to_string();
    cluster.finalize_block(&[transfer], &[]);
    cluster.finalize_blocks(1);
    let mistyped_id = format!("{}{}", &paid_id[..95], if &paid_id[95..96] == "0" { 1 } else { 0 });
    for (id, expected) in
        [(&paid_id[..96], [&paid_id, "credited"]), (&mistyped_id, [&mistyped_id, "pending"])]
    {
        let path = format!("{}/{id}?min_height=2", routes::TRANSACTIONS);
        let response: serde_json::Value = cluster.get_json(0, &path).await.unwrap();
        assert_eq!(["id", "state"].map(|key| response[key].as_str().unwrap()), expected);
    }
}

#[tokio::test]
async fn fills_pages_whose_credit_details_only_an_archive_retains() {
    let mut cluster = start_gateways();
    let archive = cluster.add_node(None, &[ShardId(0)]);
    cluster.network.lock().allowed_observers = vec![OBSERVER, archive];
    for node in [0, 2, 4] {
        cluster.nodes[node].stores_credit_details = false;
    }
    for nonce in 0..12 {
        cluster
            .finalize_block(&[cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 1, nonce)], &[]);
    }
    cluster.finalize_blocks(1);
    let expected = list_entries(&cluster, archive, "from_height=2").await;
    assert_eq!(expected.len(), 12);
    for node in [0, 2, 4] {
        let heights = Height(15)..=Height(15);
        let history = StoredHistory::new("credit_details", Some(ShardId(0)), heights, Vec::new());
        cluster.nodes[node].gateway.report_history(history);
    }
    // The latest chunk first has a credit, and then none.
    for _ in 0..2 {
        for node in [0, OBSERVER] {
            let page = get_statement(&cluster, node, "from_height=2&limit=10").await.unwrap();
            assert_eq!(page.entries, expected[..10], "node={node}");
            assert_eq!(list_entries(&cluster, node, "from_height=2").await, expected);
            let mut entries = list_entries(&cluster, node, "from_height=2&order=descending").await;
            entries.reverse();
            assert_eq!(entries, expected);
        }
        cluster.finalize_blocks(1);
    }
}

#[tokio::test]
async fn gap_in_the_validity_window_is_final_only_after_the_expiry() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=4);
    let transfers =
        [0, 1].map(|nonce| cluster.ledger.sign_transfer(AccountId(8), ACCOUNT, 1, nonce));
    let ids = transfers.each_ref().map(|transfer| cluster.compute_id(transfer));
    // No replica has the chunk of height 5.
    [0, 2, 4].into_iter().for_each(|node| cluster.nodes[node].is_paused = true);
    finalize_debits(&mut cluster, 5..=5);
    [0, 2, 4].into_iter().for_each(|node| cluster.skip_to_head(node));
    finalize_debits(&mut cluster, 6..=6);
    let [paid_path, unpaid_path] = ids.each_ref().map(routes::format_transaction_path);
    let get_problem = async |cluster: &Cluster, node| {
        let result = cluster.get_json::<basalt_api::TransactionResponse>(node, &unpaid_path).await;
        result.map_err(|problem| (problem.code, problem.retryable)).unwrap_err()
    };
    for node in [0, OBSERVER] {
        assert_eq!(get_problem(&cluster, node).await, (ErrorCode::HistoryUnavailable, true));
    }
    let request = cluster.client.get(cluster.format_url(0, &format!("{paid_path}?wait=credit")));
    let mut wait = tokio::spawn(crate::send_request::<basalt_api::TransactionResponse>(request));
    assert!(tokio::time::timeout(std::time::Duration::from_millis(200), &mut wait).await.is_err());
    cluster.finalize_block(&transfers[..1], &[]);
    assert_eq!(wait.await.unwrap().unwrap().status.state, basalt_api::TransactionState::Credited);

    let block_count = ids[1].expiry_height.count_blocks_since(cluster.ledger.ledger().height());
    cluster.finalize_blocks(block_count as usize);
    assert_eq!(get_problem(&cluster, 0).await, (ErrorCode::NotRetained, false));
}
