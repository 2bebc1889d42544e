//! A release: a producer ends an expired hold, and its amounts become available again.
//!
//! It has no signature and no replay key, so a chunk is invalid if it has one that does not apply.

use basalt_types::{ChainSpec, DeclineReason, OpenHold, Outcome};

use super::payment::{list_cosigners, visit_debtor_postings};
use super::{AccountAccess, LedgerView, OperationRules};
use crate::{Effect, Posting, TransactionError};

pub(super) struct Release<'a> {
    pub hold: &'a OpenHold,
}

impl OperationRules for Release<'_> {
    fn validate(&self, _: &ChainSpec) -> Result<(), TransactionError> {
        Err(TransactionError::SubmittedRelease)
    }

    fn visit_accesses(&self, mut visit: impl FnMut(AccountAccess)) {
        let from = self.hold.id.from;
        visit(AccountAccess::Target(from));
        for account in list_cosigners(from, &self.hold.terms.legs) {
            visit(AccountAccess::Target(account));
        }
        visit(AccountAccess::Holds(from));
    }

    fn decide_outcome(&self, view: &impl LedgerView) -> Outcome {
        match view.find_holds(self.hold.id.from) {
            Some(holds) if holds.as_slice().contains(self.hold) => Outcome::Applied,
            _ => Outcome::Declined(DeclineReason::HoldNotFound),
        }
    }

    fn visit_postings(&self, outcome: Outcome, mut visit: impl FnMut(Posting)) {
        if outcome == Outcome::Applied {
            visit(Posting::new(self.hold.id.from, Effect::HoldRemoval));
            visit_debtor_postings(self.hold.terms.legs.iter_indexed(), Effect::Release, &mut visit);
        }
    }
}
