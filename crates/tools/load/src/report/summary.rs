//! The figures of a report, computed from its [`RunRecord`], and their text form.
//!
//! | Field | Meaning |
//! |---|---|
//! | `scheduled`, `credited`, `declined`, `unfinished` | Numbers of transactions. An applied hold or void counts as credited |
//! | `retryable_refusals` | Refused attempts. One transfer can have several |
//! | `finalized_per_second`, `credited_per_second` | Credited and declined, or only credited, transfers, divided by the longer of the schedule and the time from the first to the last such result |
//! | `debit_ms`, `credit_ms` | `p50`, `p99`, `p999` and `max`, by nearest rank |
//! | `readable_ms` | The same until the proved balance has arrived, for 1% of the credited recipients |
//! | `hot`, `unrelated`, `shards` | The fields above for each class and each source shard. A shard also has `received_per_second` |
//! | `operations` | The same for each of `transfer`, `exchange`, `hold` and `settlement` that the run has |
//! | `max_open_holds` | The highest sum of the hold counts in one block's chunks |
//! | `worst_shard_credit_p99_ms` | Highest p99 of a source shard |
//! | `worst_10s_credit_p99_ms` | Highest p99 of the consecutive 10 s windows of the schedule |
//! | `same_block_credit_rate` | Share of debits whose credit is in the same block. |
//! | `max_credit_delay_blocks` | Most blocks between a debit and its credit, including credits that were still missing at the end |
//! | `late_chunk_rate` | The share of included chunks that missed their own block |
//! | `chunk_inclusion_rate`, `max_consecutive_omitted_chunks` | Over all shards and all blocks from the start until the last result |
//! | `incomplete_block_rate` | Share of those blocks that omit any chunk. An unexpected omission delays most credits of its block |
//! | `mean_block_interval_ms` | From the timestamps of those blocks |
//! | `witness_bytes_per_transfer`, `max_witness_bytes` | From the witness sizes and transaction counts in those blocks |
//! | `certified_after_ms`, `last_certificate_ms`, `seat_counts` | Percentiles and a `histogram` of `(upper bound, count)` for each included chunk's certificate, each block's last certificate, and committee sizes |
//! | `reads_with_min_height`, `reads_without_min_height` | `scheduled`, `unfinished` and `latency_ms` |
//! | `submit_delay_ms`, `failovers` | The generator's own delay before the first submission, and its changes of replica after a failure |
//! | `timeline` | Arrays indexed by second. `scheduled`, `unfinished`, `credit_p50_ms` and `credit_p99_ms` use the scheduled time; `finalized` and `retryable_refusals` the time of the reply |
//! | `check` | What was checked, and the first 20 mismatches |
//! | `run` | The raw data for `basalt report merge` |
//!
//! Percentiles are rounded up to 1 ms, or to 10 ms for shards and windows and 50 ms in the
//! timeline. Above 5.12 s that step quadruples with each doubling of the latency. `max` is exact.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::{
    Merge, RunRecord,
    chain::{ChainSummary, compute_ratio},
    histogram::Percentiles,
    measurements::{Group, Latencies},
};
use crate::{model::CheckResult, schedule::Action};

/// The figures of a set of transfers.
#[derive(Debug, Serialize)]
pub struct GroupSummary {
    pub scheduled: u64,
    pub credited: u64,
    pub declined: u64,
    pub unfinished: u64,
    pub retryable_refusals: u64,
    pub finalized_per_second: f64,
    pub credited_per_second: f64,
    pub debit_ms: Percentiles,
    pub credit_ms: Percentiles,
}

impl GroupSummary {
    fn new<const WIDTH: u64>(group: &Group<WIDTH>, seconds: f64) -> Self {
        let finalized = group.credit_ms.count_values();
        let credited = finalized.saturating_sub(group.declined);
        let unfinished = group.scheduled.saturating_sub(finalized);
        let unexecuted = group.scheduled.saturating_sub(group.debit_ms.count_values());
        Self {
            scheduled: group.scheduled,
            credited,
            declined: group.declined,
            unfinished,
            retryable_refusals: group.retryable_refusals,
            finalized_per_second: finalized as f64 / seconds,
            credited_per_second: credited as f64 / seconds,
            debit_ms: group.debit_ms.compute_percentiles(unexecuted),
            credit_ms: group.credit_ms.compute_percentiles(unfinished),
        }
    }
}

