//! An opening: the registrar of a shard appends an account to it.

use basalt_types::{AccountId, ChainSpec, DeclineReason, Outcome, PublicKey};

use super::{AccountAccess, LedgerView, OperationRules};
use crate::{Effect, Posting, TransactionError, validation::validate_key};

pub(super) struct OpenAccount {
    pub from: AccountId,
    pub public_key: PublicKey,
}

impl OperationRules for OpenAccount {
    fn validate(&self, spec: &ChainSpec) -> Result<(), TransactionError> {
        let from = self.from;
        let registrar = spec.get_registrar_account(spec.get_shard(from));
        if from != registrar {
            return Err(TransactionError::NotRegistrar { from, registrar });
        }
        validate_key(self.public_key)
    }

    fn visit_accesses(&self, mut visit: impl FnMut(AccountAccess)) {
        visit(AccountAccess::LastAccount);
    }

    fn decide_outcome(&self, view: &impl LedgerView) -> Outcome {
        let declined = Outcome::Declined(DeclineReason::ShardFull);
        view.find_next_account().map_or(declined, Outcome::Opened)
    }

    fn visit_postings(&self, outcome: Outcome, mut visit: impl FnMut(Posting)) {
        if let Outcome::Opened(account) = outcome {
            visit(Posting::new(account, Effect::Opening(self.public_key)));
        }
    }
}
