//! Limits the work and traffic that peers' requests can cause.

use std::{collections::BTreeMap, time::Duration};

use basalt_types::{PeerId, encoding::count_encoded_bytes};

use crate::context::timers::Timers;
use crate::{Message, context::Context};

/// Once a peer has been charged this much within one block interval, its requests are dropped.
const MAX_SERVED_BYTES_PER_INTERVAL: usize = 32 << 20;
/// Charged for each requested item, because even a small answer may need a whole chunk read.
const ITEM_COST_BYTES: usize = 32 << 10;
/// Once the answers of one interval have this size, each peer gets only its share of it by stake.
const SHARED_ANSWER_BYTES: u64 = 64 << 20;
const INTERVAL_MS: u32 = 1000;

/// The bytes charged to each peer in the current interval.
#[derive(Default)]
pub(crate) struct Quotas {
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
}

impl Context {
    /// Returns the total stake divided by that of `peer`. An observer counts as a mean validator.
    pub fn get_share_divisor(&self, peer: PeerId) -> u64 {
        let validators = self.chain.head.validators();
        let stake = validators.find_validator(peer).map(|id| validators.get_validator(id).stake);
        let divisor = stake.and_then(|stake| validators.total_stake().checked_div(stake));
        divisor.unwrap_or(validators.validator_count() as u64)
    }

    /// Sends `answer` and charges its size to `peer`, unless `peer` has used its share of a busy node.
    pub fn send_answer(&mut self, peer: PeerId, answer: Message) {
        let share_bytes = SHARED_ANSWER_BYTES / self.get_share_divisor(peer);
        let quotas = &mut self.peers.quotas;
        let answer_bytes = quotas.answer_bytes.entry(peer).or_default();
        if quotas.total_answer_bytes > SHARED_ANSWER_BYTES && *answer_bytes > share_bytes {
            return;
        }
        let byte_count = count_encoded_bytes(&answer);
        *answer_bytes += byte_count as u64;
        quotas.total_answer_bytes += byte_count as u64;
        quotas.charge_bytes(peer, byte_count);
        self.send([peer], answer);
    }
}
