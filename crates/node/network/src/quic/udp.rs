//! The UDP socket of all QUIC connections.

use std::{
    collections::VecDeque,
    io::{self, IoSliceMut},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    task::{Context, Poll},
};

use quinn_proto::Transmit;
use quinn_udp::{BATCH_SIZE, EcnCodepoint, RecvMeta, UdpSocketState};
use rustix::io::Errno;
use socket2::{Domain, SockRef, Type};
use tokio::io::{Interest, unix::AsyncFd};

use super::{
    host_drops,
    output::{OversizedDatagram, PacketSink},
    settings::get_header_bytes,
};
use crate::{
    socket::{enable_dual_stack, estimate_route_mtu},
    warnings::WarningLimit,
};

/// A validator with a large stake receives the witnesses of most shards at once, faster than one
/// thread reads them. The kernel allocates only what is queued.
const RECEIVE_BUFFER_BYTES: usize = 16 << 20;
/// Holds the witness parts that a typical validator receives or sends in one height.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Holds the largest datagram, or all datagrams that the kernel has coalesced. With a power of two,
/// all datagrams of one read would compete for the same cache sets.
pub(super) const READ_BUFFER_BYTES: usize = (64 << 10) + 1536;
/// Writes that wait for a full socket. Further ones are dropped, and count as packet loss.
const MAX_BLOCKED_WRITES: usize = 256;

pub(super) struct Socket {
    /// Registered only for reading. Otherwise, every packet that leaves would wake the thread.
    socket: AsyncFd<UdpSocket>,
    /// A second descriptor of the socket, which waits for space while writes are blocked.
    write_readiness: Option<tokio::net::UdpSocket>,
    state: UdpSocketState,
    blocked_writes: VecDeque<(Transmit, Vec<u8>)>,
    warnings: WarningLimit,
}

