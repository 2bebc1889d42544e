use std::time::Duration;

use basalt_api::TransactionState;
use basalt_client::{Client, ClientError, ClientOptions, PaymentStatus};
use basalt_runtime::testing::OPENING_BALANCE;
use basalt_types::{AccountId, Height, Operation, Parameters, TransactionId};

use crate::mock_chain::MockChain;
use crate::mock_node::{Behavior::*, MockNetwork, RECIPIENT, SENDER, start_server};

/// Pays 7 to the recipient, which is credited at height 3.
fn execute_transfer(network: &MockNetwork) -> TransactionId {
    let mut chain = network.chain.lock();
    let transfer = chain.ledger.sign_transfer(SENDER, RECIPIENT, 7, 0);
    chain.mempool.push(transfer.clone());
    chain.finalize_blocks(2);
    transfer.signed.transaction.compute_id(chain.ledger.spec().chain_id())
}

#[tokio::test]
async fn reads_current_balance_despite_one_lying_node() {
    for behavior in [ForgesBalance, SwapsAccount, DeniesAccount, ForgesHeight, Stale] {
        let network = MockNetwork::new();
        let client = network.create_client(&[behavior, Honest]).await;
        client.get_head_height().await.unwrap();
        execute_transfer(&network);
        let account = client.get_account(RECIPIENT).await.unwrap().unwrap();
        assert_eq!(account.balances["USD"].0, OPENING_BALANCE.0 + 7, "{behavior:?}");
        assert_eq!(client.get_verified_height(), Height(3), "{behavior:?}");
        assert!(network.min_heights.lock().iter().all(|height| *height == Some(Height(3))));
    }
}

#[tokio::test]
async fn skipping_read_barrier_uses_the_higher_of_two_heads() {
    let network = MockNetwork::new();
    execute_transfer(&network);
    let client = network.create_client(&[Stale, Honest]).await;
    client.skip_read_barrier().await.unwrap();
    assert_eq!(client.get_verified_height(), Height(3));
}

#[tokio::test]
async fn read_fails_if_every_node_lies() {
    for behavior in [ForgesBalance, SwapsAccount, DeniesAccount, ForgesHeight] {
        let options =
            ClientOptions { read_timeout: Duration::from_millis(300), ..Default::default() };
        let client = MockNetwork::new().create_client_with(&[behavior], options).await;
        let result = client.get_account(RECIPIENT).await;
        assert!(matches!(result, Err(ClientError::Unavailable { .. })), "{behavior:?}: {result:?}");
        assert!(client.get_verified_height() <= Height(1));
    }
}

#[tokio::test]
async fn proves_that_an_account_does_not_exist() {
    let client = MockNetwork::new().create_client(&[Honest]).await;
    assert!(client.get_account(AccountId(21)).await.unwrap().is_some());
    assert_eq!(client.get_account(AccountId(22)).await.unwrap(), None);
    assert_eq!(client.get_account(AccountId(u64::MAX)).await.unwrap(), None);
}

#[tokio::test]
async fn reports_expiry_only_with_the_complete_history() {
    let network = MockNetwork::new();
    let executed_id = execute_transfer(&network);
    let absent_id = TransactionId { hash: Default::default(), ..executed_id };
    let get_state = async |id| {
        let client = network.create_client(&[HidesTransactions, Honest]).await;
        client.get_transaction(id).await.unwrap().status.state
    };
    network.chain.lock().finalize_blocks(absent_id.expiry_height.0 - 4);
    assert_eq!(get_state(absent_id).await, TransactionState::Pending);
    network.chain.lock().finalize_blocks(1);
    assert_eq!(get_state(absent_id).await, TransactionState::Expired);
    assert_eq!(get_state(executed_id).await, TransactionState::Credited);
}

#[tokio::test]
async fn no_nodes_can_report_a_height_below_the_saved_one() {
    let network = MockNetwork::new();
    execute_transfer(&network);
    for (behaviors, expected) in [
        (&[Stale][..], None),
        (&[Stale, ForgesHeight, ForgesHeight], None),
        (&[Stale, Stale, ForgesHeight, ForgesHeight], None),
        (&[Stale, Stale, Honest], Some(Height(3))),
        (&[Stale, Stale, ForgesHeight], None),
        (&[Stale, Stale, Stale], None),
    ] {
        let client = network.create_client(behaviors).await.with_saved_height(Height(3));
        assert_eq!(client.get_head_height().await.ok(), expected, "{behaviors:?}");
        assert_eq!(client.get_saved_height(), Height(3));
    }
}

#[tokio::test]
async fn finds_a_credit_that_one_node_withholds() {
    let network = MockNetwork::new();
    let (payment_id, mut attempt) =
        (network.create_payment_id(1), network.build_nonce_attempt(7, 0));
    attempt.transaction.replay_key = payment_id.into();
    network.queue_attempt(&attempt);
    network.chain.lock().finalize_blocks(2);
    let client = network.create_client(&[WithholdsCredits, Honest]).await;
    let status = client.get_payment(SENDER, payment_id).await.unwrap();
    assert_eq!(status.get_state(), TransactionState::Credited);
}

#[tokio::test]
async fn reads_beside_a_silent_node_with_the_longest_block_interval() {
    let network = MockNetwork::new();
    let parameters = Parameters { block_interval_ms: 60_000, ..Parameters::default() };
    *network.chain.lock() = MockChain::with_parameters(11, parameters);
    let mut api_urls = network.start_nodes(&[Honest]).await;
    let silent_router = axum::Router::new().fallback(std::future::pending::<()>);
    api_urls.push(start_server(silent_router).await);
    let spec = network.chain.lock().ledger.spec().clone_without_epochs();
    let options = ClientOptions { read_timeout: Duration::from_secs(30), ..Default::default() };
    let client = Client::new(spec.into(), api_urls.iter().map(String::as_str), options).unwrap();
    assert!(client.get_account(RECIPIENT).await.unwrap().is_some());
}

#[tokio::test]
async fn downloads_the_counted_batches_of_a_shard_once_for_each_height() {
    let network = MockNetwork::new();
    let client = network.create_client(&[Honest]).await;
    for (nonce, received) in [(0, 5), (1, 10)] {
        network.queue_attempt(&network.build_nonce_attempt(5, nonce));
        network.chain.lock().finalize_blocks(1);
        for (account, received) in [(AccountId(RECIPIENT.0 + 2), 0), (RECIPIENT, received)] {
            let balance = client.get_account(account).await.unwrap().unwrap().balances["USD"];
            assert_eq!(balance.0, OPENING_BALANCE.0 + received);
        }
    }
    assert_eq!(*network.inbox_counts.lock(), [1, 0, 1, 0]);
}

#[tokio::test]
async fn reports_an_opening_only_once_no_late_chunk_can_miss_it() {
    let network = MockNetwork::new();
    let (registrar, payment_id) = (AccountId(0), network.create_payment_id(2));
    {
        let mut chain = network.chain.lock();
        let opening =
            Operation::OpenAccount { public_key: chain.ledger.get_account(SENDER).public_key() };
        let signed = chain.ledger.sign_payment(registrar, payment_id, opening);
        chain.mempool.push(signed);
        chain.finalize_blocks(1);
    }
    // The mock finalizes a block only when a client waits for it.
    let client = network.create_client(&[Honest]).await;
    let statuses = client.fetch_payments(registrar, &[payment_id]).await.unwrap();
    let [PaymentStatus::Executed(receipt)] = &statuses[..] else { panic!("{statuses:?}") };
    assert_eq!(
        (receipt.status.debit_height, client.get_verified_height()),
        (Some(Height(2)), Height(4))
    );
}
