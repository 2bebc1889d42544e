//! Delivery of queries to the replicas of a shard: this node first, then its region, then others.

use std::{collections::HashMap, sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem};
use basalt_types::encoding::{decode, encode};
use basalt_types::{PeerId, ShardId, ValidatorId};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout};

use crate::Gateway;
use crate::concurrency::{ClientId, Requester};
use crate::replica::{
    AccountQuery, BlockQuery, ChunkQuery, EventsQuery, OutcomesQuery, Query, QueryKind,
    SnapshotListQuery, SnapshotPartQuery, StatementQuery, SubmitQuery, read_block,
};

/// Maximum size of a query or a reply between two gateways. It fits the largest chunk.
pub const MAX_PEER_MESSAGE_BYTES: usize = (8 << 20) + (64 << 10);
/// Version of the encoding of queries and replies.
const QUERY_VERSION: u8 = 1;
/// Maximum number of other nodes that one route asks, not counting those that answer `NotRetained`.
const MAX_PEER_ATTEMPTS: usize = 4;
/// Time for which a peer that gave no valid reply is asked last.
const FAILURE_PENALTY: Duration = Duration::from_secs(10);

/// The time of each validator's latest failure.
#[derive(Default)]
pub(crate) struct PeerFailures(Mutex<HashMap<ValidatorId, Instant>>);

/// A bounded sequence of attempts on the replicas of one shard.
pub(crate) struct Route<'a> {
    gateway: &'a Arc<Gateway>,
    shard: ShardId,
    has_tried_local: bool,
    /// Selected on first use, so that a local answer costs no peer selection.
    peers: Option<std::vec::IntoIter<ValidatorId>>,
    current_peer: Option<ValidatorId>,
    queried_peer_count: usize,
    /// Number of peers that answered `NotRetained`.
    not_retained_count: usize,
    has_lost_reply: bool,
    problem: Option<Problem>,
}

impl<'a> Route<'a> {
    pub fn new(gateway: &'a Arc<Gateway>, shard: ShardId) -> Self {
        Self {
            gateway,
            shard,
            has_tried_local: false,
            peers: None,
            current_peer: None,
            queried_peer_count: 0,
            not_retained_count: 0,
            has_lost_reply: false,
            problem: None,
        }
    }

    /// Creates a route that omits this node's own replica.
    pub fn new_remote(gateway: &'a Arc<Gateway>, shard: ShardId) -> Self {
        Self { has_tried_local: true, ..Self::new(gateway, shard) }
    }

    /// Creates a route that asks only `peer`, for a query whose shard is ignored.
    pub fn new_to_peer(gateway: &'a Arc<Gateway>, peer: ValidatorId) -> Self {
        Self { peers: Some(vec![peer].into_iter()), ..Self::new_remote(gateway, ShardId(0)) }
    }

    /// Returns the reply of the next replica that answers, or `None` once no attempt remains.
    pub async fn fetch_next_reply<Q: Query>(&mut self, query: &Q) -> Option<Q::Reply> {
        let gateway = self.gateway;
        if !std::mem::replace(&mut self.has_tried_local, true)
            && let Some(replica) = gateway.replicas.get(&self.shard)
        {
            let result = timeout(query.get_timeout(), query.clone().answer(gateway, replica)).await;
            if let Some(reply) = self.record_result(result.ok()) {
                return Some(reply);
            }
        }
        let request = Bytes::from(encode(&(QUERY_VERSION, Q::KIND, self.shard, query)));
        while self.queried_peer_count - self.not_retained_count < MAX_PEER_ATTEMPTS
            && let Some(peer) =
                self.peers.get_or_insert_with(|| gateway.select_peers(self.shard)).next()
        {
            self.current_peer = Some(peer);
            self.queried_peer_count += 1;
            let result = match gateway.limits.outgoing_queries.acquire().await {
                Ok(_permit) => {
                    let reply = timeout(
                        query.get_timeout(),
                        gateway.backend.query_peer(peer.into(), request.clone()),
                    );
                    reply.await.ok().flatten().and_then(|bytes| decode(&bytes).ok())
                }
                Err(problem) => {
                    self.record_problem(problem);
                    return None;
                }
            };
            let label =
                result.as_ref().map_or(
                    "lost",
                    |result: &Result<_, _>| if result.is_ok() { "answered" } else { "refused" },
                );
            gateway.metrics.peer_queries.get_or_create(&[("result", label)]).inc();
            if let Some(reply) = self.record_result(result) {
                return Some(reply);
            }
        }
        None
    }

