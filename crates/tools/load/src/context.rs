//! The state that the tasks of a run share.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    client::Client,
    model::Model,
    nodes::NodeMonitor,
    report::{Histogram, RunRecord, compute_latency_ms, format_optional},
    schedule::{Partition, Schedule},
    transfer::TransferResult,
};

pub struct RunContext {
    pub client: Arc<Client>,
    pub nodes: NodeMonitor,
    pub schedule: Schedule,
    pub partition: Partition,
    /// The time of offset 0.
    pub start: Instant,
    /// `start` by the clock of the block timestamps.
    pub start_timestamp_ms: u64,
    /// Whatever is pending at this time is unfinished.
    pub deadline: Instant,
    pub linger: Duration,
    pub results: Mutex<Results>,
}

impl RunContext {
    /// Returns the time since `start`, or 0 before it.
    pub fn get_offset(&self) -> Duration {
        self.start.elapsed()
    }
}

/// Everything that the run has learned so far.
pub struct Results {
    pub record: RunRecord,
    pub model: Model,
    /// Number of transfers that were taken from the schedule and have no result yet.
    pub pending_count: usize,
    /// Credit latencies since the last progress line.
    recent_credit_ms: Histogram<10>,
}

impl Results {
    pub fn new(record: RunRecord, model: Model) -> Self {
        Self { record, model, pending_count: 0, recent_credit_ms: Histogram::default() }
    }

    /// Records the last known state of pending transfers.
    pub fn record_results(&mut self, results: impl IntoIterator<Item = TransferResult>) {
        for result in results {
            self.pending_count -= 1;
            self.record.record_result(&result);
            self.model.record_result(&result);
            if let Some(completion) = result.progress.get_completion() {
                let latency_ms = compute_latency_ms(result.transfer.offset, completion.offset);
                self.recent_credit_ms.record_value(latency_ms);
            }
        }
    }

    /// Describes the transfers finalized since the last call, then the current totals.
    pub fn take_progress_line(&mut self) -> String {
        let recent = std::mem::take(&mut self.recent_credit_ms);
        let measurements = &self.record.measurements;
        format!(
            "finalized +{:<7} credit p99 {:>5} ms  pending {:<7} refusals {}  failovers {}",
            recent.count_values(),
            format_optional(recent.compute_percentiles(0).p99, 0),
            self.pending_count,
            measurements.refusals.iter().sum::<u64>(),
            measurements.failovers,
        )
    }
}
