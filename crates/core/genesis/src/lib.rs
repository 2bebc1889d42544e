//! Assembles a genesis and its shard states, without I/O.
//!
//! A [`GenesisPlan`] holds every input. [`TestNetwork`] derives one from a seed, and callers may
//! change any of its fields before they build it:
//!
//! ```
//! use basalt_genesis::TestNetwork;
//!
//! let mut plan = TestNetwork { account_count: 100, ..TestNetwork::default() }.derive_plan()?;
//! plan.parameters.max_expiry_blocks = 16;
//! let (genesis, shard_states) = plan.build()?;
//! assert_eq!(genesis.shards[0].state_root, shard_states[0].summary().state_root);
//! # Ok::<(), basalt_genesis::PlanError>(())
//! ```

mod committee;
mod error;
mod opening_state;
mod placement;
mod plan;
mod public_keys;
mod stake;
mod test_network;

pub use committee::{CommitteePolicy, CommitteeReport, DEFAULT_FAULT_THRESHOLD};
pub use error::PlanError;
pub use opening_state::{CurrencyPlan, OpeningState, UserAccounts};
pub use placement::Host;
pub use plan::{GenesisPlan, ValidatorPlan};
pub use stake::draw_stakes;
pub use test_network::TestNetwork;
