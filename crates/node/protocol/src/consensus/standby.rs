//! The smallest validators vote only on blocks that need them.
//!
//! Where stakes are uneven, a sixteenth of stake is a large share of the validators. Their votes
//! rarely complete a quorum, but queue ahead of others at the collectors, and each costs the
//! verification of the block. Abstaining is always safe, and a commit implies a valid block.

use std::time::Duration;

use basalt_kernel::Timers;

use crate::context::height_context::HeightContext;

/// The validators on standby hold at most the total stake divided by this.
const STANDBY_STAKE_DIVISOR: u64 = 16;
/// Nobody is on standby after a block whose timely acknowledgements lack a larger part of stake.
const MISSING_STAKE_DIVISOR: u64 = 32;
/// Time without the next certificate after which a validator on standby votes.
const STANDBY_TIMEOUT_MS: u32 = 200;

/// Exists while this validator abstains from round 0.
pub(super) struct Standby {
    /// When the proposal or its prevotes last arrived.
    progress_at: Option<Duration>,
}

impl Standby {
    /// Returns `None` if this node votes from the start of the current height.
    pub fn new(chain: &HeightContext) -> Option<Self> {
        let (own_id, validators) = (chain.validator_id()?, chain.head.validators());
        let parent = &chain.recent_blocks.back()?.finalized.block;
        let timely_stake = parent.body.acknowledgements.as_ref()?.sum_timely_stake(validators);
        let get_stake = |id| validators.get_validator(id).stake;
        let smaller = validators.iter_validators().filter(|&id| get_stake(id) <= get_stake(own_id));
        let total_stake = validators.total_stake();
        let is_standby = validators.sum_stake(smaller) <= total_stake / STANDBY_STAKE_DIVISOR
            && total_stake.saturating_sub(timely_stake) <= total_stake / MISSING_STAKE_DIVISOR;
        is_standby.then_some(Self { progress_at: None })
    }

    pub fn record_progress(&mut self, timers: &Timers) {
        self.progress_at = Some(timers.now());
    }

    /// Returns whether the other validators' votes are overdue.
    pub fn poll_timeout(&self, timers: &mut Timers) -> bool {
        self.progress_at.is_some_and(|time| timers.poll_delay(time, STANDBY_TIMEOUT_MS).is_ready())
    }
}
