//! Derives the outcomes of one sender's transactions from consecutive verified blocks.
//!
//! Without a payment id, no short proof shows that a transaction did not execute. That needs
//! every chunk of the sender's shard from the transaction's creation, through its expiry or
//! through the chunk in which another transaction used its nonce.

use std::collections::{BTreeMap, HashMap};

use basalt_api::{TransactionState, TransactionStatus};
use basalt_runtime::TransactionRules;
use basalt_types::{
    AccountId, BatchId, BlockBody, ChainSpec, ChunkHeader, CreditKey, Height, Outcome, ReplayKey,
    Transaction, TransactionId,
};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Client, ClientError};

/// Number of heights that are downloaded concurrently.
const PREFETCH_BLOCK_COUNT: usize = 4;

/// The transfers of one batch that are debited and not credited.
struct DebitedTransfers {
    debit_height: Height,
    transfers: Vec<(CreditKey, TransactionId)>,
}

/// Two transactions with one sequence number conflict, whatever their deadlines are.
fn remove_deadline(mut replay_key: ReplayKey) -> ReplayKey {
    if let ReplayKey::Sequence(sequence) = &mut replay_key {
        sequence.valid_until_ms = 0;
    }
    replay_key
}

type Executed = (Transaction, Outcome);

/// Returns the transactions of `sender` in the chunk of `header`. A token for some accounts reaches
/// no chunk, but the account's records prove the same.
async fn fetch_sent_transactions(
    client: &Client,
    sender: AccountId,
    header: &ChunkHeader,
) -> Result<Vec<Executed>, ClientError> {
    match client.get_chunk(header).await {
        Ok(chunk) => {
            let transactions = chunk.body.transactions.into_iter().map(|signed| signed.transaction);
            Ok(transactions.zip(chunk.body.outcomes).filter(|one| one.0.from == sender).collect())
        }
        Err(error) if error.is_forbidden() => {
            let pages = client.stream_sent_transactions(sender, header.height, header.height);
            let events = Box::pin(pages.try_concat()).await?;
            Ok(events
                .into_iter()
                .map(|event| ((*event.transaction).clone(), event.outcome))
                .collect())
        }
        Err(error) => Err(error),
    }
}

#[derive(Default)]
pub(crate) struct Tracker {
    sender: AccountId,
    /// The blocks through this height have been applied.
    height: Height,
    /// The transactions that have not executed, in order of expiry.
    pending: BTreeMap<TransactionId, Option<ReplayKey>>,
    pending_by_key: HashMap<ReplayKey, TransactionId>,
    uncredited: BTreeMap<BatchId, DebitedTransfers>,
    /// The number of credits that each debited transaction has in `uncredited`.
    uncredited_counts: HashMap<TransactionId, usize>,
    statuses: Vec<(TransactionId, TransactionStatus)>,
}

impl Tracker {
    /// Creates a tracker of transactions that cannot have executed at or below `height`.
    pub fn new(sender: AccountId, height: Height) -> Self {
        Self { sender, height, ..Self::default() }
    }

    /// Adds a transaction that has not executed through the tracker's height. Another one with its
    /// `replay_key` ends it before the expiry height.
    pub fn add_transaction(&mut self, id: TransactionId, replay_key: Option<ReplayKey>) {
        let key = replay_key.map(remove_deadline);
        self.pending.insert(id, key);
        self.pending_by_key.extend(key.map(|key| (key, id)));
    }

