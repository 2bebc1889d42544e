//! Payments with several legs. Account `n` is on shard `n % 4`.

use std::sync::Arc;

use basalt_runtime::testing::{
    OPENING_BALANCE, TestConfig, TestLedger, build_payment, derive_account_key, sign_for_signers,
};
use basalt_runtime::{
    ExecutionError, TransactionError, VerifiedTransaction, build_chunk, validate_transaction,
};
use basalt_types::encoding::{count_encoded_bytes, decode, encode};
use basalt_types::{
    AccountId, Amount, CurrencyId, DeclineReason, Operation, Outcome, Parameters, PaymentId,
    ProtocolVersion, ShardId, SignedTransaction,
};

use crate::restrictions::validate_replacement;

const BALANCE: u64 = OPENING_BALANCE.0;
const SENDER: AccountId = AccountId(4);
const UNOPENED: u64 = 1 << 20;
const DEADLINE_MS: Option<u64> = Some(1 << 40);

type Legs<'a> = &'a [(u64, u64, u8, u64)];

fn start_ledger_with(parameters: Parameters) -> TestLedger {
    let config = TestConfig { accounts_per_shard: 256, parameters, ..TestConfig::default() };
    TestLedger::from_version(&config, ProtocolVersion::V5)
}

fn start_ledger() -> TestLedger {
    start_ledger_with(TestConfig::default().parameters)
}

fn sign_until(
    fixture: &TestLedger,
    number: u8,
    legs: Legs,
    deadline_ms: Option<u64>,
) -> Arc<VerifiedTransaction> {
    let payment_id = PaymentId::new(0, [number; 10]);
    fixture.sign_payment(SENDER, payment_id, build_payment(legs, deadline_ms))
}

fn sign_legs(fixture: &TestLedger, number: u8, legs: Legs) -> Arc<VerifiedTransaction> {
    sign_until(fixture, number, legs, DEADLINE_MS)
}

/// Returns the changes of the first two balances of `account` since the genesis.
fn get_changes(fixture: &TestLedger, account: u64) -> [i64; 2] {
    let balances =
        [0, 1].map(|index| fixture.get_account(AccountId(account)).get_balance(CurrencyId(index)));
    balances.map(|Amount(balance)| balance as i64 - BALANCE as i64)
}

#[test]
fn exchanges_with_a_fee_and_credits_each_destination_once() {
    let mut fixture = start_ledger();
    let legs = [(4, 8, 0, 100), (4, 12, 0, 2), (8, 5, 1, 1700), (8, 5, 1, 30), (8, 6, 1, 9)];
    let payment = sign_legs(&fixture, 1, &legs);
    let built = fixture.advance(&[payment.clone(), payment.clone()]).remove(0);
    assert_eq!(built.chunk.body.outcomes, [Outcome::Applied]);
    assert_eq!(built.chunk.header.credit_counts, [0, 1, 1, 0]);
    let lengths = built.deliveries.iter().map(|delivery| delivery.transfers.len());
    assert_eq!(Vec::from_iter(lengths), [1, 1]);
    assert_eq!(fixture.advance(std::slice::from_ref(&payment))[0].invalid, [payment.hash]);
    let expected = [[-102, 0], [100, -1739], [2, 0], [0, 1730], [0, 9]];
    assert_eq!([4, 8, 12, 5, 6].map(|account| get_changes(&fixture, account)), expected);
}

#[test]
fn names_the_first_failing_leg_and_applies_none() {
    use DeclineReason::{InsufficientFunds, UnknownRecipient};
    let cases: [(Legs, _, _); 7] = [
        (&[(4, 5, 0, BALANCE), (4, 6, 1, BALANCE), (4, 7, 0, 1)], InsufficientFunds, 2),
        (&[(4, 5, 0, 1), (8, 6, 1, BALANCE + 1)], InsufficientFunds, 1),
        // No leg spends the credit of another.
        (&[(4, 8, 0, 1), (8, 5, 0, BALANCE + 1)], InsufficientFunds, 1),
        (&[(4, 5, 0, 1), (4, 5, 0, u64::MAX)], InsufficientFunds, 1),
        // Replicas learn from the outcome alone that the foreign recipient of leg 0 exists.
        (&[(4, 5, 0, 1), (4, UNOPENED + 1, 0, 1), (4, UNOPENED + 2, 0, 1)], UnknownRecipient, 1),
        (&[(4, 5, 0, 1), (4, UNOPENED, 0, 1), (4, UNOPENED + 1, 0, 1)], UnknownRecipient, 1),
        (&[(4, 5, 0, BALANCE + 1), (4, UNOPENED + 1, 0, 1)], UnknownRecipient, 1),
    ];
    for (legs, reason, leg) in cases {
        let mut fixture = start_ledger();
        let built = fixture.advance(&[sign_legs(&fixture, 1, legs)]).remove(0);
        assert_eq!(built.chunk.body.outcomes, [Outcome::LegDeclined { reason, leg }], "{legs:?}");
        assert_eq!((built.deliveries.len(), built.chunk.header.min_deadline_ms), (0, None));
        assert_eq!([4, 8].map(|account| get_changes(&fixture, account)), [[0, 0]; 2]);
    }
}

