//! Keeps a node that lacks CPU time from spending all of it on connections that then time out.
//!
//! The node is *overloaded* once its UDP socket has stale datagrams. It discards those, and then
//! answers probes and repeats dials only at a low rate. Peers start no handshake without an answer.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Half of the time after which a peer gives up a handshake or a connection.
const MAX_BACKLOG_TIME: Duration = Duration::from_secs(2);
/// So many full reads replace the whole content of the socket, which is then not stale.
const MAX_BACKLOG_READS: u32 = 512;
/// A backlog with fewer reads has been interrupted by a pause of the process.
const MIN_BACKLOG_READS: u32 = 3;
/// An overload lasts this long after its latest stale datagrams or unanswered probe.
const OVERLOAD_TIME: Duration = Duration::from_secs(15);
/// Anyone can send probes, so they extend it only this far beyond the stale datagrams.
const MAX_OVERLOAD_TIME: Duration = Duration::from_secs(120);
/// An overloaded node answers each peer once in this time, and dials each as often.
const RECONNECTION_PERIOD: Duration = Duration::from_secs(64);
const MAX_ADMISSION_SPACING: Duration = Duration::from_millis(500);

/// The full reads since the socket was last empty.
#[derive(Default)]
pub(crate) struct Backlog(Option<(Instant, u32)>);

impl Backlog {
    /// Records a read, and returns whether the unread datagrams may be stale.
    pub fn record_read(&mut self, is_full: bool, now: Instant) -> bool {
        let (started_at, read_count) = self.0.unwrap_or((now, 0));
        let is_stale =
            is_full && read_count >= MIN_BACKLOG_READS && now - started_at >= MAX_BACKLOG_TIME;
        let is_continuing = is_full && !is_stale && read_count < MAX_BACKLOG_READS;
        self.0 = is_continuing.then_some((started_at, read_count + 1));
        is_stale
    }
}

struct Episode {
    detected_at: Instant,
    ends_at: Instant,
    spacing: Duration,
    next_answer_at: Instant,
    next_dial_at: Instant,
}

#[derive(Default)]
pub(crate) struct Overload {
    episode: Mutex<Option<Episode>>,
    /// Only the first waiting dial has a timer.
    dial_queue: tokio::sync::Mutex<()>,
}

impl Overload {
    pub fn record_stale_datagrams(&self, peer_count: usize, now: Instant) {
        let spacing = MAX_ADMISSION_SPACING.min(RECONNECTION_PERIOD / peer_count.max(1) as u32);
        let (ends_at, next_answer_at, next_dial_at) = (now + OVERLOAD_TIME, now, now);
        let episode = Episode { detected_at: now, ends_at, spacing, next_answer_at, next_dial_at };
        *self.episode.lock() = Some(episode);
    }

    /// Returns whether a probe gets an answer.
    pub fn admit_probe(&self, now: Instant) -> bool {
        let mut episode = self.episode.lock();
        let Some(episode) = episode.as_mut().filter(|one| now < one.ends_at) else { return true };
        let is_admitted = now >= episode.next_answer_at;
        if is_admitted {
            episode.next_answer_at = now + episode.spacing;
        } else {
            episode.ends_at = (now + OVERLOAD_TIME).min(episode.detected_at + MAX_OVERLOAD_TIME);
        }
        is_admitted
    }

    /// Waits until a dial may start. This is cancel safe.
    pub async fn wait_for_dial_turn(&self) {
        let _guard = self.dial_queue.lock().await;
        loop {
            let now = Instant::now();
            let next_dial_at = match self.episode.lock().as_mut().filter(|one| now < one.ends_at) {
                None => return,
                Some(episode) if now < episode.next_dial_at => episode.next_dial_at,
                Some(episode) => {
                    episode.next_dial_at = now + episode.spacing;
                    return;
                }
            };
            sleep_until(next_dial_at).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_backlog_of_few_reads_is_stale() {
        // Each case has the time between full reads, and the number of reads before an empty socket.
        for (interval_ms, read_count, expected) in
            [(100, 20, false), (100, 21, true), (1, 10_000, false), (5000, 3, false)]
        {
            let (mut backlog, start) = (Backlog::default(), Instant::now());
            let is_stale = (0..4 * (read_count + 1)).any(|index| {
                let now = start + Duration::from_millis(index * interval_ms);
                backlog.record_read(index % (read_count + 1) < read_count, now)
            });
            assert_eq!(is_stale, expected, "{read_count} reads, every {interval_ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn spaces_answers_and_dials_for_a_bounded_time() {
        let (overload, start) = (Overload::default(), Instant::now());
        overload.wait_for_dial_turn().await;
        overload.record_stale_datagrams(128, start);
        for _ in 0..5 {
            overload.wait_for_dial_turn().await;
        }
        assert_eq!(start.elapsed(), 4 * MAX_ADMISSION_SPACING);
        let count_answers = |seconds: std::ops::Range<u64>| {
            let times = (seconds.start * 100..seconds.end * 100).map(|tick| 10 * tick);
            times.filter(|&ms| overload.admit_probe(start + Duration::from_millis(ms))).count()
        };
        assert_eq!([count_answers(0..120), count_answers(120..121)], [240, 100]);
    }
}
