//! No peer's queries or lists take more than its share of a node.

use std::{sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem, routes};
use basalt_types::encoding::{decode, encode};
use basalt_types::{Height, PeerId, ShardId, ShardSummary};
use serde_json::Value;

use crate::history::ACCOUNT;
use crate::retention::finalize_debits;
use crate::{OBSERVER, get_error_code, start_gateways};

const QUERY_VERSION: u8 = 1;
const ACCOUNT_KIND: u8 = 2;
const PING_KIND: u8 = 13;
const RELAYED_KIND: u8 = 15;

#[tokio::test]
async fn unanswered_relayed_queries_leave_routed_reads_their_permits() {
    let mut cluster = start_gateways();
    let silent_observer = cluster.add_node(None, &[]);
    cluster.network.lock().allowed_observers = vec![OBSERVER, silent_observer];
    cluster.network.lock().suspended_nodes.insert(silent_observer);
    let target = PeerId(silent_observer as u16);
    let query = encode(&(QUERY_VERSION, RELAYED_KIND, target, QUERY_VERSION, PING_KIND));
    for _ in 0..2100 {
        let (gateway, query) = (cluster.nodes[1].gateway.clone(), query.clone().into());
        tokio::spawn(
            async move { gateway.answer_peer_query(PeerId(OBSERVER as u16), query).await },
        );
    }
    tokio::time::sleep(Duration::from_millis(100)).await;
    let path = routes::format_account_path(ACCOUNT);
    assert_eq!(cluster.get_json::<Value>(1, &path).await.map(drop), Ok(()));
    let ping = encode(&(QUERY_VERSION, PING_KIND)).into();
    let reply = cluster.nodes[1].gateway.answer_peer_query(PeerId(0), ping).await;
    assert_eq!(decode::<Result<(), Problem>>(&reply), Ok(Ok(())));
}

#[tokio::test]
async fn invented_observers_cost_a_search_only_a_few_seconds() {
    for (observer_count, delay) in [(1000, Duration::from_millis(400)), (30_000, Duration::ZERO)] {
        let mut cluster = start_gateways();
        cluster.finalize_blocks(40);
        let entries = Vec::from_iter((100..100 + observer_count).map(|id| (PeerId(id), true)));
        let (empty_list, false_list) =
            (encode(&Ok::<_, Problem>(&entries[..0])), encode(&Ok::<_, Problem>(entries)));
        let alter_reply = move |reply: Vec<u8>| {
            Some(match decode::<Result<(), Problem>>(&reply) {
                _ if reply == empty_list => false_list.clone(),
                Ok(Err(Problem { code: ErrorCode::HistoryUnavailable, .. })) => {
                    encode(&Err::<(), _>(Problem::new(ErrorCode::NotRetained, "")))
                }
                _ => reply,
            })
        };
        let alter_reply = Arc::new(alter_reply);
        for node in 0..OBSERVER {
            cluster.nodes[node].store.blocks().prune(|height| height.0 > 4).unwrap();
            cluster.network.lock().reply_faults.insert(node, alter_reply.clone());
            cluster.network.lock().reply_delays.insert(node, delay);
        }
        cluster.nodes[OBSERVER].store.blocks().prune(|height| height.0 > 4).unwrap();
        for path in
            [routes::format_snapshot_part_path(ShardId(0), Height(3), 0), "/v1/blocks/2".into()]
        {
            let started_at = tokio::time::Instant::now();
            let code = get_error_code(cluster.get_json::<Value>(OBSERVER, &path).await);
            assert_eq!(code, ErrorCode::HistoryUnavailable, "{observer_count} observers, {path}");
            // The clock is virtual.
            assert!(
                started_at.elapsed() < Duration::from_secs(20),
                "{observer_count} observers, {path}"
            );
        }
    }
}

#[tokio::test]
async fn replays_no_state_for_an_invented_summary() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=4);
    let summary = cluster.history[1].chunks[0].0.header.compute_summary();
    let invented = ShardSummary { account_count: summary.account_count - 1, ..summary };
    for (summary, is_answered) in [(invented, false), (summary, true)] {
        let query = encode(&(QUERY_VERSION, ACCOUNT_KIND, ShardId(0), ACCOUNT, summary, false));
        let reply = cluster.nodes[0].gateway.answer_peer_query(PeerId(1), query.into()).await;
        assert_eq!(decode::<Result<(), Problem>>(&reply).is_err(), is_answered);
    }
}
