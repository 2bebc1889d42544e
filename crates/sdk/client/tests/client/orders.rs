//! What a failed call reports about an order that an earlier call may have sent.

use std::sync::Arc;

use basalt_api::{Disposition, derive_successor_id};
use basalt_client::{ClientError, CoSignedOrder, OrderStatus, Rejection, Sender};
use basalt_runtime::testing::{build_transfer, derive_account_key};
use basalt_types::{
    AccountChange, AccountId, Amount, CurrencyId, KeySet, Leg, Legs, Operation, Payment,
};

use crate::mock_node::{Behavior::*, MockNetwork, RECIPIENT, SENDER, create_sender};

fn create_wrong_sender() -> Sender {
    Sender::new(SENDER, derive_account_key(RECIPIENT))
}

fn build_payment(valid_until_ms: u64) -> Payment {
    let leg = Leg { from: SENDER, to: RECIPIENT, currency: CurrencyId(0), amount: Amount(7) };
    let (legs, valid_until_ms) = (Legs::new([leg]).unwrap(), Some(valid_until_ms));
    Payment { legs, valid_until_ms, reference: Default::default() }
}

#[tokio::test]
async fn rejects_a_repeat_only_once_every_earlier_attempt_has_expired() {
    for call in ["execute_order", "execute_payment", "submit_attempt", "submit_attempts"] {
        let (network, transfer) = (MockNetwork::new(), build_transfer(RECIPIENT, 7));
        let (client, id) = (network.create_client(&[Honest]).await, network.create_payment_id(1));
        let earlier =
            client.prepare_attempt(&create_sender(), Some(id), transfer.clone(), Some(999)).await;
        let (earlier, sender) = (earlier.unwrap(), create_wrong_sender());
        let error = match call {
            "execute_order" => client.execute_order(&sender, id, transfer, |_| {}).await.err(),
            "execute_payment" => client.execute_payment(&sender, id, transfer).await.err(),
            _ => {
                let attempt = client.prepare_attempt(&sender, Some(id), transfer, Some(3)).await;
                let signed = client.sign_attempts(&sender, vec![attempt.unwrap()]).await.unwrap();
                let result = match call {
                    "submit_attempt" => client.submit_signed_attempt(&signed[0]).await,
                    _ => client.submit_signed_attempts(&signed).await.remove(0),
                };
                result.err().map(|failure| failure.error)
            }
        };
        assert!(matches!(error, Some(ClientError::Rejected(_))), "{call}: {error:?}");
        network.queue_attempt(&earlier);
        assert_eq!(network.get_received_amount(), 0, "{call}");
    }
}

#[tokio::test]
async fn rejects_a_stored_attempt_only_once_later_ones_have_expired() {
    let (network, transfer) = (MockNetwork::new(), build_transfer(RECIPIENT, 7));
    let (client, id) = (network.create_client(&[Honest]).await, network.create_payment_id(1));
    let stored =
        client.prepare_attempt(&create_wrong_sender(), Some(id), transfer.clone(), Some(999)).await;
    let stored = client.sign_attempts(&create_wrong_sender(), vec![stored.unwrap()]).await.unwrap();
    client.wait_for_height(stored[0].attempt.created_after.saturating_add(8)).await.unwrap();
    let later =
        client.prepare_attempt(&create_sender(), Some(id), transfer, Some(999)).await.unwrap();
    let error = client.submit_signed_attempt(&stored[0]).await.unwrap_err().error;
    assert!(matches!(error, ClientError::Rejected(_)), "{error:?}");
    assert!(client.get_verified_height() >= later.transaction.expiry_height);
}

#[tokio::test]
async fn rejects_no_expired_id_whose_successor_is_in_flight() {
    for is_preparation in [false, true] {
        let (network, transfer) = (MockNetwork::new(), build_transfer(RECIPIENT, 7));
        let (client, id) = (network.create_client(&[Honest]).await, network.create_payment_id(1));
        network.chain.lock().pass_payment_window();
        let (sender, successor) = (create_sender(), derive_successor_id(client.spec(), id));
        let in_flight = client.prepare_payment(&sender, successor, transfer.clone()).await.unwrap();
        let error = match is_preparation {
            true => client.prepare_payment(&sender, id, transfer).await.err(),
            false => client.execute_payment(&sender, id, transfer).await.err(),
        };
        let expected = Rejection::PaymentIdExpired { payment_id: id };
        assert!(
            matches!(&error, Some(ClientError::Rejected(one)) if *one == expected),
            "{error:?}"
        );
        network.queue_attempt(&in_flight);
        assert_eq!(network.get_received_amount(), 0, "is_preparation {is_preparation}");
    }
}

#[tokio::test]
async fn refused_repeat_returns_the_outcome_of_an_attempt_in_flight() {
    let (network, transfer) = (MockNetwork::new(), build_transfer(RECIPIENT, 7));
    let (client, id) = (network.create_client(&[Honest]).await, network.create_payment_id(1));
    let earlier = client.prepare_payment(&create_sender(), id, transfer.clone()).await.unwrap();
    network.queue_attempt(&earlier);
    let receipt = client.execute_order(&create_wrong_sender(), id, transfer, |_| {}).await.unwrap();
    assert_eq!((receipt.is_repeat, network.get_received_amount()), (true, 7));
}

