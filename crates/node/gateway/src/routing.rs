//! Delivery of queries to the replicas of a shard: this node first, then its region, then others.
//! A query for history continues with the other [sources](crate::sources).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use basalt_api::{ErrorCode, HeightRange, Problem};
use basalt_types::{Height, ShardId, encoding::decode};
use borsh::BorshDeserialize;
use bytes::Bytes;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use crate::replica::{
    Audience, ObserverEntry, ObserverListQuery, Query, address_request, encode_query,
};
use crate::sources::{RelayDelays, Source, SourceList};
use crate::{Gateway, peer_ranking::Penalty};

/// Maximum size of a query or a reply between two gateways. It fits the largest chunk.
pub const MAX_PEER_MESSAGE_BYTES: usize = basalt_types::MAX_ENCODED_CHUNK_BYTES + (64 << 10);
/// Maximum number of other nodes that one route asks, not counting those that answer `NotRetained`.
const MAX_PEER_ATTEMPTS: usize = 4;
/// A peer that takes longer is asked last for a while. The SDKs cancel a request before the longest
/// query times out, so without this a slow peer would get every retry.
pub(crate) const SLOW_PEER_DURATION: Duration = Duration::from_secs(3);
/// Time without a reply after which a route pings its [sources](crate::silent_peers).
const PING_DELAY: Duration = Duration::from_millis(500);
/// The timeout of an urgent query at its first peer, if another can be asked, and what each item adds.
const URGENT_TIMEOUT: Duration = Duration::from_millis(400);
const URGENT_TIME_PER_ITEM: Duration = Duration::from_micros(200);
const SILENCE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The sources that a route lists next. Each group is listed on first use, so that a local answer
/// costs no peer selection.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Local,
    Replicas,
    FormerReplicas,
    Observers,
    /// Every node that could have the data is listed.
    Complete,
    /// The route asks no further node, although some could have the data.
    Incomplete,
}

/// A bounded sequence of attempts on the replicas of one shard.
#[derive(Clone)]
pub(crate) struct Route<'a> {
    gateway: &'a Arc<Gateway>,
    pub shard: ShardId,
    stage: Stage,
    queue: VecDeque<Source>,
    /// The sources that were silent at their turn, or have recently lacked the data. They follow the last stage.
    deferred: VecDeque<Source>,
    source: Source,
    /// Whether `source` has answered `NotRetained`.
    is_source_confirmed: bool,
    /// The number of listed sources, reachable or not, that have not answered `NotRetained`.
    unconfirmed_count: usize,
    /// The number of those that are other nodes and have been asked.
    attempt_count: usize,
    /// The intersection of the ranges that replicas reported as missing.
    missing_heights: Option<HeightRange>,
    has_hidden_effect: bool,
    /// A peer that takes longer is asked last for a while.
    slow_duration: Duration,
    relay_delays: RelayDelays,
    problem: Option<Problem>,
}

impl<'a> Route<'a> {
    pub fn new(gateway: &'a Arc<Gateway>, shard: ShardId) -> Self {
        Self {
            gateway,
            shard,
            stage: Stage::Local,
            queue: VecDeque::new(),
            deferred: VecDeque::new(),
            source: Source::Local,
            is_source_confirmed: true,
            unconfirmed_count: 0,
            attempt_count: 0,
            missing_heights: None,
            has_hidden_effect: false,
            slow_duration: SLOW_PEER_DURATION,
            relay_delays: RelayDelays::default(),
            problem: None,
        }
    }

    /// Creates a route for one of the many chunks of a page, whose delays add up.
    pub fn new_for_scan(gateway: &'a Arc<Gateway>, shard: ShardId) -> Self {
        Self { slow_duration: PING_DELAY, ..Self::new(gateway, shard) }
    }

    /// Creates a route that asks only `source`. Its errors are retryable.
    pub fn new_to_source(gateway: &'a Arc<Gateway>, shard: ShardId, source: Source) -> Self {
        let (stage, queue) = (Stage::Incomplete, [source].into());
        Self { stage, queue, source, unconfirmed_count: 1, ..Self::new(gateway, shard) }
    }

    /// Omits this node's own replica, which has just failed with `problem`.
    pub fn skip_local_replica(&mut self, problem: Problem) {
        self.stage = Stage::Replicas;
        self.record_problem(problem);
    }

    /// Returns the reply of the next replica that answers, or `None` once no attempt remains.
    /// The current scope keeps the reservation of a large reply.
    pub async fn fetch_next_reply<Q: Query>(&mut self, query: &Q) -> Option<Q::Reply> {
        let Some(expected_bytes) = query.get_expected_bytes() else {
            return self.query_next_sources(query).await;
        };
        let load = || {
            let mut route = self.clone();
            async move { Ok((route.query_next_sources(query).await, route)) }
        };
        let count_bytes =
            |(reply, _): &(Option<_>, _)| reply.as_ref().map_or(0, Q::count_reply_bytes);
        let memory = &self.gateway.limits.read_memory;
        match Box::pin(memory.load_value(expected_bytes, load, count_bytes)).await {
            Ok((reply, route)) => {
                *self = route;
                reply
            }
            Err(problem) => {
                self.record_problem(problem);
                None
            }
        }
    }

