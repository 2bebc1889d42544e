//! The check of the validators' history before a rotation of keys or a removal.

use std::sync::Arc;

use basalt_api::testing::derive_later_keys;
use basalt_api::{ChangeRequest, ChangeResponse, ErrorCode, Problem, StoredHistory, routes};
use basalt_chain::ChainHead;
use basalt_gateway::Departures;
use basalt_types::*;

use crate::{Cluster, OBSERVER, get_error_code, send_request, start_gateways};

/// The heights through 16 are compared.
const HEAD_HEIGHT: Height = Height(80);
const SHARD: ShardId = ShardId(0);
/// The nodes that receive the change. Validator 0 is rekeyed, and validators 2 and 4 share its shard.
const NODES: [usize; 3] = [0, 2, OBSERVER];

/// Returns a head at which all validators are online. Its signatures are never verified.
fn build_online_head(spec: &Arc<ChainSpec>) -> ChainHead {
    let mut head = ChainHead::from_genesis(spec.clone());
    let (count, signature) = (head.validators().validator_count(), BlsSignature([0; 48]));
    let aggregate =
        AggregateSignature { signers: Bitmap::from_indexes(count, 0..count), signature };
    let acknowledgements = Acknowledgements { aggregate, late: Bitmap::from_indexes(count, []) };
    for acknowledgements in [None, Some(acknowledgements)] {
        let body = BlockBody {
            version: spec.genesis().version,
            acknowledgements,
            seed_reveal: Some(signature),
            ..BlockBody::default()
        };
        let block =
            head.build_block(head.duties().get_base_proposer(), head.get_next_timestamp_ms(), body);
        head = head.apply_block(&block.unwrap()).unwrap();
    }
    head
}

/// Reports that the retention window of `node` starts at `first_height`.
fn report_window(cluster: &Cluster, node: usize, first_height: u64) {
    let report = StoredHistory::new("blocks", None, Height(first_height)..=HEAD_HEIGHT, Vec::new());
    cluster.nodes[node].gateway.report_history(report);
}

/// Starts validators that are online and have all history. The `unscanned` ones report no window.
fn start_online_gateways(unscanned: &[usize]) -> Cluster {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(HEAD_HEIGHT.0 as usize - 1);
    let head = Arc::new(build_online_head(cluster.spec()));
    NODES.iter().for_each(|&node| cluster.nodes[node].gateway.report_chain_head(head.clone()));
    (0..OBSERVER)
        .filter(|node| !unscanned.contains(node))
        .for_each(|node| report_window(&cluster, node, 1));
    cluster
}

/// Deletes the chunks of heights 1 through 4 on `nodes`.
fn delete_first_chunks(cluster: &Cluster, nodes: &[usize]) {
    for &node in nodes {
        let stored = cluster.nodes[node].store.get_shard(SHARD).unwrap();
        stored.chunks().prune(|&height| height > Height(4)).unwrap();
    }
}

async fn check_rotation(
    cluster: &Cluster,
    node: usize,
    query: &str,
) -> Result<ChangeResponse, Problem> {
    let validator = ValidatorId(0);
    let edits = vec![Edit::RotateKeys { validator, keys: derive_later_keys(validator) }];
    check_change(cluster, node, query, edits).await
}

async fn check_change(
    cluster: &Cluster,
    node: usize,
    query: &str,
    edits: Vec<Edit>,
) -> Result<ChangeResponse, Problem> {
    let change = Change { epoch: 1, expiry_height: Height(900), edits };
    let request = ChangeRequest { chain_id: *cluster.spec().chain_id(), change, approvals: None };
    let url = cluster.format_url(node, &format!("{}?{query}", routes::CHANGES));
    send_request(cluster.client.post(url).json(&request)).await
}

async fn assert_acceptance(cluster: &Cluster, nodes: &[usize]) {
    for &node in nodes {
        check_rotation(cluster, node, "").await.unwrap();
    }
}

async fn assert_refusal(cluster: &Cluster, nodes: &[usize], expected_detail: &str) {
    for &node in nodes {
        let problem = check_rotation(cluster, node, "").await.unwrap_err();
        assert_eq!(problem.code, ErrorCode::InvalidChange, "{problem:?}");
        assert!(problem.detail.contains(expected_detail), "{problem:?}");
    }
}

const ONLY_CHUNKS: &str =
    "validator 0 has the only copy of the chunks of shard 0 at heights 1 through 4";

#[tokio::test]
async fn refuses_to_rekey_the_only_replica_with_history() {
    let cluster = start_online_gateways(&[4]);
    delete_first_chunks(&cluster, &[2]);
    assert_eq!(get_error_code(check_rotation(&cluster, OBSERVER, "").await), ErrorCode::NodeBehind);
    report_window(&cluster, 4, 1);
    assert_acceptance(&cluster, &NODES).await;
    delete_first_chunks(&cluster, &[4]);
    assert_refusal(&cluster, &NODES, ONLY_CHUNKS).await;
    delete_first_chunks(&cluster, &[0]);
    assert_acceptance(&cluster, &NODES).await;
}

