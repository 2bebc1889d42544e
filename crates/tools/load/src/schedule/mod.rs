//! The transfers of a run and their scheduled times, from a named workload or a trace.

mod action;
mod mix;
mod permutation;
mod trace;
mod workload;

use std::{fmt, str::FromStr, time::Duration};

use basalt_types::{AccountId, Amount, CurrencyId};

pub use action::{Action, HoldTerms};
pub use mix::MixSettings;
pub use trace::read_trace;
pub use workload::{Workload, WorkloadName};

/// Maximum duration of a schedule: one week. It bounds the timeline of a report.
pub const MAX_RUN_SECONDS: u64 = 7 * 24 * 3600;

/// A transfer or another operation, before it gets a payment id and a signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScheduledTransfer {
    /// Time since the start of the run. Latency is measured from it.
    pub offset: Duration,
    pub from: AccountId,
    pub to: AccountId,
    pub currency: CurrencyId,
    pub amount: Amount,
    /// Whether the transfer uses the account or shard that the workload overloads.
    pub is_hot: bool,
    pub action: Action,
}

/// The transfers of all partitions.
pub enum Schedule {
    Workload(Workload),
    Trace(Vec<ScheduledTransfer>),
}

impl Schedule {
    /// Iterates in order of `offset`. Every call, in every partition, yields the same transfers.
    pub fn iter(&self) -> Box<dyn Iterator<Item = ScheduledTransfer> + Send + '_> {
        match self {
            Self::Workload(workload) => Box::new(workload.generate_transfers()),
            Self::Trace(transfers) => Box::new(transfers.iter().copied()),
        }
    }

    /// Returns the expected number of transfers.
    pub fn estimate_transfer_count(&self) -> usize {
        match self {
            Self::Workload(workload) => workload.estimate_transfer_count().ceil() as usize,
            Self::Trace(transfers) => transfers.len(),
        }
    }

    /// Returns a duration that exceeds every `offset`.
    pub fn get_duration(&self) -> Duration {
        match self {
            Self::Workload(workload) => workload.duration,
            Self::Trace(transfers) => {
                transfers.last().map_or(Duration::ZERO, |last| last.offset)
                    + Duration::from_millis(1)
            }
        }
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Workload(Workload { name, transfers_per_second, seed, .. }) => {
                write!(formatter, "{name:?} workload, {transfers_per_second}/s, seed {seed}")
            }
            Self::Trace(transfers) => write!(formatter, "trace of {} rows", transfers.len()),
        }
    }
}

/// One of `count` disjoint sets of senders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition {
    pub index: u32,
    pub count: u32,
}

/// Text that is not a partition.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected I/P with 0 <= I < P, such as 0/4")]
pub struct PartitionError;

impl Partition {
    /// Returns whether this partition sends the transfers of `sender`.
    pub fn contains(self, sender: AccountId, shard_count: u16) -> bool {
        sender.get_leaf_index(shard_count) % u64::from(self.count) == u64::from(self.index)
    }
}

impl FromStr for Partition {
    type Err = PartitionError;

    fn from_str(text: &str) -> Result<Self, PartitionError> {
        let (index, count) = text.split_once('/').ok_or(PartitionError)?;
        match (index.parse(), count.parse()) {
            (Ok(index), Ok(count)) if index < count => Ok(Self { index, count }),
            _ => Err(PartitionError),
        }
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requires_a_partition_index_below_the_count() {
        assert_eq!("3/4".parse(), Ok(Partition { index: 3, count: 4 }));
        for text in ["4/4", "0/0", "1", "-1/2", "a/b"] {
            assert_eq!(text.parse::<Partition>(), Err(PartitionError), "{text}");
        }
    }

    #[test]
    fn partitions_senders_by_leaf_index() {
        let partition = Partition { index: 1, count: 3 };
        let senders: Vec<u64> =
            (0..24).filter(|&number| partition.contains(AccountId(number), 4)).collect();
        assert_eq!(senders, [4, 5, 6, 7, 16, 17, 18, 19]);
    }
}
