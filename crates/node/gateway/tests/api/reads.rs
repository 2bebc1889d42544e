//! Accounts, blocks and the rule that heights never decrease.

use basalt_api::{
    AccountResponse, BlockRangeResponse, BlockResponse, ChunkResponse, ErrorCode, HeadResponse,
    ShardListResponse, SnapshotListResponse, routes,
};
use basalt_runtime::verify_snapshot_part;
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, Amount, Height, ShardId};
use basalt_verify::{ProofError, ProofVerifier};

use crate::{OBSERVER, get_error_code, send_request, start_gateways};

#[tokio::test]
async fn proves_an_account_at_every_retained_height() {
    let mut cluster = start_gateways();
    let mut expected_balances = vec![cluster.ledger.get_balance(AccountId(2))];
    for nonce in 0..45 {
        let omitted_shards =
            [[ShardId(0)].as_slice(), &[ShardId(0), ShardId(1)], &[], &[]][nonce as usize % 4];
        cluster.finalize_block(
            &[cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 7, nonce)],
            omitted_shards,
        );
        expected_balances.push(cluster.ledger.get_balance(AccountId(2)));
    }
    let verifier = ProofVerifier::new(cluster.spec().clone());
    for (height, node) in
        (1..=46).map(|height| (height, 2)).chain((1..=46).rev().map(|height| (height, OBSERVER)))
    {
        let path =
            format!("{}?height={height}&proof=true", routes::format_account_path(AccountId(2)));
        let mut account: AccountResponse = cluster.get_json(node, &path).await.unwrap();
        assert_eq!(
            (account.height, account.balances["USD"]),
            (Height(height), expected_balances[height as usize - 1])
        );
        assert_eq!(verifier.verify_account(AccountId(2), &account), Ok(()));
        assert_eq!(
            verifier.verify_account(AccountId(4), &account),
            Err(ProofError::Path { root_name: "state_root" })
        );
        account.balances.insert("USD".into(), Amount(1));
        assert_eq!(
            verifier.verify_account(AccountId(2), &account),
            Err(ProofError::Mismatch { field: "account" })
        );
    }
}

#[tokio::test]
async fn proves_that_an_account_is_unopened() {
    let cluster = start_gateways();
    let path = format!("{}?proof=true", routes::format_account_path(AccountId(32)));
    let problem = cluster.get_json::<AccountResponse>(OBSERVER, &path).await.unwrap_err();
    assert_eq!(problem.code, ErrorCode::AccountNotFound);
    let verifier = ProofVerifier::new(cluster.spec().clone());
    assert_eq!(verifier.verify_unopened_account(AccountId(32), &problem), Ok(()));
    assert_eq!(
        verifier.verify_unopened_account(AccountId(30), &problem),
        Err(ProofError::Mismatch { field: "account" })
    );
}

#[tokio::test]
async fn lagging_node_answers_only_for_a_min_height_that_it_has_reached() {
    let mut cluster = start_gateways();
    cluster.nodes[0].is_paused = true;
    cluster.finalize_blocks(1);
    let id = cluster.compute_id(&cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 7, 0));
    let paths = [
        format!("{}?", routes::format_account_path(AccountId(2))),
        format!("{}?", routes::format_statement_path(AccountId(2))),
        format!("{}?", routes::format_transaction_path(&id)),
        "/v1/head?timeout_ms=10&".into(),
        "/v1/blocks?".into(),
        "/v1/shards?".into(),
    ];
    let checks = paths.iter().map(async |path| {
        let get_height = async |query| {
            let response =
                cluster.get_json::<serde_json::Value>(0, &format!("{path}{query}")).await;
            response.map(|response| response["height"].as_u64()).map_err(|problem| problem.code)
        };
        let results =
            tokio::join!(get_height("min_height=1"), get_height("min_height=2"), get_height(""));
        assert_eq!(
            results,
            (Ok(Some(1)), Err(ErrorCode::NodeBehind), Err(ErrorCode::NodeBehind)),
            "path={path}"
        );
    });
    futures::future::join_all(checks).await;
}

#[tokio::test]
async fn refuses_a_read_without_min_height_if_the_barrier_fails() {
    let cluster = start_gateways();
    cluster.network.lock().barrier_height = None;
    assert_eq!(
        get_error_code(cluster.get_json::<HeadResponse>(0, routes::HEAD).await),
        ErrorCode::NodeBehind
    );
}

