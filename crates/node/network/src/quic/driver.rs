//! The task that connects the engine to the UDP socket and the clock.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::{Arc, Weak, atomic::Ordering},
    task::{Context, Poll},
    time::Instant,
};

use bytes::BytesMut;
use quinn_udp::{BATCH_SIZE, RecvMeta};
use tokio::{sync::mpsc, time::Sleep};

use super::{
    endpoint::{Incoming, SharedEngine},
    probe::is_probe,
    udp::{READ_BUFFER_BYTES, Socket},
};
use crate::{network::Mesh, overload::Backlog};

/// A full read of such datagrams is no larger than one that the kernel has coalesced.
const MAX_SHARING_DATAGRAM_BYTES: usize = 2048;
/// Bounds the discarding of stale datagrams during a flood.
const MAX_DISCARDED_READS: usize = 1024;

pub(crate) struct Driver {
    socket: Socket,
    shared: Arc<SharedEngine>,
    read_buffer: Vec<u8>,
    backlog: Backlog,
    /// Declared after `socket`, so that the end of this channel implies that the port is free.
    requests: mpsc::Sender<Incoming>,
}

impl Driver {
    pub(super) fn new(
        socket: Socket,
        shared: Arc<SharedEngine>,
        requests: mpsc::Sender<Incoming>,
    ) -> Self {
        let read_buffer = vec![0; BATCH_SIZE * READ_BUFFER_BYTES];
        Self { socket, shared, read_buffer, backlog: Backlog::default(), requests }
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
        let mut sources = [RecvMeta::default(); BATCH_SIZE];
        let mut count = self.socket.read_batch(&mut self.read_buffer, &mut sources);
        let (overload, read_at) = (&mesh.dial_limits.overload, tokio::time::Instant::now());
        if self.backlog.record_read(count == BATCH_SIZE, read_at) {
            overload.record_stale_datagrams(mesh.peers.iter().count(), read_at);
            for _ in 0..MAX_DISCARDED_READS {
                count = self.socket.read_batch(&mut self.read_buffer, &mut sources);
                if count < BATCH_SIZE {
                    break;
                }
            }
        }
        let (mut engine, now) = (self.shared.engine.lock(), Instant::now());
        let mut requests = Vec::new();
        let mut buffers = self.read_buffer.chunks(READ_BUFFER_BYTES);
        // Consecutive datagrams of one sender share an allocation. A buffered one keeps all of it.
        for run in sources[..count].chunk_by(|first, second| {
            first.addr == second.addr && first.len.max(second.len) <= MAX_SHARING_DATAGRAM_BYTES
        }) {
            let mut shared = BytesMut::with_capacity(run.iter().map(|source| source.len).sum());
            for (source, buffer) in run.iter().zip(&mut buffers) {
                for datagram in buffer[..source.len].chunks(source.stride.max(1)) {
                    if is_probe(datagram) && !overload.admit_probe(read_at) {
                        continue;
                    }
                    shared.extend_from_slice(datagram);
                    requests.extend(engine.handle_datagram(mesh, source, shared.split(), now));
                }
            }
        }
        let now = Instant::now();
        engine.poll_connections(mesh, &mut self.socket, now);
        let deadline = engine.get_next_deadline(&self.socket, now).map(Into::into);
        drop(engine);
        for request in requests {
            let _ = self.requests.try_send(Incoming::new(self.shared.clone(), request));
        }
        if let Some(deadline) = deadline.filter(|&deadline| deadline != timer.deadline()) {
            // `reset` would leave the earlier deadline in tokio's wheel, and wake the thread then.
            timer.set(tokio::time::sleep_until(deadline));
        }
        (deadline.is_some() && timer.poll(context).is_ready())
            || self.socket.poll_work(context).is_ready()
    }
}
