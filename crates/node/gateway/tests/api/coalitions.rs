//! Coalitions of replicas that give well-formed but false replies.

use std::sync::Arc;

use basalt_api::TransactionState::{Accepted, Credited, Expired};
use basalt_api::{Disposition, ErrorCode, Problem};
use basalt_mempool::AdmissionError;
use basalt_runtime::testing::{TestConfig, build_transfer, derive_account_key};
use basalt_runtime::{TransactionError, VerifiedTransaction};
use basalt_types::{AccountId, Operation, Parameters, SecretKey, encoding::encode};

use crate::history::{ACCOUNT, get_statement, read_events, request_events};
use crate::{Cluster, MAX_EXPIRY_BLOCKS, cluster::ReplyFault, get_error_code};

const REPLICA_COUNT: usize = 12;
/// The node that stores no shard. The even nodes store shard 0, and it asks node 0 first.
pub const ROUTER: usize = 2 * REPLICA_COUNT;

pub fn start_large_cluster() -> Cluster {
    let parameters = Parameters { max_expiry_blocks: MAX_EXPIRY_BLOCKS, ..Parameters::default() };
    let mut cluster = Cluster::start(&TestConfig {
        shard_count: 2,
        replicas_per_shard: REPLICA_COUNT as _,
        parameters,
        ..TestConfig::default()
    });
    cluster.add_node(None, &[]);
    cluster.finalize_blocks(1);
    cluster
}

fn iter_coalition(member_count: usize) -> impl Iterator<Item = usize> {
    (0..ROUTER).step_by(2).take(member_count)
}

pub fn corrupt_replicas(cluster: &Cluster, member_count: usize, fault: &ReplyFault) {
    let faults = iter_coalition(member_count).map(|node| (node, fault.clone()));
    cluster.network.lock().reply_faults = faults.collect();
}

fn find_bytes(reply: &[u8], bytes: &[u8]) -> Option<usize> {
    reply.windows(bytes.len()).position(|window| window == bytes)
}

/// Claims that `transfer` is absent in place of each reply that has it. With `serves_chunks`, the
/// replies that also have its signature stay intact.
pub fn deny_execution(transfer: &VerifiedTransaction, serves_chunks: bool) -> ReplyFault {
    let (transaction, signed) = (encode(&transfer.signed.transaction), encode(&transfer.signed));
    let denial = encode(&Ok::<_, Problem>((vec![true], Vec::<u8>::new(), None::<Problem>)));
    Arc::new(move |reply| {
        let is_intact = find_bytes(&reply, &transaction).is_none()
            || (serves_chunks && find_bytes(&reply, &signed).is_some());
        Some(if is_intact { reply } else { denial.clone() })
    })
}

/// Replaces `original` in each reply with `forged`, which has the same size.
pub fn replace_transaction(
    original: &VerifiedTransaction,
    forged: &VerifiedTransaction,
) -> ReplyFault {
    let [original, forged] =
        [original, forged].map(|transfer| encode(&transfer.signed.transaction));
    Arc::new(move |mut reply| {
        if let Some(index) = find_bytes(&reply, &original) {
            reply[index..][..forged.len()].copy_from_slice(&forged);
        }
        Some(reply)
    })
}

#[tokio::test]
async fn no_coalition_makes_an_executed_transfer_rejected_or_expired() {
    let mut cluster = start_large_cluster();
    let transfer = cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 50, 0);
    let conflicting = cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 51, 0);
    let public_key = SecretKey::from_seed(&[1; 32]).get_public_key();
    let rotation = cluster.ledger.sign_operation(ACCOUNT, 1, Operation::RotateKey { public_key });
    cluster.finalize_block(std::slice::from_ref(&transfer), &[]);
    cluster.finalize_block(&[rotation], &[]);
    for (block_count, expected_code) in [(0, ErrorCode::NonceUsed), (10, ErrorCode::Expired)] {
        cluster.finalize_blocks(block_count);
        for (member_count, serves_chunks) in [(2, false), (12, true), (11, false), (12, false)] {
            corrupt_replicas(&cluster, member_count, &deny_execution(&transfer, serves_chunks));
            for _ in 0..20 {
                let mut results =
                    vec![cluster.submit_transaction(ROUTER, &transfer, "min_height=3").await];
                if block_count > 0 {
                    results.push(cluster.get_transaction(ROUTER, &transfer, "min_height=3").await);
                }
                for result in results {
                    match result {
                        Ok(response) => assert_eq!(response.status.state, Credited),
                        Err(problem) => {
                            assert!(member_count > 2 && !serves_chunks, "{problem}");
                            assert_eq!(
                                (problem.disposition, problem.retryable),
                                (Disposition::Unknown, true)
                            );
                        }
                    }
                }
            }
        }
        // The chunks prove a true absence, whoever serves them.
        corrupt_replicas(&cluster, 12, &deny_execution(&transfer, true));
        let result = cluster.submit_transaction(ROUTER, &conflicting, "min_height=3").await;
        assert_eq!(get_error_code(result), expected_code);
    }
    cluster.network.lock().queried_nodes.clear();
    let response = cluster.get_transaction(ROUTER, &conflicting, "min_height=3").await.unwrap();
    // One query proves the absence, and one reads the sender's sequence number.
    assert_eq!((response.status.state, cluster.network.lock().queried_nodes.len()), (Expired, 2));
}

