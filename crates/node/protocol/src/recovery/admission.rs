//! What a replica refuses after a restart of the chain, in addition to the transactions that every shard refuses.
//!
//! - Those that its own shard's pause excludes. They would delay the freezes in its mempool.
//! - Those of keys whose replacement the restart has undone, until the account has other keys. A treasury
//!   cannot be frozen, and the holder of a stolen key would win a race for a new rotation. Such keys can
//!   therefore only install the keys that had replaced them. This rule is local, and needs no version.

use std::{collections::BTreeMap, sync::Arc};

use basalt_runtime::{
    ExecutionTime, ShardState, TransactionError, TransactionRules, validate_pause,
};
use basalt_store::{Store, StoreError};
use basalt_types::{
    AccountChange, AccountId, ChainSpec, Height, Operation, ProtocolVersion, ReplacedKey, ShardId,
    Transaction,
};

use crate::context::Context;

pub(crate) type ReplacedKeys = BTreeMap<AccountId, ReplacedKey>;

/// Reads the keys that `basalt recovery join` has recorded.
pub(crate) fn load_replaced_keys(store: &Store) -> Result<ReplacedKeys, StoreError> {
    let keys = store.replaced_keys().read_value()?.unwrap_or_default();
    Ok(keys.into_iter().map(|key| (key.account, key)).collect())
}

/// The rules for the next chunk of one shard.
pub(crate) struct RestartAdmission {
    spec: Arc<ChainSpec>,
    height: Height,
    resume_height: Height,
    replaced_keys: Arc<ReplacedKeys>,
}

impl RestartAdmission {
    /// Returns `None` if they refuse nothing.
    pub fn new(context: &Context, shard: ShardId) -> Option<Self> {
        let (spec, head) = (&context.chain.spec, &context.chain.head);
        let (height, resume_height) =
            (head.height().next(), head.ledger().get_resume_height(spec, shard));
        (height < resume_height || !context.replaced_keys.is_empty()).then(|| Self {
            spec: spec.clone(),
            height,
            resume_height,
            replaced_keys: context.replaced_keys.clone(),
        })
    }

    /// Checks `transaction` against the shard's `state`.
    pub fn validate_transaction(
        &self,
        state: &ShardState,
        transaction: &Transaction,
    ) -> Result<(), TransactionError> {
        let Self { ref spec, height, resume_height, .. } = *self;
        // The head may predate an outage, so only the builder can tell whether a hold is about to expire.
        let time = ExecutionTime { height, timestamp_ms: u64::MAX };
        validate_pause(spec, transaction, ProtocolVersion::LATEST, time, resume_height)?;
        let is_refused = |signer: &AccountId| {
            self.replaced_keys.get(signer).is_some_and(|key| {
                let is_current = state.find_authority(spec, *signer).is_some_and(|authority| {
                    (authority.public_key, authority.get_key_generation())
                        == (key.public_key, key.key_generation)
                });
                is_current && !is_permitted(key, &transaction.operation)
            })
        };
        if transaction.list_signers().iter().any(is_refused) {
            return Err(TransactionError::Restricted { resume_height });
        }
        Ok(())
    }
}

/// Returns whether the replaced `key` may sign `operation`. A controller's rotation waits for the end of the
/// pause, so its old keys repeat the freezes.
fn is_permitted(key: &ReplacedKey, operation: &Operation) -> bool {
    match operation {
        Operation::RotateKey { public_key } => *public_key == key.new_key,
        Operation::ChangeAccount { change: AccountChange::SetKeys(keys), .. } => {
            keys.compute_id() == key.new_key
        }
        Operation::ChangeAccount { change: AccountChange::Freeze, .. } => true,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::{TestLedger, build_payment};
    use basalt_types::{Nonce, PublicKey, ReplayKey};

    use super::*;

    const ACCOUNT: AccountId = AccountId(4);
    const OTHER: AccountId = AccountId(8);
    const NEW_KEY: PublicKey = PublicKey([1; 32]);
    const HEIGHT: Height = Height(10);

    /// Returns whether `from` may send `operation`, if `edit` is applied to the record of the keys of [`ACCOUNT`].
    fn is_admitted(
        from: AccountId,
        operation: Operation,
        resume_height: Height,
        edit: fn(&mut ReplacedKey),
    ) -> bool {
        let fixture = TestLedger::default();
        let public_key = fixture.get_account(ACCOUNT).authority.public_key;
        let mut key =
            ReplacedKey { account: ACCOUNT, public_key, key_generation: 0, new_key: NEW_KEY };
        edit(&mut key);
        let (spec, replaced_keys) = (fixture.spec().clone(), Arc::new([(ACCOUNT, key)].into()));
        let rules = RestartAdmission { spec, height: HEIGHT, resume_height, replaced_keys };
        let replay_key = ReplayKey::Nonce(Nonce(0));
        let transaction = Transaction { from, replay_key, expiry_height: HEIGHT, operation };
        rules.validate_transaction(&fixture.states[0], &transaction).is_ok()
    }

    fn build_debit(account: AccountId) -> Operation {
        build_payment(&[(account.0, 1, 0, 1)], None)
    }

    #[test]
    fn replaced_key_signs_only_its_undone_change_and_freezes() {
        let build_change = |change| Operation::ChangeAccount { account: OTHER, change };
        for (from, operation, expected) in [
            (ACCOUNT, build_debit(ACCOUNT), false),
            (OTHER, build_debit(ACCOUNT), false),
            (OTHER, build_debit(OTHER), true),
            (ACCOUNT, Operation::RotateKey { public_key: NEW_KEY }, true),
            (ACCOUNT, Operation::RotateKey { public_key: PublicKey([2; 32]) }, false),
            (ACCOUNT, build_change(AccountChange::Freeze), true),
            (ACCOUNT, build_change(AccountChange::Unfreeze), false),
        ] {
            let actual = is_admitted(from, operation.clone(), HEIGHT, |_| {});
            assert_eq!(actual, expected, "{from} sends {operation:?}");
        }
    }

    #[test]
    fn account_pays_once_its_keys_or_their_generation_differ() {
        assert!(is_admitted(ACCOUNT, build_debit(ACCOUNT), HEIGHT, |key| key.key_generation = 1));
        assert!(is_admitted(ACCOUNT, build_debit(ACCOUNT), HEIGHT, |key| key.public_key = NEW_KEY));
    }

    #[test]
    fn paused_shard_admits_no_payment() {
        assert!(!is_admitted(OTHER, build_debit(OTHER), HEIGHT.next(), |_| {}));
    }
}
