use std::time::Duration;

use basalt_types::Amount;

use super::*;
use crate::schedule::ScheduledTransfer;
use crate::{schedule::Schedule, transfer::Finality};

/// The tracked account. With two shards, odd accounts are local to it and even ones are remote.
const KEY: BalanceKey = (AccountId(1), CurrencyId(0));

/// The shard, the block height and the `delay_blocks` of each late chunk.
const LATE_CHUNKS: [(u16, u64, u8); 3] = [(1, 20, 1), (1, 30, 2), (0, 40, 2)];

/// The sender, the recipient, the amount and the reported progress.
type Row = (u64, u64, u64, Progress);

fn build_finality(height: u64) -> Finality {
    Finality { height: Height(height), offset: Duration::ZERO }
}

fn build_credit(debit_height: u64, credit_height: u64) -> Progress {
    Progress::Credited {
        debit: build_finality(debit_height),
        credit: build_finality(credit_height),
    }
}

fn build_decline(height: u64) -> Progress {
    Progress::Declined { decline: build_finality(height), reason: DeclineReason::InsufficientFunds }
}

fn build_transfer(from: u64, to: u64, amount: u64) -> ScheduledTransfer {
    let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
    ScheduledTransfer { from, to, amount, ..ScheduledTransfer::default() }
}

/// `opening` and `closing` are pairs of a height and an amount.
fn replay_rows(
    opening: (u64, u64),
    rows: &[Row],
    closing: (u64, u64),
    is_partitioned: bool,
) -> (CheckResult, Vec<BalanceChange>) {
    let [openings, closings] = [opening, closing].map(|(height, amount)| {
        BTreeMap::from([(
            KEY,
            Balance { height: Height(height), amount: Amount(amount), held: Amount(0) },
        )])
    });
    let mut model = Model::new(openings, 2, 10, is_partitioned);
    for (shard, height, delay_blocks) in LATE_CHUNKS {
        model.record_chunk(ShardId(shard), Height(height), delay_blocks);
    }
    for &(from, to, amount, progress) in rows {
        let transfer = build_transfer(from, to, amount);
        model.record_result(&TransferResult { transfer, progress, refusal_count: 0 });
    }
    model.replay_outcomes(&closings)
}

/// Returns the mismatches of an unpartitioned run with an opening balance of 100.
fn find_mismatches(rows: &[Row], closing_amount: u64) -> Vec<String> {
    let (mut check, changes) = replay_rows((1, 100), rows, (9, closing_amount), false);
    check.compare_balances(&changes, 1);
    check.mismatches
}

#[test]
fn detects_a_repeated_credit() {
    let rows = [(1, 2, 30, build_credit(2, 3)), (2, 1, 5, build_credit(2, 3))];
    assert!(find_mismatches(&rows, 75).is_empty());
    let expected = "BP95-1 has 80 of currency 0 at height 9, expected 75 to 75";
    assert_eq!(find_mismatches(&rows, 80), [expected]);
}

#[test]
fn widens_the_expected_balance_only_for_transfers_that_may_execute() {
    let rows = [
        (1, 2, 10, Progress::Unknown),
        (1, 2, 50, Progress::NeverExecuted),
        (2, 1, 5, Progress::Debited { debit: build_finality(2) }),
    ];
    let counts = [89, 90, 105, 106].map(|closing| find_mismatches(&rows, closing).len());
    assert_eq!(counts, [1, 0, 0, 1]);
}

#[test]
fn detects_a_decline_despite_sufficient_funds() {
    let build_rows = |amount| [(2, 1, 20, build_credit(2, 3)), (1, 2, amount, build_decline(4))];
    assert!(find_mismatches(&build_rows(121), 120).is_empty());
    let expected = "BP95-1 had at least 120 at height 4, but amount 120 was declined";
    assert_eq!(find_mismatches(&build_rows(120), 120), [expected]);
}

#[test]
fn accepts_a_decline_of_funds_that_are_held() {
    for (amount, expected_count) in [(10, 1), (11, 0)] {
        let opening = Balance { height: Height(1), amount: Amount(100), held: Amount(90) };
        let mut model = Model::new(BTreeMap::from([(KEY, opening)]), 2, 10, false);
        let (transfer, progress) = (build_transfer(1, 2, amount), build_decline(3));
        model.record_result(&TransferResult { transfer, progress, refusal_count: 0 });
        assert_eq!(model.replay_outcomes(&BTreeMap::new()).0.mismatches.len(), expected_count);
    }
}

