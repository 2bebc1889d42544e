//! Every check of an untrusted node's answer, for clients and for nodes that route a request.
//!
//! A [`ProofVerifier`] trusts only the genesis and the known epochs, and performs no I/O. An answer
//! that it accepts is true and complete. A node can still withhold one, which is an error.

mod account;
mod account_history;
mod chunk_events;
mod error;
mod event;
mod finality;
mod history;
mod listing;
mod payments;
mod record;
mod saved_receipt;
mod shard_history;
#[cfg(feature = "testing")]
pub mod testing;
mod time_search;
mod verifier;

pub use account::{check_leaf, check_leaves, sum_balances};
pub use account_history::{AccountHistory, LockHistory, read_account_history};
pub use chunk_events::{check_credit_details, check_transfers, list_chunk_events};
pub use error::ProofError;
pub use event::{AccountEvent, count_max_credit_events, count_max_transaction_events};
#[cfg(feature = "testing")]
pub use finality::HEADER_CHECK_COUNT;
pub use history::TimePosition;
pub use listing::MAX_LISTING_EVENT_BYTES;
pub use payments::{is_absence_decisive, list_unused_payments};
pub use record::{build_batch_details, build_record_evidence, check_record_evidence};
pub use saved_receipt::{ReceiptError, SavedReceipt, verify_saved_receipt};
pub use shard_history::{
    ShardHistory, TARGET_SHARD_PAGE_EVENTS, count_max_events, read_shard_history,
};
pub use time_search::TimeSearch;
pub use verifier::{
    ProofVerifier, check_ancestors, check_block, check_chunk, check_outcomes, proves_credit,
};
