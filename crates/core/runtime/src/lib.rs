//! The ledger's state transition, free of I/O and clocks. `docs/ledger.md` has the rules.
//!
//! Four entry points share one `apply_chunk`:
//!
//! | Role | Entry point | Reads |
//! |---|---|---|
//! | Producer | [`build_chunk`] | full state |
//! | Committee member | [`validate_witness`] | witness |
//! | Replica | [`ShardState::execute_certified`] | full state |
//! | Auditor | [`ShardState::audit_chunk`] | full state |
//!
//! [`LedgerState`] is the part that every node derives from chunk headers alone.

mod account_page;
mod batch_selection;
#[cfg(feature = "benchmarking")]
pub mod benchmarking;
mod block_history;
mod builder;
mod chunk_forms;
mod cost;
mod counting;
mod credit_limits;
mod draft_state;
mod execution;
mod grants;
mod header_rules;
mod hold_index;
mod inbox_proof;
mod ledger;
mod mandatory_credits;
mod parent_state;
mod partial_state;
mod pauses;
mod payments;
mod prefetch;
mod receipts;
mod replay;
mod segments;
mod signatures;
mod snapshot;
mod state;
#[cfg(feature = "testing")]
pub mod testing;
mod units;
mod witness;
mod witness_reader;
mod witness_size;

pub use basalt_ledger::{
    Account, AccountProof, AccountProofError, AccountStatus, Authority, Debit, Effect,
    ExecutionTime, LOCK_LEAF_INDEX, MAX_NONCE_RANGES, NonceError, NonceSet, Permanence, Posting,
    SigningKey, SigningKeys, TransactionError, TransactionRules, VerifiedTransaction,
    resolve_signing_keys, validate_expiry, validate_feature, validate_hold_lifetime,
    validate_pause, validate_sender, validate_sender_at_time, validate_sender_status,
    validate_sequence_time, validate_transaction, verify_signatures, visit_signature_claims,
};
use basalt_ledger::{append_encoded, hashing};
pub use basalt_types::Balances;
pub use block_history::{
    HistoryFrontier, build_block_history, build_chunks_trie, hash_history_nodes,
};
pub use builder::{
    BuildError, BuiltChunk, TRANSACTION_RESERVE_DIVISOR, build_chunk, build_next_chunk,
};
pub use cost::{
    CostEstimator, RECIPIENT_LEAF_BYTES, SharedKey, TRANSFER_MEMORY_BYTES, TransactionCost,
    count_heap_bytes, estimate_memory_bytes,
};
pub use counting::build_shards_trie;
pub use credit_limits::CreditLimits;
pub use execution::{ChunkContext, ExecutionError};
pub use header_rules::HeaderError;
pub use inbox_proof::{BatchProof, InboxProof};
pub use ledger::{
    InboxEntry, LedgerState, MAX_CREDIT_DELAY_BLOCKS, OVERDUE_AGE_BLOCKS, STALL_BLOCKS,
};
pub use parent_state::ParentState;
pub use payments::{
    MAX_PAYMENT_ID_LEAD_MS, MAX_PAYMENT_PATH_BYTES, PageWriter, PaymentPart, PaymentRecord,
    PaymentSet, PaymentSetError, ProofEstimate, StoredPage, SubtreeDescriptor,
    compute_payment_sort_key, count_retention_chunks, get_max_chunk_pages, validate_payment_time,
    verify_payment_records,
};
pub use prefetch::{SegmentBuilder, SegmentInput, VerifiedSegment};
pub use receipts::{
    BatchError, VerifiedBatch, compute_details_hash, derive_batches, derive_deliveries,
};
pub use replay::{MAX_SUBTREE_COUNT, SubtreeReplay, find_subtree_leaves};
pub use segments::{SEGMENT_CREDITS, compute_batch_hash};
pub use snapshot::{
    FrozenState, SnapshotError, SnapshotPart, count_account_parts, count_snapshot_parts,
    get_account_part_index, prove_snapshot_account, verify_snapshot_part,
};
pub use state::{ShardState, StateUpdate};
pub use units::{CreditCount, MemoryBytes, Quantity, TransactionCount, WitnessBytes};
pub use witness::{WITNESS_VERSION, WitnessError, validate_prefetched_witness, validate_witness};
pub use witness_size::{
    WitnessLimitError, compute_max_mandatory_witness_bytes, get_max_witness_bytes, may_fit_witness,
    validate_added_currencies, validate_witness_limit,
};
