//! The limits of one change. They protect liveness and recoverability: safety needs only that under
//! a third of the stake is faulty in every epoch.

use basalt_runtime::{WitnessLimitError, validate_added_currencies};
use basalt_types::{
    ChainSpec, Change, ChangeError, Edit, EpochConfig, Height, Placement, ProtocolVersion,
    SignedChange, ValidatorId, compute_max_seat_count,
};

use crate::{ChainState, repair::RepairInput};

/// A validator is online if the chain holds its acknowledgement of one of this many latest blocks.
/// Its recorded presence would not do, because two faulty proposers in a row can make it absent.
pub(crate) const ONLINE_WINDOW_BLOCKS: u64 = 32;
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

impl ChainState {
    /// Checks that the next block may include `change`, apart from its signatures. Returns the
    /// configuration that it yields.
    pub fn validate_change(
        &self,
        spec: &ChainSpec,
        change: &Change,
    ) -> Result<EpochConfig, ChangeError> {
        if self.version() < ProtocolVersion::V3 {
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
        self.check_online_stake(current, &next)?;
        self.check_shards(spec, current, &next)?;
        self.check_currencies(spec, current, &next)?;
        Ok(next)
    }

    /// Like [`Self::validate_change`], and checks that no shard would be suspended for lack of a
    /// successor. That is no rule of blocks, because finalized ones have such changes.
    pub fn validate_submitted_change(
        &self,
        spec: &ChainSpec,
        change: &Change,
    ) -> Result<(), ChangeError> {
        let next = self.validate_change(spec, change)?;
        let input = RepairInput { upcoming: &next, ..self.build_repair_input(spec) };
        let is_online = |validator| self.is_online(validator);
        self.repair.as_ref().map_or(Ok(()), |repair| {
            repair.check_successors(input, self.epochs().get_config(spec), is_online)
        })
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

    /// Like [`Self::validate_change`], and checks that enough signers are ready for a new protocol
    /// version. It does not verify their signatures.
    pub fn validate_signed_change(
        &self,
        spec: &ChainSpec,
        signed: &SignedChange,
    ) -> Result<EpochConfig, ChangeError> {
        let next = self.validate_change(spec, &signed.change)?;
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
        let (config, is_ready) = (self.epochs().get_config(spec), |id: &ValidatorId| {
            signed.approvals.signers.contains(id.as_index())
        });
        let ready_stake: u64 =
            config.iter_validators().filter(is_ready).map(|id| config.get_stake(id)).sum();
        let total_stake = config.sum_total_stake();
        if ready_stake < signed.change.compute_required_stake(total_stake) {
            return Err(ChangeError::ReadyStake { ready_stake, total_stake });
        }
        spec.iter_shards().try_for_each(|shard| {
            let replicas = self.get_latest_placement(spec).get_replicas(shard);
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

    /// Returns whether the chain holds a recent acknowledgement by `validator`.
    pub fn is_online(&self, validator: ValidatorId) -> bool {
        let height = self.get_acknowledged_height(validator);
        height > Height(0) && self.height().count_blocks_since(height) <= ONLINE_WINDOW_BLOCKS
    }

    fn check_online_stake(
        &self,
        current: &EpochConfig,
        next: &EpochConfig,
    ) -> Result<(), ChangeError> {
        let gains_offline =
            |&id: &_| next.get_stake(id) > current.get_stake(id) && !self.is_online(id);
        if let Some(validator) = next.iter_validators().find(gains_offline) {
            return Err(ChangeError::OfflineValidator { validator });
        }
        let [(previous_online, previous_total), (online_stake, total_stake)] =
            [current, next].map(|config| {
                let online = config.iter_validators().filter(|&id| self.is_online(id));
                (online.map(|id| config.get_stake(id)).sum::<u64>(), config.sum_total_stake())
            });
        let is_falling = u128::from(online_stake) * u128::from(previous_total)
            < u128::from(previous_online) * u128::from(total_stake);
        if is_falling && 5 * online_stake <= 4 * total_stake {
            return Err(ChangeError::OnlineStake { online_stake, total_stake });
        }
        Ok(())
    }

    /// Checks that each shard keeps a running replica, and enough holders of its snapshot.
    fn check_shards(
        &self,
        spec: &ChainSpec,
        current: &EpochConfig,
        next: &EpochConfig,
    ) -> Result<(), ChangeError> {
        let (leaving_stake, total_stake) =
            (sum_retired_stake(current, next), current.sum_total_stake());
        let placement = self.get_latest_placement(spec);
        for shard in spec.iter_shards() {
            let online = placement
                .get_replicas(shard)
                .iter()
                .filter(|&&id| current.is_member(id) && self.is_online(id));
            if online.clone().count() > 0 && online.clone().all(|&id| !next.is_member(id)) {
                return Err(ChangeError::LastReplica { shard });
            }
            // A shard without a certified snapshot has no holders to lose.
            let Some(oldest_height) = self.find_oldest_needed_height(shard) else { continue };
            let retirements = self.epochs().retired_stakes.iter();
            let later = retirements.filter(|(first_height, _)| *first_height > oldest_height);
            let earlier_stake = later.map(|(_, stake)| *stake).fold(0, u64::saturating_add);
            let retired_stake = earlier_stake.saturating_add(leaving_stake);
            if earlier_stake > 0 && leaving_stake > 0 && retired_stake > total_stake / STEP_DIVISOR
            {
                let renewal = self
                    .snapshot_cycles()
                    .estimate_renewal_height(self.ledger(), current.first_height);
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
