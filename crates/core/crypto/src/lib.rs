//! The cryptography of the Basalt ledger: BLAKE3 hashes with domain separation, Ed25519 signatures
//! of accounts and nodes, and aggregate BLS signatures of validators.

#[macro_use]
mod text;

pub mod bls;
pub mod ed25519;
mod hash;

pub use bls::{BlsPublicKey, BlsSecretKey, BlsSignature, SignatureShare};
pub use ed25519::{PublicKey, SecretKey, Signature};
pub use hash::{Hash, HashDomain};
pub use text::{HexError, parse_hex};
