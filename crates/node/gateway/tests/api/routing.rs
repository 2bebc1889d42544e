//! Failover between replicas, and replicas that give false replies.

use std::{sync::Arc, time::Duration};

use basalt_api::{
    AccountResponse, BlockResponse, ChunkResponse, Disposition, ErrorCode, Problem,
    StatementResponse, routes,
};
use basalt_mempool::AdmissionError;
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, Amount, Height};

use crate::{Cluster, OBSERVER, get_error_code, start_gateways};

fn replace_replies(cluster: &Cluster, node: usize, reply: Option<Vec<u8>>) {
    cluster.network.lock().reply_faults.insert(node, Arc::new(move |_| reply.clone()));
}

fn replace_replies_with_error(cluster: &Cluster, nodes: &[usize], code: ErrorCode) {
    for &node in nodes {
        replace_replies(cluster, node, Some(encode(&Err::<(), _>(Problem::new(code, "")))));
    }
}

#[tokio::test]
async fn prefers_its_region_until_that_replica_fails() {
    let cluster = start_gateways();
    let list_queried_nodes = async || {
        cluster
            .get_json::<AccountResponse>(OBSERVER, &routes::format_account_path(AccountId(2)))
            .await
            .unwrap();
        std::mem::take(&mut cluster.network.lock().queried_nodes)
    };
    assert_eq!(list_queried_nodes().await, [0]);
    replace_replies(&cluster, 0, None);
    assert!(matches!(list_queried_nodes().await[..], [0, 2 | 4]));
    assert!(matches!(list_queried_nodes().await[..], [2 | 4]));
}

#[tokio::test]
async fn returns_the_true_answer_whichever_byte_of_a_reply_is_altered() {
    let mut cluster = start_gateways();
    let transfers =
        [0, 1].map(|nonce| cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 50, nonce));
    cluster.finalize_block(&transfers, &[]);
    cluster.finalize_blocks(1);
    cluster.network.lock().disconnected_nodes.extend([2, 4]);
    let transaction_path = routes::format_transaction_path(&cluster.compute_id(&transfers[0]));
    for path in [
        routes::format_account_path(AccountId(2)),
        transaction_path,
        "/v1/shards/0/chunks/2".into(),
    ] {
        let path = format!("{path}?min_height=3");
        let expected: serde_json::Value = cluster.get_json(0, &path).await.unwrap();
        let mut refusal_count = 0;
        for index in 0..400 {
            let flip_bit = move |mut reply: Vec<u8>| {
                let byte_count = reply.len();
                reply[index % byte_count] ^= 1;
                Some(reply)
            };
            cluster.network.lock().reply_faults.insert(0, Arc::new(flip_bit));
            match cluster.get_json::<serde_json::Value>(OBSERVER, &path).await {
                Ok(actual) => assert_eq!(actual, expected, "path={path} index={index}"),
                Err(problem) => {
                    assert!(problem.retryable, "path={path} index={index} problem={problem}");
                    refusal_count += 1;
                }
            }
        }
        assert!(refusal_count > 300, "path={path} refusal_count={refusal_count}");
    }
    cluster.network.lock().disconnected_nodes.clear();
    let account: AccountResponse =
        cluster.get_json(OBSERVER, &routes::format_account_path(AccountId(2))).await.unwrap();
    assert_eq!(account.balances["USD"], Amount(999_900));
    let chunk: ChunkResponse = cluster.get_json(OBSERVER, "/v1/shards/0/chunks/2").await.unwrap();
    assert_eq!(chunk.transactions.len(), 2);
}

#[tokio::test]
async fn does_not_pass_on_a_rejection_from_a_replica() {
    let cluster = start_gateways();
    replace_replies_with_error(&cluster, &[0, 2, 4], ErrorCode::NonceUsed);
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 50, 0);
    let problem = cluster.submit_transaction(OBSERVER, &transfer, "").await.unwrap_err();
    assert_eq!(
        (problem.code, problem.disposition),
        (ErrorCode::ShardUnavailable, Disposition::Unknown)
    );
}

