//! All QUIC connections of a node, as a state machine without a socket or a clock.

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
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
    output::{Output, OutputBuffers, PacketSink},
    pacer::{NodePacer, RegionPacer},
    repair::LossRate,
    settings::Settings,
    wakeups::Wakeups,
    writer::RecordPolicy,
};
use crate::{
    config::{PRIORITY_COUNT, Priority},
    network::Mesh,
};

/// A connection's handle, which is valid until [`Engine::release_connection`], and its events.
pub(super) type NewConnection = (ConnectionHandle, mpsc::UnboundedReceiver<LinkEvent>);

/// A link and its membership in the engine's queues.
struct Entry {
    link: Link,
    deadline: Option<Instant>,
    is_active: bool,
    is_waiting: [bool; PRIORITY_COUNT],
    is_released: bool,
}

/// The state that the connections to one region share.
struct Region {
    pacer: RegionPacer,
    loss_rate: LossRate,
    /// For each priority, the connections that wait for the pacer. Each sends one record in turn.
    waiting: [VecDeque<ConnectionHandle>; PRIORITY_COUNT],
}

pub(super) struct Engine {
    endpoint: Endpoint,
    settings: Settings,
    entries: FxHashMap<ConnectionHandle, Box<Entry>>,
    pacer: NodePacer,
    regions: Vec<Region>,
    /// The regions take turns, starting after this one.
    last_region_index: usize,
    /// The connections that may have input to process or packets to send.
    active: Vec<ConnectionHandle>,
    deadlines: BTreeSet<(Instant, ConnectionHandle)>,
    started_at: Instant,
    /// Unsent packets that belong to no connection.
    responses: Vec<(Transmit, Vec<u8>)>,
    buffers: OutputBuffers,
    pub wakeups: Arc<Wakeups>,
}

impl Engine {
    pub fn new(settings: Settings, is_listening: bool, now: Instant) -> Self {
        Self {
            endpoint: settings.build_endpoint(is_listening),
            settings,
            entries: FxHashMap::default(),
            pacer: NodePacer::new(now),
            regions: Vec::new(),
            last_region_index: 0,
            active: Vec::new(),
            deadlines: BTreeSet::new(),
            started_at: now,
            responses: Vec::new(),
            buffers: OutputBuffers::default(),
            wakeups: Arc::default(),
        }
    }

