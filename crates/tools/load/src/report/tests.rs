use basalt_types::{CurrencyId, DeclineReason};
use serde_json::json;

use super::*;
use crate::{
    schedule::{ScheduledTransfer, Workload, WorkloadName},
    transfer::Finality,
};

const SHARD_COUNT: u16 = 64;

fn create_record(partition: Partition, seconds: u64) -> RunRecord {
    let settings = RunSettings {
        chain_id: Hash([1; 32]),
        shard_count: SHARD_COUNT,
        schedule: "test".to_owned(),
        duration_ms: 1_000 * seconds,
        partition_count: partition.count,
    };
    RunRecord::new(settings, partition.index, 0)
}

fn build_credited_result(transfer: ScheduledTransfer, latency_ms: u64) -> TransferResult {
    let offset = transfer.offset + Duration::from_millis(latency_ms);
    let debit = Finality { height: Height(1), offset: offset - Duration::from_secs(1) };
    let credit = Finality { height: Height(3), offset };
    TransferResult { transfer, progress: Progress::Credited { debit, credit }, refusal_count: 0 }
}

/// Records a workload in which each transfer's amount determines its result.
fn record_partition(partition: Partition, seconds: u64) -> RunRecord {
    let workload = Workload {
        hot_share: WorkloadName::HotShard.get_hot_share(),
        name: WorkloadName::HotShard,
        transfers_per_second: 1_000.0,
        duration: Duration::from_secs(seconds),
        seed: 1,
        account_count: 100_000,
        shard_count: SHARD_COUNT,
        currency: CurrencyId(0),
        mix: None,
    };
    let mut record = create_record(partition, seconds);
    for transfer in workload.generate_transfers() {
        let mut result = build_credited_result(transfer, 1_500 + transfer.amount.0 / 3);
        let decline = result.progress.get_execution().unwrap();
        match transfer.amount.0 % 500 {
            0 => (result.progress, result.refusal_count) = (Progress::NeverExecuted, 3),
            1 => {
                let reason = DeclineReason::InsufficientFunds;
                result.progress = Progress::Declined { decline, reason };
            }
            _ => {}
        }
        if partition.contains(transfer.from, SHARD_COUNT) {
            record.record_result(&result);
        }
    }
    record
}

fn compute_figures(record: &RunRecord) -> serde_json::Value {
    let mut figures = json!(Report::new(record));
    figures["run"].take();
    figures
}

#[test]
fn merges_report_files_into_the_figures_of_an_unpartitioned_run() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let [mut merged, second, third] = [2, 0, 1].map(|index| {
        let record = record_partition(Partition { index, count: 3 }, 25);
        record.publish_report(Some(file.path())).unwrap();
        RunRecord::read_report(file.path()).unwrap()
    });
    merged.merge(second).unwrap();
    assert_eq!(merged.count_missing_partitions(), 1);
    merged.merge(third).unwrap();

    let expected = compute_figures(&record_partition(Partition { index: 0, count: 1 }, 25));
    assert!(expected["unfinished"] != 0 && expected["declined"] != 0);
    assert_eq!(compute_figures(&merged), expected);
}

#[test]
fn refuses_to_merge_a_repeated_partition_or_another_run() {
    let partition = Partition { index: 1, count: 2 };
    let mut record = create_record(partition, 10);
    assert_eq!(record.merge(record.clone()), Err(MergeError::DuplicatePartition(partition)));

    let other = create_record(Partition { index: 0, count: 2 }, 11);
    let (expected, actual) = (record.settings.clone().into(), other.settings.clone().into());
    assert_eq!(record.merge(other), Err(MergeError::DifferentSettings { expected, actual }));
}

#[test]
fn reports_null_for_the_worst_window_if_its_p99_is_unfinished() {
    let mut record = create_record(Partition { index: 0, count: 1 }, 30);
    let mut result = build_credited_result(ScheduledTransfer::default(), 2_000);
    (0..200).for_each(|_| record.record_result(&result));
    assert_eq!(Report::new(&record).worst_10s_credit_p99_ms, Some(2_000));

    result.transfer.offset = Duration::from_secs(25);
    let debit = Finality { height: Height(26), offset: Duration::from_millis(26_500) };
    record.record_result(&TransferResult { progress: Progress::Debited { debit }, ..result });
    let report = Report::new(&record);
    assert_eq!((report.total.credited, report.total.unfinished), (200, 1));
    assert_eq!((report.total.credit_ms.p99, report.total.credit_ms.max), (Some(2_000), None));
    assert_eq!(report.total.debit_ms.max, Some(1_500));
    assert_eq!(report.worst_shard_credit_p99_ms, Some(2_000));
    assert_eq!(report.worst_10s_credit_p99_ms, None);
    assert_eq!(report.max_credit_delay_blocks, 2);
}

#[test]
fn reports_the_share_of_debits_that_are_credited_in_their_block() {
    let mut record = create_record(Partition { index: 0, count: 1 }, 1);
    let delayed = build_credited_result(ScheduledTransfer::default(), 2_000);
    let debit = delayed.progress.get_execution().unwrap();
    let same_block = Progress::Credited { debit, credit: debit };
    for progress in
        [same_block, same_block, delayed.progress, Progress::Debited { debit }, Progress::Unknown]
    {
        record.record_result(&TransferResult { progress, ..delayed });
    }
    assert_eq!(Report::new(&record).same_block_credit_rate, Some(0.5));

    let mut version_1 = json!(record);
    let measurements = version_1["measurements"].as_object_mut().unwrap();
    measurements.retain(|name, _| name != "debits" && name != "same_block_credits");
    let record = serde_json::from_value(version_1).unwrap();
    assert_eq!(Report::new(&record).same_block_credit_rate, None);
}

#[test]
fn includes_the_drain_time_of_a_backlog_in_the_rate() {
    let mut record = create_record(Partition { index: 0, count: 1 }, 1);
    for latency_ms in [2_000, 6_000] {
        record.record_result(&build_credited_result(ScheduledTransfer::default(), latency_ms));
    }
    assert_eq!(Report::new(&record).total.finalized_per_second, 0.5);
}

#[test]
fn keeps_the_measurements_of_ten_minutes_under_600_kilobytes() {
    let record = record_partition(Partition { index: 0, count: 1 }, 600);
    let byte_count = serde_json::to_vec(&Report::new(&record)).unwrap().len();
    assert!(byte_count < 600_000, "byte_count={byte_count}");
}

#[test]
fn writes_the_report_and_fails_after_a_mismatch() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut record = create_record(Partition { index: 0, count: 1 }, 1);
    record.check.record_mismatch("wrong balance".to_owned());
    let error = record.publish_report(Some(file.path())).unwrap_err();
    assert!(error.to_string().ends_with("\nwrong balance"), "{error}");
    assert_eq!(RunRecord::read_report(file.path()).unwrap(), record);
}
