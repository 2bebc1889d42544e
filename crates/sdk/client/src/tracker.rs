//! Derives the outcomes of one sender's transactions from consecutive verified blocks.
//!
//! A node can prove that a transaction executed, but not that it did not. That conclusion needs
//! every chunk of the sender's shard from the transaction's creation, through its expiry or
//! through the chunk in which another transaction used its nonce.

use std::collections::{BTreeMap, HashMap};

use basalt_api::{TransactionState, TransactionStatus};
use basalt_types::{
    AccountId, BatchId, Block, ChainSpec, Chunk, Height, Nonce, Operation, Outcome, ShardId,
    TransactionId,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::{Attempt, Client, ClientError, nonce_schedule::NonceSchedule};

/// Number of heights that are downloaded concurrently.
const PREFETCH_BLOCK_COUNT: usize = 4;

/// The verified status of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Receipt {
    /// The transaction.
    pub id: TransactionId,
    /// Its status. `Expired` also describes a transaction whose nonce another one has used.
    #[serde(flatten)]
    pub status: TransactionStatus,
}

impl Receipt {
    pub(crate) fn from_state(id: TransactionId, state: TransactionState) -> Self {
        Self { id, status: state.into() }
    }
}

pub(crate) fn find_destination(spec: &ChainSpec, operation: &Operation) -> Option<ShardId> {
    operation.get_credit().map(|credit| spec.get_shard(credit.account))
}

pub(crate) struct Tracker {
    sender: AccountId,
    /// The blocks through this height have been applied.
    height: Height,
    /// The transactions that have not executed, in order of expiry.
    pending: BTreeMap<TransactionId, Option<Nonce>>,
    pending_by_nonce: HashMap<Nonce, TransactionId>,
    uncredited: BTreeMap<BatchId, Vec<TransactionId>>,
    receipts: Vec<Receipt>,
    pub schedule: Option<NonceSchedule>,
    /// Entries of `schedule` that another process executed. Their receipts are reported too.
    pub foreign_attempts: Vec<(usize, Attempt)>,
    /// A foreign transaction that applied an operation of `schedule` without using its nonce.
    pub unscheduled_repeat: Option<TransactionId>,
}

impl Tracker {
    /// Creates a tracker of transactions that cannot have executed at or below `height`.
    pub fn new(sender: AccountId, height: Height) -> Self {
        let (pending, pending_by_nonce, uncredited, receipts) = Default::default();
        let (schedule, foreign_attempts) = Default::default();
        Self {
            sender,
            height,
            pending,
            pending_by_nonce,
            uncredited,
            receipts,
            schedule,
            foreign_attempts,
            unscheduled_repeat: None,
        }
    }

    /// Makes the tracker apply every block above the height of `schedule` to it.
    pub fn with_schedule(self, schedule: Option<NonceSchedule>) -> Self {
        let height = schedule.iter().map(|schedule| schedule.height).fold(self.height, Height::min);
        Self { height, schedule, ..self }
    }

    pub fn height(&self) -> Height {
        self.height
    }

    /// Adds a transaction that has not executed through the tracker's height. With its `nonce`, a
    /// conflict is detected before the expiry height.
    pub fn add_transaction(&mut self, id: TransactionId, nonce: Option<Nonce>) {
        self.pending.insert(id, nonce);
        self.pending_by_nonce.extend(nonce.map(|nonce| (nonce, id)));
    }

