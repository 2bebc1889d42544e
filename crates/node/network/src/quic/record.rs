//! Records, the units in which a stream is paced and repaired.
//!
//! A record is a little-endian `u32` length followed by that many bytes of fragments.

use std::ops::Range;

use bytes::{BufMut, Bytes, BytesMut};
use rangemap::RangeSet;

use super::{repair::RepairSymbol, settings::STREAM_WINDOW_BYTES};
use crate::outbound::Fragment;

const LENGTH_BYTES: usize = size_of::<u32>();
/// Includes the length. It exceeds the longest write of the outbound queue.
pub(super) const MAX_RECORD_BYTES: usize = 129 << 10;
/// A shorter payload is copied, which costs less than tracking a further chunk.
const MIN_SHARED_BYTES: usize = 2048;
/// Stored symbols of the incomplete records of one stream. Further ones are ignored.
const MAX_STORED_SYMBOLS: usize = 128;
/// Repairs after which further ones wait until retransmissions have closed all gaps of the stream.
/// quinn tracks each gap, so a peer that never retransmits could otherwise exhaust the memory.
const MAX_UNCONFIRMED_REPAIRS: usize = 1024;
/// The memory of one received range, here and in quinn.
const RANGE_OVERHEAD_BYTES: usize = 96;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum RecordError {
    #[error("record_bytes {record_bytes} exceeds the limit of {MAX_RECORD_BYTES}")]
    Oversized { record_bytes: u64 },
    #[error("repair packet of {byte_count} bytes has an invalid layout")]
    MalformedRepair { byte_count: usize },
    #[error("repair packets are inconsistent: {0}")]
    UndecodableRepair(reed_solomon_simd::Error),
}

/// Returns the record of `fragments` in chunks. Long payloads stay shared with all other recipients.
pub(super) fn encode_record(fragments: &[Fragment]) -> Vec<Bytes> {
    let lengths = fragments.iter().flat_map(Fragment::as_slices).map(<[u8]>::len);
    let copied_bytes: usize = lengths.clone().filter(|&length| length < MIN_SHARED_BYTES).sum();
    let (mut chunks, mut copied) =
        (Vec::new(), BytesMut::with_capacity(LENGTH_BYTES + copied_bytes));
    copied.put_u32_le(lengths.sum::<usize>() as u32);
    for fragment in fragments {
        let [header, payload] = fragment.as_slices();
        copied.put_slice(header);
        if payload.len() < MIN_SHARED_BYTES {
            copied.put_slice(payload);
        } else {
            chunks.extend([copied.split().freeze(), fragment.share_payload()]);
        }
    }
    chunks.extend((!copied.is_empty()).then(|| copied.freeze()));
    chunks
}

/// Returns the number of bytes that follow `length` in its record.
fn decode_length(length: [u8; LENGTH_BYTES]) -> Result<usize, RecordError> {
    let content_bytes = u32::from_le_bytes(length);
    let record_bytes = LENGTH_BYTES as u64 + u64::from(content_bytes);
    if record_bytes > MAX_RECORD_BYTES as u64 {
        return Err(RecordError::Oversized { record_bytes });
    }
    Ok(content_bytes as usize)
}

/// Reassembles the records of one stream from unordered data and repair symbols.
#[derive(Default)]
pub(super) struct RecordAssembler {
    /// Whether repair symbols may follow, which need the received bytes of an incomplete record.
    expects_repair: bool,
    /// The stream from `buffer_offset`, with zeros outside of `ranges`.
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// The stream offsets that have been received or restored.
    ranges: RangeSet<u64>,
    /// The stream offset up to which the content has been delivered.
    delivered_offset: u64,
    /// The rest of a partly delivered record. If it is 0, a record starts at `delivered_offset`.
    undelivered_bytes: usize,
    symbols: Vec<RepairSymbol>,
    /// The number of bytes that arrived in the stream itself, and their highest end offset.
    received_bytes: u64,
    received_end: u64,
    unconfirmed_repair_count: usize,
}

