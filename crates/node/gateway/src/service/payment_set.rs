//! Unused payment ids, proved by a shard's payment set.

use std::sync::Arc;

use basalt_api::{AbsenceProof, PaymentKey, Problem, TransactionState, has_window_ended};
use basalt_types::{Height, PaymentId, ShardId};
use basalt_verify::{is_absence_decisive, list_unused_payments};

use crate::replica::{AnyPastPaymentSetQuery, PaymentSetQuery};
use crate::{Gateway, chain_view::BlockView, routing::Route};

/// What one replica's current payment set proves.
pub(super) struct UnusedPayments {
    pub unused: Vec<(PaymentKey, TransactionState)>,
    pub proof: AbsenceProof,
    /// The block of that set.
    pub state_view: Arc<BlockView>,
}

impl Gateway {
    /// Returns those of `keys` that are unused as of `view`, with their states and their proof.
    pub(super) async fn find_unused_payments(
        self: &Arc<Self>,
        shard: ShardId,
        keys: &[PaymentKey],
        view: &Arc<BlockView>,
    ) -> Result<UnusedPayments, Problem> {
        let query =
            PaymentSetQuery { min_chunk_height: view.get_chunk_height(shard), keys: keys.to_vec() };
        let mut route = Route::new(self, shard);
        while let Some(reply) = route.fetch_next_reply(&query).await {
            let Ok(state_view) = self.advance_view(view, reply.chunk_height).await else {
                continue;
            };
            let proof = AbsenceProof {
                shard_id: shard,
                shard: state_view.prove_shard(shard),
                records: reply.records,
            };
            match list_unused_payments(&proof, &self.spec, keys, view.height()) {
                Ok(mut unused) => {
                    // The proof's block may be later than `view`, and past further windows.
                    let timestamp_ms = view.finalized.block.header.timestamp_ms;
                    for (key, state) in &mut unused {
                        if !has_window_ended(&self.spec, key.payment_id, timestamp_ms) {
                            *state = TransactionState::Pending;
                        }
                    }
                    return Ok(UnusedPayments { unused, proof, state_view });
                }
                Err(_) => route.reject_reply(),
            }
        }
        Err(route.build_problem())
    }

    /// Returns the proof of all `keys` in a past set that decides one of `payment_ids`, and those of
    /// `keys` that it proves to have expired.
    pub(super) async fn fetch_past_absence(
        self: &Arc<Self>,
        shard: ShardId,
        keys: &[PaymentKey],
        payment_ids: &[PaymentId],
    ) -> Result<(AbsenceProof, Vec<(PaymentKey, TransactionState)>), Problem> {
        let mut route = Route::new(self, shard);
        let query =
            AnyPastPaymentSetQuery { keys: keys.to_vec(), payment_ids: payment_ids.to_vec() };
        while let Some(reply) = route.fetch_next_reply(&query).await {
            let shard_proof = match self.load_view(reply.chunk_height).await {
                Ok(view) => view.prove_shard(shard),
                Err(problem) => {
                    route.record_problem(Problem { missing_heights: None, ..problem });
                    continue;
                }
            };
            let proof =
                AbsenceProof { shard_id: shard, shard: shard_proof, records: reply.records };
            if payment_ids
                .iter()
                .any(|&payment_id| is_absence_decisive(&proof, &self.spec, payment_id))
                && let Ok(expired) =
                    list_unused_payments(&proof, &self.spec, keys, Height(u64::MAX))
            {
                return Ok((proof, expired));
            }
            route.reject_reply();
        }
        Err(route.build_problem())
    }
}