    /// Returns whether every transaction has reached a final state.
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.uncredited.is_empty()
    }

    /// Returns the status changes since the last call, oldest first.
    pub fn take_receipts(&mut self) -> Vec<Receipt> {
        std::mem::take(&mut self.receipts)
    }

    /// Applies the blocks through the finalized height `target`. An error keeps the progress made.
    pub async fn advance_to(&mut self, client: &Client, target: Height) -> Result<(), ClientError> {
        let shard = client.spec.get_shard(self.sender);
        let mut blocks = stream::iter(self.height.next().0..=target.0)
            .map(|height| async move {
                let block = client.get_block(Height(height)).await?;
                let chunk = match block.body.find_chunk(shard) {
                    Some(included) if included.header.transaction_count > 0 => {
                        Some(client.get_chunk(&included.header).await?)
                    }
                    _ => None,
                };
                Ok::<_, ClientError>((block, chunk))
            })
            .buffered(PREFETCH_BLOCK_COUNT);
        while (self.schedule.is_some() || !self.is_idle())
            && let Some((block, chunk)) = blocks.try_next().await?
        {
            if let Some(chunk) = chunk {
                self.apply_chunk(&client.spec, &chunk);
            }
            self.apply_block(&block);
        }
        self.height = self.height.max(target);
        Ok(())
    }

    fn apply_chunk(&mut self, spec: &ChainSpec, chunk: &Chunk) {
        let (height, source) = (chunk.header.height, chunk.header.shard);
        for (signed, &outcome) in chunk.body.transactions.iter().zip(&chunk.body.outcomes) {
            let transaction = &signed.transaction;
            if transaction.from != self.sender {
                continue;
            }
            let id = transaction.compute_id(spec.chain_id());
            let entry_index = (self.schedule.as_mut())
                .and_then(|schedule| schedule.record_transaction(transaction, outcome, height));
            if !self.remove_pending(&id) {
                if let Some(nonce) = transaction.replay_key.get_nonce()
                    && let Some(&conflicting_id) = self.pending_by_nonce.get(&nonce)
                {
                    self.expire_transaction(conflicting_id);
                }
                let Some(entry_index) = entry_index else {
                    if let Some(schedule) = &self.schedule
                        && schedule.height < height
                        && !matches!(outcome, Outcome::Declined(_))
                        && schedule.contains_operation(&transaction.operation)
                    {
                        self.unscheduled_repeat = Some(id);
                    }
                    continue;
                };
                let (transaction, created_after) = (transaction.clone(), height.saturating_sub(1));
                self.foreign_attempts.push((entry_index, Attempt { transaction, created_after }));
            }
            let destination = find_destination(spec, &transaction.operation);
            let credit_height = (destination == Some(source)).then_some(height);
            let status = TransactionStatus::from_outcome(
                outcome,
                destination.is_some(),
                height,
                credit_height,
            );
            if let (TransactionState::Debited, Some(destination)) = (status.state, destination) {
                self.uncredited
                    .entry(BatchId { height, source, destination })
                    .or_default()
                    .push(id);
            }
            self.receipts.push(Receipt { id, status });
        }
    }

    fn apply_block(&mut self, block: &Block) {
        let height = block.header.height;
        let is_credited = |batch: &BatchId, _: &mut _| {
            let chunk = block.body.find_chunk(batch.destination);
            chunk.is_some_and(|chunk| chunk.header.covers_batch(*batch))
        };
        for (batch, ids) in self.uncredited.extract_if(.., is_credited) {
            let status =
                TransactionStatus::from_outcome(Outcome::Applied, true, batch.height, Some(height));
            self.receipts.extend(ids.into_iter().map(|id| Receipt { id, status }));
        }
        while let Some(&id) = self.pending.keys().next().filter(|id| id.expiry_height <= height) {
            self.expire_transaction(id);
        }
        if let Some(schedule) = self.schedule.as_mut().filter(|schedule| schedule.height <= height)
        {
            schedule.height = height;
            // A scheduled nonce may be in an old gap, which closes before the transaction expires.
            let unusable =
                self.pending_by_nonce.iter().filter(|(nonce, _)| schedule.is_unusable(**nonce));
            for id in Vec::from_iter(unusable.map(|(_, &id)| id)) {
                self.expire_transaction(id);
            }
        }
        self.height = height;
    }

    fn expire_transaction(&mut self, id: TransactionId) {
        self.remove_pending(&id);
        self.receipts.push(Receipt::from_state(id, TransactionState::Expired));
    }

    fn remove_pending(&mut self, id: &TransactionId) -> bool {
        let removed = self.pending.remove(id);
        if let Some(Some(nonce)) = removed {
            self.pending_by_nonce.remove(&nonce);
        }
        removed.is_some()
    }
}
