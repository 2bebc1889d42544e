//! What a validator does for an observer, which has no connection to other observers.

use std::{sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem};
use basalt_types::encoding::decode;
use basalt_types::{Height, PeerId, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::timeout;

use super::{
    BULK_QUERY_TIMEOUT, DEFAULT_QUERY_TIMEOUT, OutcomesQuery, OutcomesReply, encode_query,
};
use crate::Gateway;

/// An observer that takes longer to say whether it stores a shard is unreachable.
const OBSERVER_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks for the other observers that may store a shard, or for all of them.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ObserverListQuery(pub Option<ShardId>);

impl ObserverListQuery {
    pub const TIMEOUT: Duration = DEFAULT_QUERY_TIMEOUT;
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ObserverEntry {
    pub observer: PeerId,
    pub is_reachable: bool,
}

impl Gateway {
    pub(super) async fn list_other_observers(
        self: &Arc<Self>,
        requester: PeerId,
        ObserverListQuery(shard): ObserverListQuery,
    ) -> Vec<ObserverEntry> {
        let probe_observer = async |observer: PeerId| {
            let mut is_reachable = self.backend.is_peer_connected(observer);
            if is_reachable && let Some(shard) = shard {
                // Every release answers this at once, with `NotRetained` if it lacks the shard.
                let query = OutcomesQuery { chunk_height: Height(0), ids: Vec::new() };
                let reply = self.backend.query_peer(observer, encode_query(shard, &query));
                let reply = timeout(OBSERVER_PROBE_TIMEOUT, reply).await.ok().flatten();
                match reply.map(|bytes| decode::<Result<OutcomesReply, Problem>>(&bytes)) {
                    Some(Ok(Err(Problem { code: ErrorCode::NotRetained, .. }))) => return None,
                    reply => is_reachable = reply.is_some(),
                }
            }
            Some(ObserverEntry { observer, is_reachable })
        };
        let mut observers = self.backend.list_allowed_observers();
        observers.retain(|&observer| observer != requester);
        join_all(observers.into_iter().map(probe_observer)).await.into_iter().flatten().collect()
    }

    /// Returns the encoded reply of `observer` to `request`.
    pub(super) async fn relay_request(
        &self,
        requester: PeerId,
        observer: PeerId,
        request: &[u8],
    ) -> Result<Vec<u8>, Problem> {
        let build_problem = || {
            let detail = "an allowed observer that may have the history did not answer";
            Problem::new(ErrorCode::HistoryUnavailable, detail)
        };
        if observer == requester || !self.backend.list_allowed_observers().contains(&observer) {
            return Err(build_problem());
        }
        let _permit = self.limits.relayed_queries.try_acquire()?;
        let reply = self.backend.query_peer(observer, Bytes::copy_from_slice(request));
        let reply = timeout(BULK_QUERY_TIMEOUT, reply).await.ok().flatten();
        reply.map(Vec::from).ok_or_else(build_problem)
    }
}
