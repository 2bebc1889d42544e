//! Proved accounts, from the current state or from a replay of a past one.

use std::{sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem};
use basalt_runtime::{AccountProof, ShardState};
use basalt_types::{AccountId, Height, ShardSummary};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{BULK_QUERY_TIMEOUT, DEFAULT_QUERY_TIMEOUT, Query, QueryKind, Replica};
use crate::{Gateway, concurrency::report_internal_error};

/// Time without a read after which a replayed state is freed.
const PAST_STATE_LIFETIME: Duration = Duration::from_secs(30);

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

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        let reply = replica
            .read_state(self.summary.last_chunk.height, |state| self.build_reply(replica, state));
        if let Some(reply) = reply.await?.or_else(|| gateway.past_state.find_reply(replica, &self))
        {
            return Ok(reply);
        }
        let (cache, replica) = (gateway.past_state.clone(), replica.clone());
        gateway.limits.state_replays.run_blocking(move || cache.replay_state(&replica, &self)).await
    }
}

/// The one past state that a node keeps, with the time of its latest use. A past state takes as
/// much memory as the current one.
pub(crate) struct PastStateCache(Mutex<Option<(ShardState, Instant)>>);

impl PastStateCache {
    /// Creates the cache and the task that frees an unused state.
    pub fn start() -> Arc<Self> {
        let cache = Arc::new(Self(Mutex::new(None)));
        let weak_cache = Arc::downgrade(&cache);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(PAST_STATE_LIFETIME).await;
                let Some(cache) = weak_cache.upgrade() else { return };
                let _expired =
                    cache.0.lock().take_if(|(_, used_at)| used_at.elapsed() >= PAST_STATE_LIFETIME);
            }
        });
        cache
    }

    fn find_reply(&self, replica: &Replica, query: &AccountQuery) -> Option<AccountReply> {
        let mut entry = self.0.lock();
        let (state, used_at) = entry.as_mut()?;
        query.build_reply(replica, state).inspect(|_| *used_at = Instant::now())
    }

    fn replay_state(
        &self,
        replica: &Replica,
        query: &AccountQuery,
    ) -> Result<AccountReply, Problem> {
        // The replay that this request waited for may have produced the same state.
        if let Some(reply) = self.find_reply(replica, query) {
            return Ok(reply);
        }
        let height = query.summary.last_chunk.height;
        let cached_state = self.0.lock().take().map(|(state, _)| state);
        let state = match cached_state.and_then(|state| replica.advance_state(state, height)) {
            Some(state) => Some(state),
            None => replica
                .get_store()
                .load_state(&replica.spec, height)
                .map_err(report_internal_error)?,
        };
        *self.0.lock() = state.map(|state| (state, Instant::now()));
        self.find_reply(replica, query).ok_or_else(|| {
            let detail =
                format!("the state of shard {} at height {height} is not retained", replica.shard);
            Problem::new(ErrorCode::NotRetained, detail)
        })
    }
}

impl Replica {
    /// Applies the stored chunks through `height` to `state`, unless a snapshot is nearer.
    fn advance_state(&self, mut state: ShardState, height: Height) -> Option<ShardState> {
        let heights = state.summary().last_chunk.height.next()..=height;
        let snapshots = self.get_store().snapshots().list_complete();
        let has_nearer_snapshot =
            snapshots.iter().any(|snapshot| heights.contains(&snapshot.last_chunk.height));
        if state.shard() != self.shard || heights.is_empty() || has_nearer_snapshot {
            return None;
        }
        for height in self.get_store().chunks().list_keys(heights) {
            let chunk = self.get_store().chunks().get(&height).ok()??;
            state.commit(state.execute_certified(&self.spec, &chunk).ok()?);
        }
        Some(state)
    }
}
