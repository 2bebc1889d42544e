//! The comparison of a peer's listing with that of a second node.
//!
//! It covers what [proofs](super::listing_proof) leave open, so that one faulty node cannot falsify
//! that either. A listing that no other available node has is accepted on its proofs alone, so that
//! one healthy replica or archive suffices.

use std::{sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem};
use basalt_types::ShardId;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

use crate::replica::{Audience, Query};
use crate::{Gateway, routing::Route};

/// Time after which a further node is asked beside those that have not answered.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// Time after which the nodes that have not answered count as unavailable.
const CROSS_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// How a second node's reply relates to the first one.
pub(super) enum Comparison {
    /// The two are equal as far as both reach. The first has been cut to that range.
    Equal,
    Different,
    /// The second node lacks the heights.
    Unknown,
}

/// The cross-checks of the replies of one route.
#[derive(Default)]
pub(super) struct CrossCheck {
    /// Once two nodes have differed, one of them is faulty, and no reply is accepted alone.
    has_conflict: bool,
    /// Whether only an unavailable node could supply a proof. No reply is accepted alone then.
    pub has_unavailable_proof: bool,
}

impl CrossCheck {
    /// Returns whether to accept the latest reply of `route`. It sends `query` to the nodes that
    /// `route` would ask next, until `compare` finds an equal reply.
    pub async fn confirm_reply<Q: Query>(
        &mut self,
        gateway: &Arc<Gateway>,
        route: &Route<'_>,
        query: &Q,
        mut compare: impl FnMut(Q::Reply) -> Comparison,
    ) -> bool {
        if route.is_local() {
            return true;
        }
        let (mut others, mut replies) = (route.clone(), FuturesUnordered::new());
        let find_equal_reply = async {
            loop {
                let source = others.select_next_source(Audience::Archives).await;
                // A node that relays another's reply could alter it to match its own.
                if source.is_some_and(|source| source.get_peer() == route.get_source().get_peer()) {
                    continue;
                }
                if source.is_some_and(|source| gateway.silent_peers.contains_source(source)) {
                    continue;
                }
                replies.extend(source.map(|source| async move {
                    Route::new_to_source(gateway, route.shard, source).fetch_next_reply(query).await
                }));
                match timeout(HEDGE_DELAY, replies.next()).await {
                    Ok(Some(Some(reply))) => match compare(reply) {
                        Comparison::Equal => return true,
                        Comparison::Different => {
                            tracing::warn!(shard = %route.shard, "two replicas gave different listings");
                            self.has_conflict = true;
                        }
                        Comparison::Unknown => {}
                    },
                    Ok(None) => return false,
                    Ok(Some(None)) | Err(_) => {}
                }
            }
        };
        timeout(CROSS_CHECK_TIMEOUT, find_equal_reply).await == Ok(true)
            || !(self.has_conflict || self.has_unavailable_proof)
    }
}

pub(super) fn build_conflict_problem(shard: ShardId) -> Problem {
    let detail = format!("no two nodes gave the same listing for shard {shard}");
    Problem::new(ErrorCode::HistoryUnavailable, detail)
}
