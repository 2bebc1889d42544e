//! The check that available amounts, held amounts and credits in flight add up to each currency's supply.

use basalt_chain::ChainHead;
use basalt_runtime::{InboxEntry, ShardState};
use basalt_types::{AccountId, Amount, ChainSpec, Credit, CurrencyId, MAX_CURRENCY_COUNT};

use crate::{AuditError, CurrencySupply, Result};

/// A sum for each currency id that a chain can have.
type CurrencySums = [u128; MAX_CURRENCY_COUNT];

/// The sums of the leaves of one shard.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ShardSums {
    balances: CurrencySums,
    held: CurrencySums,
}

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

/// Iterates over the held amounts above zero of `state`.
pub(crate) fn iter_held_amounts(
    spec: &ChainSpec,
    state: &ShardState,
) -> impl Iterator<Item = (AccountId, (CurrencyId, Amount))> {
    state.iter_accounts().zip(0..).flat_map(move |(account, index)| {
        let values =
            account.authority.extension().map_or(&[][..], |extension| extension.held.values());
        values.iter().zip(0..).filter(|(value, _)| **value > 0).map(move |(&value, currency)| {
            let id = AccountId::from_leaf_index(state.shard(), index, spec.shard_count());
            (id, (CurrencyId(currency), Amount(value)))
        })
    })
}

pub(crate) fn sum_balances(head: &ChainHead, state: &ShardState) -> ShardSums {
    ShardSums {
        balances: sum_amounts(iter_balances(head, state).map(|(_, balance)| balance)),
        held: sum_amounts(iter_held_amounts(head.spec(), state).map(|(_, held)| held)),
    }
}

/// Checks the supply at `head`, given the sums of all shards' leaves and all unapplied credits. Those
/// that a block has counted are part of the balances, and the others are in flight.
pub(crate) fn check_supply<'a>(
    head: &ChainHead,
    shard_sums: &[ShardSums],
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
            let balances =
                counted[index] + shard_sums.iter().map(|sums| sums.balances[index]).sum::<u128>();
            let held: u128 = shard_sums.iter().map(|sums| sums.held[index]).sum();
            let (code, actual, expected) =
                (currency.code.clone(), balances + held + in_flight[index], currency.supply.0);
            if actual != expected.into() {
                return Err(AuditError::Supply { code, height: head.height(), actual, expected });
            }
            let [balances, held, in_flight] =
                [balances, held, in_flight[index]].map(|sum| Amount(sum as u64));
            Ok(CurrencySupply { code, balances, held, in_flight })
        });
    currencies.collect()
}
