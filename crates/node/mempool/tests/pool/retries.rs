//! The refusal of early retries without the shard's state.

use super::*;

const REFUSAL: Result<(), AdmissionError> = Err(AdmissionError::ShardBacklog { shard: SHARD });

/// Returns a producer with a full backlog, and a transfer that it has refused.
fn fill_backlog() -> (Producer, Arc<VerifiedTransaction>) {
    let mut producer = Producer::new(1024, 2048, 10_000);
    // Retries take the backlog to its highest limit, at which the cutoff stops.
    for _ in 0..2 {
        producer.advance();
        for sender in 1..1024 {
            _ = producer.submit_transfer(sender, AccountId(1), 0);
        }
    }
    let transfer = producer.sign_transfer(0, AccountId(1), 0);
    let transaction = &transfer.signed.transaction;
    assert_eq!(producer.pool.screen_retry(transaction), Ok(()), "a first attempt reads the state");
    assert_eq!(producer.admit_transaction(transfer.clone(), Origin::Client), REFUSAL);
    (producer, transfer)
}

#[test]
fn early_retry_is_refused_without_the_state() {
    let (mut producer, transfer) = fill_backlog();
    assert_eq!(producer.pool.screen_retry(&transfer.signed.transaction), REFUSAL);
}

#[test]
fn refusal_has_the_length_of_a_long_backlog() {
    let (mut producer, _) = fill_backlog();
    let error = REFUSAL.unwrap_err();
    assert_eq!(producer.pool.annotate_refusal(error.clone()), error);
    producer.pool.observe_height_duration(std::time::Duration::from_secs(30));
    let annotated = producer.pool.annotate_refusal(error);
    assert!(
        matches!(annotated, AdmissionError::LongBacklog { block_count: 30..=32, .. }),
        "{annotated:?}"
    );
}

#[test]
fn retry_of_an_executed_transaction_reads_the_state() {
    let (mut producer, transfer) = fill_backlog();
    producer.pool.remove(&[transfer.hash]);
    assert_eq!(producer.pool.screen_retry(&transfer.signed.transaction), Ok(()));
}

#[test]
fn early_retries_keep_their_record_until_the_transaction_expires() {
    let (Producer { mut fixture, mut pool, byte_budget }, _) = fill_backlog();
    let from = get_account(0, 0);
    let template = fixture.build_transaction(from, 0, build_transfer(AccountId(1), 1));
    let transaction = Transaction { expiry_height: Height(40), ..template };
    let signed =
        fixture.sign_with_key(transaction.clone(), &derive_account_key(from)).signed.clone();
    let mut batch = check_transactions(fixture.spec(), &fixture.states[0], Height(2), vec![signed]);
    pool.screen_batch(&mut batch, Origin::Client);
    for height in 3..=40 {
        fixture.advance(&[]);
        pool.advance(fixture.ledger(), byte_budget);
        let expected = if height < 40 { REFUSAL } else { Ok(()) };
        assert_eq!(pool.screen_retry(&transaction), expected, "height {height}");
    }
}

/// Drains `transfer_count` transfers that clients repeat at each height. Returns the number of attempts,
/// and the number of those that read the state.
fn count_attempts(transfer_count: u64) -> (u64, u64) {
    let mut producer = Producer::new(4096, 2048, 14_000);
    let sign_transfer = |sender| producer.sign_transfer(sender, get_account(1, sender), 0);
    let mut refused = Vec::from_iter((0..transfer_count).map(sign_transfer));
    let (mut attempt_count, mut read_count) = (0, 0);
    for _ in 0..99 {
        refused.retain(|transfer| {
            attempt_count += 1;
            producer.pool.screen_retry(&transfer.signed.transaction).is_err() || {
                read_count += 1;
                producer.admit_transaction(transfer.clone(), Origin::Client).is_err()
            }
        });
        producer.advance();
    }
    assert!(refused.is_empty(), "{} transfers were never admitted", refused.len());
    (attempt_count, read_count)
}

#[test]
fn state_reads_of_a_transfer_do_not_grow_with_the_backlog() {
    for transfer_count in [1000, 4000] {
        let (attempt_count, read_count) = count_attempts(transfer_count);
        println!("{transfer_count} transfers, {attempt_count} attempts, {read_count} reads");
        // One is for the first refusal, and one for the admission.
        assert!(read_count <= 2 * transfer_count, "{read_count} of {attempt_count} attempts");
    }
}

#[test]
fn retry_reads_the_state_after_another_signature_of_its_payment_executes() {
    let (mut producer, transfer) = fill_backlog();
    let id = basalt_types::PaymentId::new(0, [0; 10]);
    let payment =
        producer.fixture.sign_payment(get_account(0, 0), id, build_transfer(AccountId(1), 1));
    assert_eq!(producer.admit_transaction(payment.clone(), Origin::Client), REFUSAL);
    for refused in [payment, transfer] {
        let refused = &refused.signed.transaction;
        let executed = Transaction { expiry_height: Height(50), ..refused.clone() };
        let other_sender = Transaction { from: get_account(0, 2000), ..executed.clone() };
        producer.pool.remove_conflicting(&other_sender);
        assert_eq!(producer.pool.screen_retry(refused), REFUSAL);
        producer.pool.remove_conflicting(&executed);
        assert_eq!(producer.pool.screen_retry(refused), Ok(()), "{:?}", refused.replay_key);
    }
}

