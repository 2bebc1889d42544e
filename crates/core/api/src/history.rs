//! Statements and events.

use std::{collections::BTreeMap, fmt, str::FromStr};

use basalt_types::{AccountId, Amount, DeclineReason, Height, PaymentId, TransactionId};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ErrorCode, HoldEffect, OperationJson, Problem, schema};

/// A position in the history of a shard. It follows from finalized chunks, so all nodes agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// Height of the chunk.
    pub height: Height,
    /// Increases in execution order within the chunk, not necessarily by 1.
    pub index: u32,
}

impl Cursor {
    /// Returns the position before every event of `height`.
    pub fn from_height_start(height: Height) -> Self {
        Self { height, index: 0 }
    }

    /// Returns the position after every event of `height`.
    pub fn from_height_end(height: Height) -> Self {
        Self { height, index: u32::MAX }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.height, self.index)
    }
}

impl FromStr for Cursor {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let cursor =
            text.split_once('-').filter(|_| !text.contains('+')).and_then(|(height, index)| {
                Some(Self { height: height.parse().ok()?, index: index.parse().ok()? })
            });
        let detail = "expected a cursor: two unsigned integers separated by a hyphen";
        cursor.ok_or_else(|| Problem::new(ErrorCode::MalformedRequest, detail))
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}

impl TryFrom<String> for Cursor {
    type Error = Problem;

    fn try_from(text: String) -> Result<Self, Problem> {
        text.parse()
    }
}

/// Whether money left or entered an account's available balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// The account is the sender, or a hold reserved the amount.
    Debit,
    /// The account is the recipient, or a hold released the amount.
    Credit,
}

/// One change of an account's balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementEntry {
    /// Position of the entry.
    #[schema(value_type = schema::Cursor)]
    pub cursor: Cursor,
    /// Height at which the balance changed.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Unix time of the block at `height`, unless that block is unavailable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timestamp_ms: Option<u64>,
    /// The transfer.
    #[schema(value_type = schema::TransactionId)]
    pub id: TransactionId,
    /// The transaction's payment id, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::PaymentId>)]
    pub payment_id: Option<PaymentId>,
    /// The index, from 0, of the leg of a payment that moved the money.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leg: Option<u8>,
    /// The hold that the transaction created or ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::TransactionId>)]
    pub hold_id: Option<TransactionId>,
    /// Present with `hold_id`. Only `capture` moved money between accounts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_effect: Option<HoldEffect>,
    /// Whether money left or entered the available balance.
    pub direction: Direction,
    /// The other account of the leg.
    #[schema(value_type = schema::AccountId)]
    pub counterparty: AccountId,
    /// The currency code.
    pub currency: String,
    /// Minor units.
    #[schema(value_type = schema::Amount)]
    pub amount: Amount,
    /// The sender's text.
    pub reference: String,
    /// The account's available balance in `currency` after this entry.
    #[schema(value_type = schema::Amount)]
    pub balance: Amount,
}

/// One page of a statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementResponse {
    /// The account.
    #[schema(value_type = schema::AccountId)]
    pub account: AccountId,
    /// The finalized height of the answer.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The pages together list every entry from this height through `to_height`.
    #[schema(value_type = u64)]
    pub from_height: Height,
    /// The end of the requested range, or `height` if that is lower.
    #[schema(value_type = u64)]
    pub to_height: Height,
    /// Whether a requested height or time is after the block at `height`, and no other bound has
    /// ended the period. It then lacks later entries, and `closing_balances` are not those at its end.
    #[serde(default)]
    pub is_unfinished: bool,
    /// On request, the available minor units by currency code before `from_height`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, schema::Amount>>)]
    pub opening_balances: Option<BTreeMap<String, Amount>>,
    /// On request, the available minor units by currency code after `to_height`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, schema::Amount>>)]
    pub closing_balances: Option<BTreeMap<String, Amount>>,
    /// What open holds reserve in addition to `opening_balances`. Absent too if a gap in the retained
    /// history hides it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, schema::Amount>>)]
    pub opening_held: Option<BTreeMap<String, Amount>>,
    /// The same for `closing_balances`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, schema::Amount>>)]
    pub closing_held: Option<BTreeMap<String, Amount>>,
    /// The entries. A page that is not the last may have fewer than `limit`.
    pub entries: Vec<StatementEntry>,
    /// The `cursor` of the next page. Absent on the last page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Cursor>)]
    pub next_cursor: Option<Cursor>,
}

/// What happened to an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// A transfer or a leg debited the account.
    Debit,
    /// A transfer or a leg credited the account.
    Credit,
    /// A transaction of the account was declined.
    Declined,
    /// The account, a registrar, opened another account.
    AccountOpened,
    /// The account replaced its keys.
    KeyRotated,
    /// The controller froze the account.
    Frozen,
    /// The controller unfroze the account.
    Unfrozen,
    /// The controller requested new keys for the account.
    RecoveryRequested,
    /// The controller replaced the account's keys. It stays frozen if it has open holds or held amounts.
    Recovered,
    /// The account was marked as closed.
    Closed,
    /// That mark was removed.
    Reopened,
    /// The account created a hold.
    HoldCreated,
    /// A hold of the account ended with a payment.
    HoldSettled,
    /// A hold of the account ended with a void.
    HoldVoided,
    /// A hold of the account ended after its expiry.
    HoldExpired,
    /// A leg of a hold moved an amount from the available balance to the held one.
    Reserved,
    /// The end of a hold moved the whole amount of a leg back. A `debit` follows for what it pays.
    Released,
    /// A transaction of the account was applied, and changed only other accounts.
    Applied,
}

/// The data of a server-sent event named `transaction`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerEvent {
    /// Position of the event. It is also the server-sent event's id.
    #[schema(value_type = schema::Cursor)]
    pub cursor: Cursor,
    /// Height of the chunk that caused the event.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Unix time of the block at `height`, unless that block is unavailable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timestamp_ms: Option<u64>,
    /// What happened.
    pub kind: EventKind,
    /// The account that changed, or else the sender.
    #[schema(value_type = schema::AccountId)]
    pub account: AccountId,
    /// The transaction.
    #[schema(value_type = schema::TransactionId)]
    pub id: TransactionId,
    /// The transaction's payment id, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::PaymentId>)]
    pub payment_id: Option<PaymentId>,
    /// The sender.
    #[schema(value_type = schema::AccountId)]
    pub from: AccountId,
    /// What the transaction requested.
    pub operation: OperationJson,
    /// The index, from 0, of the leg of a payment that moved the money.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leg: Option<u8>,
    /// Present if `kind` is `declined`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::DeclineReason>)]
    pub decline_reason: Option<DeclineReason>,
    /// The index, from 0, of the leg that caused the decline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub declined_leg: Option<u8>,
    /// Present if `kind` is `account_opened`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::AccountId>)]
    pub opened_account: Option<AccountId>,
    /// For `recovered`: whether the account is frozen after this block, as its holds keep it. Only the
    /// SDKs' feeds add it, unless no node proves that state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_account_frozen: Option<bool>,
    /// The account's available balance after a change, in its currency. A node's stream may omit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Amount>)]
    pub balance: Option<Amount>,
}

/// The data of a server-sent event named `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeightEvent {
    /// The stream has delivered every event through this height.
    #[schema(value_type = u64)]
    pub height: Height,
}
