//! Admission of payment ids.

use std::time::Duration;

use basalt_types::PaymentId;

use super::*;

const NOW_MS: u64 = 10_000_000;

#[test]
fn refuses_unusable_ids_and_charges_old_ones_for_their_proof() {
    let mut producer = Producer::new(4, 8, usize::MAX);
    producer.fixture.context.parent_timestamp_ms = NOW_MS;
    let (signer, build_id) =
        (producer.fixture.clone(), |created_ms| PaymentId::new(created_ms, [0; 10]));
    let sign_payment = |created_ms| {
        signer.sign_payment(
            get_account(0, 1),
            build_id(created_ms),
            build_transfer(get_account(0, 2), 1),
        )
    };
    producer.fixture.advance(&Vec::from_iter((1..=512).map(|age| sign_payment(NOW_MS - 2 * age))));
    let mut count_witness_bytes = |created_ms| {
        let mut batch =
            producer.screen_batch(vec![sign_payment(created_ms).signed.clone()], Origin::Client);
        batch.verify_valid_prefix();
        batch
            .into_results()
            .remove(0)
            .map(|checked| checked.cost.own_bytes.0 + checked.proof.count_bytes(0))
    };
    assert_eq!(
        count_witness_bytes(NOW_MS - 1025),
        count_witness_bytes(NOW_MS).map(|byte_count| byte_count + 360)
    );
    let (min_created_ms, max_created_ms) = (NOW_MS - 3_600_000, NOW_MS + 300_000);
    for (created_ms, expected, is_retryable) in [
        (NOW_MS - 2, TransactionError::PaymentUsed { payment_id: build_id(NOW_MS - 2) }, false),
        (0, TransactionError::PaymentExpired { created_ms: 0, min_created_ms }, false),
        (
            2 * NOW_MS,
            TransactionError::PaymentTooEarly { created_ms: 2 * NOW_MS, max_created_ms },
            true,
        ),
    ] {
        let error = count_witness_bytes(created_ms).unwrap_err();
        assert_eq!((error.is_retryable(), error), (is_retryable, expected.into()));
    }
}

#[test]
fn ids_with_one_old_creation_time_fill_the_byte_budget() {
    const BYTE_BUDGET: usize = 60_000;
    let mut producer = Producer::new(4, 8, BYTE_BUDGET);
    producer.fixture.context.parent_timestamp_ms = NOW_MS;
    let (signer, from) = (producer.fixture.clone(), get_account(0, 1));
    let mut ids = Vec::from_iter((0..3000u128).map(|number| {
        PaymentId::new(NOW_MS - 600_000, *number.to_be_bytes().last_chunk().unwrap())
    }));
    ids.sort_by_key(|&id| basalt_runtime::compute_payment_sort_key(from, id));
    let mut payments = ids
        .into_iter()
        .map(|id| signer.sign_payment(from, id, build_transfer(get_account(0, 2), 1)));
    producer.fixture.advance(&Vec::from_iter(payments.by_ref().take(2000)));
    for payment in payments {
        producer.admit_transaction(payment, Origin::Client).unwrap();
    }
    let candidates = producer.pool.select_candidates(BYTE_BUDGET);
    let built = producer.fixture.build_chunk(SHARD, &candidates, BYTE_BUDGET);
    let executed_count = built.chunk.body.transactions.len();
    assert!((500..candidates.len()).contains(&executed_count), "executed_count={executed_count}");
}

#[test]
fn ids_with_scattered_creation_times_fill_the_byte_budget() {
    const BYTE_BUDGET: usize = 200_000;
    let mut producer = Producer::new(4, 8, BYTE_BUDGET);
    producer.fixture.context.parent_timestamp_ms = NOW_MS;
    let signer = producer.fixture.clone();
    let sign_payment = |age_ms| {
        let id = PaymentId::new(NOW_MS - age_ms, [0; 10]);
        signer.sign_payment(get_account(0, 1), id, build_transfer(get_account(0, 2), 1))
    };
    producer.fixture.advance(&Vec::from_iter((0..4000).map(|index| sign_payment(100 * index))));
    for index in 0..1500 {
        let age_ms = 100 * (index * 1237 % 4000) + 50;
        producer.admit_transaction(sign_payment(age_ms), Origin::Client).unwrap();
    }
    let candidates = producer.pool.select_candidates(BYTE_BUDGET);
    let witness_bytes = producer.fixture.build_chunk(SHARD, &candidates, BYTE_BUDGET).witness.len();
    assert!(witness_bytes > BYTE_BUDGET - 1000, "witness_bytes={witness_bytes}");
}

#[test]
fn refuses_only_the_used_ids_of_a_mixed_batch() {
    let mut producer = Producer::new(4, 8, usize::MAX);
    producer.fixture.context.parent_timestamp_ms = NOW_MS;
    let signer = producer.fixture.clone();
    let build_id = |index| PaymentId::new(NOW_MS - index, [0; 10]);
    let sign_payment = |index| {
        signer.sign_payment(get_account(0, 1), build_id(index), build_transfer(AccountId(0), 1))
    };
    producer.fixture.advance(&Vec::from_iter((0..900).step_by(3).map(sign_payment)));
    // Neither of the first two transactions reaches the check of a payment id.
    let mut expired = sign_payment(0).signed.clone();
    expired.transaction.expiry_height = Height(0);
    let mut signed = vec![expired, producer.sign_transfer(1, AccountId(0), 0).signed.clone()];
    signed.extend((0..900).map(|index| sign_payment(index).signed.clone()));
    let results = producer.screen_batch(signed, Origin::Client).verify_signatures();
    for (index, result) in (0..).zip(results.into_iter().skip(2)) {
        let error = TransactionError::PaymentUsed { payment_id: build_id(index) };
        assert_eq!(result.err(), (index % 3 == 0).then_some(error.into()), "index={index}");
    }
}