#[tokio::test]
async fn reports_an_unknown_outcome_if_a_refusal_follows_a_lost_reply() {
    let cluster = start_gateways();
    let acceptance = encode(&Ok::<_, Problem>(vec![0_u8]));
    let drop_acceptance = move |reply| (reply != acceptance).then_some(reply);
    cluster.network.lock().reply_faults.insert(0, Arc::new(drop_acceptance));
    replace_replies_with_error(&cluster, &[2, 4], ErrorCode::Overloaded);
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 50, 0);
    let problem = cluster.submit_transaction(OBSERVER, &transfer, "").await.unwrap_err();
    assert_eq!((problem.code, problem.disposition), (ErrorCode::Overloaded, Disposition::Unknown));
    assert!(cluster.network.lock().mempool.contains(&transfer));
}

#[tokio::test(start_paused = true)]
async fn answers_arbitrary_peer_queries_without_panicking() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    let mut cluster = start_gateways();
    cluster.finalize_block(&[cluster.ledger.sign_transfer(AccountId(2), AccountId(0), 50, 0)], &[]);
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..50_000 {
        let mut request = vec![1, random.random_range(0..10), 0];
        request.extend(
            (0..random.random_range(0..16))
                .map(|_| [0, 0, 0, 1, 1, 2, 3, 99][random.random_range(0..8)]),
        );
        let reply = cluster.nodes[0]
            .gateway
            .answer_peer_query(basalt_types::PeerId(1), request.clone().into())
            .await;
        let is_success = reply.starts_with(&encode(&Ok::<(), Problem>(())));
        assert!(
            is_success || decode::<Result<Height, Problem>>(&reply).is_ok(),
            "request={request:?}"
        );
    }
}

#[tokio::test]
async fn isolated_node_refuses_a_submission_without_routing_it() {
    let cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 50, 0);
    cluster.nodes[0].gateway.report_reachability(true, Default::default());
    let problem = cluster.submit_transaction(0, &transfer, "").await.unwrap_err();
    assert_eq!(
        (problem.code, problem.disposition, problem.retryable),
        (ErrorCode::NodeBehind, Disposition::NotAccepted, true)
    );
    let network = cluster.network.lock();
    assert!(network.queried_nodes.is_empty() && network.mempool.is_empty());
}

#[tokio::test]
async fn isolation_ends_the_wait_of_an_accepted_submission() {
    let cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 50, 0);
    let isolate_node = async {
        while cluster.network.lock().mempool.is_empty() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        cluster.nodes[0].gateway.report_reachability(true, Default::default());
    };
    let (result, ()) =
        tokio::join!(cluster.submit_transaction(0, &transfer, "wait=credit"), isolate_node);
    let problem = result.unwrap_err();
    assert_eq!(
        (problem.code, problem.disposition, problem.retryable),
        (ErrorCode::NodeBehind, Disposition::Unknown, true)
    );
}

#[tokio::test]
async fn submission_leaves_its_first_replica_before_the_timeout_of_other_queries() {
    let cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 50, 0);
    cluster.network.lock().reply_delays = [(0, Duration::from_millis(1500))].into();
    cluster.submit_transaction(OBSERVER, &transfer, "").await.unwrap();
    cluster.network.lock().queried_nodes.clear();
    cluster.submit_transaction(OBSERVER, &transfer, "").await.unwrap();
    assert_ne!(cluster.network.lock().queried_nodes[0], 0);
}

#[tokio::test]
async fn asks_a_replica_last_that_does_not_answer_probes() {
    let cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 50, 0);
    cluster.nodes[OBSERVER]
        .gateway
        .report_reachability(false, basalt_types::Bitmap::from_indexes(1, [0]));
    cluster.submit_transaction(OBSERVER, &transfer, "").await.unwrap();
    assert_ne!(cluster.network.lock().queried_nodes[0], 0);
}

