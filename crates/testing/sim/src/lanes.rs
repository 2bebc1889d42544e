//! The worker threads of one process, and the virtual time that their jobs take.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use basalt_protocol::{Job, Lane};

use crate::fault::Conditions;

const POOL_THREAD_COUNT: usize = 2;
/// A validation job that has waited this long has expired and returns at once.
const VALIDATION_EXPIRY: Duration = Duration::from_millis(660);
const VALIDATION_NANOSECONDS_PER_BYTE: u64 = 40;

#[derive(Default)]
pub(crate) struct Lanes {
    /// Waiting jobs with their submission times. The key order is the pool's priority order.
    queues: BTreeMap<Lane, VecDeque<(Job, Duration)>>,
    busy_lanes: Vec<Lane>,
    /// Jobs that occupy a thread and have not taken effect yet, by id.
    pub started_jobs: BTreeMap<u64, Job>,
    started_count: u64,
}

fn is_pooled(lane: Lane) -> bool {
    lane <= Lane::Background
}

fn compute_cost(job: &Job, queue_time: Duration, conditions: &Conditions) -> Duration {
    if job.lane == Lane::Validation && queue_time >= VALIDATION_EXPIRY {
        return Duration::ZERO;
    }
    let fixed_microseconds = match job.name {
        "verify_block" | "verify_synced_blocks" => 4000,
        "aggregate_shares" | "verify_certificates" | "build_chunk" => 1500,
        "validate_witness" | "apply_chunks" | "verify_transactions" => 500,
        "write_snapshot" | "load_snapshot" | "store_snapshot_part" => 20_000,
        _ => 50,
    };
    let cpu_time = Duration::from_micros(fixed_microseconds)
        + Duration::from_nanos(job.input_bytes as u64 * VALIDATION_NANOSECONDS_PER_BYTE);
    let disk_time = if is_pooled(job.lane) { Duration::ZERO } else { conditions.disk_latency };
    cpu_time * conditions.cpu_factor + disk_time
}

impl Lanes {
    pub fn push_job(&mut self, job: Job, now: Duration) {
        self.queues.entry(job.lane).or_default().push_back((job, now));
    }

    /// Starts the most urgent job that has a free thread, and returns its id and its cost.
    pub fn start_job(&mut self, now: Duration, conditions: &Conditions) -> Option<(u64, Duration)> {
        let pooled_count = self.busy_lanes.iter().filter(|&&lane| is_pooled(lane)).count();
        let has_thread = |lane: Lane| match is_pooled(lane) {
            true => pooled_count < POOL_THREAD_COUNT,
            false => !self.busy_lanes.contains(&lane),
        };
        let mut queues = self.queues.iter_mut();
        let (job, queued_at) =
            queues.find_map(|(&lane, queue)| queue.pop_front_if(|_| has_thread(lane)))?;
        let cost = compute_cost(&job, now - queued_at, conditions);
        self.busy_lanes.push(job.lane);
        self.started_count += 1;
        self.started_jobs.insert(self.started_count, job);
        Some((self.started_count, cost))
    }

    pub fn release_thread(&mut self, lane: Lane) {
        let index = self.busy_lanes.iter().position(|&busy| busy == lane);
        self.busy_lanes.swap_remove(index.expect("a finished job occupied its lane"));
    }
}
