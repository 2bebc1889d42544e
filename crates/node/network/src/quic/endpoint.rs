//! The asynchronous handles through which tasks open and close the engine's connections.

use std::{
    fmt, io,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use basalt_types::PeerId;
use parking_lot::Mutex;
use quinn_proto::ConnectionHandle;
use tokio::sync::mpsc;

use super::{
    driver::Driver,
    engine::Engine,
    engine::NewConnection,
    link::LinkEvent,
    liveness::RESUMPTION_TIMEOUT,
    settings::{MIN_DATAGRAM_BYTES, Settings, get_header_bytes},
    udp::Socket,
    wakeups::Wakeups,
};
use crate::{
    connection::ConnectionError,
    network::Mesh,
    socket,
    tls::{Authenticator, DialConfig},
};

/// Requests for connections that the listener has not taken. Further ones are ignored.
const MAX_QUEUED_REQUESTS: usize = 1024;

/// The reason why the endpoint cannot send to an address.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RouteError {
    #[error("route_mtu {route_mtu} is below the minimum of {min_mtu}")]
    SmallMtu { route_mtu: u32, min_mtu: u32 },
    #[error("the node listens on {local_ip}, of the other IP version; [::] serves both")]
    OtherIpVersion { local_ip: IpAddr },
}

/// What the driver shares with the handles.
pub(super) struct SharedEngine {
    pub engine: Mutex<Engine>,
    pub wakeups: Arc<Wakeups>,
    pub is_stopping: AtomicBool,
}

impl SharedEngine {
    /// Calls `update` with the engine and the current time, and lets the driver send the result.
    fn update_engine<T>(&self, update: impl FnOnce(&mut Engine, Instant) -> T) -> T {
        let result = update(&mut self.engine.lock(), Instant::now());
        self.wakeups.driver.wake();
        result
    }

    fn stop_driver(&self) {
        self.is_stopping.store(true, Ordering::SeqCst);
        self.wakeups.driver.wake();
    }
}

/// Dropping it stops its [`Driver`].
pub(crate) struct QuicEndpoint {
    shared: Arc<SharedEngine>,
    requests: tokio::sync::Mutex<mpsc::Receiver<Incoming>>,
    local_ip: IpAddr,
}

impl QuicEndpoint {
    /// Without a `listen_address`, the endpoint only dials. The caller must run the driver.
    pub fn bind(
        listen_address: Option<SocketAddr>,
        authenticator: &Authenticator,
    ) -> io::Result<(Self, Driver)> {
        let socket = Socket::bind(listen_address)?;
        let local_ip = socket.get_local_address()?.ip();
        let settings = Settings::new(authenticator)?;
        let engine = Engine::new(settings, listen_address.is_some(), Instant::now());
        let shared = Arc::new(SharedEngine {
            wakeups: engine.wakeups.clone(),
            engine: Mutex::new(engine),
            is_stopping: AtomicBool::new(false),
        });
        let (sender, requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let driver = Driver::new(socket, shared.clone(), sender);
        Ok((Self { shared, requests: requests.into(), local_ip }, driver))
    }

    pub fn check_route(&self, address: SocketAddr, route_mtu: u32) -> Result<(), RouteError> {
        let local_ip = self.local_ip;
        if local_ip != Ipv6Addr::UNSPECIFIED && local_ip.is_ipv6() != address.is_ipv6() {
            return Err(RouteError::OtherIpVersion { local_ip });
        }
        let min_mtu = u32::from(MIN_DATAGRAM_BYTES) + get_header_bytes(address);
        if route_mtu < min_mtu {
            return Err(RouteError::SmallMtu { route_mtu, min_mtu });
        }
        Ok(())
    }

    pub async fn connect(
        &self,
        mut address: SocketAddr,
        config: DialConfig,
    ) -> io::Result<Connection> {
        let route_mtu = socket::estimate_route_mtu(address);
        if let (true, SocketAddr::V4(ipv4)) = (self.local_ip.is_ipv6(), address) {
            address.set_ip(ipv4.ip().to_ipv6_mapped().into());
        }
        let dial = |engine: &mut Engine, now| engine.dial_address(address, config, route_mtu, now);
        Connection::complete_handshake(self.shared.clone(), self.shared.update_engine(dial)?).await
    }

    /// Returns `None` after the shutdown. This is cancel safe.
    pub async fn accept(&self) -> Option<Incoming> {
        self.requests.lock().await.recv().await
    }

    /// Notifies all peers, and waits until the socket is closed.
    pub async fn shut_down(&self) {
        self.shared.stop_driver();
        while self.accept().await.is_some() {}
    }
}

impl Drop for QuicEndpoint {
    fn drop(&mut self) {
        self.shared.stop_driver();
    }
}

/// A request for a connection. Dropping it ignores the request, and locks the engine.
pub(crate) struct Incoming {
    shared: Arc<SharedEngine>,
    /// `None` once it is answered.
    request: Option<Box<quinn_proto::Incoming>>,
    pub source: SocketAddr,
    pub is_source_validated: bool,
}

impl Incoming {
    pub(super) fn new(shared: Arc<SharedEngine>, request: quinn_proto::Incoming) -> Self {
        Self {
            shared,
            source: request.remote_address(),
            is_source_validated: request.remote_address_validated(),
            request: Some(Box::new(request)),
        }
    }

