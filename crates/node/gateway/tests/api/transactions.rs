//! Submission and status, and the absence of false rejections.

use basalt_api::TransactionState::{
    Accepted, Applied, Credited, Debited, Declined, Expired, Pending, Refused,
};
use basalt_api::{
    BatchResponse, BinaryBatch, Disposition, ErrorCode, StatusRequest, StatusResponse,
    TransactionResponse, routes,
};
use basalt_mempool::AdmissionError;
use basalt_runtime::testing::{build_transfer, derive_account_key};
use basalt_types::encoding::{decode, encode};
use basalt_types::{AccountId, DeclineReason, Height, Operation, Outcome, SecretKey, ShardId};
use basalt_verify::{ProofError, ProofVerifier};

use crate::{
    Cluster, MAX_EXPIRY_BLOCKS, OBSERVER, VERSIONS, get_error_code, start_gateways,
    start_gateways_at,
};

pub async fn post_binary<T: borsh::BorshDeserialize>(
    cluster: &Cluster,
    node: usize,
    path: &str,
    body: Vec<u8>,
) -> T {
    let request = cluster.client.post(cluster.format_url(node, path)).body(body);
    let request = request
        .header("content-type", routes::BINARY_MEDIA_TYPE)
        .header("accept", routes::BINARY_MEDIA_TYPE);
    decode(&request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap())
        .unwrap()
}

#[tokio::test]
async fn reports_and_proves_each_stage_on_every_node() {
    for version in VERSIONS {
        assert_each_stage(start_gateways_at(version)).await;
    }
}

async fn assert_each_stage(mut cluster: Cluster) {
    let verifier = ProofVerifier::new(cluster.spec().clone());
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 50, 0);
    let response = cluster.submit_transaction(OBSERVER, &transfer, "").await.unwrap();
    assert_eq!((response.status.state, response.height), (Accepted, None));
    assert_eq!(cluster.network.lock().barrier_count, 0);
    assert_eq!(
        cluster.get_transaction(OBSERVER, &transfer, "").await.unwrap().status.state,
        Pending
    );

    let steps = [
        (vec![ShardId(1)], Debited, None),
        (vec![ShardId(1)], Debited, None),
        (vec![], Credited, Some(Height(4))),
        (vec![], Credited, Some(Height(4))),
    ];
    for (omitted_shards, state, credit_height) in steps {
        cluster.finalize_block(&[], &omitted_shards);
        for node in 0..=OBSERVER {
            let response =
                cluster.get_transaction(node, &transfer, "proof=true&min_height=1").await.unwrap();
            let status = response.status;
            assert_eq!(
                (status.state, status.debit_height, status.credit_height),
                (state, Some(Height(2)), credit_height)
            );
            assert_eq!(
                verifier.verify_transaction(&cluster.compute_id(&transfer), &response),
                Ok(())
            );
        }
    }
}

#[tokio::test]
async fn verifier_rejects_each_altered_field() {
    let mut cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 50, 0);
    cluster.finalize_block(std::slice::from_ref(&transfer), &[ShardId(1)]);
    cluster.finalize_blocks(1);
    let original = cluster.get_transaction(0, &transfer, "proof=true").await.unwrap();
    let verify_altered = |alter: fn(&mut TransactionResponse)| {
        let mut response = original.clone();
        alter(&mut response);
        ProofVerifier::new(cluster.spec().clone())
            .verify_transaction(&original.id, &response)
            .unwrap_err()
    };
    let status_mismatch = ProofError::Mismatch { field: "status" };
    assert_eq!(verify_altered(|response| response.proof = None), ProofError::Missing);
    assert_eq!(
        verify_altered(|response| response.status.credit_height = Some(Height(2))),
        status_mismatch
    );
    assert_eq!(
        verify_altered(|response| response.proof.as_mut().unwrap().credit = None),
        status_mismatch
    );
    let error = verify_altered(|response| {
        response.proof.as_mut().unwrap().transaction.0.replay_key = basalt_types::Nonce(99).into()
    });
    assert_eq!(error, ProofError::Mismatch { field: "id" });
    let error = verify_altered(|response| {
        response.proof.as_mut().unwrap().outcome.0 = Outcome::Declined(DeclineReason::ShardFull)
    });
    assert_eq!(error, ProofError::Path { root_name: "outcomes_root" });
    let error = verify_altered(|response| {
        response.proof.as_mut().unwrap().debit.chunk_header.0.account_count += 1
    });
    assert_eq!(error, ProofError::Mismatch { field: "chunk_header" });
    let error = verify_altered(|response| {
        response.proof.as_mut().unwrap().debit.shard.summary.0.account_count += 1
    });
    assert_eq!(error, ProofError::Path { root_name: "shards_root" });
    let error = verify_altered(|response| {
        response.proof.as_mut().unwrap().debit.shard.header.0.timestamp_ms += 1
    });
    assert_eq!(error, ProofError::Commit(basalt_types::CertificateError::InvalidSignature));
}