#[test]
fn meets_a_deadline_only_with_the_whole_inclusion_delay() {
    let mut fixture = start_ledger();
    fixture.advance(&[]);
    let payments = [(1, 7000), (2, 6000), (3, 5999)].map(|(number, deadline_ms)| {
        sign_until(&fixture, number, &[(4, 5, 0, 1)], Some(deadline_ms))
    });
    let chunk = fixture.advance(&payments).remove(0).chunk;
    let declined = Outcome::Declined(DeclineReason::DeadlinePassed);
    assert_eq!(chunk.body.outcomes, [Outcome::Applied, Outcome::Applied, declined]);
    assert_eq!([6000, 6001].map(|time_ms| chunk.header.meets_deadlines(time_ms)), [true, false]);
    assert_eq!(decode(&encode(&chunk.header)), Ok(chunk.header));
}

#[test]
fn refuses_legs_that_are_invalid_in_every_state() {
    let parameters = Parameters { max_batch_credits: 2, ..TestConfig::default().parameters };
    let fixture = start_ledger_with(parameters);
    let (shard, account, destination) = (ShardId(0), AccountId(8), ShardId(1));
    let cases: [(Legs, _, _); 6] = [
        (&[(4, 5, 0, 1), (4, 5, 0, 0)], None, Some(TransactionError::ZeroLegAmount { leg: 1 })),
        (
            &[(4, 5, 0, 1), (4, 4, 9, 1)],
            None,
            Some(TransactionError::UnknownCurrency { currency: CurrencyId(9) }),
        ),
        (
            &[(4, 5, 0, 1), (5, 4, 0, 1)],
            DEADLINE_MS,
            Some(TransactionError::ForeignDebit { leg: 1, account: AccountId(5), shard }),
        ),
        (&[(4, 5, 0, 1), (8, 4, 0, 1)], None, Some(TransactionError::MissingDeadline { account })),
        (
            &[(4, 5, 0, 1), (4, 5, 1, 1), (4, 9, 0, 1)],
            None,
            Some(TransactionError::TooManyCredits { destination, max_credit_count: 2 }),
        ),
        (&[(4, 5, 0, 1), (4, 5, 1, 1), (4, 5, 0, 1)], None, None),
    ];
    for (legs, deadline_ms, expected) in cases {
        let transaction = &sign_until(&fixture, 1, legs, deadline_ms).signed.transaction;
        assert_eq!(validate_transaction(fixture.spec(), transaction).err(), expected);
    }
    let with_nonce =
        fixture.build_transaction(SENDER, 0, build_payment(&[(8, 4, 0, 1)], DEADLINE_MS));
    assert_eq!(
        validate_transaction(fixture.spec(), &with_nonce),
        Err(TransactionError::CoSignedNonce { account })
    );
}

#[test]
fn executes_no_payment_before_version_5() {
    let mut fixture = TestLedger::from_version(&TestConfig::default(), ProtocolVersion::V4);
    let built = fixture.advance(&[sign_legs(&fixture, 1, &[(4, 5, 0, 1)])]).remove(0);
    assert_eq!(built.chunk.body.outcomes, []);
}

