//! Look-ups of payment ids that the current payment set has pruned.

use std::time::Duration;

use basalt_api::TransactionState::{Credited, Expired, Pending, Unknown};
use basalt_api::{
    ErrorCode, PaymentKey, PaymentResponse, PaymentStatusRequest, PaymentStatusResponse, Problem,
    TransactionState, routes,
};
use basalt_types::{Height, PaymentId, ShardId};
use basalt_verify::ProofVerifier;
use tokio::time::{sleep, timeout};

use crate::payments::{
    create_key, finalize_until_pruned, flip_reply_bit, get_proved_state, look_up_payments,
    sign_payment, start_gateways,
};
use crate::retention::prune_replicas;
use crate::{Cluster, OBSERVER, get_error_code, send_request};

/// Returns a payment of shard 0 that was created at the time of `height`.
fn create_key_at(height: u64, number: u8) -> PaymentKey {
    PaymentKey { payment_id: PaymentId::new(1000 * height, [number; 10]), ..create_key(2, 0) }
}

/// Uses one id in each block, and gives the validators a snapshot every 100 blocks.
fn finalize_payments(cluster: &mut Cluster, last_height: u64) {
    for height in cluster.ledger.ledger().height().0..last_height {
        cluster.finalize_block(&[sign_payment(cluster, create_key_at(height, 0), 1)], &[]);
        for node in [0, 2, 4].into_iter().filter(|_| height % 100 == 99) {
            let snapshots = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().snapshots();
            snapshots.write(&cluster.ledger.states[0].freeze()).unwrap();
        }
    }
}

/// A busy machine may need several requests for one replay.
pub async fn retry_while_overloaded<T>(
    request: impl AsyncFn() -> Result<T, Problem>,
) -> Result<T, Problem> {
    loop {
        match request().await {
            Err(problem) if problem.code == ErrorCode::Overloaded => {}
            result => return result,
        }
    }
}

async fn get_state(
    cluster: &Cluster,
    node: usize,
    key: PaymentKey,
) -> Result<TransactionState, ErrorCode> {
    let result = retry_while_overloaded(async || get_proved_state(cluster, node, key).await).await;
    result.map_err(|problem| problem.code)
}

#[tokio::test]
async fn proves_an_id_of_any_age_used_or_expired() {
    let mut cluster = start_gateways();
    finalize_payments(&mut cluster, 330);
    assert!(cluster.ledger.states[0].summary().payments.pruned_before_ms > 250_000);
    for (height, node) in (1..300).step_by(7).zip([0, OBSERVER].into_iter().cycle()) {
        assert_eq!(get_state(&cluster, node, create_key_at(height, 0)).await, Ok(Credited));
        assert_eq!(get_state(&cluster, node, create_key_at(height, 1)).await, Ok(Expired));
    }
    let payment = sign_payment(&cluster, create_key_at(50, 1), 1);
    let submit = async || cluster.submit_transaction(OBSERVER, &payment, "").await;
    assert_eq!(get_error_code(retry_while_overloaded(submit).await), ErrorCode::PaymentExpired);

    // Each repeat for the unknown ones decides further ids.
    let mut expected = vec![(create_key_at(330, 1), Pending), (create_key_at(9, 0), Credited)];
    expected.extend((1..300).map(|height| (create_key_at(height, 1), Expired)));
    let mut request_count = 0;
    while !expected.is_empty() {
        let request =
            PaymentStatusRequest { payments: expected.iter().map(|item| item.0).collect() };
        let url = cluster.format_url(OBSERVER, &format!("{}?proof=true", routes::PAYMENT_STATUS));
        let send = async || send_request(cluster.client.post(&url).json(&request)).await;
        let response: PaymentStatusResponse = retry_while_overloaded(send).await.unwrap();
        let verifier = ProofVerifier::new(cluster.spec().clone());
        assert_eq!(verifier.verify_payments(&request.payments, &response), Ok(()));
        let mut states = response.payments.iter().map(|payment| payment.status.state);
        expected.retain(|(key, expected_state)| {
            let state = states.next().unwrap();
            assert!([Unknown, *expected_state].contains(&state), "key={key:?} state={state:?}");
            state == Unknown
        });
        assert!(expected.len() < request.payments.len());
        request_count += 1;
    }
    assert!(request_count > 1);
}

#[tokio::test]
async fn answers_from_an_archive_and_never_calls_a_used_id_expired() {
    let mut cluster = start_gateways();
    let archive = cluster.add_node(None, &[ShardId(0)]);
    finalize_payments(&mut cluster, 200);
    prune_replicas(&cluster, 100);
    // The snapshot at height 100 has the ids from height 44 on, but their chunks are gone.
    for (height, number, expected) in [
        (5, 0, Err(ErrorCode::NotRetained)),
        (5, 1, Err(ErrorCode::NotRetained)),
        (70, 0, Err(ErrorCode::NotRetained)),
        (70, 1, Ok(Expired)),
    ] {
        let state = get_state(&cluster, OBSERVER, create_key_at(height, number)).await;
        assert_eq!(state, expected, "height={height} number={number}");
    }
    cluster.network.lock().allowed_observers = vec![archive];
    assert_eq!(get_state(&cluster, 1, create_key_at(5, 0)).await, Ok(Credited));
    assert_eq!(get_state(&cluster, 1, create_key_at(5, 1)).await, Ok(Expired));
}

