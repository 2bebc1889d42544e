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
/// Number of heights by which a new [`Replay::base`] precedes the requested state.
const BASE_STATE_AGE_BLOCKS: u64 = 16;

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

/// Two past states of one shard. Each takes at most as much memory as the current state.
struct Replay {
    /// An earlier state, so that reads at descending heights need not each start from a snapshot.
    base: ShardState,
    state: ShardState,
}

/// The one replay that a node keeps, with the time of its latest use.
pub(crate) struct PastStateCache(Mutex<Option<(Replay, Instant)>>);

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
        let (replay, used_at) = entry.as_mut()?;
        query.build_reply(replica, &replay.state).inspect(|_| *used_at = Instant::now())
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
        let cached = self.0.lock().take().map(|(replay, _)| replay);
        let replay = replica.build_replay(cached, height)?;
        *self.0.lock() = replay.map(|replay| (replay, Instant::now()));
        self.find_reply(replica, query).ok_or_else(|| {
            let detail =
                format!("the state of shard {} at height {height} is not retained", replica.shard);
            Problem::new(ErrorCode::NotRetained, detail)
        })
    }
}

impl Replica {
    /// Replays the shard through `height`, from the nearest of the `cached` states and the snapshots.
    fn build_replay(
        &self,
        cached: Option<Replay>,
        height: Height,
    ) -> Result<Option<Replay>, Problem> {
        let store = self.get_store();
        let snapshots = store.snapshots().list_complete().into_iter();
        let snapshot_heights = snapshots.map(|snapshot| snapshot.last_chunk.height);
        let snapshot_height =
            snapshot_heights.filter(|&other| other <= height).max().unwrap_or_default();
        let is_usable = |state: &ShardState| {
            state.shard() == self.shard
                && (snapshot_height..=height).contains(&state.summary().last_chunk.height)
        };
        let advance_state = |mut state: ShardState, through: Height| {
            store
                .replay_chunks(&self.spec, &mut state, through)
                .map(|()| state)
                .map_err(report_internal_error)
        };
        let base_height = height.saturating_sub(BASE_STATE_AGE_BLOCKS).max(snapshot_height);
        let base = match cached {
            Some(Replay { base, state }) if is_usable(&state) => {
                return Ok(Some(Replay { base, state: advance_state(state, height)? }));
            }
            cached => cached.map(|replay| replay.base).filter(is_usable),
        };
        let base = match base {
            Some(base) => Some(advance_state(base, base_height)?),
            None => store.load_state(&self.spec, base_height).map_err(report_internal_error)?,
        };
        base.map(|base| Ok(Replay { state: advance_state(base.clone(), height)?, base }))
            .transpose()
    }
}
