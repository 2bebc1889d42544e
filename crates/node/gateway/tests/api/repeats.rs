//! Submissions of a used payment id during faults, and to nodes that are behind.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use basalt_api::TransactionState::{Accepted, Credited};
use basalt_api::{
    BatchResponse, BinaryBatch, Disposition, ErrorCode, OperationJson, SubmitRequest,
    TransactionJson, TransactionResponse, routes,
};
use basalt_runtime::testing::{TestConfig, derive_account_key};
use basalt_types::{
    AccountId, Height, Operation, ProtocolVersion, ShardId, Transaction, encoding::encode,
};

use crate::cluster::ReplyFault;
use crate::payments::{create_key, sign_payment, start_gateways};
use crate::{Cluster, OBSERVER, get_error_code, send_request};

/// Makes the replicas of shard 0 fail after `reply_count` further replies in total.
fn fail_replicas_after(cluster: &Cluster, reply_count: usize) {
    let counter = AtomicUsize::new(0);
    let fault: ReplyFault = Arc::new(move |reply| {
        (counter.fetch_add(1, Ordering::Relaxed) < reply_count).then_some(reply)
    });
    cluster.network.lock().reply_faults = [0, 2, 4].map(|node| (node, fault.clone())).into();
}

#[tokio::test]
async fn answers_a_repeat_completely_or_retryably_whenever_the_replicas_fail() {
    let mut cluster = start_gateways();
    let key = create_key(2, 0);
    cluster.finalize_block(&[sign_payment(&cluster, key, 50)], &[]);
    cluster.finalize_blocks(1);
    for amount in [50, 51] {
        let repeat = sign_payment(&cluster, key, amount);
        let submit_repeat = || cluster.submit_transaction(OBSERVER, &repeat, "proof=true");
        cluster.network.lock().reply_faults.clear();
        let (expected, mut failure_count) = (submit_repeat().await, 0);
        for reply_count in 0..12 {
            fail_replicas_after(&cluster, reply_count);
            match submit_repeat().await {
                Err(problem) if problem.retryable => failure_count += 1,
                actual => assert_eq!(actual, expected, "reply_count={reply_count}"),
            }
        }
        assert!((1..12).contains(&failure_count), "failure_count={failure_count}");
    }
}

#[tokio::test]
async fn does_not_admit_a_transaction_below_min_height() {
    let mut cluster = start_gateways();
    let key = create_key(2, 0);
    let [first, conflict] = [50, 51].map(|amount| sign_payment(&cluster, key, amount));
    cluster.nodes[0].is_paused = true;
    cluster.finalize_block(&[first], &[]);
    for (node, expected) in [(0, ErrorCode::NodeBehind), (OBSERVER, ErrorCode::PaymentConflict)] {
        let result = cluster.submit_transaction(node, &conflict, "min_height=2").await;
        assert_eq!(get_error_code(result), expected);
    }
    assert_eq!(cluster.network.lock().mempool, []);
}

#[tokio::test]
async fn calls_a_currency_unknown_only_at_the_height_that_the_client_may_have_seen() {
    let mut cluster = start_gateways();
    let payment = sign_payment(&cluster, create_key(2, 0), 50);
    let mut transaction = TransactionJson::from_signed(cluster.spec(), &payment.signed);
    let OperationJson::Transfer { currency, .. } = &mut transaction.operation else { panic!() };
    *currency = "GBP".into();
    let body = SubmitRequest { chain_id: *cluster.spec().chain_id(), transaction };
    cluster.nodes[0].is_paused = true;
    cluster.finalize_blocks(1);
    for query in ["min_height=2", "min_height=1", ""] {
        for (node, expected) in [(0, ErrorCode::NodeBehind), (2, ErrorCode::MalformedRequest)] {
            let url = cluster.format_url(node, &format!("{}?{query}", routes::TRANSACTIONS));
            let result = send_request::<TransactionResponse>(cluster.client.post(url).json(&body));
            assert_eq!(get_error_code(result.await), expected, "query={query}");
        }
    }
}

