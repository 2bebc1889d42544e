//! Paths and media types. Constants are path templates; `format_*` functions fill them in.

use basalt_types::{AccountId, Height, ShardId, TransactionId};

use crate::PaymentKey;

/// Prefix under which a node serves its blocks, chunks and snapshots without asking a peer.
pub const LOCAL_PREFIX: &str = "/local";
/// Selects the canonical binary encoding: of the request in `Content-Type`, and of the response in
/// `Accept`. Errors are always JSON.
pub const BINARY_MEDIA_TYPE: &str = "application/octet-stream";
/// Media type of a [`crate::Problem`].
pub const PROBLEM_MEDIA_TYPE: &str = "application/problem+json";
/// The header that has the node's incarnation id in every response, and the client's in a request.
pub const INCARNATION_HEADER: &str = "basalt-incarnation";

/// `POST` [`crate::SubmitRequest`], [`crate::TransactionQuery`] -> [`crate::TransactionResponse`].
pub const TRANSACTIONS: &str = "/v1/transactions";
/// `POST` [`crate::BatchRequest`] or [`crate::BinaryBatch`], [`crate::ReadQuery`] ->
/// [`crate::BatchResponse`] (JSON or binary).
pub const TRANSACTION_BATCH: &str = "/v1/transactions/batch";
/// `POST` [`crate::StatusRequest`], [`crate::ReadQuery`] -> [`crate::StatusResponse`] (each JSON or
/// binary).
pub const TRANSACTION_STATUS: &str = "/v1/transactions/status";
/// `GET` [`crate::TransactionQuery`] -> [`crate::TransactionResponse`].
pub const TRANSACTION: &str = "/v1/transactions/{id}";
/// `GET` [`crate::TransactionQuery`] -> [`crate::PaymentResponse`] (JSON or binary).
pub const PAYMENT: &str = "/v1/accounts/{id}/payments/{payment_id}";
/// `POST` [`crate::PaymentStatusRequest`], [`crate::PaymentStatusQuery`] ->
/// [`crate::PaymentStatusResponse`] (each JSON or binary).
pub const PAYMENT_STATUS: &str = "/v1/payments/status";
/// `GET` [`crate::AccountQuery`] -> [`crate::AccountResponse`].
pub const ACCOUNT: &str = "/v1/accounts/{id}";
/// `POST` [`crate::AccountFlagsRequest`], [`crate::ReadQuery`] -> [`crate::AccountFlagsResponse`].
pub const ACCOUNT_FLAGS: &str = "/v1/accounts/flags";
/// `POST` [`crate::AccountLeavesRequest`], [`crate::ReadQuery`] -> a binary [`crate::AccountLeavesProof`].
pub const ACCOUNT_LEAVES: &str = "/v1/accounts/leaves";
/// `GET` [`crate::StatementQuery`] -> [`crate::StatementResponse`].
pub const STATEMENT: &str = "/v1/accounts/{id}/statement";
/// `GET` [`crate::AccountHistoryQuery`] -> a binary [`crate::AccountHistoryProof`].
pub const ACCOUNT_HISTORY: &str = "/v1/accounts/{id}/history";
/// `GET` [`crate::LockQuery`] -> a binary [`crate::LockHistoryProof`].
pub const LOCKS: &str = "/v1/accounts/{id}/locks";
/// `GET` [`crate::ShardHistoryQuery`] -> a binary [`crate::ShardHistoryProof`].
pub const SHARD_HISTORY: &str = "/v1/shards/{shard}/history";
/// `GET` [`crate::TimeQuery`] -> a binary [`crate::TimeProof`].
pub const HEIGHTS: &str = "/v1/heights";
/// `GET` -> the binary `CreditDetails` of a chunk.
pub const CHUNK_CREDITS: &str = "/v1/shards/{shard}/chunks/{height}/credits";
/// `GET` [`crate::EventsQuery`] -> server-sent events named `transaction` ([`crate::LedgerEvent`]),
/// `height` ([`crate::HeightEvent`]) and, last, `problem` ([`crate::Problem`]).
pub const EVENTS: &str = "/v1/events";
/// `GET` [`crate::HeadQuery`] -> [`crate::HeadResponse`].
pub const HEAD: &str = "/v1/head";
/// `GET` [`crate::BlockRangeQuery`] -> [`crate::BlockRangeResponse`].
pub const BLOCKS: &str = "/v1/blocks";
/// `GET` -> [`crate::BlockResponse`], or a binary `FinalizedBlock`.
pub const BLOCK: &str = "/v1/blocks/{height}";
/// `GET` [`crate::HeaderRangeQuery`] -> [`crate::HeaderRangeResponse`].
pub const HEADERS: &str = "/v1/headers";
/// `GET` [`crate::ReadQuery`] -> [`crate::ShardListResponse`].
pub const SHARDS: &str = "/v1/shards";
/// `GET` -> [`crate::ChunkResponse`], or a binary `Chunk`.
pub const CHUNK: &str = "/v1/shards/{shard}/chunks/{height}";
/// `GET` -> [`crate::SnapshotListResponse`].
pub const SNAPSHOTS: &str = "/v1/shards/{shard}/snapshots";
/// `GET` -> the bytes of one snapshot part.
pub const SNAPSHOT_PART: &str = "/v1/shards/{shard}/snapshots/{height}/parts/{index}";
/// `GET` -> [`crate::CheckpointListResponse`].
pub const CHECKPOINTS: &str = "/v1/checkpoints";
/// `GET` -> the encoded chain state after a block.
pub const CHECKPOINT: &str = "/v1/checkpoints/{height}";
/// `GET` [`crate::EpochQuery`] -> [`crate::EpochListResponse`].
pub const EPOCHS: &str = "/v1/epochs";
/// `GET` [`crate::ReadQuery`] -> [`crate::ValidatorListResponse`].
pub const VALIDATORS: &str = "/v1/validators";
/// `GET` -> [`crate::AddressListResponse`].
pub const ADDRESSES: &str = "/v1/addresses";
/// `GET` -> [`crate::CurrencyListResponse`].
pub const CURRENCIES: &str = "/v1/currencies";
/// `POST` [`crate::ChangeRequest`], [`crate::ReadQuery`] -> [`crate::ChangeResponse`] (each JSON or
/// binary).
pub const CHANGES: &str = "/v1/changes";
/// `GET` -> `Genesis` as JSON.
pub const GENESIS: &str = "/v1/genesis";
/// `GET` -> [`crate::NodeStatusResponse`].
pub const NODE_STATUS: &str = "/v1/status";
/// `GET` -> 200 while the process serves requests.
pub const HEALTH: &str = "/healthz";
/// `GET` -> 200 if the node has caught up, otherwise `node_behind`.
pub const READINESS: &str = "/readyz";
/// `GET` -> metrics in the Prometheus or, by `Accept`, the OpenMetrics text format.
pub const METRICS: &str = "/metrics";
/// `GET` -> the OpenAPI description.
pub const OPENAPI: &str = "/openapi.json";
/// `GET` -> the HTML status page.
pub const STATUS_PAGE: &str = "/";

