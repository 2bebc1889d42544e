//! Key sets, sequences, freezes, recoveries and closures.

use std::sync::Arc;

use basalt_runtime::testing::{
    TestLedger, build_block_body, build_payment, build_transfer, derive_account_key,
};
use basalt_runtime::{
    Account, AccountStatus, ExecutionError, NonceError, SegmentBuilder, SegmentInput,
    TransactionError, VerifiedSegment, VerifiedTransaction, validate_witness,
};
use basalt_types::encoding::{decode, encode};
use basalt_types::{
    AccountChange, AccountId, ChunkBody, DeclineReason, Hash, Height, KeySet,
    MAX_APPROVAL_LIFETIME_MS, Operation, Outcome, ProtocolVersion, ReplayKey, Restart, SecretKey,
    Sequence, ShardId, SignedRestart, Transaction,
};

const CONTROLLER: AccountId = AccountId(4);
const OWNER: AccountId = AccountId(8);
const OTHER: AccountId = AccountId(12);
const APPLIED: Outcome = Outcome::Applied;

type Candidate = Arc<VerifiedTransaction>;

fn start_ledger() -> TestLedger {
    TestLedger::with_controllers(&Default::default(), 3000)
}

fn create_keys(threshold: u8) -> ([SecretKey; 3], KeySet) {
    let keys = [101, 102, 103].map(|id| derive_account_key(AccountId(id)));
    let set = KeySet::new(threshold, keys.iter().map(SecretKey::get_public_key)).unwrap();
    (keys, set)
}

fn build_change(change: AccountChange) -> Operation {
    Operation::ChangeAccount { account: OWNER, change }
}

fn build_next(fixture: &TestLedger, from: AccountId, operation: Operation) -> Transaction {
    let nonce = fixture.get_account(from).authority.nonces.get_next_nonce();
    fixture.build_transaction(from, nonce.0, operation)
}

fn sign_next(fixture: &TestLedger, from: AccountId, operation: Operation) -> Candidate {
    fixture.sign_with_key(build_next(fixture, from, operation), &derive_account_key(from))
}

fn execute_change(fixture: &mut TestLedger, from: AccountId, change: AccountChange) -> Outcome {
    let candidate = sign_next(fixture, from, build_change(change));
    fixture.advance(&[candidate]).remove(0).chunk.body.outcomes[0]
}

fn get_status(fixture: &TestLedger) -> AccountStatus {
    let height = fixture.ledger().height().next();
    AccountStatus::new(fixture.spec(), OWNER, &fixture.get_account(OWNER).authority, height)
}

/// Checks that a producer skips `candidate`, and that a chunk with it fails with `error`.
#[track_caller]
pub fn assert_invalid(fixture: &TestLedger, candidate: &Candidate, error: TransactionError) {
    let mut chunk =
        fixture.build_chunk(ShardId(0), std::slice::from_ref(candidate), usize::MAX).chunk;
    assert_eq!(chunk.body.transactions, []);
    let (transactions, outcomes) = (vec![candidate.signed.clone()], vec![APPLIED]);
    chunk.body = ChunkBody { transactions, outcomes, ..chunk.body };
    let result = fixture.states[0].audit_chunk(&fixture.context, &chunk);
    assert_eq!(result.err(), Some(ExecutionError::Transaction { index: 0, error }));
}

#[test]
fn requires_exactly_the_threshold_of_the_current_keys() {
    let (mut fixture, (keys, set)) = (start_ledger(), create_keys(2));
    assert_eq!(execute_change(&mut fixture, OWNER, AccountChange::SetKeys(set.clone())), APPLIED);
    let transfer = build_next(&fixture, OWNER, build_transfer(OTHER, 5));
    let build_error = |signature_count, threshold| TransactionError::SignatureCount {
        account: OWNER,
        signature_count,
        threshold,
    };
    for key_count in [1, 3] {
        let candidate = fixture.sign_with_key_set(transfer.clone(), &set, &keys[..key_count]);
        assert_invalid(&fixture, &candidate, build_error(key_count as u8, 2));
    }
    assert_invalid(
        &fixture,
        &sign_next(&fixture, OWNER, build_transfer(OTHER, 5)),
        build_error(1, 2),
    );

    // The same keys under a higher threshold invalidate a later transaction of the same chunk.
    let raise = build_next(&fixture, OWNER, build_change(AccountChange::SetKeys(create_keys(3).1)));
    let later = fixture.build_transaction(OWNER, 7, build_transfer(OTHER, 5));
    let candidates = [raise, later].map(|one| fixture.sign_with_key_set(one, &set, &keys[1..]));
    assert_eq!(fixture.advance(&candidates)[0].chunk.body.outcomes, [APPLIED]);
    assert_invalid(&fixture, &candidates[1], build_error(2, 3));
}

