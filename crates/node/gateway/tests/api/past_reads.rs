//! Accounts at past heights, in a shard with several subtrees.

use std::sync::Arc;

use basalt_api::{AccountResponse, ErrorCode, Problem, routes};
use basalt_gateway::INDEX_WINDOW_HEIGHTS;
use basalt_runtime::testing::{OPENING_BALANCE, TestConfig, TestLedger};
use basalt_runtime::{AccountProof, ShardState};
use basalt_types::encoding::{decode, encode};
use basalt_types::{
    AccountId, Height, Operation, Parameters, ProtocolVersion, SecretKey, ShardId, ShardSummary,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{Cluster, MAX_EXPIRY_BLOCKS, OBSERVER};

type SnapshotReply = Result<(ShardSummary, Option<AccountProof>), Problem>;

/// Returns a chain with gaps between nonces, late chunks, an opening, a rotation and two later
/// snapshots, and the answers that its accounts had at each height.
async fn build_changing_accounts() -> (Cluster, Vec<AccountResponse>) {
    let parameters = Parameters { max_expiry_blocks: MAX_EXPIRY_BLOCKS, ..Parameters::default() };
    let config = TestConfig {
        shard_count: 2,
        accounts_per_shard: 4100,
        replicas_per_shard: 3,
        parameters,
        ..<_>::default()
    };
    let mut cluster = Cluster::start(&config);
    assert_eq!(cluster.add_node(None, &[]), OBSERVER);
    let [registrar, first, second, rotated, opened] = [0, 4, 8196, 8, 8200].map(AccountId);
    let public_key = SecretKey::from_seed(&[1; 32]).get_public_key();
    let (mut rng, mut answers) = (StdRng::seed_from_u64(1), Vec::new());
    for height in 1..=40 {
        let ledger = &cluster.ledger;
        let mut transactions = vec![
            ledger.sign_transfer(first, second, 3, 3 * height + rng.random_range(0..9)),
            ledger.sign_transfer(second, AccountId(5), 2 * OPENING_BALANCE.0, height),
            ledger.sign_transfer(AccountId(5), first, 2, height),
            ledger.sign_transfer(AccountId(6), rotated, 2, height),
            ledger.sign_transfer(AccountId(10), opened, 2, height),
        ];
        transactions.retain(|_| rng.random_bool(0.8));
        transactions.extend(match height {
            4 => Some(ledger.sign_operation(registrar, 0, Operation::OpenAccount { public_key })),
            22 => Some(ledger.sign_operation(rotated, 0, Operation::RotateKey { public_key })),
            _ => None,
        });
        if height % 5 == 0 {
            let mut late = ledger.build_chunk(ShardId(0), &transactions, usize::MAX);
            late.chunk
                .header
                .set_inclusion_height(ledger.ledger().height().saturating_add(2))
                .unwrap();
            cluster.finalize_block(&transactions, &[ShardId(0)]);
            cluster.include_chunks(&[late]);
        } else {
            cluster.finalize_block(&transactions, &[]);
        }
        for node in [0, 2, 4].into_iter().filter(|_| height % 15 == 0) {
            let snapshots = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().snapshots();
            snapshots.write(&cluster.ledger.states[0].freeze()).unwrap();
        }
        for id in [first, second, rotated, opened] {
            answers.extend(cluster.get_json(0, &routes::format_account_path(id)).await.ok());
        }
    }
    assert_eq!(answers.len(), 4 * 40 - 3);
    (cluster, answers)
}

fn format_past_path(answer: &AccountResponse) -> String {
    format!("{}?height={}", routes::format_account_path(answer.id), answer.height)
}

async fn assert_reads_without_replay(cluster: &Cluster, answers: &[AccountResponse]) {
    cluster.network.lock().query_log = Some(Vec::new());
    for (expected, node) in answers.iter().flat_map(|answer| [(answer, 0), (answer, OBSERVER)]) {
        assert_eq!(
            cluster.get_json(node, &format_past_path(expected)).await.as_ref(),
            Ok(expected)
        );
    }
    // An account query has the kind 2, and ends with `accepts_later_state`.
    let queries = cluster.network.lock().query_log.take().unwrap();
    let account_queries = Vec::from_iter(queries.iter().filter(|query| query[1] == 2));
    assert!(
        !account_queries.is_empty() && account_queries.iter().all(|query| query.ends_with(&[1]))
    );
}

#[tokio::test]
async fn past_keys_and_nonces_need_no_replay() {
    let (cluster, answers) = build_changing_accounts().await;
    assert_reads_without_replay(&cluster, &answers).await;
}

#[tokio::test]
async fn key_changes_on_both_sides_of_the_activation_of_version_6_need_no_replay() {
    let (mut cluster, id) = (crate::new_keys::start_version(ProtocolVersion::V5), AccountId(8));
    let (public_key, mut answers) = (cluster.ledger.get_account(id).public_key(), Vec::new());
    for nonce in 0..5 {
        if nonce == 2 {
            cluster.activate_version(ProtocolVersion::V6);
        }
        let rotation =
            cluster.ledger.sign_operation(id, nonce, Operation::RotateKey { public_key });
        cluster.finalize_block(&[rotation], &[]);
        let answer = cluster.get_json::<AccountResponse>(0, &routes::format_account_path(id)).await;
        answers.push(answer.unwrap());
    }
    assert_eq!(Vec::from_iter(answers.iter().map(|one| one.key_generation)), [0, 0, 1, 2, 3]);
    assert_reads_without_replay(&cluster, &answers).await;
}

#[tokio::test]
async fn replicas_cannot_falsify_the_account_of_a_snapshot() {
    let (cluster, answers) = build_changing_accounts().await;
    let faults: [fn(&mut ShardSummary, &mut Option<AccountProof>); 4] = [
        |_, proof| *proof = None,
        |summary, proof| (summary.account_count, *proof) = (1, None),
        |summary, _| summary.last_chunk.height = summary.last_chunk.height.next(),
        |_, proof| {
            let public_key = SecretKey::from_seed(&[2; 32]).get_public_key();
            proof.iter_mut().for_each(|proof| proof.account.authority.public_key = public_key);
        },
    ];
    for fault in faults {
        let alter_reply = move |reply: Vec<u8>| match decode::<SnapshotReply>(&reply) {
            Ok(Ok((mut summary, mut proof))) => {
                fault(&mut summary, &mut proof);
                Some(encode(&SnapshotReply::Ok((summary, proof))))
            }
            _ => Some(reply),
        };
        cluster.network.lock().reply_faults =
            [0, 2, 4].map(|node| (node, Arc::new(alter_reply) as _)).into();
        for expected in answers.iter().step_by(7) {
            let actual = cluster.get_json(OBSERVER, &format_past_path(expected)).await;
            assert_eq!(actual.as_ref(), Ok(expected));
        }
    }
}

#[tokio::test]
async fn large_shard_without_stored_roots_refuses_only_the_proof_of_a_past_leaf() {
    let config = TestConfig { shard_count: 2, ..TestConfig::default() };
    let mut accounts = Vec::from_iter(config.build_state(ShardId(0)).iter_accounts().cloned());
    accounts.resize((1 << 18) + 1, accounts[0].clone());
    let states =
        vec![ShardState::from_accounts(ShardId(0), accounts), config.build_state(ShardId(1))];
    let ledger = TestLedger::from_genesis(config.build_genesis(&states), states);
    let mut cluster = Cluster::from_ledger(ledger, |_| INDEX_WINDOW_HEIGHTS.get());
    for nonce in 0..6 {
        let transfer = cluster.ledger.sign_transfer(AccountId(4), AccountId(3), 1, nonce);
        cluster.finalize_block(&[transfer], &[]);
    }
    let path = format!("{}?height=", routes::format_account_path(AccountId(4)));
    cluster.get_json::<AccountResponse>(0, &format!("{path}2&proof=true")).await.unwrap();
    for node in [0, 2] {
        let roots = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().subtree_roots();
        roots.write_staged_records(Height(6)).unwrap();
        roots.clear().unwrap();
    }
    let result = cluster.get_json::<AccountResponse>(0, &format!("{path}3&proof=true")).await;
    let problem = result.unwrap_err();
    assert_eq!(problem.code, ErrorCode::NotRetained);
    assert!(problem.detail.contains("/history proves past balances"), "{problem}");
    let account: AccountResponse = cluster.get_json(0, &format!("{path}3")).await.unwrap();
    assert_eq!((account.next_nonce.0, account.balances["USD"].0), (3, OPENING_BALANCE.0 - 3));
}

#[tokio::test]
async fn past_proofs_equal_those_of_the_full_state_with_and_without_stored_roots() {
    // The third opening starts the third subtree of shard 0.
    let config = TestConfig { shard_count: 2, accounts_per_shard: 8190, ..TestConfig::default() };
    let mut cluster = Cluster::start(&config);
    let [registrar, first, second, rotated, opened] = [0, 4, 9000, 9002, 16_384].map(AccountId);
    let public_key = cluster.ledger.get_account(first).public_key();
    let (store, mut states) = (cluster.nodes[0].store.clone(), Vec::new());
    let shard_store = store.get_shard(ShardId(0)).unwrap();
    for nonce in 0..12 {
        let ledger = &cluster.ledger;
        let mut transactions = vec![
            ledger.sign_operation(registrar, nonce, Operation::OpenAccount { public_key }),
            ledger.sign_transfer(first, second, 3, nonce),
            ledger.sign_transfer(second, first, 2 * OPENING_BALANCE.0, nonce),
            ledger.sign_transfer(AccountId(5), first, 2, nonce),
            ledger.sign_transfer(AccountId(6), AccountId(9001), 2, nonce),
        ];
        let rotation = Operation::RotateKey { public_key };
        transactions.extend((nonce == 1).then(|| ledger.sign_operation(rotated, 0, rotation)));
        cluster.finalize_block(if (4..7).contains(&nonce) { &[] } else { &transactions }, &[]);
        states.push(cluster.ledger.states[0].clone());
    }
    shard_store.snapshots().write(&states[8].freeze()).unwrap();
    let roots_log = shard_store.subtree_roots();
    assert_eq!(roots_log.list_gaps(Height(1)..=Height(12)), []);
    assert_eq!(roots_log.get(&Height(6)).unwrap(), Some(Vec::new()));
    let expected_roots = states[6].get_subtree_roots().to_vec();
    assert_eq!(shard_store.find_subtree_roots(Height(6)).unwrap(), Some(expected_roots));
    assert_eq!(states[2].get_subtree_roots().len(), 3);

    for has_roots in [true, false] {
        shard_store.subtree_roots().prune(|height| has_roots || height.0 == 1).unwrap();
        for state in states.iter().chain(states.iter().rev()) {
            for id in [registrar, first, second, rotated, opened] {
                let Some(expected) = state.prove_account(cluster.spec(), id) else { continue };
                let height = state.summary().last_chunk.height;
                let path =
                    format!("{}?proof=true&height={height}", routes::format_account_path(id));
                let response: AccountResponse = cluster.get_json(0, &path).await.unwrap();
                let proof = response.proof.unwrap();
                assert_eq!(
                    (proof.account.0, proof.path),
                    (expected.account, expected.path),
                    "{path}"
                );
            }
        }
    }
    assert!(cluster.network.lock().queried_nodes.is_empty());
}
