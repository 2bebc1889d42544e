//! The state of one QUIC connection inside the engine.

use std::{
    io,
    task::Waker,
    time::{Duration, Instant},
};

use basalt_types::PeerId;
use quinn_proto::{
    Connection, ConnectionEvent, Dir, Event, FrameStats, StreamEvent, StreamId,
    crypto::rustls::HandshakeData,
};
use tokio::sync::mpsc;

use super::{
    congestion::{Feedback, SharedWindow},
    liveness::{Liveness, LivenessAction, LossBudget},
    output::Output,
    reader::Reader,
    settings::{MAX_ACKNOWLEDGEMENT_DELAY, MIN_DATAGRAM_BYTES, STREAM_COUNT},
    writer::{RecordPolicy, Writer},
};
use crate::{
    config::{PRIORITY_COUNT, Priority},
    connection::ConnectionError,
    network::Mesh,
    rate_limit::{HANDSHAKE_INPUT, RateLimit, count_input_units},
    tls::parse_wire_version,
};

/// Timers fire at multiples of this interval, so that many connections share one wake-up.
pub(super) const TIMER_RESOLUTION: Duration = Duration::from_millis(10);
/// Added to the keepalive interval of the accepting end, so that only one end sends pings.
const ACCEPTOR_KEEPALIVE_DELAY: Duration = Duration::from_secs(2);
/// A silent peer's connection with more unacknowledged bytes is closed instead of suspended. They would
/// delay fresh messages after the outage, and cost more than a handshake.
const MAX_STALE_BYTES: u64 = 32 << 10;
/// A round trip that exceeds the minimum by this much after an outage has measured the outage.
const MAX_ROUND_TRIP_EXCESS: Duration = Duration::from_millis(100);

/// What the owner of a connection learns, in this order. Only `Suspended` and `Resumed` repeat.
#[derive(Debug)]
pub(super) enum LinkEvent {
    /// The handshake has proved the key of `peer`.
    Authenticated {
        peer: PeerId,
        wire_version: Option<u16>,
    },
    /// The peer has committed itself to the connection.
    Signalled,
    /// The peer has stopped acknowledging.
    Suspended,
    /// It acknowledges again.
    Resumed,
    Failed(ConnectionError),
}

/// The state of a connection while it carries the messages of `peer`.
struct Attachment {
    peer: PeerId,
    reader: Reader,
    writers: [Writer; PRIORITY_COUNT],
    liveness: Liveness,
    loss_budget: LossBudget,
}

pub(super) struct Link {
    pub connection: Connection,
    window: SharedWindow,
    waker: Waker,
    /// `None` after a failure.
    events: Option<mpsc::UnboundedSender<LinkEvent>>,
    attachment: Option<Attachment>,
    /// Once it is known, the input limit of this peer applies instead of `handshake_limit`.
    authenticated_peer: Option<PeerId>,
    handshake_limit: RateLimit,
    unread_streams: Vec<StreamId>,
    /// Whether a packet has arrived since the last one was sent.
    pub owes_acknowledgement: bool,
    /// The number of all received frames, which only an authenticated packet raises.
    received_frame_count: u64,
    /// The number of received frames with data or pings when the last packet was sent.
    answered_frame_count: u64,
    /// The deadline of a delayed acknowledgement that the next poll sends instead.
    early_acknowledgement: Option<Instant>,
    /// Sent bytes that are not yet charged to a region, because the peer was unknown.
    pub uncharged_bytes: u64,
}

impl Link {
    pub fn new(
        connection: Connection,
        window: SharedWindow,
        waker: Waker,
        events: mpsc::UnboundedSender<LinkEvent>,
    ) -> Self {
        Self {
            connection,
            window,
            waker,
            events: Some(events),
            attachment: None,
            authenticated_peer: None,
            handshake_limit: RateLimit::new(HANDSHAKE_INPUT),
            unread_streams: Vec::new(),
            owes_acknowledgement: false,
            received_frame_count: 0,
            answered_frame_count: 0,
            early_acknowledgement: None,
            uncharged_bytes: 0,
        }
    }

    /// Returns the peer whose messages the connection carries.
    pub fn get_peer(&self) -> Option<PeerId> {
        self.attachment.as_ref().map(|attachment| attachment.peer)
    }

