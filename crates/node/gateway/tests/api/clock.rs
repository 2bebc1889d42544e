//! A clock for tests over sockets whose timeouts do not depend on the machine's load.
//!
//! While the runtime has a ready task or a blocking job, it advances at no more than a tenth of real time,
//! and only between polls. Otherwise it is no faster than real time, because the runtime cannot see
//! whether the kernel or an indexer thread is about to wake a task.

use std::{sync::Arc, thread, time::Duration};

use tokio::time::{Instant, advance, pause, sleep};
use tokio::{sync::Notify, task::spawn_blocking};

const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// The real time between two ticks of a busy runtime. Without them a busy wait would never end.
const BUSY_TICK_INTERVAL: Duration = Duration::from_millis(100);

/// Replaces the clock of the current runtime, unless it is already paused.
pub fn start_virtual_clock() {
    let started_at = Instant::now();
    thread::sleep(Duration::from_micros(1));
    if started_at.elapsed().is_zero() {
        return;
    }
    pause();
    let busy_tick = Arc::new(Notify::new());
    let notifier = Arc::downgrade(&busy_tick);
    thread::spawn(move || {
        while notifier.upgrade().map(|notifier| notifier.notify_waiters()).is_some() {
            thread::sleep(BUSY_TICK_INTERVAL);
        }
    });
    tokio::spawn(async move {
        // A paused clock stands still during a blocking job, and otherwise jumps to the next timer.
        while spawn_blocking(|| thread::sleep(TICK_INTERVAL)).await.is_ok() {
            tokio::select! {
                () = sleep(TICK_INTERVAL) => {}
                () = busy_tick.notified() => advance(TICK_INTERVAL).await,
            }
        }
    });
}

/// Advances the clock by `duration` without waiting. The other tasks run after each tick.
pub async fn skip_time(duration: Duration) {
    let deadline = Instant::now() + duration;
    while Instant::now() < deadline {
        advance(TICK_INTERVAL).await;
    }
}
