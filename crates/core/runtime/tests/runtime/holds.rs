//! Holds, their settlements and their releases.

use std::sync::Arc;

use basalt_runtime::testing::{
    OPENING_BALANCE, TestConfig, TestLedger, build_block_body, build_hold, derive_account_key,
};
use basalt_runtime::{
    Account, ExecutionError, ExecutionTime, ShardState, TransactionError, VerifiedTransaction,
    count_snapshot_parts, validate_sender_at_time, validate_transaction, validate_witness,
    verify_snapshot_part,
};
use basalt_types::encoding::{decode, encode};
use basalt_types::{
    AccountChange, AccountId, Amount, CurrencyId, DeclineReason, Hash, Height, Hold, KeySet,
    MAX_CONGESTED_SENDER_HOLDS, MAX_HOLD_LIFETIME_MS, MAX_SENDER_HOLD_BYTES, MAX_SENDER_HOLDS,
    MAX_SHARD_HOLDS, Nonce, OpenHold, Operation, Outcome, PaymentId, ProtocolVersion, Restart,
    Settlement, ShardId, ShardSummary, SignedRestart, SignedTransaction,
};

use crate::authorities::assert_invalid;

const CONTROLLER: AccountId = AccountId(4);
const OWNER: AccountId = AccountId(8);
const SETTLER: AccountId = AccountId(12);
const COSIGNER: AccountId = AccountId(16);
const MERCHANT: AccountId = AccountId(9);
const APPLIED: Outcome = Outcome::Applied;
const EXPIRY_MS: u64 = 60_000;
const INCLUSION_DELAY_MS: u64 = 5000;
const OPENING: u64 = OPENING_BALANCE.0;

type Candidate = Arc<VerifiedTransaction>;

fn start_ledger() -> TestLedger {
    TestLedger::with_controllers(&Default::default(), 3000)
}

/// The owner pays a merchant on another shard, and a co-signer pays the settler.
fn build_terms() -> Hold {
    build_hold(&[(OWNER.0, MERCHANT.0, 0, 100), (COSIGNER.0, SETTLER.0, 0, 30)], SETTLER, EXPIRY_MS)
}

/// Signs under a payment id that is unique for the height and `number`.
fn sign(
    fixture: &TestLedger,
    from: AccountId,
    number: u16,
    operation: impl Into<Operation>,
) -> Candidate {
    let mut random_bytes = [0; 10];
    random_bytes[8..].copy_from_slice(&number.to_le_bytes());
    let payment_id = PaymentId::new(fixture.context.parent_timestamp_ms, random_bytes);
    fixture.sign_payment(from, payment_id, operation.into())
}

fn execute(fixture: &mut TestLedger, from: AccountId, operation: impl Into<Operation>) -> Outcome {
    let candidate = sign(fixture, from, 0, operation);
    *fixture.advance(&[candidate])[0].chunk.body.outcomes.last().unwrap()
}

fn change_account(fixture: &mut TestLedger, account: AccountId, change: AccountChange) {
    assert_eq!(execute(fixture, CONTROLLER, Operation::ChangeAccount { account, change }), APPLIED);
}

fn create_hold(fixture: &mut TestLedger) -> OpenHold {
    assert_eq!(execute(fixture, OWNER, build_terms()), APPLIED);
    fixture.get_account(OWNER).authority.get_open_holds().last().unwrap().clone()
}

/// Returns the available and the held amount.
fn get_amounts(fixture: &TestLedger, account: AccountId) -> (u64, u64) {
    let held = fixture.get_account(account).authority.get_held_amount(CurrencyId(0));
    (fixture.get_balance(account).0, held.0)
}

fn build_settlement(hold: &OpenHold, amounts: &[u64]) -> Settlement {
    Settlement { hold: hold.clone(), amounts: amounts.iter().copied().map(Amount).collect() }
}

fn build_release(fixture: &TestLedger, hold: &OpenHold) -> SignedTransaction {
    hold.clone().into_release(fixture.ledger().height().saturating_add(3))
}

/// Checks that a chunk with only the unsigned `release` fails with `error`.
#[track_caller]
fn assert_invalid_release(
    fixture: &TestLedger,
    release: SignedTransaction,
    error: TransactionError,
) {
    let mut chunk = fixture.build_chunk(ShardId(0), &[], usize::MAX).chunk;
    (chunk.body.transactions, chunk.body.outcomes) = (vec![release], vec![APPLIED]);
    let actual = fixture.states[0].audit_chunk(&fixture.context, &chunk).err();
    assert_eq!(actual, Some(ExecutionError::Transaction { index: 0, error }));
}

