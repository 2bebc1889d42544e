//! The rules that the API and the SDK add for a transaction that gives an account a key.
//!
//! An opening takes the next free number of its shard, and a restart frees the numbers that the replaced
//! branch has issued. Their owners and payers still use them. A restart therefore *suspends* the openings
//! of each shard, except those under the registrar's own key, which reserve a number. The registrar ends
//! the suspension with a lock.

use basalt_runtime::Authority;
use basalt_types::{
    AccountChange, ChainSpec, Feature, Height, MAX_INCLUSION_DELAY_BLOCKS, Operation,
    ProtocolVersion, PublicKey, Transaction,
};

use crate::{ErrorCode, Problem};

/// Returns the keys that `operation` publishes.
pub fn list_new_keys(operation: &Operation) -> &[PublicKey] {
    match operation {
        Operation::OpenAccount { public_key } | Operation::RotateKey { public_key } => {
            std::slice::from_ref(public_key)
        }
        Operation::ChangeAccount {
            change:
                AccountChange::SetKeys(keys)
                | AccountChange::RequestRecovery(keys)
                | AccountChange::CompleteRecovery(keys),
            ..
        } => keys.public_keys(),
        _ => &[],
    }
}

/// Returns whether the new keys of `transaction` need their `key_proof`. Before that, some nodes may
/// refuse the field and some clients may lack it.
pub fn requires_key_proofs(spec: &ChainSpec, transaction: &Transaction) -> bool {
    let min_version = spec.get_latest_validators().config().min_version;
    let is_active = |feature: Feature| {
        spec.genesis().version.has(feature) || min_version >= feature.get_first_version().into()
    };
    match transaction.operation {
        Operation::ChangeAccount { change: AccountChange::CompleteRecovery(_), .. } => {
            is_active(Feature::CompletionKeyProofs)
        }
        _ => {
            is_active(Feature::KeyProofs)
                || !spec.restarts().is_empty()
                || transaction.find_feature().is_some()
        }
    }
}

/// Returns the height that must be final before an opening of the block at `height` is reported. Until
/// then, a late chunk can decline a transfer to the account.
pub fn compute_opening_report_height(version: ProtocolVersion, height: Height) -> Height {
    let is_delayed = version.has(Feature::DelayedOpenings);
    height.saturating_add(if is_delayed { MAX_INCLUSION_DELAY_BLOCKS.into() } else { 0 })
}

/// Returns whether `operation` is an opening that a restart may have suspended.
pub fn may_be_suspended(spec: &ChainSpec, operation: &Operation) -> bool {
    matches!(operation, Operation::OpenAccount { .. }) && !spec.restarts().is_empty()
}

/// Returns whether the openings of the shard with this `registrar` are suspended.
pub fn has_suspended_openings(spec: &ChainSpec, registrar: &Authority) -> bool {
    spec.restarts().last().is_some_and(|last| registrar.last_lock_height <= last.restart.height)
}

/// Fails if `operation` is a suspended opening by `sender`.
pub fn check_suspension(
    spec: &ChainSpec,
    operation: &Operation,
    sender: &Authority,
) -> Result<(), Problem> {
    if may_be_suspended(spec, operation)
        && !sender.get_keys().1.iter().any(|key| list_new_keys(operation).contains(key))
        && has_suspended_openings(spec, sender)
    {
        let detail = "the chain has restarted, and the next account number may have been issued before; \
            the operator must run `basalt recovery reopen` first";
        return Err(Problem::new(ErrorCode::OpeningsSuspended, detail));
    }
    Ok(())
}
