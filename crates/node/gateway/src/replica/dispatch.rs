//! The encoding of queries between gateways, and the answers to those that arrive.

use std::sync::Arc;

use basalt_api::{ErrorCode, Problem};
use basalt_chain::Access;
use basalt_types::encoding::{decode, encode};
use basalt_types::{PeerId, ShardId, ValidatorId};
use borsh::BorshDeserialize;
use bytes::Bytes;
use tokio::time::timeout;

use super::missing_history::MissingHistoryQuery;
use super::{
    AccountQuery, AnyPastPaymentSetQuery, Audience, BatchesQuery, BlockQuery,
    CheckpointLeavesQuery, CheckpointSummariesQuery, ChunkQuery, CreditDetailsPageQuery,
    CreditDetailsQuery, EventsQuery, ObserverListQuery, OutcomesQuery, PastPaymentSetQuery,
    PaymentOutcomesQuery, PaymentSetQuery, Query, QueryKind, RecordsQuery, SnapshotAccountQuery,
    SnapshotListQuery, SnapshotPageQuery, SnapshotPartQuery, SnapshotRangeQuery, StatementQuery,
    SubmitQuery,
};
use crate::Gateway;
use crate::concurrency::{ClientId, Requester};
use crate::routing::{MAX_PEER_MESSAGE_BYTES, build_unavailable_problem};
use crate::sources::Source;

/// Version of the encoding of queries and replies.
const QUERY_VERSION: u8 = 1;

pub(crate) fn encode_query<Q: Query>(shard: ShardId, query: &Q) -> Bytes {
    encode(&(QUERY_VERSION, Q::KIND, shard, query)).into()
}

pub(crate) fn encode_ping() -> Bytes {
    encode(&(QUERY_VERSION, QueryKind::Ping)).into()
}

impl ObserverListQuery {
    pub fn encode(self) -> Bytes {
        encode(&(QUERY_VERSION, QueryKind::ObserverList, self)).into()
    }
}

impl MissingHistoryQuery {
    pub fn encode(self) -> Bytes {
        encode(&(QUERY_VERSION, QueryKind::MissingHistory, self)).into()
    }
}

/// Returns the form of the encoded query `request` that `source` needs.
pub(crate) fn address_request(source: Source, request: Bytes) -> Bytes {
    let prefix = match source {
        Source::Local | Source::Direct(_) => return request,
        Source::Stored(_) => encode(&(QUERY_VERSION, QueryKind::Stored)),
        Source::Relayed { observer, .. } => encode(&(QUERY_VERSION, QueryKind::Relayed, observer)),
    };
    [&prefix, &request[..]].concat().into()
}

fn build_malformed_problem(error: impl std::fmt::Display) -> Problem {
    Problem::new(ErrorCode::MalformedRequest, error)
}

/// Removes the version and the kind from the start of `request`.
fn take_kind(request: &mut &[u8]) -> Result<QueryKind, Problem> {
    match BorshDeserialize::deserialize(request) {
        Ok((QUERY_VERSION, kind)) => Ok(kind),
        _ => Err(build_malformed_problem("unknown query version or kind")),
    }
}

fn decode_query<Q: Query>(request: &[u8]) -> Result<(ShardId, Q), Problem> {
    decode(request).map_err(build_malformed_problem)
}

impl Gateway {
    /// Answers a query that another node sent through [`crate::Backend::query_peer`]. It uses only
    /// local data, unless the query names an observer to relay it to.
    pub async fn answer_peer_query(self: &Arc<Self>, peer: PeerId, request: Bytes) -> Bytes {
        let requester = Requester::new(ClientId::Peer(peer));
        let reply =
            requester.run_future(self.dispatch_query(peer, &request)).await.and_then(|reply| {
                if reply.len() <= MAX_PEER_MESSAGE_BYTES {
                    return Ok(reply);
                }
                let detail =
                    format!("a reply of {} bytes exceeds {MAX_PEER_MESSAGE_BYTES}", reply.len());
                Err(Problem::new(ErrorCode::Overloaded, detail))
            });
        reply.unwrap_or_else(|problem| encode(&Err::<(), _>(problem))).into()
    }

