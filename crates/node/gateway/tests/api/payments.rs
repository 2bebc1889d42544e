//! Repeats, conflicts and look-ups of payment ids.

use std::{sync::Arc, time::UNIX_EPOCH};

use basalt_api::TransactionState::{
    Accepted, Applied, Credited, Declined, Expired, Pending, Refused,
};
use basalt_api::{
    BatchResponse, BinaryBatch, Disposition, ErrorCode, PaymentIdText, PaymentKey, PaymentResponse,
    PaymentStatusRequest, PaymentStatusResponse, Problem, TransactionState, routes,
};
use basalt_runtime::VerifiedTransaction;
use basalt_runtime::testing::{TestConfig, build_transfer, derive_account_key};
use basalt_types::{
    AccountId, Height, Operation, Parameters, PaymentId, ShardId, Transaction, encoding::encode,
};
use basalt_verify::ProofVerifier;

use crate::retention::prune_replicas;
use crate::transactions::post_binary;
use crate::{Cluster, MAX_EXPIRY_BLOCKS, OBSERVER, get_error_code, send_request};

/// The block at height `h` has the timestamp `1000 * h`.
const WINDOW_BLOCKS: usize = 20;

pub fn start_gateways() -> Cluster {
    let parameters = Parameters {
        max_expiry_blocks: MAX_EXPIRY_BLOCKS,
        payment_id_window_ms: Some(WINDOW_BLOCKS as u64 * 1000),
        ..Parameters::default()
    };
    let config =
        TestConfig { shard_count: 2, replicas_per_shard: 3, parameters, ..TestConfig::default() };
    let mut cluster = Cluster::start(&config);
    cluster.add_node(None, &[]);
    cluster.finalize_blocks(1);
    cluster
}

pub fn create_key(from: u64, number: u16) -> PaymentKey {
    let mut random_bytes = [0; 10];
    random_bytes[8..].copy_from_slice(&number.to_be_bytes());
    PaymentKey { from: AccountId(from), payment_id: PaymentId::new(1000, random_bytes) }
}

pub fn sign_payment(cluster: &Cluster, key: PaymentKey, amount: u64) -> Arc<VerifiedTransaction> {
    let transfer =
        cluster.ledger.build_transaction(key.from, 0, build_transfer(AccountId(3), amount));
    let transfer = Transaction { replay_key: key.payment_id.into(), ..transfer };
    cluster.ledger.sign_with_key(transfer, &derive_account_key(key.from))
}

pub fn finalize_until_pruned(cluster: &mut Cluster, key: PaymentKey) {
    while !cluster.ledger.states[0].summary().payments.is_pruned(key.payment_id) {
        cluster.finalize_blocks(1);
    }
}

pub async fn get_proved_state(
    cluster: &Cluster,
    node: usize,
    key: PaymentKey,
) -> Result<TransactionState, Problem> {
    let path = format!("{}?min_height=1&proof=true", routes::format_payment_path(key));
    let response: PaymentResponse = cluster.get_json(node, &path).await?;
    assert_eq!(ProofVerifier::new(cluster.spec().clone()).verify_payment(key, &response), Ok(()));
    Ok(response.payment.status.state)
}

/// Returns the verified states of one proved look-up.
pub async fn look_up_payments(
    cluster: &Cluster,
    node: usize,
    keys: &[PaymentKey],
) -> Result<Vec<TransactionState>, Problem> {
    let url =
        cluster.format_url(node, &format!("{}?min_height=1&proof=true", routes::PAYMENT_STATUS));
    let body = PaymentStatusRequest { payments: keys.to_vec() };
    let response: PaymentStatusResponse =
        send_request(cluster.client.post(url).json(&body)).await?;
    assert_eq!(ProofVerifier::new(cluster.spec().clone()).verify_payments(keys, &response), Ok(()));
    Ok(response.payments.iter().map(|payment| payment.status.state).collect())
}