#[test]
fn retry_reads_the_state_if_its_payment_executed_between_its_state_read_and_its_refusal() {
    let from = get_account(0, 0);
    let payment_key = basalt_types::ReplayKey::Payment(basalt_types::PaymentId::new(0, [0; 10]));
    for replay_key in [None, Some(payment_key)] {
        let (Producer { mut fixture, mut pool, .. }, _) = fill_backlog();
        let template = fixture.build_transaction(from, 1, build_transfer(AccountId(1), 1));
        let replay_key = replay_key.unwrap_or(template.replay_key);
        let [first, second] = [50, 60].map(Height).map(|expiry_height| {
            let transaction = Transaction { expiry_height, replay_key, ..template.clone() };
            fixture.sign_with_key(transaction, &derive_account_key(from))
        });
        let read_state = |fixture: &TestLedger| {
            let (state, head) = (&fixture.states[0], fixture.ledger().height());
            check_transactions(fixture.spec(), state, head, vec![second.signed.clone()])
        };
        let mut batch = read_state(&fixture);

        fixture.advance(std::slice::from_ref(&first));
        pool.remove(&[first.hash]);
        pool.remove_conflicting(&first.signed.transaction);
        pool.remove_unusable(std::slice::from_ref(&first.signed), &fixture.states[0]);

        pool.screen_batch(&mut batch, Origin::Client);
        assert_eq!(batch.into_results().remove(0).map(drop), REFUSAL, "{replay_key:?}");
        assert_eq!(pool.screen_retry(&second.signed.transaction), Ok(()), "{replay_key:?}");
        let error = read_state(&fixture).into_results().remove(0).unwrap_err();
        assert!(!error.is_retryable(), "{error}");

        let unused = fixture.build_transaction(from, 2, build_transfer(AccountId(1), 1));
        let signed =
            fixture.sign_with_key(unused.clone(), &derive_account_key(from)).signed.clone();
        let (state, head) = (&fixture.states[0], fixture.ledger().height());
        let mut batch = check_transactions(fixture.spec(), state, head, vec![signed]);
        pool.screen_batch(&mut batch, Origin::Client);
        assert_eq!(pool.screen_retry(&unused), REFUSAL, "a refusal on the latest state is reused");
    }
}

#[test]
fn unscreened_transactions_have_the_limits_of_screened_ones() {
    let accepted_counts = [true, false].map(|is_screened| {
        let mut producer = Producer::new(400, 512, 10_000);
        assert!(producer.pool.has_spare_capacity(10) && !producer.pool.has_spare_capacity(100));
        let is_accepted = |&sender: &u64| {
            let transfer = producer.sign_transfer(sender, get_account(1, sender), 0);
            if is_screened {
                return producer.admit_transaction(transfer, Origin::Client).is_ok();
            }
            let Producer { fixture, pool, .. } = &mut producer;
            let (state, height) = (&fixture.states[0], fixture.ledger().height());
            let mut batch =
                check_transactions(fixture.spec(), state, height, vec![transfer.signed.clone()]);
            batch.verify_valid_prefix();
            pool.insert_unscreened(batch.into_results().remove(0).unwrap(), Origin::Client).is_ok()
        };
        let accepted_count = (10..400).take_while(is_accepted).count();
        (0..5).for_each(|_| _ = producer.advance());
        assert!(
            producer.pool.is_empty() && !producer.pool.has_spare_capacity(0),
            "a refusal is recorded"
        );
        accepted_count
    });
    assert_eq!(accepted_counts[0], accepted_counts[1]);
}

#[test]
fn only_the_same_bytes_of_a_waiting_client_transaction_are_a_repeat() {
    let (mut producer, refused) = fill_backlog();
    let mut accepted = producer.pool.select_candidates(usize::MAX)[0].signed.clone();
    assert!(producer.pool.is_waiting_repeat(&accepted));
    accepted.signatures = Signature([1; 64]).into();
    assert_eq!(producer.admit_transaction(refused.clone(), FORWARDER), Ok(()));
    assert!(
        ![&accepted, &refused.signed]
            .map(|one| producer.pool.is_waiting_repeat(one))
            .contains(&true)
    );
}

#[test]
fn old_refusals_are_no_overload_once_the_backlog_has_drained() {
    let (mut producer, transfer) = fill_backlog();
    assert!(producer.pool.is_overloaded());
    (0..10).for_each(|_| _ = producer.advance());
    assert!(!producer.pool.is_overloaded() && !producer.pool.has_spare_capacity(0));
    assert_eq!(producer.admit_transaction(transfer, Origin::Client), Ok(()));
}
