//! Balances, listings and their proofs under the credit overlay, compared with a model of the chain.

use std::{collections::BTreeMap, sync::Arc};

use basalt_api::{
    AccountHistoryProof, AccountHistoryQuery, AccountResponse, BatchDetails, BatchTransfer,
    Direction, ErrorCode, LockQuery, Problem, ShardHistoryQuery, StatementOrder, StatementResponse,
    TransactionState, routes,
};
use basalt_runtime::testing::{OPENING_BALANCE, TestConfig};
use basalt_types::encoding::{decode, encode};
use basalt_types::{
    AccountId, Amount, Height, Operation, Outcome, ProtocolVersion, SecretKey, ShardId,
    TransactionId,
};
use basalt_verify::ProofVerifier;
use borsh::BorshDeserialize;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::false_listings::Records;
use crate::history::{ACCOUNT, get_statement, read_events, request_events};
use crate::pruned_blocks::prune_blocks;
use crate::retention::{finalize_debits, get_gap, prune_replicas};
use crate::{Cluster, OBSERVER, get_error_code, send_request, start_gateways};

const SHARD_COUNT: u16 = 3;
const ACCOUNTS_PER_SHARD: u64 = 140;
/// The accounts whose histories are compared. The last one's credits end a divided batch.
pub const ACCOUNTS: [AccountId; 3] = [AccountId(3), AccountId(4), AccountId(3 * 139)];

/// The height, the transaction and the change of a balance.
pub type Change = (Height, TransactionId, i64);

pub async fn get_binary<T: BorshDeserialize>(
    cluster: &Cluster,
    node: usize,
    path: &str,
) -> Result<T, Problem> {
    let suffix = if path.contains("min_height") { "" } else { "&min_height=1" };
    let url = cluster.format_url(node, &format!("{path}{suffix}"));
    let response = cluster.client.get(url).send().await.unwrap();
    if !response.status().is_success() {
        return Err(response.json().await.unwrap());
    }
    Ok(decode(&response.bytes().await.unwrap()).unwrap())
}

async fn get_balance(cluster: &Cluster, node: usize, query: &str) -> Result<u64, Problem> {
    let path = format!("{}?{query}", routes::format_account_path(ACCOUNT));
    Ok(cluster.get_json::<AccountResponse>(node, &path).await?.balances["USD"].0)
}

/// Finalizes a block whose chunks may be omitted, late, or apply only the mandatory credits.
pub fn finalize_random_block(
    cluster: &mut Cluster,
    rng: &mut StdRng,
    held: &mut BTreeMap<ShardId, basalt_runtime::BuiltChunk>,
) {
    let (height, mut transfers) = (cluster.ledger.ledger().height().next(), Vec::new());
    let mut add_transfer = |from, to, amount| {
        let nonce = 1000 * height.0 + transfers.len() as u64;
        transfers.push(cluster.ledger.sign_transfer(from, to, amount, nonce));
    };
    for _ in 0..rng.random_range(0..6) {
        let mut draw_account = || [3, 4, 5, 6, 3 * 139].map(AccountId)[rng.random_range(0..5)];
        add_transfer(draw_account(), draw_account(), rng.random_range(1..50));
    }
    if height.0 % 5 == 1 {
        (2..ACCOUNTS_PER_SHARD)
            .for_each(|index| add_transfer(AccountId(7), AccountId(3 * index), 2));
    }
    let mut chunks = Vec::new();
    for shard in (0..SHARD_COUNT).map(ShardId) {
        let late = held
            .remove(&shard)
            .and_then(|mut built| built.chunk.header.set_inclusion_height(height).map(|()| built));
        let byte_budget = if rng.random_bool(0.4) { 0 } else { usize::MAX };
        let built =
            late.unwrap_or_else(|| cluster.ledger.build_chunk(shard, &transfers, byte_budget));
        match rng.random_bool(0.3) {
            true => drop(held.insert(shard, built)),
            false => chunks.push(built),
        }
    }
    cluster.include_chunks(&chunks);
}

