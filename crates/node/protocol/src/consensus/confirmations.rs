//! Confirms single shards of a validator whose acknowledgements do not reach the chain.
//!
//! An acknowledgement covers all of a validator's shards, and only the next block can include it. A
//! validator that is always a block late, or that lacks one of its shards, would thus confirm no
//! chunk at all. The same holds for the readiness of a learner. Such a validator cannot predict which
//! proposers it will reach in time, so it sends each confirmation to all validators.

use std::collections::BTreeMap;

use basalt_types::{
    Feature, Height, MAX_CONFIRMATIONS_PER_BLOCK, ShardConfirmation, ShardId, ValidatorId,
};

use super::write_ahead::WriteAhead;
use crate::context::height_context::HeightContext;
use crate::{Message, replica::Replica};

/// A replica's record on the chain is outdated at this age, and is renewed once it has been for as long.
const OUTDATED_AFTER_BLOCKS: u64 = 8;

#[derive(Default)]
pub(crate) struct ConfirmationPool {
    /// The latest unverified confirmation of each replica and learner.
    received: BTreeMap<(ShardId, ValidatorId), ShardConfirmation>,
    /// The head at which this validator next confirms each shard that needs it.
    due_heights: BTreeMap<ShardId, Height>,
}

impl ConfirmationPool {
    pub fn handle_confirmation(&mut self, chain: &HeightContext, confirmation: ShardConfirmation) {
        let ShardConfirmation { shard, validator, .. } = confirmation;
        if chain.head.state().is_shard_member(shard, validator) {
            self.received.insert((shard, validator), confirmation);
        }
    }

    /// Returns the confirmations for the next block, which prefers the members with the oldest records.
    pub fn select_confirmations(&mut self, chain: &HeightContext) -> Vec<ShardConfirmation> {
        let state = chain.head.state();
        let mut candidates = Vec::from_iter(self.received.values().copied());
        candidates.retain(|one| one.height <= state.height());
        candidates.sort_by_key(|one| state.get_confirmed_height(one.shard, one.validator));
        let is_valid = |one: &ShardConfirmation| {
            let is_valid = state.validate_confirmation(&chain.spec, one).is_ok();
            if !is_valid {
                self.received.remove(&(one.shard, one.validator));
            }
            is_valid
        };
        let valid = candidates.into_iter().filter(is_valid);
        let mut selected = Vec::from_iter(valid.take(MAX_CONFIRMATIONS_PER_BLOCK));
        selected.sort_by_key(|one| (one.shard, one.validator));
        selected
    }

    /// Sends this validator's confirmations that are due.
    pub fn send_confirmations(
        &mut self,
        chain: &HeightContext,
        write_ahead: &mut WriteAhead,
        replicas: &BTreeMap<ShardId, Replica>,
    ) {
        let (head_height, identity) = (chain.head.height(), chain.identity());
        let first_height = head_height.saturating_add(OUTDATED_AFTER_BLOCKS);
        self.due_heights.retain(|&shard, _| is_record_outdated(chain, shard));
        for (&shard, replica) in replicas {
            if is_record_outdated(chain, shard)
                && let Some(durable_height) = replica.follower.get_durable_height()
                && let height = durable_height.next().min(head_height)
                && height >= chain.head.state().get_min_confirmation_height(shard, identity.id)
                && let due_height = self.due_heights.entry(shard).or_insert(first_height)
                && *due_height <= head_height
            {
                *due_height = first_height.saturating_add(OUTDATED_AFTER_BLOCKS);
                let digest =
                    ShardConfirmation::compute_digest(chain.spec.signing_domain(), height, shard);
                let signature = identity.network_key.sign(&digest);
                write_ahead.send_message_after_sync(
                    chain.head.validators().iter_validators().collect(),
                    Message::ShardConfirmation { shard, height, signature },
                );
            }
        }
    }
}

/// Returns whether the chain lacks a recent statement of this validator about its `shard`.
fn is_record_outdated(chain: &HeightContext, shard: ShardId) -> bool {
    let (state, own_id) = (chain.head.state(), chain.identity().id);
    let age_blocks = state.height().count_blocks_since(state.get_confirmed_height(shard, own_id));
    state.version().has(Feature::ShardConfirmations)
        && state.is_shard_member(shard, own_id)
        && age_blocks >= OUTDATED_AFTER_BLOCKS
}
