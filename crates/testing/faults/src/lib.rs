//! Fault tests of real processes: probe clients that record a history for `basalt-check`, and a
//! runner that injects faults into a local network under load.

mod abuse;
mod cluster;
mod probe;
mod proxy;
mod run;
mod schedule;

pub use abuse::{AbuseOptions, run_abuse};
pub use probe::{ProbeOptions, run_probe};
pub use run::{RunOptions, run_faults};
