//! CPU priorities of the node's threads.
//!
//! Linux applies niceness per thread, and also between processes of one control group and session.
//! A thread can raise its niceness but not lower it again, so each class needs its own threads.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// The discriminant is added to the niceness of the process. Each step of 6 divides the share of a
/// contended core by about 4, so a lower class is delayed but never starved while it holds a lock.
#[derive(Clone, Copy, Debug)]
pub(crate) enum SchedulingClass {
    /// Work that other nodes wait for.
    Critical = 0,
    /// Validation of witnesses and blocks, most of the CPU time of a height.
    Validation = 6,
    /// Work without a deadline in the current height.
    Background = 12,
}

impl SchedulingClass {
    /// Sets the niceness of the calling thread. Threads that it starts inherit it.
    pub fn apply_to_current_thread(self) {
        #[cfg(target_os = "linux")]
        {
            use rustix::process::{getpid, getpriority_process, setpriority_process};

            let thread_id = Some(rustix::thread::gettid());
            let result = getpriority_process(Some(getpid())).and_then(|base_niceness| {
                setpriority_process(thread_id, base_niceness + self as i32)
            });
            if let Err(error) = result {
                tracing::warn!(class = ?self, %error, "cannot set the niceness of a thread");
            }
        }
    }

    /// Builds a tokio runtime whose threads have this class.
    pub fn build_runtime(
        self,
        name: &str,
        thread_count: usize,
        max_blocking_threads: usize,
    ) -> io::Result<Runtime> {
        Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(thread_count)
            .max_blocking_threads(max_blocking_threads)
            .on_thread_start(move || self.apply_to_current_thread())
            .enable_all()
            .build()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn changes_niceness_of_runtime_threads_only() {
        let get_niceness = || rustix::process::getpriority_process(None).unwrap();
        let base_niceness = get_niceness();
        let runtime = SchedulingClass::Background.build_runtime("test", 1, 1).unwrap();
        let niceness = runtime.block_on(runtime.spawn_blocking(get_niceness)).unwrap();
        assert_eq!((get_niceness(), niceness), (base_niceness, (base_niceness + 12).min(19)));
    }
}