#[tokio::test]
async fn retry_after_follows_the_backlog() {
    let cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 50, 0);
    for (block_count, expected_ms) in [(0, 1000), (8, 2000), (255, 4000)] {
        let error = AdmissionError::LongBacklog { shard: basalt_types::ShardId(0), block_count };
        cluster.network.lock().admission_result = Some(Err(error));
        let problem = cluster.submit_transaction(OBSERVER, &transfer, "").await.unwrap_err();
        assert_eq!(
            (problem.code, problem.retry_after_ms),
            (ErrorCode::Congested, Some(expected_ms))
        );
    }
}

#[tokio::test]
async fn asks_every_replica_of_a_congested_shard_only_once() {
    let cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 50, 0);
    // Each count includes one read of the sender's account.
    let cases = [
        (AdmissionError::Overloaded, ErrorCode::Congested, 4),
        (AdmissionError::Overloaded, ErrorCode::Congested, 2),
        (AdmissionError::Overloaded, ErrorCode::Congested, 2),
        (AdmissionError::Unavailable, ErrorCode::ShardUnavailable, 4),
    ];
    for (error, expected_code, expected_query_count) in cases {
        cluster.network.lock().admission_result = Some(Err(error));
        assert_eq!(
            get_error_code(cluster.submit_transaction(OBSERVER, &transfer, "").await),
            expected_code
        );
        assert_eq!(cluster.network.lock().queried_nodes.drain(..).count(), expected_query_count);
    }
}

#[tokio::test]
async fn reports_a_block_as_not_retained_only_if_every_validator_does() {
    const ARCHIVE: usize = 5;
    const BLOCK_QUERY_KIND: u8 = 5;
    let mut cluster = start_gateways();
    cluster.finalize_blocks(70);
    // The archive lacks two ranges, as after two syncs from checkpoints.
    for (index, node) in cluster.nodes.iter().enumerate() {
        let is_archived = |height| index == ARCHIVE && (5..=20).contains(&height);
        node.store.blocks().prune(|height| height.0 > 30 || is_archived(height.0)).unwrap();
    }
    let get_block = async |node, height: u64| {
        cluster.get_json::<BlockResponse>(node, &format!("/v1/blocks/{height}")).await
    };
    for node in [0, OBSERVER] {
        cluster.network.lock().query_log = Some(Vec::new());
        cluster.network.lock().disconnected_nodes.insert(ARCHIVE);
        for height in 1..=30 {
            assert_eq!(
                get_error_code(get_block(node, height).await),
                ErrorCode::HistoryUnavailable
            );
        }
        cluster.network.lock().disconnected_nodes.clear();
        for height in (1..=4).chain(21..=30) {
            assert_eq!(get_error_code(get_block(node, height).await), ErrorCode::NotRetained);
        }
        for height in 5..=20 {
            assert_eq!(get_block(node, height).await.unwrap().height, Height(height));
        }
        let mut network = cluster.network.lock();
        let queries =
            network.query_log.take().unwrap().into_iter().zip(network.queried_nodes.drain(..));
        let block_queries = queries.filter(|(query, _)| query[1] == BLOCK_QUERY_KIND);
        assert_eq!(block_queries.filter(|(_, queried)| *queried == 1).count(), 1);
    }
}

#[tokio::test]
async fn stalled_node_abandons_the_replicas_that_fail_its_probe() {
    let cluster = start_gateways();
    cluster.network.lock().is_stalled = true;
    let reply_lock = cluster.network.lock().reply_lock.clone();
    let suspension = reply_lock.write().await;
    let path = "/v1/accounts/BP95-1/statement?min_height=1&to_height=99";
    // The timeouts of the three replicas would add up to 24 s.
    let response = cluster.get_json::<StatementResponse>(OBSERVER, path);
    let response = tokio::time::timeout(Duration::from_secs(23), response).await.unwrap();
    assert_eq!(get_error_code(response), ErrorCode::ShardUnavailable);
    drop(suspension);
    cluster.get_json::<StatementResponse>(OBSERVER, path).await.unwrap();
}
