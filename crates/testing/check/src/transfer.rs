//! Everything that clients were told about one transfer or payment, and its comparison with the chain.

use crate::{
    Report,
    record::{Disposition, Problem, State, Status},
    report::require,
    values::{DeclineReason, Height, Terms, TransactionId},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Execution {
    pub height: Height,
    pub decline_reason: Option<DeclineReason>,
    pub declined_leg: Option<u8>,
}

#[derive(Debug, Default)]
pub struct Transfer {
    /// Absent if the history has status requests but no submission.
    pub terms: Option<Terms>,
    /// Submissions that were not answered with `not_accepted`.
    effective_submission_count: u32,
    is_rejected: bool,
    /// The greatest height of a `pending` status.
    pending_height: Height,
    /// The greatest height of a `debited` status.
    uncredited_height: Height,
    pub reported_execution: Option<Execution>,
    reported_credit_height: Option<Height>,
    /// Set by the replay of the source shard.
    pub chain_execution: Option<Execution>,
}

impl Transfer {
    pub fn add_submission(&mut self, terms: Option<Terms>) {
        self.terms = terms;
        self.effective_submission_count += 1;
    }

    /// Records the refusal of one earlier submission.
    pub fn add_refusal(&mut self, problem: Problem) {
        match problem.disposition {
            Disposition::Rejected => self.is_rejected = true,
            Disposition::NotAccepted => {
                self.effective_submission_count = self.effective_submission_count.saturating_sub(1);
            }
            Disposition::Unknown => {}
        }
    }

    /// Records `status` from a response at `height`.
    pub fn add_status(
        &mut self,
        id: &TransactionId,
        status: Status,
        height: Option<Height>,
        report: &Report,
    ) {
        let Status { state, debit_height, credit_height, decline_reason, declined_leg, error } =
            status;
        let is_consistent = debit_height.is_some()
            == matches!(state, State::Debited | State::Credited | State::Applied | State::Declined)
            && credit_height.is_some() == (state == State::Credited)
            && decline_reason.is_some() == (state == State::Declined)
            && self.terms.as_ref().is_none_or(|terms| match terms.iter_paid_legs().next() {
                None => !matches!(state, State::Debited | State::Credited),
                Some(_) => state != State::Applied,
            })
            && (declined_leg.is_none() || state == State::Declined)
            && (height.is_none() || debit_height.max(credit_height) <= height)
            && (state != State::Expired || height.is_none_or(|height| height >= id.expiry_height));
        require!(report, P6, is_consistent, "{id:?} has {status:?} at height {height:?}");
        match state {
            State::Pending => self.pending_height = self.pending_height.max(height.unwrap_or(0)),
            State::Debited => {
                self.uncredited_height = self.uncredited_height.max(height.unwrap_or(0))
            }
            State::Expired => self.is_rejected = true,
            _ => {}
        }
        if let Some(problem) = error {
            self.add_refusal(problem);
        }
        if let Some(height) = debit_height {
            let execution = Execution { height, decline_reason, declined_leg };
            let first = *self.reported_execution.get_or_insert(execution);
            require!(
                report,
                P1,
                first == execution,
                "{id:?} changed from {first:?} to {execution:?}"
            );
        }
        if let Some(height) = credit_height {
            let first = *self.reported_credit_height.get_or_insert(height);
            require!(
                report,
                P1,
                first == height,
                "credit_height of {id:?} changed from {first} to {height}"
            );
        }
    }

    /// Checks that the answers agree with each other and with any known execution.
    pub fn check_answers(&self, id: &TransactionId, shard_count: usize, report: &Report) {
        let Some(Execution { height, .. }) = self.chain_execution.or(self.reported_execution)
        else {
            return;
        };
        let Self { pending_height, uncredited_height, .. } = *self;
        require!(
            report,
            P6,
            !self.is_rejected,
            "{id:?} was reported rejected or expired, and executed at height {height}"
        );
        require!(
            report,
            P6,
            height <= id.expiry_height,
            "{id:?} executed after its expiry, at height {height}"
        );
        require!(
            report,
            P5,
            pending_height < height,
            "{id:?} was pending at height {pending_height}, and executed at height {height}"
        );
        let Some(terms) = &self.terms else { return };
        require!(
            report,
            P6,
            self.effective_submission_count > 0,
            "{id:?} executed at height {height}, but every submission was not_accepted"
        );
        if let Some(credit_height) = self.reported_credit_height {
            let is_local = terms
                .iter_legs()
                .all(|(_, leg)| id.from.get_shard(shard_count) == leg.to.get_shard(shard_count));
            let is_ordered =
                if is_local { credit_height == height } else { credit_height >= height };
            require!(
                report,
                P4,
                is_ordered,
                "{id:?} has debit_height {height} and credit_height {credit_height}"
            );
            require!(
                report,
                P5,
                uncredited_height < credit_height,
                "{id:?} was only debited at height {uncredited_height}, but has credit_height {credit_height}"
            );
        }
    }

    /// Requires that the source shard was replayed.
    pub fn check_debit(&self, id: &TransactionId, report: &Report) {
        let (reported, actual) = (self.reported_execution, self.chain_execution);
        require!(
            report,
            P1,
            reported.is_none() || reported == actual,
            "{id:?} was reported as {reported:?}, but the chain has {actual:?}"
        );
    }

    /// Compares the answers with `actual`, the height from which all credits count.
    pub fn check_credit(&self, id: &TransactionId, actual: Option<Height>, report: &Report) {
        let Self { reported_credit_height: reported, uncredited_height, .. } = *self;
        require!(
            report,
            P1,
            reported.is_none() || reported == actual,
            "{id:?} was reported with credit_height {reported:?}, but the chain has {actual:?}"
        );
        require!(
            report,
            P5,
            actual.is_none_or(|height| uncredited_height < height),
            "{id:?} was only debited at height {uncredited_height}, but the chain credits it at {actual:?}"
        );
    }
}
