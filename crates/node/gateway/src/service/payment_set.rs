//! Unused payment ids, proved by a shard's payment set.

use std::sync::Arc;

use basalt_api::{AbsenceProof, PaymentKey, Problem, TransactionState};
use basalt_runtime::{TransactionError, validate_payment_time};
use basalt_types::ShardId;

use crate::{Gateway, chain_view::BlockView, replica::PaymentSetQuery, routing::Route};

impl Gateway {
    /// Returns those of `keys` that are unused as of `view`, with their states and their proof.
    pub(super) async fn find_unused_payments(
        self: &Arc<Self>,
        shard: ShardId,
        keys: &[PaymentKey],
        view: &Arc<BlockView>,
    ) -> Result<(Vec<(PaymentKey, TransactionState)>, Option<AbsenceProof>), Problem> {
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
            match proof.list_unused_payments(&self.spec, keys, view.height()) {
                Ok(unused) if unused.is_empty() => return Ok((unused, None)),
                Ok(mut unused) => {
                    // The proof's block may be later than `view`, and past further windows.
                    let timestamp_ms = view.finalized.block.header.timestamp_ms;
                    for (key, state) in &mut unused {
                        let result =
                            validate_payment_time(&self.spec, key.payment_id, timestamp_ms);
                        if !matches!(result, Err(TransactionError::PaymentExpired { .. })) {
                            *state = TransactionState::Pending;
                        }
                    }
                    return Ok((unused, Some(proof)));
                }
                Err(_) => route.reject_reply(),
            }
        }
        Err(route.build_problem())
    }
}
