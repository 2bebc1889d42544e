//! Test networks, whose keys, stakes and placement follow from a seed.

use basalt_files::TestAccounts;
use basalt_runtime::Account;
use basalt_types::{
    AccountId, Amount, Currency, CurrencyId, GENESIS_VERSION, MAX_VALIDATOR_COUNT, Parameters,
    ValidatorId,
};
use rayon::prelude::*;

use crate::{
    CommitteePolicy, CurrencyPlan, GenesisPlan, Host, OpeningState, PlanError, UserAccounts,
    ValidatorPlan, error::check_count, placement::assign_hosts, public_keys::derive_public_keys,
    stake::draw_stakes,
};

const CURRENCY_CODES: [&str; 3] = ["USD", "EUR", "MXN"];
const USD: CurrencyId = CurrencyId(0);
/// Opening balance of each treasury, in minor units.
const TREASURY_BALANCE: u128 = 1_000_000_000_000_000;
/// Number of public keys that share one field inversion.
const KEY_BATCH_LENGTH: usize = 512;

/// The size of a test network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TestNetwork {
    /// Determines every key and stake.
    pub seed: u64,
    /// Number of validators.
    pub validator_count: u16,
    /// Number of shards.
    pub shard_count: u16,
    /// Number of funded user accounts.
    pub account_count: u64,
    /// The machines that run the validators, in any order.
    pub hosts: Vec<Host>,
}

impl Default for TestNetwork {
    fn default() -> Self {
        let hosts = vec![Host { region: "local".into(), name: "127.0.0.1".into() }];
        Self { seed: 1, validator_count: 16, shard_count: 4, account_count: 10_000, hosts }
    }
}

impl TestNetwork {
    /// Returns the funded accounts, and through them every key.
    pub fn get_accounts(&self) -> TestAccounts {
        TestAccounts { seed: self.seed, account_count: self.account_count }
    }

    /// Derives the plan, with default parameters and committees. The registrars are also the controllers.
    pub fn derive_plan(&self) -> Result<GenesisPlan, PlanError> {
        check_count("validator count", self.validator_count.into(), 4, MAX_VALIDATOR_COUNT as u64)?;
        check_count("host count", self.hosts.len() as u64, 1, MAX_VALIDATOR_COUNT as u64)?;
        let opening_state = self.derive_opening_state()?;
        Ok(GenesisPlan {
            version: GENESIS_VERSION,
            name: format!("testnet-{}", self.seed),
            parameters: Parameters::default(),
            committee: CommitteePolicy::default(),
            controllers: Some(
                opening_state.build_controllers(opening_state.get_first_registrar_account()),
            ),
            opening_state,
            validators: self.derive_validators(),
        })
    }

    fn derive_validators(&self) -> Vec<ValidatorPlan> {
        let keys = self.get_accounts().get_keys();
        let stakes = draw_stakes(self.seed, self.validator_count);
        let hosts = assign_hosts(&stakes, &self.hosts);
        let derive_validator = |id: ValidatorId| {
            let consensus_key = keys.derive_consensus_seed(id).to_bls_secret_key();
            ValidatorPlan {
                consensus_key: consensus_key.get_public_key(),
                possession_proof: consensus_key.prove_possession(),
                network_key: keys.derive_network_seed(id).to_secret_key().get_public_key(),
                stake: stakes[id.as_index()],
                host: hosts[id.as_index()].clone(),
            }
        };
        (0..self.validator_count).into_par_iter().map(ValidatorId).map(derive_validator).collect()
    }

    fn derive_opening_state(&self) -> Result<OpeningState, PlanError> {
        let users = self.get_accounts();
        let keys = users.get_keys();
        let derive_currency = |(code, index): (&str, u8)| {
            // `OpeningState::new` and genesis validation reject saturated values.
            let treasury = AccountId(self.account_count.saturating_add(index.into()));
            let supply = users.sum_balances(CurrencyId(index)) + TREASURY_BALANCE;
            let supply = Amount(supply.try_into().unwrap_or(u64::MAX));
            CurrencyPlan {
                currency: Currency { code: code.into(), decimals: 2, supply, treasury },
                treasury_key: keys.derive_account_key(treasury).get_public_key(),
            }
        };
        let currencies = CURRENCY_CODES.into_iter().zip(0..).map(derive_currency).collect();
        let registrar_key = keys.derive_registrar_seed().to_secret_key().get_public_key();
        OpeningState::new(Box::new(users), currencies, registrar_key, self.shard_count)
    }
}

