//! Proved accounts, from the current state or from a replay of a past one.

use std::{num::NonZeroUsize, ops::Range, sync::Arc, time::Duration};

use basalt_api::Problem;
use basalt_runtime::{
    AccountProof, MAX_SUBTREE_COUNT, ShardState, SubtreeReplay, find_subtree_leaves,
};
use basalt_store::StoreError;
use basalt_types::{AccountId, Hash, Height, ShardId, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::past_payments::PastPaymentCache;
use super::{Audience, BULK_QUERY_TIMEOUT, DEFAULT_QUERY_TIMEOUT, Query, QueryKind, Replica};
use crate::{Gateway, concurrency::report_internal_error};

/// Time without a read after which a replayed subtree or payment set is freed.
pub(super) const PAST_STATE_LIFETIME: Duration = Duration::from_secs(30);
/// The cached subtrees together take about as much memory as one state.
const CACHED_SUBTREE_COUNT: NonZeroUsize = NonZeroUsize::new(MAX_SUBTREE_COUNT).unwrap();
/// At a height with records, no larger shard is loaded to find its subtree roots. This is the size of
/// one subtree of a shard with 8 million accounts.
const MAX_LOADED_ACCOUNTS: u32 = 1 << 18;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountQuery {
    pub id: AccountId,
    /// The state to read. The account exists in it.
    pub summary: ShardSummary,
    /// Whether a later state is acceptable too.
    pub accepts_later_state: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountReply {
    /// Height of the chunk whose state root `proof` yields.
    pub chunk_height: Height,
    pub proof: AccountProof,
}

impl AccountQuery {
    fn get_subtree_key(&self, replica: &Replica) -> Option<SubtreeKey> {
        let index = u32::try_from(self.id.get_leaf_index(replica.spec.shard_count())).ok()?;
        let account_count = self.summary.account_count;
        (index < account_count && account_count <= basalt_types::MAX_ACCOUNTS_PER_SHARD)
            .then(|| (replica.shard, find_subtree_leaves(account_count, index)))
    }

    /// Returns the reply from `state`, if that state satisfies the query.
    fn build_reply(&self, replica: &Replica, state: &ShardState) -> Option<AccountReply> {
        let summary = state.summary();
        let chunk_height = if summary.state_root == self.summary.state_root {
            self.summary.last_chunk.height
        } else {
            self.accepts_later_state.then_some(summary.last_chunk.height)?
        };
        Some(AccountReply { chunk_height, proof: state.prove_account(&replica.spec, self.id)? })
    }
}

impl Query for AccountQuery {
    const KIND: QueryKind = QueryKind::Account;
    type Reply = AccountReply;

    fn get_timeout(&self) -> Duration {
        if self.accepts_later_state { DEFAULT_QUERY_TIMEOUT } else { BULK_QUERY_TIMEOUT }
    }

    fn get_audience(&self) -> Audience {
        if self.accepts_later_state { Audience::Replicas } else { Audience::Archives }
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        let mut reply = None;
        if replica.is_current() {
            let read_reply = |state: &ShardState| self.build_reply(replica, state);
            reply = replica.read_state(self.summary.last_chunk.height, read_reply).await?;
        }
        if let Some(reply) = reply.or_else(|| gateway.past_state.find_reply(replica, &self)) {
            return Ok(reply);
        }
        let (cache, replica) = (gateway.past_state.clone(), replica.clone());
        let ShardSummary { last_chunk, account_count, .. } = self.summary;
        let may_load_state = account_count <= MAX_LOADED_ACCOUNTS
            || gateway.find_first_record_height().is_none_or(|height| last_chunk.height < height);
        let build_reply = move || cache.build_reply(&replica, &self, may_load_state);
        gateway.limits.state_replays.run_blocking(build_reply).await
    }
}

/// A shard and the leaf indexes of one of its subtrees.
type SubtreeKey = (ShardId, Range<u32>);

struct PastSubtree {
    replay: SubtreeReplay,
    /// The roots of all subtrees after the same chunk.
    roots: Vec<Hash>,
    used_at: Instant,
}

impl PastSubtree {
    fn build_reply(&mut self, replica: &Replica, query: &AccountQuery) -> Option<AccountReply> {
        if self.replay.last_chunk() != query.summary.last_chunk {
            return None;
        }
        self.used_at = Instant::now();
        let proof = self.replay.prove_account(&replica.spec, query.id, &self.roots)?;
        Some(AccountReply { chunk_height: query.summary.last_chunk.height, proof })
    }
}

/// Recently replayed subtrees and payment sets, each at one height.
pub(crate) struct PastStateCache {
    subtrees: Mutex<LruCache<SubtreeKey, PastSubtree>>,
    pub(super) payments: PastPaymentCache,
}

impl PastStateCache {
    /// Creates the cache and the task that frees unused entries.
    pub fn start() -> Arc<Self> {
        let subtrees = Mutex::new(LruCache::new(CACHED_SUBTREE_COUNT));
        let cache = Arc::new(Self { subtrees, payments: PastPaymentCache::default() });
        let weak_cache = Arc::downgrade(&cache);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(PAST_STATE_LIFETIME).await;
                let Some(cache) = weak_cache.upgrade() else { return };
                while cache.pop_expired().is_some() {}
                cache.payments.remove_expired();
            }
        });
        cache
    }

    fn pop_expired(&self) -> Option<(SubtreeKey, PastSubtree)> {
        let mut subtrees = self.subtrees.lock();
        let is_expired = subtrees.peek_lru()?.1.used_at.elapsed() >= PAST_STATE_LIFETIME;
        is_expired.then(|| subtrees.pop_lru())?
    }

    fn find_reply(&self, replica: &Replica, query: &AccountQuery) -> Option<AccountReply> {
        self.subtrees.lock().get_mut(&query.get_subtree_key(replica)?)?.build_reply(replica, query)
    }

    fn build_reply(
        &self,
        replica: &Replica,
        query: &AccountQuery,
        may_load_state: bool,
    ) -> Result<AccountReply, Problem> {
        let reply = self.replay_subtree(replica, query, may_load_state);
        reply.map_err(report_internal_error)?.ok_or_else(|| {
            let (shard, height) = (replica.shard, query.summary.last_chunk.height);
            let mut detail =
                format!("the state of shard {shard} at height {height} is not retained");
            if !may_load_state {
                detail += "; /v1/accounts/{id}/history proves past balances without it";
            }
            replica.build_missing_problem(detail)
        })
    }

    fn replay_subtree(
        &self,
        replica: &Replica,
        query: &AccountQuery,
        may_load_state: bool,
    ) -> Result<Option<AccountReply>, StoreError> {
        let Some(key) = query.get_subtree_key(replica) else { return Ok(None) };
        let (store, spec, pointer) = (replica.get_store(), &replica.spec, query.summary.last_chunk);
        // The summary decides how much is loaded, and a peer may have invented it.
        if store.snapshots().find_latest(pointer.height) != Some(query.summary) {
            let chunk = store.chunks().get(&pointer.height)?;
            if chunk.is_none_or(|chunk| chunk.header.compute_summary() != query.summary) {
                return Ok(None);
            }
        }
        let reply_with_roots = |roots| -> Result<_, StoreError> {
            let cached = self.subtrees.lock().pop(&key).map(|subtree| subtree.replay);
            let replay = store.replay_subtree(spec, key.1.clone(), cached, pointer.height)?;
            Ok(replay.and_then(|replay| {
                let mut subtree = PastSubtree { replay, roots, used_at: Instant::now() };
                let reply = subtree.build_reply(replica, query)?;
                let _evicted = self.subtrees.lock().push(key.clone(), subtree);
                Some(reply)
            }))
        };
        if let Some(roots) = self.find_roots(replica, query)?
            && let Some(reply) = reply_with_roots(roots)?
        {
            return Ok(Some(reply));
        }
        if !may_load_state {
            return Ok(None);
        }
        // A restored or small shard has no stored roots. This also deletes a corrupt snapshot.
        let state = store.load_state(spec, pointer.height)?;
        let state = state.filter(|state| state.summary() == query.summary);
        state.map(|state| state.get_subtree_roots().to_vec()).map_or(Ok(None), reply_with_roots)
    }

    /// Returns the latest known roots at or below the height of `query`. They may be outdated.
    fn find_roots(
        &self,
        replica: &Replica,
        query: &AccountQuery,
    ) -> Result<Option<Vec<Hash>>, StoreError> {
        let pointer = query.summary.last_chunk;
        if let Some((_, subtree)) =
            self.subtrees.lock().iter().find(|(_, subtree)| subtree.replay.last_chunk() == pointer)
        {
            return Ok(Some(subtree.roots.clone()));
        }
        replica.get_store().find_subtree_roots(pointer.height)
    }
}
