//! Attempts that are submitted without their keys, their expiry, and orders.

use std::time::Duration;

use basalt_api::{Disposition, ErrorCode, TransactionState, derive_successor_id};
use basalt_client::{Client, ClientError, Rejection, Sender, SignedAttempt};
use basalt_runtime::testing::{OPENING_BALANCE, build_transfer, derive_account_key};
use basalt_types::{AccountId, DeclineReason, Operation, PaymentId, ProvenKey};

use crate::mock_chain::MockChain;
use crate::mock_node::{Behavior::*, MockNetwork, RECIPIENT, SENDER, create_sender};

async fn sign_transfer(
    client: &Client,
    from: AccountId,
    payment_id: Option<PaymentId>,
    amount: u64,
) -> SignedAttempt {
    let sender = Sender::new(from, derive_account_key(from));
    let attempt =
        client.prepare_attempt(&sender, payment_id, build_transfer(RECIPIENT, amount), None);
    client.sign_attempts(&sender, vec![attempt.await.unwrap()]).await.unwrap().remove(0)
}

#[tokio::test]
async fn batch_of_several_senders_gives_each_attempt_its_own_result() {
    for behavior in [Honest, Drops, HidesTransactions, Refuses(ErrorCode::Congested)] {
        let network = MockNetwork::new();
        *network.chain.lock() = MockChain::with_expiry(11, 128);
        let (client, id) =
            (network.create_client(&[Honest]).await, Some(network.create_payment_id(1)));
        let paid = client.submit_signed_attempt(&sign_transfer(&client, SENDER, id, 1).await).await;
        let repeated = sign_transfer(&client, AccountId(6), None, 10).await;
        let mut wrong_key = sign_transfer(&client, SENDER, None, 10_000).await;
        wrong_key.signatures = repeated.signatures.clone();
        let with_nonce = vec![network.build_nonce_attempt(1000, 5)];
        let attempts = [
            repeated.clone(),
            repeated,
            sign_transfer(&client, AccountId(7), None, 100).await,
            client.sign_attempts(&create_sender(), with_nonce).await.unwrap().remove(0),
            sign_transfer(&client, SENDER, id, 2).await,
            sign_transfer(&client, SENDER, None, OPENING_BALANCE.0 + 1).await,
            wrong_key,
        ];
        let client = network.create_client(&[behavior, Honest]).await;
        let task = tokio::spawn(async move { client.submit_signed_attempts(&attempts).await });
        let (receipts, errors): (Vec<_>, Vec<_>) =
            task.await.unwrap().into_iter().partition(Result::is_ok);
        let repeats = Vec::from_iter(receipts.iter().flatten().map(|receipt| receipt.is_repeat));
        assert_eq!(repeats, [false, true, false, false], "{behavior:?}: {errors:?}");
        let errors = Vec::from_iter(errors.into_iter().filter_map(Result::err));
        let [conflict, decline, wrong_key] = &errors[..] else { panic!("{errors:?}") };
        assert!(matches!(conflict.error, ClientError::Rejected(Rejection::PaymentConflict { .. })));
        let first = conflict.receipt.as_ref().unwrap();
        assert_eq!((first.id, first.status.state), (paid.unwrap().id, TransactionState::Credited));
        let reason = decline.receipt.as_ref().unwrap().status.decline_reason;
        assert_eq!(reason, Some(DeclineReason::InsufficientFunds));
        assert!(wrong_key.to_string().contains("has another key"), "{behavior:?}: {wrong_key}");
        assert_eq!(network.get_received_amount(), 1111, "{behavior:?}");
    }
}

#[tokio::test]
async fn batch_proves_the_expiry_of_dropped_attempts() {
    let client = MockNetwork::new().create_client(&[Drops]).await;
    let signed = sign_transfer(&client, SENDER, None, 1).await;
    let error = client.submit_signed_attempts(&[signed]).await.remove(0).unwrap_err().error;
    assert_eq!(error.get_disposition(), Disposition::NotAccepted);
}

#[tokio::test]
async fn explicit_expiry_is_limited_only_by_the_chain() {
    let client = MockNetwork::new().create_client(&[Honest]).await;
    let (head, limit) =
        (client.get_head_height().await.unwrap(), client.spec().parameters().max_expiry_blocks);
    for (expiry_blocks, expected) in [(0, 0), (limit, limit), (limit + 1, limit)] {
        let height = client.choose_expiry_height(Some(expiry_blocks)).await.unwrap();
        assert_eq!(height, head.saturating_add(expected.into()), "expiry_blocks={expiry_blocks}");
    }
    let (sender, transfer) = (create_sender(), build_transfer(RECIPIENT, 1));
    let mut attempt = client.prepare_attempt(&sender, None, transfer, None).await.unwrap();
    attempt.transaction.expiry_height = head.saturating_add(limit.into());
    client.submit_attempt(&sender, &attempt).await.unwrap();
}

#[tokio::test]
async fn order_near_the_end_of_its_window_continues_with_the_successor() {
    for (remaining_ms, uses_successor) in [(4000, true), (9000, false)] {
        let network = MockNetwork::new();
        network.chain.lock().pass_payment_window();
        let client = network.create_client(&[Honest]).await;
        client.get_head_height().await.unwrap();
        let window_ms = client.spec().parameters().get_payment_id_window_ms();
        let first_id =
            PaymentId::new(client.get_verified_timestamp_ms() + remaining_ms - window_ms, [1; 10]);
        let payment_id = client.resolve_payment_id(SENDER, first_id).await.unwrap();
        let successor_id = derive_successor_id(client.spec(), first_id);
        assert_eq!(payment_id, if uses_successor { successor_id } else { first_id });
        let signed = sign_transfer(&client, SENDER, Some(payment_id), 7).await;
        let receipt = client.submit_signed_attempt(&signed).await.unwrap();
        let (sender, transfer) = (create_sender(), build_transfer(RECIPIENT, 7));
        let repeat = client.execute_order(&sender, first_id, transfer, |_| {}).await.unwrap();
        assert_eq!((repeat.id, network.get_received_amount()), (receipt.id, 7));
    }
}

#[tokio::test]
async fn proposal_that_a_node_executes_under_another_id_is_not_rejected() {
    let network = MockNetwork::new();
    let client = network.create_client(&[ChangesExpiry]).await;
    let new_key = derive_account_key(RECIPIENT);
    let rotation = Operation::RotateKey { public_key: new_key.get_public_key() };
    let (new_keys, lifetime) = ([ProvenKey::from_secret_key(&new_key)], Duration::from_secs(600));
    let mut proposal =
        client.create_proposal(SENDER, rotation, &new_keys, lifetime, None).await.unwrap();
    proposal.approve(client.spec(), SENDER, &derive_account_key(SENDER)).await.unwrap();
    // The mock serves no account history, so the client cannot find the other id.
    let error = client.submit_proposal(&proposal).await.unwrap_err().error;
    assert!(matches!(error, ClientError::Unknown { .. }), "{error}");
    assert_eq!(network.chain.lock().get_account(SENDER).unwrap().sequence, 1);
}
