//! The parameters of QUIC connections.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Endpoint, EndpointConfig, MtuDiscoveryConfig, ServerConfig,
    TransportConfig,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};

use super::congestion::SharedWindow;
use crate::{config::PRIORITY_COUNT, tls::Authenticator};

/// Unread bytes of one stream.
pub(super) const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// Stream 0 carries the signal of the handshake, and stream `1 + priority` carries messages.
pub(super) const STREAM_COUNT: usize = 1 + PRIORITY_COUNT;
/// The limit of one UDP payload, and of all segments of one system call.
pub(super) const MAX_DATAGRAM_BYTES: u16 = 65_000;
/// The datagram size that QUIC requires of every path.
pub(super) const MIN_DATAGRAM_BYTES: u16 = 1200;
pub(super) const IPV4_AND_UDP_HEADER_BYTES: u32 = 28;
const IPV6_AND_UDP_HEADER_BYTES: u32 = 48;
/// With this step, two probes confirm an MTU of 1500. If they fail, the search finds a smaller one.
const MTU_STEP_BYTES: u16 = 70;
/// Time between searches while the path's MTU is below that of the route. A failing search costs
/// about 20 packets per connection. An idle connection searches only at its keepalives, so this is
/// below their interval.
const MTU_SEARCH_INTERVAL: Duration = Duration::from_secs(20);
/// Random loss can look like a smaller MTU, so the search restarts soon.
const BLACK_HOLE_COOLDOWN: Duration = Duration::from_secs(1);
/// More than a witness part has, but no more than the smallest congestion window holds, so that a
/// bulk transfer never waits for a timer.
const PACKETS_PER_ACKNOWLEDGEMENT: u8 = 45;
pub(super) const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(10);
/// Unread or unsent repair packets of one connection. Above it, the oldest are dropped.
const REPAIR_BUFFER_BYTES: usize = 256 << 10;

pub(super) struct Settings {
    server: ServerConfig,
    pub keepalive_interval: Duration,
    /// Makes simulations reproducible. With `None`, the operating system supplies the seed.
    pub random_seed: Option<[u8; 32]>,
}

impl Settings {
    pub fn new(authenticator: &Authenticator) -> io::Result<Self> {
        let server_tls = QuicServerConfig::try_from(authenticator.acceptor.config().clone());
        Ok(Self {
            server: ServerConfig::with_crypto(Arc::new(server_tls.map_err(io::Error::other)?)),
            keepalive_interval: authenticator.socket_options.get_keepalive_idle_time(),
            random_seed: None,
        })
    }

    pub fn build_endpoint(&self, is_listening: bool) -> Endpoint {
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(MAX_DATAGRAM_BYTES).expect("UDP permits MAX_DATAGRAM_BYTES");
        let server = is_listening.then(|| Arc::new(self.server.clone()));
        Endpoint::new(Arc::new(config), server, true, self.random_seed)
    }

    pub fn build_client_config(
        &self,
        tls: Arc<rustls::ClientConfig>,
        datagram_bytes: u16,
        window: &SharedWindow,
    ) -> io::Result<ClientConfig> {
        let tls = QuicClientConfig::try_from(tls).map_err(io::Error::other)?;
        let mut config = ClientConfig::new(Arc::new(tls));
        config.transport_config(Arc::new(build_transport_config(datagram_bytes, window)));
        Ok(config)
    }

    pub fn build_server_config(
        &self,
        datagram_bytes: u16,
        window: &SharedWindow,
    ) -> Arc<ServerConfig> {
        let mut config = self.server.clone();
        config.transport_config(Arc::new(build_transport_config(datagram_bytes, window)));
        Arc::new(config)
    }
}

fn build_transport_config(datagram_bytes: u16, window: &SharedWindow) -> TransportConfig {
    let mut discovery = MtuDiscoveryConfig::default();
    discovery
        .upper_bound(datagram_bytes)
        .minimum_change(MTU_STEP_BYTES)
        .interval(MTU_SEARCH_INTERVAL)
        .black_hole_cooldown(BLACK_HOLE_COOLDOWN);
    let mut acknowledgements = AckFrequencyConfig::default();
    acknowledgements
        .ack_eliciting_threshold((PACKETS_PER_ACKNOWLEDGEMENT - 1).into())
        .max_ack_delay(Some(MAX_ACKNOWLEDGEMENT_DELAY));
    let mut config = TransportConfig::default();
    config
        .mtu_discovery_config(Some(discovery))
        .ack_frequency_config(Some(acknowledgements))
        .congestion_controller_factory(Arc::new(window.clone()))
        // `Liveness` detects silent peers.
        .max_idle_timeout(None)
        .max_concurrent_bidi_streams(0u8.into())
        .max_concurrent_uni_streams((STREAM_COUNT as u8).into())
        .stream_receive_window(STREAM_WINDOW_BYTES.into())
        // No stream can exhaust the connection's window and block a higher priority.
        .send_window(2 * PRIORITY_COUNT as u64 * u64::from(STREAM_WINDOW_BYTES))
        .datagram_send_buffer_size(REPAIR_BUFFER_BYTES)
        .datagram_receive_buffer_size(Some(REPAIR_BUFFER_BYTES));
    config
}

/// Returns the size of the IP and UDP headers of a datagram to `address`.
pub(super) fn get_header_bytes(address: SocketAddr) -> u32 {
    let is_ipv4 = address.ip().to_canonical().is_ipv4();
    if is_ipv4 { IPV4_AND_UDP_HEADER_BYTES } else { IPV6_AND_UDP_HEADER_BYTES }
}

/// Returns the size of the largest datagram to `address` that fits into `route_mtu`.
pub(super) fn choose_datagram_bytes(address: SocketAddr, route_mtu: u32) -> u16 {
    let byte_count = route_mtu.saturating_sub(get_header_bytes(address));
    byte_count.clamp(MIN_DATAGRAM_BYTES.into(), MAX_DATAGRAM_BYTES.into()) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derives_datagram_size_from_route_mtu() {
        let sizes = ["10.0.0.1:1", "[::ffff:10.0.0.1]:1", "[fd00::1]:1"].map(|address| {
            [576, 1500, 9001, 65_536]
                .map(|mtu| choose_datagram_bytes(address.parse().unwrap(), mtu))
        });
        let ipv4_sizes = [1200, 1472, 8973, 65_000];
        assert_eq!(sizes, [ipv4_sizes, ipv4_sizes, [1200, 1452, 8953, 65_000]]);
    }
}
