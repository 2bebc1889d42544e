//! The credit batches of a shard's recent inboxes.

use std::sync::Arc;

use basalt_api::{ErrorCode, Problem};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{BatchId, ReceiptDelivery};
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::timeout;

use super::{Audience, CATCH_UP_TIMEOUT, MAX_PAGE_BYTES, Query, QueryKind, Replica};
use crate::{Gateway, decoded_size::DecodedSize};

const EXPECTED_BATCHES_BYTES: usize = 64 << 10;

/// The reply has at least the first of these batches, and the following ones that have arrived and fit.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchesQuery(pub Vec<BatchId>);

impl Query for BatchesQuery {
    const KIND: QueryKind = QueryKind::Batches;
    type Reply = Vec<ReceiptDelivery>;

    fn get_expected_bytes(&self) -> Option<usize> {
        Some(EXPECTED_BATCHES_BYTES)
    }

    fn count_reply_bytes(reply: &Self::Reply) -> usize {
        reply.count_heap_bytes()
    }

    fn get_audience(&self) -> Audience {
        Audience::Replicas
    }

    async fn answer(self, gateway: &Gateway, _: &Arc<Replica>) -> Result<Self::Reply, Problem> {
        let Some(&first_id) = self.0.first() else { return Ok(Vec::new()) };
        timeout(CATCH_UP_TIMEOUT, gateway.replicas.batches.wait_for_batch(first_id)).await.map_err(|_| {
            let BatchId { height, source, destination } = first_id;
            let detail = format!(
                "the credits from shard {source} to shard {destination} at height {height} have not arrived"
            );
            Problem::new(ErrorCode::NodeBehind, detail)
        })?;
        let mut byte_count = 0;
        let batches = self.0.into_iter().map_while(|id| gateway.replicas.batches.find_batch(id));
        let batches = batches.take_while(|batch| {
            byte_count += count_encoded_bytes(batch.delivery());
            byte_count <= MAX_PAGE_BYTES
        });
        Ok(batches.map(|batch| batch.delivery().clone()).collect())
    }
}