#[test]
fn rejects_a_witness_with_one_false_signature_of_several() {
    let (mut fixture, (keys, set)) = (start_ledger(), create_keys(3));
    execute_change(&mut fixture, OWNER, AccountChange::SetKeys(set.clone()));
    let valid = fixture.sign_with_key_set(
        build_next(&fixture, OWNER, build_transfer(OTHER, 5)),
        &set,
        &keys,
    );
    for (index, has_hints) in [(0, false), (1, true), (2, true), (3, true)] {
        let mut candidate = valid.clone();
        Arc::make_mut(&mut candidate)
            .signed
            .signatures
            .iter_mut()
            .skip(index)
            .take(1)
            .for_each(|one| one.0[32] ^= 1);
        let built = basalt_runtime::build_chunk(
            &fixture.context,
            &fixture.states[0],
            &[],
            &[candidate],
            usize::MAX,
            has_hints,
        )
        .unwrap();
        let expected = (index < 3).then_some(ExecutionError::InvalidSignature.into());
        assert_eq!(
            validate_witness(&fixture.context, &built.witness).err(),
            expected,
            "index {index}"
        );
    }
}

#[test]
fn a_single_key_leaves_only_the_key_generation() {
    let (mut fixture, (keys, set)) = (start_ledger(), create_keys(1));
    let public_key = fixture.get_account(OWNER).public_key();
    execute_change(&mut fixture, OWNER, AccountChange::SetKeys(set.clone()));
    let account = fixture.get_account(OWNER);
    assert_eq!(decode::<Account>(&encode(account)).as_ref(), Ok(account));
    let rotation = build_next(&fixture, OWNER, Operation::RotateKey { public_key });
    fixture.advance(&[fixture.sign_with_key_set(rotation, &set, &keys[2..])]);
    let account = fixture.get_account(OWNER);
    let expected = basalt_ledger::AuthorityExtension { key_generation: 1, ..Default::default() };
    assert_eq!(
        (account.public_key(), account.authority.extension()),
        (public_key, Some(&expected))
    );
    assert_eq!(decode::<Account>(&encode(account)).as_ref(), Ok(account));
}

#[test]
fn approvals_of_a_sequence_execute_once_under_any_expiry_height() {
    let mut fixture = start_ledger();
    let sign = |fixture: &TestLedger, number, valid_until_ms, amount| {
        let replay_key = ReplayKey::Sequence(Sequence { number, valid_until_ms });
        let transaction =
            Transaction { replay_key, ..build_next(fixture, OWNER, build_transfer(OTHER, amount)) };
        let key = derive_account_key(OWNER);
        fixture.sign_with_key_set(transaction, &key.get_public_key().into(), &[key])
    };
    let approved = sign(&fixture, 0, 600_000, u64::MAX);
    fixture.advance(&[]);
    let first = sign(&fixture, 0, 600_000, u64::MAX);
    assert!(first.hash != approved.hash && first.signed.signatures == approved.signed.signatures);
    let outcomes = fixture.advance(&[first, approved.clone()]).remove(0).chunk.body.outcomes;
    assert_eq!(outcomes, [Outcome::Declined(DeclineReason::InsufficientFunds)]);

    // A decline has used the number, and new keys do not reset it.
    let own_keys = fixture.get_account(OWNER).public_key().into();
    execute_change(&mut fixture, OWNER, AccountChange::SetKeys(own_keys));
    let used = sign(&fixture, 0, 600_000, u64::MAX);
    assert_invalid(&fixture, &used, NonceError::SequenceUsed { number: 0, expected: 1 }.into());
    assert_invalid(
        &fixture,
        &sign(&fixture, 2, 600_000, 1),
        NonceError::SequenceAhead { number: 2, expected: 1 }.into(),
    );

    let timestamp_ms = fixture.context.parent_timestamp_ms + 5000;
    let error =
        TransactionError::ApprovalExpired { valid_until_ms: timestamp_ms - 1, timestamp_ms };
    assert_invalid(&fixture, &sign(&fixture, 1, timestamp_ms - 1, 1), error);
    let max_valid_until_ms = fixture.context.parent_timestamp_ms + MAX_APPROVAL_LIFETIME_MS;
    let error = TransactionError::ApprovalTooLong {
        valid_until_ms: max_valid_until_ms + 1,
        max_valid_until_ms,
    };
    assert_invalid(&fixture, &sign(&fixture, 1, max_valid_until_ms + 1, 1), error);
    let candidates = [sign(&fixture, 1, timestamp_ms, 1), sign(&fixture, 2, max_valid_until_ms, 1)];
    assert_eq!(fixture.advance(&candidates)[0].chunk.body.outcomes, [APPLIED; 2]);
}