#[tokio::test]
async fn an_earlier_set_proves_neither_pending_nor_expiry_within_the_window() {
    let (mut cluster, key) = (start_gateways(), create_key(2, 0));
    let path = format!("{}?proof=true", routes::format_payment_path(key));
    let mut response: PaymentResponse = cluster.get_json(0, &path).await.unwrap();
    cluster.finalize_block(&[sign_payment(&cluster, key, 50)], &[]);
    finalize_until_pruned(&mut cluster, key);
    response.height = Height(2);
    for state in [Pending, Expired] {
        response.payment = state.into();
        assert!(ProofVerifier::new(cluster.spec().clone()).verify_payment(key, &response).is_err());
    }

    for index in 0..40 {
        flip_reply_bit(&cluster, index);
        let state = get_state(&cluster, OBSERVER, key).await;
        assert!(matches!(state, Ok(Credited) | Err(_)), "index={index} state={state:?}");
    }
}

#[tokio::test]
async fn unused_id_in_a_gap_of_the_history_leaves_older_ids_of_its_request_decided() {
    let mut cluster = start_gateways();
    finalize_payments(&mut cluster, 230);
    for node in [0, 2, 4] {
        let chunks = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().chunks();
        chunks.prune(|height| !(105..=160).contains(&height.0)).unwrap();
    }
    let [older_key, gap_key] = [70, 120].map(|height| create_key_at(height, 1));
    assert_eq!(get_state(&cluster, OBSERVER, older_key).await, Ok(Expired));
    assert_eq!(get_state(&cluster, OBSERVER, gap_key).await, Err(ErrorCode::NotRetained));

    // The gap has more ids than one request reads sets.
    let mut payments = vec![older_key, create_key_at(10, 1), create_key_at(200, 1)];
    payments.extend((110..130).map(|height| create_key_at(height, 1)));
    let request = PaymentStatusRequest { payments };
    let url = cluster.format_url(OBSERVER, routes::PAYMENT_STATUS);
    let send = async || send_request(cluster.client.post(&url).json(&request)).await;
    let response: PaymentStatusResponse = retry_while_overloaded(send).await.unwrap();
    let states = Vec::from_iter(response.payments.iter().map(|payment| payment.status.state));
    assert_eq!(states, [&[Expired; 3][..], &[Unknown; 20]].concat());
}

#[tokio::test]
async fn proves_old_ids_expired_without_a_suspended_replica() {
    let mut cluster = start_gateways();
    finalize_payments(&mut cluster, 330);
    cluster.network.lock().suspended_nodes.insert(4);
    let mut keys = vec![create_key_at(9, 0)];
    // These ids need more sets than one request reads.
    keys.extend((1..300).step_by(7).map(|height| create_key_at(height, 1)));
    for node in [0, OBSERVER] {
        // A query for two ids outlasts a ping, so `node` classifies the replica as silent.
        let look_up = async || look_up_payments(&cluster, node, &keys[1..3]).await;
        assert_eq!(retry_while_overloaded(look_up).await, Ok(vec![Expired; 2]));
        cluster.network.lock().queried_nodes.clear();
        let states = look_up_payments(&cluster, node, &keys).await.unwrap();
        assert_eq!(states[0], Credited);
        assert!(states.contains(&Expired) && states.contains(&Unknown), "states={states:?}");
        assert!(!cluster.network.lock().queried_nodes.contains(&4), "node={node}");
    }

    // Only the suspended replica can still have the transaction of a used id.
    for node in [0, 2] {
        let chunks = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().chunks();
        chunks.prune(|height| height.0 > 100).unwrap();
    }
    let state = get_state(&cluster, OBSERVER, create_key_at(70, 0)).await;
    assert!(state.is_err_and(|code| code.is_retryable()), "state={state:?}");
    cluster.network.lock().suspended_nodes.clear();
    let wait_for_credit = async {
        while let Err(code) = get_state(&cluster, OBSERVER, create_key_at(70, 0)).await {
            assert!(code.is_retryable(), "code={code}");
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(Duration::from_secs(120), wait_for_credit).await.unwrap();
    assert_eq!(get_state(&cluster, OBSERVER, create_key_at(70, 0)).await, Ok(Credited));
}

#[tokio::test]
async fn fails_retryably_without_waiting_for_a_suspended_replica() {
    let mut cluster = start_gateways();
    finalize_payments(&mut cluster, 330);
    for node in [0, 2] {
        let chunks = cluster.nodes[node].store.get_shard(ShardId(0)).unwrap().chunks();
        chunks.prune(|height| height.0 > 100).unwrap();
    }
    cluster.network.lock().suspended_nodes.insert(4);
    // Both ids are used, and only the suspended replica has their transactions.
    let keys = [9, 70].map(|height| create_key_at(height, 0));
    for node in [0, OBSERVER] {
        let look_up = async || look_up_payments(&cluster, node, &keys).await;
        assert!(retry_while_overloaded(look_up).await.is_err_and(|problem| problem.retryable));
        cluster.network.lock().queried_nodes.clear();
        assert!(look_up().await.is_err_and(|problem| problem.retryable));
        assert!(!cluster.network.lock().queried_nodes.contains(&4), "node={node}");
    }
}
