//! What stays fixed while one height is being decided.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use basalt_chain::{ChainHead, Duties};
use basalt_kernel::Identity;
use basalt_types::{
    ChainSpec, FinalizedBlock, Height, MAX_INCLUSION_DELAY_BLOCKS, PeerId, ShardId, ValidatorId,
    ValidatorSet,
};

use crate::chunk::EndorsementHistory;
use crate::{NodeSetup, ProtocolConfig, Role};

/// After this many blocks without a timely chunk, producers stop yielding to late ones.
pub(crate) const MAX_DISPLACEMENT_RUN_BLOCKS: usize = 8;

/// Number of finalized blocks kept in memory.
pub(crate) const RECENT_BLOCK_COUNT: usize = 16;

/// A finalized block with the duties of its height.
pub(crate) struct RecentBlock {
    pub finalized: FinalizedBlock,
    pub duties: Arc<Duties>,
}

/// The finalized chain, and this node's identity and settings.
pub(crate) struct HeightContext {
    pub spec: Arc<ChainSpec>,
    pub config: ProtocolConfig,
    pub head: Arc<ChainHead>,
    /// When the height after `head` starts. It may be in the future.
    pub height_start: Duration,
    /// Consecutive blocks that end with the head.
    pub recent_blocks: VecDeque<RecentBlock>,
    pub endorsement_history: EndorsementHistory,
    /// One for each pair of keys, the one in use first. Empty for an observer.
    identities: Vec<Arc<Identity>>,
    /// Whether the validators of the current height include the first identity.
    is_member: bool,
}

impl HeightContext {
    pub fn new(setup: NodeSetup, head: Arc<ChainHead>, height_start: Duration) -> Self {
        let domain = *setup.spec.signing_domain();
        let identities = match setup.role {
            Role::Validator { id, consensus_key, network_key } => {
                let keys = [(consensus_key, network_key)].into_iter().chain(setup.other_keys);
                keys.map(|(consensus_key, network_key)| {
                    Arc::new(Identity::new(id, network_key, consensus_key, domain))
                })
                .collect()
            }
            Role::Observer { .. } => Vec::new(),
        };
        let mut context = Self {
            endorsement_history: EndorsementHistory::new(&setup.config),
            spec: setup.spec,
            config: setup.config,
            head,
            height_start,
            recent_blocks: VecDeque::new(),
            identities,
            is_member: false,
        };
        context.select_identity();
        context
    }

    fn select_identity(&mut self) {
        let validators = self.head.validators();
        let index = self.identities.iter().position(|identity| {
            validators.config().is_member(identity.id)
                && validators.get_validator(identity.id).network_key
                    == identity.network_key.get_public_key()
        });
        self.is_member = index.inspect(|&index| self.identities.swap(0, index)).is_some();
    }

    pub(crate) fn advance_head(&mut self, finalized: FinalizedBlock, head: Arc<ChainHead>) {
        if head.height() == self.height() {
            if self.recent_blocks.len() == RECENT_BLOCK_COUNT {
                self.recent_blocks.pop_front();
            }
            self.recent_blocks
                .push_back(RecentBlock { finalized, duties: self.head.duties().clone() });
        } else {
            self.recent_blocks.clear();
        }
        let previous = std::mem::replace(&mut self.head, head);
        if previous.validators().epoch() != self.head.validators().epoch() {
            self.select_identity();
        }
    }

    /// The height being decided.
    pub fn height(&self) -> Height {
        self.head.height().next()
    }

    /// This node's id, or `None` unless it can sign as a validator of the current height.
    pub fn validator_id(&self) -> Option<ValidatorId> {
        self.find_own_id().filter(|_| self.is_member)
    }

    /// Returns the id that this node has, had or will have as a validator.
    pub fn find_own_id(&self) -> Option<ValidatorId> {
        self.identities.first().map(|identity| identity.id)
    }

    /// The keys of this node in all epochs.
    pub fn identities(&self) -> &[Arc<Identity>] {
        &self.identities
    }

    /// Returns the latest validators that this node knows to sign a height.
    pub fn get_latest_validators(&self) -> Arc<ValidatorSet> {
        let (proven, following) =
            (self.spec.get_latest_validators(), self.head.following_duties().validators());
        if following.epoch() > proven.epoch() { following.clone() } else { proven }
    }

    /// Returns the id of `peer` if it is a validator of any known epoch.
    pub fn find_any_validator(&self, peer: PeerId) -> Option<ValidatorId> {
        (peer.as_index() < self.get_latest_validators().validator_count())
            .then_some(ValidatorId(peer.0))
    }

