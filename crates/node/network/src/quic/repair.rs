//! Repair packets, from which the receiver of a record restores its lost packets.
//!
//! The sender divides a record into equal symbols and sends each in its own packet of the stream.
//! Reed-Solomon symbols follow as QUIC datagrams, and each replaces any one lost packet. QUIC still
//! retransmits, so more losses only cost time. See `journal/repair-packets.md`.

use std::borrow::Cow;

use bytes::{Buf, BufMut, Bytes};

use super::record::{MAX_RECORD_BYTES, RecordError};
use crate::{config::Priority, peer::Peer};

const HEADER_BYTES: usize = 15;
/// The minimum in a record of several symbols. It bounds the decoding work that a packet can cause.
const MIN_SYMBOL_BYTES: usize = 512;
/// Assumed for a record of several packets, and after a recent loss for all: a node sends a region too
/// few packets to measure such a rate in time. A single packet is then repeated, since its
/// retransmission would take three round trips.
pub(super) const MIN_LOSS_RATE: f64 = 3e-3;
/// A higher loss rate indicates congestion, which repair packets would worsen.
pub(super) const MAX_LOSS_RATE: f64 = 0.04;
/// The permitted probability that a record of one packet needs a retransmission. It is divided by
/// the number of packets, because a quorum tolerates a late vote but a witness needs every part.
const MAX_FAILURE_PROBABILITY: f64 = 2e-3;

/// Returns whether the records of `priority` from and to `peer` may have repair packets.
pub(super) fn is_repairable(peer: &Peer, priority: Priority) -> bool {
    peer.region.is_remote && priority != Priority::Sync
}

/// The rate of random loss on the paths to one region.
#[derive(Clone, Copy, Default)]
pub(super) struct LossRate(pub f64);

impl LossRate {
    /// Returns the number of repair packets for `packet_count` packets: at most about an eighth.
    fn choose_repair_count(self, packet_count: usize) -> usize {
        let max_count = if self.0 > MAX_LOSS_RATE { 0 } else { 1 + (packet_count + 4) / 8 };
        let min_rate = if packet_count == 1 { 0.0 } else { MIN_LOSS_RATE };
        // The number of losses has a Poisson distribution.
        let mean = self.0.max(min_rate) * packet_count as f64;
        let (mut probability, mut tail_probability) = ((-mean).exp(), 1.0);
        let is_sufficient = |&repair_count: &usize| {
            tail_probability -= probability;
            probability *= mean / (repair_count + 1) as f64;
            tail_probability <= MAX_FAILURE_PROBABILITY / packet_count as f64
        };
        (0..max_count).find(is_sufficient).unwrap_or(max_count)
    }
}

/// The position of a record in the stream of its priority, and its division into symbols.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RecordLayout {
    pub priority: Priority,
    pub offset: u64,
    pub record_bytes: usize,
    pub symbol_bytes: usize,
    pub repair_count: usize,
}

impl RecordLayout {
    /// Returns `None` if the record needs no repair packets, or if the peer accepts only short ones.
    pub fn plan_repair(
        (priority, offset): (Priority, u64),
        record_bytes: usize,
        max_datagram_bytes: usize,
        loss_rate: LossRate,
    ) -> Option<Self> {
        // The code requires symbols of an even length.
        let max_symbol_bytes = max_datagram_bytes.saturating_sub(HEADER_BYTES) / 2 * 2;
        if max_symbol_bytes < 2 * MIN_SYMBOL_BYTES {
            return None;
        }
        let symbol_count = record_bytes.div_ceil(max_symbol_bytes);
        let symbol_bytes = record_bytes.div_ceil(symbol_count).next_multiple_of(2);
        let repair_count = loss_rate.choose_repair_count(symbol_count);
        let layout = Self { priority, offset, record_bytes, symbol_bytes, repair_count };
        (repair_count > 0).then_some(layout)
    }

    pub fn count_symbols(&self) -> usize {
        self.record_bytes.div_ceil(self.symbol_bytes)
    }

    /// Returns the stream offsets of the data symbol at `index`.
    pub fn get_symbol_range(&self, index: usize) -> std::ops::Range<u64> {
        let get_offset =
            |index| self.offset + self.record_bytes.min(index * self.symbol_bytes) as u64;
        get_offset(index)..get_offset(index + 1)
    }

