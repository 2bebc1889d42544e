//! The peers from which a node fetches the data of a shard. Every answer is verified, so any copy
//! serves, even that of an observer or a former replica.

use basalt_types::{PeerId, ShardId};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::context::Context;

impl Context {
    /// Returns every peer that may have a snapshot of `shard`.
    pub fn list_shard_sources(&self, shard: ShardId) -> Vec<PeerId> {
        let replicas = self.chain.head.placement().get_replicas(shard);
        replicas.iter().map(|&id| id.into()).chain(self.list_other_sources(shard)).collect()
    }

    /// Chooses whom to ask for the history of `shard`: a replica in three of four attempts.
    pub fn choose_shard_source(&mut self, shard: ShardId, attempt_index: u32) -> Option<PeerId> {
        let other = (attempt_index % 4 == 3).then(|| self.choose_other_source(shard)).flatten();
        other.or_else(|| self.choose_replica(shard, attempt_index).map(PeerId::from))
    }

    /// Chooses another validator by stake, as committees do, because the endorsers of old chunks are unknown.
    pub fn choose_likely_endorser(&mut self) -> Option<PeerId> {
        let id = self.chain.head.duties().select_present(self.rng.random());
        let is_usable =
            Some(id) != self.chain.find_own_id() && !self.peers.is_banned(&self.timers, id.into());
        is_usable.then_some(id.into())
    }

    /// Chooses whom to ask for past blocks: a current validator in three of four attempts.
    pub fn choose_block_source(&mut self, attempt_index: u32) -> Option<PeerId> {
        let others = (attempt_index % 4 == 3).then(|| {
            let retired = self.list_unreleased_validators().into_iter().map(PeerId::from);
            let others = retired.chain(self.observers.iter().copied());
            Vec::from_iter(others.filter(|&peer| !self.peers.is_banned(&self.timers, peer)))
        });
        let other = others.and_then(|others| others.choose(&mut self.rng).copied());
        let validators = self.chain.head.validators().iter_validators();
        other.or_else(|| self.choose_peer(validators, attempt_index).map(PeerId::from))
    }

    /// Chooses a peer that may store `shard` and is not its replica.
    pub(super) fn choose_other_source(&mut self, shard: ShardId) -> Option<PeerId> {
        self.list_other_sources(shard).choose(&mut self.rng).copied()
    }

    /// Returns the other nodes among `sources`: nearby validators first, and observers last.
    pub fn sort_sources(&mut self, mut sources: Vec<PeerId>) -> Vec<PeerId> {
        let (head, own_id) = (&self.chain.head, self.chain.validator_id());
        let get_region = |id| head.topology().get_region_index(id);
        sources.retain(|&source| Some(source) != own_id.map(PeerId::from));
        sources.shuffle(&mut self.rng);
        sources.sort_by_key(|&source| {
            let region = head.validators().find_validator(source).map(get_region);
            (region.is_none(), region != own_id.map(get_region))
        });
        sources
    }

    fn list_other_sources(&self, shard: ShardId) -> Vec<PeerId> {
        let former_replicas = self.chain.head.state().get_former_replicas(shard).iter().copied();
        let others = former_replicas.filter(|&id| {
            Some(id) != self.chain.find_own_id() && !self.retirements.is_released(id)
        });
        let sources = others.map(PeerId::from).chain(self.observers.iter().copied());
        sources.filter(|&peer| !self.peers.is_banned(&self.timers, peer)).collect()
    }
}
