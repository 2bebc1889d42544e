//! Routed listings with slow or suspended replicas. The observer asks node 0 first.

use std::{collections::BTreeMap, time::Duration};

use basalt_api::{ChunkResponse, StatementResponse, routes};
use basalt_types::{AccountId, ProtocolVersion, ShardId};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::history::{get_statement, list_entries};
use crate::retention::{finalize_debits, prune_replicas};
use crate::{OBSERVER, start_gateways, start_gateways_at};

#[tokio::test]
async fn retry_of_a_canceled_request_goes_to_another_replica() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=2);
    cluster.network.lock().reply_delays = [(0, Duration::from_secs(7))].into();
    let read_chunk = cluster.get_json::<ChunkResponse>(OBSERVER, "/v1/shards/0/chunks/2");
    assert!(timeout(Duration::from_secs(5), read_chunk).await.is_err());
    cluster.network.lock().queried_nodes.clear();
    assert_eq!(list_entries(&cluster, OBSERVER, "").await.len(), 1);
    assert_ne!(cluster.network.lock().queried_nodes[0], 0);
}

#[tokio::test]
async fn scan_ends_early_if_its_chunks_arrive_slowly() {
    let mut cluster = start_gateways_at(ProtocolVersion::V4);
    finalize_debits(&mut cluster, 2..=100);
    cluster.network.lock().reply_delays =
        [0, 2, 4].map(|node| (node, Duration::from_secs(1))).into();
    let page = get_statement(&cluster, OBSERVER, "").await.unwrap();
    assert!((1..50).contains(&page.entries.len()), "entry_count={}", page.entries.len());
    let query = format!("cursor={}", page.next_cursor.unwrap());
    cluster.network.lock().reply_delays.clear();
    let next_page = get_statement(&cluster, OBSERVER, &query).await.unwrap();
    assert_eq!(next_page.entries[0].height, page.entries.last().unwrap().height.next());
}

#[tokio::test]
async fn scan_leaves_a_slow_replica() {
    let mut cluster = start_gateways_at(ProtocolVersion::V4);
    finalize_debits(&mut cluster, 2..=100);
    cluster.network.lock().reply_delays = [(0, Duration::from_secs(1))].into();
    assert_eq!(list_entries(&cluster, OBSERVER, "").await.len(), 99);
    let queried_nodes = cluster.network.lock().queried_nodes.clone();
    assert!(queried_nodes.iter().filter(|&&node| node == 0).count() < 50, "{queried_nodes:?}");
}

#[tokio::test]
async fn slow_replica_delays_no_listing_of_another_shard() {
    let mut cluster = start_gateways_at(ProtocolVersion::V4);
    finalize_debits(&mut cluster, 2..=20);
    cluster.finalize_block(&[cluster.ledger.sign_transfer(AccountId(3), AccountId(5), 1, 0)], &[]);
    cluster.network.lock().reply_delays = [(0, Duration::from_secs(3600))].into();
    let read_other_shard = async {
        while cluster.network.lock().queried_nodes.len() < 8 {
            sleep(Duration::from_millis(10)).await;
        }
        let path = routes::format_statement_path(AccountId(3));
        let page: StatementResponse = cluster.get_json(OBSERVER, &path).await.unwrap();
        assert_eq!(page.entries.len(), 1);
        cluster.network.lock().queried_nodes.iter().filter(|&&node| node == 0).count()
    };
    let slow_reads = join_all([(); 5].map(|()| get_statement(&cluster, OBSERVER, "")));
    tokio::select! {
        _ = slow_reads => panic!("the slow reads ended first"),
        query_count = read_other_shard => assert_eq!(query_count, 8),
    }
}

#[tokio::test]
async fn waits_only_once_for_suspended_replicas() {
    for (suspended_nodes, has_archive) in [(&[0, 2][..], false), (&[0], true)] {
        let mut cluster = start_gateways();
        let archive = cluster.add_node(None, &[ShardId(0)]);
        finalize_debits(&mut cluster, 2..=12);
        let query = "balances=true&from_height=2&to_height=4";
        let expected = get_statement(&cluster, 4, query).await.unwrap();
        if has_archive {
            cluster.network.lock().allowed_observers = vec![archive];
            prune_replicas(&cluster, 6);
        }
        cluster.network.lock().suspended_nodes.extend(suspended_nodes);
        assert_eq!(
            get_statement(&cluster, OBSERVER, query).await.unwrap().entries,
            expected.entries
        );
        cluster.network.lock().queried_nodes.clear();
        assert_eq!(
            get_statement(&cluster, OBSERVER, query).await.unwrap().entries,
            expected.entries
        );
        let queried_nodes = cluster.network.lock().queried_nodes.clone();
        assert!(
            !queried_nodes.iter().any(|node| suspended_nodes.contains(node)),
            "{queried_nodes:?}"
        );

        // A resumed replica is asked first again, once its penalty has ended.
        cluster.network.lock().suspended_nodes.clear();
        let wait_for_query = async {
            while !cluster.network.lock().queried_nodes.contains(&0) {
                get_statement(&cluster, OBSERVER, query).await.unwrap();
                sleep(Duration::from_millis(200)).await;
            }
        };
        timeout(Duration::from_secs(60), wait_for_query).await.unwrap();
    }
}

#[tokio::test]
async fn waits_for_the_only_replica_even_if_it_answers_every_ping_late() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=2);
    let delays = BTreeMap::from([(0, Duration::from_millis(2500))]);
    {
        let network = &mut *cluster.network.lock();
        (network.reply_delays, network.ping_delays) = (delays.clone(), delays);
        network.disconnected_nodes = [2, 4].into();
    }
    let read_chunk = async {
        let path = "/v1/shards/0/chunks/2";
        while let Err(problem) = cluster.get_json::<ChunkResponse>(OBSERVER, path).await {
            assert!(problem.retryable, "{problem:?}");
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(Duration::from_secs(120), read_chunk).await.unwrap();
}

#[tokio::test]
async fn reads_a_balance_over_links_whose_round_trip_exceeds_the_query_timeout() {
    let mut cluster = start_gateways_at(ProtocolVersion::V4);
    cluster.finalize_blocks(2);
    let delays = (0..cluster.nodes.len()).map(|node| (node, Duration::from_millis(2200)));
    cluster.network.lock().reply_delays = delays.clone().collect();
    cluster.network.lock().ping_delays = delays.collect();
    let path = basalt_api::routes::format_account_path(basalt_types::AccountId(0));
    let read_balance = async || {
        let url = cluster.format_url(OBSERVER, &format!("{path}?min_height=1"));
        cluster.client.get(url).send().await.unwrap().status()
    };
    // The first read starts the pings that measure the round trip.
    read_balance().await;
    assert_eq!(read_balance().await, 200);
}