#[test]
fn accepts_either_order_of_a_local_credit_and_a_debit() {
    let credit = (3, 1, 20, build_credit(3, 3));
    assert!(find_mismatches(&[credit, (1, 2, 120, build_decline(3))], 120).is_empty());
    assert!(find_mismatches(&[credit, (1, 2, 120, build_credit(3, 4))], 0).is_empty());
}

#[test]
fn applies_a_same_block_credit_after_the_transfers_of_its_height() {
    let credit = (2, 1, 20, build_credit(3, 3));
    for (progress, closing_amount, expected_count) in [
        (build_decline(3), 120, 0),
        (build_credit(3, 3), 0, 1),
        (build_decline(4), 120, 1),
        (build_credit(4, 4), 0, 0),
    ] {
        let mismatches = find_mismatches(&[credit, (1, 2, 120, progress)], closing_amount);
        assert_eq!(mismatches.len(), expected_count, "{progress:?}");
    }
}

#[test]
fn orders_the_credits_of_a_late_chunk_by_its_execution_height() {
    for (debit_height, height, is_funded) in [
        (19, 20, false),
        (18, 20, true),
        (28, 30, false),
        (27, 30, true),
        (2, 30, true),
        (39, 40, true),
    ] {
        let credit = (2, 1, 20, build_credit(debit_height, height));
        let is_accepted = [build_credit(height, height), build_decline(height)].map(|progress| {
            let rows = [credit, (1, 2, 120, progress)];
            replay_rows((1, 100), &rows, (50, 0), false).0.mismatches.is_empty()
        });
        // The producer may have lacked a batch that its own block counts.
        assert_eq!(is_accepted, [is_funded, true], "{debit_height} {height}");
    }
}

#[test]
fn detects_an_overdraft_that_a_later_credit_covers() {
    let rows = [(1, 2, 101, build_credit(2, 3)), (2, 1, 50, build_credit(2, 3))];
    assert_eq!(find_mismatches(&rows, 49), ["BP95-1 was overdrawn to -1 at height 2"]);
}

#[test]
fn detects_impossible_outcomes_of_untracked_accounts() {
    let reason = DeclineReason::UnknownRecipient;
    let unknown_recipient = Progress::Declined { decline: build_finality(2), reason };
    for (row, expected_count) in [
        ((2, 3, 1, build_credit(2, 1)), 1),
        ((2, 3, 1, build_credit(2, 2)), 0),
        ((2, 4, 1, build_credit(2, 3)), 1),
        ((2, 9, 1, unknown_recipient), 1),
        ((2, 10, 1, unknown_recipient), 0),
    ] {
        assert_eq!(find_mismatches(&[row], 100).len(), expected_count, "{row:?}");
    }
}

#[test]
fn compares_a_balance_once_all_partitions_are_merged() {
    for (closing_amount, expected_count) in [(10, 0), (11, 1)] {
        let debit = (1, 2, 140, build_credit(6, 7));
        let (mut check, mut changes) = replay_rows((2, 100), &[debit], (9, closing_amount), true);
        check.compare_balances(&changes, 2);
        assert_eq!((check.exact_balances, check.mismatch_count), (0, 0));

        let credits = [(2, 1, 7, build_credit(1, 2)), (2, 1, 50, build_credit(3, 4))];
        merge_changes(&mut changes, replay_rows((0, 93), &credits, (5, 150), true).1);
        check.compare_balances(&changes, 2);
        assert_eq!((check.exact_balances, check.mismatch_count), (1, expected_count));
    }
}

#[test]
fn samples_only_above_the_limit_and_keeps_the_hottest_account() {
    let schedule = Schedule::Trace((2..1001).map(|from| build_transfer(from, 1, 1)).collect());
    let (keys, is_sample) = select_balances(&schedule, 1000);
    assert_eq!((keys.len(), is_sample), (1000, false));
    let (keys, is_sample) = select_balances(&schedule, 999);
    assert_eq!((keys.len(), is_sample, keys.contains(&KEY)), (334, true, true));
    assert!(select_balances(&schedule, 0).0.is_empty());
}