#[test]
fn rejects_a_chunk_in_which_a_debited_account_has_not_signed() {
    let fixture = start_ledger();
    let valid = sign_legs(&fixture, 1, &[(4, 8, 0, 1), (8, 4, 1, 1)]);
    let transaction = valid.signed.transaction.clone();
    let signed = sign_for_signers(transaction, fixture.spec(), |_| derive_account_key(SENDER));
    let forged = VerifiedTransaction { signed, ..(*valid).clone() };
    let (context, state) = (&fixture.context, &fixture.states[0]);
    let built = build_chunk(context, state, &[], &[forged.into()], usize::MAX, false).unwrap();
    assert_eq!(
        state.audit_chunk(context, &built.chunk).err(),
        Some(ExecutionError::InvalidSignature)
    );

    let signatures = valid.signed.signatures.as_slice()[0].signature.into();
    let mut chunk = built.chunk;
    chunk.body.transactions[0] = SignedTransaction { signatures, ..valid.signed.clone() };
    let error = TransactionError::SignatureCount {
        account: AccountId(8),
        signature_count: 0,
        threshold: 1,
    };
    assert_eq!(
        state.audit_chunk(context, &chunk).err(),
        Some(ExecutionError::Transaction { index: 0, error })
    );
}

#[test]
fn skips_a_payment_whose_cosigner_has_rotated_its_key() {
    let mut fixture = start_ledger();
    let public_key = derive_account_key(AccountId(99)).get_public_key();
    let rotation = fixture.sign_operation(AccountId(8), 0, Operation::RotateKey { public_key });
    let payment = sign_legs(&fixture, 1, &[(8, 4, 0, 1)]);
    assert_eq!(fixture.advance(&[rotation, payment.clone()])[0].chunk.body.outcomes.len(), 1);
    assert_eq!(fixture.advance(std::slice::from_ref(&payment))[0].invalid, [payment.hash]);
}

#[test]
fn rejects_a_leg_decline_that_ignores_a_counted_batch() {
    let mut fixture = start_ledger();
    fixture.advance(&[fixture.sign_transfer(AccountId(1), AccountId(8), 7, 0)]);
    let [valid, overdraft] =
        [0, 7].map(|excess| sign_legs(&fixture, 1, &[(4, 8, 0, 1), (8, 2, 0, BALANCE + excess)]));
    let id = fixture.ledger().get_inbox(ShardId(0))[0].id;
    assert_eq!(
        validate_replacement(&fixture, valid, &overdraft),
        ExecutionError::PrematureDecline { id }
    );
    assert_eq!(fixture.advance(&[overdraft])[0].chunk.body.outcomes, [Outcome::Applied]);
}

#[test]
fn waits_until_every_destination_has_granted_its_credits() {
    let parameters = Parameters { max_batch_credits: 2, ..TestConfig::default().parameters };
    let mut fixture = start_ledger_with(parameters);
    let transfer = fixture.sign_transfer(SENDER, AccountId(14), 1, 0);
    let payment = sign_legs(&fixture, 1, &[(4, 5, 0, 1), (4, 6, 0, 1), (4, 10, 0, 1)]);
    let built = fixture.advance(&[transfer, payment.clone()]).remove(0);
    assert_eq!((built.chunk.header.credit_counts, built.invalid), (vec![0, 0, 1, 0], vec![]));
    assert_eq!(fixture.advance(&[payment])[0].chunk.header.credit_counts, [0, 1, 2, 0]);
}

#[test]
fn limits_the_copies_of_payments_in_deliveries() {
    let parameters = Parameters {
        max_witness_bytes: 1 << 17,
        min_applied_credits: 64,
        max_batch_credits: 16,
        ..TestConfig::default().parameters
    };
    let fixture = start_ledger_with(parameters);
    let legs = Vec::from_iter((0..16).map(|index| (4, 5 + index % 3, 0, 1)));
    let sign_nonce = |nonce| fixture.sign_operation(SENDER, nonce, build_payment(&legs, None));
    let candidates = Vec::from_iter((0..700).map(sign_nonce));
    let (context, state) = (&fixture.context, &fixture.states[0]);
    let mut built = build_chunk(context, state, &[], &candidates, usize::MAX, false).unwrap();
    let transfers = built.deliveries.iter().flat_map(|delivery| &delivery.transfers);
    assert!((1 << 16..=1 << 17).contains(&transfers.map(count_encoded_bytes).sum::<usize>()));

    built.chunk.body.transactions = Vec::from_iter(candidates.iter().map(|one| one.signed.clone()));
    let byte_count: usize =
        candidates.iter().map(|one| count_encoded_bytes(&one.signed.transaction)).sum();
    let expected = ExecutionError::DeliveriesTooLarge {
        delivery_bytes: 3 * byte_count,
        max_witness_bytes: 1 << 17,
    };
    assert_eq!(state.audit_chunk(context, &built.chunk).err(), Some(expected));
}
