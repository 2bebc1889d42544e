//! Proofs from the current payment set.

use std::sync::Arc;

use basalt_api::{PaymentKey, Problem, limits::MAX_STATUS_PAYMENTS};
use basalt_runtime::PaymentSet;
use basalt_types::Height;
use borsh::{BorshDeserialize, BorshSerialize};

use super::{Audience, Query, QueryKind, Replica};
use crate::{
    Gateway,
    concurrency::{check_item_count, report_internal_error},
};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentSetQuery {
    /// The state must include this chunk.
    pub min_chunk_height: Height,
    pub keys: Vec<PaymentKey>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PaymentSetReply {
    /// Height of the chunk whose payment set `records` proves.
    pub chunk_height: Height,
    pub records: Vec<u8>,
}

impl PaymentSetReply {
    /// Proves `keys` in `set`. May read files.
    pub(super) fn new(
        chunk_height: Height,
        set: &PaymentSet,
        keys: &[PaymentKey],
    ) -> Result<Self, Problem> {
        let keys = Vec::from_iter(keys.iter().map(|key| (key.from, key.payment_id)));
        Ok(Self { chunk_height, records: set.prove_records(&keys).map_err(report_internal_error)? })
    }
}

impl Query for PaymentSetQuery {
    const KIND: QueryKind = QueryKind::PaymentSet;
    type Reply = PaymentSetReply;

    fn get_audience(&self) -> Audience {
        Audience::Replicas
    }

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        check_item_count("keys", self.keys.len(), MAX_STATUS_PAYMENTS)?;
        let state = replica.read_state(self.min_chunk_height, |state| {
            (state.summary().last_chunk.height, state.payments().clone())
        });
        let (chunk_height, set) = state.await?;
        let build_reply = move || PaymentSetReply::new(chunk_height, &set, &self.keys);
        gateway.limits.disk_reads.run_blocking(build_reply).await
    }
}
