//! Selection of the balances that the model tracks.

use std::collections::BTreeSet;

use super::BalanceKey;
use crate::schedule::Schedule;

/// Returns at most `max_count` balances, and whether the schedule touches further ones.
///
/// A sample holds all parties of evenly spaced transfers, so it includes the hottest accounts.
/// Every partition selects the same balances.
pub fn select_balances(schedule: &Schedule, max_count: usize) -> (BTreeSet<BalanceKey>, bool) {
    let collect_keys = |stride: usize| {
        let mut keys = BTreeSet::new();
        for transfer in schedule.iter().step_by(stride) {
            let legs = transfer.iter_legs();
            keys.extend(
                legs.flat_map(|leg| [leg.from, leg.to].map(|account| (account, leg.currency))),
            );
            if keys.len() > max_count {
                return None;
            }
        }
        Some(keys)
    };
    match collect_keys(1) {
        Some(keys) => (keys, false),
        None => {
            // The stride leaves slack for a schedule that is longer than its estimate.
            let stride = (5 * schedule.estimate_transfer_count()).div_ceil(2 * max_count.max(1));
            let mut strides = [stride, 2 * stride].into_iter();
            (strides.find_map(collect_keys).unwrap_or_default(), true)
        }
    }
}
