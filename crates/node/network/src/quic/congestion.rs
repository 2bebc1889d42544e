//! Congestion control for connections that are idle between short bursts.
//!
//! A connection carries about one witness part per second, which is too little for a standard
//! controller to grow its window or to recover it after a loss. Each part would take several round
//! trips. So the start of a burst is exempt, and CUBIC governs everything after it. This deviates
//! from RFC 9002. See `journal/quic.md`.

use std::{any::Any, sync::Arc, time::Instant};

use quinn::congestion::{Controller, ControllerFactory, CubicConfig};
use quinn_proto::RttEstimator;

/// Bytes that a connection without a backlog sends regardless of its congestion window.
const MAX_BURST_BYTES: u64 = 256 << 10;
/// quinn does not pace a window above `u32::MAX`.
const UNPACED_WINDOW_BYTES: u64 = 1 << 32;

pub(super) struct BurstControllerFactory;

impl ControllerFactory for BurstControllerFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let cubic = Arc::new(CubicConfig::default()).build(now, mtu);
        Box::new(BurstController { cubic, burst_bytes: 0 })
    }
}

struct BurstController {
    cubic: Box<dyn Controller>,
    /// Bytes in flight when the connection last had no backlog, plus the bytes sent since.
    burst_bytes: u64,
}

impl Controller for BurstController {
    fn window(&self) -> u64 {
        if self.burst_bytes < MAX_BURST_BYTES { UNPACED_WINDOW_BYTES } else { self.cubic.window() }
    }

    fn on_sent(&mut self, now: Instant, byte_count: u64, last_packet_number: u64) {
        self.burst_bytes += byte_count;
        self.cubic.on_sent(now, byte_count, last_packet_number);
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent_at: Instant,
        byte_count: u64,
        is_app_limited: bool,
        rtt: &RttEstimator,
    ) {
        self.cubic.on_ack(now, sent_at, byte_count, is_app_limited, rtt);
    }

    fn on_end_acks(
        &mut self,
        now: Instant,
        in_flight_bytes: u64,
        is_app_limited: bool,
        largest_acknowledged: Option<u64>,
    ) {
        if is_app_limited {
            self.burst_bytes = in_flight_bytes;
        }
        self.cubic.on_end_acks(now, in_flight_bytes, is_app_limited, largest_acknowledged);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent_at: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        self.cubic.on_congestion_event(now, sent_at, is_persistent, lost_bytes);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.cubic.on_mtu_update(mtu);
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { cubic: self.cubic.clone_box(), burst_bytes: self.burst_bytes })
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn applies_congestion_window_from_end_of_burst_until_backlog_is_empty() {
        let now = Instant::now();
        let mut controller = Arc::new(BurstControllerFactory).build(now, 1200);
        controller.on_congestion_event(now, now, false, 1200);
        controller.on_sent(now, MAX_BURST_BYTES - 1, 0);
        assert_eq!(controller.window(), UNPACED_WINDOW_BYTES);
        controller.on_sent(now, 1, 1);
        controller.on_end_acks(now, 0, false, Some(1));
        assert!(controller.window() < controller.initial_window());
        controller.on_end_acks(now, 0, true, Some(1));
        assert_eq!(controller.window(), UNPACED_WINDOW_BYTES);
    }
}