#[test]
fn keys_that_return_do_not_revive_approvals() {
    let (mut fixture, (keys, set)) = (start_ledger(), create_keys(3));
    assert_eq!(execute_change(&mut fixture, OWNER, AccountChange::SetKeys(set.clone())), APPLIED);
    let replay_key = ReplayKey::Sequence(Sequence { number: 0, valid_until_ms: 600_000 });
    let transfer =
        Transaction { replay_key, ..build_next(&fixture, OWNER, build_transfer(OTHER, 5)) };
    let approved = fixture.sign_with_key_set(transfer, &set, &keys);
    let other_set = create_keys(2).1;
    for (from, to, key_count) in [(&set, &other_set, 3), (&other_set, &set, 2)] {
        let change = build_next(&fixture, OWNER, build_change(AccountChange::SetKeys(to.clone())));
        let change = fixture.sign_with_key_set(change, from, &keys[..key_count]);
        assert_eq!(fixture.advance(&[change])[0].chunk.body.outcomes, [APPLIED]);
    }
    assert_eq!(fixture.get_account(OWNER).authority.get_key_generation(), 2);
    let built = fixture.build_chunk(ShardId(0), std::slice::from_ref(&approved), usize::MAX);
    assert_eq!((built.chunk.body.outcomes, built.invalid), (vec![], vec![approved.hash]));

    // A faulty producer claims that the approvals are those of the current generation.
    let renewed = fixture.sign_with_key_set(approved.signed.transaction.clone(), &set, &keys);
    let forged = VerifiedTransaction { signed: approved.signed.clone(), ..(*renewed).clone() };
    let built = fixture.build_chunk(ShardId(0), &[Arc::new(forged)], usize::MAX);
    let result = validate_witness(&fixture.context, &built.witness);
    assert_eq!(result.err(), Some(ExecutionError::InvalidSignature.into()));
    assert_eq!(fixture.advance(&[renewed])[0].chunk.body.outcomes, [APPLIED]);
}

#[test]
fn keys_that_left_under_version_5_return_without_their_approvals() {
    let mut fixture = TestLedger::from_version(&Default::default(), ProtocolVersion::V5);
    let (public_key, (keys, set)) = (fixture.get_account(OWNER).public_key(), create_keys(3));
    assert_eq!(execute_change(&mut fixture, OWNER, AccountChange::SetKeys(set.clone())), APPLIED);
    let replay_key = ReplayKey::Sequence(Sequence { number: 0, valid_until_ms: 600_000 });
    let transfer =
        Transaction { replay_key, ..build_next(&fixture, OWNER, build_transfer(OTHER, 5)) };
    let approved = fixture.sign_with_key_set(transfer, &set, &keys);
    let rotation = build_next(&fixture, OWNER, Operation::RotateKey { public_key });
    let rotation = fixture.sign_with_key_set(rotation, &set, &keys);
    assert_eq!(fixture.advance(&[rotation])[0].chunk.body.outcomes, [APPLIED]);
    Arc::make_mut(&mut fixture.context.ledger).activate_version(ProtocolVersion::V6);
    assert_eq!(execute_change(&mut fixture, OWNER, AccountChange::SetKeys(set)), APPLIED);
    let outcomes = fixture.advance(&[approved]).remove(0).chunk.body.outcomes;
    assert_eq!(outcomes, []);
}

