//! Paces the witness traffic of all connections together.
//!
//! A relay sends each part on about 60 connections at once, which overflows the queue of its
//! interface although no connection exceeds its window. The rate is a multiple of the node's recent
//! average, so a height's burst takes about the same time at any load, and needs no link speed.

use std::time::{Duration, Instant};

/// Time constant of the average rate.
const AVERAGING_SECONDS: f64 = 2.0;
/// The pacing rate as a multiple of the average rate.
const PACING_GAIN: f64 = 16.0;
const MIN_PACKETS_PER_SECOND: f64 = 10_000.0;
/// Packets that an idle node sends without delay.
const MAX_BURST_PACKETS: f64 = 150.0;

pub(crate) struct Pacer {
    updated_at: Instant,
    average_packets_per_second: f64,
    /// When the last reserved packet would leave without the burst allowance.
    drained_at: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { updated_at: now, average_packets_per_second: 0.0, drained_at: now }
    }

    /// Returns how long the caller must wait before it sends `packet_count` packets.
    pub fn reserve_packets(&mut self, packet_count: usize, now: Instant) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.average_packets_per_second *= (-elapsed.as_secs_f64() / AVERAGING_SECONDS).exp();
        self.average_packets_per_second += packet_count as f64 / AVERAGING_SECONDS;
        let rate = MIN_PACKETS_PER_SECOND.max(PACING_GAIN * self.average_packets_per_second);
        let backlog_time = self.drained_at - now;
        self.drained_at = now + backlog_time + Duration::from_secs_f64(packet_count as f64 / rate);
        backlog_time.saturating_sub(Duration::from_secs_f64(MAX_BURST_PACKETS / rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends `write_count` writes of 20 packets each second. Returns the delays of the last burst.
    fn compute_steady_delays(write_count: usize) -> Vec<Duration> {
        let start = Instant::now();
        let (mut pacer, mut delays) = (Pacer::new(start), Vec::new());
        for now in (0..20).map(|second| start + Duration::from_secs(second)) {
            delays = (0..write_count).map(|_| pacer.reserve_packets(20, now)).collect();
        }
        delays
    }

    #[test]
    fn delays_only_writes_beyond_the_burst_allowance() {
        let delays = compute_steady_delays(9);
        assert_eq!(delays.iter().position(|delay| !delay.is_zero()), Some(8));
    }

    #[test]
    fn spreads_burst_over_similar_time_at_any_load() {
        for write_count in [60, 6_000] {
            let seconds = compute_steady_delays(write_count)[write_count - 1].as_secs_f64();
            assert!((0.8..1.1).contains(&(seconds * PACING_GAIN)), "{write_count}: {seconds}");
        }
    }
}
