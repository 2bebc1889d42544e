//! Orders the events of proved records or chunks, and derives their balances.
//!
//! A credit is an event of the height from which it counts, although a later chunk may apply it. A
//! height has the credits that its own chunk applied, then its transactions, then its other credits.
//! Credits are ordered by their [`CreditOrder`]. A cursor's index counts the listing's events of its
//! height from 1, so every proof of a height yields the same cursors.
//!
//! Balances follow backward from each account's newest leaf. All sums wrap, because only the final
//! ones are balances.

use std::{collections::HashMap, sync::Arc};

use basalt_api::{BatchDetails, BatchTransfer, Cursor, HistoryProof};
use basalt_ledger::{TransactionRules, hashing::hash_transactions};
use basalt_types::{
    AccountId, Amount, Balances, BatchId, ChainSpec, Credit, CurrencyId, Hash, HashDomain, Height,
    Outcome, Transaction,
};

use crate::error::{ProofError, check_field};
use crate::event::{AccountEvent, IndexedPosting, Scope, iter_credit_postings};
use crate::history::find_block;

/// A transfer with its index in its batch and its hash.
type IndexedTransfer<'a> = (u32, Hash, &'a Transaction);

/// The transfers of one batch, or some of them.
pub(crate) struct HashedTransfers<'a> {
    pub details_hash: Hash,
    transfers: Vec<IndexedTransfer<'a>>,
}

impl<'a> HashedTransfers<'a> {
    pub fn from_transfers(spec: &ChainSpec, transfers: &'a [Transaction]) -> Self {
        let hashes = hash_transactions(spec, transfers.iter());
        let details_hash = Hash::from_value(HashDomain::ReceiptDetails, &hashes);
        let indexed = (0..).zip(hashes).zip(transfers);
        let transfers = indexed.map(|((index, hash), transfer)| (index, hash, transfer)).collect();
        Self { details_hash, transfers }
    }

    pub fn from_details(spec: &ChainSpec, details: &'a BatchDetails) -> Self {
        let mut transfers = Vec::new();
        let hashes = Vec::from_iter((0..).zip(&details.transfers).map(|(index, one)| match one {
            BatchTransfer::Omitted(hash) => *hash,
            BatchTransfer::Listed(transfer) => {
                let hash = transfer.compute_hash(spec.chain_id());
                transfers.push((index, hash, transfer));
                hash
            }
        }));
        Self { details_hash: Hash::from_value(HashDomain::ReceiptDetails, &hashes), transfers }
    }

    /// Returns the transfer and the posting of each part of `credits`, which must be sorted.
    /// Amounts are positive, so the sums show that no part is omitted.
    pub fn split_credits(
        &self,
        credits: &[Credit],
    ) -> Result<Vec<(&IndexedTransfer<'a>, IndexedPosting)>, ProofError> {
        let (mut parts, mut sums) = (Vec::new(), vec![0_u128; credits.len()]);
        for transfer in &self.transfers {
            for (posting, part) in iter_credit_postings(transfer.2) {
                if let Ok(index) = credits.binary_search_by_key(&part.get_key(), Credit::get_key) {
                    sums[index] += u128::from(part.amount.0);
                    parts.push((transfer, posting));
                }
            }
        }
        let expected_sums = credits.iter().map(|credit| u128::from(credit.amount.0));
        check_field("the amount of a credit", expected_sums.eq(sums)).map(|()| parts)
    }
}

/// Some credits of one counted batch.
pub(crate) struct CountedCredits<'a> {
    pub batch: BatchId,
    pub details_hash: Hash,
    /// Sorted by account and currency.
    pub credits: &'a [Credit],
    pub credit_height: Height,
    /// Height of the block whose chunk applied them, unless they are still in the inbox.
    pub applied_height: Option<Height>,
}

/// The sort key of a credit. It is unique, because a divided batch yields the credits of one
/// transfer from several chunks and the inbox, in an order that depends on the proof.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CreditOrder {
    batch: BatchId,
    transfer_index: u32,
    /// Present only in the listing of one account.
    currency: Option<CurrencyId>,
    leg: Option<u8>,
}

/// The derived order is that of the events of one height.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Position {
    AppliedCredit(CreditOrder),
    Transaction,
    OtherCredit(CreditOrder),
}

/// A transaction with all its events, or one credit.
struct Entry<'a> {
    height: Height,
    position: Position,
    hash: Hash,
    transaction: &'a Transaction,
    outcome: Outcome,
    credit: Option<IndexedPosting>,
}

/// The memory that reading a proof takes for each event, apart from one copy of its transaction.
pub const MAX_LISTING_EVENT_BYTES: usize = size_of::<AccountEvent>() + size_of::<Entry>();

/// The events of a range of heights. The caller adds everything from `from_height` through the
/// newest leaves, and every credit that counts through `to_height`.
pub(crate) struct Listing<'a> {
    spec: &'a ChainSpec,
    scope: Scope,
    from_height: Height,
    to_height: Height,
    entries: Vec<Entry<'a>>,
    event_count: usize,
    leaves: HashMap<AccountId, &'a Balances>,
    /// Each balance after `to_height` minus that of the account's leaf.
    offsets: HashMap<(AccountId, CurrencyId), u64>,
}

impl<'a> Listing<'a> {
    pub fn new(spec: &'a ChainSpec, scope: Scope, from_height: Height, to_height: Height) -> Self {
        let (entries, event_count, leaves, offsets) = Default::default();
        Self { spec, scope, from_height, to_height, entries, event_count, leaves, offsets }
    }

