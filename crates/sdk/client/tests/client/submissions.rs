use std::time::Duration;

use basalt_api::{Disposition, ErrorCode, TransactionState, derive_successor_id};
use basalt_client::{ClientError, ClientOptions, PaymentStatus, Rejection, Sender};
use basalt_runtime::testing::{OPENING_BALANCE, build_transfer, derive_account_key};
use basalt_types::{DeclineReason, Height, Operation, PaymentId, ProtocolVersion};

use crate::mock_chain::MockChain;
use crate::mock_node::{Behavior::*, MockNetwork, RECIPIENT, RETRY_AFTER, SENDER, create_sender};

#[tokio::test]
async fn resends_the_same_bytes_and_pays_once_despite_one_faulty_node() {
    for behavior in [
        HangsAfterSubmission,
        ForgesSuccess,
        HidesTransactions,
        Drops,
        SwapsPayment,
        Refuses(ErrorCode::Overloaded),
        Refuses(ErrorCode::Expired),
        RejectsFalsely(ErrorCode::NonceUsed),
        RejectsFalsely(ErrorCode::InvalidSignature),
    ] {
        let network = MockNetwork::new();
        let client = network.create_client(&[behavior, Honest]).await;
        let result = client.execute_operation(&create_sender(), build_transfer(RECIPIENT, 7)).await;
        assert_eq!(result.unwrap().status.state, TransactionState::Credited, "{behavior:?}");
        assert_eq!(network.get_received_amount(), 7, "{behavior:?}");
        let submissions = network.submissions.lock();
        assert!(submissions.iter().all(|(_, signed)| *signed == submissions[0].1), "{behavior:?}");
    }
}

#[tokio::test]
async fn proves_the_outcome_if_the_only_node_rejects_falsely() {
    for code in [ErrorCode::Expired, ErrorCode::InvalidSignature] {
        let network = MockNetwork::new();
        let client = network.create_client(&[RejectsFalsely(code)]).await;
        client.execute_operation(&create_sender(), build_transfer(RECIPIENT, 7)).await.unwrap();
        assert_eq!(network.get_received_amount(), 7, "{code}");
    }
}

#[tokio::test]
async fn reports_unknown_without_evidence_and_resolves_it_later() {
    let (network, sender) = (MockNetwork::new(), create_sender());
    let timeout = Duration::from_secs(3);
    let options =
        ClientOptions { read_timeout: timeout, transaction_timeout: timeout, ..Default::default() };
    let client = network.create_client_with(&[HidesTransactions], options).await;
    let error = client.execute_operation(&sender, build_transfer(RECIPIENT, 7)).await.unwrap_err();
    let ClientError::Unknown { attempt, .. } = error else { panic!("unexpected error: {error}") };

    let client = network.create_client(&[Honest]).await;
    let receipt = client.submit_attempt(&sender, &attempt).await.unwrap();
    assert_eq!(receipt.status.state, TransactionState::Credited);
    assert_eq!(network.get_received_amount(), 7);
}

#[tokio::test]
async fn honors_retry_after_until_the_expiry_is_proved() {
    let (network, sender) = (MockNetwork::new(), create_sender());
    let client = network.create_client(&[Refuses(ErrorCode::Congested); 2]).await;
    let attempts =
        client.prepare_attempts(&sender, vec![build_transfer(RECIPIENT, 7)]).await.unwrap();
    let error = client.submit_attempt(&sender, &attempts[0]).await.unwrap_err();
    assert_eq!(error.get_disposition(), Disposition::NotAccepted);
    assert!(client.get_verified_height() >= attempts[0].transaction.expiry_height);
    let submissions = network.submissions.lock();
    assert!(submissions.len() >= 3);
    assert!(submissions.windows(2).all(|pair| pair[1].0 - pair[0].0 >= RETRY_AFTER));
}

