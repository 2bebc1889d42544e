//! Allocator settings, and the return of free memory to the kernel.

use std::{
    io, thread,
    time::{Duration, Instant},
};

use crate::metrics::read_resident_bytes;

/// Under overload, free memory grows by about 20 MB a second.
const TRIM_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The interval before the first trim, and after one that leaves the next one due.
const TRIM_BACKOFF: Duration = Duration::from_secs(20);
/// A trim is due once resident memory exceeds the baseline by both of these. A steady load stays below
/// them, because it would fault the released pages in again within seconds.
const MAX_EXCESS_BYTES: u64 = 256 << 20;
const MAX_EXCESS_PERCENT: u64 = 50;
/// After a trim that finds more memory in use, the baseline rises by at most this. A backlog is thus
/// trimmed again once it has drained, and a larger state soon causes no further trim.
const MAX_BASELINE_STEP_BYTES: u64 = 16 << 20;
/// A baseline may include a backlog, and only a trim can lower it. So each trim is followed by further
/// ones, at intervals that double from [`TRIM_BACKOFF`] to this.
const MAX_TRIM_INTERVAL: Duration = Duration::from_secs(640);

/// Keeps freed buffers of a witness's size at the peak load in the process, and returns larger ones to the
/// kernel. Page faults are slow in a virtual machine (`journal/validator-cpu.md`), but each arena keeps its
/// own peak, so all threads share a few: see `journal/bug-copies-of-large-batches.md`.
#[allow(unsafe_code)]
#[cfg_attr(not(all(target_os = "linux", target_env = "gnu")), allow(unused_variables))]
pub(crate) fn configure_allocator(arena_count: i32) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        const MMAP_THRESHOLD_BYTES: i32 = 4 << 20;
        const TRIM_THRESHOLD_BYTES: i32 = 8 << 20;
        // SAFETY: `mallopt` takes only integers and locks the allocator while it changes them.
        unsafe {
            libc::mallopt(libc::M_ARENA_MAX, arena_count);
            libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
            libc::mallopt(libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES);
        }
    }
}

/// Returns one arena for each API thread, and at least four. With fewer, the threads of an observer wait
/// for each other's allocations.
pub(crate) fn choose_arena_count(api_thread_count: usize) -> i32 {
    api_thread_count.max(4).try_into().unwrap_or(i32::MAX)
}

/// Decides when resident memory is worth a trim, which locks each arena for up to about 20 ms.
struct TrimPolicy {
    /// The resident bytes that are assumed to be in use. `None` before the first trim.
    baseline_bytes: Option<u64>,
    /// The time after the latest trim at which the next one is due in any case.
    interval: Duration,
}

impl TrimPolicy {
    fn new() -> Self {
        Self { baseline_bytes: None, interval: TRIM_BACKOFF }
    }

    /// `elapsed` is the time since the latest trim or the start.
    fn is_trim_due(&self, resident_bytes: u64, elapsed: Duration) -> bool {
        elapsed >= self.interval || self.has_excess(resident_bytes)
    }

    fn has_excess(&self, resident_bytes: u64) -> bool {
        self.baseline_bytes.is_none_or(|baseline| {
            resident_bytes > baseline + MAX_EXCESS_BYTES.max(baseline * MAX_EXCESS_PERCENT / 100)
        })
    }

    /// Takes the resident bytes before and after a trim, and returns the time until the next check.
    fn record_trim(&mut self, [previous_bytes, resident_bytes]: [u64; 2]) -> Duration {
        self.interval = match self.has_excess(previous_bytes) {
            true => TRIM_BACKOFF,
            false => MAX_TRIM_INTERVAL.min(2 * self.interval),
        };
        let limit = self.baseline_bytes.map_or(u64::MAX, |bytes| bytes + MAX_BASELINE_STEP_BYTES);
        self.baseline_bytes = Some(resident_bytes.min(limit));
        if self.has_excess(resident_bytes) { TRIM_BACKOFF } else { TRIM_CHECK_INTERVAL }
    }
}

/// Starts the thread that returns the free memory of a past backlog, which glibc keeps in the middle of
/// its arenas. The caller must have the priority of the event loop, whose arena the thread locks.
pub(crate) fn start_trimming_thread() -> io::Result<()> {
    let (mut policy, mut delay) = (TrimPolicy::new(), TRIM_BACKOFF);
    let mut trimmed_at = Instant::now();
    let mut check_memory = move || {
        thread::sleep(std::mem::replace(&mut delay, TRIM_CHECK_INTERVAL));
        let resident_bytes = read_resident_bytes()?;
        if policy.is_trim_due(resident_bytes, trimmed_at.elapsed()) {
            trim_arenas();
            trimmed_at = Instant::now();
            delay = policy.record_trim([resident_bytes, read_resident_bytes()?]);
        }
        Some(())
    };
    thread::Builder::new()
        .name("trim".into())
        .spawn(move || while check_memory().is_some() {})
        .map(drop)
}

#[allow(unsafe_code)]
fn trim_arenas() {
    // SAFETY: `malloc_trim` takes an integer, and locks each arena while it releases its free pages.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each check has the MiB that are resident, and those in use. Returns the checks with a trim.
    fn list_trims(
        check_interval: Duration,
        checks: impl IntoIterator<Item = (u64, u64)>,
    ) -> Vec<usize> {
        let (mut policy, mut indexes) = (TrimPolicy::new(), Vec::new());
        for (index, (resident_mib, used_mib)) in checks.into_iter().enumerate() {
            let elapsed = check_interval * (index - indexes.last().unwrap_or(&0)) as u32;
            if policy.is_trim_due(resident_mib << 20, elapsed) {
                policy.record_trim([resident_mib << 20, used_mib << 20]);
                indexes.push(index);
            }
        }
        indexes
    }

    #[test]
    fn gives_each_api_thread_an_arena_and_a_validator_four() {
        assert_eq!([1, 2, 32].map(choose_arena_count), [4, 4, 32]);
    }

    #[test]
    fn trims_during_a_backlog_and_after_it_but_not_under_steady_load() {
        let checks = [(650, 600), (890, 700), (1300, 1200), (1200, 700), (890, 700), (890, 700)];
        assert_eq!(list_trims(Duration::ZERO, checks), [0, 2, 3]);
    }

    #[test]
    fn backs_off_after_a_trim_that_leaves_the_limit_exceeded() {
        for (used_mib, expected) in [(924, TRIM_CHECK_INTERVAL), (925, TRIM_BACKOFF)] {
            let mut policy = TrimPolicy { baseline_bytes: Some(600 << 20), ..TrimPolicy::new() };
            assert_eq!(policy.record_trim([used_mib << 20; 2]), expected, "used_mib={used_mib}");
        }
    }

    #[test]
    fn trims_ever_more_rarely_after_a_first_trim_during_a_backlog() {
        let checks = [(700, 700); 3].into_iter().chain([(700, 260)]).chain([(260, 260); 125]);
        assert_eq!(list_trims(TRIM_BACKOFF, checks), [0, 1, 3, 7, 15, 31, 63, 95, 127]);
    }

    #[test]
    fn stops_trimming_after_the_state_has_grown() {
        let checks = [(600, 600)].into_iter().chain([(1010, 1010); 100]);
        assert_eq!(list_trims(Duration::ZERO, checks), [0, 1, 2, 3, 4, 5]);
    }
}