/// Starts two replicas of each shard, for [`finalize_random_block`].
pub fn start_random_cluster(version: ProtocolVersion) -> Cluster {
    let accounts_per_shard = ACCOUNTS_PER_SHARD as u32;
    let config = TestConfig {
        shard_count: SHARD_COUNT,
        accounts_per_shard,
        replicas_per_shard: 2,
        ..TestConfig::default()
    };
    Cluster::start_with_genesis(&config, |genesis| genesis.version = version)
}

/// Returns a chain of 40 blocks that activates version 5 at `first_height`, with credits in flight.
fn build_random_chain(seed: u64, first_height: u64) -> Cluster {
    let version = if first_height == 1 { ProtocolVersion::V5 } else { ProtocolVersion::V4 };
    let mut cluster = start_random_cluster(version);
    let (mut rng, mut held) = (StdRng::seed_from_u64(seed), BTreeMap::new());
    for height in 1..=40 {
        if height == first_height && height > 1 {
            held.clear();
            cluster.activate_version(ProtocolVersion::V5);
        } else {
            finalize_random_block(&mut cluster, &mut rng, &mut held);
        }
    }
    cluster
}

/// Lists the changes of `account` by height, from the chunks alone. A credit counts with the first
/// chunk of version 5 from its debit's block on, unless an older chunk has applied it.
pub fn list_expected_changes(cluster: &Cluster, account: AccountId) -> Vec<Change> {
    let (spec, mut changes) = (cluster.spec(), Vec::new());
    let shard = spec.get_shard(account);
    let chunks = cluster.history.iter().flat_map(|height| &height.chunks).map(|(chunk, _)| chunk);
    for chunk in chunks.clone() {
        for (signed, outcome) in chunk.body.transactions.iter().zip(&chunk.body.outcomes) {
            let Operation::Transfer { to, currency, amount, .. } = signed.transaction.operation
            else {
                continue;
            };
            let (id, debit_height) =
                (signed.transaction.compute_id(spec.chain_id()), chunk.header.height);
            if *outcome == Outcome::Applied && signed.transaction.from == account {
                changes.push((debit_height, id, -amount.0.cast_signed()));
            }
            if *outcome == Outcome::Applied && to == account {
                let mut later = chunks.clone().filter(|other| {
                    other.header.shard == shard && other.header.height >= debit_height
                });
                let crediting = later.find(|other| {
                    chunk.header.shard == shard
                        || other.header.version >= ProtocolVersion::V5
                        || other
                            .header
                            .covers_credit(chunk.header.get_batch_id(shard), (to, currency))
                });
                changes.extend(
                    crediting.map(|other| (other.header.height, id, amount.0.cast_signed())),
                );
            }
        }
    }
    changes.sort();
    changes
}

pub fn sum_changes(changes: &[Change], height: Height) -> Amount {
    let earlier = changes.iter().filter(|change| change.0 <= height);
    Amount(OPENING_BALANCE.0.wrapping_add_signed(earlier.map(|change| change.2).sum()))
}