#[tokio::test]
async fn long_poll_returns_the_next_head() {
    let mut cluster = start_gateways();
    let request =
        cluster.client.get(cluster.format_url(0, "/v1/head?min_height=2&timeout_ms=30000"));
    let poll = tokio::spawn(send_request::<HeadResponse>(request));
    assert_eq!(cluster.get_json::<HeadResponse>(0, routes::HEAD).await.unwrap().height, Height(1));
    assert!(!poll.is_finished());
    cluster.finalize_blocks(1);
    let head = poll.await.unwrap().unwrap();
    assert_eq!(
        (head.height, ProofVerifier::new(cluster.spec().clone()).verify_head(&head)),
        (Height(2), Ok(()))
    );
}

#[tokio::test]
async fn describes_included_and_omitted_chunks() {
    let mut cluster = start_gateways();
    cluster.finalize_block(
        &[cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 7, 0)],
        &[ShardId(1)],
    );
    let shards: ShardListResponse = cluster.get_json(OBSERVER, routes::SHARDS).await.unwrap();
    assert_eq!(
        (shards.shards[1].inbox_credit_count, shards.shards[1].last_chunk_height),
        (1, Height(1))
    );
    cluster.finalize_blocks(1);
    // This node has no block below height 3, so it fetches them from peers.
    let node = cluster.add_node(None, &[]);

    let block: BlockResponse = cluster.get_json(node, "/v1/blocks/2").await.unwrap();
    let included = &block.chunks[0];
    let (members, seat_counts): (Vec<_>, Vec<u16>) = included.seats.iter().copied().unzip();
    assert_eq!((block.seed, block.seed_bias_level), (Some(block.parent_hash), 0));
    assert_eq!((seat_counts.iter().sum(), included.quorum), (included.seat_count, 3));
    assert_eq!(included.signers, members[..members.len().min(3)]);
    assert_eq!((block.omitted_shards, block.chunks[0].transaction_count), (vec![ShardId(1)], 1));
    let range: BlockRangeResponse = cluster.get_json(node, "/v1/blocks?limit=2").await.unwrap();
    let counts = range.blocks.into_iter().map(|block| (block.height.0, block.transaction_counts));
    assert_eq!(Vec::from_iter(counts), [(2, vec![Some(1), None]), (3, vec![Some(0), Some(0)])]);
    let chunk: ChunkResponse = cluster.get_json(node, "/v1/shards/1/chunks/3").await.unwrap();
    let batch = &chunk.applied_batches[0];
    assert_eq!(
        (batch.debit_height.unwrap(), batch.credits[0].account, batch.credits[0].amount),
        (Height(2), AccountId(3), Amount(7))
    );
    assert_eq!(
        get_error_code(cluster.get_json::<ChunkResponse>(node, "/v1/shards/1/chunks/2").await),
        ErrorCode::ChunkOmitted
    );
}

#[tokio::test]
async fn serves_binary_blocks_chunks_snapshots_and_checkpoints() {
    let cluster = start_gateways();
    let get_bytes = async |path| {
        let request = cluster
            .client
            .get(cluster.format_url(OBSERVER, path))
            .header("accept", routes::BINARY_MEDIA_TYPE);
        request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap()
    };
    assert_eq!(get_bytes("/v1/blocks/1").await, encode(&cluster.history[0].block));
    assert_eq!(get_bytes("/v1/shards/1/chunks/1").await, encode(&cluster.history[0].chunks[1].0));
    let list: SnapshotListResponse =
        cluster.get_json(OBSERVER, "/v1/shards/1/snapshots").await.unwrap();
    let part = get_bytes("/v1/shards/1/snapshots/0/parts/0").await;
    assert!(verify_snapshot_part(&list.snapshots[0].to_summary(), 0, &part).is_ok());
    cluster.nodes[OBSERVER].store.checkpoints().put(Height(1), &vec![1, 2]).unwrap();
    assert_eq!(get_bytes("/v1/checkpoints/1").await, vec![1, 2]);
}

#[tokio::test]
async fn reads_past_balances_in_any_order_of_heights() {
    let mut cluster = start_gateways();
    for nonce in 0..49 {
        let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(4), 1, nonce);
        cluster.finalize_block(&[transfer], &[]);
        if nonce == 38 {
            let snapshots = cluster.nodes[0].store.get_shard(ShardId(0)).unwrap().snapshots();
            snapshots.write(&cluster.ledger.states[0].freeze()).unwrap();
        }
    }
    let path = routes::format_account_path(AccountId(2));
    for height in (1..=50).rev().chain(1..=50).chain((0..50).map(|index| 1 + index * 37 % 50)) {
        let account: AccountResponse =
            cluster.get_json(0, &format!("{path}?height={height}")).await.unwrap();
        assert_eq!(
            (account.height, account.balances["USD"]),
            (Height(height), Amount(1_000_001 - height))
        );
    }
    assert!(cluster.network.lock().queried_nodes.is_empty());
}

