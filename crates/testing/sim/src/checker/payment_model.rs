//! The model of one shard's payment ids.

use std::collections::BTreeSet;

use basalt_types::{AccountId, ChunkHeader, Parameters, PaymentId};

use crate::{Counters, Violation};

const MAX_LEAD_MS: u64 = 300_000;

/// Returns whether `payment_id` may execute after a block with `timestamp_ms`.
pub(super) fn is_in_window(
    parameters: &Parameters,
    payment_id: PaymentId,
    timestamp_ms: u64,
) -> bool {
    let created_ms = payment_id.get_created_ms();
    created_ms <= timestamp_ms + MAX_LEAD_MS
        && timestamp_ms <= created_ms + parameters.get_payment_id_window_ms()
}

#[derive(Clone, Default)]
pub(super) struct PaymentModel {
    /// Every id that was ever used.
    pub used_ids: BTreeSet<(PaymentId, AccountId)>,
    /// The number of those below `pruned_before_ms`.
    pruned_count: usize,
    pruned_before_ms: u64,
    /// The parent timestamp of each chunk.
    chunk_timestamps_ms: Vec<u64>,
}

impl PaymentModel {
    pub fn count_ids(&self, counters: &mut Counters) {
        counters.add("payment.used", self.used_ids.len() as u64);
        counters.add("payment.pruned", self.pruned_count as u64);
    }

    /// Checks that `header` counts every unpruned id, and prunes only ids that expired enough
    /// chunks ago.
    pub fn check_header(
        &mut self,
        parameters: &Parameters,
        header: &ChunkHeader,
        parent_timestamp_ms: u64,
    ) -> Result<(), Violation> {
        self.chunk_timestamps_ms.push(parent_timestamp_ms);
        let retention_chunks = 4 * parameters.max_expiry_blocks as usize;
        let earlier_ms = self.chunk_timestamps_ms.iter().rev().nth(retention_chunks).unwrap_or(&0);
        let bounds = self.pruned_before_ms
            ..=earlier_ms.saturating_sub(parameters.get_payment_id_window_ms());
        let bound_ms = header.payments.pruned_before_ms;
        if bound_ms != self.pruned_before_ms {
            let pruned = self.used_ids.iter().take_while(|(id, _)| id.get_created_ms() < bound_ms);
            (self.pruned_count, self.pruned_before_ms) = (pruned.count(), bound_ms);
        }
        if !bounds.contains(&bound_ms)
            || header.payments.record_count != (self.used_ids.len() - self.pruned_count) as u64
        {
            return Err(Violation::WrongPaymentSet { shard: header.shard, height: header.height });
        }
        Ok(())
    }
}
