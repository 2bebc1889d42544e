//! The congestion window of one connection, and its feedback to the pacer of its region.
//!
//! A connection carries about one burst per second, which teaches a standard controller too little.
//! The pacer therefore controls bursts, and this window controls sustained transfers. It deviates
//! from RFC 9002: it starts large and ignores a few percent of loss. See `journal/congestion.md`.

use std::{any::Any, sync::Arc, time::Instant};

use parking_lot::Mutex;
use quinn_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory},
};

use super::settings::{MIN_DATAGRAM_BYTES, STREAM_WINDOW_BYTES};
use crate::config::{PRIORITY_COUNT, Priority};

const INITIAL_WINDOW_BYTES: u64 = 128 << 10;
/// Exceeds the largest MTU probe, whose loss quinn does not report.
const MIN_WINDOW_BYTES: u64 = 64 << 10;
const MAX_WINDOW_BYTES: u64 = STREAM_WINDOW_BYTES as u64;
/// The window shrinks once more than one part in this many of it is lost.
const TOLERATED_LOSS_DIVISOR: u64 = 32;
/// A loss of this many packets is no evidence of congestion, however few were sent.
const TOLERATED_LOST_PACKETS: u64 = 3;
/// quinn neither limits nor paces a window above `u32::MAX`. The engine does both for each record.
const UNLIMITED_WINDOW_BYTES: u64 = 1 << 32;

/// What the peer's acknowledgements have revealed since the last [`Window::take_feedback`].
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Feedback {
    pub has_acknowledgement: bool,
    /// When the latest acknowledged packet was sent.
    pub delivered_sent_at: Option<Instant>,
    pub delivered_packets: u64,
    pub delivered_bytes: u64,
    /// Includes packets that the peer has restored from repair packets.
    pub lost_packets: u64,
    pub lost_bytes: u64,
    /// Whether a router signalled congestion by ECN.
    pub is_marked: bool,
    /// When the latest lost or marked packet was sent.
    pub congested_at: Option<Instant>,
}

impl Feedback {
    /// Returns whether a queue was full. That drops a run of packets, whereas independent loss of
    /// 10% rarely takes a fifth of them.
    pub fn indicates_overflow(&self) -> bool {
        let packet_count = self.delivered_packets + self.lost_packets;
        self.is_marked || self.lost_packets > TOLERATED_LOST_PACKETS + packet_count / 5
    }
}

/// The outcome of about one window of packets.
#[derive(Default)]
struct Round {
    delivered_bytes: u64,
    lost_bytes: u64,
    has_filled_window: bool,
}

pub(super) struct Window {
    window_bytes: u64,
    in_flight_bytes: u64,
    mtu: u64,
    is_slow_start: bool,
    /// Packets sent up to this time do not count toward `round`.
    reduced_at: Option<Instant>,
    round: Round,
    feedback: Feedback,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            in_flight_bytes: 0,
            mtu: MIN_DATAGRAM_BYTES.into(),
            is_slow_start: true,
            reduced_at: None,
            round: Round::default(),
            feedback: Feedback::default(),
        }
    }
}

impl Window {
    /// Each priority gets one window more than the next lower one, which therefore cannot block it.
    pub fn has_capacity(&self, priority: Priority) -> bool {
        self.in_flight_bytes < self.window_bytes * (PRIORITY_COUNT - priority as usize) as u64
    }

    pub fn has_data_in_flight(&self) -> bool {
        self.in_flight_bytes > 0
    }

    pub fn get_in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    /// Discards the losses since the last [`Self::take_feedback`].
    pub fn forget_losses(&mut self) {
        let Feedback { has_acknowledgement, delivered_sent_at, .. } = self.feedback;
        self.feedback = Feedback { has_acknowledgement, delivered_sent_at, ..Feedback::default() };
        self.round = Round::default();
    }

    pub fn record_write(&mut self, byte_count: usize) {
        self.in_flight_bytes += byte_count as u64;
        self.round.has_filled_window |= self.in_flight_bytes >= self.window_bytes;
    }