#[test]
fn pays_part_of_a_hold_once_and_releases_the_rest() {
    let mut fixture = start_ledger();
    let hold = create_hold(&mut fixture);
    let accounts = [OWNER, COSIGNER, MERCHANT, SETTLER];
    let expected = [(OPENING - 100, 100), (OPENING - 30, 30), (OPENING, 0), (OPENING, 0)];
    assert_eq!(accounts.map(|account| get_amounts(&fixture, account)), expected);
    assert_eq!(fixture.ledger().shards()[0].hold_count, 1);

    // Held amounts fund nothing else, and the settlement needs nothing that is available.
    let transfers = [(OPENING - 99, 0), (OPENING - 100, 1)]
        .map(|(amount, nonce)| fixture.sign_transfer(OWNER, CONTROLLER, amount, nonce));
    let settlements =
        [0, 1].map(|number| sign(&fixture, SETTLER, number, build_settlement(&hold, &[60, 0])));
    let chunk = fixture.advance(&[transfers, settlements].concat()).remove(0).chunk;
    let [unfunded, missing] =
        [DeclineReason::InsufficientFunds, DeclineReason::HoldNotFound].map(Outcome::Declined);
    assert_eq!(chunk.body.outcomes, [unfunded, APPLIED, APPLIED, missing]);
    assert_eq!((chunk.header.hold_count, chunk.header.min_deadline_ms), (0, Some(EXPIRY_MS)));
    fixture.advance(&[]);
    let expected = [(40, 0), (OPENING, 0), (OPENING + 60, 0), (OPENING, 0)];
    assert_eq!(accounts.map(|account| get_amounts(&fixture, account)), expected);
    assert_eq!(
        [OWNER, COSIGNER].map(|account| fixture.get_account(account).authority.extension()),
        [None; 2]
    );
}

#[test]
fn declines_a_hold_for_the_first_cause_without_reserving_anything() {
    let decline_leg = |reason, leg| Outcome::LegDeclined { reason, leg };
    let with_legs = |legs| build_hold(legs, SETTLER, EXPIRY_MS);
    let cases = [
        (
            Hold {
                valid_until_ms: Some(INCLUSION_DELAY_MS - 1),
                expires_at_ms: 0,
                ..build_terms()
            },
            Outcome::Declined(DeclineReason::DeadlinePassed),
        ),
        (
            Hold { expires_at_ms: INCLUSION_DELAY_MS - 1, ..build_terms() },
            Outcome::Declined(DeclineReason::HoldExpired),
        ),
        (
            Hold { settler: AccountId(64), ..build_terms() },
            Outcome::Declined(DeclineReason::UnknownAccount),
        ),
        (
            with_legs(&[(8, 9, 0, u64::MAX), (8, 65, 0, 1)]),
            decline_leg(DeclineReason::UnknownRecipient, 1),
        ),
        (
            with_legs(&[(8, 9, 0, OPENING), (8, 10, 0, 1)]),
            decline_leg(DeclineReason::InsufficientFunds, 1),
        ),
    ];
    for (terms, expected) in cases {
        let mut fixture = start_ledger();
        assert_eq!(execute(&mut fixture, OWNER, terms), expected);
        assert_eq!(
            (get_amounts(&fixture, OWNER), fixture.states[0].summary().hold_count),
            ((OPENING, 0), 0)
        );
    }
    for expires_at_ms in [INCLUSION_DELAY_MS, INCLUSION_DELAY_MS + MAX_HOLD_LIFETIME_MS] {
        assert_eq!(
            execute(&mut start_ledger(), OWNER, Hold { expires_at_ms, ..build_terms() }),
            APPLIED
        );
    }
}