#[tokio::test]
async fn answers_a_repeat_with_the_first_outcome_while_history_is_retained() {
    let mut cluster = start_gateways();
    let (key, verifier) = (create_key(2, 0), ProofVerifier::new(cluster.spec().clone()));
    let first = sign_payment(&cluster, key, 50);
    let first_id = cluster.compute_id(&first);
    cluster.finalize_block(&[first], &[]);
    for is_pruned in [false, true] {
        cluster.finalize_blocks(1);
        if is_pruned {
            finalize_until_pruned(&mut cluster, key);
        }
        let [repeat, conflict] = [50, 51].map(|amount| sign_payment(&cluster, key, amount));
        for node in [0, OBSERVER] {
            assert_eq!(get_proved_state(&cluster, node, key).await, Ok(Credited));
            let response = cluster.submit_transaction(node, &repeat, "proof=true").await.unwrap();
            assert_eq!(verifier.verify_transaction(&first_id, &response), Ok(()));
            assert_eq!(
                (response.status.state, response.status.timestamp_ms),
                (Credited, Some(2000))
            );
            let problem =
                cluster.submit_transaction(node, &conflict, "proof=true").await.unwrap_err();
            assert_eq!(
                (problem.code, problem.first_transaction),
                (ErrorCode::PaymentConflict, Some(Box::new(response)))
            );

            let transactions = vec![repeat.signed.clone(), conflict.signed.clone()];
            let body = encode(&BinaryBatch { chain_id: *cluster.spec().chain_id(), transactions });
            let batch: BatchResponse =
                post_binary(&cluster, node, routes::TRANSACTION_BATCH, body).await;
            assert!(batch.results.iter().map(|item| item.status.state).eq([Credited, Refused]));
        }
    }
    prune_replicas(&cluster, 10);
    let synced_node = cluster.add_node(None, &[ShardId(0)]);
    cluster.finalize_blocks(1);
    for node in [OBSERVER, synced_node] {
        let result = cluster
            .submit_transaction(node, &sign_payment(&cluster, create_key(2, 1), 50), "")
            .await;
        assert_eq!(get_error_code(result), ErrorCode::NotRetained);
    }
    assert_eq!(cluster.network.lock().mempool, []);
}

#[tokio::test]
async fn accepts_an_opening_only_from_the_registrar_that_its_id_selects() {
    // A later version accepts no opening in a binary batch.
    let mut cluster = crate::start_gateways_at(basalt_types::ProtocolVersion::V4);
    cluster.use_sdk_headers();
    let public_key = derive_account_key(AccountId(2)).get_public_key();
    let sign_opening = |cluster: &Cluster, shard, selected_shard| {
        let from = cluster.spec().get_registrar_account(ShardId(shard));
        let opening =
            cluster.ledger.build_transaction(from, 0, Operation::OpenAccount { public_key });
        let replay_key = create_key(0, selected_shard).payment_id.into();
        cluster
            .ledger
            .sign_with_key(Transaction { replay_key, ..opening }, &derive_account_key(from))
    };
    let [selected, other] = [0, 1].map(|shard| sign_opening(&cluster, shard, 0));
    for expected in [Accepted, Applied] {
        for node in [0, OBSERVER] {
            let problem = cluster.submit_transaction(node, &other, "").await.unwrap_err();
            let expected = (ErrorCode::MalformedRequest, Disposition::NotAccepted);
            assert_eq!((problem.code, problem.disposition), expected);
        }
        let transactions = vec![other.signed.clone(), selected.signed.clone()];
        let body = encode(&BinaryBatch { chain_id: *cluster.spec().chain_id(), transactions });
        let batch: BatchResponse = post_binary(&cluster, 0, routes::TRANSACTION_BATCH, body).await;
        let states = Vec::from_iter(batch.results.iter().map(|item| item.status.state));
        assert_eq!(states, [Refused, expected]);
        cluster.finalize_blocks(1);
    }
    let key = PaymentKey::from_transaction(&other.signed.transaction).unwrap();
    assert_eq!(get_proved_state(&cluster, OBSERVER, key).await, Ok(Pending));

    // An opening that an earlier release accepted keeps its outcome.
    cluster.finalize_block(&[sign_opening(&cluster, 0, 1)], &[]);
    let response = cluster.submit_transaction(0, &sign_opening(&cluster, 0, 1), "").await;
    assert_eq!(response.unwrap().status.state, Applied);
}

#[tokio::test]
async fn ends_a_wait_when_another_transaction_uses_the_id() {
    let mut cluster = start_gateways();
    let first = sign_payment(&cluster, create_key(2, 0), 50);
    cluster.finalize_blocks(1);
    let [repeat, conflict] = [50, 51].map(|amount| {
        let transfer = sign_payment(&cluster, create_key(2, 0), amount);
        tokio::spawn(cluster.submit_transaction(
            0,
            &transfer,
            "wait=credit&timeout_ms=30000&min_height=2",
        ))
    });
    while cluster.network.lock().mempool.len() < 2 {
        tokio::task::yield_now().await;
    }
    cluster.network.lock().mempool = vec![first.clone()];
    cluster.finalize_blocks(2);
    let response = repeat.await.unwrap().unwrap();
    assert_eq!((response.id, response.status.state), (cluster.compute_id(&first), Credited));
    assert_eq!(get_error_code(conflict.await.unwrap()), ErrorCode::PaymentConflict);
}