#[tokio::test]
async fn false_admissions_do_not_end_the_routing() {
    let invalid = AdmissionError::Transaction(TransactionError::InvalidSignature);
    // With 8 of 12 accepting falsely, 60 submissions all miss with probability (7/11)^60 < 2e-12.
    for (admission, member_count, submission_count) in [
        (Ok(()), 1, 1),
        (Ok(()), 8, 60),
        (Err(AdmissionError::Overloaded), 3, 1),
        (Err(AdmissionError::Overloaded), 11, 3),
        (Err(invalid), 3, 1),
    ] {
        let cluster = start_large_cluster();
        cluster.network.lock().false_admissions =
            iter_coalition(member_count).map(|node| (node, admission.clone())).collect();
        let transfer = cluster.ledger.sign_transfer(ACCOUNT, AccountId(4), 50, 0);
        for _ in 0..submission_count {
            match cluster.submit_transaction(ROUTER, &transfer, "min_height=1").await {
                Ok(response) => assert_eq!(response.status.state, Accepted),
                // A replica that refuses a transaction can still have it executed.
                Err(problem) => assert_eq!(problem.disposition, Disposition::Unknown),
            }
        }
        let is_queued = cluster.network.lock().mempool.contains(&transfer);
        assert!(is_queued, "admission={admission:?} member_count={member_count}");
    }
}

#[tokio::test]
async fn shows_no_peer_a_transaction_that_it_calls_not_accepted() {
    let cluster = start_large_cluster();
    let transfer = cluster.ledger.build_transaction(ACCOUNT, 0, build_transfer(AccountId(3), 1));
    let transfer = cluster.ledger.sign_with_key(transfer, &derive_account_key(AccountId(4)));
    cluster.network.lock().query_log = Some(Vec::new());
    let problem = cluster.submit_transaction(ROUTER, &transfer, "").await.unwrap_err();
    assert_eq!(
        (problem.code, problem.disposition),
        (ErrorCode::InvalidSignature, Disposition::NotAccepted)
    );
    let queries = cluster.network.lock().query_log.take().unwrap();
    assert!(queries.iter().all(|query| find_bytes(query, &encode(&transfer.signed)).is_none()));
}

#[tokio::test]
async fn no_coalition_forges_a_statement_entry_or_an_event() {
    for sender in [AccountId(3), AccountId(4)] {
        let mut cluster = start_large_cluster();
        let [paid, forged] =
            [50, 99].map(|amount| cluster.ledger.sign_transfer(sender, ACCOUNT, amount, 0));
        cluster.finalize_block(std::slice::from_ref(&paid), &[]);
        cluster.finalize_blocks(1);
        let expected_id = cluster.compute_id(&paid);
        let raise_amount = replace_transaction(&paid, &forged);
        corrupt_replicas(&cluster, 3, &raise_amount);
        let request = request_events(&cluster, ROUTER, &format!("account={ACCOUNT}&from_height=1"));
        assert_eq!(read_events(request, 3).await.unwrap()[0].id, expected_id);
        corrupt_replicas(&cluster, 12, &raise_amount);
        assert_eq!(
            get_error_code(get_statement(&cluster, ROUTER, "").await),
            ErrorCode::ShardUnavailable
        );
    }
}