#[test]
fn backlog_of_a_halt_executes_oldest_first_if_retries_are_scattered() {
    // A chunk holds about twice `RATE` payments.
    const RATE: u64 = 40;
    const HALT_SECONDS: u64 = 60;
    let mut producer = Producer::new(4096, 8, 30_000);
    producer.fixture.context.parent_timestamp_ms = NOW_MS;
    let mut refused = Vec::new();
    for sender in 0..RATE * HALT_SECONDS {
        let elapsed_ms = 1000 * sender / RATE;
        producer.pool.observe_height_duration(Duration::from_millis(elapsed_ms));
        let (from, id) = (get_account(0, sender), PaymentId::new(NOW_MS + elapsed_ms, [0; 10]));
        let to = get_account(0, sender * 2731 % 4096);
        let payment = producer.fixture.sign_payment(from, id, build_transfer(to, 1));
        if producer.admit_transaction(payment.clone(), Origin::Client).is_err() {
            refused.push(payment);
        }
    }
    refused.sort_by_key(|payment| payment.hash);
    let mut senders = Vec::new();
    for _ in 0..HALT_SECONDS {
        senders.extend(producer.advance().into_iter().map(|(sender, _)| sender));
        refused
            .retain(|payment| producer.admit_transaction(payment.clone(), Origin::Client).is_err());
    }
    assert_eq!(senders.len() as u64, RATE * HALT_SECONDS);
    let displacements = (0..).zip(senders).map(|(index, sender)| sender.abs_diff(index));
    // A random order has 20 s. The pool holds at least 3 heights, or 6 s, in any order.
    let mean_seconds = displacements.sum::<u64>() as f64 / (RATE * RATE * HALT_SECONDS) as f64;
    assert!(mean_seconds < 6.0, "the mean distance from FIFO order is {mean_seconds} s");
}

/// Admits 3,000 payments of one sender to distinct accounts, whose ids `build_id` gives for each index.
fn admit_payment_burst(build_id: impl Fn(u64) -> PaymentId) -> Producer {
    let mut producer = Producer::new(4096, 2048, usize::MAX);
    producer.fixture.context.parent_timestamp_ms = NOW_MS;
    for index in 0..3000 {
        let transfer = build_transfer(get_account(1, index), 1);
        let payment = producer.fixture.sign_payment(get_account(0, 1), build_id(index), transfer);
        producer.admit_transaction(payment, Origin::Client).unwrap();
    }
    producer
}

#[test]
fn repeats_of_an_id_leave_the_pool_when_another_producer_executes_it() {
    let [id, other_id] = [0, 1].map(|byte| PaymentId::new(NOW_MS, [byte; 10]));
    let mut producer = admit_payment_burst(|index| if index < 2900 { id } else { other_id });
    let mut count_remaining = |sender| {
        let transfer = build_transfer(get_account(0, 2), 1);
        let executed = producer.fixture.sign_payment(get_account(0, sender), id, transfer);
        producer.pool.remove_conflicting(&executed.signed.transaction);
        producer.pool.len()
    };
    assert_eq!([count_remaining(2), count_remaining(1)], [3000, 100]);
}

#[test]
fn ids_leave_the_pool_when_they_leave_their_window() {
    const WINDOW_MS: u64 = 3_600_000;
    let mut producer = admit_payment_burst(|index| PaymentId::new(NOW_MS + index, [0; 10]));
    producer.fixture.context.parent_timestamp_ms = NOW_MS + WINDOW_MS + 2000;
    producer.fixture.advance(&[]);
    producer.pool.remove_unusable(&[], &producer.fixture.states[0]);
    assert_eq!(producer.pool.len(), 1000);
}

#[test]
fn expired_ids_of_light_senders_do_not_delay_a_new_payment() {
    const LATER_MS: u64 = NOW_MS + 3_600_000 + 2000;
    let mut producer = Producer::new(1024, 8, 10_000);
    let admit_payment = |producer: &mut Producer, sender, created_ms, origin| {
        let (id, transfer) = (PaymentId::new(created_ms, [0; 10]), build_transfer(AccountId(0), 1));
        let payment = producer.fixture.sign_payment(get_account(0, sender), id, transfer);
        producer.admit_transaction(payment, origin)
    };
    producer.fixture.context.parent_timestamp_ms = NOW_MS;
    for sender in 1..200 {
        admit_payment(&mut producer, sender, NOW_MS, FORWARDER).unwrap();
    }
    producer.fixture.context.parent_timestamp_ms = LATER_MS;
    producer.fixture.advance(&[]);
    producer.pool.remove_unusable(&[], &producer.fixture.states[0]);
    admit_payment(&mut producer, 1000, LATER_MS, FORWARDER).unwrap();
    assert_eq!(producer.advance(), [(1000, 0)]);
}
