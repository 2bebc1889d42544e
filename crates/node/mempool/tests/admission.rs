//! Validation of submitted transactions.

use basalt_mempool::{AdmissionError, NonceError, TransactionError, check_transactions};
use basalt_runtime::MAX_NONCE_RANGES;
use basalt_runtime::testing::{TestLedger, build_transfer, derive_account_key};
use basalt_types::{AccountId, Height, Nonce, Transaction};

const SENDER: AccountId = AccountId(4);
const RECIPIENT: AccountId = AccountId(5);

#[test]
fn returns_a_result_for_each_transaction() {
    let mut fixture = TestLedger::default();
    fixture.advance(&[fixture.sign_transfer(SENDER, RECIPIENT, 1, 0)]);
    let template = fixture.build_transaction(SENDER, 9, build_transfer(RECIPIENT, 1));
    let sign_with_expiry = |expiry_height| {
        let transaction = Transaction { expiry_height: Height(expiry_height), ..template.clone() };
        fixture.sign_with_key(transaction, &derive_account_key(SENDER))
    };
    let too_far = TransactionError::ExpiryTooFar {
        expiry_height: Height(131),
        max_expiry_height: Height(130),
    };
    let cases = [
        (fixture.sign_transfer(SENDER, RECIPIENT, 0, 1), Some(TransactionError::ZeroAmount)),
        (fixture.sign_transfer(SENDER, AccountId(999), u64::MAX, 1), None),
        (
            fixture.sign_transfer(SENDER, RECIPIENT, 2, 0),
            Some(NonceError::Used { nonce: Nonce(0) }.into()),
        ),
        (
            fixture.sign_with_key(template.clone(), &derive_account_key(RECIPIENT)),
            Some(TransactionError::InvalidSignature),
        ),
        (
            fixture.sign_transfer(RECIPIENT, SENDER, 1, 0),
            Some(TransactionError::UnknownSender { from: RECIPIENT }),
        ),
        (
            sign_with_expiry(1),
            Some(TransactionError::Expired { expiry_height: Height(1), height: Height(2) }),
        ),
        (sign_with_expiry(2), None),
        (sign_with_expiry(130), None),
        (sign_with_expiry(131), Some(too_far)),
    ];
    let signed = cases.iter().map(|(verified, _)| verified.signed.clone()).collect();
    let results = check_transactions(fixture.spec(), &fixture.states[0], Height(1), signed)
        .verify_signatures();

    let expected =
        cases.map(|(verified, error)| error.map_or(Ok(verified), |error| Err(error.into())));
    assert_eq!(results, expected);
    assert!(!results.iter().any(|result| result.as_ref().is_err_and(AdmissionError::is_retryable)));
}

#[test]
fn accepts_only_consecutive_nonces_while_the_nonce_set_is_full() {
    let mut fixture = TestLedger::default();
    let odd_nonces = (0..MAX_NONCE_RANGES as u64).map(|index| 2 * index + 1);
    let transfers: Vec<_> =
        odd_nonces.map(|nonce| fixture.sign_transfer(SENDER, RECIPIENT, 1, nonce)).collect();
    fixture.advance(&transfers);

    let signed = [2048, 2049, 2051, 6]
        .map(|nonce| fixture.sign_transfer(SENDER, RECIPIENT, 1, nonce).signed.clone());
    let checked = check_transactions(fixture.spec(), &fixture.states[0], Height(1), signed.into());
    let errors: Vec<_> = checked.verify_signatures().into_iter().map(Result::err).collect();

    let expected =
        AdmissionError::Transaction(NonceError::TooManyGaps { nonce: Nonce(2051) }.into());
    assert!(expected.is_retryable());
    assert_eq!(errors, [None, None, Some(expected), None]);
}
