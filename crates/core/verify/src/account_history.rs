//! The events and past balances of one account, from its records.
//!
//! Each record points to the account's previous one, so a chain of them omits nothing. It must start
//! high enough to have every credit that counts through `to_height`: at a record whose chunk has
//! applied them all, or at the anchor's leaf together with the unapplied ones, or with a watermark that
//! shows that there are none. It must end below `from_height`.

use basalt_api::{
    AccountHistoryProof, AccountHistoryQuery, Cursor, LeafEvidence, LockHistoryProof, LockQuery,
    ProvedRecord, ShardProof, StatementOrder,
};
use basalt_ledger::{AccountProof, RecordItem, TransactionRules};
use basalt_runtime::InboxProof;
use basalt_types::{
    AccountId, Balances, BatchId, ChainSpec, Credit, Hash, Height, Outcome, ShardId,
};

use crate::ProofVerifier;
use crate::account::{check_inbox, check_leaf, has_account};
use crate::error::{ProofError, check_field};
use crate::event::{AccountEvent, Scope};
use crate::history::{check_entry, check_history, find_block};
use crate::listing::{CountedCredits, Listing};
use crate::record::{RecordChain, find_transfers, hash_details};

/// Everything that happened to an account from `from_height` through `to_height`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountHistory {
    /// The first height with records.
    pub first_height: Height,
    /// The latest height of the proof.
    pub anchor_height: Height,
    /// The lowest height.
    pub from_height: Height,
    /// The highest height, or `from_height - 1` if there is none.
    pub to_height: Height,
    /// Whether the account exists at `to_height`.
    pub is_open: bool,
    /// The balances before `from_height`.
    pub opening_balances: Balances,
    /// The balances after `to_height`.
    pub closing_balances: Balances,
    /// In ascending order, each with its time, and each debit and credit with its balance.
    pub events: Vec<AccountEvent>,
}

/// Consecutive payout locks of an account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LockHistory {
    /// The first height with records. Lock pointers say nothing about earlier ones.
    pub first_height: Height,
    /// The latest height of the proof.
    pub anchor_height: Height,
    /// Newest first. A cursor's index counts only the transactions of its record.
    pub locks: Vec<AccountEvent>,
    /// The `start` of the next page, unless no older lock is within the requested heights.
    pub next_start: Option<Height>,
}

/// Returns what `proof` shows, given that its anchor and `history.blocks` are authentic.
pub fn read_account_history(
    spec: &ChainSpec,
    account: AccountId,
    proof: &AccountHistoryProof,
) -> Result<AccountHistory, ProofError> {
    let AccountHistoryProof { anchor, history, leaf, records, predecessor, .. } = proof;
    let (from_height, to_height) = (proof.from_height, proof.to_height);
    let (first_height, anchor_height) = (history.first_height, anchor.header.0.height);
    let is_range_valid = to_height <= anchor_height
        && (first_height..=to_height.saturating_add(1)).contains(&from_height);
    check_field("the heights of a page", is_range_valid)?;
    let scope = Scope { shard: spec.get_shard(account), account: Some(account) };
    let mut listing = Listing::new(spec, scope, from_height, to_height);
    let mut is_open = has_account(spec, &anchor.summary.0, account);
    let pointer = match (leaf, records.first()) {
        (Some(leaf), _) => {
            check_unapplied_credits(spec, scope.shard, proof, &leaf.inbox)?;
            add_leaf(spec, &mut listing, account, anchor, leaf)?
        }
        (None, Some(ProvedRecord { entry, .. })) => {
            check_field("watermark", entry.chunk.inbox.watermark > to_height)?;
            entry.chunk.execution_height
        }
        (None, None) if is_open => return Err(ProofError::Missing),
        (None, None) => Height(0),
    };
    let get_pointer = |record: &basalt_ledger::Record| record.previous_record_height;
    let mut chain = RecordChain { spec, history, account, pointer, get_pointer };
    for record in records {
        let hashes = chain.follow_record(record)?;
        add_record(spec, &mut listing, record, hashes)?;
        let mut outcomes = record.evidence.transactions.iter().map(|&(_, outcome)| outcome);
        is_open &= record.entry.height <= to_height
            || !outcomes.any(|outcome| outcome == Outcome::Opened(account));
    }
    check_field("the last record pointer", chain.is_below(from_height, predecessor.as_ref())?)?;
    let closing_balances = listing.get_balances(account);
    let events = listing.take_events(history)?;
    Ok(AccountHistory {
        first_height,
        anchor_height,
        from_height,
        to_height,
        is_open,
        opening_balances: listing.get_balances(account),
        closing_balances,
        events,
    })
}

/// Checks that `inbox` has every credit through `proof.to_height` that the anchor's leaves lack.
fn check_unapplied_credits(
    spec: &ChainSpec,
    shard: ShardId,
    proof: &AccountHistoryProof,
    inbox: &InboxProof,
) -> Result<(), ProofError> {
    let Some(entry) = &proof.last_entry else { return check_inbox(spec, &proof.anchor, inbox) };
    let is_last = entry.height == proof.anchor.summary.0.last_chunk.height;
    check_field("last_entry", is_last && inbox.batches.is_empty())?;
    check_entry(spec, &proof.history, shard, entry)?;
    check_field("watermark", entry.chunk.inbox.watermark > proof.to_height)
}