#[tokio::test]
async fn statements_and_balances_match_the_model_across_the_activation() {
    for (seed, first_height) in [(1, 1), (2, 13), (3, 17)] {
        let cluster = build_random_chain(seed, first_height);
        let verifier = ProofVerifier::new(cluster.spec().clone());
        // Node 0 stores the first and the last account.
        for account in ACCOUNTS {
            let (expected, mut listings) = (list_expected_changes(&cluster, account), Vec::new());
            assert!(expected.len() > 10, "seed={seed} account={account}");
            for (node, query) in [
                (0, "limit=1000"),
                (0, "limit=3&order=descending"),
                (2, "limit=2"),
                (2, "order=descending"),
            ] {
                let path =
                    format!("{}?min_height=40&{query}", routes::format_statement_path(account));
                let (mut entries, mut suffix) = (Vec::new(), Some(String::new()));
                while let Some(cursor) = suffix {
                    let page: StatementResponse =
                        cluster.get_json(node, &format!("{path}{cursor}")).await.unwrap();
                    entries.extend(page.entries);
                    suffix = page.next_cursor.map(|cursor| format!("&cursor={cursor}"));
                }
                if query.contains("descending") {
                    entries.reverse();
                }
                listings.push(entries);
            }
            assert!(listings.iter().all(|entries| *entries == listings[0]), "seed={seed}");
            let mut balance = OPENING_BALANCE.0;
            let mut actual = Vec::from_iter(listings[0].iter().map(|entry| {
                let sign = if entry.direction == Direction::Debit { -1 } else { 1 };
                balance = balance.strict_add_signed(sign * entry.amount.0.cast_signed());
                assert_eq!(
                    (entry.balance.0, entry.timestamp_ms),
                    (balance, Some(1000 * entry.height.0))
                );
                (entry.height, entry.id, sign * entry.amount.0.cast_signed())
            }));
            actual.sort();
            assert_eq!(actual, expected, "seed={seed} account={account}");

            let request = request_events(&cluster, 2, &format!("account={account}&from_height=1"));
            let events = read_events(request, 40).await.unwrap();
            let entries = listings[0].iter().map(|entry| (entry.cursor, entry.id));
            assert!(events.iter().map(|event| (event.cursor, event.id)).eq(entries), "seed={seed}");
            let filter = format!("shard={}&from_height=1", cluster.spec().get_shard(account));
            let shard_events = read_events(request_events(&cluster, 2, &filter), 40).await.unwrap();
            let own_events = shard_events.iter().filter(|event| event.account == account);
            assert!(
                own_events
                    .map(|event| (event.height, event.id))
                    .eq(events.iter().map(|event| (event.height, event.id)))
            );

            for height in (1..=40).map(Height) {
                let (node, expected) = (height.0 as usize % 3, sum_changes(&expected, height));
                let path = format!("{}?height={height}", routes::format_account_path(account));
                let proved: AccountResponse =
                    cluster.get_json(node, &format!("{path}&proof=true")).await.unwrap();
                assert_eq!(verifier.verify_account(account, &proved), Ok(()));
                assert_eq!(proved.balances["USD"], expected, "seed={seed} height={height}");
                assert_eq!(
                    cluster.get_json(node, &path).await,
                    Ok(AccountResponse { proof: None, ..proved })
                );
                let path = format!(
                    "{}?min_height=1&to_height={height}&limit=1&balances=true",
                    routes::format_statement_path(account)
                );
                let page: StatementResponse = cluster.get_json(node, &path).await.unwrap();
                assert_eq!(
                    page.closing_balances.unwrap()["USD"],
                    expected,
                    "seed={seed} height={height}"
                );
            }
        }
    }
}

