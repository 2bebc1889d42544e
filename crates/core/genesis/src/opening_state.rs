//! The accounts of a genesis: the users, then one treasury per currency, then one registrar
//! account per shard, then any controller accounts.

use basalt_runtime::{Account, ShardState};
use basalt_types::{
    AccountId, Amount, Controllers, Currency, CurrencyId, MAX_ACCOUNTS_PER_SHARD,
    MAX_CURRENCY_COUNT, MAX_SHARD_COUNT, PublicKey, ShardId,
};

use crate::{PlanError, error::check_count};

/// A currency before its treasury account is numbered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CurrencyPlan {
    /// The currency. Its `treasury` is ignored.
    pub currency: Currency,
    /// The key of the account that holds the unissued supply.
    pub treasury_key: PublicKey,
}

/// The user accounts of a genesis, numbered from 0.
pub trait UserAccounts: Send + Sync {
    /// Returns the number of accounts.
    fn count_accounts(&self) -> u64;

    /// Returns the sum of all balances in `currency`.
    fn sum_balances(&self, currency: CurrencyId) -> u128;

    /// Returns the accounts with `ids`, in the same order.
    fn create_accounts(&self, ids: &[AccountId]) -> Vec<Account>;
}

/// Builds the state of any shard on demand, so that no caller needs all of them in memory.
pub struct OpeningState {
    users: Box<dyn UserAccounts>,
    /// The treasury, registrar and controller accounts, in account order.
    system_accounts: Vec<Account>,
    pub(crate) currencies: Vec<Currency>,
    pub(crate) shard_count: u16,
}

impl OpeningState {
    /// Numbers the treasury and registrar accounts, and gives each treasury its unissued supply.
    pub fn new(
        users: Box<dyn UserAccounts>,
        currency_plans: Vec<CurrencyPlan>,
        registrar_key: PublicKey,
        shard_count: u16,
    ) -> Result<Self, PlanError> {
        check_count("shard count", shard_count.into(), 2, MAX_SHARD_COUNT as u64)?;
        let (user_count, currency_count) = (users.count_accounts(), currency_plans.len() as u64);
        check_count("currency count", currency_count, 1, MAX_CURRENCY_COUNT as u64)?;
        let capacity = u64::from(shard_count) * u64::from(MAX_ACCOUNTS_PER_SHARD - 1);
        check_count("account count", user_count, 0, capacity - currency_count)?;
        let mut keys = currency_plans.iter().map(|plan| plan.treasury_key).chain([registrar_key]);
        if let Some(key) = keys.find(|key| !key.is_usable()) {
            return Err(PlanError::UnusableKey { key });
        }

        let (mut currencies, mut system_accounts) = (Vec::new(), Vec::new());
        for (CurrencyPlan { currency, treasury_key }, index) in currency_plans.into_iter().zip(0..)
        {
            let (issued, supply) = (users.sum_balances(CurrencyId(index)), currency.supply);
            if issued > supply.0.into() {
                return Err(PlanError::SupplyExceeded { code: currency.code, issued, supply });
            }
            let unissued = Amount(supply.0.strict_sub(issued as u64));
            system_accounts.push(Account::new(treasury_key, [(CurrencyId(index), unissued)]));
            currencies
                .push(Currency { treasury: AccountId(user_count + u64::from(index)), ..currency });
        }
        system_accounts.extend((0..shard_count).map(|_| Account::new(registrar_key, [])));
        Ok(Self { users, system_accounts, currencies, shard_count })
    }

    /// Appends an account with `public_key` to each shard, and returns them as controllers.
    pub fn add_controllers(&mut self, public_key: PublicKey) -> Controllers {
        let first = self.users.count_accounts() + self.system_accounts.len() as u64;
        self.system_accounts.extend((0..self.shard_count).map(|_| Account::new(public_key, [])));
        self.build_controllers(AccountId(first))
    }

    /// Returns the controllers with consecutive numbers from `first`.
    pub(crate) fn build_controllers(&self, first: AccountId) -> Controllers {
        Controllers::new((first.0..).take(self.shard_count.into()).map(AccountId), self.shard_count)
    }

    /// Builds the state of `shard` at height 0.
    pub fn build_shard(&self, shard: ShardId) -> ShardState {
        let user_count = self.users.count_accounts();
        let (user_ids, system_ids): (Vec<_>, Vec<_>) = (0..self.count_shard_accounts(shard))
            .map(|leaf_index| AccountId::from_leaf_index(shard, leaf_index, self.shard_count))
            .partition(|id| id.0 < user_count);
        let system_accounts =
            system_ids.iter().map(|id| self.system_accounts[(id.0 - user_count) as usize].clone());
        let accounts = self.users.create_accounts(&user_ids).into_iter().chain(system_accounts);
        ShardState::from_accounts(shard, accounts)
    }

    pub(crate) fn count_shard_accounts(&self, shard: ShardId) -> u32 {
        let account_count = self.users.count_accounts() + self.system_accounts.len() as u64;
        (account_count - u64::from(shard.0)).div_ceil(self.shard_count.into()) as u32
    }

    pub(crate) fn get_first_registrar_account(&self) -> AccountId {
        AccountId(self.users.count_accounts() + self.currencies.len() as u64)
    }
}
