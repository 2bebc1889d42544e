//! The events of one shard, from its chunks.
//!
//! Each chunk points to its predecessor, so a chain of them from an anchor's summary omits nothing.
//! A height is complete once the listed chunks have applied every credit that counts from it, or the
//! anchor's inbox supplies the rest.

use basalt_api::{InboxEvidence, ShardHistoryProof, ShardHistoryQuery};
use basalt_ledger::{ChunkItems, hashing::hash_transactions};
use basalt_types::{ChainSpec, Chunk, CreditDetails, Height, ShardId};

use crate::account::check_inbox;
use crate::error::{ProofError, check_field};
use crate::event::{AccountEvent, Scope, count_max_credit_events, count_max_transaction_events};
use crate::history::{check_entry, check_history};
use crate::listing::{CountedCredits, HashedTransfers, Listing};
use crate::{ProofVerifier, check_chunk};

/// A page ends with the chunk at which the sum of [`count_max_events`] reaches this. Its events then
/// take about 4 MiB.
pub const TARGET_SHARD_PAGE_EVENTS: usize = 1 << 15;

/// Everything that happened to a shard's accounts from a requested height through `to_height`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardHistory {
    /// The highest complete height. Without an inbox, it can be one below the requested height.
    pub to_height: Height,
    /// In ascending order, each with its time. A debit or a credit has its balance, unless it is
    /// in the inbox and no listed chunk changes its account.
    pub events: Vec<AccountEvent>,
}

/// Returns an upper bound on the events of `chunk`, whose credits have `details`.
pub fn count_max_events(Chunk { body, .. }: &Chunk, details: &CreditDetails) -> usize {
    let executions = body.transactions.iter().zip(&body.outcomes);
    let counts =
        executions.map(|(one, &outcome)| count_max_transaction_events(&one.transaction, outcome));
    counts.sum::<usize>() + count_max_credit_events(details.batches.iter().flatten())
}

/// Returns what `proof` shows from `from_height` on, given that its anchor, its chunks and
/// `history.blocks` are authentic.
pub fn read_shard_history(
    spec: &ChainSpec,
    shard: ShardId,
    from_height: Height,
    proof: &ShardHistoryProof,
) -> Result<ShardHistory, ProofError> {
    read_heights(spec, shard, (from_height, Height(u64::MAX)), proof)
}

fn read_heights(
    spec: &ChainSpec,
    shard: ShardId,
    (from_height, max_height): (Height, Height),
    proof: &ShardHistoryProof,
) -> Result<ShardHistory, ProofError> {
    check_field("from_height", from_height >= proof.history.first_height)?;
    let to_height = find_complete_height(spec, shard, proof)?.min(max_height);
    let to_height = to_height.max(from_height.saturating_sub(1));
    let mut listing = Listing::new(spec, Scope { shard, account: None }, from_height, to_height);
    if let Some(InboxEvidence { proof: inbox, transfers }) = &proof.inbox {
        check_inbox(spec, &proof.anchor, inbox)?;
        for (index, proof) in inbox.batches.iter().enumerate() {
            let counted = CountedCredits {
                batch: proof.batch.id,
                details_hash: proof.batch.details_hash,
                credits: proof.get_unapplied_credits(),
                credit_height: proof.credit_height,
                applied_height: None,
            };
            let hash_transfers =
                || Some(HashedTransfers::from_transfers(spec, transfers.get(index)?));
            listing.add_credits(counted, hash_transfers)?;
        }
    }
    for (chunk, details) in proof.chunks.iter().rev() {
        add_chunk(spec, &mut listing, chunk, details)?;
    }
    Ok(ShardHistory { to_height, events: listing.take_events(&proof.history)? })
}

/// Returns the height through which `proof` has every counted credit. Credits count only from the
/// heights of their shard's chunks.
fn find_complete_height(
    spec: &ChainSpec,
    shard: ShardId,
    proof: &ShardHistoryProof,
) -> Result<Height, ProofError> {
    let anchor_height = proof.anchor.header.0.height;
    let Some((last_chunk, _)) = proof.chunks.last().filter(|_| proof.inbox.is_none()) else {
        return Ok(anchor_height);
    };
    let entry = proof.last_entry.as_ref().ok_or(ProofError::Missing)?;
    check_field("last_entry", entry.height == last_chunk.header.height)?;
    check_entry(spec, &proof.history, shard, entry)?;
    let watermark = entry.chunk.inbox.watermark;
    Ok(if watermark > entry.height { anchor_height } else { watermark.saturating_sub(1) })
}

fn add_chunk<'a>(
    spec: &ChainSpec,
    listing: &mut Listing<'a>,
    Chunk { header, body }: &'a Chunk,
    details: &'a CreditDetails,
) -> Result<(), ProofError> {
    let height = header.height;
    // The accounts of the records need no outcome hashes.
    let items = ChunkItems::new(
        spec,
        header.shard,
        (&body.incoming, &body.credit_heights),
        (&body.transactions, &body.outcomes),
        Default::default(),
    );
    let items = items.map_err(|_| ProofError::Mismatch { field: "chunk" })?;
    for ((account, _), record) in items.iter_accounts().zip(&body.records) {
        listing.add_leaf(account, &record.balances);
    }
    let transactions = body.transactions.iter().map(|signed| &signed.transaction);
    let hashed = hash_transactions(spec, transactions.clone()).into_iter().zip(transactions);
    for (transaction, &outcome) in hashed.zip(&body.outcomes) {
        listing.add_transaction(height, transaction, outcome);
    }
    for (index, (batch, &credit_height)) in
        body.incoming.iter().zip(&body.credit_heights).enumerate()
    {
        let counted = CountedCredits {
            batch: batch.id,
            details_hash: batch.details_hash,
            credits: &batch.credits,
            credit_height: if credit_height == Height(0) { height } else { credit_height },
            applied_height: Some(height),
        };
        let hash_transfers =
            || Some(HashedTransfers::from_transfers(spec, details.batches.get(index)?));
        listing.add_credits(counted, hash_transfers)?;
    }
    Ok(())
}

impl ProofVerifier {
    /// Returns the events of `shard` that `proof` shows. They cover at least `query.from_height`, which
    /// must be final, unless `query` has no `inbox` and a credit of that height is proved unapplied at
    /// `query.min_height`.
    pub fn verify_shard_history(
        &self,
        shard: ShardId,
        query: &ShardHistoryQuery,
        proof: &ShardHistoryProof,
    ) -> Result<ShardHistory, ProofError> {
        let mut pointer = self.verify_shard(shard, &proof.anchor)?.last_chunk;
        check_history(&proof.anchor.header.0, &proof.history)?;
        for (chunk, _) in proof.chunks.iter().rev() {
            check_chunk(pointer, chunk)?;
            check_field("the height of a chunk", pointer.height >= query.from_height)?;
            pointer = chunk.header.previous;
        }
        check_field("the last chunk pointer", pointer.height < query.from_height)?;
        let heights = (query.from_height, query.to_height.unwrap_or(Height(u64::MAX)));
        let history = read_heights(&self.spec, shard, heights, proof)?;
        let has_advanced = history.to_height >= heights.0.min(heights.1);
        let is_current = Some(proof.anchor.header.0.height) >= query.min_height;
        check_field(
            "the heights of a page",
            has_advanced || (is_current && query.inbox != Some(true)),
        )?;
        Ok(history)
    }
}
