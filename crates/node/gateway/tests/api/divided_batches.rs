//! Answers about transfers whose batch applies in several chunks, before the credit overlay.

use basalt_api::{ChunkResponse, routes};
use basalt_runtime::SEGMENT_CREDITS;
use basalt_runtime::testing::{OPENING_BALANCE, TestConfig};
use basalt_types::{AccountId, Height, ProtocolVersion, ShardId};
use basalt_verify::ProofVerifier;
use serde_json::Value;

use crate::Cluster;

#[tokio::test]
async fn every_answer_has_a_credit_exactly_from_the_block_that_applied_it() {
    let config = TestConfig { shard_count: 2, accounts_per_shard: 130, ..TestConfig::default() };
    let mut cluster =
        Cluster::start_with_genesis(&config, |genesis| genesis.version = ProtocolVersion::V4);
    let observer = cluster.add_node(None, &[]);
    // The transfers execute in the opposite order of their credits.
    let get_recipient = |index: usize| AccountId(2 * index as u64 + 1);
    let sign_transfer = |index| {
        cluster.ledger.sign_transfer(AccountId(2), get_recipient(index), 7, 129 - index as u64)
    };
    let transfers = Vec::from_iter((0..130).map(sign_transfer));
    cluster.finalize_block(&Vec::from_iter(transfers.iter().rev().cloned()), &[]);
    let verifier = ProofVerifier::new(cluster.spec().clone());
    for height in 2..=4 {
        let chunks = [0, 1].map(|shard| cluster.ledger.build_chunk(ShardId(shard), &[], 0));
        cluster.include_chunks(&chunks);
        let path = routes::format_chunk_path(ShardId(1), Height(height));
        let chunk: ChunkResponse = cluster.get_json(observer, &path).await.unwrap();
        assert_eq!(chunk.applied_batches[0].is_partial, height < 4);
        for (node, index) in [0, 1, observer]
            .into_iter()
            .flat_map(|node| [0, 63, 64, 127, 128].map(|index| (node, index)))
        {
            let expected =
                Some(2 + (index / SEGMENT_CREDITS) as u64).filter(|&credit| credit <= height);
            let balance = cluster.ledger.get_balance(get_recipient(index));
            assert_eq!(balance > OPENING_BALANCE, expected.is_some());

            let response =
                cluster.submit_transaction(node, &transfers[index], "proof=true").await.unwrap();
            assert_eq!(verifier.verify_transaction(&response.id, &response), Ok(()));
            assert_eq!(response.status.credit_height, expected.map(Height), "index={index}");

            let path = routes::format_statement_path(get_recipient(index));
            let statement: Value =
                cluster.get_json(node, &format!("{path}?min_height={height}")).await.unwrap();
            let entries = statement["entries"].as_array().unwrap().iter();
            let heights = Vec::from_iter(entries.map(|entry| entry["height"].as_u64().unwrap()));
            assert_eq!(heights, expected.as_slice(), "index={index}");
        }
    }
}
