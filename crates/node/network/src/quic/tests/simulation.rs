//! Engines that exchange packets in memory, over links with delay, loss and a shared queue.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use basalt_types::PeerId;
use bytes::{Buf, Bytes, BytesMut};
use quinn_proto::Transmit;
use quinn_udp::RecvMeta;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    Priority, Transport,
    frame::{FrameKind, Header},
    metrics::NetworkMetrics,
    network::Mesh,
    quic::{
        engine::{Engine, NewConnection},
        link::LinkEvent,
        output::{OversizedDatagram, PacketSink},
        settings::{IPV4_AND_UDP_HEADER_BYTES, Settings},
    },
    tests::{build_config, derive_public_key},
};

pub const PART_BYTES: usize = 58_000;
const STEP: Duration = Duration::from_millis(1);
const MESSAGE_LIFETIME: Duration = Duration::from_secs(30);

struct Sink {
    /// The datagrams that a node has sent in one step, with the indexes of their recipients.
    datagrams: Vec<(usize, BytesMut)>,
    host_drop_count: u64,
    interface_mtu: usize,
}

impl PacketSink for Sink {
    fn send_packets(
        &mut self,
        transmit: Transmit,
        contents: &[u8],
    ) -> Result<(), OversizedDatagram> {
        let datagram_bytes = transmit.segment_size.unwrap_or(transmit.size);
        if datagram_bytes + IPV4_AND_UDP_HEADER_BYTES as usize > self.interface_mtu {
            return Err(OversizedDatagram { datagram_bytes });
        }
        let datagrams = contents.chunks(datagram_bytes);
        let recipient = usize::from(transmit.destination.port() - 1);
        self.datagrams.extend(datagrams.map(|datagram| (recipient, datagram.into())));
        Ok(())
    }

    fn get_max_segment_count(&self) -> usize {
        64
    }

    fn is_blocked(&self) -> bool {
        false
    }

    fn count_host_drops(&self) -> u64 {
        self.host_drop_count
    }
}

pub fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 1, index as u8], index as u16 + 1).into()
}

pub struct Node {
    mesh: Arc<Mesh>,
    pub engine: Engine,
    connections: Vec<NewConnection>,
    /// The probability that a packet from or to this node is lost.
    pub loss_rate: f64,
    /// The size of each sent IP packet.
    pub packet_sizes: Vec<usize>,
    /// The time from sending to delivery of each received message.
    pub latencies_ms: Vec<u64>,
    /// The number of suspended connections.
    pub suspended_count: usize,
    /// Whether the packets from this node are lost.
    pub is_muted: bool,
}

/// A link that all senders share. It drops packets that would wait longer than `queue_time`.
pub struct Bottleneck {
    pub bytes_per_second: f64,
    pub queue_time: Duration,
    /// Whether the link is the interface of the senders' host, so that they can count its drops.
    pub is_on_host: bool,
}

pub struct Simulation {
    /// The senders, followed by the receivers.
    pub nodes: Vec<Node>,
    pub now: Instant,
    pub path_mtu: usize,
    /// Every node's interface refuses larger packets.
    pub interface_mtu: usize,
    pub bottleneck: Option<Bottleneck>,
    pub overflow_count: usize,
    host_drop_count: u64,
    sender_count: usize,
    started_at: Instant,
    delay: Duration,
    bottleneck_idle_at: Instant,
    bottleneck_stalled_until: Instant,
    /// The sender, recipient and content of the packets in transit, by arrival time.
    packets: BTreeMap<Instant, Vec<(usize, usize, BytesMut)>>,
    random: StdRng,
}

impl Simulation {
    /// The receivers are in another region if `round_trip_ms` is at least 50.
    pub fn new(sender_count: usize, receiver_count: usize, round_trip_ms: u64) -> Self {
        let (now, node_count) = (Instant::now(), sender_count + receiver_count);
        let addresses = Vec::from_iter((0..node_count).map(get_address));
        let mut config = build_config(&addresses, 0, Transport::Tcp);
        for receiver in config.validators[sender_count..].iter_mut().filter(|_| round_trip_ms >= 50)
        {
            receiver.region = "remote".into();
        }
        let create_node = |index| {
            (config.local_id, config.secret_seed) = (Some(PeerId(index as u16)), [index as u8; 32]);
            let (mesh, _) = Mesh::new(&config).unwrap();
            let mut settings = Settings::new(&mesh.authenticator).unwrap();
            settings.random_seed = Some([index as u8; 32]);
            let engine = Engine::new(settings, true, now);
            let (connections, packet_sizes, latencies_ms, suspended_count, is_muted) =
                Default::default();
            Node {
                mesh,
                engine,
                connections,
                loss_rate: 0.0,
                packet_sizes,
                latencies_ms,
                suspended_count,
                is_muted,
            }
        };
        Self {
            nodes: (0..node_count).map(create_node).collect(),
            now,
            path_mtu: 1500,
            interface_mtu: 1500,
            bottleneck: None,
            overflow_count: 0,
            host_drop_count: 0,
            sender_count,
            started_at: now,
            delay: Duration::from_millis(round_trip_ms) / 2,
            bottleneck_idle_at: now,
            bottleneck_stalled_until: now,
            packets: BTreeMap::new(),
            random: StdRng::seed_from_u64(1),
        }
    }

    /// Connects each sender to each receiver.
    pub fn connect_nodes(mut self) -> Self {
        for sender in 0..self.sender_count {
            for receiver in self.sender_count..self.nodes.len() {
                let node = &mut self.nodes[sender];
                let config = node
                    .mesh
                    .authenticator
                    .build_dial_config(&derive_public_key(receiver as u8), 0);
                let connection =
                    node.engine.dial_address(get_address(receiver), config, 1500, self.now);
                node.connections.push(connection.unwrap());
            }
        }
        self.advance_time(2000);
        self
    }

