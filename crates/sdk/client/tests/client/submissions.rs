use std::{collections::HashSet, sync::Arc, time::Duration};

use basalt_api::{Disposition, ErrorCode, TransactionState};
use basalt_client::{ClientError, ClientOptions, Rejection, Sender};
use basalt_runtime::testing::{OPENING_BALANCE, build_transfer, derive_account_key};
use basalt_types::DeclineReason;
use tokio::task::JoinSet;

use crate::mock_node::{Behavior::*, MockNetwork, RECIPIENT, RETRY_AFTER, SENDER, create_sender};

#[tokio::test]
async fn resends_the_same_bytes_and_pays_once_despite_one_faulty_node() {
    for behavior in [
        HangsAfterSubmission,
        ForgesSuccess,
        HidesTransactions,
        Drops,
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
async fn finds_the_outcome_in_chunks_if_the_only_node_rejects_falsely() {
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
async fn signs_again_after_another_process_used_the_nonce() {
    // The conflict is in the scanned chunks with 0 blocks, and precedes the attempt with 1.
    for block_count in [0, 1] {
        let (network, sender) = (MockNetwork::new(), create_sender());
        let client = network.create_client(&[Honest]).await;
        client.execute_operation(&sender, build_transfer(RECIPIENT, 1)).await.unwrap();
        {
            let next_nonce =
                network.submissions.lock()[0].1.transaction.replay_key.get_nonce().unwrap().0 + 1;
            let mut chain = network.chain.lock();
            let conflict = chain.ledger.sign_transfer(SENDER, RECIPIENT, 10, next_nonce);
            chain.mempool.push(conflict);
            chain.finalize_blocks(block_count);
        }
        client.execute_operation(&sender, build_transfer(RECIPIENT, 100)).await.unwrap();
        assert_eq!(network.get_received_amount(), 111, "block_count={block_count}");
    }
}

#[tokio::test]
async fn concurrent_tasks_get_distinct_consecutive_nonces() {
    let client = Arc::new(MockNetwork::new().create_client(&[Honest]).await);
    let (sender, mut tasks) = (Arc::new(create_sender()), JoinSet::new());
    for _ in 0..50 {
        let (client, sender) = (client.clone(), sender.clone());
        let operations = vec![build_transfer(RECIPIENT, 1); 2];
        tasks.spawn(async move { client.prepare_attempts(&sender, operations).await.unwrap() });
    }
    let attempts = tasks.join_all().await.concat();
    let nonces: HashSet<u64> = attempts
        .iter()
        .map(|attempt| attempt.transaction.replay_key.get_nonce().unwrap().0)
        .collect();
    let first = *nonces.iter().min().unwrap();
    assert_eq!(nonces, (first..first + 100).collect());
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
