//! Checks that a QUIC endpoint is reachable, without state or cryptography on either side.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
};

use tokio::{io::Interest, net::UdpSocket};

use super::settings::MIN_DATAGRAM_BYTES;

/// A long header with a reserved version and a connection id of 8 bytes. A server answers it with
/// the list of its versions (RFC 9000, section 6.3).
const PROBE_HEADER: [u8; 6] = [0xc0, 0x1a, 0x2a, 0x3a, 0x4a, 8];

pub(super) fn is_probe(datagram: &[u8]) -> bool {
    datagram.starts_with(&PROBE_HEADER)
}

/// Sends one datagram to `address`, and waits without a timeout for an answer or an ICMP error.
///
/// Each probe has its own socket. A packet that waits for ARP occupies its socket's send buffer
/// for seconds, so probes from the endpoint's socket could block all connections.
pub(crate) async fn probe_endpoint(address: SocketAddr) -> io::Result<()> {
    let local_ip: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((local_ip, 0)).await?;
    socket.connect(address).await?;
    let mut datagram = vec![0; MIN_DATAGRAM_BYTES.into()];
    datagram[..PROBE_HEADER.len()].copy_from_slice(&PROBE_HEADER);
    socket.send(&datagram).await?;
    socket.ready(Interest::READABLE | Interest::ERROR).await?;
    socket.take_error()?.map_or(Ok(()), Err)
}
