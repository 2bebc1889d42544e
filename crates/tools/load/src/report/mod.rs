//! Report files. Each holds the [`RunRecord`] that its figures derive from, so merging the reports
//! of several partitions gives the figures that one client with all their transfers would report.

mod chain;
mod histogram;
mod measurements;
mod summary;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
    time::Duration,
};

use anyhow::{Context, ensure};
use basalt_types::{Hash, Height};
use serde::{Deserialize, Serialize};

use crate::{
    model::{BalanceChange, CheckResult, merge_changes},
    schedule::Partition,
    transfer::{Progress, TransferResult},
};
pub use chain::BlockRecord;
pub use histogram::Histogram;
pub use measurements::{Measurements, compute_latency_ms};
pub use summary::{Report, format_optional};

/// Version of the `run` object of a report file.
const REPORT_VERSION: u16 = 1;

/// A value to which the value of another partition can be added.
trait Merge: Default {
    fn merge(&mut self, other: &Self);

    fn merge_all<'a>(values: impl IntoIterator<Item = &'a Self>) -> Self
    where
        Self: 'a,
    {
        let mut total = Self::default();
        values.into_iter().for_each(|value| total.merge(value));
        total
    }
}

impl Merge for u64 {
    fn merge(&mut self, other: &Self) {
        *self += other;
    }
}

impl<T: Merge> Merge for Vec<T> {
    fn merge(&mut self, other: &Self) {
        self.resize_with(self.len().max(other.len()), T::default);
        self.iter_mut().zip(other).for_each(|(item, other)| item.merge(other));
    }
}

/// The settings that all partitions of a run share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSettings {
    pub chain_id: Hash,
    pub shard_count: u16,
    /// Describes the workload or the trace.
    pub schedule: String,
    pub duration_ms: u64,
    pub partition_count: u32,
}

/// Reports that are not distinct partitions of one run.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MergeError {
    #[error("the report has {actual:?}, expected {expected:?}")]
    DifferentSettings { expected: Box<RunSettings>, actual: Box<RunSettings> },
    #[error("partition {0} is in more than one report")]
    DuplicatePartition(Partition),
}

/// The raw data of one or more partitions of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunRecord {
    version: u16,
    settings: RunSettings,
    partitions: BTreeSet<u32>,
    start_unix_ms: u64,
    /// Offsets at which the client learned of the first and the last credit or decline.
    completion_range_ms: Option<(u64, u64)>,
    max_credit_delay_blocks: u64,
    pub measurements: Measurements,
    pub blocks: BTreeMap<Height, BlockRecord>,
    pub check: CheckResult,
    /// The changes whose check needs all partitions. They are not yet counted in `check`.
    pub balance_changes: Vec<BalanceChange>,
}

impl RunRecord {
    pub fn new(settings: RunSettings, partition_index: u32, start_unix_ms: u64) -> Self {
        let shard_count = usize::from(settings.shard_count);
        Self {
            version: REPORT_VERSION,
            settings,
            partitions: BTreeSet::from([partition_index]),
            start_unix_ms,
            completion_range_ms: None,
            max_credit_delay_blocks: 0,
            measurements: Measurements {
                shards: vec![Default::default(); shard_count],
                received: vec![0; shard_count],
                ..Measurements::default()
            },
            blocks: BTreeMap::new(),
            check: CheckResult::default(),
            balance_changes: Vec::new(),
        }
    }

