//! CPU priorities of the node's threads.
//!
//! Linux applies niceness per thread, and also between processes of one control group and session.
//! An unprivileged thread cannot lower its niceness, so each class needs its own threads.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::{future::poll_fn, io, task::Poll};

use tokio::runtime::{Builder, Handle, Runtime};

/// Number of task polls after which the network runtime resumes a task that has yielded. With
/// tokio's default of 61, a busy transport reads 2,000 packets for each turn of the event loop.
const CRITICAL_EVENT_INTERVAL: u32 = 3;

/// The discriminant is added to the niceness of the process. Each step of 6 divides the share of a
/// contended core by about 4, so a lower class is delayed but never starved while it holds a lock.
#[derive(Clone, Copy, Debug)]
pub(crate) enum SchedulingClass {
    /// Building a chunk or a certificate, and the messages of a central duty. Without `RLIMIT_NICE` or `CAP_SYS_NICE`, it equals `Critical`.
    Urgent = -10,
    /// Work that other nodes wait for.
    Critical = 0,
    /// Validation of witnesses and blocks, most of the CPU time of a height, and the API's workers.
    Validation = 6,
    /// Work without a deadline in the current height.
    Background = 12,
}

impl SchedulingClass {
    /// Sets the niceness of the calling thread. Threads that it starts inherit it.
    pub fn apply_to_current_thread(self) {
        #[cfg(target_os = "linux")]
        self.apply_to_thread(rustix::thread::gettid());
    }

    #[cfg(target_os = "linux")]
    fn apply_to_thread(self, thread_id: rustix::process::Pid) {
        use rustix::process::{getpid, getpriority_process, setpriority_process};

        let result = getpriority_process(Some(getpid())).and_then(|base_niceness| {
            setpriority_process(Some(thread_id), base_niceness + self as i32)
        });
        if let Err(error) = result
            && !matches!((self, error), (Self::Urgent, rustix::io::Errno::ACCESS))
        {
            tracing::warn!(class = ?self, %error, "cannot set the niceness of a thread");
        }
    }

    /// Builds a tokio runtime whose workers have this class. Its blocking threads are `Background`,
    /// because a flood of requests can keep all of them busy.
    pub fn build_runtime(
        self,
        name: &'static str,
        thread_count: usize,
        max_blocking_threads: usize,
    ) -> io::Result<Runtime> {
        let mut builder = Builder::new_multi_thread();
        if matches!(self, Self::Critical) {
            builder.event_interval(CRITICAL_EVENT_INTERVAL);
        }
        // tokio names the workers during `build`, before any blocking thread can start.
        let started_count = AtomicUsize::new(0);
        let get_next_name = move || {
            let is_worker = started_count.fetch_add(1, Ordering::Relaxed) < thread_count;
            if is_worker { name.to_owned() } else { format!("{name}-io") }
        };
        let apply_class = move || {
            let is_worker = std::thread::current().name() == Some(name);
            (if is_worker { self } else { Self::Background }).apply_to_current_thread()
        };
        let runtime = builder
            .thread_name_fn(get_next_name)
            .worker_threads(thread_count)
            .max_blocking_threads(max_blocking_threads)
            .on_thread_start(apply_class)
            .enable_all()
            .build()?;
        // Workers and blocking tasks share one queue. Until each worker runs, a blocking thread
        // could start one.
        while (0..thread_count).any(|index| runtime.metrics().worker_park_count(index) == 0) {
            std::thread::sleep(std::time::Duration::from_micros(100));
        }
        Ok(runtime)
    }
}

/// Makes the `Critical` thread that runs a task `Urgent` for a while.
#[derive(Default)]
pub(crate) struct PriorityBoost {
    #[cfg(target_os = "linux")]
    thread_id: Option<rustix::process::Pid>,
}

impl PriorityBoost {
    /// Boosts only the calling thread if `is_enabled`, and otherwise none.
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
    pub fn set_enabled(&mut self, is_enabled: bool) {
        #[cfg(target_os = "linux")]
        {
            let current = is_enabled.then(rustix::thread::gettid);
            let previous = std::mem::replace(&mut self.thread_id, current);
            if previous != current {
                previous.into_iter().for_each(|id| SchedulingClass::Critical.apply_to_thread(id));
                current.into_iter().for_each(|id| SchedulingClass::Urgent.apply_to_thread(id));
            }
        }
    }
}

