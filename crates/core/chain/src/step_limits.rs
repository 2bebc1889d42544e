//! The limits of one change. They protect liveness and recoverability: safety needs only that under
//! a third of the stake is faulty in every epoch.

use basalt_runtime::{WitnessLimitError, validate_added_currencies};
use basalt_types::{
    ChainSpec, Change, ChangeError, Edit, EpochConfig, Feature, GenesisError, GenesisValidator,
    Height, Placement, SignedChange, ValidatorId, compute_max_seat_count,
};

use crate::{ChainState, repair::RepairInput};

/// A validator is online if the chain holds its acknowledgement of one of this many latest blocks.
/// Its recorded presence would not do, because two faulty proposers in a row can make it absent.
pub const ONLINE_WINDOW_BLOCKS: u64 = 32;
/// One step moves at most one part in this many of the stake.
const STEP_DIVISOR: u64 = 10;
/// A new protocol version needs the approval of this many replicas of each shard that has as many.
pub const READY_REPLICA_COUNT: usize = 3;

/// Returns the stake that validators lose from `current` to `next`.
pub(crate) fn sum_retired_stake(current: &EpochConfig, next: &EpochConfig) -> u64 {
    current
        .iter_validators()
        .map(|id| current.get_stake(id).saturating_sub(next.get_stake(id)))
        .sum()
}

fn check_step_size(current: &EpochConfig, next: &EpochConfig) -> Result<(), ChangeError> {
    let total_stake = current.sum_total_stake();
    let check_moves = |direction, compute_move: &dyn Fn(ValidatorId) -> u64| {
        let moves =
            Vec::from_iter(current.iter_validators().map(compute_move).filter(|&one| one > 0));
        let stake = moves.iter().sum();
        if moves.len() > 1 && stake > total_stake / STEP_DIVISOR {
            return Err(ChangeError::StepSize { direction, stake, total_stake });
        }
        Ok(())
    };
    check_moves("removes or rekeys", &|id| {
        let [before, after] = [current, next].map(|config| &config.members[id.as_index()]);
        let kept_stake = if before.consensus_key == after.consensus_key { after.stake } else { 0 };
        before.stake.saturating_sub(kept_stake)
    })?;
    check_moves("adds", &|id| next.get_stake(id).saturating_sub(current.get_stake(id)))?;
    let [total_stake, next_total_stake] = [total_stake, next.sum_total_stake()].map(u128::from);
    let rises_to_third = |&id: &ValidatorId| {
        let [stake, next_stake] = [current, next].map(|config| u128::from(config.get_stake(id)));
        3 * next_stake >= next_total_stake && next_stake * total_stake > stake * next_total_stake
    };
    next.iter_validators()
        .find(rises_to_third)
        .map_or(Ok(()), |validator| Err(ChangeError::StakeShare { validator }))
}

/// Checks that `next` can fill the committee of a genesis with a single size. The draw would
/// otherwise never end. All other sizes are derived from each epoch's stakes.
fn check_fixed_committee(spec: &ChainSpec, next: &EpochConfig) -> Result<(), ChangeError> {
    let max_seat_count = compute_max_seat_count(&next.members);
    match spec.genesis().committee_sizes[..] {
        [size] if size.seat_count > max_seat_count => {
            Err(ChangeError::SeatCount { seat_count: size.seat_count, max_seat_count })
        }
        _ => Ok(()),
    }
}

fn check_online_stake(
    current: &EpochConfig,
    next: &EpochConfig,
    is_online: impl Fn(ValidatorId) -> bool,
) -> Result<(), ChangeError> {
    let gains_offline = |&id: &_| next.get_stake(id) > current.get_stake(id) && !is_online(id);
    if let Some(validator) = next.iter_validators().find(gains_offline) {
        return Err(ChangeError::OfflineValidator { validator });
    }
    let [(previous_online, previous_total), (online_stake, total_stake)] =
        [current, next].map(|config| {
            let online = config.iter_validators().filter(|&id| is_online(id));
            (online.map(|id| config.get_stake(id)).sum::<u64>(), config.sum_total_stake())
        });
    let is_falling = u128::from(online_stake) * u128::from(previous_total)
        < u128::from(previous_online) * u128::from(total_stake);
    if is_falling && 5 * online_stake <= 4 * total_stake {
        return Err(ChangeError::OnlineStake { online_stake, total_stake });
    }
    Ok(())
}

/// Returns whether `next` adds or rekeys `validator`. A rotation replaces both keys.
fn has_new_keys(current: &EpochConfig, next: &EpochConfig, validator: ValidatorId) -> bool {
    let get_key =
        |config: &EpochConfig| config.members.get(validator.as_index()).map(|one| one.network_key);
    get_key(current) != get_key(next)
}