#[tokio::test]
async fn waits_for_the_requested_stage_or_the_timeout() {
    let mut cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 50, 0);
    let response =
        cluster.submit_transaction(0, &transfer, "wait=debit&timeout_ms=1").await.unwrap();
    assert_eq!((response.status.state, response.height), (Pending, Some(Height(1))));

    let debit = tokio::spawn(cluster.submit_transaction(
        0,
        &transfer,
        "wait=debit&timeout_ms=30000&min_height=1",
    ));
    let credit = tokio::spawn(cluster.submit_transaction(
        OBSERVER,
        &transfer,
        "wait=credit&timeout_ms=30000&min_height=1",
    ));
    while cluster.network.lock().mempool.len() < 3 {
        tokio::task::yield_now().await;
    }
    cluster.finalize_block(&[], &[ShardId(1)]);
    assert_eq!(debit.await.unwrap().unwrap().status.state, Debited);
    cluster.finalize_blocks(1);
    assert_eq!(credit.await.unwrap().unwrap().status.credit_height, Some(Height(3)));
}

#[tokio::test]
async fn answers_each_item_of_a_binary_batch() {
    // A later version accepts an opening only with the proof of its key, which JSON carries.
    let mut cluster = start_gateways_at(basalt_types::ProtocolVersion::V4);
    cluster.use_sdk_headers();
    let public_key = SecretKey::from_seed(&[1; 32]).get_public_key();
    let transactions = [
        cluster.ledger.sign_transfer(AccountId(3), AccountId(5), 1, 0),
        cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 0, 0),
        cluster.ledger.sign_transfer(AccountId(2), AccountId(3), u64::MAX, 1),
        cluster.ledger.sign_operation(AccountId(1), 0, Operation::OpenAccount { public_key }),
    ];
    let signed = transactions.iter().map(|transaction| transaction.signed.clone()).collect();
    let body = encode(&BinaryBatch { chain_id: *cluster.spec().chain_id(), transactions: signed });
    let response: BatchResponse =
        post_binary(&cluster, 0, routes::TRANSACTION_BATCH, body.clone()).await;
    let list_states = |response: &BatchResponse| {
        Vec::from_iter(response.results.iter().map(|item| item.status.state))
    };
    assert_eq!(list_states(&response), [Accepted, Refused, Accepted, Accepted]);
    assert_eq!(response.results[1].error.as_ref().unwrap().code, ErrorCode::InvalidTransaction);

    cluster.finalize_blocks(1);
    let response: BatchResponse = post_binary(&cluster, 0, routes::TRANSACTION_BATCH, body).await;
    assert_eq!(list_states(&response), [Credited, Refused, Declined, Applied]);
    let ids = [0, 1, 2, 3, 0].map(|index| response.results[index].id).to_vec();
    for node in [0, 1] {
        let body = encode(&StatusRequest { ids: ids.clone() });
        let StatusResponse { height, statuses } =
            post_binary(&cluster, node, routes::TRANSACTION_STATUS, body).await;
        assert_eq!(height, Height(2));
        assert_eq!(
            Vec::from_iter(statuses.iter().map(|status| status.state)),
            [Credited, Pending, Declined, Applied, Credited]
        );
        assert_eq!(statuses[2].decline_reason, Some(DeclineReason::InsufficientFunds));
        assert_eq!(statuses[3].opened_account, Some(AccountId(33)));
    }
}

