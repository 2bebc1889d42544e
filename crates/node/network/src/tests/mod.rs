//! Tests of whole meshes over loopback, and their fixtures.

mod authentication;
mod delivery;
mod incarnations;
mod membership;
#[cfg(target_os = "linux")]
pub(crate) mod namespaces;
mod quic;
mod rate_limits;
mod requests;

use std::{
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use basalt_types::{Hash, PeerId, PublicKey, SecretKey, SigningDomain};
use bytes::Bytes;
use rstest::rstest;
use tokio::net::TcpSocket;

use crate::{
    Network, NetworkConfig, NetworkDriver, NetworkError, Priority,
    Transport::{self, Quic, Tcp},
    ValidatorEndpoint, socket,
    tls::{Authenticator, TlsStream},
};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
/// Below the ephemeral ports, which the UDP sockets of dials take at random.
const TEST_PORTS: std::ops::Range<u16> = 2000..7000;
const MAX_MESSAGE_BYTES: u32 = 4 << 20;

pub(crate) fn derive_public_key(index: u8) -> PublicKey {
    SecretKey::from_seed(&[index; 32]).get_public_key()
}

pub(crate) async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("TEST_TIMEOUT elapsed")
}

async fn wait_until(condition: impl Fn() -> bool) {
    run_with_timeout(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

pub(crate) fn build_config(
    addresses: &[SocketAddr],
    index: u8,
    transport: Transport,
) -> NetworkConfig {
    let validators = addresses.iter().zip(0..).map(|(address, index)| ValidatorEndpoint {
        public_key: derive_public_key(index),
        pending_key: None,
        addresses: vec![address.to_string()],
        region: String::new(),
        stake: 1,
    });
    NetworkConfig {
        domain: SigningDomain::from_chain_id(Hash([1; 32])),
        local_id: (usize::from(index) < addresses.len()).then_some(PeerId(index.into())),
        secret_seed: [index; 32],
        validators: validators.collect(),
        listen_address: addresses.get(usize::from(index)).copied(),
        observers: Vec::new(),
        max_message_bytes: MAX_MESSAGE_BYTES,
        transport,
        sends_repair_packets: true,
        congestion_control: Some("bbr".into()),
    }
}

/// The addresses of a validator set. Bound sockets that never listen reserve the ports.
struct TestMesh {
    reservations: Vec<TcpSocket>,
    transport: Transport,
}

impl TestMesh {
    fn new(validator_count: usize, transport: Transport) -> Self {
        let reserve_port = |_| loop {
            let address = SocketAddr::from(([127, 0, 0, 1], rand::random_range(TEST_PORTS)));
            let socket = TcpSocket::new_v4().unwrap();
            if socket.bind(address).is_ok() && std::net::UdpSocket::bind(address).is_ok() {
                // Set after the bind, so that only a listener can share the port.
                socket.set_reuseaddr(true).unwrap();
                break socket;
            }
        };
        Self { reservations: (0..validator_count).map(reserve_port).collect(), transport }
    }

    /// An `index` beyond the validators gives an observer.
    fn build_config(&self, index: u8) -> NetworkConfig {
        let addresses = self.reservations.iter().map(|socket| socket.local_addr().unwrap());
        build_config(&Vec::from_iter(addresses), index, self.transport)
    }

    async fn start_connected<const N: usize>(transport: Transport) -> (Self, [TestNode; N]) {
        let mesh = Self::new(N, transport);
        let nodes = std::array::from_fn(|index| TestNode::start(&mesh.build_config(index as u8)));
        wait_until(|| nodes.iter().all(|node| node.network.count_connected_peers() == N - 1)).await;
        (mesh, nodes)
    }
}

struct TestNode {
    network: Network,
    driver: NetworkDriver,
}

impl TestNode {
    /// Waits while the port is in use. A child process that another test is spawning can hold the
    /// socket with which the port was checked.
    fn start(config: &NetworkConfig) -> Self {
        let deadline = Instant::now() + TEST_TIMEOUT;
        loop {
            match Network::start(config) {
                Ok((network, driver)) => return Self { network, driver },
                Err(NetworkError::Listen { source, .. })
                    if source.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline =>
                {
                    std::thread::sleep(Duration::from_millis(5));
                }
                Err(error) => panic!("cannot start the node: {error:?}"),
            }
        }
    }

    /// Starts on the port of a stopped node. Its sockets can outlive `shut_down` briefly, in an aborted
    /// task of this runtime.
    async fn restart(config: &NetworkConfig) -> Self {
        let address = config.listen_address.unwrap();
        let is_free = || {
            std::net::TcpListener::bind(address).is_ok()
                && std::net::UdpSocket::bind(address).is_ok()
        };
        wait_until(is_free).await;
        Self::start(config)
    }

    fn send_message(&self, recipient: u16, priority: Priority, payload: impl Into<Bytes>) {
        let expires_at = Instant::now() + TEST_TIMEOUT;
        self.network.send_message(&[PeerId(recipient)], priority, payload.into(), expires_at);
    }

    async fn receive_message(&self) -> (u16, Bytes) {
        let message = run_with_timeout(self.network.receive_message()).await;
        (message.from.0, message.payload)
    }

    fn count_disconnections(&self, cause: &'static str) -> u64 {
        self.network.mesh.metrics.disconnections.get_or_create(&[("cause", cause)]).get()
    }
}

/// Returns an authenticator that presents the public key of `claimed_index`.
fn build_authenticator(config: &NetworkConfig, claimed_index: u8) -> Authenticator {
    let authenticator = Authenticator::new(config, derive_public_key(claimed_index)).unwrap();
    let keys = config.validators.iter().map(|validator| validator.public_key);
    authenticator.set_peer_keys(keys.zip((0..).map(PeerId)).collect());
    authenticator
}

/// Dials validator 0 and presents the public key of `claimed_index`, without starting a mesh.
async fn dial_raw_stream(config: &NetworkConfig, claimed_index: u8) -> io::Result<Box<TlsStream>> {
    let (authenticator, listener) =
        (build_authenticator(config, claimed_index), &config.validators[0]);
    let stream = socket::connect_stream(listener.addresses[0].parse().unwrap()).await?;
    let dial_config = authenticator.build_dial_config(&listener.public_key, 0);
    authenticator.authenticate_outbound(stream, dial_config, PeerId(0)).await
}
