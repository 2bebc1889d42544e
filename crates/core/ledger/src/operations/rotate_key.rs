//! A key rotation: the sender replaces its key, also for its later transactions of the same chunk.

use basalt_types::{AccountId, ChainSpec, Outcome, PublicKey};

use super::{AccountAccess, LedgerView, OperationRules};
use crate::{Effect, Posting, TransactionError, validation::validate_key};

pub(super) struct RotateKey {
    pub from: AccountId,
    pub public_key: PublicKey,
}

impl OperationRules for RotateKey {
    fn validate(&self, _: &ChainSpec) -> Result<(), TransactionError> {
        validate_key(self.public_key)
    }

    fn visit_accesses(&self, _: impl FnMut(AccountAccess)) {}

    fn decide_outcome(&self, _: &impl LedgerView) -> Outcome {
        Outcome::Applied
    }

    fn visit_postings(&self, outcome: Outcome, mut visit: impl FnMut(Posting)) {
        if outcome == Outcome::Applied {
            visit(Posting::new(self.from, Effect::KeyRotation(self.public_key)));
        }
    }
}
