//! What transactions do to accounts, free of I/O, chunk selection and proofs of state.
//!
//! A transaction is decided on its sender's shard, and leaves only credits, which cannot fail.
//!
//! | Step | Code |
//! |---|---|
//! | An operation names its accounts, decides its outcome and lists its postings | `operations/`, through [`TransactionRules`] |
//! | Postings change accounts | `apply.rs`, and nothing else |
//! | Each changed account gets a [`Record`] | `record.rs` |
//!
//! Postings follow from a transaction and its outcome alone, so batches, indexes, events,
//! statements and audits derive them without state.

mod account;
mod apply;
mod authorization;
pub mod hashing;
mod hold_list;
mod nonces;
mod operations;
mod permanence;
mod posting;
mod record;
mod status;
mod validation;

pub use account::{
    Account, AccountProof, AccountProofError, Authority, hash_accounts, hash_authorities,
    hash_leaves, validate_state_root, verify_leaves,
};
pub use apply::{
    AccountMut, AccountStore, apply_posting, apply_record, apply_transaction_posting,
    change_authority, change_holds, raise_key_generation, use_replay_key,
};
pub use authorization::{
    SigningKey, SigningKeys, VerifiedTransaction, resolve_signing_keys, verify_signatures,
    visit_signature_claims,
};
pub use hold_list::HoldList;
pub use nonces::{HeapRanges, InlineRanges, MAX_NONCE_RANGES, NonceError, NonceSet, RangeList};
pub use operations::{AccountAccess, LOCK_LEAF_INDEX, LedgerView, TransactionRules};
pub use permanence::Permanence;
pub use posting::{Debit, Effect, Posting};
pub use record::{
    ChunkItems, ChunkRecords, ItemOrigin, Record, RecordError, RecordItem, RecordProof,
    compute_records_root, derive_records, visit_record_accounts,
};
pub use status::{
    AccountStatus, AuthorityExtension, ExecutionTime, PendingRecovery, RecoveryRequest,
};
pub use validation::{
    TransactionError, validate_expiry, validate_feature, validate_hold_lifetime, validate_outcome,
    validate_pause, validate_release, validate_sender, validate_sender_at_time,
    validate_sender_status, validate_sequence_time, validate_transaction,
};

/// Appends the canonical encoding of `value` to `buffer`.
#[inline]
pub fn append_encoded(buffer: &mut Vec<u8>, value: &impl borsh::BorshSerialize) {
    value.serialize(buffer).expect("writing to a Vec cannot fail");
}
