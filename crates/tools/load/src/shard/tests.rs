use basalt_api::{Disposition, ErrorCode, TransactionStatus};
use basalt_files::DerivedKeys;
use basalt_types::{Hash, Outcome, PaymentId};

use super::*;
use crate::{
    schedule::ScheduledTransfer,
    signer::sign_transfer,
    transfer::{Finality, Progress},
};

const EXPIRY_HEIGHT: Height = Height(100);
const SECOND: Duration = Duration::from_secs(1);

/// Returns a set with one transfer, of sequence 0, whose first attempt started at `SECOND`.
fn submit_transfer() -> (PendingTransfers, SignedTransfer) {
    let scheduled = ScheduledTransfer { offset: SECOND, ..ScheduledTransfer::default() };
    let keys = DerivedKeys::new(1);
    let mut pending = PendingTransfers::default();
    pending.insert_transfer(sign_transfer(
        scheduled,
        scheduled.build_operation(0, None),
        PaymentId([0; 16]),
        EXPIRY_HEIGHT,
        &basalt_types::SigningDomain::from_chain_id(Hash([1; 32])),
        keys,
    ));
    assert!(pending.take_batch(SECOND - Duration::from_nanos(1), 1).0.is_empty());
    let transfer = pending.take_batch(SECOND, 1).1.remove(0);
    (pending, transfer)
}

fn build_status(debit_height: u64, credit_height: Option<u64>) -> TransactionStatus {
    let (debit_height, credit_height) = (Height(debit_height), credit_height.map(Height));
    TransactionStatus::from_outcome(Outcome::Applied, true, debit_height, credit_height)
}

fn take_progress(pending: &mut PendingTransfers) -> Vec<Progress> {
    pending.take_output().results.iter().map(|result| result.progress).collect()
}

#[test]
fn keeps_the_time_at_which_the_debit_was_first_reported() {
    let (mut pending, _) = submit_transfer();
    pending.handle_status(SECOND, 0, TransactionState::Accepted.into());
    assert_eq!(pending.get_next_due_time(), Some(4 * SECOND));
    pending.handle_status(2 * SECOND, 0, build_status(5, None));
    assert_eq!(pending.get_next_due_time(), None);
    pending.handle_status(3 * SECOND, 0, build_status(5, Some(6)));
    pending.handle_status(4 * SECOND, 0, build_status(5, Some(6)));

    let debit = Finality { height: Height(5), offset: 2 * SECOND };
    let credit = Finality { height: Height(6), offset: 3 * SECOND };
    assert_eq!(take_progress(&mut pending), [Progress::Credited { debit, credit }]);
}

#[test]
fn resends_the_same_bytes_with_backoff_until_the_transfer_expires() {
    let (mut pending, transfer) = submit_transfer();
    let problem = Problem { retry_after_ms: Some(2000), ..Problem::new(ErrorCode::Congested, "") };
    let mut now = SECOND;
    for delay_seconds in [2, 2, 4, 8, 8] {
        pending.handle_refusal(now, 0, &problem);
        assert_eq!(pending.iter_submitted(0).count(), 0);
        now += delay_seconds * SECOND;
        assert_eq!(pending.get_next_due_time(), Some(now));
        assert_eq!(pending.take_batch(now, 1).1[0].signed, transfer.signed);
    }
    pending.handle_refusal(now, 0, &problem);
    pending.handle_height(EXPIRY_HEIGHT.saturating_sub(1));
    let output = pending.take_output();
    assert_eq!((output.refusal_count, output.results.len()), (6, 0));
    pending.handle_height(EXPIRY_HEIGHT);
    assert_eq!(take_progress(&mut pending), [Progress::NeverExecuted]);
}

#[test]
fn reports_a_rejection_other_than_an_expiry() {
    use ErrorCode::{Expired, PaymentConflict, PaymentExpired};

    for (code, mismatch_count) in [(Expired, 0), (PaymentExpired, 0), (PaymentConflict, 1)] {
        let (mut pending, _) = submit_transfer();
        pending.handle_refusal(SECOND, 0, &Problem::new(code, ""));
        let output = pending.take_output();
        assert_eq!(
            (output.results.len(), output.mismatches.len()),
            (1, mismatch_count),
            "{code:?}"
        );
    }
}

#[test]
fn keeps_polling_a_refused_transfer_whose_earlier_attempt_timed_out() {
    let (mut pending, transfer) = submit_transfer();
    pending.handle_failure(2 * SECOND, 0, Disposition::Unknown);
    assert_eq!(pending.take_batch(2 * SECOND, 1).0, [0]);
    pending.handle_refusal(2 * SECOND, 0, &Problem::new(ErrorCode::Congested, ""));
    pending.handle_height(EXPIRY_HEIGHT);
    assert_eq!(Vec::from_iter(pending.iter_submitted(0)), [(0, transfer.id)]);
    assert_eq!(pending.iter_submitted(1).count(), 0);
    pending.abandon_transfers();
    assert_eq!(take_progress(&mut pending), [Progress::Unknown]);
}

#[test]
fn resends_an_accepted_transfer_at_no_more_than_six_failovers() {
    let (mut pending, _) = submit_transfer();
    for expected_count in [1, 1, 1, 1, 1, 1, 0] {
        pending.handle_status(SECOND, 0, TransactionState::Accepted.into());
        pending.handle_failover(SECOND);
        assert_eq!(pending.take_batch(SECOND, 1).0.len(), expected_count);
    }
}

#[test]
fn passes_the_replicas_of_a_cut_off_region_without_a_delay() {
    let (mut pending, _) = submit_transfer();
    for has_noticed_cut in [false, true, false, true] {
        if has_noticed_cut {
            pending.handle_refusal(SECOND, 0, &Problem::new(ErrorCode::NodeBehind, ""));
        } else {
            pending.handle_status(SECOND, 0, TransactionState::Accepted.into());
        }
        pending.handle_failover(SECOND);
        assert_eq!(pending.take_batch(SECOND, 1).0, [0]);
    }
    pending.handle_status(SECOND, 0, TransactionState::Accepted.into());
    assert_eq!(pending.get_next_due_time(), Some(4 * SECOND));
}

#[test]
fn reports_the_age_of_a_debit_without_a_credit() {
    let (mut pending, _) = submit_transfer();
    pending.handle_status(SECOND, 0, build_status(5, None));
    pending.handle_height(Height(205));
    let output = pending.take_output();
    assert_eq!((output.max_debit_age, output.results.len()), (200, 0));
}

#[test]
fn reports_a_status_that_contradicts_a_finalized_debit() {
    for status in [build_status(6, Some(7)), TransactionState::Expired.into()] {
        let (mut pending, _) = submit_transfer();
        pending.handle_status(SECOND, 0, build_status(5, None));
        pending.handle_status(SECOND, 0, status);
        assert_eq!(pending.take_output().mismatches.len(), 1, "{status:?}");
    }
}
