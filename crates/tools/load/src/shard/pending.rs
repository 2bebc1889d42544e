//! The pending transfers of one shard and their retry times. It performs no I/O, and every time is
//! an offset from the start of the run.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use basalt_api::{Disposition, ErrorCode, Problem, TransactionState, TransactionStatus};
use basalt_types::{Height, TransactionId};

use crate::{
    client::is_node_failure,
    transfer::{Finality, Progress, SignedTransfer, TransferResult},
};

/// An accepted transfer that has not executed after this time is sent again.
const RESEND_DELAY: Duration = Duration::from_secs(3);
/// Used for a failure without `Retry-After`.
const DEFAULT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Delays double from the third attempt up to this value, but never undercut `Retry-After`.
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// Number of immediate retries of a transfer after failures of nodes. It exceeds the replicas of a
/// region, which fail together.
const MAX_FAILOVERS: u32 = 6;

/// Position of a transfer in its shard's schedule.
pub type Sequence = u64;

struct Entry {
    transfer: SignedTransfer,
    /// Time of the next submission. `None` during a submission and after the debit.
    due_at: Option<Duration>,
    attempt_count: u32,
    /// Number of those that were due at once, because a node had failed.
    failover_count: u32,
    /// Whether the latest attempt was accepted.
    is_accepted: bool,
    /// Number of attempts that a node has, or may have, accepted.
    open_attempt_count: u32,
    refusal_count: u32,
    debit: Option<Finality>,
}

impl Entry {
    fn compute_backoff(&self, delay: Duration) -> Duration {
        let factor =
            2u32.saturating_pow(self.attempt_count.saturating_sub(2 + self.failover_count));
        delay.saturating_mul(factor).min(MAX_BACKOFF).max(delay)
    }

    fn get_progress(&self) -> Progress {
        match self.debit {
            Some(debit) => Progress::Debited { debit },
            None if self.open_attempt_count > 0 => Progress::Unknown,
            None => Progress::NeverExecuted,
        }
    }
}

/// What the caller must add to the run's results.
#[derive(Debug, Default, PartialEq)]
pub struct Output {
    pub results: Vec<TransferResult>,
    /// For each first submission, its delay after the scheduled time.
    pub submit_delays: Vec<Duration>,
    pub refusal_count: u64,
    /// The greatest age in blocks of a debit whose credit is still missing.
    pub max_debit_age: u64,
    pub mismatches: Vec<String>,
}

/// Methods ignore a [`Sequence`] that already has its result, because replies overlap.
#[derive(Default)]
pub struct PendingTransfers {
    entries: BTreeMap<Sequence, Box<Entry>>,
    queue: BTreeSet<(Duration, Sequence)>,
    /// The entries with an open attempt. Under overload most have none, and no block may cost a scan of those.
    submitted: BTreeSet<Sequence>,
    next_sequence: Sequence,
    output: Output,
}

impl PendingTransfers {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn take_output(&mut self) -> Output {
        std::mem::take(&mut self.output)
    }

    pub fn insert_transfer(&mut self, transfer: SignedTransfer) {
        let due_at = transfer.scheduled.offset;
        let entry = Entry {
            transfer,
            due_at: Some(due_at),
            attempt_count: 0,
            failover_count: 0,
            is_accepted: false,
            open_attempt_count: 0,
            refusal_count: 0,
            debit: None,
        };
        self.entries.insert(self.next_sequence, Box::new(entry));
        self.queue.insert((due_at, self.next_sequence));
        self.next_sequence += 1;
    }

    pub fn get_next_due_time(&self) -> Option<Duration> {
        self.queue.first().map(|&(due_at, _)| due_at)
    }