#[tokio::test]
async fn calls_a_binary_currency_unknown_only_behind_the_read_barrier() {
    let mut cluster = start_gateways();
    let mut signed = sign_payment(&cluster, create_key(2, 0), 50).signed.clone();
    let Operation::Transfer { currency, .. } = &mut signed.transaction.operation else { panic!() };
    currency.0 = 99;
    let body =
        encode(&BinaryBatch { chain_id: *cluster.spec().chain_id(), transactions: vec![signed] });
    cluster.nodes[0].is_paused = true;
    cluster.finalize_blocks(1);
    let url = cluster.format_url(0, &format!("{}?min_height=1", routes::TRANSACTION_BATCH));
    let request =
        cluster.client.post(url).header("content-type", routes::BINARY_MEDIA_TYPE).body(body);
    assert_eq!(get_error_code(send_request::<BatchResponse>(request).await), ErrorCode::NodeBehind);
}

#[tokio::test]
async fn answers_a_used_id_with_its_outcome_whatever_the_expiry() {
    let mut cluster = start_gateways();
    let first = sign_payment(&cluster, create_key(2, 0), 50);
    cluster.finalize_block(std::slice::from_ref(&first), &[]);
    cluster.finalize_blocks(1);
    let [repeat, unused] = [0, 1].map(|number| {
        let payment = sign_payment(&cluster, create_key(2, number), 50);
        let transaction =
            Transaction { expiry_height: Height(9999), ..payment.signed.transaction.clone() };
        cluster.ledger.sign_with_key(transaction, &derive_account_key(AccountId(2)))
    });
    for node in [0, OBSERVER] {
        let response = cluster.submit_transaction(node, &repeat, "").await.unwrap();
        assert_eq!((response.id, response.status.state), (cluster.compute_id(&first), Credited));
        let problem = cluster.submit_transaction(node, &unused, "").await.unwrap_err();
        let expected = (ErrorCode::ExpiryTooFar, Disposition::NotAccepted);
        assert_eq!((problem.code, problem.disposition), expected);
    }
}

#[tokio::test]
async fn refuses_an_opening_whose_id_another_registrar_used_before_the_upgrade() {
    let config = TestConfig { shard_count: 2, replicas_per_shard: 3, ..TestConfig::default() };
    let mut cluster = Cluster::start_with_genesis(&config, |genesis| {
        genesis.version = ProtocolVersion::V2;
        genesis.parameters = genesis.parameters.convert_to_version(genesis.version);
    });
    cluster.use_sdk_headers();
    cluster.finalize_blocks(1);
    let public_key = derive_account_key(AccountId(2)).get_public_key();
    let [first, repeat, unused] = [(1, 0), (0, 0), (0, 2)].map(|(shard, number)| {
        let from = cluster.spec().get_registrar_account(ShardId(shard));
        let opening =
            cluster.ledger.build_transaction(from, 0, Operation::OpenAccount { public_key });
        let opening =
            Transaction { replay_key: create_key(0, number).payment_id.into(), ..opening };
        cluster.ledger.sign_with_key(opening, &derive_account_key(from))
    });
    cluster.finalize_block(&[first], &[]);
    let result = cluster.submit_transaction(0, &repeat, "").await;
    assert_eq!(get_error_code(result), ErrorCode::MalformedRequest);
    cluster.network.lock().disconnected_nodes.extend([1, 3, 5]);
    let result = cluster.submit_transaction(0, &repeat, "").await;
    assert_eq!(get_error_code(result), ErrorCode::ShardUnavailable);
    assert_eq!(cluster.network.lock().mempool, []);
    cluster.network.lock().disconnected_nodes.clear();
    assert_eq!(cluster.submit_transaction(0, &unused, "").await.unwrap().status.state, Accepted);
}