    /// Handles a datagram of `byte_count`, unless its sender has exceeded its input limit.
    ///
    /// Anyone who knows a connection id can forge a datagram for it. One that yields no frame is
    /// therefore not charged to the peer, and does not show that the peer is alive.
    pub fn admit_datagram(
        &mut self,
        mesh: &Mesh,
        event: ConnectionEvent,
        byte_count: usize,
        now: Instant,
    ) -> bool {
        let mut peer_limit =
            self.authenticated_peer.map(|peer| mesh.peers[peer].input_limit.lock());
        let limit = peer_limit.as_deref_mut().unwrap_or(&mut self.handshake_limit);
        if !limit.compute_delay(now).is_zero() {
            return false;
        }
        // A stateless reset would replace the reason for which the peer has closed.
        if !self.connection.is_closed() {
            self.connection.handle_event(event);
        }
        let frame_count = sum_frame_counts(&self.connection.stats().frame_rx);
        if frame_count != std::mem::replace(&mut self.received_frame_count, frame_count) {
            limit.charge_units(count_input_units(byte_count));
            self.owes_acknowledgement = true;
        }
        true
    }

    /// Ends stream 0. Its receiver never reads it, so its end admits no further stream.
    pub fn send_signal(&mut self) {
        let id = StreamId::new(self.connection.side(), Dir::Uni, 0);
        if self.connection.send_stream(id).finish().is_err() {
            self.report_failure(ConnectionError::Closed);
        }
    }

    pub fn attach_peer(&mut self, mesh: &Mesh, peer: PeerId, keepalive: Duration, now: Instant) {
        let delay = ACCEPTOR_KEEPALIVE_DELAY * u32::from(self.connection.side().is_server());
        self.attachment = self.events.is_some().then(|| Attachment {
            peer,
            reader: Reader::new(mesh, peer, now),
            writers: Priority::ALL.map(Writer::new),
            liveness: Liveness::new(keepalive + delay, now),
            loss_budget: LossBudget::default(),
        });
    }

    /// Stops all access to the peer's queues. Only a peer that completed the handshake is notified.
    pub fn close(&mut self, now: Instant) {
        (self.events, self.attachment) = (None, None);
        if !self.connection.is_handshaking() {
            self.connection.close(now, 0u8.into(), Default::default());
        }
    }

    /// Returns to the minimum MTU, and searches for a larger one with the next packet.
    pub fn reset_mtu(&mut self, now: Instant) {
        if self.connection.current_mtu() > MIN_DATAGRAM_BYTES {
            self.connection.path_changed(now);
        }
    }

    /// Fails if the interface cannot carry QUIC at all, so that the next dial chooses TCP.
    pub fn handle_refused_write(&mut self, datagram_bytes: usize) {
        if datagram_bytes <= MIN_DATAGRAM_BYTES.into() {
            return self.report_failure(io::Error::from(rustix::io::Errno::MSGSIZE).into());
        }
        // The answer reveals the loss sooner than the retransmission timer.
        self.connection.ping();
        self.waker.wake_by_ref();
    }

    /// Handles the effects of received packets and expired timers.
    pub fn process_input(&mut self, mesh: &Mesh, now: Instant) -> Feedback {
        if let Some(deadline) = self.early_acknowledgement.take() {
            self.connection.handle_timeout(deadline.max(now));
        }
        let feedback = self.take_feedback(now);
        let result = self.handle_events(mesh).and_then(|()| {
            self.check_liveness(mesh, &feedback, now)?;
            let Some(Attachment { reader, .. }) = &mut self.attachment else { return Ok(()) };
            reader.read_messages(
                mesh,
                &mut self.connection,
                &mut self.unread_streams,
                &self.waker,
                now,
            )
        });
        if let Err(error) = result {
            self.report_failure(error);
        }
        feedback
    }

    /// Pings the peer if the connection is suspended.
    pub fn attempt_resumption(&mut self, now: Instant) {
        if let Some(attachment) = &mut self.attachment {
            attachment.liveness.attempt_resumption(now);
        }
    }

    /// Omits the losses of an outage, which say nothing about the path after it.
    fn take_feedback(&mut self, now: Instant) -> Feedback {
        let mut window = self.window.0.lock();
        if self.attachment.as_ref().is_some_and(|state| state.liveness.is_suspended()) {
            window.forget_losses();
        }
        window.take_feedback(now)
    }

