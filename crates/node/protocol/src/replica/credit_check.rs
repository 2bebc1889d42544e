//! Compares the credits of a shard's finalized chunks with what their sources sent. A difference
//! means that a faulty committee certified the chunk.
//!
//! The check uses only data that the replica receives anyway. See `journal/credit-check.md`.

use std::collections::BTreeMap;

use basalt_runtime::{InboxEntry, LedgerState, VerifiedBatch};
use basalt_types::{
    BatchId, ChainSpec, Chunk, Credit, Hash, Height, ReceiptBatch, ReceiptDelivery, ShardId,
};

/// A chunk or delivery that arrives this long after its height is not compared with the inbox.
const RETENTION_BLOCKS: u64 = 32;

/// Evidence against the chunk at `height`.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct FalseCredit {
    pub height: Height,
    pub reason: String,
}

/// What the headers say about a batch that a block applied.
#[derive(Clone, Copy)]
struct AppliedCredits {
    receipts_root: Hash,
    /// The batch's unapplied credits before the block.
    previous_count: u16,
    remaining_count: u16,
    /// The block that counted the batch, or 0 unless an earlier one did.
    credit_height: Height,
}

#[derive(Default)]
pub(super) struct CreditChecker {
    inbox: BTreeMap<BatchId, InboxEntry>,
    inbox_height: Height,
    /// The batches that each recent block applied in whole or in part.
    applied_batches: BTreeMap<Height, BTreeMap<BatchId, AppliedCredits>>,
    /// Applied batches without a verified delivery, by the id and the height that applied each.
    unconfirmed_batches: BTreeMap<(BatchId, Height), ReceiptBatch>,
}

impl CreditChecker {
    pub fn observe_ledger(&mut self, ledger: &LedgerState, shard: ShardId) {
        let (height, entries) = (ledger.height(), ledger.get_inbox(shard));
        let inbox = entries.into_iter().map(|entry| (entry.id, entry)).collect();
        let previous_inbox = std::mem::replace(&mut self.inbox, inbox);
        // After a jump to a checkpoint, the difference belongs to several chunks.
        if std::mem::replace(&mut self.inbox_height, height).next() == height {
            let inbox_batches = previous_inbox.into_iter().filter_map(|(id, entry)| {
                let remaining_count = self.inbox.get(&id).map_or(0, |entry| entry.credit_count);
                let (receipts_root, previous_count) = (entry.receipts_root, entry.credit_count);
                (remaining_count < entry.credit_count).then_some((
                    id,
                    AppliedCredits {
                        receipts_root,
                        previous_count,
                        remaining_count,
                        credit_height: entry.credit_height.unwrap_or_default(),
                    },
                ))
            });
            self.applied_batches.insert(height, inbox_batches.collect());
        }
        let min_height = height.saturating_sub(RETENTION_BLOCKS);
        self.applied_batches.retain(|&height, _| height > min_height);
        self.unconfirmed_batches.retain(|&(_, height), _| height > min_height);
    }

    fn find_applied_credits(&self, height: Height, id: BatchId) -> Option<AppliedCredits> {
        self.applied_batches.get(&height)?.get(&id).copied()
    }

    fn compare_batch(
        &self,
        height: Height,
        applied: &ReceiptBatch,
        sent: &ReceiptBatch,
    ) -> Result<(), FalseCredit> {
        let count_before =
            |unapplied_count: u16| sent.credits.len().saturating_sub(unapplied_count.into());
        let range = match self.find_applied_credits(height, applied.id) {
            Some(AppliedCredits { previous_count, remaining_count, .. }) => {
                count_before(previous_count)..count_before(remaining_count)
            }
            // Without the inbox of that height, any consecutive credits pass.
            None => {
                let first = applied.credits.first().map(Credit::get_key);
                let start = sent.credits.partition_point(|credit| Some(credit.get_key()) < first);
                start..start + applied.credits.len()
            }
        };
        if applied.details_hash == sent.details_hash
            && sent.credits.get(range) == Some(&applied.credits)
        {
            return Ok(());
        }
        let reason = format!("incoming batch {:?} differs from what its source sent", applied.id);
        Err(FalseCredit { height, reason })
    }

