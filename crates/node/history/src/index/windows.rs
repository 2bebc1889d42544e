//! Windows of heights, which bound the part of the index that a listing reads.
//!
//! A page of an account lies within one window. Its balances follow from the account's net changes
//! in the later windows, which are cached, also for a request that has timed out.

use std::num::{NonZeroU64, NonZeroUsize};
use std::{collections::BTreeMap, ops::RangeInclusive};

use basalt_types::{CurrencyId, Height};
use lru::LruCache;
use parking_lot::Mutex;

use super::ShardIndex;

/// The heights of one window, or about 4,096 segments. If all nodes use this value, the pages that
/// clients compare end at the same heights.
pub const INDEX_WINDOW_HEIGHTS: NonZeroU64 = NonZeroU64::new(1 << 20).unwrap();
const CACHED_WINDOW_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// The sum of an account's balance changes for each currency. It can wrap.
type NetChanges = BTreeMap<CurrencyId, i64>;

pub(super) struct Windows {
    height_count: NonZeroU64,
    /// By the account's leaf index and the window's first height.
    net_changes: Mutex<LruCache<(u64, Height), NetChanges>>,
}

impl Windows {
    pub fn new(height_count: NonZeroU64) -> Self {
        Self { height_count, net_changes: Mutex::new(LruCache::new(CACHED_WINDOW_COUNT)) }
    }

    pub fn clear_cache(&self) {
        self.net_changes.lock().clear();
    }
}

fn add_change(changes: &mut NetChanges, currency: CurrencyId, change: i64) {
    let sum = changes.entry(currency).or_default();
    *sum = sum.wrapping_add(change);
}

impl ShardIndex {
    /// Returns the window that contains `height`.
    pub fn get_window(&self, height: Height) -> RangeInclusive<Height> {
        let first_height = height.saturating_sub(height.0 % self.windows.height_count);
        first_height..=first_height.saturating_add(self.windows.height_count.get() - 1)
    }

    /// Returns the net changes of the account at `leaf_index` in `heights`, or `None` unless the
    /// index covers them. May read files.
    pub fn sum_activity(
        &self,
        leaf_index: u64,
        heights: RangeInclusive<Height>,
    ) -> Option<NetChanges> {
        let (mut first_height, last_height) = heights.into_inner();
        let (mut totals, cache) = (NetChanges::new(), &self.windows.net_changes);
        while first_height <= last_height {
            let window = self.get_window(first_height);
            let part = first_height..=last_height.min(*window.end());
            let key = (part == window).then_some((leaf_index, first_height));
            let cached = key.and_then(|key| cache.lock().get(&key).cloned());
            let changes = cached.or_else(|| self.read_net_changes(leaf_index, part.clone()))?;
            for (&currency, &change) in &changes {
                add_change(&mut totals, currency, change);
            }
            if let Some(key) = key {
                cache.lock().put(key, changes);
            }
            first_height = part.end().next();
        }
        Some(totals)
    }

    fn read_net_changes(
        &self,
        leaf_index: u64,
        heights: RangeInclusive<Height>,
    ) -> Option<NetChanges> {
        let mut changes = NetChanges::new();
        let is_covered = self.visit_activity(leaf_index, heights, |records| {
            records
                .iter()
                .for_each(|record| add_change(&mut changes, record.currency, record.change));
            true
        });
        is_covered.then_some(changes)
    }
}