    /// Returns whether `id` was removed so long ago that each transaction that it accepted has expired.
    pub fn has_only_expired_transactions(&self, id: ValidatorId) -> bool {
        let max_expiry_blocks = self.spec.parameters().max_expiry_blocks.into();
        let validators =
            self.spec.get_validator_set(self.head.height().saturating_sub(max_expiry_blocks));
        validators.config().retired.contains(&id)
    }

    pub fn identity(&self) -> &Arc<Identity> {
        self.identities.first().expect("only validators take part in a height")
    }

    /// Returns when the first proposer stops waiting for certificates.
    pub fn get_endorsement_deadline(&self) -> Duration {
        self.height_start
            + Duration::from_millis(self.spec.parameters().endorsement_timeout_ms.into())
    }

    /// Returns whether most shards have no timely chunk in the head's block.
    pub fn is_loaded(&self) -> bool {
        self.recent_blocks.back().is_some_and(|recent| {
            2 * recent.finalized.block.body.count_timely_chunks() < self.spec.shard_count().into()
        })
    }

    /// Returns whether one of the latest `block_count` blocks has a timely chunk of `shard`.
    pub fn has_timely_chunk(&self, shard: ShardId, block_count: usize) -> bool {
        let blocks = self.recent_blocks.iter().rev().take(block_count);
        let mut chunks = blocks.filter_map(|recent| recent.finalized.block.body.find_chunk(shard));
        chunks.any(|chunk| chunk.header.delay_blocks == 0)
    }

    /// Returns whether the chunks of `shard` keep coming and take its pending transactions, of which
    /// the oldest arrived at `oldest_arrival`. Large chunks do so although all of them are late.
    pub fn is_shard_served(&self, shard: ShardId, oldest_arrival: Option<Height>) -> bool {
        let chunk_height = self.head.ledger().shards()[shard.as_index()].last_chunk.height;
        let count_blocks = |height| self.head.height().count_blocks_since(height);
        count_blocks(chunk_height) <= MAX_INCLUSION_DELAY_BLOCKS.into()
            && oldest_arrival
                .is_none_or(|height| count_blocks(height) < MAX_DISPLACEMENT_RUN_BLOCKS as u64)
    }

    /// Returns whether this height's chunk of `shard` yields to an earlier one of `producer`.
    ///
    /// It does not yield to the replica whose turn is next, which could otherwise cancel all turns but its
    /// own. Colluding replicas could too, so a run of displacements ends unless the load explains it, or
    /// `is_served` by [`Self::is_shard_served`], which only replicas know.
    ///
    /// Under load, demotions shift the schedule in most blocks and often give an honest `producer` the
    /// next turn once. That turn then counts only if the current schedule also has the earlier one.
    pub fn may_displace_turn(
        &self,
        shard: ShardId,
        producer: ValidatorId,
        is_served: bool,
    ) -> bool {
        let duties = self.head.duties();
        let has_next_turn = duties.find_backup_producer(shard) == Some(producer);
        if !self.is_loaded() {
            return !has_next_turn
                && (is_served || self.has_timely_chunk(shard, MAX_DISPLACEMENT_RUN_BLOCKS));
        }
        let has_earlier_turn = |delay_blocks: u8| {
            let height = Height(self.height().0.saturating_sub(delay_blocks.into()));
            duties.predict_chunk_producer(shard, height) == producer
        };
        !(has_next_turn && (1..=MAX_INCLUSION_DELAY_BLOCKS).any(has_earlier_turn))
    }

    /// Returns whether the next block may include a chunk of `shard` with `execution_height`.
    pub fn is_includable(&self, shard: ShardId, execution_height: Height) -> bool {
        self.head.find_duties(execution_height).is_some()
            && self.head.ledger().shards()[shard.as_index()].last_chunk.height < execution_height
    }

    /// Returns whether `peer` may produce the chunk of `shard` with `execution_height`, and one of
    /// the next two blocks may include that.
    pub fn is_upcoming_producer(
        &self,
        peer: impl Into<PeerId>,
        shard: ShardId,
        execution_height: Height,
    ) -> bool {
        let following =
            Some(self.head.following_duties()).filter(|duties| duties.height() == execution_height);
        shard.0 < self.spec.shard_count()
            && (following.is_some() || self.is_includable(shard, execution_height))
            && following
                .or(self.head.find_duties(execution_height))
                .is_some_and(|duties| duties.may_produce(ValidatorId(peer.into().0), shard))
    }
}