    /// Starts an attempt for at most `max_count` transfers that are due at `now`.
    pub fn take_batch(
        &mut self,
        now: Duration,
        max_count: usize,
    ) -> (Vec<Sequence>, Vec<SignedTransfer>) {
        let due = self.queue.extract_if(..=(now, Sequence::MAX), |_| true).take(max_count);
        let start_attempt = |(due_at, sequence)| {
            let entry = self.entries.get_mut(&sequence).expect("a queued transfer has an entry");
            if entry.attempt_count == 0 {
                self.output.submit_delays.push(now - due_at);
            }
            (entry.due_at, entry.is_accepted) = (None, false);
            entry.attempt_count += 1;
            entry.open_attempt_count += 1;
            self.submitted.insert(sequence);
            (sequence, entry.transfer.clone())
        };
        due.map(start_attempt).unzip()
    }

    /// Iterates over the transfers from `first_sequence` on whose status can change.
    pub fn iter_submitted(
        &self,
        first_sequence: Sequence,
    ) -> impl Iterator<Item = (Sequence, TransactionId)> {
        self.iter_submitted_entries(first_sequence)
            .map(|(sequence, entry)| (sequence, entry.transfer.id))
    }

    fn iter_submitted_entries(
        &self,
        first_sequence: Sequence,
    ) -> impl Iterator<Item = (Sequence, &Entry)> {
        let sequences = self.submitted.range(first_sequence..);
        sequences.map(|&sequence| (sequence, &*self.entries[&sequence]))
    }

    /// Closes an attempt if `disposition` says that it had no effect. Returns the entry, if it is pending.
    fn end_attempt(&mut self, sequence: Sequence, disposition: Disposition) -> Option<&mut Entry> {
        let entry = self.entries.get_mut(&sequence)?;
        entry.open_attempt_count -= u32::from(disposition == Disposition::NotAccepted);
        if entry.open_attempt_count == 0 {
            self.submitted.remove(&sequence);
        }
        Some(entry)
    }

    /// Handles an attempt that got no response.
    pub fn handle_failure(&mut self, now: Duration, sequence: Sequence, disposition: Disposition) {
        self.end_attempt(sequence, disposition);
        self.schedule_retry(now, sequence, DEFAULT_RETRY_DELAY, true);
    }

    /// Handles an attempt that a node refused.
    pub fn handle_refusal(&mut self, now: Duration, sequence: Sequence, problem: &Problem) {
        let Some(entry) = self.end_attempt(sequence, problem.disposition) else { return };
        if problem.retryable {
            entry.refusal_count += 1;
            self.output.refusal_count += 1;
            let retry_after = problem.retry_after_ms.map(u64::from).map(Duration::from_millis);
            let delay = retry_after.unwrap_or(DEFAULT_RETRY_DELAY);
            self.schedule_retry(now, sequence, delay, is_node_failure(problem));
        } else if matches!(problem.code, ErrorCode::Expired | ErrorCode::PaymentExpired) {
            self.handle_status(now, sequence, TransactionState::Expired.into());
        } else if problem.disposition != Disposition::Unknown {
            self.finish_with_mismatch(sequence, &format!("was refused with {problem}"));
        }
    }

    /// Handles a status from a status request or from a submission.
    pub fn handle_status(&mut self, now: Duration, sequence: Sequence, status: TransactionStatus) {
        use TransactionState::{
            Accepted, Applied, Credited, Debited, Declined, Expired, Pending, Unknown,
        };

        let Some(entry) = self.entries.get_mut(&sequence) else { return };
        let build_finality = |height| Finality { height, offset: now };
        let debit = entry.debit.or(status.debit_height.map(build_finality));
        let debit = debit.filter(|debit| Some(debit.height) == status.debit_height);
        let credit = status.credit_height.map(build_finality);
        match (status.state, debit, credit, status.decline_reason) {
            (Pending | Unknown, ..) => {}
            (Accepted, ..) => {
                entry.is_accepted = true;
                self.schedule_retry(now, sequence, RESEND_DELAY, false);
            }
            (Debited, Some(debit), ..) => {
                entry.debit = Some(debit);
                self.set_due_time(sequence, None);
            }
            (Credited, Some(debit), Some(credit), _) => {
                self.finish_transfer(sequence, Some(Progress::Credited { debit, credit }));
            }
            (Applied, Some(debit), ..) if entry.transfer.scheduled.iter_legs().next().is_none() => {
                self.finish_transfer(sequence, Some(Progress::Credited { debit, credit: debit }));
            }
            (Declined, Some(decline), _, Some(reason)) if entry.debit.is_none() => {
                self.finish_transfer(sequence, Some(Progress::Declined { decline, reason }));
            }
            (Expired, ..) if entry.debit.is_none() => {
                self.finish_transfer(sequence, Some(Progress::NeverExecuted));
            }
            _ => {
                let description = format!("has {status:?} after {:?}", entry.get_progress());
                self.finish_with_mismatch(sequence, &description);
            }
        }
    }

