//! Moves the messages of one priority from the outbound queue to their stream.

use std::task::Waker;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, StreamId, WriteError};

use super::{
    output::Output,
    record::encode_record,
    repair::{LossRate, RecordLayout, is_repairable},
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
    unsent: Vec<Bytes>,
    offset: u64,
    /// Whether the stream waits for flow control credit.
    pub is_blocked: bool,
}

impl Writer {
    pub fn new(priority: Priority) -> Self {
        Self { priority, unsent: Vec::new(), offset: 0, is_blocked: false }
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
        let (priority, start_offset, mut repair_packets) = (self.priority, self.offset, Vec::new());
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
            let record_bytes = self.unsent.iter().map(Bytes::len).sum();
            if mesh.sends_repair_packets
                && is_repairable(peer, priority)
                && let Some(max_bytes) = connection.datagrams().max_size()
                && let Some(layout) = RecordLayout::plan_repair(
                    (priority, self.offset),
                    record_bytes,
                    max_bytes,
                    loss_rate,
                )
            {
                let record = Bytes::from(self.unsent.concat());
                let symbols = record.chunks(layout.symbol_bytes);
                self.unsent = symbols.map(|symbol| record.slice_ref(symbol)).collect();
                repair_packets = layout.encode_packets(&record);
            }
        }
        let id = StreamId::new(connection.side(), Dir::Uni, 1 + priority as u64);
        let (mut chunks, mut index) = (std::mem::take(&mut self.unsent), 0);
        while index < chunks.len() {
            // Each symbol needs its own packet.
            let end = if repair_packets.is_empty() { chunks.len() } else { index + 1 };
            match connection.send_stream(id).write_chunks(&mut chunks[index..end]) {
                Ok(written) => {
                    index += written.chunks;
                    self.offset += written.bytes as u64;
                }
                Err(WriteError::Blocked) => {
                    (self.unsent, self.is_blocked) = (chunks.split_off(index), true);
                    return Ok((self.offset - start_offset) as usize);
                }
                Err(_) => return Err(ConnectionError::Closed),
            }
            output.collect_packets(connection);
        }
        for packet in repair_packets {
            if connection.datagrams().send(packet, true).is_ok() {
                mesh.metrics.quic_repair_packets.inc();
                output.collect_packets(connection);
            }
        }
        Ok((self.offset - start_offset) as usize)
    }
}
