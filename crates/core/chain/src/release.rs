//! The release of retired validators, after which peers refuse their connections.
//!
//! A retired validator holds snapshot slices and endorsed chunks from before its removal. It is
//! released once no shard needs those. Its entry in the placement does not matter: it neither
//! produces nor confirms chunks, and the entry stays for as long as no validator can succeed it.

use std::collections::BTreeMap;

use basalt_types::{Height, ShardId, ValidatorId};

use crate::{ChainHead, ChainState};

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
    /// Returns each retired validator with the shards that still depend on it. One without any is
    /// released, and stays so.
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
