//! Refusals of approvals, which can execute under any expiry height.

use std::time::Duration;

use basalt_api::{BatchRequest, BatchResponse, Disposition, TransactionJson, routes};
use basalt_runtime::{TransactionError, testing::build_transfer};
use basalt_types::{AccountId, ReplayKey, Sequence, Transaction, encoding::encode};

use crate::{ErrorCode, get_error_code, send_request, start_gateways};

#[tokio::test]
async fn approvals_that_execute_during_a_request_are_not_rejected_as_expired() {
    let mut cluster = start_gateways();
    let valid_until_ms = cluster.ledger.context.parent_timestamp_ms + 5000;
    let sign_approvals = |from, blocks_earlier| {
        let draft = cluster.ledger.build_transaction(from, 0, build_transfer(AccountId(6), 1));
        cluster.ledger.sign_for_all(Transaction {
            replay_key: ReplayKey::Sequence(Sequence { number: 0, valid_until_ms }),
            expiry_height: draft.expiry_height.saturating_sub(blocks_earlier),
            ..draft
        })
    };
    let [submitted, executed] = [0, 1].map(|blocks| sign_approvals(AccountId(4), blocks));
    let unused = sign_approvals(AccountId(8), 0);
    // `remote` has a used nonce by the time of its refusal, so it causes no second examination.
    let [remote, conflicting] =
        [1, 2].map(|amount| cluster.ledger.sign_transfer(AccountId(5), AccountId(6), amount, 0));
    let transactions =
        [&submitted, &remote].map(|one| TransactionJson::from_signed(cluster.spec(), &one.signed));
    let body =
        BatchRequest { chain_id: *cluster.spec().chain_id(), transactions: transactions.into() };
    let reply_lock = {
        let mut network = cluster.network.lock();
        network.admission_result = Some(Err(TransactionError::InvalidSignature.into()));
        network.query_log = Some(Vec::new());
        network.reply_lock.clone()
    };

    // Node 0 reads account 4 locally. The reply about account 5 follows the deadline.
    let mut guard = reply_lock.write().await;
    let request = cluster.client.post(cluster.format_url(0, routes::TRANSACTION_BATCH)).json(&body);
    let response = tokio::spawn(send_request::<BatchResponse>(request));
    let summary = encode(&cluster.ledger.ledger().shards()[1]);
    let is_account_query =
        |query: &bytes::Bytes| query.windows(summary.len()).any(|bytes| bytes == summary);
    while !cluster.network.lock().query_log.iter().flatten().any(is_account_query) {
        assert!(!response.is_finished());
        drop(guard);
        guard = reply_lock.write().await;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    // The assertions also hold if the local read is later.
    tokio::time::sleep(Duration::from_millis(50)).await;
    cluster.finalize_block(&[executed, conflicting], &[]);
    cluster.finalize_blocks(5);
    drop(guard);
    let problem = response.await.unwrap().unwrap().results.remove(0).error.unwrap();
    assert_ne!(problem.disposition, Disposition::Rejected, "{problem}");

    let [used, expired] = [submitted, unused].map(|one| cluster.submit_transaction(0, &one, ""));
    assert_eq!(get_error_code(used.await), ErrorCode::SequenceUsed);
    assert_eq!(get_error_code(expired.await), ErrorCode::Expired);
}
