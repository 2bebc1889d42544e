//! The two threads that write the history index. They end when the [`Indexer`] is dropped.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::{io, thread, time::Duration};

use crate::replica::ReplicaTable;

/// Queue capacity per shard. A chunk that does not fit is indexed later, from the store.
const QUEUED_CHUNKS_PER_SHARD: usize = 32;
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(2);

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct Indexer {
    jobs: SyncSender<Job>,
    _shutdown: mpsc::Sender<()>,
}

impl Indexer {
    /// Starts one thread for new chunks and another for rebuilding and pruning, so that a long
    /// rebuild does not delay the status of recent transactions.
    pub fn start(replicas: &Arc<ReplicaTable>) -> io::Result<Self> {
        // A validator may gain one shard.
        let shard_count = replicas.iter_stored().count() + 1;
        let (jobs, job_receiver) = mpsc::sync_channel::<Job>(QUEUED_CHUNKS_PER_SHARD * shard_count);
        let run_jobs = move || job_receiver.into_iter().for_each(|job| job());
        thread::Builder::new().name("index-append".into()).spawn(run_jobs)?;

        let replicas = Arc::downgrade(replicas);
        let (shutdown, shutdown_receiver) = mpsc::channel();
        thread::Builder::new().name("index-rebuild".into()).spawn(move || {
            let mut delay = Duration::ZERO;
            while shutdown_receiver.recv_timeout(delay) == Err(RecvTimeoutError::Timeout)
                && let Some(replicas) = replicas.upgrade()
            {
                let has_progressed = synchronize_indexes(&replicas);
                delay = if has_progressed { Duration::ZERO } else { SYNCHRONIZATION_INTERVAL };
            }
        })?;
        Ok(Self { jobs, _shutdown: shutdown })
    }

    /// Runs `job` on the thread for new chunks, or drops it if the queue is full.
    pub fn enqueue_job(&self, job: impl FnOnce() + Send + 'static) {
        if self.jobs.try_send(Box::new(job)).is_err() {
            tracing::debug!("the index queue is full, so the chunk will be indexed from the store");
        }
    }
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
