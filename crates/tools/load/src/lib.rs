//! `basalt load` and `basalt report`: an open-loop load generator and its mergeable reports.
//!
//! One thread generates and signs the schedule ahead of time. One task per shard submits that
//! shard's transfers to a nearby replica and reads their statuses once per height. The results go
//! to the report and to a model that checks them.

mod arguments;
mod balances;
mod blocks;
mod client;
mod context;
mod history;
mod model;
mod nodes;
mod reads;
mod report;
mod run;
mod schedule;
mod shard;
mod signer;
mod transfer;

pub use arguments::{LoadArguments, ReportCommand};
pub use run::{run_load, run_report};
