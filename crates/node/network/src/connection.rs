//! Moves messages between the queues and one established TCP connection.
//!
//! This drives rustls directly, because its stream adapter reads 4 kB per system call.

use std::{
    cell::RefCell,
    io::{self, BufRead, IoSlice, Write},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Instant,
};

use tokio::{
    io::{AsyncRead, ReadBuf},
    net::TcpStream,
    time::{Sleep, sleep},
};

use crate::{
    config::Priority,
    frame::{FrameDecoder, FrameError},
    network::Mesh,
    outbound::Fragment,
    peer::Peer,
    quic::RecordError,
    rate_limit::count_input_units,
    socket::estimate_route_mtu,
    tls::TlsStream,
};

const READ_BUFFER_BYTES: usize = 128 << 10;
/// Reads, and writes, after which a connection yields to the other tasks of its thread.
const MAX_OPERATIONS_PER_POLL: usize = 4;
/// The headers of IPv4, and of TCP with timestamps.
const PACKET_HEADER_BYTES: usize = 52;

thread_local! {
    /// Shared by all connections of a thread, so it stays in cache and idle connections own none.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
}

/// The reason why an established connection ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error("closed by the peer")]
    Closed,
    #[error("replaced by a newer connection")]
    Replaced,
    #[error("the peer held too much of an exhausted memory budget")]
    Evicted,
    #[error("the key of the peer is no longer allowed")]
    Revoked,
    #[error("the peer acknowledges pings, but almost no data")]
    Lossy,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Record(#[from] RecordError),
}

impl ConnectionError {
    pub fn as_label(&self) -> &'static str {
        match self {
            Self::Io(error) if error.kind() == io::ErrorKind::TimedOut => "timeout",
            Self::Closed | Self::Io(_) => "closed",
            Self::Replaced => "replaced",
            Self::Evicted => "evicted",
            Self::Revoked => "revoked",
            Self::Lossy => "lossy",
            Self::Tls(_) | Self::Frame(_) | Self::Record(_) => "malformed",
        }
    }
}

type PollResult = Poll<Result<(), ConnectionError>>;

pub(crate) struct Connection<'a> {
    mesh: &'a Mesh,
    peer: &'a Peer,
    socket: TcpStream,
    session: rustls::Connection,
    decoder: FrameDecoder,
    /// The usage last reported to the reassembly budget.
    reassembly_bytes: usize,
    /// The MTU of the route, if the peer is in another region.
    cross_region_mtu: Option<u32>,
    /// Exists while the peer is over its input limit.
    read_timer: Option<Pin<Box<Sleep>>>,
}

impl<'a> Connection<'a> {
    pub fn new(mesh: &'a Mesh, peer: &'a Peer, stream: TlsStream) -> Self {
        let (socket, mut session): (_, rustls::Connection) = match stream {
            TlsStream::Client(stream) => {
                let (socket, session) = stream.into_inner();
                (socket, session.into())
            }
            TlsStream::Server(stream) => {
                let (socket, session) = stream.into_inner();
                (socket, session.into())
            }
        };
        // `poll_write` bounds this buffer: it encrypts one batch at a time.
        session.set_buffer_limit(None);
        let decoder = FrameDecoder::new(mesh.max_message_bytes);
        let cross_region_mtu =
            socket.peer_addr().ok().filter(|_| peer.region.is_remote).map(estimate_route_mtu);
        Self {
            mesh,
            peer,
            socket,
            session,
            decoder,
            reassembly_bytes: 0,
            cross_region_mtu,
            read_timer: None,
        }
    }

    /// Exchanges messages until the connection fails.
    pub async fn exchange_messages(&mut self) -> ConnectionError {
        // The last read of the handshake may have included messages.
        if let Err(error) = self.deliver_plaintext() {
            return error;
        }
        std::future::poll_fn(|context| match self.poll_repeatedly(context, Self::poll_write) {
            Poll::Pending => self.poll_repeatedly(context, Self::poll_read),
            failure => failure,
        })
        .await
    }