#[derive(Debug, Serialize)]
struct ShardSummary {
    #[serde(flatten)]
    sent: GroupSummary,
    received_per_second: f64,
}

#[derive(Debug, Serialize)]
struct LatencySummary {
    scheduled: u64,
    unfinished: u64,
    latency_ms: Percentiles,
}

impl<const WIDTH: u64> From<&Latencies<WIDTH>> for LatencySummary {
    fn from(Latencies { finished_ms, unfinished }: &Latencies<WIDTH>) -> Self {
        Self {
            scheduled: finished_ms.count_values() + unfinished,
            unfinished: *unfinished,
            latency_ms: finished_ms.compute_percentiles(*unfinished),
        }
    }
}

/// Columns indexed by the second since the start of the run.
#[derive(Debug, Serialize)]
struct Timeline {
    scheduled: Vec<u64>,
    unfinished: Vec<u64>,
    credit_p50_ms: Vec<Option<u64>>,
    credit_p99_ms: Vec<Option<u64>>,
    finalized: Vec<u64>,
    retryable_refusals: Vec<u64>,
}

/// The contents of a report file.
#[derive(Debug, Serialize)]
pub struct Report<'a> {
    #[serde(flatten)]
    pub total: GroupSummary,
    pub readable_ms: Percentiles,
    pub worst_shard_credit_p99_ms: Option<u64>,
    pub worst_10s_credit_p99_ms: Option<u64>,
    pub same_block_credit_rate: Option<f64>,
    pub max_credit_delay_blocks: u64,
    #[serde(flatten)]
    pub chain: ChainSummary,
    hot: GroupSummary,
    unrelated: GroupSummary,
    operations: BTreeMap<&'static str, GroupSummary>,
    reads_with_min_height: LatencySummary,
    reads_without_min_height: LatencySummary,
    submit_delay_ms: Percentiles,
    failovers: u64,
    pub check: CheckResult,
    shards: Vec<ShardSummary>,
    timeline: Timeline,
    run: &'a RunRecord,
}

impl<'a> Report<'a> {
    pub fn new(run: &'a RunRecord) -> Self {
        let measurements = &run.measurements;
        let seconds = run.compute_rate_interval().as_secs_f64();
        let shards: Vec<ShardSummary> = (measurements.shards.iter().zip(&measurements.received))
            .map(|(group, &received)| ShardSummary {
                sent: GroupSummary::new(group, seconds),
                received_per_second: received as f64 / seconds,
            })
            .collect();
        let windows = measurements.windows.iter().map(LatencySummary::from);
        let rows: Vec<LatencySummary> = measurements.seconds.iter().map(Into::into).collect();
        let total = Group::merge_all([&measurements.hot, &measurements.unrelated]);
        Self {
            total: GroupSummary::new(&total, seconds),
            readable_ms: LatencySummary::from(&measurements.reads_after_credit).latency_ms,
            worst_shard_credit_p99_ms: find_worst_p99(
                shards.iter().map(|shard| (shard.sent.scheduled, shard.sent.credit_ms)),
            ),
            worst_10s_credit_p99_ms: find_worst_p99(
                windows.map(|window| (window.scheduled, window.latency_ms)),
            ),
            same_block_credit_rate: compute_ratio(
                measurements.same_block_credits,
                measurements.debits,
            ),
            max_credit_delay_blocks: run.max_credit_delay_blocks,
            chain: ChainSummary::from_blocks(&run.blocks),
            hot: GroupSummary::new(&measurements.hot, seconds),
            unrelated: GroupSummary::new(&measurements.unrelated, seconds),
            operations: (Action::NAMES.into_iter().zip(&measurements.operations))
                .filter(|(_, group)| group.scheduled > 0)
                .map(|(name, group)| (name, GroupSummary::new(group, seconds)))
                .collect(),
            reads_with_min_height: (&measurements.reads_with_min_height).into(),
            reads_without_min_height: (&measurements.reads_without_min_height).into(),
            submit_delay_ms: measurements.submit_delay_ms.compute_percentiles(0),
            failovers: measurements.failovers,
            check: run.complete_check(),
            shards,
            timeline: Timeline {
                scheduled: rows.iter().map(|row| row.scheduled).collect(),
                unfinished: rows.iter().map(|row| row.unfinished).collect(),
                credit_p50_ms: rows.iter().map(|row| row.latency_ms.p50).collect(),
                credit_p99_ms: rows.iter().map(|row| row.latency_ms.p99).collect(),
                finalized: measurements.finalized.clone(),
                retryable_refusals: measurements.refusals.clone(),
            },
            run,
        }
    }
}

