//! Follows every credit batch from its debit to its credit, independently of the inboxes.

use std::collections::BTreeMap;

use basalt_runtime::{InboxEntry, LedgerState, MAX_CREDIT_DELAY_BLOCKS, VerifiedBatch};
use basalt_types::{BatchId, Credit, Height, ReceiptBatch, ShardId};

use crate::{AuditError, CreditTotals, Result};

/// Returns the unapplied batches between the ascending `shards`, in ascending order of ids.
pub(crate) fn list_inbox_entries(ledger: &LedgerState, shards: &[ShardId]) -> Vec<InboxEntry> {
    let mut entries: Vec<_> = shards.iter().flat_map(|&shard| ledger.get_inbox(shard)).collect();
    entries.retain(|entry| shards.binary_search(&entry.id.source).is_ok());
    entries.sort_by_key(|entry| entry.id);
    entries
}

/// The batches in flight between the audited shards.
pub(crate) struct CreditTracker {
    shards: Vec<ShardId>,
    /// The unapplied credits of each, with the height of its debits' block.
    in_flight: BTreeMap<BatchId, (Height, ReceiptBatch)>,
    /// For each shard, the last height at which it was stalled. Stalls before the audit are
    /// unknown, so this starts at the audit's base height.
    last_stall_heights: Vec<Height>,
    pub totals: CreditTotals,
}

impl CreditTracker {
    /// Starts at `ledger`, whose inboxes must hold exactly `in_flight`.
    pub fn new(
        ledger: &LedgerState,
        shards: &[ShardId],
        in_flight: &[VerifiedBatch],
    ) -> Result<Self> {
        let entries = list_inbox_entries(ledger, shards);
        let entries = BTreeMap::from_iter(entries.into_iter().map(|entry| (entry.id, entry)));
        let add_height = |verified: &VerifiedBatch| {
            let (batch, entry) = (verified.batch(), entries.get(&verified.batch().id));
            let credits = entry.map_or(&[][..], |entry| verified.get_unapplied_credits(entry));
            let debit_height = entry.map(|entry| entry.debit_height).unwrap_or_default();
            (batch.id, (debit_height, ReceiptBatch { credits: credits.to_vec(), ..*batch }))
        };
        let tracker = Self {
            shards: shards.to_vec(),
            in_flight: in_flight.iter().map(add_height).collect(),
            last_stall_heights: vec![ledger.height(); ledger.shards().len()],
            totals: CreditTotals::default(),
        };
        tracker.check_inboxes(ledger)?;
        Ok(tracker)
    }

    pub fn record_debit(&mut self, height: Height, batch: ReceiptBatch) {
        if self.shards.binary_search(&batch.id.destination).is_ok() {
            self.in_flight.insert(batch.id, (height, batch));
        }
    }

    /// Checks that `batch`, which the block at `height` applies, has the next credits in flight.
    pub fn record_credit(&mut self, height: Height, batch: &ReceiptBatch) -> Result<()> {
        let id = batch.id;
        if self.shards.binary_search(&id.source).is_err() {
            return Ok(());
        }
        let debit = self.in_flight.remove(&id).filter(|&(debit_height, _)| debit_height <= height);
        let (debit_height, mut debited) = debit.ok_or(AuditError::UnknownBatch { height, id })?;
        if debited.details_hash != batch.details_hash
            || !debited.credits.starts_with(&batch.credits)
        {
            return Err(AuditError::AlteredBatch { height, id });
        }
        debited.credits.drain(..batch.credits.len());
        if !debited.credits.is_empty() {
            self.in_flight.insert(id, (debit_height, debited));
        }
        let (delay_blocks, totals) = (height.count_blocks_since(debit_height), &mut self.totals);
        totals.applied_count += batch.credits.len() as u64;
        totals.max_delay_blocks = totals.max_delay_blocks.max(delay_blocks);
        if delay_blocks > MAX_CREDIT_DELAY_BLOCKS {
            totals.stalled_count += batch.credits.len() as u64;
        }
        Ok(())
    }

