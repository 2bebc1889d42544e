//! All QUIC connections of a node, as a state machine without a socket or a clock.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use basalt_types::PeerId;
use bytes::BytesMut;
use quinn_proto::{
    Connection, ConnectionHandle, DatagramEvent, EcnCodepoint, Endpoint, EndpointEvent, Incoming,
    Transmit,
};
use quinn_udp::RecvMeta;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

use super::{
    congestion::{Feedback, SharedWindow},
    link::{Link, LinkEvent, TIMER_RESOLUTION, convert_error},
    loss::LossEstimator,
    output::{Output, OutputBuffers, PacketSink},
    pacer::{Destination, NodePacer, RecordPositions, RegionPacer},
    settings::{Settings, choose_datagram_bytes},
    wakeups::Wakeups,
    writer::RecordPolicy,
};
use crate::{
    config::{PRIORITY_COUNT, Priority},
    network::Mesh,
    tls::DialConfig,
    warnings::WarningLimit,
};

/// Time after its own overflow for which a peer is subject to the slowdowns of its region.
const CONGESTION_MEMORY: Duration = Duration::from_secs(60);
/// Applies to keepalive pings. It is less than the time by which the acceptor's follow the dialer's.
const DISTANT_TIMER_RESOLUTION: Duration = Duration::from_millis(1500);
/// The retransmissions after an overflow precede the new records of this priority.
const RETRANSMISSION_PRIORITY: Priority = Priority::Witness;

/// A connection's handle, which is valid until [`Engine::release_connection`], and its events.
pub(super) type NewConnection = (ConnectionHandle, mpsc::UnboundedReceiver<LinkEvent>);

/// A link and its membership in the engine's queues.
struct Entry {
    link: Link,
    deadline: Option<Instant>,
    is_active: bool,
    is_waiting: [bool; PRIORITY_COUNT],
    is_released: bool,
    congested_until: Instant,
    record_positions: RecordPositions,
    /// Whether the packets that an overflow dropped wait for the pacer. quinn cannot send anything
    /// ahead of them, so a record, a timer or data to acknowledge ends the wait.
    defers_retransmission: bool,
}

impl Entry {
    /// Returns `None` unless the connection carries a peer's messages.
    fn get_group_index(&self, mesh: &Mesh, now: Instant) -> Option<usize> {
        let region_index = mesh.peers[self.link.get_peer()?].region.index;
        Some(2 * region_index + usize::from(now < self.congested_until))
    }

    fn get_destination(&self, mesh: &Mesh) -> Option<Destination> {
        let (peer, host) = (self.link.get_peer()?, self.link.connection.remote_address().ip());
        Some(Destination { peer, host, weight: mesh.peers[peer].get_weight() })
    }
}

/// The connections that share a pacer. Each region has two groups: its peers without a recent
/// overflow, and those with one. Only the second slows down, so no report of one peer affects a
/// peer that loses nothing itself.
struct Group {
    pacer: RegionPacer,
    /// For each priority, the streams that wait for the pacer. Each sends one record in turn. Short
    /// messages of lower priorities may wait at the front of the witnesses.
    waiting: [VecDeque<(ConnectionHandle, Priority)>; PRIORITY_COUNT],
    /// The connections whose retransmissions wait for the pacer, at `RETRANSMISSION_PRIORITY`.
    retransmitting: VecDeque<ConnectionHandle>,
}

impl Group {
    fn new(now: Instant) -> Self {
        let (waiting, retransmitting) = Default::default();
        Self { pacer: RegionPacer::new(now), waiting, retransmitting }
    }

    /// Returns the highest priority at which a connection waits.
    fn find_waiting_priority(&self) -> Option<Priority> {
        Priority::ALL.into_iter().find(|&priority| {
            !self.waiting[priority as usize].is_empty()
                || (priority == RETRANSMISSION_PRIORITY && !self.retransmitting.is_empty())
        })
    }
}

