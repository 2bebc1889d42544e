//! The life of a change: its inclusion, the wait for seed reveals, and the start of its epoch.
//!
//! New stakes and keys activate only after validators with over a third of stake have revealed a
//! seed since the change. One of them is honest, so nobody could choose the change knowing the seeds
//! of its epoch. That epoch starts [`ACTIVATION_DELAY_BLOCKS`] later, so that the last revealer
//! cannot choose between two stake tables for a seed that it knows.
//!
//! Every signature in a block is by the set of that block, including the acknowledgements of its
//! parent. A late chunk never crosses into an epoch. Each epoch derives its committee sizes from
//! its own stakes, for the fault threshold of the genesis.

use std::{collections::BTreeSet, sync::Arc};

use basalt_types::{
    ChainSpec, Change, ChangeError, Edit, EpochConfig, Height, ValidatorId, ValidatorSet,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::step_limits::sum_retired_stake;

/// Number of blocks from the end of the reveal wait to the first height of the epoch.
pub const ACTIVATION_DELAY_BLOCKS: u64 = 32;
/// The `first_height` of a pending configuration during the reveal wait.
const UNSCHEDULED_HEIGHT: Height = Height(u64::MAX);

/// A change that a block has included, and the configuration that it yields.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcceptedChange {
    /// The change.
    pub change: Arc<Change>,
    /// The validators of its epoch.
    pub config: Arc<EpochConfig>,
    /// The validators that have revealed a seed during the wait.
    pub revealers: BTreeSet<ValidatorId>,
}

impl AcceptedChange {
    /// Returns the first height of the epoch, or `None` during the reveal wait.
    pub fn find_first_height(&self) -> Option<Height> {
        Some(self.config.first_height).filter(|&height| height != UNSCHEDULED_HEIGHT)
    }

    fn record_reveal(
        &mut self,
        signers: &ValidatorSet,
        height: Height,
        revealer: Option<ValidatorId>,
    ) {
        self.revealers.extend(revealer);
        // No validator without stake, currency or controller can influence a seed or hold a seat.
        let needs_reveals = !(self.change.edits.iter()).all(|edit| {
            matches!(
                edit,
                Edit::AddValidator { .. } | Edit::AddCurrency { .. } | Edit::SetControllers { .. }
            )
        });
        if !needs_reveals
            || signers.sum_stake(self.revealers.iter().copied()) > signers.total_stake() / 3
        {
            Arc::make_mut(&mut self.config).first_height =
                height.saturating_add(ACTIVATION_DELAY_BLOCKS);
            self.revealers.clear();
        }
    }
}

/// The validators of the next height and the pending change. It is empty until a first change.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochState {
    /// The change that started the epoch of the next height.
    pub(crate) active: Option<AcceptedChange>,
    pending: Option<AcceptedChange>,
    /// The first height of each epoch in which validators lost stake, with that stake.
    pub(crate) retired_stakes: Vec<(Height, u64)>,
}

impl EpochState {
    /// Returns the validators of the next height.
    pub fn get_config<'a>(&'a self, spec: &'a ChainSpec) -> &'a Arc<EpochConfig> {
        self.active.as_ref().map_or(spec.genesis_validators().config(), |active| &active.config)
    }

    /// The change that is included and not yet active.
    pub fn pending(&self) -> Option<&AcceptedChange> {
        self.pending.as_ref()
    }

    /// Returns the validators that the pending change yields, or else those of the next height.
    pub fn get_upcoming_config<'a>(&'a self, spec: &'a ChainSpec) -> &'a Arc<EpochConfig> {
        self.pending.as_ref().map_or(self.get_config(spec), |pending| &pending.config)
    }

    /// Returns the validators of `height`, which must be one of the next
    /// [`ACTIVATION_DELAY_BLOCKS`] heights.
    pub fn get_config_at<'a>(
        &'a self,
        spec: &'a ChainSpec,
        height: Height,
    ) -> &'a Arc<EpochConfig> {
        let upcoming = self.get_upcoming_config(spec);
        if upcoming.first_height <= height { upcoming } else { self.get_config(spec) }
    }

    /// Returns the change whose epoch starts right after the block at `height`.
    pub(crate) fn find_starting_change(&self, height: Height) -> Option<&Change> {
        let active = self.active.as_ref()?;
        (active.config.first_height == height.next()).then_some(&active.change)
    }

    /// Returns the configuration that `change` yields if the block at `height` includes it.
    pub(crate) fn build_config(
        &self,
        spec: &ChainSpec,
        height: Height,
        change: &Change,
    ) -> Result<EpochConfig, ChangeError> {
        if let Some(pending) = &self.pending {
            return Err(ChangeError::Pending { epoch: pending.change.epoch });
        }
        if change.expiry_height < height {
            return Err(ChangeError::Expired { expiry_height: change.expiry_height, height });
        }
        self.get_config(spec).apply_change(change, UNSCHEDULED_HEIGHT)
    }

    /// Returns the state after the block at `height`, which `signers` finalize. `included` is its
    /// validated change, and `revealer` its proposer if it has a seed reveal.
    pub(crate) fn apply_block(
        &self,
        signers: &ValidatorSet,
        height: Height,
        included: Option<(&Change, EpochConfig)>,
        mut revealer: Option<ValidatorId>,
    ) -> Self {
        let mut next = self.clone();
        if let Some((change, config)) = included {
            let (change, config) = (Arc::new(change.clone()), Arc::new(config));
            next.pending = Some(AcceptedChange { change, config, revealers: BTreeSet::new() });
            // The proposer knew this reveal when it included the change.
            revealer = None;
        }
        if let Some(pending) = next.pending.as_mut().filter(|one| one.find_first_height().is_none())
        {
            pending.record_reveal(signers, height, revealer);
        }
        if let Some(started) = next.pending.take_if(|one| one.config.first_height == height.next())
        {
            let stake = sum_retired_stake(signers.config(), &started.config);
            next.retired_stakes.extend((stake > 0).then_some((height.next(), stake)));
            next.active = Some(started);
        }
        next
    }
}
