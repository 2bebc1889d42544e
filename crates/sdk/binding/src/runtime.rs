//! The thread that runs all calls of a process. It never enters the interpreter.
//!
//! It is a single thread so that a fork can stop it between two polls, where it holds no lock. Idle
//! workers of a larger runtime would also be queued in `parking_lot`'s global table, whose entries
//! dangle in a child. A child starts its own thread, and leaks its parent's tasks and connections.

use std::{
    io, mem, process,
    sync::{Mutex, mpsc},
    thread,
    time::Duration,
};

use tokio::{
    runtime::Builder,
    sync::mpsc::{UnboundedSender, unbounded_channel},
    task::{LocalSet, spawn_local},
};

use crate::lock_mutex;

/// That of a main thread on Linux, on which the wallet runs the same futures.
const STACK_BYTES: usize = 8 << 20;

type Job = Box<dyn FnOnce() + Send>;

struct Runtime {
    process_id: u32,
    jobs: UnboundedSender<Job>,
    /// The thread is paused until this has no senders. There is one for each fork in progress.
    pauses: Vec<mpsc::Sender<()>>,
}

static RUNTIME: Mutex<Option<Runtime>> = Mutex::new(None);

fn start_runtime() -> io::Result<Runtime> {
    let runtime =
        Builder::new_current_thread().enable_all().thread_keep_alive(Duration::ZERO).build()?;
    let (jobs, mut receiver) = unbounded_channel::<Job>();
    thread::Builder::new().name("basalt-ledger".into()).stack_size(STACK_BYTES).spawn(
        move || {
            LocalSet::new().block_on(&runtime, async {
                while let Some(job) = receiver.recv().await {
                    job();
                }
            })
        },
    )?;
    Ok(Runtime { process_id: process::id(), jobs, pauses: Vec::new() })
}

/// Runs the future that `create_future` returns on this process's thread, which it starts if needed.
pub(crate) fn spawn_task<F: Future<Output = ()> + 'static>(
    create_future: impl FnOnce() -> F + Send + 'static,
) -> io::Result<()> {
    let mut slot = lock_mutex(&RUNTIME);
    mem::forget(slot.take_if(|runtime| runtime.process_id != process::id()));
    let runtime = match &mut *slot {
        Some(runtime) => runtime,
        None => slot.insert(start_runtime()?),
    };
    let job = Box::new(move || drop(spawn_local(async move { create_future().await })));
    runtime.jobs.send(job).map_err(|_| io::Error::other("the thread of the SDK has ended"))
}

/// Returns once the thread is between two polls, and keeps it there until `resume_runtime`.
pub fn pause_runtime() {
    let mut slot = lock_mutex(&RUNTIME);
    let Some(runtime) = slot.as_mut().filter(|one| one.process_id == process::id()) else { return };
    if let Some(pause) = runtime.pauses.last() {
        return runtime.pauses.push(pause.clone());
    }
    let ((pause, pause_receiver), (confirmation, confirmation_receiver)) =
        (mpsc::channel(), mpsc::channel::<()>());
    let _ = runtime.jobs.send(Box::new(move || {
        drop(confirmation);
        let _ = pause_receiver.recv();
    }));
    let _ = confirmation_receiver.recv();
    runtime.pauses.push(pause);
}

/// Ends one pause.
pub fn resume_runtime() {
    if let Some(runtime) = lock_mutex(&RUNTIME).as_mut() {
        runtime.pauses.pop();
    }
}
