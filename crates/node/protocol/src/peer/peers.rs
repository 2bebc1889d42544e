//! Bans, and the choice of peers to ask for data.

use std::cmp::Reverse;

use basalt_types::{Height, PeerId, ShardId, ValidatorId, iter_inclusion_heights};
use rand::{RngExt, seq::IndexedRandom};

use crate::{Event, HeightMessage, Message, SafetyMessage, context::Context};

/// Number of random validators asked at once for a chunk whose endorsers are unknown.
const SEARCH_WIDTH: usize = 3;

/// Removes the other candidates, unless none is preferred.
pub(crate) fn prefer_candidates(
    candidates: &mut Vec<ValidatorId>,
    is_preferred: impl Fn(ValidatorId) -> bool,
) {
    if candidates.iter().any(|&candidate| is_preferred(candidate)) {
        candidates.retain(|&candidate| is_preferred(candidate));
    }
}

impl Context {
    /// Returns whether `message` is dropped because of a ban. Endorsements still count unless the
    /// peer has sent an invalid share, because a small committee needs nearly all of its seats.
    /// The messages that reveal a fork pass too, because its branches ban each other.
    pub fn is_ignored(&self, peer: PeerId, message: &Message) -> bool {
        if let Message::Safety(
            SafetyMessage::Check { .. } | SafetyMessage::Head(_) | SafetyMessage::Conflict(_),
        ) = message
        {
            return false;
        }
        let is_endorsement =
            matches!(message, Message::AtHeight(_, HeightMessage::Endorsement { .. }));
        self.peers.is_banned(&self.timers, peer)
            && (!is_endorsement || self.peers.invalid_signers.contains(&peer))
    }

    /// Ignores `peer` for a while. `reason` must be impossible for an honest node.
    pub fn ban_peer(&mut self, peer: impl Into<PeerId>, reason: impl ToString) {
        let peer = peer.into();
        if !self.peers.is_banned(&self.timers, peer)
            && self.chain.validator_id().map(PeerId::from) != Some(peer)
        {
            self.peers.ban_peer(&self.timers, peer);
            self.outbox.report_event(Event::PeerBanned { peer, reason: reason.to_string() });
        }
    }

    /// Returns the other validators among `recipients`, the distant ones first, because the
    /// last arrival of a multicast determines its latency.
    pub fn sort_distant_first(
        &self,
        recipients: impl Iterator<Item = ValidatorId>,
    ) -> Vec<ValidatorId> {
        let (own_id, topology) = (self.chain.identity().id, self.chain.head.topology());
        let mut recipients: Vec<_> = recipients.filter(|&id| id != own_id).collect();
        recipients.sort_by_cached_key(|&id| {
            let is_local = topology.get_region_index(id) == topology.get_region_index(own_id);
            (self.get_round_trip(id).map(Reverse), is_local)
        });
        recipients
    }

    /// Chooses another validator at random. The first attempt prefers nearby ones. Only half of the
    /// attempts prefer present ones, because faulty proposers can record honest peers as absent.
    pub fn choose_peer(
        &mut self,
        candidates: impl IntoIterator<Item = ValidatorId>,
        attempt_index: u32,
    ) -> Option<ValidatorId> {
        let own_id = self.chain.validator_id();
        let is_usable = |&id: &ValidatorId| {
            Some(id) != self.chain.find_own_id() && !self.peers.is_banned(&self.timers, id.into())
        };
        let mut candidates: Vec<_> = candidates.into_iter().filter(is_usable).collect();
        if attempt_index % 8 != 7 {
            prefer_candidates(&mut candidates, |id| {
                own_id.is_some() || self.peers.responders.contains(&id)
            });
        }
        if attempt_index % 4 < 2 {
            prefer_candidates(&mut candidates, |id| self.chain.head.duties().is_present(id));
        }
        if let Some(own_id) = own_id.filter(|_| attempt_index == 0) {
            let get_region = |id| self.chain.head.topology().get_region_index(id);
            prefer_candidates(&mut candidates, |id| get_region(id) == get_region(own_id));
        }
        candidates.choose(&mut self.rng).copied()
    }

    pub fn choose_replica(&mut self, shard: ShardId, attempt_index: u32) -> Option<ValidatorId> {
        self.choose_peer(self.chain.head.placement().get_replicas(shard).to_vec(), attempt_index)
    }

    /// Chooses whom to ask for the finalized chunk of `shard` at `height`, alternating between
    /// its endorsers and the shard's replicas. Later attempts also ask another source.
    pub fn choose_chunk_holders(
        &mut self,
        shard: ShardId,
        height: Height,
        attempt_index: u32,
    ) -> Vec<PeerId> {
        let other_source = (attempt_index >= 2).then(|| self.choose_other_source(shard)).flatten();
        let endorsers = self.find_endorsers(shard, height);
        let is_even_attempt = attempt_index.is_multiple_of(2);
        let search_width = if endorsers.is_none() && !is_even_attempt { SEARCH_WIDTH } else { 0 };
        let known_holder = match endorsers {
            Some(endorsers) if is_even_attempt => self.choose_peer(endorsers, attempt_index),
            // The nearest replica has no preference, or it could serve a replay one chunk at a time.
            _ => self.choose_replica(shard, attempt_index.max(1)),
        };
        let guesses =
            (0..search_width).map(|_| self.chain.head.duties().select_present(self.rng.random()));
        known_holder.into_iter().chain(guesses).map(PeerId::from).chain(other_source).collect()
    }

    /// Returns the signers of a recent chunk. `height` is its execution height or that of its block.
    pub fn find_endorsers(&self, shard: ShardId, height: Height) -> Option<Vec<ValidatorId>> {
        let find_recent = |height| {
            self.chain.recent_blocks.iter().find(|recent| recent.duties.height() == height)
        };
        let mut blocks = iter_inclusion_heights(height).map_while(find_recent);
        let chunk = blocks.find_map(|recent| recent.finalized.block.body.find_chunk(shard))?;
        let recent = find_recent(chunk.header.get_execution_height())?;
        let committee = recent.duties.find_committee(shard, chunk.committee)?;
        Some(
            committee
                .iter_signers(&chunk.endorsements.signers)
                .map(|member| member.validator)
                .collect(),
        )
    }
}