impl Socket {
    pub fn bind(listen_address: Option<SocketAddr>) -> io::Result<Self> {
        let socket = match listen_address {
            Some(address) => bind_socket(address),
            None => bind_socket((Ipv6Addr::UNSPECIFIED, 0).into())
                .or_else(|_| bind_socket((Ipv4Addr::UNSPECIFIED, 0).into())),
        }?;
        enlarge_buffers(&socket)?;
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Self {
            socket: register_for_reading(socket)?,
            write_readiness: None,
            state,
            blocked_writes: VecDeque::new(),
            warnings: WarningLimit::default(),
        })
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.get_ref().local_addr()
    }

    /// Is ready when a datagram has arrived, or when the blocked writes have been completed.
    pub fn poll_work(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let is_ready = (self.is_blocked() && self.poll_flush(context).is_ready())
            || self.socket.poll_read_ready(context).is_ready();
        if is_ready { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Returns false if the socket is full. A write that fails for another reason is packet loss.
    fn try_write(
        &mut self,
        transmit: &Transmit,
        contents: &[u8],
    ) -> Result<bool, OversizedDatagram> {
        let (destination, datagram_bytes) =
            (transmit.destination, transmit.segment_size.unwrap_or(contents.len()));
        let transmit = quinn_udp::Transmit {
            destination,
            ecn: transmit.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8)),
            contents,
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip,
        };
        let Err(error) = self.state.try_send((&self.socket).into(), &transmit) else {
            return Ok(true);
        };
        let packet_bytes = datagram_bytes as u32 + get_header_bytes(destination);
        match Errno::from_io_error(&error) {
            _ if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            Some(Errno::MSGSIZE) => return Err(OversizedDatagram { datagram_bytes }),
            // Older kernels refuse oversized segments thus, and the state then stops segmenting.
            Some(Errno::INVAL) if packet_bytes > estimate_route_mtu(destination) => {
                if let Ok(state) = UdpSocketState::new((&self.socket).into()) {
                    self.state = state;
                }
                return Err(OversizedDatagram { datagram_bytes });
            }
            _ if self.warnings.admit_warning() => {
                tracing::warn!(%destination, %error, "cannot send a UDP datagram");
            }
            _ => {}
        }
        Ok(true)
    }

    /// Repeats the blocked writes. If some remain, the socket wakes `context` once it has space.
    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let register = || self.socket.get_ref().try_clone().ok()?.try_into().ok();
        let Some(readiness) = self.write_readiness.take().or_else(register) else {
            // Nothing would wake the driver, so the writes become packet loss.
            self.blocked_writes.clear();
            return Poll::Ready(());
        };
        while let Poll::Ready(Ok(())) = readiness.poll_send_ready(context) {
            let Some((transmit, contents)) = self.blocked_writes.pop_front() else {
                return Poll::Ready(());
            };
            let write = || match self.try_write(&transmit, &contents) {
                Ok(false) => Err(io::ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            };
            if readiness.try_io(Interest::WRITABLE, write).is_err() {
                self.blocked_writes.push_front((transmit, contents));
            }
        }
        self.write_readiness = Some(readiness);
        Poll::Pending
    }

    /// Reads once. Returns the number of filled `sources`, each with its chunk of `buffer`.
    pub fn read_batch(&self, buffer: &mut [u8], sources: &mut [RecvMeta; BATCH_SIZE]) -> usize {
        let mut count = 0;
        // An error of a UDP socket concerns one earlier packet.
        let _ = self.socket.try_io(Interest::READABLE, |socket| {
            let mut chunks = buffer.chunks_mut(READ_BUFFER_BYTES);
            let mut slices: [_; BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
            count = self.state.recv(socket.into(), &mut slices, sources)?;
            // Clearing the readiness after a short read saves a system call.
            if count < BATCH_SIZE { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        count
    }
}

impl PacketSink for Socket {
    fn send_packets(
        &mut self,
        transmit: Transmit,
        contents: &[u8],
    ) -> Result<(), OversizedDatagram> {
        if !self.is_blocked() && self.try_write(&transmit, contents)? {
            return Ok(());
        }
        if self.blocked_writes.len() < MAX_BLOCKED_WRITES {
            self.blocked_writes.push_back((transmit, contents.to_vec()));
        } else if self.warnings.admit_warning() {
            tracing::warn!(
                buffer_bytes = SockRef::from(&self.socket).send_buffer_size().ok(),
                "the UDP send buffer is full: check the link's capacity and net.core.wmem_max"
            );
        }
        Ok(())
    }

    fn get_max_segment_count(&self) -> usize {
        self.state.max_gso_segments()
    }

    fn is_blocked(&self) -> bool {
        !self.blocked_writes.is_empty()
    }

    fn count_host_drops(&self) -> u64 {
        host_drops::count_transmit_drops()
    }
}

#[allow(unsafe_code)]
fn register_for_reading(socket: UdpSocket) -> io::Result<AsyncFd<UdpSocket>> {
    // SAFETY: `socket` owns its descriptor, and no code takes a mutable reference to replace it.
    Ok(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?)
}

fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    enable_dual_stack(SockRef::from(&socket), address)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

fn enlarge_buffers(socket: &UdpSocket) -> io::Result<()> {
    let socket = SockRef::from(socket);
    // Linux reduces an excessive size to its limit, and other systems refuse it.
    let _ = socket.set_send_buffer_size(SOCKET_BUFFER_BYTES);
    let _ = (socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES))
        .or_else(|_| socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES));
    // A process with CAP_NET_ADMIN may exceed that limit.
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_socket_recv_buffer_size_force(&*socket, RECEIVE_BUFFER_BYTES);
    let buffer_bytes = socket.recv_buffer_size()?;
    if buffer_bytes < SOCKET_BUFFER_BYTES {
        tracing::warn!(
            buffer_bytes,
            "the UDP receive buffer is small: raise net.core.rmem_max to {RECEIVE_BUFFER_BYTES}"
        );
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::tests::{namespaces::create_linked_hosts, run_with_timeout};

    #[tokio::test]
    async fn completes_blocked_writes_in_order_once_send_buffer_has_space() {
        let Some([sending_host, receiving_host]) = create_linked_hosts() else { return };
        sending_host.run_script("tc qdisc add dev eth0 root tbf rate 2mbit burst 2k limit 1m");
        let destination: SocketAddr = "10.0.0.2:7000".parse().unwrap();
        receiving_host.enter_namespace();
        let receiver = tokio::net::UdpSocket::bind(destination).await.unwrap();
        sending_host.enter_namespace();
        let mut socket = Socket::bind(Some(([0; 4], 7000).into())).unwrap();
        SockRef::from(&socket.socket).set_send_buffer_size(8192).unwrap();
        for round in 0..2 {
            for tag in 0..50 {
                let transmit = Transmit {
                    destination,
                    ecn: None,
                    size: 1200,
                    segment_size: None,
                    src_ip: None,
                };
                assert!(socket.send_packets(transmit, &[tag; 1200]).is_ok());
            }
            assert!(socket.is_blocked(), "round {round}");
            run_with_timeout(std::future::poll_fn(|context| socket.poll_work(context))).await;
            assert!(!socket.is_blocked(), "round {round}");
            for tag in 0..50 {
                let mut buffer = [0];
                run_with_timeout(receiver.recv(&mut buffer)).await.unwrap();
                assert_eq!(buffer, [tag]);
            }
        }
    }
}
