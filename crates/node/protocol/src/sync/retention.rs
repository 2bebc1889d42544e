//! Runs the pruning of the store, and asks replicas about the shards that this validator has left.

use std::collections::BTreeMap;

use basalt_history::{Confirmations, HistoryCopy, Inquiry};
use basalt_types::{Height, ShardId, ValidatorId};

use crate::context::{Context, job::JobResult};
use crate::{Lane, Message, Request};

const PRUNE_INTERVAL_BLOCKS: u64 = 16;
/// The time that a recovered replica has to fetch the endorsed chunks below its snapshot.
const RECOVERY_RETENTION_BLOCKS: u64 = 1024;

/// A replica's latest search for endorsed chunks.
struct ShardRecovery {
    last_chunk_height: Height,
    expiry_height: Height,
}

#[derive(Default)]
pub(crate) struct Retention {
    pruned_at: Height,
    is_pruning: bool,
    pub confirmations: Confirmations,
    /// One for each replica, so that a faulty one cannot replace that of another.
    recoveries: BTreeMap<(ShardId, ValidatorId), ShardRecovery>,
}

impl Retention {
    /// Keeps the endorsed chunks of the last blocks of `shard`, if `from` is its replica or learner.
    /// The shard's next chunk would otherwise end their retention.
    pub fn record_recovery(&mut self, context: &Context, from: ValidatorId, shard: ShardId) {
        let head = &context.chain.head;
        if head.placement().iter_followed_shards(from).any(|followed| followed == shard) {
            let last_chunk_height = head.ledger().shards()[shard.as_index()].last_chunk.height;
            let expiry_height = head.height().saturating_add(RECOVERY_RETENTION_BLOCKS);
            let recovery = ShardRecovery { last_chunk_height, expiry_height };
            self.recoveries.insert((shard, from), recovery);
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
        self.recoveries.retain(|_, recovery| recovery.expiry_height > head.height());
        let recoveries = self.recoveries.iter().map(|(key, one)| (key.0, one.last_chunk_height));
        let recoveries = recoveries.collect();
        let mut rng = context.rng.clone();
        rng.set_stream(head.height().0);
        context.outbox.spawn_job(Lane::Maintenance, "prune_store", move |store| {
            policy
                .prune_store(store, &head, validator, &confirmations, &recoveries, &mut rng)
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