#[tokio::test]
async fn proves_any_range_of_an_account_or_a_shard_and_any_time() {
    for (seed, first_height) in [(4, 1), (5, 12)] {
        let cluster = build_random_chain(seed, first_height);
        let (verifier, mut rng) =
            (ProofVerifier::new(cluster.spec().clone()), StdRng::seed_from_u64(seed));
        let changes = ACCOUNTS.map(|account| list_expected_changes(&cluster, account));
        for attempt in 0..150 {
            let (account, node) = (ACCOUNTS[attempt % 3], rng.random_range(0..3));
            let (from_height, to_height, limit) =
                (rng.random_range(0..44), rng.random_range(0..44), rng.random_range(1..12));
            let (order, name) = [
                (StatementOrder::Ascending, "ascending"),
                (StatementOrder::Descending, "descending"),
            ][attempt % 2];
            let path = format!(
                "{}?from_height={from_height}&to_height={to_height}&order={name}&limit={limit}",
                routes::format_account_history_path(account)
            );
            let query = AccountHistoryQuery {
                min_height: None,
                from_height: Some(Height(from_height)),
                to_height: Some(Height(to_height)),
                order: Some(order),
                limit: Some(limit),
                past_leaf: None,
            };
            let proof = get_binary(&cluster, node, &path).await.unwrap();
            let history = verifier.verify_account_history(account, &query, &proof).expect(&path);
            let mut expected = changes[attempt % 3].clone();
            assert_eq!(
                history.closing_balances.get_unmasked(cluster.spec(), account, Default::default()),
                sum_changes(&expected, history.to_height),
                "{path}"
            );
            expected.retain(|change| (history.from_height..=history.to_height).contains(&change.0));
            assert_eq!(history.events.len(), expected.len(), "{path}");

            let (shard, from_height) =
                (cluster.spec().get_shard(account), from_height.clamp(first_height, 40));
            let to_height = to_height.max(from_height);
            let path = format!(
                "{}?from_height={from_height}&to_height={to_height}&inbox=true",
                routes::format_shard_history_path(shard)
            );
            let query = ShardHistoryQuery {
                min_height: None,
                from_height: Height(from_height),
                to_height: Some(Height(to_height)),
                inbox: Some(true),
            };
            let proof = get_binary(&cluster, node, &path).await.unwrap();
            let history = verifier.verify_shard_history(shard, &query, &proof).expect(&path);
            assert_eq!(history.to_height.0, to_height.min(40), "{path}");
            let mut expected = changes[attempt % 3].clone();
            expected.retain(|change| (from_height..=to_height).contains(&change.0.0));
            assert_eq!(
                history.events.iter().filter(|event| event.account == account).count(),
                expected.len()
            );

            let time_ms = rng.random_range(0..42_000);
            let proof =
                get_binary(&cluster, node, &format!("{}?time_ms={time_ms}", routes::HEIGHTS)).await;
            verifier.verify_time(time_ms, &proof.unwrap()).expect("the time is proved");
        }
    }
}

#[tokio::test]
async fn only_balances_and_listings_wait_for_a_counted_batch() {
    let mut cluster = start_gateways();
    cluster.nodes.iter_mut().for_each(|node| node.receives_batches = false);
    let transfer = cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 50, 0);
    cluster.finalize_block(std::slice::from_ref(&transfer), &[]);
    cluster.network.lock().disconnected_nodes = [4].into();
    for node in [0, OBSERVER] {
        let status = cluster.get_transaction(node, &transfer, "").await.unwrap().status;
        assert_eq!(
            (status.state, status.credit_height),
            (TransactionState::Credited, Some(Height(2)))
        );
        let path = format!("{}?balances=false&proof=true", routes::format_account_path(ACCOUNT));
        let response: AccountResponse = cluster.get_json(node, &path).await.unwrap();
        assert_eq!(
            ProofVerifier::new(cluster.spec().clone()).verify_authority(ACCOUNT, &response),
            Ok(())
        );
        let spending =
            cluster.ledger.sign_transfer(ACCOUNT, AccountId(3), OPENING_BALANCE.0 + 50, 0);
        let response = cluster.submit_transaction(node, &spending, "").await.unwrap();
        assert_eq!(response.status.state, TransactionState::Accepted);
        let (balance, page) =
            tokio::join!(get_balance(&cluster, node, ""), get_statement(&cluster, node, ""));
        assert_eq!([get_error_code(balance), get_error_code(page)], [ErrorCode::NodeBehind; 2]);
    }
    // One replica suffices, although another one falsifies the batch.
    for node in [2, 4].map(|node| &cluster.nodes[node]) {
        cluster.history[1].report_batches(&node.gateway, &node.store);
    }
    let forged = cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 99, 0);
    cluster.network.lock().reply_faults =
        [(2, crate::coalitions::replace_transaction(&transfer, &forged))].into();
    assert!(get_balance(&cluster, 0, "").await.unwrap_err().retryable);
    cluster.network.lock().disconnected_nodes.clear();
    for node in [0, OBSERVER] {
        assert_eq!(get_balance(&cluster, node, "").await, Ok(OPENING_BALANCE.0 + 50));
        let path = format!("{}?proof=true", routes::format_account_path(ACCOUNT));
        let response: AccountResponse = cluster.get_json(node, &path).await.unwrap();
        assert_eq!(
            ProofVerifier::new(cluster.spec().clone()).verify_account(ACCOUNT, &response),
            Ok(())
        );
        let mut proof = response.proof.unwrap();
        let path = format!("{path}&known_inbox_root={}", proof.shard.inbox_root.unwrap());
        assert!(proof.inbox.take().is_some());
        assert_eq!(
            cluster.get_json::<AccountResponse>(node, &path).await.unwrap().proof,
            Some(proof)
        );
        assert_eq!(get_statement(&cluster, node, "").await.unwrap().entries[0].height, Height(2));
    }
}

