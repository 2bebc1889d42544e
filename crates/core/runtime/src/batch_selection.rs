//! The credits of its inbox that a producer applies: the oldest first, as far as they fit. Up to half
//! of the budget is reserved for the counted batches that fund its candidates.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use basalt_types::{BatchId, ChainSpec, Credit, CreditKey, ReceiptBatch};
use foldhash::{HashMap, HashMapExt};

use crate::segments::{BatchPart, SEGMENT_CREDITS, count_max_part_bytes};
use crate::witness::BatchProof;
use crate::witness_size::WitnessSizeCounter;
use crate::{
    BuildError, ChunkContext, Debit, InboxEntry, ParentState, TransactionRules, VerifiedBatch,
    VerifiedTransaction,
};

/// Consecutive credits of a batch.
pub(crate) struct SelectedBatch<'a> {
    verified: &'a VerifiedBatch,
    range: Range<usize>,
}

impl<'a> SelectedBatch<'a> {
    pub fn get_credits(&self) -> &'a [Credit] {
        &self.verified.batch().credits[self.range.clone()]
    }

    /// Returns the id of the batch if it stays in the inbox.
    pub fn find_partial_id(&self) -> Option<BatchId> {
        let batch = self.verified.batch();
        (self.range.end < batch.credits.len()).then_some(batch.id)
    }

    /// Returns the element of the chunk's `incoming`.
    pub fn to_incoming(&self) -> ReceiptBatch {
        ReceiptBatch { credits: self.get_credits().to_vec(), ..*self.verified.batch() }
    }

    pub fn build_proof(&self) -> BatchProof<'a> {
        let credits = &self.verified.batch().credits;
        let part = BatchPart::new(self.range.clone(), credits.len());
        BatchProof {
            segments: part
                .map(|part| (part.get_segment_indexes().start, part.build_proof(credits))),
            path: &self.verified.delivery().proof,
        }
    }
}

/// Adds the unapplied credits of `verified`, the batch of `entry`, to `size`: `min_count` at any size,
/// and the others within `max_bytes`. Without `may_divide`, it adds all or none.
fn select_credits<'a>(
    size: &mut WitnessSizeCounter,
    (entry, verified): (&InboxEntry, &'a VerifiedBatch),
    min_count: usize,
    max_bytes: usize,
    may_divide: bool,
) -> Option<SelectedBatch<'a>> {
    let credits = &verified.batch().credits;
    let start = credits.len().checked_sub(entry.credit_count.into())?;
    let (unapplied, part_bytes) = (&credits[start..], count_max_part_bytes(credits.len()));
    let get_limit = |credit_count| if credit_count <= min_count { usize::MAX } else { max_bytes };
    if size.try_add_batch(
        unapplied,
        usize::from(start > 0) * part_bytes,
        get_limit(unapplied.len()),
    ) {
        return Some(SelectedBatch { verified, range: start..credits.len() });
    }
    let (first, rest) = unapplied.split_at(entry.round_up_credits(min_count.max(1)));
    if !may_divide
        || rest.is_empty()
        || !size.try_add_batch(first, part_bytes, get_limit(first.len()))
    {
        return None;
    }
    let segments = rest
        .chunks(SEGMENT_CREDITS)
        .take_while(|segment| size.try_add_credits(segment, 0, max_bytes));
    let credit_count = first.len() + segments.map(<[Credit]>::len).sum::<usize>();
    Some(SelectedBatch { verified, range: start..start + credit_count })
}

/// Returns the debits of `candidates`, by account and currency, whose sum exceeds the leaf's balance.
fn find_shortfalls(
    spec: &ChainSpec,
    state: &ParentState,
    candidates: &[Arc<VerifiedTransaction>],
) -> HashMap<CreditKey, u64> {
    let mut sums = HashMap::<CreditKey, u64>::with_capacity(candidates.len());
    let debits = candidates.iter().flat_map(|entry| entry.signed.transaction.list_debits());
    for Debit { account, currency, amount } in debits {
        let sum = sums.entry((account, currency)).or_default();
        *sum = sum.saturating_add(amount.0);
    }
    sums.retain(|&(id, currency), sum| {
        let account = state.get_account(spec, id);
        account.is_some_and(|account| account.balances.get_unmasked(spec, id, currency).0 < *sum)
    });
    sums
}

