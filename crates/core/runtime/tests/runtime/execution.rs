//! Outcomes and validity of single transactions.

use basalt_runtime::testing::{OPENING_BALANCE, TestLedger, build_transfer, derive_account_key};
use basalt_runtime::{ExecutionError, HeaderError, MAX_NONCE_RANGES, NonceError, TransactionError};
use basalt_types::{
    AccountId, Amount, Chunk, CurrencyId, DeclineReason, Hash, Height, Nonce, Operation, Outcome,
    PublicKey, ShardId, Transaction,
};

const REGISTRAR: AccountId = AccountId(0);
const SENDER: AccountId = AccountId(4);
const LOCAL_RECIPIENT: AccountId = AccountId(8);
const REMOTE_RECIPIENT: AccountId = AccountId(5);

fn audit_chunk(fixture: &TestLedger, chunk: &Chunk) -> Result<(), ExecutionError> {
    fixture.states[0].audit_chunk(&fixture.context, chunk).map(drop)
}

#[test]
fn credits_locally_at_once_and_remotely_as_one_sum_in_the_next_block() {
    let mut fixture = TestLedger::default();
    let chunks = fixture.advance(&[
        fixture.sign_transfer(SENDER, LOCAL_RECIPIENT, 1, 0),
        fixture.sign_transfer(SENDER, REMOTE_RECIPIENT, 20, 1),
        fixture.sign_transfer(SENDER, REMOTE_RECIPIENT, 300, 2),
        fixture.sign_transfer(SENDER, SENDER, 4000, 3),
    ]);
    assert_eq!(chunks[0].chunk.header.credit_counts, [0, 1, 0, 0]);
    for expected_remote in [1_000_000, 1_000_320, 1_000_320] {
        let balances =
            [SENDER, LOCAL_RECIPIENT, REMOTE_RECIPIENT].map(|id| fixture.get_balance(id).0);
        assert_eq!(balances, [999_679, 1_000_001, expected_remote]);
        fixture.advance(&[]);
    }
}

#[test]
fn a_decline_uses_the_nonce_and_moves_nothing() {
    let mut fixture = TestLedger::default();
    let transfers = [
        fixture.sign_transfer(SENDER, REMOTE_RECIPIENT, OPENING_BALANCE.0 + 1, 0),
        fixture.sign_transfer(SENDER, AccountId(65), 1, 1),
        fixture.sign_transfer(SENDER, AccountId(4 << 32), 1, 2),
        fixture.sign_transfer(SENDER, AccountId(63), OPENING_BALANCE.0, 3),
    ];
    let unknown = Outcome::Declined(DeclineReason::UnknownRecipient);
    let expected =
        [Outcome::Declined(DeclineReason::InsufficientFunds), unknown, unknown, Outcome::Applied];
    assert_eq!(fixture.advance(&transfers)[0].chunk.body.outcomes, expected);
    assert_eq!(fixture.get_account(SENDER).get_highest_used_nonce(), Some(Nonce(3)));
    assert_eq!(fixture.advance(&transfers)[0].invalid, transfers.map(|transfer| transfer.hash));
}

#[test]
fn an_opened_account_is_usable_from_the_next_height() {
    let (mut fixture, opened) = (TestLedger::default(), AccountId(64));
    let opening =
        Operation::OpenAccount { public_key: derive_account_key(opened).get_public_key() };
    let chunks = fixture.advance(&[
        fixture.sign_operation(REGISTRAR, 0, opening),
        fixture.sign_transfer(SENDER, opened, 5, 0),
    ]);
    let expected = [Outcome::Opened(opened), Outcome::Declined(DeclineReason::UnknownRecipient)];
    assert_eq!(chunks[0].chunk.body.outcomes, expected);

    fixture.advance(&[
        fixture.sign_transfer(SENDER, opened, 5, 1),
        fixture.sign_transfer(opened, SENDER, 2, 0),
    ]);
    assert_eq!(fixture.get_balance(opened), Amount(3));
}

#[test]
fn a_rotation_applies_to_later_transactions_of_its_chunk() {
    let (mut fixture, new_key) = (TestLedger::default(), derive_account_key(AccountId(999)));
    let operation = Operation::RotateKey { public_key: new_key.get_public_key() };
    let rotation = fixture.sign_operation(SENDER, 0, operation);
    let stale = fixture.sign_transfer(SENDER, REMOTE_RECIPIENT, 1, 1);
    let current = fixture.sign_with_key(stale.signed.transaction.clone(), &new_key);
    let built = fixture.build_chunk(
        ShardId(0),
        &[rotation.clone(), stale.clone(), current.clone()],
        usize::MAX,
    );
    assert_eq!(built.chunk.body.transactions, [rotation.signed.clone(), current.signed.clone()]);
    assert_eq!(built.invalid, [], "the stale copy stays valid if this chunk is omitted");

    let mut chunk = built.chunk.clone();
    chunk.body.transactions[1] = stale.signed.clone();
    chunk.header.body_hash = chunk.body.compute_hash();
    assert_eq!(audit_chunk(&fixture, &chunk), Err(ExecutionError::InvalidSignature));

    fixture.include_chunks(&[built]);
    let stale = [fixture.sign_transfer(SENDER, REMOTE_RECIPIENT, 1, 2)];
    assert_eq!(fixture.advance(&stale)[0].invalid, [stale[0].hash]);
}

