//! Passes packets to the socket in as few system calls as possible, and counts them.

use std::time::Instant;

use quinn_proto::{Connection, Transmit};

use super::settings::{MAX_DATAGRAM_BYTES, get_header_bytes};

/// A write that was refused, because its datagrams exceed the MTU of the local interface.
#[derive(Clone, Copy)]
pub(super) struct OversizedDatagram {
    pub datagram_bytes: usize,
}

/// The sending side of a UDP socket.
pub(super) trait PacketSink {
    /// Sends `contents`, divided into datagrams of `transmit.segment_size`.
    fn send_packets(
        &mut self,
        transmit: Transmit,
        contents: &[u8],
    ) -> Result<(), OversizedDatagram>;
    /// Returns the number of datagrams that one call of `send_packets` accepts.
    fn get_max_segment_count(&self) -> usize;
    /// Returns whether earlier packets still wait for the socket.
    fn is_blocked(&self) -> bool;
    /// Returns the number of outbound packets of all processes that the host has dropped so far.
    fn count_host_drops(&self) -> u64;
}

/// A number of packets, and their size with IP and UDP headers.
#[derive(Default)]
pub(super) struct Traffic {
    pub packet_count: u64,
    pub byte_count: u64,
    /// The size of the smallest datagram that the sink refused as oversized.
    pub refused_bytes: Option<usize>,
}

impl Traffic {
    fn record_result(&mut self, result: Result<(), OversizedDatagram>) {
        let refused_bytes = result.err().map(|error| error.datagram_bytes);
        self.refused_bytes = self.refused_bytes.into_iter().chain(refused_bytes).min();
    }
}

/// Shared by all connections, so that its buffers stay in the cache.
#[derive(Default)]
pub(super) struct OutputBuffers {
    packets: Vec<u8>,
    batch: Vec<u8>,
}

/// Collects the packets of one connection.
pub(super) struct Output<'a> {
    sink: &'a mut dyn PacketSink,
    buffers: &'a mut OutputBuffers,
    /// Describes the first datagram of `buffers.batch`.
    batch_start: Option<Transmit>,
    traffic: Traffic,
    pub now: Instant,
}

impl<'a> Output<'a> {
    pub fn new(sink: &'a mut dyn PacketSink, buffers: &'a mut OutputBuffers, now: Instant) -> Self {
        Self { sink, buffers, batch_start: None, traffic: Traffic::default(), now }
    }

    /// Takes all packets that `connection` can send. Its next data starts a new packet.
    pub fn collect_packets(&mut self, connection: &mut Connection) {
        let max_count = self.compute_max_segment_count(connection.current_mtu().into());
        loop {
            self.buffers.packets.clear();
            let transmit = connection.poll_transmit(self.now, max_count, &mut self.buffers.packets);
            let Some(transmit) = transmit else { return };
            self.count_traffic(&transmit);
            if !self.can_extend_batch(&transmit) {
                self.send_batch();
            }
            if transmit.segment_size.is_some() {
                self.traffic.record_result(self.sink.send_packets(transmit, &self.buffers.packets));
            } else {
                self.buffers.batch.extend_from_slice(&self.buffers.packets);
                self.batch_start.get_or_insert(transmit);
            }
        }
    }

    /// Sends the remaining packets, and returns the total of all.
    pub fn finish(mut self) -> Traffic {
        self.send_batch();
        self.traffic
    }

    fn compute_max_segment_count(&self, segment_bytes: usize) -> usize {
        self.sink.get_max_segment_count().min(usize::from(MAX_DATAGRAM_BYTES) / segment_bytes)
    }

    fn count_traffic(&mut self, transmit: &Transmit) {
        let count = transmit.segment_size.map_or(1, |size| transmit.size.div_ceil(size)) as u64;
        let header_bytes = get_header_bytes(transmit.destination);
        self.traffic.packet_count += count;
        self.traffic.byte_count += transmit.size as u64 + count * u64::from(header_bytes);
    }

    /// The datagrams of a batch have equal sizes, except that the last one may be shorter.
    fn can_extend_batch(&self, transmit: &Transmit) -> bool {
        let batch_bytes = self.buffers.batch.len();
        self.batch_start.as_ref().is_some_and(|first| {
            transmit.segment_size.is_none()
                && transmit.destination == first.destination
                && transmit.size <= first.size
                && batch_bytes.is_multiple_of(first.size)
                && batch_bytes / first.size < self.compute_max_segment_count(first.size)
        })
    }

    fn send_batch(&mut self) {
        let Some(first) = self.batch_start.take() else { return };
        let size = self.buffers.batch.len();
        let segment_size = (size > first.size).then_some(first.size);
        let transmit = Transmit { size, segment_size, ..first };
        self.traffic.record_result(self.sink.send_packets(transmit, &self.buffers.batch));
        self.buffers.batch.clear();
    }
}
