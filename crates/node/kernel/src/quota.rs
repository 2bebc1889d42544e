//! Limits the work and traffic that peers' requests can cause.

use std::{collections::BTreeMap, time::Duration};

use basalt_types::PeerId;

use crate::Timers;

/// Once a peer has been charged this much within one block interval, its requests are dropped.
const MAX_SERVED_BYTES_PER_INTERVAL: usize = 32 << 20;
/// Charged for each requested item, because even a small answer may need a whole chunk read.
const ITEM_COST_BYTES: usize = 32 << 10;
/// Once the answers of one interval have this size, each peer gets only its share of it by stake.
const SHARED_ANSWER_BYTES: u64 = 64 << 20;
const INTERVAL_MS: u32 = 1000;

/// The bytes charged to each peer in the current interval.
#[derive(Default)]
pub struct Quotas {
    interval_end: Duration,
    charged_bytes: BTreeMap<PeerId, usize>,
    /// The size of the answers to each peer, and their sum.
    answer_bytes: BTreeMap<PeerId, u64>,
    total_answer_bytes: u64,
}

impl Quotas {
    /// Returns the new total of `peer`.
    fn charge_bytes(&mut self, peer: PeerId, byte_count: usize) -> usize {
        let total = self.charged_bytes.entry(peer).or_default();
        *total = total.saturating_add(byte_count);
        *total
    }

    /// Returns whether a request of `peer` for `item_count` items may be served, and charges for it.
    pub fn admit_request(&mut self, timers: &Timers, peer: PeerId, item_count: usize) -> bool {
        if timers.has_passed(self.interval_end) {
            *self = Self { interval_end: timers.compute_deadline(INTERVAL_MS), ..Self::default() };
        }
        self.charge_bytes(peer, item_count.max(1) * ITEM_COST_BYTES)
            <= MAX_SERVED_BYTES_PER_INTERVAL
    }

    /// Returns whether `peer` gets an answer, and charges the size that `count_bytes` returns. A busy
    /// node gives `peer` its capacity divided by `share_divisor`.
    pub fn admit_answer(
        &mut self,
        peer: PeerId,
        share_divisor: u64,
        count_bytes: impl FnOnce() -> usize,
    ) -> bool {
        let answer_bytes = self.answer_bytes.entry(peer).or_default();
        if self.total_answer_bytes > SHARED_ANSWER_BYTES
            && *answer_bytes > SHARED_ANSWER_BYTES / share_divisor
        {
            return false;
        }
        let byte_count = count_bytes();
        *answer_bytes += byte_count as u64;
        self.total_answer_bytes += byte_count as u64;
        self.charge_bytes(peer, byte_count);
        true
    }
}
