//! The inputs and the scope of a check.

use std::{path::PathBuf, str::FromStr};

/// The senders whose leaf index modulo `count` is `index`.
#[derive(Clone, Copy, Debug)]
pub struct Partition {
    index: u64,
    count: u64,
}

impl Partition {
    /// All senders.
    pub const ALL: Self = Self { index: 0, count: 1 };

    pub(crate) fn contains(self, leaf_index: u64) -> bool {
        leaf_index % self.count == self.index
    }
}

impl FromStr for Partition {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(index, count)| {
                Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
            })
            .filter(|partition| partition.index < partition.count)
            .ok_or("expected I/P with I below P")
    }
}

/// Check client histories against the promises of the ledger.
#[derive(Clone, Debug, Default, clap::Parser)]
#[command(name = "basalt-check", version)]
pub struct CheckOptions {
    /// network.json of the network
    #[arg(long, value_name = "FILE")]
    pub network: PathBuf,
    /// Histories of `basalt load` or `basalt-faults probe`
    #[arg(long = "history", value_name = "FILE", required = true, num_args = 1..)]
    pub histories: Vec<PathBuf>,
    /// Compare the answers only with each other, and send no requests
    #[arg(long, conflicts_with_all = ["shards", "skip_earlier_blocks", "complete_for"])]
    pub history_only: bool,
    /// Replay only these shards, such as 0,17 [default: all]
    #[arg(long, value_delimiter = ',')]
    pub shards: Vec<usize>,
    /// Replay from the histories' lowest height. Each account's first read sets its opening balance
    #[arg(long)]
    pub skip_earlier_blocks: bool,
    /// The histories have every transfer of this partition (0/1 for all) within their heights
    #[arg(long, value_name = "I/P")]
    pub complete_for: Option<Partition>,
    /// Number of evenly spaced accounts of the replayed shards to read at the head
    #[arg(long, value_name = "N", default_value_t = 2000)]
    pub closing_reads: u64,
    /// Maximum difference between the clocks of the machines that wrote the histories
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub clock_skew_ms: u32,
}