pub(super) struct Engine {
    endpoint: Endpoint,
    settings: Settings,
    entries: FxHashMap<ConnectionHandle, Box<Entry>>,
    pacer: NodePacer,
    loss_estimator: LossEstimator,
    groups: Vec<Group>,
    /// The groups take turns, starting after this one.
    last_group_index: usize,
    /// The connections that may have input to process or packets to send.
    active: Vec<ConnectionHandle>,
    deadlines: BTreeSet<(Instant, ConnectionHandle)>,
    started_at: Instant,
    /// Unsent packets that belong to no connection.
    responses: Vec<(Transmit, Vec<u8>)>,
    buffers: OutputBuffers,
    mtu_warnings: WarningLimit,
    pub wakeups: Arc<Wakeups>,
}

impl Engine {
    pub fn new(settings: Settings, is_listening: bool, now: Instant) -> Self {
        Self {
            endpoint: settings.build_endpoint(is_listening),
            settings,
            entries: FxHashMap::default(),
            pacer: NodePacer::new(now),
            loss_estimator: LossEstimator::new(now),
            groups: Vec::new(),
            last_group_index: 0,
            active: Vec::new(),
            deadlines: BTreeSet::new(),
            started_at: now,
            responses: Vec::new(),
            buffers: OutputBuffers::default(),
            mtu_warnings: WarningLimit::default(),
            wakeups: Arc::default(),
        }
    }

    pub fn dial_address(
        &mut self,
        address: SocketAddr,
        DialConfig { tls, server_name }: DialConfig,
        route_mtu: u32,
        now: Instant,
    ) -> io::Result<NewConnection> {
        let window = SharedWindow::default();
        let datagram_bytes = choose_datagram_bytes(address, route_mtu);
        let config = self.settings.build_client_config(tls, datagram_bytes, &window)?;
        match self.endpoint.connect(now, config, address, &server_name) {
            Ok(connection) => Ok(self.insert_connection(connection, window)),
            Err(error) => Err(io::Error::new(io::ErrorKind::AddrNotAvailable, error)),
        }
    }

    pub fn accept_incoming(
        &mut self,
        incoming: Incoming,
        route_mtu: u32,
        now: Instant,
    ) -> io::Result<NewConnection> {
        let (window, mut packet) = (SharedWindow::default(), Vec::new());
        let datagram_bytes = choose_datagram_bytes(incoming.remote_address(), route_mtu);
        let config = self.settings.build_server_config(datagram_bytes, &window);
        match self.endpoint.accept(incoming, now, &mut packet, Some(config)) {
            Ok(connection) => Ok(self.insert_connection(connection, window)),
            Err(error) => {
                self.responses.extend(error.response.map(|transmit| (transmit, packet)));
                Err(convert_error(error.cause))
            }
        }
    }

    /// Asks the dialer to prove its address.
    pub fn retry_incoming(&mut self, incoming: Incoming) {
        let mut packet = Vec::new();
        match self.endpoint.retry(incoming, &mut packet) {
            Ok(transmit) => self.responses.push((transmit, packet)),
            Err(error) => self.ignore_incoming(error.into_incoming()),
        }
    }

    pub fn ignore_incoming(&mut self, incoming: Incoming) {
        self.endpoint.ignore(incoming);
    }

    pub fn send_signal(&mut self, handle: ConnectionHandle) {
        if let Some(entry) = self.activate_entry(handle) {
            entry.link.send_signal();
        }
    }

    /// Pings the peer if the connection is suspended.
    pub fn attempt_resumption(&mut self, handle: ConnectionHandle, now: Instant) {
        if let Some(entry) = self.activate_entry(handle) {
            entry.link.attempt_resumption(now);
        }
    }