    /// Reads the record from the report file at `path`.
    pub fn read_report(path: &Path) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct ReportFile {
            run: RunRecord,
        }
        let ReportFile { run } = serde_json::from_slice(&fs::read(path)?)?;
        ensure!(
            run.version == REPORT_VERSION,
            "version is {}, expected {REPORT_VERSION}",
            run.version
        );
        Ok(run)
    }

    /// Prints the figures and writes the report file. Then fails if the check found a mismatch.
    pub fn publish_report(&self, path: Option<&Path>) -> anyhow::Result<()> {
        let report = Report::new(self);
        print!("{report}");
        check_output_path(path, &["scheduled", "credited"])?;
        if let Some(path) = path {
            fs::write(path, serde_json::to_string(&report)? + "\n")
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        ensure!(
            report.check.mismatch_count == 0,
            "{} answers contradict the model, which assumes that no other client uses the checked \
             accounts (the blocks hold {} transactions; this run scheduled {}):\n{}",
            report.check.mismatch_count,
            report.chain.chain_transactions,
            report.total.scheduled,
            report.check.mismatches.join("\n")
        );
        Ok(())
    }

    /// Records the last known state of a transfer. Call it exactly once per scheduled transfer.
    pub fn record_result(&mut self, result: &TransferResult) {
        self.measurements.record_result(result, self.settings.shard_count);
        if let Some(completion) = result.progress.get_completion() {
            self.extend_completion_range(completion.offset.as_millis() as u64);
        }
        if let Progress::Credited { debit, credit } = result.progress {
            self.record_credit_delay(credit.height.count_blocks_since(debit.height));
        }
    }

    /// Records that a credit took, or will take, at least `block_count` blocks.
    pub fn record_credit_delay(&mut self, block_count: u64) {
        self.max_credit_delay_blocks = self.max_credit_delay_blocks.max(block_count);
    }

    /// Adds the partitions of `other`.
    pub fn merge(&mut self, other: Self) -> Result<(), MergeError> {
        if self.settings != other.settings {
            let (expected, actual) = (self.settings.clone().into(), other.settings.into());
            return Err(MergeError::DifferentSettings { expected, actual });
        }
        if let Some(&index) = self.partitions.intersection(&other.partitions).next() {
            let count = self.settings.partition_count;
            return Err(MergeError::DuplicatePartition(Partition { index, count }));
        }
        self.partitions.extend(other.partitions);
        self.start_unix_ms = self.start_unix_ms.min(other.start_unix_ms);
        if let Some((first_ms, last_ms)) = other.completion_range_ms {
            self.extend_completion_range(first_ms);
            self.extend_completion_range(last_ms);
        }
        self.record_credit_delay(other.max_credit_delay_blocks);
        self.measurements.merge(&other.measurements);
        self.blocks.extend(other.blocks);
        self.check.merge(other.check);
        merge_changes(&mut self.balance_changes, other.balance_changes);
        Ok(())
    }

    /// Returns the number of partitions that this record lacks.
    pub fn count_missing_partitions(&self) -> usize {
        (self.settings.partition_count as usize).saturating_sub(self.partitions.len())
    }

    fn extend_completion_range(&mut self, offset_ms: u64) {
        let (first_ms, last_ms) = self.completion_range_ms.unwrap_or((offset_ms, offset_ms));
        self.completion_range_ms = Some((first_ms.min(offset_ms), last_ms.max(offset_ms)));
    }

    /// Returns the denominator of all rates. It grows when a backlog drains after the schedule, so
    /// that an overloaded network is not reported at the offered rate.
    fn compute_rate_interval(&self) -> Duration {
        let (first_ms, last_ms) = self.completion_range_ms.unwrap_or_default();
        Duration::from_millis(last_ms.saturating_sub(first_ms).max(self.settings.duration_ms))
            .max(Duration::from_secs(1))
    }

    fn complete_check(&self) -> CheckResult {
        let mut check = self.check.clone();
        check.compare_balances(&self.balance_changes, self.settings.partition_count);
        check
    }
}

/// Fails if `path` leads to a regular file that is no earlier output with `field_names`. Outputs are
/// written in place, so links and devices remain.
pub(crate) fn check_output_path(path: Option<&Path>, field_names: &[&str]) -> anyhow::Result<()> {
    let Some(path) = path.filter(|path| path.is_file()) else { return Ok(()) };
    Ok(basalt_files::check_output_file(&path.canonicalize()?, field_names)?)
}