/// Returns the highest p99 of the groups with a positive count, or `None` if one is unfinished.
fn find_worst_p99(groups: impl Iterator<Item = (u64, Percentiles)>) -> Option<u64> {
    let values = groups.filter(|&(count, _)| count > 0).map(|(_, percentiles)| percentiles.p99);
    values.max_by_key(|p99| p99.unwrap_or(u64::MAX))?
}

/// Formats `value` with `decimal_count` decimals, or as `null` like the report file.
pub fn format_optional(value: Option<impl fmt::Display>, decimal_count: usize) -> String {
    value.map_or_else(|| "null".to_owned(), |value| format!("{value:.decimal_count$}"))
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] =
            [self.p50, self.p99, self.p999, self.max].map(|value| format_optional(value, 0));
        write!(formatter, "p50 {p50}, p99 {p99}, p999 {p999}, max {max}")
    }
}

impl fmt::Display for GroupSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scheduled, credited, declined, unfinished, retryable_refusals, .. } = self;
        write!(
            formatter,
            "{scheduled} scheduled, {credited} credited, {declined} declined, \
             {unfinished} unfinished, {retryable_refusals} retryable refusals"
        )
    }
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut write_row =
            |name: &str, value: &dyn fmt::Display| writeln!(formatter, "{name:<31} {value}");
        let chain = &self.chain;
        write_row("transfers", &self.total)?;
        write_row("finalized_per_second", &self.total.finalized_per_second.round())?;
        write_row("debit_ms", &self.total.debit_ms)?;
        write_row("credit_ms", &self.total.credit_ms)?;
        write_row("readable_ms", &self.readable_ms)?;
        if self.hot.scheduled > 0 {
            for (name, group) in [("hot", &self.hot), ("unrelated", &self.unrelated)] {
                write_row(name, group)?;
                write_row("  credited_per_second", &group.credited_per_second.round())?;
                write_row("  credit_ms", &group.credit_ms)?;
            }
        }
        if self.operations.len() > 1 {
            for (name, group) in &self.operations {
                write_row(name, group)?;
                write_row("  credit_ms", &group.credit_ms)?;
            }
            write_row("max_open_holds", &chain.max_open_holds)?;
        }
        for (name, reads) in [
            ("reads_with_min_height", &self.reads_with_min_height),
            ("reads_without_min_height", &self.reads_without_min_height),
        ] {
            if reads.scheduled > 0 {
                let LatencySummary { scheduled, unfinished, latency_ms } = reads;
                write_row(name, &format!("{scheduled} scheduled, {unfinished} unfinished"))?;
                write_row("  latency_ms", latency_ms)?;
            }
        }
        write_row(
            "worst_shard_credit_p99_ms",
            &format_optional(self.worst_shard_credit_p99_ms, 0),
        )?;
        write_row("worst_10s_credit_p99_ms", &format_optional(self.worst_10s_credit_p99_ms, 0))?;
        write_row("same_block_credit_rate", &format_optional(self.same_block_credit_rate, 5))?;
        write_row("max_credit_delay_blocks", &self.max_credit_delay_blocks)?;
        write_row("chunk_inclusion_rate", &format_optional(chain.chunk_inclusion_rate, 5))?;
        write_row("late_chunk_rate", &format_optional(chain.late_chunk_rate, 5))?;
        write_row("incomplete_block_rate", &format_optional(chain.incomplete_block_rate, 5))?;
        write_row("max_consecutive_omitted_chunks", &chain.max_consecutive_omitted_chunks)?;
        write_row("mean_block_interval_ms", &format_optional(chain.mean_block_interval_ms, 1))?;
        write_row("last_certificate_ms", &chain.last_certificate_ms.percentiles)?;
        write_row(
            "witness_bytes_per_transfer",
            &format_optional(chain.witness_bytes_per_transfer, 0),
        )?;
        write_row("max_witness_bytes", &chain.max_witness_bytes)?;
        write_row("submit_delay_ms", &self.submit_delay_ms)?;
        write_row("failovers", &self.failovers)?;
        write_row("check", &self.check)
    }
}
