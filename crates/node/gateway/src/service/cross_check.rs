//! The comparison of a peer's listing with that of a second node.
//!
//! It covers what [proofs](super::listing_proof) leave open, so that one faulty node cannot falsify
//! that either. Silence confirms nothing: a listing needs a second node unless every other node has
//! answered that it lacks those heights. Otherwise only all the chunks of its heights can prove it.

use std::{sync::Arc, time::Duration};

use basalt_api::{ErrorCode, HeightRange, Problem};
use basalt_types::ShardId;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

use crate::replica::{Audience, Query};
use crate::{Gateway, routing::Route, sources::Source};

/// Time after which a further node is asked beside those that have not answered.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// Time after which the nodes that have not answered count as unavailable.
const CROSS_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// How a second node's reply relates to the first one.
pub(super) enum Comparison {
    /// The two are equal as far as both reach. The first has been cut to that range.
    Equal,
    Different,
    /// The second node lacks the heights. The first has been cut to those, if possible.
    Unknown,
}

/// Returns whether `sources` are at least two nodes, behind at least two peers. A relay can alter
/// any reply, and two relays can lead to one observer.
fn are_independent(sources: &[Source]) -> bool {
    let has_two_peers = sources.iter().any(|source| source.get_peer() != sources[0].get_peer());
    let is_other_node = |(index, source): (usize, &Source)| {
        !matches!(source, Source::Relayed { .. })
            || sources[..index].iter().any(|other| other.get_peer() == source.get_peer())
    };
    has_two_peers && sources.iter().enumerate().any(is_other_node)
}

/// Returns whether a second node confirms the latest reply of `route`, or no other node has its
/// heights. It sends `query` to the nodes that `route` would ask next. `compare` gets each reply, or
/// the gap of a node that answers `NotRetained`.
pub(super) async fn confirm_reply<Q: Query>(
    gateway: &Arc<Gateway>,
    route: &Route<'_>,
    query: &Q,
    mut compare: impl FnMut(Result<Q::Reply, Option<HeightRange>>) -> Comparison,
) -> bool {
    let (mut others, mut replies) = (route.clone(), FuturesUnordered::new());
    let (mut equal_sources, mut lacking_count) = (vec![route.get_source()], 0);
    let find_equal_reply = async {
        // The concurrency grows with each node that lacks the heights, because all must be asked.
        let mut due_count = 1;
        loop {
            while due_count > 0
                && let Some(source) = others.select_next_source(Audience::Archives).await
            {
                if !gateway.silent_peers.contains_source(source) {
                    let other = Route::new_to_source(gateway, route.shard, source);
                    replies.push(async move { (source, other.fetch_only_reply(query).await) });
                    due_count -= 1;
                }
            }
            due_count = 1;
            let (source, comparison) = match timeout(HEDGE_DELAY, replies.next()).await {
                Ok(Some((source, Ok(reply)))) => (source, compare(Ok(reply))),
                Ok(Some((source, Err(problem)))) if problem.code == ErrorCode::NotRetained => {
                    (source, compare(Err(problem.missing_heights.map(|gap| *gap))))
                }
                Ok(Some(_)) | Err(_) => continue,
                Ok(None) => {
                    let answer_count = equal_sources.len() + lacking_count;
                    return others.count_unconfirmed_sources() == Some(answer_count);
                }
            };
            match comparison {
                Comparison::Equal => equal_sources.push(source),
                Comparison::Different => {
                    tracing::warn!(shard = %route.shard, "two replicas gave different listings");
                    route.penalize_source();
                }
                Comparison::Unknown => (lacking_count, due_count) = (lacking_count + 1, 2),
            }
            if are_independent(&equal_sources) {
                return true;
            }
        }
    };
    timeout(CROSS_CHECK_TIMEOUT, find_equal_reply).await == Ok(true)
}

pub(super) fn build_unconfirmed_problem(shard: ShardId) -> Problem {
    let detail = format!(
        "no second node has confirmed the listing for shard {shard}, and no available node has its proof"
    );
    Problem::new(ErrorCode::HistoryUnavailable, detail)
}
