//! Whether a validator that has returned from an outage still lacks connections.
//!
//! It acknowledges blocks as soon as it reaches their proposers, but a producer, relay or aggregator
//! needs nearly every validator. Until it has those connections, it declines its duties.
//! See `journal/dials.md`.

use std::time::Duration;

use basalt_types::ValidatorId;

use crate::context::Context;

/// The share of stake that may be disconnected. Spare seats and standby relays cover it.
const MAX_DISCONNECTED_PERCENT: u64 = 3;
/// Bounds the time for which validators that refuse connections can keep this one from its duties.
const MAX_RECONNECTION_TIME: Duration = Duration::from_secs(120);

impl Context {
    /// Returns whether too many signers of the head's acknowledgements are disconnected.
    /// `caught_up_at` is when the node returned from its latest outage.
    pub fn is_reconnecting(&self, caught_up_at: Option<Duration>) -> bool {
        let is_recent = |&time: &Duration| !self.timers.has_passed(time + MAX_RECONNECTION_TIME);
        caught_up_at.filter(is_recent).is_some_and(|_| {
            let Some(recent) = self.chain.recent_blocks.back() else { return false };
            let Some(record) = &recent.finalized.block.body.acknowledgements else { return false };
            let has_signed = |id: &ValidatorId| record.aggregate.signers.contains(id.as_index());
            let validators = recent.duties.validators();
            let stake = validators
                .sum_stake(self.disconnected_validators.iter().copied().filter(has_signed));
            u128::from(stake) * 100
                > u128::from(validators.total_stake()) * u128::from(MAX_DISCONNECTED_PERCENT)
        })
    }
}
