//! Query parameters. Unknown parameters are errors, so a misspelled one cannot go unnoticed.

use basalt_types::{AccountId, Hash, Height, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::limits::{DEFAULT_STATEMENT_ENTRIES, MAX_STATEMENT_ENTRIES};
use crate::{Cursor, schema};

/// Parameters of a request that has no other option than the height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReadQuery {
    /// Answer at this height or later. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
}

/// Parameters of a submitted change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ChangeQuery {
    /// Answer at this height or later. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// Accept a rotation of keys or a removal although the validator may have the only copy of some history.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub abandon_history: bool,
}

impl From<ReadQuery> for ChangeQuery {
    fn from(ReadQuery { min_height }: ReadQuery) -> Self {
        Self { min_height, abandon_history: false }
    }
}

/// The stage of a transaction that a request waits for. Every final state ends the wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitStage {
    /// The transaction is in a finalized chunk.
    Debit,
    /// The recipient's credit is final too.
    Credit,
}

/// Parameters for submitting or reading one transaction or payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TransactionQuery {
    /// Answer at this height or later. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// Delay the response until the transaction reaches this stage.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait: Option<WaitStage>,
    /// Limit of the wait, capped at 30,000. Then the response has the stage reached so far.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u32>,
    /// Whether to prove the outcome of an executed transaction, or any status of a payment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<bool>,
}

/// Parameters for looking up many payments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PaymentStatusQuery {
    /// Answer at this height or later. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// Whether to prove the statuses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<bool>,
}

/// Parameters for reading an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountQuery {
    /// Answer at this height or later. Without it or `height`, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// Answer at exactly this retained height. It must not be below `min_height`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub height: Option<Height>,
    /// Whether to prove the answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<bool>,
    /// With `false`, the answer has no balances, and so never waits for a credit batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub balances: Option<bool>,
    /// The `inbox_root` of an earlier proof. While the shard has the same, the proof omits its `inbox`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<schema::Hash>)]
    pub known_inbox_root: Option<Hash>,
}

/// Parameters for reading the head.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HeadQuery {
    /// Wait until this height is final. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// Limit of the wait, capped at 30,000. Then the response is `node_behind`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u32>,
}

/// Parameters for reading consecutive blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BlockRangeQuery {
    /// Answer at this height or later. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// The first height. Without it, the range ends at the head.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub from_height: Option<Height>,
    /// Maximum number of blocks, clamped to 1 through 256. The default is 256.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
}

/// Parameters for listing snapshots or checkpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ArchiveListQuery {
    /// Selects one page, with the newest records through this height. The default lists all.
    #[param(value_type = Option<u64>)]
    pub to_height: Option<Height>,
}

/// Parameters for reading consecutive headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HeaderRangeQuery {
    /// The lowest height. The answer has only the highest 256 of a longer range.
    #[param(value_type = u64, example = 1)]
    pub from_height: Height,
    /// The highest height, which must be finalized.
    #[param(value_type = u64, example = 1)]
    pub to_height: Height,
}

impl HeaderRangeQuery {
    /// Iterates over the heights of the answer, in its order.
    pub fn iter_heights(self) -> impl Iterator<Item = Height> {
        let heights = self.from_height.0.max(1)..=self.to_height.0;
        heights.rev().take(crate::limits::MAX_RANGE_BLOCKS as usize).map(Height)
    }
}

/// The order of the entries of a statement.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum StatementOrder {
    /// Oldest entry first.
    #[default]
    Ascending,
    /// Newest entry first.
    Descending,
}

/// Parameters for reading one page of a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// Answer at this height or later. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// The lowest height to list. The default is the account's whole history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub from_height: Option<Height>,
    /// The highest height to list. The default is the latest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub to_height: Option<Height>,
    /// List only blocks at or after this Unix time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from_time_ms: Option<u64>,
    /// List only blocks before this Unix time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until_time_ms: Option<u64>,
    /// Whether to include the opening and closing balances.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub balances: Option<bool>,
    /// Continue after this position: the `next_cursor` of the preceding page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<schema::Cursor>)]
    pub cursor: Option<Cursor>,
    /// The default is `ascending`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<StatementOrder>,
    /// Maximum number of entries, clamped to 1 through 1,000. The default is 100.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
}

impl StatementQuery {
    /// Returns a height that the head must have reached. A lower head would omit entries from a
    /// descending page, or lack the opening balances.
    pub fn find_required_height(&self) -> Option<Height> {
        let from_height = self.from_height.filter(|_| self.balances == Some(true));
        let opening_height = from_height.map(|height| height.saturating_sub(1));
        opening_height.max(self.cursor.map(|cursor| cursor.height))
    }

    /// Returns the maximum number of entries of a page.
    pub fn get_limit(&self) -> u32 {
        self.limit.unwrap_or(DEFAULT_STATEMENT_ENTRIES).clamp(1, MAX_STATEMENT_ENTRIES)
    }

    /// Returns whether the period has a bound after the block at `height`, and no upper bound that ends it
    /// sooner. `is_future_time` is whether the later of its times is after that block.
    pub fn is_unfinished(&self, height: Height, is_future_time: bool) -> bool {
        let has_ended = self.to_height.is_some_and(|to_height| to_height <= height)
            || (self.until_time_ms.is_some() && !is_future_time);
        !has_ended && (is_future_time || self.from_height.max(self.to_height) > Some(height))
    }

    /// Returns whether `left` comes before `right` in the requested order.
    pub fn precedes(&self, left: Cursor, right: Cursor) -> bool {
        if self.order == Some(StatementOrder::Descending) { left > right } else { left < right }
    }
}

/// Parameters of an event stream. Exactly one of `shard` and `account` is required.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventsQuery {
    /// Stream every event of this shard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u16>)]
    pub shard: Option<ShardId>,
    /// Stream the events of this account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<schema::AccountId>)]
    pub account: Option<AccountId>,
    /// Resume after this event. The `Last-Event-ID` header takes precedence.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<schema::Cursor>)]
    pub cursor: Option<Cursor>,
    /// Without a cursor, start at this height. The default is the height after the head.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub from_height: Option<Height>,
    /// Lower bound of that head. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
}