#[test]
fn a_lower_threshold_does_not_complete_partial_approvals() {
    let (mut fixture, (keys, set)) = (start_ledger(), create_keys(3));
    assert_eq!(execute_change(&mut fixture, OWNER, AccountChange::SetKeys(set.clone())), APPLIED);
    let replay_key = ReplayKey::Sequence(Sequence { number: 0, valid_until_ms: 600_000 });
    let transfer =
        Transaction { replay_key, ..build_next(&fixture, OWNER, build_transfer(OTHER, 5)) };
    let partial = fixture.sign_with_key_set(transfer, &set, &keys[..2]);
    let error =
        TransactionError::SignatureCount { account: OWNER, signature_count: 2, threshold: 3 };
    assert_invalid(&fixture, &partial, error);

    let lower = build_next(&fixture, OWNER, build_change(AccountChange::SetKeys(create_keys(2).1)));
    let lower = fixture.sign_with_key_set(lower, &set, &keys);
    assert_eq!(fixture.advance(&[lower])[0].chunk.body.outcomes, [APPLIED]);
    let built = fixture.build_chunk(ShardId(0), std::slice::from_ref(&partial), usize::MAX);
    assert_eq!((built.chunk.body.outcomes, built.invalid), (vec![], vec![partial.hash]));

    // A faulty producer claims that the approvals are those of the new set.
    let approved = fixture.sign_with_key_set(
        partial.signed.transaction.clone(),
        &create_keys(2).1,
        &keys[..2],
    );
    let forged = VerifiedTransaction { signed: partial.signed.clone(), ..(*approved).clone() };
    let built = fixture.build_chunk(ShardId(0), &[Arc::new(forged)], usize::MAX);
    let result = validate_witness(&fixture.context, &built.witness);
    assert_eq!(result.err(), Some(ExecutionError::InvalidSignature.into()));
    assert_eq!(fixture.advance(&[approved])[0].chunk.body.outcomes, [APPLIED]);
}

#[test]
fn a_segment_has_the_key_set_that_its_signatures_cover() {
    for threshold in [1, 2] {
        let (mut fixture, (keys, set)) = (start_ledger(), create_keys(threshold));
        execute_change(&mut fixture, OWNER, AccountChange::SetKeys(set.clone()));
        let transfer = build_next(&fixture, OWNER, build_transfer(OTHER, 5));
        let candidates = [
            fixture.sign_with_key_set(transfer, &set, &keys[..threshold.into()]),
            sign_next(&fixture, OTHER, build_transfer(OWNER, 5)),
        ];
        let (spec, height) = (fixture.spec(), fixture.ledger().height().next());
        let input = SegmentInput {
            spec,
            height,
            state: &fixture.states[0],
            update: None,
            deliveries: &[],
            candidates: &candidates,
            has_hints: true,
            remaining_bytes: 0,
        };
        let segment = SegmentBuilder::default().build_segment(&input, 0, usize::MAX).unwrap();
        assert_eq!(VerifiedSegment::new(spec, height, segment).err(), None);
    }
}

#[test]
fn a_frozen_account_stays_frozen_as_a_controller() {
    let mut fixture = start_ledger();
    assert_eq!(execute_change(&mut fixture, CONTROLLER, AccountChange::Freeze), APPLIED);
    assert!(get_status(&fixture).is_frozen);

    // The status depends only on the current controllers, whether a genesis or a change names them.
    let mut genesis = fixture.spec().genesis().clone();
    genesis.controllers.as_mut().unwrap().accounts[0] = OWNER;
    fixture.context.spec = Arc::new(basalt_types::ChainSpec::new(genesis).unwrap());
    assert!(get_status(&fixture).is_frozen);
    for operation in [build_change(AccountChange::Unfreeze), build_transfer(OTHER, 1)] {
        let error = TransactionError::FrozenSender { from: OWNER };
        assert_invalid(&fixture, &sign_next(&fixture, OWNER, operation), error);
    }
}