#[tokio::test]
async fn returns_the_recorded_outcome_after_key_rotation_and_expiry() {
    let mut cluster = start_gateways();
    let public_key = SecretKey::from_seed(&[1; 32]).get_public_key();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 50, 0);
    cluster.finalize_block(std::slice::from_ref(&transfer), &[]);
    cluster.finalize_block(
        &[cluster.ledger.sign_operation(AccountId(2), 1, Operation::RotateKey { public_key })],
        &[],
    );
    for block_count in [0, 40] {
        cluster.finalize_blocks(block_count);
        for node in [0, OBSERVER] {
            let response = cluster.submit_transaction(node, &transfer, "proof=true").await.unwrap();
            assert_eq!(
                (response.status.state, response.status.credit_height),
                (Credited, Some(Height(2)))
            );
            assert_eq!(
                ProofVerifier::new(cluster.spec().clone())
                    .verify_transaction(&response.id, &response),
                Ok(())
            );
        }
    }
}

#[tokio::test]
async fn expires_exactly_when_the_expiry_height_is_finalized() {
    let mut cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 50, 0);
    for (block_count, state) in [(MAX_EXPIRY_BLOCKS as usize - 1, Pending), (1, Expired)] {
        cluster.finalize_blocks(block_count);
        for node in [0, OBSERVER] {
            assert_eq!(
                cluster.get_transaction(node, &transfer, "").await.unwrap().status.state,
                state
            );
        }
    }
    let problem = cluster.submit_transaction(OBSERVER, &transfer, "").await.unwrap_err();
    assert_eq!(
        (problem.code, problem.disposition, problem.height),
        (ErrorCode::Expired, Disposition::Rejected, Some(Height(9)))
    );
}

#[tokio::test]
async fn decides_the_expired_ids_that_one_scan_reaches_and_the_others_in_later_ones() {
    let mut cluster = start_gateways();
    let mut ids = Vec::new();
    for _ in 0..12 {
        ids.push(cluster.compute_id(&cluster.ledger.sign_transfer(
            AccountId(2),
            AccountId(3),
            1,
            0,
        )));
        cluster.finalize_blocks(MAX_EXPIRY_BLOCKS as usize + 2);
    }
    // A scan then has time for about half of the chunks.
    let delays = (0..OBSERVER).map(|node| (node, std::time::Duration::from_millis(1000)));
    cluster.network.lock().reply_delays.extend(delays);
    let count_expired = async || {
        let body = encode(&StatusRequest { ids: ids.clone() });
        let response: StatusResponse =
            post_binary(&cluster, OBSERVER, routes::TRANSACTION_STATUS, body).await;
        response.statuses.iter().filter(|status| status.state == Expired).count()
    };
    let first_count = count_expired().await;
    assert!((1..ids.len()).contains(&first_count), "first_count {first_count}");
    count_expired().await;
    assert_eq!(count_expired().await, ids.len());
}