impl RecordAssembler {
    pub fn new(expects_repair: bool) -> Self {
        Self { expects_repair, ..Self::default() }
    }

    /// Adds stream data that no earlier call has included, and passes the content that is now in order
    /// to `deliver`. Data is buffered only after a gap, or while its record may need a repair.
    pub fn add_data<E: From<RecordError>>(
        &mut self,
        mut offset: u64,
        mut data: &[u8],
        mut deliver: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.received_bytes += data.len() as u64;
        self.received_end = self.received_end.max(offset + data.len() as u64);
        if self.received_bytes == self.received_end {
            self.unconfirmed_repair_count = 0;
        }
        while self.buffer.is_empty() && offset == self.delivered_offset && !data.is_empty() {
            let (content_bytes, input) = match (self.undelivered_bytes, data.split_first_chunk()) {
                (0, Some((&length, input))) => (decode_length(length)?, input),
                (0, None) => break,
                (content_bytes, _) => (content_bytes, data),
            };
            if self.expects_repair && input.len() < content_bytes {
                break;
            }
            let (content, remainder) = input.split_at(content_bytes.min(input.len()));
            deliver(content)?;
            (offset, data) = (offset + (data.len() - remainder.len()) as u64, remainder);
            self.undelivered_bytes = content_bytes - content.len();
            self.discard_prefix(offset);
        }
        self.store_bytes(offset, data);
        self.deliver_records(deliver)
    }

    /// Returns the number of lost packets that `symbol` has restored.
    pub fn add_symbol(&mut self, symbol: RepairSymbol) -> Result<usize, RecordError> {
        let layout = symbol.layout;
        let distance = layout.offset.checked_sub(self.delivered_offset);
        if distance.is_none_or(|distance| distance > STREAM_WINDOW_BYTES.into())
            || self.symbols.len() >= MAX_STORED_SYMBOLS
            || self.unconfirmed_repair_count >= MAX_UNCONFIRMED_REPAIRS
        {
            return Ok(0);
        }
        let is_received = |&index: &usize| self.get_bytes(layout.get_symbol_range(index)).is_some();
        let indexes = Vec::from_iter((0..layout.count_symbols()).filter(is_received));
        let missing_count = layout.count_symbols() - indexes.len();
        if missing_count == 0 {
            return Ok(0);
        }
        self.symbols.push(symbol);
        if self.symbols.iter().filter(|stored| stored.layout == layout).count() < missing_count {
            return Ok(0);
        }
        let repairs = self.symbols.extract_if(.., |stored| stored.layout == layout).collect();
        let get_symbol = |index| Some((index, self.get_bytes(layout.get_symbol_range(index))?));
        let data = indexes.into_iter().filter_map(get_symbol);
        for (index, bytes) in layout.restore_symbols(data, repairs)? {
            let range = layout.get_symbol_range(index);
            self.store_bytes(range.start, &bytes[..(range.end - range.start) as usize]);
        }
        self.unconfirmed_repair_count += 1;
        Ok(missing_count)
    }

    /// Passes the content of each complete record to `deliver`, in order.
    pub fn deliver_records<E: From<RecordError>>(
        &mut self,
        mut deliver: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        loop {
            let (mut start, mut content_bytes) = (self.delivered_offset, self.undelivered_bytes);
            if content_bytes == 0 {
                start += LENGTH_BYTES as u64;
                let length = self.get_bytes(self.delivered_offset..start);
                let Some(&length) = length.and_then(<[u8]>::first_chunk) else { return Ok(()) };
                content_bytes = decode_length(length)?;
            }
            let end = start + content_bytes as u64;
            let Some(record) = self.get_bytes(self.delivered_offset..end) else {
                if !self.buffer.is_empty() {
                    self.buffer.reserve(self.get_index(end).saturating_sub(self.buffer.len()));
                }
                return Ok(());
            };
            deliver(&record[record.len() - content_bytes..])?;
            self.undelivered_bytes = 0;
            self.discard_prefix(end);
        }
    }

