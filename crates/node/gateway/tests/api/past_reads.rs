//! Proved accounts at past heights, in a shard with several subtrees.

use basalt_api::{AccountResponse, routes};
use basalt_runtime::testing::{OPENING_BALANCE, TestConfig};
use basalt_types::{AccountId, Height, Operation, ShardId};

use crate::Cluster;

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