/// Lets every queued task of the runtime run once.
///
/// `yield_now` alone returns after [`CRITICAL_EVENT_INTERVAL`] tasks. The transport's driver then waits
/// for hundreds of turns of the caller behind the dialing tasks, and all their handshakes time out.
pub(crate) async fn yield_to_queued_tasks() {
    tokio::task::yield_now().await;
    // A full local queue overflows into the global one, from which a busy worker takes single tasks.
    let metrics = Handle::current().metrics();
    for _ in 0..=2 * metrics.global_queue_depth() {
        requeue_task().await;
        if metrics.global_queue_depth() == 0 {
            return;
        }
    }
}

/// Moves the calling task to the end of its worker's queue.
async fn requeue_task() {
    let mut is_requeued = false;
    poll_fn(|context| {
        if std::mem::replace(&mut is_requeued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;

    use super::*;

    #[test]
    fn resumes_a_yielding_task_while_another_always_has_work() {
        let poll_count = Arc::new(AtomicU32::new(0));
        let busy_count = poll_count.clone();
        let busy_task = std::future::poll_fn(move |context| {
            busy_count.fetch_add(1, Ordering::Relaxed);
            context.waker().wake_by_ref();
            std::task::Poll::<()>::Pending
        });
        let yielding_task = async move {
            tokio::spawn(busy_task);
            for _ in 0..100 {
                tokio::task::yield_now().await;
            }
            poll_count.load(Ordering::Relaxed)
        };
        let runtime = SchedulingClass::Critical.build_runtime("test", 1, 1).unwrap();
        let poll_count = runtime.block_on(runtime.spawn(yielding_task)).unwrap();
        assert!(poll_count <= 500, "poll_count {poll_count}");
    }

    #[test]
    fn runs_the_tasks_of_800_peers_within_a_few_turns_of_a_busy_task() {
        let busy_task = async {
            let (mut tasks, mut turn_count) = (tokio::task::JoinSet::new(), 0);
            (0..800).for_each(|_| _ = tasks.spawn(async {}));
            while !tasks.is_empty() {
                yield_to_queued_tasks().await;
                while tasks.try_join_next().is_some() {}
                turn_count += 1;
            }
            turn_count
        };
        let runtime = SchedulingClass::Critical.build_runtime("test", 1, 1).unwrap();
        let turn_count = runtime.block_on(runtime.spawn(busy_task)).unwrap();
        assert!(turn_count <= 10, "turn_count {turn_count}");
    }

    #[test]
    fn boost_equals_the_urgent_class_and_follows_its_task_to_another_thread() {
        let get_niceness = || rustix::process::getpriority_process(None).unwrap();
        let run_thread = |work: &mut (dyn FnMut() -> i32 + Send)| {
            std::thread::scope(|scope| scope.spawn(work).join().unwrap())
        };
        let base_niceness = get_niceness();
        let urgent_niceness = run_thread(&mut || {
            SchedulingClass::Urgent.apply_to_current_thread();
            get_niceness()
        });
        let mut boost = PriorityBoost::default();
        boost.set_enabled(true);
        assert_eq!(get_niceness(), urgent_niceness);
        let final_niceness = run_thread(&mut || {
            boost.set_enabled(true);
            assert_eq!(get_niceness(), urgent_niceness);
            boost.set_enabled(false);
            get_niceness()
        });
        assert_eq!([get_niceness(), final_niceness], [base_niceness; 2]);
    }

    #[test]
    fn changes_niceness_of_workers_and_blocking_threads_only() {
        let get_niceness = || rustix::process::getpriority_process(None).unwrap();
        let base_niceness = get_niceness();
        let runtime = SchedulingClass::Validation.build_runtime("test", 2, 1).unwrap();
        let tasks =
            [runtime.spawn(async move { get_niceness() }), runtime.spawn_blocking(get_niceness)];
        let actual = tasks.map(|task| runtime.block_on(task).unwrap());
        assert_eq!(actual, [6, 12].map(|step| (base_niceness + step).min(19)));
        assert_eq!(get_niceness(), base_niceness);
    }
}
