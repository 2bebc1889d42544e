//! Concurrent single requests and account streams share their queries, and keep their own answers.

use std::time::Duration;

use basalt_api::{ErrorCode, TransactionState};
use basalt_types::{AccountId, ShardId};
use futures::future::join_all;

use crate::history::request_events;
use crate::payments::{create_key, sign_payment, start_gateways};
use crate::{Cluster, OBSERVER, get_error_code};

impl Cluster {
    async fn wait_for_mempool(&self, transaction_count: usize) {
        while self.network.lock().mempool.len() < transaction_count {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    fn take_query_count(&self) -> usize {
        std::mem::take(&mut self.network.lock().queried_nodes).len()
    }
}

#[tokio::test]
async fn waiting_submissions_share_their_look_ups_and_get_their_own_outcomes() {
    const PAYMENT_COUNT: usize = 100;
    let mut cluster = start_gateways();
    // The look-ups of the observer then go to one replica, and no second copy is sent.
    cluster.network.lock().disconnected_nodes = [2, 4].into();
    let keys = (0..PAYMENT_COUNT as u16).map(|number| create_key(2, number));
    let payments = Vec::from_iter(keys.map(|key| sign_payment(&cluster, key, 1)));
    let query = "wait=credit&min_height=1&timeout_ms=30000";
    let submit = |payment: &std::sync::Arc<_>| {
        tokio::spawn(cluster.submit_transaction(OBSERVER, payment, query))
    };
    let requests = Vec::from_iter(payments.iter().map(submit));
    cluster.wait_for_mempool(PAYMENT_COUNT).await;
    cluster.network.lock().mempool.clear();
    cluster.take_query_count();

    // Another transaction uses the id of the first payment.
    let executed = [&[sign_payment(&cluster, create_key(2, 0), 2)], &payments[1..]].concat();
    cluster.finalize_block(&executed, &[]);
    cluster.finalize_blocks(1);
    let mut results = join_all(requests).await.into_iter().map(Result::unwrap);
    let query_count = cluster.take_query_count();
    assert!(query_count < PAYMENT_COUNT / 2, "query_count={query_count}");
    assert_eq!(get_error_code(results.next().unwrap()), ErrorCode::PaymentConflict);
    for (payment, result) in payments[1..].iter().zip(results) {
        let mut expected = cluster.get_transaction(0, payment, "min_height=3").await.unwrap();
        let response = result.unwrap();
        expected.height = response.height;
        assert_eq!(response.status.state, TransactionState::Credited);
        assert_eq!(response, expected);
    }
}

#[tokio::test]
async fn invalid_submission_does_not_affect_the_others_of_its_batch() {
    let cluster = start_gateways();
    let mut payments =
        Vec::from_iter((0..20).map(|number| sign_payment(&cluster, create_key(2, number), 1)));
    let signatures = payments[0].signed.signatures.clone();
    std::sync::Arc::get_mut(&mut payments[10]).unwrap().signed.signatures = signatures;
    let requests = payments.iter().map(|payment| cluster.submit_transaction(0, payment, ""));
    for (index, result) in join_all(requests).await.into_iter().enumerate() {
        let expected = if index == 10 {
            Err(ErrorCode::InvalidSignature)
        } else {
            Ok(TransactionState::Accepted)
        };
        assert_eq!(result.map(|reply| reply.status.state).map_err(|error| error.code), expected);
    }
}

/// Returns the `transaction` events of `stream` through `height`.
async fn read_transactions(stream: &mut reqwest::Response, height: u64) -> Vec<String> {
    let mut text = String::new();
    while !text.contains(&format!("id: {height}-{}", u32::MAX)) || !text.contains("event: height") {
        text += str::from_utf8(&stream.chunk().await.unwrap().expect(&text)).unwrap();
    }
    text.lines().filter(|line| line.contains("\"cursor\"")).map(str::to_owned).collect()
}

#[tokio::test]
async fn idle_account_streams_share_one_page_and_miss_no_event() {
    const STREAMS_PER_ACCOUNT: usize = 80;
    rlimit::increase_nofile_limit(4096).unwrap();
    let (mut cluster, mut streams) = (start_gateways(), Vec::new());
    let accounts = (0..8).map(|index| AccountId(2 * index));
    for account in accounts.flat_map(|account| [account; STREAMS_PER_ACCOUNT]) {
        let query = format!("account={account}&min_height=1");
        streams.push((account, request_events(&cluster, OBSERVER, &query).send().await.unwrap()));
    }
    cluster.take_query_count();
    cluster.finalize_blocks(1);
    for (_, stream) in &mut streams {
        assert_eq!(read_transactions(stream, 2).await, [""; 0]);
    }
    let query_count = cluster.take_query_count();
    assert!(query_count < streams.len() / 10, "query_count={query_count}");

    // A debit, a credit from the same shard, and one that waits for an omitted chunk.
    let transfers = [(2, 4), (3, 6)]
        .map(|(from, to)| cluster.ledger.sign_transfer(AccountId(from), AccountId(to), 5, 0));
    cluster.finalize_block(&transfers[..1], &[]);
    cluster.finalize_block(&transfers[1..], &[ShardId(0)]);
    cluster.finalize_blocks(2);
    let mut listings = Vec::new();
    for (account, stream) in &mut streams {
        listings.push((*account, read_transactions(stream, 6).await));
    }
    listings.dedup();
    assert_eq!(listings.len(), 8);
    for (account, events) in listings {
        let query = format!("account={account}&from_height=1");
        let mut stream = request_events(&cluster, 0, &query).send().await.unwrap();
        assert_eq!(events, read_transactions(&mut stream, 6).await);
        assert_eq!(events.len(), usize::from([2, 4, 6].contains(&account.0)), "{account}");
    }
}
