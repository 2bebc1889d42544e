//! Moves the messages of one priority from the outbound queue to their stream.

use std::task::Waker;

use bytes::{Buf, Bytes};
use quinn_proto::{Connection, Dir, StreamId, WriteError};

use super::{
    output::Output,
    record::encode_record,
    repair::{LossRate, RecordLayout},
};
use crate::{config::Priority, connection::ConnectionError, network::Mesh, peer::Peer};

/// How the state of a region shapes the next record.
#[derive(Clone, Copy)]
pub(super) struct RecordPolicy {
    /// The size from which the record takes no further fragment.
    pub threshold_bytes: usize,
    pub loss_rate: LossRate,
}

pub(super) struct Writer {
    priority: Priority,
    /// The part of the current record that the stream has not accepted, and its stream offset.
    unsent: Bytes,
    offset: u64,
    /// Whether the stream waits for flow control credit.
    pub is_blocked: bool,
}

impl Writer {
    pub fn new(priority: Priority) -> Self {
        Self { priority, unsent: Bytes::new(), offset: 0, is_blocked: false }
    }

    /// Returns whether there is a record to write. If the queue is empty, a push wakes `waker`.
    pub fn has_record(&self, peer: &Peer, waker: &Waker) -> bool {
        !self.is_blocked
            && (!self.unsent.is_empty() || peer.outbound.lock().has_fragment(self.priority, waker))
    }

    /// Sends one record and its repair packets. Returns the number of bytes written.
    pub fn write_record(
        &mut self,
        (mesh, peer): (&Mesh, &Peer),
        connection: &mut Connection,
        output: &mut Output,
        RecordPolicy { threshold_bytes, loss_rate }: RecordPolicy,
        waker: &Waker,
    ) -> Result<usize, ConnectionError> {
        let (priority, mut layout) = (self.priority, None);
        if self.unsent.is_empty() {
            let fragments = peer.outbound.lock().take_fragments(
                &[priority],
                threshold_bytes,
                waker,
                output.now,
                &mesh.metrics,
            );
            if fragments.is_empty() {
                return Ok(0);
            }
            self.unsent = encode_record(&fragments);
            if mesh.sends_repair_packets
                && peer.region.is_remote
                && priority != Priority::Sync
                && let Some(max_bytes) = connection.datagrams().max_size()
            {
                let position = (priority, self.offset);
                layout =
                    RecordLayout::plan_repair(position, self.unsent.len(), max_bytes, loss_rate);
            }
        }
        let record = self.unsent.clone();
        let id = StreamId::new(connection.side(), Dir::Uni, 1 + priority as u64);
        let max_write_bytes = layout.map_or(usize::MAX, |layout| layout.symbol_bytes);
        while !self.unsent.is_empty() {
            let chunk = self.unsent.slice(..max_write_bytes.min(self.unsent.len()));
            match connection.send_stream(id).write_chunks(&mut [chunk]) {
                Ok(written) => {
                    self.unsent.advance(written.bytes);
                    self.offset += written.bytes as u64;
                }
                Err(WriteError::Blocked) => {
                    self.is_blocked = true;
                    return Ok(record.len() - self.unsent.len());
                }
                Err(_) => return Err(ConnectionError::Closed),
            }
            output.collect_packets(connection);
        }
        // An empty slice would keep the record's allocation.
        self.unsent = Bytes::new();
        for packet in layout.iter().flat_map(|layout| layout.encode_packets(&record)) {
            if connection.datagrams().send(packet, true).is_ok() {
                mesh.metrics.quic_repair_packets.inc();
                output.collect_packets(connection);
            }
        }
        Ok(record.len())
    }
}
