//! Opens and closes shards as the placement changes, and announces that a learner is ready.
//!
//! A closed shard leaves memory, but its files are served to peers until they are redundant. See
//! [`basalt_history::Confirmations`].

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use basalt_history::list_followed_shards;
use basalt_types::{Readiness, Round, ShardId};

use crate::{Event, HeightMessage, Node, replica::Replica};

/// The rounds of one height to whose proposers the readiness for each shard was last sent.
pub(super) type AnnouncedRounds = BTreeMap<ShardId, RangeInclusive<u32>>;

impl Node {
    /// Starts following the shards that the new head assigns to this validator.
    pub(super) fn open_shards(&mut self) {
        let context = &mut self.context;
        let Some(own_id) = context.chain.validator_id() else { return };
        let followed = list_followed_shards(&context.chain.head, own_id);
        self.closing_shards =
            self.replicas.keys().copied().filter(|shard| !followed.contains(shard)).collect();
        for shard in followed {
            self.replicas.entry(shard).or_insert_with(|| Replica::open(context, shard));
        }
    }

    /// Drops the replicas that are no longer assigned, once no job would return to them.
    pub(super) fn close_shards(&mut self) {
        let outbox = &mut self.context.outbox;
        self.closing_shards.retain(|&shard| {
            let is_idle = !outbox.has_replica_jobs(shard) && self.backfill.cancel_task(shard);
            if is_idle {
                if let Some(replica) = self.replicas.remove(&shard) {
                    self.mempool_handoff.add_mempool(shard, replica.ingress.mempool);
                }
                outbox.report_event(Event::ShardClosed { shard });
            }
            !is_idle
        });
    }

    /// Tells the proposers of `rounds` of each shard that this learner has synced.
    pub(super) fn announce_readiness(&mut self, rounds: &RangeInclusive<u32>) {
        let context = &mut self.context;
        for (&shard, replica) in &self.replicas {
            let (chain, identity) = (&context.chain, context.chain.identity());
            let learners = chain.head.following_duties().placement().get_learners(shard);
            if !learners.contains(&identity.id)
                || context.is_disk_full
                || !replica.follower.is_durable(chain)
                || self.current.announced_rounds.insert(shard, rounds.clone()).as_ref()
                    == Some(rounds)
            {
                continue;
            }
            let digest =
                Readiness::compute_digest(chain.spec.signing_domain(), chain.height(), shard);
            let signature = identity.network_key.sign(&digest);
            let proposers =
                rounds.clone().map(|round| chain.head.duties().get_proposer(Round(round)));
            let proposers = Vec::from_iter(proposers);
            context.send_at_height(proposers, HeightMessage::Readiness { shard, signature });
        }
    }
}
