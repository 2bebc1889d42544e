//! Transactions that wait: for counted batches before a decline, and for `resume_height`.

use std::sync::Arc;

use basalt_runtime::testing::{OPENING_BALANCE, TestConfig, TestLedger, build_block_body};
use basalt_runtime::{
    ExecutionError, SEGMENT_CREDITS, TransactionError, VerifiedTransaction, build_chunk,
    validate_witness,
};
use basalt_types::encoding::encode;
use basalt_types::{
    AccountId, DeclineReason, Hash, Height, Outcome, ProtocolVersion, Restart, ShardId,
    SignedRestart,
};

const SHARD: ShardId = ShardId(0);
const SENDER: AccountId = AccountId(4);
const DECLINED: Outcome = Outcome::Declined(DeclineReason::InsufficientFunds);

fn start_ledger() -> TestLedger {
    let config = TestConfig { accounts_per_shard: 256, ..TestConfig::default() };
    TestLedger::from_version(&config, ProtocolVersion::V5)
}

/// Returns the errors of a committee member and of an auditor for a chunk without batches whose
/// producer has replaced the transaction `valid` by `replacement`, which has the same length.
pub fn validate_replacement(
    fixture: &TestLedger,
    valid: Arc<VerifiedTransaction>,
    replacement: &VerifiedTransaction,
) -> ExecutionError {
    let (context, state, bytes) = (&fixture.context, &fixture.states[0], encode(&valid.signed));
    let mut built = build_chunk(context, state, &[], &[valid], usize::MAX, false).unwrap();
    let start = built.witness.windows(bytes.len()).position(|window| window == bytes).unwrap();
    built.witness[start..start + bytes.len()].copy_from_slice(&encode(&replacement.signed));
    built.chunk.body.transactions[0] = replacement.signed.clone();
    let error = state.audit_chunk(context, &built.chunk).unwrap_err();
    assert_eq!(validate_witness(context, &built.witness), Err(error.clone().into()));
    error
}

#[test]
fn declines_for_insufficient_funds_only_after_every_counted_batch() {
    // A block without the destination's chunk counts nothing for it.
    for (omitted_shards, expected) in [(vec![], vec![]), (vec![SHARD], vec![DECLINED])] {
        let mut fixture = start_ledger();
        fixture
            .advance_without(&omitted_shards, &[fixture.sign_transfer(AccountId(1), SENDER, 7, 0)]);
        let overdrafts = [fixture.sign_transfer(SENDER, AccountId(2), OPENING_BALANCE.0 + 7, 0)];
        let (context, state) = (&fixture.context, &fixture.states[0]);
        let built = build_chunk(context, state, &[], &overdrafts, usize::MAX, false).unwrap();
        assert_eq!((&built.chunk.body.outcomes, built.invalid.len()), (&expected, 0));
        assert_eq!(validate_witness(context, &built.witness), Ok(built.chunk));
        let excessive = fixture.sign_transfer(SENDER, AccountId(2), 1, 1);
        let chunks = fixture.advance(&[overdrafts[0].clone(), excessive]);
        assert_eq!(chunks[0].chunk.body.outcomes, [Outcome::Applied, DECLINED]);
    }
}

#[test]
fn rejects_a_decline_that_ignores_a_counted_batch() {
    let mut fixture = start_ledger();
    fixture.advance(&[fixture.sign_transfer(AccountId(1), SENDER, 7, 0)]);
    let [valid, overdraft] = [0, 7]
        .map(|excess| fixture.sign_transfer(SENDER, AccountId(2), OPENING_BALANCE.0 + excess, 0));
    let id = fixture.ledger().get_inbox(SHARD)[0].id;
    assert_eq!(
        validate_replacement(&fixture, valid, &overdraft),
        ExecutionError::PrematureDecline { id }
    );
}

#[test]
fn partly_applied_batch_defers_only_declines_for_insufficient_funds() {
    let mut fixture = start_ledger();
    let sign_credit = |index| fixture.sign_transfer(AccountId(1), AccountId(4 * index), 1, index);
    fixture.advance(&Vec::from_iter((0..3 * SEGMENT_CREDITS as u64).map(sign_credit)));
    let candidates = [
        fixture.sign_transfer(SENDER, AccountId(2), 2 * OPENING_BALANCE.0, 0),
        fixture.sign_transfer(SENDER, AccountId(1 << 20), 1, 1),
    ];
    let chunk = fixture.build_chunk(SHARD, &candidates, 6000).chunk;
    assert!(chunk.header.partial_batch.is_some());
    assert_eq!(chunk.body.outcomes, [Outcome::Declined(DeclineReason::UnknownRecipient)]);
}

#[test]
fn spends_a_counted_credit_at_once_although_an_older_batch_exceeds_the_budget() {
    let mut fixture = start_ledger();
    let flood = (0..3 * SEGMENT_CREDITS as u64)
        .map(|index| fixture.sign_transfer(AccountId(1), AccountId(4 * (index + 2)), 1, index));
    let funding = fixture.sign_transfer(AccountId(3), SENDER, 7, 0);
    fixture.advance(&Vec::from_iter(flood.chain([funding])));
    let transfers = [fixture.sign_transfer(SENDER, AccountId(2), OPENING_BALANCE.0 + 7, 0)];
    for byte_budget in (5500..12_000).step_by(50) {
        let built = fixture.build_chunk(SHARD, &transfers, byte_budget);
        assert_eq!(built.chunk.body.outcomes, [Outcome::Applied], "byte_budget {byte_budget}");
        assert!(built.witness.len() <= byte_budget);
        assert_eq!(validate_witness(&fixture.context, &built.witness), Ok(built.chunk));
    }
}

#[test]
fn executes_only_registrars_below_resume_height() {
    let mut fixture = start_ledger();
    let (chain_id, resume_height) = (*fixture.spec().chain_id(), Height(2));
    let restart = Restart {
        parent: chain_id,
        height: Height(0),
        block_hash: chain_id,
        epoch: 0,
        resume_height,
        follows_fork: false,
        created_ms: 0,
        nonce: Hash::default(),
    };
    let body = build_block_body(&[fixture.build_chunk(SHARD, &[], 0)]);
    let signed = SignedRestart { restart, approvals: body.chunks[0].endorsements.clone() };
    let spec = fixture.spec().with_restarts([signed].into_iter().collect()).unwrap();
    let unrestricted = fixture.clone();
    fixture.context.spec = Arc::new(spec);
    let candidates =
        [AccountId(0), SENDER].map(|from| fixture.sign_transfer(from, AccountId(2), 1, 0));

    let built = unrestricted.build_chunk(
        SHARD,
        &[unrestricted.sign_transfer(SENDER, AccountId(2), 1, 0)],
        4096,
    );
    let error = TransactionError::Restricted { resume_height };
    let expected = ExecutionError::Transaction { index: 0, error };
    assert_eq!(validate_witness(&fixture.context, &built.witness), Err(expected.into()));
    for (candidate, invalid_count) in candidates.iter().zip([0, 1]) {
        let built = fixture.advance(&candidates).remove(0);
        assert_eq!(built.chunk.body.transactions, std::slice::from_ref(&candidate.signed));
        assert_eq!(built.invalid.len(), invalid_count);
    }
}
