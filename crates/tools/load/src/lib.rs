//! `basalt load` and `basalt report`: an open-loop load generator and its mergeable reports.
//!
//! One thread generates and signs the schedule ahead of time. One task per shard submits that
//! shard's transfers to a nearby replica and reads their statuses once per height. The results go
//! to the report and to a model that checks them.
//!
//! A task changes replica if one fails, is slow or falls behind. It resends a refused transfer with
//! a backoff of up to 8 s, and an accepted one after 3 s. A transfer expires after 7/8 of
//! `max_expiry_blocks`. Of the optional reads, 5% have no `min_height`, and 5% are routed.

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
