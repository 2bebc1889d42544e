//! The threads that write the history index and the record tables. They end when the [`Indexer`] is dropped.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::{io, thread, time::Duration};

use crate::{Backend, replica::ReplicaTable};

/// Queue capacity per shard. A chunk that does not fit is indexed later, from the store.
const QUEUED_CHUNKS_PER_SHARD: usize = 32;
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(2);
/// A record of a chunk without its table takes about 100 times as long to read.
const RECORD_TABLE_INTERVAL: Duration = Duration::from_millis(250);

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct Indexer {
    jobs: SyncSender<Job>,
    _shutdown: [mpsc::Sender<()>; 2],
}

impl Indexer {
    /// Starts one thread for new chunks and another for rebuilding and pruning, so that a long
    /// rebuild does not delay the status of recent transactions. Only the first keeps the caller's
    /// CPU priority.
    pub fn start(replicas: &Arc<ReplicaTable>, backend: &Arc<dyn Backend>) -> io::Result<Self> {
        // A validator may gain one shard.
        let shard_count = replicas.iter_stored().count() + 1;
        let (jobs, job_receiver) = mpsc::sync_channel::<Job>(QUEUED_CHUNKS_PER_SHARD * shard_count);
        let run_jobs = move || job_receiver.into_iter().for_each(|job| job());
        thread::Builder::new().name("index-append".into()).spawn(run_jobs)?;

        let shutdown = [
            spawn_synchronizer(
                "index-rebuild",
                (replicas, backend.clone()),
                SYNCHRONIZATION_INTERVAL,
                synchronize_indexes,
            )?,
            spawn_synchronizer(
                "record-tables",
                (replicas, backend.clone()),
                RECORD_TABLE_INTERVAL,
                synchronize_tables,
            )?,
        ];
        Ok(Self { jobs, _shutdown: shutdown })
    }

    /// Runs `job` on the thread for new chunks, or drops it if the queue is full.
    pub fn enqueue_job(&self, job: impl FnOnce() + Send + 'static) {
        if self.jobs.try_send(Box::new(job)).is_err() {
            tracing::debug!("the index queue is full, so the chunk will be indexed from the store");
        }
    }
}

/// Repeats `synchronize` until the returned sender is dropped, with a pause of `interval` after each
/// call that returns false.
fn spawn_synchronizer(
    name: &str,
    (replicas, backend): (&Arc<ReplicaTable>, Arc<dyn Backend>),
    interval: Duration,
    synchronize: fn(&ReplicaTable) -> bool,
) -> io::Result<mpsc::Sender<()>> {
    let replicas = Arc::downgrade(replicas);
    let (shutdown, shutdown_receiver) = mpsc::channel();
    thread::Builder::new().name(name.into()).spawn(move || {
        backend.lower_thread_priority();
        drop(backend);
        let mut delay = Duration::ZERO;
        while shutdown_receiver.recv_timeout(delay) == Err(RecvTimeoutError::Timeout)
            && let Some(replicas) = replicas.upgrade()
        {
            delay = if synchronize(&replicas) { Duration::ZERO } else { interval };
        }
    })?;
    Ok(shutdown)
}

fn synchronize_tables(replicas: &ReplicaTable) -> bool {
    let mut has_progressed = false;
    for replica in replicas.iter_stored() {
        match replica.record_tables.synchronize(replica.get_store()) {
            Ok(has_written) => has_progressed |= has_written,
            Err(error) => {
                tracing::error!(shard = %replica.shard, %error, "cannot write the record tables")
            }
        }
    }
    has_progressed
}

fn synchronize_indexes(replicas: &ReplicaTable) -> bool {
    if let Err(error) = replicas.open_new_shards() {
        tracing::error!(%error, "cannot open the history index of a new shard");
    }
    let mut has_progressed = false;
    for replica in replicas.iter_stored() {
        match replica.index.synchronize(replica.get_store().chunks()) {
            Ok(has_indexed) => has_progressed |= has_indexed,
            Err(error) => {
                tracing::error!(shard = %replica.shard, %error, "cannot rebuild the history index")
            }
        }
    }
    has_progressed
}
