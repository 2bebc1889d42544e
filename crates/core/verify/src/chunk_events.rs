//! The events of a chunk from before the account records, which only the whole chunk proves.
//!
//! They are in the order of execution. The credits from the inbox have the cursor indexes from 1, in
//! the order of their batches. Transaction `i` has `2^31 + 2i`, and its credit within the shard the
//! next index. Credits from other chunks of the same block follow, from `3 * 2^30`.

use basalt_api::Cursor;
use basalt_runtime::compute_details_hash;
use basalt_types::{
    AccountId, ChainSpec, Chunk, CreditDetails, Outcome, ReceiptBatch, Transaction,
};

use crate::error::{ProofError, check_field};
use crate::event::{AccountEvent, IndexedPosting, Scope, iter_credit_postings};

const FIRST_TRANSACTION_INDEX: u32 = 1 << 31;
const FIRST_SAME_BLOCK_INDEX: u32 = 3 << 30;

/// Checks that `details` has the transfers of each batch of the verified `chunk`.
pub fn check_credit_details(
    spec: &ChainSpec,
    chunk: &Chunk,
    details: &CreditDetails,
) -> Result<(), ProofError> {
    check_field("details_hash", details.batches.len() == chunk.body.incoming.len())?;
    let mut batches = chunk.body.incoming.iter().zip(&details.batches);
    batches.try_for_each(|(batch, transfers)| check_transfers(spec, batch, transfers))
}

/// Checks that `transfers` are all those of the verified `batch`.
pub fn check_transfers(
    spec: &ChainSpec,
    batch: &ReceiptBatch,
    transfers: &[Transaction],
) -> Result<(), ProofError> {
    check_field("details_hash", compute_details_hash(spec, transfers) == batch.details_hash)
}

/// Returns the events of the verified `chunk`, or those of one `account`, without times and balances.
/// `details` must be verified too. If it is empty, the credits from other shards are left out.
pub fn list_chunk_events(
    spec: &ChainSpec,
    chunk: &Chunk,
    details: &CreditDetails,
    account: Option<AccountId>,
) -> Vec<AccountEvent> {
    let (height, scope) = (chunk.header.height, Scope { shard: chunk.header.shard, account });
    let build_event = |index, transaction: &Transaction, outcome, posting| {
        let hashed = (transaction.compute_hash(spec.chain_id()), transaction.clone().into());
        AccountEvent::new(Cursor { height, index }, hashed, outcome, posting)
    };
    let list_credits = |first_index, batches: &[ReceiptBatch], skipped_count| {
        let transfers = details.batches.iter().skip(skipped_count);
        let credits = (first_index..).zip(iter_applied_credits(batches.iter().zip(transfers)));
        let own_credits =
            credits.filter(|&(_, ((_, posting), _))| scope.contains(spec, posting.account));
        Vec::from_iter(own_credits.map(|(index, (posting, transfer))| {
            build_event(index, transfer, Outcome::Applied, Some(posting))
        }))
    };
    let (inbox_batches, same_block_batches) = chunk.split_incoming();
    let mut events = list_credits(1, inbox_batches, 0);
    let executions = chunk.body.transactions.iter().zip(&chunk.body.outcomes);
    for (index, (signed, &outcome)) in (FIRST_TRANSACTION_INDEX..).step_by(2).zip(executions) {
        events.extend(scope.iter_event_postings(spec, &signed.transaction, outcome).map(
            |posting| {
                // The operations of those versions have at most two postings.
                let index =
                    index + posting.map_or(0, |(posting_index, _)| u32::from(posting_index));
                build_event(index, &signed.transaction, outcome, posting)
            },
        ));
    }
    events.extend(list_credits(FIRST_SAME_BLOCK_INDEX, same_block_batches, inbox_batches.len()));
    events
}

/// Iterates over the transfers that `batches` apply, each with its credit. Each batch comes with
/// all its transfers, including those that other chunks apply.
fn iter_applied_credits<'a>(
    batches: impl Iterator<Item = (&'a ReceiptBatch, &'a Vec<Transaction>)>,
) -> impl Iterator<Item = (IndexedPosting, &'a Transaction)> {
    batches.flat_map(|(batch, transfers)| {
        transfers.iter().flat_map(move |transfer| {
            let credits = iter_credit_postings(transfer);
            let applied = credits.filter(move |(_, credit)| batch.contains_key(credit.get_key()));
            applied.map(move |(posting, _)| (posting, transfer))
        })
    })
}
