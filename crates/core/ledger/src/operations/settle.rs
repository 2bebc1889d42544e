//! A settlement: a hold is released whole, and each leg then pays up to its held amount.
//!
//! One that pays nothing is a void, which neither the expiry nor a freeze prevents. The controller may
//! send a void too, once the recovery of the hold's sender or of a debited account is due. A decline leaves
//! the hold open.

use basalt_types::{
    AccountId, ChainSpec, DeclineReason, Height, Leg, OpenHold, Outcome, Settlement,
};

use super::hold::validate_terms;
use super::payment::{find_frozen_debtor, visit_payment_postings};
use super::{AccountAccess, LedgerView, OperationRules, release::Release};
use crate::{Posting, TransactionError};

pub(crate) struct Settle<'a> {
    pub from: AccountId,
    pub settlement: &'a Settlement,
}

impl Settle<'_> {
    /// Checks that the sender may send the settlement at `height`.
    pub fn validate_role(&self, spec: &ChainSpec, height: Height) -> Result<(), TransactionError> {
        let (from, settler) = (self.from, self.settlement.hold.terms.settler);
        let is_allowed = from == settler
            || (self.settlement.is_void() && spec.find_controller(settler, height) == Some(from));
        if is_allowed { Ok(()) } else { Err(TransactionError::NotSettler { from, settler }) }
    }

    fn get_release(&self) -> Release<'_> {
        Release { hold: &self.settlement.hold }
    }

    /// Returns the decline of a controller's void, unless it can complete the recovery of a signer of the hold.
    fn find_missing_recovery(&self, view: &impl LedgerView) -> Option<Outcome> {
        let (mut reason, OpenHold { id, terms }) =
            (DeclineReason::RecoveryNotRequested, &self.settlement.hold);
        if self.from == terms.settler {
            return None;
        }
        let signers = terms.legs.iter().map(|leg| leg.from).chain([id.from]);
        for recovery in signers.filter_map(|account| view.find_status(account)?.recovery) {
            if recovery.is_due(view.get_time()) {
                return None;
            }
            reason = DeclineReason::RecoveryNotDue;
        }
        Some(Outcome::Declined(reason))
    }
}

impl OperationRules for Settle<'_> {
    fn validate(&self, spec: &ChainSpec) -> Result<(), TransactionError> {
        let (from, Settlement { hold, amounts }) = (self.from, self.settlement);
        validate_terms(spec, hold.id.from, &hold.terms)?;
        if spec.get_shard(from) != spec.get_shard(hold.id.from) {
            return Err(TransactionError::NotSettler { from, settler: hold.terms.settler });
        }
        let (amount_count, leg_count) = (amounts.len(), hold.terms.legs.len());
        if amount_count != leg_count {
            return Err(TransactionError::AmountCount { amount_count, leg_count });
        }
        for ((leg, Leg { amount: held_amount, .. }), &amount) in
            hold.terms.legs.iter_indexed().zip(amounts)
        {
            if amount > held_amount {
                return Err(TransactionError::ExcessAmount { leg, amount, held_amount });
            }
        }
        Ok(())
    }

    fn visit_accesses(&self, mut visit: impl FnMut(AccountAccess)) {
        self.get_release().visit_accesses(&mut visit);
        self.settlement
            .iter_paid_legs()
            .for_each(|(_, leg)| visit(AccountAccess::Recipient(leg.to)));
    }

    fn decide_outcome(&self, view: &impl LedgerView) -> Outcome {
        let settlement = self.settlement;
        if !settlement.is_void()
            && settlement.hold.terms.expires_at_ms < view.get_last_inclusion_ms()
        {
            return Outcome::Declined(DeclineReason::HoldExpired);
        }
        match self.get_release().decide_outcome(view) {
            Outcome::Applied => self
                .find_missing_recovery(view)
                .or_else(|| find_frozen_debtor(settlement.iter_paid_legs(), view))
                .unwrap_or(Outcome::Applied),
            decline => decline,
        }
    }

    fn visit_postings(&self, outcome: Outcome, mut visit: impl FnMut(Posting)) {
        if outcome == Outcome::Applied {
            self.get_release().visit_postings(outcome, &mut visit);
            visit_payment_postings(self.settlement.iter_paid_legs(), &mut visit);
        }
    }
}