/// Adds the account as of `anchor`, and returns its record pointer.
fn add_leaf<'a>(
    spec: &ChainSpec,
    listing: &mut Listing<'a>,
    account: AccountId,
    anchor: &ShardProof,
    LeafEvidence { proof, inbox, details }: &'a LeafEvidence,
) -> Result<Height, ProofError> {
    check_leaf(spec, &anchor.summary.0, account, proof)?;
    listing.add_leaf(account, &proof.account.balances);
    let batches = hash_details(spec, details);
    for (proof, credit) in inbox.iter_credits(account) {
        let details_hash = proof.batch.details_hash;
        let counted = CountedCredits {
            batch: proof.batch.id,
            details_hash,
            credits: &[credit],
            credit_height: proof.credit_height,
            applied_height: None,
        };
        listing.add_credits(counted, || find_transfers(&batches, details_hash))?;
    }
    Ok(proof.account.last_record_height)
}

/// Adds a verified record, whose transactions have `hashes`.
fn add_record<'a>(
    spec: &ChainSpec,
    listing: &mut Listing<'a>,
    ProvedRecord { entry, evidence }: &'a ProvedRecord,
    hashes: Vec<Hash>,
) -> Result<(), ProofError> {
    let (height, record) = (entry.height, &evidence.proof.record);
    let account = record.account;
    listing.add_leaf(account, &record.balances);
    for (hash, (transaction, outcome)) in hashes.into_iter().zip(&evidence.transactions) {
        listing.add_transaction(height, (hash, transaction), *outcome);
    }
    let batches = hash_details(spec, &evidence.details);
    for &item in &record.items {
        let RecordItem::Credit {
            source,
            batch_height,
            credit_height,
            currency,
            amount,
            details_hash,
        } = item
        else {
            continue;
        };
        let counted = CountedCredits {
            batch: BatchId { height: batch_height, source, destination: spec.get_shard(account) },
            details_hash,
            credits: &[Credit { account, currency, amount }],
            credit_height: if credit_height == Height(0) { height } else { credit_height },
            applied_height: Some(height),
        };
        listing.add_credits(counted, || find_transfers(&batches, details_hash))?;
    }
    Ok(())
}

impl ProofVerifier {
    /// Returns the part of the history of `account` that `proof` shows. It starts where `query`
    /// does, and has at least one height unless `query` selects none.
    pub fn verify_account_history(
        &self,
        account: AccountId,
        query: &AccountHistoryQuery,
        proof: &AccountHistoryProof,
    ) -> Result<AccountHistory, ProofError> {
        let header = &proof.anchor.header.0;
        self.verify_shard(self.spec.get_shard(account), &proof.anchor)?;
        check_history(header, &proof.history)?;
        check_field("height", Some(header.height) >= query.min_height)?;
        let (low, high) = query.get_range(proof.history.first_height, header.height);
        let (from_height, to_height) = (proof.from_height, proof.to_height);
        let is_requested = match query.order.unwrap_or_default() {
            _ if low > high => (from_height, to_height) == (low, high),
            StatementOrder::Ascending => from_height == low && (low..=high).contains(&to_height),
            StatementOrder::Descending => to_height == high && (low..=high).contains(&from_height),
        };
        check_field("the heights of a page", is_requested)?;
        read_account_history(&self.spec, account, proof)
    }

    /// Returns the next locks of `account`. A `query.start` must come from the preceding page.
    pub fn verify_lock_history(
        &self,
        account: AccountId,
        query: &LockQuery,
        proof: &LockHistoryProof,
    ) -> Result<LockHistory, ProofError> {
        let LockHistoryProof { anchor, history, leaf, records, predecessor } = proof;
        let (spec, header) = (&*self.spec, &anchor.header.0);
        let summary = self.verify_shard(spec.get_shard(account), anchor)?;
        check_history(header, history)?;
        check_field("height", Some(header.height) >= query.min_height)?;
        let read_pointer = |leaf: &AccountProof| {
            check_leaf(spec, &summary, account, leaf)
                .map(|()| leaf.account.authority.last_lock_height)
        };
        let pointer = match query.start {
            Some(pointer) => pointer,
            None if !has_account(spec, &summary, account) => Height(0),
            None => read_pointer(leaf.as_ref().ok_or(ProofError::Missing)?)?,
        };
        let get_pointer = |record: &basalt_ledger::Record| record.previous_lock_height;
        let mut chain = RecordChain { spec, history, account, pointer, get_pointer };
        let (from_height, mut locks) = (query.from_height.unwrap_or_default(), Vec::new());
        for record in records {
            let (hashes, height) = (chain.follow_record(record)?, record.entry.height);
            let timestamp_ms = Some(find_block(history, height)?.timestamp_ms);
            let executions = hashes.into_iter().zip(&record.evidence.transactions).enumerate();
            for (index, (hash, (transaction, outcome))) in executions.rev() {
                if transaction.from == account
                    && transaction.is_lock(spec.shard_count())
                    && height >= from_height
                {
                    let cursor = Cursor { height, index: index as u32 + 1 };
                    let hashed = (hash, transaction.clone().into());
                    let event = AccountEvent::new(cursor, hashed, *outcome, None);
                    locks.push(AccountEvent { timestamp_ms, ..event });
                }
            }
        }
        let is_last = chain.is_below(from_height, predecessor.as_ref())?;
        // The first page has only the leaf if no path leads from its anchor to the latest lock.
        let has_advanced = is_last || !records.is_empty() || query.start.is_none();
        check_field("the last lock pointer", has_advanced)?;
        Ok(LockHistory {
            first_height: history.first_height,
            anchor_height: header.height,
            locks,
            next_start: (!is_last).then_some(chain.pointer),
        })
    }
}
