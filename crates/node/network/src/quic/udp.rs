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
use tokio::io::Interest;

use super::{
    output::{OversizedDatagram, PacketSink},
    settings::get_header_bytes,
};
use crate::{
    socket::{enable_dual_stack, estimate_route_mtu},
    warnings::WarningLimit,
};

/// All witness parts of a height can arrive at the one socket while the process has no core.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Holds the largest datagram, or all datagrams that the kernel has coalesced.
pub(super) const READ_BUFFER_BYTES: usize = 64 << 10;
/// Writes that wait for a full socket. Further ones are dropped, and count as packet loss.
const MAX_BLOCKED_WRITES: usize = 256;

pub(super) struct Socket {
    socket: tokio::net::UdpSocket,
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
            socket: socket.try_into()?,
            state,
            blocked_writes: VecDeque::new(),
            warnings: WarningLimit::default(),
        })
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Is ready when a datagram has arrived, or when a blocked write can be repeated.
    pub fn poll_work(&self, context: &mut Context<'_>) -> Poll<()> {
        let is_ready = self.socket.poll_recv_ready(context).is_ready()
            || (self.is_blocked() && self.socket.poll_send_ready(context).is_ready());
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
        let write = || self.state.try_send((&self.socket).into(), &transmit);
        let Err(error) = self.socket.try_io(Interest::WRITABLE, write) else { return Ok(true) };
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
    pub fn flush_writes(&mut self, context: &mut Context<'_>) {
        while self.is_blocked()
            && let Poll::Ready(Ok(())) = self.socket.poll_send_ready(context)
            && let Some((transmit, contents)) = self.blocked_writes.pop_front()
        {
            if let Ok(false) = self.try_write(&transmit, &contents) {
                self.blocked_writes.push_front((transmit, contents));
            }
        }
    }

    /// Reads once. Returns the number of filled `sources`, each with its chunk of `buffer`.
    pub fn read_batch(&self, buffer: &mut [u8], sources: &mut [RecvMeta; BATCH_SIZE]) -> usize {
        let mut count = 0;
        // An error of a UDP socket concerns one earlier packet.
        let _ = self.socket.try_io(Interest::READABLE, || {
            let mut chunks = buffer.chunks_mut(READ_BUFFER_BYTES);
            let mut slices: [_; BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
            count = self.state.recv((&self.socket).into(), &mut slices, sources)?;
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