#[tokio::test]
async fn stored_attempt_with_a_nonce_executes_once_or_is_proved_to_have_lost_it() {
    for conflict_amount in [None, Some(10)] {
        let (network, sender) = (MockNetwork::new(), create_sender());
        let client = network.create_client(&[Honest]).await;
        let attempt = network.build_nonce_attempt(7, 5);
        if let Some(amount) = conflict_amount {
            network.queue_attempt(&network.build_nonce_attempt(amount, 5));
            network.chain.lock().finalize_blocks(1);
        }
        for _ in 0..2 {
            let error = client.submit_attempt(&sender, &attempt).await.err();
            assert_eq!(
                error.map(|error| error.get_disposition()),
                conflict_amount.map(|_| Disposition::NotAccepted)
            );
        }
        assert_eq!(network.get_received_amount(), conflict_amount.unwrap_or(7));
    }
}

#[tokio::test]
async fn follows_an_attempt_with_a_nonce_through_a_late_chunk() {
    for (version, credit_height) in [(ProtocolVersion::V4, 4), (ProtocolVersion::V5, 3)] {
        let network = MockNetwork::new();
        *network.chain.lock() = crate::mock_chain::MockChain::with_version(11, version);
        let attempt = network.build_nonce_attempt(7, 5);
        network.queue_attempt(&attempt);
        network.chain.lock().finalize_late_chunk();
        network.chain.lock().finalize_blocks(1);
        let client = network.create_client(&[Honest]).await;
        let status = client.wait_for_outcomes(&[attempt]).await.unwrap()[0].status;
        let expected = (Some(Height(3)), Some(Height(credit_height)));
        assert_eq!((status.debit_height, status.credit_height), expected);
    }
}

#[tokio::test]
async fn equal_payments_of_new_clients_all_execute_without_a_read_barrier_or_the_account() {
    let network = MockNetwork::new();
    let mut attempts = Vec::new();
    for _ in 0..20 {
        let client = network.create_client(&[RefusesReads]).await;
        let operations = vec![build_transfer(RECIPIENT, 1)];
        attempts.extend(client.prepare_attempts(&create_sender(), operations).await.unwrap());
    }
    attempts.iter().for_each(|attempt| network.queue_attempt(attempt));
    // The mock chain's time is decades before the local time.
    let client = network.create_client(&[RefusesReads]).await;
    client.execute_operation(&create_sender(), build_transfer(RECIPIENT, 1)).await.unwrap();
    assert_eq!(network.get_received_amount(), 21);
}

#[tokio::test]
async fn repeated_payment_id_returns_the_first_outcome_with_its_terms() {
    let (network, transfer) = (MockNetwork::new(), build_transfer(RECIPIENT, 7));
    let (client, payment_id) =
        (network.create_client(&[Honest]).await, network.create_payment_id(1));
    let expected = PaymentStatus::Pending { height: Height(1) };
    assert_eq!(client.get_payment(SENDER, payment_id).await.unwrap(), expected);
    let first =
        client.execute_payment(&create_sender(), payment_id, transfer.clone()).await.unwrap();
    assert_eq!((&first.operation, first.is_repeat), (&transfer, false));
    let expected = PaymentStatus::Executed(first.clone());
    assert_eq!(client.get_payment(SENDER, payment_id).await.unwrap(), expected);
    for behavior in [Honest, HidesTransactions, Refuses(ErrorCode::Expired)] {
        let client = network.create_client(&[behavior, Honest]).await;
        for key_account in [SENDER, RECIPIENT] {
            let sender = Sender::new(SENDER, derive_account_key(key_account));
            let repeat =
                client.execute_payment(&sender, payment_id, transfer.clone()).await.unwrap();
            assert_eq!((repeat.id, repeat.is_repeat), (first.id, true), "{behavior:?}");
        }
    }
    let result =
        client.execute_payment(&create_sender(), payment_id, build_transfer(RECIPIENT, 8)).await;
    let expected =
        Rejection::PaymentConflict { payment_id, id: first.id, operation: transfer.into() };
    assert!(matches!(result, Err(ClientError::Rejected(rejection)) if rejection == expected));
    assert_eq!(network.get_received_amount(), 7);
}