    /// Asks the dialer to prove its address.
    pub fn send_retry(mut self) {
        let request = self.take_request();
        self.shared.update_engine(|engine, _| engine.retry_incoming(*request));
    }

    pub async fn complete_handshake(mut self) -> io::Result<Connection> {
        let (request, route_mtu) = (self.take_request(), socket::estimate_route_mtu(self.source));
        let accept = |engine: &mut Engine, now| engine.accept_incoming(*request, route_mtu, now);
        let connection = self.shared.update_engine(accept)?;
        Connection::complete_handshake(self.shared.clone(), connection).await
    }

    fn take_request(&mut self) -> Box<quinn_proto::Incoming> {
        self.request.take().expect("each answer consumes the handle")
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        if let Some(request) = self.request.take() {
            self.shared.engine.lock().ignore_incoming(*request);
        }
    }
}

/// Releases a connection when it is dropped. From then on, the engine leaves the peer's queues alone.
struct ConnectionGuard {
    shared: Arc<SharedEngine>,
    handle: ConnectionHandle,
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.shared.update_engine(|engine, now| engine.release_connection(self.handle, now));
    }
}

/// A connection whose handshake has proved the key of `peer`. Dropping it closes the connection.
pub(crate) struct Connection {
    pub peer: PeerId,
    pub wire_version: Option<u16>,
    guard: ConnectionGuard,
    events: mpsc::UnboundedReceiver<LinkEvent>,
}

impl Connection {
    async fn complete_handshake(
        shared: Arc<SharedEngine>,
        (handle, mut events): NewConnection,
    ) -> io::Result<Self> {
        let guard = ConnectionGuard { shared, handle };
        match events.recv().await {
            Some(LinkEvent::Authenticated { peer, wire_version }) => {
                Ok(Self { peer, wire_version, guard, events })
            }
            event => Err(convert_handshake_failure(event)),
        }
    }

    /// Commits this end to the connection. Each end does so before any message.
    pub fn send_signal(&self) {
        self.guard.shared.update_engine(|engine, _| engine.send_signal(self.guard.handle));
    }

    /// Waits until the peer calls [`Self::send_signal`].
    pub async fn receive_signal(&mut self) -> io::Result<()> {
        match self.events.recv().await {
            Some(LinkEvent::Signalled) => Ok(()),
            event => Err(convert_handshake_failure(event)),
        }
    }

    pub fn is_open(&self) -> bool {
        !self.events.is_closed()
    }

    /// Exchanges messages until the connection fails. While it is suspended, the peer counts as
    /// disconnected.
    pub async fn exchange_messages(mut self, mesh: &Mesh) -> ConnectionError {
        let ConnectionGuard { shared, handle } = &self.guard;
        shared.update_engine(|engine, now| engine.attach_peer(mesh, *handle, self.peer, now));
        let (peer, mut is_suspended) = (&mesh.peers[self.peer], false);
        let build_timeout = || ConnectionError::Io(io::ErrorKind::TimedOut.into());
        loop {
            let attempt_resumption = async {
                // Boxing keeps the state of the probes out of the task while the peer is connected.
                if Box::pin(peer.wait_until_reachable(mesh)).await {
                    shared.update_engine(|engine, now| engine.attempt_resumption(*handle, now));
                    tokio::time::sleep(RESUMPTION_TIMEOUT).await;
                }
            };
            let event = tokio::select! {
                biased;
                event = self.events.recv() => event,
                () = attempt_resumption, if is_suspended => return build_timeout(),
            };
            is_suspended = matches!(event, Some(LinkEvent::Suspended));
            match event {
                Some(LinkEvent::Suspended) => peer.record_disconnection(mesh, &build_timeout()),
                Some(LinkEvent::Resumed) => {
                    mesh.metrics.quic_resumptions.inc();
                    peer.record_connection(mesh);
                }
                Some(LinkEvent::Failed(error)) => return error,
                _ => return ConnectionError::Closed,
            }
        }
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Connection").field("peer", &self.peer).finish_non_exhaustive()
    }
}

fn convert_handshake_failure(event: Option<LinkEvent>) -> io::Error {
    match event {
        Some(LinkEvent::Failed(ConnectionError::Io(error))) => error,
        _ => io::ErrorKind::ConnectionAborted.into(),
    }
}