/// Returns the witness bytes to reserve for each batch of `inbox`, at most `max_bytes` in all. A batch
/// gets them if it, or a later one of its source, is counted and funds one of `candidates`.
fn reserve_funding_bytes(
    ChunkContext { spec, ledger, .. }: &ChunkContext,
    (state, candidates): (&ParentState, &[Arc<VerifiedTransaction>]),
    inbox: &[(InboxEntry, Option<&VerifiedBatch>)],
    max_bytes: usize,
) -> Vec<usize> {
    let mut reserved_bytes = vec![0; inbox.len()];
    let counted = inbox.iter().map_while(|(entry, verified)| {
        entry.credit_height?;
        Some((entry.id.source, verified.map(|batch| batch.get_unapplied_credits(entry))))
    });
    let counted = Vec::from_iter(counted);
    let shortfalls =
        find_shortfalls(spec, state, if counted.is_empty() { &[] } else { candidates });
    if shortfalls.is_empty() {
        return reserved_bytes;
    }
    let mut end_indexes = vec![0; spec.shard_count().into()];
    for (index, (source, credits)) in counted.iter().enumerate() {
        if credits
            .unwrap_or_default()
            .iter()
            .any(|credit| shortfalls.contains_key(&credit.get_key()))
        {
            end_indexes[source.as_index()] = index + 1;
        }
    }
    let mut size = WitnessSizeCounter::new(spec, state, false, Some(ledger.height().next()));
    for (index, (source, credits)) in counted.into_iter().enumerate() {
        let (end_index, byte_count) = (&mut end_indexes[source.as_index()], size.byte_count());
        let part_bytes =
            count_max_part_bytes(inbox[index].1.map_or(0, |batch| batch.batch().credits.len()));
        if index < *end_index
            && credits.is_some_and(|credits| size.try_add_batch(credits, part_bytes, max_bytes))
        {
            reserved_bytes[index] = size.byte_count() - byte_count;
        } else {
            *end_index = 0;
        }
    }
    reserved_bytes
}

/// Selects from `batches`, and adds the selection to `size`. Only the credits that are due, or else
/// one segment or indivisible batch, can take the witness above `max_bytes`.
pub(crate) fn select_batches<'a>(
    context: &ChunkContext,
    (state, candidates): (&ParentState, &[Arc<VerifiedTransaction>]),
    size: &mut WitnessSizeCounter,
    batches: &'a [Arc<VerifiedBatch>],
    max_bytes: usize,
) -> Result<Vec<SelectedBatch<'a>>, BuildError> {
    let (ChunkContext { spec, ledger, .. }, shard) = (context, state.shard());
    // The root is part of the key because a chunk that conflicts with the included one has the same batch ids.
    let available: BTreeMap<_, &VerifiedBatch> = batches
        .iter()
        .map(|batch| ((batch.batch().id, batch.receipts_root()), batch.as_ref()))
        .collect();
    let inbox = Vec::from_iter(
        ledger
            .iter_inbox(shard)
            .map(|entry| (entry, available.get(&(entry.id, &entry.receipts_root)).copied())),
    );
    let funding_bytes = reserve_funding_bytes(context, (state, candidates), &inbox, max_bytes / 2);
    let mut max_bytes = max_bytes - funding_bytes.iter().sum::<usize>();
    let mandatory_count = ledger.count_mandatory_credits(spec, shard);
    let due_count = ledger.count_due_credits(spec, shard);
    let mut is_source_skipped = vec![false; spec.shard_count().into()];
    let (mut selected, mut older_count, mut has_partial_batch) = (Vec::new(), 0, false);
    for ((entry, verified), reserved_bytes) in inbox.into_iter().zip(funding_bytes) {
        max_bytes += reserved_bytes;
        let is_skipped = &mut is_source_skipped[entry.id.source.as_index()];
        let min_count = due_count.saturating_sub(older_count).max(selected.is_empty().into());
        let min_count = entry.round_up_credits(min_count);
        match verified.filter(|_| !*is_skipped).and_then(|verified| {
            select_credits(size, (&entry, verified), min_count, max_bytes, !has_partial_batch)
        }) {
            Some(batch) => {
                *is_skipped = batch.find_partial_id().is_some();
                has_partial_batch |= *is_skipped;
                selected.push(batch);
            }
            None if older_count < mandatory_count => {
                return Err(BuildError::MissingBatch(entry.id));
            }
            None => *is_skipped = true,
        }
        older_count += usize::from(entry.credit_count);
    }
    Ok(selected)
}
