//! What clients were told about payment ids, and its comparison with the chain.
//!
//! A look-up, and the submission of a transaction with a payment id, answer for the first
//! transaction that executed with that sender and id.

use rustc_hash::FxHashMap;
use serde::Deserialize;

use crate::{
    Report,
    chain::Chain,
    record::{ErrorCode, State, Status},
    report::require,
    transfer::Transfer,
    values::{Account, Height, PaymentId, Terms, TransactionId},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct PaymentKey {
    pub from: Account,
    pub payment_id: PaymentId,
}

/// One answer about a payment id.
pub struct PaymentAnswer {
    pub status: Status,
    pub height: Option<Height>,
    /// The terms of the submitted transaction, or those that a look-up returned.
    pub terms: Option<Terms>,
}

impl PaymentAnswer {
    fn has_code(&self, code: ErrorCode) -> bool {
        self.status.error.is_some_and(|problem| problem.code == Some(code))
    }

    fn is_final_absence(&self) -> bool {
        self.status.state == State::Expired || self.has_code(ErrorCode::PaymentExpired)
    }

    /// Returns whether the answer says anything about the payment id.
    pub fn has_claim(&self) -> bool {
        self.status.debit_height.is_some()
            || self.status.state == State::Pending
            || self.is_final_absence()
            || self.has_code(ErrorCode::PaymentConflict)
    }
}

/// Counts `answers` by their claim, which shows whether a history exercised each rule.
pub fn describe_answers<'a>(answers: impl Iterator<Item = &'a PaymentAnswer>) -> String {
    let [mut used_count, mut conflict_count, mut pending_count, mut expired_count] = [0; 4];
    for answer in answers {
        used_count += u64::from(answer.status.debit_height.is_some());
        conflict_count += u64::from(answer.has_code(ErrorCode::PaymentConflict));
        pending_count += u64::from(answer.status.state == State::Pending);
        expired_count += u64::from(answer.is_final_absence());
    }
    format!(
        "payment ids: {used_count} answers with an outcome, {conflict_count} conflicts, {pending_count} pending, {expired_count} expired"
    )
}

/// The transaction that used a payment id on the chain.
#[derive(Debug)]
pub struct FirstUse {
    pub id: TransactionId,
    pub height: Height,
    pub terms: Option<Terms>,
}

#[derive(Default)]
pub struct PaymentAnswers {
    pub answers: Vec<PaymentAnswer>,
    /// Set by the replay of the sender's shard.
    pub first_use: Option<FirstUse>,
}

impl PaymentAnswers {
    /// Checks that the answers agree with each other.
    pub fn check_answers(&self, key: &PaymentKey, report: &Report) {
        let mut outcomes = (self.answers.iter()).filter_map(|answer| {
            Some((
                answer.status.debit_height?,
                answer.status.decline_reason,
                answer.status.declined_leg,
            ))
        });
        let Some(first) = outcomes.next() else { return };
        let other = outcomes.find(|outcome| *outcome != first);
        require!(report, P1, other.is_none(), "{key:?} changed from {first:?} to {other:?}");
        let is_expired = self.answers.iter().any(PaymentAnswer::is_final_absence);
        require!(report, P6, !is_expired, "{key:?} was reported expired, and as {first:?}");
    }

    /// Checks that no answer called the id expired at a block through `window_end_ms`.
    pub fn check_expiry(
        &self,
        key: &PaymentKey,
        window_end_ms: u64,
        chain: &Chain,
        report: &Report,
    ) {
        for answer in self.answers.iter().filter(|answer| answer.is_final_absence()) {
            let height = answer.height.unwrap_or(*chain.heights.end());
            require!(
                report,
                P6,
                chain
                    .get_timestamp_ms(height)
                    .is_none_or(|timestamp_ms| timestamp_ms > window_end_ms),
                "{key:?} was reported expired at height {height}, before window_end_ms {window_end_ms} had passed"
            );
        }
    }

    /// Compares the answers with a replay from `first_height`. Reported outcomes are added to the
    /// first transaction's entry in `transfers`, whose checks then cover them.
    pub fn check_first_use(
        &self,
        key: &PaymentKey,
        first_height: Height,
        transfers: &mut FxHashMap<TransactionId, Transfer>,
        report: &Report,
    ) {
        for answer @ &PaymentAnswer { status, height, ref terms } in &self.answers {
            let is_conflict = answer.has_code(ErrorCode::PaymentConflict);
            let Some(first) = &self.first_use else {
                let min_use_height = status.debit_height.or(is_conflict.then_some(1));
                let is_possible = min_use_height < Some(first_height);
                require!(
                    report,
                    P1,
                    is_possible,
                    "{key:?} has {status:?}, but is not on the chain"
                );
                continue;
            };
            let is_true = match status.state {
                State::Pending => {
                    let is_earlier = height < Some(first.height);
                    require!(
                        report,
                        P5,
                        is_earlier,
                        "{key:?} was pending at {height:?}, but has {first:?}"
                    );
                    continue;
                }
                _ if answer.is_final_absence() => false,
                _ if is_conflict => *terms != first.terms,
                _ => {
                    transfers
                        .entry(first.id)
                        .or_default()
                        .add_status(&first.id, status, height, report);
                    *terms == first.terms
                }
            };
            require!(
                report,
                P6,
                is_true,
                "{key:?} with {terms:?} has {status:?}, but the chain has {first:?}"
            );
        }
    }
}