#[tokio::test]
async fn rejects_an_unused_payment_id_outside_its_window_before_submitting() {
    let network = MockNetwork::new();
    let (old_id, future_id) = (network.create_payment_id(1), PaymentId::new(1 << 47, [0; 10]));
    network.chain.lock().pass_payment_window();
    let client = network.create_client(&[Honest]).await;
    for (payment_id, expected) in [
        (old_id, Rejection::PaymentIdExpired { payment_id: old_id }),
        (future_id, Rejection::PaymentIdTooEarly { payment_id: future_id }),
    ] {
        let result = client
            .execute_payment(&create_sender(), payment_id, build_transfer(RECIPIENT, 7))
            .await;
        assert!(
            matches!(&result, Err(ClientError::Rejected(rejection)) if *rejection == expected),
            "{result:?}"
        );
    }
    assert!(network.submissions.lock().is_empty());
}

#[tokio::test]
async fn workers_move_an_expired_order_to_one_successor_id() {
    let (network, transfer) = (MockNetwork::new(), build_transfer(RECIPIENT, 7));
    let first_id = network.create_payment_id(1);
    let execute_order = async || {
        let client = network.create_client(&[Honest]).await;
        let payment_id = client.resolve_payment_id(SENDER, first_id).await.unwrap();
        client.execute_payment(&create_sender(), payment_id, transfer.clone()).await.unwrap()
    };
    network.chain.lock().pass_payment_window();
    let mut receipts = futures::future::join_all([execute_order(), execute_order()]).await;
    receipts.push(execute_order().await);
    let expected = derive_successor_id(network.chain.lock().ledger.spec(), first_id);
    assert!(receipts.iter().all(|receipt| receipt.payment_id == Some(expected)), "{receipts:?}");
    assert_eq!(network.get_received_amount(), 7);
}

#[tokio::test]
async fn an_id_of_the_local_time_far_ahead_of_the_chain_is_neither_submitted_nor_rejected() {
    let network = MockNetwork::new();
    let client = network.create_client(&[Honest]).await;
    // The mock chain's time is decades before the local time.
    let payment_id =
        PaymentId::new(network.create_payment_id(1).get_created_ms() + 420_000, [0; 10]);
    let result =
        client.execute_payment(&create_sender(), payment_id, build_transfer(RECIPIENT, 7)).await;
    let error = result.unwrap_err();
    assert!(matches!(error, ClientError::Unavailable { .. }), "{error:?}");
    assert!(error.to_string().contains("check the local clock"), "{error}");
    assert!(network.submissions.lock().is_empty());
}

#[tokio::test]
async fn long_lived_sender_learns_of_a_replaced_key_before_signing() {
    let (network, sender) = (MockNetwork::new(), create_sender());
    let options = ClientOptions { max_staleness: Duration::ZERO, ..Default::default() };
    let client = network.create_client_with(&[Honest], options).await;
    client.execute_operation(&sender, build_transfer(RECIPIENT, 7)).await.unwrap();
    let key = basalt_types::ProvenKey::from_secret_key(&derive_account_key(RECIPIENT));
    let rotation = Operation::RotateKey { public_key: key.public_key() };
    let result = client.execute_operation(&create_sender(), rotation.clone()).await;
    assert!(
        matches!(result, Err(ClientError::Rejected(Rejection::InvalidOperation(_)))),
        "{result:?}"
    );
    client.execute_operation(&create_sender().with_new_keys([key]), rotation).await.unwrap();
    let result = client.prepare_attempts(&sender, vec![build_transfer(RECIPIENT, 7)]).await;
    assert!(matches!(result, Err(ClientError::Rejected(Rejection::WrongKey { .. }))), "{result:?}");
}

#[tokio::test]
async fn reports_a_wrong_key_after_signing_only_once_the_signature_has_expired() {
    let client = MockNetwork::new().create_client(&[Honest]).await;
    let attempts = client
        .prepare_attempts(&create_sender(), vec![build_transfer(RECIPIENT, 7)])
        .await
        .unwrap();
    let result = client
        .submit_attempt(&Sender::new(SENDER, derive_account_key(RECIPIENT)), &attempts[0])
        .await;
    assert!(matches!(result, Err(ClientError::Rejected(Rejection::WrongKey { .. }))), "{result:?}");
    assert!(client.get_verified_height() >= attempts[0].transaction.expiry_height);
}

