//! Runs the pruning of the store, and asks replicas about the shards that this validator has left.

use basalt_history::{Confirmations, HistoryCopy, Inquiry};
use basalt_types::{Height, ValidatorId};

use crate::context::{Context, job::JobResult};
use crate::{Lane, Message, Request};

const PRUNE_INTERVAL_BLOCKS: u64 = 16;

#[derive(Default)]
pub(crate) struct Retention {
    pruned_at: Height,
    is_pruning: bool,
    pub confirmations: Confirmations,
}

impl Retention {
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
        let mut rng = context.rng.clone();
        rng.set_stream(head.height().0);
        context.outbox.spawn_job(Lane::Maintenance, "prune_store", move |store| {
            policy
                .prune_store(store, &head, validator, &confirmations, &mut rng)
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