#[test]
fn a_frozen_account_stays_frozen_as_a_treasury_until_an_unfreeze() {
    let mut fixture = start_ledger();
    for change in [AccountChange::Freeze, AccountChange::RequestRecovery(create_keys(2).1)] {
        assert_eq!(execute_change(&mut fixture, CONTROLLER, change), APPLIED);
    }
    let mut genesis = fixture.spec().genesis().clone();
    genesis.currencies[0].treasury = OWNER;
    fixture.context.spec = Arc::new(basalt_types::ChainSpec::new(genesis).unwrap());
    assert_eq!(get_status(&fixture), AccountStatus { is_frozen: true, ..Default::default() });
    assert_eq!(execute_change(&mut fixture, CONTROLLER, AccountChange::Unfreeze), APPLIED);
    assert_eq!(get_status(&fixture), AccountStatus::default());
}

#[test]
fn a_credit_to_a_closed_account_without_keys_can_be_recovered() {
    let (mut fixture, (keys, set)) = (start_ledger(), create_keys(1));
    assert_eq!(execute_change(&mut fixture, OWNER, AccountChange::Close), APPLIED);
    let get_balance = |fixture: &TestLedger| fixture.get_account(OWNER).balances.values()[0];
    let expected = get_balance(&fixture) + 7;
    fixture.advance(&[sign_next(&fixture, AccountId(9), build_transfer(OWNER, 7))]);
    for change in [AccountChange::Freeze, AccountChange::RequestRecovery(set.clone())] {
        assert_eq!(execute_change(&mut fixture, CONTROLLER, change), APPLIED);
    }
    let completion = AccountChange::CompleteRecovery(set.clone());
    assert!(
        (0..20).any(|_| execute_change(&mut fixture, CONTROLLER, completion.clone()) == APPLIED)
    );
    assert_eq!(get_balance(&fixture), expected);
    let refund = build_next(&fixture, OWNER, build_transfer(AccountId(9), expected));
    let refund = fixture.sign_with_key_set(refund, &set, &keys[..1]);
    assert_eq!(fixture.advance(&[refund])[0].chunk.body.outcomes, [APPLIED]);
}

#[test]
fn a_freeze_precedes_pending_transactions_and_lets_credits_land() {
    let mut fixture = start_ledger();
    let (balance, pending) =
        (fixture.get_balance(OWNER), sign_next(&fixture, OWNER, build_transfer(OTHER, 5)));
    let freeze = sign_next(&fixture, CONTROLLER, build_change(AccountChange::Freeze));
    let credits = [OTHER, AccountId(1)].map(|from| fixture.sign_transfer(from, OWNER, 7, 0));
    let chunks = fixture.advance(&[&[pending.clone(), freeze.clone()], &credits[..]].concat());
    assert_eq!(
        chunks[0].chunk.body.transactions,
        [freeze.signed.clone(), credits[0].signed.clone()]
    );
    assert_eq!(fixture.advance(std::slice::from_ref(&pending))[0].invalid, [pending.hash]);
    assert_eq!(fixture.get_balance(OWNER).0, balance.0 + 14);

    let error = TransactionError::FrozenSender { from: OWNER };
    assert_invalid(&fixture, &pending, error.clone());
    for change in [AccountChange::SetKeys(create_keys(1).1), AccountChange::Close] {
        assert_invalid(&fixture, &sign_next(&fixture, OWNER, build_change(change)), error.clone());
    }
    assert_eq!(execute_change(&mut fixture, CONTROLLER, AccountChange::Unfreeze), APPLIED);
    assert_eq!(fixture.get_account(OWNER).authority.extension(), None);
    assert_eq!(fixture.advance(&[pending])[0].chunk.body.outcomes, [APPLIED]);
}

