//! The HTTP API of the Basalt ledger, shared by the server and its clients: routes, limits,
//! requests, responses, error codes and proofs.
//!
//! Every ledger answer names the finalized height that it describes. A request with `min_height`
//! is answered at that height or later. A request without it waits 1 to 2 blocks for a read barrier,
//! so clients should always send the greatest height that they have seen.

mod account;
mod account_change;
mod chain;
mod encoded;
mod epochs;
mod history;
mod history_proof;
mod hold;
mod id_text;
pub mod limits;
mod new_keys;
mod node;
mod payment;
mod payment_id;
mod problem;
mod proof;
mod query;
pub mod routes;
pub mod schema;
mod status;
#[cfg(feature = "testing")]
pub mod testing;
mod transaction;

pub use account::{
    AccountFlagsRequest, AccountFlagsResponse, AccountLeavesProof, AccountLeavesRequest,
    AccountResponse, RecoveryJson, describe_balances, describe_held_amounts,
};
pub use account_change::ChangeKind;
pub use chain::{
    BlockRangeResponse, BlockResponse, BlockSummary, CheckpointListResponse, ChunkResponse,
    CreditJson, ExecutedTransaction, HeadResponse, HeaderRangeResponse, IncludedChunkJson,
    ReceiptBatchJson, ShardListResponse, ShardOverview, SnapshotJson, SnapshotListResponse,
};
pub use encoded::Encoded;
pub use epochs::{
    AddressListResponse, ChangeRequest, ChangeResponse, ChangeState, CurrencyListResponse,
    EpochJson, EpochListResponse, EpochQuery, PendingChangeJson, UnconfirmedHistoryJson,
    ValidatorJson, ValidatorListResponse,
};
pub use history::{
    Cursor, Direction, EventKind, HeightEvent, LedgerEvent, StatementEntry, StatementResponse,
};
pub use history_proof::{
    AccountHistoryProof, AccountHistoryQuery, BatchDetails, BatchTransfer, ChunkEntry,
    HistoryProof, InboxEvidence, LeafEvidence, LockHistoryProof, LockQuery, ProvedRecord,
    RecordEvidence, ShardHistoryProof, ShardHistoryQuery, TimeProof, TimeQuery,
};
pub use hold::{HoldEffect, HoldJson};
pub use id_text::TransactionIdText;
pub use new_keys::{
    check_suspension, compute_opening_report_height, has_suspended_openings, list_new_keys,
    may_be_suspended, requires_key_proofs,
};
pub use node::{NodeRole, NodeStatusResponse, StoredHistory, StoredShardStatus};
pub use payment::{
    PaymentKey, PaymentResponse, PaymentStatus, PaymentStatusRequest, PaymentStatusResponse,
};
pub use payment_id::{
    PaymentIdError, PaymentIdText, compute_min_signing_height, derive_successor_id,
    has_window_ended, select_registrar,
};
pub use problem::{Disposition, ErrorCode, HeightRange, Problem};
pub use proof::{
    AbsenceProof, AccountProof, ChunkProof, OutcomeLeaf, OutcomesProof, PaymentsProof, ShardProof,
    TransactionProof,
};
pub use query::{
    AccountQuery, ArchiveListQuery, BlockRangeQuery, ChangeQuery, EventsQuery, HeadQuery,
    HeaderRangeQuery, PaymentStatusQuery, ReadQuery, StatementOrder, StatementQuery,
    TransactionQuery, WaitStage,
};
pub use status::{
    BatchItem, BatchResponse, StatusRequest, StatusResponse, TransactionResponse, TransactionState,
    TransactionStatus,
};
pub use transaction::{
    BatchRequest, BinaryBatch, LegJson, OperationJson, SignatureJson, SubmitRequest,
    TransactionJson, get_currency_code,
};