    async fn query_next_sources<Q: Query>(&mut self, query: &Q) -> Option<Q::Reply> {
        let (gateway, shard, mut request) = (self.gateway, self.shard, None);
        while self.attempt_count < MAX_PEER_ATTEMPTS
            && let Some(source) =
                self.select_next_source(query.get_audience(), query.find_first_height()).await
        {
            (self.source, self.is_source_confirmed) = (source, false);
            let result = if source == Source::Local {
                let replica = gateway.replicas.find_stored(shard)?;
                timeout(query.get_timeout(), query.clone().answer(gateway, replica)).await.ok()
            } else {
                let request = request.get_or_insert_with(|| encode_query(shard, query));
                // A submission has a short timeout, and is not sent to one replica twice.
                let is_last = !self.has_further_sources();
                let may_defer = query.get_audience() != Audience::Mempools
                    && (!is_last || self.stage == Stage::Complete);
                let is_deferred = || match is_last {
                    true => gateway.silent_peers.is_unresponsive(source),
                    false => gateway.silent_peers.contains_source(source),
                };
                let wait_for_silence = async {
                    sleep(PING_DELAY).await;
                    while !is_deferred() {
                        sleep(SILENCE_POLL_INTERVAL).await;
                    }
                };
                let duration = match query.count_urgent_items() {
                    Some(count) if self.attempt_count == 0 && !self.queue.is_empty() => {
                        URGENT_TIMEOUT + URGENT_TIME_PER_ITEM * count as u32
                    }
                    _ => query.get_timeout() + gateway.silent_peers.get_late_round_trip(source),
                };
                let result = tokio::select! {
                    biased;
                    result = self.send_request(source, request.clone(), duration) => result,
                    () = wait_for_silence, if may_defer => {
                        self.attempt_count -= 1;
                        self.deferred.push_back(source);
                        continue;
                    }
                };
                match result {
                    Ok(result) => result,
                    Err(problem) => {
                        self.record_problem(problem);
                        return None;
                    }
                }
            };
            if let Some(Err(problem)) =
                result.as_ref().filter(|_| query.find_first_height().is_some())
            {
                gateway.source_gaps.record_problem(source, shard, problem);
            }
            if let Some(reply) = self.record_result(result) {
                return Some(reply);
            }
        }
        None
    }

    /// Sends `query` to the only source of this route.
    pub async fn fetch_observer_list(
        &mut self,
        query: ObserverListQuery,
    ) -> Option<Vec<ObserverEntry>> {
        let result = self.send_request(self.source, query.encode(), ObserverListQuery::TIMEOUT);
        let result = result.await.ok()?;
        self.record_result(result)
    }

    fn has_further_sources(&self) -> bool {
        !self.queue.is_empty() || !matches!(self.stage, Stage::Complete | Stage::Incomplete)
    }

    /// Takes the next node to ask. The query fails without the history of `height`.
    async fn select_next_source(
        &mut self,
        audience: Audience,
        height: Option<Height>,
    ) -> Option<Source> {
        while let Some(source) = self.take_listed_source(audience).await {
            let lacks_height =
                |height| self.gateway.source_gaps.lacks_height(source, self.shard, height);
            if !self.gateway.silent_peers.contains_source(source)
                && !height.is_some_and(lacks_height)
            {
                return Some(source);
            }
            self.deferred.push_back(source);
        }
        // A search for missing history reaches every source, and a client must get its retryable
        // error before its own timeout. So an unresponsive source counts as disconnected.
        let silent_peers = &self.gateway.silent_peers;
        self.deferred.retain(|&source| {
            audience != Audience::Archives || !silent_peers.is_unresponsive(source)
        });
        self.deferred.pop_front()
    }

    /// Returns the number of nodes that could have the data and have not answered `NotRetained`,
    /// once all are listed.
    fn count_unconfirmed_sources(&self) -> Option<usize> {
        (self.stage == Stage::Complete).then_some(self.unconfirmed_count)
    }

    async fn take_listed_source(&mut self, audience: Audience) -> Option<Source> {
        let (gateway, shard) = (self.gateway, self.shard);
        while self.queue.is_empty() {
            let (sources, next_stage) = match self.stage {
                Stage::Local => {
                    let local = gateway.replicas.get(&shard).map(|_| Source::Local);
                    let reachable = local.into_iter().collect();
                    (SourceList { reachable, unreachable_count: 0 }, Stage::Replicas)
                }
                Stage::Replicas => {
                    let is_last = audience != Audience::Archives;
                    let next_stage =
                        if is_last { Stage::Incomplete } else { Stage::FormerReplicas };
                    (gateway.list_replica_sources(shard, audience), next_stage)
                }
                Stage::FormerReplicas => (gateway.list_former_sources(shard), Stage::Observers),
                Stage::Observers => {
                    (Box::pin(gateway.list_observer_sources(Some(shard))).await, Stage::Complete)
                }
                Stage::Complete | Stage::Incomplete => return None,
            };
            self.stage = next_stage;
            self.unconfirmed_count += sources.reachable.len() + sources.unreachable_count;
            self.queue.extend(sources.reachable);
        }
        self.queue.pop_front()
    }