    /// Makes the connection carry the messages of `peer`.
    pub fn attach_peer(
        &mut self,
        mesh: &Mesh,
        handle: ConnectionHandle,
        peer: PeerId,
        now: Instant,
    ) {
        let group_count = self.groups.len().max(2 * (mesh.peers[peer].region.index + 1));
        self.groups.resize_with(group_count, || Group::new(now));
        let keepalive_interval = self.settings.keepalive_interval;
        if let Some(entry) = self.activate_entry(handle) {
            entry.link.attach_peer(mesh, peer, keepalive_interval, now);
        }
    }

    /// Closes the connection. The next poll removes it, and later packets get a stateless reset.
    pub fn release_connection(&mut self, handle: ConnectionHandle, now: Instant) {
        if let Some(entry) = self.activate_entry(handle) {
            entry.link.close(now);
            (entry.is_released, entry.defers_retransmission) = (true, false);
        }
    }

    /// Notifies all peers, which no kernel does for a UDP socket.
    pub fn close_connections(&mut self, sink: &mut dyn PacketSink, now: Instant) {
        for entry in self.entries.values_mut() {
            entry.link.close(now);
            let mut output = Output::new(sink, &mut self.buffers, now);
            output.collect_packets(&mut entry.link.connection);
            output.finish();
        }
    }