#[tokio::test]
async fn refuses_an_id_outside_its_window() {
    let mut cluster = start_gateways();
    let key = create_key(2, 0);
    for (block_count, state) in [(WINDOW_BLOCKS - 1, Pending), (4, Expired)] {
        cluster.finalize_blocks(block_count);
        for node in [0, OBSERVER] {
            assert_eq!(get_proved_state(&cluster, node, key).await, Ok(state));
        }
    }
    let future_key = PaymentKey { payment_id: PaymentId::new(1 << 40, [0; 10]), ..key };
    for (key, code, disposition) in [
        (key, ErrorCode::PaymentExpired, Disposition::Rejected),
        (future_key, ErrorCode::PaymentTooEarly, Disposition::NotAccepted),
    ] {
        let problem = cluster
            .submit_transaction(OBSERVER, &sign_payment(&cluster, key, 50), "")
            .await
            .unwrap_err();
        assert_eq!((problem.code, problem.disposition), (code, disposition));
    }
}

#[tokio::test]
async fn an_early_id_is_retryable_only_if_the_transaction_can_outlast_the_delay() {
    let (cluster, now_ms) = (start_gateways(), UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let uuid_v4 = "f47ac10b-58cc-4372-a567-0e02b2c3d479".parse().unwrap();
    // The chain's time is decades behind, as after a long halt.
    for (payment_id, expected) in [
        (PaymentId::new(now_ms, [0; 10]), true),
        (PaymentId::new(now_ms + 3_600_000, [0; 10]), false),
        (uuid_v4, false),
    ] {
        let payment = sign_payment(&cluster, PaymentKey { payment_id, ..create_key(2, 0) }, 50);
        let problem = cluster.submit_transaction(OBSERVER, &payment, "").await.unwrap_err();
        assert_eq!((problem.code, problem.retryable), (ErrorCode::PaymentTooEarly, expected));
    }
}

#[tokio::test]
async fn verifies_the_check_digits_of_the_id_and_the_sender() {
    let (mut cluster, key) = (start_gateways(), create_key(2, 0));
    cluster.finalize_block(&[sign_payment(&cluster, key, 50)], &[]);
    cluster.finalize_blocks(1);
    let text = PaymentIdText::from_key(key).to_string();
    for (from, text, expected) in [
        (key.from, text.clone(), Ok(Credited)),
        (AccountId(3), text.clone(), Err(ErrorCode::MalformedRequest)),
        (key.from, text.replacen("-8000-", "-8001-", 1), Err(ErrorCode::MalformedRequest)),
    ] {
        let path = format!("/v1/accounts/{from}/payments/{text}");
        let response = cluster.get_json::<PaymentResponse>(OBSERVER, &path).await;
        let state = response.map(|response| response.payment.status.state);
        assert_eq!(state.map_err(|problem| problem.code), expected, "{path}");
        let body = serde_json::json!({"payments": [{"from": from, "payment_id": text}]});
        let request = cluster.client.post(cluster.format_url(OBSERVER, routes::PAYMENT_STATUS));
        let response = send_request::<PaymentStatusResponse>(request.json(&body)).await;
        let state = response.map(|response| response.payments[0].status.state);
        assert_eq!(state.map_err(|problem| problem.code), expected, "{body}");
    }
}

#[tokio::test]
async fn proves_a_payment_pending_below_the_height_of_the_replicas() {
    let mut cluster = start_gateways();
    cluster.nodes[OBSERVER].is_paused = true;
    cluster.finalize_block(&[sign_payment(&cluster, create_key(2, 0), 50)], &[]);
    assert_pending_at_height_1(cluster, Height(2)).await;
}

#[tokio::test]
async fn proves_a_payment_pending_that_has_expired_only_on_the_replicas() {
    let mut cluster = start_gateways();
    cluster.nodes[OBSERVER].is_paused = true;
    cluster.finalize_blocks(WINDOW_BLOCKS + 1);
    assert_pending_at_height_1(cluster, Height(WINDOW_BLOCKS as u64 + 2)).await;
}

/// Asks the paused observer, which catches up to `replica_height` during the request.
async fn assert_pending_at_height_1(mut cluster: Cluster, replica_height: Height) {
    let path = format!("{}?min_height=1&proof=true", routes::format_payment_path(create_key(2, 0)));
    let request = tokio::spawn(send_request::<PaymentResponse>(
        cluster.client.get(cluster.format_url(OBSERVER, &path)),
    ));
    while cluster.network.lock().queried_nodes.is_empty() {
        tokio::task::yield_now().await;
    }
    cluster.nodes[OBSERVER].is_paused = false;
    cluster.finalize_blocks(1);
    let mut response = request.await.unwrap().unwrap();
    assert_eq!((response.height, response.payment.status.state), (Height(1), Pending));
    let verifier = ProofVerifier::new(cluster.spec().clone());
    assert_eq!(verifier.verify_payment(create_key(2, 0), &response), Ok(()));
    response.height = replica_height;
    assert!(verifier.verify_payment(create_key(2, 0), &response).is_err());
}

/// Makes every replica of shard 0 flip one bit of its replies, in the byte that `index` selects.
pub fn flip_reply_bit(cluster: &Cluster, index: usize) {
    let flip_bit = Arc::new(move |mut reply: Vec<u8>| {
        let byte_count = reply.len();
        // The height of the state is in byte 1, and a higher one only causes a wait.
        reply[2 + index % (byte_count - 2)] ^= 1;
        Some(reply)
    });
    cluster.network.lock().reply_faults =
        [0, 2, 4].map(|node| (node, flip_bit.clone() as _)).into();
}

#[tokio::test]
async fn no_coalition_makes_a_used_id_look_unused() {
    let mut cluster = start_gateways();
    cluster.finalize_block(&[sign_payment(&cluster, create_key(2, 0), 50)], &[]);
    cluster.finalize_blocks(WINDOW_BLOCKS + 2);
    for index in 0..300 {
        flip_reply_bit(&cluster, index);
        match get_proved_state(&cluster, OBSERVER, create_key(2, 0)).await {
            Ok(state) => assert_eq!(state, Credited, "index={index}"),
            Err(problem) => assert!(problem.retryable, "index={index} problem={problem}"),
        }
    }
}

#[tokio::test]
async fn proves_thousands_of_payments_in_one_response() {
    let mut cluster = start_gateways();
    let keys =
        Vec::from_iter((0..2100).map(|number| create_key(2 + u64::from(number % 2), number)));
    for (keys, amount) in [(&keys[..1000], 1), (&keys[1000..2000], u64::MAX)] {
        let payments = Vec::from_iter(keys.iter().map(|&key| sign_payment(&cluster, key, amount)));
        cluster.finalize_block(&payments, &[]);
    }
    let (path, request) = (
        format!("{}?proof=true", routes::PAYMENT_STATUS),
        PaymentStatusRequest { payments: keys.clone() },
    );
    let original: PaymentStatusResponse = post_binary(&cluster, 0, &path, encode(&request)).await;
    let json_request = cluster.client.post(cluster.format_url(OBSERVER, &path)).json(&request);
    assert!(send_request(json_request).await == Ok(original.clone()));
    let expected_states = (0..keys.len()).map(|index| [Credited, Declined, Pending][index / 1000]);
    assert!(original.payments.iter().map(|payment| payment.status.state).eq(expected_states));
    let verifier = ProofVerifier::new(cluster.spec().clone());
    assert_eq!(verifier.verify_payments(&keys, &original), Ok(()));
    let bytes_per_payment = encode(&original.proof).len() / keys.len();
    println!("the proof has {bytes_per_payment} bytes per payment");
    assert!(bytes_per_payment < 150);

    let alterations: [fn(&mut PaymentStatusResponse); 11] = [
        |response| response.payments.swap(0, 2),
        |response| response.payments[0] = Pending.into(),
        |response| response.payments[0].operation = response.payments[1000].operation.clone(),
        |response| response.payments[0].status.timestamp_ms = Some(0),
        |response| response.payments[1000].status = response.payments[0].status,
        |response| response.payments[2000] = Expired.into(),
        |response| response.height.0 += 1,
        |response| response.proof.as_mut().unwrap().credits.clear(),
        |response| response.proof.as_mut().unwrap().absences.clear(),
        |response| response.proof.as_mut().unwrap().chunks.clear(),
        // Withheld outcomes do not make their ids unused.
        |response| {
            response.payments.fill(Pending.into());
            let proof = response.proof.as_mut().unwrap();
            (proof.chunks, proof.credits) = Default::default();
        },
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut response = original.clone();
        alter(&mut response);
        assert!(verifier.verify_payments(&keys, &response).is_err(), "alteration {index}");
    }
}