#[tokio::test]
async fn refuses_to_rekey_a_former_replica_with_the_only_history() {
    let cluster = start_online_gateways(&[]);
    let mut validators = cluster.spec().genesis().validators.clone();
    validators[0].shards.clear();
    let mut departures = Departures::default();
    departures.former_replicas.insert(SHARD, vec![ValidatorId(0)]);
    for node in &cluster.nodes {
        node.gateway.report_departures(departures.clone());
        node.gateway.report_placement(Arc::new(Placement::from_genesis(&validators, 2)));
    }
    assert_acceptance(&cluster, &NODES).await;
    delete_first_chunks(&cluster, &[2, 4]);
    assert_refusal(&cluster, &NODES, ONLY_CHUNKS).await;
}

#[tokio::test]
async fn refuses_to_rekey_the_only_validator_with_blocks() {
    let cluster = start_online_gateways(&[]);
    let delete_first_blocks = |node: usize| {
        cluster.nodes[node].store.blocks().prune(|&height| height > Height(4)).unwrap();
    };
    (1..5).for_each(delete_first_blocks);
    assert_acceptance(&cluster, &NODES).await;
    delete_first_blocks(5);
    assert_refusal(&cluster, &NODES, "the blocks of the chain at heights 1 through 4").await;
}

#[tokio::test]
async fn refuses_to_rekey_the_replica_with_the_longest_retention() {
    let cluster = start_online_gateways(&[]);
    report_window(&cluster, 2, 70);
    assert_acceptance(&cluster, &NODES).await;
    report_window(&cluster, 4, 70);
    assert_refusal(&cluster, &NODES, "the chunks of shard 0 at heights 1 through 16").await;
}

#[tokio::test]
async fn rekeys_an_unreachable_validator_unless_history_is_missing_and_not_abandoned() {
    let (cluster, nodes) = (start_online_gateways(&[]), &NODES[1..]);
    cluster.network.lock().disconnected_nodes.insert(0);
    assert_acceptance(&cluster, nodes).await;
    delete_first_chunks(&cluster, &[2, 4]);
    assert_refusal(&cluster, nodes, "may have the only copy of the chunks of shard 0").await;
    check_rotation(&cluster, OBSERVER, "abandon_history=true").await.unwrap();
}

#[tokio::test]
async fn calls_no_validator_stopped_before_the_first_acknowledgements() {
    let cluster = start_gateways();
    let head = ChainHead::from_genesis(cluster.spec().clone());
    let signature = BlsSignature([0; 48]);
    let body = BlockBody {
        version: cluster.spec().genesis().version,
        seed_reveal: Some(signature),
        ..BlockBody::default()
    };
    let block =
        head.build_block(head.duties().get_base_proposer(), head.get_next_timestamp_ms(), body);
    cluster.nodes[0].gateway.report_chain_head(head.apply_block(&block.unwrap()).unwrap().into());
    let problem = check_rotation(&cluster, 0, "").await.unwrap_err();
    assert_eq!((problem.code, problem.retryable), (ErrorCode::NodeBehind, true), "{problem:?}");
}

#[tokio::test]
async fn refuses_to_remove_only_a_replica_whose_history_no_other_would_backfill() {
    let cluster = start_online_gateways(&[]);
    let edits = vec![Edit::RemoveValidator { validator: ValidatorId(0) }];
    let check_removal = |query| check_change(&cluster, OBSERVER, query, edits.clone());
    delete_first_chunks(&cluster, &[2, 4]);
    report_window(&cluster, 2, 70);
    check_removal("").await.unwrap();
    report_window(&cluster, 4, 70);
    let problem = check_removal("").await.unwrap_err();
    let expected =
        "the removed validator 0 has the only copy of the chunks of shard 0 at heights 1";
    assert!(problem.detail.starts_with(expected), "{problem:?}");
    check_removal("abandon_history=true").await.unwrap();
}

#[tokio::test]
async fn activates_a_version_only_once_enough_running_nodes_support_it() {
    let cluster = crate::new_keys::start_version(ProtocolVersion::V5);
    let head = Arc::new(build_online_head(cluster.spec()));
    NODES.iter().for_each(|&node| cluster.nodes[node].gateway.report_chain_head(head.clone()));
    // Each of the 6 validators is one of the 3 replicas of a shard.
    for (outdated_nodes, is_forced, expected_suffix) in [
        (&[][..], false, None),
        (&[1], false, Some("validators: 1")),
        (&[1], true, None),
        (&[1, 3, 4], true, Some("validators: 1, 3, 4")),
    ] {
        cluster.network.lock().last_versions =
            outdated_nodes.iter().map(|&node| (node, Some(ProtocolVersion::V5))).collect();
        for node in NODES {
            let edits = vec![Edit::ActivateVersion { version: 6, is_forced }];
            match (check_change(&cluster, node, "", edits).await, expected_suffix) {
                (Ok(_), None) => {}
                (Err(problem), Some(suffix)) if problem.detail.ends_with(suffix) => {}
                (result, _) => panic!("{outdated_nodes:?}, is_forced={is_forced}: {result:?}"),
            }
        }
    }
    cluster.network.lock().last_versions = [(2, None)].into();
    let edits = |is_forced| vec![Edit::ActivateVersion { version: 6, is_forced }];
    let problem = check_change(&cluster, 0, "", edits(false)).await.unwrap_err();
    assert!(problem.retryable && problem.detail.ends_with("validators: 2"), "{problem:?}");
    check_change(&cluster, 0, "", edits(true)).await.unwrap();
    check_change(&cluster, 2, "", edits(false)).await.unwrap();
}