    /// Adds the balances of a leaf or a record, unless a newer one of `account` has been added.
    pub fn add_leaf(&mut self, account: AccountId, balances: &'a Balances) {
        self.leaves.entry(account).or_insert(balances);
    }

    fn add_offset(&mut self, account: AccountId, currency: CurrencyId, change: i64) {
        let offset = self.offsets.entry((account, currency)).or_default();
        *offset = offset.wrapping_add_signed(change);
    }

    fn contains(&self, height: Height) -> bool {
        (self.from_height..=self.to_height).contains(&height)
    }

    /// Adds a transaction of the chunk at `height`, after those that precede it in that chunk.
    pub fn add_transaction(
        &mut self,
        height: Height,
        (hash, transaction): (Hash, &'a Transaction),
        outcome: Outcome,
    ) {
        if self.contains(height) {
            let (position, credit) = (Position::Transaction, None);
            self.entries.push(Entry { height, position, hash, transaction, outcome, credit });
            self.event_count +=
                self.scope.iter_event_postings(self.spec, transaction, outcome).count();
        } else if height > self.to_height {
            for posting in transaction.list_postings(outcome) {
                if let Some((currency, change)) = posting.effect.get_balance_change()
                    && self.scope.contains(self.spec, posting.account)
                {
                    self.add_offset(posting.account, currency, change.wrapping_neg());
                }
            }
        }
    }

    /// Adds `counted`. `find_transfers` is called only if the credits count within the range.
    pub fn add_credits<T: std::borrow::Borrow<HashedTransfers<'a>>>(
        &mut self,
        counted: CountedCredits<'_>,
        find_transfers: impl FnOnce() -> Option<T>,
    ) -> Result<(), ProofError> {
        let CountedCredits { batch, details_hash, credits, credit_height, applied_height } =
            counted;
        let sign = i64::from(credit_height <= self.to_height) - i64::from(applied_height.is_some());
        for credit in credits.iter().filter(|_| sign != 0) {
            let change = sign.wrapping_mul(credit.amount.0.cast_signed());
            self.add_offset(credit.account, credit.currency, change);
        }
        if !self.contains(credit_height) {
            return Ok(());
        }
        let transfers = find_transfers().ok_or(ProofError::Missing)?;
        let transfers = transfers.borrow();
        check_field("details_hash", transfers.details_hash == details_hash)?;
        for (&(transfer_index, hash, transfer), posting) in transfers.split_credits(credits)? {
            let change = self.scope.account.and(posting.1.effect.get_balance_change());
            let currency = change.map(|(currency, _)| currency);
            let order = CreditOrder { batch, transfer_index, currency, leg: posting.1.leg };
            let position = match applied_height == Some(credit_height) {
                true => Position::AppliedCredit(order),
                false => Position::OtherCredit(order),
            };
            let (outcome, credit) = (Outcome::Applied, Some(posting));
            let (height, transaction) = (credit_height, transfer);
            self.entries.push(Entry { height, position, hash, transaction, outcome, credit });
            self.event_count += 1;
        }
        Ok(())
    }

    /// Returns the balances of `account` after `to_height`, or before `from_height` once the events
    /// have been taken. They are zero without a leaf.
    pub fn get_balances(&self, account: AccountId) -> Balances {
        let mut balances = self.leaves.get(&account).copied().cloned().unwrap_or_default();
        for (&(_, currency), &offset) in self.offsets.iter().filter(|(key, _)| key.0 == account) {
            let add_offset = |balance: u64| Some(balance.wrapping_add(offset));
            balances.update_balance(self.spec, account, currency, add_offset);
        }
        balances
    }

    /// Returns the events in ascending order. Those of an account without a leaf have no balance.
    pub fn take_events(&mut self, history: &HistoryProof) -> Result<Vec<AccountEvent>, ProofError> {
        // The sort is stable, which keeps the order of the transactions.
        self.entries.sort_by_key(|entry| (entry.height, entry.position));
        let mut events = Vec::<AccountEvent>::with_capacity(self.event_count);
        for Entry { height, hash, transaction, outcome, credit, .. } in
            std::mem::take(&mut self.entries)
        {
            // The credits of one transfer are adjacent.
            let previous = events.last().filter(|previous| previous.id.hash == hash);
            let shared = previous
                .map_or_else(|| Arc::new(transaction.clone()), |one| one.transaction.clone());
            let cursor = Cursor::from_height_start(height);
            let build_event =
                |posting| AccountEvent::new(cursor, (hash, shared.clone()), outcome, posting);
            match credit {
                Some(_) => events.push(build_event(credit)),
                None => events.extend(
                    self.scope
                        .iter_event_postings(self.spec, transaction, outcome)
                        .map(build_event),
                ),
            }
        }
        for group in events.chunk_by_mut(|left, right| left.cursor.height == right.cursor.height) {
            let timestamp_ms = find_block(history, group[0].cursor.height)?.timestamp_ms;
            for (index, event) in (1..).zip(group) {
                (event.cursor.index, event.timestamp_ms) = (index, Some(timestamp_ms));
            }
        }
        for event in events.iter_mut().rev() {
            if let Some((currency, change)) = event.get_balance_change()
                && let Some(leaf) = self.leaves.get(&event.account)
            {
                let offset = self.offsets.entry((event.account, currency)).or_default();
                let stored = leaf.get_unmasked(self.spec, event.account, currency);
                event.balance = Some(Amount(stored.0.wrapping_add(*offset)));
                *offset = offset.wrapping_add_signed(change.wrapping_neg());
            }
        }
        Ok(events)
    }
}