#[test]
fn declines_the_leg_of_a_frozen_cosigner_before_any_other_cause() {
    let mut fixture = start_ledger();
    execute_change(&mut fixture, CONTROLLER, AccountChange::Freeze);
    let legs = [(OTHER.0, 1 << 20, 0, u64::MAX), (OWNER.0, OTHER.0, 0, 1)];
    let transaction = Transaction {
        replay_key: basalt_types::PaymentId::new(0, [1; 10]).into(),
        ..fixture.build_transaction(OTHER, 0, build_payment(&legs, Some(60_000)))
    };
    let outcomes =
        fixture.advance(&[fixture.sign_for_all(transaction)]).remove(0).chunk.body.outcomes;
    assert_eq!(outcomes, [Outcome::LegDeclined { reason: DeclineReason::AccountFrozen, leg: 1 }]);
}

#[test]
fn refuses_a_change_by_an_account_without_the_role() {
    let (fixture, keys) = (start_ledger(), create_keys(1).1);
    let assert_refused = |fixture: &TestLedger, from, account, change, error| {
        assert_invalid(
            fixture,
            &sign_next(fixture, from, Operation::ChangeAccount { account, change }),
            error,
        );
    };
    let restricted = [
        AccountChange::Freeze,
        AccountChange::RequestRecovery(keys.clone()),
        AccountChange::CompleteRecovery(keys.clone()),
        AccountChange::Close,
    ];
    for change in restricted.iter().chain(&[AccountChange::Unfreeze, AccountChange::Reopen]) {
        let error = TransactionError::NotController { from: OTHER, controller: CONTROLLER };
        assert_refused(&fixture, OTHER, OWNER, change.clone(), error);
        let error = TransactionError::ForeignAccount { from: CONTROLLER, account: AccountId(9) };
        assert_refused(&fixture, CONTROLLER, AccountId(9), change.clone(), error);
        assert_refused(
            &TestLedger::default(),
            CONTROLLER,
            OWNER,
            change.clone(),
            TransactionError::NoController,
        );
    }
    // Account 0 is a registrar and the treasury.
    for (change, account) in
        restricted.iter().flat_map(|one| [(one, AccountId(0)), (one, CONTROLLER)])
    {
        assert_refused(
            &fixture,
            CONTROLLER,
            account,
            change.clone(),
            TransactionError::SystemAccount { account },
        );
    }
    let error = TransactionError::NotOwner { from: CONTROLLER, account: OWNER };
    assert_refused(&fixture, CONTROLLER, OWNER, AccountChange::SetKeys(keys.clone()), error);
    let earlier = TestLedger::from_version(&Default::default(), ProtocolVersion::V4);
    for change in [AccountChange::SetKeys(keys), AccountChange::Close] {
        assert_refused(
            &earlier,
            OWNER,
            OWNER,
            change,
            TransactionError::InactiveFeature { required_version: 5 },
        );
    }
}