    async fn dispatch_query(
        self: &Arc<Self>,
        peer: PeerId,
        mut request: &[u8],
    ) -> Result<Vec<u8>, Problem> {
        if self.retirements.lock().get_access(ValidatorId(peer.0)) != Access::Full {
            let detail = format!("the retired validator {peer} may only supply history");
            return Err(Problem::new(ErrorCode::ShardUnavailable, detail));
        }
        let _permit = self.limits.incoming_queries.try_acquire()?;
        let mut kind = take_kind(&mut request)?;
        let is_stored = matches!(kind, QueryKind::Stored);
        if is_stored {
            kind = take_kind(&mut request)?;
        }
        let check_branch = || match kind {
            QueryKind::Ping | QueryKind::ObserverList => Ok(()),
            _ => self.check_branch(ErrorCode::NodeBehind),
        };
        check_branch()?;
        let reply = match kind {
            QueryKind::Submit => self.answer_query::<SubmitQuery>(request, is_stored).await,
            QueryKind::Outcomes => self.answer_query::<OutcomesQuery>(request, is_stored).await,
            QueryKind::Account => self.answer_query::<AccountQuery>(request, is_stored).await,
            QueryKind::Statement => self.answer_query::<StatementQuery>(request, is_stored).await,
            QueryKind::Events => self.answer_query::<EventsQuery>(request, is_stored).await,
            QueryKind::Block => {
                // A validator has blocks even if it stores no shard.
                let (_, query) = decode_query::<BlockQuery>(request)?;
                Ok(encode(&query.build_reply(self).await))
            }
            QueryKind::Chunk => self.answer_query::<ChunkQuery>(request, is_stored).await,
            QueryKind::CreditDetails => {
                self.answer_query::<CreditDetailsQuery>(request, is_stored).await
            }
            QueryKind::PaymentOutcomes => {
                self.answer_query::<PaymentOutcomesQuery>(request, is_stored).await
            }
            QueryKind::PaymentSet => self.answer_query::<PaymentSetQuery>(request, is_stored).await,
            QueryKind::PastPaymentSet => {
                self.answer_query::<PastPaymentSetQuery>(request, is_stored).await
            }
            QueryKind::AnyPastPaymentSet => {
                self.answer_query::<AnyPastPaymentSetQuery>(request, is_stored).await
            }
            QueryKind::SnapshotList => {
                self.answer_query::<SnapshotListQuery>(request, is_stored).await
            }
            QueryKind::SnapshotPart => {
                self.answer_query::<SnapshotPartQuery>(request, is_stored).await
            }
            QueryKind::Ping => Ok(encode(&Ok::<(), Problem>(()))),
            QueryKind::CreditDetailsPage => {
                self.answer_query::<CreditDetailsPageQuery>(request, is_stored).await
            }
            QueryKind::SnapshotPage => {
                self.answer_query::<SnapshotPageQuery>(request, is_stored).await
            }
            QueryKind::SnapshotRange => {
                self.answer_query::<SnapshotRangeQuery>(request, is_stored).await
            }
            QueryKind::CheckpointSummaries => {
                self.answer_query::<CheckpointSummariesQuery>(request, is_stored).await
            }
            QueryKind::AccountLeaves => {
                self.answer_query::<super::AccountLeavesQuery>(request, is_stored).await
            }
            QueryKind::AccountFlags => {
                self.answer_query::<super::AccountFlagsQuery>(request, is_stored).await
            }
            QueryKind::Batches => self.answer_query::<BatchesQuery>(request, is_stored).await,
            QueryKind::Records => self.answer_query::<RecordsQuery>(request, is_stored).await,
            QueryKind::SnapshotAccount => {
                self.answer_query::<SnapshotAccountQuery>(request, is_stored).await
            }
            QueryKind::CheckpointLeaves => {
                self.answer_query::<CheckpointLeavesQuery>(request, is_stored).await
            }
            QueryKind::MissingHistory => {
                let query: MissingHistoryQuery =
                    decode(request).map_err(build_malformed_problem)?;
                Ok(encode(&query.build_reply(self).await))
            }
            QueryKind::ObserverList if self.validator.is_some() => {
                let query = decode(request).map_err(build_malformed_problem)?;
                Ok(encode(&Ok::<_, Problem>(self.list_other_observers(peer, query).await)))
            }
            QueryKind::Relayed if self.validator.is_some() => {
                let observer =
                    PeerId::deserialize(&mut request).map_err(build_malformed_problem)?;
                self.relay_request(peer, observer, request).await
            }
            QueryKind::Stored | QueryKind::ObserverList | QueryKind::Relayed => {
                Err(build_malformed_problem("the query cannot be passed on"))
            }
        };
        // The node may have halted meanwhile.
        check_branch().and(reply)
    }

    /// With `is_stored`, the sender knows that this node need not be a current replica.
    async fn answer_query<Q: Query>(
        self: &Arc<Self>,
        request: &[u8],
        is_stored: bool,
    ) -> Result<Vec<u8>, Problem> {
        let (shard, query) = decode_query::<Q>(request)?;
        let is_stored = is_stored && query.get_audience() == Audience::Archives;
        let replica =
            if is_stored { self.replicas.find_stored(shard) } else { self.replicas.get(&shard) };
        let replica = replica.ok_or_else(|| {
            // Otherwise one of the two has an outdated placement, or the index is not open yet.
            let is_final =
                (is_stored || self.validator.is_none()) && self.store.get_shard(shard).is_none();
            let code = if is_final { ErrorCode::NotRetained } else { ErrorCode::NodeBehind };
            Problem::new(code, format!("the node does not store shard {shard}"))
        })?;
        let result = timeout(query.get_timeout(), query.answer(self, replica)).await;
        Ok(encode(&result.map_err(|_| build_unavailable_problem(shard))?))
    }
}
