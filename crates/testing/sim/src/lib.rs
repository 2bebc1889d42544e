//! A deterministic simulator of the production [`basalt_protocol::Node`] and its store.
//!
//! One thread runs a whole network in virtual time. Every choice follows from a seed, so a seed and
//! a commit reproduce a run. `docs/simulation.md` describes the checks. A seed draws a subset of
//! these faults:
//!
//! - Processes are killed, paused, duplicated or slowed, lose power with torn writes, or have their
//!   clocks moved.
//! - Disks become corrupt, old, empty, full or slow.
//! - Links are partitioned in one or both directions, or lose, duplicate, reorder and delay messages.
//!
//! ```
//! use basalt_sim::{Scenario, Simulation};
//!
//! Simulation::new(Scenario::from_seed(7)).run_until_recovered()?;
//! # Ok::<(), basalt_sim::Violation>(())
//! ```

mod adversary;
mod changes;
mod checker;
mod counters;
mod cpu;
mod fault;
mod generator;
mod genesis;
mod hardware;
mod lanes;
mod load;
mod load_case;
mod mutation;
mod restarts;
mod scenario;
mod signatures;
mod simulation;
mod timeline;
mod violation;
mod workload;

pub use adversary::{AdversaryPlan, Behavior};
pub use basalt_attacks::Attack;
pub use changes::{PlannedChange, build_currency_addition, build_rotation};
pub use checker::BlockRecord;
pub use counters::Counters;
pub use fault::{Fault, FaultKind, Outage};
pub use genesis::{OPENING_BALANCE, derive_network_key};
pub use hardware::Hardware;
pub use load::{LoadGenerator, LoadReport, compute_same_block_share};
pub use load_case::LoadCase;
pub use mutation::mutate_message;
pub use restarts::PlannedRestart;
pub use scenario::{MAX_REGION_COUNT, Scenario};
pub use simulation::{Interceptor, START_UNIX_MS, Simulation, Traffic};
pub use timeline::Timeline;
pub use violation::Violation;
pub use workload::{Recipients, Workload};