#[test]
fn refuses_malformed_and_unauthorized_operations() {
    use TransactionError::*;
    let mut fixture = start_ledger();
    let hold = create_hold(&mut fixture);
    let max_expires_at_ms =
        fixture.context.parent_timestamp_ms + INCLUSION_DELAY_MS + MAX_HOLD_LIFETIME_MS;
    let expires_at_ms = max_expires_at_ms + 1;
    let cases: [(_, Operation, _); 8] = [
        (
            OWNER,
            Hold { expires_at_ms, ..build_terms() }.into(),
            HoldTooLong { expires_at_ms, max_expires_at_ms },
        ),
        (
            OWNER,
            Hold { settler: MERCHANT, ..build_terms() }.into(),
            ForeignSettler { from: OWNER, settler: MERCHANT },
        ),
        (
            OWNER,
            build_hold(&[(8, 9, 2, 1)], SETTLER, EXPIRY_MS).into(),
            UnknownCurrency { currency: CurrencyId(2) },
        ),
        (OWNER, build_hold(&[(8, 9, 0, 0)], SETTLER, EXPIRY_MS).into(), ZeroLegAmount { leg: 0 }),
        (
            OWNER,
            Settlement::void(hold.clone()).into(),
            NotSettler { from: OWNER, settler: SETTLER },
        ),
        (
            CONTROLLER,
            build_settlement(&hold, &[1, 0]).into(),
            NotSettler { from: CONTROLLER, settler: SETTLER },
        ),
        (
            SETTLER,
            build_settlement(&hold, &[1]).into(),
            AmountCount { amount_count: 1, leg_count: 2 },
        ),
        (
            SETTLER,
            build_settlement(&hold, &[100, 31]).into(),
            ExcessAmount { leg: 1, amount: Amount(31), held_amount: Amount(30) },
        ),
    ];
    for (from, operation, error) in cases {
        assert_invalid(&fixture, &sign(&fixture, from, 0, operation), error);
    }
    let release = build_release(&fixture, &hold).transaction;
    assert_eq!(validate_transaction(fixture.spec(), &release), Err(SubmittedRelease));

    let older = TestLedger::from_version(&Default::default(), ProtocolVersion::V4);
    let candidate =
        older.sign_operation(OWNER, 0, build_hold(&[(8, 9, 0, 1)], SETTLER, EXPIRY_MS).into());
    assert_invalid(&older, &candidate, InactiveFeature { required_version: 5 });
}

#[test]
fn declines_a_settlement_with_any_altered_term() {
    let mut fixture = start_ledger();
    let hold = create_hold(&mut fixture);
    let alterations: [fn(&mut OpenHold); 6] = [
        |hold| hold.id.hash.0[0] ^= 1,
        |hold| hold.id.from = AccountId(400),
        |hold| hold.terms.settler = COSIGNER,
        |hold| hold.terms.expires_at_ms += 1,
        |hold| hold.terms.legs = build_hold(&[(8, 12, 0, 100), (16, 12, 0, 30)], SETTLER, 0).legs,
        |hold| hold.terms.legs = build_hold(&[(8, 9, 0, 101), (16, 12, 0, 30)], SETTLER, 0).legs,
    ];
    for alter in alterations {
        let mut altered = hold.clone();
        alter(&mut altered);
        let outcome = execute(&mut fixture, altered.terms.settler, Settlement::full(altered));
        assert_eq!(outcome, Outcome::Declined(DeclineReason::HoldNotFound));
    }
    assert_eq!(execute(&mut fixture, SETTLER, Settlement::full(hold)), APPLIED);
}

#[test]
fn pays_only_while_every_including_block_can_precede_the_expiry() {
    let mut fixture = start_ledger();
    let [first, second] = [(); 2].map(|()| create_hold(&mut fixture));
    fixture.context.parent_timestamp_ms = EXPIRY_MS - INCLUSION_DELAY_MS;
    assert_eq!(execute(&mut fixture, SETTLER, Settlement::full(first)), APPLIED);
    fixture.context.parent_timestamp_ms = EXPIRY_MS - INCLUSION_DELAY_MS + 1;
    let outcome = execute(&mut fixture, SETTLER, Settlement::full(second.clone()));
    assert_eq!(outcome, Outcome::Declined(DeclineReason::HoldExpired));
    assert_eq!(execute(&mut fixture, SETTLER, Settlement::void(second)), APPLIED);
    assert_eq!(get_amounts(&fixture, OWNER), (OPENING - 100, 0));
}

/// Restarts the chain at its head, with a pause until `resume_height`.
fn restart_ledger(fixture: &mut TestLedger, resume_height: Height) {
    let restart = Restart {
        parent: *fixture.spec().chain_id(),
        height: fixture.ledger().height(),
        block_hash: Hash::default(),
        epoch: 0,
        resume_height,
        follows_fork: false,
        created_ms: 0,
        nonce: Hash::default(),
    };
    let body = build_block_body(&[fixture.build_chunk(ShardId(0), &[], 0)]);
    let signed = SignedRestart { restart, approvals: body.chunks[0].endorsements.clone() };
    fixture.context.spec =
        Arc::new(fixture.spec().with_restarts([signed].into_iter().collect()).unwrap());
}

#[test]
#[should_panic(expected = "known issue")]
fn an_undone_settlement_pays_although_its_hold_has_expired_during_the_outage() {
    let mut fixture = start_ledger();
    let hold = create_hold(&mut fixture);
    let resume_height = fixture.ledger().height().next();
    restart_ledger(&mut fixture, resume_height);
    fixture.context.parent_timestamp_ms = EXPIRY_MS + 1;
    let outcome = execute(&mut fixture, SETTLER, Settlement::full(hold));
    assert_eq!(outcome, APPLIED, "known issue: the repeat is declined");
}