    /// Returns the request for a new connection, if `datagram` is one.
    pub fn handle_datagram(
        &mut self,
        mesh: &Mesh,
        source: &RecvMeta,
        datagram: BytesMut,
        now: Instant,
    ) -> Option<Incoming> {
        let ecn = source.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8));
        let (byte_count, mut packet) = (datagram.len(), Vec::new());
        match self.endpoint.handle(now, source.addr, source.dst_ip, ecn, datagram, &mut packet)? {
            DatagramEvent::NewConnection(incoming) => return Some(incoming),
            DatagramEvent::Response(transmit) => self.responses.push((transmit, packet)),
            DatagramEvent::ConnectionEvent(handle, event) => {
                if self.entries.get_mut(&handle)?.link.admit_datagram(mesh, event, byte_count, now)
                {
                    self.activate_entry(handle);
                } else {
                    mesh.metrics.limited_inputs.inc();
                }
            }
        }
        None
    }

    /// Handles expired timers, delivers received messages, and sends what is due.
    pub fn poll_connections(&mut self, mesh: &Mesh, sink: &mut dyn PacketSink, now: Instant) {
        for (transmit, packet) in self.responses.drain(..) {
            let _ = sink.send_packets(transmit, &packet);
        }
        for handle in self.wakeups.take_handles() {
            self.activate_entry(handle);
        }
        while let Some(&(_, handle)) = self.deadlines.first().filter(|first| first.0 <= now) {
            self.deadlines.pop_first();
            let entry = self.activate_entry(handle).expect("a removed entry has no deadline");
            (entry.deadline, entry.defers_retransmission) = (None, false);
            entry.link.connection.handle_timeout(now);
        }
        for index in 0..self.active.len() {
            let handle = self.active[index];
            let entry = self.entries.get_mut(&handle).expect("the entry is active");
            let feedback = entry.link.process_input(mesh, now);
            if feedback.lost_packets > 0 {
                mesh.metrics
                    .quic_host_overflows
                    .inc_by(self.pacer.check_host_drops(sink, now).into());
                if entry.record_positions.is_latest_within_window {
                    self.pacer.reduce_window(feedback.lost_bytes, now);
                }
            }
            self.apply_feedback(mesh, handle, feedback, now);
            for priority in Priority::ALL {
                self.enqueue_writer(mesh, handle, priority, now);
            }
        }
        for priority in Priority::ALL {
            while self.write_records(mesh, priority, sink, now) {}
        }
        for handle in std::mem::take(&mut self.active) {
            self.finish_activity(mesh, handle, sink, now);
        }
    }

    /// Returns when [`Self::poll_connections`] has work without further input.
    pub fn get_next_deadline(&self, sink: &dyn PacketSink, now: Instant) -> Option<Instant> {
        let burst_times = self.groups.iter().filter(|_| !sink.is_blocked()).filter_map(|group| {
            let priority = group.find_waiting_priority()?;
            let buckets =
                self.pacer.get_limiting_bucket(now).into_iter().chain([&group.pacer.bucket]);
            buckets.map(|bucket| bucket.get_wakeup_time(priority)).max()
        });
        burst_times.chain(self.deadlines.first().map(|first| first.0)).min()
    }

    fn insert_connection(
        &mut self,
        (handle, connection): (ConnectionHandle, Connection),
        window: SharedWindow,
    ) -> NewConnection {
        let (sender, events) = mpsc::unbounded_channel();
        let link = Link::new(connection, window, self.wakeups.create_waker(handle), sender);
        let is_waiting = [false; PRIORITY_COUNT];
        let entry = Entry {
            link,
            deadline: None,
            is_active: true,
            is_waiting,
            is_released: false,
            congested_until: self.started_at,
            record_positions: RecordPositions::default(),
            defers_retransmission: false,
        };
        self.entries.insert(handle, Box::new(entry));
        self.active.push(handle);
        (handle, events)
    }

    fn get_entry(&mut self, handle: ConnectionHandle) -> &mut Entry {
        self.entries.get_mut(&handle).expect("a removed entry is in no queue")
    }

    fn activate_entry(&mut self, handle: ConnectionHandle) -> Option<&mut Entry> {
        let entry = self.entries.get_mut(&handle)?;
        if !std::mem::replace(&mut entry.is_active, true) {
            self.active.push(handle);
        }
        Some(entry)
    }

    /// An overflow lowers the rate of the region's congested peers. Other losses raise the region's
    /// number of repair packets.
    fn apply_feedback(
        &mut self,
        mesh: &Mesh,
        handle: ConnectionHandle,
        feedback: Feedback,
        now: Instant,
    ) {
        mesh.metrics.quic_lost_packets.inc_by(feedback.lost_packets);
        let entry = self.entries.get_mut(&handle).expect("the entry is active");
        if let Some(sent_at) = feedback.delivered_sent_at {
            self.pacer.confirm_records(&mut entry.record_positions, sent_at, now);
        }
        let Some(destination) = entry.get_destination(mesh) else { return };
        if self.pacer.accounts_for_losses(now) && !feedback.is_marked {
            return;
        }
        let Some(sent_at) = feedback.congested_at.filter(|_| feedback.indicates_overflow()) else {
            return self.loss_estimator.record_feedback(mesh, destination.peer, &feedback, now);
        };
        let congested_until =
            std::mem::replace(&mut entry.congested_until, now + CONGESTION_MEMORY);
        let group_index = entry.get_group_index(mesh, now).expect("the entry has a peer");
        if !std::mem::replace(&mut entry.defers_retransmission, true) {
            self.groups[group_index].retransmitting.push_back(handle);
        }
        // The first overflow says nothing about the rate of a group that the peer was not in.
        if congested_until <= now {
            return;
        }
        let get_region = |destination: &Destination| mesh.peers[destination.peer].region.index;
        let destinations = self.entries.values().filter_map(|entry| entry.get_destination(mesh));
        let region = destinations.filter(|other| get_region(other) == get_region(&destination));
        if self.groups[group_index].pacer.handle_overflow(destination, region, sent_at, now) {
            mesh.metrics.quic_slowdowns.inc();
        }
    }

    fn enqueue_writer(
        &mut self,
        mesh: &Mesh,
        handle: ConnectionHandle,
        priority: Priority,
        now: Instant,
    ) {
        let entry = self.entries.get_mut(&handle).expect("the entry is active");
        if !entry.is_waiting[priority as usize]
            && entry.link.can_write(mesh, priority)
            && let Some((peer, index)) = entry.link.get_peer().zip(entry.get_group_index(mesh, now))
        {
            entry.is_waiting[priority as usize] = true;
            let waiting = &mut self.groups[index].waiting;
            if matches!(priority, Priority::Transactions | Priority::Sync)
                && self
                    .pacer
                    .admit_overtaking(mesh.peers[peer].outbound.lock().count_bytes(priority))
            {
                waiting[Priority::Witness as usize].push_front((handle, priority));
            } else {
                waiting[priority as usize].push_back((handle, priority));
            }
        }
    }

    /// Gives each group at most one turn at `priority`. Returns whether any took it.
    fn write_records(
        &mut self,
        mesh: &Mesh,
        priority: Priority,
        sink: &mut dyn PacketSink,
        now: Instant,
    ) -> bool {
        let mut has_written = false;
        let (first_index, group_count) = (self.last_group_index + 1, self.groups.len());
        for index in (0..group_count).map(|offset| (first_index + offset) % group_count) {
            let Group { pacer, waiting, retransmitting } = &mut self.groups[index];
            if (waiting[priority as usize].is_empty() && retransmitting.is_empty())
                || sink.is_blocked()
                || self
                    .pacer
                    .get_limiting_bucket(now)
                    .is_some_and(|bucket| !bucket.has_capacity(priority, now))
                || !pacer.bucket.has_capacity(priority, now)
            {
                continue;
            }
            if priority == RETRANSMISSION_PRIORITY
                && let Some(handle) = retransmitting.pop_front()
            {
                self.activate_entry(handle);
                self.send_pending_packets(mesh, handle, sink, now);
            } else if let Some((handle, priority)) = waiting[priority as usize].pop_front() {
                let threshold_bytes = pacer.compute_record_bytes(now);
                let loss_rate = self.loss_estimator.get_rate(index / 2, now);
                let policy = RecordPolicy { threshold_bytes, loss_rate };
                self.activate_entry(handle);
                let is_within_window = self.pacer.get_limiting_bucket(now).is_none();
                let entry = self.get_entry(handle);
                entry.is_waiting[priority as usize] = false;
                entry.record_positions.is_latest_within_window = is_within_window;
                self.send_packets(mesh, handle, sink, now, |link, output| {
                    link.write_record(mesh, priority, policy, output);
                });
                let entry = self.entries.get_mut(&handle).expect("the entry is active");
                self.pacer.track_record(&mut entry.record_positions, now);
                self.enqueue_writer(mesh, handle, priority, now);
            } else {
                continue;
            }
            (has_written, self.last_group_index) = (true, index);
        }
        has_written
    }

    /// Sends the connection's acknowledgements and retransmissions.
    fn send_pending_packets(
        &mut self,
        mesh: &Mesh,
        handle: ConnectionHandle,
        sink: &mut dyn PacketSink,
        now: Instant,
    ) {
        self.send_packets(mesh, handle, sink, now, |link, output| {
            output.collect_packets(&mut link.connection);
        });
    }

    /// Sends the packets that `write` produces, and charges them to the peer's group.
    fn send_packets(
        &mut self,
        mesh: &Mesh,
        handle: ConnectionHandle,
        sink: &mut dyn PacketSink,
        now: Instant,
        write: impl FnOnce(&mut Link, &mut Output),
    ) {
        let entry = self.entries.get_mut(&handle).expect("the entry is active");
        entry.defers_retransmission = false;
        let (group_index, link) = (entry.get_group_index(mesh, now), &mut entry.link);
        let mut output = Output::new(sink, &mut self.buffers, now);
        write(link, &mut output);
        let traffic = output.finish();
        mesh.metrics.quic_sent_packets.inc_by(traffic.packet_count);
        if traffic.packet_count > 0 {
            link.record_transmission();
        }
        link.uncharged_bytes += traffic.byte_count;
        if let Some((peer, index)) = link.get_peer().zip(group_index)
            && link.uncharged_bytes > 0
        {
            let byte_count = std::mem::take(&mut link.uncharged_bytes);
            self.pacer.charge_bytes(&mut self.groups[index].pacer, byte_count, now);
            if mesh.peers[peer].region.is_remote {
                mesh.metrics.cross_region_bytes.inc_by(byte_count);
            }
        }
        // A larger datagram is a probe of the search for the MTU, which may fail.
        let mtu = usize::from(link.connection.current_mtu());
        if let Some(refused_bytes) = traffic.refused_bytes.filter(|&bytes| bytes <= mtu) {
            self.handle_lowered_mtu(handle, refused_bytes, now);
        }
    }

    /// Resets the MTU of all connections that could send `refused_bytes`, since they probably share
    /// the interface. Each would otherwise lose its next large message. Idle ones send nothing now.
    fn handle_lowered_mtu(&mut self, handle: ConnectionHandle, refused_bytes: usize, now: Instant) {
        if self.mtu_warnings.admit_warning() {
            tracing::warn!(refused_bytes, "an interface's MTU has fallen: sending smaller packets");
        }
        for Entry { link, .. } in self.entries.values_mut().map(Box::as_mut) {
            if usize::from(link.connection.current_mtu()) >= refused_bytes {
                link.reset_mtu(now);
            }
        }
        self.get_entry(handle).link.handle_refused_write(refused_bytes);
    }

    /// Sends the pending packets unless they are deferred, and then sets the timer or removes the entry.
    fn finish_activity(
        &mut self,
        mesh: &Mesh,
        handle: ConnectionHandle,
        sink: &mut dyn PacketSink,
        now: Instant,
    ) {
        while let Some(event) = self.get_entry(handle).link.connection.poll_endpoint_events() {
            // The endpoint would reuse the handle of a drained connection before its release.
            if !event.is_drained()
                && let Some(reply) = self.endpoint.handle_event(handle, event)
            {
                self.get_entry(handle).link.connection.handle_event(reply);
            }
        }
        let entry = self.get_entry(handle);
        if !entry.defers_retransmission || entry.link.has_unanswered_frames() {
            self.send_pending_packets(mesh, handle, sink, now);
        }
        let started_at = self.started_at;
        let entry = self.get_entry(handle);
        let is_released = entry.is_released;
        // A deferring connection needs its acknowledgement timer, which ends the deferral.
        let is_due = !entry.defers_retransmission && entry.link.request_early_acknowledgement(now);
        let deadline = entry.link.get_next_deadline().filter(|_| !is_released && !is_due);
        let deadline = deadline.map(|deadline| round_deadline(deadline, started_at, now));
        entry.is_active = false;
        let old_deadline = std::mem::replace(&mut entry.deadline, deadline);
        if old_deadline != deadline {
            if let Some(old_deadline) = old_deadline {
                self.deadlines.remove(&(old_deadline, handle));
            }
            self.deadlines.extend(deadline.map(|deadline| (deadline, handle)));
        }
        if is_released {
            self.entries.remove(&handle);
            self.endpoint.handle_event(handle, EndpointEvent::drained());
            for Group { waiting, retransmitting, .. } in &mut self.groups {
                waiting
                    .iter_mut()
                    .for_each(|streams| streams.retain(|&(other, _)| other != handle));
                retransmitting.retain(|&other| other != handle);
            }
        }
    }
}

/// Rounds up to a multiple of a resolution from `origin`, so that many timers share one wake-up.
fn round_deadline(deadline: Instant, origin: Instant, now: Instant) -> Instant {
    let is_distant = deadline > now + 8 * DISTANT_TIMER_RESOLUTION;
    let resolution = if is_distant { DISTANT_TIMER_RESOLUTION } else { TIMER_RESOLUTION };
    let nanos = (deadline - origin).as_nanos().next_multiple_of(resolution.as_nanos());
    origin + Duration::from_nanos_u128(nanos)
}
