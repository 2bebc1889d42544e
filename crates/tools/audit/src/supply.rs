//! The check that balances and credits in flight add up to each currency's supply.

use basalt_chain::ChainHead;
use basalt_runtime::ShardState;
use basalt_types::{Amount, Credit, CurrencyId, MAX_CURRENCY_COUNT};

use crate::{AuditError, CurrencySupply, Result};

/// A sum for each currency id that a genesis can define.
pub(crate) type CurrencySums = [u128; MAX_CURRENCY_COUNT];

fn sum_amounts(amounts: impl Iterator<Item = (CurrencyId, Amount)>) -> CurrencySums {
    let mut sums = [0; MAX_CURRENCY_COUNT];
    for (currency, amount) in amounts {
        if let Some(sum) = sums.get_mut(currency.as_index()) {
            *sum += u128::from(amount.0);
        }
    }
    sums
}

pub(crate) fn sum_balances(state: &ShardState) -> CurrencySums {
    sum_amounts(state.iter_accounts().flat_map(|account| account.balances.iter()))
}

/// Checks the supply at `head`, given the sums of all shards and all credits in flight.
pub(crate) fn check_supply<'a>(
    head: &ChainHead,
    shard_sums: &[CurrencySums],
    in_flight: impl Iterator<Item = &'a Credit>,
) -> Result<Vec<CurrencySupply>> {
    let in_flight = sum_amounts(in_flight.map(|credit| (credit.currency, credit.amount)));
    let currencies =
        head.spec().genesis().currencies.iter().enumerate().map(|(index, currency)| {
            let balances: u128 = shard_sums.iter().map(|sums| sums[index]).sum();
            let (code, actual, expected) =
                (currency.code.clone(), balances + in_flight[index], currency.supply.0);
            if actual != expected.into() {
                return Err(AuditError::Supply { code, height: head.height(), actual, expected });
            }
            let [balances, in_flight] = [balances, in_flight[index]].map(|sum| Amount(sum as u64));
            Ok(CurrencySupply { code, balances, in_flight })
        });
    currencies.collect()
}