    /// Returns the first reply for which `is_valid` holds.
    pub async fn fetch_valid_reply<Q: Query>(
        mut self,
        query: &Q,
        is_valid: impl Fn(&Q::Reply) -> bool,
    ) -> Result<Q::Reply, Problem> {
        while let Some(reply) = self.fetch_next_reply(query).await {
            if self.is_local() || is_valid(&reply) {
                return Ok(reply);
            }
            self.reject_reply();
        }
        Err(self.into_problem())
    }

    /// Returns whether the latest reply came from this node, and so needs no verification.
    pub fn is_local(&self) -> bool {
        self.current_peer.is_none()
    }

    /// Returns whether some replica may have processed a query without giving a valid reply.
    pub fn has_lost_reply(&self) -> bool {
        self.has_lost_reply
    }

    /// Records that the latest reply failed verification.
    pub fn reject_reply(&mut self) {
        tracing::warn!(peer = ?self.current_peer, shard = %self.shard, "a replica's reply failed verification");
        self.record_result::<()>(None);
    }

    /// Returns the error of a route without a valid reply. It is retryable unless every replica
    /// answered `NotRetained`, because a replica that was not asked may have the data.
    pub fn into_problem(self) -> Problem {
        let Self { gateway, shard, not_retained_count, .. } = self;
        let problem = self.problem.unwrap_or_else(|| build_unavailable_problem(shard));
        let unconfirmed_count = gateway.iter_peer_replicas(shard).count() - not_retained_count;
        if problem.code != ErrorCode::NotRetained || unconfirmed_count == 0 {
            return problem;
        }
        let detail = format!(
            "{unconfirmed_count} unavailable replicas of shard {shard} may have the data; on another, {}",
            problem.detail
        );
        Problem::new(ErrorCode::HistoryUnavailable, detail)
    }

    fn record_result<T>(&mut self, result: Option<Result<T, Problem>>) -> Option<T> {
        use ErrorCode::{HistoryUnavailable, NodeBehind, NotRetained, Overloaded};
        let problem = match result {
            Some(Ok(reply)) => return Some(reply),
            // Only these codes pass, with their own fields, so a peer cannot forge a rejection.
            Some(Err(Problem {
                code: code @ (HistoryUnavailable | NodeBehind | NotRetained | Overloaded),
                detail,
                ..
            })) => Problem::new(code, truncate_detail(&detail)),
            _ => {
                self.has_lost_reply = true;
                self.gateway
                    .peer_failures
                    .0
                    .lock()
                    .extend(self.current_peer.map(|peer| (peer, Instant::now())));
                build_unavailable_problem(self.shard)
            }
        };
        self.record_problem(problem);
        None
    }

    fn record_problem(&mut self, problem: Problem) {
        if problem.code == ErrorCode::NotRetained && !self.is_local() {
            self.not_retained_count += 1;
        }
        if problem.retryable || self.problem.is_none() {
            self.problem = Some(problem);
        }
    }
}

/// Bounds text from a peer, which a batch response may repeat for every item.
pub(crate) fn truncate_detail(detail: &str) -> &str {
    const MAX_DETAIL_BYTES: usize = 256;
    &detail[..detail.floor_char_boundary(MAX_DETAIL_BYTES)]
}

pub(crate) fn build_unavailable_problem(shard: ShardId) -> Problem {
    Problem::new(
        ErrorCode::ShardUnavailable,
        format!("no replica of shard {shard} gave a valid reply in time"),
    )
}

