//! Runs the protocol's jobs on the threads of their lanes.

use std::{collections::BTreeMap, io, ops::ControlFlow, sync::Arc, time::Instant};

use basalt_protocol::{Completion, Job, Lane};
use basalt_store::{Store, StoreError};
use strum::VariantArray;
use tokio::sync::mpsc;

use crate::{
    clock::Clock, metrics::JobMetrics, scheduling::SchedulingClass, thread_pool::ThreadPool,
};

/// Unfinished jobs at which the event loop stops reading from peers and clients. Jobs cannot be
/// dropped, because the protocol waits for each completion.
const MAX_UNFINISHED_JOBS: usize = 16_384;
/// Unhandled completions at which job threads block.
const MAX_QUEUED_COMPLETIONS: usize = 1024;

struct QueuedJob {
    job: Job,
    submitted_at: Instant,
}

/// Returns the thread count and the scheduling class of `lane`.
fn get_lane_threads(lane: Lane, worker_count: usize) -> (usize, SchedulingClass) {
    match lane {
        Lane::Urgent => (worker_count, SchedulingClass::Urgent),
        Lane::Expedited => (worker_count, SchedulingClass::Critical),
        Lane::Validation => (worker_count, SchedulingClass::Validation),
        Lane::Background => (worker_count.div_ceil(2), SchedulingClass::Background),
        // The next chunk of a shard cannot be built before `ShardExecution` has applied the last one.
        Lane::ConsensusDisk | Lane::EndorsementDisk | Lane::ShardExecution | Lane::ShardDisk => {
            (1, SchedulingClass::Critical)
        }
        Lane::Prefetch | Lane::Serving | Lane::Maintenance => (1, SchedulingClass::Background),
    }
}

/// Dropping the executor discards queued jobs and blocks until the running ones return.
pub(crate) struct Executor {
    /// Declared first, so that dropping it unblocks the threads before `pools` joins them.
    completions: mpsc::Receiver<Result<Completion, StoreError>>,
    pools: BTreeMap<Lane, ThreadPool<QueuedJob>>,
    unfinished_count: usize,
    metrics: Arc<JobMetrics>,
}

impl Executor {
    pub fn start(
        store: Arc<Store>,
        clock: Clock,
        worker_count: usize,
        metrics: Arc<JobMetrics>,
    ) -> io::Result<Self> {
        let (sender, completions) = mpsc::channel(MAX_QUEUED_COMPLETIONS);
        let mut executor = Self {
            completions,
            pools: BTreeMap::new(),
            unfinished_count: 0,
            metrics: metrics.clone(),
        };
        let run_job = move |QueuedJob { job, submitted_at }| {
            let (name, started_at) = (job.name, Instant::now());
            let result = job.run(&store, clock.read_time().monotonic);
            metrics.record_job(name, started_at - submitted_at, started_at.elapsed());
            let has_failed = result.is_err();
            if sender.blocking_send(result).is_err() || has_failed {
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        };
        for &lane in Lane::VARIANTS {
            let (thread_count, class) = get_lane_threads(lane, worker_count);
            let pool = ThreadPool::start(lane.into(), thread_count, class, run_job.clone())?;
            executor.pools.insert(lane, pool);
        }
        Ok(executor)
    }

    pub fn has_capacity(&self) -> bool {
        self.unfinished_count < MAX_UNFINISHED_JOBS
    }

    pub fn submit_job(&mut self, job: Job) {
        self.unfinished_count += 1;
        self.metrics.unfinished.inc();
        self.pools[&job.lane].submit_item(QueuedJob { job, submitted_at: Instant::now() });
    }

    /// Waits until any job returns. This is cancel safe.
    pub async fn receive_completion(&mut self) -> Result<Completion, StoreError> {
        let result =
            self.completions.recv().await.expect("a lane stops only after sending an error");
        self.unfinished_count -= 1;
        self.metrics.unfinished.dec();
        result
    }
}
