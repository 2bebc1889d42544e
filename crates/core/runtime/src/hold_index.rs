//! The accounts of a shard that have open holds, ordered by expiry. It follows from the accounts.

use std::collections::BTreeSet;

use basalt_types::OpenHold;

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct HoldIndex {
    /// The earliest `expires_at_ms` of each account, with its leaf index.
    expiries: BTreeSet<(u64, u32)>,
    hold_count: u32,
}

fn find_first_expiry_ms(holds: &[OpenHold]) -> Option<u64> {
    holds.iter().map(|hold| hold.terms.expires_at_ms).min()
}

impl HoldIndex {
    pub fn hold_count(&self) -> u32 {
        self.hold_count
    }

    /// Records that the open holds of leaf `index` have changed from `before` to `after`.
    #[inline]
    pub fn update_leaf(&mut self, index: u32, before: &[OpenHold], after: &[OpenHold]) {
        if let Some(expires_at_ms) = find_first_expiry_ms(before) {
            self.expiries.remove(&(expires_at_ms, index));
        }
        if let Some(expires_at_ms) = find_first_expiry_ms(after) {
            self.expiries.insert((expires_at_ms, index));
        }
        self.hold_count = self.hold_count + after.len() as u32 - before.len() as u32;
    }

    /// Iterates over the leaves with a hold that has expired before `timestamp_ms`, the earliest first.
    pub fn iter_expired_leaves(&self, timestamp_ms: u64) -> impl Iterator<Item = u32> {
        self.expiries.range(..(timestamp_ms, 0)).map(|&(_, index)| index)
    }
}