fn decode_query<Q: Query>(request: &[u8]) -> Result<(ShardId, Q), Problem> {
    decode(request).map_err(|error| Problem::new(ErrorCode::MalformedRequest, error))
}

impl Gateway {
    /// Answers a query that another node sent through [`crate::Backend::query_peer`]. It uses only
    /// local data, so a query travels one hop at most.
    pub async fn answer_peer_query(self: &Arc<Self>, peer: PeerId, request: Bytes) -> Bytes {
        let requester = Requester::new(ClientId::Peer(peer));
        let reply = requester.run_future(self.dispatch_query(&request)).await.and_then(|reply| {
            if reply.len() <= MAX_PEER_MESSAGE_BYTES {
                return Ok(reply);
            }
            let detail =
                format!("a reply of {} bytes exceeds {MAX_PEER_MESSAGE_BYTES}", reply.len());
            Err(Problem::new(ErrorCode::Overloaded, detail))
        });
        reply.unwrap_or_else(|problem| encode(&Err::<(), _>(problem))).into()
    }

    async fn dispatch_query(self: &Arc<Self>, mut request: &[u8]) -> Result<Vec<u8>, Problem> {
        let _permit = self.limits.incoming_queries.acquire().await?;
        let Ok((QUERY_VERSION, kind)) = borsh::BorshDeserialize::deserialize(&mut request) else {
            return Err(Problem::new(ErrorCode::MalformedRequest, "unknown query version or kind"));
        };
        match kind {
            QueryKind::Submit => self.answer_query::<SubmitQuery>(request).await,
            QueryKind::Outcomes => self.answer_query::<OutcomesQuery>(request).await,
            QueryKind::Account => self.answer_query::<AccountQuery>(request).await,
            QueryKind::Statement => self.answer_query::<StatementQuery>(request).await,
            QueryKind::Events => self.answer_query::<EventsQuery>(request).await,
            QueryKind::Block => {
                // A validator has blocks even if it stores no shard.
                let (_, BlockQuery(height)) = decode_query(request)?;
                Ok(encode(&read_block(self, height).await))
            }
            QueryKind::Chunk => self.answer_query::<ChunkQuery>(request).await,
            QueryKind::SnapshotList => self.answer_query::<SnapshotListQuery>(request).await,
            QueryKind::SnapshotPart => self.answer_query::<SnapshotPartQuery>(request).await,
        }
    }

    async fn answer_query<Q: Query>(self: &Arc<Self>, request: &[u8]) -> Result<Vec<u8>, Problem> {
        let (shard, query) = decode_query::<Q>(request)?;
        let replica = self.replicas.get(&shard).ok_or_else(|| build_unavailable_problem(shard))?;
        let result = timeout(query.get_timeout(), query.answer(self, replica)).await;
        Ok(encode(&result.map_err(|_| build_unavailable_problem(shard))?))
    }

    fn iter_peer_replicas(&self, shard: ShardId) -> impl Iterator<Item = ValidatorId> {
        self.spec.get_replicas(shard).iter().copied().filter(|&peer| Some(peer) != self.validator)
    }

    fn select_peers(&self, shard: ShardId) -> std::vec::IntoIter<ValidatorId> {
        self.rank_connected_peers(self.iter_peer_replicas(shard).collect()).into_iter()
    }

    /// Returns the connected ones of `peers`, in the order in which to ask them.
    pub(crate) fn rank_connected_peers(&self, mut peers: Vec<ValidatorId>) -> Vec<ValidatorId> {
        peers.retain(|&peer| self.backend.is_peer_connected(peer.into()));
        peers.shuffle(&mut rand::rng());
        let (now, failures) = (Instant::now(), self.peer_failures.0.lock());
        peers.sort_by_cached_key(|peer| {
            let has_failed =
                failures.get(peer).is_some_and(|failed_at| now - *failed_at < FAILURE_PENALTY);
            (has_failed, self.spec.get_validator(*peer).region != self.region)
        });
        peers
    }
}
