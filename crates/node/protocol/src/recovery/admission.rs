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
