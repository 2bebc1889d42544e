//! Every answer about a credit follows the root that its block chose.

use std::sync::Arc;

use basalt_api::Direction::{Credit, Debit};
use basalt_api::{AccountResponse, EventKind, routes};
use basalt_runtime::VerifiedTransaction;
use basalt_runtime::testing::{OPENING_BALANCE, TestConfig};
use basalt_types::{AccountId, Height, ProtocolVersion, ShardId};
use basalt_verify::ProofVerifier;

use crate::Cluster;
use crate::history::{ACCOUNT, list_entries, read_events, request_events};

/// Nodes 2 and 5 store the shard of [`ACCOUNT`], and node 6 stores no shard.
const NODE_COUNT: usize = 7;
const DESTINATION: ShardId = ShardId(2);

fn start_gateways() -> Cluster {
    let config = TestConfig { shard_count: 3, replicas_per_shard: 2, ..TestConfig::default() };
    let mut cluster =
        Cluster::start_with_genesis(&config, |genesis| genesis.version = ProtocolVersion::V4);
    cluster.ledger.has_same_block_credits = true;
    cluster.add_node(None, &[]);
    cluster
}

/// Finalizes a block in which [`ACCOUNT`] sends 1, and shards 0 and 1 send it 100 and 10. Returns
/// the transfer of 100.
fn finalize_transfers(cluster: &mut Cluster, omitted: &[ShardId]) -> Arc<VerifiedTransaction> {
    let nonce = cluster.history.len() as u64;
    let transfers = [(3, 2, 100), (4, 2, 10), (2, 3, 1)].map(|(from, to, amount)| {
        cluster.ledger.sign_transfer(AccountId(from), AccountId(to), amount, nonce)
    });
    cluster.finalize_block(&transfers, omitted);
    transfers[0].clone()
}

async fn assert_credit_height(
    cluster: &Cluster,
    transfer: &VerifiedTransaction,
    expected: Option<u64>,
) {
    let verifier = ProofVerifier::new(cluster.spec().clone());
    for node in 0..NODE_COUNT {
        let response =
            cluster.get_transaction(node, transfer, "proof=true&min_height=1").await.unwrap();
        assert_eq!(response.status.credit_height, expected.map(Height), "node={node}");
        assert_eq!(verifier.verify_transaction(&response.id, &response), Ok(()));
    }
}

#[tokio::test]
async fn statuses_balances_and_listings_agree_on_kept_and_delayed_credits() {
    let mut cluster = start_gateways();
    let mut transfers = Vec::new();
    // The destination falls back at height 2, and is omitted at height 4.
    for (omitted, expected) in [
        (None, Some(1)),
        (Some(ShardId(1)), None),
        (None, Some(3)),
        (Some(DESTINATION), None),
        (None, Some(5)),
    ] {
        let transfer = finalize_transfers(&mut cluster, omitted.as_slice());
        assert_credit_height(&cluster, &transfer, expected).await;
        transfers.push(transfer);
    }
    for (transfer, expected) in transfers.iter().zip([1, 3, 3, 5, 5]) {
        assert_credit_height(&cluster, transfer, Some(expected)).await;
    }

    // For each height, the entries with their balances minus the opening balance.
    let expected: [&[_]; 5] = [
        &[(Debit, -1), (Credit, 99), (Credit, 109)],
        &[(Debit, 108)],
        &[(Credit, 208), (Debit, 207), (Credit, 307), (Credit, 317)],
        &[],
        &[(Credit, 417), (Credit, 427), (Debit, 426), (Credit, 526), (Credit, 536)],
    ];
    let verifier = ProofVerifier::new(cluster.spec().clone());
    for node in 0..NODE_COUNT {
        let entries = list_entries(&cluster, node, "limit=2").await;
        for (height, expected_rows) in (1..).map(Height).zip(expected) {
            let rows = entries
                .iter()
                .filter(|entry| entry.height == height)
                .map(|entry| (entry.direction, entry.balance.0 as i64 - OPENING_BALANCE.0 as i64));
            assert_eq!(Vec::from_iter(rows), expected_rows, "height={height}");
            let path =
                format!("{}?proof=true&height={height}", routes::format_account_path(ACCOUNT));
            let account: AccountResponse = cluster.get_json(node, &path).await.unwrap();
            assert_eq!(verifier.verify_account(ACCOUNT, &account), Ok(()));
            let last_entry = entries.iter().rfind(|entry| entry.height <= height).unwrap();
            assert_eq!(account.balances["USD"], last_entry.balance, "height={height}");
        }
        let reversed = list_entries(&cluster, node, "limit=2&order=descending").await;
        assert!(reversed.iter().rev().eq(&entries));
        for filter in [format!("account={ACCOUNT}"), format!("shard={DESTINATION}")] {
            let request = request_events(&cluster, node, &format!("{filter}&from_height=1"));
            let events = read_events(request, 5).await.unwrap();
            let events = events
                .iter()
                .map(|event| (event.cursor, event.id, event.kind == EventKind::Credit));
            assert!(events.eq(entries.iter().map(|entry| (
                entry.cursor,
                entry.id,
                entry.direction == Credit
            ))));
        }
    }
}

#[tokio::test]
async fn lists_the_same_entries_after_a_snapshot_sync_and_after_pruning() {
    let mut cluster = start_gateways();
    finalize_transfers(&mut cluster, &[]);
    finalize_transfers(&mut cluster, &[ShardId(1)]);
    let synced_node = cluster.add_node(None, &[DESTINATION]);
    finalize_transfers(&mut cluster, &[]);
    let expected = list_entries(&cluster, 2, "").await.split_off(4);
    assert_eq!(expected.len(), 4);
    for node in [2, 5] {
        let chunks = cluster.nodes[node].store.get_shard(DESTINATION).unwrap().chunks();
        chunks.prune(|height| height.0 > 2).unwrap();
    }
    for node in [2, synced_node] {
        assert_eq!(list_entries(&cluster, node, "from_height=3").await, expected);
    }
}
