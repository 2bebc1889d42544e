//! Limits the work and traffic that one peer's requests can cause.

use std::{collections::BTreeMap, time::Duration};

use basalt_types::{PeerId, encoding::count_encoded_bytes};

use crate::context::timers::Timers;
use crate::{Message, context::Context};

/// Once a peer has been charged this much within one block interval, its requests are dropped.
const MAX_SERVED_BYTES_PER_INTERVAL: usize = 32 << 20;
/// Charged for each requested item, because even a small answer may need a whole chunk read.
const ITEM_COST_BYTES: usize = 32 << 10;
const INTERVAL_MS: u32 = 1000;

/// The bytes charged to each peer in the current interval.
#[derive(Default)]
pub(crate) struct Quotas {
    interval_end: Duration,
    charged_bytes: BTreeMap<PeerId, usize>,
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
            self.interval_end = timers.compute_deadline(INTERVAL_MS);
            self.charged_bytes.clear();
        }
        self.charge_bytes(peer, item_count.max(1) * ITEM_COST_BYTES)
            <= MAX_SERVED_BYTES_PER_INTERVAL
    }
}

impl Context {
    /// Sends `answer` and charges its size to `peer`.
    pub fn send_answer(&mut self, peer: PeerId, answer: Message) {
        self.peers.quotas.charge_bytes(peer, count_encoded_bytes(&answer));
        self.send([peer], answer);
    }
}