#[test]
fn the_builder_skips_and_execution_rejects_each_invalid_transaction() {
    let fixture = TestLedger::default();
    let valid = fixture.sign_transfer(SENDER, REMOTE_RECIPIENT, 1, 0);
    let with_operation = |operation| fixture.build_transaction(SENDER, 1, operation);
    let template = with_operation(build_transfer(REMOTE_RECIPIENT, 2));
    let with_expiry = |height| Transaction { expiry_height: Height(height), ..template.clone() };
    let (currency, public_key) = (CurrencyId(2), PublicKey([0; 32]));
    let unknown_currency = Operation::Transfer {
        to: SENDER,
        currency,
        amount: Amount(1),
        reference: Default::default(),
    };
    let cases = [
        (with_operation(build_transfer(SENDER, 0)), TransactionError::ZeroAmount),
        (with_operation(unknown_currency), TransactionError::UnknownCurrency { currency }),
        (
            with_operation(Operation::RotateKey { public_key }),
            TransactionError::UnusableKey { public_key },
        ),
        (
            fixture.build_transaction(REGISTRAR, 0, Operation::OpenAccount { public_key }),
            TransactionError::UnusableKey { public_key },
        ),
        (
            with_operation(Operation::OpenAccount { public_key: valid.keys.compute_fingerprint() }),
            TransactionError::NotRegistrar { from: SENDER, registrar: REGISTRAR },
        ),
        (with_expiry(0), TransactionError::Expired { expiry_height: Height(0), height: Height(1) }),
        (
            with_expiry(130),
            TransactionError::ExpiryTooFar {
                expiry_height: Height(130),
                max_expiry_height: Height(129),
            },
        ),
        (
            Transaction { from: AccountId(64), ..template.clone() },
            TransactionError::UnknownSender { from: AccountId(64) },
        ),
        (
            Transaction { replay_key: Nonce(0).into(), ..template.clone() },
            NonceError::Used { nonce: Nonce(0) }.into(),
        ),
    ];
    for (transaction, error) in cases {
        let key = derive_account_key(transaction.from);
        let candidates = [valid.clone(), fixture.sign_with_key(transaction, &key)];
        let mut chunk = fixture.build_chunk(ShardId(0), &candidates, usize::MAX).chunk;
        assert_eq!(chunk.header.transaction_count, 1, "{error}");
        chunk.body.transactions.push(candidates[1].signed.clone());
        assert_eq!(
            audit_chunk(&fixture, &chunk),
            Err(ExecutionError::Transaction { index: 1, error })
        );
    }
}

#[test]
fn defers_a_transaction_that_would_overflow_the_nonce_set() {
    let mut fixture = TestLedger::default();
    let nonces = (1..=MAX_NONCE_RANGES as u64 + 1).map(|index| 2 * index);
    let transfers = Vec::from_iter(
        nonces.map(|nonce| fixture.sign_transfer(SENDER, REMOTE_RECIPIENT, 1, nonce)),
    );
    assert_eq!(fixture.advance(&transfers)[0].chunk.body.transactions.len(), MAX_NONCE_RANGES);

    let deferred = &transfers[MAX_NONCE_RANGES..];
    let built = fixture.advance(deferred).remove(0);
    assert_eq!((built.chunk.header.transaction_count, built.invalid), (0, vec![]));
    let gap_transfer = fixture.sign_transfer(SENDER, REMOTE_RECIPIENT, 1, 3);
    assert_eq!(
        fixture.advance(&[gap_transfer, deferred[0].clone()])[0].chunk.header.transaction_count,
        2
    );
}

#[test]
fn a_replica_rejects_a_body_or_header_that_execution_does_not_yield() {
    let mut fixture = TestLedger::default();
    let state = fixture.states[0].clone();
    let valid =
        fixture.advance(&[fixture.sign_transfer(SENDER, REMOTE_RECIPIENT, 1, 0)]).remove(0).chunk;
    let execute_altered = |alter: fn(&mut Chunk)| {
        let mut chunk = valid.clone();
        alter(&mut chunk);
        state.execute_certified(fixture.spec(), &chunk).unwrap_err()
    };
    assert_eq!(execute_altered(|chunk| chunk.body.outcomes.clear()), ExecutionError::Outcomes);
    let expected =
        ExecutionError::StateRoot { actual: Hash([1; 32]), expected: valid.header.state_root };
    assert_eq!(execute_altered(|chunk| chunk.header.state_root = Hash([1; 32])), expected);
    let error = execute_altered(|chunk| {
        chunk.body.transactions[0].signatures.iter_mut().next().unwrap().0[0] ^= 1
    });
    assert!(matches!(error, ExecutionError::ChunkHash { .. }), "{error}");
    let expected = HeaderError::WrongShard { actual: ShardId(1), expected: ShardId(0) };
    assert_eq!(execute_altered(|chunk| chunk.header.shard = ShardId(1)), expected.into());

    let expected = HeaderError::Previous {
        actual: valid.header.previous,
        expected: valid.header.compute_pointer(),
    };
    assert_eq!(
        fixture.states[0].execute_certified(fixture.spec(), &valid).unwrap_err(),
        expected.into()
    );
}