    /// Makes the bottleneck forward nothing for `duration`, like a tunnel that waits for a core.
    pub fn stall_bottleneck(&mut self, duration: Duration) {
        self.bottleneck_idle_at = self.bottleneck_idle_at.max(self.now) + duration;
        self.bottleneck_stalled_until = self.now + duration;
    }

    /// Tells the node that its peers answer probes.
    pub fn attempt_resumptions(&mut self, index: usize) {
        let Node { engine, connections, .. } = &mut self.nodes[index];
        connections.iter().for_each(|(handle, _)| engine.attempt_resumption(*handle, self.now));
    }

    pub fn get_metrics(&self, index: usize) -> &NetworkMetrics {
        &self.nodes[index].mesh.metrics
    }

    pub fn clear_measurements(&mut self) {
        self.overflow_count = 0;
        for node in &mut self.nodes {
            (node.packet_sizes, node.latencies_ms) = Default::default();
        }
    }

    pub fn send_message(&self, from: usize, to: usize, priority: Priority, byte_count: usize) {
        let mut payload = self.get_elapsed_ms().to_le_bytes().to_vec();
        payload.resize(byte_count, payload[0]);
        let header = Header::new(priority, FrameKind::Message, 0, &payload);
        // The queue also compares the expiry with the real clock, which a slow test may exceed.
        let expires_at = self.now.max(Instant::now()) + MESSAGE_LIFETIME;
        let (mesh, payload) = (&self.nodes[from].mesh, Bytes::from(payload));
        mesh.enqueue_frame(&[PeerId(to as u16)], header, payload, expires_at);
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            (0..self.nodes.len()).for_each(|index| self.poll_node(index));
            self.now += STEP;
            while let Some(entry) = self.packets.first_entry().filter(|e| *e.key() <= self.now) {
                for (from, to, datagram) in entry.remove() {
                    let source = RecvMeta { addr: get_address(from), ..RecvMeta::default() };
                    let Node { mesh, engine, connections, .. } = &mut self.nodes[to];
                    if let Some(request) = engine.handle_datagram(mesh, &source, datagram, self.now)
                    {
                        connections.push(engine.accept_incoming(request, 1500, self.now).unwrap());
                    }
                }
            }
        }
    }

    /// Precedes each datagram in transit by `copy_count` copies with a wrong authentication tag.
    pub fn forge_datagrams(&mut self, copy_count: usize) {
        for packets in self.packets.values_mut() {
            let mut forged = packets.clone();
            forged.iter_mut().for_each(|(_, _, datagram)| *datagram.last_mut().unwrap() ^= 1);
            let copies = std::iter::repeat_n(forged, copy_count).flatten();
            packets.splice(..0, copies);
        }
    }

    fn get_elapsed_ms(&self) -> u64 {
        (self.now - self.started_at).as_millis() as u64
    }

    fn poll_node(&mut self, index: usize) {
        let elapsed_ms = self.get_elapsed_ms();
        let mut sink = Sink {
            datagrams: Vec::new(),
            host_drop_count: self.host_drop_count,
            interface_mtu: self.interface_mtu,
        };
        let Node { mesh, engine, connections, latencies_ms, suspended_count, .. } =
            &mut self.nodes[index];
        for (handle, events) in connections {
            match events.try_recv() {
                Ok(LinkEvent::Authenticated { peer, .. }) => {
                    engine.attach_peer(mesh, *handle, peer, self.now)
                }
                Ok(LinkEvent::Failed(error)) => {
                    panic!("a connection of node {index} failed: {error}")
                }
                Ok(LinkEvent::Suspended) => *suspended_count += 1,
                Ok(LinkEvent::Resumed) => *suspended_count -= 1,
                Ok(LinkEvent::Signalled) | Err(_) => {}
            }
        }
        engine.poll_connections(mesh, &mut sink, self.now);
        while let Some(mut message) = mesh.inbound.lock().pop() {
            let sent_ms = message.payload.get_u64_le();
            let expected = vec![sent_ms as u8; message.payload.len()];
            assert!(message.payload == expected, "the message of {sent_ms} ms is corrupt");
            latencies_ms.push(elapsed_ms - sent_ms);
        }
        for (to, datagram) in sink.datagrams {
            self.route_packet(index, to, datagram);
        }
    }

    fn route_packet(&mut self, from: usize, to: usize, datagram: BytesMut) {
        let packet_bytes = datagram.len() + IPV4_AND_UDP_HEADER_BYTES as usize;
        self.nodes[from].packet_sizes.push(packet_bytes);
        let mut departs_at = self.now;
        if let Some(link) = self.bottleneck.as_ref().filter(|_| from < self.sender_count) {
            if self.bottleneck_idle_at
                > self.now.max(self.bottleneck_stalled_until) + link.queue_time
            {
                self.overflow_count += 1;
                self.host_drop_count += u64::from(link.is_on_host);
                return;
            }
            let duration = Duration::from_secs_f64(packet_bytes as f64 / link.bytes_per_second);
            departs_at = self.bottleneck_idle_at.max(self.now) + duration;
            self.bottleneck_idle_at = departs_at;
        }
        let loss_rate = self.nodes[from].loss_rate.max(self.nodes[to].loss_rate);
        if packet_bytes <= self.path_mtu
            && !self.nodes[from].is_muted
            && !self.random.random_bool(loss_rate)
        {
            self.packets.entry(departs_at + self.delay).or_default().push((from, to, datagram));
        }
    }
}
