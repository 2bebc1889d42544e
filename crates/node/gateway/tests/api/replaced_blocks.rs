//! Nodes that have halted on a conflict, or whose restored blocks are unconfirmed.

use basalt_api::{ErrorCode, routes};
use basalt_types::{AccountId, Height, ShardId};
use serde_json::Value;

use crate::{OBSERVER, get_error_code, history::request_events, start_gateways};

#[tokio::test]
async fn serves_only_diagnostics_to_clients() {
    let cluster = start_gateways();
    let ledger_paths = [
        format!("{}?min_height=1", routes::HEAD),
        format!("{}?min_height=1", routes::format_account_path(AccountId(2))),
        format!("{}?min_height=1", routes::format_statement_path(AccountId(2))),
        routes::format_block_path(Height(1)),
        routes::format_snapshots_path(ShardId(0)),
        routes::EPOCHS.to_owned(),
    ];
    cluster.network.lock().nodes_with_replaced_blocks.insert(0);
    for path in &ledger_paths {
        let result = cluster.get_json::<Value>(0, path).await;
        assert_eq!(get_error_code(result), ErrorCode::NodeBehind, "{path}");
    }
    let local_epochs = format!("{}{}", routes::LOCAL_PREFIX, routes::EPOCHS);
    for path in [routes::NODE_STATUS, routes::METRICS, routes::GENESIS, &local_epochs] {
        let response = cluster.client.get(cluster.format_url(0, path)).send().await.unwrap();
        assert!(response.status().is_success(), "{path}");
    }
    cluster.network.lock().nodes_with_replaced_blocks.clear();
    for path in &ledger_paths {
        cluster.get_json::<Value>(0, path).await.unwrap();
    }
}

#[tokio::test]
async fn refuses_the_queries_of_peers() {
    let cluster = start_gateways();
    let path = format!("{}?min_height=1", routes::format_account_path(AccountId(2)));
    cluster.network.lock().nodes_with_replaced_blocks.extend([0, 2, 4]);
    let result = cluster.get_json::<Value>(OBSERVER, &path).await;
    assert_eq!(get_error_code(result), ErrorCode::NodeBehind);
    cluster.network.lock().nodes_with_replaced_blocks.remove(&4);
    cluster.get_json::<Value>(OBSERVER, &path).await.unwrap();
}

#[tokio::test]
async fn ends_an_open_event_stream() {
    let mut cluster = start_gateways();
    let mut response = request_events(&cluster, 0, "shard=0&from_height=2").send().await.unwrap();
    cluster.network.lock().nodes_with_replaced_blocks.insert(0);
    cluster.finalize_blocks(1);
    let mut text = String::new();
    while let Some(bytes) = response.chunk().await.unwrap() {
        text += str::from_utf8(&bytes).unwrap();
        assert!(!text.contains(r#""height":2"#), "{text}");
    }
    assert!(text.contains("event: problem") && text.contains("node_behind"), "{text}");
}
