//! The changes of the validator set that a scenario plans.

use std::{sync::Arc, time::Duration};

use basalt_types::bls::ShareSigner;
use basalt_types::{
    AccountId, Amount, ChainSpec, Controllers, Currency, Edit, GENESIS_VERSION, PeerId,
    ProtocolVersion, SecretKey, ValidatorId,
};
use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::genesis::derive_public_keys;
use crate::signatures::LinearKey;
use crate::{Scenario, derive_network_key};

/// The faults of a generated scenario start this many times later for each change, which takes about
/// as long as all of them.
const FAULT_DELAY_PER_CHANGE: f64 = 1.5;

/// Edits that all validators approve.
#[derive(Clone, Debug)]
pub struct PlannedChange {
    /// The earliest time of its submission.
    pub start: Duration,
    /// The edits. They are submitted for as long as the chain refuses them.
    pub edits: Vec<Edit>,
}

/// Returns the id from which the second keys of `validator` are derived.
pub(crate) fn get_rotated_key_id(validator: ValidatorId) -> ValidatorId {
    ValidatorId(validator.0 + 20_000)
}

/// The treasury and the supply of the only currency that a scenario can add.
pub(crate) const ADDED_TREASURY: AccountId = AccountId(1);
pub(crate) const ADDED_SUPPLY: Amount = Amount(5000);

/// Returns the edit that adds a currency, after those of the genesis.
pub fn build_currency_addition() -> Edit {
    let (supply, treasury) = (ADDED_SUPPLY, ADDED_TREASURY);
    Edit::AddCurrency { currency: Currency { code: "GBP".into(), decimals: 2, supply, treasury } }
}

/// Returns the edit that gives `validator` its second keys.
pub fn build_rotation(validator: ValidatorId) -> Edit {
    Edit::RotateKeys { validator, keys: derive_public_keys(get_rotated_key_id(validator)) }
}

impl Scenario {
    /// Appends a change that is submitted as soon as possible.
    pub fn plan_change(&mut self, edits: Vec<Edit>) {
        self.changes.push(PlannedChange { start: Duration::ZERO, edits });
    }

    /// Returns the controllers of a scenario that has them: the last funded account of each shard, or
    /// the one that precedes it by `term`.
    pub fn build_controllers(&self, term: u64) -> Option<Controllers> {
        let (shard_count, recovery_delay_ms) = (self.shard_count, self.recovery_delay_ms?);
        let first = self.account_count - (term + 1) * u64::from(shard_count);
        let accounts = (first..).take(shard_count.into()).map(AccountId);
        Some(Controllers { recovery_delay_ms, ..Controllers::new(accounts, shard_count) })
    }

    /// Gives the chain controllers, which a change may name first or replace.
    pub(crate) fn draw_controllers(&mut self, rng: &mut ChaCha8Rng) {
        self.recovery_delay_ms = Some(rng.random_range(1000..6000));
        let has_version =
            self.genesis_version == GENESIS_VERSION || self.genesis_version == ProtocolVersion::V4;
        if has_version && !self.changes.is_empty() {
            let controllers = self.build_controllers(1).expect("the delay is set");
            self.plan_change(vec![Edit::SetControllers { controllers }]);
        }
    }

    /// Adds a machine, and plans the two changes by which it takes the stake of `validator`. Returns
    /// its id. The ids of the observers rise by one.
    pub fn plan_replacement(&mut self, validator: ValidatorId) -> ValidatorId {
        let (joiner, stake) =
            (ValidatorId(self.stakes.len() as u16), self.stakes[validator.as_index()]);
        self.stakes.push(stake);
        self.joiner_count += 1;
        let region = self.get_region_label(joiner.into());
        self.plan_change(vec![Edit::AddValidator { keys: derive_public_keys(joiner), region }]);
        self.plan_change(vec![
            Edit::RemoveValidator { validator },
            Edit::SetStake { validator: joiner, stake },
        ]);
        joiner
    }

    /// Plans changes that raise no faulty validator's share of the stake.
    pub(crate) fn draw_changes(&mut self, rng: &mut ChaCha8Rng) {
        let is_faulty = |id: &ValidatorId| {
            self.adversary.validators.contains(id)
                || self.lasting_fault.iter().any(|fault| fault.nodes.contains(&(*id).into()))
        };
        let total_stake: u64 = self.stakes.iter().sum();
        let mut ids = Vec::from_iter((0..self.stakes.len() as u16).map(ValidatorId));
        ids.shuffle(rng);
        let honest = ids.iter().copied().rfind(|id| !is_faulty(id)).expect("most stake is honest");
        let is_small = |id: &ValidatorId| 3 * self.stakes[id.as_index()] < total_stake;
        // A Byzantine successor must not leave a shard with too few honest replicas.
        let has_faults = ids.iter().any(is_faulty);
        let replaced = ids
            .iter()
            .copied()
            .find(|id| *id != honest && is_small(id) && is_faulty(id) == has_faults);
        let rotates_first = rng.random_bool(0.3);
        if rotates_first {
            self.plan_change(vec![build_rotation(honest)]);
        }
        match replaced.filter(|_| rng.random_bool(0.7)) {
            Some(validator) => _ = self.plan_replacement(validator),
            None => {
                let stake = self.stakes[honest.as_index()] * 5 / 4;
                let mut edits = vec![Edit::SetRegion { validator: honest, region: "moved".into() }];
                edits.extend(
                    (3 * stake < total_stake)
                        .then_some(Edit::SetStake { validator: honest, stake }),
                );
                self.plan_change(edits);
            }
        }
        self.changes[0].edits.push(build_currency_addition());
        let factor = FAULT_DELAY_PER_CHANGE * self.changes.len() as f64;
        for fault in self.faults.iter_mut().chain(&mut self.lasting_fault) {
            fault.start = fault.start.mul_f64(factor);
        }
    }

    /// Returns the second keys of `node`, if a change rotates its keys.
    pub(crate) fn list_rotated_keys(&self, node: PeerId) -> Vec<(Arc<dyn ShareSigner>, SecretKey)> {
        let validator = ValidatorId(node.0);
        let edits = self.changes.iter().flat_map(|change| &change.edits);
        let rotations = edits.filter(
            |edit| matches!(edit, Edit::RotateKeys { validator: id, .. } if *id == validator),
        );
        let key_id = get_rotated_key_id(validator);
        rotations
            .map(|_| (Arc::new(LinearKey::new(key_id)) as _, derive_network_key(key_id)))
            .collect()
    }

    /// Returns whether a node with the epochs of `spec` accepts a connection from `peer`.
    pub(crate) fn is_known_peer(&self, spec: &ChainSpec, peer: PeerId) -> bool {
        !(self.stakes.len() - self.joiner_count..self.stakes.len()).contains(&peer.as_index())
            || peer.as_index() < spec.get_latest_validators().validator_count()
    }
}
