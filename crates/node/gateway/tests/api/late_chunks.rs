//! Answers about a chunk that became final after the height at which it executed.

use basalt_api::TransactionState::{Credited, Debited, Expired, Pending};
use basalt_api::{
    BlockRangeResponse, BlockResponse, ChunkResponse, PaymentKey, PaymentResponse, routes,
};
use basalt_runtime::BuiltChunk;
use basalt_types::{Height, ShardId};
use basalt_verify::ProofVerifier;

use crate::payments::{
    create_key, finalize_until_pruned, get_proved_state, sign_payment, start_gateways,
};
use crate::{Cluster, OBSERVER, send_request};

/// Builds a chunk of shard 0 with the payment `key` at height 2, and omits it at heights 2 and 3.
fn withhold_payment(cluster: &mut Cluster, key: PaymentKey) -> BuiltChunk {
    let built =
        cluster.ledger.build_chunk(ShardId(0), &[sign_payment(cluster, key, 50)], usize::MAX);
    (0..2).for_each(|_| cluster.finalize_block(&[], &[ShardId(0)]));
    built
}

#[tokio::test]
async fn every_answer_names_the_block_that_included_the_chunk() {
    let (mut cluster, key) = (start_gateways(), create_key(2, 0));
    let built = withhold_payment(&mut cluster, key);
    assert_eq!(get_proved_state(&cluster, OBSERVER, key).await, Ok(Pending));
    cluster.include_chunks(&[built]);
    assert_eq!(get_proved_state(&cluster, OBSERVER, key).await, Ok(Debited));
    cluster.finalize_blocks(1);
    for node in [0, OBSERVER] {
        let repeat = sign_payment(&cluster, key, 50);
        let response = cluster.submit_transaction(node, &repeat, "proof=true").await.unwrap();
        let verifier = ProofVerifier::new(cluster.spec().clone());
        assert_eq!(verifier.verify_transaction(&response.id, &response), Ok(()));
        let heights = [response.status.debit_height, response.status.credit_height];
        assert_eq!(heights, [4, 5].map(|height| Some(Height(height))));

        let path = routes::format_chunk_path(ShardId(1), Height(5));
        let batch =
            &cluster.get_json::<ChunkResponse>(node, &path).await.unwrap().applied_batches[0];
        assert_eq!((batch.execution_height, batch.debit_height.unwrap()), (Height(2), Height(4)));
        let path = format!("{}?from_height=4&limit=1", routes::BLOCKS);
        let range: BlockRangeResponse = cluster.get_json(node, &path).await.unwrap();
        assert_eq!(range.blocks[0].delay_blocks, [Some(2), None]);
        let path = routes::format_block_path(Height(4));
        let block: BlockResponse = cluster.get_json(node, &path).await.unwrap();
        assert_eq!(block.chunks[0].delay_blocks, 2);
    }

    // The replay of a past payment set passes the late chunk.
    finalize_until_pruned(&mut cluster, key);
    assert_eq!(get_proved_state(&cluster, 0, key).await, Ok(Credited));
    assert_eq!(get_proved_state(&cluster, 0, create_key(2, 1)).await, Ok(Expired));
}

#[tokio::test]
async fn a_node_between_execution_and_inclusion_answers_at_the_later_block() {
    let (mut cluster, key) = (start_gateways(), create_key(2, 0));
    let built = withhold_payment(&mut cluster, key);
    cluster.nodes[OBSERVER].is_paused = true;
    cluster.include_chunks(&[built]);
    let path = format!("{}?min_height=3&proof=true", routes::format_payment_path(key));
    let request = cluster.client.get(cluster.format_url(OBSERVER, &path));
    let request = tokio::spawn(send_request::<PaymentResponse>(request));
    while cluster.network.lock().queried_nodes.is_empty() {
        tokio::task::yield_now().await;
    }
    cluster.nodes[OBSERVER].is_paused = false;
    cluster.finalize_blocks(1);
    let response = request.await.unwrap().unwrap();
    assert_eq!(response.payment.status.debit_height, Some(Height(4)));
    assert_eq!(ProofVerifier::new(cluster.spec().clone()).verify_payment(key, &response), Ok(()));
}
