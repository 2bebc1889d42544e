//! Detects a peer that has stopped acknowledging, or that acknowledges only pings.
//!
//! The connection to a silent peer is *suspended*: it keeps its keys and sends nothing new. If the
//! path returns, one acknowledged ping resumes it without a handshake. See `journal/dials.md`.

use std::time::{Duration, Instant};

use super::{congestion::Feedback, settings::MIN_DATAGRAM_BYTES};
use crate::{connection::ConnectionError, socket::ACKNOWLEDGEMENT_TIMEOUT};

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// Applies once data is overdue, so that a path with heavy loss gets enough attempts.
const OVERDUE_PING_INTERVAL: Duration = Duration::from_millis(500);
/// Time for which a suspended connection sends pings after a sign that its path has returned.
pub(super) const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds how late a resumed connection can deliver a message.
const MAX_SUSPENSION_TIME: Duration = Duration::from_secs(300);
/// How often each written packet may be lost, on average.
const LOSSES_PER_PACKET: u64 = 12;
const INITIAL_LOSS_BUDGET: u64 = 64;
/// Several times the largest congestion window.
const MAX_LOSS_BUDGET: u64 = 8192;
const MAX_PEER_LOSS_BYTES: u64 = 8 << 20;
/// What a peer may lose on its next connection after it has exhausted its budget.
const RECONNECTION_LOSS_BYTES: u64 = 64 << 10;

/// The number of packets that a connection may still lose. Retransmissions wait for the pacer only
/// briefly, so a peer that reports all data as lost could otherwise cause unlimited traffic.
pub(super) struct LossBudget(u64);

impl Default for LossBudget {
    fn default() -> Self {
        Self(INITIAL_LOSS_BUDGET)
    }
}

impl LossBudget {
    pub fn record_write(&mut self, byte_count: usize) {
        let packet_count = byte_count.div_ceil(MIN_DATAGRAM_BYTES.into()) as u64;
        self.0 = MAX_LOSS_BUDGET.min(self.0 + LOSSES_PER_PACKET * packet_count);
    }

    /// Fails if the budget is exhausted.
    pub fn record_feedback(&mut self, feedback: &Feedback) -> Result<(), ConnectionError> {
        let budget = (self.0 + feedback.delivered_packets).checked_sub(feedback.lost_packets);
        self.0 = MAX_LOSS_BUDGET.min(budget.ok_or(ConnectionError::Lossy)?);
        Ok(())
    }
}

/// The bytes that may still be lost on all connections to one peer. Each delivered byte adds one, so
/// a peer that stays within its [`LossBudget`] cannot multiply its traffic for long.
pub(crate) struct PeerLossBudget(u64);

impl Default for PeerLossBudget {
    fn default() -> Self {
        Self(MAX_PEER_LOSS_BYTES / 2)
    }
}

impl PeerLossBudget {
    /// Fails if the budget is exhausted.
    pub(super) fn record_feedback(&mut self, feedback: &Feedback) -> Result<(), ConnectionError> {
        let budget = (self.0 + feedback.delivered_bytes).checked_sub(feedback.lost_bytes);
        self.0 = budget.map_or(RECONNECTION_LOSS_BYTES, |bytes| bytes.min(MAX_PEER_LOSS_BYTES));
        budget.map(drop).ok_or(ConnectionError::Lossy)
    }
}

/// What a connection must do now.
pub(super) enum LivenessAction {
    Ping,
    Suspend,
    Fail,
}

pub(super) struct Liveness {
    keepalive_interval: Duration,
    pub ping_at: Instant,
    /// The sum of the intervals of unanswered pings, which excludes pauses of the local process.
    silent_time: Duration,
    is_idle: bool,
    /// Whether sent data has been unacknowledged for `PING_INTERVAL`. The peer is probably gone, so
    /// further messages stay in their queue.
    pub is_overdue: bool,
    suspended_until: Option<Instant>,
}

impl Liveness {
    pub fn new(keepalive_interval: Duration, now: Instant) -> Self {
        Self {
            keepalive_interval,
            ping_at: now + keepalive_interval,
            silent_time: Duration::ZERO,
            is_idle: true,
            is_overdue: false,
            suspended_until: None,
        }
    }

    pub fn is_suspended(&self) -> bool {
        self.suspended_until.is_some()
    }

    /// Starts the pings of a suspended connection, unless they are in progress.
    pub fn attempt_resumption(&mut self, now: Instant) {
        if self.suspended_until == Some(self.ping_at) {
            (self.ping_at, self.silent_time) = (now, ACKNOWLEDGEMENT_TIMEOUT - RESUMPTION_TIMEOUT);
        }
    }

    pub fn expect_acknowledgement(&mut self, now: Instant) {
        self.is_idle = false;
        self.ping_at = self.ping_at.min(now + PING_INTERVAL);
    }

    pub fn record_acknowledgement(&mut self, now: Instant) {
        *self = Self::new(self.keepalive_interval, now);
    }

    /// Any packet of the peer postpones a keepalive ping, but only an acknowledgement answers one.
    pub fn record_packet(&mut self, now: Instant) {
        if self.is_idle {
            self.ping_at = now + self.keepalive_interval;
        }
        self.attempt_resumption(now);
    }

    /// Returns the action that is due. `Suspend` follows `ACKNOWLEDGEMENT_TIMEOUT` of unanswered pings.
    pub fn poll_action(&mut self, now: Instant) -> Option<LivenessAction> {
        if now < self.ping_at {
            return None;
        }
        if self.suspended_until.is_some_and(|time| time <= now) {
            return Some(LivenessAction::Fail);
        }
        if self.silent_time >= ACKNOWLEDGEMENT_TIMEOUT {
            let action = (!self.is_suspended()).then_some(LivenessAction::Suspend);
            self.ping_at = *self.suspended_until.get_or_insert(now + MAX_SUSPENSION_TIME);
            return action;
        }
        self.is_overdue = !self.is_idle;
        let interval = if self.is_overdue { OVERDUE_PING_INTERVAL } else { PING_INTERVAL };
        self.silent_time += interval;
        (self.ping_at, self.is_idle) = (now + interval, false);
        Some(LivenessAction::Ping)
    }
}
