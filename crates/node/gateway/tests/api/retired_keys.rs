//! Blocks of an ended epoch that have a valid commit, but that the later chain lacks.

use std::sync::Arc;

use basalt_api::testing::{derive_later_keys, sign_commit};
use basalt_api::{AccountResponse, BlockResponse, CurrencyListResponse, ErrorCode};
use basalt_types::{AccountId, Change, Currency, Edit, EpochProof, Hash, Height, ValidatorId};

use crate::{Cluster, cluster::ReplyFault, get_error_code, start_gateways};

/// Teaches every node an epoch with a rotated key, which follows another block than their head.
fn start_epoch(cluster: &Cluster) {
    let validator = ValidatorId(0);
    add_epoch(cluster, vec![Edit::RotateKeys { validator, keys: derive_later_keys(validator) }]);
}

fn add_epoch(cluster: &Cluster, edits: Vec<Edit>) {
    cluster.spec().add_epoch(build_epoch_proof(cluster, edits)).unwrap();
}

fn build_epoch_proof(cluster: &Cluster, edits: Vec<Edit>) -> EpochProof {
    let state_hash = Hash::default();
    let change = Change { epoch: 1, expiry_height: Height(900), edits };
    let mut last_header = cluster.history.last().unwrap().block.to_finalized_header();
    last_header.header.chain_state_hash = EpochProof::compute_commitment(&state_hash, &change);
    last_header.commit = sign_commit(cluster.spec(), &last_header.header, usize::MAX);
    EpochProof { last_header, state_hash, change }
}

#[tokio::test]
async fn answers_no_read_from_a_chain_that_misses_the_end_of_its_epoch() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(2);
    start_epoch(&cluster);
    let path = format!("/v1/accounts/{}?min_height=1", AccountId(4));
    let response = cluster.get_json::<AccountResponse>(0, &path).await;
    assert_eq!(get_error_code(response), ErrorCode::NodeBehind);
    cluster.finalize_blocks(1);
    assert!(cluster.get_json::<AccountResponse>(0, &path).await.is_ok());
}

#[tokio::test]
async fn takes_a_pruned_block_of_an_ended_epoch_only_if_its_successor_names_it() {
    const ARCHIVE: usize = 5;
    let mut cluster = start_gateways();
    cluster.finalize_blocks(70);
    start_epoch(&cluster);
    cluster.finalize_blocks(1);
    for (index, node) in cluster.nodes.iter().enumerate() {
        node.store.blocks().prune(|height| height.0 > 30 || index == ARCHIVE).unwrap();
    }
    let mut forged = cluster.history[4].block.clone();
    Arc::make_mut(&mut forged.block).header.timestamp_ms += 1;
    forged.commit = sign_commit(cluster.spec(), &forged.block.header, usize::MAX);
    cluster.nodes[ARCHIVE].store.blocks().put(Height(5), &forged).unwrap();
    let response = cluster.get_json::<BlockResponse>(0, "/v1/blocks/7").await;
    assert_eq!(response.unwrap().height, Height(7));
    let response = cluster.get_json::<BlockResponse>(0, "/v1/blocks/5").await;
    assert_eq!(get_error_code(response), ErrorCode::HistoryUnavailable);
}

#[tokio::test]
async fn lists_an_added_currency_only_from_the_first_height_of_its_epoch() {
    let mut cluster = start_gateways();
    let usd = cluster.spec().genesis().currencies[0].clone();
    let currency = Currency { code: "GBP".into(), ..usd };
    add_epoch(&cluster, vec![Edit::AddCurrency { currency }]);
    // The node's head becomes the block that ends the epoch.
    let proof = cluster.spec().list_epoch_proofs(0, 1).remove(0);
    let mut last_block = cluster.history[0].block.clone();
    Arc::make_mut(&mut last_block.block).header = proof.last_header.header.clone();
    cluster.history[0].block = last_block;
    let node = cluster.add_node(None, &[]);
    for (height, expected) in [(1, false), (2, true)] {
        let path = format!("/v1/currencies?min_height={height}");
        let list: CurrencyListResponse = cluster.get_json(node, &path).await.unwrap();
        assert_eq!(list.height, Height(height));
        assert_eq!(list.currencies.iter().any(|currency| currency.code == "GBP"), expected);
        cluster.finalize_blocks(1);
    }
}

#[tokio::test]
async fn finds_a_block_whose_epoch_ends_during_the_search() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(10);
    let validator = ValidatorId(0);
    let edit = Edit::RotateKeys { validator, keys: derive_later_keys(validator) };
    let proof = build_epoch_proof(&cluster, vec![edit]);
    // The node stores no block, and its head is the one that ends the epoch.
    let last_block = &mut cluster.history.last_mut().unwrap().block.block;
    Arc::make_mut(last_block).header = proof.last_header.header.clone();
    let (node, spec) = (cluster.add_node(None, &[]), cluster.spec().clone());
    let end_epoch: ReplyFault = Arc::new(move |reply| {
        spec.add_epoch(proof.clone()).unwrap();
        Some(reply)
    });
    cluster.network.lock().reply_faults.extend((0..node).map(|peer| (peer, end_epoch.clone())));
    let response = cluster.get_json::<BlockResponse>(node, "/v1/blocks/5").await;
    assert_eq!(response.unwrap().height, Height(5));
    assert_eq!(cluster.spec().get_latest_validators().epoch(), 1);
}
