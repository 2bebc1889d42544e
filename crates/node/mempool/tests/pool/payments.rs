//! Admission of payment ids.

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
        batch.into_results().remove(0).map(|checked| checked.witness_bytes)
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