#[test]
fn the_pause_after_a_restart_admits_no_declined_settlement() {
    let (mut fixture, resume_height) = (start_ledger(), Height(1000));
    let hold = create_hold(&mut fixture);
    restart_ledger(&mut fixture, resume_height);
    let id = basalt_types::TransactionId { hash: Hash::default(), ..hold.id };
    let invented = sign(&fixture, SETTLER, 1, Settlement::full(OpenHold { id, ..hold.clone() }));
    assert_invalid(&fixture, &invented, TransactionError::Restricted { resume_height });
    assert_eq!(execute(&mut fixture, SETTLER, Settlement::full(hold)), APPLIED);
}

/// Restarts with a pause of 3 blocks, and adds the block without chunks.
fn start_paused_ledger() -> TestLedger {
    let mut fixture = start_ledger();
    create_hold(&mut fixture);
    let resume_height = fixture.ledger().height().saturating_add(5);
    restart_ledger(&mut fixture, resume_height);
    fixture.advance_without(&Vec::from_iter(fixture.spec().iter_shards()), &[]);
    fixture
}

/// Returns how many chunks of shard 0 precede the one that executes a transfer.
fn count_paused_chunks(fixture: &mut TestLedger, nonce: u64) -> Option<usize> {
    let transfers = [fixture.sign_transfer(OWNER, CONTROLLER, 1, nonce)];
    (0..10).position(|_| fixture.advance(&transfers)[0].chunk.body.transactions.len() == 1)
}

fn step_chain_time(fixture: &mut TestLedger, step_ms: u64) {
    Arc::make_mut(&mut fixture.context.ledger).update_pauses(&fixture.context.spec, step_ms);
}

