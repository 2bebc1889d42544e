//! The encoding of queries between gateways, and the answers to those that arrive.

use std::sync::Arc;

use basalt_api::{ErrorCode, Problem};
use basalt_types::encoding::{decode, encode};
use basalt_types::{PeerId, ShardId};
use bytes::Bytes;
use tokio::time::timeout;

use super::{
    AccountQuery, BlockQuery, ChunkQuery, CreditDetailsQuery, EventsQuery, OutcomesQuery,
    PastPaymentSetQuery, PaymentOutcomesQuery, PaymentSetQuery, Query, QueryKind,
    SnapshotListQuery, SnapshotPartQuery, StatementQuery, SubmitQuery, read_block,
};
use crate::Gateway;
use crate::concurrency::{ClientId, Requester};
use crate::routing::{MAX_PEER_MESSAGE_BYTES, build_unavailable_problem};

/// Version of the encoding of queries and replies.
const QUERY_VERSION: u8 = 1;

pub(crate) fn encode_query<Q: Query>(shard: ShardId, query: &Q) -> Bytes {
    encode(&(QUERY_VERSION, Q::KIND, shard, query)).into()
}

pub(crate) fn encode_ping() -> Bytes {
    encode(&(QUERY_VERSION, QueryKind::Ping)).into()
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
            QueryKind::CreditDetails => self.answer_query::<CreditDetailsQuery>(request).await,
            QueryKind::PaymentOutcomes => self.answer_query::<PaymentOutcomesQuery>(request).await,
            QueryKind::PaymentSet => self.answer_query::<PaymentSetQuery>(request).await,
            QueryKind::PastPaymentSet => self.answer_query::<PastPaymentSetQuery>(request).await,
            QueryKind::SnapshotList => self.answer_query::<SnapshotListQuery>(request).await,
            QueryKind::SnapshotPart => self.answer_query::<SnapshotPartQuery>(request).await,
            QueryKind::Ping => Ok(encode(&Ok::<(), Problem>(()))),
        }
    }

    async fn answer_query<Q: Query>(self: &Arc<Self>, request: &[u8]) -> Result<Vec<u8>, Problem> {
        let (shard, query) = decode_query::<Q>(request)?;
        let replica = self.replicas.get(&shard).ok_or_else(|| {
            // A validator is asked only as a replica, so one of the two has an outdated placement.
            let code = self.validator.map_or(ErrorCode::NotRetained, |_| ErrorCode::NodeBehind);
            Problem::new(code, format!("the node does not store shard {shard}"))
        })?;
        let result = timeout(query.get_timeout(), query.answer(self, replica)).await;
        Ok(encode(&result.map_err(|_| build_unavailable_problem(shard))?))
    }
}
