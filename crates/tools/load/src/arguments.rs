//! Command-line arguments.

use std::path::PathBuf;

use clap::{Args, Subcommand, value_parser};

use crate::schedule::{MAX_RUN_SECONDS, Partition, WorkloadName};

/// Arguments of `basalt load`.
#[derive(Args, Debug)]
pub struct LoadArguments {
    /// The network.json of a test network
    #[arg(long, value_name = "FILE")]
    pub(crate) network: PathBuf,
    /// Replay a CSV file with the header offset_ms,from,to,currency,amount
    #[arg(long, value_name = "FILE", conflicts_with_all = ["workload", "rate", "seconds"])]
    pub(crate) trace: Option<PathBuf>,
    /// The distribution of senders, receivers and amounts
    #[arg(long, value_name = "NAME", default_value = "skewed")]
    pub(crate) workload: WorkloadName,
    /// Replaces the share of a workload's hot account or shard
    #[arg(long, value_name = "PERCENT", conflicts_with = "trace")]
    #[arg(value_parser = value_parser!(u8).range(1..100))]
    pub(crate) hot_percent: Option<u8>,
    /// Transactions per second, in total over all partitions
    #[arg(long, value_name = "R", required_unless_present = "trace")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub(crate) rate: Option<u32>,
    /// Duration of the workload
    #[arg(long, value_name = "T", required_unless_present = "trace")]
    #[arg(value_parser = value_parser!(u64).range(1..=MAX_RUN_SECONDS))]
    pub(crate) seconds: Option<u64>,
    /// Send only for the senders with (from / shard_count) % P == I
    #[arg(long, value_name = "I/P", default_value = "0/1")]
    pub(crate) partition: Partition,
    /// Seed of the workload and the reads; all partitions need the same one
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub(crate) seed: u64,
    /// Start the schedule at this time instead of immediately after the setup
    #[arg(long, value_name = "UNIX_MS")]
    pub(crate) start_at: Option<u64>,
    /// Balance reads per second, in total over all partitions
    #[arg(long, value_name = "R", default_value_t = 0)]
    pub(crate) reads_per_second: u32,
    /// Maximum wait for pending transfers after the schedule ends
    #[arg(long, value_name = "T", default_value_t = 60)]
    #[arg(value_parser = value_parser!(u64).range(..=MAX_RUN_SECONDS))]
    pub(crate) drain_seconds: u64,
    /// Minimum time between two partial batches of one shard
    #[arg(long, value_name = "MS", default_value_t = 15)]
    pub(crate) linger_ms: u16,
    /// Maximum number of balances to check; use 0 if other clients use the same accounts
    /// [default: 100000, or 1000 with partitions]
    #[arg(long, value_name = "N")]
    pub(crate) checked_balances: Option<usize>,
    /// Write the figures as JSON
    #[arg(long, value_name = "FILE")]
    pub(crate) report: Option<PathBuf>,
    /// Write every request and reply as JSON Lines
    #[arg(long, value_name = "FILE")]
    pub(crate) history: Option<PathBuf>,
}

/// Subcommands of `basalt report`.
#[derive(Debug, Subcommand)]
pub enum ReportCommand {
    /// Merge the reports of a run's partitions, check the balances and print the figures
    Merge {
        /// Reports from `basalt load` or from an earlier merge
        #[arg(value_name = "REPORT", required = true)]
        reports: Vec<PathBuf>,
        /// Write the merged report
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
}
