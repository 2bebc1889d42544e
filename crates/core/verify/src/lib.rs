//! Every check of an untrusted node's answer, for clients and for nodes that route a request.
//!
//! A [`ProofVerifier`] trusts only the genesis and the known epochs, and performs no I/O. An answer
//! that it accepts is true and complete. A node can still withhold one, which is an error.

mod error;
mod finality;
mod payments;
mod verifier;

pub use error::ProofError;
#[cfg(feature = "testing")]
pub use finality::HEADER_CHECK_COUNT;
pub use payments::{is_absence_decisive, list_unused_payments};
pub use verifier::{ProofVerifier, check_chunk};
