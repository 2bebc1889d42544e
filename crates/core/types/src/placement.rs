//! Which validators store which shards.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{GenesisValidator, ShardId, ValidatorId};

/// The replicas of every shard at one height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    /// Indexed by shard.
    replicas: Vec<Vec<ValidatorId>>,
}

impl Placement {
    /// Returns the placement that `validators` list for `shard_count` shards.
    pub fn from_genesis(validators: &[GenesisValidator], shard_count: usize) -> Self {
        let mut replicas = vec![Vec::new(); shard_count];
        for (index, validator) in validators.iter().enumerate() {
            for shard in &validator.shards {
                replicas[shard.as_index()].push(ValidatorId(index as u16));
            }
        }
        Self { replicas }
    }

    /// Returns the replicas of `shard`, which must exist, in ascending order.
    pub fn get_replicas(&self, shard: ShardId) -> &[ValidatorId] {
        &self.replicas[shard.as_index()]
    }
}