    pub fn check_chunk<'a>(
        &mut self,
        chunk: &Chunk,
        find_verified: impl Fn(BatchId) -> Option<&'a VerifiedBatch>,
    ) -> Result<(), FalseCredit> {
        let (height, incoming) = (chunk.header.height, &chunk.body.incoming);
        let mut ids = Vec::from_iter(incoming.iter().map(|batch| &batch.id));
        ids.sort_unstable();
        // The same-block credits of stored history bypassed the inbox.
        if let Some(expected) = self.applied_batches.get(&height)
            && chunk.header.same_block_credits.is_none()
            && !expected.keys().eq(ids)
        {
            let reason = "the incoming batches differ from those that left the inbox".to_owned();
            return Err(FalseCredit { height, reason });
        }
        for (batch, &actual) in incoming.iter().zip(&chunk.body.credit_heights) {
            let applied = self.find_applied_credits(height, batch.id);
            if let Some(expected) =
                applied.map(|applied| applied.credit_height).filter(|&expected| expected != actual)
            {
                let reason =
                    format!("batch {:?} has credit_height {actual}, expected {expected}", batch.id);
                return Err(FalseCredit { height, reason });
            }
        }
        for batch in incoming {
            match find_verified(batch.id) {
                Some(sent) => self.compare_batch(height, batch, sent.batch())?,
                None => _ = self.unconfirmed_batches.insert((batch.id, height), batch.clone()),
            }
        }
        Ok(())
    }

    /// Checks the applied parts of a batch against its late `delivery`, unless that has no valid proof.
    pub fn check_delivery(
        &mut self,
        spec: &ChainSpec,
        delivery: &ReceiptDelivery,
    ) -> Result<(), FalseCredit> {
        let keys = (delivery.id, Height(0))..=(delivery.id, Height(u64::MAX));
        let mut unconfirmed = self.unconfirmed_batches.range(keys.clone());
        let applied =
            unconfirmed.find_map(|(&(id, height), _)| self.find_applied_credits(height, id));
        let sent = applied
            .map(|applied| VerifiedBatch::new(spec, delivery.clone(), &applied.receipts_root));
        let Some(Ok(sent)) = sent else { return Ok(()) };
        let parts = Vec::from_iter(self.unconfirmed_batches.extract_if(keys, |_, _| true));
        parts
            .iter()
            .try_for_each(|((_, height), part)| self.compare_batch(*height, part, sent.batch()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use basalt_runtime::testing::{TestConfig, TestLedger};
    use basalt_types::AccountId;

    use super::*;

    /// Returns a checker of shard 1 at height 2, whose chunk applies the returned batch.
    fn finalize_credit(ledger: &mut TestLedger) -> (CreditChecker, Chunk, Arc<VerifiedBatch>) {
        let mut checker = CreditChecker::default();
        ledger.advance(&[ledger.sign_transfer(AccountId(4), AccountId(5), 6, 0)]);
        checker.observe_ledger(ledger.ledger(), ShardId(1));
        let sent = ledger.batches.values().next().unwrap().clone();
        let chunk = ledger.advance(&[]).remove(1).chunk;
        checker.observe_ledger(ledger.ledger(), ShardId(1));
        (checker, chunk, sent)
    }

    #[test]
    fn reports_only_an_inflated_credit_whether_its_delivery_is_early_or_late() {
        for (excess_amount, expected) in [(0, Ok(())), (1, Err(Height(2)))] {
            let mut ledger = TestLedger::default();
            let (mut checker, mut chunk, sent) = finalize_credit(&mut ledger);
            chunk.body.incoming[0].credits[0].amount.0 += excess_amount;
            let result = checker.check_chunk(&chunk, |_| Some(&sent));
            assert_eq!(result.map_err(|error| error.height), expected);

            assert_eq!(checker.check_chunk(&chunk, |_| None), Ok(()));
            let forged = ReceiptDelivery { transfers: Vec::new(), ..sent.delivery().clone() };
            assert_eq!(checker.check_delivery(ledger.spec(), &forged), Ok(()));
            let result = checker.check_delivery(ledger.spec(), sent.delivery());
            assert_eq!(result.map_err(|error| error.height), expected);
        }
    }

    #[test]
    fn reports_a_part_that_repeats_an_applied_segment() {
        let mut ledger =
            TestLedger::new(&TestConfig { accounts_per_shard: 130, ..Default::default() });
        let sign_transfer =
            |index| ledger.sign_transfer(AccountId(4), AccountId(4 * index + 1), 6, index);
        ledger.advance(&Vec::from_iter((0..130).map(sign_transfer)));
        let (mut checker, sent) =
            (CreditChecker::default(), ledger.batches.values().next().unwrap().clone());
        checker.observe_ledger(ledger.ledger(), ShardId(1));
        let [first, mut second, third] = [(); 3].map(|()| {
            let chunk = ledger.include_chunks(&[ledger.build_chunk(ShardId(1), &[], 0)]).remove(0);
            checker.observe_ledger(ledger.ledger(), ShardId(1));
            assert_eq!(checker.check_chunk(&chunk, |_| Some(&sent)), Ok(()));
            chunk
        });
        second.body.incoming.clone_from(&first.body.incoming);
        for chunk in [first, second, third] {
            assert_eq!(checker.check_chunk(&chunk, |_| None), Ok(()));
        }
        let error = checker.check_delivery(ledger.spec(), sent.delivery()).unwrap_err();
        assert_eq!(error.height, Height(3));
    }

    #[test]
    fn reports_a_false_credit_height() {
        let (mut checker, mut chunk, sent) = finalize_credit(&mut TestLedger::default());
        chunk.body.credit_heights[0] = Height(0);
        let error = checker.check_chunk(&chunk, |_| Some(&sent)).unwrap_err();
        assert!(error.reason.ends_with("has credit_height 0, expected 1"), "{error:?}");
    }

    #[test]
    fn reports_a_batch_outside_the_inbox_and_an_omitted_batch() {
        let (mut checker, mut chunk, _) = finalize_credit(&mut TestLedger::default());
        chunk.body.incoming[0].id.source = ShardId(2);
        assert_eq!(checker.check_chunk(&chunk, |_| None).unwrap_err().height, Height(2));
        chunk.body.incoming.clear();
        assert_eq!(checker.check_chunk(&chunk, |_| None).unwrap_err().height, Height(2));
    }
}
