//! The smallest and the slowest validators vote only on blocks that need them.
//!
//! Where stakes are uneven, a sixth of stake is half of the validators. Their votes
//! rarely complete a quorum, but queue ahead of others at the collectors, and each costs the
//! verification of the block. Abstaining is always safe, and a commit implies a valid block.
//!
//! Validators rank by stake, which counts half if the head records them as late. One is on standby if
//! those ranked above it have acknowledged with enough stake. A false record can only cause [`STANDBY_TIMEOUT_MS`].

use std::time::Duration;

use basalt_kernel::Timers;
use basalt_types::ValidatorId;

use crate::context::height_context::HeightContext;

/// The validators that vote at once lack at most the total stake divided by this.
const STANDBY_STAKE_DIVISOR: u64 = 6;
/// The timely ones among them exceed a quorum by the total stake divided by this.
const TIMELY_SPARE_DIVISOR: u64 = 24;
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
        let record = parent.body.acknowledgements.as_ref()?;
        let is_timely =
            |id: ValidatorId| record.is_timely(id.as_index()) && chain.head.duties().is_present(id);
        let get_rank =
            |id| (validators.get_validator(id).stake >> u32::from(!is_timely(id)), is_timely(id));
        let preferred = validators.iter_validators().filter(|&id| {
            record.aggregate.signers.contains(id.as_index()) && get_rank(id) > get_rank(own_id)
        });
        let total_stake = validators.total_stake();
        let is_standby = total_stake - validators.sum_stake(preferred.clone())
            <= total_stake / STANDBY_STAKE_DIVISOR
            && validators.sum_stake(preferred.filter(|&id| is_timely(id)))
                >= validators.quorum_stake() + total_stake / TIMELY_SPARE_DIVISOR;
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
