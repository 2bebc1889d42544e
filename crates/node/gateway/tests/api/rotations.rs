//! The check of the replicas' history before a rotation of keys.

use std::sync::Arc;

use basalt_api::testing::derive_later_keys;
use basalt_api::{ChangeRequest, ChangeResponse, ErrorCode, Problem, StoredHistory, routes};
use basalt_chain::ChainHead;
use basalt_types::*;

use crate::{Cluster, OBSERVER, get_error_code, send_request, start_gateways};

const HEAD_HEIGHT: Height = Height(70);

/// Returns a head at which all validators are online. Its signatures are never verified.
fn build_online_head(spec: &Arc<ChainSpec>) -> ChainHead {
    let mut head = ChainHead::from_genesis(spec.clone());
    let (count, signature) = (head.validators().validator_count(), BlsSignature([0; 48]));
    let aggregate =
        AggregateSignature { signers: Bitmap::from_indexes(count, 0..count), signature };
    let acknowledgements = Acknowledgements { aggregate, late: Bitmap::from_indexes(count, []) };
    for acknowledgements in [None, Some(acknowledgements)] {
        let body =
            BlockBody { acknowledgements, seed_reveal: Some(signature), ..BlockBody::default() };
        let block =
            head.build_block(head.duties().get_base_proposer(), head.get_next_timestamp_ms(), body);
        head = head.apply_block(&block.unwrap()).unwrap();
    }
    head
}

/// Reports that `node` lacks nothing, or only the first chunks of shard 0.
fn report_history(cluster: &Cluster, node: usize, is_complete: bool) {
    let shard = Some(ShardId(0));
    for (kind, shard) in [("blocks", None), ("chunks", shard), ("credit_details", shard)] {
        let gaps =
            Vec::from_iter((kind == "chunks" && !is_complete).then_some(Height(1)..=Height(5)));
        cluster.nodes[node].gateway.report_history(StoredHistory::new(
            kind,
            shard,
            Height(1)..=HEAD_HEIGHT,
            gaps,
        ));
    }
}

async fn check_rotation(cluster: &Cluster, node: usize) -> Result<ChangeResponse, Problem> {
    let validator = ValidatorId(0);
    let edits = vec![Edit::RotateKeys { validator, keys: derive_later_keys(validator) }];
    let change = Change { epoch: 1, expiry_height: Height(900), edits };
    let request = ChangeRequest { chain_id: *cluster.spec().chain_id(), change, approvals: None };
    send_request(cluster.client.post(cluster.format_url(node, routes::CHANGES)).json(&request))
        .await
}

#[tokio::test]
async fn refuses_to_rekey_the_only_replica_with_history() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(HEAD_HEIGHT.0 as usize - 1);
    let (head, nodes) = (Arc::new(build_online_head(cluster.spec())), [2, OBSERVER]);
    nodes.iter().for_each(|&node| cluster.nodes[node].gateway.report_chain_head(head.clone()));
    report_history(&cluster, 0, true);
    report_history(&cluster, 2, false);
    assert_eq!(get_error_code(check_rotation(&cluster, OBSERVER).await), ErrorCode::NodeBehind);

    report_history(&cluster, 4, false);
    for node in nodes {
        let problem = check_rotation(&cluster, node).await.unwrap_err();
        assert_eq!(problem.code, ErrorCode::InvalidChange);
        assert!(
            problem.detail.contains("shard 0 has the chunks of heights 1 through 5"),
            "{problem:?}"
        );
    }
    report_history(&cluster, 4, true);
    for node in nodes {
        check_rotation(&cluster, node).await.unwrap();
    }
}