    /// Checks the delay bound after the block that produced `ledger`. A batch is exempt if its
    /// destination was stalled at any height since the debit.
    pub fn check_delays(&mut self, ledger: &LedgerState) -> Result<()> {
        let height = ledger.height();
        for shard in self.shards.iter().filter(|&&shard| ledger.is_stalled(shard)) {
            self.last_stall_heights[shard.as_index()] = height;
        }
        let is_due =
            |debit_height| height.count_blocks_since(debit_height) >= MAX_CREDIT_DELAY_BLOCKS;
        // No debit is final before its execution height, by which the batches are sorted.
        let mut old_batches = self.in_flight.iter().take_while(|(id, _)| is_due(id.height));
        let is_late = |&(id, &(debit_height, _)): &(&BatchId, &(Height, _))| {
            is_due(debit_height)
                && self.last_stall_heights[id.destination.as_index()] < debit_height
        };
        match old_batches.find(is_late) {
            Some((&id, _)) => Err(AuditError::LateBatch { id }),
            None => Ok(()),
        }
    }

    /// Checks that the inboxes of `ledger` hold exactly the batches in flight.
    pub fn check_inboxes(&self, ledger: &LedgerState) -> Result<()> {
        let entries = list_inbox_entries(ledger, &self.shards);
        let is_equal = entries
            .iter()
            .map(|entry| (entry.id, usize::from(entry.credit_count)))
            .eq(self.in_flight.iter().map(|(&id, (_, batch))| (id, batch.credits.len())));
        if is_equal { Ok(()) } else { Err(AuditError::InboxMismatch { height: ledger.height() }) }
    }

    /// Iterates over the unapplied credits, given that [`Self::check_inboxes`] holds for `ledger`.
    pub fn iter_unapplied(
        &self,
        ledger: &LedgerState,
    ) -> impl Iterator<Item = (InboxEntry, &Credit)> {
        let batches =
            list_inbox_entries(ledger, &self.shards).into_iter().zip(self.in_flight.values());
        batches
            .flat_map(|(entry, (_, batch))| batch.credits.iter().map(move |credit| (entry, credit)))
    }
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::TestLedger;
    use basalt_types::Hash;

    use super::*;

    const ID: BatchId = BatchId { height: Height(1), source: ShardId(0), destination: ShardId(1) };
    const BATCH: ReceiptBatch =
        ReceiptBatch { id: ID, credits: Vec::new(), details_hash: Hash([0; 32]) };

    fn create_tracker(ledger: &TestLedger) -> CreditTracker {
        let mut tracker =
            CreditTracker::new(ledger.ledger(), &[ID.source, ID.destination], &[]).unwrap();
        tracker.record_debit(ID.height, BATCH);
        tracker
    }

    /// Returns the first height at which [`BATCH`] is late, if its destination has no chunk at
    /// `omitted_count` heights after the debit.
    fn find_late_height(omitted_count: u64) -> Option<u64> {
        let mut ledger = TestLedger::default();
        let mut tracker = create_tracker(&ledger);
        (1..20).find(|height| {
            let omitted = (2..2 + omitted_count).contains(height).then_some(ID.destination);
            ledger.advance_without(omitted.as_slice(), &[]);
            matches!(tracker.check_delays(ledger.ledger()), Err(AuditError::LateBatch { id: ID }))
        })
    }

    #[test]
    fn requires_the_credit_within_ten_blocks_unless_the_destination_stalled() {
        assert_eq!([0, 3, 4].map(find_late_height), [Some(11), Some(11), None]);
    }

    #[test]
    fn rejects_a_second_credit_and_a_batch_that_no_inbox_holds() {
        let ledger = TestLedger::default();
        let mut tracker = create_tracker(&ledger);
        let result = tracker.check_inboxes(ledger.ledger());
        assert!(matches!(result, Err(AuditError::InboxMismatch { height: Height(0) })));
        tracker.record_credit(Height(2), &BATCH).unwrap();
        let result = tracker.record_credit(Height(3), &BATCH);
        assert!(matches!(result, Err(AuditError::UnknownBatch { height: Height(3), id: ID })));
    }
}
