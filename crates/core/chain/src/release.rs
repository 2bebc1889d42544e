//! The release of retired validators, after which peers refuse their connections.
//!
//! A retired validator holds snapshot slices and endorsed chunks from before its removal, and perhaps
//! the only copy of some history. The chain shows when no shard needs the former, and each node asks
//! the remaining validators about the latter. Its entry in the placement does not matter: it neither
//! produces nor confirms chunks, and the entry stays for as long as no validator can succeed it.

use std::collections::BTreeMap;

use basalt_types::{Height, ShardId, ValidatorId};

use crate::{ChainHead, ChainState};

/// What a node lets a validator's key do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Access {
    /// It follows the chain.
    #[default]
    Full,
    /// It may connect to answer this node's requests, and is sent nothing else.
    SupplyOnly,
    /// It may not connect.
    Refused,
}

/// What the network still needs from a retired validator, as far as one node knows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dependencies {
    /// See [`ChainHead::list_dependent_shards`].
    pub unrenewed_shards: Vec<ShardId>,
    /// Each history that is not handed over, with the online validators that have not confirmed it.
    /// The key `None` stands for the blocks. It is filled only once `unrenewed_shards` is empty.
    pub unconfirmed_history: BTreeMap<Option<ShardId>, Vec<ValidatorId>>,
    /// Its access until the release.
    pub access: Access,
    /// Whether it is restricted and has not answered this node since its removal. It then counts as
    /// no source of history, although it may return and supply some.
    pub is_gone: bool,
}

impl Dependencies {
    /// Returns whether `shard` depends on the validator. Every shard's history includes the blocks.
    pub fn contains_shard(&self, shard: ShardId) -> bool {
        self.unrenewed_shards.contains(&shard)
            || [None, Some(shard)].iter().any(|key| self.unconfirmed_history.contains_key(key))
    }

    /// Returns whether the validator is released.
    pub fn is_empty(&self) -> bool {
        self.unrenewed_shards.is_empty() && self.unconfirmed_history.is_empty()
    }
}

/// The dependencies of each retired validator. One that is absent is not released.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Retirements(pub BTreeMap<ValidatorId, Dependencies>);

impl Retirements {
    /// Returns whether `validator` is released.
    pub fn is_released(&self, validator: ValidatorId) -> bool {
        self.0.get(&validator).is_some_and(Dependencies::is_empty)
    }

    /// Returns the access of any `validator`.
    pub fn get_access(&self, validator: ValidatorId) -> Access {
        match self.0.get(&validator) {
            Some(dependencies) if dependencies.is_empty() => Access::Refused,
            dependencies => dependencies.map_or(Access::Full, |one| one.access),
        }
    }

    /// Iterates over the validators that may not connect.
    pub fn iter_refused(&self) -> impl Iterator<Item = ValidatorId> {
        self.0.keys().copied().filter(|&validator| self.get_access(validator) == Access::Refused)
    }

    /// Iterates over the validators that a search for history does not wait for: the released and the gone.
    pub fn iter_absent(&self) -> impl Iterator<Item = ValidatorId> {
        self.0.iter().filter(|(_, one)| one.is_empty() || one.is_gone).map(|(&id, _)| id)
    }

    /// Iterates over the released validators.
    pub fn iter_released(&self) -> impl Iterator<Item = ValidatorId> {
        self.0.keys().copied().filter(|&validator| self.is_released(validator))
    }
}

impl ChainState {
    /// Returns the oldest height whose validators hold data that the recovery of `shard` or a
    /// pending credit needs, or `None` if `shard` has no certified snapshot.
    pub(crate) fn find_oldest_needed_height(&self, shard: ShardId) -> Option<Height> {
        let start_height = self.snapshot_cycles().find_certified(shard)?.start_height;
        let pending_chunks = self.ledger().iter_pending_chunks().filter(|chunk| chunk.1 == shard);
        Some(pending_chunks.map(|(height, _)| height).fold(start_height, Ord::min))
    }
}

impl ChainHead {
    /// Returns the last height of which the retired `validator` was a member.
    pub fn find_retirement_height(&self, validator: ValidatorId) -> Height {
        let (mut validators, mut height) = (self.validators().clone(), self.height());
        while validators.config().retired.contains(&validator) {
            height = validators.first_height().saturating_sub(1);
            validators = self.spec().get_validator_set(height);
        }
        height
    }

    /// Returns each retired validator with the shards whose recovery or pending credits still depend
    /// on it. An empty list stays empty.
    pub fn list_dependent_shards(&self) -> BTreeMap<ValidatorId, Vec<ShardId>> {
        let retired = self.validators().config().retired.iter();
        let mut dependent_shards = BTreeMap::from_iter(retired.map(|&id| (id, Vec::new())));
        if dependent_shards.is_empty() {
            return dependent_shards;
        }
        for shard in self.spec().iter_shards() {
            let height = self.state().find_oldest_needed_height(shard).unwrap_or_default();
            let oldest_set = self.spec().get_validator_set(height);
            for (validator, shards) in &mut dependent_shards {
                shards.extend((!oldest_set.config().retired.contains(validator)).then_some(shard));
            }
        }
        dependent_shards
    }
}
