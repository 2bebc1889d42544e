//! Listings and look-ups whose size or cost grows with the chain.

use basalt_api::limits::{MAX_LISTED_CHECKPOINTS, MAX_LISTED_SNAPSHOTS};
use basalt_api::{
    AccountHistoryProof, CheckpointListResponse, SnapshotListResponse, TransactionState, routes,
};
use basalt_gateway::MAX_PEER_MESSAGE_BYTES;
use basalt_runtime::testing::{TestConfig, derive_account_key};
use basalt_types::{
    AccountId, Amount, CurrencyId, Height, Operation, ShardId,
    encoding::{decode, encode},
};

use crate::history::{ACCOUNT, get_statement};
use crate::payments::{create_key, look_up_payments, sign_payment};
use crate::{Cluster, OBSERVER, start_gateways};

#[tokio::test]
async fn routes_a_statement_whose_credit_details_exceed_one_message() {
    const CHUNK_TRANSFERS: u64 = 22_000;
    let config = TestConfig { shard_count: 4, replicas_per_shard: 2, ..TestConfig::default() };
    let mut cluster = Cluster::start(&config);
    let (currency, reference) = (CurrencyId(0), "r".repeat(64).parse().unwrap());
    let operation = Operation::Transfer { to: ACCOUNT, currency, amount: Amount(1), reference };
    // The credits of twelve chunks pile up, because each block omits the recipient's shard.
    for first_nonce in (0..4).map(|index| index * CHUNK_TRANSFERS) {
        let nonces = first_nonce..first_nonce + CHUNK_TRANSFERS;
        let transfers = [0, 1, 3].into_iter().flat_map(|from| {
            let (ledger, operation) = (&cluster.ledger, &operation);
            nonces
                .clone()
                .map(move |nonce| ledger.sign_operation(AccountId(from), nonce, operation.clone()))
        });
        cluster.finalize_block(&Vec::from_iter(transfers), &[ShardId(2)]);
    }
    cluster.finalize_blocks(1);
    let details_bytes = encode(&cluster.history[4].chunks[2].1).len();
    assert!(details_bytes > MAX_PEER_MESSAGE_BYTES, "details_bytes={details_bytes}");
    for query in ["limit=1000", "limit=1000&order=descending"] {
        let expected = get_statement(&cluster, 2, query).await.unwrap();
        assert!(expected.entries.len() == 1000 && expected.next_cursor.is_some());
        assert_eq!(get_statement(&cluster, 0, query).await.unwrap(), expected);
    }
}

/// With one currency, openings add the most to a body beyond its witness.
#[tokio::test]
async fn routes_the_largest_chunk_and_its_largest_record() {
    let config = TestConfig { shard_count: 4, replicas_per_shard: 2, ..TestConfig::default() };
    let (mut cluster, shard) = (Cluster::start(&config), ShardId(2));
    let registrar = cluster.spec().get_registrar_account(shard);
    let opening =
        Operation::OpenAccount { public_key: derive_account_key(ACCOUNT).get_public_key() };
    let sign_opening = |nonce| cluster.ledger.sign_operation(registrar, nonce, opening.clone());
    let openings = Vec::from_iter((0..84_000).map(sign_opening));
    cluster.finalize_block(&openings, &[]);
    let chunk = &cluster.history[0].chunks[2].0;
    let (chunk_bytes, opening_count) = (encode(chunk), chunk.body.transactions.len());
    let max_witness_bytes = config.parameters.max_witness_bytes as usize;
    assert!(opening_count < openings.len() && chunk_bytes.len() > max_witness_bytes);
    // Leaf indexes of a large shard add up to three bytes to each outcome.
    assert!(
        chunk_bytes.len() + 3 * opening_count < MAX_PEER_MESSAGE_BYTES,
        "{}",
        chunk_bytes.len()
    );
    let fetch_bytes = async |path: String| {
        let request = cluster.client.get(cluster.format_url(0, &path));
        let response = request.header("accept", routes::BINARY_MEDIA_TYPE).send().await.unwrap();
        response.error_for_status().unwrap().bytes().await.unwrap()
    };
    assert!(fetch_bytes(routes::format_chunk_path(shard, Height(1))).await == chunk_bytes);
    let path = routes::format_account_history_path(registrar);
    let proof: AccountHistoryProof = decode(&fetch_bytes(path).await).unwrap();
    assert_eq!(proof.records[0].evidence.transactions.len(), opening_count);
}

