//! Limits on the size and duration of requests.

/// Maximum size of a request body. Larger bodies get `request_too_large`.
pub const MAX_BODY_BYTES: usize = 4 << 20;
/// Maximum size of a binary response. A larger proof of history gets `request_too_large`.
pub const MAX_BINARY_RESPONSE_BYTES: usize = 64 << 20;
/// Maximum number of transactions in one batch.
pub const MAX_BATCH_TRANSACTIONS: usize = 4096;
/// Maximum number of ids in one status request.
pub const MAX_STATUS_IDS: usize = 16_384;
/// Maximum number of payments in one look-up.
pub const MAX_STATUS_PAYMENTS: usize = 4096;
/// Maximum number of blocks in one range response.
pub const MAX_RANGE_BLOCKS: u32 = 256;
/// Maximum number of epochs in one response.
pub const MAX_LISTED_EPOCHS: usize = 64;
/// Maximum number of entries in one statement page.
pub const MAX_STATEMENT_ENTRIES: u32 = 1000;
/// Number of entries in a statement page if the request has no `limit`.
pub const DEFAULT_STATEMENT_ENTRIES: u32 = 100;
/// Maximum `timeout_ms` of a request that waits.
pub const MAX_WAIT_MS: u32 = 30_000;
/// `timeout_ms` of a request that waits and does not set it.
pub const DEFAULT_WAIT_MS: u32 = 10_000;
/// Time that a node waits to reach `min_height` before it answers `node_behind`.
pub const MIN_HEIGHT_WAIT_MS: u32 = 2000;
/// Maximum number of snapshots in one page.
pub const MAX_LISTED_SNAPSHOTS: usize = 4096;
/// Maximum number of checkpoints in one page.
pub const MAX_LISTED_CHECKPOINTS: usize = 65_536;
/// Maximum number of accounts in one request for their flags.
pub const MAX_FLAG_ACCOUNTS: usize = 4096;
/// Maximum number of accounts in one request for their leaves.
pub const MAX_PROVED_ACCOUNTS: usize = 1024;
/// The first version under which every node can answer that request.
pub const MIN_LEAF_BATCH_VERSION: basalt_types::ProtocolVersion = basalt_types::ProtocolVersion::V6;
