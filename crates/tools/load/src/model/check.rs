//! The comparison of closing balances with the model, and the result of all checks.

use std::{collections::BTreeMap, fmt};

use basalt_types::{Amount, Height};
use serde::{Deserialize, Serialize};

use super::BalanceKey;

/// Further mismatches are only counted.
const MAX_LISTED_MISMATCHES: usize = 20;

/// A balance as a node reported it. The derived order is that of the heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Balance {
    pub height: Height,
    /// Includes `held`.
    pub amount: Amount,
    #[serde(skip)]
    pub held: Amount,
}

/// The observed and the expected change of one balance during a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalanceChange {
    pub key: BalanceKey,
    pub opening: Balance,
    pub closing: Balance,
    /// Lower bound of the expected change. It equals `max` unless a transfer is unfinished.
    pub min: i128,
    pub max: i128,
    /// Number of partitions whose transfers `min` and `max` include.
    pub partitions: u32,
}

/// Adds the changes that other partitions expect. The earliest opening precedes the transfers of
/// all partitions, and the latest closing follows them.
pub fn merge_changes(changes: &mut Vec<BalanceChange>, others: Vec<BalanceChange>) {
    let mut merged: BTreeMap<BalanceKey, BalanceChange> = BTreeMap::new();
    for change in changes.drain(..).chain(others) {
        let add_change = |total: &mut BalanceChange| {
            total.opening = total.opening.min(change.opening);
            total.closing = total.closing.max(change.closing);
            total.min += change.min;
            total.max += change.max;
            total.partitions += change.partitions;
        };
        merged.entry(change.key).and_modify(add_change).or_insert(change);
    }
    changes.extend(merged.into_values());
}

/// What was checked, and which answers contradict the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckResult {
    /// Number of balances selected for the check.
    pub selected_balances: usize,
    /// Whether the selection omits a balance that the schedule touches.
    pub is_sample: bool,
    /// Closing balances compared with one expected value.
    pub exact_balances: usize,
    /// Closing balances compared with a range, because a transfer is unfinished.
    pub bounded_balances: usize,
    /// Debits and declines compared with their sender's balance.
    pub replayed_outcomes: u64,
    pub mismatch_count: u64,
    pub mismatches: Vec<String>,
}

impl CheckResult {
    pub fn record_mismatch(&mut self, description: String) {
        self.mismatch_count += 1;
        if self.mismatches.len() < MAX_LISTED_MISMATCHES {
            self.mismatches.push(description);
        }
    }

    /// Compares each closing balance with its expected range. Skips a change that lacks a partition.
    pub fn compare_balances(&mut self, changes: &[BalanceChange], partition_count: u32) {
        for change in changes.iter().filter(|change| change.partitions == partition_count) {
            let BalanceChange { key: (account, currency), opening, closing, .. } = change;
            let [min, max] = [change.min, change.max].map(|sum| i128::from(opening.amount.0) + sum);
            self.exact_balances += usize::from(min == max);
            self.bounded_balances += usize::from(min != max);
            if !(min..=max).contains(&closing.amount.0.into()) {
                self.record_mismatch(format!(
                    "{account} has {} of currency {currency} at height {}, expected {min} to {max}",
                    closing.amount, closing.height
                ));
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.selected_balances = self.selected_balances.max(other.selected_balances);
        self.is_sample |= other.is_sample;
        self.exact_balances += other.exact_balances;
        self.bounded_balances += other.bounded_balances;
        self.replayed_outcomes += other.replayed_outcomes;
        self.mismatch_count += other.mismatch_count;
        self.mismatches.extend(other.mismatches);
        self.mismatches.truncate(MAX_LISTED_MISMATCHES);
    }
}

impl fmt::Display for CheckResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} mismatches; {} outcomes replayed; of {} {} balances, {} compared exactly and {} \
             with a range",
            self.mismatch_count,
            self.replayed_outcomes,
            self.selected_balances,
            if self.is_sample { "sampled" } else { "touched" },
            self.exact_balances,
            self.bounded_balances,
        )
    }
}
