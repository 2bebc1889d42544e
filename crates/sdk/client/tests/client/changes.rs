//! Submission of a change to nodes that disagree on it.

use std::sync::Arc;

use axum::{Json, body::Bytes, extract::State, http::StatusCode};
use basalt_api::{ChangeRequest, ChangeResponse, ChangeState, ErrorCode, Problem};
use basalt_client::ClientError;
use basalt_types::encoding::{decode, encode};
use basalt_types::{Change, Height};
use serde_json::{Value, json};

use crate::mock_node::Behavior::{self, Honest, Refuses, RunsOldRelease};
use crate::mock_node::MockNetwork;

type NodeState = State<(Arc<MockNetwork>, Behavior)>;

pub async fn get_node_status(State((network, behavior)): NodeState) -> Json<Value> {
    Json(json!({
        "version": if behavior == RunsOldRelease { "0.3.0" } else { "0.4.0" },
        "chain_id": network.chain.lock().ledger.spec().chain_id(),
        "role": "observer",
        "region": "local",
        "is_ready": true,
        "phase": "observing",
        "connected_peer_count": 1,
        "head_height": 1,
        "shards": [],
    }))
}

pub async fn submit_change(
    State((network, behavior)): NodeState,
    body: Bytes,
) -> Result<Vec<u8>, (StatusCode, Json<Problem>)> {
    let is_approved = decode::<ChangeRequest>(&body).unwrap().approvals.is_some();
    *network.approved_change_count.lock() += usize::from(is_approved);
    if let Refuses(code) = behavior {
        let problem = Problem::new(code, "refused");
        return Err((StatusCode::from_u16(problem.status).unwrap(), Json(problem)));
    }
    let state = if is_approved { ChangeState::Accepted } else { ChangeState::Valid };
    Ok(encode(&ChangeResponse { state, first_height: None }))
}

#[tokio::test]
async fn sends_approvals_only_if_most_upgraded_nodes_accept_the_change() {
    let (old, refusing) = (RunsOldRelease, Refuses(ErrorCode::InvalidChange));
    for (behaviors, is_accepted) in [
        (&[old, refusing, refusing][..], false),
        (&[old, old, old, refusing], false),
        (&[Honest, refusing, refusing], false),
        (&[Honest, refusing], false),
        (&[refusing, old, Honest, Honest], true),
        (&[old, Honest], true),
    ] {
        let network = MockNetwork::new();
        network.chain.lock().finalize_blocks(2);
        let client = network.create_client(behaviors).await;
        let change = Change { epoch: 1, expiry_height: Height(900), edits: Vec::new() };
        // The mock nodes verify no signature.
        let commit = network.chain.lock().heights[0].block.commit.clone();
        for (approvals, state) in
            [(None, ChangeState::Valid), (Some(&commit.precommits), ChangeState::Accepted)]
        {
            let answer = client.submit_change(&change, approvals).await.unwrap();
            let actual = answer.map(|response| response.state).map_err(|problem| problem.code);
            let expected = is_accepted.then_some(state).ok_or(ErrorCode::InvalidChange);
            assert_eq!(actual, expected, "{behaviors:?}");
        }
        assert_eq!(*network.approved_change_count.lock() > 0, is_accepted, "{behaviors:?}");
    }
}

#[tokio::test]
async fn sends_no_approvals_if_no_upgraded_node_answers() {
    let network = MockNetwork::new();
    network.chain.lock().finalize_blocks(2);
    let client = network.create_client(&[RunsOldRelease, RunsOldRelease]).await;
    let change = Change { epoch: 1, expiry_height: Height(900), edits: Vec::new() };
    let commit = network.chain.lock().heights[0].block.commit.clone();
    let error = client.submit_change(&change, Some(&commit.precommits)).await.unwrap_err();
    assert!(matches!(error, ClientError::Unavailable { .. }), "{error}");
    assert!(error.to_string().contains("upgrade a node"), "{error}");
    assert_eq!(*network.approved_change_count.lock(), 0);
}

#[tokio::test]
async fn sends_no_activation_to_a_release_that_does_not_check_the_running_nodes() {
    let network = MockNetwork::new();
    network.chain.lock().finalize_blocks(2);
    let client = network.create_client(&[Honest, Honest]).await;
    let edits = vec![basalt_types::Edit::ActivateVersion { version: 6, is_forced: false }];
    let change = Change { epoch: 1, expiry_height: Height(900), edits };
    let error = client.submit_change(&change, None).await.unwrap_err();
    assert!(error.to_string().contains("earlier releases than 0.6.0"), "{error}");
}