    /// Returns the memory allocated for incomplete records.
    pub fn count_buffered_bytes(&self) -> usize {
        let symbol_sizes = self.symbols.iter().map(|symbol| symbol.layout.symbol_bytes);
        let gap_count = self.ranges.len().saturating_sub(1);
        self.buffer.capacity() + symbol_sizes.sum::<usize>() + gap_count * RANGE_OVERHEAD_BYTES
    }

    fn get_index(&self, offset: u64) -> usize {
        (offset - self.buffer_offset) as usize
    }

    /// Returns `None` if any byte of `range` is missing.
    fn get_bytes(&self, range: Range<u64>) -> Option<&[u8]> {
        self.ranges.get(&range.start).filter(|received| received.end >= range.end)?;
        Some(&self.buffer[self.get_index(range.start)..self.get_index(range.end)])
    }

    fn store_bytes(&mut self, offset: u64, bytes: &[u8]) {
        let range = offset.max(self.delivered_offset)..offset + bytes.len() as u64;
        if range.is_empty() {
            return;
        }
        let (start, end) = (self.get_index(range.start), self.get_index(range.end));
        self.buffer.resize(self.buffer.len().max(end), 0);
        self.buffer[start..end].copy_from_slice(&bytes[(range.start - offset) as usize..]);
        self.ranges.insert(range);
    }

