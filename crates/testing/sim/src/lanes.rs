//! The worker threads of one process, and the virtual time that their jobs take.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use basalt_protocol::{CERTIFICATE_COST_BYTES, Job, Lane, TYPICAL_TRANSACTION_BYTES};

use crate::Hardware;
use crate::cpu::SchedulingClass;

/// The shares of `block_verification_time` that a block and a preview take without any certificate.
const BLOCK_FIXED_SHARE: f64 = 0.12;
const PREVIEW_FIXED_SHARE: f64 = 0.04;

#[derive(Default)]
pub(crate) struct Lanes {
    /// Waiting jobs.
    queues: BTreeMap<Lane, VecDeque<Job>>,
    busy_counts: BTreeMap<Lane, usize>,
    /// Jobs that occupy a thread and have not taken effect yet, by id.
    pub started_jobs: BTreeMap<u64, Job>,
    started_count: u64,
}

/// What a started job needs before it takes effect.
pub(crate) struct JobCost {
    pub job_id: u64,
    pub class: SchedulingClass,
    pub cpu_time: Duration,
    pub lane: Lane,
}

/// Returns the thread count and the class that a production node with 4 cores gives `lane`, if it
/// may not lower its niceness.
fn get_lane_threads(lane: Lane) -> (usize, SchedulingClass) {
    let class = match lane {
        Lane::Validation => SchedulingClass::Validation,
        Lane::Prefetch | Lane::Background | Lane::Serving | Lane::Maintenance => {
            SchedulingClass::Background
        }
        _ => SchedulingClass::Critical,
    };
    match lane {
        Lane::Urgent | Lane::Expedited | Lane::Validation => (4, class),
        Lane::Background => (2, class),
        _ => (1, class),
    }
}

/// Returns the time that a job of admission takes for each transaction, with its pooling and removal.
fn find_transaction_nanoseconds(job_name: &str) -> Option<u64> {
    match job_name {
        "check_transactions" => Some(5000),
        "verify_transactions" => Some(12_000),
        "admit_transactions" => Some(17_000),
        "find_invalid_signatures" => Some(60_000),
        _ => None,
    }
}

fn compute_cpu_time(job: &Job, hardware: &Hardware, shard_count: u16) -> Duration {
    // A whole block takes the same time with any number of shards.
    let compute_certificate_time = |fixed_share: f64| {
        let share = (job.input_bytes / CERTIFICATE_COST_BYTES) as f64 / f64::from(shard_count);
        hardware.block_verification_time.mul_f64(fixed_share + (1.0 - BLOCK_FIXED_SHARE) * share)
    };
    let fixed_microseconds = match job.name {
        "verify_block" => return compute_certificate_time(BLOCK_FIXED_SHARE),
        "verify_preview" => return compute_certificate_time(PREVIEW_FIXED_SHARE),
        "verify_synced_blocks" => 4000,
        "aggregate_shares" | "verify_certificates" | "build_chunk" | "build_segment" => 1500,
        "encode_growth" | "validate_witness" | "apply_chunks" => 500,
        "admit_transactions" | "verify_transactions" | "verify_segment" => 150,
        "write_snapshot" | "load_snapshot" | "store_snapshot_part" => 20_000,
        "store_slice_part" => 2000,
        _ => 50,
    };
    if let Some(nanoseconds) = find_transaction_nanoseconds(job.name) {
        let transaction_count = job.input_bytes / TYPICAL_TRANSACTION_BYTES;
        let weighted_count = transaction_count as u32 * hardware.transaction_weight;
        return Duration::from_micros(fixed_microseconds)
            + Duration::from_nanos(nanoseconds) * weighted_count;
    }
    let execution_count = match job.name {
        "build_chunk" => 2,
        "build_segment" | "execute_chunk" => 1,
        _ => 0,
    };
    Duration::from_micros(fixed_microseconds)
        + hardware.execution_time * execution_count
        + hardware.validation_byte_time * hardware.transaction_weight * job.input_bytes as u32
}

impl Lanes {
    pub fn push_job(&mut self, job: Job) {
        self.queues.entry(job.lane).or_default().push_back(job);
    }

    /// Starts a job whose lane has a free thread.
    pub fn start_job(
        &mut self,
        now: Duration,
        hardware: &Hardware,
        shard_count: u16,
    ) -> Option<JobCost> {
        let job = self.queues.iter_mut().find_map(|(&lane, queue)| {
            queue.pop_front_if(|_| self.busy_counts.get(&lane) < Some(&get_lane_threads(lane).0))
        })?;
        let is_expired = job.is_expired(now);
        *self.busy_counts.entry(job.lane).or_default() += 1;
        self.started_count += 1;
        let cost = JobCost {
            job_id: self.started_count,
            class: get_lane_threads(job.lane).1,
            cpu_time: if is_expired {
                Duration::ZERO
            } else {
                compute_cpu_time(&job, hardware, shard_count)
            },
            lane: job.lane,
        };
        self.started_jobs.insert(cost.job_id, job);
        Some(cost)
    }

    pub fn release_thread(&mut self, lane: Lane) {
        *self.busy_counts.get_mut(&lane).expect("a finished job occupied its lane") -= 1;
    }
}