/// Fills in [`TRANSACTION`].
pub fn format_transaction_path(id: &TransactionId) -> String {
    format!("{TRANSACTIONS}/{id}")
}

/// Fills in [`PAYMENT`].
pub fn format_payment_path(PaymentKey { from, payment_id }: PaymentKey) -> String {
    format!("/v1/accounts/{from}/payments/{payment_id}")
}

/// Fills in [`ACCOUNT`].
pub fn format_account_path(account: AccountId) -> String {
    format!("/v1/accounts/{account}")
}

/// Fills in [`STATEMENT`].
pub fn format_statement_path(account: AccountId) -> String {
    format!("/v1/accounts/{account}/statement")
}

/// Fills in [`ACCOUNT_HISTORY`].
pub fn format_account_history_path(account: AccountId) -> String {
    format!("/v1/accounts/{account}/history")
}

/// Fills in [`LOCKS`].
pub fn format_locks_path(account: AccountId) -> String {
    format!("/v1/accounts/{account}/locks")
}

/// Fills in [`SHARD_HISTORY`].
pub fn format_shard_history_path(shard: ShardId) -> String {
    format!("{SHARDS}/{shard}/history")
}

/// Fills in [`CHUNK_CREDITS`].
pub fn format_chunk_credits_path(shard: ShardId, height: Height) -> String {
    format!("{SHARDS}/{shard}/chunks/{height}/credits")
}

/// Fills in [`BLOCK`].
pub fn format_block_path(height: Height) -> String {
    format!("{BLOCKS}/{height}")
}

/// Fills in [`CHUNK`].
pub fn format_chunk_path(shard: ShardId, height: Height) -> String {
    format!("{SHARDS}/{shard}/chunks/{height}")
}

/// Fills in [`SNAPSHOTS`].
pub fn format_snapshots_path(shard: ShardId) -> String {
    format!("{SHARDS}/{shard}/snapshots")
}

/// Fills in [`SNAPSHOT_PART`].
pub fn format_snapshot_part_path(shard: ShardId, height: Height, index: u32) -> String {
    format!("{SHARDS}/{shard}/snapshots/{height}/parts/{index}")
}

/// Fills in [`CHECKPOINT`].
pub fn format_checkpoint_path(height: Height) -> String {
    format!("{CHECKPOINTS}/{height}")
}