#[tokio::test]
async fn read_continues_at_the_next_head_if_its_batch_never_arrives() {
    let mut cluster = start_gateways();
    cluster.nodes.iter_mut().for_each(|node| node.receives_batches = false);
    cluster.finalize_block(&[cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 50, 0)], &[]);
    let url = cluster.format_url(OBSERVER, &routes::format_account_path(ACCOUNT));
    let read = tokio::spawn(send_request::<AccountResponse>(cluster.client.get(url)));
    // The first query is for the leaf, and the second for the batch.
    while cluster.network.lock().queried_nodes.len() < 2 {
        tokio::task::yield_now().await;
    }
    cluster.finalize_blocks(1);
    let response = read.await.unwrap().unwrap();
    assert_eq!((response.height, response.balances["USD"].0), (Height(3), OPENING_BALANCE.0 + 50));
}

#[tokio::test]
async fn serves_past_balances_without_a_past_state_or_earlier_history() {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=10);
    cluster.finalize_blocks(4);
    let synced_node = cluster.add_node(None, &[ShardId(0)]);
    for height in 15..=60 {
        cluster
            .finalize_block(&[cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 1, height)], &[]);
    }
    cluster.nodes[synced_node]
        .store
        .get_shard(ShardId(0))
        .unwrap()
        .snapshots()
        .remove(Height(14))
        .unwrap();
    cluster.network.lock().disconnected_nodes.extend(0..synced_node);
    let verifier = ProofVerifier::new(cluster.spec().clone());
    for height in (15..=60).map(Height) {
        let expected = sum_changes(&list_expected_changes(&cluster, ACCOUNT), height);
        assert_eq!(
            get_balance(&cluster, synced_node, &format!("height={height}")).await,
            Ok(expected.0)
        );
        let path = format!(
            "{}?from_height={}&to_height={height}",
            routes::format_account_history_path(ACCOUNT),
            height.next()
        );
        let proof: AccountHistoryProof = get_binary(&cluster, synced_node, &path).await.unwrap();
        let query = AccountHistoryQuery {
            from_height: Some(height.next()),
            to_height: Some(height),
            ..Default::default()
        };
        let balances =
            verifier.verify_account_history(ACCOUNT, &query, &proof).unwrap().closing_balances;
        assert_eq!(balances.get_unmasked(cluster.spec(), ACCOUNT, Default::default()), expected);
        assert!(proof.records.len() <= 2, "record_count={}", proof.records.len());
    }
}

