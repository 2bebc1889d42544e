//! The UDP socket, connection parameters and handshakes of QUIC.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quinn::{
    AsyncUdpSocket, ClientConfig, Connection, Endpoint, EndpointConfig, Incoming,
    MtuDiscoveryConfig, Runtime, ServerConfig, TokioRuntime, TransportConfig,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use socket2::SockRef;

use super::{congestion::BurstControllerFactory, pacer::Pacer};
use crate::{config::PRIORITY_COUNT, socket, tls::Authenticator};

/// All witness parts of a height can arrive at the one socket while the process has no core.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Unread bytes of one stream. It also bounds the bytes that have left the outbound queue.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// A lost first packet is resent after three times this.
const INITIAL_RTT: Duration = Duration::from_millis(100);
/// The datagram size that QUIC requires of every path.
const MIN_DATAGRAM_BYTES: u16 = 1200;
const MAX_DATAGRAM_BYTES: u16 = 65_000;
/// quinn passes up to 10 datagrams to segmentation offload, which accepts 64 kB in total.
const MAX_OFFLOADED_DATAGRAM_BYTES: u16 = MAX_DATAGRAM_BYTES / 10;
const ETHERNET_MTU: u32 = 1500;
const IPV6_AND_UDP_HEADER_BYTES: u32 = 48;
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct QuicEndpoint {
    /// `None` after the shutdown.
    endpoint: Mutex<Option<Endpoint>>,
    socket: Weak<dyn AsyncUdpSocket>,
    client_config: ClientConfig,
    server_config: ServerConfig,
    keepalive_interval: Duration,
    pub(super) pacer: Mutex<Pacer>,
}

