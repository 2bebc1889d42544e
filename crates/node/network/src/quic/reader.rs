//! Moves messages from the streams of one connection to the inbound queue.

use std::{
    task::{Context, Waker},
    time::{Duration, Instant},
};

use basalt_types::PeerId;
use quinn_proto::{Chunk, Connection, ReadError, StreamId};

use super::{
    record::RecordAssembler,
    repair::{RepairSymbol, is_repairable},
};
use crate::{
    config::{PRIORITY_COUNT, Priority},
    connection::ConnectionError,
    frame::FrameDecoder,
    network::Mesh,
};

/// A connection may run the Reed-Solomon decoder once in this time, on average. Two short packets
/// can start it, and it costs as much as about 50 others. Further losses await retransmission.
const DECODING_INTERVAL: Duration = Duration::from_millis(250);
const DECODING_BURST_COUNT: u32 = 8;

struct InboundStream {
    assembler: RecordAssembler,
    decoder: FrameDecoder,
}

impl InboundStream {
    fn add_data(&mut self, mesh: &Mesh, peer: PeerId, chunk: Chunk) -> Result<(), ConnectionError> {
        self.assembler.add_data(chunk.offset, &chunk.bytes, |content| {
            Ok(mesh.dispatch_frames(peer, &mut self.decoder, content)?)
        })
    }

    fn dispatch_records(&mut self, mesh: &Mesh, peer: PeerId) -> Result<(), ConnectionError> {
        self.assembler
            .deliver_records(|record| Ok(mesh.dispatch_frames(peer, &mut self.decoder, record)?))
    }
}

pub(super) struct Reader {
    peer: PeerId,
    streams: [InboundStream; PRIORITY_COUNT],
    /// The usage last reported to the reassembly budget.
    reassembly_bytes: usize,
    /// When the token bucket of the decoder is full again.
    decodings_refilled_at: Instant,
}

impl Reader {
    pub fn new(mesh: &Mesh, peer: PeerId, now: Instant) -> Self {
        let streams = Priority::ALL.map(|priority| InboundStream {
            assembler: RecordAssembler::new(is_repairable(&mesh.peers[peer], priority)),
            decoder: FrameDecoder::new(mesh.max_message_bytes),
        });
        Self { peer, streams, reassembly_bytes: 0, decodings_refilled_at: now }
    }

    /// Returns whether no message is partly received.
    pub fn is_between_messages(&self) -> bool {
        self.reassembly_bytes == 0
    }

    /// Reads and removes `unread_streams`, and then reads the repair packets. If the inbound queue
    /// fills first, it wakes `waker` once it has capacity again.
    pub fn read_messages(
        &mut self,
        mesh: &Mesh,
        connection: &mut Connection,
        unread_streams: &mut Vec<StreamId>,
        waker: &Waker,
        now: Instant,
    ) -> Result<(), ConnectionError> {
        let (peer, context) = (self.peer, Context::from_waker(waker));
        let has_capacity = || mesh.inbound.lock().poll_capacity(peer, &context).is_ready();
        'streams: while let Some(&id) = unread_streams.first() {
            let stream = self.streams.get_mut(id.index() as usize - 1);
            let stream = stream.ok_or(ConnectionError::Closed)?;
            let mut source = connection.recv_stream(id);
            let mut chunks = source.read(false).map_err(|_| ConnectionError::Closed)?;
            loop {
                if !has_capacity() {
                    break 'streams;
                }
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => stream.add_data(mesh, peer, chunk)?,
                    Err(ReadError::Blocked) => break,
                    Ok(None) | Err(ReadError::Reset(_)) => return Err(ConnectionError::Closed),
                }
            }
            unread_streams.remove(0);
        }
        while unread_streams.is_empty()
            && has_capacity()
            && let Some(packet) = connection.datagrams().recv()
        {
            let symbol = RepairSymbol::decode(&packet)?;
            self.add_symbol(mesh, symbol, now)?;
        }
        let byte_counts = self.streams.iter().map(|stream| {
            stream.assembler.count_buffered_bytes() + stream.decoder.count_buffered_bytes()
        });
        mesh.report_reassembly_usage(peer, &mut self.reassembly_bytes, byte_counts.sum());
        Ok(())
    }

    fn add_symbol(
        &mut self,
        mesh: &Mesh,
        symbol: RepairSymbol,
        now: Instant,
    ) -> Result<(), ConnectionError> {
        let needs_decoder = symbol.layout.count_symbols() > 1;
        let refilled_at = self.decodings_refilled_at.max(now) + DECODING_INTERVAL;
        if needs_decoder && refilled_at > now + DECODING_BURST_COUNT * DECODING_INTERVAL {
            return Ok(());
        }
        let stream = &mut self.streams[symbol.layout.priority as usize];
        let restored_count = stream.assembler.add_symbol(symbol)?;
        if needs_decoder && restored_count > 0 {
            self.decodings_refilled_at = refilled_at;
        }
        mesh.metrics.quic_restored_packets.inc_by(restored_count as u64);
        stream.dispatch_records(mesh, self.peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Transport,
        frame::{FrameKind, Header},
        quic::repair::RecordLayout,
        tests::build_config,
    };

    #[test]
    fn limits_rate_of_decodings() {
        let config = build_config(&[([127, 0, 0, 1], 1).into(); 2], 0, Transport::Tcp);
        let ((mesh, _), start) = (Mesh::new(&config).unwrap(), Instant::now());
        let mut reader = Reader::new(&mesh, PeerId(1), start);
        let header = Header::new(Priority::Witness, FrameKind::Message, 0, &[0; 1010]);
        let record = [&1020u32.to_le_bytes()[..], &header.encode(), &[0; 1010]].concat();
        let message_counts = [0, 1].map(|second| {
            for offset in (0..20).map(|index| 1024 * index) {
                let layout = RecordLayout {
                    priority: Priority::Witness,
                    offset,
                    record_bytes: 1024,
                    symbol_bytes: 512,
                    repair_count: 2,
                };
                for packet in layout.encode_packets(&record) {
                    let now = start + Duration::from_secs(second);
                    reader.add_symbol(&mesh, RepairSymbol::decode(&packet).unwrap(), now).unwrap();
                }
            }
            std::iter::from_fn(|| mesh.inbound.lock().pop()).count()
        });
        assert_eq!(message_counts, [8, 4]);
    }
}