#[tokio::test]
async fn past_account_has_the_key_and_the_nonces_of_its_height() {
    let mut cluster = start_gateways();
    let public_key = SecretKey::from_seed(&[1; 32]).get_public_key();
    let mut expected = Vec::new();
    for transaction in [
        cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 1, 0),
        crate::payments::sign_payment(&cluster, crate::payments::create_key(ACCOUNT.0, 0), 5),
        cluster.ledger.sign_payment(
            ACCOUNT,
            crate::payments::create_key(ACCOUNT.0, 1).payment_id,
            Operation::RotateKey { public_key },
        ),
        cluster.ledger.sign_transfer(AccountId(4), ACCOUNT, 1, 0),
    ] {
        expected.push(
            cluster
                .get_json::<AccountResponse>(0, &routes::format_account_path(ACCOUNT))
                .await
                .unwrap(),
        );
        cluster.finalize_block(&[transaction], &[]);
        assert_eq!(cluster.history.last().unwrap().chunks[0].0.body.transactions.len(), 1);
        for response in &expected {
            let path =
                format!("{}?height={}", routes::format_account_path(ACCOUNT), response.height);
            assert_eq!(cluster.get_json(OBSERVER, &path).await.as_ref(), Ok(response));
        }
    }
}

#[tokio::test]
async fn lists_an_account_across_pruned_heights_in_which_it_has_no_record() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(40);
    finalize_debits(&mut cluster, 42..=43);
    prune_replicas(&cluster, 8);
    prune_blocks(&cluster, 8);
    for query in ["", "order=descending"] {
        let page = get_statement(&cluster, OBSERVER, query).await.unwrap();
        assert_eq!((page.entries.len(), page.next_cursor), (2, None));
    }
}

#[tokio::test]
async fn proves_the_locks_of_a_sender_without_its_other_records() {
    let mut cluster = start_gateways();
    let lock_account = AccountId::from_leaf_index(ShardId(0), u32::MAX, 2);
    for height in 2..=20 {
        let to = if height % 6 == 3 { lock_account } else { AccountId(4) };
        cluster.finalize_block(&[cluster.ledger.sign_transfer(ACCOUNT, to, 1, height)], &[]);
    }
    let verifier = Arc::new(ProofVerifier::new(cluster.spec().clone()));
    let list_locks = async |cluster: &Cluster, node, from_height: u64| {
        let (mut query, mut heights) = (
            LockQuery { from_height: Some(Height(from_height)), ..Default::default() },
            Vec::new(),
        );
        loop {
            let start = query.start.map(|start| format!("&start={start}")).unwrap_or_default();
            let path =
                format!("{}?from_height={from_height}{start}", routes::format_locks_path(ACCOUNT));
            let proof: basalt_api::LockHistoryProof = get_binary(cluster, node, &path).await?;
            let history = verifier.verify_lock_history(ACCOUNT, &query, &proof).unwrap();
            assert_eq!(proof.records.len(), history.locks.len());
            heights.extend(history.locks.iter().map(|lock| lock.cursor.height.0));
            query.start = history.next_start;
            if query.start.is_none() {
                return Ok::<_, Problem>(heights);
            }
        }
    };
    prune_replicas(&cluster, 4);
    for node in [0, OBSERVER] {
        for (from_height, expected) in [(4, &[15, 9][..]), (9, &[15, 9]), (10, &[15]), (16, &[])] {
            assert_eq!(list_locks(&cluster, node, from_height).await.unwrap(), expected);
        }
        assert_eq!(
            get_gap(list_locks(&cluster, node, 1).await.unwrap_err()),
            (ErrorCode::NotRetained, 1..=4)
        );
    }
}

/// Appends to each record a copy of its details, and details that match no credit.
fn pad_details(reply: Vec<u8>) -> Option<Vec<u8>> {
    let Ok(Ok(mut records)) = decode::<Result<Records, Problem>>(&reply) else {
        return Some(reply);
    };
    for (_, evidence) in &mut records.0 {
        evidence.details.extend_from_within(..);
        let transfers = vec![BatchTransfer::Omitted(Default::default()); 100];
        evidence.details.push(BatchDetails { transfers });
    }
    Some(encode(&Ok::<_, Problem>(records)))
}

