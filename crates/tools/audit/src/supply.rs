//! The check that balances and credits in flight add up to each currency's supply.

use basalt_chain::ChainHead;
use basalt_runtime::{InboxEntry, ShardState};
use basalt_types::{AccountId, Amount, ChainSpec, Credit, CurrencyId, MAX_CURRENCY_COUNT};

use crate::{AuditError, CurrencySupply, Result};

/// A sum for each currency id that a chain can have.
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

/// Iterates over the leaves' balances above zero of `state`, which is a shard's state at `head`.
pub(crate) fn iter_balances(
    head: &ChainHead,
    state: &ShardState,
) -> impl Iterator<Item = (AccountId, (CurrencyId, Amount))> {
    let spec: &ChainSpec = head.spec();
    let currency_count = spec.count_currencies(head.height());
    state.iter_accounts().zip(0..).flat_map(move |(account, index)| {
        let id = AccountId::from_leaf_index(state.shard(), index, spec.shard_count());
        let balances = account.balances.iter_unmasked(spec, id, currency_count);
        balances.filter(|(_, amount)| amount.0 > 0).map(move |balance| (id, balance))
    })
}

pub(crate) fn sum_balances(head: &ChainHead, state: &ShardState) -> CurrencySums {
    sum_amounts(iter_balances(head, state).map(|(_, balance)| balance))
}

/// Checks the supply at `head`, given the sums of all shards' leaves and all unapplied credits. Those
/// that a block has counted are part of the balances, and the others are in flight.
pub(crate) fn check_supply<'a>(
    head: &ChainHead,
    shard_sums: &[CurrencySums],
    unapplied: impl Iterator<Item = (InboxEntry, &'a Credit)>,
) -> Result<Vec<CurrencySupply>> {
    let (counted, in_flight): (Vec<_>, Vec<_>) =
        unapplied.partition(|(entry, _)| entry.credit_height.is_some());
    let [counted, in_flight] = [counted, in_flight].map(|credits| {
        sum_amounts(credits.iter().map(|(_, credit)| (credit.currency, credit.amount)))
    });
    let currency_count = head.spec().count_currencies(head.height());
    let currencies =
        head.spec().iter_currencies().take(currency_count).enumerate().map(|(index, currency)| {
            let balances: u128 = shard_sums.iter().chain([&counted]).map(|sums| sums[index]).sum();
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
