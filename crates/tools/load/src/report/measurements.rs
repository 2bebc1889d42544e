//! The counters and histograms of a run. Those of different partitions add up exactly.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Merge, histogram::Histogram};
use crate::{
    schedule::ScheduledTransfer,
    transfer::{Progress, TransferResult},
};

const WINDOW_SECONDS: u64 = 10;

/// Implements [`Merge`] field by field. Omitting a field is a compile error.
macro_rules! impl_merge {
    ($name:ident $(<$width:ident>)? { $($field:ident),* }) => {
        impl$(<const $width: u64>)? Merge for $name$(<$width>)? {
            fn merge(&mut self, other: &Self) {
                let Self { $($field),* } = other;
                $(self.$field.merge($field);)*
            }
        }
    };
}

/// The results of a set of transfers. A decline is the final answer for both debit and credit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group<const WIDTH: u64> {
    pub scheduled: u64,
    pub declined: u64,
    pub retryable_refusals: u64,
    pub debit_ms: Histogram<WIDTH>,
    pub credit_ms: Histogram<WIDTH>,
}
impl_merge!(Group<WIDTH> { scheduled, declined, retryable_refusals, debit_ms, credit_ms });

impl<const WIDTH: u64> Group<WIDTH> {
    fn record_result(&mut self, result: &TransferResult) {
        self.scheduled += 1;
        self.declined += u64::from(matches!(result.progress, Progress::Declined { .. }));
        self.retryable_refusals += u64::from(result.refusal_count);
        for (histogram, finality) in [
            (&mut self.debit_ms, result.progress.get_execution()),
            (&mut self.credit_ms, result.progress.get_completion()),
        ] {
            if let Some(finality) = finality {
                histogram.record_value(compute_latency_ms(result.transfer.offset, finality.offset));
            }
        }
    }
}

/// The latencies of finished operations, and the number of the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies<const WIDTH: u64> {
    pub finished_ms: Histogram<WIDTH>,
    pub unfinished: u64,
}
impl_merge!(Latencies<WIDTH> { finished_ms, unfinished });

impl<const WIDTH: u64> Latencies<WIDTH> {
    /// Records an operation by its offsets from the start of the run.
    pub fn record_operation(&mut self, scheduled: Duration, finished: Option<Duration>) {
        match finished {
            Some(finished) => {
                self.finished_ms.record_value(compute_latency_ms(scheduled, finished))
            }
            None => self.unfinished += 1,
        }
    }
}

/// Everything that is measured at the client.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    pub hot: Group<1>,
    pub unrelated: Group<1>,
    /// Indexed like `Action::NAMES`. Reports before 0.5.0 lack it.
    #[serde(default)]
    pub operations: Vec<Group<1>>,
    /// Indexed by source shard.
    pub shards: Vec<Group<10>>,
    /// Number of credited transfers, indexed by destination shard.
    pub received: Vec<u64>,
    /// Credit latency, indexed by the 10 s window of the scheduled time.
    pub windows: Vec<Latencies<10>>,
    /// Credit latency, indexed by the second of the scheduled time.
    pub seconds: Vec<Latencies<50>>,
    /// Number of credits and declines, indexed by the second in which the client learned of them.
    pub finalized: Vec<u64>,
    /// Number of retryable refusals, indexed by second.
    pub refusals: Vec<u64>,
    pub reads_with_min_height: Latencies<1>,
    pub reads_without_min_height: Latencies<1>,
    /// From the scheduled time of a transfer. Reports before 0.5.0 lack it.
    #[serde(default)]
    pub reads_after_credit: Latencies<1>,
    pub failovers: u64,
    /// Time from a transfer's scheduled time until its first submission.
    pub submit_delay_ms: Histogram<1>,
    /// Number of debits. Reports of version 1 lack this counter and the next.
    #[serde(default)]
    pub debits: u64,
    /// Number of credits at the height of their debit.
    #[serde(default)]
    pub same_block_credits: u64,
}
impl_merge!(Measurements {
    hot,
    unrelated,
    operations,
    shards,
    received,
    windows,
    seconds,
    finalized,
    refusals,
    reads_with_min_height,
    reads_without_min_height,
    reads_after_credit,
    failovers,
    submit_delay_ms,
    debits,
    same_block_credits
});

impl Measurements {
    /// Records the last known state of a transfer. Call it exactly once per scheduled transfer.
    pub fn record_result(&mut self, result: &TransferResult, shard_count: u16) {
        let ScheduledTransfer { offset, from, to, is_hot, action, .. } = result.transfer;
        if is_hot { &mut self.hot } else { &mut self.unrelated }.record_result(result);
        get_or_extend(&mut self.operations, action.get_index() as u64).record_result(result);
        get_or_extend(&mut self.shards, from.get_shard(shard_count).0.into()).record_result(result);

        let finished = result.progress.get_completion().map(|finality| finality.offset);
        let second = offset.as_secs();
        get_or_extend(&mut self.seconds, second).record_operation(offset, finished);
        get_or_extend(&mut self.windows, second / WINDOW_SECONDS)
            .record_operation(offset, finished);
        if let Some(finished) = finished {
            *get_or_extend(&mut self.finalized, finished.as_secs()) += 1;
        }
        if result.transfer.iter_legs().next().is_none() {
            return;
        }
        if let Progress::Debited { .. } | Progress::Credited { .. } = result.progress {
            self.debits += 1;
        }
        if let Progress::Credited { debit, credit } = result.progress {
            self.same_block_credits += u64::from(credit.height == debit.height);
            *get_or_extend(&mut self.received, to.get_shard(shard_count).0.into()) += 1;
        }
    }

    /// Adds `refusal_count` retryable refusals at `offset` to the timeline.
    pub fn record_refusals(&mut self, offset: Duration, refusal_count: u64) {
        *get_or_extend(&mut self.refusals, offset.as_secs()) += refusal_count;
    }
}

/// Returns the milliseconds from `scheduled` to `finished`, rounded up.
pub fn compute_latency_ms(scheduled: Duration, finished: Duration) -> u64 {
    finished.saturating_sub(scheduled).as_micros().div_ceil(1000) as u64
}

fn get_or_extend<T: Default>(items: &mut Vec<T>, index: u64) -> &mut T {
    let index = index as usize;
    items.resize_with(items.len().max(index + 1), T::default);
    &mut items[index]
}
