//! Submissions that must wait, must not wait, or must not be rejected.

use std::time::{Duration, UNIX_EPOCH};

use basalt_api::{BatchRequest, BatchResponse, Disposition, TransactionState};
use basalt_runtime::testing::{build_hold, derive_account_key};
use basalt_types::{AccountId, Operation};

use super::*;

#[tokio::test]
async fn does_not_reject_a_hold_that_becomes_valid_with_time() {
    let (cluster, now_ms) = (start_gateways(), UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let hold = build_hold(&[(2, 3, 0, 5)], AccountId(2), now_ms + 31 * 86_400_000 + 600_000);
    let hold = cluster.ledger.sign_operation(AccountId(2), 0, hold.into());
    let problem = cluster.submit_transaction(0, &hold, "").await.unwrap_err();
    let expected = (ErrorCode::MalformedRequest, Disposition::NotAccepted, false);
    assert_eq!((problem.code, problem.disposition, problem.retryable), expected);
}

#[tokio::test]
async fn delays_a_transfer_until_no_includable_chunk_predates_its_recipient() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(3);
    let recipient = AccountId(cluster.ledger.ledger().count_accounts() + 1);
    let public_key = derive_account_key(recipient).get_public_key();
    let opening =
        cluster.ledger.sign_operation(AccountId(1), 0, Operation::OpenAccount { public_key });
    cluster.finalize_block(&[opening], &[]);
    let [delayed, other] = [(recipient, 0), (AccountId(3), 1)]
        .map(|(to, nonce)| cluster.ledger.sign_transfer(AccountId(2), to, 5, nonce));
    let response = tokio::spawn(cluster.submit_transaction(0, &delayed, ""));
    cluster.submit_transaction(0, &other, "").await.unwrap();
    for expected in [vec![other], vec![]] {
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(cluster.network.lock().mempool, expected);
        cluster.finalize_blocks(1);
    }
    assert_eq!(response.await.unwrap().unwrap().status.state, TransactionState::Accepted);
    assert_eq!(cluster.network.lock().mempool, [delayed]);
}

#[tokio::test]
async fn submits_a_transfer_to_an_unknown_recipient_only_after_the_read_barrier() {
    let mut cluster = start_gateways();
    cluster.finalize_blocks(3);
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(9999), 5, 0);
    let barrier_height = cluster.network.lock().barrier_height.take();
    let result = cluster.submit_transaction(0, &transfer, "").await;
    assert_eq!(get_error_code(result), ErrorCode::NodeBehind);
    assert_eq!(cluster.network.lock().mempool, []);
    cluster.network.lock().barrier_height = barrier_height;
    let response = cluster.submit_transaction(0, &transfer, "").await.unwrap();
    assert_eq!(response.status.state, TransactionState::Accepted);
}

#[tokio::test]
async fn refusal_names_the_height_of_its_cause_on_a_node_that_catches_up() {
    let mut cluster = start_gateways();
    let (sender, barrier_height) = (AccountId(2), cluster.ledger.ledger().height());
    let rotate_key = |cluster: &mut Cluster, signer, owner, nonce| {
        let public_key = derive_account_key(owner).get_public_key();
        let signed =
            cluster.ledger.sign_operation(sender, nonce, Operation::RotateKey { public_key });
        let signed = cluster
            .ledger
            .sign_with_key(signed.signed.transaction.clone(), &derive_account_key(signer));
        cluster.finalize_block(&[signed], &[]);
    };
    // A second sender prevents the check that precedes the routing.
    let transactions = [sender, AccountId(4)]
        .map(|from| cluster.ledger.sign_transfer(from, AccountId(3), 5, 2))
        .map(|transfer| TransactionJson::from_signed(cluster.spec(), &transfer.signed));
    let batch =
        BatchRequest { chain_id: *cluster.spec().chain_id(), transactions: transactions.into() };
    cluster.nodes[OBSERVER].is_paused = true;
    rotate_key(&mut cluster, sender, AccountId(3), 0);
    let invalid_height = cluster.ledger.ledger().height();
    // The node examines the refusal, and waits for the block that the replica has read the account at.
    cluster.network.lock().barrier_height = Some(barrier_height);
    let request = cluster.client.post(cluster.format_url(OBSERVER, routes::TRANSACTION_BATCH));
    let response = tokio::spawn(send_request::<BatchResponse>(request.json(&batch)));
    tokio::time::sleep(Duration::from_millis(100)).await;
    cluster.nodes[OBSERVER].is_paused = false;
    rotate_key(&mut cluster, AccountId(3), sender, 1);
    let problem = response.await.unwrap().unwrap().results.remove(0).error.unwrap();
    assert_eq!((problem.code, problem.height), (ErrorCode::InvalidSignature, Some(invalid_height)));
}