#[tokio::test]
async fn gives_each_invalid_transaction_its_code() {
    let mut cluster = start_gateways();
    cluster.finalize_block(&[cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 50, 0)], &[]);
    let ledger = &cluster.ledger;
    let unsigned = ledger.build_transaction(AccountId(2), 1, build_transfer(AccountId(3), 1));
    let premature = basalt_types::Transaction { expiry_height: Height(12), ..unsigned.clone() };
    let cases = [
        (ledger.sign_transfer(AccountId(2), AccountId(3), 51, 0), ErrorCode::NonceUsed),
        (ledger.sign_transfer(AccountId(2), AccountId(3), 1, u64::MAX), ErrorCode::NonceTooHigh),
        (ledger.sign_transfer(AccountId(32), AccountId(3), 1, 0), ErrorCode::UnknownSender),
        (
            ledger.sign_with_key(unsigned, &derive_account_key(AccountId(4))),
            ErrorCode::InvalidSignature,
        ),
        (
            ledger.sign_with_key(premature, &derive_account_key(AccountId(2))),
            ErrorCode::ExpiryTooFar,
        ),
    ];
    for (transaction, expected_code) in cases {
        for node in [0, OBSERVER] {
            assert_eq!(
                get_error_code(
                    cluster.submit_transaction(node, &transaction, "min_height=2").await
                ),
                expected_code
            );
        }
    }
    assert_eq!(cluster.network.lock().mempool, []);
}

#[tokio::test]
async fn lagging_replica_does_not_call_a_new_key_or_a_new_sender_wrong() {
    let mut cluster = start_gateways();
    cluster.nodes[0].is_paused = true;
    let secret_key = SecretKey::from_seed(&[1; 32]);
    let public_key = secret_key.get_public_key();
    let rotation =
        cluster.ledger.sign_operation(AccountId(2), 0, Operation::RotateKey { public_key });
    let opening =
        cluster.ledger.sign_operation(AccountId(0), 0, Operation::OpenAccount { public_key });
    cluster.finalize_block(&[rotation, opening], &[]);
    for sender in [AccountId(2), AccountId(32)] {
        let transfer = cluster.ledger.build_transaction(sender, 1, build_transfer(AccountId(3), 1));
        let transfer = cluster.ledger.sign_with_key(transfer, &secret_key);
        assert_eq!(
            get_error_code(cluster.submit_transaction(0, &transfer, "min_height=1").await),
            ErrorCode::NodeBehind
        );
        for node in [OBSERVER, 2] {
            let response = cluster.submit_transaction(node, &transfer, "").await.unwrap();
            assert_eq!(response.status.state, Accepted);
        }
    }
}

#[tokio::test]
async fn replica_without_the_history_never_rejects_an_executed_transaction() {
    let mut cluster = start_gateways();
    let transfer = cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 50, 0);
    cluster.finalize_block(std::slice::from_ref(&transfer), &[]);
    cluster.finalize_blocks(2);
    let node = cluster.add_node(None, &[ShardId(0)]);
    for block_count in [1, MAX_EXPIRY_BLOCKS as usize] {
        cluster.finalize_blocks(block_count);
        cluster.network.lock().disconnected_nodes.extend([0, 2, 4]);
        let problem = cluster.submit_transaction(node, &transfer, "").await.unwrap_err();
        assert_eq!(
            (problem.code, problem.disposition),
            (ErrorCode::HistoryUnavailable, Disposition::Unknown)
        );
        cluster.network.lock().disconnected_nodes.clear();
        assert_eq!(
            cluster.submit_transaction(node, &transfer, "").await.unwrap().status.credit_height,
            Some(Height(2))
        );
    }
}

#[tokio::test]
async fn observer_that_stores_the_shard_does_not_forward_a_wrong_signature() {
    let mut cluster = start_gateways();
    let observer = cluster.add_node(None, &[ShardId(0)]);
    cluster.network.lock().false_admissions.insert(observer, Err(AdmissionError::Unavailable));
    let unsigned =
        cluster.ledger.build_transaction(AccountId(2), 0, build_transfer(AccountId(3), 1));
    let transfer = cluster.ledger.sign_with_key(unsigned, &derive_account_key(AccountId(4)));
    let problem = cluster.submit_transaction(observer, &transfer, "").await.unwrap_err();
    let expected = (ErrorCode::InvalidSignature, Disposition::NotAccepted);
    assert_eq!((problem.code, problem.disposition), expected);
}