    fn discard_prefix(&mut self, end: u64) {
        self.delivered_offset = end;
        self.symbols.retain(|symbol| symbol.layout.offset >= end);
        // Copying only the shorter half keeps the total work linear.
        let index = self.get_index(end);
        if index >= self.buffer.len() {
            (self.buffer, self.buffer_offset, self.ranges) = (Vec::new(), end, RangeSet::new());
        } else if 2 * index >= self.buffer.len() {
            (self.buffer, self.buffer_offset) = (self.buffer[index..].to_vec(), end);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{config::Priority, quic::repair::RecordLayout};

    const SYMBOL_BYTES: usize = 600;

    fn build_record(content_bytes: u32) -> Vec<u8> {
        let content = (0..content_bytes).map(|index| (index % 251) as u8);
        content_bytes.to_le_bytes().into_iter().chain(content).collect()
    }

    fn add_symbols(assembler: &mut RecordAssembler, offset: u64, record: &[u8]) -> usize {
        let layout = RecordLayout {
            priority: Priority::Witness,
            offset,
            record_bytes: record.len(),
            symbol_bytes: SYMBOL_BYTES,
            repair_count: 2,
        };
        let add_packet = |packet: &Bytes| assembler.add_symbol(RepairSymbol::decode(packet)?);
        layout.encode_packets(record).iter().map(add_packet).sum::<Result<_, _>>().unwrap()
    }

    /// Returns the content that `data` releases.
    fn add_data(
        assembler: &mut RecordAssembler,
        offset: u64,
        data: &[u8],
    ) -> Result<Vec<u8>, RecordError> {
        let mut content = Vec::new();
        assembler.add_data::<RecordError>(offset, data, |bytes| {
            content.extend_from_slice(bytes);
            Ok(())
        })?;
        Ok(content)
    }

    proptest! {
        #[test]
        fn delivers_record_once_after_repair_or_retransmission(
            content_bytes in 0..5000u32,
            lost_indexes in prop::collection::btree_set(0..9usize, 0..5),
            is_reversed: bool,
        ) {
            let (mut assembler, record) = (RecordAssembler::new(true), build_record(content_bytes));
            let mut packets = Vec::from_iter(record.chunks(SYMBOL_BYTES).enumerate());
            if is_reversed {
                packets.reverse();
            }
            let (lost, received): (Vec<_>, Vec<_>) =
                packets.into_iter().partition(|(index, _)| lost_indexes.contains(index));
            for offset in [0, record.len() as u64] {
                let deliveries = [&received, &lost].map(|packets| {
                    let mut content = Vec::new();
                    for &(index, data) in packets {
                        let offset = offset + (index * SYMBOL_BYTES) as u64;
                        content.extend(add_data(&mut assembler, offset, data).unwrap());
                    }
                    add_symbols(&mut assembler, offset, &record);
                    [content, add_data(&mut assembler, 0, &[]).unwrap()].concat()
                });
                let mut expected = [Vec::new(), Vec::new()];
                expected[usize::from(lost.len() > 2)] = record[LENGTH_BYTES..].to_vec();
                prop_assert_eq!(deliveries, expected);
                prop_assert_eq!(assembler.count_buffered_bytes(), 0);
            }
        }

        #[test]
        fn delivers_content_in_order_whatever_the_order_and_size_of_packets(
            content_sizes in prop::collection::vec(0..40u32, 1..8),
            packet_bytes in 1..60usize,
            swaps in prop::collection::vec(any::<[prop::sample::Index; 2]>(), 0..3),
            expects_repair: bool,
        ) {
            let records = Vec::from_iter(content_sizes.into_iter().map(build_record));
            let (mut assembler, stream) = (RecordAssembler::new(expects_repair), records.concat());
            let mut packets = Vec::from_iter((0..).step_by(packet_bytes).zip(stream.chunks(packet_bytes)));
            for indexes in swaps {
                let [first, second] = indexes.map(|index| index.index(packets.len()));
                packets.swap(first, second);
            }
            let deliveries =
                packets.iter().flat_map(|&(offset, data)| add_data(&mut assembler, offset, data).unwrap());
            let expected = records.iter().flat_map(|record| &record[LENGTH_BYTES..]).copied();
            prop_assert_eq!(Vec::from_iter(deliveries), Vec::from_iter(expected));
            prop_assert_eq!(assembler.count_buffered_bytes(), 0);
        }
    }

    #[test]
    fn buffers_ordered_data_only_if_repair_may_follow() {
        let results = [false, true].map(|expects_repair| {
            let mut assembler = RecordAssembler::new(expects_repair);
            let content = add_data(&mut assembler, 0, &build_record(5000)[..1004]).unwrap();
            (content.len(), assembler.count_buffered_bytes())
        });
        assert_eq!(results, [(1000, 0), (0, 5004)]);
    }

    #[test]
    fn rejects_only_lengths_above_the_limit() {
        for expects_repair in [false, true] {
            let results = [0, 1].map(|excess| {
                let length = (MAX_RECORD_BYTES - LENGTH_BYTES + excess) as u32;
                add_data(&mut RecordAssembler::new(expects_repair), 0, &length.to_le_bytes())
            });
            let expected = RecordError::Oversized { record_bytes: MAX_RECORD_BYTES as u64 + 1 };
            assert_eq!(results, [Ok(Vec::new()), Err(expected)]);
        }
    }

    #[test]
    fn bounds_symbols_of_records_that_never_complete() {
        let (mut assembler, record) = (RecordAssembler::default(), build_record(5000));
        add_symbols(&mut assembler, u64::MAX, &record);
        assert_eq!(assembler.count_buffered_bytes(), 0);
        for offset in 0..MAX_STORED_SYMBOLS as u64 {
            add_symbols(&mut assembler, offset, &record);
        }
        assert_eq!(assembler.count_buffered_bytes(), MAX_STORED_SYMBOLS * SYMBOL_BYTES);
    }

    #[test]
    fn suspends_repairs_until_peer_retransmits() {
        let (mut assembler, record) = (RecordAssembler::default(), build_record(0));
        let offsets = (0..=MAX_UNCONFIRMED_REPAIRS as u64).map(|index| 4 * index);
        let counts = offsets.map(|offset| add_symbols(&mut assembler, offset, &record));
        assert_eq!(counts.sum::<usize>(), MAX_UNCONFIRMED_REPAIRS);
        add_data(&mut assembler, 0, &record.repeat(MAX_UNCONFIRMED_REPAIRS)).unwrap();
        assert_eq!(add_symbols(&mut assembler, 4 * MAX_UNCONFIRMED_REPAIRS as u64, &record), 1);
    }
}
