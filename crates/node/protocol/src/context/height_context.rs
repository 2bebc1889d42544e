//! What stays fixed while one height is being decided.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use basalt_chain::{ChainHead, Duties};
use basalt_types::bls::ShareSigner;
use basalt_types::{
    ChainSpec, FinalizedBlock, Hash, Height, PeerId, SecretKey, ShardId, SignatureShare,
    SigningPayload, ValidatorId,
};

use crate::chunk::EndorsementHistory;
use crate::{NodeSetup, ProtocolConfig, Role};

/// Number of finalized blocks kept in memory.
pub(crate) const RECENT_BLOCK_COUNT: usize = 16;

/// A validator's id and keys.
pub(crate) struct Identity {
    pub id: ValidatorId,
    pub network_key: SecretKey,
    consensus_key: Arc<dyn ShareSigner>,
    chain_id: Hash,
}

impl Identity {
    pub fn sign_payload(&self, payload: SigningPayload) -> SignatureShare {
        self.consensus_key.sign_share(&payload.compute_digest(&self.chain_id))
    }
}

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
    identity: Option<Arc<Identity>>,
}

impl HeightContext {
    pub fn new(setup: NodeSetup, head: Arc<ChainHead>, height_start: Duration) -> Self {
        let chain_id = *setup.spec.chain_id();
        let identity = match setup.role {
            Role::Validator { id, consensus_key, network_key } => {
                Some(Arc::new(Identity { id, network_key, consensus_key, chain_id }))
            }
            Role::Observer { .. } => None,
        };
        Self {
            endorsement_history: EndorsementHistory::default(),
            spec: setup.spec,
            config: setup.config,
            head,
            height_start,
            recent_blocks: VecDeque::new(),
            identity,
        }
    }

    pub(crate) fn advance_head(&mut self, finalized: FinalizedBlock, head: Arc<ChainHead>) {
        if head.height() == self.height() {
            self.endorsement_history.record_block(&self.head, &finalized.block);
            if self.recent_blocks.len() == RECENT_BLOCK_COUNT {
                self.recent_blocks.pop_front();
            }
            self.recent_blocks
                .push_back(RecentBlock { finalized, duties: self.head.duties().clone() });
        } else {
            self.recent_blocks.clear();
        }
        self.head = head;
    }

    /// The height being decided.
    pub fn height(&self) -> Height {
        self.head.height().next()
    }

    /// This node's id, or `None` for an observer.
    pub fn validator_id(&self) -> Option<ValidatorId> {
        self.identity.as_ref().map(|identity| identity.id)
    }

    pub fn identity(&self) -> &Arc<Identity> {
        self.identity.as_ref().expect("only validators take part in a height")
    }

    /// Returns when the first proposer stops waiting for certificates.
    pub fn get_endorsement_deadline(&self) -> Duration {
        self.height_start
            + Duration::from_millis(self.spec.parameters().endorsement_timeout_ms.into())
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
