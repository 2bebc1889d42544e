//! Freezes and sequences in the pool.

use basalt_types::{AccountChange, ReplayKey, Sequence};

use super::*;

fn start_producer() -> Producer {
    let config = TestConfig { accounts_per_shard: 1024, ..TestConfig::default() };
    Producer::from_ledger(TestLedger::with_controllers(&config, 1000), 8000)
}

#[test]
fn a_freeze_enters_a_full_backlog_and_precedes_the_oldest_transfer_of_its_account() {
    let (mut producer, recipient) = (start_producer(), get_account(0, 0));
    let refused = (2..1024).find(|&sender| producer.submit_transfer(sender, recipient, 0).is_err());
    assert!(refused.is_some(), "the backlog must be full");
    let (controller, account) = (get_account(0, 1), get_account(0, 2));
    let freeze = Operation::ChangeAccount { account, change: AccountChange::Freeze };
    let freeze = producer.fixture.sign_operation(controller, 0, freeze);
    assert_eq!(producer.admit_transaction(freeze.clone(), Origin::Client), Ok(()));
    assert_eq!(producer.advance()[..2], [(1, 0), (3, 0)]);

    let pending = producer.sign_transfer(2, recipient, 0);
    assert!(producer.pool.contains(&pending.hash));
    producer
        .pool
        .remove_unusable(std::slice::from_ref(&freeze.signed), &producer.fixture.states[0]);
    assert!(!producer.pool.contains(&pending.hash));
    let expected = Err(TransactionError::FrozenSender { from: account }.into());
    assert_eq!(producer.admit_transaction(pending, Origin::Client), expected);
}

#[test]
fn an_executed_sequence_removes_only_the_transactions_with_its_number() {
    let (mut producer, from) = (start_producer(), get_account(0, 2));
    let template = producer.fixture.build_transaction(from, 0, build_transfer(from, 1));
    let replay_keys = [
        ReplayKey::Sequence(Sequence { number: 0, valid_until_ms: 60_000 }),
        ReplayKey::Sequence(Sequence { number: 0, valid_until_ms: 70_000 }),
        basalt_types::PaymentId::new(0, [1; 10]).into(),
        template.replay_key,
    ];
    let transactions = replay_keys.map(|replay_key| {
        let signed = producer.fixture.sign_with_key(
            Transaction { replay_key, ..template.clone() },
            &derive_account_key(from),
        );
        assert_eq!(producer.admit_transaction(signed.clone(), Origin::Client), Ok(()));
        signed
    });
    producer.pool.remove_conflicting(&transactions[0].signed.transaction);
    assert_eq!(
        transactions.map(|one| producer.pool.contains(&one.hash)),
        [false, false, true, true]
    );
}

#[test]
fn refuses_a_release_and_keeps_the_transactions_of_an_account_whose_hold_is_released() {
    let (mut producer, from) = (start_producer(), get_account(0, 2));
    let payment_id = basalt_types::PaymentId::new(0, [1; 10]);
    let pending = producer.fixture.sign_payment(from, payment_id, build_transfer(from, 1));
    assert_eq!(producer.admit_transaction(pending.clone(), Origin::Client), Ok(()));
    let id = pending.signed.transaction.compute_id(producer.fixture.spec().chain_id());
    let terms = basalt_runtime::testing::build_hold(&[(from.0, 1, 0, 1)], from, 0);
    let release = basalt_types::OpenHold { id, terms }.into_release(Height(3)).transaction;
    producer.pool.remove_conflicting(&release);
    assert!(producer.pool.contains(&pending.hash));
    let (release, expected) =
        (producer.fixture.sign_for_all(release), TransactionError::SubmittedRelease);
    assert_eq!(producer.admit_transaction(release, Origin::Client), Err(expected.into()));
}

#[test]
fn producer_checks_a_freeze_in_the_middle_of_a_long_queue_of_copies() {
    let mut producer = start_producer();
    let freeze =
        Operation::ChangeAccount { account: get_account(0, 2), change: AccountChange::Freeze };
    let freeze = producer.fixture.sign_operation(get_account(0, 1), 0, freeze);
    let mut copies =
        Vec::from_iter((0..600).map(|nonce| producer.sign_transfer(2, AccountId(1), nonce)));
    copies.insert(300, freeze.clone());
    let copies = copies.iter().map(|one| (one.signed.clone(), one.keys.compute_fingerprint()));
    producer.pool.store_copies(ValidatorId(4), copies.collect());
    let hashes = producer.pool.list_copy_batches(0, |_| true)[0].list_hashes();
    assert!(hashes.len() < 300 && hashes.contains(&freeze.hash));
}
