//! The only code that changes an account. Each role supplies its own [`AccountStore`].

use basalt_types::{AccountId, Balances, ChainSpec, Height, Parameters, StoredRecord, Transaction};

use crate::{Authority, Effect, NonceError, Posting, RangeList};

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

/// Uses any nonce of `transaction` at `height`. An error changes nothing.
#[inline]
pub fn use_nonce<Ranges: RangeList>(
    authority: &mut Authority<Ranges>,
    transaction: &Transaction,
    height: Height,
    parameters: &Parameters,
) -> Result<(), NonceError> {
    let Some(nonce) = transaction.replay_key.get_nonce() else { return Ok(()) };
    authority.nonces.insert(nonce, height, parameters.max_expiry_blocks)
}

/// Applies `posting` to `store`. Returns `None`, and changes nothing, if its account or currency
/// is unknown or the balance would leave the range of a `u64`.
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
        Effect::KeyRotation(public_key) => {
            store.find_account_mut(account)?.authority?.public_key = public_key;
        }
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