#[test]
fn the_pause_after_a_restart_covers_the_first_chunks_of_a_late_shard() {
    for absent_count in [0, 1, 5] {
        let mut fixture = start_paused_ledger();
        for _ in 0..absent_count {
            fixture.advance_without(&[ShardId(0)], &[]);
        }
        let resume_height = fixture.ledger().height().saturating_add(4);
        let transfer = fixture.sign_transfer(OWNER, CONTROLLER, 1, 0);
        assert_invalid(&fixture, &transfer, TransactionError::Restricted { resume_height });
        assert_eq!(count_paused_chunks(&mut fixture, 0), Some(3), "{absent_count} blocks late");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn the_pause_of_version_5_covers_the_first_chunk_of_a_late_shard() {
    let mut fixture = TestLedger::from_version(&TestConfig::default(), ProtocolVersion::V5);
    fixture.advance(&[]);
    restart_ledger(&mut fixture, Height(5));
    for _ in 0..5 {
        fixture.advance_without(&[ShardId(0)], &[]);
    }
    let chunk_count = count_paused_chunks(&mut fixture, 0);
    assert_ne!(chunk_count, Some(0), "known issue: an old key pays before the freeze");
}

#[test]
fn a_step_of_the_chain_time_repeats_the_pause_until_the_shard_has_resumed() {
    for (step_ms, expected_count) in [(29_999, 0), (30_000, 3)] {
        let mut fixture = start_paused_ledger();
        for _ in 0..5 {
            fixture.advance(&[]);
        }
        step_chain_time(&mut fixture, step_ms);
        assert_eq!(count_paused_chunks(&mut fixture, 0), Some(expected_count));
        step_chain_time(&mut fixture, 30_000);
        assert_eq!(count_paused_chunks(&mut fixture, 1), Some(0));
    }
}

#[test]
fn the_pause_after_a_restart_admits_only_the_paying_settlement_of_an_expiring_hold() {
    let mut fixture = start_ledger();
    let expires_at_ms = 2 * EXPIRY_MS;
    assert_eq!(execute(&mut fixture, OWNER, Hold { expires_at_ms, ..build_terms() }), APPLIED);
    let hold = fixture.get_account(OWNER).authority.get_open_holds()[0].clone();
    let resume_height = Height(1000);
    restart_ledger(&mut fixture, resume_height);

    let (settlement, error) =
        (Settlement::full(hold.clone()), TransactionError::Restricted { resume_height });
    fixture.context.parent_timestamp_ms = expires_at_ms - 60_001;
    assert_invalid(&fixture, &sign(&fixture, SETTLER, 0, settlement.clone()), error.clone());
    fixture.context.parent_timestamp_ms += 1;
    assert_invalid(&fixture, &sign(&fixture, SETTLER, 0, Settlement::void(hold)), error.clone());
    let transaction = &sign(&fixture, SETTLER, 0, settlement.clone()).signed.transaction;
    let time = ExecutionTime { height: Height(2), timestamp_ms: expires_at_ms };
    let result = validate_sender_at_time(fixture.spec(), transaction, ProtocolVersion::V5, time);
    assert_eq!(result, Err(error));
    assert_eq!(execute(&mut fixture, SETTLER, settlement), APPLIED);
}

#[test]
fn releases_a_hold_once_and_only_after_its_expiry() {
    let mut fixture = start_ledger();
    let hold = create_hold(&mut fixture);
    change_account(&mut fixture, OWNER, AccountChange::Freeze);
    fixture.context.parent_timestamp_ms = EXPIRY_MS;
    let error =
        TransactionError::EarlyRelease { expires_at_ms: EXPIRY_MS, timestamp_ms: EXPIRY_MS };
    assert_invalid_release(&fixture, build_release(&fixture, &hold), error);
    assert_eq!(fixture.advance(&[])[0].chunk.body.transactions, []);

    fixture.context.parent_timestamp_ms = EXPIRY_MS + 1;
    let release = build_release(&fixture, &hold);
    assert_eq!(decode(&encode(&release)), Ok(release.clone()));
    let expiry_height = release.transaction.expiry_height;
    let alterations: [fn(&mut SignedTransaction); 3] = [
        |signed| signed.transaction.from = SETTLER,
        |signed| signed.transaction.replay_key = Nonce(1).into(),
        |signed| signed.transaction.expiry_height = Height(50),
    ];
    for alter in alterations {
        let mut altered = release.clone();
        alter(&mut altered);
        assert_invalid_release(
            &fixture,
            altered,
            TransactionError::MalformedRelease { expiry_height },
        );
    }
    let signed = release
        .transaction
        .clone()
        .sign(fixture.spec().signing_domain(), &derive_account_key(OWNER));
    assert_invalid_release(&fixture, signed, TransactionError::InvalidSignature);

    assert_eq!(fixture.advance(&[])[0].chunk.body.transactions, [release]);
    assert_eq!([OWNER, COSIGNER].map(|account| get_amounts(&fixture, account)), [(OPENING, 0); 2]);
    assert_invalid_release(&fixture, build_release(&fixture, &hold), TransactionError::UnknownHold);
}

#[test]
fn a_freeze_stops_only_the_legs_that_debit_its_account() {
    let mut fixture = start_ledger();
    let hold = create_hold(&mut fixture);
    change_account(&mut fixture, COSIGNER, AccountChange::Freeze);
    let expected = Outcome::LegDeclined { reason: DeclineReason::AccountFrozen, leg: 1 };
    assert_eq!(execute(&mut fixture, OWNER, build_terms()), expected);
    assert_eq!(execute(&mut fixture, SETTLER, Settlement::full(hold.clone())), expected);
    assert_eq!(execute(&mut fixture, SETTLER, build_settlement(&hold, &[100, 0])), APPLIED);
    assert_eq!(get_amounts(&fixture, COSIGNER), (OPENING, 0));
}

#[test]
fn the_controller_voids_a_hold_only_once_the_recovery_of_a_debited_account_is_due() {
    let mut fixture = start_ledger();
    let void = Settlement::void(create_hold(&mut fixture));
    change_account(&mut fixture, COSIGNER, AccountChange::Freeze);
    assert_eq!(
        execute(&mut fixture, CONTROLLER, void.clone()),
        Outcome::Declined(DeclineReason::RecoveryNotRequested)
    );
    let keys = KeySet::from(derive_account_key(AccountId(100)).get_public_key());
    change_account(&mut fixture, COSIGNER, AccountChange::RequestRecovery(keys));
    for _ in 1..8 {
        assert_eq!(
            execute(&mut fixture, CONTROLLER, void.clone()),
            Outcome::Declined(DeclineReason::RecoveryNotDue)
        );
    }
    assert_eq!(execute(&mut fixture, CONTROLLER, void), APPLIED);
    assert_eq!([OWNER, COSIGNER].map(|account| get_amounts(&fixture, account)), [(OPENING, 0); 2]);
}

/// Freezes `account`, waits for the recovery delay, and returns the completion with its new keys.
fn wait_for_due_recovery(fixture: &mut TestLedger, account: AccountId) -> (AccountChange, KeySet) {
    let keys = KeySet::from(derive_account_key(AccountId(100)).get_public_key());
    change_account(fixture, account, AccountChange::Freeze);
    change_account(fixture, account, AccountChange::RequestRecovery(keys.clone()));
    for _ in 1..8 {
        fixture.advance(&[]);
    }
    (AccountChange::CompleteRecovery(keys.clone()), keys)
}

fn is_frozen(fixture: &TestLedger, account: AccountId) -> bool {
    fixture.get_account(account).authority.extension().is_some_and(|one| one.is_frozen)
}

#[test]
fn a_recovery_leaves_a_debited_account_frozen_until_an_unfreeze() {
    let mut fixture = start_ledger();
    let settlement = Settlement::full(create_hold(&mut fixture));
    let (completion, keys) = wait_for_due_recovery(&mut fixture, COSIGNER);
    change_account(&mut fixture, COSIGNER, completion);
    assert_eq!(fixture.get_account(COSIGNER).public_key(), keys.compute_id());
    let expected = Outcome::LegDeclined { reason: DeclineReason::AccountFrozen, leg: 1 };
    assert_eq!(execute(&mut fixture, SETTLER, settlement.clone()), expected);
    change_account(&mut fixture, COSIGNER, AccountChange::Unfreeze);
    assert_eq!(execute(&mut fixture, SETTLER, settlement), APPLIED);
}

/// Such holds could otherwise occupy the sender's limit for 31 days after its recovery.
#[test]
fn a_recovery_lets_the_controller_void_a_hold_that_does_not_debit_its_sender() {
    let mut fixture = start_ledger();
    let terms = build_hold(&[(COSIGNER.0, COSIGNER.0, 0, 1)], COSIGNER, EXPIRY_MS);
    assert_eq!(execute(&mut fixture, OWNER, terms), APPLIED);
    let hold = fixture.get_account(OWNER).authority.get_open_holds()[0].clone();
    let (completion, _) = wait_for_due_recovery(&mut fixture, OWNER);
    change_account(&mut fixture, OWNER, completion.clone());
    assert!(is_frozen(&fixture, OWNER));
    assert_eq!(execute(&mut fixture, CONTROLLER, Settlement::void(hold)), APPLIED);
    change_account(&mut fixture, OWNER, completion);
    let expected = basalt_ledger::AuthorityExtension { key_generation: 2, ..Default::default() };
    assert_eq!(fixture.get_account(OWNER).authority.extension(), Some(&expected));
}

/// Sends `hold_count` holds of `from`, and returns how many applied before the limit declined the rest.
fn fill_holds(fixture: &mut TestLedger, from: AccountId, hold_count: u16) -> usize {
    let terms = build_hold(&[(from.0, MERCHANT.0, 0, 1)], SETTLER, EXPIRY_MS);
    let candidates =
        Vec::from_iter((0..hold_count).map(|number| sign(fixture, from, number, terms.clone())));
    let outcomes = fixture.advance(&candidates).remove(0).chunk.body.outcomes;
    let applied_count = outcomes.iter().take_while(|&&outcome| outcome == APPLIED).count();
    assert_eq!(
        outcomes[applied_count..],
        vec![
            Outcome::Declined(DeclineReason::TooManyHolds);
            usize::from(hold_count) - applied_count
        ]
    );
    applied_count
}

#[test]
fn limits_the_number_and_the_bytes_of_a_senders_holds() {
    let mut fixture = start_ledger();
    assert_eq!(fill_holds(&mut fixture, OWNER, 260), MAX_SENDER_HOLDS);
    let terms = Hold {
        reference: "x".repeat(64).parse().unwrap(),
        ..build_hold(&[(16, 9, 0, 1); 16], SETTLER, EXPIRY_MS)
    };
    let candidates =
        Vec::from_iter((0..256).map(|number| sign(&fixture, COSIGNER, number, terms.clone())));
    fixture.advance(&candidates);
    let byte_count = fixture.get_account(COSIGNER).authority.find_holds().unwrap().byte_count();
    assert!(byte_count.abs_diff(MAX_SENDER_HOLD_BYTES) < 200, "byte_count={byte_count}");
}

/// Returns a ledger of two shards, in the first of which `sender_count` accounts have `holds_per_sender` holds each.
fn start_with_holds(account_count: u32, sender_count: u64, holds_per_sender: u64) -> TestLedger {
    let config =
        TestConfig { shard_count: 2, accounts_per_shard: account_count, ..Default::default() };
    add_holds(TestLedger::new(&config), sender_count, holds_per_sender)
}

fn add_holds(mut fixture: TestLedger, sender_count: u64, holds_per_sender: u64) -> TestLedger {
    let mut candidates = Vec::new();
    for (from, nonce) in
        (0..sender_count).flat_map(|from| (0..holds_per_sender).map(move |nonce| (2 * from, nonce)))
    {
        let terms = build_hold(&[(from, MERCHANT.0, 0, 1)], SETTLER, EXPIRY_MS);
        candidates.push(fixture.sign_operation(AccountId(from), nonce, terms.into()));
    }
    for candidates in candidates.chunks(1 << 14) {
        // The other tests verify witnesses, whose signatures would take most of this one's time.
        let (spec, chunk) =
            (fixture.spec().clone(), fixture.build_chunk(ShardId(0), candidates, usize::MAX).chunk);
        let state = &mut fixture.states[0];
        state.commit(state.execute_certified(&spec, &chunk).unwrap());
        fixture.context.ledger =
            fixture.ledger().apply_headers(&spec, &[&chunk.header]).unwrap().into();
    }
    fixture
}

/// Execution takes the count from the summary, so an edited one stands for a shard with `hold_count` holds.
fn set_hold_count(fixture: &mut TestLedger, hold_count: u32) {
    let mut bytes = encode(&fixture.context.ledger);
    let summary = fixture.ledger().shards()[0];
    let [old, new] = [summary.hold_count, hold_count]
        .map(|hold_count| encode(&ShardSummary { hold_count, ..summary }));
    let offset = bytes.windows(old.len()).position(|window| window == old).unwrap();
    bytes.splice(offset..offset + old.len(), new);
    fixture.context.ledger = decode(&bytes).unwrap();
}

#[test]
fn full_shard_grants_each_sender_its_guaranteed_holds() {
    let mut fixture = start_with_holds(1024, 1, 1);
    set_hold_count(&mut fixture, MAX_SHARD_HOLDS);
    let small = build_hold(&[(2000, MERCHANT.0, 0, 1)], SETTLER, EXPIRY_MS);
    let large = Hold {
        reference: "x".repeat(64).parse().unwrap(),
        ..build_hold(&[(2000, MERCHANT.0, 0, 1); 16], SETTLER, EXPIRY_MS)
    };
    for (terms, expected_counts) in [(small, 16..=16), (large, 4..=12)] {
        let candidates =
            (0..20).map(|number| sign(&fixture, AccountId(2000), number, terms.clone()));
        let witness =
            fixture.build_chunk(ShardId(0), &Vec::from_iter(candidates), usize::MAX).witness;
        let chunk = validate_witness(&fixture.context, &witness).unwrap();
        let applied_count = chunk.header.hold_count - MAX_SHARD_HOLDS;
        assert!(expected_counts.contains(&applied_count), "applied_count={applied_count}");
        assert_eq!(chunk.body.outcomes[19], Outcome::Declined(DeclineReason::TooManyHolds));
    }
}

#[test]
fn keeps_half_of_a_shards_holds_for_senders_with_few() {
    for (version, last_outcome, expected_count) in [
        (ProtocolVersion::V5, Outcome::Declined(DeclineReason::TooManyHolds), MAX_SHARD_HOLDS),
        (ProtocolVersion::V6, APPLIED, MAX_SHARD_HOLDS + 1),
    ] {
        let heavy_count = u64::from(MAX_SHARD_HOLDS) / 2 / MAX_SENDER_HOLDS as u64;
        let config = TestConfig { shard_count: 2, accounts_per_shard: 1024, ..Default::default() };
        let fixture = TestLedger::from_version(&config, version);
        let mut fixture = add_holds(fixture, heavy_count, MAX_SENDER_HOLDS as u64);
        assert_eq!(
            fill_holds(&mut fixture, AccountId(2 * heavy_count), 20),
            MAX_CONGESTED_SENDER_HOLDS
        );

        set_hold_count(&mut fixture, MAX_SHARD_HOLDS - 1);
        let terms = build_hold(&[(2000, MERCHANT.0, 0, 1)], SETTLER, EXPIRY_MS);
        let candidates =
            [0, 1].map(|number| sign(&fixture, AccountId(2000), number, terms.clone()));
        let witness = fixture.build_chunk(ShardId(0), &candidates, usize::MAX).witness;
        let chunk = validate_witness(&fixture.context, &witness).unwrap();
        assert_eq!(chunk.body.outcomes, [APPLIED, last_outcome]);
        assert_eq!(chunk.header.hold_count, expected_count);
    }
}

#[test]
fn many_expiries_take_a_quarter_of_each_chunk_and_delay_no_transfer() {
    const BYTE_BUDGET: usize = 200_000;
    let mut fixture = start_with_holds(4096, 2000, 1);
    fixture.context.parent_timestamp_ms = EXPIRY_MS + 1;
    let mut chunk_count = 0;
    while fixture.states[0].summary().hold_count > 0 {
        let releases = fixture.build_chunk(ShardId(0), &[], BYTE_BUDGET);
        assert!(
            releases.witness.len() <= BYTE_BUDGET / 4 + 100,
            "{} bytes",
            releases.witness.len()
        );
        let transfers = Vec::from_iter(
            (3000..3100)
                .map(|index| fixture.sign_transfer(AccountId(2 * index), SETTLER, 1, chunk_count)),
        );
        let built = fixture.build_chunk(ShardId(0), &transfers, BYTE_BUDGET);
        assert_eq!(
            built.chunk.body.outcomes,
            vec![APPLIED; releases.chunk.body.outcomes.len() + 100]
        );
        fixture.include_chunks(&[built]);
        chunk_count += 1;
        assert!(chunk_count <= 10, "{} holds remain", fixture.states[0].summary().hold_count);
    }
    assert!(chunk_count > 1);
}

#[test]
fn open_holds_add_nothing_to_a_credit_and_a_fixed_size_to_their_senders_transfer() {
    let measure_witnesses = |hold_count| {
        let mut fixture = start_ledger();
        let candidate =
            fixture.sign_operation(OWNER, 0, build_hold(&[(8, 9, 0, 1)], SETTLER, 0).into());
        fixture.advance(&[candidate]);
        // Without a used payment id, the witnesses need no proof of one.
        let terms = build_hold(&[(8, 9, 0, 1)], SETTLER, EXPIRY_MS);
        let candidates = Vec::from_iter(
            (1..=hold_count)
                .map(|nonce| fixture.sign_operation(OWNER, nonce, terms.clone().into())),
        );
        fixture.advance(&candidates);
        [(COSIGNER, OWNER, 0), (OWNER, COSIGNER, hold_count + 1)].map(|(from, to, nonce)| {
            fixture
                .build_chunk(ShardId(0), &[fixture.sign_transfer(from, to, 1, nonce)], usize::MAX)
                .witness
                .len()
        })
    };
    let [credit_bytes, debit_bytes] = measure_witnesses(0);
    for hold_count in [1, 100] {
        assert_eq!(
            measure_witnesses(hold_count),
            [credit_bytes, debit_bytes + 40],
            "hold_count={hold_count}"
        );
    }
}

#[test]
fn rejects_a_witness_with_any_altered_byte() {
    let mut fixture = start_ledger();
    let hold = create_hold(&mut fixture);
    create_hold(&mut fixture);
    let candidate = sign(&fixture, SETTLER, 0, Settlement::full(hold));
    let witness = fixture.build_chunk(ShardId(0), &[candidate], usize::MAX).witness;
    for index in 0..witness.len() {
        let mut altered = witness.clone();
        altered[index] ^= 1;
        assert!(validate_witness(&fixture.context, &altered).is_err(), "index={index}");
    }
}

#[test]
fn a_state_from_a_snapshot_releases_its_holds() {
    let mut fixture = start_ledger();
    create_hold(&mut fixture);
    let (frozen, summary) = (fixture.states[0].freeze(), fixture.states[0].summary());
    assert_eq!(decode(&encode(&summary)), Ok(summary));
    let parts = (0..count_snapshot_parts(&summary)).map(|index| {
        verify_snapshot_part(&summary, index, &frozen.encode_part(index).unwrap()).unwrap()
    });
    fixture.states[0] = ShardState::from_parts(ShardId(0), summary, parts).unwrap();

    // The hash alone would yield the state root, and lose the hold.
    let account = fixture.get_account(OWNER);
    let (bytes, list_bytes) =
        (encode(account), account.authority.find_holds().unwrap().count_content_bytes());
    assert_eq!(decode(&bytes), Ok(account.clone()));
    assert!(decode::<Account>(&bytes[..bytes.len() - list_bytes]).is_err());
    assert!(decode::<Account>(&[&bytes[..bytes.len() - list_bytes], &[0; 4]].concat()).is_err());

    fixture.context.parent_timestamp_ms = EXPIRY_MS + 1;
    fixture.advance(&[]);
    assert_eq!(get_amounts(&fixture, OWNER), (OPENING, 0));
}

#[test]
fn releases_a_cheap_hold_beside_the_earlier_expensive_ones_of_another_sender() {
    let config = TestConfig { accounts_per_shard: 256, ..TestConfig::default() };
    let mut fixture = TestLedger::with_controllers(&config, 3000);
    let expensive = (0..12).map(|number| {
        let legs = (0..16).map(|leg| (4 * (16 + 16 * u64::from(number) + leg), MERCHANT.0, 0, 1));
        let terms = build_hold(&Vec::from_iter(legs), OWNER, EXPIRY_MS);
        sign(&fixture, OWNER, number, Hold { valid_until_ms: Some(EXPIRY_MS), ..terms })
    });
    let cheap = build_hold(&[(SETTLER.0, MERCHANT.0, 0, 5)], SETTLER, EXPIRY_MS + 1);
    fixture.advance(&Vec::from_iter(expensive.chain([sign(&fixture, SETTLER, 0, cheap)])));
    assert_eq!(fixture.ledger().shards()[0].hold_count, 13);

    fixture.context.parent_timestamp_ms = EXPIRY_MS + 2;
    let releases = fixture.build_chunk(ShardId(0), &[], 16_000).chunk.body.transactions;
    let senders = Vec::from_iter(releases.iter().map(|release| release.transaction.from));
    assert_eq!(senders, [OWNER, SETTLER, OWNER]);
}
