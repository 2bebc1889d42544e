//! The handle of the mesh and the state that its tasks share.

use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use basalt_types::{PeerId, SecretKey};
use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::{sync::Notify, task::JoinSet};

use crate::{
    config::{NetworkConfig, Priority, Transport},
    dial::DialLimits,
    frame::{FrameDecoder, FrameError, FrameKind, Header},
    inbound::{InboundMessage, InboundQueue},
    listener::run_listener,
    membership::Membership,
    metrics::NetworkMetrics,
    outbound::OutboundBudget,
    peer::{Peer, run_peer},
    peer_table::PeerTable,
    quic::{self, QuicEndpoint},
    reassembly_budget::ReassemblyBudget,
    request::{PendingRequests, RequestError, RequestInbox},
    restart_exchange::RestartExchange,
    socket,
    tls::{Authenticator, is_rejection},
    warnings::WarningLimit,
};

const MAX_PEER_COUNT: usize = PeerId::FIRST_OBSERVER.0 as usize;

/// A mesh that cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum NetworkError {
    #[error("cannot listen for peers on {address}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("peer_count {peer_count} exceeds the limit of {MAX_PEER_COUNT}")]
    TooManyPeers { peer_count: usize },
    #[error("cannot open the UDP socket for QUIC")]
    Quic(#[source] io::Error),
    #[error("cannot configure TLS")]
    Tls(#[from] rustls::Error),
}

/// The largest message that a peer before `LARGE_MESSAGE_WIRE_VERSION` accepts.
pub(crate) const OLD_MAX_MESSAGE_BYTES: u32 = 10 << 20;
const LARGE_MESSAGE_WIRE_VERSION: u16 = 7;

pub(crate) struct Mesh {
    /// The entry of the local node is unused.
    pub peers: PeerTable,
    pub membership: Mutex<Membership>,
    pub max_message_bytes: u32,
    pub authenticator: Authenticator,
    pub transport: Transport,
    pub sends_repair_packets: bool,
    pub quic_endpoint: Option<QuicEndpoint>,
    pub inbound: Mutex<InboundQueue>,
    pub reassembly_budget: Mutex<ReassemblyBudget>,
    pub pending_requests: PendingRequests,
    pub request_inbox: RequestInbox,
    pub restart_exchange: RestartExchange,
    pub metrics: NetworkMetrics,
    pub dial_limits: DialLimits,
    pub unreachable_warnings: WarningLimit,
    pub fallback_warnings: WarningLimit,
    pub local_id: Option<PeerId>,
    outbound_budget: OutboundBudget,
    message_arrived: Notify,
    handshake_warnings: WarningLimit,
    size_warnings: WarningLimit,
}

impl Mesh {
    /// Returns the mesh, and the driver of its QUIC endpoint if it has one. It starts no task.
    pub fn new(config: &NetworkConfig) -> Result<(Arc<Self>, Option<quic::Driver>), NetworkError> {
        let local_key = SecretKey::from_seed(&config.secret_seed).get_public_key();
        let authenticator = Authenticator::new(config, local_key)?;
        let (quic_endpoint, quic_driver) = (config.transport != Transport::Tcp)
            .then(|| QuicEndpoint::bind(config.listen_address, &authenticator))
            .transpose()
            .map_err(|source| match config.listen_address {
                Some(address) => NetworkError::Listen { address, source },
                None => NetworkError::Quic(source),
            })?
            .unzip();
        let membership = Membership::new(&config.validators);
        let mesh = Arc::new_cyclic(|mesh| Self {
            peers: PeerTable::new(),
            max_message_bytes: config.max_message_bytes,
            authenticator,
            transport: config.transport,
            sends_repair_packets: config.sends_repair_packets,
            quic_endpoint,
            inbound: Mutex::default(),
            reassembly_budget: Mutex::default(),
            pending_requests: PendingRequests::new(),
            request_inbox: RequestInbox::new(mesh.clone()),
            restart_exchange: RestartExchange::new(),
            metrics: NetworkMetrics::default(),
            dial_limits: DialLimits::new(membership.count_regions()),
            membership: membership.into(),
            unreachable_warnings: WarningLimit::default(),
            fallback_warnings: WarningLimit::default(),
            local_id: config.local_id,
            outbound_budget: OutboundBudget::default(),
            message_arrived: Notify::new(),
            handshake_warnings: WarningLimit::default(),
            size_warnings: WarningLimit::default(),
        });
        mesh.update_peers(&config.validators, &BTreeSet::new(), &config.observers)?;
        Ok((mesh, quic_driver))
    }

    pub fn enqueue_frame(
        &self,
        recipients: &[PeerId],
        header: Header,
        payload: Bytes,
        expires_at: Instant,
    ) {
        if header.message_bytes > self.max_message_bytes {
            if self.size_warnings.admit_warning() {
                let (message_bytes, max_message_bytes) =
                    (header.message_bytes, self.max_message_bytes);
                tracing::warn!(message_bytes, max_message_bytes, "dropped an oversized message");
            }
            return self.metrics.record_drop(header.priority, "oversized");
        }
        if let Some(local_id) = self.local_id.filter(|id| recipients.contains(id)) {
            self.dispatch_frame(local_id, header, payload.clone());
        }
        if self.outbound_budget.is_exhausted(header.priority) {
            self.discard_largest_backlogs(header.priority);
        }
        let Some(message) = self.outbound_budget.allocate_message(header, payload, expires_at)
        else {
            return self.metrics.record_drop(header.priority, "total_queue_full");
        };
        let now = Instant::now();
        for recipient in recipients.iter().filter(|&&id| Some(id) != self.local_id) {
            let Some(peer) = self.peers.get(*recipient) else {
                self.metrics.record_drop(header.priority, "unknown_peer");
                continue;
            };
            // Such a peer would close the connection.
            if header.message_bytes > OLD_MAX_MESSAGE_BYTES
                && *peer.wire_version.lock() < Some(LARGE_MESSAGE_WIRE_VERSION)
            {
                self.metrics.record_drop(header.priority, "oversized");
                continue;
            }
            let writer = peer.outbound.lock().push(message.clone(), now, &self.metrics);
            if let Some(writer) = writer {
                writer.wake();
            }
        }
    }

    /// Frees a part of the outbound budget at the expense of the peers that hold the most of it for
    /// their stake. Peers that stop reading can therefore cause no loss of messages to others.
    fn discard_largest_backlogs(&self, priority: Priority) {
        let compute_share = |peer: &Peer| {
            peer.outbound.lock().count_bytes(priority) as f64 / peer.get_weight() as f64
        };
        let mut shares = Vec::from_iter(self.peers.iter().map(|peer| (compute_share(peer), peer)));
        shares.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
        for (_, peer) in shares.iter().take_while(|_| !self.outbound_budget.has_slack(priority)) {
            if peer.outbound.lock().discard_backlog(priority, Instant::now(), &self.metrics) {
                peer.eviction.notify_waiters();
            }
        }
    }

    /// Dispatches every message that `input` completes.
    pub fn dispatch_frames(
        &self,
        from: PeerId,
        decoder: &mut FrameDecoder,
        mut input: &[u8],
    ) -> Result<(), FrameError> {
        while let Some((header, payload)) = decoder.decode_next(&mut input)? {
            self.peers[from].input_limit.lock().charge_units(1);
            self.dispatch_frame(from, header, payload);
        }
        Ok(())
    }

    /// Records the memory of the incomplete messages of `peer`, and enforces the total limit.
    /// `reported_bytes` holds the connection's previous `byte_count`.
    pub fn report_reassembly_usage(
        &self,
        peer: PeerId,
        reported_bytes: &mut usize,
        byte_count: usize,
    ) {
        if std::mem::replace(reported_bytes, byte_count) == byte_count {
            return;
        }
        let (mut budget, now) = (self.reassembly_budget.lock(), Instant::now());
        budget.set_usage(peer, byte_count, now);
        if let Some(peer) = budget.find_peer_to_evict(now) {
            self.peers[peer].eviction.notify_waiters();
        }
    }

    fn dispatch_frame(&self, from: PeerId, header: Header, payload: Bytes) {
        let Header { priority, request_id, .. } = header;
        self.metrics.received.record_message(priority, payload.len());
        let complete_request =
            |result| self.pending_requests.complete_request((from, request_id), result);
        match header.kind {
            FrameKind::Message => {
                self.inbound.lock().push(InboundMessage { from, priority, payload });
                self.message_arrived.notify_one();
            }
            FrameKind::Request => self.request_inbox.admit_request(from, header, payload),
            FrameKind::Response => complete_request(Ok(payload)),
            FrameKind::Refusal => complete_request(Err(RequestError::Refused { peer: from })),
        }
    }

    /// Counts a failed outbound handshake, and warns if it indicates a wrong configuration.
    pub fn report_handshake_failure(&self, peer: PeerId, address: &str, error: &io::Error) {
        self.metrics.handshake_failures.inc();
        if is_rejection(error) && self.handshake_warnings.admit_warning() {
            tracing::warn!(
                %peer, address, %error,
                "handshake rejected: compare the genesis, restarts, version and allowed keys of both nodes"
            );
        } else {
            tracing::debug!(%peer, address, %error, "outbound handshake failed");
        }
    }
}

/// Owns the tasks of a mesh. Dropping it closes the listener and all connections.
pub struct NetworkDriver {
    tasks: Arc<Mutex<JoinSet<()>>>,
    mesh: Arc<Mesh>,
}

impl NetworkDriver {
    /// Closes the listener and all connections, and waits until they are closed.
    pub async fn shut_down(self) {
        self.mesh.membership.lock().tasks = None;
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.shutdown().await;
        self.mesh.metrics.connected_peers.set(0);
        self.mesh.peers.iter().for_each(Peer::drop_offered_session);
        if let Some(endpoint) = &self.mesh.quic_endpoint {
            endpoint.shut_down().await;
        }
    }
}

/// A cloneable handle for sending and receiving, usable from any thread or runtime.
#[derive(Clone)]
pub struct Network {
    pub(crate) mesh: Arc<Mesh>,
}

impl Network {
    /// Starts listening and dialing on the current tokio runtime.
    pub fn start(config: &NetworkConfig) -> Result<(Self, NetworkDriver), NetworkError> {
        let listen_address = config.listen_address.map(|address| {
            let peer_addresses =
                config.validators.iter().flat_map(|validator| &validator.addresses);
            socket::choose_listen_address(address, peer_addresses.map(String::as_str))
        });
        let config = &NetworkConfig { listen_address, ..config.clone() };
        let (mesh, quic_driver) = Mesh::new(config)?;
        socket::raise_file_limit(mesh.peers.iter().count());
        let mut tasks = JoinSet::new();
        if let Some(address) = config.listen_address {
            let listener = socket::bind_listener(address)
                .map_err(|source| NetworkError::Listen { address, source })?;
            tasks.spawn(run_listener(mesh.clone(), listener));
        }
        if let Some(driver) = quic_driver {
            // It outlives the other tasks, to tell the peers that their connections are closed.
            tokio::spawn(driver.drive_connections(Arc::downgrade(&mesh)));
        }
        for peer in mesh.peers.iter().filter(|peer| Some(peer.id) != mesh.local_id) {
            tasks.spawn(run_peer(mesh.clone(), peer.id));
        }
        let tasks = Arc::new(Mutex::new(tasks));
        mesh.membership.lock().tasks =
            Some((tokio::runtime::Handle::current(), Arc::downgrade(&tasks)));
        Ok((Self { mesh: mesh.clone() }, NetworkDriver { tasks, mesh }))
    }

    /// Queues `payload` for each recipient, without copying or blocking. A message for a
    /// disconnected peer waits until `expires_at`. The local validator is a valid recipient.
    pub fn send_message(
        &self,
        recipients: &[PeerId],
        priority: Priority,
        payload: Bytes,
        expires_at: Instant,
    ) {
        let header = Header::new(priority, FrameKind::Message, 0, &payload);
        self.mesh.enqueue_frame(recipients, header, payload, expires_at);
    }

    /// Returns the next received message, if there is one.
    pub fn try_receive_message(&self) -> Option<InboundMessage> {
        self.mesh.inbound.lock().pop()
    }

    /// Waits for the next message. This is cancel safe, and meant for a single consumer.
    pub async fn receive_message(&self) -> InboundMessage {
        tokio::task::coop::consume_budget().await;
        loop {
            if let Some(message) = self.try_receive_message() {
                return message;
            }
            self.mesh.message_arrived.notified().await;
        }
    }

    /// Returns whether a connection to `peer` is established.
    pub fn is_connected(&self, peer: PeerId) -> bool {
        let peer = self.mesh.peers.get(peer);
        peer.is_some_and(|peer| peer.is_connected.load(Ordering::SeqCst))
    }

    /// Returns a number that changes with each new connection to `peer`, if one is established.
    pub fn get_connection_id(&self, peer: PeerId) -> Option<u64> {
        let peer = self.mesh.peers.get(peer)?;
        let is_connected = peer.is_connected.load(Ordering::SeqCst);
        is_connected.then(|| peer.connection_count.load(Ordering::SeqCst))
    }

    /// Returns the wire version of the latest connection to `peer`, if there has been one.
    pub fn get_wire_version(&self, peer: PeerId) -> Option<u16> {
        *self.mesh.peers.get(peer)?.wire_version.lock()
    }

    /// Returns the number of established connections.
    pub fn count_connected_peers(&self) -> usize {
        self.mesh.metrics.connected_peers.get() as usize
    }

    /// Adds the metrics of the mesh to `registry`, under the prefix `network`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.mesh.metrics.register(registry);
    }
}

pub(crate) fn check_peer_count(peer_count: usize) -> Result<(), NetworkError> {
    if peer_count > MAX_PEER_COUNT {
        return Err(NetworkError::TooManyPeers { peer_count });
    }
    Ok(())
}
