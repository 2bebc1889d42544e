//! What one transaction did to one account, and its forms in statements and event streams.

use basalt_api::{
    Cursor, Direction, EventKind, LedgerEvent, OperationJson, StatementEntry, get_currency_code,
};
use basalt_ledger::TransactionRules;
use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Hash, Operation, Outcome, ShardId, Transaction,
    TransactionId,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// A transaction that an account sent, with any outcome, or a transfer that credited it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountEvent {
    /// The position in the listing. Its height is that of the block in which the event became final.
    pub cursor: Cursor,
    /// Unix time of that block. A chunk alone does not show it.
    pub timestamp_ms: Option<u64>,
    /// The recipient if `is_credit`, otherwise the sender.
    pub account: AccountId,
    /// Whether this is the recipient's side of a transfer.
    pub is_credit: bool,
    /// The id of `transaction`.
    pub id: TransactionId,
    /// The signed fields.
    pub transaction: Transaction,
    /// The recorded outcome.
    pub outcome: Outcome,
    /// The account's balance after a debit or a credit, in its currency, if the proof shows it.
    pub balance: Option<Amount>,
}

impl AccountEvent {
    /// Returns the event of the sender, or of `recipient`, without a time and a balance.
    pub(crate) fn new(
        cursor: Cursor,
        (hash, transaction): (Hash, &Transaction),
        outcome: Outcome,
        recipient: Option<AccountId>,
    ) -> Self {
        let Transaction { from, expiry_height, .. } = *transaction;
        Self {
            cursor,
            timestamp_ms: None,
            account: recipient.unwrap_or(from),
            is_credit: recipient.is_some(),
            id: TransactionId { expiry_height, from, hash },
            transaction: transaction.clone(),
            outcome,
            balance: None,
        }
    }

    /// Returns the signed change of a balance of `account`, if this is a debit or a credit.
    pub fn get_balance_change(&self) -> Option<(CurrencyId, i64)> {
        let postings = self.transaction.list_postings(self.outcome);
        let own_postings = postings.filter(|posting| posting.account == self.account);
        let mut changes = own_postings.filter_map(|posting| posting.effect.get_balance_change());
        changes.find(|&(_, change)| (change > 0) == self.is_credit)
    }

    /// Returns the entry of a debit or a credit whose balance is known.
    pub fn to_statement_entry(&self, spec: &ChainSpec) -> Option<StatementEntry> {
        let Transaction { from, replay_key, ref operation, .. } = self.transaction;
        let (to, currency, amount, reference) = match *operation {
            Operation::Transfer { to, currency, amount, ref reference } => {
                (to, currency, amount, reference)
            }
            Operation::OpenAccount { .. } | Operation::RotateKey { .. } => return None,
        };
        let (direction, counterparty) =
            if self.is_credit { (Direction::Credit, from) } else { (Direction::Debit, to) };
        Some(StatementEntry {
            balance: self.balance?,
            cursor: self.cursor,
            height: self.cursor.height,
            timestamp_ms: self.timestamp_ms,
            id: self.id,
            payment_id: replay_key.get_payment_id(),
            direction,
            counterparty,
            currency: get_currency_code(spec, currency),
            amount,
            reference: reference.to_string(),
        })
    }

    /// Returns the event as a stream delivers it.
    pub fn to_ledger_event(&self, spec: &ChainSpec) -> LedgerEvent {
        let Transaction { from, replay_key, ref operation, .. } = self.transaction;
        let (kind, decline_reason, opened_account) = match (self.outcome, operation) {
            (Outcome::Declined(reason), _) => (EventKind::Declined, Some(reason), None),
            (Outcome::Opened(account), _) => (EventKind::AccountOpened, None, Some(account)),
            (Outcome::Applied, Operation::RotateKey { .. }) => (EventKind::KeyRotated, None, None),
            (Outcome::Applied, _) if self.is_credit => (EventKind::Credit, None, None),
            (Outcome::Applied, _) => (EventKind::Debit, None, None),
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
            decline_reason,
            opened_account,
            balance: self.balance,
        }
    }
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
    /// `recipient` of [`AccountEvent::new`]: first the sender's, then those of the credits.
    pub fn iter_parties(
        self,
        spec: &ChainSpec,
        transaction: &Transaction,
        outcome: Outcome,
    ) -> impl Iterator<Item = Option<AccountId>> {
        let credits = transaction.list_credits().filter(move |_| outcome == Outcome::Applied);
        let from = transaction.from;
        let parties = std::iter::once(None).chain(credits.map(|credit| Some(credit.account)));
        parties.filter(move |recipient| self.contains(spec, recipient.unwrap_or(from)))
    }
}