#[tokio::test]
async fn rejects_a_new_order_without_waiting() {
    let network = MockNetwork::new();
    let client = network.create_client(&[Honest]).await;
    let (sender, transfer) = (create_wrong_sender(), build_transfer(RECIPIENT, 7));
    let id = client.create_payment_id().await.unwrap();
    let height = client.get_verified_height();
    let error = client.execute_order(&sender, id, transfer, |_| {}).await.unwrap_err();
    assert!(matches!(error, ClientError::Rejected(Rejection::WrongKey { .. })), "{error}");
    let (id, transfer) = (network.create_payment_id(1), build_transfer(RECIPIENT, 0));
    let error = client.execute_order(&create_sender(), id, transfer, |_| {}).await.unwrap_err();
    assert_eq!(error.get_disposition(), Disposition::Rejected);
    assert_eq!(client.get_verified_height(), height);
}

#[tokio::test]
async fn ignores_the_key_of_a_cosigner_that_no_leg_debits() {
    let network = MockNetwork::new();
    let client = network.create_client(&[Honest]).await;
    let cosigner = Sender::new(AccountId(6), derive_account_key(RECIPIENT));
    let sender = create_sender().with_cosigners([cosigner]);
    client.execute_operation(&sender, build_transfer(RECIPIENT, 7)).await.unwrap();
    assert_eq!(network.get_received_amount(), 7);
}

#[tokio::test]
async fn finds_the_key_set_of_a_sender_through_a_slow_node() {
    let network = MockNetwork::new();
    let keys = [SENDER, RECIPIENT].map(|account| derive_account_key(account).get_public_key());
    let change = AccountChange::SetKeys(KeySet::new(1, keys).unwrap());
    let (id, operation) =
        (network.create_payment_id(1), Operation::ChangeAccount { account: SENDER, change });
    let signed = network.chain.lock().ledger.sign_payment(SENDER, id, operation);
    network.chain.lock().mempool.push(signed);
    network.chain.lock().finalize_blocks(1);
    let client = network.create_client(&[ListsEpochsSlowly]).await;
    let sender = client.create_sender(SENDER, vec![Arc::new(derive_account_key(SENDER))]).await;
    assert!(client.get_sender_account(&sender.unwrap()).await.is_ok());
}

#[tokio::test]
async fn order_is_open_and_then_paid_under_a_successor() {
    let network = MockNetwork::new();
    let (client, payment_id) =
        (network.create_client(&[Honest]).await, network.create_payment_id(1));
    let payment = build_payment(payment_id.get_created_ms() + 86_400_000);
    let order = CoSignedOrder { sender: SENDER, payment_id, payment: payment.clone() };
    network.chain.lock().pass_payment_window();
    assert_eq!(client.get_order_status(&order).await.unwrap(), OrderStatus::Open);
    let sender = create_sender();
    let receipt =
        client.execute_order(&sender, payment_id, payment.clone().into(), |_| {}).await.unwrap();
    let expected = derive_successor_id(client.spec(), payment_id);
    assert_eq!(receipt.payment_id, Some(expected));
    assert_eq!(client.get_order_status(&order).await.unwrap(), OrderStatus::Paid(receipt.clone()));
    assert!(client.renew_order(&order, payment.clone()).await.is_err());
    let repeat = client.execute_payment(&sender, payment_id, payment.into()).await.unwrap();
    assert_eq!((repeat.id, network.get_received_amount()), (receipt.id, 7));
}

#[tokio::test]
async fn order_is_unpaid_after_its_deadline() {
    let network = MockNetwork::new();
    let (client, payment_id) =
        (network.create_client(&[Honest]).await, network.create_payment_id(1));
    let payment = build_payment(payment_id.get_created_ms() + 5000);
    let order = CoSignedOrder { sender: SENDER, payment_id, payment };
    network.chain.lock().finalize_blocks(4);
    assert_eq!(client.get_order_status(&order).await.unwrap(), OrderStatus::Open);
    for block_count in [1, 100] {
        network.chain.lock().finalize_blocks(block_count);
        assert_eq!(client.get_order_status(&order).await.unwrap(), OrderStatus::Unpaid(None));
    }
}

#[tokio::test]
async fn rejects_an_unknown_currency_only_after_reading_the_latest_epoch() {
    let client = MockNetwork::new().create_client(&[Honest]).await;
    let (currency, reference) = (CurrencyId(9), Default::default());
    let transfer = Operation::Transfer { to: RECIPIENT, currency, amount: Amount(1), reference };
    let error = client.execute_operation(&create_sender(), transfer).await.unwrap_err();
    assert_eq!(
        (error.get_disposition(), client.get_verified_height().0),
        (Disposition::Rejected, 1)
    );
}
