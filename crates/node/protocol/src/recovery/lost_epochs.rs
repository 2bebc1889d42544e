//! Keeps out the proofs of changes that a reset of the votes has replaced. They stay valid, and a node
//! that accepts one waits for an epoch end that never comes.
//!
//! Such an end is above the reset's height and dated before the reset. So is one of the continued chain
//! while its time is behind, which a node therefore accepts from a third of stake.
//! Until its chain has continued, it also does from a validator whose blocks it awaits and cannot replay.
//! No node accepts an end that is older than its head, for which it need not know of the reset.

use basalt_types::{EpochProof, FinalizedHeader, PeerId};

use super::{Recovery, certified_heads::is_comparable, has_honest_stake};
use crate::context::{Context, epochs::MAX_EPOCH_PROOFS};

impl Recovery {
    /// Returns whether the node waits for an epoch end whose proof it has refused. It cannot verify a
    /// checkpoint of the next epoch, so it reaches that end only by a replay.
    pub fn must_replay_blocks(&self, context: &Context) -> bool {
        self.heads.higher_head.as_ref().is_some_and(|(_, higher)| {
            let hash = higher.header.compute_hash();
            is_comparable(context, higher)
                && self.reported_epoch_ends.values().any(|ends| ends.contains(&hash))
        })
    }

    /// Records that `from` has answered a request for a replay with a `checkpoint` of an unknown epoch.
    pub(super) fn record_checkpoint_sender(
        &mut self,
        context: &Context,
        from: PeerId,
        checkpoint: &FinalizedHeader,
    ) {
        if checkpoint.header.epoch > context.chain.get_latest_validators().epoch()
            && !self.heads.is_head_before_reset()
            && self.must_replay_blocks(context)
        {
            self.checkpoint_senders.insert(from);
        }
    }

    /// Returns the `proofs` of `from` before the first that may be replaced.
    pub fn filter_epoch_proofs(
        &mut self,
        context: &mut Context,
        from: PeerId,
        mut proofs: Vec<EpochProof>,
    ) -> Vec<EpochProof> {
        proofs.truncate(MAX_EPOCH_PROOFS);
        if !proofs.iter().all(|proof| self.check_descent(context, from, &proof.last_header)) {
            return Vec::new();
        }
        let has_later_blocks = self.heads.unknown_epoch_senders.remove(&from);
        if self.checkpoint_senders.contains(&from) {
            return proofs;
        }
        // An end at or below the head is compared with the own chain.
        let may_be_replaced = |end: &FinalizedHeader| {
            let reset = self.heads.find_later_reset(end);
            reset.is_some_and(|reset| {
                end.header.height > reset.height.max(context.chain.head.height())
            })
        };
        let ends = proofs.iter().map(|proof| &proof.last_header);
        let validators = context.chain.get_latest_validators();
        if let Some(id) = validators.find_validator(from) {
            let ends = ends.clone().filter(|end| may_be_replaced(end));
            self.reported_epoch_ends
                .insert(id, ends.map(|end| end.header.compute_hash()).collect());
        }
        let is_reported = |end: &FinalizedHeader| {
            let hash = end.header.compute_hash();
            let reports = self.reported_epoch_ends.iter().filter(|(_, ends)| ends.contains(&hash));
            has_honest_stake(&validators, validators.sum_stake(reports.map(|(&id, _)| id)))
        };
        let index = ends.take_while(|end| !may_be_replaced(end) || is_reported(end)).count();
        // The sender's blocks can still be recovered, so the validator waits until they are given up.
        if let Some(proof) = proofs.drain(index..).next().filter(|_| has_later_blocks && index == 0)
        {
            self.heads.handle_head(context, from, proof.last_header);
        }
        proofs
    }
}