    fn check_liveness(
        &mut self,
        mesh: &Mesh,
        feedback: &Feedback,
        now: Instant,
    ) -> Result<(), ConnectionError> {
        let Some(Attachment { peer, liveness, loss_budget, .. }) = &mut self.attachment else {
            return Ok(());
        };
        loss_budget.record_feedback(feedback)?;
        mesh.peers[*peer].loss_budget.lock().record_feedback(feedback)?;
        let is_resumed = feedback.has_acknowledgement && liveness.is_suspended();
        if feedback.has_acknowledgement {
            liveness.record_acknowledgement(now);
            // The timer of the ping also limits the deferral of a retransmission.
            if feedback.lost_packets > 0 || self.window.0.lock().has_data_in_flight() {
                liveness.expect_acknowledgement(now);
            }
        }
        if self.owes_acknowledgement && now < liveness.ping_at {
            liveness.record_packet(now);
        }
        match liveness.poll_action(now) {
            None => {}
            Some(LivenessAction::Ping) => self.connection.ping(),
            Some(LivenessAction::Suspend)
                if self.window.0.lock().get_in_flight_bytes() <= MAX_STALE_BYTES =>
            {
                self.report_event(LinkEvent::Suspended)
            }
            Some(_) => return Err(io::Error::from(io::ErrorKind::TimedOut).into()),
        }
        if is_resumed {
            if self.connection.rtt() > self.connection.min_rtt() + MAX_ROUND_TRIP_EXCESS {
                self.connection.path_changed(now);
            }
            self.report_event(LinkEvent::Resumed);
        }
        Ok(())
    }

    /// Returns whether only the pacer can still delay a record of `priority`.
    pub fn can_write(&self, mesh: &Mesh, priority: Priority) -> bool {
        self.attachment.as_ref().is_some_and(|Attachment { peer, writers, liveness, .. }| {
            !liveness.is_overdue
                && writers[priority as usize].has_record(&mesh.peers[*peer], &self.waker)
                && self.window.0.lock().has_capacity(priority)
        })
    }

    pub fn write_record(
        &mut self,
        mesh: &Mesh,
        priority: Priority,
        policy: RecordPolicy,
        output: &mut Output,
    ) {
        let Some(attachment) = &mut self.attachment else { return };
        let source = (mesh, &mesh.peers[attachment.peer]);
        let writer = &mut attachment.writers[priority as usize];
        match writer.write_record(source, &mut self.connection, output, policy, &self.waker) {
            Ok(byte_count) => {
                self.window.0.lock().record_write(byte_count);
                attachment.loss_budget.record_write(byte_count);
                attachment.liveness.expect_acknowledgement(output.now);
            }
            Err(error) => self.report_failure(error),
        }
    }

    pub fn record_transmission(&mut self) {
        (self.owes_acknowledgement, self.answered_frame_count) = (false, self.count_frames());
    }

    /// Returns whether data or a ping has arrived since the last packet was sent.
    pub fn has_unanswered_frames(&self) -> bool {
        self.count_frames() > self.answered_frame_count
    }

    fn count_frames(&self) -> u64 {
        let frames = self.connection.stats().frame_rx;
        frames.stream + frames.datagram + frames.ping + frames.immediate_ack
    }

    /// Requests an immediate poll for a delayed acknowledgement, and returns whether it did.
    ///
    /// Waiting saves no packet once every message is complete, and costs a wake-up. One poll's delay
    /// lets a prompt reply carry the acknowledgement.
    pub fn request_early_acknowledgement(&mut self, now: Instant) -> bool {
        self.early_acknowledgement = self.connection.poll_timeout().filter(|&deadline| {
            self.owes_acknowledgement
                && deadline <= now + MAX_ACKNOWLEDGEMENT_DELAY
                && self.attachment.as_ref().is_some_and(|state| state.reader.is_between_messages())
                // With data in flight, the deadline could be that of a loss.
                && !self.window.0.lock().has_data_in_flight()
        });
        if self.early_acknowledgement.is_some() {
            self.waker.wake_by_ref();
        }
        self.early_acknowledgement.is_some()
    }

