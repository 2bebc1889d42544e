//! A payment: up to 16 legs that apply together or not at all.
//!
//! Every debited account is on the sender's shard and signs, so that shard alone decides the outcome.
//! No leg can spend a credit of the same payment. The checks run in a fixed order, each by ascending
//! leg, so that every role names the same cause and leg: the deadline, freezes, the recipients, the funds.

use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, DeclineReason, Leg, Legs, MAX_LEG_COUNT, Outcome,
    ReplayKey, get_max_leg_credits,
};
use smallvec::SmallVec;

use super::{AccountAccess, LedgerView, OperationRules};
use crate::{Effect, Posting, TransactionError};

pub(super) struct Payment<'a> {
    pub from: AccountId,
    pub replay_key: ReplayKey,
    pub legs: &'a Legs,
    pub valid_until_ms: Option<u64>,
}

/// Checks the rules of `legs` that depend on no state, for a transaction of `sender`.
pub(super) fn validate_legs(
    spec: &ChainSpec,
    sender: AccountId,
    legs: &Legs,
) -> Result<(), TransactionError> {
    let (shard, parameters) = (spec.get_shard(sender), spec.parameters());
    let max_credit_count = (get_max_leg_credits(parameters.min_applied_credits) as u16)
        .min(parameters.max_batch_credits);
    let mut credits = SmallVec::<[_; MAX_LEG_COUNT]>::new();
    for (leg, Leg { from, to, currency, amount }) in legs.iter_indexed() {
        if amount == Amount(0) {
            return Err(TransactionError::ZeroLegAmount { leg });
        }
        spec.get_currency(currency).ok_or(TransactionError::UnknownCurrency { currency })?;
        if spec.get_shard(from) != shard {
            return Err(TransactionError::ForeignDebit { leg, account: from, shard });
        }
        let destination = spec.get_shard(to);
        if destination != shard && !credits.contains(&(destination, to, currency)) {
            credits.push((destination, to, currency));
            // No larger grant is certain, so the transaction could wait until it expires.
            if credits.iter().filter(|credit| credit.0 == destination).count()
                > max_credit_count.into()
            {
                return Err(TransactionError::TooManyCredits { destination, max_credit_count });
            }
        }
    }
    Ok(())
}

/// Checks that a transaction with `legs` has no co-signer, or else a deadline and no nonce. A co-signer
/// has no replay key of its own, and needs a proof that its signature is spent.
pub(super) fn validate_cosigning(
    sender: AccountId,
    legs: &Legs,
    replay_key: ReplayKey,
    deadline_ms: Option<u64>,
) -> Result<(), TransactionError> {
    match legs.iter().find(|leg| leg.from != sender) {
        Some(leg) if deadline_ms.is_none() => {
            Err(TransactionError::MissingDeadline { account: leg.from })
        }
        Some(leg) if replay_key.get_nonce().is_some() => {
            Err(TransactionError::CoSignedNonce { account: leg.from })
        }
        _ => Ok(()),
    }
}

/// Visits a posting with `build_effect` for the debited account of each of `legs`.
pub(super) fn visit_debtor_postings(
    legs: impl Iterator<Item = (u8, Leg)>,
    build_effect: fn(CurrencyId, Amount) -> Effect,
    visit: &mut impl FnMut(Posting),
) {
    for (index, Leg { from, currency, amount, .. }) in legs {
        visit(Posting { account: from, effect: build_effect(currency, amount), leg: Some(index) });
    }
}

/// Visits the debits of `legs`, and then their credits.
pub(super) fn visit_payment_postings(
    legs: impl Iterator<Item = (u8, Leg)> + Clone,
    visit: &mut impl FnMut(Posting),
) {
    visit_debtor_postings(legs.clone(), Effect::Debit, visit);
    for (index, Leg { to, currency, amount, .. }) in legs {
        visit(Posting { account: to, effect: Effect::Credit(currency, amount), leg: Some(index) });
    }
}

/// Returns the debited accounts other than `sender`, distinct and in ascending order.
pub(super) fn list_cosigners(
    sender: AccountId,
    legs: &Legs,
) -> SmallVec<[AccountId; MAX_LEG_COUNT]> {
    let debited = legs.iter().map(|leg| leg.from);
    let mut accounts = SmallVec::from_iter(debited.filter(|&account| account != sender));
    accounts.sort_unstable();
    accounts.dedup();
    accounts
}

/// Returns the decline for the first leg that debits a frozen account.
pub(super) fn find_frozen_debtor(
    mut legs: impl Iterator<Item = (u8, Leg)>,
    view: &impl LedgerView,
) -> Option<Outcome> {
    let is_frozen = |account| view.find_status(account).is_some_and(|status| status.is_frozen);
    let (leg, _) = legs.find(|(_, leg)| is_frozen(leg.from))?;
    Some(Outcome::LegDeclined { reason: DeclineReason::AccountFrozen, leg })
}

/// Returns the decline for the first leg whose recipient does not exist.
pub(super) fn find_unknown_recipient(legs: &Legs, view: &impl LedgerView) -> Option<Outcome> {
    let (leg, _) = legs.iter_indexed().find(|(_, leg)| !view.has_account(leg.to))?;
    Some(Outcome::LegDeclined { reason: DeclineReason::UnknownRecipient, leg })
}

/// Returns the decline for the first leg with which the debits of one balance exceed it.
pub(super) fn find_insufficient_funds(legs: &Legs, view: &impl LedgerView) -> Option<Outcome> {
    let (leg, _) = legs.iter_indexed().find(|&(index, Leg { from, currency, .. })| {
        let debits =
            legs[..=index.into()].iter().filter(|leg| (leg.from, leg.currency) == (from, currency));
        let sum: u128 = debits.map(|leg| u128::from(leg.amount.0)).sum();
        sum > view.get_balance(from, currency).0.into()
    })?;
    Some(Outcome::LegDeclined { reason: DeclineReason::InsufficientFunds, leg })
}

impl OperationRules for Payment<'_> {
    fn validate(&self, spec: &ChainSpec) -> Result<(), TransactionError> {
        validate_legs(spec, self.from, self.legs)?;
        validate_cosigning(self.from, self.legs, self.replay_key, self.valid_until_ms)
    }

    fn visit_accesses(&self, mut visit: impl FnMut(AccountAccess)) {
        for account in list_cosigners(self.from, self.legs) {
            visit(AccountAccess::CoSigner(account));
        }
        self.legs.iter().for_each(|leg| visit(AccountAccess::Recipient(leg.to)));
    }

    fn decide_outcome(&self, view: &impl LedgerView) -> Outcome {
        if self.valid_until_ms.is_some_and(|deadline_ms| deadline_ms < view.get_last_inclusion_ms())
        {
            return Outcome::Declined(DeclineReason::DeadlinePassed);
        }
        find_frozen_debtor(self.legs.iter_indexed(), view)
            .or_else(|| find_unknown_recipient(self.legs, view))
            .or_else(|| find_insufficient_funds(self.legs, view))
            .unwrap_or(Outcome::Applied)
    }

    fn visit_postings(&self, outcome: Outcome, mut visit: impl FnMut(Posting)) {
        if outcome == Outcome::Applied {
            visit_payment_postings(self.legs.iter_indexed(), &mut visit);
        }
    }
}