/// Checks that no new key of `next` belongs to an epoch before `current`. Whoever has the state of
/// `current` knows those epochs.
fn check_revoked_keys(
    spec: &ChainSpec,
    current: &EpochConfig,
    next: &EpochConfig,
) -> Result<(), ChangeError> {
    let earlier_sets = spec.list_validator_sets().into_iter().take(current.epoch as usize);
    let earlier_sets = Vec::from_iter(earlier_sets);
    let has_revoked_key = |&id: &ValidatorId| {
        let GenesisValidator { consensus_key, network_key, .. } = &next.members[id.as_index()];
        has_new_keys(current, next, id)
            && (earlier_sets.iter().flat_map(|set| set.members()))
                .any(|one| one.consensus_key == *consensus_key || one.network_key == *network_key)
    };
    next.iter_validators()
        .find(has_revoked_key)
        .map_or(Ok(()), |validator| Err(ChangeError::Key { validator }))
}

impl ChainState {
    /// Checks that the next block may include `change`, apart from its signatures. Returns the
    /// configuration that it yields.
    pub fn validate_change(
        &self,
        spec: &ChainSpec,
        change: &Change,
    ) -> Result<EpochConfig, ChangeError> {
        if !self.version().has(Feature::Epochs) {
            return Err(ChangeError::Unsupported);
        }
        let next = self.epochs().build_config(spec, self.height().next(), change)?;
        let current = self.epochs().get_config(spec);
        for edit in &change.edits {
            let current = current.min_version.max(self.version().into());
            if let &Edit::ActivateVersion { version, .. } = edit
                && version <= current
            {
                return Err(ChangeError::Version { version, current });
            }
        }
        check_step_size(current, &next)?;
        check_fixed_committee(spec, &next)?;
        let has_acknowledged = |validator| self.has_recent_acknowledgement(validator);
        check_online_stake(current, &next, has_acknowledged)?;
        self.check_last_replicas(spec, current, has_acknowledged, |id| next.is_member(id))?;
        self.check_snapshot_holders(spec, current, &next)?;
        self.check_currencies(spec, current, &next)?;
        if let Some(controllers) = change.find_controllers() {
            if !self.version().has(Feature::Controllers) {
                let version = self.version();
                return Err(ChangeError::Controllers(GenesisError::ControllerVersion { version }));
            }
            let account_counts =
                Vec::from_iter(self.ledger().shards().iter().map(|shard| shard.account_count));
            controllers.validate(&account_counts).map_err(ChangeError::Controllers)?;
        }
        Ok(next)
    }

    /// Like [`Self::validate_change`], and checks what the change leads to. Nodes accept and propose
    /// only changes that pass, and blocks of version 4 and later may include no others.
    pub fn validate_submitted_change(
        &self,
        spec: &ChainSpec,
        change: &Change,
    ) -> Result<(), ChangeError> {
        self.check_consequences(spec, &self.validate_change(spec, change)?)
    }

    /// Checks that the chain and each shard keep running with `next`. New keys may be those of
    /// another machine, so a rekeyed validator counts as stopped and without data.
    fn check_consequences(&self, spec: &ChainSpec, next: &EpochConfig) -> Result<(), ChangeError> {
        let (current, is_online) = (self.epochs().get_config(spec), |id| self.is_online(id));
        check_revoked_keys(spec, current, next)?;
        check_online_stake(current, next, is_online)?;
        let is_staying = |id| next.is_member(id) && !has_new_keys(current, next, id);
        if current.iter_validators().any(|id| has_new_keys(current, next, id)) {
            let remaining = current.iter_validators().filter(|&id| is_staying(id) && is_online(id));
            let (online_stake, total_stake) =
                (remaining.map(|id| next.get_stake(id)).sum::<u64>(), next.sum_total_stake());
            if 3 * online_stake <= 2 * total_stake {
                return Err(ChangeError::RotationQuorum { online_stake, total_stake });
            }
        }
        self.check_last_replicas(spec, current, is_online, is_staying)?;
        let input = RepairInput { upcoming: next, ..self.build_repair_input(spec) };
        self.repair
            .as_ref()
            .map_or(Ok(()), |repair| repair.check_successors(input, current, is_online))
    }

    /// Checks that each new treasury exists, and that the larger leaves cannot stop a shard.
    fn check_currencies(
        &self,
        spec: &ChainSpec,
        current: &EpochConfig,
        next: &EpochConfig,
    ) -> Result<(), ChangeError> {
        let added = &next.currencies[current.currencies.len()..];
        if added.is_empty() {
            return Ok(());
        }
        if let Some(currency) = added.iter().find(|one| !self.ledger().has_account(one.treasury)) {
            return Err(ChangeError::UnknownTreasury { treasury: currency.treasury });
        }
        validate_added_currencies(spec.genesis(), &next.currencies).map_err(
            |WitnessLimitError { required_bytes, max_witness_bytes }| ChangeError::WitnessLimit {
                required_bytes,
                max_witness_bytes,
            },
        )
    }

    /// Checks every rule for a change in the next block, including that enough signers are ready for a
    /// new protocol version. It does not verify their signatures.
    pub fn validate_signed_change(
        &self,
        spec: &ChainSpec,
        signed: &SignedChange,
    ) -> Result<EpochConfig, ChangeError> {
        let next = self.validate_change(spec, &signed.change)?;
        if self.version().has(Feature::ChangeConsequences) {
            self.check_consequences(spec, &next)?;
        }
        self.check_version_readiness(spec, signed).map(|()| next)
    }

