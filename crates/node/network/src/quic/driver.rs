//! The task that connects the engine to the UDP socket and the clock.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io::{self, IoSliceMut},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    pin::{Pin, pin},
    sync::{Arc, Weak, atomic::Ordering},
    task::{Context, Poll},
    time::Instant,
};

use bytes::BytesMut;
use quinn_proto::Transmit;
use quinn_udp::{BATCH_SIZE, EcnCodepoint, RecvMeta, UdpSocketState};
use socket2::SockRef;
use tokio::{io::Interest, sync::mpsc, time::Sleep};

use super::{
    endpoint::{Incoming, SharedEngine},
    output::PacketSink,
};
use crate::network::Mesh;

/// All witness parts of a height can arrive at the one socket while the process has no core.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Holds the largest datagram, or all datagrams that the kernel has coalesced.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// Writes that wait for a full socket. Further ones are dropped, and count as packet loss.
const MAX_BLOCKED_WRITES: usize = 256;

pub(super) struct Socket {
    socket: tokio::net::UdpSocket,
    state: UdpSocketState,
    blocked_writes: VecDeque<(Transmit, Vec<u8>)>,
}

impl Socket {
    pub fn bind(listen_address: Option<SocketAddr>) -> io::Result<Self> {
        let socket = match listen_address {
            Some(address) => UdpSocket::bind(address),
            None => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))
                .or_else(|_| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))),
        }?;
        enlarge_buffers(&socket)?;
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Self { socket: socket.try_into()?, state, blocked_writes: VecDeque::new() })
    }

    pub fn is_ipv6(&self) -> io::Result<bool> {
        Ok(self.socket.local_addr()?.is_ipv6())
    }

    /// Returns false if the socket is full. Any other error is packet loss.
    fn try_write(&self, transmit: &Transmit, contents: &[u8]) -> bool {
        let transmit = quinn_udp::Transmit {
            destination: transmit.destination,
            ecn: transmit.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8)),
            contents,
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip,
        };
        let write = || self.state.send((&self.socket).into(), &transmit);
        self.socket.try_io(Interest::WRITABLE, write).is_ok()
    }

    /// Repeats the blocked writes. If some remain, the socket wakes `context` once it has space.
    fn flush_writes(&mut self, context: &mut Context<'_>) {
        while let Some((transmit, contents)) = self.blocked_writes.front()
            && let Poll::Ready(Ok(())) = self.socket.poll_send_ready(context)
        {
            if self.try_write(transmit, contents) {
                self.blocked_writes.pop_front();
            }
        }
    }

    /// Reads once. Returns the number of filled `sources`, each with its chunk of `buffer`.
    fn read_batch(&self, buffer: &mut [u8], sources: &mut [RecvMeta; BATCH_SIZE]) -> usize {
        let mut count = 0;
        // An error of a UDP socket concerns one earlier packet.
        let _ = self.socket.try_io(Interest::READABLE, || {
            let mut slices =
                Vec::from_iter(buffer.chunks_mut(READ_BUFFER_BYTES).map(IoSliceMut::new));
            count = self.state.recv((&self.socket).into(), &mut slices, sources)?;
            // Clearing the readiness after a short read saves a system call.
            if count < BATCH_SIZE { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        count
    }
}

impl PacketSink for Socket {
    fn send_packets(&mut self, transmit: Transmit, contents: &[u8]) {
        let is_written = !self.is_blocked() && self.try_write(&transmit, contents);
        if !is_written && self.blocked_writes.len() < MAX_BLOCKED_WRITES {
            self.blocked_writes.push_back((transmit, contents.to_vec()));
        }
    }

    fn get_max_segment_count(&self) -> usize {
        self.state.max_gso_segments()
    }

    fn is_blocked(&self) -> bool {
        !self.blocked_writes.is_empty()
    }
}

pub(crate) struct Driver {
    socket: Socket,
    shared: Arc<SharedEngine>,
    read_buffer: Vec<u8>,
    /// Declared after `socket`, so that the end of this channel implies that the port is free.
    requests: mpsc::Sender<Incoming>,
}

impl Driver {
    pub(super) fn new(
        socket: Socket,
        shared: Arc<SharedEngine>,
        requests: mpsc::Sender<Incoming>,
    ) -> Self {
        Self { socket, shared, read_buffer: vec![0; BATCH_SIZE * READ_BUFFER_BYTES], requests }
    }

    /// Drives all connections until the endpoint is shut down or dropped.
    pub async fn drive_connections(mut self, mesh: Weak<Mesh>) {
        let mut timer = pin!(tokio::time::sleep_until(Instant::now().into()));
        poll_fn(|context| {
            self.shared.wakeups.driver.register(context.waker());
            let mesh = mesh.upgrade().filter(|_| !self.shared.is_stopping.load(Ordering::SeqCst));
            let Some(mesh) = mesh else { return Poll::Ready(()) };
            if self.run_iteration(&mesh, timer.as_mut(), context) {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await;
        self.shared.engine.lock().close_connections(&mut self.socket, Instant::now());
    }

    /// Handles one batch of datagrams and everything that is due. Returns whether work remains.
    fn run_iteration(
        &mut self,
        mesh: &Mesh,
        mut timer: Pin<&mut Sleep>,
        context: &mut Context<'_>,
    ) -> bool {
        self.socket.flush_writes(context);
        let mut sources = [RecvMeta::default(); BATCH_SIZE];
        let count = self.socket.read_batch(&mut self.read_buffer, &mut sources);
        let (mut engine, now) = (self.shared.engine.lock(), Instant::now());
        let mut requests = Vec::new();
        let buffers = self.read_buffer.chunks(READ_BUFFER_BYTES);
        for (source, buffer) in sources[..count].iter().zip(buffers) {
            let mut datagrams = BytesMut::from(&buffer[..source.len]);
            while !datagrams.is_empty() {
                let datagram = datagrams.split_to(source.stride.min(datagrams.len()));
                requests.extend(engine.handle_datagram(source, datagram, now));
            }
        }
        engine.poll_connections(mesh, &mut self.socket, Instant::now());
        let deadline = engine.get_next_deadline(&self.socket).map(Into::into);
        drop(engine);
        for request in requests {
            let _ = self.requests.try_send(Incoming::new(self.shared.clone(), request));
        }
        if let Some(deadline) = deadline.filter(|&deadline| deadline != timer.deadline()) {
            timer.as_mut().reset(deadline);
        }
        (deadline.is_some() && timer.poll(context).is_ready())
            || self.socket.socket.poll_recv_ready(context).is_ready()
            || (self.socket.is_blocked() && self.socket.socket.poll_send_ready(context).is_ready())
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
