//! Delivery of queries to the replicas of a shard: this node first, then its region, then others.

use std::sync::Arc;

use basalt_api::{ErrorCode, HeightRange, Problem};
use basalt_types::{PeerId, ShardId, ValidatorId, encoding::decode};
use rand::seq::SliceRandom;
use tokio::time::timeout;

use crate::replica::{Query, encode_query};
use crate::{Gateway, peer_ranking::Penalty};

/// Maximum size of a query or a reply between two gateways. It fits the largest chunk.
pub const MAX_PEER_MESSAGE_BYTES: usize = (8 << 20) + (64 << 10);
/// Maximum number of other nodes that one route asks, not counting those that answer `NotRetained`.
const MAX_PEER_ATTEMPTS: usize = 4;

/// A bounded sequence of attempts on the replicas of one shard.
pub(crate) struct Route<'a> {
    gateway: &'a Arc<Gateway>,
    pub shard: ShardId,
    has_tried_local: bool,
    /// Selected on first use, so that a local answer costs no peer selection.
    peers: Option<std::vec::IntoIter<PeerId>>,
    current_peer: Option<PeerId>,
    queried_peer_count: usize,
    /// The peers that answered `NotRetained`.
    peers_without_data: Vec<PeerId>,
    /// The intersection of the ranges that replicas reported as missing.
    missing_heights: Option<HeightRange>,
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
            peers_without_data: Vec::new(),
            missing_heights: None,
            has_lost_reply: false,
            problem: None,
        }
    }

    /// Creates a route that asks only `peer`.
    pub fn new_to_peer(gateway: &'a Arc<Gateway>, shard: ShardId, peer: PeerId) -> Self {
        let peers = Some(vec![peer].into_iter());
        Self { peers, has_tried_local: true, ..Self::new(gateway, shard) }
    }

    /// Omits this node's own replica, which has just failed with `problem`.
    pub fn skip_local_replica(&mut self, problem: Problem) {
        self.has_tried_local = true;
        self.record_problem(problem);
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
        let (shard, request) = (self.shard, encode_query(self.shard, query));
        let select_peers = || {
            gateway.rank_peers(iter_peer_replicas(gateway, shard), query.get_audience()).into_iter()
        };
        while self.queried_peer_count - self.peers_without_data.len() < MAX_PEER_ATTEMPTS
            && let Some(peer) = self.peers.get_or_insert_with(select_peers).next()
        {
            self.current_peer = Some(peer);
            self.queried_peer_count += 1;
            let result = match gateway.limits.outgoing_queries.acquire().await {
                Ok(_permit) => {
                    let reply = timeout(
                        query.get_timeout(),
                        gateway.backend.query_peer(peer, request.clone()),
                    );
                    tokio::select! {
                        biased;
                        reply = reply => reply.ok().flatten().and_then(|bytes| decode(&bytes).ok()),
                        () = gateway.wait_for_failed_probe(peer) => None,
                    }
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
        Err(self.build_problem())
    }

    /// Returns whether the latest reply came from this node, and so needs no verification.
    pub fn is_local(&self) -> bool {
        self.current_peer.is_none()
    }

    /// Returns the peer that gave the latest reply, unless this node did.
    pub fn get_current_peer(&self) -> Option<PeerId> {
        self.current_peer
    }

    /// Returns whether a query may have had an effect that the replies do not show: a reply was
    /// lost, or another node, which may be faulty, received the query.
    pub fn may_have_hidden_effect(&self) -> bool {
        self.has_lost_reply || !self.is_local()
    }

    /// Records that the latest reply is invalid, or that the data to verify it is unavailable.
    pub fn reject_reply(&mut self) {
        tracing::warn!(peer = ?self.current_peer, shard = %self.shard, "a replica's reply is invalid, or its proof is unavailable");
        self.record_result::<()>(None);
    }

    /// Records that the latest reply had a `Congested` refusal. Returns whether to accept that as
    /// the answer: if it came from this node, or from a peer that was ranked among the congested
    /// ones. So a congested shard gets one further query per replica and penalty, not per request.
    pub fn confirm_congestion(&self) -> bool {
        let penalties = &self.gateway.peer_penalties;
        self.current_peer.is_none_or(|peer| penalties.penalize_peer(peer, Penalty::Congested))
    }

    /// Makes each remaining replica equally likely to be asked next.
    pub fn shuffle_remaining_peers(&mut self) {
        if let Some(peers) = &mut self.peers {
            peers.as_mut_slice().shuffle(&mut rand::rng());
        }
    }

    /// Returns the error of a route without a valid reply. It is retryable unless every replica
    /// answered `NotRetained`, because a replica that was not asked may have the data.
    pub fn build_problem(&self) -> Problem {
        let shard = self.shard;
        let mut problem = self.problem.clone().unwrap_or_else(|| build_unavailable_problem(shard));
        let unconfirmed_count = iter_peer_replicas(self.gateway, shard)
            .filter(|&peer| !self.peers_without_data.contains(&peer.into()))
            .count();
        if problem.code == ErrorCode::NotRetained && unconfirmed_count > 0 {
            let detail = format!(
                "{unconfirmed_count} unavailable replicas of shard {shard} may have the data; on another, {}",
                problem.detail
            );
            problem = Problem::new(ErrorCode::HistoryUnavailable, detail);
        }
        Problem { missing_heights: self.missing_heights.map(Box::new), ..problem }
    }

    fn record_result<T>(&mut self, result: Option<Result<T, Problem>>) -> Option<T> {
        match result {
            Some(Ok(reply)) => return Some(reply),
            Some(Err(problem)) => self.record_problem(problem),
            None => self.record_failure(),
        }
        None
    }

    fn record_failure(&mut self) {
        self.has_lost_reply = true;
        self.problem = Some(build_unavailable_problem(self.shard));
        if let Some(peer) = self.current_peer {
            self.gateway.peer_penalties.penalize_peer(peer, Penalty::Failed);
        }
    }

    /// Records why the latest replica could not answer, or could answer only in part.
    pub fn record_problem(&mut self, Problem { code, detail, missing_heights, .. }: Problem) {
        use ErrorCode::{HistoryUnavailable, NodeBehind, NotRetained, Overloaded};
        // Only these codes pass, with their own fields, so a peer cannot forge a rejection.
        if !matches!(code, HistoryUnavailable | NodeBehind | NotRetained | Overloaded) {
            return self.record_failure();
        }
        if code == NotRetained {
            self.peers_without_data.extend(self.current_peer);
        }
        if let Some(reported) = missing_heights {
            let known = self.missing_heights.get_or_insert(*reported);
            (known.first, known.last) =
                (known.first.max(reported.first), known.last.min(reported.last));
        }
        if code.is_retryable() || self.problem.is_none() {
            self.problem = Some(Problem::new(code, truncate_detail(&detail)));
        }
    }
}

fn iter_peer_replicas(gateway: &Gateway, shard: ShardId) -> impl Iterator<Item = ValidatorId> {
    let replicas = gateway.replicas.get_placement().get_replicas(shard).to_vec();
    replicas.into_iter().filter(|&peer| Some(peer) != gateway.validator)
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