    pub(crate) fn check_version_readiness(
        &self,
        spec: &ChainSpec,
        signed: &SignedChange,
    ) -> Result<(), ChangeError> {
        if !signed.change.requires_readiness() {
            return Ok(());
        }
        let has_approved = |id: &ValidatorId| signed.approvals.signers.contains(id.as_index());
        self.check_ready_validators(spec, &signed.change, has_approved)
    }

    /// Checks that the validators for which `is_ready` holds suffice for the version that `change` activates.
    pub fn check_ready_validators(
        &self,
        spec: &ChainSpec,
        change: &Change,
        is_ready: impl Fn(&ValidatorId) -> bool + Copy,
    ) -> Result<(), ChangeError> {
        let config = self.epochs().get_config(spec);
        let ready_stake: u64 =
            config.iter_validators().filter(is_ready).map(|id| config.get_stake(id)).sum();
        let total_stake = config.sum_total_stake();
        if ready_stake < change.compute_required_stake(total_stake) {
            return Err(ChangeError::ReadyStake { ready_stake, total_stake });
        }
        if !change.requires_readiness() {
            return Ok(());
        }
        spec.iter_shards().try_for_each(|shard| {
            let mut replicas = self.get_latest_placement(spec).get_replicas(shard).to_vec();
            // A retired replica cannot approve, and stays in the placement until it has a successor.
            replicas.retain(|&id| {
                !self.version().has(Feature::ChangeConsequences) || config.is_member(id)
            });
            let (ready_count, required_count) = (
                replicas.iter().copied().filter(is_ready).count(),
                READY_REPLICA_COUNT.min(replicas.len()),
            );
            if ready_count < required_count {
                return Err(ChangeError::ReadyReplicas { shard, ready_count, required_count });
            }
            Ok(())
        })
    }

    fn get_latest_placement<'a>(&'a self, spec: &'a ChainSpec) -> &'a Placement {
        self.draw_inputs[1].placement.as_ref().unwrap_or(spec.genesis_placement())
    }

    fn has_recent_acknowledgement(&self, validator: ValidatorId) -> bool {
        let height = self.get_acknowledged_height(validator);
        height > Height(0) && self.height().count_blocks_since(height) <= ONLINE_WINDOW_BLOCKS
    }

    /// Returns whether the chain holds a recent acknowledgement by the current keys of `validator`.
    pub fn is_online(&self, validator: ValidatorId) -> bool {
        let is_rotation = |edit: &Edit| matches!(edit, Edit::RotateKeys { validator: id, .. } if *id == validator);
        // The first block of an epoch holds the acknowledgements of its parent. An epoch outlasts the
        // window, so no earlier rotation matters.
        let is_by_revoked_keys = self.epochs().active.as_ref().is_some_and(|active| {
            self.get_acknowledged_height(validator).next() < active.config.first_height
                && active.change.edits.iter().any(is_rotation)
        });
        self.has_recent_acknowledgement(validator) && !is_by_revoked_keys
    }

    /// Checks that each shard that has an online replica keeps one.
    fn check_last_replicas(
        &self,
        spec: &ChainSpec,
        current: &EpochConfig,
        is_online: impl Fn(ValidatorId) -> bool,
        is_staying: impl Fn(ValidatorId) -> bool,
    ) -> Result<(), ChangeError> {
        for shard in spec.iter_shards() {
            let replicas = self.get_latest_placement(spec).get_replicas(shard).iter().copied();
            let mut online =
                replicas.filter(|&id| current.is_member(id) && is_online(id)).peekable();
            if online.peek().is_some() && !online.any(&is_staying) {
                return Err(ChangeError::LastReplica { shard });
            }
        }
        Ok(())
    }

    /// Checks that each shard keeps enough holders of its snapshot.
    fn check_snapshot_holders(
        &self,
        spec: &ChainSpec,
        current: &EpochConfig,
        next: &EpochConfig,
    ) -> Result<(), ChangeError> {
        let (leaving_stake, total_stake) =
            (sum_retired_stake(current, next), current.sum_total_stake());
        for shard in spec.iter_shards() {
            // A shard without a certified snapshot has no holders to lose.
            let Some(oldest_height) = self.find_oldest_needed_height(shard) else { continue };
            let retirements = self.epochs().retired_stakes.iter();
            let later = retirements.filter(|(first_height, _)| *first_height > oldest_height);
            let earlier_stake = later.map(|(_, stake)| *stake).fold(0, u64::saturating_add);
            let retired_stake = earlier_stake.saturating_add(leaving_stake);
            if earlier_stake > 0 && leaving_stake > 0 && retired_stake > total_stake / STEP_DIVISOR
            {
                let renewal = self.snapshot_cycles().estimate_renewal_height(
                    spec.parameters(),
                    self.ledger(),
                    current.first_height,
                );
                let block_count =
                    renewal.map_or(1, |height| height.count_blocks_since(self.height()));
                return Err(ChangeError::UncoveredSnapshot {
                    shard,
                    retired_stake,
                    total_stake,
                    block_count,
                });
            }
        }
        Ok(())
    }
}
