//! Invalid signatures do not use up the capacity for valid ones.

use basalt_api::{ErrorCode, ReadQuery, limits::MAX_BATCH_TRANSACTIONS};
use basalt_types::{Height, ShardId, SignedTransaction};
use futures::future::join_all;

use crate::harness::{Network, NetworkOptions, create_transfer};

#[tokio::test]
async fn accepts_valid_transactions_among_and_beside_forged_ones() {
    let options = NetworkOptions { validator_count: 4, ..NetworkOptions::default() };
    let network = Network::start(options).await;
    let ledger = &network.ledger;
    let node =
        &ledger.nodes[ledger.spec.genesis_placement().get_replicas(ShardId(0))[0].as_index()];
    let submit_batch = async |batch: Vec<SignedTransaction>| {
        let query = ReadQuery { min_height: Some(Height(1)) };
        let response = node.submit_batch(ledger.spec.chain_id(), &batch, query).await.ok()?;
        Some(Vec::from_iter(response.results.into_iter().map(|item| Some(item.error?.code))))
    };
    let valid = join_all((0..100).map(|index| ledger.sign_transfer(2 * index, 1, 1))).await;
    let forge_transfer = |index: usize| {
        let mut signed = valid[index % valid.len()].clone();
        signed.transaction.operation = create_transfer(1, index as u64 + 2);
        signed
    };

    let (mut mixed, mut expected) = (valid[..80].to_vec(), vec![None; 80]);
    (mixed[40], expected[40]) = (forge_transfer(40), Some(ErrorCode::InvalidSignature));
    assert_eq!(submit_batch(mixed).await, Some(expected));

    // Together these exceed the 32,768 transactions that a replica verifies at once.
    let forged = Vec::from_iter((0..MAX_BATCH_TRANSACTIONS).map(forge_transfer));
    let flood = join_all(vec![forged; 12].into_iter().map(&submit_batch));
    let submit_valid = async {
        for signed in &valid[80..] {
            assert_eq!(submit_batch(vec![signed.clone()]).await, Some(vec![None]));
        }
    };
    tokio::join!(flood, submit_valid);
}