    /// Returns whether every transaction has reached a final state.
    fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.uncredited.is_empty()
    }

    /// Returns the status changes since the last call, oldest first.
    pub fn take_statuses(&mut self) -> Vec<(TransactionId, TransactionStatus)> {
        std::mem::take(&mut self.statuses)
    }

    /// Applies the blocks through the finalized height `target`. An error keeps the progress made.
    pub async fn advance_to(&mut self, client: &Client, target: Height) -> Result<(), ClientError> {
        let (sender, shard) = (self.sender, client.spec.get_shard(self.sender));
        let mut blocks = stream::iter(self.height.next().0..=target.0)
            .map(|height| async move {
                let block = client.get_block(Height(height)).await?;
                let sent = match block.body.find_chunk(shard) {
                    Some(included) if included.header.transaction_count > 0 => {
                        fetch_sent_transactions(client, sender, &included.header).await?
                    }
                    _ => Vec::new(),
                };
                Ok::<_, ClientError>((block, sent))
            })
            .buffered(PREFETCH_BLOCK_COUNT);
        while !self.is_idle()
            && let Some((block, sent)) = blocks.try_next().await?
        {
            if let Some(included) = block.body.find_chunk(shard) {
                self.apply_chunk(&client.spec, &included.header, &sent);
            }
            self.apply_block(block.header.height, &block.body);
        }
        self.height = self.height.max(target);
        Ok(())
    }

    /// `sent` has the sender's transactions in the chunk of `header`.
    fn apply_chunk(&mut self, spec: &ChainSpec, header: &ChunkHeader, sent: &[Executed]) {
        let (height, source) = (header.height, header.shard);
        for &(ref transaction, outcome) in sent {
            let id = transaction.compute_id(spec.chain_id());
            if !self.remove_pending(&id) {
                if let Some(&conflicting_id) =
                    self.pending_by_key.get(&remove_deadline(transaction.replay_key))
                {
                    self.expire_transaction(conflicting_id);
                }
                continue;
            }
            let credits = Vec::from_iter(transaction.list_credits().map(|credit| credit.get_key()));
            let is_local = |key: &CreditKey| spec.get_shard(key.0) == source;
            let credit_height = credits.iter().all(is_local).then_some(height);
            let status = TransactionStatus::from_outcome(
                outcome,
                !credits.is_empty(),
                height,
                credit_height,
            );
            if status.state == TransactionState::Debited {
                for key in credits.into_iter().filter(|key| !is_local(key)) {
                    let batch = header.get_batch_id(spec.get_shard(key.0));
                    let create_entry =
                        || DebitedTransfers { debit_height: height, transfers: Vec::new() };
                    let debited = self.uncredited.entry(batch).or_insert_with(create_entry);
                    debited.transfers.push((key, id));
                    *self.uncredited_counts.entry(id).or_default() += 1;
                }
            }
            self.statuses.push((id, status));
        }
    }

    fn apply_block(&mut self, height: Height, body: &BlockBody) {
        self.uncredited.retain(|&batch, DebitedTransfers { debit_height, transfers }| {
            let Some(chunk) = body.find_chunk(batch.destination) else { return true };
            let status = TransactionStatus::from_outcome(
                Outcome::Applied,
                true,
                *debit_height,
                Some(height),
            );
            let is_counted = chunk.header.counts_batch(batch.destination, *debit_height);
            let credited = transfers
                .extract_if(.., |(key, _)| is_counted || chunk.header.covers_credit(batch, *key));
            for (_, id) in credited {
                let count = self.uncredited_counts.get_mut(&id).expect("each credit is counted");
                *count -= 1;
                if *count == 0 {
                    self.uncredited_counts.remove(&id);
                    self.statuses.push((id, status));
                }
            }
            !transfers.is_empty()
        });
        while let Some(&id) = self.pending.keys().next().filter(|id| id.expiry_height <= height) {
            self.expire_transaction(id);
        }
        self.height = height;
    }

    fn expire_transaction(&mut self, id: TransactionId) {
        self.remove_pending(&id);
        self.statuses.push((id, TransactionState::Expired.into()));
    }

    fn remove_pending(&mut self, id: &TransactionId) -> bool {
        let removed = self.pending.remove(id);
        if let Some(Some(replay_key)) = removed {
            self.pending_by_key.remove(&replay_key);
        }
        removed.is_some()
    }
}

#[cfg(test)]
mod tests {
    use basalt_runtime::testing::{TestLedger, build_block_body, build_payment};
    use basalt_types::{Nonce, ShardId};

    use super::*;

    #[test]
    fn credits_a_payment_once_its_last_destination_has_counted_it() {
        let (mut ledger, sender) = (TestLedger::default(), AccountId(4));
        let legs = [(4, 5, 0, 1), (4, 6, 0, 1), (4, 6, 0, 2), (4, 8, 0, 1)];
        let candidates = [ledger.sign_operation(sender, 0, build_payment(&legs, None))];
        let id = candidates[0].signed.transaction.compute_id(ledger.spec().chain_id());
        let mut tracker = Tracker::new(sender, Height(0));
        tracker.add_transaction(id, Some(Nonce(0).into()));
        let omissions = [&[ShardId(2)][..], &[ShardId(2)], &[]];
        let statuses = omissions.map(|omitted_shards| {
            let chunks = ledger.advance_without(omitted_shards, &candidates);
            let basalt_types::Chunk { header, body } = &chunks[0].chunk;
            let transactions = body.transactions.iter().map(|signed| signed.transaction.clone());
            let sent = Vec::from_iter(transactions.zip(body.outcomes.iter().copied()));
            tracker.apply_chunk(ledger.spec(), header, &sent);
            tracker.apply_block(ledger.ledger().height(), &build_block_body(&chunks));
            tracker.take_statuses().pop().map(|(_, status)| (status.state, status.credit_height))
        });
        let credited = (TransactionState::Credited, Some(Height(3)));
        assert_eq!(statuses, [Some((TransactionState::Debited, None)), None, Some(credited)]);
        assert!(tracker.is_idle());
    }
}
