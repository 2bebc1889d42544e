//! The threads that write the history index and the record tables. They end when the [`Indexer`] is dropped.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::{io, thread, time::Duration};

use crate::{Backend, replica::ReplicaTable};

const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(2);
/// A record of a chunk without its table takes about 100 times as long to read.
const RECORD_TABLE_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Indexer {
    append_requests: SyncSender<()>,
    _shutdown: [mpsc::Sender<()>; 2],
}

impl Indexer {
    /// Starts one thread for new chunks and another for rebuilding and pruning, so that a long
    /// rebuild does not delay the status of recent transactions. Only the first keeps the caller's
    /// CPU priority.
    pub fn start(replicas: &Arc<ReplicaTable>, backend: &Arc<dyn Backend>) -> io::Result<Self> {
        let (append_requests, receiver) = mpsc::sync_channel(1);
        let table = Arc::downgrade(replicas);
        thread::Builder::new().name("index-append".into()).spawn(move || {
            for replicas in receiver.into_iter().map_while(|()| table.upgrade()) {
                replicas.append_queued_chunks();
            }
        })?;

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
        Ok(Self { append_requests, _shutdown: shutdown })
    }

    /// Makes the thread for new chunks index those that the replicas have queued. Does not block.
    pub fn request_append(&self) {
        // A full channel has a request that the thread has yet to start.
        let _ = self.append_requests.try_send(());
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