    /// Adjusts the window to the acknowledgements since the last call, and returns their summary.
    pub fn take_feedback(&mut self, now: Instant) -> Feedback {
        let Round { delivered_bytes, lost_bytes, has_filled_window } = self.round;
        let tolerated_bytes = (self.window_bytes.max(delivered_bytes) / TOLERATED_LOSS_DIVISOR)
            .max(TOLERATED_LOST_PACKETS * self.mtu);
        let is_marked = self.feedback.is_marked && self.feedback.congested_at > self.reduced_at;
        if lost_bytes > tolerated_bytes || is_marked {
            self.window_bytes = MIN_WINDOW_BYTES.max(self.window_bytes * 2 / 3);
            (self.is_slow_start, self.reduced_at) = (false, Some(now));
            self.round = Round::default();
        } else if delivered_bytes >= self.window_bytes {
            // An unused window says nothing about the path, so the next transfer starts afresh.
            self.is_slow_start |= !has_filled_window;
            self.window_bytes =
                MAX_WINDOW_BYTES.min(match (has_filled_window, self.is_slow_start) {
                    (false, _) => self.window_bytes.max(INITIAL_WINDOW_BYTES),
                    (true, true) => 2 * self.window_bytes,
                    (true, false) => self.window_bytes + self.window_bytes / 16,
                });
            self.round = Round::default();
        }
        std::mem::take(&mut self.feedback)
    }
}

/// The handle through which quinn reports to a [`Window`].
#[derive(Clone, Default)]
pub(super) struct SharedWindow(pub Arc<Mutex<Window>>);

impl ControllerFactory for SharedWindow {
    fn build(self: Arc<Self>, _now: Instant, mtu: u16) -> Box<dyn Controller> {
        self.0.lock().mtu = mtu.into();
        self.clone_box()
    }
}

impl Controller for SharedWindow {
    fn on_ack(&mut self, _: Instant, sent_at: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        let mut window = self.0.lock();
        window.feedback.delivered_sent_at = window.feedback.delivered_sent_at.max(Some(sent_at));
        window.feedback.delivered_packets += 1;
        window.feedback.delivered_bytes += bytes;
        if Some(sent_at) > window.reduced_at {
            window.round.delivered_bytes += bytes;
        }
    }

    fn on_end_acks(&mut self, _: Instant, in_flight_bytes: u64, _: bool, _: Option<u64>) {
        let mut window = self.0.lock();
        window.in_flight_bytes = in_flight_bytes;
        window.feedback.has_acknowledgement = true;
    }

    fn on_congestion_event(&mut self, _: Instant, sent_at: Instant, _: bool, lost_bytes: u64) {
        let window = &mut *self.0.lock();
        window.in_flight_bytes = window.in_flight_bytes.saturating_sub(lost_bytes);
        window.feedback.lost_packets += lost_bytes.div_ceil(window.mtu);
        window.feedback.lost_bytes += lost_bytes;
        window.feedback.is_marked |= lost_bytes == 0;
        window.feedback.congested_at = Some(sent_at);
        if Some(sent_at) > window.reduced_at {
            window.round.lost_bytes += lost_bytes;
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.0.lock().mtu = mtu.into();
    }

    fn window(&self) -> u64 {
        UNLIMITED_WINDOW_BYTES
    }

    fn initial_window(&self) -> u64 {
        UNLIMITED_WINDOW_BYTES
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shrinks_window_once_per_flight_and_only_above_tolerated_loss() {
        let (mut shared, now) = (SharedWindow::default(), Instant::now());
        let window_sizes = [4096, 1, 50_000].map(|lost_bytes| {
            shared.on_congestion_event(now, now, false, lost_bytes);
            let mut window = shared.0.lock();
            window.take_feedback(now);
            window.window_bytes
        });
        assert_eq!(window_sizes, [131_072, 87_381, 87_381]);
    }

    #[test]
    fn admits_higher_priorities_while_bulk_data_fills_window() {
        let mut window = Window::default();
        window.record_write(INITIAL_WINDOW_BYTES as usize);
        let capacities = Priority::ALL.map(|priority| window.has_capacity(priority));
        assert_eq!(capacities, [true, true, true, false]);
        window.record_write(3 * INITIAL_WINDOW_BYTES as usize);
        assert!(!window.has_capacity(Priority::Consensus));
    }
}