    pub fn dial_address(
        &mut self,
        address: SocketAddr,
        route_mtu: u32,
        now: Instant,
    ) -> io::Result<NewConnection> {
        let window = SharedWindow::default();
        let config = self.settings.build_client_config(route_mtu, &window);
        // The key identifies the server. An IP address as the name suppresses SNI.
        match self.endpoint.connect(now, config, address, "0.0.0.0") {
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
        let config = self.settings.build_server_config(route_mtu, &window);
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

    /// Makes the connection carry the messages of `peer`.
    pub fn attach_peer(
        &mut self,
        mesh: &Mesh,
        handle: ConnectionHandle,
        peer: PeerId,
        now: Instant,
    ) {
        let region_count = self.regions.len().max(mesh.peers[peer].region.index + 1);
        self.regions.resize_with(region_count, || Region {
            pacer: RegionPacer::new(now),
            loss_rate: LossRate::default(),
            waiting: Default::default(),
        });
        let keepalive_interval = self.settings.keepalive_interval;
        if let Some(entry) = self.activate_entry(handle) {
            entry.link.attach_peer(mesh, peer, keepalive_interval, now);
        }
    }

    /// Closes the connection. The next poll removes it, and later packets get a stateless reset.
    pub fn release_connection(&mut self, handle: ConnectionHandle, now: Instant) {
        if let Some(entry) = self.activate_entry(handle) {
            entry.link.close(now);
            entry.is_released = true;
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
        source: &RecvMeta,
        datagram: BytesMut,
        now: Instant,
    ) -> Option<Incoming> {
        let ecn = source.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8));
        let mut packet = Vec::new();
        match self.endpoint.handle(now, source.addr, source.dst_ip, ecn, datagram, &mut packet)? {
            DatagramEvent::NewConnection(incoming) => return Some(incoming),
            DatagramEvent::Response(transmit) => self.responses.push((transmit, packet)),
            DatagramEvent::ConnectionEvent(handle, event) => {
                let link = &mut self.activate_entry(handle)?.link;
                // A stateless reset would replace the reason for which the peer has closed.
                if !link.connection.is_closed() {
                    link.connection.handle_event(event);
                }
                link.owes_acknowledgement = true;
            }
        }
        None
    }

    /// Handles expired timers, delivers received messages, and sends what is due.
    pub fn poll_connections(&mut self, mesh: &Mesh, sink: &mut dyn PacketSink, now: Instant) {
        for (transmit, packet) in self.responses.drain(..) {
            sink.send_packets(transmit, &packet);
        }
        for handle in self.wakeups.take_handles() {
            self.activate_entry(handle);
        }
        while let Some(&(_, handle)) = self.deadlines.first().filter(|first| first.0 <= now) {
            self.deadlines.pop_first();
            let entry = self.activate_entry(handle).expect("a removed entry has no deadline");
            entry.deadline = None;
            entry.link.connection.handle_timeout(now);
        }
        for index in 0..self.active.len() {
            let handle = self.active[index];
            let feedback = self.get_entry(handle).link.process_input(mesh, now);
            self.apply_feedback(mesh, handle, feedback, now);
            Priority::ALL.into_iter().for_each(|level| self.enqueue_writer(mesh, handle, level));
        }
        for priority in Priority::ALL {
            while self.write_records(mesh, priority, sink, now) {}
        }
        for handle in std::mem::take(&mut self.active) {
            self.finish_activity(mesh, handle, sink, now);
        }
    }

    /// Returns when [`Self::poll_connections`] has work without further input.
    pub fn get_next_deadline(&self, sink: &dyn PacketSink) -> Option<Instant> {
        let burst_times = self.regions.iter().filter(|_| !sink.is_blocked()).filter_map(|region| {
            let index = region.waiting.iter().position(|handles| !handles.is_empty())?;
            let buckets = [&self.pacer.bucket, &region.pacer.bucket];
            buckets.iter().map(|bucket| bucket.get_wakeup_time(Priority::ALL[index])).max()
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
        let entry = Entry { link, deadline: None, is_active: true, is_waiting, is_released: false };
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

    /// An overflow lowers the region's rate. Other losses raise its number of repair packets.
    fn apply_feedback(
        &mut self,
        mesh: &Mesh,
        handle: ConnectionHandle,
        feedback: Feedback,
        now: Instant,
    ) {
        mesh.metrics.quic_lost_packets.inc_by(feedback.lost_packets);
        let locate_peer = |entry: &Entry| {
            let peer = entry.link.get_peer()?;
            Some((mesh.peers[peer].region.index, peer, entry.link.connection.remote_address().ip()))
        };
        let Some((region_index, peer, host)) = locate_peer(&self.entries[&handle]) else { return };
        let count_hosts = || {
            let locations = self.entries.values().filter_map(|entry| locate_peer(entry));
            let hosts = locations.filter(|other| other.0 == region_index).map(|other| other.2);
            hosts.collect::<HashSet<_>>().len()
        };
        let region = &mut self.regions[region_index];
        let Some(sent_at) = feedback.congested_at.filter(|_| feedback.indicates_overflow()) else {
            return region.loss_rate.record_feedback(&feedback);
        };
        if region.pacer.handle_overflow((peer, host), count_hosts, sent_at, now) {
            mesh.metrics.quic_slowdowns.inc();
        }
    }

    fn enqueue_writer(&mut self, mesh: &Mesh, handle: ConnectionHandle, priority: Priority) {
        let entry = self.get_entry(handle);
        if !entry.is_waiting[priority as usize]
            && entry.link.can_write(mesh, priority)
            && let Some(peer) = entry.link.get_peer()
        {
            entry.is_waiting[priority as usize] = true;
            let region = &mut self.regions[mesh.peers[peer].region.index];
            region.waiting[priority as usize].push_back(handle);
        }
    }

    /// Writes at most one record of `priority` to each region. Returns whether it wrote any.
    fn write_records(
        &mut self,
        mesh: &Mesh,
        priority: Priority,
        sink: &mut dyn PacketSink,
        now: Instant,
    ) -> bool {
        let mut has_written = false;
        let (first_index, region_count) = (self.last_region_index + 1, self.regions.len());
        for index in (0..region_count).map(|offset| (first_index + offset) % region_count) {
            let Region { pacer, waiting, loss_rate } = &mut self.regions[index];
            if !sink.is_blocked()
                && self.pacer.bucket.has_capacity(priority, now)
                && pacer.bucket.has_capacity(priority, now)
                && let Some(handle) = waiting[priority as usize].pop_front()
            {
                let threshold_bytes = pacer.compute_record_bytes(now);
                let policy = RecordPolicy { threshold_bytes, loss_rate: *loss_rate };
                self.activate_entry(handle);
                self.get_entry(handle).is_waiting[priority as usize] = false;
                self.send_packets(mesh, handle, sink, now, |link, output| {
                    link.write_record(mesh, priority, policy, output);
                });
                self.enqueue_writer(mesh, handle, priority);
                (has_written, self.last_region_index) = (true, index);
            }
        }
        has_written
    }

    /// Sends the packets that `write` produces, and charges them to the peer's region.
    fn send_packets(
        &mut self,
        mesh: &Mesh,
        handle: ConnectionHandle,
        sink: &mut dyn PacketSink,
        now: Instant,
        write: impl FnOnce(&mut Link, &mut Output),
    ) {
        let link = &mut self.entries.get_mut(&handle).expect("the entry is active").link;
        let mut output = Output::new(sink, &mut self.buffers, now);
        write(link, &mut output);
        let traffic = output.finish();
        mesh.metrics.quic_sent_packets.inc_by(traffic.packet_count);
        link.owes_acknowledgement &= traffic.packet_count == 0;
        link.uncharged_bytes += traffic.byte_count;
        if let Some(peer) = link.get_peer().filter(|_| link.uncharged_bytes > 0) {
            let byte_count = std::mem::take(&mut link.uncharged_bytes);
            let region = mesh.peers[peer].region;
            self.pacer.charge_bytes(&mut self.regions[region.index].pacer, byte_count, now);
            if region.is_remote {
                mesh.metrics.cross_region_bytes.inc_by(byte_count);
            }
        }
    }

    /// Sends acknowledgements and retransmissions, and then sets the timer or removes the entry.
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
        self.send_packets(mesh, handle, sink, now, |link, output| {
            output.collect_packets(&mut link.connection);
        });
        let started_at = self.started_at;
        let entry = self.get_entry(handle);
        let is_released = entry.is_released;
        let deadline = entry.link.get_next_deadline().filter(|_| !is_released).map(|deadline| {
            let nanos = (deadline - started_at).as_nanos();
            started_at
                + Duration::from_nanos_u128(nanos.next_multiple_of(TIMER_RESOLUTION.as_nanos()))
        });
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
            let queues = self.regions.iter_mut().flat_map(|region| &mut region.waiting);
            queues.for_each(|handles| handles.retain(|&other| other != handle));
        }
    }
}
