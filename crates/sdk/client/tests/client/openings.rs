//! One payment id opens one account, whichever registrar account the caller names.

use std::sync::Arc;

use basalt_client::{BatchEntry, ClientError, Rejection, Sender};
use basalt_runtime::testing::{TestConfig, TestLedger, derive_account_key};
use basalt_types::{AccountId, Operation, PaymentId, ProtocolVersion, Transaction};

use crate::{
    batches::MockJournal,
    mock_node::{
        Behavior::{Honest, LacksPayments},
        MockNetwork, SENDER,
    },
};

/// Returns the registrar account of `shard`. All registrar accounts have one key.
fn create_registrar(shard: u64) -> Sender {
    Sender::new(AccountId(shard), derive_account_key(AccountId(0)))
        .with_new_keys([basalt_types::ProvenKey::from_secret_key(&derive_account_key(SENDER))])
}

fn build_opening() -> Operation {
    Operation::OpenAccount { public_key: derive_account_key(SENDER).get_public_key() }
}

/// Creates a network of `version` whose registrar accounts share a key, as in every genesis file.
fn create_network(version: ProtocolVersion) -> Arc<MockNetwork> {
    let network = MockNetwork::new();
    let mut chain = network.chain.lock();
    let parameters = chain.ledger.spec().parameters().clone();
    let config =
        TestConfig { shard_count: 2, accounts_per_shard: 11, parameters, ..Default::default() };
    chain.ledger = TestLedger::from_version(&config, version);
    chain.heights.clear();
    chain.finalize_blocks(1);
    let public_key = derive_account_key(AccountId(0)).get_public_key();
    let rotation =
        chain.ledger.sign_operation(AccountId(1), 0, Operation::RotateKey { public_key });
    chain.mempool.push(rotation);
    chain.finalize_blocks(1);
    drop(chain);
    network
}

/// Executes an opening from the registrar account of `shard`, whichever `payment_id` selects.
fn execute_unrouted_opening(network: &MockNetwork, shard: u64, payment_id: PaymentId) {
    let mut chain = network.chain.lock();
    let transaction = Transaction {
        from: AccountId(shard),
        replay_key: payment_id.into(),
        expiry_height: chain.height().saturating_add(8),
        operation: build_opening(),
    };
    let signed =
        transaction.sign(chain.ledger.spec().signing_domain(), &derive_account_key(AccountId(0)));
    chain.add_transaction(signed).unwrap();
    chain.finalize_blocks(1);
}

#[tokio::test]
async fn opening_comes_from_the_registrar_that_has_used_its_id_or_that_the_id_selects() {
    let network = create_network(ProtocolVersion::V2);
    let client = network.create_client(&[Honest]).await;
    let [new_id, used_id] = [1, 3].map(|seed| network.create_payment_id(seed));
    execute_unrouted_opening(&network, 0, used_id);
    // Shard 0 has the even accounts, and the genesis has 22.
    for (payment_id, from, opened_account) in [(new_id, 1, 23), (used_id, 0, 22)] {
        for registrar in [0, 1].map(create_registrar) {
            let attempt =
                client.prepare_payment(&registrar, payment_id, build_opening()).await.unwrap();
            assert_eq!(attempt.transaction.from, AccountId(from));
            let receipt =
                client.execute_payment(&registrar, payment_id, build_opening()).await.unwrap();
            assert_eq!(receipt.status.opened_account, Some(AccountId(opened_account)));
        }
    }
    let chain = network.chain.lock();
    assert!([24, 25].iter().all(|&number| chain.get_account(AccountId(number)).is_none()));
}

#[tokio::test]
async fn batch_refuses_an_opening_of_another_registrar() {
    let network = create_network(ProtocolVersion::V2);
    let (client, registrar) = (network.create_client(&[Honest]).await, create_registrar(1));
    let [new_id, other_id, used_id] = [1, 2, 3].map(|seed| network.create_payment_id(seed));
    execute_unrouted_opening(&network, 0, used_id);
    let execute_batch = async |ids: &[PaymentId]| {
        let entries =
            Vec::from_iter(ids.iter().map(|&id| BatchEntry::Payment(id, build_opening())));
        client.execute_batch(&registrar, &entries, &mut MockJournal { is_full: false }).await
    };
    for (payment_id, expected) in
        [(other_id, "must come from BP98-0"), (used_id, "BP98-0 has used")]
    {
        let result = execute_batch(&[new_id, payment_id]).await;
        assert!(
            matches!(&result, Err(ClientError::Rejected(Rejection::InvalidOperation(cause)))
                if cause.contains(expected)),
            "{result:?}"
        );
    }
    assert!(network.submissions.lock().is_empty());
    let receipts = execute_batch(&[new_id]).await.unwrap();
    assert_eq!(receipts[0].status.opened_account, Some(AccountId(23)));
}

#[tokio::test]
async fn opening_on_version_4_comes_from_the_registrar_that_its_id_selects() {
    let network = create_network(ProtocolVersion::V4);
    let (client, new_id) = (network.create_client(&[Honest]).await, network.create_payment_id(1));
    for registrar in [0, 1].map(create_registrar) {
        let attempt = client.prepare_payment(&registrar, new_id, build_opening()).await.unwrap();
        assert_eq!(attempt.transaction.from, AccountId(1));
        let receipt = client.execute_payment(&registrar, new_id, build_opening()).await.unwrap();
        assert_eq!(receipt.status.opened_account, Some(AccountId(23)));
    }
    let chain = network.chain.lock();
    assert!([22, 24, 25].iter().all(|&number| chain.get_account(AccountId(number)).is_none()));
}

#[tokio::test]
async fn batch_on_version_4_refuses_an_opening_of_another_registrar() {
    let network = create_network(ProtocolVersion::V4);
    let (client, registrar) = (network.create_client(&[Honest]).await, create_registrar(1));
    // The first id selects shard 1, and the second shard 0.
    let entries =
        [1, 2].map(|seed| BatchEntry::Payment(network.create_payment_id(seed), build_opening()));
    let mut journal = MockJournal { is_full: false };
    let result = client.execute_batch(&registrar, &entries, &mut journal).await;
    assert!(
        matches!(&result, Err(ClientError::Rejected(Rejection::InvalidOperation(cause)))
            if cause.contains("must come from BP98-0")),
        "{result:?}"
    );
    assert!(network.submissions.lock().is_empty());
    let receipts = client.execute_batch(&registrar, &entries[..1], &mut journal).await.unwrap();
    assert_eq!(receipts[0].status.opened_account, Some(AccountId(23)));
}

#[tokio::test]
async fn only_an_id_that_may_precede_the_upgrade_needs_the_other_shards() {
    let network = create_network(ProtocolVersion::V2);
    let (client, registrar) = (network.create_client(&[LacksPayments]).await, create_registrar(1));
    // An id can execute 300 blocks before its creation time, and a signature lasts 16.
    for (block_count, needs_other_shards) in [(315, true), (1, false)] {
        network.chain.lock().finalize_blocks(block_count);
        let created_ms = network.chain.lock().get_head().timestamp_ms;
        let payment_id = PaymentId::new(created_ms, [1; 10]);
        let result = client.prepare_payment(&registrar, payment_id, build_opening()).await;
        assert_eq!(matches!(result, Err(ClientError::Unavailable { .. })), needs_other_shards);
        assert_eq!(result.is_ok(), !needs_other_shards, "{result:?}");
    }
}