    fn pad_symbol<'a>(&self, symbol: &'a [u8]) -> Cow<'a, [u8]> {
        let mut padded = Cow::from(symbol);
        if symbol.len() != self.symbol_bytes {
            padded.to_mut().resize(self.symbol_bytes, 0);
        }
        padded
    }

    /// Returns the repair packets of `record`.
    pub fn encode_packets(&self, record: &[u8]) -> Vec<Bytes> {
        let data = record.chunks(self.symbol_bytes).map(|symbol| self.pad_symbol(symbol));
        // A single symbol is repeated, because each call of the decoder has a high fixed cost.
        let symbols = match self.count_symbols() {
            1 => data.map(Cow::into_owned).collect(),
            count => reed_solomon_simd::encode(count, self.repair_count, data)
                .expect("the code supports every planned layout"),
        };
        let encode_packet = |(symbol, index): (Vec<u8>, u8)| {
            let mut packet = Vec::with_capacity(HEADER_BYTES + symbol.len());
            packet.put_slice(&[self.priority as u8, self.repair_count as u8, index]);
            packet.put_u64_le(self.offset);
            packet.put_u32_le(self.record_bytes as u32);
            packet.put_slice(&symbol);
            packet.into()
        };
        symbols.into_iter().zip(0..).map(encode_packet).collect()
    }

    /// Returns the data symbols that `data` lacks, with their indexes and padding.
    pub fn restore_symbols<'a>(
        &self,
        data: impl Iterator<Item = (usize, &'a [u8])>,
        repairs: Vec<RepairSymbol>,
    ) -> Result<Vec<(usize, Vec<u8>)>, RecordError> {
        let repairs = repairs.into_iter().map(|repair| (repair.index, repair.bytes));
        if self.count_symbols() == 1 {
            return Ok(repairs.map(|(_, bytes)| (0, bytes)).collect());
        }
        let data = data.map(|(index, symbol)| (index, self.pad_symbol(symbol)));
        reed_solomon_simd::decode(self.count_symbols(), self.repair_count, data, repairs)
            .map(Vec::from_iter)
            .map_err(RecordError::UndecodableRepair)
    }
}

/// The content of a repair packet.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct RepairSymbol {
    pub layout: RecordLayout,
    index: usize,
    bytes: Vec<u8>,
}

impl RepairSymbol {
    pub fn decode(packet: &[u8]) -> Result<Self, RecordError> {
        Self::parse_fields(packet).ok_or(RecordError::MalformedRepair { byte_count: packet.len() })
    }

    fn parse_fields(packet: &[u8]) -> Option<Self> {
        let (&[priority, repair_count, index], mut remainder) = packet.split_first_chunk()?;
        let layout = RecordLayout {
            priority: *Priority::ALL.get(usize::from(priority))?,
            offset: remainder.try_get_u64_le().ok()?,
            record_bytes: remainder.try_get_u32_le().ok()? as usize,
            symbol_bytes: remainder.len(),
            repair_count: repair_count.into(),
        };
        let is_valid = index < repair_count
            && (1..=MAX_RECORD_BYTES).contains(&layout.record_bytes)
            && layout.symbol_bytes >= layout.record_bytes.min(MIN_SYMBOL_BYTES)
            // The decoder's time and memory grow with `repair_count`, however few packets arrive.
            && layout.repair_count <= layout.count_symbols() + 1;
        is_valid.then(|| Self { layout, index: index.into(), bytes: remainder.to_vec() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adds_repair_packets_with_loss_rate_up_to_a_limit() {
        let counts = [0.0, MIN_LOSS_RATE, 0.005, 0.01, 0.04, 0.05]
            .map(|rate| [1, 10, 42].map(|count| LossRate(rate).choose_repair_count(count)));
        assert_eq!(counts, [[0, 2, 3], [1, 2, 3], [1, 2, 4], [1, 2, 5], [1, 2, 6], [0, 0, 0]]);
    }

    #[test]
    fn rejects_repair_count_that_is_out_of_proportion_to_the_record() {
        let layout = RecordLayout::plan_repair((Priority::Witness, 0), 5000, 1400, LossRate(0.01));
        let mut packet = layout.unwrap().encode_packets(&[1; 5000])[0].to_vec();
        let results = [5, 6, u8::MAX].map(|repair_count| {
            packet[1] = repair_count;
            RepairSymbol::decode(&packet).is_ok()
        });
        assert_eq!(results, [true, false, false]);
    }

    #[test]
    fn rejects_truncated_packet_and_oversized_record() {
        let layout = RecordLayout::plan_repair((Priority::Witness, 7), 5000, 1400, LossRate(0.01));
        let mut packet = layout.unwrap().encode_packets(&[1; 5000])[0].to_vec();
        assert_eq!(RepairSymbol::decode(&packet).ok().map(|symbol| symbol.layout), layout);
        for byte_count in [0, HEADER_BYTES, HEADER_BYTES + MIN_SYMBOL_BYTES - 1] {
            let expected = RecordError::MalformedRepair { byte_count };
            assert_eq!(RepairSymbol::decode(&packet[..byte_count]), Err(expected));
        }
        packet[HEADER_BYTES - 1] = 1;
        let expected = RecordError::MalformedRepair { byte_count: packet.len() };
        assert_eq!(RepairSymbol::decode(&packet), Err(expected));
    }
}
