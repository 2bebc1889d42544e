//! What one transaction did to one account, and its forms in statements and event streams.

use std::sync::Arc;

use basalt_api::{
    Cursor, Direction, EventKind, HoldEffect, LedgerEvent, OperationJson, StatementEntry,
    get_currency_code,
};
use basalt_ledger::{Effect, Posting, TransactionRules};
use basalt_types::{
    AccountChange, AccountId, Amount, ChainSpec, Credit, CurrencyId, Hash, Leg, Operation, Outcome,
    ShardId, Transaction, TransactionId,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// One posting of a transaction, or a transaction that has none for its sender.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountEvent {
    /// The position in the listing. Its height is that of the block in which the event became final.
    pub cursor: Cursor,
    /// Unix time of that block. A chunk alone does not show it.
    pub timestamp_ms: Option<u64>,
    /// The account of the posting, or else the sender.
    pub account: AccountId,
    /// Whether the posting is a credit.
    pub is_credit: bool,
    /// The index of the posting in [`TransactionRules::list_postings`].
    pub posting_index: Option<u8>,
    /// The id of `transaction`.
    pub id: TransactionId,
    /// The signed fields, which the events of one transaction share.
    pub transaction: Arc<Transaction>,
    /// The recorded outcome.
    pub outcome: Outcome,
    /// The account's balance after a debit or a credit, in its currency, if the proof shows it.
    pub balance: Option<Amount>,
}

/// A posting with its index among those of its transaction.
pub(crate) type IndexedPosting = (u8, Posting);

impl AccountEvent {
    /// Returns the event of `posting`, or of the sender, without a time and a balance.
    pub(crate) fn new(
        cursor: Cursor,
        (hash, transaction): (Hash, Arc<Transaction>),
        outcome: Outcome,
        posting: Option<IndexedPosting>,
    ) -> Self {
        let Transaction { from, expiry_height, .. } = *transaction;
        let (posting_index, posting) = posting.unzip();
        Self {
            cursor,
            timestamp_ms: None,
            account: posting.map_or(from, |posting| posting.account),
            is_credit: posting.is_some_and(|posting| matches!(posting.effect, Effect::Credit(..))),
            posting_index,
            id: TransactionId { expiry_height, from, hash },
            transaction,
            outcome,
            balance: None,
        }
    }

    /// Returns the posting that `posting_index` names.
    pub fn get_posting(&self) -> Option<Posting> {
        self.transaction.list_postings(self.outcome).nth(self.posting_index?.into())
    }

    /// Returns the signed change of a balance of `account`, if the posting has one.
    pub fn get_balance_change(&self) -> Option<(CurrencyId, i64)> {
        self.get_posting()?.effect.get_balance_change()
    }

    /// Returns the entry of a debit or a credit whose balance is known.
    pub fn to_statement_entry(&self, spec: &ChainSpec) -> Option<StatementEntry> {
        let Posting { effect, leg, .. } = self.get_posting()?;
        let (currency, change) = effect.get_balance_change()?;
        let Leg { from, to, .. } = self.transaction.find_leg(leg)?;
        let direction = if change > 0 { Direction::Credit } else { Direction::Debit };
        let counterparty = if self.is_credit { from } else { to };
        let ended_id = self.transaction.operation.find_ended_hold().map(|hold| hold.id);
        let (hold_id, hold_effect) = match effect {
            Effect::Reserve(..) => Some((self.id, HoldEffect::Reserve)),
            Effect::Release(..) => ended_id.map(|id| (id, HoldEffect::Release)),
            _ => ended_id.map(|id| (id, HoldEffect::Capture)),
        }
        .unzip();
        Some(StatementEntry {
            balance: self.balance?,
            cursor: self.cursor,
            height: self.cursor.height,
            timestamp_ms: self.timestamp_ms,
            id: self.id,
            payment_id: self.transaction.replay_key.get_payment_id(),
            leg,
            hold_id,
            hold_effect,
            direction,
            counterparty,
            currency: get_currency_code(spec, currency),
            amount: Amount(change.unsigned_abs()),
            reference: self.transaction.operation.find_reference()?.to_string(),
        })
    }

