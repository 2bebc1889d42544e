//! Which validators store which shards.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    GenesisValidator, Hash, HashDomain, Height, ShardId, Signature, SigningDomain, ValidatorId,
};

/// The validators that follow one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardPlacement {
    /// Produce its chunks and confirm that they are durable. In ascending order.
    pub replicas: Vec<ValidatorId>,
    /// Sync it in order to become replicas, and have no duty until then. In ascending order.
    pub learners: Vec<ValidatorId>,
}

/// The replicas and learners of every shard at one height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement(Vec<ShardPlacement>);

impl FromIterator<ShardPlacement> for Placement {
    fn from_iter<I: IntoIterator<Item = ShardPlacement>>(shards: I) -> Self {
        Self(shards.into_iter().collect())
    }
}

impl Placement {
    /// Returns the placement that `validators` list for `shard_count` shards.
    pub fn from_genesis(validators: &[GenesisValidator], shard_count: usize) -> Self {
        let mut shards = vec![ShardPlacement::default(); shard_count];
        for (index, validator) in validators.iter().enumerate() {
            for shard in &validator.shards {
                shards[shard.as_index()].replicas.push(ValidatorId(index as u16));
            }
        }
        Self(shards)
    }

    /// Returns the replicas of `shard`, which must exist, in ascending order.
    pub fn get_replicas(&self, shard: ShardId) -> &[ValidatorId] {
        &self.0[shard.as_index()].replicas
    }

    /// Returns the learners of `shard`, which must exist, in ascending order.
    pub fn get_learners(&self, shard: ShardId) -> &[ValidatorId] {
        &self.0[shard.as_index()].learners
    }

    /// Iterates over the shards of which `validator` is a replica or a learner.
    pub fn iter_followed_shards(&self, validator: ValidatorId) -> impl Iterator<Item = ShardId> {
        (0..self.0.len() as u16).map(ShardId).filter(move |&shard| {
            self.get_replicas(shard).contains(&validator)
                || self.get_learners(shard).contains(&validator)
        })
    }
}

/// A learner's statement that it has the current state of its shard on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    /// The shard.
    pub shard: ShardId,
    /// The learner.
    pub validator: ValidatorId,
    /// The signature of [`Self::compute_digest`] by the learner's network key.
    pub signature: Signature,
}

impl Readiness {
    /// Returns the digest of a statement about `shard` that only the block at `height` may include.
    pub fn compute_digest(domain: &SigningDomain, height: Height, shard: ShardId) -> Hash {
        Hash::from_value(HashDomain::Readiness, &(domain, height, shard))
    }
}
