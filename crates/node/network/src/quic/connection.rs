//! Moves messages between the queues and one established QUIC connection.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    sync::atomic::{AtomicUsize, Ordering},
    task::Poll,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use quinn::{Connection, PathStats};

use crate::{
    config::Priority, connection::ConnectionError, frame::FrameDecoder, metrics::NetworkMetrics,
    network::Mesh, outbound::Fragment, peer::Peer, socket::ACKNOWLEDGEMENT_TIMEOUT,
};

/// Writes to nearer peers count toward the rate but do not wait. Their losses are quickly repaired,
/// and a producer's parts for its relays must not queue behind the parts that it relays itself.
const MAX_UNPACED_RTT: Duration = Duration::from_millis(30);
const ACKNOWLEDGEMENT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Exchanges messages until the connection fails.
pub(crate) async fn exchange_messages(
    mesh: &Mesh,
    peer: &Peer,
    connection: Connection,
) -> ConnectionError {
    let reassembly_bytes = AtomicUsize::new(0);
    let mut writers: FuturesUnordered<_> = Priority::ALL
        .iter()
        .map(|&priority| write_stream(mesh, peer, &connection, priority))
        .collect();
    let mut readers: FuturesUnordered<_> = Priority::ALL
        .iter()
        .map(|_| read_stream(mesh, peer, &connection, &reassembly_bytes))
        .collect();
    tokio::select! {
        Some(Err(error)) = writers.next() => error.into(),
        Some(Err(error)) = readers.next() => error,
        () = monitor_acknowledgements(&mesh.metrics, &connection) => {
            io::Error::from(io::ErrorKind::TimedOut).into()
        }
    }
}

async fn write_stream(
    mesh: &Mesh,
    peer: &Peer,
    connection: &Connection,
    priority: Priority,
) -> io::Result<Infallible> {
    let mut stream = connection.open_uni().await?;
    stream.set_priority(-(priority as i32))?;
    loop {
        let fragments = poll_fn(|context| {
            let (waker, now) = (context.waker(), Instant::now());
            let fragments =
                peer.outbound.lock().take_fragments(&[priority], waker, now, &mesh.metrics);
            if fragments.is_empty() { Poll::Pending } else { Poll::Ready(fragments) }
        })
        .await;
        let mut chunks: Vec<_> = fragments.iter().flat_map(Fragment::to_chunks).collect();
        chunks.retain(|chunk| !chunk.is_empty());
        if priority == Priority::Witness {
            wait_for_pacer(mesh, connection, chunks.iter().map(Bytes::len).sum()).await;
        }
        stream.write_all_chunks(&mut chunks).await?;
    }
}

/// Returns at once for a write shorter than one packet.
async fn wait_for_pacer(mesh: &Mesh, connection: &Connection, byte_count: usize) {
    let path = connection.stats().path;
    let packet_count = byte_count / usize::from(path.current_mtu);
    let Some(endpoint) = mesh.quic_endpoint.as_ref().filter(|_| packet_count > 0) else { return };
    let delay = endpoint.pacer.lock().reserve_packets(packet_count, Instant::now());
    if !delay.is_zero() && path.rtt > MAX_UNPACED_RTT {
        tokio::time::sleep(delay).await;
    }
}

/// `reassembly_bytes` is the memory of incomplete messages on all streams of `connection`.
async fn read_stream(
    mesh: &Mesh,
    peer: &Peer,
    connection: &Connection,
    reassembly_bytes: &AtomicUsize,
) -> Result<Infallible, ConnectionError> {
    let mut stream = connection.accept_uni().await.map_err(io::Error::from)?;
    let mut decoder = FrameDecoder::new(mesh.max_message_bytes);
    loop {
        tokio::task::coop::consume_budget().await;
        let chunk = stream.read_chunk(usize::MAX, true).await.map_err(io::Error::from)?;
        let chunk = chunk.ok_or(ConnectionError::Closed)?;
        poll_fn(|context| mesh.inbound.lock().poll_capacity(peer.id, context)).await;
        let old_bytes = decoder.count_buffered_bytes();
        mesh.dispatch_frames(peer.id, &mut decoder, &chunk.bytes)?;
        let new_bytes = decoder.count_buffered_bytes();
        if new_bytes != old_bytes {
            let total_bytes = reassembly_bytes.load(Ordering::Relaxed) + new_bytes - old_bytes;
            reassembly_bytes.store(total_bytes, Ordering::Relaxed);
            mesh.report_reassembly_usage(peer.id, total_bytes);
        }
    }
}

/// Updates `metrics` until sent data has had no acknowledgement for `ACKNOWLEDGEMENT_TIMEOUT`. It
/// counts checks rather than elapsed time, which excludes pauses of the local process.
async fn monitor_acknowledgements(metrics: &NetworkMetrics, connection: &Connection) {
    let (mut ack_count, mut sent_count_at_last_ack, mut waiting_time) = (0, 0, Duration::ZERO);
    let mut reported = PathStats::default();
    while waiting_time < ACKNOWLEDGEMENT_TIMEOUT {
        tokio::time::sleep(ACKNOWLEDGEMENT_CHECK_INTERVAL).await;
        let statistics = connection.stats();
        metrics
            .quic_sent_packets
            .inc_by(statistics.path.sent_packets.saturating_sub(reported.sent_packets));
        metrics
            .quic_lost_packets
            .inc_by(statistics.path.lost_packets.saturating_sub(reported.lost_packets));
        reported = statistics.path;
        let sent_count = statistics.frame_tx.stream + statistics.frame_tx.ping;
        if statistics.frame_rx.acks > ack_count {
            (ack_count, sent_count_at_last_ack) = (statistics.frame_rx.acks, sent_count);
            waiting_time = Duration::ZERO;
        } else if sent_count > sent_count_at_last_ack {
            waiting_time += ACKNOWLEDGEMENT_CHECK_INTERVAL;
        }
    }
}