    fn poll_repeatedly(
        &mut self,
        context: &mut Context<'_>,
        operation: impl Fn(&mut Self, &mut Context<'_>) -> PollResult,
    ) -> Poll<ConnectionError> {
        for _ in 0..MAX_OPERATIONS_PER_POLL {
            if let Err(error) = ready!(operation(self, context)) {
                return Poll::Ready(error);
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> PollResult {
        ready!(self.socket.poll_write_ready(context))?;
        if !self.session.wants_write() {
            let (now, metrics) = (Instant::now(), &self.mesh.metrics);
            let fragments = self.peer.outbound.lock().take_fragments(
                &Priority::ALL,
                usize::MAX,
                context.waker(),
                now,
                metrics,
            );
            if fragments.is_empty() {
                return Poll::Pending;
            }
            let slices: Vec<_> =
                fragments.iter().flat_map(Fragment::as_slices).map(IoSlice::new).collect();
            let byte_count = self.session.writer().write_vectored(&slices)?;
            if byte_count < slices.iter().map(|slice| slice.len()).sum() {
                return Poll::Ready(Err(rustls::Error::EncryptError.into()));
            }
        }
        match self.session.write_tls(&mut SocketWriter(&self.socket)) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                Poll::Ready(Err(error.into()))
            }
            Err(_) => Poll::Ready(Ok(())),
            Ok(byte_count) => {
                self.count_cross_region_bytes(byte_count);
                Poll::Ready(Ok(()))
            }
        }
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> PollResult {
        ready!(self.socket.poll_read_ready(context))?;
        ready!(self.mesh.inbound.lock().poll_capacity(self.peer.id, context));
        ready!(self.poll_input_limit(context));
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            // Unlike `try_read`, this clears readiness after a short read and saves a system call.
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
            self.peer.input_limit.lock().charge_units(count_input_units(buffer.filled().len()));
            Poll::Ready(self.process_ciphertext(buffer.filled()))
        })
    }

    fn poll_input_limit(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            if let Some(timer) = &mut self.read_timer {
                ready!(timer.as_mut().poll(context));
                self.read_timer = None;
            }
            let delay = self.peer.input_limit.lock().compute_delay(Instant::now());
            if delay.is_zero() {
                return Poll::Ready(());
            }
            self.mesh.metrics.limited_inputs.inc();
            self.read_timer = Some(Box::pin(sleep(delay)));
        }
    }

    fn process_ciphertext(&mut self, mut ciphertext: &[u8]) -> Result<(), ConnectionError> {
        loop {
            if self.session.read_tls(&mut ciphertext)? == 0 {
                return Err(ConnectionError::Closed);
            }
            self.deliver_plaintext()?;
            if ciphertext.is_empty() {
                // rustls shrinks its record buffer only at the start of a read.
                let _ = self.session.read_tls(&mut BlockedReader);
                let byte_count = self.decoder.count_buffered_bytes();
                self.mesh.report_reassembly_usage(
                    self.peer.id,
                    &mut self.reassembly_bytes,
                    byte_count,
                );
                self.count_cross_region_bytes(0);
                return Ok(());
            }
        }
    }

    fn deliver_plaintext(&mut self) -> Result<(), ConnectionError> {
        let mut remaining_bytes = self.session.process_new_packets()?.plaintext_bytes_to_read();
        let mut reader = self.session.reader();
        while remaining_bytes > 0 {
            let plaintext = reader.fill_buf()?;
            let byte_count = plaintext.len();
            self.mesh.dispatch_frames(self.peer.id, &mut self.decoder, plaintext)?;
            reader.consume(byte_count);
            remaining_bytes -= byte_count;
        }
        Ok(())
    }

    /// Estimates the wire bytes of a write of `byte_count`, or of an acknowledgement if that is 0.
    fn count_cross_region_bytes(&self, byte_count: usize) {
        if let Some(mtu) = self.cross_region_mtu {
            let packet_count = byte_count.div_ceil(mtu as usize - PACKET_HEADER_BYTES).max(1);
            let wire_bytes = byte_count + packet_count * PACKET_HEADER_BYTES;
            self.mesh.metrics.cross_region_bytes.inc_by(wire_bytes as u64);
        }
    }
}

/// A reader that never has data.
struct BlockedReader;

impl io::Read for BlockedReader {
    fn read(&mut self, _buffer: &mut [u8]) -> io::Result<usize> {
        Err(io::ErrorKind::WouldBlock.into())
    }
}

/// Adapts a non-blocking socket to the `Write` interface that rustls requires.
struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
