//! The error of genesis assembly.

use basalt_runtime::WitnessLimitError;
use basalt_types::{Amount, GenesisError, PublicKey};

/// Inputs from which no valid genesis follows.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PlanError {
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    WitnessLimit(#[from] WitnessLimitError),
    #[error(
        "fault_threshold is {fault_threshold}, expected a share of stake above 0 and at most 1/3"
    )]
    FaultThreshold { fault_threshold: f64 },
    #[error(
        "a committee of {seat_count} seats tolerates {:.2}% faulty stake, below the fault threshold \
         of {:.2}%",
        100.0 * tolerated_stake,
        100.0 * fault_threshold
    )]
    UnsafeCommittee { seat_count: u16, fault_threshold: f64, tolerated_stake: f64 },
    #[error(
        "the opening balances of {code} total {issued} minor units, above its supply of {supply}"
    )]
    SupplyExceeded { code: String, issued: u128, supply: Amount },
    #[error("treasury or registrar key {key} is not a usable Ed25519 public key")]
    UnusableKey { key: PublicKey },
}

/// Checks a count before it is used as a divisor or an allocation size.
pub(crate) fn check_count(
    field: &'static str,
    count: u64,
    minimum: u64,
    maximum: u64,
) -> Result<(), PlanError> {
    let error = GenesisError::OutOfRange { field, value: count.into(), minimum, maximum };
    if (minimum..=maximum).contains(&count) { Ok(()) } else { Err(error.into()) }
}
