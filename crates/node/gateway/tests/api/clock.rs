//! A clock for tests over sockets whose timeouts do not depend on the machine's load.
//!
//! It advances only while the runtime has no ready task and no blocking job, so computation takes
//! no time. It is also no faster than real time, because the runtime cannot see whether the kernel
//! or an indexer thread is about to wake a task.

use std::{thread, time::Duration};

use tokio::task::spawn_blocking;
use tokio::time::{Instant, advance, pause, sleep};

const TICK_INTERVAL: Duration = Duration::from_millis(10);

/// Replaces the clock of the current runtime, unless it is already paused.
pub fn start_virtual_clock() {
    let started_at = Instant::now();
    thread::sleep(Duration::from_micros(1));
    if started_at.elapsed().is_zero() {
        return;
    }
    pause();
    tokio::spawn(async {
        // A paused clock stands still during a blocking job, and otherwise jumps to the next timer.
        while spawn_blocking(|| thread::sleep(TICK_INTERVAL)).await.is_ok() {
            sleep(TICK_INTERVAL).await;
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