#[tokio::test]
async fn reads_each_block_of_a_stall_once_for_a_look_up_of_many_payments() {
    const PAYMENT_COUNT: usize = 150;
    let config = TestConfig { shard_count: 3, replicas_per_shard: 2, ..TestConfig::default() };
    let mut cluster = Cluster::start(&config);
    cluster.finalize_blocks(1);
    let keys = Vec::from_iter((0..PAYMENT_COUNT as u16).map(|number| create_key(6, number)));
    for &key in &keys {
        cluster.finalize_block(&[sign_payment(&cluster, key, 1)], &[ShardId(1)]);
    }
    cluster.finalize_blocks(40);
    // This node has no blocks, so that each read is a query.
    let observer = cluster.add_node(None, &[]);
    let states = look_up_payments(&cluster, observer, &keys).await.unwrap();
    assert_eq!(states, [TransactionState::Credited; PAYMENT_COUNT]);
    let query_count = cluster.network.lock().queried_nodes.len();
    assert!(query_count < 4 * PAYMENT_COUNT, "query_count={query_count}");
}

#[tokio::test]
async fn pages_the_lists_of_snapshots_and_checkpoints() {
    let cluster = start_gateways();
    let (store, state) = (&cluster.nodes[0].store, &cluster.ledger.states[0]);
    let last_height = MAX_LISTED_CHECKPOINTS as u64 + 2;
    (1..=last_height).for_each(|height| store.checkpoints().put(Height(height), &vec![]).unwrap());
    let list: CheckpointListResponse = cluster.get_json(0, routes::CHECKPOINTS).await.unwrap();
    assert_eq!((list.heights.len() as u64, list.next_to_height), (last_height, None));
    let path = format!("{}?to_height={}", routes::CHECKPOINTS, u64::MAX);
    let page: CheckpointListResponse = cluster.get_json(0, &path).await.unwrap();
    assert!(page.heights.into_iter().eq((3..=last_height).map(Height)));
    assert_eq!(page.next_to_height, Some(Height(2)));
    let path = format!("{}?to_height=2", routes::CHECKPOINTS);
    let page: CheckpointListResponse = cluster.get_json(0, &path).await.unwrap();
    assert_eq!((page.heights, page.next_to_height), (vec![Height(1), Height(2)], None));

    let (mut ledger, snapshots) =
        (cluster.ledger.clone(), store.get_shard(ShardId(0)).unwrap().snapshots());
    snapshots.write(&state.freeze()).unwrap();
    for _ in 0..MAX_LISTED_SNAPSHOTS {
        ledger.include_chunks(&ledger.build_all_chunks(&[]));
        snapshots.write(&ledger.states[0].freeze()).unwrap();
    }
    let path = routes::format_snapshots_path(ShardId(0));
    for (node, prefix) in [(OBSERVER, ""), (0, routes::LOCAL_PREFIX)] {
        let page: SnapshotListResponse = cluster
            .get_json(node, &format!("{prefix}{path}?to_height={}", u64::MAX))
            .await
            .unwrap();
        assert_eq!(
            (page.snapshots.len(), page.next_to_height),
            (MAX_LISTED_SNAPSHOTS, Some(Height(1)))
        );
        let path = format!("{prefix}{path}?to_height=1");
        let page: SnapshotListResponse = cluster.get_json(node, &path).await.unwrap();
        assert!(page.snapshots.iter().map(|snapshot| snapshot.height.0).eq([0, 1]));
        assert_eq!(page.next_to_height, None);
    }
}
