//! The only code that changes an account. Each role supplies its own [`AccountStore`].

use basalt_types::{
    AccountChange, AccountId, Amount, Balances, ChainSpec, Feature, Height, OpenHold, Operation,
    Parameters, ProtocolVersion, ReplayKey, StoredRecord, Transaction,
};

use crate::{Authority, Effect, ExecutionTime, NonceError, Posting, RangeList, RecoveryRequest};

/// The parts of an account that a store has.
#[derive(Debug)]
#[allow(missing_docs)]
pub struct AccountMut<'a, Ranges: RangeList> {
    /// A witness has only its hash, unless the account signs or is opened.
    pub authority: Option<&'a mut Authority<Ranges>>,
    pub balances: &'a mut Balances,
    pub last_record_height: &'a mut Height,
}

/// Accounts of one shard.
pub trait AccountStore {
    /// The storage of nonce ranges.
    type Ranges: RangeList;

    /// Returns `account`, unless it does not exist.
    fn find_account_mut(&mut self, account: AccountId) -> Option<AccountMut<'_, Self::Ranges>>;

    /// Appends an account without balances.
    fn push_account(&mut self, authority: Authority<Self::Ranges>);
}

/// Uses any nonce or sequence number of `transaction` at `height`. An error changes nothing.
#[inline]
pub fn use_replay_key<Ranges: RangeList>(
    authority: &mut Authority<Ranges>,
    transaction: &Transaction,
    height: Height,
    parameters: &Parameters,
) -> Result<(), NonceError> {
    match transaction.replay_key {
        ReplayKey::Payment(_) | ReplayKey::Absent => Ok(()),
        ReplayKey::Nonce(nonce) => {
            authority.nonces.insert(nonce, height, parameters.max_expiry_blocks)
        }
        replay_key @ ReplayKey::Sequence(_) => {
            authority.validate_replay_key(replay_key, height, parameters.max_expiry_blocks)?;
            authority.update_extension(|extension| extension.sequence += 1);
            Ok(())
        }
    }
}

/// Counts any change of keys that `change` is about to make under `version`. That from one key to several is
/// exempt on a chain that has always counted, because no return to either can avoid a counted change there.
pub fn raise_key_generation<Ranges: RangeList>(
    spec: &ChainSpec,
    authority: &mut Authority<Ranges>,
    change: &AccountChange,
    version: ProtocolVersion,
) {
    if let AccountChange::SetKeys(keys) | AccountChange::CompleteRecovery(keys) = change
        && version.has(Feature::KeyGenerations)
        && (authority.get_keys().1.len() > 1
            || keys.public_keys().len() == 1
            || !spec.genesis().version.has(Feature::KeyGenerations))
    {
        authority.update_extension(|extension| extension.key_generation += 1);
    }
}

/// Applies `change`, which executes at `time`. It keeps the nonces, the sequence number and the lock
/// pointer, so that keys that return cannot be replayed.
pub fn change_authority<Ranges: RangeList>(
    authority: &mut Authority<Ranges>,
    change: &AccountChange,
    time: ExecutionTime,
) {
    if let AccountChange::SetKeys(keys) | AccountChange::CompleteRecovery(keys) = change {
        authority.public_key = keys.compute_id();
        let keys = (keys.public_keys().len() > 1).then(|| keys.clone());
        authority.update_extension(|extension| extension.keys = keys);
    }
    authority.update_extension(|extension| match change {
        AccountChange::SetKeys(_) => {}
        AccountChange::Freeze => extension.is_frozen = true,
        // The old keys may have created holds for an accomplice. The request stays due, so that the
        // controller can void them.
        AccountChange::CompleteRecovery(_) if extension.has_holds() => {}
        AccountChange::Unfreeze | AccountChange::CompleteRecovery(_) => {
            (extension.is_frozen, extension.recovery) = (false, None);
        }
        AccountChange::RequestRecovery(keys) => {
            extension.recovery = Some(RecoveryRequest { public_key: keys.compute_id(), time });
        }
        AccountChange::Close => extension.is_closed = true,
        AccountChange::Reopen => extension.is_closed = false,
    });
}

