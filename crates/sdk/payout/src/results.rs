//! What a run knows about each row.

use basalt_api::TransactionState;
use basalt_types::Height;
use serde::Serialize;

use crate::{Outcome, Payout, PayoutRow};

/// The state of a row after a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RowState {
    /// This run or another has paid the row.
    Credited,
    /// The ledger has declined the row in this run. A rerun sends it again.
    Declined,
    /// The row is unpaid.
    NotSent,
    /// The run was interrupted, and this run or another may have paid the row.
    Unknown,
}

/// The result of one row.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct RowResult<'a> {
    pub row: &'a PayoutRow,
    pub state: RowState,
    /// The row's credited, declined or open transfer.
    pub outcome: Option<&'a Outcome>,
    /// Whether the row was paid after [`Payout::get_start_height`].
    pub is_new: bool,
}

impl Payout<'_> {
    /// Returns the result of each row, in the order of the rows.
    pub fn iter_results(&self) -> impl Iterator<Item = RowResult<'_>> {
        self.matcher.rows.iter().zip(&self.outcomes).map(|(row, outcome)| {
            let (outcome, status) = (outcome.as_ref(), outcome.as_ref().map(|one| one.status));
            let state = match status.map(|status| status.state) {
                None if self.is_reconciled && !self.is_interrupted => RowState::NotSent,
                Some(TransactionState::Credited) => RowState::Credited,
                Some(TransactionState::Declined) => RowState::Declined,
                _ => RowState::Unknown,
            };
            let is_new = state == RowState::Credited
                && status.is_some_and(|status| status.debit_height > self.start_height);
            RowResult { row, state, outcome, is_new }
        })
    }

    /// Returns a verified height from before the run sent anything, or 0 before its first read.
    pub fn get_start_height(&self) -> Height {
        self.start_height.unwrap_or_default()
    }

    /// Returns whether [`Self::pay_rows`] has failed while it was sending. Any other failure is a
    /// refusal, after which the run has paid nothing.
    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted
    }

    /// Returns whether another run has made a new payment, or has locked a round that this run
    /// continues. Two runs can sign a row with equal bytes, so no payment is then certainly this run's.
    pub fn has_concurrent_run(&self) -> bool {
        self.has_concurrent_run
    }
}
