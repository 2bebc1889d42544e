//! Records, the units in which a stream is paced and repaired.
//!
//! A record is a little-endian `u32` length followed by that many bytes of fragments.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;

use super::{repair::RepairSymbol, settings::STREAM_WINDOW_BYTES};
use crate::outbound::Fragment;

const LENGTH_BYTES: usize = size_of::<u32>();
/// Includes the length. It exceeds the longest write of the outbound queue.
pub(super) const MAX_RECORD_BYTES: usize = 129 << 10;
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

pub(super) fn encode_record(fragments: &[Fragment]) -> Bytes {
    let slices = fragments.iter().flat_map(Fragment::as_slices);
    let length = (slices.clone().map(<[u8]>::len).sum::<usize>() as u32).to_le_bytes();
    Vec::from_iter([&length[..]].into_iter().chain(slices)).concat().into()
}

/// Reassembles the records of one stream from unordered data and repair symbols.
#[derive(Default)]
pub(super) struct RecordAssembler {
    /// The stream from `buffer_offset`, with zeros outside of `ranges`.
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// The stream offsets that have been received or restored.
    ranges: RangeSet<u64>,
    next_record_offset: u64,
    symbols: Vec<RepairSymbol>,
    /// The number of bytes that arrived in the stream itself, and their highest end offset.
    received_bytes: u64,
    received_end: u64,
    unconfirmed_repair_count: usize,
}

impl RecordAssembler {
    /// Adds stream data that no earlier call has included.
    pub fn add_data(&mut self, offset: u64, data: &[u8]) {
        self.received_bytes += data.len() as u64;
        self.received_end = self.received_end.max(offset + data.len() as u64);
        if self.received_bytes == self.received_end {
            self.unconfirmed_repair_count = 0;
        }
        self.store_bytes(offset, data);
    }

    /// Returns the number of lost packets that `symbol` has restored.
    pub fn add_symbol(&mut self, symbol: RepairSymbol) -> Result<usize, RecordError> {
        let layout = symbol.layout;
        let distance = layout.offset.checked_sub(self.next_record_offset);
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
            let start = self.next_record_offset + LENGTH_BYTES as u64;
            let length = self.get_bytes(self.next_record_offset..start);
            let Some(&length) = length.and_then(<[u8]>::first_chunk) else { return Ok(()) };
            let end = start + u64::from(u32::from_le_bytes(length));
            let record_bytes = end - self.next_record_offset;
            if record_bytes > MAX_RECORD_BYTES as u64 {
                return Err(RecordError::Oversized { record_bytes }.into());
            }
            let Some(record) = self.get_bytes(self.next_record_offset..end) else {
                self.buffer.reserve(self.get_index(end).saturating_sub(self.buffer.len()));
                return Ok(());
            };
            deliver(&record[LENGTH_BYTES..])?;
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
        let range = offset.max(self.next_record_offset)..offset + bytes.len() as u64;
        if range.is_empty() {
            return;
        }
        let (start, end) = (self.get_index(range.start), self.get_index(range.end));
        self.buffer.resize(self.buffer.len().max(end), 0);
        self.buffer[start..end].copy_from_slice(&bytes[(range.start - offset) as usize..]);
        self.ranges.insert(range);
    }

    fn discard_prefix(&mut self, end: u64) {
        self.next_record_offset = end;
        self.symbols.retain(|symbol| symbol.layout.offset >= end);
        // Copying only the shorter half keeps the total work linear.
        let index = self.get_index(end);
        if 2 * index >= self.buffer.len() {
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

    fn take_records(assembler: &mut RecordAssembler) -> Result<Vec<Vec<u8>>, RecordError> {
        let mut records = Vec::new();
        assembler.deliver_records::<RecordError>(|content| {
            records.push(content.to_vec());
            Ok(())
        })?;
        Ok(records)
    }

    proptest! {
        #[test]
        fn delivers_record_once_after_repair_or_retransmission(
            content_bytes in 0..5000u32,
            lost_indexes in prop::collection::btree_set(0..9usize, 0..5),
        ) {
            let (mut assembler, record) = (RecordAssembler::default(), build_record(content_bytes));
            let (lost, received): (Vec<_>, Vec<_>) = record
                .chunks(SYMBOL_BYTES)
                .enumerate()
                .partition(|(index, _)| lost_indexes.contains(index));
            for offset in [0, record.len() as u64] {
                let mut deliveries = Vec::new();
                for packets in [&received, &lost] {
                    for &(index, data) in packets.iter().rev() {
                        assembler.add_data(offset + (index * SYMBOL_BYTES) as u64, data);
                    }
                    add_symbols(&mut assembler, offset, &record);
                    deliveries.push(take_records(&mut assembler).unwrap());
                }
                let mut expected = vec![Vec::new(); 2];
                expected[usize::from(lost.len() > 2)].push(record[LENGTH_BYTES..].to_vec());
                prop_assert_eq!(deliveries, expected);
                prop_assert_eq!(assembler.count_buffered_bytes(), 0);
            }
        }
    }

    #[test]
    fn rejects_only_lengths_above_the_limit() {
        let results = [0, 1].map(|excess| {
            let mut assembler = RecordAssembler::default();
            let length = (MAX_RECORD_BYTES - LENGTH_BYTES + excess) as u32;
            assembler.add_data(0, &length.to_le_bytes());
            take_records(&mut assembler)
        });
        let expected = RecordError::Oversized { record_bytes: MAX_RECORD_BYTES as u64 + 1 };
        assert_eq!(results, [Ok(Vec::new()), Err(expected)]);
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
        assembler.add_data(0, &record.repeat(MAX_UNCONFIRMED_REPAIRS));
        assert_eq!(add_symbols(&mut assembler, 4 * MAX_UNCONFIRMED_REPAIRS as u64, &record), 1);
    }
}