#[test]
fn completes_a_recovery_only_for_its_keys_after_both_delays() {
    let (mut fixture, (keys, set)) = (start_ledger(), create_keys(2));
    let [request, completion] = [AccountChange::RequestRecovery, AccountChange::CompleteRecovery]
        .map(|build| build(set.clone()));
    let execute = |fixture: &mut TestLedger, change: &AccountChange| {
        execute_change(fixture, CONTROLLER, change.clone()).get_decline_reason()
    };
    assert_eq!(execute(&mut fixture, &request), Some(DeclineReason::AccountNotFrozen));
    execute(&mut fixture, &AccountChange::Freeze);
    assert_eq!(execute(&mut fixture, &completion), Some(DeclineReason::RecoveryNotRequested));
    assert_eq!(execute(&mut fixture, &request), None);
    let due_time = get_status(&fixture).recovery.unwrap().due_time;
    assert_eq!((due_time.height, due_time.timestamp_ms), (Height(4 + 2 + 3), 3000 + 5000 + 3000));

    // The time alone, as after a halt, does not suffice.
    let mut halted = fixture.clone();
    halted.context.parent_timestamp_ms += 100_000;
    for _ in 5..9 {
        assert_eq!(execute(&mut halted, &completion), Some(DeclineReason::RecoveryNotDue));
    }
    assert_eq!(execute(&mut halted, &completion), None);
    while fixture.context.parent_timestamp_ms < due_time.timestamp_ms {
        assert_eq!(execute(&mut fixture, &completion), Some(DeclineReason::RecoveryNotDue));
    }

    let other_keys = AccountChange::CompleteRecovery(create_keys(1).1);
    assert_eq!(execute(&mut fixture, &other_keys), Some(DeclineReason::RecoveryNotRequested));
    let (mut repeated, mut canceled) = (fixture.clone(), fixture.clone());
    execute(&mut repeated, &request);
    assert_eq!(execute(&mut repeated, &completion), Some(DeclineReason::RecoveryNotDue));
    execute(&mut canceled, &AccountChange::Unfreeze);
    execute(&mut canceled, &AccountChange::Freeze);
    assert_eq!(execute(&mut canceled, &completion), Some(DeclineReason::RecoveryNotRequested));

    assert_eq!(execute(&mut fixture, &completion), None);
    assert_eq!(get_status(&fixture), AccountStatus::default());
    let transfer = fixture.sign_with_key_set(
        build_next(&fixture, OWNER, build_transfer(OTHER, 5)),
        &set,
        &keys[..2],
    );
    assert_eq!(fixture.advance(&[transfer])[0].chunk.body.outcomes, [APPLIED]);
}

#[test]
fn a_restart_cancels_requests_and_admits_only_freezes_of_a_controller() {
    let (mut fixture, (_, set)) = (start_ledger(), create_keys(2));
    execute_change(&mut fixture, CONTROLLER, AccountChange::Freeze);
    execute_change(&mut fixture, CONTROLLER, AccountChange::RequestRecovery(set));
    let (height, resume_height) = (fixture.ledger().height(), Height(9));
    let restart = Restart {
        parent: *fixture.spec().chain_id(),
        height,
        block_hash: Hash::default(),
        epoch: 0,
        resume_height,
        follows_fork: false,
        created_ms: 0,
        nonce: Hash::default(),
    };
    let body = build_block_body(&[fixture.build_chunk(ShardId(0), &[], 0)]);
    let signed = SignedRestart { restart, approvals: body.chunks[0].endorsements.clone() };
    assert!(get_status(&fixture).recovery.is_some());
    fixture.context.spec =
        Arc::new(fixture.spec().with_restarts([signed].into_iter().collect()).unwrap());
    assert_eq!(get_status(&fixture), AccountStatus { is_frozen: true, ..Default::default() });

    let unfreeze = sign_next(&fixture, CONTROLLER, build_change(AccountChange::Unfreeze));
    assert_invalid(&fixture, &unfreeze, TransactionError::Restricted { resume_height });
    assert_eq!(execute_change(&mut fixture, CONTROLLER, AccountChange::Freeze), APPLIED);
}

#[test]
fn a_closed_account_still_sends_and_an_unopened_one_is_declined() {
    let mut fixture = start_ledger();
    for (closer, reopener) in [(OWNER, CONTROLLER), (CONTROLLER, OWNER)] {
        assert_eq!(execute_change(&mut fixture, closer, AccountChange::Close), APPLIED);
        assert_eq!(get_status(&fixture), AccountStatus { is_closed: true, ..Default::default() });
        let transfers = [(OWNER, OTHER), (OTHER, OWNER)]
            .map(|(from, to)| sign_next(&fixture, from, build_transfer(to, 1)));
        assert_eq!(fixture.advance(&transfers)[0].chunk.body.outcomes, [APPLIED; 2]);
        assert_eq!(execute_change(&mut fixture, reopener, AccountChange::Reopen), APPLIED);
        assert_eq!(get_status(&fixture), AccountStatus::default());
    }
    let freeze =
        Operation::ChangeAccount { account: AccountId(400), change: AccountChange::Freeze };
    let outcomes =
        fixture.advance(&[sign_next(&fixture, CONTROLLER, freeze)]).remove(0).chunk.body.outcomes;
    assert_eq!(outcomes, [Outcome::Declined(DeclineReason::UnknownAccount)]);
}