#[tokio::test]
async fn lists_the_currencies_only_at_the_height_that_the_client_may_have_seen() {
    let mut cluster = start_gateways();
    cluster.nodes[0].is_paused = true;
    cluster.finalize_blocks(1);
    for query in ["min_height=2", ""] {
        let path = format!("{}?{query}", routes::CURRENCIES);
        let list_currencies =
            |node| cluster.get_json::<basalt_api::CurrencyListResponse>(node, &path);
        assert_eq!(get_error_code(list_currencies(0).await), ErrorCode::NodeBehind);
        assert_eq!(list_currencies(2).await.unwrap().height, Height(2));
    }
}

#[tokio::test]
async fn proves_the_leaves_of_many_accounts_despite_a_replica_that_omits_one() {
    let cluster = crate::start_gateways();
    let (shard, unopened) = (basalt_types::ShardId(0), AccountId(1 << 20));
    let ids = [AccountId(4), unopened, AccountId(2)];
    let request_leaves = async |accounts: &[AccountId]| {
        let request = basalt_api::AccountLeavesRequest { accounts: accounts.to_vec() };
        let url = cluster.format_url(OBSERVER, routes::ACCOUNT_LEAVES);
        cluster.client.post(url).json(&request).send().await.unwrap()
    };
    let omit_leaf = |reply: Vec<u8>| {
        type Reply = Result<(Height, Vec<basalt_runtime::AccountProof>), basalt_api::Problem>;
        let (height, mut leaves) = decode::<Reply>(&reply).ok()?.ok()?;
        leaves.pop();
        Some(encode(&Reply::Ok((height, leaves))))
    };
    cluster.network.lock().reply_faults.insert(0, std::sync::Arc::new(omit_leaf));
    let body = request_leaves(&ids).await.bytes().await.unwrap();
    let mut proof: basalt_api::AccountLeavesProof = decode(&body).unwrap();
    assert_eq!(cluster.network.lock().queried_nodes[0], 0);
    let verifier = basalt_verify::ProofVerifier::new(cluster.spec().clone());
    let expected = [ids[0], ids[2]].map(|id| (id, cluster.ledger.get_account(id)));
    assert_eq!(verifier.verify_leaves(shard, &ids, &proof).unwrap(), expected);
    proof.leaves.swap(0, 1);
    assert!(verifier.verify_leaves(shard, &ids, &proof).is_err());
    proof.leaves.remove(0);
    assert!(verifier.verify_leaves(shard, &ids, &proof).is_err());
    for (accounts, expected) in
        [(&[][..], 400), (&[AccountId(2), AccountId(3)], 400), (&[AccountId(2); 1025], 413)]
    {
        assert_eq!(request_leaves(accounts).await.status(), expected);
    }
}

#[tokio::test]
async fn refuses_leaves_of_over_one_mebibyte_only_with_their_proof() {
    let (mut cluster, holder) = (crate::payments::start_gateways(), AccountId(2));
    let holds = Vec::from_iter((0..32).map(|number| {
        let hold = basalt_runtime::testing::build_hold(&[(holder.0, 3, 0, 1)], holder, 60_000);
        let id = crate::payments::create_key(holder.0, number).payment_id;
        cluster.ledger.sign_payment(holder, id, hold.into())
    }));
    cluster.finalize_block(&holds, &[]);
    let max_count = (1 << 20) / encode(cluster.ledger.get_account(holder)).len();
    let request_leaves = async |node, account_count| {
        let accounts = [vec![AccountId(1 << 20)], vec![holder; account_count]].concat();
        let request = cluster.client.post(cluster.format_url(node, routes::ACCOUNT_LEAVES));
        let request = request.json(&basalt_api::AccountLeavesRequest { accounts });
        request.send().await.unwrap().status()
    };
    for node in [0, OBSERVER] {
        assert_eq!(request_leaves(node, max_count).await, 200);
        assert_eq!(request_leaves(node, max_count + 1).await, 413);
        assert_eq!(request_leaves(node, 1023).await, 413);
    }
    let repeat_leaf = move |reply: Vec<u8>| {
        type Reply = Result<(Height, Vec<basalt_runtime::AccountProof>), basalt_api::Problem>;
        let (height, leaves) = decode::<Reply>(&reply).ok()?.ok()?;
        Some(encode(&Reply::Ok((height, vec![leaves[0].clone(); max_count + 1]))))
    };
    cluster.network.lock().reply_faults.insert(0, std::sync::Arc::new(repeat_leaf));
    cluster.network.lock().queried_nodes.clear();
    assert_eq!(request_leaves(OBSERVER, 1).await, 200);
    assert_eq!(cluster.network.lock().queried_nodes[0], 0);
}
