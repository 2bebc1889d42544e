//! Compares the credits of a shard's finalized chunks with what their sources sent. A difference
//! means that a faulty committee certified the chunk.
//!
//! The check uses only data that the replica receives anyway. See `journal/credit-check.md`.

use std::collections::BTreeMap;

use basalt_runtime::{LedgerState, VerifiedBatch};
use basalt_types::{
    BatchId, ChainSpec, Chunk, Hash, Height, ReceiptBatch, ReceiptDelivery, ShardId,
};

/// A chunk or delivery that arrives this long after its height is not compared with the inbox.
const RETENTION_BLOCKS: u64 = 32;

/// Batches, each with the `receipts_root` of its source chunk.
type Inbox = BTreeMap<BatchId, Hash>;

/// Evidence against the chunk at `height`.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct FalseCredit {
    pub height: Height,
    pub reason: String,
}

#[derive(Default)]
pub(super) struct CreditChecker {
    inbox: Inbox,
    inbox_height: Height,
    /// The batches that each recent block removed from the inbox or kept out of it.
    removed_batches: BTreeMap<Height, Inbox>,
    /// Applied batches without a verified delivery, with the height that applied each.
    unconfirmed_batches: BTreeMap<BatchId, (Height, ReceiptBatch)>,
}

fn compare_batch(
    height: Height,
    applied: &ReceiptBatch,
    sent: &VerifiedBatch,
) -> Result<(), FalseCredit> {
    if applied == sent.batch() {
        return Ok(());
    }
    let reason = format!("incoming batch {:?} differs from what its source sent", applied.id);
    Err(FalseCredit { height, reason })
}

impl CreditChecker {
    /// `same_block_roots` are the batches that the latest block applied without the inbox.
    pub fn observe_ledger(
        &mut self,
        ledger: &LedgerState,
        shard: ShardId,
        same_block_roots: &Inbox,
    ) {
        let (height, entries) = (ledger.height(), ledger.get_inbox(shard));
        let inbox = entries.iter().map(|entry| (entry.id, entry.receipts_root)).collect();
        let mut removed = std::mem::replace(&mut self.inbox, inbox);
        // After a jump to a checkpoint, the difference belongs to several chunks.
        if std::mem::replace(&mut self.inbox_height, height).next() == height {
            removed.retain(|id, _| !self.inbox.contains_key(id));
            removed.extend(same_block_roots);
            self.removed_batches.insert(height, removed);
        }
        let min_height = height.saturating_sub(RETENTION_BLOCKS);
        self.removed_batches.retain(|&height, _| height > min_height);
        self.unconfirmed_batches.retain(|_, (height, _)| *height > min_height);
    }

    pub fn check_chunk<'a>(
        &mut self,
        chunk: &Chunk,
        find_verified: impl Fn(BatchId) -> Option<&'a VerifiedBatch>,
    ) -> Result<(), FalseCredit> {
        let (height, incoming) = (chunk.header.height, &chunk.body.incoming);
        let mut ids = Vec::from_iter(incoming.iter().map(|batch| &batch.id));
        ids.sort_unstable();
        if let Some(expected) = self.removed_batches.get(&height)
            && !expected.keys().eq(ids)
        {
            let reason = "the incoming batches differ from those that left the inbox".to_owned();
            return Err(FalseCredit { height, reason });
        }
        for batch in incoming {
            match find_verified(batch.id) {
                Some(sent) => compare_batch(height, batch, sent)?,
                None => _ = self.unconfirmed_batches.insert(batch.id, (height, batch.clone())),
            }
        }
        Ok(())
    }

    /// Checks an applied batch against its late `delivery`, unless that has no valid proof.
    pub fn check_delivery(
        &mut self,
        spec: &ChainSpec,
        delivery: &ReceiptDelivery,
    ) -> Result<(), FalseCredit> {
        let id = delivery.id;
        if let Some((height, _)) = self.unconfirmed_batches.get(&id)
            && let Some(root) = self.removed_batches.get(height).and_then(|roots| roots.get(&id))
            && let Ok(sent) = VerifiedBatch::new(spec, delivery.clone(), root)
            && let Some((height, applied)) = self.unconfirmed_batches.remove(&id)
        {
            return compare_batch(height, &applied, &sent);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use basalt_runtime::testing::TestLedger;
    use basalt_types::AccountId;

    use super::*;

    /// Returns a checker of shard 1 at height 2, whose chunk applies the returned batch.
    fn finalize_credit(ledger: &mut TestLedger) -> (CreditChecker, Chunk, Arc<VerifiedBatch>) {
        let mut checker = CreditChecker::default();
        ledger.advance(&[ledger.sign_transfer(AccountId(4), AccountId(5), 6, 0)]);
        checker.observe_ledger(ledger.ledger(), ShardId(1), &Inbox::new());
        let sent = ledger.batches.values().next().unwrap().clone();
        let chunk = ledger.advance(&[]).remove(1).chunk;
        checker.observe_ledger(ledger.ledger(), ShardId(1), &Inbox::new());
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
    fn reports_a_batch_outside_the_inbox_and_an_omitted_batch() {
        let (mut checker, mut chunk, _) = finalize_credit(&mut TestLedger::default());
        chunk.body.incoming[0].id.source = ShardId(2);
        assert_eq!(checker.check_chunk(&chunk, |_| None).unwrap_err().height, Height(2));
        chunk.body.incoming.clear();
        assert_eq!(checker.check_chunk(&chunk, |_| None).unwrap_err().height, Height(2));
    }
}
