//! TCP sockets, route properties and the failure detection times of both transports.

use std::{
    io,
    mem::MaybeUninit,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    time::Duration,
};

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Idle time before a connection is probed. Some NATs forget a UDP flow after 30 s.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(25);
/// Shorter, because a validator that abandons a connection to an observer cannot dial a new one.
const OBSERVER_KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(2);
/// A connection fails when data or a probe is unacknowledged for this long. That also caps TCP's
/// retransmission backoff, which would otherwise outlast a partition by as long as it lasted.
pub(crate) const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(4);
/// Unsent data in the kernel cannot be overtaken, so the backlog stays in the priority queues.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 32 << 10;
const LISTEN_BACKLOG: u32 = 4096;
const ETHERNET_MTU: u32 = 1500;

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // On outbound sockets, this keeps an ephemeral port from blocking a restarting listener.
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

/// Widens `0.0.0.0` to `[::]`, which accepts both IP versions, if a validator has an IPv6 address
/// and this host supports IPv6.
pub(crate) fn choose_listen_address<'a>(
    mut address: SocketAddr,
    mut peer_addresses: impl Iterator<Item = &'a str>,
) -> SocketAddr {
    if address.ip() == Ipv4Addr::UNSPECIFIED
        && peer_addresses.any(|peer| matches!(peer.parse(), Ok(SocketAddr::V6(_))))
        && UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok()
    {
        address.set_ip(Ipv6Addr::UNSPECIFIED.into());
    }
    address
}

/// Makes a socket that will listen on `[::]` accept IPv4 too, whatever the system's default is.
pub(crate) fn enable_dual_stack(socket: SockRef<'_>, address: SocketAddr) -> io::Result<()> {
    if address.ip() == Ipv6Addr::UNSPECIFIED { socket.set_only_v6(false) } else { Ok(()) }
}

/// Listens on `address`, with a backlog for a burst of connections. Requires a tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    enable_dual_stack(SockRef::from(&socket), address)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(crate) async fn connect_stream(address: SocketAddr) -> io::Result<TcpStream> {
    create_socket(address)?.connect(address).await
}

/// The socket options that differ between nodes.
pub(crate) struct SocketOptions {
    #[cfg_attr(not(target_os = "linux"), allow(dead_code))]
    pub congestion_control: Option<String>,
    pub is_observer: bool,
}

impl SocketOptions {
    pub fn get_keepalive_idle_time(&self) -> Duration {
        if self.is_observer { OBSERVER_KEEPALIVE_IDLE_TIME } else { KEEPALIVE_IDLE_TIME }
    }
}

pub(crate) fn configure_stream(stream: &TcpStream, options: &SocketOptions) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    let idle_time = options.get_keepalive_idle_time();
    let keepalive = TcpKeepalive::new().with_time(idle_time).with_retries(1);
    socket.set_tcp_keepalive(&keepalive.with_interval(idle_time.min(ACKNOWLEDGEMENT_TIMEOUT)))?;
    #[cfg(target_os = "linux")]
    {
        socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
        socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        if let Some(algorithm) = &options.congestion_control
            && let Err(error) = socket.set_tcp_congestion(algorithm.as_bytes())
        {
            static LOG_ONCE: std::sync::Once = std::sync::Once::new();
            LOG_ONCE.call_once(|| {
                tracing::info!(algorithm, %error, "using the default TCP congestion control");
            });
        }
    }
    Ok(())
}

/// Returns whether `stream` is open and has no unread data.
pub(crate) fn is_open_and_idle(stream: &TcpStream) -> bool {
    let result = SockRef::from(stream).peek(&mut [MaybeUninit::uninit()]);
    result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}

/// Raises the soft limit on open files to the hard limit.
pub(crate) fn raise_file_limit(peer_count: usize) {
    // A peer can have a connection and a handshake. The rest is for storage and API clients.
    let required_limit = 2 * peer_count as u64 + 1024;
    match rlimit::increase_nofile_limit(u64::MAX) {
        Ok(limit) if limit >= required_limit => {}
        Ok(limit) => tracing::warn!(limit, required_limit, "the limit on open files is too low"),
        Err(error) => tracing::warn!(%error, "cannot raise the limit on open files"),
    }
}

/// Returns the MTU of the kernel's route to `address`, or that of Ethernet if it is unknown.
pub(crate) fn estimate_route_mtu(address: SocketAddr) -> u32 {
    query_route_mtu(address).unwrap_or(ETHERNET_MTU)
}

#[cfg(target_os = "linux")]
fn query_route_mtu(address: SocketAddr) -> io::Result<u32> {
    use rustix::net::sockopt::{ip_mtu, ipv6_mtu};
    use socket2::{Domain, Socket, Type};

    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.connect(&address.into())?;
    Ok(if address.is_ipv4() { ip_mtu(&socket) } else { ipv6_mtu(&socket) }?)
}

#[cfg(not(target_os = "linux"))]
fn query_route_mtu(_address: SocketAddr) -> io::Result<u32> {
    Err(io::ErrorKind::Unsupported.into())
}