impl QuicEndpoint {
    /// Without a `listen_address`, the endpoint only dials.
    pub fn bind(
        listen_address: Option<SocketAddr>,
        authenticator: &Authenticator,
    ) -> io::Result<Self> {
        let socket = match listen_address {
            Some(address) => UdpSocket::bind(address),
            None => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))
                .or_else(|_| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))),
        }?;
        enlarge_buffers(&socket)?;
        let client_tls = QuicClientConfig::try_from(authenticator.connector.config().clone());
        let server_tls = QuicServerConfig::try_from(authenticator.acceptor.config().clone());
        let server_config =
            ServerConfig::with_crypto(Arc::new(server_tls.map_err(io::Error::other)?));
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(MAX_DATAGRAM_BYTES).map_err(io::Error::other)?;
        let listener_config = listen_address.map(|_| server_config.clone());
        let socket = TokioRuntime.wrap_udp_socket(socket)?;
        let endpoint = Endpoint::new_with_abstract_socket(
            config,
            listener_config,
            socket.clone(),
            Arc::new(TokioRuntime),
        )?;
        Ok(Self {
            endpoint: Mutex::new(Some(endpoint)),
            socket: Arc::downgrade(&socket),
            client_config: ClientConfig::new(Arc::new(client_tls.map_err(io::Error::other)?)),
            server_config,
            pacer: Mutex::new(Pacer::new(Instant::now())),
            keepalive_interval: authenticator.socket_options.get_keepalive_idle_time(),
        })
    }

    pub async fn connect(&self, address: SocketAddr) -> io::Result<Connection> {
        let endpoint = self.endpoint.lock().clone().ok_or(io::ErrorKind::NotConnected)?;
        let mut config = self.client_config.clone();
        config.transport_config(self.build_transport_config(address));
        // The key identifies the server. An IP address as the name suppresses SNI.
        let connecting = endpoint.connect_with(config, address, "0.0.0.0");
        let connecting =
            connecting.map_err(|error| io::Error::new(io::ErrorKind::AddrNotAvailable, error))?;
        connecting.await.map_err(convert_handshake_error)
    }

    pub async fn accept(&self) -> Option<Incoming> {
        let endpoint = self.endpoint.lock().clone()?;
        endpoint.accept().await
    }

    pub async fn complete_handshake(&self, incoming: Incoming) -> io::Result<Connection> {
        let mut config = self.server_config.clone();
        config.transport_config(self.build_transport_config(incoming.remote_address()));
        Ok(incoming.accept_with(Arc::new(config))?.await?)
    }

    /// Notifies all peers, which no kernel does for a UDP socket, and closes the socket.
    pub async fn shut_down(&self) {
        let Some(endpoint) = self.endpoint.lock().take() else { return };
        endpoint.close(0u8.into(), &[]);
        drop(endpoint);
        // The tasks of quinn own the socket, and signal no completion.
        let wait_until_released = async {
            while self.socket.strong_count() > 0 {
                tokio::time::sleep(SHUTDOWN_POLL_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, wait_until_released).await;
    }

    fn build_transport_config(&self, remote_address: SocketAddr) -> Arc<TransportConfig> {
        let datagram_bytes =
            choose_datagram_bytes(socket::query_route_mtu(remote_address).unwrap_or(ETHERNET_MTU));
        // One probe tests the route's MTU. Random loss can look like a smaller MTU, so retry soon.
        let mut discovery = MtuDiscoveryConfig::default();
        discovery
            .upper_bound(datagram_bytes)
            .minimum_change(datagram_bytes - MIN_DATAGRAM_BYTES)
            .black_hole_cooldown(Duration::from_secs(1));
        let mut config = TransportConfig::default();
        config
            .mtu_discovery_config((datagram_bytes > MIN_DATAGRAM_BYTES).then_some(discovery))
            .enable_segmentation_offload(datagram_bytes <= MAX_OFFLOADED_DATAGRAM_BYTES)
            .congestion_controller_factory(Arc::new(BurstControllerFactory))
            .initial_rtt(INITIAL_RTT)
            .keep_alive_interval(Some(self.keepalive_interval))
            .max_idle_timeout(socket::FAILURE_DETECTION_TIME.try_into().ok())
            .max_concurrent_bidi_streams(0u8.into())
            .max_concurrent_uni_streams((PRIORITY_COUNT as u8 + 1).into())
            .stream_receive_window(STREAM_WINDOW_BYTES.into())
            // No stream can exhaust the connection's window and block a higher priority.
            .send_window(2 * PRIORITY_COUNT as u64 * u64::from(STREAM_WINDOW_BYTES))
            .datagram_receive_buffer_size(None);
        Arc::new(config)
    }
}

/// Sends an empty stream. Each end sends one before any message, as its commitment to `connection`.
pub(crate) async fn send_signal(connection: &Connection) -> io::Result<()> {
    Ok(connection.open_uni().await.map_err(convert_handshake_error)?.finish()?)
}

/// Waits until the peer calls [`send_signal`].
pub(crate) async fn receive_signal(connection: &Connection) -> io::Result<()> {
    // The end of the signal must not admit a further stream, which would have no reader.
    connection.set_max_concurrent_uni_streams((PRIORITY_COUNT as u8).into());
    connection.accept_uni().await.map(drop).map_err(convert_handshake_error)
}

/// Gives a rejection by either end the `ErrorKind` that it has over TCP.
fn convert_handshake_error(error: quinn::ConnectionError) -> io::Error {
    let is_rejection = match &error {
        quinn::ConnectionError::TransportError(_) => true,
        // TLS alerts have the codes 0x100 to 0x1ff (RFC 9001, section 4.8).
        quinn::ConnectionError::ConnectionClosed(close) => u64::from(close.error_code) >> 8 == 1,
        _ => false,
    };
    if is_rejection { io::Error::new(io::ErrorKind::InvalidData, error) } else { error.into() }
}

fn choose_datagram_bytes(route_mtu: u32) -> u16 {
    let byte_count = route_mtu
        .saturating_sub(IPV6_AND_UDP_HEADER_BYTES)
        .clamp(MIN_DATAGRAM_BYTES.into(), MAX_DATAGRAM_BYTES.into()) as u16;
    // With jumbo frames, offload saves more system calls than the larger datagrams would.
    if byte_count < 2 * MAX_OFFLOADED_DATAGRAM_BYTES {
        byte_count.min(MAX_OFFLOADED_DATAGRAM_BYTES)
    } else {
        byte_count
    }
}

fn enlarge_buffers(socket: &UdpSocket) -> io::Result<()> {
    let socket = SockRef::from(socket);
    // Linux reduces an excessive size to its limit, and other systems refuse it.
    let _ = socket.set_send_buffer_size(SOCKET_BUFFER_BYTES);
    let _ = socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES);
    let buffer_bytes = socket.recv_buffer_size()?;
    if buffer_bytes < SOCKET_BUFFER_BYTES {
        tracing::warn!(
            buffer_bytes,
            "the UDP receive buffer is small: raise net.core.rmem_max to {SOCKET_BUFFER_BYTES}"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derives_datagram_size_from_route_mtu() {
        let sizes = [576, 1500, 9001, 60_000, 65_536].map(choose_datagram_bytes);
        assert_eq!(sizes, [1200, 1452, 6500, 59_952, 65_000]);
    }
}