impl UserAccounts for TestAccounts {
    fn count_accounts(&self) -> u64 {
        self.account_count
    }

    fn sum_balances(&self, currency: CurrencyId) -> u128 {
        let funded_count = if currency == USD { self.account_count } else { 0 };
        u128::from(funded_count) * u128::from(Self::OPENING_BALANCE.0)
    }

    fn create_accounts(&self, ids: &[AccountId]) -> Vec<Account> {
        let keys = self.get_keys();
        ids.par_chunks(KEY_BATCH_LENGTH)
            .flat_map_iter(|ids| {
                derive_public_keys(ids.iter().map(|&id| keys.derive_account_seed(id)))
            })
            .map(|public_key| Account::new(public_key, [(USD, Self::OPENING_BALANCE)]))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::ChainSpec;

    use super::*;

    #[test]
    fn opens_users_then_treasuries_then_registrar_accounts() {
        let network = TestNetwork { account_count: 1030, ..TestNetwork::default() };
        let (genesis, states) = network.derive_plan().unwrap().build().unwrap();
        assert_eq!(genesis.verify_possession_proofs(), Ok(()));
        let (spec, keys) = (ChainSpec::new(genesis).unwrap(), network.get_accounts().get_keys());
        let find_account = |id| states[spec.get_shard(id).as_index()].get_account(&spec, id);

        for id in (0..1030).map(AccountId) {
            let public_key = keys.derive_account_key(id).get_public_key();
            assert_eq!(
                find_account(id),
                Some(&Account::new(public_key, [(USD, Amount(1_000_000_000))]))
            );
        }
        for (currency, index) in spec.genesis().currencies.iter().zip(0..) {
            assert_eq!(currency.treasury, AccountId(1030 + u64::from(index)));
            let accounts = states.iter().flat_map(|state| state.iter_accounts());
            let total: u64 = accounts.map(|account| account.get_balance(CurrencyId(index)).0).sum();
            assert_eq!(total, currency.supply.0);
        }
        let registrar =
            Account::new(keys.derive_registrar_seed().to_secret_key().get_public_key(), []);
        for shard in spec.iter_shards() {
            assert_eq!(find_account(spec.get_registrar_account(shard)), Some(&registrar));
        }
        assert_eq!(find_account(AccountId(1030 + 3 + 4)), None);
    }

    #[test]
    fn rejects_counts_outside_their_ranges() {
        let cases = [
            (TestNetwork { validator_count: 3, ..Default::default() }, "validator count is 3"),
            (TestNetwork { shard_count: 0, ..Default::default() }, "shard count is 0"),
            (TestNetwork { account_count: u64::MAX, ..Default::default() }, "account count is 18"),
            (TestNetwork { hosts: Vec::new(), ..Default::default() }, "host count is 0"),
        ];
        for (network, expected) in cases {
            let message = network.derive_plan().err().unwrap().to_string();
            assert!(message.starts_with(expected), "{message}");
        }
    }

    #[test]
    fn rejects_opening_balances_above_the_supply() {
        let users = TestAccounts { seed: 1, account_count: 2 };
        let key = users.get_keys().derive_account_key(AccountId(2)).get_public_key();
        let create_state = |supply| {
            let currency =
                Currency { code: "USD".into(), decimals: 2, supply, treasury: AccountId(0) };
            let currencies = vec![CurrencyPlan { currency, treasury_key: key }];
            OpeningState::new(Box::new(users), currencies, key, 2)
        };
        assert_eq!(create_state(Amount(2_000_000_000)).err(), None);
        let supply = Amount(1_999_999_999);
        let expected =
            PlanError::SupplyExceeded { code: "USD".into(), issued: 2_000_000_000, supply };
        assert_eq!(create_state(supply).err(), Some(expected));
    }
}