#[tokio::test]
async fn routing_node_discards_surplus_details_of_a_record() {
    let mut cluster = build_random_chain(3, 1);
    let (account, lock_account) =
        (ACCOUNTS[0], AccountId::from_leaf_index(ShardId(0), u32::MAX, SHARD_COUNT));
    cluster.finalize_block(&[cluster.ledger.sign_transfer(account, lock_account, 1, 41_000)], &[]);
    let fetch_proofs = async |node| {
        let mut pages = Vec::new();
        for height in 1..=40 {
            let path = routes::format_account_history_path(account);
            let path = format!("{path}?from_height={height}&to_height={height}");
            pages.push(get_binary::<AccountHistoryProof>(&cluster, node, &path).await.unwrap());
        }
        let path = format!("{}?from_height=1", routes::format_locks_path(account));
        (pages, get_binary::<basalt_api::LockHistoryProof>(&cluster, node, &path).await.unwrap())
    };
    // Node 0 stores the account, and node 2 does not.
    let expected = fetch_proofs(0).await;
    assert_eq!(expected.1.records.len(), 1);
    cluster.network.lock().reply_faults =
        (0..cluster.nodes.len()).map(|node| (node, Arc::new(pad_details) as _)).collect();
    assert!(fetch_proofs(2).await == expected, "the routed proofs differ from the replica's own");
}

#[tokio::test]
async fn page_counts_each_transfer_of_a_credit_toward_its_limit() {
    let mut cluster = start_gateways();
    for first_nonce in (0..100).step_by(10) {
        let nonces = first_nonce..first_nonce + 10;
        let transfers =
            nonces.map(|nonce| cluster.ledger.sign_transfer(AccountId(3), ACCOUNT, 1, nonce));
        cluster.finalize_block(&Vec::from_iter(transfers), &[]);
    }
    // A page ends with the height of a record, whose credits count one height earlier.
    for (order, expected_count) in [("ascending", 30), ("descending", 20)] {
        let path =
            format!("{}?limit=20&order={order}", routes::format_account_history_path(ACCOUNT));
        let proof: AccountHistoryProof = get_binary(&cluster, OBSERVER, &path).await.unwrap();
        let history = basalt_verify::read_account_history(cluster.spec(), ACCOUNT, &proof).unwrap();
        assert_eq!(history.events.len(), expected_count, "order={order}");
    }
}

#[tokio::test]
async fn record_tables_yield_the_same_pages_without_decoding_a_chunk() {
    let (cluster, shard) = (build_random_chain(3, 1), ShardId(0));
    let (node, spec) = (&cluster.nodes[0], cluster.spec().clone());
    let fetch_pages = async || {
        let mut pages = Vec::new();
        for (account, order) in
            [3, 3 * 139].into_iter().flat_map(|id| [(id, "ascending"), (id, "descending")])
        {
            let path = routes::format_account_history_path(AccountId(account));
            let path = format!("{path}?limit=1000&order={order}");
            pages.push(get_binary::<AccountHistoryProof>(&cluster, 0, &path).await.unwrap());
        }
        pages
    };
    let expected = fetch_pages().await;
    assert!(expected.iter().all(|page| page.records.len() > 10));
    let files = std::sync::Arc::new(basalt_store::DiskFileSystem::new(node.index_directory.path()));
    let tables = basalt_history::RecordTables::open(spec, shard, files, Height(1000)).unwrap();
    let chunks = node.store.get_shard(shard).unwrap().chunks();
    for height in chunks.list_keys(..) {
        let chunk = chunks.get(&height).unwrap().unwrap();
        if chunk.body.records.is_empty() {
            continue;
        }
        while tables.find_record(height, ACCOUNTS[0], |_| false).is_none() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        chunks.put(height, &basalt_types::Chunk { body: Default::default(), ..chunk }).unwrap();
    }
    cluster.network.lock().disconnected_nodes.extend(1..cluster.nodes.len());
    assert_eq!(fetch_pages().await, expected);
}
