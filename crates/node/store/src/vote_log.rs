//! The last record of what a validator has signed.
//!
//! A torn write must yield the previous record, because the torn one was never acted on. A corrupt
//! synced record must not, because the validator would forget a signature. An append-only file
//! cannot distinguish the two with one fsync per record, so this file has two fixed slots that are
//! overwritten alternately, and every sector has its own checksum and sequence number:
//!
//! - A torn write leaves only valid sectors, with different sequence numbers.
//! - Corruption leaves an invalid sector or a wrong file size.
//!
//! On a disk that tears a single sector, a torn write looks like corruption, which is the safe
//! error. A disk that drops a synced write is undetectable here.

use std::sync::Arc;

use basalt_types::encoding::{decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::error::allow_read_error;
use crate::format::{CHECKSUM_BYTES, Checksummer, Magic, encode_file_header};
use crate::volume::{Volume, VolumeFile};
use crate::{Result, SECTOR_BYTES};

const PATH: &str = "votes";
const MAGIC: Magic = b"BSLTVOTE";
const SECTOR_HEADER_BYTES: usize = 12;
const SECTOR_PAYLOAD_BYTES: usize = SECTOR_BYTES - SECTOR_HEADER_BYTES - CHECKSUM_BYTES;
/// Alignment of the slots, so that writing one never rewrites a page of the other or of the header.
const PAGE_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct SectorHeader {
    /// Increases with each record. 0 marks a sector that has never held one.
    sequence: u64,
    record_bytes: u32,
}

/// The state of one slot.
enum Slot {
    /// Holds a whole record.
    Complete { sequence: u64, record: Vec<u8> },
    /// Holds sectors of several records, so its last write was never synced.
    Torn,
    /// May have held a synced record with a sequence number of up to `max_sequence`.
    Corrupt { max_sequence: u64 },
}

fn count_sectors(record_bytes: usize) -> usize {
    record_bytes.div_ceil(SECTOR_PAYLOAD_BYTES).max(1)
}

/// The encoding of a file with one header page and two slots of `slot_bytes` each.
#[derive(Clone, Copy)]
struct Layout {
    slot_bytes: usize,
    checksummer: Checksummer,
}

impl Layout {
    fn new(volume: &Volume, slot_bytes: usize) -> Self {
        // Covering the slot size invalidates every sector of a truncated file.
        let context = (slot_bytes as u64).to_le_bytes();
        Self { slot_bytes, checksummer: volume.get_checksummer(PATH).with_context(&context) }
    }

    fn get_slot_offset(self, slot_index: usize) -> usize {
        PAGE_BYTES + slot_index * self.slot_bytes
    }

    fn get_sector_checksummer(self, slot_index: usize, sector_index: usize) -> Checksummer {
        let offset = self.get_slot_offset(slot_index) + sector_index * SECTOR_BYTES;
        self.checksummer.with_context(&(offset as u64).to_le_bytes())
    }

    /// Returns the first `byte_count` bytes of a slot that holds `record`.
    fn encode_slot(
        self,
        slot_index: usize,
        sequence: u64,
        record: &[u8],
        byte_count: usize,
    ) -> Vec<u8> {
        let header = encode(&SectorHeader { sequence, record_bytes: record.len() as u32 });
        let mut payloads = record.chunks(SECTOR_PAYLOAD_BYTES);
        let mut bytes = Vec::with_capacity(byte_count);
        for index in 0..byte_count / SECTOR_BYTES {
            let start = bytes.len();
            bytes.extend_from_slice(&header);
            bytes.extend_from_slice(payloads.next().unwrap_or_default());
            bytes.resize(start + SECTOR_BYTES - CHECKSUM_BYTES, 0);
            self.get_sector_checksummer(slot_index, index).append_checksum(&mut bytes, start);
        }
        bytes
    }

    /// Returns the header and payload of each sector of a slot, or `None` for an invalid sector.
    fn decode_sectors(self, file: &[u8], slot_index: usize) -> Vec<Option<(SectorHeader, &[u8])>> {
        let slot = &file[self.get_slot_offset(slot_index)..][..self.slot_bytes];
        let decode_sector = |(index, sector)| {
            let sector = self.get_sector_checksummer(slot_index, index).strip_checksum(sector)?;
            let (header, payload) = sector.split_at(SECTOR_HEADER_BYTES);
            Some((decode(header).ok()?, payload))
        };
        slot.chunks_exact(SECTOR_BYTES).enumerate().map(decode_sector).collect()
    }
}

fn classify_slot(sectors: &[Option<(SectorHeader, &[u8])>]) -> Slot {
    let Some(&Some((first, _))) = sectors.first() else {
        return Slot::Corrupt { max_sequence: u64::MAX };
    };
    let record_bytes = first.record_bytes as usize;
    let mut record = Vec::new();
    for (header, payload) in sectors.iter().take(count_sectors(record_bytes)).flatten() {
        if *header != first {
            return Slot::Torn;
        }
        record.extend_from_slice(payload);
    }
    if record.len() < record_bytes {
        return Slot::Corrupt { max_sequence: first.sequence };
    }
    record.truncate(record_bytes);
    Slot::Complete { sequence: first.sequence, record }
}

/// Returns the index and record of the newest slot, unless a corrupt slot may be newer.
fn select_slot(slots: [Slot; 2]) -> Option<(usize, Vec<u8>)> {
    let newest = slots.into_iter().enumerate().max_by_key(|(_, slot)| match slot {
        Slot::Complete { sequence, .. } | Slot::Corrupt { max_sequence: sequence } => *sequence,
        Slot::Torn => 0,
    });
    match newest? {
        (slot_index, Slot::Complete { sequence: 1.., record }) => Some((slot_index, record)),
        _ => None,
    }
}

struct Writer {
    file: VolumeFile,
    layout: Layout,
    /// The slot of the last record.
    slot_index: usize,
    /// The highest sequence number of any sector, so that no record shares one with a torn write.
    max_sequence: u64,
}

impl Writer {
    /// Returns the writer and the last record of an intact file.
    fn recover(file: VolumeFile) -> Result<Option<(Self, Vec<u8>)>> {
        let bytes = file.read_contents()?;
        file.volume.check_header(PATH, MAGIC, &bytes)?;
        let Some(slots) = bytes.get(PAGE_BYTES..) else { return Ok(None) };
        let layout = Layout::new(&file.volume, slots.len() / 2);
        let sectors = [0, 1].map(|slot_index| layout.decode_sectors(&bytes, slot_index));
        let slots = sectors.each_ref().map(|sectors| classify_slot(sectors));
        let Some((slot_index, record)) = select_slot(slots) else { return Ok(None) };
        if sectors.iter().flatten().any(Option::is_none) && !file.volume.is_read_only() {
            // An invalid sector would make a later torn write look like corruption.
            return Ok(Some((Self::create(&file.volume, &record)?, record)));
        }
        // After a process crash, the record can be readable from the page cache and not durable.
        // It is written again, because a failed sync leaves its pages cached and marked clean.
        file.write_bytes(0, &bytes)?;
        file.sync()?;
        let sequences = sectors.iter().flatten().flatten().map(|(header, _)| header.sequence);
        let max_sequence = sequences.max().unwrap_or(0);
        Ok(Some((Self { file, layout, slot_index, max_sequence }, record)))
    }

    /// Atomically replaces the file with one that holds `record` and has room for twice its size.
    fn create(volume: &Arc<Volume>, record: &[u8]) -> Result<Self> {
        let slot_bytes = 2 * count_write_bytes(record);
        let layout = Layout::new(volume, slot_bytes);
        let mut bytes = encode_file_header(MAGIC);
        bytes.resize(PAGE_BYTES, 0);
        bytes.extend(layout.encode_slot(0, 1, record, slot_bytes));
        bytes.extend(layout.encode_slot(1, 0, &[], slot_bytes));
        let file = volume.replace_file(PATH, &bytes)?;
        Ok(Self { file, layout, slot_index: 0, max_sequence: 1 })
    }

    fn overwrite_older_slot(&mut self, record: &[u8]) -> Result<()> {
        self.slot_index ^= 1;
        self.max_sequence += 1;
        let byte_count = count_write_bytes(record);
        let bytes = self.layout.encode_slot(self.slot_index, self.max_sequence, record, byte_count);
        self.file.write_bytes(self.layout.get_slot_offset(self.slot_index) as u64, &bytes)?;
        self.file.sync()
    }
}

/// Returns the size of the whole pages that `record` occupies.
fn count_write_bytes(record: &[u8]) -> usize {
    (count_sectors(record.len()) * SECTOR_BYTES).next_multiple_of(PAGE_BYTES)
}

/// Durably holds one record, which each write replaces.
pub struct VoteLog {
    volume: Arc<Volume>,
    /// `None` while the file is missing or corrupt.
    writer: Mutex<Option<Writer>>,
    last_record: Mutex<Option<Vec<u8>>>,
    was_unreadable: bool,
}

impl VoteLog {
    /// Reads the file. The caller must sync the root directory.
    pub(crate) fn open(volume: &Arc<Volume>) -> Result<Self> {
        let result = volume.open_file(PATH).and_then(|file| file.map(Writer::recover).transpose());
        let recovered = allow_read_error(result)?;
        let was_unreadable = recovered.is_none();
        let recovered = recovered.unwrap_or(Some(None));
        if matches!(recovered, Some(None)) {
            volume.report_corruption(PATH, "the last vote is unknown");
        }
        let (writer, last_record) = recovered.flatten().unzip();
        Ok(Self {
            volume: volume.clone(),
            writer: writer.into(),
            last_record: last_record.into(),
            was_unreadable,
        })
    }

    /// Returns whether the file was unreadable at the opening, is not replaced, and can be read now.
    pub(crate) fn has_recovered_file(&self) -> bool {
        let is_readable = || {
            let file = self.volume.open_file(PATH);
            file.is_ok_and(|file| file.is_some_and(|file| file.read_contents().is_ok()))
        };
        // A write may replace the file during the read.
        let is_unwritten = || self.last_record.lock().is_none();
        self.was_unreadable && is_unwritten() && is_readable() && is_unwritten()
    }

    /// Returns the last record, which is never older than the last successful
    /// [`Self::write_synced`]. Returns `None` if the log was missing, corrupt or unreadable when the
    /// store was opened and has not been written since.
    pub fn load(&self) -> Result<Option<Vec<u8>>> {
        // After a failed write, either record may be on the disk.
        self.volume.check_writable()?;
        Ok(self.last_record.lock().clone())
    }

    /// Durably replaces the record, with one `fdatasync` and no metadata change. Only the first
    /// record, and one that outgrows its slot, create a file and also sync the directory.
    pub fn write_synced(&self, record: &[u8]) -> Result<()> {
        self.volume.check_record_size(PATH, record.len())?;
        let mut writer = self.writer.lock();
        match &mut *writer {
            Some(writer)
                if count_write_bytes(record) <= writer.layout.slot_bytes
                    && writer.max_sequence < u64::MAX =>
            {
                writer.overwrite_older_slot(record)?;
            }
            writer => *writer = Some(Writer::create(&self.volume, record)?),
        }
        *self.last_record.lock() = Some(record.to_vec());
        Ok(())
    }
}