    /// Call it after the statuses of `height`. Ends the expired transfers that no node accepted.
    pub fn handle_height(&mut self, height: Height) {
        let debits = self.iter_submitted_entries(0).filter_map(|(_, entry)| entry.debit);
        let ages = debits.map(|debit| height.count_blocks_since(debit.height));
        self.output.max_debit_age = ages.fold(self.output.max_debit_age, u64::max);
        // The signer's expiry heights never decrease.
        let expired =
            self.entries.iter().take_while(|(_, entry)| entry.transfer.id.expiry_height <= height);
        let unsent = expired.filter(|(_, entry)| entry.open_attempt_count == 0);
        for sequence in Vec::from_iter(unsent.map(|(&sequence, _)| sequence)) {
            self.finish_transfer(sequence, None);
        }
    }

    /// Makes the accepted transfers due that have not executed, because a failed node may not have
    /// forwarded them. It has forwarded those that it held for the whole `RESEND_DELAY`.
    pub fn handle_failover(&mut self, now: Duration) {
        let unforwarded = self.iter_submitted_entries(0).filter(|(_, entry)| {
            entry.is_accepted
                && entry.failover_count < MAX_FAILOVERS
                && entry.open_attempt_count <= 1 + entry.failover_count
        });
        for sequence in Vec::from_iter(unforwarded.map(|(sequence, _)| sequence)) {
            self.schedule_retry(now, sequence, RESEND_DELAY, true);
        }
    }

    /// Ends every transfer as unfinished.
    pub fn abandon_transfers(&mut self) {
        for sequence in Vec::from_iter(self.entries.keys().copied()) {
            self.finish_transfer(sequence, None);
        }
    }

    fn schedule_retry(
        &mut self,
        now: Duration,
        sequence: Sequence,
        delay: Duration,
        changes_node: bool,
    ) {
        if let Some(entry) = self.entries.get_mut(&sequence).filter(|entry| entry.debit.is_none()) {
            let is_immediate = changes_node && entry.failover_count < MAX_FAILOVERS;
            entry.failover_count += u32::from(is_immediate);
            entry.is_accepted &= !is_immediate;
            let due_at = if is_immediate { now } else { now + entry.compute_backoff(delay) };
            self.set_due_time(sequence, Some(due_at));
        }
    }

    fn set_due_time(&mut self, sequence: Sequence, due_at: Option<Duration>) {
        let entry = self.entries.get_mut(&sequence).expect("the caller found the entry");
        if let Some(previous) = std::mem::replace(&mut entry.due_at, due_at) {
            self.queue.remove(&(previous, sequence));
        }
        self.queue.extend(due_at.map(|due_at| (due_at, sequence)));
    }

    fn finish_with_mismatch(&mut self, sequence: Sequence, description: &str) {
        let id = self.entries[&sequence].transfer.id;
        self.output.mismatches.push(format!("transfer {id} {description}"));
        self.finish_transfer(sequence, None);
    }

    /// Outputs `progress`, or the last known progress, as the transfer's result.
    fn finish_transfer(&mut self, sequence: Sequence, progress: Option<Progress>) {
        self.set_due_time(sequence, None);
        self.submitted.remove(&sequence);
        let entry = self.entries.remove(&sequence).expect("the caller found the entry");
        self.output.results.push(TransferResult {
            transfer: entry.transfer.scheduled,
            progress: progress.unwrap_or_else(|| entry.get_progress()),
            refusal_count: entry.refusal_count,
        });
    }
}