    /// Returns the event as a stream delivers it.
    pub fn to_ledger_event(&self, spec: &ChainSpec) -> LedgerEvent {
        let Transaction { from, replay_key, ref operation, .. } = *self.transaction;
        let posting = self.get_posting();
        let (kind, opened_account) = match (self.outcome, posting.map(|posting| posting.effect)) {
            (Outcome::Declined(_) | Outcome::LegDeclined { .. }, _) => (EventKind::Declined, None),
            (Outcome::Opened(account), _) => (EventKind::AccountOpened, Some(account)),
            (_, Some(Effect::Debit(..))) => (EventKind::Debit, None),
            (_, Some(Effect::Credit(..))) => (EventKind::Credit, None),
            (_, Some(Effect::Reserve(..))) => (EventKind::Reserved, None),
            (_, Some(Effect::Release(..))) => (EventKind::Released, None),
            (_, Some(Effect::HoldCreation)) => (EventKind::HoldCreated, None),
            (_, Some(Effect::HoldRemoval)) => match operation {
                Operation::Settle(settlement) if settlement.is_void() => {
                    (EventKind::HoldVoided, None)
                }
                Operation::Settle(_) => (EventKind::HoldSettled, None),
                _ => (EventKind::HoldExpired, None),
            },
            (_, Some(Effect::KeyRotation(_))) => (EventKind::KeyRotated, None),
            (_, Some(Effect::AccountChange))
                if let Operation::ChangeAccount { change, .. } = operation =>
            {
                (get_change_kind(change), None)
            }
            (_, Some(Effect::Opening(_) | Effect::AccountChange) | None) => {
                (EventKind::Applied, None)
            }
        };
        LedgerEvent {
            cursor: self.cursor,
            height: self.cursor.height,
            timestamp_ms: self.timestamp_ms,
            kind,
            account: self.account,
            id: self.id,
            payment_id: replay_key.get_payment_id(),
            from,
            operation: OperationJson::from_operation(spec, operation),
            leg: posting.and_then(|posting| posting.leg),
            decline_reason: self.outcome.get_decline_reason(),
            declined_leg: self.outcome.get_declined_leg(),
            opened_account,
            is_account_frozen: None,
            balance: self.balance,
        }
    }
}

fn get_change_kind(change: &AccountChange) -> EventKind {
    match change {
        AccountChange::SetKeys(_) => EventKind::KeyRotated,
        AccountChange::Freeze => EventKind::Frozen,
        AccountChange::Unfreeze => EventKind::Unfrozen,
        AccountChange::RequestRecovery(_) => EventKind::RecoveryRequested,
        AccountChange::CompleteRecovery(_) => EventKind::Recovered,
        AccountChange::Close => EventKind::Closed,
        AccountChange::Reopen => EventKind::Reopened,
    }
}

/// Returns an upper bound on the events that a chunk yields for its `transaction`.
pub fn count_max_transaction_events(transaction: &Transaction, outcome: Outcome) -> usize {
    let (mut posting_count, mut has_debit) = (0, false);
    transaction.visit_postings(outcome, |Posting { account, effect, .. }| {
        posting_count += 1;
        has_debit |= account == transaction.from && matches!(effect, Effect::Debit(..));
    });
    posting_count + usize::from(!has_debit)
}

/// Returns an upper bound on the events that `transfers` yield on a recipient's shard.
pub fn count_max_credit_events<'a>(transfers: impl IntoIterator<Item = &'a Transaction>) -> usize {
    transfers.into_iter().map(|transfer| transfer.list_credits().len()).sum()
}

/// Iterates over the credits of the applied `transaction`.
pub(crate) fn iter_credit_postings(
    transaction: &Transaction,
) -> impl Iterator<Item = (IndexedPosting, Credit)> {
    (0..).zip(transaction.list_postings(Outcome::Applied)).filter_map(|(index, posting)| {
        let Effect::Credit(currency, amount) = posting.effect else { return None };
        Some(((index, posting), Credit { account: posting.account, currency, amount }))
    })
}

/// The accounts whose events a listing has.
#[derive(Clone, Copy)]
pub(crate) struct Scope {
    pub shard: ShardId,
    /// Without it, the listing has every account of `shard`.
    pub account: Option<AccountId>,
}

impl Scope {
    pub fn contains(self, spec: &ChainSpec, account: AccountId) -> bool {
        self.account.map_or_else(|| spec.get_shard(account) == self.shard, |only| only == account)
    }

    /// Iterates over the events that a chunk of the shard yields for its `transaction`, as the
    /// `posting` of [`AccountEvent::new`]. Each posting has one, except that an opening is an event of
    /// the registrar. A sender with no posting other than credits has a further one, which comes first.
    pub fn iter_event_postings(
        self,
        spec: &ChainSpec,
        transaction: &Transaction,
        outcome: Outcome,
    ) -> impl Iterator<Item = Option<IndexedPosting>> {
        let (from, postings) = (transaction.from, transaction.list_postings(outcome));
        let has_sender_event = postings.as_slice().iter().any(|posting| {
            posting.account == from && !matches!(posting.effect, Effect::Credit(..))
        });
        let postings = (0..)
            .zip(postings)
            .filter(|(_, posting)| !matches!(posting.effect, Effect::Opening(_)));
        let events = (!has_sender_event).then_some(None).into_iter().chain(postings.map(Some));
        events.filter(move |event| {
            self.contains(spec, event.map_or(from, |(_, posting)| posting.account))
        })
    }
}