/// Applies to `authority` what `effect`, of `transaction`, does to its held totals and its open holds.
/// Returns `None`, and changes nothing, if it ends what is not held, or if `effect` concerns no hold.
#[must_use]
pub fn change_holds<Ranges: RangeList>(
    spec: &ChainSpec,
    authority: &mut Authority<Ranges>,
    effect: Effect,
    transaction: &Transaction,
) -> Option<()> {
    let mut result = Some(());
    match (effect, &transaction.operation) {
        (Effect::Reserve(..) | Effect::Release(..), _) => {
            let (currency, change) = effect.get_balance_change()?;
            let held =
                authority.get_held_amount(currency).0.checked_add_signed(change.checked_neg()?)?;
            authority.update_extension(|extension| extension.held.set(currency, Amount(held)));
        }
        (Effect::HoldCreation, Operation::Hold(terms)) => {
            let (id, terms) = (transaction.compute_id(spec.chain_id()), (**terms).clone());
            authority
                .update_extension(|extension| extension.holds.push_hold(OpenHold { id, terms }));
        }
        (Effect::HoldRemoval, operation) => {
            let id = operation.find_ended_hold()?.id;
            authority.update_extension(|extension| result = extension.holds.remove_hold(id));
        }
        _ => return None,
    }
    result
}

/// Like [`apply_posting`], for any `posting` of a `transaction` that executes at `time`. After
/// `None`, the caller must discard `store`.
#[inline]
#[must_use]
pub fn apply_transaction_posting(
    spec: &ChainSpec,
    store: &mut impl AccountStore,
    posting: Posting,
    transaction: &Transaction,
    time: ExecutionTime,
    version: ProtocolVersion,
) -> Option<()> {
    let mut apply_change = |change: &AccountChange| {
        let authority = store.find_account_mut(posting.account)?.authority?;
        raise_key_generation(spec, authority, change, version);
        change_authority(authority, change, time);
        Some(())
    };
    match (posting.effect, &transaction.operation) {
        (Effect::AccountChange, Operation::ChangeAccount { change, .. }) => apply_change(change),
        (Effect::KeyRotation(public_key), _) => {
            apply_change(&AccountChange::SetKeys(public_key.into()))
        }
        (
            Effect::Reserve(..) | Effect::Release(..) | Effect::HoldCreation | Effect::HoldRemoval,
            _,
        ) => {
            let AccountMut { authority, balances, .. } = store.find_account_mut(posting.account)?;
            change_holds(spec, authority?, posting.effect, transaction)?;
            if let Some((currency, change)) = posting.effect.get_balance_change() {
                let add_change = |value: u64| value.checked_add_signed(change);
                balances.update_balance(spec, posting.account, currency, add_change)?;
            }
            Some(())
        }
        _ => apply_posting(spec, store, posting),
    }
}

/// Applies `posting` to `store`. Returns `None`, and changes nothing, if its account or currency
/// is unknown, if the balance would leave the range of a `u64`, or if it needs its transaction.
#[inline]
#[must_use]
pub fn apply_posting(
    spec: &ChainSpec,
    store: &mut impl AccountStore,
    Posting { account, effect, .. }: Posting,
) -> Option<()> {
    match effect {
        Effect::Debit(currency, amount) => {
            let balances = store.find_account_mut(account)?.balances;
            balances
                .update_balance(spec, account, currency, |value| value.checked_sub(amount.0))?;
        }
        Effect::Credit(currency, amount) => {
            spec.get_currency(currency)?;
            let balances = store.find_account_mut(account)?.balances;
            balances
                .update_balance(spec, account, currency, |value| value.checked_add(amount.0))?;
        }
        Effect::Opening(public_key) => store.push_account(Authority::new(public_key)),
        Effect::KeyRotation(_)
        | Effect::AccountChange
        | Effect::Reserve(..)
        | Effect::Release(..)
        | Effect::HoldCreation
        | Effect::HoldRemoval => return None,
    }
    Some(())
}

/// Points `account` to its record of `execution_height`, and returns what the body stores of that.
///
/// # Panics
/// If the account has sent a lock, and `account` lacks its authority.
#[inline]
pub fn apply_record<Ranges: RangeList>(
    account: AccountMut<Ranges>,
    execution_height: Height,
    has_lock: bool,
) -> StoredRecord {
    let mut previous_lock_height = Height(0);
    if has_lock {
        let authority = account.authority.expect("the sender of a lock has its authority");
        previous_lock_height = std::mem::replace(&mut authority.last_lock_height, execution_height);
    }
    StoredRecord {
        previous_record_height: std::mem::replace(account.last_record_height, execution_height),
        previous_lock_height,
        balances: account.balances.clone(),
    }
}
