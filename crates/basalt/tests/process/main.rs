//! Tests that run the `basalt` binary as real processes.
//!
//! They form one test binary so that [`harness`] can bound the number of concurrent networks.

#[cfg(target_os = "linux")]
mod abuse;
mod access;
mod archive;
mod audit;
mod authorities;
mod back_ends;
mod changes;
mod duplicate;
mod epochs;
mod faults;
mod forgery;
mod harness;
mod holds;
mod legs;
mod load;
mod localnet;
#[cfg(target_os = "linux")]
mod mtu;
mod network_restore;
mod payout_journals;
mod payout_proofs;
mod payouts;
mod permissions;
mod production;
mod promises;
mod repair;
mod restart_evidence;
mod restart_sequences;
mod restart_signers;
mod rotation_faults;
mod shard_recovery;
mod shutdown;
mod signers;
mod testnet;
mod transfers;
mod upgrade;
mod wallet;
mod webhooks;
