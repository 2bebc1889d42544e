//! Replay of a payment set from recorded outcomes, without the shard's accounts.

use basalt_types::{ChainSpec, Chunk};

use super::{EditableTree, PaymentRecord, PaymentSet, RecordKey};

impl PaymentSet {
    /// Returns the set after the finalized `chunk`. The result is `None` if a page is unreadable,
    /// or if the root differs from the header's, as it does after a skipped chunk with payments.
    pub fn replay_chunk(&self, spec: &ChainSpec, Chunk { header, body }: &Chunk) -> Option<Self> {
        let executions = body.transactions.iter().zip(&body.outcomes);
        let records = executions.filter_map(|(signed, &outcome)| {
            let transaction = &signed.transaction;
            let payment = (transaction.from, transaction.replay_key.get_payment_id()?);
            let record = PaymentRecord {
                height: header.get_execution_height(),
                expiry_height: transaction.expiry_height,
                transaction_hash: transaction.compute_hash(spec.chain_id()),
                outcome,
            };
            Some((payment, record))
        });
        let (payments, records): (Vec<_>, Vec<_>) = records.unzip();
        let (mut view, summary) = (self.create_view(), header.compute_summary().payments);
        view.insert_entries(RecordKey::derive_keys(&payments).into_iter().zip(records).collect())
            .ok()?;
        if summary.pruned_before_ms != self.summary.pruned_before_ms {
            view.prune_records(&RecordKey::from_time(summary.pruned_before_ms)).ok()?;
        }
        let root = view.compute_root().0;
        Self::from_view(summary, &view, header.height).ok().filter(|_| root == summary.root)
    }
}