#[tokio::test]
async fn reports_a_proved_decline_as_rejected() {
    let client = MockNetwork::new().create_client(&[Honest]).await;
    let transfer = build_transfer(RECIPIENT, OPENING_BALANCE.0 + 1);
    let task =
        tokio::spawn(async move { client.execute_operation(&create_sender(), transfer).await });
    let error = task.await.unwrap().unwrap_err();
    let ClientError::Rejected(Rejection::Declined { reason, .. }) = error else {
        panic!("{error}")
    };
    assert_eq!(reason, DeclineReason::InsufficientFunds);
}

#[tokio::test]
async fn rejects_wrong_key_and_zero_amount_before_submitting() {
    let network = MockNetwork::new();
    let client = network.create_client(&[Honest]).await;
    for (sender, amount) in
        [(Sender::new(SENDER, derive_account_key(RECIPIENT)), 1), (create_sender(), 0)]
    {
        let result = client.execute_operation(&sender, build_transfer(RECIPIENT, amount)).await;
        assert_eq!(result.unwrap_err().get_disposition(), Disposition::Rejected);
    }
    assert!(network.submissions.lock().is_empty());
}

#[tokio::test]
async fn follows_each_attempt_with_a_nonce_to_its_part_of_a_divided_batch() {
    for (version, expected) in [(ProtocolVersion::V4, [3, 4]), (ProtocolVersion::V5, [2, 2])] {
        let network = MockNetwork::new();
        *network.chain.lock() = crate::mock_chain::MockChain::with_version(65, version);
        let attempts = Vec::from_iter((0..65).map(|index| {
            let mut attempt = network.build_nonce_attempt(1, index);
            attempt.transaction.operation =
                build_transfer(basalt_types::AccountId(2 * index + 1), 1);
            network.queue_attempt(&attempt);
            attempt
        }));
        network.chain.lock().finalize_blocks(1);
        (0..2).for_each(|_| network.chain.lock().finalize_smallest_chunks());
        let client = network.create_client(&[Honest]).await;
        let outcomes = client.wait_for_outcomes(&attempts[63..]).await.unwrap();
        let heights = Vec::from_iter(outcomes.iter().map(|outcome| outcome.status.credit_height));
        assert_eq!(heights, expected.map(Height).map(Some));
    }
}

#[tokio::test]
async fn does_not_resolve_a_payment_id_whose_status_is_unknown() {
    let network = MockNetwork::new();
    network.chain.lock().pass_payment_window();
    let client = network.create_client(&[LacksPayments]).await;
    let result = client.resolve_payment_id(SENDER, network.create_payment_id(1)).await;
    assert!(matches!(result, Err(ClientError::Unavailable { .. })), "{result:?}");
}

#[tokio::test]
async fn continues_with_the_successor_of_a_generated_id_that_expires() {
    let (network, mut payment_ids) = (MockNetwork::new(), Vec::new());
    let client = network.create_client(&[Honest]).await;
    let record_attempt = |attempt: &basalt_client::Attempt| {
        if payment_ids.is_empty() {
            let mut chain = network.chain.lock();
            chain.finalize_blocks(5);
            chain.pass_payment_window();
        }
        payment_ids.extend(attempt.transaction.replay_key.get_payment_id());
    };
    let (sender, transfer) = (create_sender(), build_transfer(RECIPIENT, 7));
    let receipt = client.execute_with_callback(&sender, None, transfer, record_attempt).await;
    assert_eq!(payment_ids, [payment_ids[0], derive_successor_id(client.spec(), payment_ids[0])]);
    assert_eq!(receipt.unwrap().payment_id, Some(payment_ids[1]));
}

#[tokio::test]
async fn pays_on_a_chain_with_the_lowest_max_expiry_blocks() {
    let network = MockNetwork::new();
    *network.chain.lock() = MockChain::with_expiry(11, basalt_types::MIN_EXPIRY_BLOCKS);
    let client = network.create_client(&[Honest]).await;
    client.execute_operation(&create_sender(), build_transfer(RECIPIENT, 7)).await.unwrap();
    assert_eq!(network.get_received_amount(), 7);
}
