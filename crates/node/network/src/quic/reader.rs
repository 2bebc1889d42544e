//! Moves messages from the streams of one connection to the inbound queue.

use std::task::{Context, Waker};

use basalt_types::PeerId;
use quinn_proto::{Connection, ReadError, StreamId};

use super::{record::RecordAssembler, repair::RepairSymbol};
use crate::{
    config::PRIORITY_COUNT, connection::ConnectionError, frame::FrameDecoder, network::Mesh,
};

struct InboundStream {
    assembler: RecordAssembler,
    decoder: FrameDecoder,
}

impl InboundStream {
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
}

impl Reader {
    pub fn new(mesh: &Mesh, peer: PeerId) -> Self {
        let streams = std::array::from_fn(|_| InboundStream {
            assembler: RecordAssembler::default(),
            decoder: FrameDecoder::new(mesh.max_message_bytes),
        });
        Self { peer, streams, reassembly_bytes: 0 }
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
                    Ok(Some(chunk)) => stream.assembler.add_data(chunk.offset, &chunk.bytes),
                    Err(ReadError::Blocked) => break,
                    Ok(None) | Err(ReadError::Reset(_)) => return Err(ConnectionError::Closed),
                }
                stream.dispatch_records(mesh, peer)?;
            }
            unread_streams.remove(0);
        }
        while unread_streams.is_empty()
            && has_capacity()
            && let Some(packet) = connection.datagrams().recv()
        {
            let symbol = RepairSymbol::decode(&packet)?;
            let stream = &mut self.streams[symbol.layout.priority as usize];
            mesh.metrics.quic_restored_packets.inc_by(stream.assembler.add_symbol(symbol)? as u64);
            stream.dispatch_records(mesh, peer)?;
        }
        let byte_counts = self.streams.iter().map(|stream| {
            stream.assembler.count_buffered_bytes() + stream.decoder.count_buffered_bytes()
        });
        mesh.report_reassembly_usage(peer, &mut self.reassembly_bytes, byte_counts.sum());
        Ok(())
    }
}