    /// Returns the result from `source`, or `None` if it is lost. Fails if this node is overloaded.
    async fn send_request<T: BorshDeserialize>(
        &mut self,
        source: Source,
        request: Bytes,
        duration: Duration,
    ) -> Result<Option<Result<T, Problem>>, Problem> {
        let (gateway, Some(peer)) = (self.gateway, source.get_peer()) else { return Ok(None) };
        self.attempt_count += 1;
        self.has_hidden_effect = true;
        let _permit = gateway.limits.outgoing_queries.acquire().await?;
        let started_at = Instant::now();
        let reply = gateway.backend.query_peer(peer, address_request(source, request));
        let watch_delay = async {
            sleep(PING_DELAY).await;
            let queued_peers = self.queue.iter().filter_map(|source| source.get_peer());
            queued_peers.chain([peer]).for_each(|peer| gateway.start_pings(peer));
            sleep(self.slow_duration - PING_DELAY).await;
            self.penalize_source();
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            reply = timeout(duration, reply) => reply.ok().flatten().and_then(|bytes| decode(&bytes).ok()),
            () = gateway.wait_for_failed_probe(peer) => None,
            () = watch_delay => None,
        };
        if let Some(relay) = self.relay_delays.add_delay(gateway, source, started_at.elapsed()) {
            self.queue.retain(|source| source.get_relay() != Some(relay));
            self.deferred.retain(|source| source.get_relay() != Some(relay));
        }
        let label = match result {
            Some(Ok(_)) => "answered",
            Some(Err(_)) => "refused",
            None => "lost",
        };
        gateway.metrics.peer_queries.get_or_create(&[("result", label)]).inc();
        Ok(result)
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
        self.source == Source::Local
    }

    /// Returns the node that gave the latest reply.
    pub fn get_source(&self) -> Source {
        self.source
    }

    /// Returns a route that asks only the node that gave the latest reply.
    pub fn repeat_source(&self) -> Self {
        Self::new_to_source(self.gateway, self.shard, self.source)
    }

    /// Returns whether a query may have had an effect that the replies do not show: a reply was
    /// lost, or another node, which may be faulty, received the query.
    pub fn may_have_hidden_effect(&self) -> bool {
        self.has_hidden_effect
    }

    /// Records that the latest reply is invalid, which no honest node causes.
    pub fn reject_reply(&mut self) {
        tracing::warn!(source = ?self.source, shard = %self.shard, "a replica's reply is invalid");
        self.record_result::<()>(None);
    }

    /// Returns the `result` of verifying the latest reply, or records that the reply is invalid
    /// (`None`) or that its proof is unavailable.
    pub fn record_verification<T>(&mut self, result: Result<Option<T>, Problem>) -> Option<T> {
        match result {
            Ok(Some(verified)) => return Some(verified),
            Ok(None) => self.reject_reply(),
            Err(problem) => self.record_problem(problem),
        }
        None
    }

    /// Records that the latest reply had a `Congested` refusal. Returns whether to accept that as
    /// the answer: if it came from this node, or from a peer that was ranked among the congested
    /// ones. So a congested shard gets one further query per replica and penalty, not per request.
    pub fn confirm_congestion(&self) -> bool {
        let penalties = &self.gateway.peer_penalties;
        self.source.get_peer().is_none_or(|peer| penalties.penalize_peer(peer, Penalty::Congested))
    }

    /// Makes each remaining replica equally likely to be asked next.
    pub fn shuffle_remaining_peers(&mut self) {
        self.queue.make_contiguous().shuffle(&mut rand::rng());
    }

    /// Returns the error of a route without a valid reply. It is retryable unless every node that
    /// could have the data answered `NotRetained`, about some height that they all lack.
    pub fn build_problem(&self) -> Problem {
        let shard = self.shard;
        let mut problem = self.problem.clone().unwrap_or_else(|| build_unavailable_problem(shard));
        let is_confirmed = self.count_unconfirmed_sources() == Some(0)
            && self.missing_heights.is_none_or(|gap| gap.first <= gap.last);
        if problem.code == ErrorCode::NotRetained && !is_confirmed {
            let detail = format!(
                "an unavailable replica, former replica or allowed observer may have this history \
                 of shard {shard}"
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
        self.has_hidden_effect = true;
        self.problem = Some(build_unavailable_problem(self.shard));
        self.penalize_source();
    }

    /// Makes later routes ask the node of the latest query after the others.
    pub fn penalize_source(&self) {
        if let Source::Direct(peer) | Source::Stored(peer) = self.source {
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
        if code == NotRetained && !std::mem::replace(&mut self.is_source_confirmed, true) {
            self.unconfirmed_count -= 1;
            self.attempt_count -= usize::from(!self.is_local());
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

/// Removes the gap from a retryable `problem`. A client skips the heights that a problem names, and
/// an unavailable node may have these.
pub(crate) fn remove_unconfirmed_gap(problem: Problem) -> Problem {
    Problem { missing_heights: problem.missing_heights.filter(|_| !problem.retryable), ..problem }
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
