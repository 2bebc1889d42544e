//! A change of an account's keys or status, by that account or by the controller of its shard.

use basalt_types::{AccountChange, AccountId, ChainSpec, DeclineReason, Height, Outcome};

use super::{AccountAccess, LedgerView, OperationRules};
use crate::{Effect, Posting, TransactionError, validation::validate_key};

pub(crate) struct ChangeAccount<'a> {
    pub from: AccountId,
    pub account: AccountId,
    pub change: &'a AccountChange,
}

impl ChangeAccount<'_> {
    /// Checks that the sender may make the change at `height`.
    pub fn validate_roles(&self, spec: &ChainSpec, height: Height) -> Result<(), TransactionError> {
        let Self { from, account, change } = *self;
        let (needs_controller, sets_status) = match change {
            AccountChange::SetKeys(_) => (false, false),
            AccountChange::Close => (from != account, true),
            AccountChange::Reopen => (from != account, false),
            AccountChange::Unfreeze => (true, false),
            AccountChange::Freeze
            | AccountChange::RequestRecovery(_)
            | AccountChange::CompleteRecovery(_) => (true, true),
        };
        if needs_controller {
            let controller =
                spec.find_controller(account, height).ok_or(TransactionError::NoController)?;
            if from != controller {
                return Err(TransactionError::NotController { from, controller });
            }
        }
        if sets_status && spec.is_system_account(account, height) {
            return Err(TransactionError::SystemAccount { account });
        }
        Ok(())
    }
}

impl OperationRules for ChangeAccount<'_> {
    fn validate(&self, spec: &ChainSpec) -> Result<(), TransactionError> {
        let Self { from, account, change } = *self;
        if matches!(change, AccountChange::SetKeys(_)) && from != account {
            return Err(TransactionError::NotOwner { from, account });
        }
        if spec.get_shard(account) != spec.get_shard(from) {
            return Err(TransactionError::ForeignAccount { from, account });
        }
        change
            .find_keys()
            .into_iter()
            .flat_map(|keys| keys.public_keys())
            .try_for_each(|&key| validate_key(key))
    }

    fn visit_accesses(&self, mut visit: impl FnMut(AccountAccess)) {
        if self.account != self.from {
            visit(AccountAccess::Target(self.account));
        }
    }

    fn decide_outcome(&self, view: &impl LedgerView) -> Outcome {
        let Some(status) = view.find_status(self.account) else {
            return Outcome::Declined(DeclineReason::UnknownAccount);
        };
        let reason = match self.change {
            AccountChange::RequestRecovery(_) if !status.is_frozen => {
                DeclineReason::AccountNotFrozen
            }
            AccountChange::CompleteRecovery(keys) => {
                match status.recovery.filter(|recovery| recovery.public_key == keys.compute_id()) {
                    Some(recovery) if recovery.is_due(view.get_time()) => return Outcome::Applied,
                    Some(_) => DeclineReason::RecoveryNotDue,
                    None => DeclineReason::RecoveryNotRequested,
                }
            }
            _ => return Outcome::Applied,
        };
        Outcome::Declined(reason)
    }

    fn visit_postings(&self, outcome: Outcome, mut visit: impl FnMut(Posting)) {
        if outcome == Outcome::Applied {
            visit(Posting::new(self.account, Effect::AccountChange));
        }
    }
}