    pub fn get_next_deadline(&mut self) -> Option<Instant> {
        // The peer's acknowledgement may be late by its timer resolution, which is not a loss.
        let slack = if self.owes_acknowledgement { Duration::ZERO } else { 2 * TIMER_RESOLUTION };
        let deadline = self.connection.poll_timeout().map(|deadline| deadline + slack);
        let ping_at = self.attachment.as_ref().map(|attachment| attachment.liveness.ping_at);
        deadline.into_iter().chain(ping_at).min()
    }

    fn handle_events(&mut self, mesh: &Mesh) -> Result<(), ConnectionError> {
        while let Some(event) = self.connection.poll() {
            match event {
                Event::Connected if !self.connection.is_closed() => self.finish_handshake(mesh)?,
                Event::Stream(StreamEvent::Opened { dir }) => {
                    while let Some(id) = self.connection.streams().accept(dir) {
                        if id.index() == 0 {
                            self.report_event(LinkEvent::Signalled);
                        }
                        self.mark_unread(id);
                    }
                }
                Event::Stream(StreamEvent::Readable { id }) => self.mark_unread(id),
                Event::Stream(StreamEvent::Writable { .. }) => {
                    let writers = self.attachment.iter_mut().flat_map(|state| &mut state.writers);
                    writers.for_each(|writer| writer.is_blocked = false);
                }
                Event::ConnectionLost { reason } => return Err(convert_error(reason).into()),
                _ => {}
            }
        }
        Ok(())
    }

    fn finish_handshake(&mut self, mesh: &Mesh) -> Result<(), ConnectionError> {
        let identity = self.connection.crypto_session().peer_identity();
        let peer = mesh.authenticator.identify_quic_peer(identity)?;
        self.authenticated_peer = Some(peer);
        for index in 0..STREAM_COUNT as i32 {
            let id = self.connection.streams().open(Dir::Uni).ok_or(ConnectionError::Closed)?;
            let result = self.connection.send_stream(id).set_priority(-index);
            result.map_err(|_| ConnectionError::Closed)?;
        }
        let handshake = self.connection.crypto_session().handshake_data();
        let wire_version = handshake.and_then(|data| {
            parse_wire_version(data.downcast_ref::<HandshakeData>()?.protocol.as_ref()?)
        });
        self.report_event(LinkEvent::Authenticated { peer, wire_version });
        Ok(())
    }

    fn mark_unread(&mut self, id: StreamId) {
        if id.index() > 0 && !self.unread_streams.contains(&id) {
            self.unread_streams.push(id);
        }
    }

    fn report_event(&self, event: LinkEvent) {
        if let Some(events) = &self.events {
            let _ = events.send(event);
        }
    }

    fn report_failure(&mut self, error: ConnectionError) {
        self.report_event(LinkEvent::Failed(error));
        (self.events, self.attachment) = (None, None);
    }
}

/// Gives a rejection by either end the `ErrorKind` that it has over TCP.
pub(super) fn convert_error(error: quinn_proto::ConnectionError) -> io::Error {
    use quinn_proto::ConnectionError::{ConnectionClosed, TransportError};

    let is_rejection = match &error {
        TransportError(_) => true,
        // TLS alerts have the codes 0x100 to 0x1ff (RFC 9001, section 4.8).
        ConnectionClosed(close) => u64::from(close.error_code) >> 8 == 1,
        _ => false,
    };
    if is_rejection { io::Error::new(io::ErrorKind::InvalidData, error) } else { error.into() }
}

/// Returns the number of frames of every kind except padding.
fn sum_frame_counts(frames: &FrameStats) -> u64 {
    let data = frames.stream + frames.datagram + frames.crypto + frames.new_token;
    let acknowledgements = frames.acks + frames.ack_frequency + frames.immediate_ack + frames.ping;
    let limits =
        frames.max_data + frames.max_stream_data + frames.max_streams_bidi + frames.max_streams_uni;
    let blocked = frames.data_blocked
        + frames.stream_data_blocked
        + frames.streams_blocked_bidi
        + frames.streams_blocked_uni;
    let paths = frames.new_connection_id
        + frames.retire_connection_id
        + frames.path_challenge
        + frames.path_response;
    let ends = frames.reset_stream
        + frames.stop_sending
        + frames.connection_close
        + u64::from(frames.handshake_done);
    data + acknowledgements + limits + blocked + paths + ends
}
