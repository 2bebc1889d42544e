//! A hold: the amounts of up to 16 legs move from available to held, together or not at all.
//!
//! It has the checks of a payment, so that its settlement can lack neither funds nor a recipient. Their
//! order is the deadline, the expiry, the settler, freezes, the recipients, the funds and the limits.

use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{
    AccountId, ChainSpec, DeclineReason, Feature, GUARANTEED_HOLD_BYTES,
    MAX_CONGESTED_SENDER_HOLDS, MAX_SENDER_HOLD_BYTES, MAX_SENDER_HOLDS, MAX_SHARD_HOLDS, Outcome,
    ReplayKey,
};

use super::payment::{
    find_frozen_debtor, find_insufficient_funds, find_unknown_recipient, list_cosigners,
    validate_cosigning, validate_legs, visit_debtor_postings,
};
use super::{AccountAccess, LedgerView, OperationRules};
use crate::{Effect, Posting, TransactionError};

/// A sender's holds take at most this fraction of a witness, so that a chunk can always end one.
const WITNESS_SHARE_DIVISOR: usize = 8;

pub(super) struct Hold<'a> {
    pub from: AccountId,
    pub replay_key: ReplayKey,
    pub terms: &'a basalt_types::Hold,
}

/// Checks the rules of the `terms` of a hold of `from` that depend on no state.
pub(super) fn validate_terms(
    spec: &ChainSpec,
    from: AccountId,
    terms: &basalt_types::Hold,
) -> Result<(), TransactionError> {
    if spec.get_shard(terms.settler) != spec.get_shard(from) {
        return Err(TransactionError::ForeignSettler { from, settler: terms.settler });
    }
    validate_legs(spec, from, &terms.legs)
}

impl Hold<'_> {
    fn is_within_limits(&self, view: &impl LedgerView) -> bool {
        let (max_count, max_sender_bytes) = match view.get_hold_count() {
            MAX_SHARD_HOLDS.. if view.get_version().has(Feature::GuaranteedHolds) => {
                (MAX_CONGESTED_SENDER_HOLDS, GUARANTEED_HOLD_BYTES)
            }
            MAX_SHARD_HOLDS.. => return false,
            hold_count if hold_count >= MAX_SHARD_HOLDS / 2 => {
                (MAX_CONGESTED_SENDER_HOLDS, MAX_SENDER_HOLD_BYTES)
            }
            _ => (MAX_SENDER_HOLDS, MAX_SENDER_HOLD_BYTES),
        };
        let holds = view.find_holds(self.from);
        let (hold_count, byte_count) =
            holds.map_or((0, 0), |holds| (holds.as_slice().len(), holds.byte_count()));
        let max_bytes =
            view.get_spec().parameters().max_witness_bytes as usize / WITNESS_SHARE_DIVISOR;
        hold_count < max_count
            && byte_count + count_encoded_bytes(self.terms) <= max_bytes.min(max_sender_bytes)
    }
}

impl OperationRules for Hold<'_> {
    fn validate(&self, spec: &ChainSpec) -> Result<(), TransactionError> {
        let Self { from, replay_key, terms } = *self;
        validate_terms(spec, from, terms)?;
        validate_cosigning(from, &terms.legs, replay_key, Some(terms.get_deadline_ms()))
    }

    fn visit_accesses(&self, mut visit: impl FnMut(AccountAccess)) {
        for account in list_cosigners(self.from, &self.terms.legs) {
            visit(AccountAccess::CoSigner(account));
        }
        visit(AccountAccess::Holds(self.from));
    }

    fn decide_outcome(&self, view: &impl LedgerView) -> Outcome {
        let (terms, legs, time_ms) = (self.terms, &self.terms.legs, view.get_last_inclusion_ms());
        let decline_if =
            |is_declined: bool, reason| is_declined.then_some(Outcome::Declined(reason));
        let is_late = terms.valid_until_ms.is_some_and(|deadline_ms| deadline_ms < time_ms);
        decline_if(is_late, DeclineReason::DeadlinePassed)
            .or_else(|| decline_if(terms.expires_at_ms < time_ms, DeclineReason::HoldExpired))
            .or_else(|| decline_if(!view.has_account(terms.settler), DeclineReason::UnknownAccount))
            .or_else(|| find_frozen_debtor(legs.iter_indexed(), view))
            .or_else(|| find_unknown_recipient(legs, view))
            .or_else(|| find_insufficient_funds(legs, view))
            .or_else(|| decline_if(!self.is_within_limits(view), DeclineReason::TooManyHolds))
            .unwrap_or(Outcome::Applied)
    }

    fn visit_postings(&self, outcome: Outcome, mut visit: impl FnMut(Posting)) {
        if outcome == Outcome::Applied {
            visit(Posting::new(self.from, Effect::HoldCreation));
            visit_debtor_postings(self.terms.legs.iter_indexed(), Effect::Reserve, &mut visit);
        }
    }
}
