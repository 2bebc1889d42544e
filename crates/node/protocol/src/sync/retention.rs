//! Runs the pruning of the store, and asks replicas about the shards that this validator has left.

use std::collections::BTreeMap;

use basalt_history::{Confirmations, HistoryCopy, Inquiry};
use basalt_types::{Height, ShardId, ValidatorId};

use crate::context::{Context, job::JobResult};
use crate::{Lane, Message, Request};

const PRUNE_INTERVAL_BLOCKS: u64 = 16;
/// The time for which an inventory request keeps the first endorsed chunks that it asks about.
const RESERVATION_BLOCKS: u64 = 12;
/// A recovering replica asks about the chunks above its snapshot, and about those below it.
const MAX_RESERVATIONS: usize = 2;

#[derive(Default)]
pub(crate) struct Retention {
    pruned_at: Height,
    is_pruning: bool,
    pub confirmations: Confirmations,
    /// For each replica, the first height and the expiry of its latest reservations, oldest first.
    reservations: BTreeMap<(ShardId, ValidatorId), Vec<(Height, Height)>>,
}

impl Retention {
    /// Keeps the endorsed chunks of 64 heights from `first_height`, if `from` is a replica or a learner
    /// of `shard`. The next chunk of a recovered shard would otherwise end their retention.
    pub fn reserve_chunks(
        &mut self,
        context: &Context,
        from: ValidatorId,
        shard: ShardId,
        first_height: Height,
    ) {
        let head = &context.chain.head;
        if head.placement().iter_followed_shards(from).any(|followed| followed == shard) {
            let reservations = self.reservations.entry((shard, from)).or_default();
            reservations.retain(|&(height, _)| height != first_height);
            reservations.push((first_height, head.height().saturating_add(RESERVATION_BLOCKS)));
            reservations.drain(..reservations.len().saturating_sub(MAX_RESERVATIONS));
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        if self.is_pruning
            || context.chain.head.height().count_blocks_since(self.pruned_at)
                < PRUNE_INTERVAL_BLOCKS
        {
            return;
        }
        (self.pruned_at, self.is_pruning) = (context.chain.head.height(), true);
        let confirmations = std::mem::take(&mut self.confirmations);
        let (head, policy) = (context.chain.head.clone(), context.chain.config.get_retention());
        let validator = context.chain.validator_id();
        self.reservations.retain(|_, reservations| {
            reservations.retain(|&(_, expiry_height)| expiry_height > head.height());
            !reservations.is_empty()
        });
        let reserved = self.reservations.iter().flat_map(|(&(shard, _), reservations)| {
            reservations.iter().map(move |&(first_height, _)| (shard, first_height))
        });
        let reserved = reserved.collect();
        let mut rng = context.rng.clone();
        rng.set_stream(head.height().0);
        context.outbox.spawn_job(Lane::Maintenance, "prune_store", move |store| {
            policy
                .prune_store(store, &head, validator, &confirmations, &reserved, &mut rng)
                .map(JobResult::StorePruned)
        });
    }

    /// Asks the current replicas whether they keep the copy of each of `departed`.
    pub fn finish_pruning(&mut self, context: &mut Context, departed: Vec<Inquiry>) {
        for copy in departed.iter().map(Inquiry::copy) {
            let replicas = context.chain.head.placement().get_replicas(copy.shard).to_vec();
            context.send(replicas, Message::Request(Request::HistoryCopy(copy)));
        }
        (self.is_pruning, self.confirmations) = (false, Confirmations::new(departed));
    }

    /// Requests the samples of `copy` once every replica has confirmed it.
    pub fn handle_confirmation(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        copy: HistoryCopy,
    ) {
        let head = context.chain.head.clone();
        for request in self.confirmations.add_confirmation(&head, from, copy) {
            let replicas = head.placement().get_replicas(copy.shard).to_vec();
            context.send(replicas, Message::Request(Request::History(request)));
        }
    }
}
